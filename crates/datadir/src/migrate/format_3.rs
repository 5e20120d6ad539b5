//! Format 3 differs from later ones only in the names of the block log's files, which did not depend on the network.

use std::{fs, io::Write, path::Path};

use anyhow::{Context, Result, ensure};
use tollway_host::durable::{self, NewFile, Readers};
use tollway_protocol::Hash;
use tollway_store::{
    open::{FORMAT_VERSION, Label, MIGRATING, OpenError},
    record,
};

use super::{HEADER_BYTES, contents, label, label_path, segments};

/// Call it with `data` locked. After a crash it goes on where it was. False if there was nothing to do.
pub fn migrate(data: &Path, network: Hash) -> Result<bool> {
    let label = label(data)?;
    if let Some(Label { version, network: owner }) = label {
        ensure!(owner == network, OpenError::Network(owner));
        if label.as_ref().is_some_and(Label::is_supported) {
            return Ok(false);
        }
        ensure!(version == 3 || version == MIGRATING, OpenError::Version(version));
        relabel(data, Label { version: MIGRATING, network })?;
    }
    let mut has_renamed = false;
    for (name, path) in segments(data)? {
        // No record passes its check by the bare name of a file that has been renamed.
        if record::scan(name, &contents(&path)?).next().is_some() {
            let new = path.with_file_name(hex::encode(name.to_bytes(network)));
            let renamed = fs::rename(&path, &new).and_then(|()| durable::sync_name(&new));
            renamed.with_context(|| format!("cannot rename {}", path.display()))?;
            has_renamed = true;
        }
    }
    // The node itself replaces a label that is lost.
    if label.is_some() {
        relabel(data, Label { version: FORMAT_VERSION, network })?;
    }
    Ok(has_renamed || label.is_some())
}

fn relabel(data: &Path, label: Label) -> Result<()> {
    let path = label_path(data);
    let write = || {
        let mut file = NewFile::begin(&path, Readers::Anyone)?;
        file.write_all(&fs::read(&path)?[..HEADER_BYTES as usize])?;
        file.write_all(&label.to_bytes())?;
        file.replace()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
