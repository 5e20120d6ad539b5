//! Who leads each term: every validator in turn, in an order shuffled by the network's id, so that
//! neighbours in genesis (often one site) do not fail in a row.

use std::{num::NonZeroU32, sync::Arc};

use commonware_consensus::{
    simplex::elector::{Config, Elector, RoundRobin},
    types::{TermLength, ViewDelta},
};
use commonware_cryptography::certificate::Scheme;
use tollway_core::term::{TERM_VIEWS, Term};
use tollway_protocol::{ChainSpec, Epoch, ValidatorIndex, VoteScheme};

use crate::consensus::view_timeout;

#[derive(Clone)]
pub struct Leaders(Arc<[ValidatorIndex]>);

impl Leaders {
    /// The sitting committee's.
    pub fn new(spec: &ChainSpec) -> Self {
        Self::of_epoch(spec, spec.sitting())
    }

    pub fn of_epoch(spec: &ChainSpec, epoch: &Epoch) -> Self {
        let participants = epoch.vote_verifier().participants();
        let elector = Config::<VoteScheme>::build(elector(spec), participants);
        let leader = |term| {
            let participant = elector.elect(epoch.round(Term(term).first_view()), ());
            epoch.voter(participant).expect("the elector picks a participant")
        };
        let turns = participants.len() as u64;
        Self((turns..2 * turns).map(leader).collect())
    }

    pub fn of(&self, view: u64) -> ValidatorIndex {
        self.of_term(Term::of(view))
    }

    pub fn of_term(&self, term: Term) -> ValidatorIndex {
        self.0[(term.0 % self.0.len() as u64) as usize]
    }

    /// The leader of `view`, and then those of the terms that follow.
    pub fn from(&self, view: u64) -> impl Iterator<Item = ValidatorIndex> {
        (Term::of(view).0..).map(|term| self.of_term(Term(term)))
    }
}

/// The same order, for the engine.
pub fn elector(spec: &ChainSpec) -> RoundRobin {
    let length = TermLength::new(const { NonZeroU32::new(TERM_VIEWS as u32).unwrap() });
    let rules = spec.sitting().rules();
    let (stall_timeout, optimistic_views) = (view_timeout(rules), ViewDelta::zero());
    RoundRobin::shuffled(&spec.id().0).with_term(length, stall_timeout, optimistic_views)
}
