//! Checks finalizations: one pairing a block, however many answers name it at once.

use std::sync::Arc;

use tokio::sync::{Notify, Semaphore};
use tollway_protocol::{ChainSpec, Finality, ProofError};

pub(crate) struct Verifier {
    pub network: Arc<ChainSpec>,
    turn: Arc<Semaphore>,
    checked: Arc<Notify>,
}

impl Verifier {
    pub fn new(network: Arc<ChainSpec>) -> Self {
        Self { network, turn: Arc::new(Semaphore::new(1)), checked: Arc::default() }
    }

    /// Leaves `finality` with a finalization that the network remembers as checked, so that
    /// verifying whatever holds it costs only hashes.
    pub async fn prepare(&self, finality: &mut Finality) -> Result<(), ProofError> {
        let finalized = finality.descendants.last().unwrap_or(&finality.header).hash();
        let turn = loop {
            // A queue for the turn would wake hundreds of waiters one after another.
            let checked = self.checked.notified();
            if let Some(known) = self.network.known_finalization(finalized) {
                finality.finalization = known;
                return Ok(());
            }
            match self.turn.clone().try_acquire_owned() {
                Ok(turn) => break turn,
                Err(_) => checked.await,
            }
        };
        let (network, checked) = (self.network.clone(), self.checked.clone());
        let finalization = finality.finalization.clone();
        let check = tokio::task::spawn_blocking(move || {
            let verdict = network.finalized(&finalization);
            drop(turn);
            checked.notify_waiters();
            verdict
        });
        check.await.unwrap_or(Err(ProofError::Finalization)).map(drop)
    }
}
