//! A machine, on which the real node is started, questioned and crashed.

use std::{
    sync::{Arc, OnceLock, Weak},
    time::Duration,
};

use bytes::Bytes;
use commonware_runtime::{Clock, Handle, Spawner, Supervisor};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tollway_core::{
    history::SEGMENT_HEIGHTS,
    sync::{Choice, Signed},
};
use tollway_gateway::Gateway;
use tollway_host::{Host, Watch, Workers, partition};
use tollway_node::{SavedEpochs, Setup, UnusedKey};
use tollway_p2p::{Channel, Link, Outbox, PeerId, To};
use tollway_protocol::{ChainSpec, Timestamp, ValidatorSecret};

use super::{
    disk::Image,
    plan::Plan,
    process::{Ailments, Process},
    runtime::Context,
    seals::view_of_sealed,
    start_time,
    world::{Record, World},
};
use crate::{
    check::{Act, Heard, moment},
    lies::{Liar, Plot, Script},
    tap::{act_of, block_and_parent_view, finalization_known},
};

pub struct Machine {
    pub number: usize,
    pub peer: PeerId,
    pub ailments: Arc<Mutex<Ailments>>,
    /// While a liar runs on it.
    pub liar: Mutex<Weak<Liar>>,
    /// What it plays from its next start.
    pub script: Mutex<Script>,
    /// What a node on it is told that its disk lacks.
    pub room_wanted_bytes: Arc<Mutex<u64>>,
    /// Whether it next starts without the plan's retention.
    pub keeps_all: Mutex<bool>,
    /// Its operator's word, at its next start, that nobody has the blocks below.
    pub first_height: Mutex<tollway_protocol::Height>,
    /// A note of its last vote that outlasts restarts and other disks. Without one, each start has none.
    pub last_vote: Mutex<Option<Watch<Option<Signed>>>>,
    /// If the process that runs was given a journal that lacks votes, how many had been set aside before.
    pub journals_set_aside: Mutex<Option<usize>>,
    /// What its operator gives it for its next start.
    pub choice: Mutex<Option<Choice>>,
    /// False for a node of a real network, which waits for its operator.
    pub may_begin: Mutex<bool>,
    pub checkpoint: Mutex<Option<Arc<ChainSpec>>>,
    running: Mutex<Option<Running>>,
}

struct Running {
    process: Arc<Process>,
    /// Once the node has opened its files.
    gateway: Arc<OnceLock<Gateway>>,
    main: Handle<()>,
}

/// Writes down each vote and batch as it leaves, and each peer that is disconnected.
struct Tap {
    plan: Plan,
    peer: PeerId,
    outbox: Arc<dyn Outbox>,
    process: Arc<Process>,
    gateway: Weak<OnceLock<Gateway>>,
    record: Arc<Mutex<Record>>,
    /// Each sealed vote is sent once for each peer.
    last_sealed: Mutex<u64>,
}

impl Machine {
    pub fn new(number: usize, peer: PeerId) -> Self {
        Self {
            number,
            peer,
            ailments: Arc::default(),
            liar: Mutex::default(),
            script: Mutex::default(),
            room_wanted_bytes: Arc::default(),
            first_height: Mutex::new(tollway_protocol::Height(1)),
            keeps_all: Mutex::default(),
            last_vote: Mutex::default(),
            journals_set_aside: Mutex::default(),
            choice: Mutex::default(),
            may_begin: Mutex::new(true),
            checkpoint: Mutex::default(),
            running: Mutex::default(),
        }
    }

    pub fn process(&self) -> Option<Arc<Process>> {
        let running = self.running.lock();
        Some(running.as_ref()?.process.clone()).filter(|process| process.is_alive())
    }

    /// For a look from outside, which a pause does not hold up. Clients use [`Self::ask`].
    pub fn gateway(&self) -> Option<Gateway> {
        self.process()?;
        self.running.lock().as_ref()?.gateway.get().cloned()
    }

