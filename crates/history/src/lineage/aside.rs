//! Files of headers that could not be opened, and made way for a new one.
//!
//! A node cannot tell a bad sector from a disk that is late, and such a file may be the only copy of its
//! headers. So it is kept, and the new file is filled from it whenever it reads well.

use tollway_host::{
    Host, data_files,
    disk::{Disk, DiskError, is_bad_header},
};
use tollway_protocol::ChainSpec;

use super::{
    PARTITION,
    file::{HeaderFile, NAME},
};

const ASIDE_PARTITION: &str = "headers-set-aside";

/// Opens the node's file, or a new one in its place.
pub async fn open_or_replace(
    host: &Host,
    spec: &ChainSpec,
    disk: &dyn Disk,
) -> Result<HeaderFile, DiskError> {
    let opened = HeaderFile::try_open(host, spec, disk).await;
    let (Err(error), Some(data)) = (&opened, host.data_folder().get()) else { return opened };
    if !is_bad_header(error) {
        return opened;
    }
    let taken = data_files::read_only(data.join(ASIDE_PARTITION)).names().await?;
    let mut names = (1..=u32::MAX).map(|number| number.to_be_bytes().to_vec());
    let name = names.find(|name| !taken.contains(name)).expect("no folder has that many files");
    tracing::warn!(%error, "cannot open the file in data/headers: moving it to data/{ASIDE_PARTITION}");
    data_files::rename(&data, (PARTITION, NAME), (ASIDE_PARTITION, &name)).await?;
    HeaderFile::try_open(host, spec, disk).await
}

/// Those that open now.
pub async fn files(host: &Host, spec: &ChainSpec) -> Vec<HeaderFile> {
    let Some(data) = host.data_folder().get() else { return Vec::new() };
    let (disk, mut files) = (data_files::read_only(data.join(ASIDE_PARTITION)), Vec::new());
    for name in disk.names().await.unwrap_or_default() {
        files.extend(disk.open(&name).await.map(|opened| HeaderFile::of(host, spec, opened)));
    }
    files
}
