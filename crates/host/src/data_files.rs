//! What a node does where the runtime gives up on real files: for a stray name in a folder, a large
//! removal, and damage to the header that the runtime puts before a file's contents. A command that only looks
//! does without the runtime, which writes to a file whose header it does not like.

#![allow(clippy::disallowed_methods, reason = "never simulated")]

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use commonware_cryptography::Crc32;
use commonware_runtime::Storage;
use futures::{FutureExt, future::ready};
use tokio::task::spawn_blocking;

use super::durable;
use crate::disk::{self, Cache, Disk, DiskError, Io, read_again_on_failure};

/// The folders whose files have checksums of their own, and may be the only copy.
const MENDED_PARTITIONS: [&str; 3] = ["blocks", "headers", "snapshots"];

/// The folders whose files can be large.
const LARGE_PARTITIONS: [&str; 2] = ["blocks", "snapshots"];

/// The runtime's header has this length for good, and says nothing of the contents.
pub const HEADER_BYTES: u64 = 4096;

/// The runtime begins every file with these bytes: a magic word, two versions and a checksum. They are
/// private to it, so a test compares them with a real file's.
pub fn header() -> Vec<u8> {
    let mut header = b"CWIK\0\x01\0\0".to_vec();
    header.extend(Crc32::checksum(&header).to_be_bytes());
    header.resize(HEADER_BYTES as usize, 0);
    header
}

/// What follows the runtime's header in a file.
pub fn body_of(file: &[u8]) -> &[u8] {
    file.get(HEADER_BYTES as usize..).unwrap_or_default()
}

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

/// The runtime removes a file under the lock that it also needs to open any other. Most of
/// that time goes to freeing the file's space, which for an open file happens only when it is closed.
pub async fn remove(
    storage: &impl Storage,
    data: &Path,
    partition: &str,
    name: &[u8],
) -> Result<(), DiskError> {
    if !LARGE_PARTITIONS.contains(&partition) {
        return storage.remove(partition, Some(name)).await;
    }
    let path = data.join(partition).join(hex::encode(name));
    let kept_open = spawn_blocking(move || File::open(path)).await;
    let removed = storage.remove(partition, Some(name)).await;
    spawn_blocking(move || drop(kept_open)).await.map_err(|_| DiskError::Closed)?;
    removed
}

/// Durably gives a file another partition and name, without reading it.
pub async fn rename(data: &Path, from: (&str, &[u8]), to: (&str, &[u8])) -> Result<(), DiskError> {
    let [from, to] =
        [from, to].map(|(partition, name)| data.join(partition).join(hex::encode(name)));
    let rename = move || {
        durable::create_folder(durable::folder_of(&to))?;
        fs::rename(&from, &to)?;
        durable::sync_name(&to)?;
        durable::sync_name(&from)
    };
    Ok(spawn_blocking(rename).await.map_err(|_| DiskError::Closed)??)
}

/// Makes the partition's folder, or the runtime would leave its mode to the umask. The runtime reports any failure.
pub async fn prepare(data: &Path, partition: &str) {
    let folder = data.join(partition);
    if !folder.exists() {
        let _ = spawn_blocking(move || durable::create_folder(&folder)).await;
    }
}

/// Writes the header again. False if it could not.
pub async fn mend_header(data: &Path, partition: &str, name: &[u8]) -> bool {
    if !MENDED_PARTITIONS.contains(&partition) {
        return false;
    }
    let damaged = data.join(partition).join(hex::encode(name));
    let mend = move || {
        let file = File::options().write(true).open(&damaged)?;
        if file.metadata()?.len() <= HEADER_BYTES {
            return Ok(false);
        }
        tracing::warn!(file = %damaged.display(), "mending the damaged header of a file");
        file.write_all_at(&header(), 0)?;
        file.sync_all().map(|()| true)
    };
    matches!(spawn_blocking(mend).await, Ok(Ok(true)))
}

/// A view of one of the runtime's folders that opens nothing for writing, and drops every change. A file
/// or a folder that is not there reads as empty.
pub fn read_only(folder: PathBuf) -> Box<dyn Disk> {
    Box::new(ReadOnly(folder))
}

struct ReadOnly(PathBuf);

struct ReadOnlyFile(Option<Arc<File>>);

