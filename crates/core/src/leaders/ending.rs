//! Why a term ended early, for operators.

use std::{fmt, time::SystemTime};

use tollway_protocol::ValidatorIndex;

use crate::term::Term;

/// Why a validator complains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grievance {
    Silent,
    NoCommit,
    /// The oldest work that is overdue is a batch of this lane.
    Overdue(ValidatorIndex),
    /// Work has waited with nothing under way, where a slice or the close could have taken it.
    NoSlice,
    ChangeOmitted,
    /// The term has lasted as long as one with slices may. That is nobody's fault.
    TimeIsUp,
}

/// A term that ended before its last view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ending {
    pub term: Term,
    pub at: SystemTime,
    pub cause: Cause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// A majority complained. This node's own grievance is given, if it had one.
    Evicted(Option<Grievance>),
    /// The leader gave up, its proposal was refused, or the engine timed out.
    Abandoned,
}

impl fmt::Display for Cause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Evicted(Some(Grievance::Silent)) => write!(formatter, "it was silent"),
            Self::Evicted(Some(Grievance::ChangeOmitted)) => {
                write!(formatter, "it did not record an approved change")
            }
            Self::Evicted(Some(Grievance::NoCommit)) => {
                write!(formatter, "it committed no block in time")
            }
            Self::Evicted(Some(Grievance::NoSlice)) => write!(formatter, "it cut no slice in time"),
            Self::Evicted(Some(Grievance::Overdue(lane))) => {
                write!(formatter, "it did not commit lane {}'s batches in time", lane.0)
            }
            Self::Evicted(None | Some(Grievance::TimeIsUp)) => {
                write!(formatter, "other validators complained")
            }
            Self::Abandoned => write!(formatter, "it gave up, or its view failed"),
        }
    }
}
