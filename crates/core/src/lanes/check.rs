//! The two steps of checking a batch. *Opening* it shows that its gateway signed these bytes, and is cheap but for new keys.
//! *Verifying* it shows that its senders signed every transfer, and is not.

use std::{sync::Arc, time::Duration};

use tollway_ledger::{DamagedKey, State, Verification, Verified};
use tollway_protocol::{Batch, ChainSpec, LaneTip, PublicKey, SignedBatchHeader, ValidatorIndex};

use super::{LaneBatch, limits::OPENINGS_A_SIGNATURE, log::Stage};
use crate::PeerId;

/// What a machine has to check signatures with.
#[derive(Clone, Copy, Debug)]
pub struct Checkers {
    /// How many checks may be under way at once.
    pub threads: usize,
    /// The signatures in a full check, which is fewer on a slower processor.
    pub size: u64,
}

impl Checkers {
    /// About how many signatures they verify in this time. A full check takes 10 ms.
    pub(super) fn signatures_in(self, time: Duration) -> u64 {
        self.threads as u64 * self.size * time.as_millis() as u64 / 10
    }
}

impl Default for Checkers {
    fn default() -> Self {
        Self { threads: 1, size: 2048 }
    }
}

/// Work for one thread. Signatures are cheaper by the thousand, so it spans lanes.
#[derive(Debug)]
pub struct Check(pub(super) Vec<Job>, pub(super) Arc<Verified>);

#[derive(Debug)]
pub(super) struct Job {
    pub lane: ValidatorIndex,
    /// The identity of the validator whose lane it is.
    pub gateway: PublicKey,
    pub tip: LaneTip,
    pub from: PeerId,
    pub batch: LaneBatch,
    /// `None` unless an earlier check has opened it.
    pub opened: Option<Arc<Batch>>,
    pub verify: Verify,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verify {
    No,
    /// In the next round.
    Later,
    Together,
    /// For a lane that has held a forgery, which makes all that is verified with it be verified again.
    Apart,
}

/// A [`Check`] that has been run.
#[derive(Debug)]
pub struct Checked {
    /// `None` for a batch that is not what its gateway signed.
    pub(super) stages: Vec<(Job, Option<Stage>)>,
    /// This node's copy of a key is wrong, so some batches were left unverified.
    pub damage: Option<DamagedKey>,
    /// How many transfers' signatures were verified and held, and how many more were copies of such.
    pub signatures: usize,
    pub copies: usize,
}

impl Check {
    /// `keys` is any committed state. A transfer names any key but its account's first, so every node that
    /// has the senders comes to the same verdict, whenever it checks.
    pub fn run(self, spec: &ChainSpec, keys: &State) -> Checked {
        let Self(jobs, verified) = self;
        let unopened = jobs.iter().filter(|job| job.opened.is_none());
        let all_signed = SignedBatchHeader::are_signed(spec, unopened.map(Job::signed));
        let open = |job: Job| {
            let is_signed = || all_signed || SignedBatchHeader::are_signed(spec, [job.signed()]);
            let batch = job.opened.clone().or_else(|| job.decode().filter(|_| is_signed()));
            let stage = batch.map(|batch| {
                // A batch is claimed only after this, so a cut names no keys that a quorum has yet to check.
                batch.weak_keys_by(|key| verified.is_weak(key));
                let senders = batch.transfers().iter().map(|signed| signed.transfer.last_signer());
                match senders.max() {
                    Some(sender) if sender.0 >= keys.accounts() => Stage::UnknownSender(sender),
                    _ => Stage::Opened(batch),
                }
            });
            (job, stage)
        };
        let stages = jobs.into_iter().map(open).collect();
        let mut checked = Checked { stages, damage: None, signatures: 0, copies: 0 };

        let together = checked.unverified(|verify| verify == Verify::Together);
        checked.verify(&together, spec, keys, &verified);
        for index in checked.unverified(|verify| matches!(verify, Verify::Together | Verify::Apart))
        {
            checked.verify(&[index], spec, keys, &verified);
        }
        checked
    }
}

impl Verify {
    /// How long the batch takes, in signatures.
    pub fn cost(self, batch: &LaneBatch) -> u64 {
        match self {
            Self::No | Self::Later => batch.weight().div_ceil(OPENINGS_A_SIGNATURE),
            Self::Together | Self::Apart => batch.weight(),
        }
    }
}

impl Job {
    fn signed(&self) -> &SignedBatchHeader {
        &self.batch.signed
    }

    /// `None` unless the header is this lane's, and the transfers are those that it names.
    fn decode(&self) -> Option<Arc<Batch>> {
        let (header, batch) =
            (self.signed().header, Batch::decode(self.batch.transfers.clone()).ok()?);
        let is_named = header.gateway == self.gateway
            && header.root == batch.digest()
            && self.batch.weight() == batch.weight();
        is_named.then(|| Arc::new(batch))
    }
}

impl Checked {
    /// The lane of each batch that holds a forgery.
    pub fn forgers(&self) -> impl Iterator<Item = ValidatorIndex> {
        let failed = self.stages.iter().filter(|(_, stage)| matches!(stage, Some(Stage::Failed)));
        failed.map(|(job, _)| job.lane)
    }

    /// The batches that this check has opened and found no fault with, each with its lane.
    pub fn opened(&self) -> impl Iterator<Item = (ValidatorIndex, &Arc<Batch>)> {
        self.passed().filter(|(job, _)| job.opened.is_none()).map(|(job, batch)| (job.lane, batch))
    }

    /// How many transfers it has dealt with, by which a node measures its speed. Copies do not count, or
    /// a liar could raise that speed with them. Nor do those that a later check will verify.
    pub fn transfers(&self) -> usize {
        let done = self.passed().filter(|(job, _)| job.verify != Verify::Later);
        done.map(|(_, batch)| batch.transfers().len()).sum::<usize>() - self.copies
    }

    fn passed(&self) -> impl Iterator<Item = (&Job, &Arc<Batch>)> {
        self.stages.iter().filter_map(|(job, stage)| Some((job, stage.as_ref()?.opened()?)))
    }

    /// The indexes of the batches that are only opened, among those that `is_wanted`.
    fn unverified(&self, is_wanted: impl Fn(Verify) -> bool) -> Vec<usize> {
        let is_due = |&index: &usize| {
            let (job, stage) = &self.stages[index];
            is_wanted(job.verify) && matches!(stage, Some(Stage::Opened(_)))
        };
        (0..self.stages.len()).filter(is_due).collect()
    }

    /// A forgery among several batches says nothing about any one of them.
    fn verify(&mut self, indexes: &[usize], spec: &ChainSpec, keys: &State, verified: &Verified) {
        let opened = |&index: &usize| self.stages[index].1.as_ref()?.opened().cloned();
        let batches: Option<Vec<_>> = indexes.iter().map(opened).collect();
        let batches = batches.expect("only opened batches are verified");
        let verdict = verified.verify(spec, keys, &Vec::from_iter(batches.iter().map(Arc::as_ref)));
        match (verdict, indexes) {
            (Ok(Verification::Signed { copies }), _) => {
                let count: usize = batches.iter().map(|batch| batch.transfers().len()).sum();
                self.signatures += count - copies;
                self.copies += copies;
                for (&index, batch) in indexes.iter().zip(batches) {
                    self.stages[index].1 = Some(Stage::Checked(batch));
                }
            }
            (Ok(Verification::Forged), &[index]) => self.stages[index].1 = Some(Stage::Failed),
            (Ok(Verification::Forged), _) => {}
            (Err(damage), _) => self.damage = Some(damage),
        }
    }
}
