//! Turns blocks into shares, and any f + 1 shares of some rows back into those rows.

use std::{collections::BTreeMap, ops::Range};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_cryptography::reed_solomon::{Decoder, Encoder};
use tollway_protocol::{
    Block, ChainSpec, Hash, Header, encode,
    merkle::{Tree, root_from},
};

use super::{
    Head, Manifest, PIECE_BYTES, SegmentId, VERSION, index::IndexBuilder, manifest::Extent,
};
use crate::history::Code;

const SUPPORTED: &str = "the code takes any number of validators that genesis does";

/// Codes one segment, a few blocks at a time. It keeps two shares' pieces, and only the hashes of the rest.
pub struct Coder {
    manifest: Manifest,
    kept: [usize; 2],
    index: IndexBuilder,
    /// Less than a row, between calls.
    uncoded: Vec<u8>,
    /// By share, and then by row.
    leaves: Vec<Vec<Hash>>,
}

/// What ties a share's pieces to the manifest.
pub struct ShareProof {
    pub leaves: Vec<Hash>,
    pub path: Vec<Hash>,
}

impl Coder {
    /// For the segment with these headers, of which there is at least one.
    pub fn new(spec: &ChainSpec, headers: &[Header], code: Code, seat: usize) -> Self {
        let manifest = Manifest {
            version: VERSION,
            network: spec.id(),
            code,
            segment: SegmentId::of(headers),
            blocks: Vec::new(),
            bucket_ends: Vec::new(),
            root: Hash::ZERO,
        };
        let transfers = headers.iter().map(|header| header.transfers as usize).sum();
        Self {
            kept: manifest.code.shares_of(seat),
            index: IndexBuilder::new(manifest.segment.hash, transfers),
            uncoded: Vec::new(),
            leaves: vec![Vec::new(); manifest.code.shares()],
            manifest,
        }
    }

    pub fn segment(&self) -> SegmentId {
        self.manifest.segment
    }

    /// Takes the next blocks, and gives the next pieces of the two shares.
    pub fn add<'a>(&mut self, blocks: impl IntoIterator<Item = &'a Block>) -> [Vec<u8>; 2] {
        for block in blocks {
            let head = encode(&Head::of(block));
            self.uncoded.extend_from_slice(&head);
            let start = self.uncoded.len();
            block.batches().iter().for_each(|batch| self.uncoded.extend_from_slice(batch.bytes()));
            block.transfers().for_each(|signed| self.index.add(&signed.transfer));
            self.manifest.blocks.push(Extent {
                head_bytes: head.len() as u32,
                batches_bytes: (self.uncoded.len() - start) as u32,
                transfers: block.header().transfers,
            });
        }
        self.code_whole_rows()
    }

    /// Gives the last pieces too.
    pub fn finish(mut self) -> ([Vec<u8>; 2], Manifest, [ShareProof; 2]) {
        let (index, bucket_ends) = self.index.finish();
        self.uncoded.extend(index);
        self.uncoded.resize(self.uncoded.len().next_multiple_of(self.manifest.row_bytes()), 0);
        let pieces = self.code_whole_rows();
        let roots = self.leaves.iter().map(|leaves| Tree::new(leaves.clone()).root());
        let tree = Tree::new(roots.collect());
        let proof = |share: usize| ShareProof {
            leaves: self.leaves[share].clone(),
            path: tree.prove([share]),
        };
        let proofs = self.kept.map(proof);
        (pieces, Manifest { bucket_ends, root: tree.root(), ..self.manifest }, proofs)
    }

    fn code_whole_rows(&mut self) -> [Vec<u8>; 2] {
        let whole = self.uncoded.len() - self.uncoded.len() % self.manifest.row_bytes();
        let rows = self.uncoded.drain(..whole);
        encode_rows(self.manifest.code, rows.as_slice(), self.kept, &mut self.leaves)
    }
}

/// Gives the pieces of two shares, and adds the hashes of each share's pieces to its `leaves`.
pub(super) fn encode_rows(
    code: Code,
    rows: &[u8],
    wanted: [usize; 2],
    leaves: &mut [Vec<Hash>],
) -> [Vec<u8>; 2] {
    let needed = code.needed();
    let mut encoder = Encoder::new(needed, code.shares() - needed, PIECE_BYTES).expect(SUPPORTED);
    let rows = rows.chunks_exact(needed * PIECE_BYTES);
    let mut kept = [(); 2].map(|()| Vec::with_capacity(rows.len() * PIECE_BYTES));
    for row in rows {
        let originals = row.chunks(PIECE_BYTES);
        originals.clone().for_each(|piece| encoder.add_original_shard(piece).expect(SUPPORTED));
        let recovery = encoder.encode().expect(SUPPORTED);
        let pieces = Vec::from_iter(originals.chain(recovery.recovery_iter()));
        for (leaves, hash) in leaves.iter_mut().zip(Hash::of_each(&pieces)) {
            leaves.push(hash);
        }
        for (bytes, share) in kept.iter_mut().zip(wanted) {
            bytes.extend_from_slice(pieces[share]);
        }
    }
    kept
}

/// One share of some consecutive rows, with its proof.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Pieces {
    pub bytes: Bytes,
    /// From the pieces to the share's root, and from there to the manifest's.
    pub siblings: Vec<Hash>,
    pub path: Vec<Hash>,
}

impl Pieces {
    pub fn are_of(&self, manifest: &Manifest, share: usize, rows: Range<usize>) -> bool {
        if self.bytes.len() != rows.len() * PIECE_BYTES {
            return false;
        }
        let hashes = Hash::of_each(&Vec::from_iter(self.bytes.chunks(PIECE_BYTES)));
        let own_root = root_from(manifest.rows(), rows.zip(hashes).collect(), &self.siblings);
        let shares = manifest.code.shares();
        own_root.and_then(|own| root_from(shares, vec![(share, own)], &self.path))
            == Some(manifest.root)
    }
}

/// The rows of which these are shares, by number. `None` if they are too few, or of unequal lengths.
pub fn decode_rows(code: Code, shares: &BTreeMap<usize, Bytes>) -> Option<Vec<u8>> {
    let (needed, length) = (code.needed(), shares.values().next()?.len());
    // The code treats each 64 bytes of a piece apart, so many rows decode as one long one.
    let mut decoder = Decoder::new(needed, code.shares() - needed, length).ok()?;
    for (&share, bytes) in shares {
        match share.checked_sub(needed) {
            None => decoder.add_original_shard(share, bytes).ok()?,
            Some(recovery) => decoder.add_recovery_shard(recovery, bytes).ok()?,
        }
    }
    let restored = decoder.decode().ok()?;
    let original = |share| match shares.get(&share) {
        Some(bytes) => Some(&bytes[..]),
        None => restored.as_ref()?.original(share),
    };
    let originals: Vec<&[u8]> = (0..needed).map(original).collect::<Option<_>>()?;
    let mut rows = Vec::with_capacity(needed * length);
    for start in (0..length).step_by(PIECE_BYTES) {
        for share in &originals {
            rows.extend_from_slice(share.get(start..start + PIECE_BYTES)?);
        }
    }
    Some(rows)
}
