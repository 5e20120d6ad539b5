//! The funding file: what each account holds at genesis.

use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;

/// Runs of accounts with one balance. The first covers all accounts, and later ones override.
#[derive(Clone, Debug)]
pub struct Funding(Vec<Run>);

#[derive(Clone, Copy, Debug, Serialize)]
struct Run {
    first_account: u32,
    count: u32,
    balance: u64,
}

impl Funding {
    pub fn uniform(accounts: u32, balance: u64) -> Self {
        Self(vec![Run { first_account: 0, count: accounts, balance }])
    }

    /// Gives `count` accounts, from `first_account` on, another balance.
    pub fn with(mut self, first_account: u32, count: u32, balance: u64) -> Self {
        self.0.push(Run { first_account, count, balance });
        self
    }

    pub fn write(&self, path: &Path) -> Result<()> {
        let mut file =
            csv::Writer::from_path(path).with_context(|| format!("creating {}", path.display()))?;
        self.0.iter().try_for_each(|run| file.serialize(run))?;
        Ok(file.flush()?)
    }
}
