//! Runs [`tollway_core::lanes`]. The rest of the node knows the lanes only as [`Lanes`], and gets
//! blocks that it did not derive through a [`Fetcher`].

mod driver;
mod fetch;

use std::{collections::BTreeSet, sync::Arc, time::SystemTime};

use tollway_core::lanes::{self, Action, Check, Config, Cut, Event, Forgery, Named, Repair};
use tollway_host::{Host, Priority, Watch};
use tollway_p2p::{Channel, Peers, To};
use tollway_protocol::{ChainSpec, Proposed, ValidatorIndex, api::Hex, encode};
use tollway_store::Store;

pub use self::fetch::Fetcher;
use crate::{
    executor::Executor,
    metrics::Metrics,
    misbehaviour::{Accusation, Recorder},
};

#[derive(Clone)]
pub struct Lanes(Arc<Shared>);

struct Shared {
    host: Host,
    spec: Arc<ChainSpec>,
    peers: Peers,
    store: Store,
    executor: Executor,
    metrics: Metrics,
    recorder: Recorder,
    /// The view that consensus is in.
    view: Watch<u64>,
    /// Counts the times that another validator has changed its stance.
    stance_changes: Watch<u64>,
    /// Whoever has an event applies it, so that a cut never queues behind peers' messages.
    machine: Watch<lanes::Lanes>,
    /// The machine's own, apart so that the timer is woken only when it changes.
    wake_at: Watch<Option<SystemTime>>,
}

impl Lanes {
    pub fn start(
        host: Host,
        spec: Arc<ChainSpec>,
        peers: Peers,
        store: Store,
        executor: Executor,
        metrics: Metrics,
        recorder: Recorder,
    ) -> Self {
        let config = Config {
            spec: spec.clone(),
            epoch: peers.epoch().clone(),
            me: peers.me(),
            roster: peers.roster().clone(),
            checkers: host.checkers(),
            seed: host.random(),
        };
        let machine = Watch::new(lanes::Lanes::new(config, host.clock()));
        let (view, stance_changes, wake_at) = Default::default();
        let shared = Shared {
            host,
            spec,
            peers,
            store,
            executor,
            metrics,
            recorder,
            view,
            stance_changes,
            machine,
            wake_at,
        };
        let lanes = Self(Arc::new(shared));
        lanes.drive();
        lanes
    }

    /// Gives the machine an event, and carries out its actions.
    pub fn apply(&self, event: Event) {
        let Shared { peers, store, wake_at, .. } = &*self.0;
        if let Event::Written(_, batch) = &event
            && let Some(lane) = peers.index_of(peers.me())
        {
            store.stage(lane.0, batch);
        }
        let actions = self.update(|machine, now| {
            let actions = machine.apply(event, now);
            if wake_at.get() != machine.wake_at() {
                wake_at.set(machine.wake_at());
            }
            actions
        });
        actions.into_iter().for_each(|action| self.carry_out(action));
    }

    /// `look` runs under the machine's lock.
    pub fn read<R>(&self, look: impl FnOnce(&lanes::Lanes, SystemTime) -> R) -> R {
        self.0.machine.read(|machine| look(machine, self.0.host.clock()))
    }

    /// The clock is read under the lock, so that the machine never sees it go back.
    pub fn update<R>(&self, change: impl FnOnce(&mut lanes::Lanes, SystemTime) -> R) -> R {
        self.0.machine.update(|machine| change(machine, self.0.host.clock()))
    }

    /// The batches that `leader`'s cut names, however long it takes to get and check them.
    pub async fn named(
        &self,
        leader: ValidatorIndex,
        cut: Arc<Cut>,
        parent: Proposed,
    ) -> Result<Named, Forgery> {
        self.apply(Event::Seek { leader, cut: cut.clone(), parent: parent.clone() });
        self.0.machine.find(|machine| machine.named(&cut, parent.compact())).await
    }

    pub async fn until(&self, holds: impl FnMut(&lanes::Lanes) -> bool) {
        self.0.machine.until(holds).await;
    }

    pub fn view(&self) -> Watch<u64> {
        self.0.view.clone()
    }

    pub fn stance_changes(&self) -> Watch<u64> {
        self.0.stance_changes.clone()
    }

    /// Notes that consensus has reached `view`.
    pub fn enter(&self, view: u64) {
        if view > self.0.view.get() {
            self.0.view.update(|current| *current = view.max(*current));
        }
    }

    /// Under the lock, so that an older count cannot overwrite a newer.
    fn count_closed(&self) {
        self.read(|machine, _| self.0.metrics.closed_lanes.set(machine.closed().count() as i64));
    }

    fn carry_out(&self, action: Action) {
        let Shared { host, peers, metrics, recorder, .. } = &*self.0;
        match action {
            Action::Broadcast(frame) => peers.send(To::All, Channel::Frames, encode(&frame)),
            Action::SendFrame(peer, frame) => {
                peers.send(To::One(peer), Channel::Frames, encode(&frame));
            }
            Action::Send(peer, message) => {
                if let Repair::Request { .. } = message {
                    metrics.event("lane_repair_asked");
                }
                peers.send(To::One(peer), Channel::Gaps, encode(&message));
            }
            Action::Check(check) => host.spawn("check_batches", self.clone().check(check)),
            Action::Closed(validator, proof) => {
                self.count_closed();
                peers.send(To::All, Channel::Gaps, encode(&Repair::Fork(proof.clone())));
                recorder.report(
                    peers.epoch().number_of(validator),
                    Accusation::ForkedLane(Box::new(Hex(*proof))),
                );
            }
            Action::StanceChanged => self.0.stance_changes.update(|count| *count += 1),
            Action::Disconnect(peer, offence) => peers.block(peer, offence),
        }
    }

    async fn check(self, check: Check) {
        let Shared { host, spec, store, executor, metrics, .. } = &*self.0;
        // Only a committed state will do: on a fork, the same account can have another key.
        let keys = executor.chain.find(|chain| chain.executed().cloned()).await;
        let (queued_at, spec, worker) = (host.clock(), spec.clone(), self.clone());
        let run = move || {
            let started = worker.0.host.clock();
            let checked = check.run(&spec, &keys);
            worker.0.executor.record_check(&checked, started);
            checked
        };
        let checked = host.compute(Priority::Intake, run).await;
        metrics.stages.observe("check_batches", host.since(queued_at));
        if let Some(damage) = checked.damage {
            executor.chain.report_damaged_key(damage);
        }
        for lane in BTreeSet::from_iter(checked.forgers()) {
            tracing::warn!(%lane, "a lane is blocked until its batch expires: it holds a forgery");
            metrics.event("lane_forged");
        }
        metrics.verified_signatures.inc_by(checked.signatures as u64);
        checked.opened().for_each(|(lane, batch)| store.stage(lane.0, batch));
        self.apply(Event::Checked(checked));
    }
}
