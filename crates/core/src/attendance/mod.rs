//! One validator's record of which others vote in time.
//!
//! A validator that withholds its votes makes every commit wait for a slower one. So it gets no part of the
//! blocks that the slower one has to execute. Each validator publishes this record, and the
//! [lanes](crate::lanes) go by what a majority has seen.
//!
//! No signature is checked for this. The engine checks the votes that arrive before a quorum is complete, and
//! after one bad vote the node checks all of that validator's before they get here. So a bad vote can pass only
//! where a good one would have made no difference.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::ValidatorIndex;

/// A vote is in time if it arrives within this long of the median one. Liars can add this to each step.
pub const GRACE: Duration = Duration::from_millis(75);

/// How many votes of each validator are remembered. That covers [`GRACE`] with blocks of 5 ms.
const VOTES_KEPT: usize = 48;

/// A validator that was counted on, and left the chain waiting, is in arrears for so many times as long.
/// Liars that vote only until a slow validator is far behind can then stall the chain only rarely.
const WAIT_PENALTY: f64 = 32.0;

/// How many views a validator has to vote in, in time, to clear its record.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Arrears(pub u8);

impl Arrears {
    /// From here on a validator is not counted on. Two missed views in a row reach it, and in the end
    /// so does missing over one in five.
    pub const UNRELIABLE: Self = Self(8);

    /// The absent end up with more than the late, so they are the first to lose their lanes.
    fn after(self, mark: Mark) -> Self {
        let (added, most) = match mark {
            Mark::InTime => return Self(self.0.saturating_sub(1)),
            Mark::Late => (2, 12),
            Mark::Absent => (4, 16),
        };
        Self(self.0.saturating_add(added).min(most).max(self.0.saturating_sub(1)))
    }
}

/// The three things that a commit needs from a quorum. `P` is a proposal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Vote<P> {
    Notarize(P),
    /// The word that releases others' [votes to finalize](crate::sync::HeldVotes) the views before this one.
    Entered(u64),
    Finalize(P),
}

impl<P: Eq> Vote<P> {
    fn serves_as(&self, wanted: &Self) -> bool {
        match (self, wanted) {
            (Self::Entered(view), Self::Entered(wanted)) => view >= wanted,
            _ => self == wanted,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Mark {
    InTime,
    /// The quorum waited for it.
    Late,
    /// It was not in time, and a quorum formed without it.
    Absent,
}

pub struct Attendance<P> {
    me: ValidatorIndex,
    quorum: usize,
    interval: Duration,
    /// By validator, oldest first.
    votes: Vec<VecDeque<(Vote<P>, SystemTime)>>,
    arrears: Vec<Arrears>,
}

impl<P: Clone + Eq> Attendance<P> {
    pub fn new(me: ValidatorIndex, validators: usize, quorum: usize, interval: Duration) -> Self {
        let (votes, arrears) = (vec![VecDeque::new(); validators], vec![Arrears(0); validators]);
        Self { me, quorum, interval, votes, arrears }
    }

    pub fn note(&mut self, voter: ValidatorIndex, vote: Vote<P>, now: SystemTime) {
        if voter == self.me {
            return;
        }
        let votes = &mut self.votes[voter.index()];
        if votes.len() == VOTES_KEPT {
            votes.pop_front();
        }
        votes.push_back((vote, now));
    }

    /// Marks every other validator for a view that was finalized [`GRACE`] ago, and returns the record.
    pub fn judge(&mut self, view: u64, proposal: P, now: SystemTime) -> Vec<Arrears> {
        let validators = self.votes.len();
        // More than f, so that liars cannot make everyone late by voting early.
        let median = ((validators - 1) / 2).max(validators - self.quorum + 1);
        let (mut marks, mut waited) = (vec![Mark::InTime; validators], Duration::ZERO);
        let steps =
            [Vote::Notarize(proposal.clone()), Vote::Entered(view + 1), Vote::Finalize(proposal)];
        for wanted in &steps {
            let arrivals = Vec::from_iter(self.votes.iter().map(|votes| {
                votes.iter().find(|(vote, _)| vote.serves_as(wanted)).map(|&(_, at)| at)
            }));
            let mut times = Vec::from_iter(arrivals.iter().flatten().copied());
            times.sort_unstable();
            // If most votes are missing or have only just come, the fault is this node's.
            let Some(deadline) =
                times.get(median - 1).map(|&at| at + GRACE).filter(|&at| at <= now)
            else {
                continue;
            };
            let quorum_at = times.into_iter().take(self.quorum - 1).next_back().unwrap_or(deadline);
            waited += quorum_at.duration_since(deadline).unwrap_or_default();
            for (mark, arrival) in marks.iter_mut().zip(arrivals) {
                *mark = (*mark).max(match arrival {
                    Some(at) if at <= deadline => Mark::InTime,
                    Some(at) if at <= quorum_at => Mark::Late,
                    _ => Mark::Absent,
                });
            }
        }
        marks[self.me.index()] = Mark::InTime;
        let penalty = Arrears((WAIT_PENALTY * waited.div_duration_f64(self.interval)) as u8);
        for (arrears, mark) in self.arrears.iter_mut().zip(marks) {
            let was_counted_on = *arrears < Arrears::UNRELIABLE;
            *arrears = arrears.after(mark);
            if was_counted_on && mark == Mark::Absent {
                *arrears = penalty.max(*arrears);
            }
        }
        self.arrears.clone()
    }
}
