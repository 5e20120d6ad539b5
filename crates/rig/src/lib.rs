//! Load, faults and checks for Tollway networks. None of this is linked into `tollway`.

pub mod audit;
pub mod bench;
pub mod bulk;
pub mod check;
pub mod fares;
pub mod faults;
pub mod folder;
pub mod funding;
pub mod lies;
pub mod limits;
pub mod load;
pub mod local;
pub mod model;
pub mod outcomes;
pub mod plot;
pub mod probe;
pub mod record;
pub mod report;
pub mod simulate;
mod table;
pub mod tap;
pub mod trace;
