//! Splits the time from a block's date to its commit into steps that add up to it.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use crate::limits::TIMED_VIEWS_MAX;

/// The log's target for a line as each step ends. `scripts/where-time-goes` reads these lines.
pub const STEPS_LOG: &str = "tollway::steps";

/// Under that one, a leader logs what each lane had at each of its cuts, and what it was given.
pub const LANES_LOG: &str = "tollway::steps::lanes";

/// In the order that they end.
#[derive(Clone, Copy)]
pub enum Step {
    Cut,
    Batches,
    Derive,
    Proposal,
    NotarizeVote,
    Notarization,
    FinalizeVote,
    Guard,
    Finalization,
}

impl Step {
    pub fn name(self) -> &'static str {
        STAGES[self as usize]
    }
}

/// By [`Step`], and then the commit itself.
const STAGES: [&str; 10] = [
    "step_0_cut",
    "step_1_batches",
    "step_2_derive",
    "step_3_proposal",
    "step_4_notarize_vote",
    "step_5_notarization",
    "step_6_finalize_vote",
    "step_7_guard",
    "step_8_finalization",
    "step_9_commit",
];

/// When each step ended, by view.
#[derive(Default)]
pub struct CommitPath(BTreeMap<u64, [Option<SystemTime>; STAGES.len()]>);

impl CommitPath {
    pub fn note_end(&mut self, view: u64, step: Step, now: SystemTime) {
        self.0.entry(view).or_default()[step as usize].get_or_insert(now);
        if self.0.len() > TIMED_VIEWS_MAX {
            self.0.pop_first();
        }
    }

    /// The steps of a block that commits `now`, `age` after its date. A node that the quorum outruns skips
    /// some. Its wait then counts towards the first step that it did not finish.
    pub fn take(
        &mut self,
        view: u64,
        age: Duration,
        now: SystemTime,
    ) -> [(&'static str, Duration); STAGES.len()] {
        let ends = self.0.remove(&view).unwrap_or_default();
        let mut left_before = age;
        std::array::from_fn(|step| {
            let end = ends[step..].iter().flatten().copied().fold(now, SystemTime::min);
            let left = now.duration_since(end).unwrap_or_default().min(left_before);
            (STAGES[step], std::mem::replace(&mut left_before, left) - left)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::{Step::*, *};

    #[test]
    fn the_steps_add_up_though_some_are_skipped_or_end_before_the_blocks_date() {
        let at = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        for (age_ms, expected) in
            [(100, [10, 5, 25, 0, 0, 0, 50, 0, 0, 10]), (70, [0, 0, 10, 0, 0, 0, 50, 0, 0, 10])]
        {
            let mut path = CommitPath::default();
            for (step, ms) in
                [(Cut, 10), (Batches, 15), (Notarization, 40), (Derive, 45), (Finalization, 90)]
            {
                path.note_end(7, step, at(ms));
            }
            let steps = path.take(7, Duration::from_millis(age_ms), at(100));
            assert_eq!(steps.map(|(_, took)| took.as_millis()), expected);
        }
    }
}
