//! Every bound that a node sets for itself. None of them affects which blocks are valid.
//!
//! Each file is named for the module whose bounds it holds.

mod consensus;
mod history;
mod lanes;
mod p2p;
mod process;
mod rpc;
mod store;
mod sync;

pub use self::{consensus::*, history::*, lanes::*, p2p::*, process::*, rpc::*, store::*, sync::*};
