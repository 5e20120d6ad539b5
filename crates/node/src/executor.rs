//! Executes notarized blocks as soon as their parents are, final or not, and checks committed roots.

use std::{cmp::Reverse, sync::Arc, time::SystemTime};

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tollway_ledger::{Breach, DamagedKey, State, throttle::Pace};
use tollway_protocol::{ChainSpec, Finality, Rules, SignedTransfer, Transfer};

use crate::{
    Host, Priority, Watch,
    chain::{Chain, Condition, Held, Tip, terms},
    limits,
    metrics::Metrics,
};

/// A state whose root has just been found in a committed block.
pub struct Settled {
    pub state: State,
    pub carrier: Finality,
    /// How many transfers its own block had.
    pub transfers: u32,
}

/// The chain, and the one place where it changes.
#[derive(Clone)]
pub struct Executor {
    host: Host,
    rules: Rules,
    metrics: Metrics,
    chain: Watch<Chain>,
    tip: Watch<Option<Arc<Tip>>>,
    settled: mpsc::Sender<Settled>,
    pace: Arc<Mutex<Pace>>,
}

impl Executor {
    pub fn start(
        host: Host,
        rules: Rules,
        metrics: Metrics,
        chain: Chain,
    ) -> (Self, mpsc::Receiver<Settled>) {
        let (settled, settlements) = mpsc::channel(limits::SETTLEMENTS_QUEUED);
        let (chain, tip) = (Watch::new(chain), Watch::default());
        let pace = Arc::new(Mutex::new(Pace::on(host.parallelism())));
        let executor = Self { host, rules, metrics, chain, tip, settled, pace };
        executor.host.spawn("execution", executor.clone().run());
        (executor, settlements)
    }

    pub fn tip(&self) -> Watch<Option<Arc<Tip>>> {
        self.tip.clone()
    }

    pub fn read<R>(&self, look: impl FnOnce(&Chain) -> R) -> R {
        self.chain.read(look)
    }

    pub async fn find<R>(&self, find: impl FnMut(&Chain) -> Option<R>) -> R {
        self.chain.find(find).await
    }

    pub async fn until(&self, holds: impl FnMut(&Chain) -> bool) {
        self.chain.until(holds).await;
    }

    /// Changes the chain. Before anyone sees the change, every root that can be checked has been.
    pub fn change<R>(&self, change: impl FnOnce(&mut Chain) -> R) -> R {
        let (result, spent) = self.chain.update(|chain| {
            let result = change(chain);
            let mut blocks = Vec::new();
            while let Some(block) = chain.settle() {
                blocks.push(block);
                self.announce_settled(chain);
            }
            self.metrics.record_chain(chain);
            let tip = self.tip.update(|tip| std::mem::replace(tip, chain.tip().map(Arc::new)));
            (result, (blocks, tip))
        });
        // Freeing a block and its state takes milliseconds.
        if !spent.0.is_empty() {
            let host = self.host.clone();
            let free = async move { host.compute(Priority::Background, || drop(spent)).await };
            self.host.spawn("free", free);
        }
        result
    }

    /// How many transfers this node could execute in the next block without falling behind.
    pub fn budget(&self) -> u32 {
        let backlog = self
            .read(|chain| chain.unexecuted().map(|held| u64::from(held.header().transfers)).sum());
        self.pace.lock().budget(&self.rules, backlog)
    }

    /// The budget if nothing were waiting. Queues are sized by it, since the budget itself dips
    /// whenever one block ends a little late.
    pub fn capacity(&self) -> u32 {
        self.pace.lock().budget(&self.rules, 0)
    }

    /// Notes that this thread has been checking so many signatures since `started`.
    pub fn record_check(&self, signatures: usize, started: SystemTime) {
        self.pace.lock().record_check(signatures, self.host.since(started));
    }

    /// [`State::are_signed`]. After an error, which this has acted on, blame no one.
    pub fn are_signed<'a>(
        &self,
        network: &ChainSpec,
        keys: &State,
        transfers: impl IntoIterator<Item = &'a SignedTransfer>,
    ) -> Result<bool, DamagedKey> {
        keys.are_signed(network, transfers).inspect_err(|&damage| self.report_damaged_key(damage))
    }

    /// Has the node rebuild its state, or stop if that would not repair the key.
    pub fn report_damaged_key(&self, damage: DamagedKey) {
        match damage {
            DamagedKey::Opened(_) => self.change(|chain| chain.diverge(damage.to_string())),
            DamagedKey::Genesis(_) => self
                .host
                .fail(format!("{damage}: replace accounts.keys with a copy from another node")),
        }
    }

    /// Executes the transfers that `transfers` finds in `source`. `None` if that shows the state
    /// to be damaged, in which case the node is now diverged.
    pub async fn execute<S: Send + 'static>(
        &self,
        parent: &Arc<Held>,
        source: S,
        transfers: fn(&S) -> Vec<&Transfer>,
    ) -> Option<State> {
        let (rules, before) = (self.rules, parent.state.get()?.clone());
        let started = self.host.clock();
        let work = move || -> Result<_, Breach> {
            let transfers = transfers(&source);
            Ok((before.execute(&rules, &transfers)?, transfers.len() as u32))
        };
        match self.host.compute(Priority::Background, work).await {
            Ok((after, count)) => {
                self.record(count, started);
                Some(after)
            }
            Err(breach) => {
                let evidence = format!("{breach}, in the child of {:#?}", parent.header());
                self.change(|chain| {
                    // A state that was thrown away meanwhile says nothing of its replacement.
                    if chain.blocks().any(|held| Arc::ptr_eq(held, parent)) {
                        chain.diverge(evidence);
                    }
                });
                None
            }
        }
    }

    async fn run(self) {
        loop {
            let (parent, held) = self.find(next_to_execute).await;
            let executed = self.execute(&parent, held.block.clone(), |block| terms(block)).await;
            if let Some(state) = executed {
                self.change(|_| held.state.set(state).ok());
            }
        }
    }

    fn record(&self, transfers: u32, started: SystemTime) {
        let took = self.host.since(started);
        self.pace.lock().record(&self.rules, transfers, took);
        self.metrics.stages.observe("execute", took);
        self.metrics.executed_transfers.inc_by(transfers.into());
        self.metrics.budget.set(self.budget().into());
    }

    fn announce_settled(&self, chain: &Chain) {
        if let Some((held, Some(carrier))) = chain.settled()
            && let Some(state) = held.state.get()
        {
            let transfers = held.header().transfers;
            // One that is dropped can cost a snapshot, and another will be along.
            let settled = Settled { state: state.clone(), carrier: carrier.clone(), transfers };
            let _ = self.settled.try_send(settled);
        }
    }
}

/// A block that can be executed, and its parent. Committed blocks come first, being the lowest.
/// Of rivals, the later proposal is the likelier to commit.
fn next_to_execute(chain: &Chain) -> Option<(Arc<Held>, Arc<Held>)> {
    if let Condition::Diverged(_) = chain.condition {
        return None;
    }
    let with_parents =
        chain.unexecuted().filter_map(|held| Some((chain.get(held.header().parent)?, held)));
    let ready = with_parents.filter(|(parent, _)| parent.state.get().is_some());
    let (parent, held) =
        ready.min_by_key(|(_, held)| (held.header().height, Reverse(held.header().view)))?;
    Some((parent.clone(), held.clone()))
}
