//! Splitting a trace over several machines.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::Terms;

/// One of `count` parts, numbered from 0.
///
/// A row's part follows from its terms alone. So a repeat stays with its original, and an audit can
/// tell which transfers in the ledger are its own to account for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

impl Shard {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Rows are dealt by a hash that is the same on every machine.
    pub fn holds(&self, terms: &Terms) -> bool {
        const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
        let words = [terms.from.0.into(), terms.to.0.into(), terms.amount.0, terms.fee_limit.0];

        let stir = |mixed: u64| (mixed ^ (mixed >> 29)).wrapping_mul(GOLDEN_RATIO);
        let mixed = words.iter().fold(GOLDEN_RATIO, |mixed, word| stir(mixed ^ word));
        (stir(mixed) >> 32) % self.count == self.index
    }
}

impl FromStr for Shard {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("a shard is written I/N")?;
        let (index, count): (u64, u64) = (index.parse()?, count.parse()?);
        ensure!(index <= count && count > 0, "there is no part {index} of {count}");
        // Part N is part 0, so counting from 0 and counting from 1 both cover the trace.
        Ok(Self { index: index % count, count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_senders_rows_spread_evenly_and_each_is_in_one_shard() {
        let mut rows = [0; 4];
        for rider in 0..40_000 {
            let terms = Terms::new(2, rider * 4, 500, 1);
            let holds = |&index: &u64| Shard { index, count: 4 }.holds(&terms);
            let holders: Vec<_> = (0..4).filter(holds).collect();
            assert_eq!(holders.len(), 1);
            rows[holders[0] as usize] += 1;
        }
        assert!(rows.iter().all(|rows| (9500..10_500).contains(rows)), "{rows:?}");
    }
}
