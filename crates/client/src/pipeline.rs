//! The two ends of a delivery: transfers in, outcomes out.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tokio::sync::mpsc;
use tollway_protocol::{SignedTransfer, Transfer};

use crate::{
    Outcome,
    driver::{Handle, Report, Reports},
    limits::REQUEST_ROWS_MAX,
    submitter::{Kind, Order},
};

/// The caller's own number for a transfer, handed back with its outcome.
pub type Tag = u64;

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// The least time between requests, unless one is full. A transfer waits at most this long
    /// for others to share its request. Zero suits a caller that makes its own batches.
    pub linger: Duration,
    /// How long after it is handed over a transfer is given up as [`Outcome::Unknown`].
    pub timeout: Duration,
    /// How many transfers may be under way, or have unread outcomes, before sending waits.
    pub capacity: usize,
    /// How many refused transfers may be sent again, at most.
    pub retries_per_second: usize,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            linger: Duration::from_millis(1),
            timeout: Duration::from_secs(120),
            capacity: 1 << 20,
            retries_per_second: 400_000,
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
    driver: Handle,
    kind: Kind,
    reports: Reports,
    timeout: Duration,
}

/// Where outcomes come out, in no particular order. Dropping it ends the retries.
pub struct Outcomes(mpsc::UnboundedReceiver<Report>);

impl Intake {
    pub(crate) fn open(driver: Handle, kind: Kind, timeout: Duration) -> (Self, Outcomes) {
        let (reports, outcomes) = mpsc::unbounded_channel();
        (Self { driver, kind, reports: Arc::new(reports), timeout }, Outcomes(outcomes))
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
        let deadline = self.driver.started_at.elapsed().saturating_add(self.timeout);
        let order = Order { kind: self.kind, deadline, avoided };
        let mut transfers = transfers.into_iter().peekable();
        while transfers.peek().is_some() {
            let transfers = transfers.by_ref().take(REQUEST_ROWS_MAX).collect();
            self.driver.submit(order, self.reports.clone(), transfers).await;
        }
    }

    /// Gives up on every transfer handed over so far that has no outcome yet.
    ///
    /// As at a timeout, a retry that has just left gets a moment to be answered.
    pub async fn abandon(&self) {
        self.driver.abandon().await;
    }
}

impl Outcomes {
    /// The next few outcomes. `None` once every [`Intake`] is dropped and every outcome is read.
    ///
    /// Safe to cancel.
    pub async fn next(&mut self) -> Option<Vec<Delivered>> {
        self.0.recv().await.map(|(delivered, _permits)| delivered)
    }
}