impl Disk for ReadOnly {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn disk::File>, u64)> {
        let open = move || async move {
            let file = match File::open(self.0.join(hex::encode(name))) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                file => Some(Arc::new(file?)),
            };
            let metadata = file.as_ref().map(|file| file.metadata()).transpose()?;
            let length = metadata.map_or(0, |it| it.len().saturating_sub(HEADER_BYTES));
            Ok((Arc::new(ReadOnlyFile(file)) as Arc<dyn disk::File>, length))
        };
        read_again_on_failure(open).boxed()
    }

    fn remove<'a>(&'a self, _: &'a [u8]) -> Io<'a, ()> {
        ready(Ok(())).boxed()
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        Box::pin(async {
            let mut found =
                if self.0.try_exists()? { names(self.0.clone()).await? } else { Vec::new() };
            found.sort();
            Ok(found)
        })
    }
}

impl disk::File for ReadOnlyFile {
    fn read(&self, offset: u64, length: usize, _: Cache) -> Io<'_, Bytes> {
        read_again_on_failure(move || read_at(self.0.clone(), offset, length)).boxed()
    }

    fn write(&self, _: u64, _: Vec<Bytes>, _: Cache) -> Io<'_, ()> {
        ready(Ok(())).boxed()
    }

    fn write_durably(&self, _: u64, _: Bytes) -> Io<'_, ()> {
        ready(Ok(())).boxed()
    }

    fn sync(&self) -> Io<'_, ()> {
        ready(Ok(())).boxed()
    }
}

/// With the errors that the runtime would give, since those tell damage from a read that failed.
async fn read_at(file: Option<Arc<File>>, offset: u64, length: usize) -> Result<Bytes, DiskError> {
    let file = file.ok_or(DiskError::BlobInsufficientLength)?;
    let offset = offset.checked_add(HEADER_BYTES).ok_or(DiskError::OffsetOverflow)?;
    let read = move || {
        let mut bytes = vec![0; length];
        match file.read_exact_at(&mut bytes, offset) {
            Ok(()) => Ok(bytes.into()),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => {
                Err(DiskError::BlobInsufficientLength)
            }
            Err(_) => Err(DiskError::ReadFailed),
        }
    };
    spawn_blocking(read).await.map_err(|_| DiskError::Closed)?
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::ops::RangeInclusive;

    use commonware_runtime::{BlobVersion, deterministic};

    use super::*;

    /// It unlinks its one file, and fails unless something keeps the file's space from being freed.
    struct OneFile(PathBuf);

    impl OneFile {
        fn is_unlinked_and_open(&self) -> bool {
            let unlinked = PathBuf::from(format!("{} (deleted)", self.0.display()));
            let mut open = fs::read_dir("/proc/self/fd").unwrap().flatten();
            open.any(|file| fs::read_link(file.path()).is_ok_and(|path| path == unlinked))
        }
    }

    impl Storage for OneFile {
        type Blob = <deterministic::Context as Storage>::Blob;

        async fn open_versioned(
            &self,
            _: &str,
            _: &[u8],
            _: RangeInclusive<BlobVersion>,
        ) -> Result<(Self::Blob, u64, BlobVersion), DiskError> {
            Err(DiskError::Closed)
        }

        async fn remove(&self, _: &str, _: Option<&[u8]>) -> Result<(), DiskError> {
            fs::remove_file(&self.0)?;
            if self.is_unlinked_and_open() { Ok(()) } else { Err(DiskError::Closed) }
        }

        async fn scan(&self, _: &str) -> Result<Vec<Vec<u8>>, DiskError> {
            Err(DiskError::Closed)
        }
    }

    #[test]
    fn the_header_is_the_one_that_the_runtime_writes() {
        use commonware_runtime::{Runner, tokio as runtime};

        let data = tempfile::tempdir().unwrap();
        let config = runtime::Config::new().with_storage_directory(data.path());
        runtime::Runner::new(config).start(async |context| {
            let (file, _) = disk::partition(context, "blocks").open(&[7]).await.unwrap();
            file.write_durably(0, "body".into()).await.unwrap();
        });
        let file = fs::read(data.path().join("blocks/07")).unwrap();
        assert_eq!(file, [&header()[..], b"body"].concat());
        assert_eq!(body_of(&file), b"body");
    }

    #[tokio::test]
    async fn a_snapshots_space_is_freed_after_the_runtimes_removal_and_before_ours_returns() {
        let data = tempfile::tempdir().unwrap();
        let folder = data.path().canonicalize().unwrap().join("snapshots");
        let storage = OneFile(folder.join("07"));
        fs::create_dir(folder).and_then(|()| fs::write(&storage.0, "state")).unwrap();
        remove(&storage, data.path(), "snapshots", &[7]).await.unwrap();
        assert!(!storage.is_unlinked_and_open());
    }
}
