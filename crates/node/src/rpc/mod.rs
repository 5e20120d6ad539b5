//! Where clients meet a node.
//!
//! A transfer comes in through `intake`, which asks `room`, `lifetime` and `signatures`. It waits in
//! `pending` until `delivery` finds it in a committed block, and its certificate goes out through
//! `events`. Whatever misses that way, or is asked about later, is answered by `inquiry` from
//! `history`. Only [`http`] knows of sockets, so a simulation calls [`Gateway`] directly.

mod activity;
mod caller;
mod delivery;
mod events;
mod favours;
mod feed;
mod history;
pub mod http;
mod inquiry;
mod intake;
mod lag;
mod lifetime;
mod metrics;
mod pending;
mod reads;
mod receipts;
mod restraint;
mod riders;
mod room;
mod senders;
mod signatures;
mod spoilers;
pub(crate) mod statements;

use std::{
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tollway_protocol::{Code, Height, Rules, api::Gap};

pub use self::{
    caller::{Caller, Source},
    events::Events,
};
use self::{
    favours::Favours, history::History, metrics::Metrics, pending::Pending, signatures::Signatures,
};
use crate::{
    Node,
    limits::{RETRY_HINT_MIN, WATCHED_TRANSFERS_MAX},
};

#[derive(Clone)]
pub struct Gateway(Arc<Shared>);

/// What every clone of a [`Gateway`] refers to.
pub struct Shared {
    pub node: Node,
    signatures: Arc<Signatures>,
    pending: Mutex<Pending>,
    history: History,
    favours: Favours,
    /// A permit for each transfer that a request is looking out for.
    watchers: Arc<Semaphore>,
    requests: AtomicU64,
    metrics: Metrics,
}

/// Why a request was refused as a whole.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}")]
pub struct Rejection {
    pub code: Code,
    /// How long to wait before asking again, if [`Code::is_retryable`].
    pub retry_after_ms: u32,
    pub detail: Option<String>,
}

impl Rejection {
    pub fn because(code: Code, detail: impl ToString) -> Self {
        Self { code, retry_after_ms: 0, detail: Some(detail.to_string()) }
    }
}

impl Gateway {
    pub fn start(node: Node) -> Self {
        let (host, news) = (node.host.clone(), node.news());
        let gateway = Self(Arc::new(Shared {
            signatures: Signatures::start(host.clone(), node.network.clone()),
            pending: Mutex::default(),
            history: History::new(host.clone(), node.store.clone(), node.retention.clone()),
            favours: Favours::new(host.clone()),
            watchers: Arc::new(Semaphore::new(WATCHED_TRANSFERS_MAX)),
            requests: AtomicU64::new(0),
            metrics: Metrics::new(&host),
            node,
        }));
        host.spawn("delivery", gateway.clone().follow(news));
        gateway
    }

    /// A rejection with a hint of when to try again, for the codes where that can help.
    pub fn come_back(&self, code: Code) -> Rejection {
        Rejection { code, retry_after_ms: self.retry_hint_ms(), detail: None }
    }

    /// The refusal for a committed block that could not be read. It names the gap, if in one.
    fn lacks_block(&self, height: Height, code: Code) -> Rejection {
        let gap = self.node.retention.gaps().into_iter().find(|gap| gap.contains(&height));
        let detail =
            gap.map(|gap| format!("the node lacks {}, and is fetching them", Gap::from(gap)));
        Rejection { detail, ..self.come_back(code) }
    }

    /// Room and reserves change once a block. Hints spread evenly over one block's time, so that
    /// the refused do not all return together.
    fn retry_hint_ms(&self) -> u32 {
        let spread_ms = self.rules().block_interval().max(RETRY_HINT_MIN).as_millis() as u64;
        (spread_ms / 2 + self.node.host.random() % spread_ms) as u32
    }

    fn rules(&self) -> &Rules {
        self.node.network.rules()
    }

    fn number_request(&self) -> u64 {
        self.requests.fetch_add(1, Ordering::Relaxed)
    }
}

impl Deref for Gateway {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

#[cfg(test)]
mod tests;
