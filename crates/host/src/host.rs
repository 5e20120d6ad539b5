//! The machine under a node: its clock, tasks, cores and randomness, real or simulated.
//!
//! Node code takes all of these from here, which lets a simulation run it unchanged, and keeps the
//! runtime's type out of every signature.

use std::{
    fmt::Display,
    path::PathBuf,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use commonware_runtime::{Clock, Metrics, Spawner, Storage};
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use prometheus_client::{
    collector::Collector,
    encoding::text::{encode, encode_registry},
    registry::{Metric, Registry},
};
use rand::{CryptoRng, Rng, SeedableRng, rngs::ChaCha8Rng};
use tokio::sync::oneshot;
use tollway_core::lanes::Checkers;
use tollway_protocol::{Timestamp, Verifier};

use crate::{
    Pools, Watch,
    disk::{self, Disk},
    watch::or_never,
};

/// A Commonware runtime's context.
pub trait Runtime: Clock + Spawner + Storage + Metrics + CryptoRng {}

impl<T: Clock + Spawner + Storage + Metrics + CryptoRng> Runtime for T {}

/// Which work gets a core first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// A vote or a certificate is waiting for it.
    Vote,
    /// Checking what clients and peers send.
    Intake,
    /// Executing blocks. It shares the background's threads.
    Execution,
    /// Applying write sets, restoring snapshots, and history.
    Background,
}

/// Where [`Host::compute`] runs its work.
#[derive(Clone)]
pub enum Workers {
    Pools(Arc<Pools>),
    /// On the calling task, after the time that the function says it takes. For simulations.
    Simulated(Arc<dyn Fn(Priority) -> Duration + Send + Sync>),
}

#[derive(Clone)]
pub struct Host(Arc<Shared>, Option<Scope>);

/// Tasks that end together, while the rest of the node goes on.
#[derive(Clone, Default)]
struct Scope {
    has_ended: Watch<bool>,
    tasks: Watch<usize>,
}

struct Shared {
    context: Box<dyn Context>,
    wall_clock: Box<dyn Fn() -> SystemTime + Send + Sync>,
    clock: Box<dyn Fn() -> SystemTime + Send + Sync>,
    steal: Mutex<Box<dyn FnMut() -> Duration + Send>>,
    workers: Workers,
    evidence: Box<dyn Disk>,
    rng: Mutex<ChaCha8Rng>,
    registry: Mutex<Registry>,
    collected: Mutex<Registry>,
    failure: Watch<Option<String>>,
    data_folder: Watch<Option<PathBuf>>,
    cannot_note_votes: Watch<bool>,
}

impl Host {
    /// Tasks end with the task that owns `context`.
    pub fn new(context: impl Runtime, workers: Workers) -> Self {
        let clock = context.child("wall_clock");
        Self::with_wall_clock(context, workers, move || clock.current())
    }

    /// For a machine whose time of day can be set, while the clock of `context` runs on evenly.
    pub fn with_wall_clock(
        context: impl Runtime,
        workers: Workers,
        wall_clock: impl Fn() -> SystemTime + Send + Sync + 'static,
    ) -> Self {
        let clock = context.child("clock");
        Self::with_clocks(context, workers, wall_clock, move || clock.current())
    }

    /// For a simulated machine on which [`Self::clock`] can stop, too.
    pub fn with_clocks(
        mut context: impl Runtime,
        workers: Workers,
        wall_clock: impl Fn() -> SystemTime + Send + Sync + 'static,
        clock: impl Fn() -> SystemTime + Send + Sync + 'static,
    ) -> Self {
        Self(
            Arc::new(Shared {
                rng: Mutex::new(ChaCha8Rng::from_rng(&mut context)),
                evidence: disk::partition(context.child("evidence"), "evidence"),
                context: Box::new(context),
                wall_clock: Box::new(wall_clock),
                clock: Box::new(clock),
                steal: Mutex::new(Box::new(Duration::default)),
                workers,
                registry: Mutex::new(Registry::with_prefix("tollway")),
                collected: Mutex::default(),
                failure: Watch::default(),
                data_folder: Watch::default(),
                cannot_note_votes: Watch::default(),
            }),
            None,
        )
    }

