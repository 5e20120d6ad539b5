//! The `tollway-rig` program.

use std::path::PathBuf;

use anyhow::Result;
use clap::Parser;
use tollway_rig::{folder::Folder, probe::Probe};

/// Load, faults and checks for Tollway networks.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Show how far each node of a network has got.
    Status {
        /// The network's folder.
        #[arg(long)]
        dir: PathBuf,
    },
}

#[tokio::main]
async fn main() -> Result<()> {
    match Command::parse() {
        Command::Status { dir } => status(&Folder::open(dir)?).await,
    }
}

async fn status(folder: &Folder) -> Result<()> {
    for api in folder.apis() {
        match Probe::new(&api).status().await {
            Ok(status) => println!("{api} {status}"),
            Err(error) => println!("{api} no answer: {}", error.root_cause()),
        }
    }
    Ok(())
}
