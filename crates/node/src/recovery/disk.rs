//! Telling damaged data, which a node does without, from a failing disk, which stops it.

pub use commonware_runtime::Error as DiskError;
use commonware_runtime::Storage;

use crate::Host;

pub fn is_damage(error: &DiskError) -> bool {
    matches!(
        error,
        DiskError::PartitionCorrupt(_)
            | DiskError::BlobInsufficientLength
            | DiskError::BlobCorrupt(..)
            | DiskError::BlobLayoutMismatch { .. }
            | DiskError::BlobVersionMismatch { .. }
            | DiskError::InvalidChecksum
            | DiskError::OffsetOverflow
    )
}

/// Never returns, so that nothing relies on what could not be done.
pub async fn stop<T>(host: &Host, attempt: &str, error: DiskError) -> T {
    host.fail(format_args!("could not {attempt}: {error}. Is the disk full or failing?"));
    std::future::pending().await
}

/// The files in a partition, which need not exist, in order.
pub async fn names(storage: &impl Storage, partition: &str) -> Result<Vec<Vec<u8>>, DiskError> {
    let mut names = match storage.scan(partition).await {
        Err(DiskError::PartitionMissing(_)) => Vec::new(),
        scanned => scanned?,
    };
    names.sort();
    Ok(names)
}

/// Durably removes a file, or a whole partition, if it exists.
pub async fn remove(
    storage: &impl Storage,
    partition: &str,
    name: Option<&[u8]>,
) -> Result<(), DiskError> {
    match storage.remove(partition, name).await {
        Err(DiskError::PartitionMissing(_) | DiskError::BlobMissing(..)) => Ok(()),
        removed => removed,
    }
}
