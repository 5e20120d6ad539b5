//! The open files: at most a few, however many segments there are.

use std::sync::Arc;

use foldhash::fast::FixedState;
use parking_lot::Mutex;
use quick_cache::{Lifecycle, UnitWeighter, unsync::Cache};
use tollway_host::disk::{Disk, DiskError, File};
use tollway_protocol::Hash;

use super::name::SegmentName;
use crate::limits::STORE_IDLE_FILES_MAX;

pub const PARTITION: &str = "blocks";

pub struct Files {
    disk: Box<dyn Disk>,
    network: Hash,
    open: Mutex<Open>,
    /// Held to open, close or remove a file, since the runtime allows one handle to each.
    changing: tokio::sync::Mutex<()>,
}

/// The hasher is fixed, so that a simulation closes the same files each time.
type Open = Cache<SegmentName, Arc<dyn File>, UnitWeighter, FixedState, PinInUse>;

/// A file that is in use stays in the cache, since it could not be opened a second time.
struct PinInUse;

impl Lifecycle<SegmentName, Arc<dyn File>> for PinInUse {
    type RequestState = ();

    fn begin_request(&self) {}

    fn is_pinned(&self, _: &SegmentName, file: &Arc<dyn File>) -> bool {
        Arc::strong_count(file) > 1
    }
}

impl Files {
    pub fn new(disk: Box<dyn Disk>, network: Hash) -> Self {
        let size = STORE_IDLE_FILES_MAX;
        let open = Cache::with(size, size as u64, UnitWeighter, FixedState::default(), PinInUse);
        Self { disk, network, open: Mutex::new(open), changing: tokio::sync::Mutex::default() }
    }

    pub fn disk(&self) -> &dyn Disk {
        &*self.disk
    }

    /// The file's path in the data folder, for messages.
    pub fn path(&self, name: SegmentName) -> String {
        let digits = name.to_bytes(self.network).into_iter().map(|byte| format!("{byte:02x}"));
        format!("{PARTITION}/{}", String::from_iter(digits))
    }

    /// Opens or creates a file that is not in use, and tells its length.
    pub async fn open(&self, name: SegmentName) -> Result<(Arc<dyn File>, u64), DiskError> {
        let _changing = self.changing.lock().await;
        self.open.lock().remove(&name);
        self.open_alone(name).await
    }

    /// `None` if the segment is no longer kept, since opening its file would create it again.
    pub async fn get(
        &self,
        name: SegmentName,
        is_kept: impl FnOnce() -> bool,
    ) -> Result<Option<Arc<dyn File>>, DiskError> {
        if let Some(file) = self.already_open(name) {
            return Ok(Some(file));
        }
        let _changing = self.changing.lock().await;
        match self.already_open(name) {
            None if is_kept() => Ok(Some(self.open_alone(name).await?.0)),
            file => Ok(file),
        }
    }

    /// Whoever is reading the file can finish.
    pub async fn remove(&self, name: SegmentName) -> Result<(), DiskError> {
        let _changing = self.changing.lock().await;
        // Closed first, so that it is the removal that frees the space, on a thread that may block.
        self.open.lock().remove(&name);
        self.disk.remove(&name.to_bytes(self.network)).await
    }

    fn already_open(&self, name: SegmentName) -> Option<Arc<dyn File>> {
        self.open.lock().get(&name).cloned()
    }

    async fn open_alone(&self, name: SegmentName) -> Result<(Arc<dyn File>, u64), DiskError> {
        let (file, length) = self.disk.open(&name.to_bytes(self.network)).await?;
        self.open.lock().insert(name, file.clone());
        Ok((file, length))
    }
}

#[cfg(test)]
impl Files {
    pub fn open_count(&self) -> usize {
        self.open.lock().len()
    }
}
