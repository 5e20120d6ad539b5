//! Carries a schedule out on real processes.
//!
//! Faults overlap, so none is undone by itself. At each step, what each node should be is worked out
//! from all the faults in force, and the node is made so.

use std::{collections::BTreeSet, ops::Range, path::PathBuf, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use tokio::{task::block_in_place, time::timeout};
use tollway_node::Leaders;
use tollway_protocol::api;

use super::{
    Cuts, disk,
    schedule::{Aim, Fault, Kind},
};
use crate::{
    check::{Heard, Moment, NodeNumber, moment},
    limits::{CONTROL_POLL, HEALTH_TIMEOUT},
    local::LocalNetwork,
    record::Recorder,
    tap::Disturbance,
};

/// A fault as it really happened.
#[derive(Clone, Debug, serde::Serialize)]
pub struct Strike {
    pub during: Range<Moment>,
    #[serde(skip)]
    pub kind: Kind,
    pub victims: BTreeSet<usize>,
    pub degree: i64,
    pub description: String,
}

pub struct Saboteur<'a> {
    network: &'a mut LocalNetwork,
    recorder: &'a Recorder,
    leaders: Leaders,
    validators: usize,
    tolerated: usize,
    liars: BTreeSet<usize>,
    conditions: Vec<Condition>,
    in_force: Vec<Strike>,
    pub past: Vec<Strike>,
    /// When no more than f validators were faulty or recovering. The last has no end.
    pub calm: Vec<Range<Moment>>,
    pub cuts: Cuts,
}

#[derive(Clone, Default)]
struct Condition {
    is_paused: bool,
    disturbance: Disturbance,
    /// It has not been seen to vote since it was last a victim.
    is_impaired: bool,
    /// It has not been seen to vote, with a disk to spare or its history whole, since it last lost data.
    has_lost_data: bool,
}

impl<'a> Saboteur<'a> {
    pub fn new(
        network: &'a mut LocalNetwork,
        recorder: &'a Recorder,
        liars: BTreeSet<usize>,
    ) -> Result<Self> {
        let genesis = network.folder().spec()?;
        Ok(Self {
            leaders: Leaders::new(&genesis),
            validators: genesis.newest_epoch().validators().len(),
            tolerated: genesis.newest_epoch().faults(),
            conditions: vec![Condition::default(); network.folder().nodes()],
            network,
            recorder,
            liars,
            in_force: Vec::new(),
            past: Vec::new(),
            calm: Vec::new(),
            cuts: Cuts::default(),
        })
    }

    /// Returns with every node running and undisturbed.
    pub async fn run(&mut self, schedule: Vec<Fault>, length: Duration) -> Result<()> {
        let mut schedule = schedule.into_iter().peekable();
        while self.now() < moment(length) || schedule.peek().is_some() || !self.in_force.is_empty()
        {
            self.notice_exits()?;
            block_in_place(|| {
                if let Some(fault) = schedule.next_if(|it| moment(it.during.start) <= self.now()) {
                    self.begin(fault)?;
                }
                self.end_due()?;
                self.enforce()
            })?;
            self.notice_recoveries().await;
            self.note_calm();
            tokio::time::sleep(CONTROL_POLL).await;
        }
        self.past.sort_by_key(|strike| strike.during.start);
        Ok(())
    }

    /// Goes on watching the nodes, and never returns unless it cannot.
    pub async fn stand_by(&mut self) -> Result<()> {
        self.run(Vec::new(), Duration::from_secs(u32::MAX.into())).await
    }

    /// Notes each node that has ended by itself. The next step starts it again.
    fn notice_exits(&mut self) -> Result<()> {
        for node in self.network.started().collect::<Vec<_>>() {
            if let Some(exit) = self.network.process(node)?.exit()? {
                let heard = Heard::Stopped(format!("{exit}\n{}", self.network.log_tail(node)));
                self.recorder.notebook.hear(node as NodeNumber, self.now(), heard);
                self.kill(node);
                self.conditions[node].is_impaired = true;
            }
        }
        Ok(())
    }

