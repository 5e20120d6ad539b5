//! The kinds of transfer beyond a plain payment or opening. `docs/use/fares.md` says how to use them.

mod cancel;
mod hold;
mod legs;
mod mandate;
mod reference;
mod tap;

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::{
    hold::HoldId,
    legs::{Leg, Legs},
    mandate::Mandate,
    reference::Reference,
    tap::{SignedTap, Tap},
};
use crate::{AccountId, Amount, Code, Payee, Position, PublicKey, Signature, Timestamp, Version};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct Terms {
    /// The key that signs, unless it is the one that the account began with.
    ///
    /// So a signature has the same verdict on every node, whichever changes of key that node has executed.
    /// Admission decides whether the key is the account's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<PublicKey>,
    #[serde(default, skip_serializing_if = "Reference::is_empty")]
    pub reference: Reference,
    #[serde(flatten)]
    pub action: Action,
}

/// What a transfer does. Its `amount` is zero unless this says otherwise. New kinds go last.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Action {
    /// Pays the amount.
    Pay { to: AccountId },
    /// Opens an account with the amount in it.
    Open { owner: PublicKey, controller: Option<AccountId> },
    /// Pays every leg. The amount is their sum.
    Split { legs: Legs },
    /// Sets the amount aside for `to`, from its block's time. It stays in the balance, and cannot be spent.
    Hold { to: AccountId, lasts_ms: u32 },
    /// From a hold's payee: takes the amount, and frees the rest. It goes to the legs, if there are any.
    Capture {
        payer: AccountId,
        hold: Position,
        #[serde(default)]
        legs: Legs,
    },
    /// From the account or its controller: no later block takes anything that the account signs.
    Freeze { account: AccountId },
    /// From the controller.
    Unfreeze { account: AccountId },
    /// From the account or its controller. It ends a freeze too.
    ReplaceKey { account: AccountId, owner: PublicKey },
    /// From the controller, or from the account if it has none.
    SetController { account: AccountId, controller: AccountId },
    /// Only takes its id, so that the sender's other transfer with that id and expiry is never ordered.
    Cancel,
    /// The same by the payee of a payment or a hold, which it quotes. `from`, the id, the expiry and the
    /// reference are those of the quoted transfer. The payee signs, and pays the fee.
    Decline {
        by: AccountId,
        quoted_amount: Amount,
        quoted_fee_limit: Amount,
        /// Zero unless a hold is quoted.
        lasts_ms: u32,
        sender_key: Option<PublicKey>,
        sender_signature: Signature,
    },
    /// From the payee of a tap that a card signed: collects the amount from the card.
    Tap {
        card: AccountId,
        counter: u64,
        valid_until: Timestamp,
        card_key: Option<PublicKey>,
        card_signature: Signature,
    },
    /// From the account or its controller: lets a payee draw from it, or stops that.
    Mandate {
        account: AccountId,
        #[serde(flatten)]
        mandate: Mandate,
    },
    /// From a mandate's payee: takes the amount from the payer. It goes to the legs, if there are any.
    Draw {
        payer: AccountId,
        #[serde(default)]
        legs: Legs,
        /// Unless it is zero, the amount is only held for so long, for the signer to capture.
        #[serde(default)]
        lasts_ms: u32,
    },
    /// Opens an account with the amount in it, which has given the mandate.
    OpenWithMandate {
        owner: PublicKey,
        controller: Option<AccountId>,
        #[serde(flatten)]
        mandate: Mandate,
    },
}

/// An [`Action`] without its fields.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum ActionKind {
    Pay,
    Open,
    Split,
    Hold,
    Capture,
    Freeze,
    Unfreeze,
    ReplaceKey,
    SetController,
    Cancel,
    Decline,
    Tap,
    Mandate,
    Draw,
    OpenWithMandate,
}

/// As in JSON.
impl fmt::Display for ActionKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        Serialize::serialize(self, formatter)
    }
}

impl Action {
    /// For the payee of the payer's mandate to sign.
    pub fn draw(payer: AccountId) -> Self {
        Self::Draw { payer, legs: Legs::NONE, lasts_ms: 0 }
    }

    /// An opening, in the kind that has room for what is given.
    pub fn open(owner: PublicKey, controller: Option<AccountId>, mandate: Option<Mandate>) -> Self {
        match mandate {
            None => Self::Open { owner, controller },
            Some(mandate) => Self::OpenWithMandate { owner, controller, mandate },
        }
    }

    pub fn kind(&self) -> ActionKind {
        match self {
            Self::Pay { .. } => ActionKind::Pay,
            Self::Open { .. } => ActionKind::Open,
            Self::Split { .. } => ActionKind::Split,
            Self::Hold { .. } => ActionKind::Hold,
            Self::Capture { .. } => ActionKind::Capture,
            Self::Freeze { .. } => ActionKind::Freeze,
            Self::Unfreeze { .. } => ActionKind::Unfreeze,
            Self::ReplaceKey { .. } => ActionKind::ReplaceKey,
            Self::SetController { .. } => ActionKind::SetController,
            Self::Cancel => ActionKind::Cancel,
            Self::Decline { .. } => ActionKind::Decline,
            Self::Tap { .. } => ActionKind::Tap,
            Self::Mandate { .. } => ActionKind::Mandate,
            Self::Draw { .. } => ActionKind::Draw,
            Self::OpenWithMandate { .. } => ActionKind::OpenWithMandate,
        }
    }

