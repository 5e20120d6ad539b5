//! How many more disks history can lose, now and after a change of validators.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Height, PublicKey};

use super::{Census, Code, Holdings, Run, Seating, Stretch};

/// One node's answer to a poll: its [`Holdings`], with the shares of each code apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    pub blocks: Vec<(Height, Height)>,
    pub shares: Vec<(Code, Height, Height)>,
}

impl Claim {
    /// With no more than this many runs of blocks, and of shares.
    pub fn at_most(mut self, runs: usize) -> Self {
        self.blocks.truncate(runs);
        self.shares.truncate(runs);
        self
    }

    pub fn codes_at(&self, height: Height) -> BTreeSet<Code> {
        let covering =
            self.shares.iter().filter(|(_, first, last)| (first..=last).contains(&&height));
        covering.map(|(code, ..)| *code).collect()
    }
}

/// The answers to one poll, the asker's own included.
#[derive(Clone, Debug, Default)]
pub struct Claims(pub BTreeMap<PublicKey, Claim>);

/// Why the validators should not change just now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Risk {
    #[error("this node does not know yet who holds the history. Try again in a few seconds")]
    Unknown,
    #[error(
        "history could be lost: the new validators would have block {height} {short} holder(s) \
         short of what outlasts their liars. Wait until every validator has its shares, as `spare` \
         and `gaps` in the status show, or change fewer at once"
    )]
    TooFewHolders { height: Height, short: u32 },
}

impl Claims {
    /// Of all nodes, with shares of any code.
    pub fn census(&self, seating: &Seating) -> Census {
        self.select(|node| seating.is_validator(node), |_| true)
    }

    /// Its validators are those with a seat in the code. The others may delete those heights by age.
    pub fn census_of(&self, seating: &Seating, code: Code) -> Census {
        self.select(|node| seating.seat(code, node).is_some(), |claimed| claimed == code)
    }

    /// The heights up to `top` whose whole blocks `node` may delete, as far as these answers go. Where it has a
    /// seat, a quorum must have shares of the code that is due. Elsewhere see [`Census::kept`].
    pub fn released(&self, seating: &Seating, node: &PublicKey, top: Height) -> Vec<Run> {
        let (kept, mut released) =
            (self.census(seating).kept(top, seating.validators()), Vec::new());
        for (run, code) in seating.runs() {
            let (first, last) = (*run.start(), top.min(*run.end()));
            if seating.seat(code, node).is_some() {
                let enough = seating.thresholds(code).holders_of_two();
                let stretches =
                    self.census_of(seating, code).stretches(&(first..=last)).into_iter();
                released
                    .extend(stretches.filter(|it| it.with_shares >= enough).map(|it| it.heights));
            } else {
                released.extend(kept.iter().map(|it| first.max(*it.start())..=last.min(*it.end())));
            }
        }
        released.retain(|run| !run.is_empty());
        released
    }

    fn select(&self, counts: impl Fn(&PublicKey) -> bool, wanted: impl Fn(Code) -> bool) -> Census {
        let mut census = Census::default();
        for (node, claim) in &self.0 {
            let shares = claim.shares.iter().filter(|(code, ..)| wanted(*code));
            let shares = shares.map(|&(_, first, last)| (first, last)).collect();
            let list = if counts(node) { &mut census.validators } else { &mut census.followers };
            list.push(Holdings { blocks: claim.blocks.clone(), shares });
        }
        census
    }

    /// How many more validators may lose their disks, by the worst held of these heights. Lower ones were
    /// given up, and count only if an honest validator holds them, so that no setting loses a block.
    pub fn spare(&self, seating: &Seating, heights: &Run) -> i32 {
        let holders = Holders::count(self, seating, heights);
        let kept = holders.edges().filter(|&height| holders.is_kept(height));
        kept.map(|height| holders.spare_at(height)).min().unwrap_or_else(|| {
            let answers = self.census(seating).validators.len();
            seating.thresholds(seating.due_at(Height(u64::MAX))).spare(answers)
        })
    }

    /// The least [`Self::spare`] now and after each of the pending handovers. A disk that goes now may not
    /// be rebuilt before a leaver takes its shares away.
    pub fn lasting_spare(&self, seating: &Seating, pending: &[Seating], heights: &Run) -> i32 {
        let later = pending.iter().map(|next| self.spare(next, heights));
        later.fold(self.spare(seating, heights), i32::min)
    }