    fn kill(&mut self, node: usize) {
        self.network.kill(node);
        self.recorder.notebook.note_killed(node as NodeNumber);
    }

    fn now(&self) -> Moment {
        self.recorder.notebook.now()
    }

    fn begin(&mut self, Fault { during, mut kind, aim, degree, seed }: Fault) -> Result<()> {
        let next_view = self.recorder.highest_view() + 1;
        let (mut victims, mut remarks): (BTreeSet<_>, _) = match aim {
            Aim::Nodes(nodes) => (nodes.into_iter().collect(), Vec::new()),
            Aim::Leaders(count) => (
                self.leaders.from(next_view).take(count).map(|leader| leader.index()).collect(),
                vec!["next to lead".to_owned()],
            ),
        };
        if kind.loses_data() {
            match self.may_lose_data(&victims) {
                spare if spare.is_empty() => {
                    remarks.push(format!("in place of {kind}, which would be one more than f"));
                    kind = Kind::Kill;
                }
                spare => victims = spare,
            }
        }
        if victims.contains(&0) {
            victims.extend((self.validators..self.conditions.len()).take(1));
        }
        let start = self.now();
        for &node in &victims {
            remarks.extend(self.harm(node, kind, seed)?);
        }
        let amount = match kind {
            Kind::Delay | Kind::Skew => format!(" {degree} ms"),
            Kind::Loss => format!(" {degree}%"),
            _ => String::new(),
        };
        let description = format!("{kind}{amount} {victims:?} {}", remarks.join("; "));
        let during = start..moment(during.end);
        self.in_force.push(Strike { during, kind, victims, degree, description });
        self.enforce()
    }

    /// As many of `wanted` as can lose data with no more than f lying or lacking data at once.
    fn may_lose_data(&self, wanted: &BTreeSet<usize>) -> BTreeSet<usize> {
        let is_sound =
            |node: &usize| !self.conditions[*node].has_lost_data && !self.liars.contains(node);
        let unsound = (0..self.validators).filter(|node| !is_sound(node)).count();
        wanted
            .iter()
            .copied()
            .filter(is_sound)
            .take(self.tolerated.saturating_sub(unsound))
            .collect()
    }

    fn harm(&mut self, node: usize, kind: Kind, seed: u64) -> Result<Vec<String>> {
        self.conditions[node].is_impaired = true;
        self.conditions[node].has_lost_data |= kind.loses_data();
        if kind.stops_victims() {
            self.kill(node);
        }
        let data = self.network.data_path(node);
        match kind {
            Kind::Wipe => disk::remove(&data)?,
            Kind::Corrupt => return Ok(disk::corrupt(&data, seed)?),
            Kind::OldDisk => {
                if self.network.pause(node).is_ok() {
                    self.conditions[node].is_paused = true;
                    std::thread::sleep(CONTROL_POLL);
                }
                disk::copy(&data, &self.backup_path(node))?;
            }
            _ => {}
        }
        Ok(Vec::new())
    }

    fn end_due(&mut self) -> Result<()> {
        let now = self.now();
        let due: Vec<_> = self.in_force.extract_if(.., |strike| strike.during.end <= now).collect();
        for mut strike in due {
            for &node in strike.victims.iter().filter(|_| strike.kind == Kind::OldDisk) {
                self.kill(node);
                disk::remove(&self.network.data_path(node))?;
                std::fs::rename(self.backup_path(node), self.network.data_path(node))?;
            }
            strike.during.end = now;
            self.past.push(strike);
        }
        Ok(())
    }

    fn backup_path(&self, node: usize) -> PathBuf {
        self.network.data_path(node).with_extension("old")
    }

