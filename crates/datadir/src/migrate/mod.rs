//! Data folders in the formats from before 0.1.0, for `tollway migrate`.

pub mod format_1;
pub mod format_3;

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use tollway_host::data_files::{HEADER_BYTES, body_of};
pub use tollway_host::os::lock_folder;
use tollway_protocol::Hash;
use tollway_store::{
    name::SegmentName,
    open::{LABEL_NAME, Label},
};

/// The format of the block log in `data`. `None` if its label is missing or damaged.
pub fn format_of(data: &Path) -> Result<Option<u16>> {
    Ok(label(data)?.map(|label| label.version))
}

/// The network of the block log in `data`. `None` if its label is missing or damaged.
pub fn network_of(data: &Path) -> Result<Option<Hash>> {
    Ok(label(data)?.map(|label| label.network))
}

fn label_path(data: &Path) -> PathBuf {
    data.join("blocks").join(hex::encode(LABEL_NAME))
}

fn label(data: &Path) -> Result<Option<Label>> {
    let path = label_path(data);
    Ok(if path.try_exists()? { Label::from_bytes(&contents(&path)?) } else { None })
}

/// What follows the runtime's header.
fn contents(path: &Path) -> Result<Bytes> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let bytes = Bytes::from(bytes);
    Ok(bytes.slice_ref(body_of(&bytes)))
}

/// The runtime's files in a folder, in the order of their names.
fn files(folder: &Path) -> Result<Vec<(Vec<u8>, PathBuf)>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries.with_context(|| format!("cannot read {}", folder.display()))?,
    };
    let mut files = Vec::new();
    for entry in entries {
        let entry = entry?;
        if let Ok(name) = hex::decode(entry.file_name().as_encoded_bytes()) {
            files.push((name, entry.path()));
        }
    }
    files.sort();
    Ok(files)
}

/// The files of the block log. In both formats a name holds the bare salt.
fn segments(data: &Path) -> Result<Vec<(SegmentName, PathBuf)>> {
    let parse =
        |(name, path): (Vec<u8>, _)| Some((SegmentName::from_bytes(&name, Hash::ZERO)?, path));
    Ok(files(&data.join("blocks"))?.into_iter().filter_map(parse).collect())
}
