//! Messages that a liar sends unasked, to use up its peers' cores, memory, disks and links.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tollway_core::{lanes::Repair, mempool::Forwarded};
use tollway_history::limits::FETCH_HEADERS_MAX;
use tollway_host::Priority;
use tollway_p2p::{Channel, Numbered, Request, SnapshotRequest, To};
use tollway_protocol::{Height, encode};

use super::{Liar, Lie};

const WAVES_A_SECOND: u32 = 10;

/// The most requests or damaged messages in a wave. The transport would drop more.
const WAVE_MESSAGES_MAX: usize = 256;

/// The engine's own channels are left out: it disconnects the sender, which ends the flood.
const DAMAGED_CHANNELS: [Channel; 4] =
    [Channel::Cuts, Channel::Forwards, Channel::Requests, Channel::Responses];

/// So may the lanes, so they get only the last wave of every so many. The ban is then mostly over.
const LANE_CHANNELS: [Channel; 2] = [Channel::Frames, Channel::Gaps];
const WAVES_A_LANE_WAVE: usize = 200;

#[derive(Clone)]
pub struct Flood {
    liar: Arc<Liar>,
    lie: Lie,
    /// Transfers in a wave.
    size: usize,
}

impl Flood {
    pub fn start(liar: &Arc<Liar>, lie: Lie) {
        let rate = liar.flood_rate.min(liar.limits.rate() as u32);
        let flood = Self { liar: liar.clone(), lie, size: rate.div_ceil(WAVES_A_SECOND) as usize };
        liar.host.spawn("flood", flood.run());
    }

    async fn run(self) {
        let Self { liar, lie, .. } = &self;
        for number in 1.. {
            let (pause, flood) =
                (liar.host.sleep(Duration::from_secs(1) / WAVES_A_SECOND), self.clone());
            for (channel, bytes) in
                liar.host.compute(Priority::Intake, move || flood.wave(number)).await
            {
                liar.wire.send(To::Some(liar.honest.clone()), channel, bytes);
                liar.count(*lie);
            }
            pause.await;
        }
    }

    fn wave(&self, number: usize) -> Vec<(Channel, Bytes)> {
        let messages = 0..self.size.div_ceil(10).min(WAVE_MESSAGES_MAX);
        match self.lie {
            Lie::RequestFlood => messages.filter_map(|_| self.request()).collect(),
            Lie::GarbageFlood if number.is_multiple_of(WAVES_A_LANE_WAVE) => {
                messages.map(|_| self.garbage(&LANE_CHANNELS)).collect()
            }
            Lie::GarbageFlood => messages.map(|_| self.garbage(&DAMAGED_CHANNELS)).collect(),
            Lie::ForwardFlood => self.forwards(),
            lie => unreachable!("{lie} is not a flood of messages"),
        }
    }

    /// Each is payable until its block commits, so every honest lane would carry it, and none be paid.
    fn forwards(&self) -> Vec<(Channel, Bytes)> {
        let copies = self.liar.memory.lock().copies(&self.liar, self.size);
        let messages = copies.chunks(self.liar.limits.batch_length as usize);
        let split = |transfers: &[_]| {
            // As two callers it gets twice the turns.
            let (light, backlog) = transfers.split_at(transfers.len() / 2);
            Forwarded { light: light.to_vec(), backlog: backlog.to_vec() }
        };
        messages.map(|transfers| (Channel::Forwards, encode(&split(transfers)).into())).collect()
    }

    fn request(&self) -> Option<(Channel, Bytes)> {
        let liar = &self.liar;
        let block = liar.lane.lock().block.clone()?;
        let (hash, top) = (block.hash(), block.height());
        let body = match liar.roll(9) {
            0 => Request::CompactBlock(hash, None),
            1 => Request::Batches {
                block: hash,
                height: Height(1),
                wanted: (0..1 << liar.roll(9)).collect(),
            },
            2 => Request::Headers { top, count: FETCH_HEADERS_MAX },
            3 => Request::Snapshot(SnapshotRequest::Offers),
            4 => {
                let height = Height(top.0 - top.0 % (1 << liar.roll(8)));
                Request::Snapshot(SnapshotRequest::Chunk { height, number: 0 })
            }
            5 => Request::VoteReport,
            6 => Request::Progress,
            7 => Request::Cut(block.header().view),
            _ => {
                let lane = liar.roll(liar.epoch().validators().len());
                let after = block.compact().lane(lane);
                let request = Repair::Request { lane: lane as u16, after };
                return Some((Channel::Gaps, encode(&request).into()));
            }
        };
        Some((Channel::Requests, encode(&Numbered { number: liar.host.random(), body }).into()))
    }

    fn garbage(&self, channels: &[Channel]) -> (Channel, Bytes) {
        let liar = &self.liar;
        let channel = channels[liar.roll(channels.len())];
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
