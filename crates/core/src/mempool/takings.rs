//! What the transfers under way at a gateway take, beside their signers' money.
//!
//! A block judges a card's own payments before its taps. So what the card signs counts against the taps, and taps never
//! count against that: a tap that waits in a long queue must not get the card's freeze refused. Draws
//! are counted as taps are.

use std::hash::Hash;

use foldhash::HashMap;
use tollway_protocol::{AccountId, Amount, Claim, Transfer};

use super::waste::Signers;

/// No map keeps a zero.
#[derive(Default)]
pub struct Takings {
    tapped: HashMap<AccountId, u64>,
    /// By payer and payee.
    drawn: HashMap<(AccountId, AccountId), u64>,
    claims: HashMap<Claim, u64>,
    cosigned: HashMap<Signers, u64>,
}

impl Takings {
    pub fn add(&mut self, transfer: &Transfer) {
        self.count(transfer, u64::checked_add);
    }

    pub fn subtract(&mut self, transfer: &Transfer) {
        self.count(transfer, u64::checked_sub);
    }

    /// The sum of the card's taps, and of the draws from it.
    pub fn tapped(&self, card: AccountId) -> Amount {
        Amount(self.tapped.get(&card).copied().unwrap_or(0))
    }

    pub fn drawn(&self, payer: AccountId, payee: AccountId) -> Amount {
        Amount(self.drawn.get(&(payer, payee)).copied().unwrap_or(0))
    }

    pub fn is_claimed(&self, claim: Claim) -> bool {
        self.claims.contains_key(&claim)
    }

    /// How many transfers these two have agreed to.
    pub fn cosigned(&self, signers: Signers) -> u64 {
        self.cosigned.get(&signers).copied().unwrap_or(0)
    }

    fn count(&mut self, transfer: &Transfer, change: fn(u64, u64) -> Option<u64>) {
        if transfer.action().is_none() {
            return;
        }
        let (needs, signers) = (transfer.needs(), Signers::of(transfer));
        if let Some(card) = needs.card {
            adjust(&mut self.tapped, card.account, |sum| change(sum, card.amount.0));
        }
        if let Some(payer) = transfer.drawn_from() {
            adjust(&mut self.drawn, (payer, transfer.from), |sum| change(sum, transfer.amount.0));
        }
        if let Some(claim) = needs.claim {
            adjust(&mut self.claims, claim, |count| change(count, 1));
        }
        if signers.cosigner.is_some() {
            adjust(&mut self.cosigned, signers, |count| change(count, 1));
        }
    }
}

fn adjust<K: Eq + Hash>(sums: &mut HashMap<K, u64>, key: K, change: impl Fn(u64) -> Option<u64>) {
    let sum = change(sums.remove(&key).unwrap_or(0));
    let sum = sum.expect("what is added fits a balance, and is subtracted once");
    if sum > 0 {
        sums.insert(key, sum);
    }
}
