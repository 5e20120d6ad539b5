//! A list of accounts: those that a network starts with, or that it ended with.

use std::{collections::BTreeMap, io::Read, mem::replace, path::Path};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use rayon::prelude::*;
use tollway_csv::{Column, Content, CsvFile};
use tollway_ledger::{ProvedProfiles, State};
use tollway_protocol::{
    AccountId, Amount, Genesis, Hash, PublicKey, StateSummary, limits::ACCOUNTS_MAX,
};

use crate::csv_file;

/// Tells an export from any other list, even when it is parted from its proof.
pub const EXPORTED_BALANCE: &str = "exported_balance";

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
    Column { names: NUMBER_NAMES, content: Content::Numbering, is_required: false },
    Column { names: &["key", "public_key"], content: Content::Key, is_required: true },
    Column { names: &["balance", EXPORTED_BALANCE], content: Content::Money, is_required: true },
];

pub struct Accounts {
    /// 32 bytes each.
    pub keys: Bytes,
    pub balances: Vec<Amount>,
    /// Whether `export-state` wrote them.
    pub is_export: bool,
    /// What they had besides on the network that they come from. The list alone does not say.
    pub profiles: Option<ProvedProfiles>,
}

impl Accounts {
    /// From a CSV file of `key,balance`. Its `account` column numbers them, or else the rows' order.
    pub fn read(path: &Path) -> Result<Self> {
        csv_file::read(path, |file| Self::parse(file))
    }

    fn parse(file: impl Read) -> Result<Self> {
        let file = CsvFile::new(file, &COLUMNS)?;
        let [number_column, _, balance_column] = std::array::from_fn(|index| file.name(index));
        let (mut numbers, mut keys, mut balances) = (Vec::new(), Vec::new(), Vec::new());
        let is_export = balance_column == Some(EXPORTED_BALANCE);
        let mut others = OtherColumns::default();
        file.for_each(|row| {
            let [number, key, balance] = row.cells();
            ensure!(keys.len() < ACCOUNTS_MAX as usize, "there can be {ACCOUNTS_MAX} accounts");
            if number_column.is_some() {
                numbers.push(number.number()?);
            } else {
                row.others().for_each(|(place, cell)| others.note(place, keys.len(), cell));
            }
            keys.push(key.parse::<PublicKey>("a public key of 64 hexadecimal digits")?.0);
            let balance = if is_export { balance.even_if_rounded() } else { balance.number() };
            balances.push(Amount(balance?));
            Ok(())
        })?;
        if let Some(place) = others.first_numbering() {
            bail!(
                "column {} has a different number in each row, and they do not count the rows from 0. \
                 If they are the accounts' numbers, name it `account`. If not, remove it, or add a \
                 column `account` that numbers the accounts from 0",
                place + 1
            );
        }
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
        Ok(Self { keys: keys.into_flattened().into(), balances, is_export, profiles: None })
    }

    pub fn key(&self, account: AccountId) -> Option<PublicKey> {
        self.keys.as_chunks().0.get(account.0 as usize).copied().map(PublicKey)
    }

    /// The same list but for these keys. `None` if one is of an account that does not exist.
    pub fn with_keys(&self, others: &[(AccountId, PublicKey)]) -> Option<Self> {
        let mut keys = self.keys.to_vec();
        for (account, key) in others {
            *keys.as_chunks_mut().0.get_mut(account.index())? = key.0;
        }
        let (balances, is_export) = (self.balances.clone(), self.is_export);
        Some(Self { keys: keys.into(), balances, is_export, profiles: None })
    }

    /// The `account_keys` and the `state` of a genesis that has these accounts.
    pub fn as_genesis(&self) -> (Hash, State) {
        let state = || {
            let state = State::genesis(&self.balances, self.keys.clone().into());
            match &self.profiles {
                Some(profiles) => state.carrying(profiles),
                None => state,
            }
        };
        rayon::join(|| Hash::of(&[&self.keys]), state)
    }

