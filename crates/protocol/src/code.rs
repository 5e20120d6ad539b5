//! Why a transfer or a request was refused. Names and numbers are stable: new codes go last.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! codes {
    ($($variant:ident $name:literal $message:literal)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        pub enum Code {
            $(#[doc = $message] #[error($message)] #[serde(rename = $name)] $variant,)*
        }

        impl Code {
            pub const ALL: &[Self] = &[$(Self::$variant),*];

            /// The code as it appears in JSON, metrics and reports.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$variant => $name,)*
                }
            }
        }
    };
}

codes! {
    Malformed "malformed" "the request could not be read"
    Oversized "oversized" "the request is too large"
    WrongNetwork "wrong_network" "the request is for another network"
    SelfTransfer "self_transfer" "the sender and the payee are the same account"
    ZeroAmount "zero_amount" "the amount is zero"
    WeakKey "weak_key" "the new account's key is not safe to use"
    FeeLimitTooLow "fee_limit_too_low" "the fee limit is below the fee"
    Overflow "overflow" "the amount and the fee limit add up to more than any balance"
    Expired "expired" "the transfer has expired"
    ExpiryTooFar "expiry_too_far" "the expiry is further off than the network allows"
    UnknownAccount "unknown_account" "no such account exists yet"
    Duplicate "duplicate" "a transfer with this sender and id is already ordered"
    InsufficientReserve "insufficient_reserve" "the sender cannot spend this much now"
    BadSignature "bad_signature" "the signature is not the sender's"
    AccountsFull "accounts_full" "no more accounts can be opened"
    Overloaded "overloaded" "the node is taking no more for the moment"
    NotReady "not_ready" "the node cannot be sure that it is up to date"
    Pruned "pruned" "the node no longer keeps that height"
    NotFound "not_found" "there is no such thing"
    ExpiryTooNear "expiry_too_near" "by this node's clock, the transfer may expire before a block"
    IdPending "id_pending" "another transfer with this sender and id is pending at this node"
    SenderThrottled "sender_throttled" "the sender may have no more transfers under way at this node"
    Unauthorized "unauthorized" "the request has no token that this node accepts"
    Forbidden "forbidden" "the token's signer may not read this"
    Unconfirmed "unconfirmed" "the node may have sent the transfers on, but cannot be sure that it is up to date"
    FeeRaised "fee_raised" "the fee has been raised above the fee limit"
    BadChange "bad_change" "the change cannot be recorded"
    BadTerms "bad_terms" "the terms contradict each other or the amount"
    NotEnabled "not_enabled" "this kind of transfer needs a later version of the protocol than is in force"
    WrongKey "wrong_key" "the key is not the one that the account has now"
    Frozen "frozen" "the account is frozen"
    TooManyHolds "too_many_holds" "the account has as many holds open as it may"
    UnknownHold "unknown_hold" "no such hold is open for this payee: it is too new, captured or over"
    OverHold "over_hold" "the amount is more than is held"
    NotController "not_controller" "only the account's controller may do this"
    ControlPending "control_pending" "an earlier change to this account has yet to settle"
    TapUsed "tap_used" "the card's counter is used, or has been left too far behind"
    TapTooEarly "tap_too_early" "the tap's counter or validity is too far ahead"
    TapExpired "tap_expired" "the tap is no longer valid"
    NoMandate "no_mandate" "the payer has no mandate for this payee: it was never given, is too new, or has ended"
    OverCap "over_cap" "the amount is more than the mandate has left in this period"
    TooManyMandates "too_many_mandates" "the account has given as many mandates as it may"
}

impl utoipa::ToSchema for Code {}

/// Written by hand, since a derive cannot see the names that a macro gives.
impl utoipa::PartialSchema for Code {
    fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
        utoipa::openapi::ObjectBuilder::new()
            .schema_type(utoipa::openapi::Type::String)
            .enum_values(Some(Self::ALL.iter().map(|code| code.name())))
            .into()
    }
}

impl Code {
    /// Whether signed bytes refused for this reason are in no block and never can be.
    pub fn is_certain(self) -> bool {
        matches!(
            self,
            Self::SelfTransfer
                | Self::ZeroAmount
                | Self::WeakKey
                | Self::FeeLimitTooLow
                | Self::Overflow
                | Self::BadSignature
                | Self::BadTerms
        )
    }

    /// Whether a submission refused for this reason was not taken. The other codes can follow
    /// an acceptance, and may be about these very bytes in a block.
    pub fn rules_out_this_copy(self) -> bool {
        !matches!(self, Self::Duplicate | Self::Pruned | Self::Unconfirmed)
    }

    /// Whether it may tell of an account, and so is for signed bytes only on a private network. That includes
    /// every refusal that admission reaches after one that does, since it shows that the earlier did not apply.
    pub fn is_about_sender(self) -> bool {
        !matches!(
            self,
            // These follow from the bytes, the rules and the public headers.
            Self::Malformed
                | Self::Oversized
                | Self::WrongNetwork
                | Self::SelfTransfer
                | Self::ZeroAmount
                | Self::WeakKey
                | Self::FeeLimitTooLow
                | Self::Overflow
                | Self::BadTerms
                | Self::Expired
                | Self::ExpiryTooFar
                | Self::ExpiryTooNear
                | Self::NotEnabled
                | Self::UnknownAccount
                | Self::AccountsFull
                | Self::BadSignature
                // These tell only of the node.
                | Self::Overloaded
                | Self::NotReady
                | Self::Unconfirmed
        )
    }

    /// Whether a read was refused for who asked.
    pub fn denies_access(self) -> bool {
        matches!(self, Self::Unauthorized | Self::Forbidden)
    }

    /// Whether sending the same bytes again later may succeed.
    pub fn is_retryable(self) -> bool {
        matches!(
            self,
            Self::ExpiryTooFar
                | Self::ExpiryTooNear
                | Self::UnknownAccount
                | Self::InsufficientReserve
                | Self::Overloaded
                | Self::NotReady
                | Self::Unconfirmed
                | Self::IdPending
                | Self::SenderThrottled
                | Self::WrongKey
                | Self::Frozen
                | Self::TooManyHolds
                | Self::UnknownHold
                | Self::NotController
                | Self::ControlPending
                | Self::TapTooEarly
                | Self::NotEnabled
                | Self::NoMandate
                | Self::OverCap
                | Self::TooManyMandates
        )
    }
}
