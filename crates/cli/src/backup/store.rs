//! The objects of one backup, in a folder or a bucket.

use std::{
    collections::BTreeMap,
    env,
    fs::{DirBuilder, File, TryLockError},
    io::{ErrorKind, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::{PutMode, UpdateVersion};
use tokio::{fs, task::spawn_blocking};
use tollway_host::durable::{self, NewFile, Readers};
use tollway_protocol::Hash;

use super::{ENDPOINT_VARIABLE, Options, bucket::Bucket, index::Index, versions};

const INDEX: &str = "tollway-backup.json";
/// In a folder, for when the index rots or is lost. A bucket has its [`versions`].
const INDEX_COPY: &str = "tollway-backup-copy.json";
const PARTS: &str = "tollway-parts";
const LOCK: &str = "tollway-backup.lock";

const OVERTAKEN: &str =
    "another run has written this backup meanwhile, and it is left as that run made it";

pub enum Store {
    Folder(PathBuf),
    Bucket(Bucket),
}

impl Store {
    /// It refuses what was meant for a server and would name a folder, or the backup would stay on the machine.
    pub fn at(Options { location, endpoint, region, .. }: &Options) -> Result<Self> {
        if let Some(place) = location.strip_prefix("s3://") {
            return Bucket::open(place, endpoint.as_deref(), region).map(Self::Bucket);
        }
        let first = location.split('/').next().unwrap_or_default().trim().to_ascii_lowercase();
        let is_address = location.contains("://")
            || first.ends_with(':')
            || first.starts_with("s3:")
            || location.starts_with("s3//");
        ensure!(
            !is_address,
            "give a folder, or s3://BUCKET/PREFIX. If {location} is meant as a folder, put ./ before it"
        );
        // The variable may be set for other programs.
        ensure!(
            *endpoint == env::var(ENDPOINT_VARIABLE).ok(),
            "--endpoint is for s3://BUCKET/PREFIX, and {location} is a folder on this machine"
        );
        Ok(Self::Folder(location.into()))
    }

    /// Makes a folder if need be, for its owner alone, and keeps other runs from writing there. A bucket has
    /// conditional writes instead.
    pub fn lock(&self) -> Result<Option<File>> {
        let Self::Folder(folder) = self else { return Ok(None) };
        let parts = folder.join(PARTS);
        let create = || {
            DirBuilder::new().recursive(true).mode(0o700).create(&parts)?;
            durable::sync_folder_names(&parts.join(INDEX))?;
            File::create(folder.join(LOCK))
        };
        let lock = create().with_context(|| format!("cannot create {}", folder.display()))?;
        // Where a volume has no locks, there is still the comparison before the index is replaced.
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            bail!("another backup to {} is running", folder.display());
        }
        Ok(Some(lock))
    }

    pub async fn get_index(&self) -> Result<Option<Bytes>> {
        let index = match (self, self.get(INDEX, None).await) {
            (Self::Bucket(bucket), Ok(Some(found))) => {
                versions::newest(bucket, found).await.map(Some)
            }
            (Self::Folder(_), Ok(Some(found))) if !Index::is_damaged(&found) => Ok(Some(found)),
            (Self::Folder(_), found) => {
                let copy = self.get(INDEX_COPY, None).await.unwrap_or_default();
                copy.filter(|copy| !Index::is_damaged(copy)).map_or(found, |copy| Ok(Some(copy)))
            }
            (_, found) => found,
        };
        index.context("cannot read the backup's index")
    }

    /// Fails unless the index is still `old`. A write that is delayed on its way undoes no later one.
    pub async fn replace_index(&self, old: Option<&Bytes>, new: &Bytes) -> Result<()> {
        if let Err(error) = self.try_replace_index(old, new.clone()).await {
            match self.get_index().await {
                // Only the answer was lost.
                Ok(Some(found)) if found == new => {}
                Ok(Some(found)) if Some(&found) != old => bail!(OVERTAKEN),
                _ => return Err(error.context("cannot write to the backup")),
            }
        }
        let bucket = match self {
            Self::Bucket(bucket) => bucket,
            Self::Folder(folder) => {
                let written = replace(&folder.join(INDEX_COPY), new.clone()).await;
                return written.context("cannot write to the backup");
            }
        };
        ensure!(versions::newest(bucket, new.clone()).await? == new, OVERTAKEN);
        versions::add(bucket, new).await.context("cannot write to the backup")
    }

    async fn try_replace_index(&self, old: Option<&Bytes>, new: Bytes) -> Result<()> {
        const CHANGED: &str = "its index is not as it was";
        match self {
            Self::Folder(folder) => {
                ensure!(self.get_index().await?.as_ref() == old, CHANGED);
                replace(&folder.join(INDEX), new).await
            }
            Self::Bucket(bucket) => {
                let (found, tag) = bucket.get(INDEX, None).await?.unzip();
                let found = match found {
                    Some(found) => Some(versions::newest(bucket, found).await?),
                    None => None,
                };
                ensure!(found.as_ref() == old, CHANGED);
                let mode = match tag {
                    None => PutMode::Create,
                    Some(None) => PutMode::Overwrite,
                    Some(e_tag) => PutMode::Update(UpdateVersion { e_tag, version: None }),
                };
                bucket.put(INDEX, new, mode).await
            }
        }
    }

    /// `None` if it is missing or damaged.
    pub async fn get_part(&self, hash: Hash, length: u64) -> Result<Option<Bytes>> {
        let bytes =
            self.get(&name_of(hash), Some(length)).await.context("cannot read the backup")?;
        Ok(spawn_blocking(move || bytes.filter(|bytes| Hash::of(&[bytes]) == hash)).await?)
    }

    pub async fn put_part(&self, hash: Hash, bytes: Bytes) -> Result<()> {
        let written = match self {
            Self::Folder(folder) => replace(&folder.join(name_of(hash)), bytes).await,
            Self::Bucket(bucket) => bucket.put(&name_of(hash), bytes, PutMode::Overwrite).await,
        };
        written.context("cannot write to the backup")
    }

    /// With their lengths.
    pub async fn parts(&self) -> Result<BTreeMap<Hash, u64>> {
        let objects = match self {
            Self::Folder(folder) => list(&folder.join(PARTS)).await,
            Self::Bucket(bucket) => bucket.list(PARTS).await,
        };
        let objects = objects.context("cannot list the backup")?.into_iter();
        Ok(objects.filter_map(|(name, length)| Some((name.parse().ok()?, length))).collect())
    }

    /// In a folder, the drafts of runs that were killed go too.
    pub async fn remove_parts(&self, hashes: Vec<Hash>) -> Result<()> {
        let mut names = Vec::from_iter(hashes.into_iter().map(name_of));
        let folder = match self {
            Self::Folder(folder) => folder,
            Self::Bucket(bucket) => return bucket.remove(names).await,
        };
        for (name, _) in list(&folder.join(PARTS)).await? {
            if name.starts_with('.') && name.ends_with(".partial") {
                names.push(format!("{PARTS}/{name}"));
            }
        }
        for name in names {
            fs::remove_file(folder.join(name)).await?;
        }
        Ok(())
    }

    async fn get(&self, name: &str, length: Option<u64>) -> Result<Option<Bytes>> {
        match self {
            Self::Folder(folder) => match fs::read(folder.join(name)).await {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
                read => Ok(Some(read?.into())),
            },
            Self::Bucket(bucket) => Ok(bucket.get(name, length).await?.map(|(bytes, _)| bytes)),
        }
    }
}

fn name_of(hash: Hash) -> String {
    format!("{PARTS}/{hash}")
}

async fn list(folder: &Path) -> Result<Vec<(String, u64)>> {
    let (mut entries, mut files) = (fs::read_dir(folder).await?, Vec::new());
    while let Some(entry) = entries.next_entry().await? {
        files.push((entry.file_name().to_string_lossy().into(), entry.metadata().await?.len()));
    }
    Ok(files)
}

/// A crash leaves the old file or the new.
async fn replace(path: &Path, bytes: Bytes) -> Result<()> {
    let mut file = NewFile::begin(path, Readers::Owner)?;
    Ok(spawn_blocking(move || file.write_all(&bytes).and_then(|()| file.replace())).await??)
}
