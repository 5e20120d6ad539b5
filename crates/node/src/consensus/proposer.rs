//! Takes a leader's turn: waits for the block's time, sends a cut, and proposes what it derives from it.

use std::{cell::Cell, sync::Arc, time::SystemTime};

use commonware_macros::select;
use tollway_core::{
    chain::{Chain, Event, Stem},
    lanes::{Budget, Cut, CutKind, Reach, Salt},
    proposer::{Extension, Turn, awaited_view},
    voter::{Ballot, Proposal, may_repeat_in},
};
use tollway_host::watch::or_never;
use tollway_ledger::Reserve;
use tollway_protocol::{Batch, Hash, Height, Timestamp, ValidatorIndex};

use super::{Oversight, Voter};
use crate::{commit_path::LANES_LOG, executor::Executor, limits};

#[derive(Clone)]
pub struct Proposer {
    /// A proposal is also its leader's vote.
    pub voter: Voter,
    pub executor: Executor,
    pub oversight: Oversight,
    /// `None` on a follower, which is never asked to propose.
    pub me: Option<ValidatorIndex>,
}

/// How far a cut goes along each lane.
struct Choice {
    reaches: Vec<Reach>,
    /// Whether a lane stops at a change that has to wait for the next block.
    awaits_close: bool,
}

impl Proposer {
    /// Goes on from the notarized block or slice `last`, or repeats that. `None` gives up the turn.
    pub async fn propose(&self, view: u64, last: Hash, parent_view: u64) -> Option<Hash> {
        let Voter { host, spec, chain, lanes, deriver, standing, metrics, .. } = &self.voter;
        if !chain.snapshot().is_current() || standing.hindrance().is_some() {
            return None;
        }
        lanes.enter(view);
        // A validator that has yet to take its seat would miss the proposal, and no vote is sent twice. If a term has
        // failed since the parent, a quorum has voted for that.
        if view == parent_view + 1 {
            lanes.until(|lanes| lanes.quorum_heard_at(host.clock()).is_some()).await;
        }
        self.voter.adopt(last).await;
        let parent = chain.snapshot().slice(last).map_or(last, |open| open.slice.header().parent);
        if parent == last && chain.snapshot().is_run_full(parent) && may_repeat_in(view) {
            metrics.event("block_repeated");
            self.voter
                .verify_repeat(Proposal { view, parent, block: parent, parent_view })
                .await
                .ok()?;
            return Some(parent);
        }
        chain.until(|chain| !chain.is_run_full(parent)).await;
        let awaited = awaited_view(&chain.snapshot(), view, last);
        if self.voter.finalized.view() < awaited {
            metrics.event("finalization_awaited");
            self.voter.finalized.after(awaited - 1).await;
        }
        let Some(turn) = Turn::take(&chain.snapshot(), view, last) else {
            metrics.event("turn_given_up");
            return None;
        };
        if chain.snapshot().ordered().is_some_and(|top| turn.awaits_batches(top, standing.now())) {
            metrics.event("batches_awaited");
            // The next commit is owed only from the parent's. Half of the bound is left for the block itself.
            let (started, parent) = (host.clock(), turn.parent_height());
            chain.until(|chain| chain.ordered().is_some_and(|top| top.height >= parent)).await;
            host.timeout(self.oversight.bound() / 2, self.await_batches(parent, started)).await;
        }
        let (cut, started) = select! {
            () = self.until_steps_down(&turn) => {
                tracing::info!(view, "giving up the lead, since this machine is starved");
                metrics.event("turn_given_up");
                return None;
            },
            cut = self.cut(&turn, last) => cut?,
        };
        let rules = *chain.snapshot().rules_at(turn.parent_height().next());
        let time = rules.slice_time(cut.time, cut.slice());
        deriver.announce(cut);

        // Proposing is a vote, so it needs what a vote does, apart from the leader's own clock.
        let verdict = |ballot: &Ballot, chain: &_| ballot.verdict(spec, chain);
        let hash = deriver.decide(&mut deriver.ballot(view).await, verdict).await.ok()?;
        metrics.stages.observe("propose", host.since(started));
        // A lone validator has no other voter to wait for the block's time.
        let early_by = || time.since(standing.now().plus(spec.sitting().rules().clock_tolerance()));
        while spec.sitting().quorum() == 1 && !early_by().is_zero() {
            host.sleep(early_by().min(spec.sitting().rules().block_interval())).await;
        }
        Some(hash)
    }

