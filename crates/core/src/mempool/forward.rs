//! Handing other validators what this gateway's own lane cannot take.
//!
//! One link cannot send a large client's transfers to every node, and a follower has no lane at all.
//! The receiver answers nothing. The forwarder looks in the receiver's lane instead, at each
//! [review](super::review), and takes back what the next block would not order from there.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::{HashMap, HashSet};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tollway_protocol::{Batch, SignedTransfer, Timestamp, ValidatorIndex};

use super::{
    limits::FORWARD_LOSSES_DECAY_BLOCKS,
    pending::{Key, key_of},
};
use crate::{
    Caller, PeerId,
    lanes::{Load, Offer, Room, limits::FRAME_PAUSE_MAX},
};

/// What one node hands another at once.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Forwarded {
    /// From the flows that one turn emptied.
    pub light: Vec<SignedTransfer>,
    pub backlog: Vec<SignedTransfer>,
}

impl Forwarded {
    pub fn transfers(&self) -> impl Iterator<Item = &SignedTransfer> {
        self.light.iter().chain(&self.backlog)
    }

    /// As the receiver submits them, if they came from this `peer`.
    pub fn by_caller(self, peer: PeerId) -> [(Caller, Vec<SignedTransfer>); 2] {
        [(Caller::light_clients_of(peer), self.light), (Caller::forwarder(peer), self.backlog)]
    }
}

/// What a forwarder may take of a lane that has nothing spare.
#[derive(Clone, Copy)]
pub(super) enum Role {
    /// Nothing, so it forwards nothing in an overload.
    Validator,
    /// Its part of what [that lane guarantees](Load::guaranteed) to validators. Its own is closed, or waits after a start.
    ValidatorWithoutLane,
    /// The turns that are offered.
    Follower,
}

pub(super) struct Forwarder {
    rng: ChaCha8Rng,
    /// Oldest first.
    handovers: Vec<Handover>,
    /// How many transfers each validator has lately failed to carry.
    losses: HashMap<ValidatorIndex, u64>,
}

struct Handover {
    to: ValidatorIndex,
    /// The last batch of that lane when they were handed over.
    after: u64,
    at: Timestamp,
    /// The transfers that no review has found in that lane, and those that one found ready.
    awaited: Vec<Key>,
    ready: Vec<Key>,
}

impl Handover {
    fn len(&self) -> u64 {
        (self.awaited.len() + self.ready.len()) as u64
    }
}

impl Forwarder {
    pub fn new(seed: u64) -> Self {
        let (handovers, losses) = Default::default();
        Self { rng: ChaCha8Rng::seed_from_u64(seed), handovers, losses }
    }

    pub fn is_waiting(&self) -> bool {
        !self.handovers.is_empty()
    }

