//! One seed's run: a storm of faults under load, then a calm in which every honest node must recover.

use std::{
    collections::BTreeMap,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Duration,
};

use commonware_macros::select;
use commonware_runtime::{Runner, deterministic};
use futures::future::{join, join_all};
use tollway_protocol::{Hash, Header, Height, encode};

use super::{
    faults::Saboteur,
    hot_sender,
    machine::Machine,
    overload::Service,
    plan::Plan,
    readers, start_time,
    terms::Terms,
    waiting::Waits,
    world::{Record, World},
};
use crate::check::{Act, Heard, check, check_cuts, moment};

/// What one round of waking tasks takes.
const STEP: Duration = Duration::from_micros(10);

/// How long after the last fault a node has for each thing that it owes.
const RECOVERY_MAX: Duration = Duration::from_secs(60);

/// How long the blocks of the last certificates heard have to reach a disk.
const LAST_WRITES: Duration = Duration::from_millis(100);

/// A node that takes this much over four blocks to serve again is counted, but has not failed.
const RECOVERY_SLOW: Duration = Duration::from_secs(8);

pub struct Outcome {
    pub seed: u64,
    /// Of all that was sent, heard and signed, and of the order in which tasks ran.
    pub digest: Hash,
    pub events: BTreeMap<String, u64>,
    /// Of the blocks that were committed.
    pub headers: Vec<Header>,
    /// If the plan bounds them.
    pub waits: Option<Waits>,
    /// If the plan has overload.
    pub service: Option<Service>,
    /// Empty if every promise was kept.
    pub failures: Vec<String>,
}

pub fn run(plan: Plan) -> Outcome {
    let seed = plan.seed;
    catch_unwind(AssertUnwindSafe(|| run_and_check(plan))).unwrap_or_else(|panic| {
        let text = panic.downcast_ref::<&str>().copied();
        let text = text.or(panic.downcast_ref::<String>().map(String::as_str));
        let failures = vec![format!("panic: {}", text.unwrap_or("no message"))];
        let (events, headers, waits, service) = Default::default();
        Outcome { seed, digest: Hash::ZERO, events, headers, waits, service, failures }
    })
}

