//! Carries out a benchmark's faults, and times each victim's return.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::join_all;
use rand::{SeedableRng, rngs::ChaCha8Rng};
use tokio::time::{sleep_until, timeout};
use tollway_protocol::Height;

use super::{
    absence::Absence,
    cast::Cast,
    fault::{Fault, Kind, Schedule},
    machines::Machines,
};
use crate::{
    limits::{RETURN_POLL, RETURN_STATUS_WAIT},
    local::{LocalNetwork, TIMEOUT},
    tap::Disturbance,
};

const DIVERGENCES: &str = r#"tollway_events_total{kind="divergence"}"#;

pub struct Outages<'a> {
    pub network: &'a mut LocalNetwork,
    pub machines: &'a Machines,
    pub schedule: &'a Schedule,
    pub cast: &'a Cast,
    pub victims: usize,
    pub seed: u64,
}

/// What the faults have done so far.
#[derive(Default)]
struct State {
    absences: Vec<Absence>,
    /// By node, those that have returned and have not voted yet.
    awaited: BTreeMap<usize, Awaited>,
    cut_off: BTreeSet<usize>,
    /// By node, how many times it has been told to diverge.
    divergences: BTreeMap<usize, u32>,
}

struct Awaited {
    absence: usize,
    returned_at: Instant,
    seen_at: Instant,
    /// The chain's height at its return. A node that wakes believes for a moment that it is current.
    height: Height,
    /// Its count of divergences before it was told of one, until that count has risen.
    divergences_before: Option<u64>,
}

impl Outages<'_> {
    /// Returns once all are back, so that the audit covers them, or long after the load has ended.
    pub async fn run(mut self, zero: Instant, seconds: u32) -> Result<Vec<Absence>> {
        let at = |second: u32| zero + Duration::from_secs(second.into());
        let (mut state, mut rng) = (State::default(), ChaCha8Rng::seed_from_u64(self.seed));
        for fault in &self.schedule.faults {
            self.watch(&mut state, at(fault.from_second)).await?;
            sleep_until(at(fault.from_second).into()).await;
            let first = state.absences.len();
            self.strike(&mut state, fault, &mut rng).await?;
            if let Some(until) = fault.until_second {
                sleep_until(at(until).into()).await;
                self.bring_back(&mut state, first).await?;
            }
        }
        self.watch(&mut state, at(seconds)).await?;
        for awaited in state.awaited.values() {
            state.absences[awaited.absence].outlasted_load = true;
        }
        self.watch(&mut state, at(seconds) + TIMEOUT).await?;
        Ok(state.absences)
    }

    /// Those that have not recovered from the last fault come first, or more than f would be out at once.
    async fn strike(
        &mut self,
        state: &mut State,
        fault: &Fault,
        rng: &mut ChaCha8Rng,
    ) -> Result<()> {
        let status = self.network.probe(self.cast.witness).full_status().await?;
        let leaders = Vec::from_iter(status.leaders.into_iter().map(usize::from));
        let mut first = Vec::from_iter(std::mem::take(&mut state.awaited).into_keys());
        first.extend(&leaders);
        let victims = self.cast.victims(&first, self.victims, rng);
        let struck = Vec::from_iter(victims.into_iter().zip(fault.kinds.iter().copied().cycle()));
        for (number, &(node, kind)) in struck.iter().enumerate() {
            match kind {
                Kind::Kill | Kind::Wipe => self.network.kill(node),
                Kind::Pause => self.network.pause(node)?,
                Kind::CutOff => _ = state.cut_off.insert(node),
                // It recovers at once, so it diverges when the others would return.
                Kind::Diverge => {}
            }
            let turn = leaders.iter().position(|&leader| leader == node);
            let is_slow = number + self.schedule.slow_victims >= struck.len();
            state.absences.push(Absence::new(node, kind, fault, turn, is_slow));
        }
        self.write_links(state)?;
        let mut wiped = struck.iter().filter(|(_, kind)| *kind == Kind::Wipe);
        wiped.try_for_each(|&(node, _)| self.network.wipe(node))
    }

    /// Ends the absences from this index on.
    async fn bring_back(&mut self, state: &mut State, first: usize) -> Result<()> {
        let height = self.network.probe(self.cast.witness).status().await?.ordered_height;
        for (absence, &Absence { node, kind, is_slow, .. }) in
            state.absences.iter().enumerate().skip(first)
        {
            let mut divergences_before = None;
            match kind {
                Kind::Kill | Kind::Wipe => self.network.start(node)?,
                Kind::Pause => self.network.resume(node)?,
                Kind::CutOff => _ = state.cut_off.remove(&node),
                Kind::Diverge => {
                    let count = self.network.reader(node)?.count(DIVERGENCES).await;
                    divergences_before =
                        Some(count.with_context(|| {
                            format!("node {node} is not up, so it cannot diverge")
                        })?);
                    *state.divergences.entry(node).or_default() += 1;
                }
            }
            self.network.set_steal(node, is_slow.then(|| self.machines.steal()))?;
            let now = Instant::now();
            let awaited =
                Awaited { absence, returned_at: now, seen_at: now, height, divergences_before };
            state.awaited.insert(node, awaited);
        }
        self.write_links(state)
    }

    fn write_links(&self, state: &State) -> Result<()> {
        let folder = self.network.folder();
        for node in 0..folder.nodes() {
            let is_unheard =
                |peer: &usize| state.cut_off.contains(&node) || state.cut_off.contains(peer);
            let deaf_to = (0..folder.nodes()).filter(is_unheard).map(|peer| peer as u16).collect();
            let divergences = state.divergences.get(&node).copied().unwrap_or(0);
            Disturbance { deaf_to, divergences, ..self.machines.link(node, self.cast) }
                .write(&folder.node_path(node))?;
        }
        Ok(())
    }

    /// Follows those that have returned, until all of them vote or it is time.
    async fn watch(&self, state: &mut State, until: Instant) -> Result<()> {
        while !state.awaited.is_empty() && Instant::now() < until {
            self.network.ensure_alive()?;
            let looks = state.awaited.iter_mut().map(async |(&node, awaited)| {
                let activity = timeout(RETURN_STATUS_WAIT, self.activity(node, awaited)).await;
                (node, Instant::now(), activity.ok().and_then(Result::ok))
            });
            for (node, now, activity) in join_all(looks).await {
                let awaited = state.awaited.get_mut(&node).expect("it was just asked");
                let absence = &mut state.absences[awaited.absence];
                let elapsed = now - std::mem::replace(&mut awaited.seen_at, now);
                match activity {
                    None => absence.note("not answering", elapsed),
                    Some(Activity::Other(activity)) => absence.note(&activity, elapsed),
                    Some(Activity::Voting) => {
                        absence.votes_after(now - awaited.returned_at);
                        state.awaited.remove(&node);
                    }
                }
            }
            sleep_until(until.min(Instant::now() + RETURN_POLL).into()).await;
        }
        Ok(())
    }

    async fn activity(&self, node: usize, awaited: &mut Awaited) -> Result<Activity> {
        let probe = self.network.reader(node)?;
        if let Some(before) = awaited.divergences_before {
            if probe.count(DIVERGENCES).await? == before {
                return Ok(Activity::Other("yet to diverge".into()));
            }
            awaited.divergences_before = None;
        }
        let status = probe.full_status().await?;
        Ok(if !status.voting {
            Activity::Other(status.activity)
        } else if status.ordered_height <= awaited.height {
            Activity::Other("waiting for a new block".into())
        } else {
            Activity::Voting
        })
    }
}

enum Activity {
    Voting,
    /// In the node's words, if it gave any.
    Other(String),
}
