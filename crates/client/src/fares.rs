//! Transfers of the kinds in `docs/use/fares.md`, ready to sign. They are delivered like any other.

use std::time::Duration;

use tollway_protocol::{AccountId, Action, Amount, Code, HoldId, Legs, SignedTap, Transfer};

use crate::Client;

impl Client {
    /// Pays every leg, or none.
    pub fn new_split(&self, from: AccountId, legs: Legs) -> Result<Transfer, Code> {
        let total = legs.total().ok_or(Code::Overflow)?;
        Ok(self.new_transfer(from, Action::Split { legs }.into(), total))
    }

    /// Sets `amount` aside for `to`, for up to 49 days. Once it is certified, [`HoldId::of`] names it.
    pub fn new_hold(
        &self,
        from: AccountId,
        to: AccountId,
        amount: Amount,
        lasts: Duration,
    ) -> Result<Transfer, Code> {
        let lasts_ms = lasts.as_millis().try_into().map_err(|_| Code::BadTerms)?;
        Ok(self.new_transfer(from, Action::Hold { to, lasts_ms }.into(), amount))
    }

    /// For the hold's payee to sign. It takes `amount`, which may be zero, and frees the rest.
    pub fn new_capture(&self, hold: HoldId, amount: Amount) -> Transfer {
        self.new_transfer(hold.payee, hold.capture(), amount)
    }

    /// For the payee of the payer's mandate to sign. [`Action::Draw`] can also be split, or be a hold.
    pub fn new_draw(&self, payer: AccountId, payee: AccountId, amount: Amount) -> Transfer {
        self.new_transfer(payee, Action::draw(payer).into(), amount)
    }

    /// For the tap's payee to sign.
    pub fn new_collection(&self, signed: &SignedTap) -> Transfer {
        self.new_transfer(signed.tap.to, signed.present(), signed.tap.amount)
    }
}
