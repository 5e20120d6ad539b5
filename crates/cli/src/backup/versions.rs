//! Numbered copies of a backup's index on an S3 server.
//!
//! A server that ignores conditional writes lets a delayed write put an earlier index in place of the last.
//! So each index is then written again under a name of its own, and the highest number counts.

use anyhow::{Context, Result};
use bytes::Bytes;
use tollway_protocol::Hash;

use super::{bucket::Bucket, index::Index};

const FOLDER: &str = "tollway-indexes";

#[derive(Clone, Copy, PartialEq, Eq)]
struct Version {
    writes: u64,
    hash: Hash,
}

impl Version {
    fn of(index: &[u8]) -> Self {
        Self { writes: Index::writes_in(index), hash: Hash::of(&[index]) }
    }

    fn parse(name: &str) -> Option<Self> {
        let (writes, hash) = name.split_once('-')?;
        Some(Self { writes: writes.parse().ok()?, hash: hash.parse().ok()? })
    }

    fn path(self) -> String {
        format!("{FOLDER}/{}-{}", self.writes, self.hash)
    }
}

/// The index that counts, given the one that was `found` under the usual name. If that has the number of a
/// copy and other bytes, it is a failed run's.
pub async fn newest(bucket: &Bucket, found: Bytes) -> Result<Bytes> {
    let own = Version::of(&found);
    let highest = list(bucket).await?.into_iter().max_by_key(|it| (it.writes, *it == own));
    let Some(later) = highest.filter(|it| it.writes >= own.writes && *it != own) else {
        return Ok(found);
    };
    let copy = bucket.get(&later.path(), None).await?.map(|(bytes, _)| bytes);
    copy.filter(|bytes| Version::of(bytes) == later)
        .with_context(|| format!("{} is missing or damaged. Try again, or remove it", later.path()))
}

/// For an index that has been written under the usual name.
pub async fn add(bucket: &Bucket, index: &Bytes) -> Result<()> {
    let own = Version::of(index);
    bucket.put(&own.path(), index.clone(), object_store::PutMode::Overwrite).await?;
    // Those that stay do no harm, and the next run removes them.
    let earlier = list(bucket).await.unwrap_or_default().into_iter();
    let earlier = Vec::from_iter(earlier.filter(|it| it.writes < own.writes).map(Version::path));
    let _ = bucket.remove(earlier).await;
    Ok(())
}

async fn list(bucket: &Bucket) -> Result<Vec<Version>> {
    let objects = match bucket.list(FOLDER).await {
        // Keys that may only read objects can restore. A backup fails later, as it lists its parts.
        Err(error) if Bucket::is_forbidden(&error) => Vec::new(),
        listed => listed?,
    };
    Ok(objects.iter().filter_map(|(name, _)| Version::parse(name)).collect())
}
