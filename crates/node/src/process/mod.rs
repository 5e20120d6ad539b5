//! A node as a real process: its files, sockets, threads, logs and signals.

#![allow(clippy::disallowed_methods, clippy::disallowed_macros, reason = "never simulated")]

mod address;
mod claim;
mod config;
mod folder;
mod logs;
pub mod secret_file;
mod stop;
mod transport;
mod vitals;
mod workers;

pub use address::Address;
pub use config::{Api, Config, Follower, History, Peer, Retention, TlsFiles};
pub use folder::{Cluster, ClusterNode, Folder};
pub use stop::StopSignals;
