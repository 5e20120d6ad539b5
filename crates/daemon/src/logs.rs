//! Logs on standard error: text on a terminal, and a JSON object a line anywhere else.

use std::{
    backtrace::Backtrace,
    io::{self, IsTerminal, stderr},
    panic::PanicHookInfo,
    sync::{Once, OnceLock},
    thread,
    time::{Instant, SystemTime},
};

use foldhash::HashMap;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde_json::json;
use tracing::{Dispatch, Event, Level, Subscriber, callsite::Identifier};
use tracing_subscriber::{
    EnvFilter, Layer, fmt::writer::BoxMakeWriter, layer::Context, prelude::*,
};

use super::log_queue::LogQueue;
use crate::limits::{LOG_BURST_LINES, LOG_DRAIN_TIMEOUT, LOG_LINE_GAP, LOG_QUEUE_LINES_MAX};

/// The engine warns of every slow or absent peer, which our own logs and metrics tell better.
const DEFAULT_FILTER: &str = "error,tollway=info";

/// The exit code of a panic, as Rust itself has it.
const PANICKED: i32 = 101;

/// The exit code of a node that cannot go on.
const FAILED: i32 = 1;

static QUEUE: OnceLock<LogQueue> = OnceLock::new();

/// `TOLLWAY_LOG` chooses what is logged, and `TOLLWAY_LOG_FORMAT` is `text` or `json`.
///
/// Returns the count of lines that were dropped.
pub fn start() -> io::Result<Counter> {
    let filter = EnvFilter::try_from_env("TOLLWAY_LOG").unwrap_or_else(|_| DEFAULT_FILTER.into());
    let has_colours = stderr().is_terminal();
    let format = if is_json() { Format::Json } else { Format::Text { has_colours } };
    let queue = LogQueue::start(stderr(), LOG_QUEUE_LINES_MAX, notice_of_loss)?;
    let queue = QUEUE.get_or_init(|| queue);
    // A program that embeds the node may have set up logs of its own, and those stay.
    drop(subscriber(filter, format, BoxMakeWriter::new(move || queue)).try_init());
    Ok(queue.dropped.clone())
}

/// It is made by hand, since no filter should hide that the log has a gap.
fn notice_of_loss(lines: u64) -> String {
    const MESSAGE: &str = "lines were dropped, since standard error did not take them";
    let time = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    if is_json() {
        let line =
            json!({ "timestamp": time, "level": "WARN", "message": MESSAGE, "lines": lines });
        format!("{line}\n")
    } else {
        format!("{time}  WARN {MESSAGE} lines={lines}\n")
    }
}

/// Gives the last lines a moment to be written, before the process ends.
pub fn finish() {
    if let Some(queue) = QUEUE.get() {
        queue.drain(LOG_DRAIN_TIMEOUT);
    }
}

/// Ends the process from any thread. A bare exit would lose the line that says why.
pub fn exit_with_failure() -> ! {
    finish();
    std::process::exit(FAILED)
}

/// The program prints a failure too, and that would wait for ever on a full pipe. A node that neither
/// runs nor exits is not restarted.
pub fn exit_soon_with_failure() {
    // Without the thread, the exit still comes unless the pipe is full.
    drop(thread::Builder::new().spawn(|| {
        thread::sleep(LOG_DRAIN_TIMEOUT);
        std::process::exit(FAILED)
    }));
}

enum Format {
    Json,
    Text { has_colours: bool },
}

fn subscriber(filter: EnvFilter, format: Format, writer: BoxMakeWriter) -> Dispatch {
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    let logs = logs.log_internal_errors(false);
    match format {
        Format::Json => logs.json().flatten_event(true).finish().with(Rations::default()).into(),
        Format::Text { has_colours } => {
            logs.with_ansi(has_colours).finish().with(Rations::default()).into()
        }
    }
}

fn is_json() -> bool {
    std::env::var("TOLLWAY_LOG_FORMAT").map_or(!stderr().is_terminal(), |name| name == "json")
}

/// Bounds the lines that each statement writes, since peers and clients decide how often many of them run.
/// What an operator turns on for debugging is not bounded.
#[derive(Default)]
struct Rations {
    /// For each statement, when the lines so far would have ended at the steady pace.
    paid_until: Mutex<HashMap<Identifier, Instant>>,
}

