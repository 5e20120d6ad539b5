//! Writing a segment's two shares, so that a crash at any step leaves both or neither.

use std::sync::Arc;

use tollway_protocol::{Finalization, Height};

use super::{Entry, Kind, Name, Shelf, Standing};
use crate::{
    disk::{Cache, File},
    history::{
        format::{Manifest, SegmentId, ShareProof},
        share_file::Trailer,
    },
};

pub struct Draft<'a> {
    shelf: &'a Shelf,
    mark: Name,
    /// Each with its length. They are made at the first write.
    files: Vec<(Arc<dyn File>, u64)>,
}

impl Shelf {
    /// `None` if the segment is held already, or is being written.
    pub fn begin(&self, segment: SegmentId) -> Option<Draft<'_>> {
        self.place(segment, segment.hash);
        let mut drafts = self.drafts.lock();
        let earlier = self.catalogue.lock().entries.get(&segment).copied();
        if earlier.is_some_and(|entry| entry.is_held()) || !drafts.insert(segment) {
            return None;
        }
        let generation = earlier.map_or(0, |entry| entry.generation.wrapping_add(1));
        let mark = Name { segment, generation, code: self.suffix, kind: Kind::Unfinished };
        Some(Draft { shelf: self, mark, files: Vec::new() })
    }
}

impl Draft<'_> {
    /// Each write is synced, so that a vote's sync never finds much waiting on the same disk.
    pub async fn append(&mut self, parts: [Vec<u8>; 2]) {
        let shelf = self.shelf;
        if self.files.is_empty() {
            shelf.create(self.mark).await;
            for share in shelf.numbers {
                self.files.push((shelf.create(self.mark.with(Kind::Share(share))).await, 0));
            }
        }
        for ((file, length), bytes) in self.files.iter_mut().zip(parts) {
            let offset = std::mem::replace(length, *length + bytes.len() as u64);
            shelf.or_stop(file.write(offset, vec![bytes.into()], Cache::Bypass).await).await;
            shelf.or_stop(file.sync().await).await;
        }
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
        let (shelf, Name { segment, generation, .. }) = (self.shelf, self.mark);
        for (share, opened) in shelf.numbers.into_iter().zip(std::mem::take(&mut self.files)) {
            let is_intact = match shelf.parse(self.mark.with(Kind::Share(share)), opened).await {
                Some(file) => file.is_intact(&shelf.spec).await,
                None => false,
            };
            if !is_intact {
                shelf.damaged.inc();
                tracing::error!(first = %segment.first, "a new share did not read back");
                shelf.remove_all(self.mark).await;
                return false;
            }
        }
        shelf.remove(self.mark).await;
        let earlier = {
            let mut catalogue = shelf.catalogue.lock();
            let entry = Entry { generation, standing: Standing::Unplaced };
            let earlier = catalogue.entries.insert(segment, entry);
            catalogue.set(segment, Standing::Checked);
            catalogue.with_second.insert(segment);
            catalogue.agreed.remove(&segment);
            earlier
        };
        if let Some(Entry { generation, .. }) = earlier {
            shelf.remove_all(Name { generation, ..self.mark }).await;
        }
        true
    }

    pub async fn abandon(mut self) {
        if !std::mem::take(&mut self.files).is_empty() {
            self.shelf.remove_all(self.mark).await;
        }
    }
}

impl Drop for Draft<'_> {
    fn drop(&mut self) {
        self.shelf.drafts.lock().remove(&self.mark.segment);
    }
}
