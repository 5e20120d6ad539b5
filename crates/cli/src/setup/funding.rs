//! The funding file: a test network's first balances, as runs of accounts.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use tollway_csv::{Column, Content, CsvFile};
use tollway_protocol::{Amount, limits::ACCOUNTS_MAX};

const COLUMNS: [Column; 3] = [
    Column { names: &["first_account"], content: Content::Number, is_required: true },
    Column { names: &["count"], content: Content::Number, is_required: true },
    Column { names: &["balance"], content: Content::Money, is_required: true },
];

/// The first row covers every account, and later rows override it.
pub fn read(file: impl Read) -> Result<Vec<Amount>> {
    let mut balances = Vec::new();
    CsvFile::new(file, &COLUMNS)?.for_each(|row| {
        let [first, count, balance] = row.cells();
        let (first, count) = (first.number::<u32>()? as usize, count.number::<u32>()?);
        let balance = Amount(balance.even_if_rounded()?);
        if balances.is_empty() {
            ensure!(first == 0, "the first row must start at account 0");
            ensure!(
                (1..=ACCOUNTS_MAX).contains(&count),
                "there can be 1 to {ACCOUNTS_MAX} accounts"
            );
            balances.resize(count as usize, balance);
        }
        let all = balances.len();
        let run = balances.get_mut(first..first + count as usize);
        run.with_context(|| format!("it goes past the first row's {all} accounts"))?.fill(balance);
        Ok(())
    })?;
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
            ("0,5,-7\n", "line 2: `balance`"),
        ];
        for (rows, expected) in cases {
            let message = format!("{:#}", balances(rows).unwrap_err());
            assert!(message.contains(expected), "{rows:?} gave {message:?}");
        }
    }
}
