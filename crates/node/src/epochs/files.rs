//! `data/epochs`: each boundary for good, and each change that this node voted to record until it has one.
//!
//! A file is named after the hash of its change. What is in it is verified, so it needs no checksum.

use std::future::pending;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_runtime::Storage;
use tollway_core::sync::Choice;
use tollway_host::{
    Host, Watch,
    disk::{self, Cache, Disk, DiskError},
};
use tollway_p2p::CommitteeLabel;
use tollway_protocol::{
    Boundary, ChainSpec, Finality, Hash, Height, SignedChange, api, decode, encode,
};

use super::handover::successors;
use crate::{limits::MESSAGE_BYTES_MAX, sync::Conflicts};

pub const PARTITION: &str = "epochs";
const ASIDE_PARTITION: &str = "epochs-set-aside";

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Name {
    Change(Hash),
    Boundary(Hash),
    Handover(Height),
}

/// What a node knows of its committee as it starts, besides the boundaries.
#[derive(Clone, Default)]
pub struct Saved {
    /// Those that could follow the newest epoch.
    pub(crate) changes: Vec<SignedChange>,
    /// Proves the last block before the sitting committee, unless that is the first.
    pub handover: Watch<Option<Finality>>,
    /// The committee that a checkpoint shows to have begun.
    pub(crate) least_committee: u64,
    /// The checkpoint's changes, but for those that the operators' choice undoes.
    pub checkpoint: Vec<Boundary>,
    /// The number of the newest epoch in `data/epochs`.
    pub(crate) saved_epoch: u32,
    /// The changes there that the operators' choice undoes.
    pub(crate) undone: Vec<Boundary>,
    pub label: CommitteeLabel,
}

impl Saved {
    /// Reads a node's `data/epochs` into its spec. Call it before anything asks who the validators are.
    ///
    /// The handovers in a `checkpoint` are added, so that retired keys cannot lead the node astray.
    pub async fn load(
        storage: impl Storage,
        host: &Host,
        spec: &ChainSpec,
        checkpoint: Option<&ChainSpec>,
        choice: Option<Choice>,
    ) -> Self {
        let is_halted = match disk::names(&storage, Conflicts::PARTITION).await {
            Ok(evidence) => !evidence.is_empty(),
            Err(error) => disk::stop(host, "look for evidence of a conflict", error).await,
        };
        let files = Files(disk::partition(storage, PARTITION));
        let mut saved = match files.load_after(choice, spec).await {
            Ok(saved) => saved,
            Err(error) => disk::stop(host, "read data/epochs", error).await,
        };
        saved.label.set(spec.sitting().committee());
        let Some(checkpoint) = checkpoint else { return saved };
        let stands = |boundary: &&Boundary| !choice.is_some_and(|choice| choice.undoes(boundary));
        saved.checkpoint = checkpoint.boundaries().take_while(stands).cloned().collect();
        // A halted node follows nobody, and the other chain's changes would keep it from serving its own blocks.
        if is_halted
            || !saved.checkpoint.iter().any(|boundary| boundary.signed.change.is_handover())
        {
            return saved;
        }
        if let Err(error) = saved.checkpoint.iter().try_for_each(|it| spec.extend(it.clone())) {
            host.fail(format_args!("epochs.json and data/epochs are of different chains: {error}"));
            return pending().await;
        }
        // The chosen block may be in the notice of a handover that only the abandoned chain has had.
        let begun = match (choice, api::Epochs::known_to(checkpoint).latest) {
            (Some(choice), Some(latest)) if choice.abandons(&latest.0.header) => {
                spec.epoch_at(choice.height)
            }
            _ => checkpoint.begun_epoch(),
        };
        let newest = spec.recorded_by(Height(u64::MAX));
        Self { least_committee: begun.committee().min(newest.committee()), ..saved }
    }
}

pub struct Files(pub Box<dyn Disk>);

impl Files {
    /// Adds the saved epochs to `spec`, up to the first that is missing or damaged. Seats the last
    /// committee that has taken over.
    pub async fn load(&self, spec: &ChainSpec) -> Result<Saved, DiskError> {
        self.load_after(None, spec).await
    }

    async fn load_after(
        &self,
        choice: Option<Choice>,
        spec: &ChainSpec,
    ) -> Result<Saved, DiskError> {
        let mut handovers = Vec::<Finality>::new();
        let (mut boundaries, mut changes) = (Vec::<Boundary>::new(), Vec::<SignedChange>::new());
        for name in self.0.names().await? {
            match decode(&name) {
                Ok(Name::Boundary(_)) => boundaries.extend(self.read(&name).await),
                Ok(Name::Change(_)) => changes.extend(self.read(&name).await),
                Ok(Name::Handover(_)) => handovers.extend(self.read(&name).await),
                Err(_) => {}
            }
        }
        // A choice that gives up a handover of this node's is about to be refused, by that handover.
        let choice = choice.filter(|it| !handovers.iter().any(|last| it.abandons(&last.header)));
        let is_undone = |boundary: &mut Boundary| choice.is_some_and(|it| it.undoes(boundary));
        let undone = boundaries.extract_if(.., is_undone).collect();
        boundaries.sort_by_key(|boundary| boundary.signed.change.epoch);
        for boundary in boundaries {
            let epoch = boundary.signed.change.epoch;
            if let Err(error) = spec.extend(boundary) {
                tracing::warn!(epoch, %error, "not using an epoch in data/epochs");
            }
        }
        let known = spec.epochs().count() as u32;
        changes.retain(|signed| signed.change.epoch >= known);
        handovers.sort_by_key(|proof| proof.header.height);
        let seated = handovers.into_iter().rev().find_map(|it| Some((successors(spec, &it)?, it)));
        let (epoch, handover) = seated.unzip();
        epoch.into_iter().for_each(|epoch| spec.seat(&epoch));
        let (handover, saved_epoch) = (Watch::new(handover), known - 1);
        Ok(Saved { changes, handover, saved_epoch, undone, ..Saved::default() })
    }

    /// Otherwise an export, a backup or a later choice would take them for the chain's own.
    pub async fn set_aside(
        &self,
        undone: &[Boundary],
        storage: impl Storage,
    ) -> Result<(), DiskError> {
        let aside = Self(disk::partition(storage, ASIDE_PARTITION));
        for boundary in undone {
            let epoch = boundary.signed.change.epoch;
            tracing::warn!(epoch, "`choice` undoes a change: moving it to data/{ASIDE_PARTITION}");
            aside.save_boundary(boundary).await?;
            self.0.remove(&encode(&Name::Boundary(boundary.signed.hash()))).await?;
        }
        Ok(())
    }

    pub async fn save_handover(&self, proof: &Finality) -> Result<(), DiskError> {
        self.write(Name::Handover(proof.header.height), encode(proof)).await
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
