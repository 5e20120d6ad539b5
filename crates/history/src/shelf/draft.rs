//! Writing a segment's two shares, so that a crash at any step leaves both or neither.

use std::sync::Arc;

use tollway_core::history::format::{Manifest, SegmentId, ShareProof};
use tollway_host::disk::{Cache, File, Flaw};
use tollway_protocol::{Finalization, Height};

use super::{Hold, Kind, Name, Shelf, Standing};
use crate::share_file::Trailer;

pub struct Draft<'a> {
    shelf: &'a Shelf,
    _hold: Hold,
    mark: Name,
    /// Each with its length. They are made at the first write.
    files: Vec<(Arc<dyn File>, u64)>,
    /// Whether the folder has gone, or a file that the catalogue has yet to hear of has one of their names.
    /// Nothing is written then.
    is_forestalled: bool,
}

impl Shelf {
    /// `None` if the segment is held already or is being written, and while the folder is away.
    pub async fn begin(&self, segment: SegmentId) -> Option<Draft<'_>> {
        if self.is_away.get() {
            return None;
        }
        let _hold = self.hold(segment.last).await?;
        self.place(segment, segment.hash);
        let mut drafts = self.drafts.lock();
        let earlier = self.catalogue.lock().entries.get(&segment).copied();
        if earlier.is_some_and(|entry| entry.is_held()) || !drafts.insert(segment) {
            return None;
        }
        let newest = self.known_shares(segment).pop_last();
        let generation = newest.map_or(0, |name| name.generation.wrapping_add(1));
        let mark = Name { segment, generation, code: self.suffix, kind: Kind::Unfinished };
        self.catalogue.lock().pages.expect_loose_files(mark.page());
        Some(Draft { shelf: self, _hold, mark, files: Vec::new(), is_forestalled: false })
    }
}

impl Draft<'_> {
    /// Each write is synced, so that a vote's sync never finds much waiting on the same disk.
    pub async fn append(&mut self, parts: [Vec<u8>; 2]) {
        let shelf = self.shelf;
        if self.files.is_empty() && !self.is_forestalled {
            self.is_forestalled = !self.create_files().await;
        }
        for ((file, length), bytes) in self.files.iter_mut().zip(parts) {
            let offset = std::mem::replace(length, *length + bytes.len() as u64);
            shelf.or_stop(file.write(offset, vec![bytes.into()], Cache::Bypass).await).await;
            shelf.or_stop(file.sync().await).await;
        }
    }

    /// False if a name is taken or the folder is away. It looks before each step, since each waits for a sync.
    async fn create_files(&mut self) -> bool {
        let shelf = self.shelf;
        let names = shelf.numbers.map(|share| self.mark.with(Kind::Share(share)));
        if shelf.has(names[0]).await || shelf.has(names[1]).await {
            return false;
        }
        if shelf.create(self.mark).await.is_none() {
            return false;
        }
        for name in names {
            if shelf.has(name).await {
                return false;
            }
            let Some(file) = shelf.create(name).await else { return false };
            self.files.push((file, 0));
        }
        true
    }

    /// Whether the shares read back well, and the segment is now held.
    pub async fn finish(
        mut self,
        manifest: Manifest,
        proofs: [ShareProof; 2],
        finalizations: Vec<(Height, Finalization)>,
    ) -> bool {
        let tail = |ShareProof { leaves, path }| {
            let (finalizations, manifest) = (finalizations.clone(), manifest.clone());
            Trailer { path, finalizations, manifest }.after(&leaves)
        };
        self.append(proofs.map(tail)).await;
        if self.is_forestalled {
            self.abandon().await;
            return false;
        }
        let (shelf, segment) = (self.shelf, self.mark.segment);
        let names = shelf.numbers.map(|share| self.mark.with(Kind::Share(share)));
        for (name, opened) in names.into_iter().zip(std::mem::take(&mut self.files)) {
            let read_back = async { shelf.parse(name, opened).await?.check(&shelf.spec).await };
            match read_back.await {
                Ok(()) => {}
                // Whatever has the name now is not this draft's.
                Err(Flaw::Missing) => return false,
                Err(flaw) => {
                    shelf.damaged.inc();
                    tracing::error!(first = %segment.first, ?flaw, "a new share did not read back");
                    let _turn = shelf.changing.lock().await;
                    shelf.remove_all(self.mark).await;
                    return false;
                }
            }
        }
        let turn = shelf.changing.lock().await;
        // Shares that are gone may have left the first two.
        for mark in [Kind::Agreed, Kind::Damaged, Kind::Unfinished].map(|it| self.mark.with(it)) {
            if shelf.has(mark).await {
                shelf.remove(mark).await;
            }
        }
        let shares = shelf.known_shares(segment).into_iter().chain(names).collect();
        shelf.record(shelf.found(names[0], Standing::Checked, shares, false));
        drop(turn);
        shelf.remove_replaced(segment, names.map(Some)).await;
        true
    }

    pub async fn abandon(mut self) {
        let shelf = self.shelf;
        if !std::mem::take(&mut self.files).is_empty() {
            let _turn = shelf.changing.lock().await;
            // A share that opens is not this draft's: it was copied in, or its volume was mounted.
            if !shelf.flaws(self.mark).await.contains(&None) {
                shelf.remove_all(self.mark).await;
            }
        }
        if self.is_forestalled {
            drop(self);
            shelf.reconcile().await;
        }
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        self.shelf.drafts.lock().remove(&self.mark.segment);
    }
}
