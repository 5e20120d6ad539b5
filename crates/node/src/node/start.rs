//! Starts a node's parts, and connects them.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tollway_core::{
    chain::Chain,
    history::Seating,
    sync::{CatchUp, Choice, Signed},
};
use tollway_history::{Reader, Shelves};
use tollway_host::{Host, Runtime, Watch, disk};
use tollway_ledger::{GenesisKeys, LiveIds};
use tollway_p2p::{Link, Peers};
use tollway_protocol::{ChainSpec, Height, ValidatorSecret};
use tollway_store::Store;

use super::{Node, handovers::Handovers, seat::Seats};
use crate::{
    SavedEpochs,
    chain::ChainHandle,
    epochs::{self, Epochs, files::Files, handover::choice_after},
    executor::Executor,
    lanes::Fetcher,
    limits,
    metrics::Metrics,
    misbehaviour::Recorder,
    sync::{
        Backfill, BlockSource, Committer, Conflicts, Custody, Finalizations, FullDisk, Journal,
        Proofs, Retention, Server, Snapshots, Syncer, Upkeep, stop_if_abandoned,
        stop_if_sealed_further,
    },
};

pub struct Setup {
    /// The node adds epochs to it, so no other node may share it.
    pub spec: Arc<ChainSpec>,
    /// What was loaded into the spec.
    pub epochs: SavedEpochs,
    pub secret: ValidatorSecret,
    /// The first accounts' keys, which have been compared with genesis.
    pub genesis_keys: GenesisKeys,
    /// Their balances, 8 bytes each, little-endian.
    pub genesis_balances: Bytes,
    /// Their profiles, or nothing if genesis has none.
    pub genesis_profiles: Bytes,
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
    let identity = setup.secret.identity.clone();
    let me = link.directory.peer_with_identity(&identity.public()).expect("a node lists itself");
    let peers = Peers::start(host.clone(), setup.epochs.label.apply(link), me, &spec);
    setup.epochs.label.charge_through(&peers);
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
    let lacks_room = || (setup.room_wanted_bytes)() > 0;
    if lacks_room() && retention.first_unexpired() > Some(Height(1)) {
        shelves.all().for_each(|shelf| shelf.infer_agreed());
        let (host, peers, store, shelves) = (&host, &peers, &log.store, &shelves);
        FullDisk { host, peers, store, shelves, retention: &retention, snapshots: &snapshots }
            .make_room(lacks_room)
            .await;
    }
    let store = log.start().await;
    if let Some(choice) = setup.choice {
        let folder = |name| disk::partition(context.child("choice"), name);
        let handover = setup.epochs.handover.get().map(|last| last.header);
        stop_if_abandoned(choice, &host, &spec, &store, &snapshots, handover, folder).await;
        if let Some(shares) = shelves.disk()
            && !Journal::was_behind(choice.view(), &context, &host).await
        {
            stop_if_sealed_further(choice, &host, &spec, &store, shares).await;
        }
        if store.history().is_none_or(|kept| *kept.end() < choice.height) {
            Journal::note_behind(choice, &context, &host).await;
        }
        let aside = epoch_files.set_aside(&setup.epochs.undone, context.child("undone"));
        if let Err(error) = aside.await {
            disk::stop(&host, "set a change aside", error).await
        }
    }

