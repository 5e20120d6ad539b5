//! Remembers across restarts which heights were found damaged.
//!
//! A start reads catalogues and not records, so it would take those blocks for whole: their gap would
//! go from the status, and no peer would be asked for them. Each such height has an empty file, which
//! says only that the height is to be read again.

use std::{collections::BTreeSet, convert::Infallible};

use tollway_protocol::Height;

use super::{Log, Store};
use crate::{
    disk::{self, Disk, DiskError},
    limits::STORE_REREAD_PAUSE,
};

pub const PARTITION: &str = "blocks-damaged";

fn name(height: Height) -> [u8; 8] {
    height.0.to_be_bytes()
}

impl Store {
    /// Reads the marked heights again, and keeps the marks up to date from then on.
    pub(super) async fn recall_damage(&self, marks: Box<dyn Disk>) {
        let names = marks.names().await.unwrap_or_default();
        let height_of = |name: Vec<u8>| Some(Height(u64::from_be_bytes(name.try_into().ok()?)));
        let marked: BTreeSet<_> = names.into_iter().filter_map(height_of).collect();
        for &height in &marked {
            self.block_at(height).await;
            self.header(height).await;
        }
        let log = self.log.clone();
        self.log.host.spawn("store_damage", async move {
            let Err(error) = log.keep_marks(&*marks, marked).await;
            disk::stop(&log.host, "note damage to the block log", error).await
        });
    }
}

impl Log {
    pub(super) fn note_damage(&self) {
        self.damaged.inc();
        self.found_unreadable.notify_one();
        self.found_damage.notify_one();
    }

    async fn keep_marks(
        &self,
        marks: &dyn Disk,
        mut marked: BTreeSet<Height>,
    ) -> Result<Infallible, DiskError> {
        loop {
            let mut wanted = BTreeSet::new();
            {
                let state = self.state.lock();
                let (commits, blocks) = state.index.lost();
                wanted.extend(commits.into_keys().chain(blocks.values().map(|it| it.height)));
                // What is in a file that cannot be opened has not been read again.
                if !state.unread.is_empty() {
                    wanted.extend(&marked);
                }
            }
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
