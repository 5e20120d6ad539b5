//! A lying leader: takes the block that its node proposes, and shows the others something else.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_codec::DecodeExt;
use parking_lot::Mutex;
use tollway_node::{
    Priority,
    lanes::Proposal,
    p2p::{Channel, Numbered, PeerId, Request, Response, To},
};
use tollway_protocol::{Block, Hash, decode, encode};

use super::{
    Liar, Lie,
    blocks::{Draft, Showing},
    collusion::{Vote, Whisper},
    deadlines::Deadlines,
    layer::{Layer, Tactic},
};
use crate::limits::LIAR_BLOCKS_MAX;

pub struct Leader {
    /// The next to be told is in front.
    lies: Mutex<VecDeque<Lie>>,
    /// The node's proposal, held back until its vote shows the parent's view.
    proposal: Mutex<Option<Proposal>>,
    /// The latest blocks that it proposed, each with what it supplies of that block on request.
    shown: Mutex<VecDeque<(Arc<Block>, Supply)>>,
    deadlines: Deadlines,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Supply {
    Nothing,
    CompactBlock,
    Everything,
}

impl Leader {
    pub fn new(lies: Vec<Lie>) -> Self {
        let lies = Mutex::new(lies.into());
        Self {
            lies,
            proposal: Mutex::default(),
            shown: Mutex::default(),
            deadlines: Deadlines::default(),
        }
    }

    fn supply(&self, block: &Arc<Block>, supply: Supply) {
        let mut shown = self.shown.lock();
        shown.push_front((block.clone(), supply));
        shown.truncate(LIAR_BLOCKS_MAX);
    }

    fn find(&self, hash: Hash) -> Option<(Arc<Block>, Supply)> {
        self.shown.lock().iter().find(|(block, _)| block.hash() == hash).cloned()
    }
}

impl Tactic for Leader {
    fn send(layer: &Arc<Layer<Self>>, to: To, channel: Channel, bytes: Bytes) {
        let Layer { liar, tactic, outbox } = &**layer;
        if channel == Channel::Proposals && !tactic.lies.lock().is_empty() {
            *tactic.proposal.lock() = decode(&bytes).ok();
            return;
        }
        if channel == Channel::Certificates && liar.lies.iter().any(|&lie| is_slow(lie)) {
            tactic.deadlines.note(liar, bytes.clone());
        }
        if channel == Channel::Votes
            && let Ok(Vote::Notarize(vote)) = Vote::decode(bytes.clone())
            && let Some(proposal) = (tactic.proposal.lock())
                .take_if(|proposal| proposal.header.hash() == vote.proposal.payload.into())
        {
            return liar
                .host
                .spawn("lie", lead(layer.clone(), proposal, vote.proposal.parent.get()));
        }
        outbox.send(to, channel, bytes);
    }

    fn hear(layer: &Arc<Layer<Self>>, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        let request = (channel == Channel::Requests).then(|| decode::<Numbered<Request>>(bytes));
        let Some(Ok(Numbered { number, body })) = request else { return true };
        let (Request::CompactBlock(hash) | Request::Batches { block: hash, .. }) = &body else {
            return true;
        };
        let Some((block, supply)) = layer.tactic.find(*hash) else { return true };
        let body = match (body, supply) {
            (Request::CompactBlock(_), Supply::CompactBlock | Supply::Everything) => {
                Response::CompactBlock(block.compact().clone())
            }
            (Request::Batches { wanted, .. }, Supply::Everything) => {
                let batches = wanted.iter().filter_map(|&(n, _)| block.batches().get(n as usize));
                Response::Batches(batches.map(|batch| batch.bytes().clone()).collect())
            }
            _ => return false,
        };
        let response = encode(&Numbered { number, body });
        layer.outbox.send(To::One(peer), Channel::Responses, response.into());
        false
    }
}

async fn lead(layer: Arc<Layer<Leader>>, proposal: Proposal, parent_view: u64) {
    let Layer { liar, tactic, outbox } = &*layer;
    let (view, forger, lie) = (proposal.header.view, liar.clone(), tactic.lies.lock()[0]);
    let forge = move || Some(Draft::recall(&forger, proposal)?.falsify(&forger, lie));
    // A batch too old to be remembered costs it the turn.
    let Some(showings) = liar.host.compute(Priority::Vote, forge).await else { return };
    let (to_propose, to_notarize) = tactic.deadlines.time_left(liar);
    if is_slow(lie) {
        liar.host.sleep(to_propose).await;
    }
    for Showing { block, audience, .. } in &showings {
        tactic.supply(block, Supply::Nothing);
        let audience = audience.iter().map(|peer| peer.0).collect();
        let finalizes = lie == Lie::Equivocate;
        let whisper = Whisper { view, parent_view, block: block.hash(), audience, finalizes };
        if lie == Lie::SlowQuorum {
            whisper.obey(liar);
            liar.host
                .spawn("slow_quorum", complete(liar.clone(), whisper, to_notarize - to_propose));
        } else {
            whisper.spread(liar);
        }
    }
    for Showing { block, audience, delay, supply } in showings {
        liar.host.sleep(delay).await;
        tactic.supply(&block, supply);
        let proposal = encode(&Proposal::from(block.compact()));
        outbox.send(To::Some(audience), Channel::Proposals, proposal.into());
    }
    liar.count(lie);
    tactic.lies.lock().rotate_left(1);
}

/// Has the allies show everyone their votes, after `delay`.
async fn complete(liar: Arc<Liar>, whisper: Whisper, delay: Duration) {
    liar.host.sleep(delay).await;
    let audience = liar.honest.iter().chain(&liar.allies).chain([&liar.me]);
    Whisper { audience: audience.map(|peer| peer.0).collect(), ..whisper }.spread(&liar);
}

fn is_slow(lie: Lie) -> bool {
    matches!(lie, Lie::SlowProposal | Lie::SlowQuorum)
}
