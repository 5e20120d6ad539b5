//! Whether a node votes, and if not, why.

use std::time::Duration;

use super::Join;
use crate::{chain::SyncStatus, voter::Hindrance};

/// What a node knows of itself at one moment.
#[derive(Clone, Debug)]
pub struct Condition {
    pub is_validator: bool,
    /// It has met a conflicting chain.
    pub is_halted: bool,
    /// Its operator has chosen a chain, and no block is known to follow the chosen one.
    pub waits_for_choice: bool,
    /// It knows of no block, and has no consent to make the first.
    pub waits_to_begin: bool,
    /// Its `data` lacks a vote that it noted elsewhere, and the others have not gone beyond that.
    pub has_old_data: bool,
    pub has_lost_votes: bool,
    /// It knows of a finalization, and has committed up to the latest.
    pub has_latest_block: bool,
    pub sync: SyncStatus,
    pub join: Join,
    /// It knows of a committed block that is more than a few above its own.
    pub is_behind: bool,
    /// How many committed blocks await execution. An open block counts, since clients hold its certificates.
    pub unexecuted_blocks: u64,
    pub k: u64,
    pub hindrance: Option<Hindrance>,
    /// No quorum hears it.
    pub is_cut_off: bool,
}

/// The one thing that an operator most needs to know.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Activity {
    Halted,
    WaitingForChoice,
    WaitingToBegin,
    OldData,
    /// It has every block, and too few validators can say in which views it may have voted.
    WaitingForWitnesses,
    /// With the step that it is at.
    Recovering(String),
    Diverged,
    Voting,
    Following,
    /// It is current, and waits for the views in which it may have voted to pass.
    Fenced,
    DiskHangs(Duration),
    ClockBehind(Duration),
    CutOff,
    Behind,
}

impl Condition {
    /// Whether it could vote for a block proposed now, give or take one still executing.
    pub fn is_voting(&self) -> bool {
        self.join == Join::Voting
            && self.sync == SyncStatus::Current
            && self.unexecuted_blocks <= self.k.max(1)
            && self.hindrance.is_none()
            && !self.is_halted
            && !self.is_behind
            && !self.is_cut_off
    }

    pub fn activity(&self) -> Activity {
        let lacks_witnesses = self.is_validator && self.has_lost_votes && self.has_latest_block;
        match &self.sync {
            _ if self.is_halted => Activity::Halted,
            _ if self.waits_for_choice => Activity::WaitingForChoice,
            _ if self.waits_to_begin => Activity::WaitingToBegin,
            _ if self.has_old_data => Activity::OldData,
            SyncStatus::Recovering(_) if lacks_witnesses => Activity::WaitingForWitnesses,
            SyncStatus::Recovering(step) => Activity::Recovering(step.clone()),
            SyncStatus::Diverged(_) => Activity::Diverged,
            SyncStatus::Current if self.is_voting() => Activity::Voting,
            SyncStatus::Current if !self.is_validator => Activity::Following,
            SyncStatus::Current if self.join != Join::Voting => Activity::Fenced,
            SyncStatus::Current => match self.hindrance {
                Some(Hindrance::DiskHangs(waited)) => Activity::DiskHangs(waited),
                Some(Hindrance::ClockBehind(behind)) => Activity::ClockBehind(behind),
                _ if self.is_cut_off => Activity::CutOff,
                _ => Activity::Behind,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Activity::*, *};

    const MINUTE: Duration = Duration::from_secs(60);

    fn healthy() -> Condition {
        Condition {
            is_validator: true,
            is_halted: false,
            waits_for_choice: false,
            waits_to_begin: false,
            has_old_data: false,
            has_lost_votes: false,
            has_latest_block: true,
            sync: SyncStatus::Current,
            join: Join::Voting,
            is_behind: false,
            unexecuted_blocks: 0,
            k: 2,
            hindrance: None,
            is_cut_off: false,
        }
    }

    fn recovering() -> Condition {
        Condition { sync: SyncStatus::Recovering("a step".into()), join: Join::Asking, ..healthy() }
    }

    #[test]
    fn any_one_obstacle_stops_a_validator_voting_and_is_named() {
        let hindered = |hindrance| Condition { hindrance: Some(hindrance), ..healthy() };
        for (condition, expected) in [
            (healthy(), Voting),
            (Condition { unexecuted_blocks: 2, ..healthy() }, Voting),
            (Condition { unexecuted_blocks: 3, ..healthy() }, Behind),
            (Condition { unexecuted_blocks: 1, k: 0, ..healthy() }, Voting),
            (Condition { unexecuted_blocks: 2, k: 0, ..healthy() }, Behind),
            (Condition { has_lost_votes: true, ..healthy() }, Voting),
            (Condition { is_halted: true, ..healthy() }, Halted),
            (Condition { is_behind: true, ..healthy() }, Behind),
            (Condition { is_cut_off: true, ..healthy() }, CutOff),
            (Condition { sync: SyncStatus::Diverged(String::new()), ..healthy() }, Diverged),
            (Condition { join: Join::Voting, ..recovering() }, Recovering("a step".into())),
            (Condition { join: Join::CatchingUp(7), ..healthy() }, Fenced),
            (Condition { is_validator: false, join: Join::Following, ..healthy() }, Following),
            (hindered(Hindrance::LeftBehind), Behind),
            (hindered(Hindrance::DiskHangs(MINUTE)), DiskHangs(MINUTE)),
            (hindered(Hindrance::ClockBehind(MINUTE)), ClockBehind(MINUTE)),
        ] {
            assert_eq!(condition.is_voting(), expected == Voting, "{condition:?}");
            assert_eq!(condition.activity(), expected, "{condition:?}");
        }
    }

    #[test]
    fn of_several_obstacles_the_one_that_causes_the_others_is_named() {
        let wiped = Condition { has_lost_votes: true, ..recovering() };
        let cut_off = Condition { is_cut_off: true, is_behind: true, ..healthy() };
        let hangs = Some(Hindrance::DiskHangs(MINUTE));
        for (condition, expected) in [
            (Condition { is_halted: true, waits_for_choice: true, ..recovering() }, Halted),
            (Condition { waits_for_choice: true, ..wiped.clone() }, WaitingForChoice),
            (Condition { waits_to_begin: true, ..wiped.clone() }, WaitingToBegin),
            (Condition { has_old_data: true, ..wiped.clone() }, OldData),
            (wiped.clone(), WaitingForWitnesses),
            (Condition { has_latest_block: false, ..wiped.clone() }, Recovering("a step".into())),
            (Condition { is_validator: false, ..wiped }, Recovering("a step".into())),
            (Condition { hindrance: hangs, ..cut_off.clone() }, DiskHangs(MINUTE)),
            (Condition { hindrance: Some(Hindrance::LeftBehind), ..cut_off }, CutOff),
        ] {
            assert!(!condition.is_voting(), "{condition:?}");
            assert_eq!(condition.activity(), expected, "{condition:?}");
        }
    }
}