    /// Runs a client's request in the node. `None` if the node is down, dies or takes too long.
    pub async fn ask<T: Send + 'static, Answer: Future<Output = T> + Send + 'static>(
        &self,
        world: &World,
        timeout: Duration,
        request: impl FnOnce(Gateway) -> Answer,
    ) -> Option<T> {
        let (gateway, (done, answer)) = (self.gateway()?, oneshot::channel());
        let request = request(gateway.clone());
        gateway.node.host.spawn("request", async { drop(done.send(request.await)) });
        drop(gateway);
        world.context.timeout(timeout, answer).await.ok()?.ok()
    }

    /// Starts it for the first time, on the disk that `tollway init` leaves.
    pub fn launch(&self, world: &Arc<World>) {
        if self.peer.index() >= world.plan.validators && world.plan.joiners == 0 {
            return self.start(world, Image::default());
        }
        let secret = ValidatorSecret::from_seed(world.seed.node_seed(self.peer.0));
        let mark = UnusedKey::of_joiner(&world.spec, secret.identity.public());
        self.start(world, Image::with_empty_files([(UnusedKey::PARTITION.into(), mark.name())]));
    }

    pub fn start(&self, world: &Arc<World>, image: Image) {
        let clock = world.context.child("clock");
        let process = Process::new(self.number, clock, image, self.ailments.clone());
        let gateway = Arc::<OnceLock<_>>::default();
        let link = world.wires.connect(process.clone(), world.directory.clone());
        let tap = Tap {
            plan: world.plan.clone(),
            peer: self.peer,
            outbox: link.outbox.clone(),
            process: process.clone(),
            gateway: Arc::downgrade(&gateway),
            record: world.record.clone(),
            last_sealed: Mutex::new(0),
        };
        tap.note(Act::Started);

        let context = Context { shared: world.context.child("node"), process: process.clone() };
        let (world, peer, opened) = (world.clone(), self.peer, gateway.clone());
        let main = context.spawn(move |context| run_node(context, world, peer, link, tap, opened));
        *self.running.lock() = Some(Running { process, gateway, main });
    }

    /// A copy of its disk, as the node runs on.
    #[cfg(test)]
    pub fn image(&self) -> Image {
        self.process().expect("it runs").disk.lock().image()
    }

    /// Kills the node if it still lives, and returns what is left on its disk.
    pub fn stop(&self, world: &World, loses_power: bool) -> Image {
        let Running { process, gateway, main } =
            self.running.lock().take().expect("it was started");
        process.kill();
        main.abort();
        for (event, times) in gateway.get().map(events).unwrap_or_default() {
            world.count(&event, times);
        }
        let disk = process.disk.lock();
        if let Some(before) = self.journals_set_aside.lock().take() {
            let is_noticed = disk.image().journals_set_aside() > before;
            world.count(if is_noticed { "lost_votes_noticed" } else { "lost_votes_unnoticed" }, 1);
        }
        match process.died_at.get().filter(|_| loses_power) {
            Some(died_at) => disk.image_after_power_loss(died_at, &mut world.rng()),
            None => disk.image(),
        }
    }
}

