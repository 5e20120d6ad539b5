//! The threads that compute.

use std::{num::NonZeroUsize, sync::Arc, thread::available_parallelism};

use anyhow::Result;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tollway_protocol::PublicKey;

use super::Config;
use crate::Workers;

/// How much the background pool yields. Against a busy thread of another pool it gets a quarter of
/// a core, so a flood of submissions slows execution without stopping it.
const BACKGROUND_NICENESS: i32 = 5;

/// Well under the kernel's own turn, of up to 3 ms.
#[cfg(target_os = "linux")]
const SHORT_TURN_NS: u64 = 500_000;

/// This node's share of the machine's cores.
pub fn default_threads(config: &Config, me: PublicKey) -> usize {
    let cores = available_parallelism().map_or(1, NonZeroUsize::get);
    let mine = config.validators.iter().find(|peer| peer.identity == me);
    let neighbours = config.validators.iter().filter(|peer| {
        peer.address.is_loopback()
            || mine.is_some_and(|me| me.address.host() == peer.address.host())
    });
    cores.div_ceil(neighbours.count().max(1)).max(2)
}

/// Each pool may use every core. The operating system decides among them.
pub fn start(threads: usize) -> Result<Workers> {
    let background = pool("background", threads, BACKGROUND_NICENESS)?;
    #[cfg(target_os = "linux")]
    if let Err(error) = take_short_turns() {
        tracing::warn!(%error, "could not ask for short turns on the cores");
    }
    let (vote, intake) = (pool("vote", threads, 0)?, pool("intake", threads, 0)?);
    Ok(Workers::Pools(Arc::new([vote, intake, background])))
}

/// For this thread and all that it starts from now on. From Linux 6.12, a thread that wakes takes
/// the core at once from one with longer turns, which an executor would keep for milliseconds.
#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no crate in use wraps this call")]
fn take_short_turns() -> std::io::Result<()> {
    let request = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: rustix::process::getpriority_process(None)?,
        sched_priority: 0,
        sched_runtime: SHORT_TURN_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel reads `size` bytes of `request`, which outlives the call.
    match unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const request, 0) } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

fn pool(name: &'static str, threads: usize, niceness: i32) -> Result<ThreadPool> {
    let builder = ThreadPoolBuilder::new().num_threads(threads).start_handler(move |_| {
        // Only Linux gives each thread a niceness of its own.
        if cfg!(target_os = "linux")
            && let Err(error) = rustix::process::nice(niceness)
        {
            tracing::warn!(%error, pool = name, "could not lower a thread's priority");
        }
    });
    Ok(builder.thread_name(move |number| format!("{name}-{number}")).build()?)
}
