//! The admission rule. Gateways, proposers and voters all decide by this one function.

use tollway_protocol::{Amount, Code, Effect, Rules, Timestamp, Transfer, limits::ACCOUNTS_MAX};

/// What the chain before a transfer in block n says about it. "Before" takes in the block's own
/// ancestors, committed or not, and the transfers admitted earlier in the block.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Facts {
    /// Its own [`Transfer::worst_case_debit`]. That is slow for an opening, so it is found along
    /// with the lookups, on all cores even if one sender fills the block.
    pub debit: Result<Amount, Code>,
    /// How many accounts exist after block n - k.
    pub accounts: u32,
    /// The sender's balance after block n - k.
    pub balance: Amount,
    /// The sender's worst-case debits since block n - k. Credits since then never count.
    pub reserved: Amount,
    /// The latest expiry of any earlier transfer with this sender and id.
    pub id_taken_until: Option<Timestamp>,
}

/// The transfer's worst-case debit if a block of this `time` may hold it, or else the first reason
/// why not. Only the signature is checked elsewhere.
#[inline]
pub(crate) fn decide(
    rules: &Rules,
    time: Timestamp,
    transfer: &Transfer,
    facts: &Facts,
) -> Result<Amount, Code> {
    let debit = facts.debit?;
    if transfer.expires_at < time {
        return Err(Code::Expired);
    }
    if transfer.expires_at.0 - time.0 > rules.lifetime_max_ms {
        return Err(Code::ExpiryTooFar);
    }
    if transfer.signer().0 >= facts.accounts {
        return Err(Code::UnknownAccount);
    }
    for effect in transfer.effects() {
        match effect {
            Effect::Credit { account, .. } if account.0 >= facts.accounts => {
                return Err(Code::UnknownAccount);
            }
            Effect::Open { .. } if facts.accounts >= ACCOUNTS_MAX => {
                return Err(Code::AccountsFull);
            }
            Effect::Debit { .. } | Effect::Credit { .. } | Effect::Open { .. } => {}
        }
    }
    if facts.id_taken_until.is_some_and(|expiry| transfer.overlaps(expiry, rules.lifetime_max())) {
        return Err(Code::Duplicate);
    }
    // After `Duplicate`, since the same bytes may have been ordered before the fee rose.
    if transfer.fee_limit < transfer.fee(rules) {
        return Err(Code::FeeRaised);
    }
    match facts.balance.checked_sub(facts.reserved) {
        Some(available) if debit <= available => Ok(debit),
        _ => Err(Code::InsufficientReserve),
    }
}
