//! A change to a running network: what its operators sign to end one epoch and begin the next.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, ChainSpec, Epoch, EpochMark, Hash, Height, PublicKey, SecretKey, Signature, Timestamp,
    Verifier, Version, encode,
    limits::{CHANGE_EDITS_MAX, NOTICE_MAX_MS},
};

const APPROVAL: &str = "change";
const APPOINTMENT: &str = "operator";

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("it does not follow epoch {0}, the newest that is known")]
    Sequence(u32),
    #[error("the change before it is not in force until block {0}")]
    Pending(Height),
    #[error("it has expired")]
    Expired,
    #[error("its notice must be from 1 to {0} blocks")]
    Notice(u64),
    #[error("it has more than {CHANGE_EDITS_MAX} edits, or two of one thing")]
    Edits,
    #[error("the protocol version can only rise, and is {0} already")]
    Version(Version),
    #[error("the operator's key {0} is not signed by itself and by a validator of this network")]
    Appointment(PublicKey),
    #[error("validator {0} has no operator's key that could approve it")]
    NoOperator(u16),
    #[error("an approval is repeated, out of order, or not signed by its validator's operator")]
    Approval,
    #[error("it has {approvals} of the {needed} approvals that it needs")]
    TooFew { approvals: usize, needed: usize },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    /// The number of the epoch that it begins. Genesis begins epoch 0.
    pub epoch: u32,
    /// The mark of the epoch that it ends. Epoch 0 has none.
    pub replaces: Option<EpochMark>,
    /// The epoch begins this many blocks after the block that records the change.
    pub notice_blocks: u32,
    /// The latest time of a block that may record it. Otherwise whoever approves last could keep it
    /// back, and use it when the others no longer want it.
    pub expires_at: Timestamp,
    pub edits: Vec<Edit>,
}

/// One thing that differs from the epoch before. Their numbers are stable: new kinds go last.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Edit {
    Operator(Appointment),
    Fee(Amount),
    OpeningFee(Amount),
    /// Any later one is valid, so that a program that lacks it can still tell why it must stop.
    Version(Version),
}

/// Names the offline key with which one validator's operator approves changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Appointment {
    /// The validator's.
    pub identity: PublicKey,
    pub key: PublicKey,
    /// By the validator's identity, so that the others cannot take its say away.
    pub consent: Signature,
    /// By the key itself, so that a key which nobody holds cannot be appointed.
    pub possession: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approval {
    pub validator: u16,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedChange {
    pub change: Change,
    /// By ascending validator.
    pub approvals: Vec<Approval>,
}

impl Appointment {
    pub fn sign(spec: &ChainSpec, identity: &SecretKey, key: &SecretKey) -> Self {
        let message = encode(&(identity.public(), key.public()));
        let [consent, possession] =
            [identity, key].map(|signer| signer.sign(&spec.namespace(APPOINTMENT), &message));
        Self { identity: identity.public(), key: key.public(), consent, possession }
    }

    fn is_genuine(&self, spec: &ChainSpec, epoch: &Epoch) -> bool {
        let (namespace, identity) = (spec.namespace(APPOINTMENT), self.identity);
        let message = encode(&(identity, self.key));
        epoch.index_of(&identity).is_some()
            && self.key != identity
            && !self.key.is_weak()
            && identity.verify(&namespace, &message, &self.consent)
            && self.key.verify(&namespace, &message, &self.possession)
    }
}

impl Edit {
    fn overlaps(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Operator(one), Self::Operator(other)) => one.identity == other.identity,
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }
}

impl Change {
    pub fn ending(
        ended: &Epoch,
        notice_blocks: u32,
        expires_at: Timestamp,
        edits: Vec<Edit>,
    ) -> Self {
        Self { epoch: ended.number() + 1, replaces: ended.mark(), notice_blocks, expires_at, edits }
    }

    /// What operators compare, and sign.
    pub fn id(&self) -> Hash {
        Hash::tagged("tollway/change", self)
    }

    /// All that can be checked before anyone has approved it. `ended` is the epoch that it ends.
    pub fn check(&self, spec: &ChainSpec, ended: &Epoch) -> Result<(), ChangeError> {
        self.check_form(ended)?;
        self.check_appointments(spec, ended)
    }

