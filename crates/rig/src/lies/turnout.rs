//! Lies about when a liar votes, and to whom. Each passes for voting, while the quorum gains as little from
//! the liars as it can. `journal/bugs/bug-liars-vote-to-a-few.md` says why no rule goes by who votes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{Viewable, simplex::types::Notarize};
use tollway_core::voter::Saved;
use tollway_host::Watch;
use tollway_p2p::{Channel, PeerId, To};
use tollway_protocol::decode;

use super::{
    Liar, Lie,
    bad_votes::forge,
    collusion::{Vote, claim_saved, helps_to_commit},
    layer::{Layer, Tactic},
};

/// How long after the median vote a late one is sent.
const LATENESS: Duration = Duration::from_millis(50);

const VIEWS_A_SKIP: u64 = 5;

const INTERVALS_BEFORE_DESERTING: u32 = 40;

const VIEWS_KEPT: u64 = 16;

/// The three things that a commit needs from a quorum, and the word that lets a slow validator follow.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    Notarize,
    Save,
    EnterNext,
    Finalize,
}

/// A step of one view.
type Round = (u64, Step);

#[derive(Default)]
pub struct Turnout {
    /// The honest validators that have voted.
    heard: Watch<BTreeMap<Round, BTreeSet<PeerId>>>,
    began_at: OnceLock<SystemTime>,
    /// The latest view whose block anyone has said that it has saved.
    claimed_view: AtomicU64,
}

impl Tactic for Turnout {
    fn send(layer: &Arc<Layer<Self>>, mut to: To, channel: Channel, bytes: Bytes) {
        let Layer { liar, tactic, outbox } = &**layer;
        if !helps_to_commit(channel, &bytes) || !has_begun(liar) {
            return outbox.send(to, channel, bytes);
        }
        let began_at = *tactic.began_at.get_or_init(|| liar.host.clock());
        let loyalty = liar.epoch().rules().block_interval() * INTERVALS_BEFORE_DESERTING;
        let has_deserted = liar.host.since(began_at) >= loyalty && liar.tells(Lie::Desert);
        // The node counts its own vote, so a certificate from it could stand in for that vote.
        if has_deserted || channel == Channel::Certificates {
            return;
        }
        let Some(round @ (view, _)) = round_of(channel, &bytes) else {
            return outbox.send(to, channel, bytes);
        };
        if (view.is_multiple_of(VIEWS_A_SKIP) && liar.tells(Lie::SkipVotes))
            || (liar.rank() >= liar.liars() / 2 && liar.tells(Lie::HalfVote))
        {
            return;
        }
        if let Some(favoured) = favoured(liar) {
            to = To::Some([favoured.as_slice(), &liar.allies].concat());
        }
        if liar.lies.contains(&Lie::LateVotes) || liar.lies.contains(&Lie::ForgedVotes) {
            liar.host.spawn("late_vote", send_late(layer.clone(), round, to, channel, bytes));
        } else {
            outbox.send(to, channel, bytes);
        }
    }

    fn hear(layer: &Arc<Layer<Self>>, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        let Layer { liar, tactic, .. } = &**layer;
        if channel == Channel::Cuts
            && let Some(Saved(header)) = Saved::from_bytes(bytes)
            && tactic.claimed_view.fetch_max(header.view, Relaxed) < header.view
            && has_begun(liar)
            && liar.tells(Lie::EarlyVotes)
        {
            claim_saved(liar, header, To::All);
        }
        let Some(round) = round_of(channel, bytes).filter(|_| liar.honest.contains(&peer)) else {
            return true;
        };
        let is_first = tactic.heard.update(|heard| {
            heard.retain(|&(view, _), _| view + VIEWS_KEPT > round.0);
            let voters = heard.entry(round).or_default();
            voters.insert(peer) && voters.len() == 1
        });
        if is_first
            && has_begun(liar)
            && let Ok(Vote::Notarize(Notarize { proposal, .. })) = Vote::decode(bytes.clone())
            && liar.tells(Lie::EarlyVotes)
        {
            let vote = Notarize::sign(&liar.signer, proposal).expect("a liar is a validator");
            Self::send(layer, To::All, channel, Vote::Notarize(vote).encode());
        }
        true
    }
}

fn has_begun(liar: &Liar) -> bool {
    liar.lies.have_begun.get() && liar.has_seen_load.get()
}

/// The only honest validators that get the liar's votes, unless all do.
fn favoured(liar: &Liar) -> Option<Vec<PeerId>> {
    if liar.tells(Lie::NarrowVotes) {
        return Some(liar.some_honest(0, liar.honest_in_a_quorum().saturating_sub(1)));
    }
    liar.tells(Lie::SparseVotes).then(|| {
        let (honest, liars) = (liar.honest.len(), liar.liars());
        let needed = honest.saturating_sub(liar.epoch().validators().len() / 2);
        // Some validator gets so many liars' votes in any case, so all may. That leaves witnesses to spare.
        let votes_each = (needed * liars).div_ceil(honest);
        let count = votes_each * honest / liars;
        liar.some_honest(liar.rank() * count, count)
    })
}

fn round_of(channel: Channel, bytes: &Bytes) -> Option<Round> {
    match channel {
        Channel::Entered => Some((decode::<u64>(bytes).ok()?.checked_sub(1)?, Step::EnterNext)),
        Channel::Cuts => Some((Saved::from_bytes(bytes)?.0.view, Step::Save)),
        Channel::Votes => match Vote::decode(bytes.clone()).ok()? {
            Vote::Notarize(vote) => Some((vote.view().get(), Step::Notarize)),
            Vote::Finalize(vote) => Some((vote.view().get(), Step::Finalize)),
            Vote::Nullify(_) => None,
        },
        _ => None,
    }
}

async fn send_late(
    layer: Arc<Layer<Turnout>>,
    round: Round,
    to: To,
    channel: Channel,
    mut bytes: Bytes,
) {
    let Layer { liar, tactic, outbox } = &*layer;
    let voters = |heard: &BTreeMap<_, _>| heard.get(&round).map_or(0, BTreeSet::len);
    let epoch = liar.epoch();
    let median = ((epoch.validators().len() - 1) / 2).max(epoch.faults() + 1);
    let has_median = tactic.heard.until(|heard| voters(heard) >= median);
    liar.host.timeout(epoch.rules().block_interval(), has_median).await;
    liar.host.sleep(LATENESS / 2).await;
    // A forgery that came before the quorum would be checked.
    let is_spare = tactic.heard.read(voters) >= epoch.quorum();
    liar.host.sleep(LATENESS / 2).await;
    match Vote::decode(bytes.clone()) {
        Ok(vote) if is_spare && liar.tells(Lie::ForgedVotes) => bytes = forge(liar, vote).encode(),
        _ => liar.count(Lie::LateVotes),
    }
    outbox.send(to, channel, bytes);
}
