//! Carries out a plan's faults, and keeps to the budget: at most f validators lie or lack data.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use commonware_macros::select;
use futures::future::join_all;
use parking_lot::Mutex;
use tollway_node::{Journal, Leaders};
use tollway_protocol::Height;

use super::{
    disk::Image,
    machine::{Machine, view_of},
    plan::{Aim, Episode, Fate, Fault},
    process::{Ailments, Fuse},
    wires::{Group, Obstacle, Traffic},
    world::World,
};
use crate::check::{Cut, Moment};

/// How long a crash waits for its moment, in block intervals.
const FUSE_BLOCKS: u32 = 3;

pub struct Saboteur {
    world: Arc<World>,
    /// Machines that some crash has in hand.
    crashed: Mutex<Group>,
    /// By machine, the last time that it lost data or diverged.
    losses: Mutex<BTreeMap<usize, Loss>>,
}

#[derive(Clone, Copy)]
struct Loss {
    at: Moment,
    /// The latest in which anyone had voted.
    view: u64,
}

impl Saboteur {
    /// Returns when every fault is over, and every machine runs.
    pub async fn run(world: Arc<World>) {
        let saboteur = Self { world, crashed: Mutex::default(), losses: Mutex::default() };
        let episodes = saboteur.world.plan.episodes.iter().enumerate();
        join_all(episodes.map(|(number, episode)| saboteur.play(number, episode))).await;
    }

    async fn play(&self, number: usize, Episode { during, fault }: &Episode) {
        let world = &self.world;
        let old_disks = match *fault {
            Fault::Crash { disk: Fate::Old(age), .. } => self.back_up(during.start, age).await,
            _ => Vec::new(),
        };
        world.sleep_until(during.start).await;
        tracing::info!(at = ?world.elapsed(), until = ?during.end, ?fault);
        let everyone: Group = (0..world.machines.len()).collect();
        let mut cuts = Vec::new();
        let mut cut = |from: &Group, to: &Group| {
            cuts.push((from.clone(), to.clone(), world.moment()));
            let (from, to, delay) = (from.clone(), to.clone(), Duration::ZERO..=Duration::ZERO);
            let obstacle =
                Obstacle { from, to, traffic: Traffic::All, loss: 1.0, delay, keeps_order: false };
            world.wires.obstruct(number, obstacle);
        };
        match *fault {
            Fault::LateStart(number) => {
                let since = world.moment();
                world.sleep_until(during.end).await;
                self.note_cut(&[number].into(), &everyone, since);
                let has_begun = !world.record.lock().history.ledger.is_empty();
                world.count("first_start_after_a_block", has_begun.into());
                world.machines[number].launch(world);
            }
            Fault::Crash { victim, fuse, loses_power, disk } => {
                let machine = self.find(victim);
                let Some(image) = self.crash(machine, fuse, loses_power).await else { return };
                let since = world.moment();
                world.sleep_until(during.end).await;
                self.note_cut(&[machine.number].into(), &everyone, since);
                let old = old_disks.into_iter().nth(machine.number).flatten();
                self.restart(machine, self.spoil(machine, image, disk, old));
            }
            Fault::CrashAll { fuse, loses_power } => {
                let crash = async |machine| {
                    let Some(image) = self.crash(machine, fuse, loses_power).await else { return };
                    world.sleep_until(world.roll(during.start..=during.end)).await;
                    self.restart(machine, image);
                };
                join_all(world.machines.iter().map(crash)).await;
            }
            Fault::Pause(victim) => {
                let (pause, resume) =
                    (|it: &mut Ailments| it.pauses += 1, |it: &mut Ailments| it.pauses -= 1);
                let (victim, since) = ([self.find(victim).number].into(), world.moment());
                self.ail(&victim, during.end, pause, resume).await;
                self.note_cut(&victim, &everyone, since);
            }
            Fault::Isolate { victim, is_deaf, is_mute } => {
                let victim = [self.find(victim).number].into();
                is_deaf.then(|| cut(&everyone, &victim));
                is_mute.then(|| cut(&victim, &everyone));
            }
            Fault::Partition { ref side, is_one_way } => {
                let rest = &everyone - side;
                cut(side, &rest);
                (!is_one_way).then(|| cut(&rest, side));
            }
            Fault::Hinder { ref from, ref to, traffic: Traffic::All, loss: 1.0, .. } => {
                cut(from, to);
            }
            Fault::Hinder { ref from, ref to, traffic, loss, delay } => {
                let (from, to, delay) = (from.clone(), to.clone(), Duration::ZERO..=delay);
                let obstacle = Obstacle { from, to, traffic, loss, delay, keeps_order: false };
                world.wires.obstruct(number, obstacle);
            }
            Fault::Delay { least, most } => {
                let (from, to, delay) = (everyone.clone(), everyone.clone(), least..=most);
                let obstacle = Obstacle {
                    from,
                    to,
                    traffic: Traffic::All,
                    loss: 0.0,
                    delay,
                    keeps_order: true,
                };
                world.wires.obstruct(number, obstacle);
            }
            Fault::SlowBurn { ref machines, delay } => {
                let slow = |it: &mut Ailments| it.burn_delay += delay;
                self.ail(machines, during.end, slow, |it| it.burn_delay -= delay).await;
            }
            Fault::SlowExecution { ref machines, delay } => {
                let slow = |it: &mut Ailments| it.execution_delay += delay;
                self.ail(machines, during.end, slow, |it| it.execution_delay -= delay).await;
            }
            Fault::SlowDerivation { ref machines, delay } => {
                let slow = |it: &mut Ailments| it.derivation_delay += delay;
                self.ail(machines, during.end, slow, |it| it.derivation_delay -= delay).await;
            }
            Fault::SlowDisk { ref machines, delay } => {
                let slow = |it: &mut Ailments| it.sync_delay += delay;
                self.ail(machines, during.end, slow, |it| it.sync_delay -= delay).await;
            }
            Fault::Skew { victim, ahead_ms } => {
                let victim = [self.find(victim).number].into();
                let skew = |it: &mut Ailments| it.clock_ahead_ms += ahead_ms;
                self.ail(&victim, during.end, skew, |it| it.clock_ahead_ms -= ahead_ms).await;
            }
            Fault::Diverge(victim) => {
                let machine = self.find(victim);
                if let Some(gateway) = machine.gateway().filter(|_| self.impair(machine)) {
                    world.count("damage_reported", 1);
                    gateway.node.report_damage("the simulation says so");
                }
            }
        }
        world.sleep_until(during.end).await;
        world.wires.clear(number);
        cuts.iter().for_each(|(from, to, since)| self.note_cut(from, to, *since));
    }

