//! Reading the ledger in order.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use tollway_protocol::{
    AccountId, Code, Position,
    api::{self, FEED_ENTRIES_MAX},
};

use crate::{Client, Error, Node, limits::PAGE_ENTRIES_MIN, timing::Timing};

/// How many entries to ask for, so that a page takes about a block interval. A read that meets a slow
/// node then goes on from its cursor at another, and has little to fetch twice.
pub(crate) struct PageSize(AtomicU32);

impl PageSize {
    pub fn new() -> Self {
        Self((4 * PAGE_ENTRIES_MIN).into())
    }

    fn within(&self, limit: Option<u32>) -> u32 {
        self.0.load(Relaxed).min(limit.unwrap_or(u32::MAX))
    }

    /// A page that is not full may have waited for its block, and says nothing of the link.
    fn note(&self, entries: usize, intervals: f64) {
        let size = self.0.load(Relaxed);
        if entries >= size as usize {
            let fitting = f64::from(size) / intervals.clamp(0.125, 2.0);
            self.0.store((fitting as u32).clamp(PAGE_ENTRIES_MIN, FEED_ENTRIES_MAX), Relaxed);
        }
    }
}

impl Client {
    /// The transfers from `cursor` on, over many blocks, checked as [`Node::entries`] says. With `account`
    /// they are only those that it sent or was paid by.
    ///
    /// Ask again with each page's `next`. At the end of the chain it waits for the next block, so that loop
    /// follows the chain. It fails with [`Code::Pruned`] if no node keeps the block. On a slow link pages
    /// are shorter than `limit`.
    pub async fn entries(
        &self,
        cursor: Position,
        account: Option<AccountId>,
        limit: Option<u32>,
        timeout: Duration,
    ) -> Result<api::Entries, Error> {
        let (began_at, limit) = (Instant::now(), Some(self.page_size.within(limit)));
        let query =
            api::EntriesQuery { height: cursor.height, index: cursor.index, account, limit };
        let read = |node: Node| async move { node.entries(query).await };
        let page = self.reader.page(timeout, Code::Pruned, read).await?;
        self.note_page(page.entries.len(), began_at);
        Ok(page)
    }

    /// As [`Self::entries`], but from one block, and checked as [`Node::feed`] says.
    pub async fn feed(
        &self,
        cursor: Position,
        limit: Option<u32>,
        timeout: Duration,
    ) -> Result<api::FeedPage, Error> {
        let (began_at, limit) = (Instant::now(), Some(self.page_size.within(limit)));
        let read = |node: Node| async move { node.feed(cursor, limit).await };
        let page = self.reader.page(timeout, Code::Pruned, read).await?;
        self.note_page(page.entries.len(), began_at);
        Ok(page)
    }

    fn note_page(&self, entries: usize, began_at: Instant) {
        let interval = Timing::new(self.spec().newest_epoch().rules()).interval;
        self.page_size.note(entries, began_at.elapsed().div_duration_f64(interval));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_come_to_take_an_interval_within_their_bounds() {
        let size = PageSize::new();
        for (entries_an_interval, expected) in
            [(1e6, 10_000), (700.0, 700), (1.0, PAGE_ENTRIES_MIN)]
        {
            for _ in 0..8 {
                let entries = size.within(None);
                size.note(entries as usize, f64::from(entries) / entries_an_interval);
                size.note(3, 100.0);
            }
            assert!(size.within(None).abs_diff(expected) <= 1);
        }
    }
}
