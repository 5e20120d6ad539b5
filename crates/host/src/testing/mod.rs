//! What the tests of a node's crates share.

mod fuse;
mod samples;
mod testbed;

pub use self::{
    fuse::Fuse,
    samples::Samples,
    testbed::{Testbed, block_in, round},
};
