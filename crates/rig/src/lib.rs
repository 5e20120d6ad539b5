//! Load, faults and checks for Tollway networks. None of this is linked into `tollway`.

pub mod folder;
pub mod funding;
pub mod local;
pub mod probe;
