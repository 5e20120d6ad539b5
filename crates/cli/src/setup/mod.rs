//! Making a network: a test one from a seed, or a real one from what its operators publish.

pub mod ceremony;
mod funding;
pub mod init;
mod node_folder;
mod rules;

use std::{fs, io::ErrorKind, path::Path};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use serde::Serialize;
use tollway_ledger::State;
use tollway_node::process::Folder;
use tollway_protocol::{
    Amount, ChainSpec, Genesis, Hash, Rules, Validator, limits::PROTOCOL_VERSION,
};

/// The accounts that a network starts with.
struct Accounts {
    /// 32 bytes each.
    keys: Bytes,
    balances: Vec<Amount>,
}

/// Checks a genesis, and writes it and its accounts into `folder`.
fn found(
    folder: &Folder,
    name: &str,
    rules: Rules,
    validators: Vec<Validator>,
    Accounts { keys, balances }: Accounts,
) -> Result<ChainSpec> {
    let supply = supply(&balances)?;
    let (account_keys, state) = rayon::join(
        || Hash::of(&[&keys]),
        || *State::genesis(&balances, keys.clone().into()).summary(),
    );
    let (version, name) = (PROTOCOL_VERSION, name.into());
    let genesis = Genesis { version, name, rules, validators, account_keys, supply, state };
    let spec = ChainSpec::new(genesis)?;
    fs::create_dir_all(folder.path())
        .with_context(|| format!("cannot create {}", folder.path().display()))?;
    folder.write_genesis(spec.genesis(), &keys, &balances)?;
    Ok(spec)
}

/// Money is conserved, so no balance can overflow later if their sum does not now.
fn supply(balances: &[Amount]) -> Result<Amount> {
    let supply = balances.iter().copied().try_fold(Amount::ZERO, Amount::checked_add);
    supply.context("the supply overflows: the balances add up to more than 64 bits hold")
}

pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    fs::write(path, serde_json::to_string_pretty(value)? + "\n")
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
