//! A credential as its holder keeps it: `NAME.json`, which is no secret, and `NAME.key` beside it.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tollway_host::durable::{self, Readers};
use tollway_protocol::{SecretKey, access::Credential};

use super::{read_json, secret_file};

pub fn key_path(credential: &Path) -> PathBuf {
    credential.with_extension("key")
}

/// Never replaces a file. `key` is the holder's, if it was made for this credential.
pub fn create(path: &Path, credential: &Credential, key: Option<&SecretKey>) -> Result<()> {
    ensure!(key_path(path) != path, "a credential's name cannot end in .key, as its key's does");
    ensure!(!path.try_exists()?, "{} exists", path.display());
    if let Some(key) = key {
        secret_file::create(&key_path(path), &key.seed())?;
    }
    durable::create(path, Readers::Anyone, serde_json::to_string_pretty(credential)? + "\n")
        .with_context(|| format!("cannot write {}", path.display()))
}

pub fn read(path: &Path) -> Result<(Credential, SecretKey)> {
    let credential = read_json(path)?;
    let key = secret_file::read(&key_path(path));
    let key =
        key.with_context(|| format!("{} needs its holder's key beside it", path.display()))?;
    Ok((credential, SecretKey::from_seed(key)))
}
