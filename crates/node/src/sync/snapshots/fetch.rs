//! A snapshot on its way from peers. They may all be liars, so nothing waits for it for long.

use commonware_macros::select;
use tokio::sync::oneshot;
use tollway_host::Watch;
use tollway_ledger::State;
use tollway_p2p::Peers;
use tollway_protocol::{Finality, Height};

use super::Snapshots;
use crate::{
    limits,
    sync::conflict::{Conflicts, NO_HEADERS, Untied},
};

/// Dropping it ends the download, and frees its chunks.
pub struct Fetch {
    /// Set once it is over.
    outcome: Watch<Option<Option<(State, Finality)>>>,
    _interest: oneshot::Receiver<()>,
}

impl Fetch {
    /// Looks for a state above `above`, and for the proof that it follows from this node's blocks.
    pub fn start(
        snapshots: &Snapshots,
        peers: Peers,
        conflicts: Conflicts,
        above: Height,
        report: impl Fn(String) + Send + Sync + 'static,
    ) -> Self {
        let (outcome, (mut interest, _interest)) = (Watch::default(), oneshot::channel());
        let (restorer, done) = (snapshots.restorer.clone(), outcome.clone());
        let fetch = async move {
            let (state, carrier) = restorer.fetch(&peers, above, &report).await?;
            report("comparing its blocks with a snapshot's chain".into());
            while conflicts.may_skip_to(&carrier).await == Err(Untied::NoHeaders) {
                report(NO_HEADERS.into());
                restorer.host.sleep(limits::BACKFILL_PAUSE).await;
            }
            Some((state, carrier))
        };
        snapshots.host.spawn("fetch_snapshot", async move {
            select! {
                () = interest.closed() => {},
                fetched = fetch => done.set(Some(fetched)),
            }
        });
        Self { outcome, _interest }
    }

    pub fn is_over(&self) -> bool {
        self.outcome.read(Option::is_some)
    }

    pub async fn until_over(&self) {
        self.outcome.until(Option::is_some).await;
    }

    /// Never returns if it fails.
    pub async fn until_fetched(&self) {
        self.outcome.until(|outcome| matches!(outcome, Some(Some(_)))).await;
    }

    pub fn into_state(self) -> Option<(State, Finality)> {
        self.outcome.replace(None).flatten()
    }
}
