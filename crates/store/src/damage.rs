//! Remembers across restarts which heights were found damaged.
//!
//! A start reads catalogues and not records, so it would take those blocks for whole: their gap would
//! go from the status, and no peer would be asked for them. Each such height has an empty file, and
//! counts as lost after a start until it has been read again.

use std::{collections::BTreeSet, convert::Infallible, sync::Arc};

use tollway_host::disk::{self, Disk, DiskError};
use tollway_protocol::Height;

use super::{index::Committed, log::Log};
use crate::limits::STORE_REREAD_PAUSE;

pub const PARTITION: &str = "blocks-damaged";

pub fn name(height: Height) -> [u8; 8] {
    height.0.to_be_bytes()
}

impl Log {
    /// Takes the marked heights for lost, and keeps the marks up to date from then on. It reads only
    /// the last block, since each bad sector can take seconds.
    pub(super) async fn recall_damage(self: Arc<Self>, marks: Box<dyn Disk>) {
        let names = marks.names().await.unwrap_or_default();
        let height_of = |name: Vec<u8>| Some(Height(u64::from_be_bytes(name.try_into().ok()?)));
        let marked: BTreeSet<_> = names.into_iter().filter_map(height_of).collect();
        let had_unread = self.state.lock().any_unread().is_some();
        let sound_end = self.read_marked_end(&marked).await;
        let doubtful = marked.iter().copied().filter(|&height| Some(height) != sound_end);
        let mut absent = self.lose(doubtful.collect()).await;
        // Otherwise they may be in a file that becomes readable later.
        if !had_unread && self.state.lock().any_unread().is_none() {
            absent.clear();
        }
        self.host.clone().spawn("store_damage", async move {
            let Err(error) = self.keep_marks(&*marks, marked, absent).await;
            disk::stop(&self.host, "note damage to the block log", error).await
        });
    }

    /// The end of the history, once it is unmarked or has read well. A start decides by it whether
    /// the node may give up a chain, so a mark alone must not lower it.
    async fn read_marked_end(&self, marked: &BTreeSet<Height>) -> Option<Height> {
        let end = || self.state.lock().index.history().map(|kept| *kept.end());
        loop {
            let height = end()?;
            if marked.contains(&height) {
                let _hold = self.hold(height..=height).await;
                if let Some(commit) = self.commit(height).await {
                    self.block(commit.header.hash()).await;
                }
            }
            if end()? >= height {
                return Some(height);
            }
        }
    }

    /// Leaves these heights to be read again. Returns those that the index does not have.
    async fn lose(&self, heights: BTreeSet<Height>) -> BTreeSet<Height> {
        let mut absent = BTreeSet::new();
        for height in heights {
            let _hold = self.hold(height..=height).await;
            let index = &mut self.state.lock().index;
            let Some(Committed { block, record, .. }) = index.committed(height) else {
                absent.insert(height);
                continue;
            };
            if let Some(stored) = index.block(block) {
                index.lose_block(block, stored.contents);
            }
            if let Some(record) = record {
                index.lose_commit(height, record);
            }
            self.note_damage();
        }
        absent
    }

    async fn keep_marks(
        &self,
        marks: &dyn Disk,
        mut marked: BTreeSet<Height>,
        mut absent: BTreeSet<Height>,
    ) -> Result<Infallible, DiskError> {
        loop {
            absent = self.lose(absent).await;
            let (commits, blocks) = self.state.lock().index.lost();
            let mut wanted = absent.clone();
            wanted.extend(commits.into_keys().chain(blocks.values().map(|it| it.height)));
            for &height in wanted.difference(&marked) {
                marks.open(&name(height)).await?.0.sync().await?;
            }
            for &height in marked.difference(&wanted) {
                marks.remove(&name(height)).await?;
            }
            marked = wanted;
            let found = self.found_damage.notified();
            match marked.is_empty() {
                true => found.await,
                false => drop(self.host.timeout(STORE_REREAD_PAUSE, found).await),
            }
        }
    }
}
