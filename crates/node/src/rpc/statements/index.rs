//! Statement lines in an LSM tree, sorted by account and then by position.

use std::path::Path;

use anyhow::{Context, Result};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, config::FilterPolicy};
use tollway_protocol::{
    AccountId, Height, Position, Timestamp,
    api::{Movement, STATEMENT_LINES_MAX, Statement, StatementLine, StatementQuery},
    decode, encode,
};

use super::covered::{Covered, Extent, Hole};
use crate::limits::{STATEMENT_BUFFER_BYTES, STATEMENT_CACHE_BYTES};

/// The name carries the version of the layout. An index of another version is written afresh.
const KEYSPACE: &str = "lines-1";

/// It sorts after every line, since no account has a number this high. Being in the same tree and
/// the same atomic write as the lines, it is never ahead of them.
const COVERED_KEY: [u8; 4] = [0xff; 4];

pub struct Index {
    database: Database,
    lines: Keyspace,
}

impl Index {
    pub fn open(folder: &Path) -> Result<Self> {
        let database =
            Database::builder(folder).cache_size(STATEMENT_CACHE_BYTES).worker_threads(3).open()?;
        let options = || {
            // Every read is of a range, which filters cannot help.
            KeyspaceCreateOptions::default()
                .filter_policy(FilterPolicy::disabled())
                .max_memtable_size(STATEMENT_BUFFER_BYTES)
        };
        Ok(Self { lines: database.keyspace(KEYSPACE, options)?, database })
    }

    pub fn covered(&self) -> Result<Covered> {
        Covered::decode(self.lines.get(COVERED_KEY)?.as_deref().unwrap_or_default())
    }

    /// Nothing is synced. What a power cut takes is written again from the blocks.
    pub fn write(&self, lines: Vec<(AccountId, StatementLine)>, covered: &Covered) -> Result<()> {
        let keyed = lines.into_iter().map(|(account, line)| (key(account, line.position), line));
        let mut keyed: Vec<_> = keyed.collect();
        // The tree's buffer is a skip list, into which sorted keys go with fewer cache misses.
        keyed.sort_unstable_by_key(|(key, _)| *key);
        let mut batch = self.database.batch();
        for (key, line) in keyed {
            batch.insert(&self.lines, key, encode(&(line.time_ms, line.movement)));
        }
        batch.insert(&self.lines, COVERED_KEY, covered.encode());
        Ok(batch.commit()?)
    }

    /// The page, or the missing blocks that could have lines on it.
    pub fn read(
        &self,
        account: AccountId,
        query: StatementQuery,
        extent: Extent,
    ) -> Result<Result<Statement, Hole>> {
        let route = match self.covered()?.route(&query, extent) {
            Ok(route) => route,
            Err(hole) => return Ok(Err(hole)),
        };
        let mut oldest = Position { height: *route.read.start(), index: 0 };
        let mut newest = Position { height: *route.read.end(), index: u32::MAX };
        match (query.height, query.newest_first) {
            (Some(height), true) => {
                newest = newest.min(Position { height, index: query.index.unwrap_or(u32::MAX) });
            }
            (Some(height), false) => {
                oldest = oldest.max(Position { height, index: query.index.unwrap_or(0) });
            }
            (None, _) => {}
        }
        let limit = query.limit.unwrap_or(STATEMENT_LINES_MAX).clamp(1, STATEMENT_LINES_MAX);
        let mut lines = Vec::new();
        if oldest <= newest {
            let mut rows = self.lines.range(key(account, oldest)..=key(account, newest));
            let next_row = || if query.newest_first { rows.next_back() } else { rows.next() };
            for row in std::iter::from_fn(next_row).take(limit as usize + 1) {
                let (key, value) = row.into_inner()?;
                let (time_ms, movement): (Timestamp, Movement) = decode(&value)?;
                let position = position(&key).context("a key is of the wrong length")?;
                lines.push(StatementLine { position, time_ms, movement });
            }
        }
        let next = lines.get(limit as usize).map(|line| line.position);
        lines.truncate(limit as usize);
        if let (None, Some(hole)) = (next, route.then) {
            return Ok(Err(hole));
        }
        let (first_height, last_height) = route.covered.into_inner();
        Ok(Ok(Statement { account, first_height, last_height, lines, next }))
    }
}

fn key(account: AccountId, Position { height, index }: Position) -> [u8; 16] {
    (u128::from(account.0) << 96 | u128::from(height.0) << 32 | u128::from(index)).to_be_bytes()
}

