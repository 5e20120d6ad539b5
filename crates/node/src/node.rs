//! Starts a node's parts, and gives its gateway one handle on them all.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use tokio::sync::mpsc;
use tollway_core::{
    chain::{Chain, SyncStatus, Tip, Update},
    leaders::{Ending, Term},
    sync::{CatchUp, Choice, Join},
    voter::Hindrance,
};
use tollway_ledger::{DamagedKey, GenesisKeys, LiveIds, State};
use tollway_protocol::{
    ChainSpec, Hash, Header, Height, Nonce, SecretKey, Survey, ValidatorSecret, api,
};

use crate::{
    Debut, Host, Leaders, Runtime, Watch,
    chain::ChainHandle,
    consensus::{Consensus, Deriver, Oversight, Proposer, Standing, Voter},
    disk,
    executor::Executor,
    lanes::{Fetcher, Lanes},
    limits,
    metrics::{Metrics, Stages},
    misbehaviour::Recorder,
    p2p::{Link, Peers},
    store::Store,
    sync::{
        BlockSource, Conflicts, Debuts, Finalizations, Freshness, FullDisk, Joiner, Journal,
        Position, Proofs, Resumer, Retention, Server, Snapshots, Surveys, Syncer, Upkeep, Witness,
        stop_if_abandoned,
    },
};

pub struct Setup {
    pub spec: Arc<ChainSpec>,
    pub secret: ValidatorSecret,
    /// The first accounts' keys, which have been compared with genesis.
    pub genesis_keys: GenesisKeys,
    /// Their balances, 8 bytes each, little-endian.
    pub genesis_balances: Bytes,
    /// How long blocks are kept. `None` keeps them all.
    pub retention: Option<Duration>,
    /// Missing blocks below this height are not fetched, whatever the retention.
    pub first_height: Height,
    /// How many bytes to try to free before anything is written, if the disk is nearly full.
    pub room_wanted_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    /// The fewest blocks between two snapshots. Nodes that agree on it can share a download.
    pub snapshot_interval: u64,
    /// Whether a validator may begin from genesis without [`Node::consent_to_begin`].
    pub may_begin: bool,
    /// The chain that the operators chose, if two have ever met.
    pub choice: Option<Choice>,
}

#[derive(Clone)]
pub struct Node {
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    pub identity: SecretKey,
    /// This node's number in genesis, unless it is a follower.
    pub validator: Option<u16>,
    pub store: Store,
    pub(crate) retention: Retention,
    pub live_ids: Arc<LiveIds>,
    /// `None` while the node is recovering or diverged.
    pub tip: Watch<Option<Arc<Tip>>>,
    pub stages: Stages,
    chain: ChainHandle,
    pub(crate) peers: Peers,
    pub lanes: Lanes,
    /// Whether the gateway leaves its own lane alone, and forwards every transfer as a follower's does.
    pub forwards_all: Watch<bool>,
    /// On a validator: no block that it saw committed before this start is of a later view.
    pub(crate) earlier_view: Watch<Option<u64>>,
    leaders: Leaders,
    oversight: Oversight,
    standing: Standing,
    freshness: Freshness,
    surveys: Surveys,
    finalized: Finalizations,
    witness: Witness,
    may_begin: Watch<bool>,
    join: Watch<Join>,
    is_behind: Watch<bool>,
}

