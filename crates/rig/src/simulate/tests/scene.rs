//! A network whose faults and clients the test itself plays, step by step. No checker judges it.

use std::{sync::Arc, time::Duration};

use commonware_runtime::{Runner, deterministic};
use tollway_gateway::{Caller, Events, Gateway, Rejection, Source};
use tollway_node::Leaders;
use tollway_protocol::{
    AccountId, Code, Header, Payee, SignedTransfer, api,
    stream::{Event, Row},
};
use tracing_subscriber::EnvFilter;

use crate::simulate::{
    Plan,
    disk::Image,
    start_time,
    wires::{Group, Obstacle, Traffic},
    world::World,
};

pub const CALLER: Caller = Caller::new(Source::from_key(0), 0);
const POLL: Duration = Duration::from_millis(10);

pub struct Scene(pub Arc<World>);

impl Scene {
    /// Runs `script` once every node has committed a block. The plan's faults and workload are not used.
    /// The nodes log by the filter in `SCENE_LOG`, if that is set.
    pub fn play(plan: Plan, script: impl AsyncFnOnce(&Self)) {
        if let Ok(filter) = EnvFilter::try_from_env("SCENE_LOG") {
            let logs = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer();
            _ = logs.without_time().with_ansi(false).with_target(false).try_init();
        }
        let config = deterministic::Config::new().with_seed(plan.seed);
        let config = config.with_start_time(start_time()).with_cycle(Duration::from_micros(10));
        deterministic::Runner::new(config).start(async |context| {
            let scene = Self(World::new(context, plan));
            let world = &scene.0;
            world.spawn(world.wires.clone().deliver());
            world.machines.iter().for_each(|machine| machine.start(world, Image::default()));
            let has_begun = || {
                let mut gateways = world.machines.iter().map(|machine| machine.gateway());
                gateways.all(|it| it.is_some_and(|it| it.status().ordered_height.0 > 1))
            };
            assert!(scene.within(Duration::from_secs(20), has_begun).await);
            script(&scene).await;
            let running = world.machines.iter().filter(|machine| machine.process().is_some());
            running.for_each(|machine| drop(machine.stop(world, false)));
        });
    }

    pub async fn within(&self, limit: Duration, holds: impl Fn() -> bool) -> bool {
        let deadline = self.0.elapsed() + limit;
        while !holds() && self.0.elapsed() < deadline {
            self.0.sleep(POLL).await;
        }
        holds()
    }

    pub fn gateway(&self, node: usize) -> Gateway {
        self.0.machines[node].gateway().expect("it runs")
    }

    pub fn status(&self, node: usize) -> api::Status {
        self.gateway(node).status()
    }

    pub fn height(&self, node: usize) -> u64 {
        self.0.machines[node].gateway().map_or(0, |gateway| gateway.status().ordered_height.0)
    }

    /// The header of its last block, or of a slice after that.
    pub fn last_final(&self, node: usize) -> Header {
        self.gateway(node).node.blocks().last_final().expect("it has a block").clone()
    }

    /// Every validator, beginning with the one that leads.
    pub fn by_turn(&self) -> [usize; 4] {
        let leaders = Leaders::new(&self.0.spec);
        let mut turns = leaders.from(self.0.record.lock().view);
        std::array::from_fn(|_| turns.next().expect("terms never end").index())
    }

    /// From now on the node hears nobody.
    pub fn deafen(&self, node: usize) {
        self.lose(node, Group::from_iter(0..self.0.machines.len()), [node], Traffic::All);
    }

    /// Until the wires are cleared of the obstacles with this number.
    pub fn lose(
        &self,
        number: usize,
        from: impl Into<Group>,
        to: impl Into<Group>,
        traffic: Traffic,
    ) {
        let (from, to, delay) = (from.into(), to.into(), Duration::ZERO..=Duration::ZERO);
        let obstacle = Obstacle { from, to, traffic, loss: 1.0, delay, keeps_order: false };
        self.0.wires.obstruct(number, obstacle);
    }

    pub fn fare(&self) -> SignedTransfer {
        self.0.sign(self.0.new_transfer(AccountId(3), Payee::Account(AccountId(4)), 1, 1))
    }

    /// The node's last word on a submission, within a few blocks. One that was ordered since an earlier try is
    /// refused as a duplicate, and its certificate is then looked up, as a client would.
    pub async fn submit(&self, node: usize, signed: SignedTransfer) -> Said {
        let events = self.gateway(node).submit(CALLER, vec![signed], self.0.wait()).await;
        match Said::last_of(events).await {
            Said::Refused(Code::Duplicate) => self.look_up(node, signed).await,
            said => said,
        }
    }

    /// Submits without waiting to hear what comes of it.
    pub async fn offer(&self, node: usize, transfers: Vec<SignedTransfer>) {
        drop(self.gateway(node).submit(CALLER, transfers, Duration::ZERO).await);
    }

    pub async fn look_up(&self, node: usize, signed: SignedTransfer) -> Said {
        Said::last_of(self.gateway(node).look_up(vec![signed], Duration::ZERO).await).await
    }

    /// Whether the node has a payment certified in time, if the client tries again.
    pub async fn pays_within(&self, limit: Duration, node: usize) -> bool {
        let deadline = self.0.elapsed() + limit;
        while self.0.elapsed() < deadline {
            let is_up = self.0.machines[node].gateway().is_some();
            if is_up && self.submit(node, self.fare()).await == Said::Certified {
                return true;
            }
            self.0.sleep(self.0.interval()).await;
        }
        false
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Said {
    Pending,
    Certified,
    Expired,
    Refused(Code),
}

impl Said {
    /// Of a request with one row.
    pub async fn last_of(events: Result<Events, Rejection>) -> Self {
        Self::of_each(events, 1).await[0]
    }

    /// The last word on each of so many rows.
    pub async fn of_each(events: Result<Events, Rejection>, rows: usize) -> Vec<Self> {
        let mut events = match events {
            Ok(events) => events,
            Err(rejection) => return vec![Self::Refused(rejection.code); rows],
        };
        let mut said = vec![Self::Pending; rows];
        while let Some(event) = events.next().await {
            let mut note = |row: Row, word| said[row as usize] = word;
            match event {
                Event::Refused(all) => {
                    all.iter().for_each(|it| note(it.row, Self::Refused(it.code)))
                }
                Event::Certified { rows, .. } => {
                    rows.into_iter().for_each(|row| note(row, Self::Certified));
                }
                Event::Duplicate { row, .. } => note(row, Self::Refused(Code::Duplicate)),
                Event::Expired { rows, .. } => {
                    rows.into_iter().for_each(|row| note(row, Self::Expired));
                }
            }
        }
        said
    }
}