    /// Whether `validators` could take over: no height's spare would fall below 0, or lower if it is.
    ///
    /// A code that is no longer due does not count, since its shares may go before they take over.
    pub fn check_change(
        &self,
        seating: &Seating,
        heights: &Run,
        validators: &[PublicKey],
    ) -> Result<(), Risk> {
        let next = seating.clone().after(validators.to_vec(), heights.end().next());
        let (now, then) =
            (Holders::count(self, seating, heights), Holders::count(self, &next, heights));
        for height in now.edges().chain(then.edges()).filter(|&height| now.is_kept(height)) {
            let spare_in = |code| next.thresholds(code).spare(then.at(code, height).holders);
            let spare = spare_in(seating.due_at(height)).max(spare_in(next.due_at(height)));
            if spare < now.spare_at(height).min(0) {
                return Err(Risk::TooFewHolders { height, short: spare.unsigned_abs() });
            }
        }
        Ok(())
    }
}

/// Each code's holders, from block 1 up to the end of `heights`.
struct Holders<'a> {
    seating: &'a Seating,
    heights: &'a Run,
    stretches: BTreeMap<Code, Vec<Stretch>>,
}

impl<'a> Holders<'a> {
    fn count(claims: &Claims, seating: &'a Seating, heights: &'a Run) -> Self {
        let all = Height(1)..=*heights.end();
        let count = |code| (code, claims.census_of(seating, code).stretches(&all));
        Self { seating, heights, stretches: seating.codes().map(count).collect() }
    }

    /// The heights at which anything changes.
    fn edges(&self) -> impl Iterator<Item = Height> {
        let claims = self.stretches.values().flatten().map(|stretch| *stretch.heights.start());
        let codes = self.seating.runs().map(|(run, _)| *run.start());
        claims.chain(codes).filter(|height| height <= self.heights.end())
    }

    fn at(&self, code: Code, height: Height) -> &Stretch {
        let stretches = &self.stretches[&code];
        &stretches[stretches.partition_point(|stretch| *stretch.heights.end() < height)]
    }

    fn is_kept(&self, height: Height) -> bool {
        let has_honest_holder =
            |code| self.at(code, height).holders > self.seating.thresholds(code).faults();
        height >= *self.heights.start() || self.seating.codes().any(has_honest_holder)
    }

    /// By the code that keeps it best. Whole blocks count towards the one that they will be coded in.
    fn spare_at(&self, height: Height) -> i32 {
        let spare_in = |code| {
            let Stretch { holders, with_shares, .. } = *self.at(code, height);
            let is_due = code == self.seating.due_at(height);
            self.seating.thresholds(code).spare(if is_due { holders } else { with_shares })
        };
        self.seating.codes().map(spare_in).max().expect("there is a code")
    }
}

#[cfg(test)]
mod tests {
    use super::{
        super::seating::tests::{key, keys},
        *,
    };

    const HEIGHTS: Run = Height(1)..=Height(100);

    /// Shares are given as the code's seats, and the first and last height.
    fn claim(blocks: &[(u64, u64)], shares: &[(usize, u64, u64)]) -> Claim {
        let share = |&(seats, first, last)| (Code::among(seats), Height(first), Height(last));
        Claim {
            blocks: blocks.iter().map(|&(first, last)| (Height(first), Height(last))).collect(),
            shares: shares.iter().map(share).collect(),
        }
    }

    fn alike(nodes: impl IntoIterator<Item = u8>, claim: &Claim) -> Claims {
        Claims(nodes.into_iter().map(|node| (key(node), claim.clone())).collect())
    }

    #[test]
    fn spare_goes_by_the_worst_held_height_and_counts_each_validator_once_and_no_follower() {
        let whole = claim(&[(1, 100)], &[]);
        for (fourth, spare) in [
            (Some(whole.clone()), 1),
            (Some(claim(&[(51, 100)], &[(4, 1, 50)])), 1),
            (Some(claim(&[(52, 100)], &[(4, 1, 50)])), 0),
            (Some(claim(&[(51, 100)], &[(5, 1, 50)])), 0),
            (Some(claim(&[(1, 99)], &[])), 0),
            (Some(claim(&[(0, u64::MAX), (1, 100), (9, 2)], &[(4, 1, 100), (4, 1, 100)])), 1),
            (None, 0),
        ] {
            let mut claims = alike([0, 1, 2, 9], &whole);
            claims.0.extend(fourth.clone().map(|claim| (key(3), claim)));
            assert_eq!(claims.spare(&Seating::first(keys(0..4), 8), &HEIGHTS), spare, "{fourth:?}");
        }
    }

