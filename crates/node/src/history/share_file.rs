//! The file of one share: its pieces, their hashes, a [`Trailer`], and the trailer's length and hash.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_core::history::Code;
use tollway_protocol::{
    ChainSpec, Finalization, Hash, Height, decode, encode,
    merkle::{Tree, root_from},
};

use super::format::{Manifest, PIECE_BYTES, Pieces, SegmentId};
use crate::{
    Host, Priority,
    disk::{Cache, File},
    limits,
};

const FOOTER_BYTES: usize = size_of::<u32>() + size_of::<Hash>();

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Trailer {
    /// From the share's root to the manifest's.
    pub path: Vec<Hash>,
    /// Ascending, up to the first at or above the segment's last block. They differ from node to node,
    /// so they cannot be coded.
    pub finalizations: Vec<(Height, Finalization)>,
    pub manifest: Manifest,
}

impl Trailer {
    /// All that follows the pieces.
    pub fn after(&self, leaves: &[Hash]) -> Vec<u8> {
        let trailer = encode(self);
        let footer = encode(&(trailer.len() as u32, Hash::of(&[&trailer])));
        leaves.iter().flat_map(|leaf| leaf.0).chain(trailer).chain(footer).collect()
    }
}

pub struct ShareFile {
    host: Host,
    file: Arc<dyn File>,
    length: u64,
    share: usize,
    pub trailer: Trailer,
    leaves: Vec<Hash>,
    tree: Tree,
}

impl ShareFile {
    /// Checks all but the pieces. `None` if it is damaged, or is not that share of that segment.
    pub async fn open(
        host: &Host,
        spec: &ChainSpec,
        (file, length): (Arc<dyn File>, u64),
        (segment, code, share): (SegmentId, Code, usize),
    ) -> Option<Self> {
        let end = length.checked_sub(FOOTER_BYTES as u64)?;
        let footer = file.read(end, FOOTER_BYTES, Cache::Keep).await.ok()?;
        let (trailer_bytes, hash): (u32, Hash) = decode(&footer).ok()?;
        let start = end.checked_sub(trailer_bytes.into())?;
        let bytes = file.read(start, trailer_bytes as usize, Cache::Keep).await.ok()?;
        if Hash::of(&[&bytes]) != hash {
            return None;
        }
        let trailer: Trailer = decode(&bytes).ok()?;
        let manifest = &trailer.manifest;
        if !manifest.is_well_formed(spec, code) || manifest.segment != segment {
            return None;
        }
        let (pieces, hashes) = (manifest.rows() * PIECE_BYTES, manifest.rows() * size_of::<Hash>());
        if (pieces + hashes) as u64 != start {
            return None;
        }
        let hashes = file.read(pieces as u64, hashes, Cache::Keep).await.ok()?;
        let leaves = Vec::from_iter(hashes.as_chunks().0.iter().copied().map(Hash));
        let copy = leaves.clone();
        let tree = host.compute(Priority::Intake, move || Tree::new(copy)).await;
        let root = root_from(code.shares(), vec![(share, tree.root())], &trailer.path)?;
        (root == manifest.root).then(|| Self {
            host: host.clone(),
            file,
            length,
            share,
            trailer,
            leaves,
            tree,
        })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.trailer.manifest
    }

    /// About how much opening it reads.
    pub fn opening_bytes(&self) -> usize {
        size_of_val(&self.leaves[..]) + self.trailer.finalizations.len() * size_of::<Trailer>()
    }

    /// `rows` must be among the segment's. `None` if they are damaged.
    pub async fn read(&self, rows: Range<usize>, priority: Priority) -> Option<Pieces> {
        let (offset, length) = ((rows.start * PIECE_BYTES) as u64, rows.len() * PIECE_BYTES);
        let bytes = self.file.read(offset, length, Cache::Bypass).await.ok()?;
        let copy = bytes.clone();
        let hash = move || Hash::of_each(&Vec::from_iter(copy.chunks(PIECE_BYTES)));
        if self.host.compute(priority, hash).await != self.leaves[rows.clone()] {
            return None;
        }
        Some(Pieces { bytes, siblings: self.tree.prove(rows), path: self.trailer.path.clone() })
    }

    /// Reads every byte afresh.
    pub async fn is_intact(&self, spec: &ChainSpec) -> bool {
        let (opened, share) = (
            (self.file.clone(), self.length),
            (self.manifest().segment, self.manifest().code, self.share),
        );
        if Self::open(&self.host, spec, opened, share).await.is_none() {
            return false;
        }
        for first in (0..self.leaves.len()).step_by(limits::SHARE_CHECK_ROWS) {
            let rows = first..self.leaves.len().min(first + limits::SHARE_CHECK_ROWS);
            if self.read(rows, Priority::Background).await.is_none() {
                return false;
            }
        }
        true
    }
}
