//! What a file holds, as its own checksums, hashes and signatures show.

use std::{fs, ops::Range, path::Path};

use anyhow::{Context, Result};
use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tollway_history::{ShareName, is_sound_share};
use tollway_host::data_files::{self, body_of};
use tollway_ledger::{GenesisKeys, Restore};
use tollway_node::sync::OpenSlice;
use tollway_protocol::{Boundary, ChainSpec, Finality, Hash, Header, Height, SignedChange, decode};
use tollway_store::{name::SegmentName, open::Label};

use super::{
    NodeFiles, OwnFile, Section,
    blocks::{self, Blocks},
    headers::Slots,
    names_in,
};
use crate::{
    Folder,
    reach::{self, Point},
};

/// Runs of heights, ascending.
pub(super) type Heights = Vec<Range<u64>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockId {
    pub height: Height,
    pub hash: Hash,
}

impl BlockId {
    pub(super) fn of(header: &Header) -> Self {
        Self { height: header.height, hash: header.hash() }
    }

    /// The last block of the share with this name, which tells its chain.
    pub fn ending_share(name: &str) -> Option<Self> {
        let segment = ShareName::parse(name.as_bytes())?.segment;
        Some(Self { height: segment.last, hash: segment.hash })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Contents {
    /// It fails its check, or is unfinished.
    Unsound,
    /// A share, a file of epochs or the block log's label, which passes its check.
    Sound,
    Snapshot {
        state: Height,
        carrier: BlockId,
    },
    Headers(Heights),
    Blocks(Blocks),
    /// The file in `data/open`, with the slice that it proves.
    Open(Point),
}

impl Contents {
    /// The highest committed block that it names, which tells its chain.
    pub fn last_block(&self) -> Option<BlockId> {
        match self {
            Self::Snapshot { carrier, .. } => Some(*carrier),
            Self::Blocks(blocks) => blocks.last,
            _ => None,
        }
    }

    /// The latest slice of which it has a proof.
    pub fn last_slice(&self) -> Option<Point> {
        match self {
            Self::Open(slice) => Some(*slice),
            Self::Blocks(blocks) => blocks.slices.as_ref()?.proved,
            _ => None,
        }
    }

    /// Whether any of the file fails its check, so that another read of the node's may give more.
    pub fn shows_damage(&self) -> bool {
        match self {
            Self::Blocks(blocks) => blocks.layout.as_ref().is_some_and(|it| !it.holes.is_empty()),
            _ => *self == Self::Unsound,
        }
    }

    /// Whether it was found by a program that checked less.
    pub fn is_outdated(&self) -> bool {
        matches!(self, Self::Blocks(Blocks { slices: None, .. }))
    }

    /// Whether it has every header, block or slice that an earlier copy of the file had.
    pub fn covers(&self, earlier: &Self) -> bool {
        let has_all = |own: &Heights, wanted| includes(&RangeSet::from_iter(own.clone()), wanted);
        match (self, earlier) {
            (Self::Headers(own), Self::Headers(earlier)) => has_all(own, earlier),
            (Self::Blocks(own), Self::Blocks(other)) => {
                has_all(&own.committed, &other.committed)
                    && has_all(&own.stored, &other.stored)
                    && other.open_slices().all(|slice| {
                        own.open_slices().any(|it| it.point == slice.point)
                            || own.committed.iter().any(|run| run.contains(&slice.point.height.0))
                    })
                    && self.last_slice() >= earlier.last_slice()
            }
            (Self::Open(own), Self::Open(earlier)) => own >= earlier,
            _ => *earlier == Self::Unsound,
        }
    }
}

pub(super) fn includes(heights: &RangeSet<u64>, wanted: &[Range<u64>]) -> bool {
    wanted.iter().all(|run| heights.gaps(run).next().is_none())
}

/// Checks the files of one network.
pub struct Examiner {
    pub spec: ChainSpec,
    pub(super) genesis_keys: GenesisKeys,
}

impl Examiner {
    /// For the node in `dir`, with the epochs that it has saved. `network` is as in its `node.toml`.
    pub fn of(dir: &Path, network: &Path) -> Result<Self> {
        let folder = Folder::new(dir.join(network));
        let spec = folder.spec()?;
        let examiner = Self { genesis_keys: folder.account_keys(spec.genesis())?, spec };
        examiner.learn_epochs(&NodeFiles::of(dir), Vec::new())?;
        Ok(examiner)
    }

    /// Adds the epochs that the node's files and these others prove. Each is checked by the one before, so
    /// a damaged file would otherwise make all later ones seem so.
    pub fn learn_epochs(&self, node: &NodeFiles, mut files: Vec<Bytes>) -> Result<()> {
        files.extend(readable_files(&node.folder(Section::Epochs))?);
        let mut boundaries =
            Vec::from_iter(files.iter().filter_map(|file| decode::<Boundary>(body_of(file)).ok()));
        boundaries.sort_by_key(|boundary| boundary.signed.change.epoch);
        for boundary in boundaries {
            // One that fails is found unsound when it is examined.
            let _ = self.spec.extend(boundary);
        }
        Ok(())
    }

    pub fn slots(&self) -> Slots {
        Slots::of(&self.spec)
    }

    /// The file of headers is too long to hold in memory, and goes through a [`super::Merger`] instead.
    pub fn examine(&self, section: Section, name: &str, file: &[u8]) -> Contents {
        let body = body_of(file);
        let contents = match (section, self.segment(section, name)) {
            (_, Some(segment)) => Blocks::of(segment, body).map(Contents::Blocks),
            (Section::Blocks, _) => Label::from_bytes(body).map(|_| Contents::Sound),
            (Section::Snapshots, _) => self.snapshot(name, body),
            (Section::Open, _) => self.open_slice(name, file),
            (Section::Epochs, _) => self.is_sound_epoch(file).then_some(Contents::Sound),
            (Section::Shares, _) => ShareName::parse(name.as_bytes())
                .filter(|&name| is_sound_share(&self.spec, name, file))
                .map(|_| Contents::Sound),
            (Section::Headers, _) => None,
        };
        contents.unwrap_or(Contents::Unsound)
    }

    /// Whether it is a file of the block log, of which two copies can be [united](Self::unite).
    pub fn is_of_records(&self, section: Section, name: &str) -> bool {
        self.segment(section, name).is_some()
    }

    /// A file of the block log with every sound record of both copies. `None` if `kept` has them all.
    pub fn unite(&self, name: &str, kept: &[u8], offered: &Bytes) -> Option<Bytes> {
        blocks::unite(self.segment(Section::Blocks, name)?, kept, offered)
    }

    /// The file as a node should get it: one of blocks claims none that it has lost.
    pub fn corrected(&self, section: Section, name: &str, file: Bytes) -> Bytes {
        self.segment(section, name).and_then(|it| blocks::correct(it, &file)).unwrap_or(file)
    }

    /// Whether the node's file may have records that cannot be read now, and that a copy of which so many
    /// bytes are known to be whole lacks. It must then stay, since a node reads it again and again.
    pub fn may_hide_more(&self, section: Section, name: &str, own: &OwnFile, whole: u64) -> bool {
        self.is_of_records(section, name) && own.unread_end > whole
    }

    /// What should take the place of a node's `own` file, if the backup's copy has more.
    pub fn mend(&self, section: Section, name: &str, own: &[u8], saved: &Bytes) -> Option<Bytes> {
        if self.is_of_records(section, name) {
            return self.unite(name, own, saved);
        }
        if section == Section::Open {
            let [own, other] =
                [own, saved].map(|file| self.examine(section, name, file).last_slice());
            return (other > own).then(|| saved.clone());
        }
        let is_sound = |file| self.examine(section, name, file) != Contents::Unsound;
        (!is_sound(own) && is_sound(saved)).then(|| saved.clone())
    }

    fn segment(&self, section: Section, name: &str) -> Option<SegmentName> {
        let name = SegmentName::from_bytes(&hex::decode(name).ok()?, self.spec.id());
        name.filter(|_| section == Section::Blocks)
    }

    /// Checks each chunk against the root in the manifest.
    fn snapshot(&self, name: &str, body: &[u8]) -> Option<Contents> {
        let (Finality { header, .. }, ends) = snapshot_manifest(body)?;
        let state = header.carried.height;
        let restore =
            Restore::new(header.carried, self.spec.version_at(state), self.genesis_keys.clone());
        let mut start = 0;
        for (number, &end) in (0..).zip(&ends) {
            let chunk = body.get(start..end as usize)?;
            restore.check(number, Bytes::copy_from_slice(chunk)).ok()?;
            start = end as usize;
        }
        let is_whole = ends.len() == restore.chunks() as usize;
        (is_whole && name == snapshot_name(state))
            .then(|| Contents::Snapshot { state, carrier: BlockId::of(&header) })
    }

    fn open_slice(&self, name: &str, file: &[u8]) -> Option<Contents> {
        if name != hex::encode(OpenSlice::NAME) || !file.starts_with(&data_files::header()) {
            return None;
        }
        reach::slice_in(file, &self.spec).map(Contents::Open)
    }

    fn is_sound_epoch(&self, file: &[u8]) -> bool {
        let Some(body) = file.strip_prefix(&data_files::header()[..]) else { return false };
        decode::<Boundary>(body).is_ok_and(|it| it.verify(&self.spec).is_ok())
            || decode::<Finality>(body).is_ok_and(|it| it.verify(&self.spec).is_ok())
            || decode::<SignedChange>(body).is_ok_and(|it| {
                self.spec
                    .ended_by(&it.change)
                    .is_ok_and(|ended| it.verify(&self.spec, ended).is_ok())
            })
    }
}

/// The proof of a snapshot's state, and where each of its chunks ends.
pub(super) fn snapshot_manifest(body: &[u8]) -> Option<(Finality, Vec<u64>)> {
    let (rest, footer) = body.split_last_chunk::<{ size_of::<Hash>() + size_of::<u64>() }>()?;
    let (hash, manifest_bytes): (Hash, u64) = decode(footer).ok()?;
    let manifest = &rest[rest.len().checked_sub(manifest_bytes.try_into().ok()?)?..];
    if Hash::of(&[manifest]) != hash {
        return None;
    }
    decode(manifest).ok()
}

pub(super) fn snapshot_name(state: Height) -> String {
    format!("{:016x}", state.0)
}

pub(super) fn readable_files(folder: &Path) -> Result<Vec<Bytes>> {
    let names = names_in(folder).with_context(|| format!("cannot list {}", folder.display()))?;
    Ok(names.iter().filter_map(|name| fs::read(folder.join(name)).ok()).map(Bytes::from).collect())
}
