//! A segment's bytes. Every validator must compute the same ones in every release, so tests pin them.
//!
//! A segment is its blocks and then its index of ids, end to end, padded with zeros to whole *rows*. A
//! row is f + 1 *pieces* of 4 KiB, which Reed-Solomon extends to 2n. Share i is piece i of every row.

mod block;
mod code;
mod index;
mod manifest;
mod remade;

pub use self::{
    block::Head,
    code::{Coder, Pieces, ShareProof, decode_rows},
    index::Probe,
    manifest::{Manifest, SegmentId, Vouched},
    remade::{Stripe, StripeChecker},
};

const VERSION: u16 = 1;
pub const PIECE_BYTES: usize = 4096;