    /// Whether these are the keys and balances of `state`, on the network of `genesis`.
    pub fn are_those_of(&self, state: &StateSummary, genesis: &Genesis) -> bool {
        let first_bytes = genesis.state.accounts as usize * size_of::<PublicKey>();
        let Some((first, opened)) = self.keys.split_at_checked(first_bytes) else { return false };
        let listed = *self.as_genesis().1.summary();
        (listed.accounts, listed.balances_root) == (state.accounts, state.balances_root)
            && Hash::of(&[first]) == genesis.account_keys
            && State::keys_root(opened) == state.keys_root
    }
}

/// The columns that are not read, by their place. If one of them numbers the accounts, under whatever
/// name, going by the rows' order would leave money under other numbers.
#[derive(Default)]
struct OtherColumns(BTreeMap<usize, OtherColumn>);

#[derive(Default)]
struct OtherColumn {
    numbers: Vec<u64>,
    has_text: bool,
    differs_from_order: bool,
}

impl OtherColumns {
    fn note(&mut self, place: usize, row: usize, cell: &[u8]) {
        let column = self.0.entry(place).or_default();
        if cell.is_empty() || column.has_text {
            return;
        }
        match str::from_utf8(cell).ok().and_then(|text| text.parse().ok()) {
            Some(number) => {
                column.numbers.push(number);
                column.differs_from_order |= number != row as u64;
            }
            None => column.has_text = true,
        }
    }

    /// The place of one that has only whole numbers, all different, which are not those of its rows.
    fn first_numbering(self) -> Option<usize> {
        for (place, OtherColumn { mut numbers, has_text, differs_from_order }) in self.0 {
            if differs_from_order && !has_text {
                numbers.par_sort_unstable();
                if numbers.is_sorted_by(|one, next| one < next) {
                    return Some(place);
                }
            }
        }
        None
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
        let row = |(balance, number)| format!("{},\"{balance}\",{number}\n", key(balance));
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
    }

    #[test]
    fn a_column_of_another_name_is_passed_over_unless_it_could_number_the_accounts_otherwise() {
        for cells in [["0", "1", "2"], ["2", "2", "1"], ["2", "x", "1"], ["", "", ""]] {
            assert_eq!(numbered("Konto", &cells).unwrap().balances, [10, 11, 12].map(Amount));
        }
        for column in ["Konto", "#", "a,b"] {
            for cells in [["2", "0", "1"], ["1", "2", "3"], ["", "2", "1"]] {
                let message = format!("{:#}", numbered(column, &cells).err().unwrap());
                assert!(message.contains("column 3"), "{cells:?} gave {message:?}");
            }
        }
        let both = format!("phone,account,key,balance\n5550100,0,{},10\n", key(10));
        assert!(Accounts::parse(both.as_bytes()).is_ok());
    }

    #[test]
    fn a_balance_that_a_spreadsheet_may_have_rounded_is_refused_unless_a_proof_checks_it() {
        let read = |column, balance| {
            let file = format!("key,{column}\n{},{balance}\n", key(10));
            Accounts::parse(file.as_bytes()).map(|accounts| accounts.balances[0].0)
        };
        for rounded in ["999999998765432000", "1234570000000", "1000000000000000000"] {
            let message = format!("{:#}", read("balance", rounded).unwrap_err());
            assert!(message.contains("line 2") && message.contains("rounded"), "{message}");
            assert_eq!(read(EXPORTED_BALANCE, rounded).unwrap().to_string(), rounded);
        }
        assert_eq!(read("balance", "[1234570000000]").unwrap(), 1_234_570_000_000);
        assert_eq!(read("balance", "999999998765432109").unwrap(), 999_999_998_765_432_109);
        assert_eq!(read("balance", "1000000000000").unwrap(), 10_u64.pow(12));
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
