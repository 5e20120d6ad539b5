//! Finds transfers in the log. A transfer's expiry limits the blocks that can hold it, and each
//! block's table of fingerprints limits the batches.
//!
//! A search reads the tables of a whole lifetime of blocks, and reads little more for ten thousand
//! transfers than for fifty. Anyone may ask for one, and after an outage everyone does. So one task
//! makes them all, each time for whoever is waiting.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{
    mpsc::{Receiver, Sender, UnboundedReceiver, UnboundedSender, channel, unbounded_channel},
    oneshot,
};
use tollway_host::{
    Host, Priority,
    disk::Cache,
    turns::{Turn, Turns},
};
use tollway_protocol::{
    Batch, Block, Entry, Hash, Height, Position, SignedTransfer, Timestamp, Transfer,
};

use super::{
    fingerprints::{self, Key, Table},
    index::{Committed, Window},
    log::Log,
    record::Kind,
    writer::Job,
};
use crate::limits::{
    STORE_QUERIES_MAX, STORE_SEARCH_REST_FACTOR, STORE_SEARCH_REST_MAX, STORE_SEARCH_REST_MIN,
    STORE_SEARCHED_BLOCKS_MAX, STORE_SEARCHED_TRANSFERS, STORE_UNFINGERPRINTED_MAX,
};

/// What the kept history says of a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search {
    /// A transfer with the same sender and id is there. Its other fields may differ. If none has
    /// the same expiry, it is the last.
    Found(Position),
    /// It is in no block that could hold it, up to the highest one committed to the store.
    Absent,
    /// Some block that could hold it could not be searched. That says nothing of whether it ever can be.
    Pruned,
}

/// The queries that wait. Callers take turns, and a search also answers others of its period.
#[derive(Clone)]
struct Queries {
    waiting: Arc<Mutex<Waiting>>,
    turns: Turns,
    due: UnboundedSender<(Place, Turn)>,
}

#[derive(Default)]
struct Waiting {
    queries: BTreeMap<Place, Query>,
    count: u64,
}

/// A query's period, which is as long as the longest lifetime, and its number.
type Place = (u64, u64);

/// Transfers that expire in the same period.
struct Query {
    transfers: Vec<Transfer>,
    answers: oneshot::Sender<Vec<Search>>,
}

impl Queries {
    fn new() -> (Self, UnboundedReceiver<(Place, Turn)>) {
        let (due, inbox) = unbounded_channel();
        (Self { waiting: Arc::default(), turns: Turns::new(STORE_QUERIES_MAX), due }, inbox)
    }

    async fn ask(&self, period: u64, transfers: Vec<Transfer>) -> Vec<Search> {
        let (answers, answered) = oneshot::channel();
        let place = {
            let mut waiting = self.waiting.lock();
            waiting.count += 1;
            let place = (period, waiting.count);
            waiting.queries.insert(place, Query { transfers, answers });
            place
        };
        scopeguard::defer! { self.waiting.lock().queries.remove(&place); }
        let due = self.due.clone();
        let _waiting = self.turns.when_due(move |turn| drop(due.send((place, turn))));
        // The node is stopping, and no answer is better than a wrong one.
        let Ok(answers) = answered.await else { return std::future::pending().await };
        answers
    }

    /// The query at `place` if it still waits, with as many others of its period as a search takes.
    fn take_with_others(&self, place @ (period, _): Place) -> Vec<Query> {
        let queries = &mut self.waiting.lock().queries;
        let (mut taken, mut transfers, mut next) = (Vec::new(), 0, Some(place));
        while transfers < STORE_SEARCHED_TRANSFERS
            && let Some(query) = next.and_then(|place| queries.remove(&place))
        {
            transfers += query.transfers.len();
            taken.push(query);
            next = queries.range((period, 0)..=(period, u64::MAX)).next().map(|(place, _)| *place);
        }
        taken
    }
}

/// Makes every search of one log.
#[derive(Clone)]
pub struct Finder {
    log: Arc<Log>,
    queries: Queries,
    unfingerprinted: Sender<Arc<Block>>,
}

impl Finder {
    pub fn start(log: Arc<Log>, jobs: Sender<Job>) -> Self {
        let host = log.host.clone();
        let (unfingerprinted, blocks) = channel(STORE_UNFINGERPRINTED_MAX);
        host.spawn("store_fingerprints", fingerprint(host.clone(), blocks, jobs));
        let (queries, inbox) = Queries::new();
        let finder = Self { log, queries, unfingerprinted };
        host.spawn("store_searches", finder.clone().answer_queries(inbox));
        finder
    }

