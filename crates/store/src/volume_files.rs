//! The files of the index's closed volumes.
//!
//! They only spare reading the segments' catalogues. So one that is missing, damaged, old or cannot be
//! written costs time, and nothing else.

use std::{collections::BTreeSet, sync::Arc};

use tollway_host::disk::{self, Cache, Disk, DiskError};
use tollway_protocol::{Hash, Height, decode, encode};
use tracing::warn;

use super::{
    catalogues::Loaded,
    edit::{Change, Edit},
    index::{Details, Summaries, Summary},
    log::Log,
    name::SegmentName,
    open,
    segment::Segment,
};
use crate::limits::{STORE_JOBS_MAX, STORE_REREAD_REST};

pub const PARTITION: &str = "blocks-index";

/// A file of details is named after their hash. A file of summaries has a number, and the highest counts.
fn number_of(name: &[u8]) -> Option<u64> {
    Some(u64::from_be_bytes(name.try_into().ok()?))
}

async fn read(disk: &dyn Disk, name: &[u8]) -> Option<bytes::Bytes> {
    let (file, length) = disk.open(name).await.ok()?;
    file.read(0, length as usize, Cache::Keep).await.ok()
}

async fn write(disk: &dyn Disk, name: &[u8], bytes: Vec<u8>) -> Result<(), DiskError> {
    disk.remove(name).await?;
    disk.open(name).await?.0.write_durably(0, bytes.into()).await
}

impl Log {
    fn checksum(&self, body: &[u8]) -> Hash {
        let paging = self.sizes.paging;
        let layout = encode(&(self.spec.id(), paging.page_heights, paging.volume_pages));
        Hash::of(&[b"tollway/volumes", &layout, body])
    }

    /// The newest that are sound.
    pub(super) async fn read_summaries(&self) -> Summaries {
        let Some(disk) = &self.volume_files else { return Summaries::default() };
        let names = disk.names().await.unwrap_or_default();
        for name in names.iter().rev().filter(|name| number_of(name).is_some()) {
            if let Some(file) = read(&**disk, name).await
                && let Some((body, checksum)) = file.split_last_chunk()
                && self.checksum(body).0 == *checksum
                && let Ok(summaries) = decode(body)
            {
                return summaries;
            }
        }
        Summaries::default()
    }

    /// Opens the height's volume, if that is closed. Call it with `opening` locked.
    pub(super) async fn open_volume(&self, height: Height) {
        let first = *self.sizes.paging.volume_of(height).start();
        let summary = self.state.lock().index.volumes.summary(first).cloned();
        let (Some(summary), Some(disk)) = (summary, &self.volume_files) else { return };
        let file = read(&**disk, &summary.details.0).await.unwrap_or_default();
        match decode::<Details>(&file).ok().filter(|it| it.hash() == summary.details) {
            Some(details) => self.state.lock().index.open_volume(first, details),
            None => {
                warn!(%first, "a file in data/{PARTITION} is lost or damaged: making it again");
                let details = self.details_from_catalogues(first, &summary).await;
                let index = &mut self.state.lock().index;
                index.open_volume(first, details);
                index.volumes.forget_summary(first);
            }
        }
        self.volumes_due.notify_one();
    }

    /// Opens the closed volumes with segments from which these edits' blocks borrow batches.
    pub(super) async fn open_lenders(&self, edits: &[Edit]) {
        for edit in edits {
            let Change::Stored { segments, .. } = &edit.change else { continue };
            for &name in segments {
                let lender = {
                    let index = &self.state.lock().index;
                    if index.has_segment(name) {
                        None
                    } else {
                        index.volumes.closed_with(name.number)
                    }
                };
                if let Some(first) = lender {
                    let _turn = self.opening.lock().await;
                    self.open_volume(first).await;
                }
            }
        }
    }