    /// Each view waits for its leader's checks and messages, so a starved one leaves its term to the next.
    async fn until_steps_down(&self, turn: &Turn) {
        let Voter { host, standing, .. } = &self.voter;
        let wait = self.executor.is_starved().then(|| turn.steps_down_in(standing.now()));
        or_never(wait.flatten().map(|wait| host.sleep(wait))).await;
    }

    /// Also returns when it began on the cut.
    async fn cut(&self, turn: &Turn, last: Hash) -> Option<(Cut, SystemTime)> {
        match self.cut_slice(turn, last).await {
            Some(cut) => Some((cut, self.voter.host.clock())),
            None => self.cut_close(turn, last).await,
        }
    }

    /// Waits for the next slice that has any work. `None` if the block is to be closed first.
    async fn cut_slice(&self, turn: &Turn, last: Hash) -> Option<Cut> {
        let Voter { host, chain, lanes, standing, .. } = &self.voter;
        let (stem, mut passed) = (chain.snapshot().stem(last)?, turn.last_slice());
        if lanes.read(|machine, now| machine.is_overloaded(&stem.parent, now)) {
            return None;
        }
        let budget = || lanes.read(|machine, now| machine.budget(now));
        let schedule = || turn.schedule(standing.now());
        loop {
            let planned = schedule()?;
            let wait = planned.due(planned.next(passed, standing.now())?).since(standing.now());
            // A slow clock here must not use up the view.
            (wait <= planned.rules.block_interval()).then_some(())?;
            host.sleep(wait).await;

            let planned = schedule()?;
            let ready = async {
                loop {
                    let (seen, now) = (chain.snapshot(), standing.now());
                    if seen.last_final().is_some_and(|last| planned.is_recent(last, now))
                        && let Some(reserve) = seen.reserve_after(&stem)
                    {
                        return reserve;
                    }
                    chain.changed(&seen).await;
                }
            };
            let reserve = host.timeout(planned.time.since(standing.now()), ready).await?;

            let (planned, salt) = (schedule()?, Salt(host.random()));
            passed = planned.next(passed, standing.now())?;
            let Choice { reaches, awaits_close } =
                self.choose(&reserve, &stem, (planned.time, Some(passed)), budget(), salt);
            // Voters would replace a leader that cut no slice while a batch waits, so it then cuts an empty one.
            if awaits_close || reaches.iter().any(|reach| reach.batches > 0) {
                let cut = turn.cut(planned.time, *reserve.base().summary(), salt, reaches);
                return Some(Cut { kind: CutKind::Slice(passed), ..cut });
            }
        }
    }

    /// Waits for the block's time. Also returns when it began on the cut.
    async fn cut_close(&self, turn: &Turn, last: Hash) -> Option<(Cut, SystemTime)> {
        let Voter { host, spec, chain, lanes, standing, .. } = &self.voter;
        host.sleep(turn.delay(standing.now())).await;
        let with_reserve = |chain: &Chain| {
            let stem = chain.stem(last)?;
            Some((chain.reserve_after(&stem)?, stem))
        };
        let (reserve, stem) = chain.find(with_reserve).await;

        let (started, salt) = (host.clock(), Salt(host.random()));
        // An overdue block is made smaller, in case its size is why views are failing.
        let (time, halvings) = (turn.time(standing.now()), turn.halvings(standing.now()));
        let budget = lanes.read(|machine, now| machine.budget(now)).halved(halvings);
        let mut reaches = self.choose(&reserve, &stem, (time, None), budget, salt).reaches;
        let adds_nothing = turn.adds_nothing(standing.now());
        if adds_nothing {
            reaches.fill(Reach::default());
        }
        let mut cut = turn.cut(time, *reserve.base().summary(), salt, reaches);
        cut.kind = self.voter.epochs.to_record(stem.parent.compact(), time).into();
        if !adds_nothing && lanes.read(|machine, _| machine.has_junk()) {
            cut.reaches = self.extend(cut.clone(), budget, &reserve, &stem).await;
        }
        if spec.k() == 0 {
            cut = self.execute_first(cut, reserve, stem).await?;
        }
        Some((cut, started))
    }

