//! Background work on what the disk holds: saving snapshots, and pruning old blocks.

use std::sync::Arc;

use tokio::sync::Mutex;
use tollway_core::sync::is_snapshot_due;
use tollway_history::Poll;

use super::{BlockSource, Retention, Snapshots};
use crate::limits;

#[derive(Clone)]
pub struct Upkeep {
    pub source: BlockSource,
    pub snapshots: Snapshots,
    pub retention: Retention,
    pub poll: Poll,
}

impl Upkeep {
    /// Acts after every `interval` of settled blocks, unless it is still busy with the last.
    pub async fn snapshot_and_prune(self, interval: u64) {
        let (mut updates, mut transfers) = (self.source.chain.subscribe(), 0);
        // Apart, since a snapshot is due only at some heights.
        let [saving, pruning] = [(); 2].map(|()| Arc::new(Mutex::new(())));
        while let Some(update) = updates.recv().await {
            let Some(settled) = update.settled else { continue };
            transfers += u64::from(settled.transfers);
            if settled.state.height().0 % interval.div_ceil(limits::RECENT_STATES_AN_INTERVAL) == 0
            {
                self.snapshots.remember(settled.state.clone(), settled.carrier.clone());
            }
            if settled.state.height().0 % interval != 0 {
                continue;
            }
            let is_due =
                is_snapshot_due(settled.state.summary(), interval, std::mem::take(&mut transfers));
            let turn = saving.clone().try_lock_owned().ok().filter(|_| is_due);
            let (upkeep, pruning) = (self.clone(), pruning.clone());
            self.source.host.spawn("snapshot", async move {
                if let Some(_turn) = turn
                    && let Err(damage) = upkeep.snapshots.save(settled.state, settled.carrier).await
                {
                    upkeep.source.chain.report_damage(damage);
                }
                if let Ok(_turn) = pruning.try_lock_owned() {
                    let Self { retention, snapshots, poll, .. } = &upkeep;
                    while retention.prune_some(snapshots, &poll.released()).await {}
                }
            });
        }
    }
}