/// Starts a node on whatever its storage holds. It catches up, and then votes, by itself.
///
/// # Panics
/// If the link's directory does not list the node.
pub async fn start(context: impl Runtime, host: Host, link: Link, setup: Setup) -> Node {
    let spec = setup.spec.clone();
    let identity = setup.secret.identity.clone();
    let me = link.directory.peer_with_identity(&identity.public()).expect("a node lists itself");
    let peers = Peers::start(host.clone(), link, me, &spec);
    let metrics = Metrics::new(&host);

    let log =
        Store::load(context.child("store"), host.clone(), spec.clone(), setup.retention).await;
    let keys = setup.genesis_keys.clone();
    let snapshots =
        Snapshots::open(context.child("snapshots"), host.clone(), spec.clone(), keys).await;
    let retention = Retention::new(log.store.clone(), &setup);
    let room_wanted_bytes = &*setup.room_wanted_bytes;
    if room_wanted_bytes() > 0 {
        let (store, snapshots, retention) = (&log.store, &snapshots, &retention);
        let disk = FullDisk {
            host: &host,
            spec: &spec,
            peers: &peers,
            store,
            snapshots,
            retention,
            room_wanted_bytes,
        };
        let folder = |name| disk::partition(context.child("full_disk"), name);
        disk.make_room(folder).await;
    }
    let store = log.start().await;
    if let Some(choice) = setup.choice {
        let folder = |name| disk::partition(context.child("choice"), name);
        stop_if_abandoned(choice, &host, &spec, &store, &snapshots, folder).await;
    }
    let journal = Journal::inspect(context.child("inspect"), &host, &spec, me).await;
    let folder = disk::partition(context.child("debuts"), Debut::PARTITION);
    let debuts = Debuts::open(&host, &spec, &peers, folder).await;
    if journal.is_marked_unused() {
        debuts.make_own(&identity).await;
    }

    let live_ids = Arc::new(LiveIds::default());
    let chain = Chain::new(*spec.rules(), live_ids.clone());
    let chain = ChainHandle::start(host.clone(), metrics.clone(), chain);
    let executor = Executor::start(host.clone(), metrics.clone(), chain.clone());
    let recorder =
        Recorder::start(context.child("misbehaviour"), host.clone(), spec.clone(), metrics.clone());
    let lanes = Lanes::start(
        host.clone(),
        spec.clone(),
        peers.clone(),
        store.clone(),
        executor.clone(),
        metrics.clone(),
        recorder.clone(),
    );
    let fetcher = Fetcher::new(&lanes);
    let folder = |name| disk::partition(context.child("conflicts"), name);
    let conflicts =
        Conflicts::start(folder, &host, &spec, &peers, &store, &chain, setup.choice).await;
    conflicts.disown_foreign(&snapshots).await;
    let latest = conflicts.finalized.clone();
    let finalized = Finalizations { latest, lanes: lanes.clone(), conflicts: conflicts.clone() };
    let committed = {
        let (chain, store, conflicts) = (chain.clone(), store.clone(), conflicts.clone());
        move || (!conflicts.is_halted()).then(|| ordered_height(&chain.snapshot(), &store))
    };
    let freshness = Freshness::new(host.clone(), peers.clone(), spec.clone(), committed);
    let surveys = Surveys {
        host: host.clone(),
        peers: peers.clone(),
        spec: spec.clone(),
        identity: identity.clone(),
        freshness: freshness.clone(),
        waiting: Watch::default(),
    };
    let witness = Witness::new(spec.clone(), &journal);
    // What the disk proves has to be known before this node reports on votes, or asks others to.
    let proofs = [conflicts.own_finality(Height(u64::MAX)).await, snapshots.newest_finality()];
    for proof in proofs.iter().flatten().filter(|proof| proof.verify(&spec).is_ok()) {
        witness.saw(&proof.finalization);
        spec.decode_finalization(&proof.finalization).iter().for_each(|it| finalized.learn(it));
    }
    let signer = spec.vote_signer(&setup.secret);
    let node = Node {
        host: host.clone(),
        spec: spec.clone(),
        identity,
        validator: signer.is_some().then_some(me.0),
        store: store.clone(),
        retention,
        live_ids: live_ids.clone(),
        tip: chain.tip.clone(),
        stages: metrics.stages.clone(),
        chain: chain.clone(),
        peers: peers.clone(),
        lanes: lanes.clone(),
        forwards_all: Watch::default(),
        earlier_view: Watch::default(),
        leaders: Leaders::new(&spec),
        oversight: Oversight::default(),
        standing: Standing::new(host.clone(), chain.clone(), freshness.clone(), store.disk_waits()),
        freshness: freshness.clone(),
        surveys: surveys.clone(),
        finalized: finalized.clone(),
        witness: witness.clone(),
        may_begin: Watch::new(setup.may_begin),
        join: Watch::default(),
        is_behind: Watch::default(),
    };
    let deriver = Deriver::start(
        host.clone(),
        spec.clone(),
        chain.clone(),
        lanes.clone(),
        peers.clone(),
        metrics.clone(),
    );
    let voter = Voter {
        host: host.clone(),
        spec: spec.clone(),
        chain: chain.clone(),
        lanes,
        deriver: deriver.clone(),
        fetcher: fetcher.clone(),
        store: store.clone(),
        finalized: finalized.clone(),
        standing: node.standing.clone(),
        metrics: metrics.clone(),
    };
    let source = BlockSource { host: host.clone(), spec, peers, store, fetcher, chain, conflicts };

    let interval = setup.snapshot_interval.max(1);
    let syncer = Syncer {
        source: source.clone(),
        snapshots: snapshots.clone(),
        finalized: finalized.clone(),
        live_ids,
        catch_up: CatchUp::new(interval),
        genesis_keys: setup.genesis_keys,
        genesis_balances: setup.genesis_balances,
        is_behind: node.is_behind.clone(),
        round_trip: Watch::default(),
        metrics: metrics.clone(),
        disk_waits: node.standing.disk_waits.clone(),
        position: Position::default(),
        fetch: None,
    };
    let resumer = Resumer {
        source: source.clone(),
        finalized: finalized.clone(),
        witness: witness.clone(),
        signer: signer.clone(),
        vote: Watch::default(),
    };
    let server = Server {
        source: source.clone(),
        snapshots: snapshots.clone(),
        retention: node.retention.clone(),
        resumer: resumer.clone(),
        deriver,
        surveys,
        debuts: debuts.clone(),
    };
    let (retention, refill) = (node.retention.clone(), Watch::default());
    let upkeep = Upkeep { source: source.clone(), snapshots, retention, refill };
    host.spawn("serve", server.run(witness.clone(), freshness.clone()));
    host.spawn("freshness", freshness.clone().run(node.chain.clone()));
    host.spawn("sync", syncer.run(node.join.clone()));
    host.spawn("upkeep", upkeep.clone().snapshot_and_prune(interval));
    host.spawn("backfill", upkeep.clone().backfill());
    let lineage = source.conflicts.lineage.clone();
    let BlockSource { spec, peers, store, chain, .. } = source.clone();
    host.spawn("proofs", Proofs { host: host.clone(), spec, peers, store }.run(chain));

    let consensus = Consensus {
        proposer: Proposer {
            voter: voter.clone(),
            executor,
            oversight: node.oversight.clone(),
            me,
        },
        voter,
        peers: node.peers.clone(),
        freshness: freshness.clone(),
        witness: witness.clone(),
        recorder,
        oversight: node.oversight.clone(),
    };
    let engine = context.child("engine");
    let start_engine = signer.map(|signer| {
        move |floor, certificates| consensus.start_engine(engine, signer, floor, certificates)
    });
    let (may_begin, stage) = (node.may_begin.clone(), node.join.clone());
    let earlier_view = node.earlier_view.clone();
    let joiner = Joiner {
        source,
        finalized,
        freshness,
        witness,
        debuts,
        resumer,
        upkeep,
        may_begin,
        stage,
        is_behind: node.is_behind.clone(),
        earlier_view,
    };
    host.spawn("join", joiner.run(context, journal, start_engine));
    host.spawn("show_voting", node.clone().show_voting(metrics));
    if node.validator.is_none() {
        // A follower is where backups are restored, and it would serve them as soon as this returns.
        host.timeout(limits::INFORMED_WAIT, lineage.until_one_chain()).await;
    }
    node
}

