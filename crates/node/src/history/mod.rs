//! The history that the validators keep together.

mod poll;

pub use self::poll::{Poll, holdings};
