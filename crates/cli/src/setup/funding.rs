//! The funding file: a test network's first balances, as runs of accounts.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tollway_protocol::{Amount, limits::ACCOUNTS_MAX};

#[derive(Deserialize)]
struct Run {
    first_account: u32,
    count: u32,
    balance: u64,
}

/// The first row covers every account, and later rows override it.
pub fn read(file: impl Read) -> Result<Vec<Amount>> {
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(file);
    let mut runs = reader.deserialize::<Run>();
    let all = runs.next().context("there are no rows")??;
    ensure!(all.first_account == 0, "the first row must start at account 0");
    ensure!((1..=ACCOUNTS_MAX).contains(&all.count), "there can be 1 to {ACCOUNTS_MAX} accounts");
    let mut balances = vec![Amount(all.balance); all.count as usize];
    for (run, line) in runs.zip(3_u64..) {
        let run = run?;
        let first = run.first_account as usize;
        let accounts = balances.get_mut(first..first + run.count as usize);
        let beyond = || format!("line {line} goes past the first row's {} accounts", all.count);
        accounts.with_context(beyond)?.fill(Amount(run.balance));
    }
    Ok(balances)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn balances(rows: &str) -> Result<Vec<u64>> {
        let file = format!("first_account,count,balance\n{rows}");
        Ok(read(file.as_bytes())?.into_iter().map(|balance| balance.0).collect())
    }

    #[test]
    fn later_rows_override_earlier_ones() {
        assert_eq!(balances("0,5,7\n1,3,0\n2,1,9\n").unwrap(), [7, 0, 9, 0, 7]);
    }

    #[test]
    fn mistakes_are_named() {
        let cases = [
            ("", "no rows"),
            ("1,5,7\n", "account 0"),
            ("0,0,7\n", "1 to"),
            ("0,5,7\n0,1,1\n4,2,1\n", "line 4"),
            ("0,5,-7\n", "line: 2"),
        ];
        for (rows, expected) in cases {
            let message = balances(rows).unwrap_err().to_string();
            assert!(message.contains(expected), "{rows:?} gave {message:?}");
        }
    }
}