/// The highest committed block that a node has, in memory or on disk.
fn ordered_height(chain: &Chain, store: &Store) -> Height {
    let ordered = chain.ordered().map(|header| header.height);
    ordered.max(store.history().map(|kept| *kept.end())).unwrap_or_default()
}

impl Node {
    /// The commit stream, starting with the present tip. Its reader must keep up with it.
    pub fn updates(&self) -> mpsc::Receiver<Update> {
        self.chain.subscribe()
    }

    /// The tree of recent blocks as it is now, those that are not committed included.
    pub fn blocks(&self) -> Arc<Chain> {
        self.chain.snapshot()
    }

    pub(crate) fn chain(&self) -> ChainHandle {
        self.chain.clone()
    }

    /// An answer from this height or later is fresh for a read that began before the call.
    pub async fn fresh_height(&self) -> Option<Height> {
        self.freshness.height().await.filter(|_| !self.is_halted())
    }

    /// No block above this had a certificate before the call. It takes a round trip to a quorum.
    pub async fn certified_bound(&self) -> Option<Height> {
        self.freshness.bound().await.filter(|_| !self.is_halted())
    }

    /// The same bound with the quorum's signatures, for the client that drew `nonce`.
    pub async fn survey(&self, nonce: Nonce) -> Option<Survey> {
        self.surveys.survey(nonce).await.filter(|_| !self.is_halted())
    }