    /// Has the block's table built. If there is no room, the first search that needs the table does so.
    pub fn add_table(&self, block: Arc<Block>) {
        let _ = self.unfingerprinted.try_send(block);
    }

    pub async fn find_all(&self, transfers: &[Transfer]) -> Vec<Search> {
        let mut periods = BTreeMap::<u64, (Vec<usize>, Vec<Transfer>)>::new();
        let lifetime_ms = (self.log.spec.longest_lifetime().as_millis() as u64).max(1);
        for (number, transfer) in transfers.iter().enumerate() {
            let (numbers, group) = periods.entry(transfer.expires_at.0 / lifetime_ms).or_default();
            numbers.push(number);
            group.push(*transfer);
        }
        let mut found = vec![Search::Pruned; transfers.len()];
        // One period at a time, so that asking about many keeps nobody else waiting.
        for (period, (numbers, transfers)) in periods {
            let answers = self.queries.ask(period, transfers).await;
            numbers.into_iter().zip(answers).for_each(|(number, answer)| found[number] = answer);
        }
        found
    }

    /// Rests between searches, which leaves the core to consensus and lets more queries be merged.
    async fn answer_queries(self, mut due: UnboundedReceiver<(Place, Turn)>) {
        let (host, mut rest) = (&self.log.host, Duration::ZERO);
        while let Some((place, _turn)) = due.recv().await {
            let started = host.clock();
            let queries = self.queries.take_with_others(place);
            let all: Vec<_> = queries.iter().flat_map(|it| &it.transfers).copied().collect();
            let mut found = self.find_group(&all).await.into_iter();
            for Query { transfers, answers } in queries {
                let _ = answers.send(found.by_ref().take(transfers.len()).collect());
            }
            rest += host.since(started) * STORE_SEARCH_REST_FACTOR;
            if rest >= STORE_SEARCH_REST_MIN {
                host.sleep(std::mem::take(&mut rest).min(STORE_SEARCH_REST_MAX)).await;
            }
        }
    }

    /// The times of the blocks that could hold the transfer.
    fn lifetime(&self, transfer: &Transfer) -> RangeInclusive<Timestamp> {
        transfer.expires_at.minus(self.log.spec.longest_lifetime())..=transfer.expires_at
    }

    /// The transfers should expire close together, since every block between is looked into.
    pub(super) async fn find_group(&self, group: &[Transfer]) -> Vec<Search> {
        let times = group.iter().map(|transfer| self.lifetime(transfer));
        let span = |a: RangeInclusive<Timestamp>, b: RangeInclusive<Timestamp>| {
            *a.start().min(b.start())..=*a.end().max(b.end())
        };
        let Some(times) = times.reduce(span) else { return Vec::new() };
        let heights = self.log.state.lock().index.around(&times);
        let _hold = self.log.hold(heights).await;
        let Window { blocks, mut holes } = self.log.state.lock().index.window(times);

        // In this order, the transfers that a block could hold are one slice.
        let mut by_expiry = group.to_vec();
        by_expiry.sort_unstable_by_key(|transfer| transfer.expires_at);
        let by_expiry = &by_expiry;
        let search = |(height, committed): (Height, Committed)| async move {
            let time = committed.time;
            let first = by_expiry.partition_point(|it| *self.lifetime(it).end() < time);
            let end = by_expiry.partition_point(|it| *self.lifetime(it).start() <= time);
            (height, time, self.search_block(committed, &by_expiry[first..end]).await)
        };
        let mut searched = stream::iter(blocks).map(search).buffered(STORE_SEARCHED_BLOCKS_MAX);
        let mut seen = BTreeMap::<_, Vec<_>>::new();
        while let Some((height, time, hits)) = searched.next().await {
            let Some(hits) = hits else {
                holes.push(time..=time);
                continue;
            };
            for Hit { transfer, index } in hits {
                let hit = (Position { height, index }, time, transfer.expires_at);
                seen.entry((transfer.from, transfer.id)).or_default().push(hit);
            }
        }

        let answer = |transfer: &Transfer| {
            let times = self.lifetime(transfer);
            let seen = seen.get(&(transfer.from, transfer.id)).into_iter().flatten();
            let mut seen = seen.filter(|(_, time, _)| times.contains(time));
            let overlaps = |hole: &RangeInclusive<Timestamp>| {
                hole.start() <= times.end() && times.start() <= hole.end()
            };
            // An id may be used again once it expires, so finding it with another expiry does not
            // rule out that the transfer itself is in a missing block.
            match seen.clone().find(|(.., expires_at)| *expires_at == transfer.expires_at) {
                Some(&(position, ..)) => Search::Found(position),
                None if holes.iter().any(overlaps) => Search::Pruned,
                None => seen.next_back().map_or(Search::Absent, |seen| Search::Found(seen.0)),
            }
        };
        group.iter().map(answer).collect()
    }

