//! What a node learns from shares on its disk that it does not hold: other seats', and its own doubted ones.

use std::{collections::BTreeMap, sync::Arc};

use tollway_core::history::{Code, format::Manifest};
use tollway_protocol::Height;

use crate::{Reader, share_file::ShareFile};

impl Reader {
    /// One for each seat, of this chain's segment at the height. A liar may have written any of them.
    pub(crate) async fn local_files(&self, height: Height, code: Code) -> Vec<Arc<ShareFile>> {
        let mut files = Vec::new();
        for shelf in self.shelves.local(code, height).await {
            for segment in shelf.segments_at(height).await {
                let last = self.lineage.header(segment.last).await;
                if last.is_some_and(|last| last.hash() == segment.hash)
                    && let Some(file) = shelf.any_file(segment).await
                {
                    files.push(file);
                    break;
                }
            }
        }
        files
    }

    /// The manifest that the files of f + 1 seats have, so that an honest validator computed it.
    pub(crate) async fn local_manifest(&self, height: Height, code: Code) -> Option<Arc<Manifest>> {
        let mut support = BTreeMap::new();
        for file in self.local_files(height, code).await {
            let count: &mut usize = support.entry(file.manifest().hash()).or_default();
            *count += 1;
            if *count == code.needed() {
                return Some(Arc::new(file.manifest().clone()));
            }
        }
        None
    }
}
