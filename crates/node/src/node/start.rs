//! Starts a node's parts, and connects them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tollway_core::{
    chain::Chain,
    history::Seating,
    sync::{CatchUp, Choice, Signed},
};
use tollway_ledger::{GenesisKeys, LiveIds};
use tollway_protocol::{ChainSpec, Height, ValidatorSecret};

use super::{Node, ordered_height};
use crate::{
    Host, Leaders, Runtime, Watch,
    chain::ChainHandle,
    consensus::{Consensus, Deriver, ENGINE_START, Oversight, Proposer, Standing, Voter},
    disk,
    epochs::{self, Epochs, files::Files},
    executor::Executor,
    history::{self, Reader, Shelves},
    lanes::{Fetcher, Lanes},
    limits,
    metrics::Metrics,
    misbehaviour::Recorder,
    p2p::{Link, Peers},
    store::Store,
    sync::{
        Backfill, BlockSource, Committer, Conflicts, Finalizations, Freshness, Joiner, Journal,
        Proofs, Resumer, Retention, Server, Snapshots, Surveys, Syncer, Upkeep, Witness,
        stop_if_abandoned,
    },
};

pub struct Setup {
    /// The node adds epochs to it, so no other node may share it.
    pub spec: Arc<ChainSpec>,
    pub secret: ValidatorSecret,
    /// The first accounts' keys, which have been compared with genesis.
    pub genesis_keys: GenesisKeys,
    /// Their balances, 8 bytes each, little-endian.
    pub genesis_balances: Bytes,
    /// How long whole blocks are kept. `None` keeps them all.
    pub retention: Option<Duration>,
    /// Where a validator keeps its shares. A node without them deletes blocks by their age alone, so only a
    /// test leaves a validator without, to have peers that lack old blocks.
    pub shares: Option<Box<dyn disk::Disk>>,
    /// The most blocks in a segment. Only a test changes it, and then for every validator.
    pub segment_heights: u64,
    /// Missing blocks below this height are no gap, whatever the retention.
    pub first_height: Height,
    /// How many bytes to try to free before anything is written, if the disk is nearly full.
    pub room_wanted_bytes: Box<dyn Fn() -> u64 + Send + Sync>,
    /// The fewest blocks between two snapshots. Nodes that agree on it can share a download.
    pub snapshot_interval: u64,
    /// Whether a validator may begin from genesis without [`Node::consent_to_begin`].
    pub may_begin: bool,
    /// The latest vote that this validator has sent. It starts as what was noted outside `data`, and the
    /// node raises it with each vote, once the journal has that.
    pub last_vote: Watch<Option<Signed>>,
    /// The chain that the operators chose, if two have ever met.
    pub choice: Option<Choice>,
}

