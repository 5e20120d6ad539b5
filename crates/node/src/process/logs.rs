//! Logs on standard error: text on a terminal, and a JSON object a line anywhere else.

use std::{
    backtrace::Backtrace,
    io::{IsTerminal, stderr},
};

use tracing_subscriber::EnvFilter;

/// The engine warns of every slow or absent peer, which our own logs and metrics tell better.
const DEFAULT_FILTER: &str = "error,tollway=info";

/// The exit code of a panic, as Rust itself has it.
const PANICKED: i32 = 101;

/// `TOLLWAY_LOG` chooses what is logged, and `TOLLWAY_LOG_FORMAT` is `text` or `json`.
pub fn start() {
    let filter = EnvFilter::try_from_env("TOLLWAY_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let is_terminal = stderr().is_terminal();
    let is_json = std::env::var("TOLLWAY_LOG_FORMAT").map_or(!is_terminal, |name| name == "json");
    let logs = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(stderr)
        .with_ansi(is_terminal)
        .log_internal_errors(false);
    // A program that embeds the node may have set up logs of its own, and those stay.
    drop(if is_json { logs.json().flatten_event(true).try_init() } else { logs.try_init() });
}

/// A node with one task dead would look alive. It is safe to crash, so it does.
pub fn exit_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!(backtrace = %Backtrace::capture(), "the node stops: {panic}");
        std::process::exit(PANICKED);
    }));
}
