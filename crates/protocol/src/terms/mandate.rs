//! A payer's leave for one payee to draw from its account.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Amount, Timestamp};

/// It replaces any earlier one for the same payee. What was drawn in the current period stays counted.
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
pub struct Mandate {
    /// Who may draw.
    pub to: AccountId,
    /// The most that it may draw in one period. Zero revokes.
    pub cap: Amount,
    /// Zero in a revocation.
    #[serde(default)]
    pub period_ms: u64,
    /// Any moment, past or future, at which one period ends and the next begins. Without it, a mandate
    /// keeps the periods of the one that it replaces if they are as long, and otherwise begins one in its block.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resets_at: Option<Timestamp>,
}

impl Mandate {
    pub fn new(to: AccountId, cap: Amount, period: Duration) -> Self {
        let period_ms = period.as_millis().try_into().unwrap_or(u64::MAX);
        Self { to, cap, period_ms, resets_at: None }
    }

    pub fn revocation(to: AccountId) -> Self {
        Self::new(to, Amount::ZERO, Duration::ZERO)
    }

    pub fn is_revocation(&self) -> bool {
        self.cap == Amount::ZERO
    }

    pub(super) fn is_consistent(&self) -> bool {
        if self.is_revocation() { *self == Self::revocation(self.to) } else { self.period_ms > 0 }
    }
}
