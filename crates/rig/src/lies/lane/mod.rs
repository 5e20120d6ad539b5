//! The liar's own lane, for lies that write it themselves.
//!
//! The node inside then forwards its clients' transfers to other validators. It is handed each batch
//! as if its own gateway had written it, so it holds, claims and serves the lane as usual.

mod ambush;
mod decoy;
mod fill;
mod scatter;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use tollway_core::lanes::{Event, LaneBatch, ShortNumber, limits::FRAME_MEMORY};
use tollway_node::Node;
use tollway_p2p::PeerId;
use tollway_protocol::{Batch, BatchHeader, Block, LaneTip, Timestamp};

pub use self::fill::Filler;
use self::scatter::Stage;
use super::{Liar, Lie, frames};

#[derive(Default)]
pub struct OwnLane {
    /// The last committed block, and the lane's tip in it.
    pub block: Option<Arc<Block>>,
    committed: LaneTip,
    /// Each follows the one before, from that tip.
    pub batches: VecDeque<(LaneBatch, Arc<Batch>)>,
    /// Whether the liar denies having these. A gateway's claim alone makes everyone ask for them.
    pub is_secret: bool,
    /// Whether an honest validator has passed on a proof that this lane has forked.
    pub is_fork_passed_on: bool,
    /// Whether batches have expired that some honest validator may still hold.
    has_dropped: bool,
    /// Whether nothing has been signed for the next batch's place. Something may have been before a start.
    is_place_unused: bool,
    /// How much of this lane each honest validator last claimed, and when.
    pub claims: BTreeMap<PeerId, (ShortNumber, SystemTime)>,
}

impl OwnLane {
    pub fn end(&self) -> LaneTip {
        self.batches.back().map_or(self.committed, |(sent, _)| sent.signed.header.tip())
    }

    pub fn transfers(&self) -> u64 {
        self.batches.iter().map(|(sent, _)| sent.weight()).sum()
    }

    /// The time of the last committed block.
    pub fn time(&self) -> Timestamp {
        self.block.as_ref().map_or(Timestamp(0), |block| block.header().time)
    }

    /// Takes note of a batch that the node has sent, and returns whether its gateway wrote it. A lie
    /// that takes the lane over later can then go on from there.
    pub fn adopt(&mut self, sent: &LaneBatch) -> bool {
        let is_next = sent.signed.header.previous == self.end();
        if is_next {
            let batch = Batch::decode(sent.transfers.clone()).expect("the node encoded it");
            self.batches.push_back((sent.clone(), Arc::new(batch)));
        }
        is_next
    }

    /// Whether the next batch is safe from meeting an expired one in the same place. If the two were
    /// born less than a lifetime apart, whoever saw both could have the lane closed.
    fn is_clear(&mut self, now: SystemTime) -> bool {
        let end = self.end().number;
        let holds_more = |&(held, at): &(ShortNumber, SystemTime)| {
            held.near(end) > end && now < at + FRAME_MEMORY
        };
        self.has_dropped = self.has_dropped && self.claims.values().any(holds_more);
        !self.has_dropped
    }

    /// Keeps what an honest node would keep of the lane.
    fn follow(&mut self, liar: &Liar, block: Arc<Block>) {
        let (tip, time) = (block.compact().lane(liar.place().index()), block.header().time);
        self.batches.retain(|(sent, _)| sent.signed.header.previous.number >= tip.number);
        let (before, lifetime) = (self.batches.len(), liar.spec.batch_lifetime());
        if self.batches.front().is_some_and(|(sent, _)| sent.signed.header.previous != tip) {
            self.batches.clear();
        }
        let births = self.batches.iter().map(|(sent, _)| sent.signed.header.birth);
        self.batches.truncate(births.take_while(|birth| time < birth.plus(lifetime)).count());
        self.has_dropped |= self.batches.len() < before;
        self.is_place_unused &= self.batches.len() == before;
        self.is_secret &= !self.batches.is_empty();
        (self.block, self.committed) = (Some(block), tip);
    }
}

pub async fn follow_chain(liar: Arc<Liar>, node: Node) {
    let mut height = None;
    loop {
        let block = node.tip.find(|tip| {
            let block = &tip.as_ref()?.block;
            (Some(block.height()) != height).then(|| block.clone())
        });
        let block = block.await;
        height = Some(block.height());
        liar.lane.lock().follow(&liar, block);
    }
}

/// Whether the liars deny having any of their lanes' batches, after a block of this `time`.
pub fn are_lanes_denied(liar: &Liar, time: Timestamp) -> bool {
    liar.lies.iter().any(|lie| match lie {
        Lie::Ambush | Lie::ForkLane => liar.host.now() < ambush::springs_at(liar, time),
        Lie::Decoy | Lie::Blindside => !decoy::strikes_after(liar, time),
        Lie::Scatter => Stage::at(liar, time) == Stage::Discredit,
        _ => false,
    })
}

/// The birth of a batch that a child of a block of this `time` may take, and no later block.
pub fn last_chance(liar: &Liar, time: Timestamp) -> Timestamp {
    time.minus(liar.spec.batch_lifetime() - Duration::from_millis(1))
}

/// Makes a chain of `batches` that goes on from `previous`.
fn sign(
    liar: &Liar,
    mut previous: LaneTip,
    birth: Timestamp,
    batches: &[Arc<Batch>],
) -> Vec<LaneBatch> {
    let gateway = liar.identity.public();
    let sign = |batch: &Arc<Batch>| {
        let (length, root) = (batch.transfers().len() as u16, batch.digest());
        let header = BatchHeader { gateway, previous, birth, length, root };
        previous = header.tip();
        LaneBatch::new(header.sign(&liar.spec, &liar.identity), batch)
    };
    batches.iter().map(sign).collect()
}

/// Adds `batches` to the lane and sends them to `audience`. With no audience the node inside does not
/// get them either, so that it cannot be asked for them.
pub fn write(
    liar: &Liar,
    node: &Node,
    batches: Vec<Arc<Batch>>,
    birth: Timestamp,
    audience: &[PeerId],
) -> Vec<LaneBatch> {
    let mut lane = liar.lane.lock();
    // Two births in one place, under a lifetime apart, would get the lane closed and end the lie. So a
    // batch that replaces an expired one is born now, as an honest one is. Those behind it need not be.
    let stays_open = [Lie::Bury, Lie::Scatter].iter().any(|lie| liar.lies.contains(lie));
    let replacing = if stays_open && !lane.is_place_unused { batches.len().min(1) } else { 0 };
    let mut signed = sign(liar, lane.end(), lane.time(), &batches[..replacing]);
    let previous = signed.last().map_or(lane.end(), |sent| sent.signed.header.tip());
    signed.extend(sign(liar, previous, birth, &batches[replacing..]));
    lane.is_place_unused |= !signed.is_empty();
    lane.batches.extend(signed.iter().cloned().zip(batches.iter().cloned()));
    lane.is_secret |= audience.len() <= liar.epoch().faults();
    drop(lane);
    for (sent, batch) in signed.iter().zip(batches).filter(|_| !audience.is_empty()) {
        node.lanes().apply(Event::Written(sent.clone(), batch));
        frames::show(liar, sent, audience);
    }
    signed
}
