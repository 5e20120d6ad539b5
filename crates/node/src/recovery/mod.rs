//! Coming back from a crash, a lost disk or a divergence. `docs/recovery.md` has the arguments.

mod catch_up;
mod join;
mod serve;
mod snapshots;
mod upkeep;

pub use catch_up::CatchUp;
pub use join::join;
pub use serve::serve;
pub use snapshots::{FetchProgress, Snapshots};
pub use upkeep::Upkeep;
