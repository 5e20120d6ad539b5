//! What a transaction does to the state. Admission and execution go by this, and not by its kind.

use crate::{AccountId, Amount, PublicKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect<'a> {
    /// Takes the amount and the fee from the signer. Admission reserves the amount and the fee's limit.
    /// Every transaction has exactly one.
    Debit { amount: Amount, fee_limit: Amount },
    /// Adds to an account that is in the base. Nothing can spend it before it is in a base too.
    Credit { account: AccountId, amount: Amount },
    /// Opens the next account, with this key and balance.
    Open { key: &'a PublicKey, amount: Amount },
}
