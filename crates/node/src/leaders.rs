//! Who leads each view: every validator in turn, in an order shuffled by the network's id, so that
//! neighbours in genesis (often one site) do not fail in a row.

use std::sync::Arc;

use commonware_consensus::{
    simplex::elector::{Config, Elector, RoundRobin},
    types::{Epoch, Round, View},
};
use commonware_cryptography::certificate::Scheme;
use tollway_protocol::{ChainSpec, VoteScheme};

use crate::p2p::{Directory, PeerId};

#[derive(Clone)]
pub struct Leaders(Arc<[PeerId]>);

impl Leaders {
    pub fn new(spec: &ChainSpec) -> Self {
        let participants = spec.vote_verifier().participants();
        let elector = Config::<VoteScheme>::build(elector(spec), participants);
        let directory = Directory::new(spec, &[]).expect("genesis was checked");
        let leader = |view| {
            let participant = elector.elect(Round::new(Epoch::zero(), View::new(view)), ());
            directory.peer(&participants[participant.get() as usize]).expect("it is in genesis")
        };
        let turns = participants.len() as u64;
        Self((turns..2 * turns).map(leader).collect())
    }

    pub fn of(&self, view: u64) -> PeerId {
        self.0[(view % self.0.len() as u64) as usize]
    }
}

/// The same order, for the engine.
pub fn elector(spec: &ChainSpec) -> RoundRobin {
    RoundRobin::shuffled(&spec.id().0)
}
