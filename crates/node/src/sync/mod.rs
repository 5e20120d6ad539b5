//! Committing what is finalized, and coming back from a crash, a lost disk or a divergence.
//! `docs/recovery.md` has the arguments.

mod backfill;
mod catch_up;
mod commit;
mod conflict;
pub mod fence;
mod finalized;
mod first_block;
mod freshness;
mod join;
mod retention;
mod serve;
mod snapshots;
mod source;
mod upkeep;

pub use backfill::Backfill;
pub use catch_up::Syncer;
pub use commit::Committer;
pub use conflict::Conflicts;
pub use fence::{Journal, Witness};
pub use finalized::{Finalizations, Finalized};
pub use freshness::Freshness;
pub use join::Joiner;
pub use retention::Retention;
pub use serve::{Server, serve};
pub use snapshots::{FetchProgress, Snapshots};
pub use source::BlockSource;
pub use upkeep::Upkeep;