    /// Each offer with how many transfers to hand over at most, those that have failed least first.
    ///
    /// Whatever it offers, no validator is left with more than its lane could have spare. And the f that
    /// have failed most get nothing. Otherwise a liar could offer room just when no honest lane has
    /// any, and hold up the head of every queue again and again.
    pub fn rank(
        &mut self,
        offers: Vec<Offer>,
        role: Role,
        load: &Load,
        now: Timestamp,
    ) -> Vec<(Offer, u64)> {
        // By lane: what is not yet ordered, and the part of it that is too new for a frame to show.
        let mut handed = vec![(0, 0); load.limits.lanes as usize];
        for handover in &self.handovers {
            let (unordered, unseen) = &mut handed[handover.to.index()];
            *unordered += handover.len();
            if (now.minus(FRAME_PAUSE_MAX)..=now).contains(&handover.at) {
                *unseen += handover.len();
            }
        }
        let mut failed =
            Vec::from_iter(self.losses.iter().map(|(&lane, &losses)| (Reverse(losses), lane)));
        failed.sort_unstable();
        let faults = (load.limits.lanes as usize - 1) / 3;
        failed.truncate(faults);
        let is_avoided = |offer: &Offer| failed.iter().any(|&(_, lane)| lane == offer.lane);
        let without_lanes =
            1 + offers.iter().filter(|offer| offer.room == Room::Closed).count() as u64;
        // Every validator with no room of its own sees the same offers. If each took them whole, the receivers
        // would drop most of it. Liars can feign that need, so f are not counted.
        let in_need =
            1 + offers.iter().filter(|offer| !matches!(offer.room, Room::Spare(_))).count();
        let rivals = in_need.saturating_sub(faults).max(1) as u64;
        let with_room = |offer: Offer| {
            let (unordered, unseen) = handed[offer.lane.index()];
            let room = match (offer.room, role) {
                (Room::Spare(room), Role::Validator | Role::ValidatorWithoutLane) => {
                    u64::from(room).min(load.paced()).div_ceil(rivals).saturating_sub(unseen)
                }
                (Room::Spare(room) | Room::Turns(room), Role::Follower) => {
                    u64::from(room).min(load.paced()).saturating_sub(unseen)
                }
                (Room::Turns(_), Role::ValidatorWithoutLane) => {
                    load.guaranteed(unordered * without_lanes).div_ceil(without_lanes)
                }
                (Room::Turns(_), Role::Validator) | (Room::Closed, _) => 0,
            };
            let room =
                room.min(Load { own: unordered, ..*load }.spare()).min(load.limits.batch_length);
            (room > 0 && !is_avoided(&offer)).then_some((offer, room))
        };
        let mut offers: Vec<_> = offers.into_iter().filter_map(with_room).collect();
        offers.sort_by_cached_key(|(offer, _)| {
            (self.losses.get(&offer.lane).copied(), self.rng.random::<u32>())
        });
        offers
    }

    pub fn hand(&mut self, offer: Offer, forwarded: &Forwarded, now: Timestamp) {
        let (awaited, ready) = (forwarded.transfers().map(key_of).collect(), Vec::new());
        self.handovers.push(Handover { to: offer.lane, after: offer.end, at: now, awaited, ready });
    }

    /// Follows a committed block, after which only some transfers are still `forwarded`.
    pub fn follow(&mut self, is_forwarded: impl Fn(&Key) -> bool) {
        self.handovers.retain_mut(|handover| {
            handover.awaited.retain(&is_forwarded);
            handover.ready.retain(&is_forwarded);
            handover.len() > 0
        });
        self.losses.retain(|_, losses| {
            *losses -= losses.div_ceil(FORWARD_LOSSES_DECAY_BLOCKS);
            *losses > 0
        });
    }

    /// The transfers to take back: those that are overdue, and either are not ready or were so at an
    /// earlier review and have missed a block since. `ready_batches` gives a lane's, after a number.
    pub fn review(
        &mut self,
        is_overdue: impl Fn(Timestamp) -> bool,
        ready_batches: impl Fn(ValidatorIndex, u64) -> Vec<Arc<Batch>>,
    ) -> Vec<Key> {
        // A lane that has expired goes back, so the oldest handover need not have the lowest number.
        let mut first_batches = BTreeMap::new();
        for &Handover { to, after, .. } in &self.handovers {
            let first = first_batches.entry(to).or_insert(after);
            *first = after.min(*first);
        }
        let mut in_lanes = HashSet::default();
        for (lane, after) in first_batches {
            for batch in ready_batches(lane, after) {
                in_lanes.extend(batch.transfers().iter().map(|signed| (lane, key_of(signed))));
            }
        }
        let mut failed = Vec::new();
        self.handovers.retain_mut(|handover| {
            let is_ready = |key: &mut Key| in_lanes.contains(&(handover.to, *key));
            let mut ready = handover.awaited.extract_if(.., is_ready).collect();
            let mut lost = Vec::new();
            if is_overdue(handover.at) {
                lost.append(&mut handover.ready);
                lost.append(&mut handover.awaited);
            }
            handover.ready.append(&mut ready);
            if !lost.is_empty() {
                *self.losses.entry(handover.to).or_default() += lost.len() as u64;
            }
            failed.append(&mut lost);
            handover.len() > 0
        });
        failed
    }
}