    /// The key with which a validator's operator approves this change.
    ///
    /// A validator that has appointed none uses its identity. That key is online, so it may approve
    /// only appointments.
    pub fn approver(&self, ended: &Epoch, validator: u16) -> Option<PublicKey> {
        let identity = ended.validators().get(usize::from(validator))?.identity;
        match ended.operators()[usize::from(validator)] {
            None if self.edits.iter().all(|edit| matches!(edit, Edit::Operator(_))) => {
                Some(identity)
            }
            operator => operator,
        }
    }

    /// One for each validator whose approver is among the keys that `keys` gives for it.
    pub fn approvals_by<const KEYS: usize>(
        &self,
        spec: &ChainSpec,
        ended: &Epoch,
        keys: impl Fn(u16) -> [SecretKey; KEYS],
    ) -> Vec<Approval> {
        let (namespace, id) = (spec.namespace(APPROVAL), self.id());
        let approve = |validator| {
            let approver = self.approver(ended, validator)?;
            let key = keys(validator).into_iter().find(|key| key.public() == approver)?;
            Some(Approval { validator, signature: key.sign(&namespace, &id.0) })
        };
        (0..ended.validators().len() as u16).filter_map(approve).collect()
    }

    fn check_form(&self, ended: &Epoch) -> Result<(), ChangeError> {
        if self.epoch.checked_sub(1) != Some(ended.number()) || self.replaces != ended.mark() {
            return Err(ChangeError::Sequence(ended.number()));
        }
        let notice_max = NOTICE_MAX_MS / ended.rules().block_interval_ms;
        if !(1..=notice_max).contains(&u64::from(self.notice_blocks)) {
            return Err(ChangeError::Notice(notice_max));
        }
        let is_repeated =
            |(index, edit): (usize, &Edit)| self.edits[..index].iter().any(|it| it.overlaps(edit));
        if self.edits.len() > CHANGE_EDITS_MAX || self.edits.iter().enumerate().any(is_repeated) {
            return Err(ChangeError::Edits);
        }
        let version = ended.rules().version;
        if self.edits.iter().any(|edit| matches!(edit, Edit::Version(new) if *new <= version)) {
            return Err(ChangeError::Version(version));
        }
        Ok(())
    }

    fn check_appointments(&self, spec: &ChainSpec, ended: &Epoch) -> Result<(), ChangeError> {
        for edit in &self.edits {
            if let Edit::Operator(appointment) = edit
                && !appointment.is_genuine(spec, ended)
            {
                return Err(ChangeError::Appointment(appointment.key));
            }
        }
        Ok(())
    }
}

impl SignedChange {
    pub fn add(&mut self, approvals: Vec<Approval>) {
        self.approvals.extend(approvals);
        self.approvals.sort_by_key(|approval| approval.validator);
        self.approvals.dedup_by_key(|approval| approval.validator);
    }

    pub fn hash(&self) -> Hash {
        Hash::tagged("tollway/signed-change", self)
    }

    /// The mark of its epoch, if the block at this height records it.
    pub fn mark(&self, recorded_at: Height) -> EpochMark {
        let first_height = recorded_at.plus(self.change.notice_blocks.into());
        EpochMark { first_height, change: self.hash() }
    }

    /// Whether it may end `ended`. Its expiry is for whoever knows a block's time to check.
    pub fn verify(&self, spec: &ChainSpec, ended: &Epoch) -> Result<(), ChangeError> {
        self.change.check_form(ended)?;
        let (approvals, needed) = (self.approvals.len(), ended.quorum());
        if approvals < needed {
            return Err(ChangeError::TooFew { approvals, needed });
        }
        // Anyone may send a change. One approval is checked alone, so that a forgery costs little.
        self.check_approvals(spec, ended, &self.approvals[..1])?;
        self.check_approvals(spec, ended, &self.approvals)?;
        self.change.check_appointments(spec, ended)
    }

    /// Whether each of `approvals` is genuine, however few they are.
    pub fn check_approvals(
        &self,
        spec: &ChainSpec,
        ended: &Epoch,
        approvals: &[Approval],
    ) -> Result<(), ChangeError> {
        if !approvals.is_sorted_by(|one, next| one.validator < next.validator) {
            return Err(ChangeError::Approval);
        }
        let id = self.change.id().0;
        let claim = |&Approval { validator, signature }: &Approval| {
            let key = self.change.approver(ended, validator);
            Ok((key.ok_or(ChangeError::NoOperator(validator))?, id, signature))
        };
        let claims: Vec<_> = approvals.iter().map(claim).collect::<Result<_, _>>()?;
        if !Verifier::fastest().verify_all(&spec.namespace(APPROVAL), claims) {
            return Err(ChangeError::Approval);
        }
        Ok(())
    }
}
