//! `data/epochs`: each boundary for good, and each change that this node voted to record until it has one.
//!
//! A file is named after the hash of its change. What is in it is verified, so it needs no checksum.

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Boundary, ChainSpec, Hash, SignedChange, decode, encode};

use crate::{
    disk::{Cache, Disk, DiskError},
    limits::MESSAGE_BYTES_MAX,
};

pub const PARTITION: &str = "epochs";

#[derive(BorshSerialize, BorshDeserialize)]
enum Name {
    Change(Hash),
    Boundary(Hash),
}

pub struct Files(pub Box<dyn Disk>);

impl Files {
    /// Adds the saved epochs to `spec`, up to the first that is missing or damaged. Returns the saved
    /// changes that could still follow them.
    pub async fn load(&self, spec: &ChainSpec) -> Result<Vec<SignedChange>, DiskError> {
        let (mut boundaries, mut changes) = (Vec::<Boundary>::new(), Vec::<SignedChange>::new());
        for name in self.0.names().await? {
            match decode(&name) {
                Ok(Name::Boundary(_)) => boundaries.extend(self.read(&name).await),
                Ok(Name::Change(_)) => changes.extend(self.read(&name).await),
                Err(_) => {}
            }
        }
        boundaries.sort_by_key(|boundary| boundary.signed.change.epoch);
        for boundary in boundaries {
            let epoch = boundary.signed.change.epoch;
            if let Err(error) = spec.extend(boundary) {
                tracing::warn!(epoch, %error, "not using an epoch in data/epochs");
            }
        }
        let known = spec.epochs().count() as u32;
        changes.retain(|signed| signed.change.epoch >= known);
        Ok(changes)
    }

    pub async fn save_change(&self, signed: &SignedChange) -> Result<(), DiskError> {
        self.write(Name::Change(signed.hash()), encode(signed)).await
    }

    pub async fn save_boundary(&self, boundary: &Boundary) -> Result<(), DiskError> {
        self.write(Name::Boundary(boundary.signed.hash()), encode(boundary)).await
    }

    pub async fn remove_change(&self, hash: Hash) -> Result<(), DiskError> {
        self.0.remove(&encode(&Name::Change(hash))).await
    }

    async fn read<T: BorshDeserialize>(&self, name: &[u8]) -> Option<T> {
        let read = async {
            let (file, length) = self.0.open(name).await.ok()?;
            let bytes = file.read(0, MESSAGE_BYTES_MAX.min(length as usize), Cache::Bypass).await;
            decode(&bytes.ok()?).ok()
        };
        let value = read.await;
        if value.is_none() {
            tracing::warn!(file = hex::encode(name), "cannot read a file in data/epochs");
        }
        value
    }

    /// Only for what could not be loaded, so whatever has the name is torn or damaged.
    async fn write(&self, name: Name, bytes: Vec<u8>) -> Result<(), DiskError> {
        let name = encode(&name);
        self.0.remove(&name).await?;
        self.0.open(&name).await?.0.write_durably(0, bytes.into()).await
    }
}
