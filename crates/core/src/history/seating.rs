//! Which code keeps each height, and which validator keeps which of its shares.
//!
//! It follows from the committees alone, so every node finds the same.
//!
//! - A validator keeps its seat for as long as it stays, and a joiner takes a leaver's.
//! - When the number of validators changes, new segments get a code with a seat for each.
//! - Old segments keep their code while it [fits](Thresholds::fits), and are then coded again.

use std::{collections::BTreeMap, ops::RangeInclusive};

use tollway_protocol::{ChainSpec, Epoch, Height, PublicKey};

use super::{Boundaries, Code, Thresholds};

#[derive(Clone, Debug)]
pub struct Seating {
    /// The number of the epoch that it was made for.
    pub epoch: u32,
    segment_heights: u64,
    validators: Vec<PublicKey>,
    /// The code that is due from each height up to the next.
    codes: BTreeMap<Height, Code>,
    /// For every code there has been, the seats of the validators that are still here.
    seats: BTreeMap<Code, BTreeMap<PublicKey, usize>>,
}

impl Seating {
    /// While the validators of `sitting` serve.
    pub fn of(spec: &ChainSpec, sitting: &Epoch, segment_heights: u64) -> Self {
        let identities = |epoch: &Epoch| epoch.validators().iter().map(|it| it.identity).collect();
        let first = Self::first(identities(spec.epoch_at(Height::GENESIS)), segment_heights);
        let begun = spec.epochs().take_while(|epoch| epoch.number() <= sitting.number());
        let last = begun.fold(first, |so_far, it| so_far.after(identities(it), it.first_height()));
        Self { epoch: sitting.number(), ..last }
    }

    /// Those of the committees that are recorded, and have yet to take over from this one.
    pub fn pending(&self, spec: &ChainSpec) -> Vec<Self> {
        let later = spec.epochs().filter(|epoch| epoch.number() > self.epoch);
        let mut seatings = vec![self.clone()];
        for epoch in later {
            let validators = Vec::from_iter(epoch.validators().iter().map(|it| it.identity));
            let last = &seatings[seatings.len() - 1];
            if validators != last.validators {
                seatings.push(last.clone().after(validators, epoch.first_height()));
            }
        }
        seatings.split_off(1)
    }

    pub fn first(validators: Vec<PublicKey>, segment_heights: u64) -> Self {
        let (codes, seats) = (BTreeMap::new(), BTreeMap::new());
        let empty = Self { epoch: 0, segment_heights, validators: Vec::new(), codes, seats };
        empty.after(validators, Height(1))
    }

    /// Once these validators have taken over, from this height.
    pub fn after(mut self, validators: Vec<PublicKey>, first_height: Height) -> Self {
        if validators == self.validators {
            return self;
        }
        // It reaches back by a whole span, so that the new validators agree by their own quorum on
        // whatever the old ones had no time to.
        let boundaries = Boundaries { heights: self.segment_heights, origin: Height(1) };
        let start = *boundaries.span_of(first_height.minus(self.segment_heights)).start();
        let newest = Code::among(validators.len());
        self.codes.insert(start, newest);
        for code in self.codes.values_mut() {
            if !Thresholds::new(validators.len(), *code).fits() {
                *code = newest;
            }
        }
        let mut below = None;
        self.codes.retain(|_, code| below.replace(*code) != Some(*code));

        self.seats.entry(newest).or_default();
        for (code, seats) in &mut self.seats {
            seats.retain(|validator, _| validators.contains(validator));
            if self.codes.values().any(|due| due == code) {
                let free = (0..code.seats()).filter(|seat| !seats.values().any(|it| it == seat));
                let unseated = validators.iter().copied().filter(|it| !seats.contains_key(it));
                seats.extend(Vec::from_iter(unseated.zip(free)));
            }
        }
        Self { validators, ..self }
    }

    pub fn segment_heights(&self) -> u64 {
        self.segment_heights
    }

