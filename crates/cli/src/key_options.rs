//! The options that give an account's key: a file, or a command that signs.

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result};
use clap::Args;
use tollway_client::{Client, Key};
use tollway_datadir::secret_file;
use tollway_protocol::{AccountId, ChainSpec, Code, PublicKey, SecretKey};

use crate::{
    connection::{Connection, Trust},
    exit::Exit,
    sign_with,
};

/// How long a command that has no `--timeout` waits for the signer.
pub const SIGNER_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Args, Default)]
#[group(skip)]
pub struct KeyOptions {
    /// The file with the account's secret key, for a private network.
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
    /// In place of --key: a shell command that reads a message a line, and writes its Ed25519 signature a
    /// line, both in hexadecimal.
    #[arg(long, value_name = "COMMAND", conflicts_with = "key")]
    sign_with: Option<String>,
    /// The public key with which that command signs, where it cannot be read from the network.
    #[arg(long, value_name = "PUBLIC_KEY", requires = "sign_with")]
    public_key: Option<PublicKey>,
}

/// For `mut_arg("key", …)` in a command that signs transfers.
pub fn signs(key: clap::Arg) -> clap::Arg {
    key.env("TOLLWAY_KEY").help(
        "The file with the signing account's secret key. A test network's folder has every first account's",
    )
}

impl KeyOptions {
    /// With no file, it gives a test network's keys.
    pub fn in_file(key: Option<PathBuf>) -> Self {
        Self { key, ..Self::default() }
    }

    /// Otherwise the key is a test network's, and so its account's first.
    pub fn is_given(&self) -> bool {
        self.key.is_some() || self.sign_with.is_some()
    }

    /// `None` if no option gives one, or the command's public key is not given.
    pub fn key(&self, timeout: Duration) -> Result<Option<Key>> {
        if let Some(file) = &self.key {
            return Ok(Some(SecretKey::from_seed(secret_file::read(file)?).into()));
        }
        Ok(self.public_key.and_then(|public| self.command_for(public, timeout)))
    }

    /// `None` without --sign-with.
    pub fn command_for(&self, public: PublicKey, timeout: Duration) -> Option<Key> {
        self.sign_with.as_ref().map(|command| sign_with::key(command, public, timeout))
    }

    /// The key that signs for `account`, with no node to ask.
    pub fn offline(&self, account: AccountId, trust: &Trust, spec: &ChainSpec) -> Result<Key> {
        match self.key(SIGNER_TIMEOUT)? {
            Some(key) => Ok(key),
            None if self.is_given() => anyhow::bail!("give --public-key with --sign-with"),
            None => test_keys(trust, spec)(account),
        }
    }

    /// The key that signs for `account`. A node that gives another public key can only make the signing fail.
    pub async fn of(&self, account: AccountId, client: &Client, at: &Connection) -> Result<Key> {
        if let Some(key) = self.key(*at.timeout)? {
            return Ok(key);
        }
        let Some(command) = &self.sign_with else {
            return test_keys(&at.trust, client.spec())(account);
        };
        let public = client.key_of(account, *at.timeout).await.map_err(|error| {
            let is_final = |code: Code| code.denies_access() || code == Code::UnknownAccount;
            // Plain failure would hide that an earlier run may have paid.
            let exit =
                if error.code().is_some_and(is_final) { Exit::Failed } else { Exit::Unknown };
            let advice = format!("no node gave the key of account {account}, so give --public-key");
            anyhow::Error::new(error).context(advice).context(exit)
        })?;
        Ok(sign_with::key(command, public, *at.timeout))
    }
}

/// The first keys that a test network's seed gives.
pub fn test_keys(
    trust: &Trust,
    spec: &ChainSpec,
) -> impl Fn(AccountId) -> Result<Key> + Sync + use<> {
    let seed = trust.folder().and_then(|folder| folder.test_seed().ok());
    let first_accounts = spec.genesis().state.accounts;
    move |account| {
        let seed = seed.filter(|_| account.0 < first_accounts);
        let seed = seed.with_context(|| format!("give --key for account {account}"))?;
        Ok(seed.account_key(account).into())
    }
}

/// The end of a message about an outcome that is not known. It is empty unless the signer is to blame.
pub fn blame(key: &Key) -> String {
    key.last_failure().map(|failure| format!(" ({failure})")).unwrap_or_default()
}
