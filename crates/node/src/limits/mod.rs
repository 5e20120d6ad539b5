//! Every bound that a node sets for itself. None of them affects which blocks are valid.
//!
//! Each file is named for the module whose bounds it holds.

mod gateway;
mod ordering;
mod peers;
mod process;
mod recovery;
mod spread;
mod store;

pub use self::{gateway::*, ordering::*, peers::*, process::*, recovery::*, spread::*, store::*};
