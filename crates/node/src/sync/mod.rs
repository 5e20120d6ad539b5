//! Committing what is finalized, and coming back from a crash, a lost disk or a divergence.
//! `docs/design/vote-safety.md` has the arguments.

mod backfill;
mod catch_up;
mod choice;
mod commit;
mod conflict;
mod custody;
pub mod fence;
mod finalized;
mod freshness;
mod full_disk;
mod join;
mod open_slice;
mod proofs;
mod publisher;
mod retention;
mod serve;
mod snapshots;
mod source;
mod surveys;
mod unreadable_journal;
mod upkeep;

pub use backfill::Backfill;
pub use catch_up::Syncer;
pub use choice::{Resumer, stop_if_abandoned, stop_if_sealed_further};
pub use commit::Committer;
pub use conflict::{Conflicts, NO_HEADERS, Untied};
pub use custody::Custody;
pub use fence::{Journal, UnusedKey, Witness};
pub use finalized::Finalizations;
pub use freshness::Freshness;
pub use full_disk::FullDisk;
pub use join::Joiner;
pub use open_slice::{OpenSlice, ProvedSlice};
pub use proofs::Proofs;
pub use retention::Retention;
pub use serve::Server;
pub use snapshots::Snapshots;
pub use source::BlockSource;
pub use surveys::Surveys;
pub use upkeep::Upkeep;
