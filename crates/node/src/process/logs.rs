//! Logs on standard error: text on a terminal, and a JSON object a line anywhere else.

use std::{
    backtrace::Backtrace,
    io::{IsTerminal, stderr},
    panic::PanicHookInfo,
};

use tracing_subscriber::EnvFilter;

/// The engine warns of every slow or absent peer, which our own logs and metrics tell better.
const DEFAULT_FILTER: &str = "error,tollway=info";

/// The exit code of a panic, as Rust itself has it.
const PANICKED: i32 = 101;

/// The exit code of a node that cannot go on.
const FAILED: i32 = 1;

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
        if let Some(failure) = failure_of_machine(panic) {
            tracing::error!("the node stops: {failure}");
            std::process::exit(FAILED);
        }
        tracing::error!(backtrace = %Backtrace::capture(), "the node stops: {panic}");
        std::process::exit(PANICKED);
    }));
}

/// A panic is the engine's only way to report that a vote could not be saved, and the transport's
/// that its port is taken. The vote is not sent, so neither is a bug.
fn failure_of_machine(panic: &PanicHookInfo) -> Option<String> {
    let (file, message) = (panic.location()?.file(), panic.payload_as_str()?);
    if file.contains("commonware-consensus") && message.contains(" journal: Runtime(") {
        Some(format!("{message}. Is the disk full or failing?"))
    } else if file.contains("commonware-p2p") && message.contains("failed to bind listener") {
        Some("cannot listen for peers. Is the port of `listen` in node.toml in use?".into())
    } else {
        None
    }
}

/// Reading a mapped file that was truncated, or that the disk cannot give, raises SIGBUS. That would
/// end the node with no message. The only files that it maps are those of the first accounts.
#[expect(unsafe_code, reason = "a signal that cannot be returned from needs a raw handler")]
pub fn exit_on_unreadable_mapping() {
    extern "C" fn stop(_: libc::c_int) {
        const MESSAGE: &str = "error: accounts.keys or accounts.balances was cut short or cannot \
            be read: replace it with a copy from another node\n";
        // SAFETY: both calls are allowed in a signal handler, and the bytes are static.
        unsafe {
            libc::write(libc::STDERR_FILENO, MESSAGE.as_ptr().cast(), MESSAGE.len());
            libc::_exit(FAILED);
        }
    }
    // SAFETY: the handler has the signature that `signal` expects, and touches no state.
    unsafe { libc::signal(libc::SIGBUS, stop as *const () as libc::sighandler_t) };
}
