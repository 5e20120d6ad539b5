//! Why a request was refused as a whole, and when to ask again.

use std::sync::Arc;

use prometheus_client::metrics::{counter::Counter, family::Family};
use tollway_core::Limit;
use tollway_node::Node;
use tollway_protocol::{Code, SignedTransfer, limits::SUBMISSION_TRANSFERS_MAX};

use crate::limits::RETRY_HINT_MIN;

const HALTED: &str =
    "this node has halted, because it met a conflicting chain. It needs its operator";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}")]
pub struct Rejection {
    pub code: Code,
    /// How long to wait before asking again, if [`Code::is_retryable`]. [`Rejections`] sets it.
    pub retry_after_ms: u32,
    pub detail: Option<String>,
}

impl Rejection {
    pub fn because(code: Code, detail: impl ToString) -> Self {
        Self { detail: Some(detail.to_string()), ..code.into() }
    }
}

impl From<Code> for Rejection {
    fn from(code: Code) -> Self {
        Self { code, retry_after_ms: 0, detail: None }
    }
}

/// Adds retry hints to rejections, and counts the limits that were hit.
#[derive(Clone)]
pub struct Rejections {
    node: Arc<Node>,
    mean_hint_ms: u64,
    overloaded: Family<[(&'static str, &'static str); 1], Counter>,
}

impl Rejections {
    pub fn new(node: Arc<Node>) -> Self {
        let help =
            "Requests refused as overloaded, in whole or in part, by the limit that they hit";
        let overloaded: Family<_, Counter> =
            node.host.metric("gateway_overloaded", help, Family::default());
        // An alert watches these, and would miss a burst in a series that did not begin at zero.
        for limit in [Limit::Connections, Limit::OpenRequests] {
            drop(overloaded.get_or_create(&[("limit", limit.name())]));
        }
        Self {
            mean_hint_ms: node.epoch().rules().block_interval().max(RETRY_HINT_MIN).as_millis()
                as u64,
            overloaded,
            node,
        }
    }

    /// Queues and reserves change once a block. Hints are spread evenly over one block's time, so
    /// that refused clients do not all return together.
    pub fn hint_ms(&self) -> u32 {
        (self.mean_hint_ms / 2 + self.node.host.random() % self.mean_hint_ms) as u32
    }

    /// The rejection with a hint, if asking again can help. A halted node also says that it is one.
    pub fn retry(&self, rejection: impl Into<Rejection>) -> Rejection {
        let mut rejection = rejection.into();
        if rejection.code == Code::NotReady && self.node.is_halted() {
            rejection.detail = Some(HALTED.into());
        }
        let retry_after_ms = if rejection.code.is_retryable() { self.hint_ms() } else { 0 };
        Rejection { retry_after_ms, ..rejection }
    }

    pub fn overloaded(&self, limit: Limit) -> Rejection {
        self.count(limit);
        self.retry(Rejection::because(Code::Overloaded, format!("{}: {limit}", limit.name())))
    }

    /// For a request of which only some rows are refused.
    pub fn count(&self, limit: Limit) {
        self.overloaded.get_or_create(&[("limit", limit.name())]).inc();
    }
}

pub fn check_length(transfers: &[SignedTransfer]) -> Result<(), Rejection> {
    match transfers.len() {
        0 => Err(Rejection::because(Code::Malformed, "there are no transfers")),
        1..=SUBMISSION_TRANSFERS_MAX => Ok(()),
        _ => Err(Rejection::because(
            Code::Oversized,
            format!("a request holds at most {SUBMISSION_TRANSFERS_MAX} transfers"),
        )),
    }
}
