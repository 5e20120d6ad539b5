//! Ordering, executing and catching up: a validator, or a follower if its identity is not in genesis.
//!
//! It serves no clients and reads no settings. `tollway-gateway` and `tollway-daemon` do those.

mod chain;
mod commit_path;
mod consensus;
pub mod epochs;
mod executor;
pub mod lanes;
mod leaders;
pub mod limits;
pub mod metrics;
pub mod misbehaviour;
mod node;
pub mod reclocked;
pub mod sync;
#[cfg(test)]
mod testing;
pub mod vote_store;

pub use epochs::files::Saved as SavedEpochs;
pub use leaders::Leaders;
pub use metrics::Stages;
pub use node::{Node, Seat, Setup, start};
pub use sync::{Journal, UnusedKey};
pub use tollway_core::{
    chain::{Commit, Tip},
    sync::Choice,
};

/// The release, as the status and the log give it.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Where the gateway keeps its index of changes of key.
pub const KEY_CHANGES_PARTITION: &str = "key-changes";
