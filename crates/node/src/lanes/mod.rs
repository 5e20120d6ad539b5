//! Gets every transfer to every node before the block that orders it is proposed.
//!
//! Each gateway has a lane: it sends its batches to all, who check them
//! (`intake`), keep them (`pool`) and tell the next leader so (`holdings`). A proposal then only
//! has to name them (`proposals`), and a node that lacks one asks for it (`fetch`). A batch that
//! is not worth naming is set aside (`sweep`).

mod arrivals;
mod fetch;
#[cfg(test)]
mod fuzz;
mod holdings;
mod intake;
mod pool;
mod proposals;
mod sweep;

use std::{ops::Deref, sync::Arc, time::Duration};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tollway_core::chain::{Commit, Update};
pub use tollway_core::lanes::{Candidates, Pooled};
use tollway_core::mempool::Load;
use tollway_protocol::{Batch, Block, ChainSpec, Hash, Height, Timestamp, encode};

use self::{arrivals::Arrivals, holdings::Reports, pool::Pool, proposals::Proposals};
pub use self::{
    fetch::Need,
    holdings::{Holdings, half_name},
    pool::LaneLimits,
    proposals::Proposal,
};
use crate::{
    Host, Watch,
    chain::ChainHandle,
    executor::Executor,
    leaders::Leaders,
    limits,
    metrics::Metrics,
    p2p::{Channel, PeerId, Peers, To},
    store::Store,
};

#[derive(Clone)]
pub struct Lanes(Arc<Shared>);

pub struct Shared {
    host: Host,
    network: Arc<ChainSpec>,
    peers: Peers,
    leaders: Leaders,
    lane_limits: LaneLimits,
    store: Store,
    chain: ChainHandle,
    executor: Executor,
    metrics: Metrics,
    /// The view that ordering is in.
    view: Watch<u64>,
    arrivals: Watch<Arrivals>,
    pool: Watch<Pool>,
    proposals: Watch<Proposals>,
    reports: Watch<Reports>,
    /// Gateways caught sending what no honest one would, and until when each is ignored.
    forgers: Mutex<HashMap<PeerId, Timestamp>>,
}

impl Deref for Lanes {
    type Target = Shared;

    fn deref(&self) -> &Shared {
        &self.0
    }
}

impl Lanes {
    pub fn start(
        host: Host,
        network: Arc<ChainSpec>,
        peers: Peers,
        store: Store,
        executor: Executor,
        metrics: Metrics,
    ) -> Self {
        let lane_limits = LaneLimits::new(network.validators().len());
        let lanes = Self(Arc::new(Shared {
            lane_limits,
            leaders: Leaders::new(&network),
            host: host.clone(),
            network,
            peers,
            store,
            chain: executor.chain.clone(),
            executor,
            metrics,
            view: Watch::default(),
            arrivals: Watch::new(Arrivals::new(lane_limits)),
            pool: Watch::new(Pool::new(lane_limits)),
            proposals: Watch::default(),
            reports: Watch::default(),
            forgers: Mutex::default(),
        }));
        host.spawn("follow_chain", lanes.clone().follow(lanes.chain.subscribe()));
        host.spawn("sweep", lanes.clone().sweep());
        host.spawn("take_batches", lanes.clone().take_batches());
        host.spawn("check_batches", lanes.clone().check_batches());
        host.spawn("take_proposals", lanes.clone().take_proposals());
        host.spawn("take_holdings", lanes.clone().take_holdings());
        if lanes.peers.is_validator(lanes.peers.me()) {
            host.spawn("report_holdings", lanes.clone().report_holdings());
        }
        lanes
    }

    /// Spreads a batch whose signatures this node has checked.
    pub fn send(&self, batch: Arc<Batch>) {
        self.peers.send(To::All, Channel::Batches, batch.bytes().clone());
        self.store.stage(&batch);
        let pooled = Pooled { batch, checked_below: u32::MAX };
        self.pool.update(|pool| pool.insert(self.peers.me(), pooled, self.host.now()));
    }

    pub fn load(&self) -> Load {
        let (own, all) = self.pool.read(|pool| (pool.lane(self.peers.me()), pool.waiting()));
        Load {
            budget: self.executor.capacity().into(),
            own: own.waiting,
            others: all - own.waiting,
            window: self.lane_limits.window,
            window_free: self.lane_limits.window.saturating_sub(own.in_window()),
            batching_delay: self.patience(limits::CUT_HASTE),
        }
    }

    /// The view that ordering is in.
    pub fn view(&self) -> Watch<u64> {
        self.view.clone()
    }

    /// Notes that ordering has reached `view`.
    pub fn enter(&self, view: u64) {
        if view > self.view.get() {
            self.view.update(|current| *current = view.max(*current));
        }
    }

