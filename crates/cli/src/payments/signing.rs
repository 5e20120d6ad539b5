//! The key that an account signs with.

use std::path::Path;

use anyhow::{Context, Result};
use tollway_client::{Client, Signer};
use tollway_node::process::secret_file;
use tollway_protocol::{AccountId, ChainSpec, PublicKey, SecretKey};

use super::{Connection, Trust};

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

/// The public key, if a node says that it has replaced the account's first. A wrong answer, or none, can only
/// get the transfer refused.
pub async fn key_to_name(
    client: &Client,
    account: AccountId,
    key: SecretKey,
    connection: &Connection,
) -> Option<PublicKey> {
    let (public, owner) = (key.public(), client.with_signer(Signer::owner(key)));
    let found = owner.account(account, *connection.timeout / 10).await.ok()?;
    (found.profile?.key_replaced && found.key == public).then_some(public)
}
