//! Runs [`tollway_core::lanes`]. The rest of the node knows the lanes only as [`Lanes`], and gets
//! blocks through a [`Fetcher`].

mod check;
mod driver;
mod fetch;
#[cfg(test)]
mod fuzz;

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

pub use tollway_core::lanes::{Candidates, Pooled, Proposal};
use tollway_core::lanes::{Config, Dissemination, limits::BATCH_RUSH};
use tollway_core::mempool::Load;
use tollway_protocol::{Batch, Block, ChainSpec, Hash, Height, encode};

pub use self::fetch::{Fetcher, Urgency};
use crate::{
    Host, Watch,
    executor::Executor,
    leaders::Leaders,
    limits,
    metrics::Metrics,
    p2p::{Channel, PeerId, Peers, To},
    store::Store,
};

#[derive(Clone)]
pub struct Lanes {
    host: Host,
    spec: Arc<ChainSpec>,
    peers: Peers,
    store: Store,
    executor: Executor,
    metrics: Metrics,
    /// The view that consensus is in.
    view: Watch<u64>,
    /// Shared with the driver, so that a proposal or a vote never queues behind peers' messages.
    machine: Watch<Dissemination>,
}

impl Lanes {
    pub fn start(
        host: Host,
        spec: Arc<ChainSpec>,
        peers: Peers,
        store: Store,
        executor: Executor,
        metrics: Metrics,
    ) -> Self {
        let leaders = Leaders::new(&spec);
        let config = Config {
            rules: *spec.rules(),
            me: peers.me(),
            leaders: (0..spec.validators().len() as u64).map(|view| leaders.of(view)).collect(),
            quorum: spec.quorum(),
            lanes: peers.directory().keys().len(),
            checks_max: host.parallelism(),
        };
        let (machine, view) =
            (Watch::new(Dissemination::new(config, host.clock())), Watch::default());
        let lanes = Self { host, spec, peers, store, executor, metrics, view, machine };
        lanes.host.spawn("lanes", driver::run(lanes.clone(), lanes.executor.chain.subscribe()));
        lanes
    }

    /// Sends every node a batch whose signatures this one has checked. The caller keeps within
    /// [`Load::window_free`], or the others may drop it.
    pub fn send(&self, batch: Arc<Batch>) {
        self.peers.send(To::All, Channel::Batches, batch.bytes().clone());
        self.store.stage(&batch);
        self.update(|machine, now| machine.on_own_batch(batch, now));
    }

    pub fn load(&self) -> Load {
        let (me, budget) = (self.peers.me(), self.executor.capacity().into());
        self.read(|machine, now| {
            let (pool, own) = (machine.pool(), machine.pool().waiting_in(me));
            Load {
                budget,
                own,
                others: pool.waiting() - own,
                window: pool.limits().window,
                window_free: pool.room_in(me),
                batching_delay: machine.batching_delay(BATCH_RUSH, now),
            }
        })
    }

    /// The time until the next block is due, by this node's clock.
    pub fn next_block_in(&self) -> Duration {
        self.read(Dissemination::next_block_in)
    }

    pub fn view(&self) -> Watch<u64> {
        self.view.clone()
    }

    /// Notes that consensus has reached `view`.
    pub fn enter(&self, view: u64) {
        if view > self.view.get() {
            self.view.update(|current| *current = view.max(*current));
        }
    }

    /// The batches for the block of `view`, leaving out those in its ancestors. The block is at
    /// most the size that a quorum can execute, halved `halvings` times.
    pub async fn candidates(&self, view: u64, parent: Hash, halvings: u32) -> Candidates {
        // Committed ancestors count too, since the pool may not have heard of the last commit yet.
        let chain = self.executor.chain.snapshot();
        let entries = chain.ancestry(parent).flat_map(|it| &it.valid.block.compact().entries);
        let named = entries.filter(|it| it.transfers() > 0).map(|it| it.batch).collect();

        let others = self.peers.validators().filter(|&peer| peer != self.peers.me());
        let awake: Vec<_> = others.filter(|&peer| !self.peers.is_silent(peer)).collect();
        let hear = |others| self.machine.until(move |machine| machine.reporters(view) >= others);
        let reports = async {
            hear(self.spec.quorum() - 1).await;
            // The first quorum to report may take in f liars, who say that they hold nothing.
            if !self.read(Dissemination::is_fully_reported) {
                hear(awake.len()).await;
            }
        };
        self.host.timeout(limits::REPORT_WAIT, reports).await;

        let own_budget = self.executor.budget();
        self.machine.read(|machine| {
            let room = machine.budget(view, &awake, own_budget).unbounded_shr(halvings);
            machine.candidates(room.into(), &named)
        })
    }

    /// Keeps a batch out of this node's blocks.
    pub fn reject(&self, digest: Hash) {
        self.machine.update(|machine| machine.reject(digest));
    }

    /// Sends out a block that this node proposes.
    pub fn announce(&self, block: &Block) {
        self.peers.send(To::All, Channel::Proposals, encode(&Proposal::from(block.compact())));
    }

    /// For each of a block's batches, its [`Pooled::checked_below`].
    pub fn checked_below(&self, block: &Block) -> Vec<u32> {
        self.machine.read(|machine| {
            let pooled = block.batches().iter().map(|batch| machine.pool().get(batch.digest()));
            pooled.map(|pooled| pooled.map_or(0, |pooled| pooled.checked_below)).collect()
        })
    }

    /// How far a validator said it had executed, when this node last led.
    pub fn executed_by(&self, peer: PeerId) -> Option<Height> {
        self.machine.read(|machine| machine.executed_by(peer))
    }

    fn read<R>(&self, look: impl FnOnce(&Dissemination, SystemTime) -> R) -> R {
        self.machine.read(|machine| look(machine, self.host.clock()))
    }

    /// The clock is read under the lock, so that the machine never sees it go back.
    fn update<R>(&self, change: impl FnOnce(&mut Dissemination, SystemTime) -> R) -> R {
        self.machine.update(|machine| change(machine, self.host.clock()))
    }
}
