//! The file that keeps a seat's summaries for the next start.
//!
//! It only spares listing every subfolder. So one that is missing, stale, torn or cannot be written costs time,
//! and nothing else.

use std::collections::BTreeMap;

use tollway_host::disk::{self, DiskError};
use tollway_protocol::{Hash, decode, encode};

use super::{Page, Shelf, paging::Summary};

type Summaries = BTreeMap<Page, Summary>;

impl Shelf {
    pub(super) async fn read_index(&self) -> Summaries {
        let file = disk::read_small(&*self.disk, self.index_name().as_bytes(), usize::MAX).await;
        let file = file.unwrap_or_default();
        let sound = file.split_last_chunk().filter(|(body, sum)| self.checksum(body).0 == **sum);
        let summaries = sound.and_then(|(body, _)| decode::<Vec<(Page, Summary)>>(body).ok());
        summaries.into_iter().flatten().collect()
    }

    pub(super) async fn write_index(&self, summaries: Summaries) {
        let (name, mut bytes) = (self.index_name(), encode(&Vec::from_iter(summaries)));
        bytes.extend(self.checksum(&bytes).0);
        let write = async {
            self.disk.remove(name.as_bytes()).await?;
            self.disk.open(name.as_bytes()).await?.0.write_durably(0, bytes.into()).await?;
            Ok::<_, DiskError>(())
        };
        if let Err(error) = write.await {
            tracing::warn!(%error, "cannot write shares/{name}: the next start will count its shares slowly");
        }
    }

    fn index_name(&self) -> String {
        format!("seat-{}-among{}.index", self.numbers[0], self.code.seats())
    }

    fn checksum(&self, body: &[u8]) -> Hash {
        Hash::of(&[b"tollway/share-index", &self.spec.id().0, self.index_name().as_bytes(), body])
    }
}