    /// How far a quorum had lately committed, at once. `None` if the node is out of touch with one.
    pub fn quorum_height(&self) -> Option<Height> {
        self.freshness.quorum_height().filter(|_| !self.is_halted())
    }

    /// How many validators have lately answered this node that their votes count, itself included.
    pub fn validators_voting(&self) -> usize {
        self.freshness.voters()
    }

    /// Whether the node has met a conflicting chain. If so it only serves the blocks that it has.
    pub fn is_halted(&self) -> bool {
        self.finalized.conflicts.is_halted()
    }

    /// Whether this is a validator that knows of no block, and has no consent to make the first.
    pub fn waits_to_begin(&self) -> bool {
        self.validator.is_some() && !self.may_begin.get() && !self.knows_a_block()
    }

    /// Whether the node has seen proof that some block is committed, or its operator has chosen one.
    pub fn knows_a_block(&self) -> bool {
        self.finalized.view() > 0 || self.finalized.conflicts.choice.is_some()
    }

    /// Whether the operator has chosen a chain, and no block is known to follow the chosen one.
    fn waits_for_choice(&self) -> bool {
        self.finalized.conflicts.choice.is_some_and(|choice| self.finalized.view() < choice.view())
    }

    /// Lets the validator begin from genesis, unless some node proves that the chain has begun.
    pub fn consent_to_begin(&self) {
        self.may_begin.set(true);
    }

    /// The header of this node's chain at `height`. If that is in a gap, it waits for peers to supply it.
    pub(crate) async fn committed_header(&self, height: Height) -> Option<Header> {
        let lineage = &self.finalized.conflicts.lineage;
        if lineage.header(height).await.is_none() {
            lineage.until_refilled().await;
        }
        lineage.header(height).await
    }

    /// Waits until this node's tree holds a block whose hash `is_wanted`, committed or not.
    pub async fn find_header(&self, is_wanted: impl Fn(Hash) -> bool) -> Header {
        let find = |chain: &Chain| {
            let mut blocks = chain.entries().map(|entry| &entry.valid.block);
            Some(blocks.find(|block| is_wanted(block.hash()))?.header().clone())
        };
        self.chain.find(find).await
    }

    /// Stops the node voting and answering until it has rebuilt its state.
    pub fn report_damage(&self, evidence: impl ToString) {
        self.chain.report_damage(evidence);
    }

    pub fn report_damaged_key(&self, damage: DamagedKey) {
        self.chain.report_damaged_key(damage);
    }

    /// When the oldest work that the leader owes became owed, by the clock that never jumps.
    pub fn owed_since(&self) -> SystemTime {
        let since = self.lanes.read(|lanes, _| lanes.owed().since);
        self.oversight.report.get().beat_at.map_or(since, |beat_at| beat_at.min(since))
    }

    /// When the leader's first cut was due, by the same clock.
    pub fn leads_from(&self) -> Option<SystemTime> {
        self.oversight.report.read(|report| report.leads_from)
    }

