//! Numbered copies of a backup's index.
//!
//! Each index is written under the usual name, and then again under a name of its own. The highest number
//! counts. So the backup outlives an index that rots or is lost, and a delayed write that puts an earlier
//! index in its place on a server that ignores conditions.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tollway_protocol::Hash;

use super::{bucket::Bucket, index::Index, store::Store};

pub const FOLDER: &str = "tollway-indexes";

/// Release 0.3.0 gave a backup in a folder this copy, and no numbered one.
const UNNUMBERED: &str = "tollway-backup-copy.json";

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

/// The index that counts, given what was `found` under the usual name. If that has the number of a copy and
/// other bytes, it is a failed run's. The result is damaged only if every copy is.
pub async fn newest(store: &Store, found: Option<Bytes>) -> Result<Option<Bytes>> {
    let is_sound = |index: &Bytes| !Index::is_damaged(index);
    let mut sound = found.clone().filter(is_sound);
    if sound.is_none() && store.is_folder() {
        sound = store.get(UNNUMBERED, None).await.unwrap_or_default().filter(is_sound);
    }
    let own = sound.as_deref().map(Version::of);
    let highest = list(store).await?.into_iter().max_by_key(|it| (it.writes, Some(*it) == own));
    let is_later = |copy: &Version| own.is_none_or(|own| copy.writes >= own.writes && *copy != own);
    let Some(later) = highest.filter(is_later) else { return Ok(sound.or(found)) };
    match store.get(&later.path(), None).await? {
        Some(copy) if Version::of(&copy) == later => Ok(Some(copy)),
        damaged if sound.is_none() => Ok(found.or(damaged)),
        _ => bail!("{} is missing or damaged. Try again, or remove it", later.path()),
    }
}

/// For an index that has been written under the usual name.
pub async fn add(store: &Store, index: &Bytes) -> Result<()> {
    let own = Version::of(index);
    store.put(&own.path(), index.clone()).await?;
    let kept = store.get(&own.path(), None).await?;
    ensure!(kept.as_ref() == Some(index), "the store has not kept {} as it was sent", own.path());
    // Those that stay do no harm, and the next run removes them.
    let earlier = list(store).await.unwrap_or_default().into_iter();
    let mut earlier =
        Vec::from_iter(earlier.filter(|it| it.writes < own.writes).map(Version::path));
    if store.is_folder() {
        earlier.push(UNNUMBERED.into());
    }
    let _ = store.remove(earlier).await;
    Ok(())
}

async fn list(store: &Store) -> Result<Vec<Version>> {
    let objects = match store.list(FOLDER).await {
        // Keys that may only read objects can restore. A backup fails later, as it lists its parts.
        Err(error) if Bucket::is_forbidden(&error) => Vec::new(),
        listed => listed?,
    };
    Ok(objects.iter().filter_map(|(name, _)| Version::parse(name)).collect())
}
