//! Statement lines in an LSM tree, sorted by account and then by position. The same tree finds a
//! transfer by its sender and id.

use std::{
    collections::BTreeSet,
    fs, io,
    ops::{Bound, Range},
    path::Path,
};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use fjall::{
    CompressionType, Database, Keyspace, KeyspaceCreateOptions,
    config::{BlockSizePolicy, CompressionPolicy, FilterPolicy, RestartIntervalPolicy},
};
use rangemap::RangeSet;
use rustix::io::Errno;
use tollway_protocol::{
    AccountId, Hash, Height, Position, Timestamp, TransferId,
    api::{Movement, STATEMENT_LINES_MAX, Statement, StatementLine, StatementQuery},
    decode, encode,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    covered::{Covered, Extent, Hole},
    rosters::{self, Rosters},
};
use crate::limits::{STATEMENT_BUFFER_BYTES, STATEMENT_SCAN_LINES, STATEMENT_SWEEP_LINES};

/// The name carries the version of the layout. An index of another version is written afresh.
const KEYSPACE: &str = "lines-2";

/// No account has a number this high. Each block leaves an empty line under it, in the same atomic
/// write as its own lines, so that a write which is lost to damage is missed.
const MARKS: AccountId = AccountId(u32::MAX);

/// Nor has any account this number. The keys under it are each an id, a sender and a position.
const IDS: AccountId = AccountId(u32::MAX - 1);

/// Nor this, which is the lowest of the three. Under it are the saved [sums](super::sums).
const SUMS: AccountId = AccountId(u32::MAX - 2);

/// Too short to be a line's. It is in the same tree and write as the lines, and so never ahead of them.
const COVERED_KEY: [u8; 4] = [0xff; 4];

/// Nor is this a line's. It is written first, and so is never behind the lines.
const NEWEST_KEY: [u8; 5] = [0xff; 5];

/// The accounts whose lines and transfers are entered, or none for all.
const ACCOUNTS_KEY: [u8; 6] = [0xff; 6];

/// How far [`Index::mend_ids`] has got: the key of the last line, or nothing once it is done.
const MENDED_KEY: [u8; 7] = [0xff; 7];

/// The value of an id that it wrote. Any other was written together with all the ids of its block.
const MENDED_ID: [u8; 1] = [1];

const LINE_LOST: &str = "a line is not under its key";

/// What deleting a key writes, rounded up: its mark and its roster's, in the journal and again in a table.
const DELETION_BYTES: u64 = 128;

/// No index sees this many writes. The database panics when it runs out of numbers for them.
const WRITES_MAX: u64 = 1 << 62;

/// A pass over the index, from its end, that deletes the lines of blocks which are no longer covered.
#[derive(Clone)]
pub struct Sweep {
    below: Height,
    /// The key that was looked at last.
    reached: Bound<Vec<u8>>,
}

/// What an error from the index shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// The disk refused, which says nothing of what is on it.
    Disk,
    /// The database's own work has failed, and it does not say why.
    Background,
    Damage,
}

impl Failure {
    pub fn of(error: &anyhow::Error) -> Self {
        use io::ErrorKind::{AlreadyExists, InvalidInput, IsADirectory, NotADirectory, NotFound};
        let is_refusal = |error: &io::Error| {
            let is_lasting = [NotFound, AlreadyExists, InvalidInput, IsADirectory, NotADirectory]
                .contains(&error.kind());
            error.raw_os_error().is_some() && !is_lasting
        };
        match error.downcast_ref() {
            _ if error.chain().filter_map(|cause| cause.downcast_ref()).any(is_refusal) => {
                Self::Disk
            }
            Some(fjall::Error::Poisoned | fjall::Error::Locked) => Self::Background,
            _ => Self::Damage,
        }
    }
}

/// Whether the disk itself failed, as it does for good at a bad sector.
pub fn is_medium_error(error: &anyhow::Error) -> bool {
    let mut causes = error.chain().filter_map(|cause| cause.downcast_ref::<io::Error>());
    causes.any(|cause| Errno::from_io_error(cause) == Some(Errno::IO))
}

pub struct Index {
    database: Database,
    lines: Keyspace,
    rosters: Rosters,
}

