//! Messages that a liar sends unasked, to use up its peers' cores, memory, disks and links.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tollway_node::{
    Priority,
    lanes::Proposal,
    limits::{FETCH_BATCHES_MAX, FETCH_HEADERS_MAX},
    p2p::{Channel, Numbered, Request, SnapshotRequest, To},
};
use tollway_protocol::{
    AccountId, Batch, Height, Signature, SignedTransfer, Transfer, decode, encode,
    limits::BATCH_TRANSFERS_MAX,
};

use super::{Liar, Lie};

const WAVES_A_SECOND: u32 = 10;

/// The engine's own channels are left out: it disconnects the sender, which ends the flood.
const DAMAGED_CHANNELS: [Channel; 5] =
    [Channel::Proposals, Channel::Batches, Channel::Reports, Channel::Requests, Channel::Responses];

#[derive(Clone)]
pub struct Flood {
    liar: Arc<Liar>,
    lie: Lie,
    /// Transfers in a wave.
    size: usize,
}

impl Flood {
    pub fn start(liar: &Arc<Liar>, lie: Lie, rate: u32) {
        let flood = Self { liar: liar.clone(), lie, size: rate.div_ceil(WAVES_A_SECOND) as usize };
        liar.host.spawn("flood", flood.run());
    }

    async fn run(self) {
        let Self { liar, lie, .. } = &self;
        loop {
            let (pause, flood) =
                (liar.host.sleep(Duration::from_secs(1) / WAVES_A_SECOND), self.clone());
            for (channel, bytes) in liar.host.compute(Priority::Intake, move || flood.wave()).await
            {
                liar.wire.send(self.audience(channel), channel, bytes);
                liar.count(*lie);
            }
            pause.await;
        }
    }

    /// A leader names a batch only if a quorum holds it.
    fn audience(&self, channel: Channel) -> To {
        let mut audience = self.liar.honest.clone();
        if self.lie == Lie::CrumbFlood {
            audience.swap_remove(self.liar.roll(audience.len()));
        } else if channel == Channel::Batches {
            audience.extend(&self.liar.allies);
        }
        To::Some(audience)
    }

    fn wave(&self) -> Vec<(Channel, Bytes)> {
        let (liar, messages) = (&self.liar, 0..self.size.div_ceil(10));
        let transfers: Vec<_> = match self.lie {
            Lie::RequestFlood => return messages.map(|_| self.request()).collect(),
            Lie::GarbageFlood => return messages.map(|_| self.garbage()).collect(),
            Lie::CrumbFlood => return (0..self.size).map(|_| self.crumb()).collect(),
            Lie::JunkFlood => (0..self.size).map(|_| liar.unpayable()).collect(),
            Lie::ReplayFlood => self.replays(),
            Lie::ForgeryFlood => {
                let signature = liar.unpayable().signature;
                (0..self.size).map(|_| liar.forgery(signature)).collect()
            }
            lie => unreachable!("{lie} is not a flood"),
        };
        let batches = transfers.chunks(BATCH_TRANSFERS_MAX).map(Batch::new);
        batches.map(|batch| (Channel::Batches, batch.bytes().clone())).collect()
    }

    /// The latest transfers seen, in a new order so that their batch has a new digest.
    fn replays(&self) -> Vec<SignedTransfer> {
        let memory = self.liar.memory.lock();
        let batches = memory.newest_first().filter_map(|(_, b)| Batch::decode(b.clone()).ok());
        let mut transfers: Vec<_> =
            batches.flat_map(|batch| batch.transfers().to_vec()).take(self.size).collect();
        drop(memory);
        transfers.sort_by_cached_key(|_| self.liar.host.random());
        transfers
    }

    /// From an account that does not exist, so that it needs no signature.
    fn crumb(&self) -> (Channel, Bytes) {
        let transfer = Transfer { from: AccountId(u32::MAX), ..self.liar.payment() };
        let crumb = SignedTransfer { transfer, signature: Signature([0; _]) };
        (Channel::Batches, encode(&crumb).into())
    }

    fn request(&self) -> (Channel, Bytes) {
        let liar = &self.liar;
        let (block, proposal) = {
            let memory = liar.memory.lock();
            let block = memory.block.unwrap_or(liar.spec.id());
            (block, decode::<Proposal>(&memory.samples[Channel::Proposals as usize]))
        };
        let top = proposal.map_or(Height(1), |proposal| proposal.header.height.minus(2));
        let body = match liar.roll(7) {
            0 => Request::CompactBlock(block),
            1 => Request::Batches {
                block,
                wanted: vec![(0, block); 1 << liar.roll(FETCH_BATCHES_MAX.ilog2() as usize + 1)],
            },
            2 => Request::Headers { top, count: FETCH_HEADERS_MAX },
            3 => Request::Snapshot(SnapshotRequest::Offers),
            4 => {
                let height = Height(top.0 - top.0 % (1 << liar.roll(8)));
                Request::Snapshot(SnapshotRequest::Chunk { height, number: 0 })
            }
            5 => Request::VoteReport,
            _ => Request::Progress,
        };
        (Channel::Requests, encode(&Numbered { number: liar.host.random(), body }).into())
    }

    fn garbage(&self) -> (Channel, Bytes) {
        let liar = &self.liar;
        let channel = DAMAGED_CHANNELS[liar.roll(DAMAGED_CHANNELS.len())];
        let sample = liar.memory.lock().samples[channel as usize].clone();
        let mut bytes = sample[..sample.len().min(4096)].to_vec();
        let at = liar.roll(bytes.len() + 1);
        match liar.roll(3) {
            0 => bytes.truncate(at),
            1 => bytes.iter_mut().skip(at).take(8).for_each(|byte| *byte = u8::MAX),
            _ => drop(bytes.splice(at..at, liar.noise::<4>())),
        }
        (channel, bytes.into())
    }
}
