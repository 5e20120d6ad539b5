//! How far a folder reaches: what it proves, and the highest that anything in it claims.
//!
//! A record with a sound checksum is a claim, whether or not it can be verified, and whatever has become of the
//! block that it names. An export, a backup and a restore all report a claim above the proof as a loss.

use std::{fs, path::Path};

use serde::{Deserialize, Serialize};
use tollway_host::data_files::body_of;
use tollway_node::sync::OpenSlice;
use tollway_protocol::{ChainSpec, Hash, Header, Height};

use crate::backup::{HeaderFile, Section, Slots};

/// The end of a block, or of one of its slices. They are ordered as the chain passes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Point {
    pub height: Height,
    extent: Extent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Extent {
    Slice { view: u64, hash: Hash },
    Whole,
}

impl Point {
    pub fn whole(height: Height) -> Self {
        Self { height, extent: Extent::Whole }
    }

    pub fn of(header: &Header) -> Self {
        if !header.is_slice() {
            return Self::whole(header.height);
        }
        let extent = Extent::Slice { view: header.view, hash: header.hash() };
        Self { height: header.height, extent }
    }

    pub fn is_slice(self) -> bool {
        self.extent != Extent::Whole
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    /// The folder has the transfers up to here, and their proof.
    pub proved: Point,
    /// It is never below that.
    pub claimed: Point,
}

impl Reach {
    pub fn of(proved: Point, claims: impl IntoIterator<Item = Point>) -> Self {
        Self { proved, claimed: claims.into_iter().fold(proved, Point::max) }
    }

    pub fn falls_short(self) -> bool {
        self.claimed > self.proved
    }
}

/// What shows that a node's block log has lost its end: the slice in `data/open`, and the mark at the start of
/// the file of headers, if that file has lost its end too. The node may be running.
pub fn claims_beside_the_log(data: &Path, spec: &ChainSpec) -> Vec<Point> {
    let open = data.join(Section::Open.name()).join(hex::encode(OpenSlice::NAME));
    let slice = fs::read(open).ok().and_then(|file| slice_in(&file, spec));
    let headers = HeaderFile::open(&data.join(Section::Headers.name()), Slots::of(spec));
    // Within the file the headers speak for themselves, and show which blocks a power cut alone has taken.
    let mark = headers.ok().and_then(|file| file.mark().filter(|&mark| !file.reaches(mark)));
    slice.into_iter().chain(mark.map(Point::whole)).collect()
}

/// The slice that the file in `data/open` names.
pub(crate) fn slice_in(file: &[u8], spec: &ChainSpec) -> Option<Point> {
    OpenSlice::newest_in(body_of(file), spec).map(|(_, proof)| Point::of(&proof.header))
}