async fn run_node(
    context: Context,
    world: Arc<World>,
    peer: PeerId,
    link: Link,
    tap: Tap,
    gateway: Arc<OnceLock<Gateway>>,
) {
    let process = context.process.clone();
    let workers = Workers::Simulated(Arc::new(move |priority| process.compute_time(priority)));
    let (process, timed) = (context.process.clone(), context.process.clone());
    let (wall_clock, clock) = (move || process.wall_clock(), move || timed.clock());
    let host = Host::with_clocks(context.child("host"), workers, wall_clock, clock);
    let machine = &world.machines[context.process.machine];
    let ailments = machine.ailments.clone();
    host.read_steal_from(move || ailments.lock().steal);
    let room_wanted_bytes = machine.room_wanted_bytes.clone();
    let spec = Arc::new(world.spec.at_genesis());
    let (checkpoint, choice) = (machine.checkpoint.lock().clone(), *machine.choice.lock());
    let epochs =
        SavedEpochs::load(context.child("epochs"), &host, &spec, checkpoint.as_deref(), choice)
            .await;
    let setup = Setup {
        spec,
        epochs,
        secret: ValidatorSecret::from_seed(world.seed.node_seed(peer.0)),
        genesis_keys: world.genesis_keys.clone().into(),
        genesis_balances: world.genesis_balances.clone(),
        genesis_profiles: Default::default(),
        retention: world.plan.retention.filter(|_| !*machine.keeps_all.lock()),
        shares: world.plan.segment_heights.map(|_| partition(context.child("shares"), "shares")),
        segment_heights: world.plan.segment_heights.unwrap_or(SEGMENT_HEIGHTS),
        room_wanted_bytes: Box::new(move || *room_wanted_bytes.lock()),
        first_height: *machine.first_height.lock(),
        snapshot_interval: world.plan.snapshot_interval,
        may_begin: *machine.may_begin.lock(),
        last_vote: machine.last_vote.lock().clone().unwrap_or_default(),
        choice,
    };
    let (link, cues) = machine.script.lock().wrap(link, &host, &setup);
    let mut link = Link { outbox: Arc::new(Tap { outbox: link.outbox, ..tap }), ..link };
    let mut liar = None;
    if world.plan.liars.contains(&peer.index()) {
        let allies = world.plan.liars.iter().map(|&liar| liar as u16).collect();
        let Plan { lies, flood_rate, lies_from, .. } = world.plan.clone();
        let lie_from =
            lies_from.map(|after| Timestamp::from(start_time() + after).0 as f64 / 1000.0);
        let plot = Plot { lies, allies, flood_rate, lie_from, lie_under_load: false };
        let corrupted = plot.corrupt(link, &host, &setup, world.seed);
        *world.machines[context.process.machine].liar.lock() = Arc::downgrade(&corrupted.1);
        (link, liar) = (corrupted.0, Some(corrupted.1));
    }
    let serve = async {
        let node = tollway_node::start(context.child("parts"), host.clone(), link, setup).await;
        liar.iter().for_each(|liar| liar.possess(&node));
        cues.begin(&node);
        gateway.get_or_init(|| Gateway::start(node.clone()));
        if world.plan.is_honest(peer) {
            let voting = world.watch_voting(context.process.machine, &node);
            let headers = world.watch_headers(context.process.machine, &node);
            let slices = world.watch_slices(&node);
            futures::join!(voting, headers, slices, world.copy_ledger(&node.store, &node.spec));
        }
    };
    let watch = async {
        let reason = host.failure().await;
        world.hear(peer.0, world.moment(), Heard::Stopped(reason));
        context.process.kill();
    };
    futures::join!(serve, watch);
}

/// What the node has counted in `tollway_events_total`, what it has forwarded, and the lies that it has told.
pub fn events(gateway: &Gateway) -> Vec<(String, u64)> {
    const RECALLED: &str = "forwarded_transfer_recalled";
    let event = |line: &str| {
        let (series, times) = line.split_once(' ')?;
        let name = match series.trim_end_matches("\"}").split_once("=\"").unwrap_or((series, "")) {
            ("tollway_events_total{kind", name) => name.to_owned(),
            ("tollway_lies_total{lie", name) => format!("lie: {name}"),
            ("tollway_gateway_forwarded_total", _) => "transfer_forwarded".to_owned(),
            ("tollway_adopted_blocks_total", _) if times != "0" => "block_adopted".to_owned(),
            ("tollway_gateway_recalled_total", _) => RECALLED.to_owned(),
            _ => return None,
        };
        let times = times.parse().ok()?;
        // Some kinds are served as zero from the start, and have not happened.
        (times > 0 || !series.starts_with("tollway_events_total")).then_some((name, times))
    };
    let mut events = Vec::from_iter(gateway.node.host.metrics_text().lines().filter_map(event));
    // Apart too, since a few validators' recalls would hide that a follower had none.
    if gateway.node.validator().is_none()
        && let Some(&(_, times)) = events.iter().find(|(name, _)| name == RECALLED)
    {
        events.push(("followers_transfer_recalled".to_owned(), times));
    }
    events
}

