//! A mark that tells a journal which is empty because nothing was signed from one that was lost.
//!
//! Without it, a validator that first starts late would wait for a finalization that may need its own
//! vote. A copy of a mark that is put back later is an old disk, and is exposed like any other.
//!
//! A journal that is set aside as old leaves a mark too, for the views above the operators' next choice
//! of a chain. The vote that it lacked may be another chain's, and no vote below a choice counts as lost.

use commonware_runtime::Storage;
use tollway_protocol::{PublicKey, decode, encode};

use crate::disk::{DiskError, names, remove};

/// Says that a validator has signed nothing above a view. It is an empty file, and this is its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct UnusedKey {
    pub(super) identity: PublicKey,
    pub(super) above_view: u64,
}

impl UnusedKey {
    pub const PARTITION: &str = "not-voted";

    /// Only whoever knows that the key has never run on this network may write it.
    pub fn new(identity: PublicKey) -> Self {
        Self { identity, above_view: 0 }
    }

    pub fn name(&self) -> Vec<u8> {
        encode(self)
    }

    /// Another validator's mark says nothing.
    pub(super) async fn read(
        storage: &impl Storage,
        identity: Option<PublicKey>,
    ) -> Result<Option<Self>, DiskError> {
        let names = names(storage, Self::PARTITION).await?;
        let marks = names.iter().filter_map(|name| decode::<Self>(name).ok());
        Ok(marks.filter(|mark| Some(mark.identity) == identity).max_by_key(|mark| mark.above_view))
    }

    /// Replaces any other mark.
    pub(super) async fn write(&self, storage: &impl Storage) -> Result<(), DiskError> {
        let name = self.name();
        storage.open(Self::PARTITION, &name).await?;
        for other in names(storage, Self::PARTITION).await?.iter().filter(|it| **it != name) {
            remove(storage, Self::PARTITION, Some(other)).await?;
        }
        Ok(())
    }

    pub(super) async fn remove(storage: &impl Storage) -> Result<(), DiskError> {
        remove(storage, Self::PARTITION, None).await
    }
}
