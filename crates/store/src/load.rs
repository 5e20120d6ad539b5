//! Rebuilds the index from the segments, and tries again whatever could not be read.
//!
//! A file that cannot be read may be the only copy of its blocks, and may be readable later. So it is
//! never changed or removed.

use std::sync::Arc;

use futures::future::join_all;
use rangemap::RangeInclusiveSet;
use tollway_host::disk::{self, Cache, DiskError};
use tollway_protocol::Height;
use tracing::{info, warn};

use super::{
    catalogues::Loaded,
    edit::{Edit, highest_finalized},
    index::Seam,
    log::Log,
    name::SegmentName,
    open::OpenError,
    segment::{self, Segment},
};
use crate::limits::{STORE_READS_MAX, STORE_REREAD_PAUSE, STORE_REREAD_REST};

/// What is left to do after loading.
#[derive(Default)]
pub struct Leftovers {
    empty: Vec<SegmentName>,
    unsealed: Vec<Segment>,
    seams: Vec<Seam>,
    /// Whether some file holds no record of this network.
    pub has_foreign: bool,
    /// The newest file that is not empty, and of which nothing could be used.
    pub unusable: Option<SegmentName>,
}

impl Log {
    /// Indexes the segments, and changes none. It reads only those that no summary covers.
    pub(super) async fn load(&self, mut names: Vec<SegmentName>) -> Result<Leftovers, DiskError> {
        let summaries = self.read_summaries().await;
        let finalized = self.state.lock().index.recall(summaries, &mut names);
        self.note_proved(finalized);
        let mut leftovers = Leftovers::default();
        for names in names.chunks(STORE_READS_MAX) {
            let outcomes = join_all(names.iter().map(|&name| self.load_segment(name))).await;
            for (&name, outcome) in names.iter().zip(outcomes) {
                match outcome {
                    Ok(Loaded::Empty) => leftovers.empty.push(name),
                    Ok(Loaded::Sealed { length, edits }) => {
                        leftovers.seams.extend(self.index_segment(name, length, &edits).await);
                    }
                    Ok(Loaded::Salvaged(segment)) => {
                        let seams = self.index_segment(name, segment.length, &segment.edits).await;
                        leftovers.seams.extend(seams);
                        leftovers.unsealed.push(segment);
                    }
                    Ok(Loaded::Foreign) => {
                        leftovers.has_foreign = true;
                        leftovers.unusable = Some(name);
                        let file = self.files.path(name);
                        warn!(
                            file,
                            "a file holds no record of this network: leaving it alone. Move it off this disk to free its room"
                        );
                    }
                    Err(error) if disk::is_bad_header(&error) => {
                        // Pruning removes only what is sealed.
                        self.state.lock().index.set_segment(name, 0, false);
                        self.note_unreadable(name, &error);
                        leftovers.unusable = Some(name);
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        self.state.lock().index.close_recent_pages();
        Ok(leftovers)
    }

    /// A later segment may repair any earlier block, so the pages that it touches are opened first.
    async fn index_segment(&self, name: SegmentName, length: u32, edits: &[Edit]) -> Vec<Seam> {
        let is_new = |edit: &&Edit| !self.state.lock().index.is_summarized(name, edit.height);
        let edits = &Vec::from_iter(edits.iter().filter(is_new).cloned());
        self.open_lenders(edits).await;
        let near = |edit: &Edit| edit.height.minus(1).0..=edit.height.next().0;
        let mut holds = Vec::new();
        for run in edits.iter().map(near).collect::<RangeInclusiveSet<u64>>() {
            holds.push(self.hold(Height(*run.start())..=Height(*run.end())).await);
        }
        self.note_proved(highest_finalized(edits));
        let index = &mut self.state.lock().index;
        index.load(name, length, edits);
        let seams = index.seams(edits);
        drop(holds);
        index.close_pages();
        seams
    }

    /// Salvage drops a commit of which anything is damaged, as if a crash had torn it. A node learns of
    /// it again from its peers. A command that has only this log must go by whatever is left of it.
    pub(super) async fn highest_commit(&self, leftovers: &Leftovers) -> Result<Height, OpenError> {
        let mut top = self.state.lock().index.top();
        for Segment { name, file, length, .. } in &leftovers.unsealed {
            let bytes = file.read(0, *length as usize, Cache::Bypass).await;
            let bytes = bytes.map_err(|_| OpenError::Unreadable(self.files.path(*name)))?;
            top = top.max(segment::highest_commit(*name, &bytes));
        }
        Ok(top)
    }

    /// Seals the torn segments, so that the next start need not scan them.
    pub(super) async fn finish_loading(&self, leftovers: Leftovers) -> Result<(), DiskError> {
        for name in leftovers.empty {
            self.files.remove(name).await?;
        }
        for mut segment in leftovers.unsealed {
            if self.state.lock().index.has_segment(segment.name) {
                segment.seal().await?;
                self.state.lock().index.set_segment(segment.name, segment.length, true);
            }
        }
        Ok(())
    }

    pub(super) async fn load_segment(&self, name: SegmentName) -> Result<Loaded, DiskError> {
        let (file, length) = match self.files.open(name).await {
            // Opening writes only to a file that never got its header, as on a disk that is full.
            Err(DiskError::WriteFailed) => return Ok(Loaded::Empty),
            opened => opened?,
        };
        if length == 0 {
            return Ok(Loaded::Empty);
        }
        // No segment comes near this length, and the room above it is for the seal.
        let Ok(length) = i32::try_from(length).map(i32::cast_unsigned) else {
            return Ok(Loaded::Foreign);
        };
        self.read_edits(Segment { name, file, length, edits: Vec::new() }).await
    }

    /// Fails if files of two chains of this network were mixed, since nothing here says which is right.
    /// A node never changes chains, so they can differ only where one file's blocks meet another's.
    pub(super) async fn check_one_chain(&self, leftovers: &Leftovers) -> Result<(), OpenError> {
        for seam in &leftovers.seams {
            let child = self.read_commit(seam.height.next(), seam.child).await;
            if child.is_some_and(|child| child.header.parent != seam.block) {
                let [lower, upper] = seam.segments.map(|name| self.files.path(name));
                return Err(OpenError::TwoChains { lower, upper, height: seam.height });
            }
        }
        Ok(())
    }

    /// Puts back in the index what reads well after all. No peer may have another copy.
    pub(super) async fn reread(self: Arc<Self>) {
        loop {
            self.found_unreadable.notified().await;
            loop {
                self.host.sleep(STORE_REREAD_PAUSE).await;
                if self.reread_once().await {
                    break;
                }
            }
        }
    }

    /// True if there was nothing to try.
    async fn reread_once(&self) -> bool {
        let unread = {
            let state = &mut *self.state.lock();
            state.rereading = std::mem::take(&mut state.unread);
            state.rereading.clone()
        };
        let (commits, blocks) = self.state.lock().index.lost();
        let is_idle = unread.is_empty() && commits.is_empty() && blocks.is_empty();
        for name in unread {
            // Opening a file that was pruned meanwhile would create it again.
            if !self.state.lock().index.has_segment(name) {
                continue;
            }
            match self.load_segment(name).await {
                Ok(Loaded::Sealed { length, edits })
                | Ok(Loaded::Salvaged(Segment { length, edits, .. })) => {
                    info!(
                        file = self.files.path(name),
                        "a file of the block log is readable again"
                    );
                    self.note_proved(highest_finalized(&edits));
                    self.open_lenders(&edits).await;
                    self.state.lock().index.load_late(name, length, edits);
                }
                Ok(Loaded::Empty | Loaded::Foreign) => {}
                Err(_) => {
                    self.state.lock().unread.push(name);
                    self.host.sleep(STORE_REREAD_REST).await;
                }
            }
        }
        self.state.lock().rereading.clear();
        for (height, committed) in commits {
            match self.read_commit(height, committed).await {
                Some(_) => self.state.lock().index.regain_commit(height),
                None => self.host.sleep(STORE_REREAD_REST).await,
            }
        }
        for (hash, stored) in blocks {
            match self.read_block(hash, stored).await {
                Some(_) => self.state.lock().index.regain_block(hash),
                None => self.host.sleep(STORE_REREAD_REST).await,
            }
        }
        is_idle
    }
}
