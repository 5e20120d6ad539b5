//! A list of accounts: those that a network starts with, or that it ended with.

use std::{io::Read, mem::replace, path::Path};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use tollway_ledger::State;
use tollway_protocol::{
    AccountId, Amount, Genesis, Hash, PublicKey, StateSummary, limits::ACCOUNTS_MAX,
};

use crate::csv_file::{self, Column, CsvFile};

/// Tells an export from any other list, even when it is parted from its proof.
pub const EXPORTED_BALANCE: &str = "exported_balance";

/// A column of numbers that went unread would leave money under other numbers, so it has many names.
const NUMBER_NAMES: &[&str] = &[
    "account",
    "account_id",
    "account_number",
    "account_num",
    "account_no",
    "account_nr",
    "acct",
    "number",
    "no",
    "id",
];

const COLUMNS: [Column; 3] = [
    Column { names: NUMBER_NAMES, is_required: false },
    Column { names: &["key", "public_key"], is_required: true },
    Column { names: &["balance", EXPORTED_BALANCE], is_required: true },
];

pub struct Accounts {
    /// 32 bytes each.
    pub keys: Bytes,
    pub balances: Vec<Amount>,
    /// Whether `export-state` wrote them.
    pub is_export: bool,
}

impl Accounts {
    /// From a CSV file of `key,balance`. Its `account` column numbers them, or else the rows' order.
    pub fn read(path: &Path) -> Result<Self> {
        csv_file::read(path, |file| Self::parse(file))
    }

    fn parse(file: impl Read) -> Result<Self> {
        let file = CsvFile::new(file, &COLUMNS)?;
        let [number_column, _, balance_column] = file.names();
        let (mut numbers, mut keys, mut balances) = (Vec::new(), Vec::new(), Vec::new());
        file.for_each(|[number, key, balance]| {
            ensure!(keys.len() < ACCOUNTS_MAX as usize, "there can be {ACCOUNTS_MAX} accounts");
            if number_column.is_some() {
                numbers.push(number.number()?);
            }
            keys.push(key.parse::<PublicKey>("a public key of 64 hexadecimal digits")?.0);
            balances.push(Amount(balance.number()?));
            Ok(())
        })?;
        if let Some(column) = number_column {
            let rows = rows_by_number(&numbers).with_context(|| {
                format!("`{column}` must number the accounts from 0, which collects the fees")
            })?;
            keys = rows.iter().map(|&row| keys[row as usize]).collect();
            balances = rows.iter().map(|&row| balances[row as usize]).collect();
        }
        if let Some(account) = keys.par_iter().position_first(|key| PublicKey(*key).is_weak()) {
            bail!("the key of account {account} is not safe to use");
        }
        let is_export = balance_column == Some(EXPORTED_BALANCE);
        Ok(Self { keys: keys.into_flattened().into(), balances, is_export })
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

/// The row of each account, given the account of each row.
fn rows_by_number(numbers: &[u32]) -> Result<Vec<u32>> {
    const NONE: u32 = u32::MAX;
    let mut rows = vec![NONE; numbers.len()];
    for (row, &account) in (0..).zip(numbers) {
        // A number that is too high leaves a lower one without a row.
        if let Some(place) = rows.get_mut(account as usize) {
            ensure!(replace(place, row) == NONE, "account {account} has two rows");
        }
    }
    match rows.iter().position(|&row| row == NONE) {
        Some(account) => bail!("account {account} has no row"),
        None => Ok(rows),
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::SecretKey;

    use super::*;

    fn key(balance: u8) -> PublicKey {
        SecretKey::from_seed([balance; 32]).public()
    }

    /// The rows have the balances 10, 11 and so on, each with a key of its own.
    fn numbered(column: &str, numbers: &[&str]) -> Result<Accounts> {
        let row = |(balance, number)| format!("{},{balance},{number}\n", key(balance));
        let rows = String::from_iter((10..).zip(numbers).map(row));
        Accounts::parse(format!("key,balance,{column}\n{rows}").as_bytes())
    }

    #[test]
    fn a_column_of_numbers_decides_whose_money_each_row_is() {
        for column in ["account", "Account No.", "ID"] {
            let accounts = numbered(column, &["2", "0", "1"]).unwrap();
            assert_eq!(accounts.balances, [11, 12, 10].map(Amount));
            assert_eq!(accounts.keys, [11, 12, 10].map(|balance| key(balance).0).concat());
        }
        assert_eq!(numbered("note", &["2", "0", "1"]).unwrap().balances, [10, 11, 12].map(Amount));
    }

    #[test]
    fn numbers_that_leave_a_gap_or_repeat_are_refused() {
        let cases = [
            (["1", "2", "3"], "account 0 has no row"),
            (["0", "1", "4000000000"], "account 2 has no row"),
            (["0", "1", "1"], "account 1 has two rows"),
            (["0", "", "2"], "line 3: `account` is empty"),
        ];
        for (numbers, expected) in cases {
            let message = format!("{:#}", numbered("account", &numbers).err().unwrap());
            assert!(message.contains(expected), "{numbers:?} gave {message:?}");
        }
    }
}