fn position(key: &[u8]) -> Option<Position> {
    let key = u128::from_be_bytes(key.try_into().ok()?);
    Some(Position { height: Height((key >> 32) as u64), index: key as u32 })
}

#[cfg(test)]
mod tests {
    use tollway_protocol::Amount;

    use super::*;

    const ALL: Extent = Extent { floor: Height(1), reach: Some(Height(1)) };

    /// Accounts 1 to 3 each have lines at indexes 0 and 1 of blocks 1 to 3.
    fn filled(folder: &Path) -> Index {
        let statements = Index::open(folder).unwrap();
        for height in (1..=3).map(Height) {
            let line = |(account, index)| {
                let movement = Movement::Fees { amount: Amount(u64::from(account)) };
                let position = Position { height, index };
                (AccountId(account), StatementLine { position, time_ms: Timestamp(7), movement })
            };
            let lines = (1..=3).flat_map(|account| [(account, 0), (account, 1)]).map(line);
            statements.write(lines.collect(), &Covered::of(&[(1, height.0)])).unwrap();
        }
        statements
    }

    fn all_pages(statements: &Index, mut query: StatementQuery) -> Vec<(u64, u32)> {
        let mut positions = Vec::new();
        loop {
            let page = statements.read(AccountId(2), query, ALL).unwrap().unwrap();
            for line in page.lines {
                assert_eq!(line.movement, Movement::Fees { amount: Amount(2) });
                positions.push((line.position.height.0, line.position.index));
            }
            let Some(next) = page.next else { return positions };
            (query.height, query.index) = (Some(next.height), Some(next.index));
        }
    }

    #[test]
    fn pages_of_any_size_give_each_line_once_in_either_order() {
        let folder = tempfile::tempdir().unwrap();
        let statements = filled(folder.path());
        let mut expected = vec![(1, 0), (1, 1), (2, 0), (2, 1), (3, 0), (3, 1)];
        for newest_first in [false, true] {
            for limit in (0..8).map(Some) {
                let query = StatementQuery { newest_first, limit, ..Default::default() };
                assert_eq!(all_pages(&statements, query), expected);
            }
            expected.reverse();
        }
    }

    #[test]
    fn a_statement_holds_only_the_blocks_that_it_says_it_covers() {
        let folder = tempfile::tempdir().unwrap();
        let statements = filled(folder.path());
        statements.write(Vec::new(), &Covered::of(&[(2, 2)])).unwrap();
        let second = StatementQuery { height: Some(Height(2)), ..Default::default() };
        assert_eq!(all_pages(&statements, second), [(2, 0), (2, 1)]);
        for newest_first in [false, true] {
            let whole = StatementQuery { newest_first, ..Default::default() };
            let read =
                |floor| statements.read(AccountId(2), whole, Extent { floor, ..ALL }).unwrap();
            let page = read(Height(2)).unwrap();
            let heights: Vec<_> = page.lines.iter().map(|line| line.position.height.0).collect();
            assert_eq!((page.first_height.0, page.last_height.0, heights), (2, 2, vec![2, 2]));
            assert_eq!(read(Height(1)).err(), Some(Hole::Filling(Height(1)..=Height(1))));
        }
        let beyond = StatementQuery { height: Some(Height(9)), ..Default::default() };
        assert_eq!(all_pages(&statements, beyond), []);
    }

    #[test]
    fn a_page_is_given_only_if_it_ends_before_the_hole() {
        let folder = tempfile::tempdir().unwrap();
        let statements = filled(folder.path());
        statements.write(Vec::new(), &Covered::of(&[(1, 1), (3, 3)])).unwrap();
        for newest_first in [false, true] {
            let lines = |limit| {
                let query = StatementQuery { newest_first, limit, ..Default::default() };
                statements.read(AccountId(2), query, ALL).unwrap().map(|page| page.lines.len())
            };
            let hole = Err(Hole::Filling(Height(2)..=Height(2)));
            assert_eq!([Some(1), Some(2), None].map(lines), [Ok(1), hole.clone(), hole]);
        }
    }

    #[test]
    fn an_index_goes_on_from_where_it_was_closed() {
        let folder = tempfile::tempdir().unwrap();
        drop(filled(folder.path()));
        let statements = Index::open(folder.path()).unwrap();
        assert_eq!(statements.covered().unwrap(), Covered::of(&[(1, 3)]));
    }
}
