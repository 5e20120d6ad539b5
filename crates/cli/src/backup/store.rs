//! The objects of one backup, in a folder or a bucket.

use std::{
    collections::BTreeSet,
    env,
    fs::DirBuilder,
    io::{ErrorKind, Write},
    os::unix::fs::DirBuilderExt,
    path::PathBuf,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::ok, stream};
use object_store::{
    ClientOptions, ObjectStore, ObjectStoreExt, aws::AmazonS3Builder, path::Path,
    prefix::PrefixStore,
};
use tokio::{fs, task::spawn_blocking};
use tollway_node::process::durable::{self, NewFile, Readers};
use tollway_protocol::Hash;

use super::Options;

const INDEX: &str = "tollway-backup.json";
const PARTS: &str = "tollway-parts";

/// With every part that is under way, this allows for a link of 2 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(600);

pub enum Store {
    Folder(PathBuf),
    Bucket(Box<dyn ObjectStore>),
}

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

    pub fn open(Options { location, endpoint, region, .. }: &Options) -> Result<Self> {
        let Some((scheme, rest)) = location.split_once("://") else {
            ensure!(std::path::Path::new(location).is_dir(), "there is no backup at {location}");
            return Ok(Self::Folder(location.into()));
        };
        let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        ensure!(scheme == "s3" && !bucket.is_empty(), "give a folder, or s3://BUCKET/PREFIX");
        let client =
            ClientOptions::new().with_timeout(REQUEST_TIMEOUT).with_allow_http(endpoint.is_some());
        let mut builder = with_keys(|name| env::var(name).ok())?.with_client_options(client);
        if let Some(endpoint) = endpoint {
            let is_web = |url: url::Url| matches!(url.scheme(), "http" | "https");
            ensure!(
                endpoint.parse().is_ok_and(is_web),
                "the endpoint must be an http or https address"
            );
            builder = builder.with_endpoint(endpoint);
        }
        let is_plain = |it: char| it.is_ascii_alphanumeric() || "-._".contains(it);
        ensure!(
            bucket.chars().chain(region.chars()).all(is_plain),
            "that is no name of a bucket or region"
        );
        let bucket = builder.with_region(region).with_bucket_name(bucket).build()?;
        Ok(Self::Bucket(Box::new(PrefixStore::new(bucket, Path::parse(prefix)?))))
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
        let mut hashes = BTreeSet::new();
        let mut add =
            |name: Option<&str>| hashes.extend(name.and_then(|it| it.parse::<Hash>().ok()));
        match self {
            Self::Folder(folder) => {
                let mut entries = fs::read_dir(folder.join(PARTS)).await?;
                while let Some(entry) = entries.next_entry().await? {
                    add(entry.file_name().to_str());
                }
            }
            Self::Bucket(bucket) => {
                let mut objects = bucket.list(Some(&PARTS.into()));
                while let Some(object) = objects.try_next().await? {
                    add(object.location.filename());
                }
            }
        }
        Ok(hashes)
    }

    pub async fn remove_parts(&self, hashes: BTreeSet<Hash>) -> Result<()> {
        let names = stream::iter(hashes).map(name_of);
        match self {
            Self::Folder(folder) => {
                names.map(Ok).try_for_each(|it| fs::remove_file(folder.join(it))).await?
            }
            Self::Bucket(bucket) => {
                let removed = bucket.delete_stream(names.map(|name| Ok(name.into())).boxed());
                removed.try_for_each(|_| ok(())).await?;
            }
        }
        Ok(())
    }

    async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(Some(match self {
            Self::Folder(folder) => match fs::read(folder.join(name)).await {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                read => read?.into(),
            },
            Self::Bucket(bucket) => match bucket.get(&name.into()).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                found => found?.bytes().await?,
            },
        }))
    }

    /// A crash leaves the old object or the new.
    async fn put(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        match self {
            Self::Folder(folder) => {
                let mut file = NewFile::begin(&folder.join(name), Readers::Owner)?;
                spawn_blocking(move || file.write_all(&bytes).and_then(|()| file.replace()))
                    .await??;
            }
            Self::Bucket(bucket) => drop(bucket.put(&name.into(), bytes.into()).await?),
        }
        Ok(())
    }
}

fn name_of(hash: Hash) -> String {
    format!("{PARTS}/{hash}")
}

/// Without keys, the library would ask a cloud's metadata address for some.
fn with_keys(variable: impl Fn(&str) -> Option<String>) -> Result<AmazonS3Builder> {
    let read = |name| variable(name).filter(|value| !value.is_empty());
    let require = |name| read(name).with_context(|| format!("S3 needs credentials: set {name}"));
    let builder = AmazonS3Builder::new()
        .with_access_key_id(require("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(require("AWS_SECRET_ACCESS_KEY")?);
    Ok(match read("AWS_SESSION_TOKEN") {
        Some(token) => builder.with_token(token),
        None => builder,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_client_is_made_unless_both_keys_are_given() {
        for lacking in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"] {
            for value in [None, Some(String::new())] {
                let variable =
                    |name: &str| if name == lacking { value.clone() } else { Some("key".into()) };
                let refusal = with_keys(variable).unwrap_err().to_string();
                assert_eq!(refusal, format!("S3 needs credentials: set {lacking}"));
            }
        }
    }
}
