//! What a transfer takes that others may want too. Admission, gateways and clients all count by this.

use crate::{AccountId, Action, Amount, Position, Transfer};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Needs {
    /// The fee limit, and the amount if that is the signer's money. A capture's was set aside already.
    pub signer: Debit,
    /// The amount of a tap or a draw.
    pub card: Option<Debit>,
    pub claim: Option<Claim>,
}

/// The most that a transfer takes from one account's reserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Debit {
    pub account: AccountId,
    pub amount: Amount,
}

/// What only one transfer may do among the blocks above a base.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Claim {
    Capture { payee: AccountId, hold: Position },
    Tap { card: AccountId, counter: u64 },
    Control { account: AccountId, signer: AccountId },
    Mandate { account: AccountId, signer: AccountId, payee: AccountId },
}

impl Transfer {
    #[inline]
    pub fn needs(&self) -> Needs {
        let amount = self.signers_amount().saturating_add(self.fee_limit);
        let card = match self.action() {
            Some(&(Action::Tap { card: account, .. } | Action::Draw { payer: account, .. })) => {
                Some(Debit { account, amount: self.amount })
            }
            _ => None,
        };
        Needs { signer: Debit { account: self.signer(), amount }, card, claim: Claim::of(self) }
    }

    /// Whether it is an account's own mandate, revocation or freeze. In one block the controller's change of the same
    /// thing is executed after it, whatever their positions. All else that the two can do there commutes.
    #[inline]
    pub fn yields_to_controller(&self) -> bool {
        matches!(
            self.action(),
            Some(&(Action::Mandate { account, .. } | Action::Freeze { account })) if account == self.from
        )
    }
}

impl Needs {
    /// Whether there is money for this whenever there is for `other`.
    pub fn costs_no_more_than(&self, other: &Self) -> bool {
        let is_within = |ours: Debit, theirs: Debit| {
            ours.account == theirs.account && ours.amount <= theirs.amount
        };
        is_within(self.signer, other.signer)
            && self.card.is_none_or(|ours| other.card.is_some_and(|theirs| is_within(ours, theirs)))
    }
}

impl Claim {
    #[inline]
    pub fn of(transfer: &Transfer) -> Option<Self> {
        Some(match *transfer.action()? {
            Action::Capture { hold, .. } => Self::Capture { payee: transfer.from, hold },
            Action::Tap { card, counter, .. } => Self::Tap { card, counter },
            Action::Mandate { account, mandate } => {
                Self::Mandate { account, signer: transfer.from, payee: mandate.to }
            }
            ref other => Self::Control { account: other.controlled()?, signer: transfer.from },
        })
    }

    /// The account that it is filed under.
    #[inline]
    pub fn home(self) -> AccountId {
        let (Self::Capture { payee: account, .. }
        | Self::Tap { card: account, .. }
        | Self::Control { account, .. }
        | Self::Mandate { account, .. }) = self;
        account
    }
}
