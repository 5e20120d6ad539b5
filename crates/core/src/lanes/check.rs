//! Checking batches: that their gateways signed them, and that their senders signed every transfer.

use std::sync::Arc;

use tollway_ledger::{DamagedKey, State};
use tollway_protocol::{Batch, ChainSpec, LaneTip, PublicKey, SignedBatchHeader, ValidatorIndex};

use super::{LaneBatch, log::Stage};
use crate::PeerId;

/// Work for one thread. Signatures are cheaper by the thousand, so it spans lanes.
#[derive(Debug)]
pub struct Check(pub(super) Vec<Job>);

#[derive(Debug)]
pub(super) struct Job {
    pub lane: ValidatorIndex,
    /// The identity of the validator whose lane it is.
    pub gateway: PublicKey,
    pub tip: LaneTip,
    pub from: PeerId,
    pub batch: LaneBatch,
}

/// A [`Check`] that has been run.
#[derive(Debug)]
pub struct Checked {
    /// `None` for a batch that is not what its gateway signed.
    pub(super) stages: Vec<(Job, Option<Stage>)>,
    /// This node's copy of a key is wrong, so some batches were left unchecked.
    pub damage: Option<DamagedKey>,
}

impl Check {
    /// `keys` is any committed state. An account's key never changes, so every node that has the
    /// senders' keys comes to the same verdict, whenever it checks.
    pub fn run(self, spec: &ChainSpec, keys: &State) -> Checked {
        let all_signed = SignedBatchHeader::are_signed(spec, self.0.iter().map(Job::signed));
        let open = |job: Job| {
            let is_signed = all_signed || SignedBatchHeader::are_signed(spec, [job.signed()]);
            let stage = job.decode().filter(|_| is_signed).map(|batch| {
                let senders = batch.transfers().iter().map(|signed| signed.transfer.signer());
                match senders.max() {
                    Some(sender) if sender.0 >= keys.accounts() => Stage::UnknownSender(sender),
                    _ => Stage::Checked(Arc::new(batch)),
                }
            });
            (job, stage)
        };
        let mut checked = Checked { stages: self.0.into_iter().map(open).collect(), damage: None };

        let transfers = checked.sound().flat_map(|(_, batch)| batch.transfers());
        if keys.are_signed(spec, transfers) == Ok(true) {
            return checked;
        }
        for (_, stage) in &mut checked.stages {
            let Some(Stage::Checked(batch)) = stage else { continue };
            match keys.are_signed(spec, batch.transfers()) {
                Ok(true) => {}
                Ok(false) => *stage = Some(Stage::Failed),
                Err(damage) => (*stage, checked.damage) = (Some(Stage::Unchecked), Some(damage)),
            }
        }
        checked
    }
}

impl Job {
    fn signed(&self) -> &SignedBatchHeader {
        &self.batch.signed
    }

    /// `None` unless the header is this lane's, and the transfers are those that it names.
    fn decode(&self) -> Option<Batch> {
        let (header, batch) =
            (self.signed().header, Batch::decode(self.batch.transfers.clone()).ok()?);
        let is_named = header.gateway == self.gateway
            && header.root == batch.digest()
            && self.batch.weight() == batch.weight();
        is_named.then_some(batch)
    }
}

impl Checked {
    /// The lane of each batch that holds a forgery.
    pub fn forgers(&self) -> impl Iterator<Item = ValidatorIndex> {
        let failed = self.stages.iter().filter(|(_, stage)| matches!(stage, Some(Stage::Failed)));
        failed.map(|(job, _)| job.lane)
    }

    /// The batches that passed, each with its lane.
    pub fn sound(&self) -> impl Iterator<Item = (ValidatorIndex, &Arc<Batch>)> {
        self.stages.iter().filter_map(|(job, stage)| match stage {
            Some(Stage::Checked(batch)) => Some((job.lane, batch)),
            _ => None,
        })
    }
}
