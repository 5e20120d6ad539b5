//! Everything intact in some nodes' data folders. It is found by hash, so one makes up for another's damage.

use std::{
    collections::BTreeMap,
    fs::File,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use tollway_ledger::{GenesisKeys, Restore, State};
use tollway_protocol::{
    Batch, Finalization, Hash, StateSummary, Transfer, Version, decode, encode, merkle::Tree,
};
use tollway_store::record::{self, FRAME_BYTES, Found, Kind};

use super::wire::{Commit, Contents, Entry, Header, Manifest};
use crate::migrate::{HEADER_BYTES, contents, files, segments};

#[derive(Default)]
pub(super) struct Log {
    pub headers: BTreeMap<Hash, Header>,
    /// Unchecked, each with the header that it is said to finalize.
    pub finalizations: Vec<(Header, Finalization)>,
    pub snapshots: Vec<Snapshot>,
    entries: BTreeMap<Hash, Vec<Entry>>,
    batches: BTreeMap<Hash, Place>,
}

struct Place {
    file: Arc<Path>,
    offset: u64,
    length: usize,
}

pub(super) struct Snapshot {
    pub summary: StateSummary,
    file: PathBuf,
    ends: Vec<u64>,
}

impl Log {
    pub fn add(&mut self, data: &Path) -> Result<()> {
        for (name, file) in segments(data)? {
            let (bytes, file) = (contents(&file)?, Arc::from(file));
            for found in record::scan(name, &bytes) {
                self.add_record(&file, &found, bytes.slice_ref(found.body));
            }
        }
        for (_, file) in files(&data.join("snapshots"))? {
            let Some(manifest) = manifest(&contents(&file)?) else { continue };
            let Manifest { carrier, descendants, finalization, ends } = manifest;
            self.snapshots.push(Snapshot { summary: carrier.carried, file, ends });
            self.finalizations.push((descendants.last().unwrap_or(&carrier).clone(), finalization));
            self.headers.extend(descendants.into_iter().chain([carrier]).map(|it| (it.hash(), it)));
        }
        Ok(())
    }

    fn add_record(&mut self, file: &Arc<Path>, found: &Found<'_>, body: Bytes) {
        if found.kind == Kind::Commit as u8
            && let Ok((header, finalization)) = decode::<Commit>(&body)
        {
            self.finalizations.extend(finalization.map(|it| (header.clone(), it)));
            self.headers.insert(header.hash(), header);
        } else if found.kind == Kind::Contents as u8
            && let Ok((header, entries, _)) = decode::<Contents>(&body)
        {
            let leaves = Hash::of_each(&Vec::from_iter(entries.iter().map(encode)));
            self.entries.insert(Tree::new(leaves).root(), entries);
            self.headers.insert(header.hash(), header);
        } else if found.kind == Kind::Batch as u8
            && let Ok(batch) = Batch::decode(body)
        {
            let offset = HEADER_BYTES + u64::from(found.address.offset) + FRAME_BYTES as u64;
            let place = Place { file: file.clone(), offset, length: found.body.len() };
            self.batches.insert(batch.digest(), place);
        }
    }

    /// `None` if some of the block is missing.
    pub fn transfers(&self, header: &Header) -> Result<Option<Vec<Transfer>>> {
        let Some(entries) = self.entries.get(&header.entries_root) else { return Ok(None) };
        let mut transfers = Vec::new();
        for entry in entries {
            let Some(place) = self.batches.get(&entry.batch) else { return Ok(None) };
            let batch = place.read().filter(|batch| batch.digest() == entry.batch);
            let batch = batch.with_context(|| format!("cannot read {}", place.file.display()))?;
            let slots = (0..).zip(batch.transfers());
            let kept = slots.filter(|(slot, _)| entry.omitted.binary_search(slot).is_err());
            transfers.extend(kept.map(|(_, signed)| signed.transfer));
        }
        Ok(Some(transfers))
    }
}

impl Place {
    fn read(&self) -> Option<Batch> {
        let mut bytes = vec![0; self.length];
        File::open(&self.file).ok()?.read_exact_at(&mut bytes, self.offset).ok()?;
        Batch::decode(bytes.into()).ok()
    }
}

impl Snapshot {
    /// `None` if it is damaged.
    pub fn restore(&self, keys: GenesisKeys) -> Option<State> {
        let (bytes, restore) =
            (contents(&self.file).ok()?, Restore::new(self.summary, Version::FIRST, keys));
        let ranges = [0].iter().chain(&self.ends).zip(&self.ends);
        let chunks = (0..).zip(ranges).map(|(number, (&start, &end))| {
            restore.check(number, bytes.slice_ref(bytes.get(start as usize..end as usize)?)).ok()
        });
        restore.finish(chunks.collect::<Option<_>>()?).ok()
    }
}

/// A snapshot ends with its manifest, and then that one's hash and length.
fn manifest(snapshot: &[u8]) -> Option<Manifest> {
    let (rest, footer) = snapshot.split_last_chunk::<40>()?;
    let (hash, length): (Hash, u64) = decode(footer).ok()?;
    let bytes = &rest[rest.len().checked_sub(length.try_into().ok()?)?..];
    decode(bytes).ok().filter(|_| Hash::of(&[bytes]) == hash)
}
