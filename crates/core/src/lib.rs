//! What a Tollway node decides, apart from how it is done.
//!
//! Each module is a state machine: it takes an event and the time, and returns actions. Nothing here
//! locks, waits, reads a clock or does I/O. `tollway-node` owns the machines and carries out their
//! actions, so every rule can be tested as a table of inputs and outputs.

pub mod access;
pub mod adoption;
mod caller;
pub mod chain;
pub mod clock;
pub mod fair_queue;
pub mod history;
pub mod key_history;
pub mod lanes;
pub mod leaders;
mod limit;
pub mod mempool;
mod peer;
pub mod proposer;
pub mod sync;
pub mod term;
pub mod voter;

pub use caller::{Caller, Source};
pub use limit::Limit;
pub use peer::{PeerId, Roster};