impl Index {
    /// Fails for the damage that the database itself would not notice, too.
    pub fn open(folder: &Path) -> Result<Self> {
        check_lists_of_tables(folder)?;
        // The database would leave the folder's mode to the umask.
        tollway_host::durable::create_folder(folder)?;
        let database = Database::builder(folder)
            .cache_size(STATEMENT_BUFFER_BYTES / 2)
            .worker_threads(3)
            .open()?;
        let options = |buffer_bytes| {
            // Every read is of a range, which filters cannot help.
            KeyspaceCreateOptions::default()
                .filter_policy(FilterPolicy::disabled())
                // Neighbouring lines repeat much. A tree keeps the options that it was made with.
                .data_block_compression_policy(CompressionPolicy::all(CompressionType::Lz4))
                .data_block_size_policy(BlockSizePolicy::all(16 << 10))
                .data_block_restart_interval_policy(RestartIntervalPolicy::all(32))
                .max_memtable_size(buffer_bytes)
        };
        // The database's journal has no checksum over the number of a write.
        ensure!(database.seqno() < WRITES_MAX, "the number of a write is damaged");
        let lines = database.keyspace(KEYSPACE, || options(STATEMENT_BUFFER_BYTES))?;
        let rosters =
            database.keyspace(rosters::KEYSPACE, || options(STATEMENT_BUFFER_BYTES / 4))?;
        let index = Self { database, lines, rosters: Rosters(rosters) };
        for run in index.covered()?.runs() {
            let mut marks = index.lines.range(mark(*run.start())..=mark(*run.end()));
            let count = marks.try_fold(0, |count, mark| mark.key().map(|_| count + 1))?;
            ensure!(count == run.end().next().above(*run.start()), "a block's lines are lost");
        }
        Ok(index)
    }

    pub fn covered(&self) -> Result<Covered> {
        Covered::decode(self.lines.get(COVERED_KEY)?.as_deref().unwrap_or_default())
    }

    /// A block that every covered one is, or is an ancestor of. It says whose chain the lines are.
    pub fn newest_block(&self) -> Result<Option<(Height, Hash)>> {
        Ok(self.lines.get(NEWEST_KEY)?.map(|bytes| decode(&bytes)).transpose()?)
    }

    /// Call it before the block's lines are written.
    pub fn note_block(&self, height: Height, hash: Hash) -> Result<()> {
        if self.newest_block()?.is_none_or(|(newest, _)| height > newest) {
            self.lines.insert(NEWEST_KEY, encode(&(height, hash)))?;
        }
        Ok(())
    }

    /// Fails if blocks were entered without the lines of one of these accounts, or without their ids.
    pub fn keep_only(&self, accounts: Option<&BTreeSet<AccountId>>) -> Result<()> {
        let saved = self.lines.get(ACCOUNTS_KEY)?;
        let has_all = match saved.map(|bytes| decode::<Option<BTreeSet<_>>>(&bytes)).transpose()? {
            Some(Some(entered)) => accounts.is_some_and(|wanted| wanted.is_subset(&entered)),
            Some(None) => true,
            None => self.covered()?.top() == Height::GENESIS,
        };
        ensure!(has_all, "they are of fewer accounts, or an earlier release wrote them");
        Ok(self.lines.insert(ACCOUNTS_KEY, encode(&accounts))?)
    }

    /// Call it before the block's lines are written.
    pub fn note_ids(&self, ids: Vec<(AccountId, TransferId, Position)>) -> Result<()> {
        let id_key = |(from, id, position)| [&id_prefix(id)[..], &key(from, position)].concat();
        let mut keys = Vec::from_iter(ids.into_iter().map(id_key));
        keys.sort_unstable();
        let mut batch = self.database.batch();
        keys.into_iter().for_each(|key| batch.insert(&self.lines, key, []));
        Ok(batch.commit()?)
    }

