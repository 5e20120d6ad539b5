//! Allies vote for whatever block one of them asks them to, before whichever audience it names.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{self, Finalize, Notarize, Proposal},
    types::{Epoch, Round, View},
};
use commonware_cryptography::sha256::Digest;
use tollway_node::p2p::{Channel, PeerId, To};
use tollway_protocol::{Hash, VoteScheme, decode, encode};

use super::{
    Liar, Lie,
    layer::{Layer, Tactic},
};

pub type Vote = types::Vote<VoteScheme, Digest>;

/// Marks a [`Whisper`] among the messages on [`Channel::Cuts`].
const PASSWORD: &[u8] = b"between ourselves";

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Whisper {
    pub view: u64,
    pub parent_view: u64,
    pub block: Hash,
    pub audience: Vec<u16>,
    /// Whether to vote to finalize it too, without waiting for a notarization.
    pub finalizes: bool,
}

impl Whisper {
    /// Has the liar and all its allies vote as the whisper says.
    pub fn spread(&self, liar: &Liar) {
        let bytes = [PASSWORD, &encode(self)].concat();
        liar.wire.send(To::Some(liar.allies.clone()), Channel::Cuts, bytes.into());
        self.obey(liar);
    }

    /// Has the liar alone vote so.
    pub fn obey(&self, liar: &Liar) {
        let proposal = Proposal {
            round: Round::new(Epoch::zero(), View::new(self.view)),
            parent: View::new(self.parent_view),
            payload: self.block.into(),
        };
        let notarize = Notarize::sign(&liar.signer, proposal.clone()).map(Vote::Notarize);
        let finalize = self.finalizes.then(|| Finalize::sign(&liar.signer, proposal)).flatten();
        for vote in [notarize, finalize.map(Vote::Finalize)].into_iter().flatten() {
            let audience = self.audience.iter().copied().map(PeerId).collect();
            liar.wire.send(To::Some(audience), Channel::Votes, vote.encode());
        }
    }
}

/// The layer next to the wire. It also keeps samples of messages, and holds back a silent liar's votes.
#[derive(Default)]
pub struct Collusion {
    /// The latest view in which the liar voted on an ally's word. Its node's own vote could conflict
    /// with that one, and get it disconnected for nothing.
    bought_view: AtomicU64,
}

impl Tactic for Collusion {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let Layer { liar, tactic, outbox } = &**layer;
        remember(liar, channel, &bytes);
        if channel == Channel::Votes
            && let Ok(vote) = Vote::decode(bytes.clone())
        {
            let view = vote.view().get();
            liar.view.fetch_max(view, Relaxed);
            if matches!(vote, Vote::Notarize(_)) && view == tactic.bought_view.load(Relaxed) {
                return;
            }
        }
        // The node counts its own vote, so a certificate from it could stand in for that vote.
        if matches!(channel, Channel::Votes | Channel::Certificates) && is_silent(liar) {
            return;
        }
        outbox.send(to, channel, bytes);
    }

    fn hear(layer: &Arc<Layer<Self>>, _: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        let Some(Ok(whisper)) = bytes.strip_prefix(PASSWORD).map(decode::<Whisper>) else {
            remember(&layer.liar, channel, bytes);
            return true;
        };
        layer.tactic.bought_view.store(whisper.view, Relaxed);
        whisper.obey(&layer.liar);
        false
    }
}

fn is_silent(liar: &Liar) -> bool {
    liar.tells(Lie::NoVotes) || (liar.lies.contains(&Lie::Scatter) && liar.has_seen_load.get())
}

fn remember(liar: &Liar, channel: Channel, bytes: &Bytes) {
    liar.memory.lock().samples[channel as usize] = bytes.clone();
}