    /// The batches for the block of `view`, leaving out those in its ancestors. The block is at
    /// most the size that a quorum can execute, halved `halvings` times.
    pub async fn candidates(&self, view: u64, parent: Hash, halvings: u32) -> Candidates {
        let rules = self.network.rules();
        // Committed ancestors count too, since the pool may not have heard of the last commit yet.
        let chain = self.chain.snapshot();
        let entries = chain.ancestry(parent).flat_map(|it| &it.valid.block.compact().entries);
        let named: HashSet<Hash> =
            entries.filter(|it| it.transfers() > 0).map(|it| it.batch).collect();
        let quorum = self.network.quorum();
        let is_held = |reports: &Reports, name| reports.holders(name) + 1 >= quorum;
        let others = self.peers.validators().filter(|&peer| peer != self.peers.me());
        let awake: Vec<_> = others.filter(|&peer| !self.peers.is_silent(peer)).collect();
        let started = self.host.clock();
        let hear = async |others| {
            let heard = self.reports.until(|reports| reports.reporters(view) >= others);
            let wait = limits::HOLDINGS_WAIT.saturating_sub(self.host.since(started));
            self.host.timeout(wait, heard).await;
        };

        hear(quorum - 1).await;
        // The first quorum to report may take in f liars, who say that they hold nothing.
        let reported_by = self.host.now().minus(limits::HOLDINGS_LEAD);
        let due: Vec<_> = self.pool.read(|pool| pool.waiting_since(reported_by).collect());
        if !self.reports.read(|reports| due.iter().all(|&name| is_held(reports, name))) {
            hear(awake.len()).await;
        }

        let own = self.executor.budget();
        self.reports.read(|reports| {
            let budget = reports.budget(view, &awake, own, quorum).min(rules.block_transfers_max);
            let room = budget.unbounded_shr(halvings).into();
            let is_eligible = |name| !named.contains(&name) && is_held(reports, name);
            let (entries, lanes) =
                (rules.block_batches_max as usize, self.peers.directory().keys().len());
            self.pool.read(|pool| pool.select(room, entries, lanes, is_eligible))
        })
    }

    /// Sends out a block that this node proposes.
    pub fn announce(&self, block: &Block) {
        self.peers.send(To::All, Channel::Proposals, encode(&Proposal::from(block.compact())));
    }

    /// For each of a block's batches, its [`Pooled::checked_below`].
    pub fn checked_below(&self, block: &Block) -> Vec<u32> {
        let bound = |pool: &Pool, name| pool.get(name).map_or(0, |pooled| pooled.checked_below);
        self.pool.read(|pool| block.batches().iter().map(|b| bound(pool, b.name())).collect())
    }

    /// Keeps a batch out of this node's blocks.
    pub fn discard(&self, batch: Hash) {
        self.pool.update(|pool| pool.spoil(batch));
    }

    async fn follow(self, mut updates: mpsc::Receiver<Update>) {
        while let Some(update) = updates.recv().await {
            let Some(Commit { block, .. }) = update.commit else { continue };
            let waiting = self.pool.update(|pool| {
                pool.commit(&block);
                pool.waiting()
            });
            self.metrics.backlog.set(waiting as i64);
        }
    }

    /// Each of the batches with these names, if it waits for a block.
    pub fn pooled(&self, names: impl Iterator<Item = Hash>) -> Vec<Option<Bytes>> {
        self.pool.read(|pool| names.map(|name| Some(pool.batch(name)?.bytes().clone())).collect())
    }

    /// How far a validator said it had executed, when this node last led.
    pub fn executed_by(&self, peer: PeerId) -> Option<Height> {
        self.reports.read(|reports| reports.executed_by(peer))
    }

    /// How long to gather before sending. Only what is sent in the last moments before a block has
    /// to be quick: within `haste` of it this is one tick, and until then most of the time to spare.
    /// Once the block is due it is too late for haste, which would only get in the votes' way.
    fn patience(&self, haste: Duration) -> Duration {
        let validators = self.network.validators().len() as u32;
        let tick =
            (limits::TICK_A_VALIDATOR * validators).clamp(limits::TICK_MIN, limits::TICK_MAX);
        match self.next_block_in() {
            Duration::ZERO => {
                self.network.rules().block_interval() / limits::OVERDUE_DIVISOR + tick
            }
            left => left.saturating_sub(haste) * 2 / 3 + tick,
        }
    }

    /// The time until the next block is due, by this node's clock.
    pub fn next_block_in(&self) -> Duration {
        let interval = self.network.rules().block_interval();
        let latest = self.chain.snapshot().entries().map(|entry| entry.header().time).max();
        latest.unwrap_or_default().plus(interval).since(self.host.now()).min(interval)
    }
}
