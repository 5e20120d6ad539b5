//! How many threads a node computes on.

use std::{num::NonZeroUsize, thread::available_parallelism};

use tollway_protocol::PublicKey;

use super::Config;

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
