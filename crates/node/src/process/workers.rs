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
    Ok(Workers::Pools(Arc::new([
        pool("vote", threads, 0)?,
        pool("intake", threads, 0)?,
        pool("background", threads, BACKGROUND_NICENESS)?,
    ])))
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
