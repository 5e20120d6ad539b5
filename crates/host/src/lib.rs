//! The machine that a node runs on, real or simulated: its clock, tasks, cores and disks.

pub mod closed;
pub mod data_files;
pub mod disk;
pub mod disk_waits;
pub mod durable;
mod host;
pub mod in_place;
pub mod limits;
pub mod os;
pub mod owner;
pub mod pools;
pub mod steal;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
pub mod turns;
pub mod watch;
pub mod watched_folder;

pub use disk::{Disk, partition};
pub use host::{Host, Priority, Runtime, Workers};
pub use pools::Pools;
pub use watch::Watch;
