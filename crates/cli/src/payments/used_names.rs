//! How `pay --save` knows a payment whose file has been moved away.
//!
//! A run that stalls before it begins wakes to the same arguments and files as a run for the next fare would.
//! Only one of them can be served, and to serve the second pays twice for the first. So a name serves for one
//! payment of given terms, for good. An empty file in a hidden folder beside it says that it has.

use std::{
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tollway_host::durable;
use tollway_protocol::{ChainSpec, Hash, Transfer};

use super::{record::Record, unfinished::leave_mark};

/// Guesses at a payment's terms can be checked against a mark's name. So each user has a folder, closed to others.
const FOLDER_MODE: u32 = 0o700;

/// Call it before the payment in `file` is given an outcome, after which its owner may move it.
pub fn mark(file: &Path, spec: &ChainSpec, record: &Record) -> Result<()> {
    if record.certificate.is_some() {
        return Ok(());
    }
    let mark = path(file, spec, record);
    let folder = durable::folder_of(&mark);
    let made = DirBuilder::new().recursive(true).mode(FOLDER_MODE).create(folder);
    made.and_then(|()| durable::sync_name(folder))
        .with_context(|| format!("cannot write {}", folder.display()))?;
    leave_mark(&mark)
}

/// Only the terms of `record` count.
pub fn is_marked(file: &Path, spec: &ChainSpec, record: &Record) -> Result<bool> {
    Ok(path(file, spec, record).try_exists()?)
}

fn path(file: &Path, spec: &ChainSpec, record: &Record) -> PathBuf {
    let Transfer { from, to, amount, .. } = record.signed().transfer;
    let name = file.file_name().unwrap_or_default().as_encoded_bytes();
    let hash = Hash::tagged("tollway/used", &(spec.id(), name, from, to.with_key(None), amount));
    let user = rustix::process::geteuid().as_raw();
    file.with_file_name(format!(".tollway-used-{user}")).join(hash.to_string())
}