    #[test]
    fn blocks_are_released_only_as_far_as_a_quorum_has_shares_of_the_code_that_is_due() {
        let seating = Seating::first(keys(0..4), 8);
        // The third validator's claim, and the last height that is released to a validator and to a follower.
        for (third, expected) in [
            (claim(&[], &[(4, 1, 60)]), [60, 60]),
            (claim(&[], &[(4, 1, 200)]), [80, 80]),
            (claim(&[(1, 100)], &[]), [0, 0]),
            (claim(&[(1, 100)], &[(4, 41, 60)]), [60, 60]),
            (claim(&[], &[(7, 1, 60)]), [0, 60]),
        ] {
            let mut claims = alike([0, 1, 9], &claim(&[(1, 100)], &[(4, 1, 80)]));
            claims.0.insert(key(2), third.clone());
            let last = |node| {
                let released = claims.released(&seating, &key(node), Height(100));
                released.last().map_or(0, |run| run.end().0)
            };
            assert_eq!([last(0), last(9)], expected, "{third:?}");
        }
    }

    #[test]
    fn blocks_that_were_given_up_count_only_if_more_than_f_validators_hold_them() {
        for (keepers, spare) in [(0, 1), (1, 1), (2, -1), (3, 0), (4, 1)] {
            let mut claims = alike(0..4, &claim(&[(50, 100)], &[]));
            claims.0.extend(alike(0..keepers, &claim(&[(1, 100)], &[])).0);
            let seating = Seating::first(keys(0..4), 8);
            assert_eq!(claims.spare(&seating, &(Height(50)..=Height(100))), spare);
        }
    }

    #[test]
    fn a_validator_that_is_about_to_leave_is_no_holder_and_its_successor_may_be() {
        let seating = Seating::first(keys(0..4), 8);
        let pending = [seating.clone().after(keys(1..5), Height(150))];
        for (joiner, spare) in [(claim(&[(51, 100)], &[]), 0), (claim(&[(1, 100)], &[]), 1)] {
            let mut claims = alike(0..4, &claim(&[(51, 100)], &[(4, 1, 96)]));
            claims.0.insert(key(4), joiner);
            assert_eq!(claims.lasting_spare(&seating, &[], &HEIGHTS), 1);
            assert_eq!(claims.lasting_spare(&seating, &pending, &HEIGHTS), spare);
        }
    }

    #[test]
    fn shares_of_two_codes_do_not_add_up() {
        let seating = Seating::first(keys(0..4), 8).after(keys(0..7), Height(90));
        for (old, new, spare) in
            [(0..4, 0..0, 0), (0..4, 4..7, 0), (2..4, 0..6, 1), (0..0, 0..7, 2)]
        {
            let mut claims = alike(0..7, &claim(&[(51, 100)], &[]));
            for (node, seats) in old.map(|it| (it, 4)).chain(new.map(|it| (it, 7))) {
                claims
                    .0
                    .get_mut(&key(node))
                    .unwrap()
                    .shares
                    .extend(claim(&[], &[(seats, 1, 50)]).shares);
            }
            assert_eq!(claims.spare(&seating, &HEIGHTS), spare);
        }
    }

    #[test]
    fn a_change_is_refused_if_the_holders_that_stay_could_not_outlast_the_new_liars() {
        let seating = Seating::first(keys(0..4), 8);
        let (coded, whole) = (claim(&[(51, 100)], &[(4, 1, 96)]), claim(&[(1, 100)], &[]));
        // The validators that have their shares, what the joiners have, and the next validators.
        for (holders, joiners, next, is_allowed) in [
            (0..4, Claim::default(), 1..5, true),
            (1..4, Claim::default(), 1..5, true),
            (0..3, Claim::default(), 1..5, false),
            (0..3, whole.clone(), 1..5, true),
            (2..4, Claim::default(), 1..5, true),
            (0..4, Claim::default(), 0..7, true),
            (0..4, Claim::default(), 0..13, false),
            (0..4, whole, 0..13, true),
            (0..4, Claim::default(), 0..1, false),
        ] {
            let mut claims = alike(holders.clone(), &coded);
            claims.0.extend(alike(4..13, &joiners).0);
            let verdict = claims.check_change(&seating, &HEIGHTS, &keys(next.clone()));
            assert_eq!(verdict.is_ok(), is_allowed, "{holders:?} {joiners:?} {next:?}");
        }
    }

    #[test]
    fn a_change_waits_for_old_heights_to_be_coded_again() {
        let seating = Seating::first(keys(0..4), 8).after(keys(0..7), Height(90));
        let mut claims = alike(0..7, &claim(&[(51, 100)], &[(4, 1, 50)]));
        assert!(claims.check_change(&seating, &HEIGHTS, &keys(0..8)).is_err());
        claims.0.extend(alike(0..5, &claim(&[(51, 100)], &[(7, 1, 50)])).0);
        assert_eq!(claims.check_change(&seating, &HEIGHTS, &keys(0..8)), Ok(()));
    }
}