    /// A gateway that has given up fewer blocks, or a liar, may spread a transfer on which this node has no
    /// verdict. No block could be derived from a cut that named it. Below version 7, one that has yet to see the
    /// last slice may spread a change which that slice would undo.
    fn choose(
        &self,
        reserve: &Reserve,
        stem: &Stem,
        (time, slice): (Timestamp, Option<u8>),
        budget: Budget,
        salt: Salt,
    ) -> Choice {
        let awaits_close = Cell::new(false);
        let is_held_back = |batch: &Batch| {
            let is_overruled = reserve.admits_overruled(batch.transfers());
            awaits_close.set(awaits_close.get() || is_overruled);
            is_overruled || reserve.may_withhold_verdict(time, batch.transfers())
        };
        let lanes = &self.voter.lanes;
        lanes.update(|lanes, now| {
            let reaches = lanes.choose_before(is_held_back, stem, slice, budget, salt, now);
            tracing::debug!(
                target: LANES_LOG,
                date_ms = time.0,
                slice,
                budget = budget.shared,
                lanes = ?lanes.depths(stem, &reaches),
            );
            Choice { reaches, awaits_close: awaits_close.get() }
        })
    }

    /// Lengthens a cut that `budget` has stopped short, by as much as its block would refuse.
    async fn extend(
        &self,
        mut cut: Cut,
        budget: Budget,
        reserve: &Reserve,
        stem: &Stem,
    ) -> Vec<Reach> {
        let Voter { host, spec, lanes, deriver, metrics, .. } = &self.voter;
        let (salt, time, started) = (cut.salt, cut.time, host.clock());
        let choose = |budget| self.choose(reserve, stem, (time, None), budget, salt).reaches;
        let longest = choose(budget.beside_junk(u64::MAX));
        if !Extension::is_worthwhile(&cut.reaches, &longest, spec.sitting().faults()) {
            return cut.reaches;
        }
        let mut extension = Extension::new(budget, stem.weight(), cut.reaches.clone());
        let search = async {
            loop {
                let named =
                    lanes.read(|lanes, _| lanes.named(&cut, stem.last().compact()))?.ok()?;
                let (deriver, reserve, stem) = (deriver.clone(), reserve.clone(), stem.clone());
                let derive =
                    move || Some(deriver.derive(&reserve, &stem, time, &named).ok()?.weights);
                let weights = host.compute_on_all_cores(derive).await?;
                cut.reaches = choose(extension.after(cut.reaches, weights)?);
                if cut.reaches == extension.best {
                    return Some(());
                }
            }
        };
        host.timeout(Extension::time_limit(reserve.rules()), search).await;
        metrics.stages.observe("extend_cut", host.since(started));
        extension.best
    }

    /// Returns once the batches that gateways write when they commit `parent` have had time to get ready.
    async fn await_batches(&self, parent: Height, started: SystemTime) {
        let Voter { host, spec, lanes, .. } = &self.voter;
        let until = async |holds: &(dyn Fn(usize, usize) -> bool + Sync)| loop {
            let (past, short) = lanes.read(|lanes, now| lanes.voters_past(parent, now));
            if holds(past, short) {
                return;
            }
            host.sleep(limits::COMMIT_POLL).await;
        };
        until(&|past, _| past + 1 >= spec.sitting().quorum()).await;
        // Otherwise the last gateway to commit would miss every block. A liar can only double the wait.
        host.timeout(host.since(started), until(&|_, short| short == 0)).await;
        host.sleep(limits::REWRITE_TIME).await;
    }

    /// With k = 0 a block carries its own root, so it is executed before anyone hears of it.
    async fn execute_first(&self, cut: Cut, reserve: Reserve, stem: Stem) -> Option<Cut> {
        let Voter { host, chain, lanes, deriver, .. } = &self.voter;
        let named = lanes.named(self.me?, Arc::new(cut.clone()), stem.last()).await.ok()?;
        let (deriver, before) = (deriver.clone(), reserve.base().clone());
        let derive = move || deriver.derive(&reserve, &stem, cut.time, &named);
        let body = Arc::new(host.compute_on_all_cores(derive).await.ok()?);
        let after =
            self.executor.execute(before, cut.time, body.clone(), |body| body.transfers()).await;
        let after = after.inspect_err(|breach| chain.report_damage(breach)).ok()?;
        let cut = Cut { carried: *after.summary(), ..cut };
        chain.apply(Event::Insert(body.seal(&cut).into_whole()?, Some(after))).await;
        Some(cut)
    }
}
