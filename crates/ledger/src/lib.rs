//! The rules of the ledger, with no I/O, no clock and no async.
//!
//! - [`Reserve`] says which transfers a block may hold. The rule itself is in `admission.rs`.
//! - [`Summary`] and [`LiveIds`] are what the rule needs to know of earlier blocks.
//! - [`State`] is the balances and each [`Profile`] after a block, and [`State::execute`] gives the next.
//! - [`throttle`] says how large a block the executors can keep up with.
//!
//! Large blocks are spread over the caller's rayon pool. No result depends on how.

mod admission;
pub mod burn;
mod limits;
mod live_ids;
mod mandate;
mod prefetch;
mod profile;
mod reserve;
mod state;
mod summary;
mod taps;
pub mod throttle;
mod tree;
mod verified;

pub use admission::BlockTime;
pub use burn::Abandoned;
pub use live_ids::{LiveIds, Ordered};
pub use mandate::{ControllersKey, GivenMandate};
pub use profile::{Hold, HoldOrigin, Profile};
pub use reserve::{Admission, Funds, Lookup, Reserve};
pub use state::{
    BadChunk, BalancePath, Breach, Chunk, Damaged, DamagedKey, GenesisKeys, ProvedProfiles,
    Restore, State,
};
pub use summary::Summary;
pub use taps::Taps;
pub use throttle::Pace;
pub use verified::{Verification, Verified};
