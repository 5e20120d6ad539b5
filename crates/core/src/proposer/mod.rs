//! A leader's turn.

mod fill;

pub use fill::{Body, fill};
