//! Handing other validators what this gateway's own lane cannot take.
//!
//! One link cannot send a large client's transfers to every node, and a follower has no lane at all.
//! The receiver treats what it is handed as a client's, and answers nothing. The forwarder watches the
//! receiver's lane instead, and takes back whatever is not ready in time, lies too deep in that lane,
//! or misses a block.

use std::{cmp::Reverse, collections::VecDeque, sync::Arc};

use foldhash::{HashMap, HashSet};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tollway_protocol::{Batch, SignedTransfer, Timestamp};

use super::{
    limits::{FORWARD_LOSSES_DECAY_BLOCKS, FORWARD_PATIENCE},
    pending::{Key, key_of},
};
use crate::{
    PeerId,
    lanes::{Load, Offer, Room, limits::FRAME_PAUSE_MAX},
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

    /// Each offer with how many transfers to hand over at most, those that have failed least first.
    /// A gateway that has a lane takes only spare room, so it forwards nothing in an overload.
    ///
    /// The f that have failed most get nothing. Otherwise a liar could offer room just when no honest
    /// lane has any, and hold up the head of every queue again and again.
    pub fn rank(
        &mut self,
        offers: Vec<Offer>,
        has_lane: bool,
        load: &Load,
        now: Timestamp,
    ) -> Vec<(Offer, u64)> {
        // A frame cannot yet show what was handed over since the one before it.
        let mut unseen = HashMap::<PeerId, u64>::default();
        let lately = now.minus(FRAME_PAUSE_MAX)..=now;
        for handover in
            self.handed.iter().rev().take_while(|handover| lately.contains(&handover.at))
        {
            *unseen.entry(handover.to).or_default() += handover.keys.len() as u64;
        }
        let mut failed =
            Vec::from_iter(self.losses.iter().map(|(&lane, &losses)| (Reverse(losses), lane)));
        failed.sort_unstable();
        failed.truncate((load.limits.lanes as usize - 1) / 3);
        let is_avoided = |offer: &Offer| failed.iter().any(|&(_, lane)| lane == offer.lane);
        let with_room = |offer: Offer| {
            let room = match offer.room {
                Room::Spare(room) => room,
                Room::Turns(room) if !has_lane => room,
                Room::Turns(_) | Room::Closed => 0,
            };
            let unseen = unseen.get(&offer.lane).copied().unwrap_or(0);
            let room = u64::from(room).min(load.paced()).saturating_sub(unseen);
            (room > 0 && !is_avoided(&offer)).then_some((offer, room.min(load.limits.batch_length)))
        };
        let mut offers: Vec<_> = offers.into_iter().filter_map(with_room).collect();
        offers.sort_by_cached_key(|(offer, _)| {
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
