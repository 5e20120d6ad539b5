//! What a node says of itself, to clients, peers and metrics. [`Condition`] decides.

use tollway_core::{
    chain::Chain,
    leaders::Ending,
    sync::{Activity, Condition},
    term::Term,
};
use tollway_ledger::State;
use tollway_protocol::{Height, ValidatorIndex, Version, api};

use super::{Node, Seat, ordered_height};
use crate::{limits, metrics::Metrics};

impl Node {
    /// `pending` is left at 0: only the gateway knows it.
    pub fn status(&self) -> api::Status {
        let (seat, chain) = (self.seat(), self.chain.snapshot());
        let Seat { peers, lanes, leaders, oversight, .. } = &*seat;
        let number = |place| seat.epoch().number_of(place);
        let (executed, settled) = (chain.executed().map(State::height), chain.settled_height());
        let load = lanes.read(|machine, now| machine.load(now));
        let ordered = ordered_height(&chain, &self.store);
        let condition = self.condition(&chain, ordered);
        let proved = ordered.min(self.store.proved());
        let open = self.open_slice().get().map(|open| open.finality.header);
        let open = open.filter(|header| header.height == proved.next());
        let now = self.host.now();
        let describe = |(validator, peer): (ValidatorIndex, _)| api::Peer {
            validator: number(validator),
            newest_protocol_version: if peer == peers.me() {
                Some(Version::NEWEST)
            } else {
                peers.directory().newest_version(peer)
            },
            silent_ms: peers.silence(peer).map(|silence| silence.as_millis() as u64),
            executed_height: executed
                .filter(|_| peer == peers.me())
                .or(lanes.read(|machine, _| machine.executed_by(validator))),
        };
        let gaps = self.retention.gaps().into_iter().take(limits::GAPS_SHOWN_MAX);
        let (view, report) = (lanes.view().get(), oversight.report.get());
        let describe_ending = |ending: &Ending| api::Eviction {
            term: ending.term.0,
            leader: number(leaders.of_term(ending.term)),
            time_ms: now.minus(self.host.since(ending.at)),
            reason: ending.cause.to_string(),
        };
        api::Status {
            network: self.spec.id(),
            version: crate::VERSION.to_owned(),
            protocol_version: self.spec.version_at(ordered.next()),
            validator: self.standing_number(),
            ordered_height: proved,
            open_slice: open
                .and_then(|it| Some(api::OpenSlice { number: it.slice()?, hash: it.hash() })),
            executed_height: executed.unwrap_or_default().min(proved),
            settled_height: settled.unwrap_or_default().min(proved),
            adopted_blocks: self.executor.adopted_blocks(),
            earliest_height: self.retention.earliest(),
            gaps: gaps.map(Into::into).collect(),
            spare: self.spare_disks(),
            disk_days: self.history.disk_days.get(),
            voting: condition.is_voting(),
            activity: self.describe(condition.activity()),
            conflicting_chain: self.is_halted(),
            time_ms: now,
            pending: 0,
            lane_open: false,
            backlog: load.own + load.others,
            budget: load.budget,
            term: Term::of(view).0,
            leaders: leaders.from(view).take(3).map(number).collect(),
            leader_bound_ms: report.bound.map(|bound| bound.as_millis() as u64),
            evictions: report.endings.iter().map(describe_ending).collect(),
            peers: (0..).map(ValidatorIndex).zip(peers.validators()).map(describe).collect(),
        }
    }

    /// A wiped validator votes again only once a quorum has gone on without it. So no disk is spare unless a
    /// voter is, however well the history is held.
    fn spare_disks(&self) -> Option<i32> {
        let spare = self.history.poll.spare()?;
        Some(if self.spare_voters() > 0 { spare } else { spare.min(0) })
    }

    /// What its status would say now.
    pub(super) fn is_voting(&self) -> bool {
        let chain = self.chain.snapshot();
        self.condition(&chain, ordered_height(&chain, &self.store)).is_voting()
    }

    /// `ordered` counts a commit that is in the store and not yet in `chain`.
    fn condition(&self, chain: &Chain, ordered: Height) -> Condition {
        let executed = chain.executed().map(State::height).unwrap_or_default();
        let (view, seat) = (self.finalized.view(), self.seat());
        let open = self.open_slice().get().map(|open| open.finality.header.height);
        Condition {
            is_validator: seat.validator.is_some(),
            is_halted: self.is_halted(),
            waits_for_choice: self.waits_for_choice(),
            waits_to_begin: self.waits_to_begin(),
            has_old_data: self.lost_view().is_some(),
            has_lost_votes: seat.witness.has_lost_votes(),
            has_latest_block: view > 0 && chain.ordered_view() >= Some(view),
            sync: chain.status().clone(),
            join: self.join.get(),
            is_behind: self.is_behind.get(),
            unexecuted_blocks: ordered.max(open.unwrap_or_default()).above(executed),
            k: self.spec.k(),
            hindrance: seat.standing.hindrance(),
            is_cut_off: seat.standing.is_cut_off(),
        }
    }

    fn is_handing_over(&self) -> bool {
        self.finalized.conflicts.choice().is_some_and(|choice| choice.handover_view.is_some())
    }

    fn describe(&self, activity: Activity) -> String {
        match activity {
            Activity::Halted => "halted".into(),
            Activity::WaitingForChoice if self.is_handing_over() => "waiting for a quorum of the new validators".into(),
            Activity::WaitingForChoice => "waiting for a quorum to sign the same `choice`".into(),
            Activity::WaitingToBegin => match self.objection_to_begin.get() {
                Some(reason) => format!("it will not begin a chain: {reason}"),
                None => "waiting for `tollway begin`, or to hear of a block".into(),
            },
            Activity::OldData => {
                "its data was wiped or put back: waiting for validators that remember the views in \
                 which it may have voted. If a third or more say this, they wait for their operators"
                    .into()
            }
            Activity::WaitingForWitnesses => {
                "waiting for validators that remember the views in which it may have voted".into()
            }
            Activity::Recovering(step) => step,
            Activity::Diverged => "diverged".into(),
            Activity::Voting => "voting".into(),
            Activity::Following => "following".into(),
            Activity::Fenced => "waiting out the views in which it may have voted".into(),
            Activity::DiskHangs(waited) => {
                format!("waiting for its disk: a write has taken {} s so far", waited.as_secs())
            }
            Activity::ClockBehind(behind) => {
                let seconds = behind.as_secs();
                format!("waiting for its clock: the last block is dated {seconds} s ahead")
            }
            Activity::CutOff => "out of touch with a quorum".into(),
            Activity::Behind => "behind".into(),
        }
    }

    pub(super) async fn show_voting(self, metrics: Metrics) {
        loop {
            let (seat, is_voting) = (self.seat(), self.is_voting());
            seat.freshness.is_voting.set(is_voting);
            metrics.voting.set(is_voting.into());
            let clock_behind = seat.standing.clock_behind().unwrap_or_default();
            metrics.clock_behind_ms.set(clock_behind.as_millis() as i64);
            let leader = seat.leaders.of(seat.lanes.view().get());
            metrics.leader.set(seat.epoch().number_of(leader).into());
            metrics.in_touch.set(self.quorum_height().is_some().into());
            self.host.sleep(self.epoch().rules().block_interval()).await;
        }
    }
}
