//! The `tollway` program.

mod audit;
mod backup;
mod burn;
mod change;
mod connection;
mod conviction;
mod credentials;
mod csv_file;
mod dated;
mod demo;
mod devnet;
mod exit;
mod export;
mod export_state;
mod health;
mod json_file;
mod key_options;
mod migrate;
mod not_ready;
mod output;
mod payments;
mod reference_cell;
mod setup;
mod sign_with;
mod state_proof;
mod verify;

use std::{path::PathBuf, process::ExitCode};

use clap::{CommandFactory, Parser, Subcommand};

use crate::{
    output::Output,
    setup::{ceremony, init},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const LONG_VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("TOLLWAY_COMMIT"), ")");

/// A payments ledger that tolerates Byzantine validators.
#[derive(Parser)]
#[command(name = "tollway", version, long_version = LONG_VERSION, after_help = exit::HELP)]
struct Arguments {
    /// Print the result as one JSON value.
    //
    // It gives scripts a form that does not change with the wording. It is off because people read the text.
    // Give it in scripts. There is no gain to measure, and no journal entry.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a test network on this machine until interrupted, making it first if need be.
    Devnet(devnet::Options),
    #[command(flatten)]
    Payments(payments::Command),
    #[command(flatten)]
    Audit(audit::Command),
    /// Write a test network: genesis, and a folder for each node.
    Init {
        /// The folder to write.
        #[arg(long)]
        dir: PathBuf,
        #[command(flatten)]
        options: init::Options,
    },
    /// Make a real node's secret key, and the card that its operator publishes.
    Keygen(ceremony::KeygenOptions),
    /// Assemble a real network's genesis from its validators' cards and its first accounts.
    Genesis(ceremony::GenesisOptions),
    /// Check a real network's genesis, and write a node's configuration for it.
    Join(ceremony::JoinOptions),
    /// Run one validator or follower in the foreground.
    Node(tollway_daemon::Options),
    /// Let a running validator begin a real network's chain from genesis. Do this only once in the
    /// network's life, by hand.
    Begin(ceremony::BeginOptions),
    /// Show whether a running node votes, how far behind it is, what can be spared, and any coming change.
    Status(health::Options),
    /// Check a node's settings, files, disks, clock, certificate and peers, and say how to mend what is wrong.
    #[command(after_help = health::DOCTOR_HELP)]
    Doctor(health::Options),
    /// Change a running network's fees or operators: propose, approve, show and submit a change.
    Change(Box<change::Options>),
    /// Issue, show or revoke a credential, which lets its holder read a private network.
    #[command(subcommand)]
    Credential(credentials::Command),
    /// Print a token for `Authorization: Bearer`, or for the dashboard of a private network.
    Token(credentials::TokenOptions),
    /// Write a node's blocks, transfers and balances as CSV files.
    Export(export::Options),
    /// Write a stopped node's accounts, with their keys and proof, for a new genesis.
    ExportState(export_state::Options),
    /// Bring a stopped node from before 0.1.0 up to date.
    Migrate(migrate::Options),
    /// Copy a node's blocks, snapshots and shares to a folder or to S3, while it runs.
    #[command(after_help = backup::HELP)]
    Backup(backup::SaveOptions),
    /// Fetch from a backup whatever a node lacks. A node that is running takes it at its next start.
    #[command(after_help = backup::HELP)]
    Restore(backup::Options),
    /// Calibrate the burn, and show the time asked for beside the time measured.
    Burn(burn::Options),
    /// Print a script that completes these commands in a shell.
    Completions { shell: clap_complete::Shell },
}

impl Command {
    fn run(self, output: Output) -> anyhow::Result<()> {
        // All that these write tells of the ledger.
        if let Self::Export(_) | Self::ExportState(_) | Self::Backup(_) | Self::Restore(_) = self {
            tollway_host::closed::close_new_files();
        }
        match self {
            Self::Devnet(options) => devnet::run(options, output),
            Self::Payments(command) => payments::run(command, output),
            Self::Audit(command) => audit::run(command, output),
            Self::Init { dir, options } => output.print(&init::run(&dir, &options)?),
            Self::Keygen(options) => output.print(&ceremony::keygen(options)?),
            Self::Genesis(options) => output.print(&ceremony::genesis(&options)?),
            Self::Join(options) => output.print(&ceremony::join(&options)?),
            Self::Node(options) => {
                let options =
                    tollway_daemon::Options { commit: Some(env!("TOLLWAY_COMMIT")), ..options };
                tollway_daemon::run(&options, |link, _, _| link, |router, _| router)
            }
            Self::Begin(options) => output.print(&ceremony::begin(&options)?),
            Self::Status(options) => output.print(&health::status(&options)?),
            Self::Doctor(options) => health::doctor(&options, output),
            Self::Change(options) => change::run(*options, output),
            Self::Credential(command) => credentials::run(command, output),
            Self::Token(options) => output.print(&credentials::token(options)?),
            Self::Export(options) => output.print(&export::run(options)?),
            Self::ExportState(options) => output.print(&export_state::run(options)?),
            Self::Migrate(options) => output.print(&migrate::run(&options)?),
            Self::Backup(options) => output.print(&backup::save(options)?),
            Self::Restore(options) => output.print(&backup::restore(options)?),
            Self::Burn(options) => output.print(&burn::run(&options)?),
            Self::Completions { shell } => {
                let mut command = Arguments::command();
                clap_complete::generate(shell, &mut command, "tollway", &mut std::io::stdout());
                Ok(())
            }
        }
    }
}

fn main() -> ExitCode {
    tollway_host::os::forbid_core_dumps();
    let Arguments { json, command } = Arguments::parse();
    let output = Output { json };
    match command.run(output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => ExitCode::from(exit::Exit::of(&output.print_error(error)) as u8),
    }
}
