//! A segment: one file of the log. It is appended to, then sealed, and at last removed whole.
//!
//! Sealing adds a catalogue of the segment's edits, so that opening the store reads a few
//! kilobytes of each. A segment with no readable catalogue is scanned instead.

use std::{collections::BTreeMap, sync::Arc};

use tollway_host::disk::{Cache, DiskError, File};
use tollway_protocol::{Height, decode, encode};

use super::{
    edit::{Change, Edit},
    name::SegmentName,
    record::{self, Address, Append, Commit, Contents, FRAME_BYTES, Found, Kind, Raw},
};

const SEAL_BYTES: u32 = (FRAME_BYTES + size_of::<Address>()) as u32;

pub struct Segment {
    pub name: SegmentName,
    pub file: Arc<dyn File>,
    pub length: u32,
    pub edits: Vec<Edit>,
}

impl Segment {
    pub fn append(&self) -> Append {
        Append::new(self.name, self.length)
    }

    pub async fn write(&mut self, append: Append, cache: Cache) -> Result<(), DiskError> {
        let range = append.range();
        self.file.write(range.start.into(), append.into_parts(), cache).await?;
        self.length = range.end;
        Ok(())
    }

    /// It need not sync what was written before.
    pub async fn write_durably(&mut self, append: Append) -> Result<(), DiskError> {
        let range = append.range();
        self.file.write_durably(range.start.into(), append.into_parts().concat().into()).await?;
        self.length = range.end;
        Ok(())
    }

    /// All that was written must be synced first: a catalogue is believed without a scan.
    pub async fn seal(&mut self) -> Result<(), DiskError> {
        self.write(sealing(self.append(), &self.edits), Cache::Keep).await?;
        self.file.sync().await
    }

    /// The edits of a sealed segment.
    pub async fn catalogue(&self) -> Option<Vec<Edit>> {
        let seal = self.read(self.length.checked_sub(SEAL_BYTES)?, SEAL_BYTES).await?;
        let Address { offset, length, .. } = seal.decode(Kind::Seal)?;
        self.read(offset, length).await?.decode(Kind::Catalogue)
    }

    async fn read(&self, offset: u32, length: u32) -> Option<Raw> {
        if offset.checked_add(length)? > self.length {
            return None;
        }
        let bytes = self.file.read(offset.into(), length as usize, Cache::Keep).await.ok()?;
        Some(Raw { salt: self.name.salt, offset, bytes })
    }
}

fn sealing(mut append: Append, edits: &[Edit]) -> Append {
    let catalogue = append.push(Kind::Catalogue, encode(&edits));
    append.push(Kind::Seal, encode(&catalogue));
    append
}

/// The intact records of a whole segment.
pub struct Scan<'a> {
    name: SegmentName,
    length: usize,
    pub records: BTreeMap<Address, Found<'a>>,
}

impl<'a> Scan<'a> {
    pub fn of(name: SegmentName, bytes: &'a [u8]) -> Self {
        let records = record::scan(name, bytes).map(|found| (found.address, found)).collect();
        Self { name, length: bytes.len(), records }
    }

    /// The edits that a start would find, and that announce something intact.
    pub fn usable_edits(&self) -> Vec<Edit> {
        self.true_ones(self.catalogue().unwrap_or_else(|| self.edits()))
    }

    /// What to append so that the catalogue lists only what is intact, if it lists more.
    pub fn corrected_seal(&self) -> Option<Append> {
        let (listed, usable) = (self.catalogue()?, self.usable_edits());
        if usable == listed {
            return None;
        }
        self.seal_with(&usable)
    }

    /// What to append so that a start finds all that is intact here and that these copies of the file list,
    /// if it would find less. A catalogue may be all that is left of an edit.
    pub fn completed_seal(&self, copies: &[Scan]) -> Option<Append> {
        let listed = copies.iter().filter_map(Scan::catalogue).flatten().collect();
        let mut edits = BTreeMap::from_iter(self.usable_edits().into_iter().map(by_address));
        let own_count = edits.len();
        // A start builds a missing table again.
        let others = self.true_ones(listed).into_iter();
        edits.extend(
            others.filter(|it| !matches!(it.change, Change::Fingerprinted(_))).map(by_address),
        );
        if edits.len() == own_count {
            return None;
        }
        self.seal_with(&Vec::from_iter(edits.into_values()))
    }

    fn seal_with(&self, edits: &[Edit]) -> Option<Append> {
        let end = i32::try_from(self.length).ok()?.cast_unsigned();
        Some(sealing(Append::new(self.name, end), edits))
    }

    fn catalogue(&self) -> Option<Vec<Edit>> {
        let (address, seal) = self.records.last_key_value()?;
        if seal.kind != Kind::Seal as u8 || address.range().end != self.length {
            return None;
        }
        decode(self.records.get(&decode::<Address>(seal.body).ok()?)?.body).ok()
    }

    fn edits(&self) -> Vec<Edit> {
        let edits = self.records.values().filter(|found| found.kind == Kind::Edit as u8);
        edits.filter_map(|found| decode(found.body).ok()).collect()
    }

    fn true_ones(&self, mut edits: Vec<Edit>) -> Vec<Edit> {
        let Self { name, records, .. } = self;
        let is_intact =
            |address: &Address| address.segment != name.number || records.contains_key(address);
        edits.retain(|edit| match &edit.change {
            Change::Stored { contents, .. } => records
                .get(contents)
                .and_then(|found| decode::<Contents>(found.body).ok())
                .is_some_and(|contents| contents.batches.iter().all(is_intact)),
            Change::Committed { commit, .. } => is_intact(commit),
            Change::SliceProved { proof } => is_intact(proof),
            // Whoever finds a page damaged builds the table again.
            Change::Fingerprinted(_) => true,
        });
        edits
    }
}

/// With the address of what it announces, which gives the order in which it was written.
fn by_address(edit: Edit) -> (Address, Edit) {
    let address = match &edit.change {
        Change::Stored { contents, .. } => *contents,
        Change::Committed { commit, .. } => *commit,
        Change::Fingerprinted(table) => table.pages,
        Change::SliceProved { proof } => *proof,
    };
    (address, edit)
}

/// The edits in `bytes`, a whole segment, that announce something intact.
///
/// A crash keeps any part of what was not synced, so an edit can outlive what it announces. Only
/// this segment needs checking, since each is synced before the next is written to.
pub fn salvage(name: SegmentName, bytes: &[u8]) -> Vec<Edit> {
    let scan = Scan::of(name, bytes);
    scan.true_ones(scan.edits())
}

/// The highest commit of which `bytes`, a whole segment, has either the record or the edit.
pub fn highest_commit(name: SegmentName, bytes: &[u8]) -> Height {
    let heights = record::scan(name, bytes).filter_map(|found| {
        if found.kind == Kind::Commit as u8 {
            Some(decode::<Commit>(found.body).ok()?.header.height)
        } else if found.kind == Kind::Edit as u8 {
            let edit = decode::<Edit>(found.body).ok()?;
            matches!(edit.change, Change::Committed { .. }).then_some(edit.height)
        } else {
            None
        }
    });
    heights.max().unwrap_or_default()
}
