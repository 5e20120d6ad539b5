//! SHA-256, the only hash in the protocol.

use borsh::BorshSerialize;
use commonware_cryptography::{Hasher, Sha256, sha256};
use commonware_parallel::Sequential;

/// Declares a fixed run of bytes that people and JSON see as hexadecimal.
macro_rules! hex_bytes {
    ($(#[$attribute:meta])* $name:ident[$length:literal]) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize)]
        #[derive(serde::Serialize, serde::Deserialize)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl utoipa::ToSchema for $name {}

        impl utoipa::PartialSchema for $name {
            fn schema() -> utoipa::openapi::RefOr<utoipa::openapi::Schema> {
                utoipa::openapi::ObjectBuilder::new()
                    .schema_type(utoipa::openapi::Type::String)
                    .pattern(Some(format!("^[0-9a-fA-F]{{{}}}$", 2 * $length)))
                    .into()
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self)
            }
        }
    };
}
pub(crate) use hex_bytes;

hex_bytes! {
    /// A SHA-256 digest.
    Hash[32]
}

impl Hash {
    /// Stands for what is absent: an empty tree, or a missing child.
    pub const ZERO: Self = Self([0; 32]);

    /// The hash of `parts`, end to end.
    pub fn of(parts: &[&[u8]]) -> Self {
        Sha256::hash(parts).into()
    }

    /// The hash of each message. Several are hashed at once where the processor can.
    pub fn of_each<M: AsRef<[u8]> + Sync>(messages: &[M]) -> Vec<Self> {
        let digests = Sha256::hash_many(messages, &Sequential);
        digests.into_iter().map(Self::from).collect()
    }

    /// The hash of a value's encoding after a tag, which keeps kinds of value apart.
    pub fn tagged(tag: &str, value: &impl BorshSerialize) -> Self {
        Self::of(&[tag.as_bytes(), &crate::encode(value)])
    }
}

impl From<sha256::Digest> for Hash {
    fn from(digest: sha256::Digest) -> Self {
        Self(digest.0)
    }
}

impl From<Hash> for sha256::Digest {
    fn from(hash: Hash) -> Self {
        Self(hash.0)
    }
}
