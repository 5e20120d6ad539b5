//! What the gateway counts.

use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge};
use tollway_protocol::Code;

use crate::Host;

pub struct Metrics {
    pub accepted: Counter,
    pub ordered: Counter,
    pub offered_again: Counter,
    pub pending: Gauge,
    pub restrained: Gauge,
    pub block_age_ms: Gauge,
    /// In the order of [`Code::ALL`].
    refused: Vec<Counter>,
}

impl Metrics {
    pub fn new(host: &Host) -> Self {
        let counter = |name, help| host.metric(name, help, Counter::default());
        let gauge = |name, help| host.metric(name, help, Gauge::default());
        let refused = Family::<[(&str, &str); 1], Counter>::default();
        let refused = host.metric("gateway_refused", "Transfers refused, by reason", refused);
        let by_code = |code: &Code| refused.get_or_create(&[("code", code.name())]).clone();
        Self {
            accepted: counter("gateway_accepted", "Transfers accepted"),
            ordered: counter("gateway_ordered", "Accepted transfers seen in a committed block"),
            offered_again: counter(
                "gateway_offered_again",
                "Omitted or lost transfers offered anew",
            ),
            pending: gauge(
                "gateway_pending",
                "Accepted transfers that the last block left waiting",
            ),
            restrained: gauge("gateway_restrained_senders", "Senders held back for unpaid waste"),
            block_age_ms: gauge(
                "gateway_block_age_ms",
                "This node's clock less the last block's time, when that block committed here",
            ),
            refused: Code::ALL.iter().map(by_code).collect(),
        }
    }

    pub fn count_refused(&self, code: Code, transfers: usize) {
        self.refused[code as usize].inc_by(transfers as u64);
    }
}
