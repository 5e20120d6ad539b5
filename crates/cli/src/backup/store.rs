//! The objects of one backup, in a folder.

use std::{
    collections::BTreeSet,
    fs::DirBuilder,
    io::{ErrorKind, Write},
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tokio::{fs, task::spawn_blocking};
use tollway_node::process::durable::{self, NewFile, Readers};
use tollway_protocol::Hash;

use super::Options;

const INDEX: &str = "tollway-backup.json";
const PARTS: &str = "tollway-parts";

pub struct Store(PathBuf);

impl Store {
    /// A folder is made if need be, for its owner alone.
    pub fn create(options: &Options) -> Result<Self> {
        let location = &options.location;
        if !location.contains("://") {
            let parts = PathBuf::from(location).join(PARTS);
            let made = DirBuilder::new().recursive(true).mode(0o700).create(&parts);
            made.and_then(|()| durable::sync_folder_names(&parts.join(INDEX)))
                .with_context(|| format!("cannot create {location}"))?;
        }
        Self::open(options)
    }

    pub fn open(Options { location, .. }: &Options) -> Result<Self> {
        ensure!(!location.contains("://"), "give a folder");
        ensure!(std::path::Path::new(location).is_dir(), "there is no backup at {location}");
        Ok(Self(location.into()))
    }

    pub async fn get_index(&self) -> Result<Option<Bytes>> {
        self.get(INDEX).await.context("cannot read the backup's index")
    }

    pub async fn put_index(&self, bytes: Vec<u8>) -> Result<()> {
        self.put(INDEX, bytes).await.context("cannot write to the backup")
    }

    /// `None` if it is missing or damaged.
    pub async fn get_part(&self, hash: Hash) -> Result<Option<Bytes>> {
        let bytes = self.get(&name_of(hash)).await.context("cannot read the backup")?;
        Ok(bytes.filter(|bytes| Hash::of(&[bytes]) == hash))
    }

    pub async fn put_part(&self, hash: Hash, bytes: Vec<u8>) -> Result<()> {
        self.put(&name_of(hash), bytes).await.context("cannot write to the backup")
    }

    pub async fn parts(&self) -> Result<BTreeSet<Hash>> {
        let (mut hashes, mut entries) = (BTreeSet::new(), fs::read_dir(self.0.join(PARTS)).await?);
        while let Some(entry) = entries.next_entry().await? {
            hashes.extend(entry.file_name().to_str().and_then(|it| it.parse::<Hash>().ok()));
        }
        Ok(hashes)
    }

    pub async fn remove_parts(&self, hashes: BTreeSet<Hash>) -> Result<()> {
        for hash in hashes {
            fs::remove_file(self.0.join(name_of(hash))).await?;
        }
        Ok(())
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match fs::read(self.0.join(name)).await {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => Ok(Some(read?.into())),
        }
    }

    /// A crash leaves the old object or the new.
    async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        let mut file = NewFile::begin(&self.0.join(name), Readers::Owner)?;
        Ok(spawn_blocking(move || file.write_all(&bytes).and_then(|()| file.replace())).await??)
    }
}

fn name_of(hash: Hash) -> String {
    format!("{PARTS}/{hash}")
}
