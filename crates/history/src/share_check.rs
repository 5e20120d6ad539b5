//! Checks a whole share in memory, for a command that runs no node.

use tollway_core::history::format::PIECE_BYTES;
use tollway_protocol::{
    ChainSpec, Hash, decode,
    merkle::{Tree, root_from},
};

use super::{ShareName, share_file::Trailer, shelf::Kind};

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

/// The name of the share in `file`, in the first generation. Its pieces may be damaged.
pub fn share_name_of(spec: &ChainSpec, file: &[u8]) -> Option<ShareName> {
    let Trailer { path, manifest, .. } = trailer_of(file)?;
    let (code, rows) = (manifest.code, manifest.rows());
    if !manifest.is_well_formed(spec, code) {
        return None;
    }
    let leaves = file.get(rows * PIECE_BYTES..)?.as_chunks().0.get(..rows)?;
    let root = Tree::new(leaves.iter().copied().map(Hash).collect()).root();
    let is_it = |&share: &usize| {
        root_from(code.shares(), vec![(share, root)], &path) == Some(manifest.root)
    };
    Some(ShareName {
        segment: manifest.segment,
        generation: 0,
        code: Some(code).filter(|code| code.seats() != spec.genesis().validators.len()),
        kind: Kind::Share((0..code.shares()).find(is_it)?),
    })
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
