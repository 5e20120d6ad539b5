//! Checks a whole share in memory, for a command that runs no node.

use tollway_core::history::format::PIECE_BYTES;
use tollway_protocol::{
    ChainSpec, Hash, decode,
    merkle::{Tree, root_from},
};

use super::{ShareName, share_file::Trailer};

/// Whether every byte of `file` is that of the share with this name.
pub fn is_sound_share(spec: &ChainSpec, name: ShareName, file: &[u8]) -> bool {
    let validators = spec.genesis().validators.len();
    let (Some((code, seat)), Some(trailer)) = (name.seat(validators), trailer_of(file)) else {
        return false;
    };
    let manifest = &trailer.manifest;
    if !manifest.is_well_formed(spec, code) || manifest.segment != name.segment {
        return false;
    }
    let Some((pieces, rest)) = file.split_at_checked(manifest.rows() * PIECE_BYTES) else {
        return false;
    };
    let leaves = Hash::of_each(&Vec::from_iter(pieces.chunks(PIECE_BYTES)));
    let [first, second] = code.shares_of(seat);
    let share = if name == name.first_share(validators) { first } else { second };
    trailer.after(&leaves) == rest
        && root_from(code.shares(), vec![(share, Tree::new(leaves).root())], &trailer.path)
            == Some(manifest.root)
}

fn trailer_of(file: &[u8]) -> Option<Trailer> {
    let (rest, hash) = file.split_last_chunk()?;
    let (rest, length) = rest.split_last_chunk()?;
    let trailer = &rest[rest.len().checked_sub(u32::from_le_bytes(*length) as usize)?..];
    if Hash::of(&[trailer]) != Hash(*hash) {
        return None;
    }
    decode(trailer).ok()
}
