//! A list of accounts: those that a network starts with, or that it ended with.

use std::{fs::File, path::Path};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use rayon::prelude::*;
use serde::Deserialize;
use tollway_ledger::State;
use tollway_protocol::{AccountId, Amount, Genesis, Hash, PublicKey, StateSummary};

use crate::output::progress;

pub struct Accounts {
    /// 32 bytes each.
    pub keys: Bytes,
    pub balances: Vec<Amount>,
}

impl Accounts {
    /// From a CSV file of `key,balance`.
    pub fn read(path: &Path) -> Result<Self> {
        #[derive(Deserialize)]
        struct Row {
            key: PublicKey,
            #[serde(alias = "exported_balance")]
            balance: u64,
        }
        let read = || {
            let file = File::open(path)?;
            let bar = progress("reading accounts", file.metadata()?.len());
            let mut reader =
                csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(bar.wrap_read(file));
            let rows = reader.deserialize();
            let rows = rows.map(|row| row.map(|Row { key, balance }| (key.0, Amount(balance))));
            let (keys, balances): (Vec<_>, _) = rows.collect::<Result<_, _>>()?;
            if let Some(account) = keys.par_iter().position_first(|key| PublicKey(*key).is_weak()) {
                bail!("the key of account {account} is not safe to use");
            }
            Ok(Self { keys: keys.into_flattened().into(), balances })
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn key(&self, account: AccountId) -> Option<PublicKey> {
        self.keys.as_chunks().0.get(account.0 as usize).copied().map(PublicKey)
    }

    /// The `account_keys` and the `state` of a genesis that has these accounts.
    pub fn as_genesis(&self) -> (Hash, StateSummary) {
        rayon::join(
            || Hash::of(&[&self.keys]),
            || *State::genesis(&self.balances, self.keys.clone().into()).summary(),
        )
    }

    /// Whether these are the keys and balances of `state`, on the network of `genesis`.
    pub fn are_those_of(&self, state: &StateSummary, genesis: &Genesis) -> bool {
        let first_bytes = genesis.state.accounts as usize * size_of::<PublicKey>();
        let Some((first, opened)) = self.keys.split_at_checked(first_bytes) else { return false };
        let (_, listed) = self.as_genesis();
        (listed.accounts, listed.balances_root) == (state.accounts, state.balances_root)
            && Hash::of(&[first]) == genesis.account_keys
            && State::keys_root(opened) == state.keys_root
    }
}
