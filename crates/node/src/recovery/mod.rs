//! Coming back from a crash, a lost disk or a divergence. `docs/recovery.md` has the arguments.

mod disk;
pub mod fence;
mod freshness;
mod snapshots;
#[cfg(test)]
mod testbed;

pub use fence::{BLANK_VIEWS, Clearance, Journal, Testimony, Witness};
pub use freshness::Freshness;
pub use snapshots::{FetchProgress, SnapshotRequest, Snapshots};
