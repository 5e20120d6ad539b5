//! When a validator may let old blocks go, and when one that lost them has done all that it can to
//! get them back.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::Height;

/// Rounds of filling that bring nothing before a gap is taken for one that nobody can fill.
const EMPTY_ROUNDS_MAX: u32 = 3;

/// The blocks that a follower has, and those that it wants.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Archive {
    /// Its operator has told it to do without the blocks below this one.
    pub floor: Height,
    /// The first and last height of each unbroken run that it holds, ascending.
    pub runs: Vec<(Height, Height)>,
    /// Whether it has a retention, and so will drop them.
    pub prunes: bool,
}

impl Archive {
    /// Of each run, the last block that a node with the ascending runs `own` has too, the highest first.
    /// Hashes link a run, so if the two agree on that block, they agree on all that they share of it.
    pub fn heights_to_compare(&self, own: &[RangeInclusive<Height>]) -> Vec<Height> {
        let last_shared = |&(first, last): &(Height, Height)| {
            let run = own.iter().rfind(|run| *run.start() <= last)?;
            Some(last.min(*run.end())).filter(|&height| height >= first)
        };
        self.runs.iter().rev().filter_map(last_shared).collect()
    }

    /// Whether it prunes, and is so far ahead of a node with the runs `own` that they share no block.
    /// Its floor then follows from its own chain, which has to be compared in another way.
    pub fn has_pruned_past(&self, own: &[RangeInclusive<Height>]) -> bool {
        let is_ahead = self.runs.last().map(|(_, last)| last) > own.last().map(|run| run.end());
        self.prunes && is_ahead && self.heights_to_compare(own).is_empty()
    }

    /// The lowest block from `height` up that it does not hold.
    fn first_lacking(&self, height: Height) -> Height {
        let run = self.runs.iter().find(|(first, last)| (*first..=*last).contains(&height));
        run.map_or(height, |(_, last)| last.next())
    }
}

/// The lowest of `blocks` that some follower may still want, and that none holds for good. `followers`
/// has an entry for each listed follower, which is `None` if it did not answer.
pub fn first_unarchived(
    blocks: RangeInclusive<Height>,
    followers: &[Option<Archive>],
) -> Option<Height> {
    let mut height = *blocks.start();
    while blocks.contains(&height) {
        let first_wanted = |follower: &Option<Archive>| match follower {
            Some(archive) => archive.first_lacking(height.max(archive.floor)),
            None => height,
        };
        let keepers = followers.iter().flatten().filter(|archive| !archive.prunes);
        let past_kept = keepers.map(|archive| archive.first_lacking(height));
        let next = past_kept.fold(followers.iter().map(first_wanted).min()?, Height::max);
        if next == height {
            return Some(height);
        }
        height = next;
    }
    None
}

/// The lowest block that an honest validator keeps for the followers, from what each claims to. Liars
/// alone cannot make a node fetch more than its operator has room for.
pub fn held_by_honest(mut claims: Vec<Height>, faults: usize) -> Option<Height> {
    claims.sort_unstable();
    claims.get(faults).copied()
}

/// How one round of filling the gaps in a node's history ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FillRound {
    NoGaps,
    Fetched,
    /// Nothing came, but too few validators answered, or an honest one offers some of what is missing.
    Failed,
    /// Nothing came, and nothing shows that it could have.
    Empty,
}

/// Whether a node has back all the history that it can get.
#[derive(Clone, Copy, Debug, Default)]
pub struct Refill {
    has_no_gaps: bool,
    empty_rounds: u32,
}

impl Refill {
    pub fn record(&mut self, round: FillRound) {
        self.has_no_gaps = round == FillRound::NoGaps;
        self.empty_rounds = match round {
            FillRound::NoGaps | FillRound::Fetched => 0,
            FillRound::Failed => self.empty_rounds,
            FillRound::Empty => self.empty_rounds.saturating_add(1),
        };
    }

    pub fn is_done(&self) -> bool {
        self.has_no_gaps || self.is_given_up()
    }

    pub fn is_given_up(&self) -> bool {
        self.empty_rounds >= EMPTY_ROUNDS_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::{FillRound::*, *};

    fn follower(floor: u64, runs: &[(u64, u64)]) -> Option<Archive> {
        let runs = runs.iter().map(|&(first, last)| (Height(first), Height(last))).collect();
        Some(Archive { floor: Height(floor), runs, prunes: false })
    }

    fn pruning(floor: u64, runs: &[(u64, u64)]) -> Option<Archive> {
        follower(floor, runs).map(|archive| Archive { prunes: true, ..archive })
    }

    #[test]
    fn a_block_is_kept_until_a_follower_holds_it_or_all_do_without_it() {
        let blocks = Height(10)..=Height(40);
        for (followers, expected) in [
            (vec![], None),
            (vec![None], Some(10)),
            (vec![pruning(5, &[(5, 99)])], None),
            (vec![pruning(5, &[(5, 99)]), None], Some(10)),
            (vec![pruning(5, &[(5, 99)]), follower(1, &[(1, 20), (30, 99)])], Some(21)),
            (vec![pruning(5, &[(5, 99)]), pruning(15, &[(15, 99)])], None),
            (vec![pruning(5, &[(5, 12)]), follower(1, &[(1, 99)])], None),
            (vec![follower(1, &[(1, 40)]), None], None),
            (vec![follower(1, &[(1, 14), (16, 99)])], Some(15)),
            (vec![follower(1, &[(10, 20), (21, 35)])], Some(36)),
            (vec![follower(1, &[(16, 99)]), follower(1, &[(1, 15)])], None),
            (vec![follower(1, &[(18, 99)])], Some(10)),
            (vec![follower(18, &[(18, 99)])], None),
            (vec![follower(18, &[(18, 99)]), None], Some(10)),
            (vec![follower(18, &[(18, 99)]), follower(12, &[])], Some(12)),
        ] {
            assert_eq!(
                first_unarchived(blocks.clone(), &followers),
                expected.map(Height),
                "{followers:?}"
            );
        }
    }

    #[test]
    fn liars_alone_make_no_validator_fetch_old_blocks() {
        let held = |claims: &[u64]| held_by_honest(claims.iter().copied().map(Height).collect(), 2);
        assert_eq!(held(&[1, 1]), None);
        assert_eq!(held(&[70, 1, 50, 1]), Some(Height(50)));
    }

    #[test]
    fn a_refill_ends_with_the_last_gap_or_once_nobody_supplies_anything() {
        let cases: [(&[FillRound], bool); 7] = [
            (&[], false),
            (&[Fetched, NoGaps], true),
            (&[NoGaps, Fetched], false),
            (&[Failed; 9], false),
            (&[Empty, Empty], false),
            (&[Empty, Failed, Empty, Empty], true),
            (&[Empty, Empty, Fetched, Empty], false),
        ];
        for (rounds, expected) in cases {
            let mut refill = Refill::default();
            rounds.iter().for_each(|&round| refill.record(round));
            assert_eq!(refill.is_done(), expected, "{rounds:?}");
        }
    }
}
