//! The open files: at most a few, however many segments there are.

use std::{collections::VecDeque, sync::Arc};

use parking_lot::Mutex;

use super::segment::SegmentName;
use crate::{
    disk::{Disk, DiskError, File},
    limits::STORE_IDLE_FILES_MAX,
};

pub struct Files {
    disk: Box<dyn Disk>,
    /// The least recently used first.
    open: Mutex<VecDeque<(SegmentName, Arc<dyn File>)>>,
    /// Held to open, close or remove a file, since the runtime allows one handle to each.
    changing: tokio::sync::Mutex<()>,
}

impl Files {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self { disk, open: Mutex::default(), changing: tokio::sync::Mutex::default() }
    }

    /// Opens or creates a file that is not open yet, and tells its length.
    pub async fn open(&self, name: SegmentName) -> Result<(Arc<dyn File>, u64), DiskError> {
        let _changing = self.changing.lock().await;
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
        self.open.lock().retain(|(open, _)| *open != name);
        self.disk.remove(&name.to_bytes()).await
    }

    fn already_open(&self, name: SegmentName) -> Option<Arc<dyn File>> {
        let mut open = self.open.lock();
        let place = open.iter().rposition(|(open, _)| *open == name)?;
        let (_, file) = open.remove(place)?;
        open.push_back((name, file.clone()));
        Some(file)
    }

    async fn open_alone(&self, name: SegmentName) -> Result<(Arc<dyn File>, u64), DiskError> {
        let (file, length) = self.disk.open(&name.to_bytes()).await?;
        let mut open = self.open.lock();
        let mut excess = open.len().saturating_sub(STORE_IDLE_FILES_MAX);
        open.retain(|(_, file)| {
            let closes = excess > 0 && Arc::strong_count(file) == 1;
            excess -= usize::from(closes);
            !closes
        });
        open.push_back((name, file.clone()));
        Ok((file, length))
    }
}

#[cfg(test)]
impl Files {
    pub fn open_count(&self) -> usize {
        self.open.lock().len()
    }
}
