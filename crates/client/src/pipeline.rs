//! The two ends of a delivery: transfers in, outcomes out.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tollway_protocol::{SignedTransfer, Transfer};

use crate::{
    Outcome,
    courier::{Customer, Errand, Handle, Order},
    limits::{FLIGHT_ROWS_MAX, RETRIES_PER_SECOND},
};

/// The caller's own number for a transfer, handed back with its outcome.
pub type Tag = u64;

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// The least time between requests, unless one is full. A transfer waits at most this long
    /// for company. Zero suits a caller that makes its own batches.
    pub linger: Duration,
    /// How long after it is handed over a transfer is given up as [`Outcome::Unknown`].
    pub timeout: Duration,
    /// How many transfers may be under way, or have unread outcomes, before sending waits.
    pub capacity: usize,
    /// How many refused transfers may be sent again, so that a backlog does not become a flood.
    pub retries_per_second: usize,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            linger: Duration::from_millis(1),
            timeout: Duration::from_secs(120),
            capacity: 1 << 20,
            retries_per_second: RETRIES_PER_SECOND,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivered {
    pub tag: Tag,
    pub transfer: Transfer,
    pub outcome: Outcome,
    /// When the outcome was known, which may be before it is read.
    pub at: Instant,
}

/// Where transfers go in. Cheap to clone.
#[derive(Clone)]
pub struct Intake {
    courier: Handle,
    customer: Arc<Customer>,
    timeout: Duration,
}

/// Where outcomes come out, in no particular order. Dropping it ends the retries.
pub struct Outcomes(mpsc::UnboundedReceiver<Report>);

/// Holds its transfers' share of the capacity until it is read, which bounds the channel.
pub(crate) struct Report {
    pub delivered: Vec<Delivered>,
    pub _room: Option<OwnedSemaphorePermit>,
}

impl Intake {
    pub(crate) fn open(courier: Handle, errand: Errand, timeout: Duration) -> (Self, Outcomes) {
        let (reports, outcomes) = mpsc::unbounded_channel();
        let customer = Arc::new(Customer { errand, reports });
        (Self { courier, customer, timeout }, Outcomes(outcomes))
    }

    /// Hands transfers over. Waits only while the pipeline is at its capacity.
    pub async fn send(&self, transfers: impl IntoIterator<Item = (Tag, SignedTransfer)>) {
        self.send_avoiding(None, transfers).await;
    }

    /// As [`Self::send`], but the first attempt passes over one of the client's nodes if it can.
    pub async fn send_avoiding(
        &self,
        avoided: Option<usize>,
        transfers: impl IntoIterator<Item = (Tag, SignedTransfer)>,
    ) {
        const NEVER: Duration = Duration::from_secs(1 << 30);
        let deadline = Instant::now() + self.timeout.min(NEVER);
        let mut transfers = transfers.into_iter().peekable();
        while transfers.peek().is_some() {
            let transfers = transfers.by_ref().take(FLIGHT_ROWS_MAX).collect();
            self.courier
                .order(Order { customer: self.customer.clone(), transfers, deadline, avoided })
                .await;
        }
    }

    /// Gives up on every transfer handed over so far that has no outcome yet.
    ///
    /// As at a timeout, a retry that has just left gets a moment to be answered.
    pub async fn abandon(&self) {
        self.courier.abandon().await;
    }
}

impl Outcomes {
    /// The next few outcomes. `None` once every [`Intake`] is dropped and every outcome is read.
    ///
    /// Safe to cancel.
    pub async fn next(&mut self) -> Option<Vec<Delivered>> {
        self.0.recv().await.map(|report| report.delivered)
    }
}
