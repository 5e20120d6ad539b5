//! Lies that give one block several views, and have validators learn of views out of order.

use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::{Decode, DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{Notarize, Proposal},
};
use commonware_cryptography::certificate::Verifier;
use parking_lot::Mutex;
use tollway_core::{lanes::Cut, voter::may_repeat_in};
use tollway_p2p::{Channel, To};
use tollway_protocol::{Hash, decode};

use super::{
    Liar, Lie,
    collusion::{Certificate, Vote},
    layer::{Layer, Tactic},
};

/// A late notarization is kept back for up to so many block intervals, which is long enough for terms to end.
const LATE_INTERVALS_MAX: usize = 8;

/// [`Lie::RepeatParent`].
#[derive(Default)]
pub struct RepeatParent {
    /// The view and the parent of the node's last cut.
    last_cut: Mutex<Option<(u64, Hash)>>,
}

impl Tactic for RepeatParent {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, mut bytes: Bytes) {
        let Layer { liar, tactic, outbox } = &**layer;
        if channel == Channel::Cuts
            && let Ok(cut) = decode::<Cut>(&bytes)
        {
            *tactic.last_cut.lock() = Some((cut.view, cut.parent));
        }
        if channel == Channel::Votes
            && let Ok(Vote::Notarize(Notarize { proposal, .. })) = Vote::decode(bytes.clone())
            && let Some((view, parent)) = *tactic.last_cut.lock()
            && view == proposal.view().get()
            && may_repeat_in(view)
            && liar.tells(Lie::RepeatParent)
        {
            let repeat = Proposal { payload: parent.into(), ..proposal };
            let vote = Notarize::sign(&liar.signer, repeat).expect("a validator can sign");
            bytes = Vote::Notarize(vote).encode();
        }
        outbox.send(to, channel, bytes);
    }
}

/// [`Lie::LateNotarization`]. Its node counts its own vote, and so can have a notarization that nobody else has.
pub struct LateNotarization;

impl Tactic for LateNotarization {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let Layer { liar, outbox, .. } = &**layer;
        match channel {
            _ if !liar.lies.contains(&Lie::LateNotarization) => outbox.send(to, channel, bytes),
            Channel::Votes if is_for_another_leader(liar, &bytes) => {}
            Channel::Certificates if is_notarization(liar, &bytes) => {
                liar.count(Lie::LateNotarization);
                for &peer in &liar.honest {
                    let intervals = liar.roll(LATE_INTERVALS_MAX + 1) as u32;
                    let pause = liar.host.sleep(liar.limits.interval * intervals);
                    let (outbox, bytes) = (outbox.clone(), bytes.clone());
                    liar.host.spawn("late_notarization", async move {
                        pause.await;
                        outbox.send(To::One(peer), channel, bytes);
                    });
                }
            }
            _ => outbox.send(to, channel, bytes),
        }
    }
}

/// Whether it is a vote to notarize, and not the liar's own proposal.
fn is_for_another_leader(liar: &Liar, vote: &Bytes) -> bool {
    let Ok(Vote::Notarize(vote)) = Vote::decode(vote.clone()) else { return false };
    liar.leaders_from(vote.view().get()).next() != Some(liar.me)
}

fn is_notarization(liar: &Liar, certificate: &Bytes) -> bool {
    let bounds = liar.epoch().vote_verifier().certificate_codec_config();
    matches!(
        Certificate::decode_cfg(certificate.clone(), &bounds),
        Ok(Certificate::Notarization(_))
    )
}