    /// The first version of the protocol that admits it.
    #[inline]
    pub fn version(&self) -> Version {
        match self {
            Self::Mandate { .. } | Self::Draw { .. } | Self::OpenWithMandate { .. } => {
                Version::MANDATES
            }
            _ => Version::FARES,
        }
    }

    /// The account whose key, controller, freeze or mandate it changes.
    pub fn controlled(&self) -> Option<AccountId> {
        match *self {
            Self::Freeze { account }
            | Self::Unfreeze { account }
            | Self::ReplaceKey { account, .. }
            | Self::SetController { account, .. }
            | Self::Mandate { account, .. } => Some(account),
            _ => None,
        }
    }
}

impl Terms {
    /// Why no block may ever hold a transfer on these terms, its new key and its fee aside.
    pub(crate) fn check(&self, from: AccountId, amount: Amount) -> Result<(), Code> {
        let is_zero = amount == Amount::ZERO;
        let (is_to_self, lacks_amount, is_consistent) = match self.action {
            Action::Pay { to } | Action::Tap { card: to, .. } => (to == from, is_zero, true),
            Action::Open { .. } => (false, false, true),
            Action::Hold { to, lasts_ms } => (to == from, is_zero, lasts_ms > 0),
            Action::Split { legs } => {
                (legs.pays(from), is_zero || legs.has_zero(), legs.total() == Some(amount))
            }
            Action::Capture { payer, legs, .. } => (
                payer == from || legs.pays(payer),
                legs.has_zero(),
                legs.is_empty() || legs.total() == Some(amount),
            ),
            Action::SetController { account, controller } => {
                (false, false, is_zero && account != controller)
            }
            Action::Decline { by, .. } => (by == from, false, is_zero),
            Action::Mandate { account, mandate } => {
                (mandate.to == account, false, is_zero && mandate.is_consistent())
            }
            Action::Draw { payer, legs, lasts_ms } => (
                payer == from || legs.pays(payer),
                is_zero || legs.has_zero(),
                legs.is_empty() || (lasts_ms == 0 && legs.total() == Some(amount)),
            ),
            Action::OpenWithMandate { mandate, .. } => {
                (false, false, !mandate.is_revocation() && mandate.is_consistent())
            }
            Action::Freeze { .. }
            | Action::Unfreeze { .. }
            | Action::ReplaceKey { .. }
            | Action::Cancel => (false, false, is_zero),
        };
        // With a second encoding, a sender could make a payment that its payee cannot quote.
        let has_shorter_form = self.shorter_form().is_some();
        if is_to_self {
            Err(Code::SelfTransfer)
        } else if lacks_amount {
            Err(Code::ZeroAmount)
        } else if !is_consistent || has_shorter_form {
            Err(Code::BadTerms)
        } else {
            Ok(())
        }
    }

    #[inline]
    fn shorter_form(&self) -> Option<Payee> {
        let is_bare = self.key.is_none() && self.reference.is_empty();
        match self.action {
            Action::Pay { to } if is_bare => Some(Payee::Account(to)),
            Action::Open { owner, controller: None } if is_bare => Some(Payee::New(owner)),
            _ => None,
        }
    }
}

/// The shortest form, which is the only valid one.
impl From<Terms> for Payee {
    fn from(terms: Terms) -> Self {
        terms.shorter_form().unwrap_or(Self::Terms(terms))
    }
}

impl From<Action> for Payee {
    fn from(action: Action) -> Self {
        Terms::from(action).into()
    }
}

impl From<Action> for Terms {
    fn from(action: Action) -> Self {
        Self { key: None, reference: Reference::default(), action }
    }
}

impl Payee {
    /// One view of every form.
    pub fn terms(&self) -> Terms {
        match *self {
            Self::Account(to) => Action::Pay { to }.into(),
            Self::New(owner) => Action::Open { owner, controller: None }.into(),
            Self::Terms(terms) => terms,
        }
    }

    pub fn with_reference(self, reference: Reference) -> Self {
        Terms { reference, ..self.terms() }.into()
    }

    /// An account whose key has been replaced must name its key in all that it signs.
    pub fn with_key(self, key: impl Into<Option<PublicKey>>) -> Self {
        Terms { key: key.into(), ..self.terms() }.into()
    }

    /// The key of the account that it opens.
    #[inline]
    pub fn opened_key(&self) -> Option<&PublicKey> {
        match self {
            Self::New(owner)
            | Self::Terms(Terms {
                action: Action::Open { owner, .. } | Action::OpenWithMandate { owner, .. },
                ..
            }) => Some(owner),
            _ => None,
        }
    }
}
