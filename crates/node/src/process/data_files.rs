//! What a node does where the runtime gives up on real files: for a stray name in a folder, and for
//! damage to the header that the runtime puts before a file's contents.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use commonware_runtime::Storage;
use tokio::{sync::Mutex, task::spawn_blocking};

use crate::disk::DiskError;

/// The folders whose files have checksums of their own, and may be the only copy.
const MENDED_PARTITIONS: [&str; 2] = ["blocks", "snapshots"];

const BLANK_PARTITION: &str = "blank";

/// The runtime's files in the folder. Anything else there, such as `lost+found`, is passed over.
pub async fn names(folder: PathBuf) -> Result<Vec<Vec<u8>>, DiskError> {
    let list = move || {
        let mut names = Vec::new();
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            let text = entry.file_name().to_string_lossy().into_owned();
            let name = hex::decode(&text).ok().filter(|name| hex::encode(name) == text);
            // A link is followed, as it is when the file is opened.
            if name.is_some() && !entry.path().is_dir() {
                names.extend(name);
            }
        }
        io::Result::Ok(names)
    };
    Ok(spawn_blocking(list).await.map_err(|_| DiskError::Closed)??)
}

/// Gives the file the header of a new one, which is the same for all. False if it could not.
pub async fn mend_header(
    storage: &impl Storage,
    data: &Path,
    partition: &str,
    name: &[u8],
) -> bool {
    static ONE_AT_A_TIME: Mutex<()> = Mutex::const_new(());
    let _turn = ONE_AT_A_TIME.lock().await;
    if !MENDED_PARTITIONS.contains(&partition) || storage.open(BLANK_PARTITION, name).await.is_err()
    {
        return false;
    }
    let [blank, damaged] =
        [BLANK_PARTITION, partition].map(|it| data.join(it).join(hex::encode(name)));
    let mend = move || {
        let (header, file) = (fs::read(blank)?, File::options().write(true).open(&damaged)?);
        if file.metadata()?.len() <= header.len() as u64 {
            return Ok(false);
        }
        tracing::warn!(file = %damaged.display(), "mending the damaged header of a file");
        file.write_all_at(&header, 0)?;
        file.sync_all().map(|()| true)
    };
    let is_mended = matches!(spawn_blocking(mend).await, Ok(Ok(true)));
    // If it stays, it holds only an empty file.
    let _ = storage.remove(BLANK_PARTITION, None).await;
    is_mended
}
