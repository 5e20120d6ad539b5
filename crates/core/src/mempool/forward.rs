//! Handing other validators what this gateway's own lane cannot take.
//!
//! One link cannot send a large client's transfers to every node, and a follower has no lane at all.
//! The receiver treats what it is handed as a client's, and answers nothing. The forwarder watches the
//! receiver's lane instead, and takes back whatever is not ready in time or misses a block.

use std::{collections::VecDeque, sync::Arc};

use foldhash::{HashMap, HashSet};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tollway_protocol::{Batch, SignedTransfer, Timestamp};

use super::{
    limits::{FORWARD_LOSSES_DECAY_BLOCKS, FORWARD_PATIENCE},
    pending::{Key, key_of},
};
use crate::{
    PeerId,
    lanes::{Load, Offer, limits::FRAME_PAUSE_MAX},
};

pub(super) struct Forwarder {
    rng: ChaCha8Rng,
    /// Oldest first: those not yet looked for in their lanes, and those that were ready in time.
    handed: VecDeque<Handover>,
    ready: Vec<Handover>,
    /// How many transfers each validator has lately failed to carry.
    losses: HashMap<PeerId, u64>,
}

struct Handover {
    to: PeerId,
    /// The last batch of that lane when they were handed over.
    after: u64,
    at: Timestamp,
    keys: Vec<Key>,
}

impl Forwarder {
    pub fn new(seed: u64) -> Self {
        let (handed, ready, losses) = Default::default();
        Self { rng: ChaCha8Rng::seed_from_u64(seed), handed, ready, losses }
    }

    /// The offers with what is left of their room, those that have failed least first.
    ///
    /// Under overload no lane shows room. A gateway that has no lane of its own then goes on at half
    /// of each lane's pace, and gets its fair share of the receivers' queues.
    pub fn rank(
        &mut self,
        mut offers: Vec<Offer>,
        has_lane: bool,
        load: &Load,
        now: Timestamp,
    ) -> Vec<Offer> {
        let pause = FRAME_PAUSE_MAX.div_duration_f64(load.limits.interval);
        let least =
            if has_lane { 0 } else { (load.equal_part() as f64 * pause / 2.0).ceil() as u64 };
        // A frame cannot yet show what was handed over since the one before it.
        let mut unseen = HashMap::<PeerId, u64>::default();
        let lately = now.minus(FRAME_PAUSE_MAX)..=now;
        for handover in
            self.handed.iter().rev().take_while(|handover| lately.contains(&handover.at))
        {
            *unseen.entry(handover.to).or_default() += handover.keys.len() as u64;
        }
        offers.retain_mut(|Offer { lane, room, .. }| {
            let believed = (*room).min(load.limits.paced()).max(least);
            *room = believed.saturating_sub(unseen.get(lane).copied().unwrap_or(0));
            *room > 0
        });
        offers.sort_by_cached_key(|offer| {
            (self.losses.get(&offer.lane).copied(), self.rng.random::<u32>())
        });
        offers
    }

    pub fn hand(&mut self, offer: Offer, transfers: &[SignedTransfer], now: Timestamp) {
        let keys = transfers.iter().map(key_of).collect();
        self.handed.push_back(Handover { to: offer.lane, after: offer.end, at: now, keys });
    }

    pub fn wake_at(&self) -> Option<Timestamp> {
        Some(self.handed.front()?.at.plus(FORWARD_PATIENCE))
    }

    /// The transfers that are not ready in time, each with the validator that had it.
    /// `ready_batches` gives those of a lane after a number.
    pub fn take_late(
        &mut self,
        now: Timestamp,
        ready_batches: impl Fn(PeerId, u64) -> Vec<Arc<Batch>>,
    ) -> Vec<(PeerId, Key)> {
        let mut late = Vec::new();
        // A time in the future shows that the clock has been set back.
        let is_over = |handover: &mut Handover| {
            !(handover.at..handover.at.plus(FORWARD_PATIENCE)).contains(&now)
        };
        while let Some(mut handover) = self.handed.pop_front_if(is_over) {
            let mut missing: HashSet<Key> = handover.keys.iter().copied().collect();
            for batch in ready_batches(handover.to, handover.after) {
                batch.transfers().iter().for_each(|signed| _ = missing.remove(&key_of(signed)));
                if missing.is_empty() {
                    break;
                }
            }
            let missing = handover.keys.extract_if(.., |key| missing.contains(key));
            late.extend(missing.map(|key| (handover.to, key)));
            self.ready.push(handover);
        }
        late
    }

    /// The transfers that were ready in time for a block of this `time`.
    pub fn take_due(&mut self, time: Timestamp) -> Vec<(PeerId, Key)> {
        self.losses.retain(|_, losses| {
            *losses -= losses.div_ceil(FORWARD_LOSSES_DECAY_BLOCKS);
            *losses > 0
        });
        let due = self.ready.extract_if(.., |handover| handover.at.plus(FORWARD_PATIENCE) <= time);
        due.flat_map(|Handover { to, keys, .. }| keys.into_iter().map(move |key| (to, key)))
            .collect()
    }

    pub fn blame(&mut self, validator: PeerId) {
        *self.losses.entry(validator).or_default() += 1;
    }
}
