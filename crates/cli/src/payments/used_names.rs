//! How `pay --save` knows a payment whose file has been moved away.
//!
//! A run that stalls before it begins wakes to the same arguments and files as a run for the next fare would.
//! Only one of them can be served, and to serve the second pays twice for the first. So a name serves for one
//! payment of given terms, for good. An empty file in a hidden folder beside it says that it has.

use std::path::{Path, PathBuf};

use anyhow::Result;
use tollway_protocol::{ChainSpec, Hash, Transfer};

use super::{record::Record, unfinished::leave_mark};

const FOLDER: &str = ".tollway-used";

/// Call it before the payment in `file` is given an outcome, after which its owner may move it.
pub fn mark(file: &Path, spec: &ChainSpec, record: &Record) -> Result<()> {
    if record.certificate.is_some() {
        return Ok(());
    }
    leave_mark(&path(file, spec, record))
}

/// Only the terms of `record` count.
pub fn is_marked(file: &Path, spec: &ChainSpec, record: &Record) -> Result<bool> {
    Ok(path(file, spec, record).try_exists()?)
}

fn path(file: &Path, spec: &ChainSpec, record: &Record) -> PathBuf {
    let Transfer { from, to, amount, .. } = record.signed().transfer;
    let name = file.file_name().unwrap_or_default().as_encoded_bytes();
    let hash = Hash::tagged("tollway/used", &(spec.id(), name, from, to.with_key(None), amount));
    file.with_file_name(FOLDER).join(hash.to_string())
}
