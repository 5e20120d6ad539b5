//! Who holds which part of the history, and what a validator may therefore delete.
//! `docs/history.md` has the argument.

mod holdings;
#[cfg(test)]
mod model;
mod rule;
mod segments;

pub use self::{
    holdings::{Census, Holdings, Stretch},
    rule::{Thresholds, Verdict},
    segments::{Boundaries, SEGMENT_HEIGHTS},
};
