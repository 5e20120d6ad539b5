//! What an executed transfer did to balances, so that no reader has to know the kinds of transfer.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Amount, Receipt, Transfer};

/// An amount that left one balance and joined another. Nothing else changes a balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Posting {
    pub kind: PostingKind,
    pub from: AccountId,
    pub to: AccountId,
    pub amount: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PostingKind {
    Payment,
    /// From the signer to account 0.
    Fee,
}

impl Posting {
    /// The transfer's payments in their order, and then its fee unless that is 0.
    ///
    /// An opening has no payment if the receipt does not name its account, as its own receipt does.
    pub fn all_of(transfer: &Transfer, receipt: &Receipt) -> impl Iterator<Item = Self> {
        let payments = transfer.payments().filter_map(|crate::Posting { from, to, amount }| {
            Some(Self { kind: PostingKind::Payment, from, to: to.or(receipt.opened)?, amount })
        });
        let (from, to) = (transfer.signer(), AccountId::FEE_COLLECTOR);
        let fee = Self { kind: PostingKind::Fee, from, to, amount: receipt.fee };
        payments.chain(Some(fee).filter(|fee| fee.amount > Amount::ZERO))
    }
}