    /// Where the runtime keeps its files, if they are real. The runtime itself cannot rename one.
    pub fn data_folder(&self) -> &Watch<Option<PathBuf>> {
        &self.0.data_folder
    }

    /// Whether this is a follower that may not write its note of the last vote, as a validator must.
    pub fn cannot_note_votes(&self) -> &Watch<bool> {
        &self.0.cannot_note_votes
    }

    /// The same machine, but what is spawned through it stops at [`Self::end`].
    pub fn scoped(&self) -> Self {
        Self(self.0.clone(), Some(Scope::default()))
    }

    /// The same machine, for tasks that outlast this scope.
    pub fn unscoped(&self) -> Self {
        Self(self.0.clone(), None)
    }

    /// Returns once every task of this scope has been dropped.
    pub async fn end(&self) {
        let scope = self.1.as_ref().expect("only a scope ends");
        scope.has_ended.set(true);
        scope.tasks.until(|&tasks| tasks == 0).await;
    }

    pub fn has_ended(&self) -> bool {
        self.1.as_ref().is_some_and(|scope| scope.has_ended.get())
    }

    pub async fn until_ended(&self) {
        or_never(self.1.as_ref().map(|scope| scope.has_ended.until(|&has| has))).await;
    }

    /// The time of day, for block times and expiries. It can jump either way.
    pub fn now(&self) -> Timestamp {
        (self.0.wall_clock)().into()
    }

    /// For timing things. It never jumps, so it drifts from [`Self::now`].
    pub fn clock(&self) -> SystemTime {
        (self.0.clock)()
    }

    /// The time since `start`, which was read from [`Self::clock`].
    pub fn since(&self, start: SystemTime) -> Duration {
        self.clock().duration_since(start).unwrap_or_default()
    }

    pub fn sleep(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.0.context.pause(duration)
    }

