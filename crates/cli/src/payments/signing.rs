//! The key that an account signs with.

use std::path::Path;

use anyhow::{Context, Result};
use tollway_datadir::secret_file;
use tollway_protocol::{AccountId, ChainSpec, SecretKey};

use crate::connection::Trust;

/// From `file`, or else from a test network's seed.
pub fn secret_key(
    file: Option<&Path>,
    account: AccountId,
    trust: &Trust,
    spec: &ChainSpec,
) -> Result<SecretKey> {
    if let Some(file) = file {
        return Ok(SecretKey::from_seed(secret_file::read(file)?));
    }
    let is_first = account.0 < spec.genesis().state.accounts;
    let folder = trust.folder().filter(|_| is_first);
    let seed = folder.and_then(|folder| folder.test_seed().ok());
    Ok(seed.with_context(|| format!("give --key for account {account}"))?.account_key(account))
}