    fn enforce(&mut self) -> Result<()> {
        for node in 0..self.conditions.len() {
            let disturbance = self.disturbance(node);
            let should_stop = self.kinds(node).any(Kind::stops_victims);
            let should_pause = self.kinds(node).any(|kind| kind == Kind::Pause);
            let condition = &mut self.conditions[node];
            if disturbance != condition.disturbance {
                disturbance.write(&self.network.folder().node_path(node))?;
                condition.disturbance = disturbance;
            }
            if should_stop {
                continue;
            }
            if self.network.process(node).is_err() {
                self.network.start(node)?;
                condition.is_paused = false;
            }
            // A process that has just ended takes no signal, and is noticed at the next step.
            match (std::mem::replace(&mut condition.is_paused, should_pause), should_pause) {
                (false, true) => _ = self.network.pause(node),
                (true, false) => _ = self.network.resume(node),
                _ => {}
            }
        }
        self.note_cuts();
        Ok(())
    }

    /// A node that is down reads no controls, so its deafness counts only while it runs.
    fn note_cuts(&mut self) {
        let is_down = |node| self.kinds(node).any(|it| it.stops_victims() || it == Kind::Pause);
        let mut links = BTreeSet::new();
        for (node, condition) in self.conditions.iter().enumerate() {
            if is_down(node) {
                let others = (0..self.conditions.len()).filter(|&other| other != node);
                links.extend(others.map(|other| (node, other)));
            } else {
                links.extend(condition.disturbance.deaf_to.iter().map(|&it| (it.into(), node)));
            }
        }
        self.cuts.note(self.now(), links);
    }

    fn kinds(&self, node: usize) -> impl Iterator<Item = Kind> {
        let its = self.in_force.iter().filter(move |strike| strike.victims.contains(&node));
        its.map(|strike| strike.kind)
    }

    fn disturbance(&self, node: usize) -> Disturbance {
        let mut disturbance = Disturbance::default();
        for Strike { kind, victims, degree, .. } in &self.in_force {
            let is_victim = victims.contains(&node);
            let across = (0..self.conditions.len()).filter(|it| victims.contains(it) != is_victim);
            match (kind, is_victim) {
                (Kind::Partition, _) | (Kind::Deafen, true) | (Kind::Mute, false) => {
                    disturbance.deaf_to.extend(across.map(|peer| peer as u16));
                }
                (Kind::Delay, true) => disturbance.delay_ms = *degree as u64,
                (Kind::Loss, true) => disturbance.loss_percent = *degree as u32,
                (Kind::Skew, true) => disturbance.clock_ahead_ms = *degree,
                _ => {}
            }
        }
        disturbance
    }

    async fn notice_recoveries(&mut self) {
        let is_mending = |node: &usize| {
            let condition = &self.conditions[*node];
            (condition.is_impaired || condition.has_lost_data) && self.kinds(*node).next().is_none()
        };
        let ask = async |node| {
            let status = self.network.probe(node).json::<api::Status>("/v1/status");
            Some((node, timeout(HEALTH_TIMEOUT, status).await.ok()?.ok()?))
        };
        let statuses = join_all((0..self.validators).filter(is_mending).map(ask)).await;
        for (node, status) in statuses.into_iter().flatten().filter(|(_, status)| status.voting) {
            let is_whole =
                status.earliest_height.is_some_and(|it| it <= self.recorder.oldest_owed());
            self.conditions[node].is_impaired = false;
            self.conditions[node].has_lost_data &= !is_whole && status.spare < Some(1);
        }
    }

    fn note_calm(&mut self) {
        let is_faulty =
            |node: &usize| self.conditions[*node].is_impaired || self.liars.contains(node);
        let is_calm = (0..self.validators).filter(is_faulty).count() <= self.tolerated;
        let now = self.now();
        match self.calm.last_mut().filter(|calm| calm.end == Moment::MAX) {
            Some(calm) if !is_calm => calm.end = now,
            None if is_calm => self.calm.push(now..Moment::MAX),
            _ => {}
        }
    }
}
