//! The names of the files in `shares`.

use std::{collections::BTreeSet, fmt};

use tollway_core::history::{Code, format::SegmentId};
use tollway_protocol::Height;

use super::Page;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name {
    pub segment: SegmentId,
    /// Raised when a damaged share is made again, so that what is left of it stays until then.
    pub generation: u32,
    /// `None` for the code of the validators in genesis.
    pub code: Option<Code>,
    pub kind: Kind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// The share with this number.
    Share(usize),
    /// An empty file: a quorum gave this manifest's hash.
    Agreed,
    /// An empty file: a read of a share failed, so a start has to check it.
    Damaged,
    /// An empty file: the shares are not yet synced and read back. It sorts last, and is removed last.
    Unfinished,
}

impl Name {
    pub fn with(self, kind: Kind) -> Self {
        Self { kind, ..self }
    }

    pub fn page(self) -> Page {
        Page::of(self.segment.last)
    }

    /// Whether it is a share that none of these files marks as unfinished or damaged.
    pub fn is_sound(self, files: &BTreeSet<Self>) -> bool {
        let is_marked = |kind| files.contains(&self.with(kind));
        matches!(self.kind, Kind::Share(_))
            && !is_marked(Kind::Unfinished)
            && !is_marked(Kind::Damaged)
    }

    /// Whether one of these files is the same share, sound, in any generation.
    pub fn is_among(self, files: &BTreeSet<Self>) -> bool {
        let lowest = Self { generation: 0, code: None, kind: Kind::Share(0), ..self };
        let mut near = files.range(lowest..).take_while(|it| it.segment == self.segment);
        near.any(|it| (it.code, it.kind) == (self.code, self.kind) && it.is_sound(files))
    }

    /// The file that has a node read this share in whole before it counts.
    pub fn damage_mark(self) -> Self {
        self.with(Kind::Damaged)
    }

    pub fn is_unfinished_mark(self) -> bool {
        self.kind == Kind::Unfinished
    }

    /// Its number, if it is a share.
    pub fn number(self) -> Option<usize> {
        let Kind::Share(number) = self.kind else { return None };
        Some(number)
    }

    /// Its code and seat, if it is a share.
    pub fn seat(self, genesis_validators: usize) -> Option<(Code, usize)> {
        let code = self.code.unwrap_or(Code::among(genesis_validators));
        Some((code, self.number()?.checked_rem(code.seats())?))
    }

    /// The first share of the same seat.
    pub fn first_share(self, genesis_validators: usize) -> Self {
        self.seat(genesis_validators).map_or(self, |(_, seat)| self.with(Kind::Share(seat)))
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?;
        let (stem, kind) = text.split_once('.')?;
        let (stem, code) = match stem.split_once("-among") {
            Some((stem, seats)) => (stem, Some(Code::among(seats.parse().ok()?))),
            None => (stem, None),
        };
        let [first, last, hash, generation] = Vec::from_iter(stem.split('-')).try_into().ok()?;
        let (first, last) = (Height(first.parse().ok()?), Height(last.parse().ok()?));
        let kind = match kind {
            "agreed" => Kind::Agreed,
            "damaged" => Kind::Damaged,
            "unfinished" => Kind::Unfinished,
            _ => Kind::Share(kind.strip_prefix("share-")?.parse().ok()?),
        };
        let segment = SegmentId { first, last, hash: hash.parse().ok()? };
        let name = Self { segment, generation: generation.parse().ok()?, code, kind };
        (first <= last && name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let SegmentId { first, last, hash } = self.segment;
        write!(formatter, "{:012}-{:012}-{hash}-{}", first.0, last.0, self.generation)?;
        if let Some(code) = self.code {
            write!(formatter, "-among{}", code.seats())?;
        }
        match self.kind {
            Kind::Share(number) => write!(formatter, ".share-{number}"),
            Kind::Agreed => formatter.write_str(".agreed"),
            Kind::Damaged => formatter.write_str(".damaged"),
            Kind::Unfinished => formatter.write_str(".unfinished"),
        }
    }
}