/// Starts a node on whatever its storage holds. It catches up, and then votes, by itself.
///
/// # Panics
/// If the link's directory does not list the node.
pub async fn start(context: impl Runtime, host: Host, link: Link, mut setup: Setup) -> Node {
    let spec = setup.spec.clone();
    let epoch_files = Files(disk::partition(context.child("epochs"), epochs::files::PARTITION));
    let saved_changes = match epoch_files.load(&spec).await {
        Ok(changes) => changes,
        Err(error) => disk::stop(&host, "read data/epochs", error).await,
    };
    let identity = setup.secret.identity.clone();
    let me = link.directory.peer_with_identity(&identity.public()).expect("a node lists itself");
    let peers = Peers::start(host.clone(), link, me, &spec);
    let metrics = Metrics::new(&host);

    let log =
        Store::load(context.child("store"), host.clone(), spec.clone(), setup.retention).await;
    let keys = setup.genesis_keys.clone();
    let snapshots =
        Snapshots::open(context.child("snapshots"), host.clone(), spec.clone(), keys).await;
    let seating = Seating::of(&spec, peers.epoch(), setup.segment_heights);
    let shelves =
        Shelves::open(&host, &spec, setup.shares.take(), seating, identity.public()).await;
    let retention = Retention::new(log.store.clone(), Some(shelves.clone()), &setup);
    if (setup.room_wanted_bytes)() > 0 {
        retention.prune(&snapshots).await;
    }
    let store = log.start().await;
    if let Some(choice) = setup.choice {
        let folder = |name| disk::partition(context.child("choice"), name);
        stop_if_abandoned(choice, &host, &spec, &store, &snapshots, folder).await;
    }
    let mut journal = Journal::inspect(context.child("inspect"), &host, &spec, me).await;
    let lost_vote =
        journal.compare_with(setup.last_vote.get()).filter(|_| !journal.is_unreadable());

    let live_ids = Arc::new(LiveIds::default());
    let chain = Chain::new(spec.clone(), live_ids.clone());
    let chain = ChainHandle::start(host.clone(), metrics.clone(), chain);
    let executor = Executor::start(host.clone(), metrics.clone(), chain.clone(), peers.clone());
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
        proof.decode_finalization(&spec).iter().for_each(|it| finalized.learn(it));
    }
    let signer = spec.epoch_at(ENGINE_START).vote_signer(&setup.secret);
    let deriver = Deriver::start(
        host.clone(),
        spec.clone(),
        chain.clone(),
        lanes.clone(),
        peers.clone(),
        metrics.clone(),
    );
    let epochs = Epochs::new(
        host.clone(),
        peers.clone(),
        chain.clone(),
        deriver.clone(),
        epoch_files,
        saved_changes,
    );
    let history = Reader::new(&host, &spec, &peers, &store, &conflicts.lineage, shelves);
    history::start(&history, &fetcher, &chain, &setup);
    let node = Node {
        epochs: epochs.clone(),
        host: host.clone(),
        spec: spec.clone(),
        identity,
        validator: peers.index_of(me).filter(|_| signer.is_some()).map(|index| index.0),
        store: store.clone(),
        old_blocks: Arc::new(history.clone()),
        retention,
        history: history.clone(),
        live_ids: live_ids.clone(),
        tip: chain.tip.clone(),
        stages: metrics.stages.clone(),
        chain: chain.clone(),
        peers: peers.clone(),
        lanes: lanes.clone(),
        executor: executor.clone(),
        forwards_all: Watch::default(),
        earlier_view: Watch::default(),
        leaders: Leaders::new(&spec),
        oversight: Oversight::default(),
        standing: Standing::new(host.clone(), chain.clone(), freshness.clone(), store.disk_waits()),
        freshness: freshness.clone(),
        surveys: surveys.clone(),
        finalized: finalized.clone(),
        witness: witness.clone(),
        lost_vote,
        objection_to_begin: Watch::default(),
        may_begin: Watch::new(setup.may_begin),
        join: Watch::default(),
        is_behind: Watch::default(),
    };
    let voter = Voter {
        saving: Watch::default(),
        unclaimed: Watch::default(),
        host: host.clone(),
        spec: spec.clone(),
        chain: chain.clone(),
        lanes,
        deriver: deriver.clone(),
        epochs: epochs.clone(),
        fetcher: fetcher.clone(),
        store: store.clone(),
        finalized: finalized.clone(),
        standing: node.standing.clone(),
        metrics: metrics.clone(),
    };
    let source = BlockSource { host: host.clone(), spec, peers, store, fetcher, chain, conflicts };

    let interval = setup.snapshot_interval.max(1);
    let burn = Duration::from_micros(node.epoch().rules().burn_us);
    let syncer = Syncer {
        source: source.clone(),
        snapshots: snapshots.clone(),
        finalized: finalized.clone(),
        committer: Committer::new(
            source.clone(),
            epochs.clone(),
            live_ids,
            node.standing.disk_waits.clone(),
            setup.first_height,
        ),
        catch_up: CatchUp::new(interval, burn / host.parallelism().max(1) as u32),
        genesis_keys: setup.genesis_keys,
        genesis_balances: setup.genesis_balances,
        is_behind: node.is_behind.clone(),
        metrics: metrics.clone(),
        view: 0,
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
        resumer: resumer.clone(),
        deriver,
        surveys,
        epochs: epochs.clone(),
        history: history.clone(),
        write_sets: executor.write_sets.clone(),
    };
    let retention = node.retention.clone();
    let upkeep = Upkeep { source: source.clone(), snapshots, retention: retention.clone() };
    host.spawn("serve", server.run(witness.clone(), freshness.clone()));
    host.spawn("freshness", freshness.clone().run(node.chain.clone()));
    host.spawn("epochs", epochs.run(finalized.clone()));
    host.spawn("sync", syncer.run(node.join.clone()));
    host.spawn("upkeep", upkeep.snapshot_and_prune(interval));
    host.spawn("backfill", Backfill { source: source.clone(), retention, history }.run());
    let lineage = source.conflicts.lineage.clone();
    let BlockSource { spec, peers, store, chain, .. } = source.clone();
    host.spawn("proofs", Proofs { host: host.clone(), spec, peers, store }.run(chain));

    let consensus = Consensus {
        proposer: Proposer {
            voter: voter.clone(),
            executor,
            oversight: node.oversight.clone(),
            me: node.peers.index_of(me),
        },
        voter,
        peers: node.peers.clone(),
        freshness: freshness.clone(),
        witness: witness.clone(),
        last_vote: setup.last_vote,
        recorder,
        oversight: node.oversight.clone(),
    };
    let engine = context.child("engine");
    let start_engine = signer.map(|signer| {
        move |floor, guard, certificates| {
            consensus.start_engine(engine, signer, floor, guard, certificates)
        }
    });
    let (may_begin, stage) = (node.may_begin.clone(), node.join.clone());
    let earlier_view = node.earlier_view.clone();
    let joiner = Joiner {
        source,
        finalized,
        freshness,
        witness,
        resumer,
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