    /// Takes one step of the pass that gives every line its id, and returns whether that is done.
    ///
    /// Release 0.1.0 entered blocks without ids, even in an index that had them. To write that afresh would
    /// lose the lines whose blocks are gone. `whole` collects the blocks that were found to have theirs.
    pub fn mend_ids(&self, whole: &mut RangeSet<u64>) -> Result<bool> {
        let after = match self.lines.get(MENDED_KEY)? {
            Some(reached) if reached.is_empty() => return Ok(true),
            Some(reached) => Bound::Excluded(reached.to_vec()),
            None => Bound::Unbounded,
        };
        let rows = self.lines.range((after, Bound::Excluded(SUMS.0.to_be_bytes().to_vec())));
        let (mut missing, mut reached) = (Vec::new(), Vec::new());
        for (count, row) in (1..=STATEMENT_SWEEP_LINES).zip(rows) {
            let (key, value) = row.into_inner()?;
            let Height(height) = position(&key).context("a key is of the wrong length")?.height;
            if !whole.contains(&height)
                && let (_, Movement::Debit { id, .. }) = decode_line(&key, &value)?
            {
                let id_key = [&id_prefix(id)[..], &key].concat();
                match self.lines.get(&id_key)? {
                    Some(value) if *value == MENDED_ID => {}
                    Some(_) => whole.insert(height..height + 1),
                    None => missing.push(id_key),
                }
            }
            if count == STATEMENT_SWEEP_LINES {
                reached = key.to_vec();
            }
        }
        let (mut batch, is_done) = (self.database.batch(), reached.is_empty());
        missing.into_iter().for_each(|key| batch.insert(&self.lines, key, MENDED_ID));
        batch.insert(&self.lines, MENDED_KEY, reached);
        batch.commit()?;
        Ok(is_done)
    }

    /// The last transfer with this sender and id.
    pub fn find(&self, from: AccountId, id: TransferId) -> Result<Option<Position>> {
        let prefix = [&id_prefix(id)[..], &from.0.to_be_bytes()].concat();
        let last = self.lines.prefix(prefix).next_back().map(|row| row.key()).transpose()?;
        Ok(last.and_then(|key| position(&key)))
    }

    /// `None` if the block is not covered.
    pub fn has_line(&self, account: AccountId, position: Position) -> Result<Option<bool>> {
        if !self.covered()?.contains(position.height) {
            return Ok(None);
        }
        let has_line = account < SUMS && self.lines.contains_key(key(account, position))?;
        // A sweep may have begun meanwhile.
        if !self.covered()?.contains(position.height) {
            return Ok(None);
        }
        ensure!(has_line || self.rosters.count(account, position..=position)? == 0, LINE_LOST);
        Ok(Some(has_line))
    }

    /// Nothing is synced. What a power cut takes is written again from the blocks.
    pub fn write(
        &self,
        height: Height,
        lines: Vec<(AccountId, StatementLine)>,
        covered: &Covered,
    ) -> Result<()> {
        let keyed = lines.into_iter().map(|(account, line)| (key(account, line.position), line));
        let mut keyed: Vec<_> = keyed.collect();
        // The tree's buffer is a skip list, into which sorted keys go with fewer cache misses.
        keyed.sort_unstable_by_key(|(key, _)| *key);
        let mut batch = self.database.batch();
        self.rosters.write(&mut batch, &Vec::from_iter(keyed.iter().map(|(key, _)| *key)));
        for (key, line) in keyed {
            batch.insert(&self.lines, key, encode_line(&key, &line));
        }
        batch.insert(&self.lines, mark(height), []);
        batch.insert(&self.lines, COVERED_KEY, covered.encode());
        Ok(batch.commit()?)
    }

    /// Takes the blocks below the height out of the statements. Their lines are left to the sweep.
    pub fn forget(&self, below: Height) -> Result<Sweep> {
        let mut covered = self.covered()?;
        covered.remove_below(below);
        self.lines.insert(COVERED_KEY, covered.encode())?;
        Ok(Sweep { below, reached: Bound::Unbounded })
    }

    /// Takes one step, and returns what is left to do. The marks sort last, and so go before any line.
    pub fn sweep(&self, Sweep { below, reached }: Sweep) -> Result<Option<Sweep>> {
        let (mut batch, mut last) = (self.database.batch(), None);
        for row in self.lines.range((Bound::Unbounded, reached)).rev().take(STATEMENT_SWEEP_LINES) {
            let key = row.key()?;
            if position(&key).is_some_and(|position| position.height < below) {
                batch.remove(&self.lines, key.clone());
                if let Ok(line) = (*key).try_into() {
                    self.rosters.remove(&mut batch, line);
                }
            }
            last = Some(key);
        }
        batch.commit()?;
        Ok(last.map(|key| Sweep { below, reached: Bound::Excluded(key.to_vec()) }))
    }

