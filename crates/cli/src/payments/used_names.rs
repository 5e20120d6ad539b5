//! The empty files, or marks, by which 0.4.0 knew that a `--save` name had held a payment with no order.
//!
//! Once that file was moved, its user could type the same command again, and nothing was sent. That must hold
//! after an upgrade too. The marks are only read.

use std::{
    ffi::OsString,
    io::ErrorKind,
    path::{Path, PathBuf, absolute},
};

use anyhow::{Context, Result, anyhow, ensure};
use tollway_client::Key;
use tollway_host::durable;
use tollway_protocol::{Amount, Hash, Payee};

use super::{
    options::Options,
    resume::seal,
    unfinished::{is_out_of_reach, list, places},
};
use crate::{connection::Trust, exit::Exit};

/// Fails if `--save`, which names no file now, may have held this payment.
pub async fn ensure_unused(terms: (Payee, Amount), options: &Options) -> Result<()> {
    let Some(file) = &options.save else { return Ok(()) };
    let check = async {
        let folders = folders(file, &options.connection.trust)?;
        if folders.is_empty() {
            return Ok(());
        }
        let client = options.connection.client()?;
        let patience = options.deadline.unwrap_or(options.connection.timeout);
        let key = tokio::time::timeout(*patience, options.key(&client)).await;
        let key = key.map_err(|_| anyhow!("no node gave the account's key in time"))??;
        let seal = |secret| seal(secret, client.spec(), options.signer, terms);
        for (folder, name) in &folders {
            ensure!(
                !has_mark(folder, name, &key, seal)?,
                "this run sent nothing: under version 0.4.0, {} held a payment with these terms, and it \
                 is gone. `resolve` that file where it is now. To make another payment, give --save a \
                 new name",
                file.display()
            );
        }
        Ok(())
    };
    check.await.context(Exit::Unknown)
}

/// Each user's folder of marks, with what the file is called there: its name beside it, and its path elsewhere.
fn folders(file: &Path, trust: &Trust) -> Result<Vec<(PathBuf, OsString)>> {
    let beside = (durable::folder_of(file).into(), file.file_name().unwrap_or_default().into());
    let path = absolute(file)?.into_os_string();
    let elsewhere = places(trust).map(|place| (place.join("used"), path.clone()));
    let mut folders = Vec::new();
    for (place, name) in elsewhere.chain([beside]) {
        for folder in list(&place)? {
            let own_name = folder.file_name().unwrap_or_default();
            if own_name.as_encoded_bytes().starts_with(b".tollway-used-") {
                folders.push((folder, OsString::clone(&name)));
            }
        }
    }
    Ok(folders)
}

/// A key file's mark is sealed with its secret, and a signing command's is in a folder that only its user may
/// open. Whoever cannot look for one goes by a second mark, which names the public key and no terms.
fn has_mark(
    folder: &Path,
    file: &OsString,
    key: &Key,
    seal: impl Fn([u8; 32]) -> Hash,
) -> Result<bool> {
    let has = |folder: &Path, sign: Hash| {
        let name = Hash::tagged("tollway/used", &(sign, file.as_encoded_bytes()));
        folder.join(name.to_string()).try_exists()
    };
    let of_key_file = match key.secret() {
        Some(secret) => seal(secret.seed()),
        None => Hash::tagged("tollway/key-file", &key.public()),
    };
    let by_command = match has(&folder.join("closed"), seal(key.public().0)) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            has(folder, Hash::tagged("tollway/sign-with", &key.public()))
        }
        found => found,
    };
    for found in [has(folder, of_key_file), by_command] {
        match found {
            Ok(true) => return Ok(true),
            Err(error) if !is_out_of_reach(&error) => {
                return Err(error).with_context(|| format!("cannot read {}", folder.display()));
            }
            Ok(false) | Err(_) => {}
        }
    }
    Ok(false)
}
