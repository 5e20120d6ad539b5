//! A 32-byte secret in a file, as hexadecimal, that only its owner may read.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use anyhow::{Context, Result, anyhow};
use tollway_host::durable::{self, Readers};

/// Never replaces a file: a key that is overwritten is gone.
pub fn create(path: &Path, secret: &[u8; 32]) -> Result<()> {
    durable::create(path, Readers::Owner, hex::encode(secret) + "\n")
        .with_context(|| format!("cannot create {}", path.display()))
}

pub fn read(path: &Path) -> Result<[u8; 32]> {
    let text = fs::read_to_string(path);
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    if fs::metadata(path)?.permissions().mode() & 0o077 != 0 {
        tracing::warn!(path = %path.display(), "others can read this secret: chmod 600 it");
    }
    // The decoder's own error would quote a part of the secret.
    hex::FromHex::from_hex(text.trim())
        .map_err(|_| anyhow!("{} does not hold 64 hexadecimal digits", path.display()))
}