fn run_and_check(plan: Plan) -> Outcome {
    let seed = plan.seed;
    let config =
        deterministic::Config::new().with_seed(seed).with_cycle(STEP).with_start_time(start_time());
    let (spec, record, schedule, end, mut failures) =
        deterministic::Runner::new(config).start(async |context| {
            let world = World::new(context, plan.clone());
            let failures = world.live().await;
            (
                world.spec.clone(),
                world.record.clone(),
                world.context.auditor().state(),
                world.moment(),
                failures,
            )
        });
    let record = record.lock();
    let findings = check(&record.history).expect("the nodes took this genesis");
    for verdict in findings.verdicts.iter().filter(|verdict| verdict.broken > 0) {
        failures.push(format!("{}: {}", verdict.promise.words(), verdict.counterexamples[0]));
    }
    let Record { history, blocks, slices, lanes, .. } = &*record;
    let omissions = check_cuts(history, &spec, blocks, &slices.begun, &lanes.batches);
    failures.extend(slices.failure(blocks));
    failures.extend(omissions.as_ref().err().cloned());
    failures.extend(record.lanes.failures(&plan, &spec));
    let terms = Terms::of(&plan, &spec, &record);
    failures.extend(terms.failure(&plan));
    failures.extend(unjudged_vote(&record));
    let finals = slices.finals.values().map(|slice| slice.header());
    failures.extend(record.grounds.failures(blocks.iter().map(|it| it.header()).chain(finals)));
    let mut disconnections = record.disconnections.iter();
    if let Some((by, of, at)) =
        disconnections.find(|&&(by, of, _)| plan.is_honest(by) && plan.is_honest(of))
    {
        failures.push(format!("no honest node disconnects another: {by} did {of} at {at:?}"));
    }
    if record.events.get("divergence") > record.events.get("damage_reported") {
        failures.push("a node diverged that no fault had damaged".into());
    }
    let calm = &record.history.diaries[0].calm;
    let is_in_the_calm = |(_, at): &&(_, _)| calm.iter().any(|calm| calm.contains(at));
    if let Some(&(ticket, _)) = record.given_up.iter().find(is_in_the_calm) {
        let sent = record.history.diaries[0].sent[ticket as usize];
        failures.push(format!("a transfer that expires in the calm gets an outcome: {sent:?}"));
    }
    let waits = plan.wait_max.and_then(|_| record.timings.waits(end));
    if let Some(bound) = plan.wait_max.filter(|&it| !waits.is_some_and(|w| w.are_within(it))) {
        let found = waits.map_or("some node committed nothing".into(), |waits| waits.to_string());
        failures.insert(0, format!("no commit gap or wait passes {bound:?}: {found}"));
    }
    let service = plan.overload.as_ref().map(|overload| overload.service(&plan, &record));
    failures.extend(service.iter().flat_map(Service::failures));
    let mut events = record.events.clone();
    let acts = record.history.vote_logs.iter().flat_map(|log| log.acts.array_windows());
    let withdrawals =
        acts.filter(|[(at, act), (next_at, _)]| *act == Act::Voting(false) && at < next_at);
    let counts = [
        ("withdrawal_seen_between_votes", withdrawals.count() as u64),
        ("finalized_unsaved", record.grounds.finalized_unsaved),
        ("epoch_recorded", record.history.fees.len() as u64),
        ("block_committed", findings.blocks),
        ("transfer_committed", findings.transfers),
        ("transfer_at_its_senders_limit", findings.transfers_at_limit),
        ("transfer_left_out_for_its_reserve", omissions.unwrap_or_default()),
        ("leader_changed_with_hot_sender_at_limit", hot_sender::leader_changes(&record)),
    ];
    let counts = counts
        .into_iter()
        .chain(record.lanes.events(&spec, &record.blocks))
        .chain(terms.events())
        .chain(slices.events(blocks))
        .chain(service.iter().flat_map(Service::events));
    events.extend(counts.filter(|count| count.1 > 0).map(|(a, b)| (a.into(), b)));
    let digest = Hash::of(&[&encode(&record.history), schedule.as_bytes()]);
    let headers = record.history.ledger.iter().map(|block| block.header.clone()).collect();
    Outcome { seed, digest, events, headers, waits, service, failures }
}

/// The checker can judge the root behind a vote only if it has the block's header.
fn unjudged_vote(Record { history, grounds, .. }: &Record) -> Option<String> {
    let mut honest = history.vote_logs.iter().filter(|log| !history.liars.contains(&log.validator));
    honest.find_map(|log| {
        let is_unseen = |(_, act): &&(_, Act)| matches!(act, Act::Notarize { block, .. } if !grounds.headers.contains_key(block));
        let (_, vote) = log.acts.iter().find(is_unseen)?;
        Some(format!("a validator holds what it votes for: {} sent {vote:?}", log.validator))
    })
}

impl World {
    /// Returns what the nodes failed to do in the calm.
    async fn live(self: &Arc<Self>) -> Vec<String> {
        self.spawn(self.wires.clone().deliver());
        self.spawn(self.clone().observe());
        if let Some(notice_max) = self.plan.notice_max {
            self.spawn(self.clone().keep_changing(notice_max));
        }
        let punctual = self.machines.iter().filter(|it| !self.plan.starts_late(it.number));
        punctual.for_each(|machine| machine.launch(self));
        let mut failures = select! {
            (failures, ()) = join(self.storm_and_calm(), self.overload()) => failures,
            never = self.keep_busy() => never,
        };
        // Those that were sent in the last moments have yet to start.
        self.sleep(self.interval()).await;
        self.undecided.until(|&undecided| undecided == 0).await;
        self.diary(|diary| diary.calm.iter_mut().for_each(|calm| calm.end = self.moment()));

        let heard = self.diary(|diary| diary.exchanges.len());
        self.sleep(LAST_WRITES).await;
        // The ledger has only whole blocks.
        let sliced = self.record.lock().slices.top();
        if let Some(open) = sliced {
            let is_closed = || async { self.ledger_height() >= open };
            let debt = self.insist("close the last block", is_closed).await.err();
            failures.extend(debt.map(|debt| format!("in the calm: the network did not {debt}")));
        }
        self.diary(|diary| diary.exchanges.truncate(heard));
        self.machines.iter().for_each(|machine| drop(machine.stop(self, false)));
        failures
    }

