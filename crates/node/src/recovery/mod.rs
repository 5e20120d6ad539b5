//! Coming back from a crash, a lost disk or a divergence. `docs/recovery.md` has the arguments.

mod catch_up;
pub mod fence;
mod freshness;
mod join;
mod serve;
mod snapshots;
mod upkeep;

pub(crate) use catch_up::CatchUp;
pub use fence::{BLANK_VIEWS, Clearance, Journal, Testimony, Witness};
pub use freshness::Freshness;
pub(crate) use join::join;
pub(crate) use serve::serve;
pub use snapshots::{FetchProgress, SnapshotRequest, Snapshots};
pub(crate) use upkeep::Upkeep;