    /// Notes a cut that ends now. A twin may still be reached through its other machine.
    fn note_cut(&self, from: &Group, to: &Group, since: Moment) {
        let honest = |group: &Group| -> Vec<_> {
            let machines = self.world.honest_machines().filter(|it| group.contains(&it.number));
            machines.map(|machine| machine.peer.0).collect()
        };
        let (receivers, during) = (honest(to), since..self.world.moment());
        for from in honest(from) {
            let others = receivers.iter().filter(|&&to| to != from);
            let cuts = others.map(|&to| Cut { from, to, during: during.clone() });
            self.world.diary(|diary| diary.cuts.extend(cuts));
        }
    }

    fn find(&self, aim: Aim) -> &Machine {
        let number = match aim {
            Aim::Machine(number) => number,
            Aim::NextLeader => {
                let view = self.world.record.lock().view;
                Leaders::new(&self.world.spec).of(view + 1).index()
            }
        };
        &self.world.machines[number]
    }

    async fn ail(
        &self,
        group: &Group,
        until: Duration,
        begin: impl Fn(&mut Ailments),
        end: impl Fn(&mut Ailments),
    ) {
        let machines = || group.iter().map(|&number| &self.world.machines[number]);
        machines().for_each(|machine| begin(&mut machine.ailments.lock()));
        self.world.sleep_until(until).await;
        machines().for_each(|machine| end(&mut machine.ailments.lock()));
        machines().filter_map(Machine::process).for_each(|process| process.thaw());
    }

    /// Every running machine's disk, as it is `age` before `time`.
    async fn back_up(&self, time: Duration, age: Duration) -> Vec<Option<Image>> {
        self.world.sleep_until(time.saturating_sub(age)).await;
        let copy = |machine: &Machine| Some(machine.process()?.disk.lock().image());
        self.world.machines.iter().map(copy).collect()
    }

