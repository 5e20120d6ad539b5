//! Background work that makes later recoveries quick and keeps the disk level: snapshots and pruning.

use futures::FutureExt;
use tokio::sync::{mpsc, oneshot};
use tollway_core::chain::{Settled, Update};
use tollway_protocol::StateSummary;

use super::{Retention, Snapshots};
use crate::{Setup, consensus::Consensus, limits};

#[derive(Clone)]
pub struct Upkeep {
    consensus: Consensus,
    snapshots: Snapshots,
    retention: Retention,
    snapshot_interval: u64,
}

/// How many transfers take up about as many bytes as a snapshot does.
pub fn snapshot_cost(state: &StateSummary) -> u64 {
    u64::from(state.accounts) / 16
}

impl Upkeep {
    pub fn new(
        consensus: Consensus,
        snapshots: Snapshots,
        retention: Retention,
        setup: &Setup,
    ) -> Self {
        let snapshot_interval = setup.snapshot_interval.max(1);
        Self { consensus, snapshots, retention, snapshot_interval }
    }

    pub async fn snapshot_and_prune(self, mut updates: mpsc::Receiver<Update>) {
        let mut transfers = 0;
        let mut saving: Option<oneshot::Receiver<()>> = None;
        while let Some(update) = updates.recv().await {
            let Some(settled) = update.settled else { continue };
            transfers += u64::from(settled.transfers);
            let height = settled.state.height().0;
            if height % self.snapshot_interval != 0 {
                continue;
            }
            let transfers = std::mem::take(&mut transfers);
            let cost = snapshot_cost(settled.state.summary());
            let is_due = is_due(height / self.snapshot_interval, transfers, cost);
            saving.take_if(|done| done.now_or_never().is_some());
            if saving.is_none() {
                let (upkeep, (done, finished)) = (self.clone(), oneshot::channel());
                saving = Some(finished);
                self.consensus.host.spawn("snapshot", async move {
                    if is_due {
                        upkeep.snapshot(settled).await;
                    }
                    upkeep.prune().await;
                    let _ = done.send(());
                });
            }
        }
    }

    async fn snapshot(&self, Settled { state, carrier, .. }: Settled) {
        if let Err(damage) = self.snapshots.save(state, carrier).await {
            self.consensus.chain.report_damage(damage);
        }
    }

    /// Keeps what the operator asked for, and whatever a start from any kept snapshot would need.
    async fn prune(&self) -> Option<()> {
        let store = &self.consensus.store;
        let top = self.consensus.chain.snapshot().ordered()?.time;
        let retained = store.height_at(self.retention.horizon(top)?)?;
        let below = retained.min(*self.snapshots.heights().first()?).minus(1);
        store.prune(below).await;
        Some(())
    }
}

/// Whether to save the state at the end of interval `number`, in which `transfers` were executed.
///
/// The quieter the chain, the rounder the number has to be, so a snapshot never costs much more
/// than the blocks since the last. It depends on the chain alone, so all nodes save the same ones.
fn is_due(number: u64, transfers: u64, snapshot_cost: u64) -> bool {
    let roundness = number.trailing_zeros();
    roundness >= limits::SNAPSHOT_DOUBLINGS_MAX || transfers << roundness >= snapshot_cost
}

#[cfg(test)]
mod tests {
    use super::is_due;

    #[test]
    fn a_quieter_chain_saves_fewer_snapshots_but_never_none() {
        let saved = |transfers| (1..=64).filter(|&number| is_due(number, transfers, 1000)).count();
        assert_eq!([saved(1000), saved(500), saved(130), saved(0)], [64, 32, 8, 2]);
    }
}