    async fn details_from_catalogues(&self, first: Height, summary: &Summary) -> Details {
        let names = match open::list(self.files.disk(), self.spec.id()).await {
            Ok(names) => summary.names_among(&names),
            Err(error) => disk::stop(&self.host, "list the block log", error).await,
        };
        let pages = Vec::from_iter(self.sizes.paging.pages_of_volume(first));
        let mut details = Details { segments: Vec::new(), pages: vec![Vec::new(); pages.len()] };
        for (position, name) in (0..).zip(names) {
            let (length, edits) = self.length_and_edits(name).await;
            let last = *self.sizes.paging.volume_of(first).end();
            let needed_by = edits.iter().flatten().map(|edit| edit.height).fold(last, Height::max);
            details.segments.push((name, length, needed_by));
            for (page, positions) in pages.iter().zip(&mut details.pages) {
                // One that cannot be read now is tried again whenever a page is opened.
                if edits.as_ref().is_none_or(|all| all.iter().any(|it| page.contains(&it.height))) {
                    positions.push(position);
                }
            }
        }
        details
    }

    async fn length_and_edits(&self, name: SegmentName) -> (u32, Option<Vec<Edit>>) {
        // A segment that is in memory may be in use, and so cannot be opened afresh.
        let known = self.state.lock().index.length_of(name);
        if let Some(length) = known {
            return (length, self.edits_in(name, length).await);
        }
        match self.load_segment(name).await {
            Ok(
                Loaded::Sealed { length, edits } | Loaded::Salvaged(Segment { length, edits, .. }),
            ) => (length, Some(edits)),
            Ok(Loaded::Empty | Loaded::Foreign) | Err(_) => (0, None),
        }
    }

    /// Closes each volume that can be, for as long as the node runs.
    pub(super) async fn close_volumes(self: Arc<Self>) {
        let Some(disk) = &self.volume_files else { return };
        loop {
            match self.close_some(&**disk).await {
                Ok(true) => continue,
                Ok(false) => {}
                Err(error) => {
                    warn!(%error, "cannot write in data/{PARTITION}: starts will be slower")
                }
            }
            self.volumes_due.notified().await;
        }
    }

    /// True if there may be more.
    async fn close_some(&self, disk: &dyn Disk) -> Result<bool, DiskError> {
        let (open, mut written) = (self.state.lock().index.open_volumes(), 0);
        for first in open {
            let described = self.state.lock().index.describe_volume(first);
            let Some((summary, details)) = described else { continue };
            let is_saved = self.state.lock().index.volumes.has_details(first, summary.details);
            if !is_saved {
                write(disk, &summary.details.0, encode(&details)).await?;
                written += 1;
            }
            self.state.lock().index.close_volume(first, summary);
            if written == STORE_JOBS_MAX {
                break;
            }
            // Making a file takes a lock that votes need too.
            if !is_saved {
                self.host.sleep(STORE_REREAD_REST).await;
            }
        }
        let unsaved = self.state.lock().index.volumes.take_unsaved();
        if let Some(summaries) = unsaved {
            self.save(disk, summaries).await?;
        }
        Ok(written == STORE_JOBS_MAX)
    }

    /// The earlier summaries, and the details that only they name, go once these are durable.
    async fn save(&self, disk: &dyn Disk, summaries: Summaries) -> Result<(), DiskError> {
        let names = disk.names().await?;
        let last = names.iter().filter_map(|name| number_of(name)).max().unwrap_or(0);
        let mut bytes = encode(&summaries);
        bytes.extend(self.checksum(&bytes).0);
        let number = last.wrapping_add(1).to_be_bytes();
        write(disk, &number, bytes).await?;
        let wanted = BTreeSet::from_iter(summaries.volumes.iter().map(|(_, it)| &it.details.0[..]));
        for name in names.iter().filter(|name| !wanted.contains(&name[..]) && **name != number) {
            disk.remove(name).await?;
        }
        Ok(())
    }
}
