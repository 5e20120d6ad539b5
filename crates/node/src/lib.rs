//! A Tollway node: a validator, or a follower if its identity is not in genesis.

mod chain;
mod commit_path;
mod consensus;
mod disk;
mod disk_waits;
mod epochs;
mod executor;
#[cfg(test)]
mod fuse;
#[cfg(test)]
mod fuzz;
mod history;
mod host;
pub mod lanes;
mod leaders;
pub mod limits;
mod metrics;
pub mod misbehaviour;
mod node;
mod old_blocks;
pub mod p2p;
mod pools;
pub mod process;
mod reclocked;
pub mod rpc;
pub mod store;
mod sync;
#[cfg(test)]
mod testbed;
mod turns;
mod vote_store;
mod watch;

pub use disk::{Disk, partition};
pub use epochs::files::Saved as SavedEpochs;
pub use host::{Host, Priority, Runtime, Workers};
pub use leaders::Leaders;
pub use metrics::Stages;
pub use node::{Node, Setup, start};
pub use pools::Pools;
pub use sync::{Journal, UnusedKey};
pub use tollway_core::{
    chain::{Commit, Tip},
    sync::Choice,
};
pub use watch::Watch;

/// The release, as the status and the log give it.
const VERSION: &str = env!("CARGO_PKG_VERSION");
