//! Genesis: the rules, the validators and the first state. Its hash is the network's id.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Amount, Hash, Height, Rules, StateSummary, Validator, Version, limits};

/// It is in the name for the same reason as the [`Version`], which follows it.
const PREDECESSOR_SUFFIX: &str = "; tollway-after=";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum GenesisError {
    #[error("genesis is of protocol version {0}, and this program speaks {ours}. For an earlier one, run `tollway migrate`", ours = limits::PROTOCOL_VERSION)]
    Version(u16),
    #[error("`{0}` in genesis is out of range")]
    Range(&'static str),
    #[error("validator {0} has no valid proof that it holds its vote key")]
    Possession(usize),
    #[error("two validators share a key")]
    SharedKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Encoded", into = "Encoded")]
pub struct Genesis {
    pub version: u16,
    pub name: String,
    pub rules: Rules,
    pub validators: Vec<Validator>,
    /// The hash of the first accounts' public keys, end to end.
    pub account_keys: Hash,
    /// The sum of all balances, now and always.
    pub supply: Amount,
    pub state: StateSummary,
}

/// Genesis as it is saved and hashed: the name ends with the rules' version.
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields, rename = "Genesis", expecting = "struct Genesis")]
struct Encoded {
    version: u16,
    name: String,
    rules: Rules,
    validators: Vec<Validator>,
    account_keys: Hash,
    supply: Amount,
    state: StateSummary,
}

impl From<Genesis> for Encoded {
    fn from(genesis: Genesis) -> Self {
        let Genesis { version, name, rules, validators, account_keys, supply, state } = genesis;
        let name = rules.version.append_to(&name);
        Self { version, name, rules, validators, account_keys, supply, state }
    }
}

impl From<Encoded> for Genesis {
    fn from(encoded: Encoded) -> Self {
        let Encoded { version, name, rules, validators, account_keys, supply, state } = encoded;
        let (name, first) = Version::split_from(&name);
        let rules = Rules { version: first, ..rules };
        Self { version, name: name.into(), rules, validators, account_keys, supply, state }
    }
}

impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&Encoded::from(self.clone()), writer)
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Encoded::deserialize_reader(reader).map(Self::from)
    }
}

impl Genesis {
    /// The name of a network that carries on from `predecessor`, with its cards' counters.
    pub fn name_after(name: &str, predecessor: Hash) -> String {
        format!("{name}{PREDECESSOR_SUFFIX}{predecessor}")
    }

    /// The network whose taps are good on this one too.
    pub fn predecessor(&self) -> Option<Hash> {
        let (_, id) = self.name.rsplit_once(PREDECESSOR_SUFFIX)?;
        id.parse().ok().filter(|_| self.rules.version >= Version::IN_ORDER)
    }

    pub(crate) fn check(&self) -> Result<(), GenesisError> {
        if self.version != limits::PROTOCOL_VERSION {
            return Err(GenesisError::Version(self.version));
        }
        if let Some(name) = self.rules.out_of_range(self.validators.len()) {
            return Err(GenesisError::Range(name));
        }
        let ranges = [
            ("accounts", (1..=limits::ACCOUNTS_MAX).contains(&self.state.accounts)),
            ("height", self.state.height == Height::GENESIS),
        ];
        match ranges.into_iter().find(|(_, holds)| !holds) {
            Some((name, _)) => Err(GenesisError::Range(name)),
            None => Ok(()),
        }
    }
}
