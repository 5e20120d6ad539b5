//! A change to a running network: what its operators sign to end one epoch and begin the next.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Amount, ChainSpec, Epoch, EpochMark, Hash, Height, PublicKey, Rules, SecretKey, Signature,
    Timestamp, Validator, ValidatorSecret, Version, at_most, encode,
    limits::{CHANGE_EDITS_MAX, EDITS_BYTES_MAX, NOTICE_MAX_MS, VALIDATORS_MAX},
    verifier,
};

pub(crate) const APPROVAL: &str = "change";
const JOINING: &str = "join";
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
    #[error("a change of validators or limits needs a notice of {0} blocks: propose it again")]
    ShortNotice(u64),
    #[error("it has too many edits, or two of one thing")]
    Edits,
    #[error("the protocol version can only rise, and is {0} already")]
    Version(Version),
    #[error("the operator's key {0} is not signed by itself and by a validator of this network")]
    Appointment(PublicKey),
    #[error("{0} cannot join: its keys are not proved, or a validator has or once had them")]
    Joiner(PublicKey),
    #[error("{0} is no validator")]
    NoValidator(PublicKey),
    #[error("at most {0} of these validators may leave at once")]
    Leavers(usize),
    #[error("`{0}` would be out of range")]
    Range(&'static str),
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
    #[borsh(deserialize_with = "at_most::<CHANGE_EDITS_MAX, _>")]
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
    Join(Box<Joiner>),
    /// The validator with this identity leaves.
    Leave(PublicKey),
    /// Peers call this validator at another address.
    Address {
        identity: PublicKey,
        address: String,
    },
    Limits(Limits),
}

/// The [`Rules`] of the same names.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub block_transfers_max: u32,
    pub block_batches_max: u32,
    pub block_transfers_floor: u32,
    pub lanes_transfers_max: u32,
}

impl From<&Rules> for Limits {
    fn from(rules: &Rules) -> Self {
        Self {
            block_transfers_max: rules.block_transfers_max,
            block_batches_max: rules.block_batches_max,
            block_transfers_floor: rules.block_transfers_floor,
            lanes_transfers_max: rules.lanes_transfers_max,
        }
    }
}

/// A new validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Joiner {
    pub keys: Validator,
    /// Where its peers call it, unless their own settings say otherwise.
    pub address: String,
    pub operator: Appointment,
    /// By its identity, so that the proposer cannot give it another vote key or address.
    pub consent: Signature,
}

impl Joiner {
    pub fn sign(
        spec: &ChainSpec,
        secret: &ValidatorSecret,
        address: String,
        operator: &SecretKey,
    ) -> Self {
        let keys = secret.public();
        let consent = secret.identity.sign(&spec.namespace(JOINING), &encode(&(&keys, &address)));
        Self {
            keys,
            address,
            operator: Appointment::sign(spec, &secret.identity, operator),
            consent,
        }
    }

    fn is_genuine(&self, spec: &ChainSpec) -> bool {
        let Self { keys, address, operator, consent } = self;
        operator.identity == keys.identity
            && !keys.identity.is_weak()
            && operator.is_genuine(spec)
            && keys.identity.verify(&spec.namespace(JOINING), &encode(&(keys, address)), consent)
            && keys.engine_keys().is_some()
    }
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
    /// Its place in the epoch that the change ends.
    pub validator: u16,
    pub signature: Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedChange {
    pub change: Change,
    /// By ascending validator.
    #[borsh(deserialize_with = "at_most::<VALIDATORS_MAX, _>")]
    pub approvals: Vec<Approval>,
}

impl Appointment {
    pub fn sign(spec: &ChainSpec, identity: &SecretKey, key: &SecretKey) -> Self {
        let message = encode(&(identity.public(), key.public()));
        let [consent, possession] =
            [identity, key].map(|signer| signer.sign(&spec.namespace(APPOINTMENT), &message));
        Self { identity: identity.public(), key: key.public(), consent, possession }
    }

    fn is_genuine(&self, spec: &ChainSpec) -> bool {
        let (namespace, identity) = (spec.namespace(APPOINTMENT), self.identity);
        let message = encode(&(identity, self.key));
        self.key != identity
            && !self.key.is_weak()
            && identity.verify(&namespace, &message, &self.consent)
            && self.key.verify(&namespace, &message, &self.possession)
    }
}

impl Edit {
    fn validator(&self) -> Option<PublicKey> {
        match self {
            Self::Operator(appointment) => Some(appointment.identity),
            Self::Join(joiner) => Some(joiner.keys.identity),
            Self::Leave(identity) | Self::Address { identity, .. } => Some(*identity),
            Self::Fee(_) | Self::OpeningFee(_) | Self::Version(_) | Self::Limits(_) => None,
        }
    }

