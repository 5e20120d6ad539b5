//! What can be read of a node's file, which a bad sector or a passing error may hide in part.

use std::{fs::File, io::ErrorKind, ops::Range, os::unix::fs::FileExt, path::Path};

const SECTOR_BYTES: usize = 4096;

#[derive(Default)]
pub struct OwnFile {
    /// With zeros for what could not be read.
    pub bytes: Vec<u8>,
    /// Where the last of that ends, or 0.
    pub unread_end: u64,
}

impl OwnFile {
    /// One that is not there is empty.
    pub fn read(path: &Path) -> Self {
        let length = match std::fs::read(path) {
            Ok(bytes) => return Self { bytes, unread_end: 0 },
            Err(error) if error.kind() == ErrorKind::NotFound => return Self::default(),
            Err(_) => path.metadata().map(|found| found.len()),
        };
        let (Ok(file), Ok(length)) = (File::open(path), &length) else {
            return Self { bytes: Vec::new(), unread_end: length.unwrap_or(u64::MAX) };
        };
        let mut bytes = vec![0; *length as usize];
        let unread_end = read_sectors(&file, &mut bytes, 0).last().map_or(0, |it| it.end);
        Self { bytes, unread_end }
    }
}

/// Fills `bytes` from `start` on, a sector at a time. Returns the ranges that failed, which are left as zeros.
pub fn read_sectors(file: &File, bytes: &mut [u8], start: u64) -> Vec<Range<u64>> {
    let unaligned = (start.next_multiple_of(SECTOR_BYTES as u64) - start) as usize;
    let (first, rest) = bytes.split_at_mut(unaligned.min(bytes.len()));
    let (mut offset, mut unread) = (start, Vec::new());
    for sector in [first].into_iter().chain(rest.chunks_mut(SECTOR_BYTES)) {
        let end = offset + sector.len() as u64;
        if file.read_exact_at(sector, offset).is_err() {
            sector.fill(0);
            unread.push(offset..end);
        }
        offset = end;
    }
    unread
}