    /// Whether a sweep of the blocks below `below` can be written in `room` bytes. It frees none until much later.
    pub fn sweep_fits(&self, below: Height, room: u64) -> Result<bool> {
        let mut needed = 0;
        for row in self.lines.iter() {
            if position(&row.key()?).is_some_and(|position| position.height < below) {
                needed += DELETION_BYTES;
            }
            if needed > room {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The change by the account's first `limit` lines in the blocks, and how many those were.
    pub fn add_lines(
        &self,
        account: AccountId,
        blocks: &Range<u64>,
        limit: usize,
    ) -> Result<(i128, usize)> {
        if account >= SUMS {
            return Ok((0, 0));
        }
        let first = Position { height: Height(blocks.start), index: 0 };
        let last = Position { height: Height(blocks.end - 1), index: u32::MAX };
        let (mut change, mut count) = (0, 0);
        for row in self.lines.range(key(account, first)..=key(account, last)).take(limit) {
            let (key, value) = row.into_inner()?;
            (change, count) = (change + decode_line(&key, &value)?.1.change(), count + 1);
        }
        let is_whole = count == limit || self.rosters.count(account, first..=last)? <= count;
        // A sweep may have begun meanwhile.
        ensure!(is_whole || !self.covered()?.contains(first.height), LINE_LOST);
        Ok((change, count))
    }

    /// A damaged one counts as missing.
    pub fn saved_sum(&self, account: AccountId, span: &Range<u64>) -> Result<Option<i128>> {
        let key = sum_key(account, span);
        let Some(value) = self.lines.get(&key)? else { return Ok(None) };
        let sound = value.split_last_chunk().filter(|(body, sum)| **sum == checksum(&key, body));
        Ok(sound.and_then(|(body, _)| decode(body).ok()))
    }

    /// It saves nothing if a sweep has begun on the span, since lines may have been missed.
    pub fn save_sum(&self, account: AccountId, span: &Range<u64>, change: i128) -> Result<()> {
        if self.covered()?.contains(Height(span.start)) {
            let (key, mut value) = (sum_key(account, span), encode(&change));
            value.extend(checksum(&key, &value));
            self.lines.insert(key, value)?;
        }
        Ok(())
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
        let (mut lines, mut examined, mut next) = (Vec::new(), 0, None);
        if oldest <= newest && account < SUMS {
            let mut rows = self.lines.range(key(account, oldest)..=key(account, newest));
            let next_row = || if query.newest_first { rows.next_back() } else { rows.next() };
            for row in std::iter::from_fn(next_row) {
                let (key, value) = row.into_inner()?;
                let (time_ms, movement) = decode_line(&key, &value)?;
                let position = position(&key).context("a key is of the wrong length")?;
                examined += 1;
                if lines.len() == limit as usize || examined > STATEMENT_SCAN_LINES {
                    next = Some(position);
                    break;
                }
                if query.reference.is_none_or(|wanted| wanted == movement.reference()) {
                    lines.push(StatementLine { position, time_ms, movement });
                }
            }
        }
        // A sweep may have begun meanwhile.
        if !self.covered()?.contains(*route.covered.start()) {
            return Ok(Err(Hole::Unknown));
        }
        let read = match next {
            Some(next) if query.newest_first => next..=newest,
            Some(next) => oldest..=next,
            None => oldest..=newest,
        };
        ensure!(read.is_empty() || self.rosters.count(account, read)? <= examined, LINE_LOST);
        if let (None, Some(hole)) = (next, route.then) {
            return Ok(Err(hole));
        }
        // Other pages may be read later, or from a follower that keeps other blocks. So this one
        // claims only the blocks from its own start to where the next page starts.
        let end = next.map(|next| next.height).or(query.until_height);
        let (low, high) =
            if query.newest_first { (end, query.height) } else { (query.height, end) };
        let (first, last) = route.covered.into_inner();
        let first_height = low.map_or(first, |low| low.max(first));
        let last_height = high.map_or(last, |high| high.min(last));
        // The caller names the network.
        let network = Hash([0; 32]);
        Ok(Ok(Statement { network, account, first_height, last_height, lines, next }))
    }
}

/// The database writes a checksum for each tree's list of tables, and never compares it.
fn check_lists_of_tables(folder: &Path) -> Result<()> {
    let trees = match fs::read_dir(folder.join("keyspaces")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        trees => trees?,
    };
    for tree in trees {
        let tree = tree?.path();
        let (version, checksum, _): (u64, u128, u8) = decode(&fs::read(tree.join("current"))?)?;
        let list = fs::read(tree.join(format!("v{version}")))?;
        ensure!(xxhash_rust::xxh3::xxh3_128(&list) == checksum, "a list of tables is damaged");
    }
    Ok(())
}

/// A line has a checksum of its own, since the database has none for what it holds in memory.
fn encode_line(key: &[u8], line: &StatementLine) -> Vec<u8> {
    let mut value = encode(&(line.time_ms, &line.movement));
    value.extend(checksum(key, &value));
    value
}

/// Lines from before data format 5 have no checksum.
fn decode_line(key: &[u8], value: &[u8]) -> Result<(Timestamp, Movement)> {
    let mut rest = value;
    let line = BorshDeserialize::deserialize(&mut rest)?;
    let body = &value[..value.len() - rest.len()];
    ensure!(rest.is_empty() || rest == checksum(key, body), "a line is damaged");
    Ok(line)
}

pub(super) fn checksum(key: &[u8], body: &[u8]) -> [u8; 3] {
    let [first, second, third, ..] = xxh3_64_with_seed(body, xxh3_64(key)).to_le_bytes();
    [first, second, third]
}

fn mark(height: Height) -> [u8; 16] {
    key(MARKS, Position { height, index: 0 })
}

pub(super) fn key(account: AccountId, Position { height, index }: Position) -> [u8; 16] {
    (u128::from(account.0) << 96 | u128::from(height.0) << 32 | u128::from(index)).to_be_bytes()
}

/// It ends as a line's key does, so that it is swept with the span's first block.
fn sum_key(account: AccountId, span: &Range<u64>) -> Vec<u8> {
    let place = Position { height: Height(span.start), index: (span.end - span.start).ilog2() };
    [&SUMS.0.to_be_bytes()[..], &key(account, place)].concat()
}

/// What follows is the sender's key for the position.
fn id_prefix(id: TransferId) -> Vec<u8> {
    [&IDS.0.to_be_bytes()[..], &id.0].concat()
}

pub(super) fn position(key: &[u8]) -> Option<Position> {
    let key = u128::from_be_bytes(*key.last_chunk()?);
    Some(Position { height: Height((key >> 32) as u64), index: key as u32 })
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use tollway_protocol::{ActionKind, Amount, Reference};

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
            statements.write(height, lines.collect(), &Covered::of(&[(1, height.0)])).unwrap();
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
    fn a_search_by_reference_finds_every_such_line_though_it_takes_several_pages() {
        let folder = tempfile::tempdir().unwrap();
        let (statements, scanned) =
            (Index::open(folder.path()).unwrap(), STATEMENT_SCAN_LINES as u32);
        let (sought, wanted) = (Reference::new("A1").unwrap(), [3, scanned, scanned + 5]);
        let line = |index| {
            let movement = Movement::Terms {
                action: ActionKind::Pay,
                from: AccountId(1),
                id: TransferId([0; 16]),
                reference: if wanted.contains(&index) {
                    sought
                } else {
                    Reference::new("A10").unwrap()
                },
                counterparty: Some(AccountId(1)),
                paid: Amount(0),
                received: Amount(5),
                fee: Amount(0),
            };
            let position = Position { height: Height(1), index };
            (AccountId(2), StatementLine { position, time_ms: Timestamp(7), movement })
        };
        let lines = (0..scanned + 9).map(line).collect();
        statements.write(Height(1), lines, &Covered::of(&[(1, 1)])).unwrap();
        for (newest_first, expected) in [
            (false, [vec![3], vec![scanned, scanned + 5]]),
            (true, [vec![scanned + 5, scanned], vec![3]]),
        ] {
            let mut query =
                StatementQuery { newest_first, reference: Some(sought), ..Default::default() };
            let mut pages = Vec::new();
            loop {
                let page = statements.read(AccountId(2), query, ALL).unwrap().unwrap();
                pages.push(Vec::from_iter(page.lines.iter().map(|line| line.position.index)));
                let Some(next) = page.next else { break };
                (query.height, query.index) = (Some(next.height), Some(next.index));
            }
            assert_eq!(pages, expected);
        }
    }

    #[test]
    fn a_statement_holds_only_the_blocks_that_it_says_it_covers() {
        let folder = tempfile::tempdir().unwrap();
        let statements = filled(folder.path());
        statements.write(Height(2), Vec::new(), &Covered::of(&[(2, 2)])).unwrap();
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
    fn a_statement_claims_no_block_beyond_the_one_that_it_was_to_end_with() {
        let folder = tempfile::tempdir().unwrap();
        let statements = filled(folder.path());
        for (newest_first, until, claimed) in
            [(false, 2, (1, 2)), (false, 9, (1, 3)), (true, 2, (2, 3)), (true, 0, (1, 3))]
        {
            let until_height = Some(Height(until));
            let query = StatementQuery { newest_first, until_height, ..Default::default() };
            let page = statements.read(AccountId(2), query, ALL).unwrap().unwrap();
            assert_eq!((page.first_height.0, page.last_height.0), claimed, "{query:?}");
            assert_eq!(page.lines.len() as u64, 2 * (claimed.1 + 1 - claimed.0), "{query:?}");
        }
    }

    #[test]
    fn pages_from_indexes_of_different_blocks_claim_only_blocks_whose_lines_they_have() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let indexes = folders.each_ref().map(|folder| filled(folder.path()));
        // The order; the blocks covered at the first page, and at the rest; what the pages claim.
        let cases = [
            (true, [(1, 2), (1, 3)], vec![(2, 2), (1, 2), (1, 1), (1, 1)]),
            (true, [(1, 3), (2, 3)], vec![(3, 3), (2, 3), (2, 2), (2, 2)]),
            (false, [(2, 3), (1, 3)], vec![(2, 2), (2, 3), (3, 3), (3, 3)]),
            (false, [(1, 3), (1, 2)], vec![(1, 1), (1, 2), (2, 2), (2, 2)]),
        ];
        for (newest_first, runs, expected) in cases {
            for (index, run) in indexes.iter().zip(runs) {
                index.write(Height(2), Vec::new(), &Covered::of(&[run])).unwrap();
            }
            let mut query = StatementQuery { newest_first, limit: Some(1), ..Default::default() };
            let (mut claims, mut heights) = (Vec::new(), Vec::new());
            loop {
                let asked = claims.len().min(1);
                let extent = Extent { floor: Height(runs[asked].0), ..ALL };
                let page = indexes[asked].read(AccountId(2), query, extent).unwrap().unwrap();
                claims.push((page.first_height.0, page.last_height.0));
                heights.extend(page.lines.iter().map(|line| line.position.height.0));
                let Some(next) = page.next else { break };
                (query.height, query.index) = (Some(next.height), Some(next.index));
            }
            for claimed in claims.iter().flat_map(|&(first, last)| first..=last) {
                let lines = heights.iter().filter(|&&height| height == claimed).count();
                assert_eq!(lines, 2, "block {claimed} of {claims:?}, from {runs:?}");
            }
            assert_eq!(claims, expected, "from {runs:?}");
        }
    }

    #[test]
    fn a_page_is_given_only_if_it_ends_before_the_hole() {
        let folder = tempfile::tempdir().unwrap();
        let statements = filled(folder.path());
        statements.write(Height(3), Vec::new(), &Covered::of(&[(1, 1), (3, 3)])).unwrap();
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

    #[test]
    fn a_sweep_needs_room_for_the_lines_that_it_deletes_and_no_others() {
        let folder = tempfile::tempdir().unwrap();
        let statements = filled(folder.path());
        let fits =
            |below, keys| statements.sweep_fits(Height(below), keys * DELETION_BYTES).unwrap();
        assert_eq!(
            [fits(1, 0), fits(2, 7), fits(3, 14)],
            [true; 3],
            "six lines and a mark a block"
        );
        assert_eq!([fits(2, 6), fits(3, 13)], [false; 2]);
    }

    #[test]
    fn the_lines_of_expired_blocks_are_deleted_and_no_others() {
        let folder = tempfile::tempdir().unwrap();
        let statements = filled(folder.path());
        let mut sweep = Some(statements.forget(Height(3)).unwrap());
        while let Some(rest) = sweep {
            sweep = statements.sweep(rest).unwrap();
        }
        drop(statements);
        let statements = Index::open(folder.path()).unwrap();
        let keys = statements.lines.iter().map(|row| row.key().unwrap());
        let heights: Vec<_> = keys.filter_map(|key| Some(position(&key)?.height.0)).collect();
        assert_eq!(heights, [3; 7], "six lines and a mark");
        assert_eq!(statements.rosters.0.iter().count(), 3);
        let extent = Extent { floor: Height(3), ..ALL };
        let first = StatementQuery { height: Some(Height(1)), ..Default::default() };
        let read = |query| statements.read(AccountId(2), query, extent).unwrap();
        assert_eq!(read(first).err(), Some(Hole::Pruned(Height(1)..=Height(2))));
        assert_eq!(read(StatementQuery::default()).unwrap().lines.len(), 2);
    }

    #[test]
    fn the_last_use_of_an_id_is_found_until_it_is_swept_and_is_no_line_of_any_account() {
        let folder = tempfile::tempdir().unwrap();
        let (statements, id) = (filled(folder.path()), TransferId([0; 16]));
        let at = |height| Position { height: Height(height), index: 1 };
        let uses = [(1, 3), (1, 1), (2, 2)].map(|(from, height)| (AccountId(from), id, at(height)));
        statements.note_ids(uses.into()).unwrap();
        let found = || [1, 2, 3].map(|from| statements.find(AccountId(from), id).unwrap());
        assert_eq!(found(), [Some(at(3)), Some(at(2)), None]);
        assert_eq!(
            statements.read(IDS, StatementQuery::default(), ALL).unwrap().unwrap().lines,
            []
        );
        let mut sweep = Some(statements.forget(Height(3)).unwrap());
        while let Some(rest) = sweep {
            sweep = statements.sweep(rest).unwrap();
        }
        assert_eq!(found(), [Some(at(3)), None, None]);
    }

    #[test]
    fn lines_that_were_entered_without_ids_get_them_though_the_pass_is_interrupted() {
        let folder = tempfile::tempdir().unwrap();
        let (statements, id) = (Index::open(folder.path()).unwrap(), TransferId([7; 16]));
        let senders = (0..STATEMENT_SWEEP_LINES as u32 + 9).map(AccountId);
        let at = |from: AccountId| Position { height: Height(1), index: from.0 };
        let movement = Movement::Debit { id, to: AccountId(0), amount: Amount(5), fee: Amount(1) };
        let line =
            |from| (from, StatementLine { position: at(from), time_ms: Timestamp(7), movement });
        let lines = senders.clone().map(line).collect();
        statements.write(Height(1), lines, &Covered::of(&[(1, 1)])).unwrap();
        let steps = [(); 3].map(|()| statements.mend_ids(&mut RangeSet::new()).unwrap());
        assert_eq!(steps, [false, true, true]);
        for from in senders {
            assert_eq!(statements.find(from, id).unwrap(), Some(at(from)));
        }
    }

    #[test]
    fn a_line_that_has_changed_inside_the_database_is_damage() {
        let folder = tempfile::tempdir().unwrap();
        let statements = filled(folder.path());
        let key = key(AccountId(2), Position { height: Height(1), index: 0 });
        let sound = statements.lines.get(key).unwrap().unwrap().to_vec();
        for bit in 0..8 * sound.len() {
            let mut flipped = sound.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            statements.lines.insert(key, flipped).unwrap();
            let error = statements.read(AccountId(2), StatementQuery::default(), ALL).unwrap_err();
            assert_eq!(Failure::of(&error), Failure::Damage, "bit {bit}");
        }
    }

    #[test]
    fn a_line_whose_key_has_changed_inside_the_database_is_missed() {
        let folder = tempfile::tempdir().unwrap();
        let (statements, account) = (filled(folder.path()), AccountId(2));
        for (height, index) in [(1, 0), (2, 1), (3, 1)] {
            let position = Position { height: Height(height), index };
            let sound = key(account, position);
            let value = statements.lines.get(sound).unwrap().unwrap();
            // The line is now under an account that nobody asks about.
            statements.lines.remove(sound).unwrap();
            statements.lines.insert(key(AccountId(2 | 1 << 20), position), value.clone()).unwrap();
            for (newest_first, limit) in [(false, 1), (false, 9), (true, 1), (true, 9)] {
                let mut query =
                    StatementQuery { newest_first, limit: Some(limit), ..Default::default() };
                let error = loop {
                    let page = match statements.read(account, query, ALL) {
                        Ok(page) => page.unwrap(),
                        Err(error) => break error,
                    };
                    let next = page.next.expect("it ended without a line");
                    (query.height, query.index) = (Some(next.height), Some(next.index));
                };
                assert_eq!(Failure::of(&error), Failure::Damage);
            }
            assert!(statements.has_line(account, position).is_err());
            statements.lines.insert(sound, value).unwrap();
        }
        assert_eq!(all_pages(&statements, StatementQuery::default()).len(), 6);
    }

    #[test]
    fn an_index_is_kept_only_if_it_has_every_account_that_is_wanted() {
        let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
        assert!(filled(folders[0].path()).keep_only(None).is_err(), "it has no ids");
        let statements = Index::open(folders[1].path()).unwrap();
        for (accounts, is_kept) in [
            (None, true),
            (Some(vec![1, 2]), true),
            (Some(vec![2]), true),
            (Some(vec![1, 2]), false),
            (None, false),
        ] {
            let accounts = accounts.map(|it| BTreeSet::from_iter(it.into_iter().map(AccountId)));
            assert_eq!(statements.keep_only(accounts.as_ref()).is_ok(), is_kept, "{accounts:?}");
        }
    }

    #[test]
    fn a_disk_that_refuses_is_not_taken_for_damage() {
        let refusal = |error: Errno| io::Error::from(error);
        let in_tree = |error| fjall::Error::Storage(refusal(error).into());
        for (error, expected) in [
            (anyhow::Error::from(fjall::Error::Io(refusal(Errno::IO))), Failure::Disk),
            (in_tree(Errno::MFILE).into(), Failure::Disk),
            (refusal(Errno::NOSPC).into(), Failure::Disk),
            (fjall::Error::Poisoned.into(), Failure::Background),
            (in_tree(Errno::NOENT).into(), Failure::Damage),
            (io::Error::from(io::ErrorKind::UnexpectedEof).into(), Failure::Damage),
        ] {
            assert_eq!(Failure::of(&error), expected, "{error:?}");
        }
    }

    #[test]
    fn an_index_whose_making_was_cut_short_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        drop(Index::open(folder.path()).unwrap());
        std::fs::remove_file(folder.path().join("version")).unwrap();
        let error = Index::open(folder.path()).err().unwrap();
        assert_eq!(Failure::of(&error), Failure::Damage, "{error:?}");
    }

    /// Every file under `folder` with its bytes, less the zeros that a journal is padded with.
    fn files(folder: &Path) -> Vec<(PathBuf, Vec<u8>)> {
        let read = |path: PathBuf| {
            if path.is_dir() {
                return files(&path);
            }
            let mut bytes = fs::read(&path).unwrap();
            if path.extension().is_some_and(|extension| extension == "jnl") {
                bytes.truncate(bytes.iter().rposition(|&byte| byte != 0).unwrap() + 1);
            }
            vec![(path, bytes)]
        };
        fs::read_dir(folder).unwrap().flat_map(|entry| read(entry.unwrap().path())).collect()
    }

    /// An error is fine, since the index is then written afresh. A panic would stop the node.
    #[test]
    fn no_flipped_bit_shortens_a_statement_or_panics() {
        let enter = |statements: &Index, height| {
            let position = Position { height: Height(height), index: 0 };
            let movement = Movement::Fees { amount: Amount(2) };
            let line = StatementLine { position, time_ms: Timestamp(7), movement };
            statements.write(
                Height(height),
                vec![(AccountId(2), line)],
                &Covered::of(&[(1, height)]),
            )
        };
        let missing_lines = |folder: &Path| -> Result<usize> {
            let statements = Index::open(folder)?;
            (statements.covered()?.top().0 + 1..=4).try_for_each(|it| enter(&statements, it))?;
            let page = statements.read(AccountId(2), StatementQuery::default(), ALL)?.unwrap();
            Ok(page.last_height.0 as usize - page.lines.len())
        };
        // Block 1 is in a table, and the next two only in the journal.
        let sound = tempfile::tempdir().unwrap();
        let statements = Index::open(sound.path()).unwrap();
        enter(&statements, 1).unwrap();
        statements.lines.rotate_memtable_and_wait().unwrap();
        (2..=3).for_each(|height| enter(&statements, height).unwrap());
        drop(statements);

        let originals = files(sound.path());
        // Tables have checksums of their own, and the first tree only lists the others.
        let is_tried = |path: &Path| !path.iter().any(|part| part == "tables" || part == "0");
        for (victim, bytes) in originals.iter().filter(|(path, _)| is_tried(path)) {
            for (at, bit) in (0..bytes.len()).flat_map(|at| [(at, 0), (at, 7)]) {
                let copy = tempfile::tempdir().unwrap();
                for (path, mut bytes) in originals.clone() {
                    if path == *victim {
                        bytes[at] ^= 1 << bit;
                    }
                    let path = copy.path().join(path.strip_prefix(sound.path()).unwrap());
                    fs::create_dir_all(path.parent().unwrap()).unwrap();
                    fs::write(path, bytes).unwrap();
                }
                let missing = missing_lines(copy.path()).unwrap_or(0);
                assert_eq!(missing, 0, "bit {bit} of byte {at} of {}", victim.display());
            }
        }
    }
}
