//! A Tollway node: a validator, or a follower if its identity is not in genesis.

mod chain;
mod disk;
mod execution;
#[cfg(test)]
mod fuzz;
pub mod gateway;
mod host;
mod leaders;
pub mod limits;
mod metrics;
mod node;
mod ordering;
pub mod peers;
mod pools;
pub mod process;
mod reclocked;
mod recovery;
pub mod spread;
pub mod store;
#[cfg(test)]
mod testbed;
mod watch;

pub use chain::Tip;
pub use host::{Host, Priority, Runtime, Workers};
pub use leaders::Leaders;
pub use metrics::Stages;
pub use node::{News, Node, Setup, start};
pub use ordering::{Commit, Journal};
pub use pools::Pools;
pub use spread::{Backlog, Company};
pub use watch::Watch;
