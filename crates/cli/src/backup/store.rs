//! The objects of one backup, in a folder or a bucket.

use std::{
    collections::BTreeMap,
    fs::{DirBuilder, File, TryLockError},
    io::{self, ErrorKind, Write},
    os::unix::fs::DirBuilderExt,
    path::{Component, Path, PathBuf, absolute},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tokio::{fs, task::spawn_blocking};
use tollway_host::{
    durable::{self, NewFile, Readers},
    os,
    owner::{self, User},
};
use tollway_protocol::Hash;

use super::{Options, bucket::Bucket, encryption::Encryption, versions};

const INDEX: &str = "tollway-backup.json";
const PARTS: &str = "tollway-parts";
const LOCK: &str = "tollway-backup.lock";

const OVERTAKEN: &str =
    "another run has written this backup meanwhile, and it is left as that run made it";

/// How many parts are asked for their key when no index names it. Any one may be damaged.
const PARTS_ASKED: usize = 4;

pub struct Store {
    place: Place,
    pub encryption: Encryption,
}

enum Place {
    Folder(PathBuf),
    Bucket(Bucket),
}

impl Place {
    /// It refuses what was meant for a server and would name a folder, or the backup would stay on the machine.
    fn at(Options { location, server, .. }: &Options) -> Result<Self> {
        if let Some(place) = location.strip_prefix("s3://") {
            return Bucket::open(place, server).map(Self::Bucket);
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
        ensure!(
            server.endpoint.is_none(),
            "--endpoint is for s3://BUCKET/PREFIX, and {location} is a folder on this machine"
        );
        Ok(Self::Folder(location.into()))
    }
}

impl Store {
    pub fn at(options: &Options) -> Result<Self> {
        let encryption = Encryption::with_key_in(options.key_file.as_deref())?;
        Ok(Self { place: Place::at(options)?, encryption })
    }

    pub fn is_folder(&self) -> bool {
        matches!(self.place, Place::Folder(_))
    }

    /// A backup in the folder of its node, or on one of the volumes that this links to, would be lost with it.
    pub fn ensure_outside(&self, dir: &Path) -> Result<()> {
        let Place::Folder(folder) = &self.place else { return Ok(()) };
        let place =
            real_path(folder).with_context(|| format!("cannot find {}", folder.display()))?;
        for own in ["", "data", "shares", "progress"].map(|name| dir.join(name)) {
            ensure!(
                !own.canonicalize().is_ok_and(|own| place.starts_with(own)),
                "{} is inside the node's own folder, and would be lost with it. Back up to another disk",
                folder.display()
            );
        }
        Ok(())
    }

    /// Makes a folder if need be, for its owner alone, and keeps other runs from writing there. A bucket has
    /// conditional writes instead.
    ///
    /// A backup that the user of the node in `dir` has made stays that user's. Nobody else is given the ledger.
    pub fn lock(&self, dir: &Path) -> Result<Option<File>> {
        let Place::Folder(folder) = &self.place else { return Ok(None) };
        let nodes_uid = User::owning(&dir.join("data")).map(|user| user.uid);
        if let Some(user) = User::owning(&folder.join(PARTS)).filter(|it| Some(it.uid) == nodes_uid)
        {
            owner::keep(folder, Some(user));
        }
        let create = || {
            for inner in [PARTS, versions::FOLDER].map(|name| folder.join(name)) {
                if !inner.is_dir() {
                    DirBuilder::new().recursive(true).mode(0o700).create(&inner)?;
                    owner::hand_over_folder(&inner)?;
                }
                durable::sync_folder_names(&inner.join(INDEX))?;
            }
            durable::open_or_create(&folder.join(LOCK))
        };
        let lock = create().with_context(|| format!("cannot create {}", folder.display()))?;
        // Where a volume has no locks, there is still the comparison before the index is replaced.
        if let Err(TryLockError::WouldBlock) = lock.try_lock() {
            bail!("another backup to {} is running", folder.display());
        }
        Ok(Some(lock))
    }

    pub async fn get_index(&self) -> Result<Option<Bytes>> {
        let index = match self.get(INDEX, None).await {
            Ok(found) => versions::newest(self, found).await,
            Err(error) => match versions::newest(self, None).await {
                Ok(Some(copy)) => Ok(Some(copy)),
                _ => Err(error),
            },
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
        ensure!(versions::newest(self, Some(new.clone())).await?.as_ref() == Some(new), OVERTAKEN);
        versions::add(self, new).await.context("cannot write to the backup")
    }

    async fn try_replace_index(&self, old: Option<&Bytes>, new: Bytes) -> Result<()> {
        const CHANGED: &str = "its index is not as it was";
        match &self.place {
            Place::Folder(folder) => {
                ensure!(self.get_index().await?.as_ref() == old, CHANGED);
                replace(&folder.join(INDEX), new).await
            }
            Place::Bucket(bucket) => {
                let found = bucket.get(INDEX, None).await?;
                let bytes = found.as_ref().map(|found| found.bytes.clone());
                ensure!(versions::newest(self, bytes).await?.as_ref() == old, CHANGED);
                bucket.replace(INDEX, found, new).await
            }
        }
    }

    /// `None` if it is missing or damaged.
    pub async fn get_part(&self, hash: Hash, length: u64) -> Result<Option<Bytes>> {
        let bytes =
            self.get(&name_of(hash), Some(length)).await.context("cannot read the backup")?;
        let encryption = self.encryption.clone();
        Ok(spawn_blocking(move || encryption.open(hash, bytes?)).await?)
    }

    pub async fn put_part(&self, hash: Hash, bytes: Bytes) -> Result<()> {
        let encryption = self.encryption.clone();
        let stored = spawn_blocking(move || encryption.seal(hash, bytes)).await?;
        self.put(&name_of(hash), stored).await.context("cannot write to the backup")
    }

    /// For a backup whose index cannot be believed. `listed` are its parts.
    pub async fn ensure_key_fits(&self, listed: &BTreeMap<Hash, u64>) -> Result<()> {
        let mut shortest = Vec::from_iter(listed.iter().map(|(&hash, &length)| (length, hash)));
        shortest.sort_unstable();
        let mut verdict = Ok(());
        for (length, hash) in shortest.into_iter().take(PARTS_ASKED) {
            let Ok(Some(stored)) = self.get(&name_of(hash), Some(length)).await else { continue };
            let key_id = Encryption::key_id_in(&stored);
            if key_id.is_some() || Hash::of(&[&stored]) == hash {
                verdict = self.encryption.ensure_fits(key_id);
                if verdict.is_ok() {
                    break;
                }
            }
        }
        verdict
    }

    /// With the lengths of their contents.
    pub async fn parts(&self) -> Result<BTreeMap<Hash, u64>> {
        let objects = self.list(PARTS).await.context("cannot list the backup")?.into_iter();
        let added = self.encryption.added_bytes();
        let part = |(name, length): (String, u64)| {
            Some((name.parse().ok()?, length.saturating_sub(added)))
        };
        Ok(objects.filter_map(part).collect())
    }

    /// In a folder, the drafts of runs that were killed go too.
    pub async fn remove_parts(&self, hashes: Vec<Hash>) -> Result<()> {
        let mut names = Vec::from_iter(hashes.into_iter().map(name_of));
        if self.is_folder() {
            for folder in [PARTS, versions::FOLDER] {
                for (name, _) in self.list(folder).await? {
                    if name.starts_with('.') && name.ends_with(".partial") {
                        names.push(format!("{folder}/{name}"));
                    }
                }
            }
        }
        self.remove(names).await
    }

    /// `length` is what it should be, if that is known.
    pub async fn get(&self, name: &str, length: Option<u64>) -> Result<Option<Bytes>> {
        match &self.place {
            Place::Folder(folder) => {
                Ok(unless_absent(fs::read(folder.join(name)).await)?.map(Bytes::from))
            }
            Place::Bucket(bucket) => Ok(bucket.get(name, length).await?.map(|found| found.bytes)),
        }
    }

    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        match &self.place {
            Place::Folder(folder) => replace(&folder.join(name), bytes).await,
            Place::Bucket(bucket) => bucket.put(name, bytes).await,
        }
    }

    /// The names and lengths of the objects in one of the backup's folders.
    pub async fn list(&self, folder: &str) -> Result<Vec<(String, u64)>> {
        match &self.place {
            Place::Folder(root) => list(&root.join(folder)).await,
            Place::Bucket(bucket) => bucket.list(folder).await,
        }
    }

    pub async fn remove(&self, names: Vec<String>) -> Result<()> {
        match &self.place {
            Place::Folder(folder) => {
                for name in names {
                    unless_absent(fs::remove_file(folder.join(name)).await)?;
                }
                Ok(())
            }
            Place::Bucket(bucket) => bucket.remove(names).await,
        }
    }
}

/// With no link and no `..`, though its end need not exist yet.
fn real_path(path: &Path) -> io::Result<PathBuf> {
    let mut real = PathBuf::new();
    for component in absolute(path)?.components() {
        if component == Component::ParentDir {
            real.pop();
        } else {
            real.push(component);
            real = real.canonicalize().unwrap_or(real);
        }
    }
    Ok(real)
}

fn name_of(hash: Hash) -> String {
    format!("{PARTS}/{hash}")
}

fn unless_absent<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

async fn list(folder: &Path) -> Result<Vec<(String, u64)>> {
    let mut files = Vec::new();
    let Some(mut entries) = unless_absent(fs::read_dir(folder).await)? else { return Ok(files) };
    while let Some(entry) = entries.next_entry().await? {
        // A backup that is running beside a restore renames and removes files.
        if let Some(metadata) = unless_absent(entry.metadata().await)? {
            files.push((entry.file_name().to_string_lossy().into(), metadata.len()));
        }
    }
    Ok(files)
}

/// A crash leaves the old file or the new.
async fn replace(path: &Path, bytes: Bytes) -> Result<()> {
    let mut file = NewFile::begin(path, Readers::Owner)?;
    let path = path.to_owned();
    let write = move || {
        file.write_all(&bytes)?;
        file.replace()?;
        // Or reading it back would show only what this machine remembers.
        File::open(path).iter().for_each(os::evict);
        io::Result::Ok(())
    };
    Ok(spawn_blocking(write).await??)
}
