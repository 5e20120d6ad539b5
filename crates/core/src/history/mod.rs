//! Who holds which part of the history, and what a validator may therefore delete.

mod holdings;
mod rule;

pub use self::{
    holdings::{Census, Holdings, Stretch},
    rule::Thresholds,
};
