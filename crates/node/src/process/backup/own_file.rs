//! What can be read of a node's file, which a bad sector or a passing error may hide in part.

use std::{fs::File, io::ErrorKind, os::unix::fs::FileExt, path::Path};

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
        let mut own = Self { bytes: vec![0; *length as usize], unread_end: 0 };
        for (sector, offset) in own.bytes.chunks_mut(SECTOR_BYTES).zip((0..).step_by(SECTOR_BYTES))
        {
            if file.read_exact_at(sector, offset).is_err() {
                own.unread_end = offset + sector.len() as u64;
            }
        }
        own
    }
}
