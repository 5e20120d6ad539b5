//! What the block log tells its operator.

use prometheus_client::metrics::{counter::Counter, gauge::Gauge};

use crate::Host;

pub struct Metrics {
    pub bytes: Gauge,
    pub batch_bytes_ahead: Counter,
    pub batch_bytes_with_block: Counter,
    pub damaged: Counter,
}

impl Metrics {
    pub fn new(host: &Host) -> Self {
        let counter = |name, help| host.metric(name, help, Counter::default());
        Self {
            bytes: host.metric("store_bytes", "The block log's size on disk", Gauge::default()),
            batch_bytes_ahead: counter("store_ahead_bytes", "Batches written before their block"),
            batch_bytes_with_block: counter("store_late_bytes", "Batches written with their block"),
            damaged: counter("store_damaged", "Blocks and commits found damaged on disk"),
        }
    }
}
