//! A seat's two shares, made again by a peer, a stripe of rows at a time.
//!
//! A share's path to the manifest's root depends on every other share's root. A stripe is a whole subtree
//! of each share, so one hash for each share and stripe is enough to find them all.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{Hash, merkle::Tree};

use super::{Manifest, PIECE_BYTES, ShareProof, code::encode_rows};
use crate::history::{Code, limits};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Stripe {
    pub pieces: [Vec<u8>; 2],
    /// By share, the root over its pieces in these rows.
    pub roots: Vec<Hash>,
}

impl Stripe {
    pub fn of(code: Code, seat: usize, rows: &[u8]) -> Self {
        let mut leaves = vec![Vec::new(); code.shares()];
        let pieces = encode_rows(code, rows, code.shares_of(seat), &mut leaves);
        Self { pieces, roots: leaves.into_iter().map(|it| Tree::new(it).root()).collect() }
    }
}

impl Manifest {
    /// The rows of each stripe. Their number is a power of two, but for the last.
    pub fn stripes(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let (rows, step) =
            (self.rows(), 1 << (limits::FETCH_BYTES / self.row_bytes()).max(1).ilog2());
        (0..rows).step_by(step).map(move |first| first..rows.min(first + step))
    }
}

/// Takes a segment's stripes in order. Nothing is known to be true until [`Self::finish`].
pub struct StripeChecker {
    kept: [usize; 2],
    leaves: [Vec<Hash>; 2],
    /// By share, and then by stripe.
    roots: Vec<Vec<Hash>>,
}

impl StripeChecker {
    pub fn new(code: Code, seat: usize) -> Self {
        let roots = vec![Vec::new(); code.shares()];
        Self { kept: code.shares_of(seat), leaves: Default::default(), roots }
    }

    /// `None` unless the stripe has the shape of one of so many rows.
    pub fn add(mut self, stripe: &Stripe, rows: usize) -> Option<Self> {
        let are_whole = stripe.pieces.iter().all(|it| it.len() == rows * PIECE_BYTES);
        if !are_whole || stripe.roots.len() != self.roots.len() {
            return None;
        }
        for (leaves, pieces) in self.leaves.iter_mut().zip(&stripe.pieces) {
            leaves.extend(Hash::of_each(&Vec::from_iter(pieces.chunks(PIECE_BYTES))));
        }
        self.roots.iter_mut().zip(&stripe.roots).for_each(|(roots, root)| roots.push(*root));
        Some(self)
    }

    /// `None` unless the manifest commits to every piece.
    pub fn finish(self, manifest: &Manifest) -> Option<[ShareProof; 2]> {
        let tree = Tree::new(self.roots.into_iter().map(|it| Tree::new(it).root()).collect());
        let [first, second] = [0, 1].map(|which| {
            let (share, leaves) = (self.kept[which], self.leaves[which].clone());
            let fits = Tree::new(leaves.clone()).root() == tree.leaves()[share];
            fits.then(|| ShareProof { leaves, path: tree.prove([share]) })
        });
        Some([first?, second?]).filter(|_| tree.root() == manifest.root)
    }
}
