//! `bad-votes`: one wrongly signed vote in every round, which makes each honest validator search
//! a quorum's votes for it. The sender is disconnected for a while, so the liars take turns.
//!
//! The vote leaves as soon as the leader's is heard, so that it is among the first quorum to arrive.

use std::sync::Arc;

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{Finalize, Notarize, Proposal},
};
use parking_lot::Mutex;
use tollway_p2p::{Channel, PeerId, To};
use tollway_protocol::Hash;

use super::{
    Liar, Lie,
    collusion::Vote,
    layer::{Layer, Tactic},
};

#[derive(Default)]
pub struct BadVotes {
    /// The latest round in which it sent one. Its true vote would conflict with that.
    spoiled: Mutex<Option<u64>>,
}

/// Each view has two rounds of votes, if it succeeds.
fn round(vote: &Vote) -> Option<u64> {
    match vote {
        Vote::Notarize(_) => Some(2 * vote.view().get()),
        Vote::Finalize(_) => Some(2 * vote.view().get() + 1),
        Vote::Nullify(_) => None,
    }
}

impl Tactic for BadVotes {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let vote = (channel == Channel::Votes).then(|| Vote::decode(bytes.clone()).ok()).flatten();
        let round = vote.as_ref().and_then(round);
        if round.is_none() || round != *layer.tactic.spoiled.lock() {
            layer.outbox.send(to, channel, bytes);
        }
    }

    fn hear(layer: &Arc<Layer<Self>>, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        let Layer { liar, tactic, .. } = &**layer;
        if channel != Channel::Votes
            || !liar.has_seen_load.get()
            || !liar.lies.contains(&Lie::BadVotes)
        {
            return true;
        }
        let Ok(Vote::Notarize(Notarize { proposal, attestation })) = Vote::decode(bytes.clone())
        else {
            return true;
        };
        let view = proposal.view().get();
        let is_its_turn = |round: &u64| round % liar.liars() as u64 == liar.rank() as u64;
        let turn = [2 * view, 2 * view + 1].into_iter().find(is_its_turn);
        let Some(round) = turn.filter(|_| liar.leaders_from(view).next() == Some(peer)) else {
            return true;
        };
        if tactic.spoiled.lock().replace(round) == Some(round) {
            return true;
        }

        let vote = match round % 2 {
            0 => Vote::Notarize(Notarize { proposal, attestation }),
            _ => Vote::Finalize(Finalize { proposal, attestation }),
        };
        let vote = forge(liar, vote);
        liar.wire.send(To::Some(liar.honest.clone()), Channel::Votes, vote.encode());
        liar.count(Lie::BadVotes);
        true
    }
}

/// Puts the liar's signature of another block on a vote. That is well formed, so only checking it shows that
/// it is wrong.
pub fn forge(liar: &Liar, mut vote: Vote) -> Vote {
    if let Vote::Notarize(Notarize { proposal, attestation })
    | Vote::Finalize(Finalize { proposal, attestation }) = &mut vote
    {
        let other = Proposal { payload: Hash(liar.noise()).into(), ..proposal.clone() };
        let signed = Notarize::sign(&liar.signer, other).expect("a liar is a validator");
        *attestation = signed.attestation;
    }
    vote
}
