//! Who may read a private network: credentials, and the tokens that requests carry.
//!
//! A credential says what the holder of one key may read. It is no secret. A token shows that a
//! request comes from the holder of a key, and is good only at one origin and for a short time. So
//! whoever is shown a token cannot use it at another node.

use std::{fmt, num::NonZeroU8, str::FromStr, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, ChainSpec, Hash, Malformed, PublicKey, SecretKey, Signable, Signature, Timestamp,
    decode, encode,
};

/// The header in which a request shows a signed transfer, as the hexadecimal of its encoding.
pub const SHOWN_TRANSFER_HEADER: &str = "tollway-transfer";

/// The longest that a client makes a token last.
pub const TOKEN_LIFETIME_MAX: Duration = Duration::from_secs(3600);

/// How far a client's clock may be from a node's.
pub const TOKEN_CLOCK_TOLERANCE: Duration = Duration::from_secs(300);

pub const CREDENTIAL_NAME_BYTES_MAX: usize = 64;
pub const CREDENTIAL_SCOPES_MAX: usize = 64;

/// The longest text of a token. It has room for the largest credential and any origin.
pub const TOKEN_TEXT_BYTES_MAX: usize = 4096;

/// One thing that a credential lets its holder do. New variants go last.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(into = "String", try_from = "String")]
pub enum Scope {
    /// The balances, statements and sent transfers of these accounts, both included.
    Accounts { first: AccountId, last: AccountId },
    /// Every account and every transfer. Either can be worked out from the other.
    Ledger,
    /// A node's metrics, and what it knows of its peers.
    Metrics,
    /// Its share of a busy node, beside other callers' weights. Without this it is 1.
    Weight(NonZeroU8),
    /// As `Accounts`, for those that this account controls at the time of reading.
    Cards { controller: AccountId },
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "`{0}` is no scope: write `ledger`, `metrics`, `account:7`, `account:100-199`, `cards:7`, or `weight:1` to `weight:255`"
)]
pub struct BadScope(String);

impl FromStr for Scope {
    type Err = BadScope;

    fn from_str(text: &str) -> Result<Self, BadScope> {
        let accounts = || {
            let numbers = text.strip_prefix("account:")?;
            let (first, last) = numbers.split_once('-').unwrap_or((numbers, numbers));
            let (first, last) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then_some(Self::Accounts { first, last })
        };
        let weight = || text.strip_prefix("weight:")?.parse().ok().map(Self::Weight);
        let cards = || Some(Self::Cards { controller: text.strip_prefix("cards:")?.parse().ok()? });
        match text {
            "ledger" => Ok(Self::Ledger),
            "metrics" => Ok(Self::Metrics),
            _ => accounts().or_else(cards).or_else(weight).ok_or_else(|| BadScope(text.into())),
        }
    }
}

impl fmt::Display for Scope {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Accounts { first, last } if first == last => write!(formatter, "account:{first}"),
            Self::Accounts { first, last } => write!(formatter, "account:{first}-{last}"),
            Self::Cards { controller } => write!(formatter, "cards:{controller}"),
            Self::Ledger => formatter.write_str("ledger"),
            Self::Metrics => formatter.write_str("metrics"),
            Self::Weight(weight) => write!(formatter, "weight:{weight}"),
        }
    }
}

impl TryFrom<String> for Scope {
    type Error = BadScope;

    fn try_from(text: String) -> Result<Self, BadScope> {
        text.parse()
    }
}

impl From<Scope> for String {
    fn from(scope: Scope) -> Self {
        scope.to_string()
    }
}

/// What an issuer signs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grant {
    /// Who holds it, for people to read.
    pub name: String,
    /// The key that signs its tokens.
    pub holder: PublicKey,
    pub scopes: Vec<Scope>,
    pub expires_at: Timestamp,
}

impl Grant {
    pub fn issue(self, spec: &ChainSpec, issuer: &SecretKey) -> Credential {
        let signature = issuer.sign(&spec.namespace("credential"), &encode(&self));
        Credential { grant: self, issuer: issuer.public(), signature }
    }
}

/// It serves at every node of one network that trusts its issuer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Credential {
    pub grant: Grant,
    pub issuer: PublicKey,
    pub signature: Signature,
}

impl Credential {
    /// What it is revoked by. The signature is left out, since a grant can have more than one.
    pub fn id(&self) -> Hash {
        Hash::tagged("tollway/credential", &(&self.grant, self.issuer))
    }

    /// Whether its issuer signed it for this network.
    pub fn is_signed(&self, spec: &ChainSpec) -> bool {
        self.issuer.verify(&spec.namespace("credential"), &encode(&self.grant), &self.signature)
    }

    pub fn has_scope(&self, scope: Scope) -> bool {
        self.grant.scopes.contains(&scope)
    }

    /// The largest that it names, or else 1.
    pub fn weight(&self) -> u8 {
        let weight =
            |scope: &Scope| if let Scope::Weight(weight) = scope { weight.get() } else { 1 };
        self.grant.scopes.iter().map(weight).max().unwrap_or(1)
    }

    pub fn covers(&self, account: AccountId) -> bool {
        self.grant.scopes.iter().any(|scope| match *scope {
            Scope::Accounts { first, last } => (first..=last).contains(&account),
            Scope::Ledger => true,
            Scope::Metrics | Scope::Weight(_) | Scope::Cards { .. } => false,
        })
    }
}

/// What a caller signs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Claim {
    /// An account's key, or the holder of `credential`.
    pub key: PublicKey,
    /// The scheme, host and port that the client dialled, as a browser writes them.
    pub origin: String,
    pub expires_at: Timestamp,
    pub credential: Option<Credential>,
}

/// It goes in `Authorization`, after `Bearer`, as the hexadecimal of its encoding.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Token {
    pub claim: Claim,
    pub signature: Signature,
}

impl Signable for Claim {
    fn namespace(spec: &ChainSpec) -> Vec<u8> {
        spec.namespace("token")
    }
}

impl Token {
    pub fn sign(
        spec: &ChainSpec,
        key: &SecretKey,
        credential: Option<Credential>,
        origin: String,
        expires_at: Timestamp,
    ) -> Self {
        let claim = Claim { key: key.public(), origin, expires_at, credential };
        Self { signature: key.sign(&Claim::namespace(spec), &encode(&claim)), claim }
    }

    /// Whether its key signed it for this network. That says nothing of its credential.
    pub fn is_signed(&self, spec: &ChainSpec) -> bool {
        self.claim.key.verify(&Claim::namespace(spec), &encode(&self.claim), &self.signature)
    }

    /// Not `Display`, so that none gets into a log by chance.
    pub fn to_text(&self) -> String {
        hex::encode(encode(self))
    }

    pub fn from_text(text: &[u8]) -> Result<Self, Malformed> {
        if text.len() > TOKEN_TEXT_BYTES_MAX {
            return Err(Malformed("token"));
        }
        decode(&hex::decode(text).map_err(|_| Malformed("token"))?)
    }
}
