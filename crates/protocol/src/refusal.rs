//! What a refusal is about, and a validator's proof that a refusal is its own.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    ChainSpec, Code, Hash, Nonce, ProofError, SecretKey, Signature, SignedTransfer, decode, encode,
    stream::Refusal,
};

/// What the refusal of a submitted transfer is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ground {
    /// The node or the request. That includes the flaws which a client rules out before it sends.
    Node,
    /// The time, or the sender's other transfers. It passes, or a look-up gives the outcome.
    Moment,
    /// The fee limit, which a new signature mends.
    Fee,
    /// A signature that is not by the account's first key. It may be by a later key that was not named.
    Signature,
    /// A key that is not the account's, or does not count yet.
    Key,
    /// A hold or earlier taps that are missing. Sound captures and taps lack them for k blocks.
    Age,
    /// An account's state, which a grant that does not count yet may have changed.
    Account,
    /// The payment, whatever is on its way.
    Payment,
}

impl Ground {
    /// Whether it speaks against the payment, if the node is honest.
    pub fn may_decline(self) -> bool {
        match self {
            Self::Node | Self::Moment | Self::Fee => false,
            Self::Signature | Self::Key | Self::Age | Self::Account | Self::Payment => true,
        }
    }
}

impl Code {
    pub fn ground(self) -> Ground {
        match self {
            Self::Malformed
            | Self::Oversized
            | Self::WrongNetwork
            | Self::SelfTransfer
            | Self::ZeroAmount
            | Self::WeakKey
            | Self::FeeLimitTooLow
            | Self::Overflow
            | Self::BadTerms
            | Self::Overloaded
            | Self::NotReady
            | Self::Unconfirmed
            | Self::Pruned
            | Self::NotFound
            | Self::Unauthorized
            | Self::Forbidden
            | Self::BadChange => Ground::Node,
            Self::Expired
            | Self::ExpiryTooFar
            | Self::ExpiryTooNear
            | Self::Duplicate
            | Self::IdPending
            | Self::SenderThrottled
            | Self::ControlPending => Ground::Moment,
            Self::FeeRaised => Ground::Fee,
            Self::BadSignature => Ground::Signature,
            Self::WrongKey => Ground::Key,
            Self::UnknownHold | Self::TapTooEarly => Ground::Age,
            Self::InsufficientReserve
            | Self::UnknownAccount
            | Self::Frozen
            | Self::NotController
            | Self::TooManyHolds
            | Self::NoMandate
            | Self::OverCap
            | Self::TooManyMandates => Ground::Account,
            Self::AccountsFull
            | Self::NotEnabled
            | Self::OverHold
            | Self::TapUsed
            | Self::TapExpired => Ground::Payment,
        }
    }
}

/// A validator's signature on the refusals that begin its answer to one submission. They may be lies, but no
/// other node can pass them off as its own, and none can give them for other transfers or another request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefusedBy {
    /// The validator's [number](crate::Epoch::number_of).
    pub validator: u16,
    pub signature: Signature,
}

/// The refusals of one submission that a validator signs.
pub struct Declines(Hash);

impl Declines {
    /// `None` if no row is refused for its payment or its fee. So accepted transfers and an overload cost no
    /// signature, and a request costs at most one.
    pub fn of(nonce: Nonce, transfers: &[SignedTransfer], refusals: &[Refusal]) -> Option<Self> {
        let is_signed = |code: Code| code.ground().may_decline() || code.ground() == Ground::Fee;
        let signed = refusals.iter().filter(|refusal| is_signed(refusal.code));
        let rows = signed.map(|refusal| Some((transfers.get(refusal.row as usize)?, refusal.code)));
        let rows = rows.collect::<Option<Vec<_>>>().filter(|rows| !rows.is_empty())?;
        Some(Self(Hash::tagged("tollway/declines", &(nonce, rows))))
    }

    pub fn sign(&self, spec: &ChainSpec, validator: u16, identity: &SecretKey) -> RefusedBy {
        RefusedBy { validator, signature: identity.sign(&spec.namespace(PURPOSE), &self.0.0) }
    }

    /// The validator must be of the epoch that has begun.
    pub fn verify(&self, spec: &ChainSpec, by: &RefusedBy) -> Result<(), ProofError> {
        let validator = spec.begun_epoch().numbered(by.validator).ok_or(ProofError::Signer)?;
        if validator.identity.verify(&spec.namespace(PURPOSE), &self.0.0, &by.signature) {
            Ok(())
        } else {
            Err(ProofError::Signer)
        }
    }
}

const PURPOSE: &str = "refusal";

impl RefusedBy {
    /// The value of [`REFUSED_BY_HEADER`](crate::stream::REFUSED_BY_HEADER).
    pub fn to_header(&self) -> String {
        hex::encode(encode(self))
    }

    pub fn from_header(value: &[u8]) -> Option<Self> {
        decode(&hex::decode(value).ok()?).ok()
    }
}