    let live_ids = Arc::new(LiveIds::default());
    let chain = Chain::new(spec.clone(), live_ids.clone());
    let chain = ChainHandle::start(host.clone(), metrics.clone(), chain);
    let executor = Executor::start(host.clone(), metrics.clone(), chain.clone(), peers.clone());
    let recorder =
        Recorder::start(context.child("misbehaviour"), host.clone(), spec.clone(), metrics.clone());
    let seats = Seats {
        host: host.clone(),
        setup,
        peers: peers.clone(),
        store: store.clone(),
        snapshots: snapshots.clone(),
        executor: executor.clone(),
        metrics: metrics.clone(),
        recorder,
    };
    let (opened, setup) =
        (seats.open(context.child("inspect"), spec.sitting()).await, &seats.setup);
    let fetcher = Fetcher::new(&opened.lanes);
    let folder = |name| disk::partition(context.child("conflicts"), name);
    let conflicts =
        Conflicts::start(folder, &host, &spec, &peers, &store, &chain, setup.choice).await;
    conflicts
        .handover
        .set(setup.epochs.handover.get().map(|last| choice_after(&spec, &last.header)));
    conflicts.least_committee.set(setup.epochs.least_committee);
    conflicts.disown_foreign(&snapshots).await;
    let (latest, lanes) = (conflicts.finalized.clone(), Watch::new(opened.lanes.clone()));
    let finalized = Finalizations {
        latest,
        recent: Watch::default(),
        lanes,
        conflicts: conflicts.clone(),
        dated: Watch::default(),
    };
    let epochs = Epochs::new(
        host.clone(),
        peers.clone(),
        chain.clone(),
        opened.deriver.clone(),
        epoch_files,
        setup.epochs.clone(),
    );
    let source = BlockSource { host: host.clone(), spec, peers, store, fetcher, chain, conflicts };
    let (seat, journal) = seats.finish(opened, &source, &finalized, None).await;
    let BlockSource { spec, peers, store, chain, fetcher, conflicts, .. } = source.clone();
    let history = Reader::new(&host, &spec, &peers, &store, &conflicts.lineage, shelves);
    tollway_history::start(&history, fetcher.for_history(), chain.snapshots(), setup.first_height);
    let node = Node {
        epochs: epochs.clone(),
        host: host.clone(),
        spec: spec.clone(),
        identity,
        store: store.clone(),
        seat: Watch::new(seat),
        old_blocks: Arc::new(history.clone()),
        retention,
        history: history.clone(),
        key_changes: disk::partition(context.child("key_changes"), crate::KEY_CHANGES_PARTITION)
            .into(),
        handed_over_at: Watch::default(),
        live_ids: live_ids.clone(),
        tip: chain.tip.clone(),
        stages: metrics.stages.clone(),
        chain: chain.clone(),
        peers: peers.clone(),
        executor: executor.clone(),
        forwards_all: Watch::default(),
        finalized: finalized.clone(),
        objection_to_begin: Watch::default(),
        may_begin: Watch::new(setup.may_begin),
        join: Watch::default(),
        is_behind: Watch::default(),
        links: Watch::default(),
    };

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
            store.disk_waits(),
            setup.first_height,
        ),
        catch_up: CatchUp::new(interval, burn / host.parallelism().max(1) as u32),
        genesis_keys: setup.genesis_keys.clone(),
        genesis_balances: setup.genesis_balances.clone(),
        genesis_profiles: setup.genesis_profiles.clone(),
        is_behind: node.is_behind.clone(),
        metrics: metrics.clone(),
        view: 0,
        fetch: None,
    };
    let server = Server {
        source: source.clone(),
        snapshots: snapshots.clone(),
        seat: node.seat.clone(),
        epochs,
        history: history.clone(),
        write_sets: executor.write_sets.clone(),
    };
    let retention = node.retention.clone();
    let poll = history.poll.clone();
    if history.shelves.has_disk() {
        let answers = disk::partition(context.child("custody"), Custody::PARTITION).into();
        host.spawn("custody", Custody::publish(host.clone(), poll.clone(), answers));
    }
    let upkeep = Upkeep { source: source.clone(), snapshots, retention: retention.clone(), poll };
    host.spawn("serve", server.run());
    host.spawn("sync", syncer.run(node.join.clone()));
    host.spawn("upkeep", upkeep.snapshot_and_prune(interval));
    host.spawn("backfill", Backfill { source: source.clone(), retention, history }.run());
    let lineage = source.conflicts.lineage.clone();
    host.spawn("proofs", Proofs { host: host.clone(), spec, peers, store }.run(chain));
    host.spawn("join", Handovers { node: node.clone(), seats, source }.run(context, journal));
    host.spawn("show_voting", node.clone().show_voting(metrics));
    if node.validator().is_none() {
        // A follower is where backups are restored, and it would serve them as soon as this returns.
        host.timeout(limits::INFORMED_WAIT, lineage.until_one_chain()).await;
    }
    node
}
