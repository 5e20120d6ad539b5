//! Finds transfers in sealed segments, by each one's index.
//!
//! No header commits to an index, and a false one could leave a transfer out. So a search goes only by a
//! manifest that an honest validator computed, and any failed read leaves its transfers undecided.

use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
    vec::IntoIter,
};

use futures::{FutureExt, StreamExt, future::join, stream};
use tollway_core::history::{
    Code,
    format::{Manifest, Probe},
};
use tollway_protocol::{AccountId, Height, Position, Timestamp, Transfer, TransferId};
use tollway_store::Search;

use super::{Reader, reader::Offered};
use crate::limits;

/// An ordered transfer that the index pointed to.
struct Hit {
    transfer: Transfer,
    position: Position,
    block_time: Timestamp,
}

impl Reader {
    /// Asks the log, and then the shares about what the log cannot decide. A validator's log reaches a
    /// lifetime into its sealed segments, so one of the two has all the blocks that could hold a transfer.
    pub(super) async fn find_anywhere(self: &Arc<Self>, transfers: &[Transfer]) -> Vec<Search> {
        let mut found = self.store.find_all(transfers).await;
        let lifetime_ms = (self.spec.longest_lifetime().as_millis() as u64).max(1);
        let mut periods = BTreeMap::<u64, Vec<usize>>::new();
        for number in (0..found.len()).filter(|&number| found[number] == Search::Pruned) {
            periods.entry(transfers[number].expires_at.0 / lifetime_ms).or_default().push(number);
        }
        // One period in each turn, so that asking about many keeps nobody else waiting.
        for numbers in periods.into_values() {
            let (reader, group) =
                (self.clone(), Vec::from_iter(numbers.iter().map(|&it| transfers[it])));
            let search = self.turns.finish(&self.host, async move { reader.search(&group).await });
            for (number, answer) in
                numbers.into_iter().zip(search.await.flatten().unwrap_or_default())
            {
                found[number] = answer;
            }
        }
        found
    }

    /// As [`tollway_store::Store::find_all`] would with every block. The transfers should expire close
    /// together, since every segment between is looked into. `None` unless all of those could be read.
    async fn search(&self, group: &[Transfer]) -> Option<Vec<Search>> {
        let lifetime = self.spec.longest_lifetime();
        let expiries = || group.iter().map(|transfer| transfer.expires_at);
        let heights = self.heights_during(expiries().min()?.minus(lifetime)..=expiries().max()?);
        let (mut next, last) = heights.await?.into_inner();
        let mut searches = Vec::new();
        while next <= last {
            let mut codes = self.codes_at(next).into_iter();
            let mut manifest = self.next_trusted(next, &mut codes).await?;
            let segment = manifest.segment;
            next = segment.last.next();
            let search = async move {
                loop {
                    if let Some(hits) = self.search_segment(manifest, group).await {
                        return Some(hits);
                    }
                    let other = self.next_trusted(segment.last, &mut codes).await;
                    manifest = other.filter(|other| other.segment == segment)?;
                }
            };
            searches.push(search.boxed());
        }
        let mut searches = stream::iter(searches).buffered(limits::STORE_SEARCHED_BLOCKS_MAX);
        let mut seen = BTreeMap::<(AccountId, TransferId), Vec<Hit>>::new();
        while let Some(hits) = searches.next().await {
            for hit in hits? {
                seen.entry((hit.transfer.from, hit.transfer.id)).or_default().push(hit);
            }
        }
        let answer = |sought: &Transfer| {
            let times = sought.expires_at.minus(lifetime)..=sought.expires_at;
            let hits = seen.get(&(sought.from, sought.id)).into_iter().flatten();
            let mut hits = hits.filter(|hit| times.contains(&hit.block_time));
            let exact = hits.clone().find(|hit| hit.transfer.expires_at == sought.expires_at);
            exact.or(hits.next_back()).map_or(Search::Absent, |hit| Search::Found(hit.position))
        };
        Some(group.iter().map(answer).collect())
    }

