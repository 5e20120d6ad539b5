//! Which lines each account has in each block, in a tree of its own.
//!
//! A line whose key is damaged in memory is no longer where a read looks, so its checksum is never compared.
//! Only a second record can show that it is missing. Blocks from before data format 5 have none.

use std::ops::RangeInclusive;

use anyhow::Result;
use fjall::{Keyspace, OwnedWriteBatch};
use tollway_protocol::{AccountId, Position};

use super::index::{checksum, key, position};

pub const KEYSPACE: &str = "rosters-1";

pub struct Rosters(pub Keyspace);

impl Rosters {
    /// `keys` are those of one block's lines, ascending.
    pub fn write(&self, batch: &mut OwnedWriteBatch, keys: &[[u8; 16]]) {
        for lines in keys.chunk_by(|one, next| roster_key(one) == roster_key(next)) {
            let key = roster_key(&lines[0]);
            let mut value = Vec::from_iter(lines.iter().flat_map(|line| &line[12..]).copied());
            value.extend(checksum(&key, &value));
            batch.insert(&self.0, key, value);
        }
    }

    /// Removes the roster that lists this line.
    pub fn remove(&self, batch: &mut OwnedWriteBatch, line: &[u8; 16]) {
        batch.remove(&self.0, roster_key(line));
    }

    /// How many lines the account should have in `span`. A damaged roster is passed over, since the lines may
    /// be sound and their blocks gone.
    pub fn count(&self, account: AccountId, span: RangeInclusive<Position>) -> Result<usize> {
        let [first, last] = [span.start(), span.end()].map(|end| roster_key(&key(account, *end)));
        let mut count = 0;
        for row in self.0.range(first..=last) {
            let (key, value) = row.into_inner()?;
            let sound =
                value.split_last_chunk().filter(|(body, sum)| **sum == checksum(&key, body));
            let Some(((indexes, _), block)) = sound.zip(position(&key)) else { continue };
            let at = |&index: &[u8; 4]| Position { index: u32::from_be_bytes(index), ..block };
            count += indexes.as_chunks().0.iter().map(at).filter(|it| span.contains(it)).count();
        }
        Ok(count)
    }
}

/// The key that the account's line at index 0 of the same block would have.
fn roster_key(line: &[u8; 16]) -> [u8; 16] {
    (u128::from_be_bytes(*line) >> 32 << 32).to_be_bytes()
}