/// `None` unless it is a vote.
pub fn view_of(act: &Act) -> Option<u64> {
    match *act {
        Act::Notarize { view, .. } | Act::Nullify { view } | Act::Finalize { view, .. } => {
            Some(view)
        }
        _ => None,
    }
}

impl Tap {
    fn elapsed(&self) -> Duration {
        self.process.true_clock.current().duration_since(start_time()).unwrap_or_default()
    }

    fn note(&self, act: Act) {
        let mut record = self.record.lock();
        record.view = record.view.max(view_of(&act).unwrap_or_default());
        let log = &mut record.history.vote_logs[self.process.machine];
        log.acts.push((moment(self.elapsed()), act));
    }

    fn note_grounds(&self, vote: &Act, bytes: &Bytes) {
        if self.plan.is_honest(self.peer) {
            let chain = self.gateway.upgrade().and_then(|it| Some(it.get()?.node.blocks()));
            let Record { grounds, slices, .. } = &mut *self.record.lock();
            if let Some((chain, voted)) = chain.as_ref().zip(block_and_parent_view(bytes.clone())) {
                slices.note_vote(chain, voted);
            }
            chain.iter().for_each(|chain| grounds.note_chain(self.process.machine, chain));
            grounds.note_vote(&self.plan, &self.process, vote);
        }
    }

    fn note_finalization_known(&self, view: u64) {
        let gateway = self.gateway.upgrade();
        let node = gateway.as_ref().and_then(|it| Some(&*it.get()?.node));
        self.note(finalization_known(node, view));
    }

    fn note_sealed(&self, bytes: &Bytes) {
        let Some(view) = view_of_sealed(bytes) else { return };
        if std::mem::replace(&mut *self.last_sealed.lock(), view) == view {
            return;
        }
        self.note_finalization_known(view);
        let gateway = self.gateway.upgrade();
        let Some(gateway) = gateway.as_ref().and_then(|it| it.get()) else { return };
        let Record { seals, history, .. } = &mut *self.record.lock();
        for (machine, act) in seals.note(self.process.machine, &gateway.node, bytes) {
            history.vote_logs[machine].acts.push((moment(self.elapsed()), act));
        }
    }

    fn is_voting(&self) -> bool {
        let gateway = self.gateway.upgrade();
        gateway.is_some_and(|gateway| gateway.get().is_some_and(|it| it.node.status().voting))
    }
}

impl Outbox for Tap {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        if !self.process.is_alive() {
            return;
        }
        self.record.lock().lanes.note(&self.plan, self.peer, channel, &bytes);
        if channel == Channel::Votes
            && let Some(act) = act_of(bytes.clone())
        {
            if let Act::Notarize { .. } = act {
                self.note(Act::Voting(self.is_voting()));
            }
            if let Act::Finalize { view, .. } = act {
                self.note_finalization_known(view);
            }
            tracing::debug!(?act, "sent");
            self.note_grounds(&act, &bytes);
            self.note(act);
        } else if self.plan.is_honest(self.peer) {
            self.record.lock().grounds.note_sent(&self.process, channel, &bytes);
        }
        if channel == Channel::SealedVotes {
            self.note_sealed(&bytes);
        }
        self.outbox.send(to, channel, bytes);
    }

    fn block(&self, peer: PeerId) {
        self.record.lock().disconnections.push((self.peer, peer, self.elapsed()));
        self.outbox.block(peer);
    }
}