    /// `None` if `limit` passes first.
    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        select! {
            result = work => Some(result),
            _ = self.sleep(limit) => None,
        }
    }

    /// `label` is a lower-case word, or several joined by underscores.
    pub fn spawn(&self, label: &'static str, task: impl Future<Output = ()> + Send + 'static) {
        let Some(Scope { has_ended, tasks }) = self.1.clone() else {
            return self.0.context.start(label, task.boxed());
        };
        tasks.update(|tasks| *tasks += 1);
        let (counted, task) =
            (scopeguard::guard(tasks, |tasks| tasks.update(|tasks| *tasks -= 1)), task.boxed());
        let task = async move {
            select! { () = has_ended.until(|&has| has) => {}, () = task => {} }
            drop(counted);
        };
        self.0.context.start(label, task.boxed());
    }

    /// Runs `work` off the threads that serve sockets. It may call rayon only if its priority is
    /// [`Priority::Execution`] or [`Priority::Background`].
    pub async fn compute<T: Send + 'static>(
        &self,
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run(priority, work, |pools, job| pools.run(priority, job)).await
    }

    /// The same for work that ends early once its flag is set, which it is when `stop` returns.
    pub async fn compute_until<T: Send + 'static>(
        &self,
        priority: Priority,
        stop: impl Future<Output = ()>,
        work: impl FnOnce(&AtomicBool) -> T + Send + 'static,
    ) -> T {
        let flag = Arc::<AtomicBool>::default();
        let (seen, stop) = (flag.clone(), stop.map(|()| flag.store(true, Relaxed)));
        if let Workers::Simulated(cost) = &self.0.workers {
            self.timeout(cost(priority), stop).await;
            return work(&seen);
        }
        let mut result = pin!(self.compute(priority, move || work(&seen)));
        select! {
            result = &mut result => result,
            () = stop => result.await,
        }
    }

    /// [`Self::compute`] with [`Priority::Vote`], for work that calls rayon. Execution pauses meanwhile, so the
    /// work must be short, and must not wait for it.
    pub async fn compute_on_all_cores<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.run(Priority::Vote, work, |pools, job| pools.run_on_all_cores(job)).await
    }

    /// Blocks this thread while any work is being [computed on all cores](Self::compute_on_all_cores).
    pub fn give_way(&self) {
        if let Workers::Pools(pools) = &self.0.workers {
            pools.give_way();
        }
    }

    /// Runs `job` on up to so many `threads` that get only time which nothing else wants. They may start
    /// late or never, and stall for any time, so nothing may depend on them. False if none was asked.
    pub fn offer_to_idle_cores(
        &self,
        threads: usize,
        job: impl FnOnce() + Clone + Send + 'static,
    ) -> bool {
        matches!(&self.0.workers, Workers::Pools(pools) if pools.offer_to_idle_cores(threads, job))
    }

    async fn run<T: Send + 'static>(
        &self,
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
        start: impl FnOnce(&Pools, Box<dyn FnOnce() + Send>),
    ) -> T {
        match &self.0.workers {
            Workers::Pools(pools) => {
                let (done, result) = oneshot::channel();
                start(pools, Box::new(move || drop(done.send(work()))));
                result.await.expect("a panic in a pool ends the process")
            }
            Workers::Simulated(cost) => {
                self.sleep(cost(priority)).await;
                work()
            }
        }
    }

    /// How many pieces of work of one priority run at once.
    pub fn parallelism(&self) -> usize {
        match &self.0.workers {
            Workers::Pools(pools) => pools.threads(),
            Workers::Simulated(_) => 2,
        }
    }

    /// How much of each second in which this machine wanted a core its host has taken, since the last call.
    pub fn steal(&self) -> Duration {
        self.0.steal.lock()()
    }

    /// Until this is called, nothing seems to be stolen.
    pub fn read_steal_from(&self, source: impl FnMut() -> Duration + Send + 'static) {
        *self.0.steal.lock() = Box::new(source);
    }

    /// A simulation goes the same way on every processor.
    pub fn checkers(&self) -> Checkers {
        let size = match &self.0.workers {
            Workers::Pools(_) => Verifier::fastest().check_size(),
            Workers::Simulated(_) => Checkers::default().size,
        };
        Checkers { threads: self.parallelism(), size }
    }

    /// A number that no peer or client can predict.
    pub fn random(&self) -> u64 {
        self.0.rng.lock().next_u64()
    }

    /// Writes and syncs a file for the operator, which the node itself never reads.
    pub async fn save_evidence(&self, name: String, text: String) {
        let file = self.0.evidence.open(name.as_bytes());
        if let Err(error) = async { file.await?.0.write_durably(0, text.into()).await }.await {
            tracing::error!(%error, "could not save evidence");
        }
    }

    /// Says that the node cannot go on. Whoever runs it then stops it.
    pub fn fail(&self, reason: impl Display) {
        self.0.failure.update(|failure| {
            failure.get_or_insert_with(|| reason.to_string());
        });
    }

    /// The first reason given to [`Self::fail`].
    pub async fn failure(&self) -> String {
        self.0.failure.find(Clone::clone).await
    }

    /// Serves `metric` as `tollway_{name}`, and hands it back.
    pub fn metric<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.0.registry.lock().register(name, help, metric.clone());
        metric
    }

    /// Serves what `collector` finds at each scrape, under the names that it gives.
    pub fn collect(&self, collector: impl Collector) {
        self.0.collected.lock().register_collector(Box::new(collector));
    }

    /// Our metrics, in the OpenMetrics text format. The engine's are left out: they come to half a
    /// megabyte on 100 validators.
    pub fn metrics_text(&self) -> String {
        let mut text = String::new();
        encode_registry(&mut text, &self.0.collected.lock())
            .and_then(|()| encode(&mut text, &self.0.registry.lock()))
            .expect("writing to memory cannot fail");
        text
    }
}

/// The part of a [`Runtime`] that a node needs, with its type erased.
trait Context: Send + Sync {
    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()>;
    fn start(&self, label: &'static str, task: BoxFuture<'static, ()>);
}

impl<R: Runtime> Context for R {
    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()> {
        self.sleep(duration).boxed()
    }

    fn start(&self, label: &'static str, task: BoxFuture<'static, ()>) {
        self.child(label).spawn(|_| task);
    }
}
