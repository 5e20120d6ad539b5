//! `tollway status` and `tollway doctor`: how the node on this machine is, and what is wrong with it.

mod disks;
mod doctor;
mod live;
mod owners;
mod peers;
mod report;
mod status;

use std::path::PathBuf;

use clap::Args;

pub use self::{doctor::doctor, status::status};

pub const DOCTOR_HELP: &str = "\
It changes nothing, and works whether or not the node is running. As root, it looks with the rights of
the node's user. It exits with 1 if it finds a fault. A warning, such as a peer that is down, leaves
the exit code at 0.";

#[derive(Args)]
pub struct Options {
    /// The node's folder, with its node.toml.
    #[arg(long)]
    dir: PathBuf,
}
