//! Gets the state after each notarized block as soon as its parent has one, final or not: by executing the
//! block, or where [`Adoption`] says so, from a peer's write set. It also keeps track of how much this node can
//! execute in a block's time.

mod write_sets;

use std::{
    collections::BTreeMap,
    future::pending,
    mem::{replace, take},
    ops::ControlFlow,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_macros::select;
use futures::{FutureExt, future::join};
use parking_lot::Mutex;
use tollway_core::{
    adoption::{Adopted, Adoption, Endorsement, Timing, WriteSetId},
    chain::{Chain, Event, Job, burn_pause, execution_delay},
    lanes::Checked,
};
use tollway_host::{Host, Priority, watch::or_never};
use tollway_ledger::{
    Abandoned, Breach, State,
    burn::Burns,
    throttle::{Pace, execution_time},
};
use tollway_p2p::Peers;
use tollway_protocol::{Block, Hash, Rules, SignedTransfer, Timestamp};

use self::write_sets::Fetched;
pub use self::write_sets::WriteSets;
use crate::{chain::ChainHandle, commit_path::STEPS_LOG, metrics::Metrics};

#[derive(Clone)]
pub struct Executor {
    host: Host,
    metrics: Metrics,
    pub chain: ChainHandle,
    pub write_sets: Arc<WriteSets>,
    /// This validator's endorsements, until the lanes take them for a frame.
    unsent: Arc<Mutex<Vec<Endorsement>>>,
    pace: Arc<Mutex<Pace>>,
    /// The transfers and the time of the checks that `pace` has yet to be told of.
    opening: Arc<Mutex<(usize, Duration)>>,
    adoption: Arc<Mutex<Adoption>>,
    /// When each block that awaits execution began to.
    arrivals: Arc<Mutex<BTreeMap<Hash, SystemTime>>>,
    /// The weight of the block that is being executed, and when that began.
    running: Arc<Mutex<Option<(u64, SystemTime)>>>,
}

/// What came of starting to execute a block.
struct Execution {
    result: Result<Result<State, Breach>, Abandoned>,
    write_set: Option<(WriteSetId, Bytes)>,
    /// If it was abandoned, how long it would have taken.
    took: Duration,
}

impl Executor {
    pub fn start(host: Host, metrics: Metrics, chain: ChainHandle, peers: Peers) -> Self {
        let executor = Self {
            write_sets: Arc::new(WriteSets::new(host.clone(), peers, chain.clone())),
            unsent: Arc::default(),
            pace: Arc::new(Mutex::new(Pace::on(host.parallelism()))),
            opening: Arc::default(),
            adoption: Arc::default(),
            arrivals: Arc::default(),
            running: Arc::default(),
            host,
            metrics,
            chain,
        };
        executor.host.spawn("executor", executor.clone().run());
        executor
    }

    /// How many transfers this node could execute in the next block without falling behind.
    ///
    /// A block that f + 1 have endorsed is no backlog, since it can be adopted. Only one that most validators
    /// are late with calls for smaller blocks.
    pub fn budget(&self) -> u32 {
        let chain = self.chain.snapshot();
        let blocks = chain.unexecuted().map(|entry| &entry.valid.block);
        let unendorsed = blocks.filter(|block| !self.write_sets.is_endorsed(block.hash()));
        let waiting: u64 = unendorsed.map(|block| block.weight()).sum();
        let (rules, pace) = (chain.epoch().rules(), self.pace.lock());
        let progress = |(weight, started)| pace.progress(rules, weight, self.host.since(started));
        pace.budget(rules, waiting.saturating_sub(self.running.lock().map_or(0, progress)))
    }

    pub fn is_budget_a_guess(&self) -> bool {
        let epoch = self.chain.epoch();
        self.pace.lock().is_guess(epoch.rules())
    }

    /// A block's endorsement is here before the chain shows its state.
    pub fn take_endorsements(&self) -> Vec<Endorsement> {
        take(&mut self.unsent.lock())
    }

    pub fn is_slow(&self) -> bool {
        self.adoption.lock().is_slow()
    }

    /// Whether it is slow while its machine's host takes much of its time.
    pub fn is_starved(&self) -> bool {
        let adoption = self.adoption.lock();
        adoption.is_slow() && adoption.is_starved()
    }

    /// Since the node started.
    pub fn adopted_blocks(&self) -> u64 {
        self.metrics.adopted_blocks.get()
    }

    /// Notes that this thread has been at a check since `started`. One that only opened batches would make
    /// the node look faster than it is, so it counts as part of the next that verifies some.
    pub fn record_check(&self, checked: &Checked, started: SystemTime) {
        let (transfers, took) = &mut *self.opening.lock();
        *transfers += checked.transfers();
        *took += self.host.since(started);
        if checked.signatures + checked.copies > 0 {
            self.pace.lock().record_check(take(transfers), take(took));
        }
    }

    /// Executes the transfers that `transfers` finds in `source`. An error shows `before` to be damaged.
    pub async fn execute<S: Send + 'static>(
        &self,
        before: State,
        time: Timestamp,
        source: S,
        transfers: fn(&S) -> Vec<&SignedTransfer>,
    ) -> Result<State, Breach> {
        let execution = self.execute_until(pending(), before, time, source, transfers).await;
        execution.result.expect("nobody can abandon it")
    }

    async fn execute_until<S: Send + 'static>(
        &self,
        abandon: impl Future<Output = ()>,
        before: State,
        time: Timestamp,
        source: S,
        transfers: fn(&S) -> Vec<&SignedTransfer>,
    ) -> Execution {
        let rules = self.rules_after(&before);
        let endorses = self.write_sets.is_validator()
            && Adoption::is_possible(&rules)
            && self.chain.snapshot().is_current();
        let chain = self.chain.snapshot();
        let is_behind = !chain.is_current() || chain.unexecuted().count() > 1;
        drop(chain);
        let (host, started) = (self.host.clone(), self.host.clock());
        let work = move |is_abandoned: &AtomicBool| {
            let give_way = || {
                host.give_way();
                match is_abandoned.load(Relaxed) {
                    true => ControlFlow::Break(()),
                    false => ControlFlow::Continue(()),
                }
            };
            let signed = transfers(&source);
            let transfers = Vec::from_iter(signed.iter().map(|signed| &signed.transfer));
            let weight: u32 = transfers.iter().map(|transfer| transfer.weight()).sum();
            let call_helpers = |burns: &Arc<Burns>| {
                // A helper that starts late must not keep them alive.
                let weak = Arc::downgrade(burns);
                let help = move || weak.upgrade().iter().for_each(|burns| burns.help());
                let helpers = burns.tasks().saturating_sub(host.parallelism());
                let pause = || burn_pause(&rules, weight, burns.taken(), host.since(started));
                if host.offer_to_idle_cores(helpers, help) && !is_behind {
                    while let Some(pause) = pause().filter(|_| give_way().is_continue()) {
                        #[expect(
                            clippy::disallowed_methods,
                            reason = "a simulation has no helpers"
                        )]
                        std::thread::sleep(pause);
                    }
                }
            };
            let result =
                before.execute_giving_way(&rules, time, &transfers, &give_way, call_helpers);
            let result = result.map(|it| it.map(|after| after.salted_by(rules.version, signed)));
            let write_set = match &result {
                Ok(Ok(after)) if endorses => Some(after.write_set(&before)),
                _ => None,
            };
            let write_set = write_set.map(|bytes| (WriteSetId::of(&bytes), bytes));
            (result, write_set, transfers.len() as u64, weight)
        };
        let (result, write_set, count, weight) =
            self.host.compute_until(Priority::Execution, abandon, work).await;
        let mut took = self.host.since(started);
        match result {
            Ok(Ok(_)) => {
                self.record_speed(&rules, weight, took);
                self.metrics.stages.observe("execute", took);
                self.metrics.executed_transfers.inc_by(count);
            }
            Err(Abandoned { done }) if done > 0 => {
                self.record_speed(&rules, done, took);
                took = took.mul_f64(f64::from(weight) / f64::from(done));
            }
            Ok(Err(_)) | Err(_) => {}
        }
        Execution { result, write_set, took }
    }

    fn record_speed(&self, rules: &Rules, weight: u32, took: Duration) {
        self.pace.lock().record(rules, weight, took);
        self.metrics.budget.set(self.budget().into());
        let pace = self.pace.lock();
        self.metrics.capacity.set(pace.budget(rules, 0).into());
        self.metrics.below_floor.set(pace.is_below_floor(rules).into());
    }

    fn rules_after(&self, state: &State) -> Rules {
        *self.chain.snapshot().rules_at(state.height().next())
    }

    async fn run(self) {
        let advance = async {
            let mut was_starved = false;
            loop {
                let job = self.chain.find(Chain::next_to_execute).await;
                let (rules, age) =
                    (self.rules_after(&job.before), self.host.now().since(job.block.header().time));
                let capacity = self.pace.lock().budget(&rules, 0);
                let delay = execution_delay(&rules, job.block.weight(), capacity.into(), age);
                if !delay.is_zero() {
                    self.host.sleep(delay).await;
                }
                let view = job.block.header().view;
                tracing::debug!(target: STEPS_LOG, view, step = "execution_begun");
                let steal = self.host.steal();
                self.adoption.lock().note_steal(steal);
                let result = self.state_after(&job).await;
                tracing::debug!(target: STEPS_LOG, view, step = "executed");
                if replace(&mut was_starved, self.is_starved()) != was_starved {
                    self.report_starving(was_starved);
                }
                self.chain.apply(Event::Executed(job, result)).await;
            }
        };
        join(advance, self.fetch_ahead()).await;
    }

    fn report_starving(&self, is_starved: bool) {
        if is_starved {
            tracing::info!("this machine's host takes much of its time: leaving work to others");
            self.metrics.event("starved");
        } else {
            tracing::info!("no longer leaving work to others");
        }
    }

    async fn fetch_ahead(&self) {
        loop {
            let fetch_time = self.write_sets.hedge_delay();
            let newly_wanted = self.chain.find(|chain| {
                self.note_arrivals(chain);
                let wanted = self.adoption.lock().wanted(chain, fetch_time);
                wanted.into_iter().find(|&block| !self.write_sets.is_wanted(block))
            });
            self.write_sets.want(newly_wanted.await);
        }
    }

    fn note_arrivals(&self, chain: &Chain) {
        let (mut arrivals, now) = (self.arrivals.lock(), self.host.clock());
        let blocks = chain.unexecuted().map(|entry| entry.valid.block.hash());
        *arrivals = blocks.map(|block| (block, *arrivals.get(&block).unwrap_or(&now))).collect();
    }

    fn arrived_at(&self, block: &Block) -> SystemTime {
        self.arrivals.lock().get(&block.hash()).copied().unwrap_or(self.host.clock())
    }

    /// A block gets one try at adoption. After that it is executed, which also shows up a damaged parent.
    async fn state_after(&self, job: &Job) -> Result<State, Breach> {
        let fetched = match self.execute_unless_outrun(job).await {
            ControlFlow::Break(result) => return result,
            ControlFlow::Continue(fetched) => fetched,
        };
        if let Some(state) = self.adopt(job, fetched).await {
            return Ok(state);
        }
        self.metrics.event("write_set_refused");
        self.execute_job(job, pending()).await.expect("nobody can abandon it")
    }

    /// Breaks with the result of executing the block, or continues with a write set to use instead.
    async fn execute_unless_outrun(
        &self,
        job: &Job,
    ) -> ControlFlow<Result<State, Breach>, Fetched> {
        let fetched = || self.write_sets.until_fetched(job.block.hash());
        let rules = self.rules_after(&job.before);
        let patience = self.adoption.lock().patience(&rules, job.block.weight());
        let early = match patience {
            Some(patience) => self.host.timeout(patience, fetched()).await,
            None => fetched().now_or_never(),
        };
        if let Some(fetched) = early {
            return ControlFlow::Continue(fetched);
        }
        let mut late = None;
        let outrun = async {
            if patience.is_none() {
                let is_trial = self.adoption.lock().expects_to_be_slow(&rules, job.block.weight());
                select! {
                    () = self.chain.until(|it| Adoption::is_overdue(it, job.block.height())) => {},
                    () = or_never(is_trial.then(|| self.host.sleep(execution_time(&rules)))) => {},
                }
            }
            late = Some(fetched().await);
        };
        match self.execute_job(job, outrun).await {
            Ok(result) => ControlFlow::Break(result),
            Err(Abandoned { .. }) => ControlFlow::Continue(late.expect("it was outrun")),
        }
    }

    /// Executes a block of the tree, endorses the result, and notes how this node compared with the others.
    async fn execute_job(
        &self,
        Job { block, before, .. }: &Job,
        abandon: impl Future<Output = ()>,
    ) -> Result<Result<State, Breach>, Abandoned> {
        let (started, arrived) = (self.host.clock(), self.arrived_at(block));
        *self.running.lock() = Some((block.weight(), started));
        let execution =
            self.execute_until(abandon, before.clone(), block.header().time, block.clone(), |it| {
                it.transfers().collect()
            });
        let Execution { result, write_set, took } = execution.await;
        let endorsed_after = self.write_sets.others_took(block, arrived);
        *self.running.lock() = None;
        let is_only_a_bound = matches!(result, Err(Abandoned { done: 0 }));
        let timing = Timing { weight: block.weight(), took, is_only_a_bound, endorsed_after };
        let rules = self.rules_after(before);
        self.adoption.lock().on_executed(&rules, timing);
        if let (Ok(Ok(after)), Some((id, bytes))) = (&result, write_set) {
            let (block, root) = (block.hash(), after.summary().root());
            self.write_sets.keep(block, bytes);
            self.unsent.lock().push(Endorsement { block, root, write_set: id });
        }
        result
    }

    async fn adopt(&self, Job { block, before, .. }: &Job, fetched: Fetched) -> Option<State> {
        let (host, started) = (self.host.clone(), self.host.clock());
        let (before, Fetched { root, bytes, .. }) = (before.clone(), fetched.clone());
        let (rules, arrived) = (self.rules_after(&before), self.arrived_at(block));
        let apply = move || before.adopt(rules.version, root, &bytes, &|| host.give_way());
        let state = self.host.compute(Priority::Background, apply).await?;
        let took = self.host.since(started);
        let weight = block.weight();
        let usual = self.pace.lock().usual_time(&rules, weight);
        let endorsed_after = self.write_sets.others_took(block, arrived);
        self.adoption.lock().on_adopted(Adopted { weight, took, usual, endorsed_after });
        self.write_sets.note_used(block.hash(), fetched);
        self.metrics.stages.observe("adopt", took);
        self.metrics.adopted_blocks.inc();
        Some(state)
    }
}