    async fn keep_busy<Never>(self: &Arc<Self>) -> Never {
        loop {
            self.start_payments();
            self.start_reads();
            self.sleep(self.interval()).await;
        }
    }

    async fn storm_and_calm(self: &Arc<Self>) -> Vec<String> {
        futures::join!(Saboteur::run(self.clone()), self.sleep_until(self.plan.storm));
        tracing::info!(at = ?self.elapsed(), "healed");
        self.diary(|diary| diary.healed_at = Some(self.moment()));
        let view = self.record.lock().view;
        let inspect = async |machine: &Machine| {
            let debt = self.inspect(machine, view).await.err()?;
            let status = machine.gateway().map(|gateway| gateway.status());
            let status = status.map(|it| (it.activity, it.ordered_height.0, it.executed_height.0));
            Some(format!("in the calm: node {} did not {debt}: {status:?}", machine.peer))
        };
        let failures = join_all(self.honest_machines().map(inspect)).await;
        failures.into_iter().flatten().collect()
    }

    /// Has an honest node show that it is whole again, or says what it would not do.
    async fn inspect(self: &Arc<Self>, machine: &Machine, storm_view: u64) -> Result<(), String> {
        let has_vouched = || async {
            let is_new = |(_, act): &(_, Act)| matches!(*act, Act::Notarize { view, .. } if view > storm_view);
            let is_follower = !self.is_validator(machine.peer.0);
            is_follower
                || self.record.lock().history.vote_logs[machine.number].acts.iter().any(is_new)
        };
        self.insist("vouch for a new block", has_vouched).await?;
        self.insist("have a payment ordered", || self.pay_at(machine)).await?;
        let now = self.moment();
        let healed_at = self.diary(|diary| diary.healed_at).unwrap_or_default();
        let is_slow = now - healed_at > moment(RECOVERY_SLOW + self.interval() * 4);
        self.count("slow_recovery", is_slow.into());
        self.diary(|diary| diary.calm = std::iter::once(now..now).collect());

        // A payment after the storm may share its block with one from before.
        let sliced = self.record.lock().slices.top();
        let top = self.ledger_height().max(sliced.map_or(Height::GENESIS, Height::next));
        let is_level = || async {
            let Some(status) = machine.gateway().map(|it| it.status()) else { return false };
            self.hear(machine.peer.0, self.moment(), Heard::from(&status));
            status.executed_height >= top && (status.voting || status.validator.is_none())
        };
        self.insist("catch up", is_level).await?;
        self.insist("show its balances", || self.read(machine, readers::whole_state)).await?;
        for height in (1..=top.0).rev().map(Height) {
            let shows_it = || async move {
                !self.must_keep(machine, height)
                    || self.read(machine, |it| readers::block(it, height)).await
            };
            self.insist(&format!("show block {height}"), shows_it).await?;
        }
        Ok(())
    }

    /// A node that prunes still keeps every block in which a transfer may be live.
    /// A validator with shares answers for all.
    fn must_keep(&self, machine: &Machine, height: Height) -> bool {
        if self.plan.segment_heights.is_some() && machine.peer.index() < self.plan.validators {
            return true;
        }
        // The record may not have copied the newest block yet.
        let time =
            self.record.lock().history.ledger.get(height.0 as usize - 1).map(|it| it.header.time);
        let is_live = |time| self.now().since(time) <= self.plan.rules.lifetime_max();
        self.plan.retention.is_none() || time.is_none_or(is_live)
    }

    async fn insist<Done: Future<Output = bool>>(
        &self,
        debt: &str,
        attempt: impl Fn() -> Done,
    ) -> Result<(), String> {
        let deadline = self.elapsed() + RECOVERY_MAX;
        while !attempt().await {
            if self.elapsed() > deadline {
                return Err(debt.into());
            }
            self.sleep(self.interval() / 4).await;
        }
        Ok(())
    }
}
