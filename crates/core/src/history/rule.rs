//! What a validator may delete of a segment, by what the others say that they have sealed.
//!
//! | Validators that give its manifest's hash | It keeps |
//! |---|---|
//! | Fewer than n - f | The blocks and both shares |
//! | n - f | Both shares |
//! | n - f + w | Its first share |
//!
//! History then survives f liars, f slow validators and w lost disks at once. A code that was made for
//! another n takes as many answers as leave enough shares after f liars and w losses.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::Hash;

/// An erasure code, named by the number of validators that it was made for. It has a seat for each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Code(u16);

impl Code {
    pub fn among(validators: usize) -> Self {
        Self(validators as u16)
    }

    pub fn seats(self) -> usize {
        self.0.into()
    }

    /// How many shares decode a segment.
    pub fn needed(self) -> usize {
        Thresholds::among(self.seats()).faults() + 1
    }

    /// How many shares a segment is coded into.
    pub fn shares(self) -> usize {
        2 * self.seats()
    }

    /// The numbers of a seat's first and second share.
    pub fn shares_of(self, seat: usize) -> [usize; 2] {
        [seat, self.seats() + seat]
    }
}

/// For segments of one code, among the validators that there are now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Thresholds {
    validators: usize,
    code: Code,
}

/// Each from `KeepAll` on allows what those before it do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    /// A quorum has sealed something else, so these shares fit nobody's.
    SealAgain,
    KeepAll,
    DropBlocks,
    DropSecondShare,
}

impl Thresholds {
    pub fn new(validators: usize, code: Code) -> Self {
        Self { validators, code }
    }

    pub fn among(validators: usize) -> Self {
        Self::new(validators, Code::among(validators))
    }

    pub fn faults(self) -> usize {
        self.validators.saturating_sub(1) / 3
    }

    pub fn quorum(self) -> usize {
        self.validators - self.faults()
    }

    /// w: the disks that may be lost at once.
    pub fn losses(self) -> usize {
        self.faults().div_ceil(2)
    }

    fn is_own_code(self) -> bool {
        self.code.seats() == self.validators
    }

    /// With so many holders, two shares each are enough.
    pub fn holders_of_two(self) -> usize {
        if self.is_own_code() {
            return self.quorum();
        }
        self.faults() + self.losses() + self.code.needed().div_ceil(2)
    }

    /// With so many holders, one share each is enough.
    pub fn holders_of_one(self) -> usize {
        if self.is_own_code() {
            return self.quorum() + self.losses();
        }
        self.faults() + self.losses() + self.code.needed()
    }

    /// Whether these validators can keep the promise with the code, and still let one of them leave.
    pub fn fits(self) -> bool {
        let seated = self.code.seats().min(self.validators);
        // It takes f + 1 honest ones to vouch for a manifest.
        let can_vouch = seated > 2 * self.faults();
        self.is_own_code() || (can_vouch && self.spare(seated) >= self.losses().max(1) as i32)
    }

    /// How many more disks may be lost, if f of the holders lie. Second shares do not count, since an
    /// answer that is on its way may be about to delete them.
    pub fn spare(self, holders: usize) -> i32 {
        holders as i32 - (self.faults() + self.code.needed()) as i32
    }

    /// For a validator that has synced its shares and read them back. `others` has at most one answer
    /// from each other validator.
    pub fn judge(self, own: Hash, others: impl IntoIterator<Item = Hash>) -> Verdict {
        let mut support = BTreeMap::from([(own, 1)]);
        others.into_iter().for_each(|hash| *support.entry(hash).or_default() += 1);
        if support[&own] >= self.holders_of_one() {
            Verdict::DropSecondShare
        } else if support[&own] >= self.holders_of_two() {
            Verdict::DropBlocks
        } else if support.values().any(|&count| count >= self.holders_of_two()) {
            Verdict::SealAgain
        } else {
            Verdict::KeepAll
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use super::{Verdict::*, *};

    #[test]
    fn only_answers_with_its_own_hash_let_a_validator_delete() {
        // Validators, others that agree, and others that agree on something else.
        for (validators, same, different, verdict) in [
            (1, 0, 0, DropSecondShare),
            (4, 1, 2, KeepAll),
            (4, 2, 1, DropBlocks),
            (4, 3, 0, DropSecondShare),
            (4, 0, 3, SealAgain),
            (100, 65, 34, KeepAll),
            (100, 66, 0, DropBlocks),
            (100, 82, 17, DropBlocks),
            (100, 83, 0, DropSecondShare),
            (100, 33, 66, KeepAll),
        ] {
            let answers = repeat_n(Hash::ZERO, same).chain(repeat_n(Hash([1; 32]), different));
            assert_eq!(Thresholds::among(validators).judge(Hash::ZERO, answers), verdict);
        }
    }
}
