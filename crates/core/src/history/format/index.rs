//! The index of a segment's transfers by sender and id.
//!
//! An entry is a fingerprint and the transfer's serial number in the segment, 24 bits each, big-endian.
//! A bucket has about 1,024 entries, in order. The hash is keyed by the last block's, which no sender
//! knew when it chose its id.

use tollway_protocol::{Hash, Transfer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const ENTRY_BYTES: usize = 6;
const FIELD_BITS: u32 = 24;
const FIELD_MASK: u64 = (1 << FIELD_BITS) - 1;
const BUCKET_ENTRIES: usize = 1024;

/// What to look for, and where.
pub struct Probe {
    pub bucket: usize,
    fingerprint: u64,
}

impl Probe {
    pub fn new(key: Hash, buckets: usize, transfer: &Transfer) -> Self {
        let mut name = [0; 20];
        name[..4].copy_from_slice(&transfer.from.0.to_le_bytes());
        name[4..].copy_from_slice(&transfer.id.0);
        let seed = u64::from_le_bytes(*key.0.first_chunk().expect("a hash is longer"));
        let hash = xxh3_64_with_seed(&name, seed);
        Self { bucket: (hash >> FIELD_BITS) as usize % buckets, fingerprint: hash & FIELD_MASK }
    }

    /// The serial numbers of the transfers that may have this sender and id.
    pub fn matches(&self, bucket: &[u8]) -> Vec<u32> {
        let fields = |&[a, b, c, d, e, f]: &[u8; ENTRY_BYTES]| {
            (u64::from(u32::from_be_bytes([0, a, b, c])), u32::from_be_bytes([0, d, e, f]))
        };
        let (entries, _) = bucket.as_chunks();
        let first = entries.partition_point(|entry| fields(entry).0 < self.fingerprint);
        let found = entries[first..].iter().map(fields).take_while(|it| it.0 == self.fingerprint);
        found.map(|(_, serial)| serial).collect()
    }
}

pub struct IndexBuilder {
    key: Hash,
    buckets: Vec<Vec<u64>>,
    serial: u64,
}

impl IndexBuilder {
    pub fn new(key: Hash, transfers: usize) -> Self {
        assert!(transfers as u64 <= FIELD_MASK, "a segment has at most two million transfers");
        Self {
            key,
            buckets: vec![Vec::new(); transfers.div_ceil(BUCKET_ENTRIES).max(1)],
            serial: 0,
        }
    }

    pub fn add(&mut self, transfer: &Transfer) {
        let Probe { bucket, fingerprint } = Probe::new(self.key, self.buckets.len(), transfer);
        self.buckets[bucket].push(fingerprint << FIELD_BITS | self.serial);
        self.serial += 1;
    }

    /// The index's bytes, and where each bucket ends, in entries.
    pub fn finish(&mut self) -> (Vec<u8>, Vec<u32>) {
        let (mut bytes, mut ends) = (Vec::new(), Vec::new());
        for mut bucket in self.buckets.drain(..) {
            bucket.sort_unstable();
            bucket.iter().for_each(|it| bytes.extend(&it.to_be_bytes()[8 - ENTRY_BYTES..]));
            ends.push((bytes.len() / ENTRY_BYTES) as u32);
        }
        (bytes, ends)
    }
}
