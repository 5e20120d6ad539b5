//! Who led in a run, and the verdict that liars cannot have an honest leader evicted.

use tollway_core::term::Term;
use tollway_node::{Leaders, p2p::PeerId};
use tollway_protocol::ChainSpec;

use super::{plan::Plan, world::Record};
use crate::lies::first_term;

/// The terms that a run has reached, from the first in which a leader may propose.
pub struct Terms(Vec<Served>);

struct Served {
    term: Term,
    leader: PeerId,
    is_honest: bool,
    /// Whether the chain began in an earlier term or this one, and a later one began before its last view.
    was_cut_short: bool,
}

impl Terms {
    pub fn of(plan: &Plan, spec: &ChainSpec, record: &Record) -> Self {
        if plan.joiners > 0 {
            // Each handover skips half a million terms, and shuffles the leaders.
            return Self(Vec::new());
        }
        let (leaders, last) = (Leaders::new(spec), Term::of(record.view));
        let views = Vec::from_iter(record.history.ledger.iter().map(|block| block.header.view));
        let served = |term: Term| {
            let (leader, last_view) =
                (PeerId(leaders.of_term(term).0), term.next().first_view() - 1);
            let has_begun = views.first().is_some_and(|&first| first <= last_view);
            let was_cut_short = has_begun && term < last && !views.contains(&last_view);
            Served { term, leader, is_honest: plan.is_honest(leader), was_cut_short }
        };
        Self((first_term().0..=last.0).map(Term).map(served).collect())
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