    /// The manifest at this height in the next of the codes that has a trusted one.
    async fn next_trusted(
        &self,
        height: Height,
        codes: &mut IntoIter<Code>,
    ) -> Option<Arc<Manifest>> {
        for code in codes {
            // After a choice of chains, honest validators may still give the other one's.
            if let Offered::Trusted(manifest) = self.offered(height, code).await
                && self.lineage.header(manifest.segment.last).await?.hash() == manifest.segment.hash
            {
                return Some(manifest);
            }
        }
        None
    }

    /// The heights of all blocks with these times. `None` unless the headers reach beyond both ends.
    async fn heights_during(
        &self,
        times: RangeInclusive<Timestamp>,
    ) -> Option<RangeInclusive<Height>> {
        let known = self.lineage.linked().last()?.clone();
        let after = Timestamp(times.end().0.checked_add(1)?);
        let (first, end) =
            join(self.first_from(*times.start(), &known), self.first_from(after, &known)).await;
        let (first, end) = (first?, end?);
        let is_covered = (first.0 > known.start || known.start == 1) && end.0 < known.end;
        is_covered.then(|| first..=end.minus(1))
    }

    /// The first of these heights whose block is not older than `time`, or else their end.
    async fn first_from(&self, time: Timestamp, heights: &Range<u64>) -> Option<Height> {
        let (mut low, mut high) = (Height(heights.start), Height(heights.end));
        while high.above(low) > u64::from(limits::FETCH_HEADERS_MAX) {
            let middle = Height(low.0.midpoint(high.0));
            if self.lineage.headers(middle..=middle).await.pop()?.time < time {
                low = middle.next();
            } else {
                high = middle;
            }
        }
        let rest = self.lineage.headers(low..=high.minus(1)).await;
        let older = rest.partition_point(|header| header.time < time);
        (rest.len() as u64 == high.above(low)).then(|| low.plus(older as u64))
    }

    /// In the ledger's order.
    async fn search_segment(
        &self,
        manifest: Arc<Manifest>,
        group: &[Transfer],
    ) -> Option<Vec<Hit>> {
        let mut probes = BTreeMap::<usize, Vec<Probe>>::new();
        for transfer in group {
            let probe = Probe::new(manifest.segment.hash, manifest.bucket_ends.len(), transfer);
            probes.entry(probe.bucket).or_default().push(probe);
        }
        let ranges = probes.keys().map(|&bucket| manifest.bucket(bucket)).collect();
        let buckets = self.gather_each(&manifest, ranges).await?;
        let mut candidates = BTreeMap::<Height, Vec<u32>>::new();
        for (probes, bucket) in probes.values().zip(&buckets) {
            for serial in probes.iter().flat_map(|probe| probe.matches(bucket)) {
                let Position { height, index } = manifest.position_of(serial)?;
                candidates.entry(height).or_default().push(index);
            }
        }
        let read = |(height, indexes)| self.hits_in(manifest.clone(), height, indexes);
        let mut reads = stream::iter(candidates).map(read).buffered(limits::STORE_READS_MAX);
        let mut hits = Vec::new();
        while let Some(read) = reads.next().await {
            hits.extend(read?);
        }
        Some(hits)
    }

    async fn hits_in(
        &self,
        manifest: Arc<Manifest>,
        height: Height,
        mut indexes: Vec<u32>,
    ) -> Option<Vec<Hit>> {
        indexes.sort_unstable();
        indexes.dedup();
        let header = self.lineage.header(height).await?;
        let (entries, batches) = self.batches_in(manifest, &header, &indexes).await?;
        let hit = |&index: &u32| {
            let first_index = |number: u32| entries[number as usize].first_index;
            let (number, batch) = batches.iter().rfind(|it| first_index(it.0) <= index)?;
            let transfer = batch.transfers().get((index - first_index(*number)) as usize)?.transfer;
            Some(Hit { transfer, position: Position { height, index }, block_time: header.time })
        };
        indexes.iter().map(hit).collect()
    }
}