    fn overlaps(&self, other: &Self) -> bool {
        match self.validator() {
            Some(identity) => other.validator() == Some(identity),
            None => std::mem::discriminant(self) == std::mem::discriminant(other),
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

    /// Whether a new committee takes over. New limits need one too, since they set the size of the lanes.
    pub fn is_handover(&self) -> bool {
        self.edits
            .iter()
            .any(|edit| matches!(edit, Edit::Join(_) | Edit::Leave(_) | Edit::Limits(_)))
    }

    /// A node that is cut off learns of a handover only from the block that records it, and may be k blocks behind.
    /// Below version 7 this is no rule of blocks, so gateways ask it themselves.
    pub fn check_notice(&self, k: u64) -> Result<(), ChangeError> {
        if self.is_handover() && u64::from(self.notice_blocks) <= k {
            return Err(ChangeError::ShortNotice(k + 1));
        }
        Ok(())
    }

    pub(crate) fn rules_after(&self, before: &Rules) -> Rules {
        let mut rules = *before;
        for edit in &self.edits {
            match *edit {
                Edit::Fee(fee) => rules.fee = fee,
                Edit::OpeningFee(fee) => rules.opening_fee = fee,
                Edit::Version(version) => rules.version = version,
                Edit::Limits(limits) => {
                    rules.block_transfers_max = limits.block_transfers_max;
                    rules.block_batches_max = limits.block_batches_max;
                    rules.block_transfers_floor = limits.block_transfers_floor;
                    rules.lanes_transfers_max = limits.lanes_transfers_max;
                }
                Edit::Operator(_) | Edit::Join(_) | Edit::Leave(_) | Edit::Address { .. } => {}
            }
        }
        let genesis_fees = before.least_fee_limits();
        rules.genesis_fees = (rules.fees() != genesis_fees).then_some(genesis_fees);
        rules
    }

    /// What operators compare, and sign.
    pub fn id(&self) -> Hash {
        Hash::tagged("tollway/change", self)
    }

    /// All that can be checked before anyone has approved it. `ended` is the epoch that it ends.
    pub fn check(&self, spec: &ChainSpec, ended: &Epoch) -> Result<(), ChangeError> {
        self.check_form(ended)?;
        self.check_edits(spec, ended)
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
        if self.edits.len() > CHANGE_EDITS_MAX
            || encode(&self.edits).len() > EDITS_BYTES_MAX
            || self.edits.iter().enumerate().any(is_repeated)
        {
            return Err(ChangeError::Edits);
        }
        let version = ended.rules().version;
        if self.edits.iter().any(|edit| matches!(edit, Edit::Version(new) if *new <= version)) {
            return Err(ChangeError::Version(version));
        }
        if version >= Version::IN_ORDER {
            self.check_notice(ended.rules().k)?;
        }
        Ok(())
    }

    fn check_edits(&self, spec: &ChainSpec, ended: &Epoch) -> Result<(), ChangeError> {
        // A key that has left stays retired, so it can be destroyed, and its number names it for good.
        let earlier = spec.committees().take_while(|it| it.committee() <= ended.committee());
        let mut used = Vec::from_iter(earlier.flat_map(|epoch| epoch.validators()));
        let (mut joiners, mut leavers) = (0, 0);
        for edit in &self.edits {
            let is_validator = edit.validator().is_some_and(|it| ended.index_of(&it).is_some());
            match edit {
                Edit::Operator(appointment) if !is_validator || !appointment.is_genuine(spec) => {
                    return Err(ChangeError::Appointment(appointment.key));
                }
                Edit::Join(joiner) => {
                    let keys = &joiner.keys;
                    let is_used = used
                        .iter()
                        .any(|it| it.identity == keys.identity || it.vote_key == keys.vote_key);
                    if is_used || !joiner.is_genuine(spec) {
                        return Err(ChangeError::Joiner(keys.identity));
                    }
                    used.push(keys);
                    joiners += 1;
                }
                Edit::Leave(identity) | Edit::Address { identity, .. } if !is_validator => {
                    return Err(ChangeError::NoValidator(*identity));
                }
                Edit::Leave(_) => leavers += 1,
                _ => {}
            }
        }
        // So an honest validator that has the epoch's last block is among those that stay.
        let leavers_max = ended.faults().max(1).min(ended.validators().len() - 1);
        if leavers > leavers_max {
            return Err(ChangeError::Leavers(leavers_max));
        }
        if usize::from(ended.next_validator_number()) + joiners > usize::from(u16::MAX) {
            return Err(ChangeError::Range("validators"));
        }
        let validators = ended.validators().len() + joiners - leavers;
        if let Some(name) = self.rules_after(ended.rules()).out_of_range(validators) {
            return Err(ChangeError::Range(name));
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
        self.change.check_edits(spec, ended)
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
        if !verifier::verify_all(&spec.namespace(APPROVAL), claims) {
            return Err(ChangeError::Approval);
        }
        Ok(())
    }
}
