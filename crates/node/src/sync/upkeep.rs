//! Background work that makes later recoveries quick and keeps the disk level: snapshots and pruning.

use futures::FutureExt;
use tokio::sync::oneshot;
use tollway_core::{chain::Settled, sync::is_snapshot_due};

use super::{Retention, Snapshots};
use crate::{Host, chain::ChainHandle, store::Store};

#[derive(Clone)]
pub struct Upkeep {
    pub chain: ChainHandle,
    pub store: Store,
    pub snapshots: Snapshots,
    pub retention: Retention,
}

impl Upkeep {
    /// Acts after every `interval` of settled blocks, unless it is still busy with the last.
    pub async fn run(self, host: Host, interval: u64) {
        let (mut updates, mut transfers) = (self.chain.subscribe(), 0);
        let mut saving: Option<oneshot::Receiver<()>> = None;
        while let Some(update) = updates.recv().await {
            let Some(settled) = update.settled else { continue };
            transfers += u64::from(settled.transfers);
            if settled.state.height().0 % interval != 0 {
                continue;
            }
            let is_due =
                is_snapshot_due(settled.state.summary(), interval, std::mem::take(&mut transfers));
            saving.take_if(|done| done.now_or_never().is_some());
            if saving.is_none() {
                let (upkeep, (done, finished)) = (self.clone(), oneshot::channel());
                saving = Some(finished);
                host.spawn("snapshot", async move {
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
            self.chain.report_damage(damage);
        }
    }

    /// Keeps what the operator asked for, and whatever a start from any kept snapshot would need.
    async fn prune(&self) -> Option<()> {
        let top = self.chain.snapshot().ordered()?.time;
        let retained = self.store.height_at(self.retention.horizon(top)?)?;
        let below = retained.min(*self.snapshots.heights().first()?).minus(1);
        self.store.prune(below).await;
        Some(())
    }
}
