//! The `tollway` program.

mod exit;
mod output;

use std::process::ExitCode;

use clap::{CommandFactory, Parser, Subcommand};

use crate::output::Output;

/// A payments ledger that tolerates Byzantine validators.
#[derive(Parser)]
#[command(name = "tollway", version, after_help = exit::HELP)]
struct Arguments {
    /// Print the result as one JSON value.
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Print a script that completes these commands in a shell.
    Completions { shell: clap_complete::Shell },
}

impl Command {
    fn run(self, _output: Output) -> anyhow::Result<()> {
        match self {
            Self::Completions { shell } => {
                let mut command = Arguments::command();
                clap_complete::generate(shell, &mut command, "tollway", &mut std::io::stdout());
                Ok(())
            }
        }
    }
}

fn main() -> ExitCode {
    let Arguments { json, command } = Arguments::parse();
    let output = Output { json };
    match command.run(output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let exit = exit::Exit::of(&error);
            output.print_error(&error, exit);
            ExitCode::from(exit as u8)
        }
    }
}
