//! Coming back from a crash, a lost disk or a divergence. `docs/recovery.md` has the arguments.

mod backfill;
mod catch_up;
mod join;
mod retention;
mod serve;
mod snapshots;
mod upkeep;

pub use backfill::Backfill;
pub use catch_up::CatchUp;
pub use join::join;
pub use retention::Retention;
pub use serve::serve;
pub use snapshots::{FetchProgress, Snapshots};
pub use upkeep::Upkeep;
