//! Making a network: a test one from a seed, or a real one from what its operators publish.

pub mod accounts;
mod agreed_rules;
mod api;
pub mod ceremony;
mod funding;
pub mod init;
pub mod node_folder;
mod rules;

use std::{fs, io::ErrorKind, path::Path};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tollway_datadir::Folder;
use tollway_host::durable::{self, Readers};
use tollway_protocol::{
    Amount, ChainSpec, Genesis, Rules, Validator, Version, limits::PROTOCOL_VERSION,
};

use self::accounts::Accounts;

/// Checks a genesis, and writes it and its accounts into `folder`. `readers` are those of the accounts.
pub fn found(
    folder: &Folder,
    name: &str,
    rules: Rules,
    validators: Vec<Validator>,
    accounts: Accounts,
    readers: Readers,
) -> Result<ChainSpec> {
    let supply = supply(&accounts.balances)?;
    let (account_keys, state) = accounts.as_genesis();
    let (state, profiles) = (*state.summary(), state.prove_profiles());
    ensure!(
        profiles.is_none() || rules.version >= Version::MANDATES,
        "the accounts have controllers, holds or the like, which a genesis keeps only from protocol version {}",
        Version::MANDATES
    );
    let (version, name) = (PROTOCOL_VERSION, name.into());
    let genesis = Genesis { version, name, rules, validators, account_keys, supply, state };
    let spec = ChainSpec::new(genesis)?;
    create_folder(folder.path())?;
    if let Some(profiles) = profiles {
        folder.write_profiles(&profiles, readers)?;
    }
    folder.write_genesis(spec.genesis(), &accounts.keys, &accounts.balances, readers)?;
    Ok(spec)
}

/// Money is conserved, so no balance can overflow later if their sum does not now.
fn supply(balances: &[Amount]) -> Result<Amount> {
    let supply = balances.iter().copied().try_fold(Amount::ZERO, Amount::checked_add);
    supply.context("the supply overflows: the balances add up to more than 64 bits hold")
}

pub fn create_folder(path: &Path) -> Result<()> {
    durable::create_folder(path).with_context(|| format!("cannot create {}", path.display()))
}

/// Never replaces a file.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    durable::create(path, Readers::Anyone, serde_json::to_string_pretty(value)? + "\n")
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Whether there is nothing at `folder` to lose.
pub fn is_vacant(folder: &Path) -> Result<bool> {
    match fs::read_dir(folder) {
        Ok(mut entries) => Ok(entries.next().is_none()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(true),
        Err(error) => bail!("cannot open {}: {error}", folder.display()),
    }
}
