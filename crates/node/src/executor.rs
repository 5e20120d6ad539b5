//! Executes notarized blocks as soon as their parents are, final or not, and keeps track of how
//! much this node can do in a block's time.

use std::{sync::Arc, time::SystemTime};

use parking_lot::Mutex;
use tollway_core::chain::{Chain, Event, unsigned};
use tollway_ledger::{Breach, State, throttle::Pace};
use tollway_protocol::Transfer;

use crate::{Host, Priority, chain::ChainHandle, metrics::Metrics};

#[derive(Clone)]
pub struct Executor {
    host: Host,
    metrics: Metrics,
    pub chain: ChainHandle,
    pace: Arc<Mutex<Pace>>,
}

impl Executor {
    pub fn start(host: Host, metrics: Metrics, chain: ChainHandle) -> Self {
        let pace = Arc::new(Mutex::new(Pace::on(host.parallelism())));
        let executor = Self { host, metrics, chain, pace };
        executor.host.spawn("executor", executor.clone().run());
        executor
    }

    /// How many transfers this node could execute in the next block without falling behind.
    pub fn budget(&self) -> u32 {
        let chain = self.chain.snapshot();
        let backlog = chain.unexecuted().map(|entry| entry.valid.block.weight()).sum();
        self.pace.lock().budget(chain.epoch().rules(), backlog)
    }

    pub fn is_budget_a_guess(&self) -> bool {
        let epoch = self.chain.epoch();
        self.pace.lock().is_guess(epoch.rules())
    }

    /// Notes that this thread has been checking so many signatures since `started`.
    pub fn record_check(&self, signatures: usize, started: SystemTime) {
        self.pace.lock().record_check(signatures, self.host.since(started));
    }

    /// Executes the transfers that `transfers` finds in `source`. An error shows `before` to be damaged.
    pub async fn execute<S: Send + 'static>(
        &self,
        before: State,
        source: S,
        transfers: fn(&S) -> Vec<&Transfer>,
    ) -> Result<State, Breach> {
        let rules = *self.chain.snapshot().rules_at(before.height().next());
        let (host, started) = (self.host.clone(), self.host.clock());
        let work = move || -> Result<_, Breach> {
            let transfers = transfers(&source);
            let weight = transfers.iter().map(|transfer| transfer.weight()).sum();
            let after = before.execute_giving_way(&rules, &transfers, &|| host.give_way())?;
            Ok((after, transfers.len() as u32, weight))
        };
        let (after, count, weight) = self.host.compute(Priority::Background, work).await?;
        let took = self.host.since(started);
        self.pace.lock().record(&rules, weight, took);
        self.metrics.stages.observe("execute", took);
        self.metrics.executed_transfers.inc_by(count.into());
        self.metrics.budget.set(self.budget().into());
        let pace = self.pace.lock();
        self.metrics.capacity.set(pace.budget(&rules, 0).into());
        self.metrics.below_floor.set(pace.is_below_floor(&rules).into());
        Ok(after)
    }

    async fn run(self) {
        loop {
            let job = self.chain.find(Chain::next_to_execute).await;
            let result =
                self.execute(job.before.clone(), job.block.clone(), |it| unsigned(it)).await;
            self.chain.apply(Event::Executed(job, result)).await;
        }
    }
}