    /// The block's transfers that share a sender and id with one wanted. `None` if it is missing.
    async fn search_block(&self, block: Committed, wanted: &[Transfer]) -> Option<Vec<Hit>> {
        if block.transfers == 0 || wanted.is_empty() {
            return Some(Vec::new());
        }
        let hash = block.block;
        let table = self.log.state.lock().index.block(hash)?.table;
        let candidates = match table {
            Some(table) => self.candidates(table, wanted).await,
            None => None,
        };
        match candidates {
            Some(candidates) if candidates.entries.is_empty() => Some(Vec::new()),
            Some(candidates) => self.search_entries(hash, candidates).await,
            None => self.search_whole(hash, wanted.to_vec()).await,
        }
    }

    /// `None` if the table cannot tell.
    ///
    /// The loops run once for each transfer and block, up to millions of times a search. Hashing a
    /// transfer twice is much cheaper than keeping its probe and sorting the probes by page.
    async fn candidates(&self, table: Table, wanted: &[Transfer]) -> Option<Candidates> {
        let (key, page_count) = (Key::new(table.seed), table.page_count());
        let mut is_needed = vec![false; page_count];
        for transfer in wanted {
            *is_needed.get_mut(key.probe(transfer, page_count).page)? = true;
        }
        let needed = || (0..page_count).filter(|&number| is_needed[number]);
        let addresses: Vec<_> = needed().map(|number| table.page(number)).collect();
        let records = self.log.read(&addresses, Cache::Keep).await?;
        let mut pages = vec![Bytes::new(); page_count];
        for (number, record) in needed().zip(records) {
            pages[number] = record.body(Kind::Page)?;
        }

        let mut candidates = Candidates::default();
        for transfer in wanted {
            let probe = key.probe(transfer, page_count);
            let entries = probe.entries(&pages[probe.page])?;
            if !entries.is_empty() {
                candidates.transfers.push(*transfer);
                candidates.entries.extend(entries);
            }
        }
        Some(candidates)
    }

    async fn search_entries(&self, hash: Hash, candidates: Candidates) -> Option<Vec<Hit>> {
        let (entries, wanted) = (Vec::from_iter(candidates.entries), candidates.transfers);
        let (contents, batches) = self.log.batches(hash, Some(&entries)).await?;
        let search = move || {
            let batches = batches.into_iter().map(|bytes| Batch::decode(bytes).ok());
            let batches: Vec<_> = batches.collect::<Option<_>>()?;
            let entries = entries.iter().map(|&entry| &contents.compact.entries[entry as usize]);
            Some(hits(entries.zip(&batches), &wanted))
        };
        self.log.host.compute(Priority::Intake, search).await
    }

    /// For a block whose table is missing or damaged. It gets a new one.
    async fn search_whole(&self, hash: Hash, wanted: Vec<Transfer>) -> Option<Vec<Hit>> {
        let block = self.log.cached_or_read(hash).await?;
        self.add_table(block.clone());
        let search = move || hits(block.parts().map(|(e, batch)| (e, &**batch)), &wanted);
        Some(self.log.host.compute(Priority::Background, search).await)
    }
}

/// The transfers that a block's table does not rule out, and the entries that may hold them.
#[derive(Default)]
struct Candidates {
    transfers: Vec<Transfer>,
    entries: BTreeSet<u32>,
}

/// An ordered transfer, and its index in its block.
struct Hit {
    transfer: Transfer,
    index: u32,
}

fn hits<'a>(parts: impl Iterator<Item = (&'a Entry, &'a Batch)>, wanted: &[Transfer]) -> Vec<Hit> {
    let wanted: BTreeSet<_> = wanted.iter().map(|transfer| (transfer.from, transfer.id)).collect();
    let mut hits = Vec::new();
    for (entry, batch) in parts {
        for (slot, &SignedTransfer { transfer, .. }) in (0..).zip(batch.transfers()) {
            if wanted.contains(&(transfer.from, transfer.id))
                && let Some(index) = entry.index_of(slot)
            {
                hits.push(Hit { transfer, index });
            }
        }
    }
    hits
}

/// Builds a table for each block that it is sent, and has it written.
async fn fingerprint(host: Host, mut blocks: Receiver<Arc<Block>>, jobs: Sender<Job>) {
    while let Some(block) = blocks.recv().await {
        let seed = host.random() as u32;
        let build = move || {
            let pages = fingerprints::build(&block, seed);
            Job::Fingerprints { height: block.height(), block: block.hash(), seed, pages }
        };
        let _ = jobs.send(host.compute(Priority::Background, build).await).await;
    }
}
