//! A mark that tells a journal which is empty because nothing was signed from one that was lost.
//!
//! Without it, a validator that first starts late would wait for a finalization that may need its own
//! vote. A false one, as in a restored folder, makes an old disk like any other.
//!
//! A journal that is set aside as old leaves a mark too, for the views above the operators' next choice
//! of a chain. The vote that it lacked may be another chain's, and no vote below a choice counts as lost.

use commonware_runtime::Storage;
use tollway_host::disk::{DiskError, names, remove};
use tollway_protocol::{ChainSpec, Hash, PublicKey, ValidatorIndex, decode, encode};

/// Says that a validator has signed nothing on a network above a view. It is an empty file, and this is its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize)]
pub struct UnusedKey {
    network: Hash,
    identity: PublicKey,
    pub(super) above_view: u64,
}

impl UnusedKey {
    pub const PARTITION: &str = "not-voted";

    /// Only whoever knows that the key has never run on this network may write it.
    pub fn new(spec: &ChainSpec, validator: usize) -> Self {
        Self::above(0, spec, spec.genesis().validators[validator].identity)
    }

    /// The same for a node that may become a validator later.
    pub fn of_joiner(spec: &ChainSpec, identity: PublicKey) -> Self {
        Self::above(0, spec, identity)
    }

    pub(crate) fn above(view: u64, spec: &ChainSpec, identity: PublicKey) -> Self {
        Self { network: spec.id(), identity, above_view: view }
    }

    pub fn identity(&self) -> PublicKey {
        self.identity
    }

    pub fn name(&self) -> Vec<u8> {
        encode(self)
    }

    /// Another validator's or network's mark says nothing.
    pub(super) async fn read(
        storage: &impl Storage,
        spec: &ChainSpec,
        me: Option<ValidatorIndex>,
    ) -> Result<Option<Self>, DiskError> {
        let identity = me.map(|me| spec.sitting().validators()[me.index()].identity);
        Self::find(storage, spec.id(), identity).await
    }

    async fn find(
        storage: &impl Storage,
        network: Hash,
        identity: Option<PublicKey>,
    ) -> Result<Option<Self>, DiskError> {
        let names = names(storage, Self::PARTITION).await?;
        let marks = names.iter().filter_map(|name| decode::<Self>(name).ok());
        let ours = marks.filter(|it| it.network == network && Some(it.identity) == identity);
        Ok(ours.max_by_key(|mark| mark.above_view))
    }

    pub(crate) async fn write_unless_marked(
        &self,
        storage: &impl Storage,
    ) -> Result<(), DiskError> {
        match Self::find(storage, self.network, Some(self.identity)).await? {
            Some(_) => Ok(()),
            None => self.write(storage).await,
        }
    }

    /// Replaces any other mark.
    pub(crate) async fn write(&self, storage: &impl Storage) -> Result<(), DiskError> {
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