    /// `pending` is left at 0: only the gateway knows it.
    pub fn status(&self) -> api::Status {
        let Self { chain, peers, lanes, .. } = self;
        let chain = chain.snapshot();
        let (executed, settled) = (chain.executed().map(State::height), chain.settled_height());
        let (history, load) = (self.store.history(), lanes.read(|machine, now| machine.load(now)));
        let ordered = ordered_height(&chain, &self.store);
        let voting = self.is_voting(&chain, ordered);
        let activity = match chain.status().clone() {
            _ if self.is_halted() => "halted".into(),
            _ if self.waits_for_choice() => "waiting for a quorum to sign the same `choice`".into(),
            _ if self.waits_to_begin() => {
                "waiting for `tollway begin`, or to hear of a block".into()
            }
            SyncStatus::Recovering(_) if self.lacks_witnesses() => {
                "waiting for validators that remember the views in which it may have voted".into()
            }
            SyncStatus::Recovering(activity) => activity,
            SyncStatus::Diverged(_) => "diverged".into(),
            SyncStatus::Current if self.join.get() == Join::Refilling => {
                format!("fetching the {} old blocks that it lacks", self.retention.missing_blocks())
            }
            SyncStatus::Current if voting => "voting".into(),
            SyncStatus::Current if self.validator.is_none() => "following".into(),
            SyncStatus::Current if self.join.get() == Join::Voting => self.why_not_voting(),
            SyncStatus::Current => "waiting out the views in which it may have voted".into(),
        };
        let now = self.host.now();
        let describe = |peer| {
            let heard = if peer == peers.me() { now } else { peers.last_heard(peer) };
            api::Peer {
                validator: peer.0,
                silent_ms: (heard.0 > 0).then(|| now.since(heard).as_millis() as u64),
                executed_height: executed
                    .filter(|_| peer == peers.me())
                    .or(lanes.read(|machine, _| machine.executed_by(peer))),
            }
        };
        let gaps = self.retention.gaps().into_iter().take(limits::KEPT_RUNS_MAX);
        let (view, report) = (lanes.view().get(), self.oversight.report.get());
        let describe_ending = |ending: &Ending| api::Eviction {
            term: ending.term.0,
            leader: self.leaders.of_term(ending.term).0,
            time_ms: now.minus(self.host.since(ending.at)),
            reason: ending.cause.to_string(),
        };
        api::Status {
            network: self.spec.id(),
            validator: self.validator,
            ordered_height: ordered,
            executed_height: executed.unwrap_or_default(),
            settled_height: settled.unwrap_or_default(),
            earliest_height: history.map(|kept| *kept.start()),
            gaps: gaps.map(Into::into).collect(),
            voting,
            activity,
            conflicting_chain: self.is_halted(),
            time_ms: now,
            pending: 0,
            lane_open: false,
            backlog: load.own + load.others,
            budget: load.budget,
            term: Term::of(view).0,
            leaders: self.leaders.from(view).take(3).map(|leader| leader.0).collect(),
            leader_bound_ms: report.bound.map(|bound| bound.as_millis() as u64),
            evictions: report.endings.iter().map(describe_ending).collect(),
            peers: peers.validators().map(describe).collect(),
        }
    }

    /// Whether a validator that has lost votes has every block that it knows of, and so is kept from
    /// being current only by the fence.
    fn lacks_witnesses(&self) -> bool {
        let (view, witness) = (self.finalized.view(), &self.witness);
        let reached = self.chain.snapshot().ordered_view();
        self.validator.is_some() && witness.has_lost_votes() && view > 0 && reached >= Some(view)
    }

    /// For a validator that is current, and whose engine runs.
    fn why_not_voting(&self) -> String {
        match self.standing.hindrance() {
            Some(Hindrance::DiskHangs(waited)) => {
                format!("waiting for its disk: a write has taken {} s so far", waited.as_secs())
            }
            Some(Hindrance::ClockBehind(behind)) => {
                let seconds = behind.as_secs();
                format!("waiting for its clock: the last block is dated {seconds} s ahead")
            }
            _ if self.standing.is_cut_off() => "out of touch with a quorum".into(),
            _ => "behind".into(),
        }
    }

    /// Whether it could vote for a block proposed now, give or take one still executing. `ordered` counts
    /// a commit that is in the store and not yet in `chain`.
    fn is_voting(&self, chain: &Chain, ordered: Height) -> bool {
        let executed = chain.executed().map(State::height).unwrap_or_default();
        self.join.get() == Join::Voting
            && !self.is_halted()
            && !self.is_behind.get()
            && chain.is_current()
            && ordered.above(executed) <= self.spec.rules().k.max(1)
            && self.standing.hindrance().is_none()
            && !self.standing.is_cut_off()
    }

    async fn show_voting(self, metrics: Metrics) {
        loop {
            let chain = self.chain.snapshot();
            let is_voting = self.is_voting(&chain, ordered_height(&chain, &self.store));
            drop(chain);
            self.freshness.is_voting.set(is_voting);
            let is_left_behind = self.standing.hindrance() == Some(Hindrance::LeftBehind);
            self.freshness.is_unfit.set(!is_voting && !is_left_behind);
            metrics.voting.set(is_voting.into());
            let clock_behind = self.standing.clock_behind().unwrap_or_default();
            metrics.clock_behind_ms.set(clock_behind.as_millis() as i64);
            metrics.leader.set(self.leaders.of(self.lanes.view().get()).0.into());
            metrics.in_touch.set(self.quorum_height().is_some().into());
            self.host.sleep(self.spec.rules().block_interval()).await;
        }
    }
}
