//! What the store's handles share with its tasks.

use std::sync::Arc;

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::{Notify, Semaphore};
use tollway_host::{
    Host, Watch,
    disk::{self, Disk, DiskError, File},
    disk_waits::DiskWaits,
};
use tollway_protocol::{ChainSpec, Height};
use tracing::warn;

use super::{files::Files, index::Paging, name::SegmentName, state::State};
use crate::limits::{
    STORE_NEWEST_HEIGHTS, STORE_OPEN_ATTEMPTS, STORE_OPEN_PAUSE, STORE_PAGE_HEIGHTS,
    STORE_RECENT_PAGES, STORE_SEGMENT_BYTES, STORE_STAGED_WRITE_BYTES, STORE_STAGING_CREDIT_BYTES,
    STORE_VOLUME_PAGES,
};

pub struct Log {
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    pub sizes: Sizes,
    pub files: Files,
    /// `None` for a command that only looks, which reads every segment.
    pub volume_files: Option<Box<dyn Disk>>,
    pub volumes_due: Notify,
    pub bytes: Gauge,
    pub damaged: Counter,
    pub state: Mutex<State>,
    /// Limits concurrent reads of batches, and so the memory that they take.
    pub reads: Semaphore,
    pub found_unreadable: Notify,
    pub found_damage: Notify,
    /// The writer's, which every block and commit has to wait for.
    pub waits: DiskWaits,
    /// The highest block whose own finalization is durable.
    pub proved: Watch<Height>,
    /// Held while a page of the index is opened, so that readers of old blocks open one at a time.
    pub opening: tokio::sync::Mutex<()>,
}

/// The limits that tests shrink, to reach every path with few bytes.
#[derive(Clone, Copy)]
pub struct Sizes {
    pub segment_bytes: u32,
    pub staged_write_bytes: usize,
    /// For all lanes together.
    pub staging_credit_bytes: usize,
    pub paging: Paging,
}

impl Sizes {
    pub const REAL: Self = Self {
        segment_bytes: STORE_SEGMENT_BYTES,
        staged_write_bytes: STORE_STAGED_WRITE_BYTES,
        staging_credit_bytes: STORE_STAGING_CREDIT_BYTES,
        paging: Paging {
            page_heights: STORE_PAGE_HEIGHTS,
            volume_pages: STORE_VOLUME_PAGES,
            newest_heights: STORE_NEWEST_HEIGHTS,
            recent_pages: STORE_RECENT_PAGES,
        },
    };
}

impl Log {
    pub(super) fn note_proved(&self, height: Height) {
        self.proved.update(|proved| *proved = height.max(*proved));
    }

    /// Running out of descriptors for a moment is no reason to give blocks up as damaged.
    pub(super) async fn file(&self, name: SegmentName) -> Option<Arc<dyn File>> {
        let is_kept = || self.state.lock().index.has_segment(name);
        for _ in 0..STORE_OPEN_ATTEMPTS {
            match self.files.get(name, is_kept).await {
                Ok(file) => return file,
                Err(error) if disk::is_bad_header(&error) => return None,
                Err(error) => warn!(%error, "cannot open a file of the block log"),
            }
            self.host.sleep(STORE_OPEN_PAUSE).await;
        }
        None
    }

    pub(super) fn note_damage(&self) {
        self.damaged.inc();
        self.found_unreadable.notify_one();
        self.found_damage.notify_one();
    }

    pub(super) fn note_unreadable(&self, name: SegmentName, error: &DiskError) {
        let file = self.files.path(name);
        warn!(file, %error, "a file of the block log is unreadable: leaving it alone");
        let unread = &mut self.state.lock().unread;
        if matches!(error, DiskError::ReadFailed) && !unread.contains(&name) {
            unread.push(name);
            self.found_unreadable.notify_one();
        }
    }
}
