//! Finds transfers in the newest final slice, which the live ids and the store's searches do not cover.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tollway_protocol::{AccountId, Hash, Position, Slice, Timestamp, Transfer, TransferId};

/// It grows only when someone looks, and then by the entries that the slices have added since.
#[derive(Clone, Default)]
pub struct SliceIndex(Arc<Mutex<Indexed>>);

#[derive(Default)]
struct Indexed {
    /// That of the block whose slices these are.
    parent: Option<Hash>,
    entries: usize,
    /// The index and the expiry of each id's transfer.
    ids: HashMap<(AccountId, TransferId), (u32, Timestamp)>,
}

impl SliceIndex {
    /// For each sender and id, the position and the expiry of the transfer in the slice that has them.
    pub fn find(
        &self,
        slice: &Slice,
        sought: &[(AccountId, TransferId)],
    ) -> Vec<Option<(Position, Timestamp)>> {
        let (header, indexed) = (slice.header(), &mut *self.0.lock());
        if indexed.parent.replace(header.parent) != Some(header.parent) {
            indexed.entries = 0;
            indexed.ids.clear();
        }
        for (entry, batch) in slice.parts().skip(indexed.entries) {
            let ids = (entry.first_index..).zip(batch.transfers()).map(|(index, signed)| {
                let Transfer { from, id, expires_at, .. } = signed.transfer;
                ((from, id), (index, expires_at))
            });
            indexed.ids.extend(ids);
            indexed.entries += 1;
        }
        let find = |id| {
            let &(index, expires_at) = indexed.ids.get(id)?;
            // Another request may have brought a later slice.
            (index < header.count())
                .then_some((Position { height: header.height, index }, expires_at))
        };
        sought.iter().map(find).collect()
    }
}
