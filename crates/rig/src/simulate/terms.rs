//! Who led in a run, and the verdict that liars cannot have an honest leader evicted.

use std::sync::Arc;

use tollway_core::{leaders::limits::SLICED_TERM_INTERVALS, term::Term};
use tollway_node::Leaders;
use tollway_p2p::PeerId;
use tollway_protocol::{ChainSpec, Epoch, Rules};

use super::{plan::Plan, world::Record};
use crate::lies::first_term;

/// The terms that a run has reached, from the first in which a leader may propose.
pub struct Terms(Vec<Served>);

struct Served {
    term: Term,
    leader: PeerId,
    is_honest: bool,
    /// Whether the chain began in an earlier term or this one, and a later one began before its last view or its time.
    was_cut_short: bool,
}

impl Terms {
    pub fn of(plan: &Plan, spec: &ChainSpec, record: &Record) -> Self {
        let of_committee = |epoch: &Arc<Epoch>| Self::of_committee(plan, spec, record, epoch);
        Self(spec.committees().flat_map(of_committee).collect())
    }

    /// Each handover skips half a million terms, and shuffles the leaders.
    fn of_committee(plan: &Plan, spec: &ChainSpec, record: &Record, epoch: &Epoch) -> Vec<Served> {
        let headers = record.history.ledger.iter().map(|block| &block.header);
        let headers =
            headers.filter(|it| spec.epoch_at(it.height).committee() == epoch.committee());
        let last_header = headers.clone().find(|it| spec.successors_of(it.height).is_some());
        let slices = record.slices.finals.values().map(|slice| slice.header().view);
        let views = Vec::from_iter(headers.clone().map(|header| header.view).chain(slices));
        // With slices a term also ends after its time. It began after the last block before its own.
        let has_had_its_time = |term: Term| {
            let date_of_last = |term| headers.clone().rfind(|it| Term::of(it.view) <= term);
            let first = date_of_last(Term(term.0 - 1)).or(headers.clone().next());
            first.zip(date_of_last(term)).is_some_and(|(first, last)| {
                let rules = spec.epoch_at(last.height).rules();
                let interval = rules.block_interval().max(Rules::default().block_interval());
                let longest = interval * (SLICED_TERM_INTERVALS - 2);
                rules.slices() > 1 && last.time.since(first.time) >= longest
            })
        };
        let first = match views.first() {
            _ if epoch.committee() == 0 => first_term(),
            Some(&view) => Term::of(view),
            None => return Vec::new(),
        };
        let last = Term::of(last_header.map_or(record.view, |header| header.view));
        let leaders = Leaders::of_epoch(spec, epoch);
        let served = |term: Term| {
            let leader = PeerId(epoch.number_of(leaders.of_term(term)));
            let last_view = term.next().first_view() - 1;
            let has_begun = views.first().is_some_and(|&first| first <= last_view);
            let was_cut_short =
                has_begun && term < last && !views.contains(&last_view) && !has_had_its_time(term);
            Served { term, leader, is_honest: plan.is_honest(leader), was_cut_short }
        };
        (first.0..=last.0).map(Term).map(served).collect()
    }

    /// With no faults the network is healthy, and nothing that liars do may end an honest leader's term.
    pub fn failure(&self, plan: &Plan) -> Option<String> {
        let is_wronged = |served: &&Served| served.is_honest && served.was_cut_short;
        let Served { term, leader, .. } = self.0.iter().find(is_wronged)?;
        plan.episodes.is_empty().then(|| {
            format!("an honest leader keeps its term in a healthy network: {leader} lost {term:?}")
        })
    }

    pub fn events(&self) -> [(&'static str, u64); 3] {
        let count = |holds: fn(&&Served) -> bool| self.0.iter().filter(holds).count() as u64;
        [
            ("liar_led", count(|served| !served.is_honest)),
            ("lying_leader_replaced", count(|served| !served.is_honest && served.was_cut_short)),
            ("honest_leader_replaced", count(|served| served.is_honest && served.was_cut_short)),
        ]
    }
}