    /// `None` if the machine is down already.
    async fn crash(
        &self,
        machine: &Machine,
        fuse: Option<Fuse>,
        loses_power: bool,
    ) -> Option<Image> {
        let process = machine.process().filter(|_| self.crashed.lock().insert(machine.number))?;
        if let Some(fuse) = fuse {
            process.light(fuse);
            select! {
                _ = process.died_at.until(Option::is_some) => {},
                _ = self.world.sleep(self.world.interval() * FUSE_BLOCKS) => {},
            }
        }
        tracing::info!(at = ?self.world.elapsed(), machine = machine.number, "crashed");
        Some(machine.stop(&self.world, loses_power))
    }

    fn restart(&self, machine: &Machine, image: Image) {
        tracing::info!(at = ?self.world.elapsed(), machine = machine.number, "started");
        machine.start(&self.world, image);
        self.crashed.lock().remove(&machine.number);
    }

    /// Leaves the disk intact if the budget has no room.
    fn spoil(&self, machine: &Machine, image: Image, fate: Fate, old: Option<Image>) -> Image {
        if fate == Fate::Intact || !self.impair(machine) {
            return image;
        }
        let (event, spoilt) = match (fate, old) {
            (Fate::Old(_), Some(old)) => ("disk_old", old),
            (Fate::Corrupt, _) => {
                let mut spoilt = image.clone();
                spoilt.corrupt(&mut self.world.rng());
                ("disk_corrupt", spoilt)
            }
            _ => ("disk_wiped", Image::default()),
        };
        self.world.count(event, 1);
        self.world.record.lock().grounds.note_lost_data(machine.number);
        let journal = |disk: &Image| disk.clone().only(Journal::PARTITION);
        if event != "disk_wiped" && journal(&image) != journal(&spoilt) {
            *machine.journals_set_aside.lock() = Some(spoilt.journals_set_aside());
        }
        spoilt
    }

    /// Takes a place among the f for the machine, if there is one, until it has voted again and
    /// the chain has moved on.
    fn impair(&self, machine: &Machine) -> bool {
        let World { plan, spec, .. } = &*self.world;
        let is_validator = |it: &Machine| it.peer.index() < plan.validators || plan.joiners > 0;
        if !is_validator(machine) {
            return true;
        }
        let others = self.world.honest_machines().filter(|other| other.number != machine.number);
        let sound = others.filter(|other| is_validator(other) && self.is_sound(other));
        // Any follower may become a validator, and no committee is smaller than the first.
        let spare = if plan.joiners > 0 { plan.nodes() - plan.validators } else { 0 };
        let has_room = sound.count() >= spec.epoch_at(Height::GENESIS).quorum() + spare;
        if has_room {
            let loss = Loss { at: self.world.moment(), view: self.world.record.lock().view };
            self.losses.lock().insert(machine.number, loss);
            let has_not_voted = |it: &Machine| is_validator(it) && !self.has_voted(it);
            if self.world.honest_machines().any(has_not_voted) {
                self.world.count("loss_before_a_first_vote", 1);
            }
        }
        has_room
    }

    fn has_voted(&self, machine: &Machine) -> bool {
        let record = self.world.record.lock();
        record.history.vote_logs[machine.number].acts.iter().any(|(_, act)| view_of(act).is_some())
    }

    /// Whether it has lost nothing, or has got over its last loss.
    fn is_sound(&self, machine: &Machine) -> bool {
        let Some(loss) = self.losses.lock().get(&machine.number).copied() else { return true };
        let plan = &self.world.plan;
        let has_its_history = machine.gateway().is_some_and(|it| it.status().gaps.is_empty());
        if plan.segment_heights.is_some() && plan.retention.is_some() && !has_its_history {
            return false;
        }
        let record = self.world.record.lock();
        let mut acts = record.history.vote_logs[machine.number].acts.iter();
        acts.any(|(at, act)| *at > loss.at && view_of(act).is_some_and(|view| view > loss.view))
            && record.history.ledger.last().map_or(0, |block| block.header.view) >= loss.view
    }
}
