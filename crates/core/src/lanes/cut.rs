//! A cut from both ends: how a leader chooses one, and how any node finds the batches that it names.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque},
    sync::Arc,
    time::SystemTime,
};

use tollway_protocol::{Batch, BatchHeader, CompactBlock};

use super::{
    Budget, Cut, Lanes, Reach, Salt,
    allotment::{Allotment, Demand},
    log::{Slot, Stage},
};
use crate::chain::Stem;

/// For each lane, the batches that a cut names. Every one has been checked.
#[derive(Clone, Debug)]
pub struct Named(pub Vec<Vec<(BatchHeader, Arc<Batch>)>>);

/// The cut names a batch that its gateway signed, and that holds a forgery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Forgery;

impl Lanes {
    /// How far a cut goes along each lane from `stem`, if its block is to keep to `budget`.
    ///
    /// The next batch always comes from the lane that has had least, so each gets an equal part of a
    /// full block, and whatever the others leave of what a quorum can execute.
    ///
    /// A batch that is longer than an equal part, which an honest gateway would not write now, counts in
    /// part before it is taken. That part goes round with the height, so such a batch gets into only as
    /// many full blocks as is fair. It is never 0, so every lane's first short batch goes before it.
    pub fn choose(
        &mut self,
        stem: &Stem,
        budget: Budget,
        salt: Salt,
        now: SystemTime,
    ) -> Vec<Reach> {
        self.choose_before(|_| false, stem, None, budget, salt, now)
    }

    /// The same, but each lane ends before its first batch that `is_held_back`.
    pub fn choose_before(
        &mut self,
        is_held_back: impl Fn(&Batch) -> bool,
        stem: &Stem,
        slice: Option<u8>,
        budget: Budget,
        salt: Salt,
        now: SystemTime,
    ) -> Vec<Reach> {
        self.advance_ready(now);
        let (parent, last, sliced) = (stem.parent.compact(), stem.last(), self.sliced(stem));
        let (rules, faults, count) = (self.epoch.rules(), self.epoch.faults(), self.lanes.len());
        let mut waiting = Vec::from_iter(self.lanes.iter().enumerate().map(|(number, lane)| {
            let start = last.compact().lane(number);
            let is_usable = !lane.is_closed_at(self.time) && lane.log.passes_through(start);
            let last = if is_usable { lane.claims.cuttable(&lane.log, faults + 1) } else { 0 };
            let slots = lane.log.between(start.number, last.min(self.vouched_for_a_cut(lane, now)));
            let slots = slots
                .take_while(|slot| rules.is_batch_live(slot.birth(), parent.header.time))
                .take_while(|slot| !slot.checked().is_some_and(|batch| is_held_back(batch)));
            VecDeque::from_iter(slots)
        }));
        let demands = Vec::from_iter(sliced.iter().zip(&waiting).map(|(&sliced, slots)| Demand {
            sliced,
            waiting: slots.iter().map(|slot| slot.batch.weight()).sum(),
        }));

        let first_lane = parent.header.height.next().0 as usize % count;
        let equal_part = budget.shared.div_ceil(self.sharers(now));
        let refused = sliced.iter().sum::<u64>() - stem.weight();
        let mut allotment = Allotment::new(budget, equal_part, slice, &demands, refused);
        let turn = |rank: usize, taken: u64, next: Option<&&Slot>| {
            let too_long = next.map(|slot| slot.batch.weight()).filter(|&it| it > equal_part);
            let counted = too_long.map_or(0, |weight| (weight * rank as u64 / count as u64).max(1));
            Reverse((taken + counted, rank, taken))
        };
        let first_turn = |rank| {
            let lane = (first_lane + rank) % count;
            turn(rank, sliced[lane], waiting[lane].front())
        };
        let mut turns: BinaryHeap<_> = (0..count).map(first_turn).collect();
        let mut reaches = vec![Reach::default(); count];
        let mut lane_max = u64::MAX;
        while let Some(Reverse((_, rank, taken))) = turns.pop() {
            let lane = (first_lane + rank) % count;
            let Some(slot) = waiting[lane].pop_front() else { continue };
            let weight = slot.batch.weight();
            if taken + weight <= lane_max && allotment.take(taken, weight) {
                let batches = reaches[lane].batches + 1;
                reaches[lane] = Reach { batches, tag: salt.tag(slot.tip.hash) };
                turns.push(turn(rank, taken + weight, waiting[lane].front()));
            } else {
                // Voters take it for censorship if another lane gets more than a batch beyond this one.
                lane_max = lane_max.min(taken + self.limits.batch_length);
            }
        }
        reaches
    }

    /// What the slices of the open block have named of each lane, or at least what they have admitted.
    fn sliced(&self, stem: &Stem) -> Vec<u64> {
        let mut taken = vec![0; self.lanes.len()];
        let Some(begun) = stem.begun() else { return taken };
        stem.batches().for_each(|(lane, batch)| taken[usize::from(lane)] += batch.weight());
        for (number, (lane, taken)) in self.lanes.iter().zip(&mut taken).enumerate() {
            let [start, end] = [&**stem.parent, begun].map(|it| it.compact().lane(number).number);
            let named: u64 = lane.log.between(start, end).map(|slot| slot.batch.weight()).sum();
            *taken = named.max(*taken);
        }
        taken
    }

    /// `None` until all of them are here and checked. [`Event::Seek`](super::Event::Seek) gets them.
    pub fn named(&self, cut: &Cut, parent: &CompactBlock) -> Option<Result<Named, Forgery>> {
        let mut runs = Vec::with_capacity(self.lanes.len());
        for (number, (lane, reach)) in self.lanes.iter().zip(&cut.reaches).enumerate() {
            let first = parent.lane(number).number;
            let last = first + u64::from(reach.batches);
            let is_here = lane.log.hash_at(first).is_some()
                && lane.log.hash_at(last).is_some_and(|hash| cut.salt.tag(hash) == reach.tag);
            if reach.batches > 0 && !is_here {
                return None;
            }
            let unchecked = lane.log.between(first, last).find(|slot| slot.checked().is_none());
            match unchecked.map(|slot| &slot.stage) {
                None => runs.push(lane.log.between(first, last)),
                Some(Stage::Failed) => return Some(Err(Forgery)),
                Some(_) => return None,
            }
        }
        let batches = runs.into_iter().map(|run| {
            let batch = |slot: &Slot| {
                (slot.batch.signed.header, slot.checked().expect("none is unchecked").clone())
            };
            run.map(batch).collect()
        });
        Some(Ok(Named(batches.collect())))
    }
}
