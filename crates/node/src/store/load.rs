//! Rebuilds the index from the segments, and tries again whatever could not be read.
//!
//! A file that cannot be read may be the only copy of its blocks, and may be readable later. So it is
//! never changed or removed.

use std::sync::Arc;

use futures::{StreamExt, stream};
use tracing::{info, warn};

use super::{
    Log,
    open::OpenError,
    record::{self, Edit},
    segment::{self, Segment, SegmentName},
};
use crate::{
    Priority,
    disk::{self, Cache, DiskError},
    limits::{STORE_READS_MAX, STORE_REREAD_PAUSE, STORE_REREAD_REST},
};

enum Loaded {
    Empty,
    Sealed {
        length: u32,
        edits: Vec<Edit>,
    },
    /// The node stopped while it was writing to this segment, or its catalogue is damaged.
    Salvaged(Segment),
    /// It holds no record of this network.
    Foreign,
}

/// What is left to write after loading.
#[derive(Default)]
pub struct Leftovers {
    empty: Vec<SegmentName>,
    unsealed: Vec<Segment>,
}

impl Log {
    /// Indexes the segments, and changes none.
    pub(super) async fn load(&self, names: Vec<SegmentName>) -> Result<Leftovers, DiskError> {
        let load = |name| async move { (name, self.load_segment(name).await) };
        let mut loaded = stream::iter(names).map(load).buffered(STORE_READS_MAX);
        let mut leftovers = Leftovers::default();
        while let Some((name, outcome)) = loaded.next().await {
            let mut state = self.state.lock();
            match outcome {
                Ok(Loaded::Empty) => leftovers.empty.push(name),
                Ok(Loaded::Sealed { length, edits }) => state.index.load(name, length, &edits),
                Ok(Loaded::Salvaged(segment)) => {
                    state.index.load(name, segment.length, &segment.edits);
                    leftovers.unsealed.push(segment);
                }
                Ok(Loaded::Foreign) => {
                    let file = self.files.path(name);
                    warn!(file, "a file holds no record of this network: leaving it alone");
                }
                Err(error) if disk::is_bad_header(&error) => {
                    let file = self.files.path(name);
                    warn!(file, %error, "a file of the block log is unreadable: leaving it alone");
                    // Pruning removes only what is sealed.
                    state.index.set_segment(name, 0, false);
                    if matches!(error, DiskError::ReadFailed) {
                        state.unread.push(name);
                        self.found_unreadable.notify_one();
                    }
                }
                Err(error) => return Err(error),
            }
        }
        Ok(leftovers)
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

    async fn load_segment(&self, name: SegmentName) -> Result<Loaded, DiskError> {
        let (file, length) = self.files.open(name).await?;
        if length == 0 {
            return Ok(Loaded::Empty);
        }
        // No segment comes near this length, and the room above it is for the seal.
        let Ok(length) = i32::try_from(length).map(i32::cast_unsigned) else {
            return Ok(Loaded::Foreign);
        };
        let segment = Segment { name, file, length, edits: Vec::new() };
        if let Some(edits) = segment.catalogue().await {
            return Ok(Loaded::Sealed { length, edits });
        }
        let bytes = segment.file.read(0, length as usize, Cache::Bypass).await;
        let bytes = bytes.map_err(|_| DiskError::ReadFailed)?;
        let salvage = move || {
            record::scan(name, &bytes).next()?;
            Some(segment::salvage(name, &bytes))
        };
        Ok(match self.host.compute(Priority::Background, salvage).await {
            Some(edits) => Loaded::Salvaged(Segment { edits, ..segment }),
            None => Loaded::Foreign,
        })
    }

    /// Fails if files of two chains of this network were mixed, since nothing here says which is right.
    /// A node never changes chains, so they can differ only where one file's blocks meet another's.
    pub(super) async fn check_one_chain(&self) -> Result<(), OpenError> {
        let seams = self.state.lock().index.seams();
        for seam in seams {
            let child = self.commit(seam.height.next()).await;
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
        let unread = std::mem::take(&mut self.state.lock().unread);
        let (commits, blocks) = self.state.lock().index.lost();
        let is_idle = unread.is_empty() && commits.is_empty() && blocks.is_empty();
        for name in unread {
            match self.load_segment(name).await {
                Ok(Loaded::Sealed { length, edits })
                | Ok(Loaded::Salvaged(Segment { length, edits, .. })) => {
                    info!(
                        file = self.files.path(name),
                        "a file of the block log is readable again"
                    );
                    self.state.lock().index.load_late(name, length, edits);
                }
                Ok(Loaded::Empty | Loaded::Foreign) => {}
                Err(_) => {
                    self.state.lock().unread.push(name);
                    self.host.sleep(STORE_REREAD_REST).await;
                }
            }
        }
        for (height, committed) in commits {
            match self.read_commit(committed).await {
                Some(_) => self.state.lock().index.regain_commit(height),
                None => self.host.sleep(STORE_REREAD_REST).await,
            }
        }
        for (hash, stored) in blocks {
            match self.read_block(hash, stored.contents).await {
                Some(_) => self.state.lock().index.regain_block(hash),
                None => self.host.sleep(STORE_REREAD_REST).await,
            }
        }
        is_idle
    }
}
