//! The protocol version: which rules of admission and execution an epoch has.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Ends the name in a genesis that begins at a later version than the first. A field of its own would
/// change the hash of every genesis that exists.
const NAME_SUFFIX: &str = "; tollway-version=";

/// A network's operators raise it by a change, once every node runs a program that has it.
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
    ToSchema,
)]
pub struct Version(pub u16);

impl Version {
    /// That of Tollway 0.1.0.
    pub const FIRST: Self = Self(1);

    /// Transfers may have [`Terms`](crate::Terms), and the state has profiles.
    pub const FARES: Self = Self(2);

    /// The root of the balances is salted.
    pub const SALTED: Self = Self(3);

    /// The root of the keys is salted too. A key that a controller sets has holds of its own, and a first
    /// key that is put back need not be named.
    pub const GUARDED_KEYS: Self = Self(4);

    /// An account may let a payee draw from it, up to a cap in each period.
    pub const MANDATES: Self = Self(5);

    /// A block may be committed in [slices](crate::Slice).
    pub const SLICES: Self = Self(6);

    /// No slice holds a change that its block would execute before one of an earlier slice. No hold gets
    /// the name of a carried one, and no handover has a short notice. A controller's mandates end with its key,
    /// an empty account can revoke, and a tap can be collected long after later ones, or after a new genesis.
    pub const IN_ORDER: Self = Self(7);

    /// The last that this program has. New networks begin with it.
    pub const NEWEST: Self = Self::IN_ORDER;

    /// Whether this program can admit and execute blocks of this version.
    pub fn is_supported(self) -> bool {
        self <= Self::NEWEST
    }

    pub(crate) fn append_to(self, name: &str) -> String {
        if self == Self::FIRST { name.into() } else { format!("{name}{NAME_SUFFIX}{self}") }
    }

    /// The inverse of [`Self::append_to`] for any text, so reading a genesis never changes its hash.
    pub(crate) fn split_from(text: &str) -> (&str, Self) {
        let split = text.rsplit_once(NAME_SUFFIX).and_then(|(name, number)| {
            let version = Self(number.parse().ok()?);
            (version > Self::FIRST && version.append_to(name) == text).then_some((name, version))
        });
        split.unwrap_or((text, Self::FIRST))
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::FARES
    }
}

impl fmt::Display for Version {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
