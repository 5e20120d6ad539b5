//! The file of one share: its pieces, their hashes, a [`Trailer`], and the trailer's length and hash.

use std::{ops::Range, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_core::history::{
    Code,
    format::{Manifest, PIECE_BYTES, Pieces, SegmentId},
};
use tollway_host::{
    Host, Priority,
    disk::{Cache, DiskError, File, Flaw},
};
use tollway_protocol::{
    ChainSpec, Finalization, Hash, Height, decode, encode,
    merkle::{Tree, root_from},
};

use crate::limits;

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
    /// Checks all but the pieces. A file that is not that share of that segment counts as damaged.
    pub async fn open(
        host: &Host,
        spec: &ChainSpec,
        (file, length): (Arc<dyn File>, u64),
        (segment, code, share): (SegmentId, Code, usize),
    ) -> Result<Self, Flaw> {
        let end = length.checked_sub(FOOTER_BYTES as u64).ok_or(Flaw::Damaged)?;
        let footer = file.read(end, FOOTER_BYTES, Cache::Keep).await?;
        let (trailer_bytes, hash): (u32, Hash) = decode(&footer).or(Err(Flaw::Damaged))?;
        let start = end.checked_sub(trailer_bytes.into()).ok_or(Flaw::Damaged)?;
        let bytes = file.read(start, trailer_bytes as usize, Cache::Keep).await?;
        if Hash::of(&[&bytes]) != hash {
            return Err(Flaw::Damaged);
        }
        let trailer: Trailer = decode(&bytes).or(Err(Flaw::Damaged))?;
        let manifest = &trailer.manifest;
        if !manifest.is_well_formed(spec, code) || manifest.segment != segment {
            return Err(Flaw::Damaged);
        }
        let (pieces, hashes) = (manifest.rows() * PIECE_BYTES, manifest.rows() * size_of::<Hash>());
        if (pieces + hashes) as u64 != start {
            return Err(Flaw::Damaged);
        }
        let hashes = file.read(pieces as u64, hashes, Cache::Keep).await?;
        let leaves = Vec::from_iter(hashes.as_chunks().0.iter().copied().map(Hash));
        let copy = leaves.clone();
        let tree = host.compute(Priority::Intake, move || Tree::new(copy)).await;
        let root = root_from(code.shares(), vec![(share, tree.root())], &trailer.path);
        if root != Some(manifest.root) {
            return Err(Flaw::Damaged);
        }
        Ok(Self { host: host.clone(), file, length, share, trailer, leaves, tree })
    }

    pub fn manifest(&self) -> &Manifest {
        &self.trailer.manifest
    }

    /// About how much opening it reads.
    pub fn opening_bytes(&self) -> usize {
        size_of_val(&self.leaves[..]) + self.trailer.finalizations.len() * size_of::<Trailer>()
    }

    /// `rows` must be among the segment's.
    pub async fn read(&self, rows: Range<usize>, priority: Priority) -> Result<Pieces, Flaw> {
        let (offset, length) = ((rows.start * PIECE_BYTES) as u64, rows.len() * PIECE_BYTES);
        let bytes = self.file.read(offset, length, Cache::Bypass).await?;
        let copy = bytes.clone();
        let hash = move || Hash::of_each(&Vec::from_iter(copy.chunks(PIECE_BYTES)));
        if self.host.compute(priority, hash).await != self.leaves[rows.clone()] {
            return Err(Flaw::Damaged);
        }
        Ok(Pieces { bytes, siblings: self.tree.prove(rows), path: self.trailer.path.clone() })
    }

    /// Reads every byte afresh.
    pub async fn check(&self, spec: &ChainSpec) -> Result<(), Flaw> {
        let (opened, share) = (
            (self.file.clone(), self.length),
            (self.manifest().segment, self.manifest().code, self.share),
        );
        Self::open(&self.host, spec, opened, share).await?;
        for first in (0..self.leaves.len()).step_by(limits::SHARE_CHECK_ROWS) {
            let rows = first..self.leaves.len().min(first + limits::SHARE_CHECK_ROWS);
            self.read(rows, Priority::Background).await?;
        }
        Ok(())
    }

    pub async fn sync(&self) -> Result<(), DiskError> {
        self.file.sync().await
    }
}