    /// How many there are.
    pub fn validators(&self) -> usize {
        self.validators.len()
    }

    pub fn is_validator(&self, node: &PublicKey) -> bool {
        self.seat(Code::among(self.validators.len()), node).is_some()
    }

    /// Every code there has been. A height may still be kept in one that is no longer due.
    pub fn codes(&self) -> impl ExactSizeIterator<Item = Code> {
        self.seats.keys().copied()
    }

    pub fn due_at(&self, height: Height) -> Code {
        let mut below = self.codes.range(..=height.max(Height(1)));
        *below.next_back().expect("a code begins at block 1").1
    }

    /// All heights from 1 up, in runs, with the code that is due for each.
    pub fn runs(&self) -> impl Iterator<Item = (RangeInclusive<Height>, Code)> {
        let ends = self.codes.keys().skip(1).copied().chain([Height(u64::MAX)]);
        self.codes.iter().zip(ends).map(|((&first, &code), end)| (first..=end.minus(1), code))
    }

    /// A validator has none in the code of heights from before it joined, if the network has grown.
    pub fn seat(&self, code: Code, node: &PublicKey) -> Option<usize> {
        self.seats.get(&code)?.get(node).copied()
    }

    pub fn thresholds(&self, code: Code) -> Thresholds {
        Thresholds::new(self.validators.len(), code)
    }
}

#[cfg(test)]
pub(super) mod tests {
    use proptest::prelude::*;

    use super::*;

    pub fn key(number: u8) -> PublicKey {
        PublicKey([number; 32])
    }

    pub fn keys(numbers: impl IntoIterator<Item = u8>) -> Vec<PublicKey> {
        numbers.into_iter().map(key).collect()
    }

    #[test]
    fn a_joiner_takes_the_leavers_seat_and_nobody_else_moves() {
        let seating = Seating::first(keys(0..4), 8).after(keys([0, 2, 3, 4]), Height(100));
        let seats = [0, 1, 2, 3, 4].map(|it| seating.seat(Code::among(4), &key(it)));
        assert_eq!(seats, [Some(0), None, Some(2), Some(3), Some(1)]);
        assert_eq!(seating.runs().count(), 1);
    }

    #[test]
    fn old_heights_are_coded_again_only_once_the_number_of_validators_has_moved_far() {
        for (first, kept) in [(1, 1..=1), (4, 3..=6), (16, 11..=21), (100, 66..=135)] {
            for later in 1..=200 {
                let seating = Seating::first(keys(0..first), 8).after(keys(0..later), Height(100));
                let old =
                    if kept.contains(&later) || (first, later) == (16, 9) { first } else { later };
                let due = [88, 89].map(|it| seating.due_at(Height(it)).seats() as u8);
                assert_eq!(due, [old, later], "from {first} to {later}");
            }
        }
    }

    proptest! {
        #[test]
        fn a_due_code_fills_its_seats_once_each_and_a_validator_never_changes_seats(
            committees in prop::collection::vec(prop::collection::btree_set(0..14_u8, 1..14), 1..12),
        ) {
            let mut seating = Seating::first(keys(0..7), 8);
            for (number, committee) in (1..).zip(committees) {
                let validators = keys(committee);
                let next = seating.clone().after(validators.clone(), Height(11 * number));
                for (_, code) in next.runs() {
                    let mut seats = Vec::from_iter(validators.iter().filter_map(|it| next.seat(code, it)));
                    seats.sort_unstable();
                    seats.dedup();
                    prop_assert_eq!(seats.len(), code.seats().min(validators.len()));
                    prop_assert!(next.thresholds(code).fits() && seats[seats.len() - 1] < code.seats());
                }
                for code in seating.codes() {
                    for validator in &validators {
                        let before = seating.seat(code, validator);
                        prop_assert!(before.is_none() || before == next.seat(code, validator));
                    }
                }
                seating = next;
            }
        }
    }
}
