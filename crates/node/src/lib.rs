//! A Tollway node: a validator, or a follower if its identity is not in genesis.

mod host;
pub mod limits;
pub mod peers;
pub mod process;
pub mod recovery;
pub mod store;
mod watch;

pub use host::{Host, Priority, Runtime, Workers};
pub use watch::Watch;
