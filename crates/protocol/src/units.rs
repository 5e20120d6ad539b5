//! Numbers that must not be mistaken for one another.

use std::{
    fmt,
    num::ParseIntError,
    str::FromStr,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! unit {
    ($(#[$attribute:meta])* $name:ident($inner:ty)) => {
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize, utoipa::ToSchema)]
        $(#[$attribute])*
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

unit! {
    /// An account's number. Numbers are dense, in the order that accounts opened.
    AccountId(u32)
}

unit! {
    /// Money in minor units. In JSON it is a decimal string, which no parser rounds.
    #[serde(into = "String", try_from = "String")]
    #[schema(value_type = String, pattern = "^[0-9]{1,20}$")]
    Amount(u64)
}

unit! {
    /// A block's number in the chain. Genesis is 0.
    Height(u64)
}

unit! {
    /// Milliseconds since the Unix epoch.
    Timestamp(u64)
}

impl AccountId {
    pub const FEE_COLLECTOR: Self = Self(0);

    pub fn index(self) -> usize {
        self.0 as usize
    }
}

impl Amount {
    pub const ZERO: Self = Self(0);

    pub fn checked_add(self, other: Self) -> Option<Self> {
        self.0.checked_add(other.0).map(Self)
    }

    /// For totals of debits, where more than any balance is as good as the exact sum.
    pub fn saturating_add(self, other: Self) -> Self {
        Self(self.0.saturating_add(other.0))
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }
}

impl From<Amount> for String {
    fn from(amount: Amount) -> Self {
        amount.to_string()
    }
}

impl TryFrom<String> for Amount {
    type Error = crate::Malformed;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_plain = text.len() <= 20 && !text.starts_with('+');
        text.parse().ok().filter(|_| is_plain).ok_or(crate::Malformed("amount"))
    }
}

impl Height {
    pub const GENESIS: Self = Self(0);

    pub fn next(self) -> Self {
        self.plus(1)
    }

    pub fn plus(self, blocks: u64) -> Self {
        Self(self.0.saturating_add(blocks))
    }

    /// The height `blocks` earlier. Below genesis means genesis.
    pub fn minus(self, blocks: u64) -> Self {
        Self(self.0.saturating_sub(blocks))
    }

    /// How many blocks this is above `earlier`, or 0.
    pub fn above(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

impl Timestamp {
    pub fn plus(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(duration.as_millis() as u64))
    }

    pub fn minus(self, duration: Duration) -> Self {
        Self(self.0.saturating_sub(duration.as_millis() as u64))
    }

    /// How long after `earlier` this is, or zero.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl From<SystemTime> for Timestamp {
    fn from(time: SystemTime) -> Self {
        Self(0).plus(time.duration_since(UNIX_EPOCH).unwrap_or_default())
    }
}

/// Where a transfer is in the ledger.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
    utoipa::ToSchema,
)]
pub struct Position {
    pub height: Height,
    pub index: u32,
}
