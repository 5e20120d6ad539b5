//! Making sure that a signed transfer is never ordered, without waiting for it to expire.
//!
//! A cancel has the sender, id and expiry of the transfer that it cancels, so the ledger takes only one of the
//! two. Whoever asks about the other is shown that one, as the holder of the id.

use super::{Action, Terms};
use crate::{Amount, ChainSpec, Payee, SignedTransfer, Transfer};

impl Transfer {
    /// Its cancel, for its sender to sign.
    pub fn cancel(&self, spec: &ChainSpec) -> Self {
        self.replaced_by(Terms { action: Action::Cancel, ..self.to.terms() }, spec)
    }

    /// Whether it does nothing but take its id.
    pub fn is_cancel(&self) -> bool {
        matches!(self.action(), Some(Action::Cancel | Action::Decline { .. }))
    }

    /// Whether its certificate proves that `other` is in no block, and never will be.
    pub fn cancels(&self, other: &Self) -> bool {
        let name = |transfer: &Self| (transfer.from, transfer.id, transfer.expires_at);
        self.is_cancel() && !other.is_cancel() && name(self) == name(other)
    }

    /// The transfer that a decline quotes.
    pub fn quoted(&self) -> Option<SignedTransfer> {
        let Action::Decline {
            by: to,
            quoted_amount: amount,
            quoted_fee_limit: fee_limit,
            lasts_ms,
            sender_key: key,
            sender_signature: signature,
        } = *self.action()?
        else {
            return None;
        };
        let action = if lasts_ms == 0 { Action::Pay { to } } else { Action::Hold { to, lasts_ms } };
        let to = Terms { key, action, ..self.to.terms() }.into();
        Some(SignedTransfer { transfer: Self { to, amount, fee_limit, ..*self }, signature })
    }

    fn replaced_by(&self, terms: Terms, spec: &ChainSpec) -> Self {
        let (to, amount) = (Payee::Terms(terms), Amount::ZERO);
        Self { to, amount, fee_limit: spec.fee_limit(&to, amount), ..*self }
    }
}

impl SignedTransfer {
    /// Its cancel, for its payee to sign. `None` unless it is a payment or a hold.
    pub fn decline(&self, spec: &ChainSpec) -> Option<Transfer> {
        let Terms { key, reference, action } = self.transfer.to.terms();
        let (by, lasts_ms) = match action {
            Action::Pay { to } => (to, 0),
            Action::Hold { to, lasts_ms: lasts_ms @ 1.. } => (to, lasts_ms),
            _ => return None,
        };
        let action = Action::Decline {
            by,
            quoted_amount: self.transfer.amount,
            quoted_fee_limit: self.transfer.fee_limit,
            lasts_ms,
            sender_key: key,
            sender_signature: self.signature,
        };
        Some(self.transfer.replaced_by(Terms { key: None, reference, action }, spec))
    }
}
