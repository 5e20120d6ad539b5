//! The journal on disk: two files, which take turns to hold a whole copy of it.
//!
//! A write goes to the file with the older copy, so a power cut leaves the last synced one alone.
//!
//! | Bytes | Field |
//! |---|---|
//! | 8 | XXH3 of the body |
//! | 4 | The body's length |
//! | | The body: a [`Body`], in Borsh |
//!
//! Release 0.1.0 gave each view a file of its own. Those are read too, and removed once they are copied.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tollway_host::{
    disk::{Cache, Disk, DiskError, File},
    disk_waits::DiskWaits,
};
use tollway_protocol::{decode, encode};
use xxhash_rust::xxh3::xxh3_64;

use super::Views;
use crate::limits::JOURNAL_FILE_BYTES;

/// The engine pads each view to a page. Chunks of this length that are all zeros are left out.
const CHUNK_BYTES: usize = 128;
const ZEROS: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];

/// A file in a journal's folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileName {
    /// File 0 has the copies with even numbers, and file 1 the others.
    Copy(u8),
    View(u64),
}

impl FileName {
    pub fn parse(name: &[u8]) -> Option<Self> {
        match *name {
            [index @ (0 | 1)] => Some(Self::Copy(index)),
            _ => Some(Self::View(u64::from_be_bytes(name.try_into().ok()?))),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Body {
    /// Counts the copies that were written, from 0.
    number: u64,
    views: Vec<PackedView>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct PackedView {
    view: u64,
    length: u32,
    chunks: Vec<Option<Vec<u8>>>,
}

impl Body {
    fn pack(number: u64, views: &Views) -> Bytes {
        let pack_chunk = |chunk: &[u8]| (!ZEROS.starts_with(chunk)).then(|| chunk.to_vec());
        let views = views.iter().map(|(&view, file)| PackedView {
            view,
            length: file.len() as u32,
            chunks: file.chunks(CHUNK_BYTES).map(pack_chunk).collect(),
        });
        let body = encode(&Self { number, views: views.collect() });
        encode(&(xxh3_64(&body), body)).into()
    }

    /// `None` if the file does not begin with an intact copy.
    fn find(mut file: &[u8]) -> Option<Self> {
        let (checksum, length) = <(u64, u32)>::deserialize(&mut file).ok()?;
        let body = file.get(..length as usize).filter(|body| xxh3_64(body) == checksum)?;
        decode(body).ok()
    }

    fn unpack(self) -> Views {
        let unpack = |PackedView { view, length, chunks }| {
            let chunks = chunks.iter().map(|chunk| chunk.as_deref().unwrap_or(&ZEROS));
            let mut file = Vec::from_iter(chunks).concat();
            file.truncate(length as usize);
            (view, file)
        };
        self.views.into_iter().map(unpack).collect()
    }
}

/// What a journal's folder holds.
struct Found {
    views: Views,
    /// That of the newest intact copy.
    number: Option<u64>,
    /// The views that have files of their own.
    separate: Vec<u64>,
}

/// Reads a journal, and changes nothing. Damage to the newest copy looks like a torn write, and gives the one
/// before it. The vote guard allows for that, as it does for any old journal.
pub async fn read(disk: &dyn Disk) -> Result<Views, DiskError> {
    Ok(find(disk).await?.views)
}

/// How many views the newest copy in these files has.
pub fn count_views<'a>(files: impl Iterator<Item = &'a [u8]>) -> usize {
    let newest = files.filter_map(Body::find).max_by_key(|body| body.number);
    newest.map_or(0, |body| body.views.len())
}

async fn find(disk: &dyn Disk) -> Result<Found, DiskError> {
    let (mut copies, mut exists, mut separate) = (Vec::new(), [false; 2], Views::new());
    for name in disk.names().await? {
        let Some(file_name) = FileName::parse(&name) else { continue };
        let (file, length) = disk.open(&name).await?;
        // After a failed sync, the page cache may hold what the disk does not.
        let bytes = file.read(0, length as usize, Cache::Bypass).await?;
        match file_name {
            FileName::Copy(index) => {
                exists[usize::from(index)] = true;
                copies.extend(Body::find(&bytes).map(|body| (body, index, file)));
            }
            FileName::View(view) => {
                file.sync().await?;
                separate.insert(view, bytes.into());
            }
        }
    }
    let newest = copies.into_iter().max_by_key(|(body, ..)| body.number);
    // File 1 is made once copy 0 is durable, and before any other copy is written.
    let is_sound = match &newest {
        None => !exists[1],
        Some((body, index, _)) if body.number % 2 != u64::from(*index) => false,
        Some((body, ..)) => body.number == 0 || exists == [true; 2],
    };
    if !is_sound {
        return Err(DiskError::InvalidChecksum);
    }
    if let Some((.., file)) = &newest {
        // A killed process leaves writes that read back but are not yet on the disk.
        file.sync().await?;
    }
    let number = newest.as_ref().map(|(body, ..)| body.number);
    let views = newest.map(|(body, ..)| body.unpack()).unwrap_or_default();
    let mut found = Found { views, number, separate: separate.keys().copied().collect() };
    found.views.extend(separate);
    Ok(found)
}

/// The two files, open for writing.
pub(super) struct Copies {
    files: [Arc<dyn File>; 2],
    /// That of the last durable copy.
    number: u64,
    waits: DiskWaits,
}

impl Copies {
    /// Makes the files if need be. A crash at any step leaves a folder that reads as it did before.
    pub async fn open(disk: &dyn Disk, waits: DiskWaits) -> Result<(Self, Views), DiskError> {
        let Found { views, number, separate } = waits.during(find(disk)).await?;
        let even = waits.during(open_at_full_length(disk, 0)).await?;
        if number.is_none() {
            waits.during(even.write_durably(0, Body::pack(0, &Views::new()))).await?;
        }
        let odd = waits.during(open_at_full_length(disk, 1)).await?;
        let mut copies = Self { files: [even, odd], number: number.unwrap_or(0), waits };
        if !separate.is_empty() {
            copies.save(&views).await?;
        }
        for view in separate {
            copies.waits.during(disk.remove(&view.to_be_bytes())).await?;
        }
        Ok((copies, views))
    }

    pub async fn save(&mut self, views: &Views) -> Result<(), DiskError> {
        let number = self.number + 1;
        let file = &self.files[(number % 2) as usize];
        self.waits.during_vote(file.write_durably(0, Body::pack(number, views))).await?;
        self.number = number;
        Ok(())
    }
}

/// It writes real zeros, so that a later sync has none of the file system's own records to change.
async fn open_at_full_length(disk: &dyn Disk, index: u8) -> Result<Arc<dyn File>, DiskError> {
    let (file, length) = disk.open(&[index]).await?;
    if length < JOURNAL_FILE_BYTES {
        file.write_durably(length, vec![0; (JOURNAL_FILE_BYTES - length) as usize].into()).await?;
    }
    Ok(file)
}
