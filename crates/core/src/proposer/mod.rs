//! Building a block.

mod fill;
mod turn;

pub use self::{
    fill::{Body, fill},
    turn::{LATENESS_DIVISOR, Turn},
};
