//! Who holds which part of the history, and what a validator may therefore delete.
//! `docs/design/history.md` has the argument.

mod expiry;
mod forecast;
pub mod format;
mod holdings;
pub mod limits;
#[cfg(test)]
mod model;
mod rule;
mod seating;
mod segments;
mod spare;

use std::ops::RangeInclusive;

use tollway_protocol::Height;

pub use self::{
    expiry::{Expiry, least_retention},
    forecast::DiskForecast,
    holdings::{Census, Holdings, Stretch},
    rule::{Code, Thresholds, Verdict},
    seating::Seating,
    segments::{Boundaries, SEGMENT_HEIGHTS},
    spare::{Claim, Claims, Risk},
};

/// Consecutive heights.
pub type Run = RangeInclusive<Height>;
