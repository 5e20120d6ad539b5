//! The machines of one run, and the record of what was heard from them.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use commonware_runtime::{Clock, Spawner, Supervisor, deterministic};
use parking_lot::{Mutex, MutexGuard};
use rand::{
    RngExt, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    rngs::ChaCha8Rng,
};
use tollway_host::Watch;
use tollway_ledger::State;
use tollway_p2p::{Directory, PeerId};
use tollway_protocol::{
    AccountId, Amount, Block, ChainSpec, Genesis, Hash, Rules, Timestamp, ValidatorSecret, Version,
    limits::PROTOCOL_VERSION, test_seed::TestSeed,
};

use super::{
    grounds::Grounds,
    lanes::LaneTraffic,
    machine::Machine,
    payers::{self, Clients},
    plan::Plan,
    slices::Slices,
    start_time,
    waiting::Timings,
    wires::Wires,
};
use crate::check::{Diary, Exchange, Heard, History, Moment, NodeNumber, Ticket, VoteLog, moment};

pub struct World {
    pub plan: Plan,
    pub context: deterministic::Context,
    pub spec: Arc<ChainSpec>,
    pub directory: Directory,
    pub seed: TestSeed,
    pub genesis_keys: Bytes,
    pub genesis_balances: Bytes,
    pub wires: Arc<Wires>,
    pub machines: Vec<Machine>,
    pub record: Arc<Mutex<Record>>,
    pub clients: OnceLock<Clients>,
    /// Transfers that a client holds, and has no outcome for yet.
    pub undecided: Watch<usize>,
    rng: Mutex<ChaCha8Rng>,
}

pub struct Record {
    /// Its one diary is that of all the clients, and it has a vote log for each machine.
    pub history: History,
    /// The history's ledger, with each block's entries and lanes.
    pub blocks: Vec<Arc<Block>>,
    /// Its headers are those in the vote logs.
    pub grounds: Grounds,
    pub lanes: LaneTraffic,
    pub slices: Slices,
    pub seals: super::seals::Seals,
    /// Who disconnected whom, and when.
    pub disconnections: Vec<(PeerId, PeerId, Duration)>,
    /// How often each rare thing has happened.
    pub events: BTreeMap<String, u64>,
    /// The latest in which anyone has voted.
    pub view: u64,
    /// When a gateway told the hot sender that it could not spend so much.
    pub hot_refusals: Vec<Timestamp>,
    /// The transfers whose clients found no outcome, each with the moment of its expiry.
    pub given_up: Vec<(Ticket, Moment)>,
    pub timings: Timings,
}

/// It does not depend on who lies, so a plan can place its liars in the leaders' order.
pub fn spec_of(plan: &Plan) -> ChainSpec {
    let (seed, balances, keys) =
        (test_seed(plan), payers::first_balances(plan), genesis_keys(plan));
    let secret = |number: usize| ValidatorSecret::from_seed(seed.node_seed(number as u16));
    assert_eq!(
        plan.rules.version,
        Version::default(),
        "set `Plan::version`, not that of its rules"
    );
    let genesis = Genesis {
        version: PROTOCOL_VERSION,
        name: "simulation".into(),
        rules: Rules { version: plan.version, ..plan.rules },
        validators: (0..plan.validators).map(|number| secret(number).public()).collect(),
        account_keys: Hash::of(&[&keys]),
        supply: Amount(balances.iter().map(|balance| balance.0).sum()),
        state: *State::genesis(&balances, keys.into()).summary(),
    };
    ChainSpec::new(genesis).expect("a plan keeps to the ranges")
}

fn test_seed(plan: &Plan) -> TestSeed {
    TestSeed(Hash::tagged("tollway/simulation", &plan.seed).0)
}

fn genesis_keys(plan: &Plan) -> Bytes {
    let seed = test_seed(plan);
    let keys = (0..plan.accounts()).map(|number| seed.account_key(AccountId(number)));
    keys.flat_map(|key| key.public().0).collect()
}

impl World {
    pub fn new(mut context: deterministic::Context, plan: Plan) -> Arc<Self> {
        let (seed, spec) = (test_seed(&plan), Arc::new(spec_of(&plan)));
        let (balances, genesis_keys) = (payers::first_balances(&plan), genesis_keys(&plan));
        let secret = |number: usize| ValidatorSecret::from_seed(seed.node_seed(number as u16));
        let followers =
            Vec::from_iter((plan.validators..plan.nodes()).map(|it| secret(it).identity.public()));

        let identities = plan.identities();
        let genesis_balances =
            balances.iter().flat_map(|balance| balance.0.to_le_bytes()).collect();
        let mut history = History::new(spec.genesis().clone(), seed, balances);
        history.diaries.push(Diary::default());
        for &peer in &identities {
            history.vote_logs.push(VoteLog { validator: peer.0, acts: Vec::new() });
            history.liars.extend((!plan.is_honest(peer)).then_some(peer.0));
        }
        let (blocks, grounds, lanes, disconnections) = Default::default();
        let (events, view, hot_refusals, given_up, timings) = Default::default();
        let record = Record {
            history,
            blocks,
            grounds,
            lanes,
            slices: Slices::default(),
            seals: Default::default(),
            disconnections,
            events,
            view,
            hot_refusals,
            given_up,
            timings,
        };
        let world = Arc::new(Self {
            directory: Directory::new(&spec, &followers).expect("the keys are sound"),
            machines: (0..).zip(&identities).map(|(n, &peer)| Machine::new(n, peer)).collect(),
            wires: Wires::new(context.child("wires"), identities, plan.latency),
            record: Arc::new(Mutex::new(record)),
            clients: OnceLock::new(),
            undecided: Watch::default(),
            rng: Mutex::new(ChaCha8Rng::from_rng(&mut context)),
            plan,
            context,
            spec,
            seed,
            genesis_keys,
            genesis_balances,
        });
        world.clients.get_or_init(|| Clients::start(&world));
        world
    }

    pub fn now(&self) -> Timestamp {
        self.context.current().into()
    }

    pub fn elapsed(&self) -> Duration {
        self.context.current().duration_since(start_time()).expect("the true clock only advances")
    }

    pub fn moment(&self) -> Moment {
        moment(self.elapsed())
    }

    pub fn interval(&self) -> Duration {
        self.plan.rules.block_interval()
    }

    pub async fn sleep(&self, duration: Duration) {
        self.context.sleep(duration).await;
    }

    pub async fn sleep_until(&self, elapsed: Duration) {
        self.context.sleep_until(start_time() + elapsed).await;
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.context.child("rig").spawn(|_| task);
    }

    pub fn rng(&self) -> MutexGuard<'_, ChaCha8Rng> {
        self.rng.lock()
    }

    pub fn roll<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.rng().random_range(range)
    }

    pub fn any_machine(&self) -> &Machine {
        &self.machines[self.roll(0..self.machines.len())]
    }

    pub fn honest_machines(&self) -> impl Iterator<Item = &Machine> {
        self.machines.iter().filter(|machine| self.plan.is_honest(machine.peer))
    }

    pub fn diary<T>(&self, write: impl FnOnce(&mut Diary) -> T) -> T {
        write(&mut self.record.lock().history.diaries[0])
    }

    /// Notes an answer that has just arrived.
    pub fn hear(&self, node: NodeNumber, began: Moment, heard: Heard) {
        let exchange = Exchange { node: Some(node), began, ended: self.moment(), heard };
        self.diary(|diary| diary.exchanges.push(exchange));
    }

    pub fn count(&self, event: &str, times: u64) {
        if times > 0 {
            *self.record.lock().events.entry(event.into()).or_default() += times;
        }
    }
}