impl<S: Subscriber> Layer<S> for Rations {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        if *event.metadata().level() > Level::INFO {
            return true;
        }
        let (now, mut statements) = (Instant::now(), self.paid_until.lock());
        let paid_until = statements.entry(event.metadata().callsite()).or_insert(now);
        let next = now.max(*paid_until) + LOG_LINE_GAP;
        let fits = next <= now + LOG_LINE_GAP * LOG_BURST_LINES;
        if fits {
            *paid_until = next;
        }
        fits
    }
}

/// Logs why the node stops, unless that has been done.
pub fn failure(reason: &anyhow::Error) {
    static LOGGED: Once = Once::new();
    LOGGED.call_once(|| tracing::error!("the node stops: {reason:#}"));
}

/// A node with one task dead would look alive. It is safe to crash, so it does.
pub fn exit_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        if let Some(failure) = failure_of_machine(panic) {
            tracing::error!("the node stops: {failure}");
            exit_with_failure();
        }
        tracing::error!(backtrace = %Backtrace::capture(), "the node stops: {panic}");
        finish();
        std::process::exit(PANICKED);
    }));
}

/// A panic is the engine's only way to report that a vote could not be saved, and the runtime's that it
/// cannot write to the folder or sync it. The vote is not sent, so neither is a bug.
fn failure_of_machine(panic: &PanicHookInfo) -> Option<String> {
    let (file, message) = (panic.location()?.file(), panic.payload_as_str()?);
    let is_engines =
        file.contains("commonware-consensus") && message.contains(" journal: Runtime(");
    let is_runtimes = file.contains("commonware-runtime")
        && (message.contains("storage directory hold") || message.contains("sync storage"));
    (is_engines || is_runtimes).then(|| format!("{message}. Is the disk full or failing?"))
}

/// Reading a mapped file that was truncated, or that the disk cannot give, raises SIGBUS. That would
/// end the node with no message. The only files that it maps are those of the first accounts.
#[expect(unsafe_code, reason = "a signal that cannot be returned from needs a raw handler")]
pub fn exit_on_unreadable_mapping() {
    const REASON: &str = "accounts.keys or accounts.balances was cut short or cannot be read: \
        replace it with a copy from another node";
    // A handler can neither log nor allocate, so its lines are made now, and have no time.
    static LINES: OnceLock<String> = OnceLock::new();
    LINES.get_or_init(|| {
        let logged = json!({ "level": "ERROR", "message": format!("the node stops: {REASON}") });
        let logged = if is_json() { format!("{logged}\n") } else { String::new() };
        format!("{logged}error: {REASON}\n")
    });
    extern "C" fn stop(_: libc::c_int) {
        let lines = LINES.get().map_or("", String::as_str);
        let mut log = libc::pollfd { fd: libc::STDERR_FILENO, events: libc::POLLOUT, revents: 0 };
        // SAFETY: all three calls are allowed in a signal handler, and the pointers are valid for them.
        unsafe {
            if libc::poll(&raw mut log, 1, LOG_DRAIN_TIMEOUT.as_millis() as libc::c_int) == 1 {
                libc::write(log.fd, lines.as_ptr().cast(), lines.len());
            }
            libc::_exit(FAILED);
        }
    }
    // SAFETY: the handler has the signature that `signal` expects, and touches no state.
    unsafe { libc::signal(libc::SIGBUS, stop as *const () as libc::sighandler_t) };
}

#[cfg(test)]
mod tests {
    use std::{fs, sync::Arc};

    use super::*;

    #[test]
    fn a_statement_that_runs_without_end_writes_little_and_silences_no_other() {
        for format in [Format::Json, Format::Text { has_colours: false }] {
            let file = tempfile::NamedTempFile::new().unwrap();
            let writer = BoxMakeWriter::new(Arc::new(file.reopen().unwrap()));
            let logs = subscriber(DEFAULT_FILTER.into(), format, writer);
            let began = Instant::now();
            tracing::dispatcher::with_default(&logs, || {
                (0..100_000).for_each(|_| tracing::warn!("a peer's offence"));
                tracing::warn!("something else");
            });
            let later = began.elapsed().div_duration_f64(LOG_LINE_GAP) as usize;
            let (text, burst) =
                (fs::read_to_string(file.path()).unwrap(), LOG_BURST_LINES as usize);
            assert!((burst..=burst + later).contains(&text.matches("offence").count()));
            assert!(text.contains("something else"));
        }
    }
}
