//! A batch: the transfers that one gateway sends on together.

use std::{ops::Range, sync::OnceLock};

use borsh::BorshSerialize;
use bytes::Bytes;

use crate::{
    Hash, Malformed, PublicKey, SignedTransfer,
    limits::{BATCH_TRANSFERS_MAX, TRANSFER_BYTES_MIN},
    merkle::Tree,
};

/// From 1 to [`BATCH_TRANSFERS_MAX`] transfers, end to end. Its digest is their Merkle root.
///
/// The digest covers every byte, so no two batches share one.
#[derive(Debug)]
pub struct Batch {
    bytes: Bytes,
    transfers: Vec<SignedTransfer>,
    tree: Tree,
    weight: u64,
    weak_keys: OnceLock<Vec<PublicKey>>,
}

impl Batch {
    /// # Panics
    /// If there are no transfers, or too many.
    pub fn new(transfers: &[SignedTransfer]) -> Self {
        Self::of(transfers.iter())
    }

    /// The same for transfers that do not lie side by side.
    pub fn of<'a>(transfers: impl Iterator<Item = &'a SignedTransfer>) -> Self {
        let mut bytes = Vec::with_capacity(transfers.size_hint().0 * TRANSFER_BYTES_MIN);
        for transfer in transfers {
            transfer.serialize(&mut bytes).expect("writing to memory cannot fail");
        }
        Self::decode(bytes.into()).expect("a batch is neither empty nor over its limit")
    }

    pub fn decode(bytes: Bytes) -> Result<Self, Malformed> {
        let expected = BATCH_TRANSFERS_MAX.min(bytes.len() / TRANSFER_BYTES_MIN);
        let mut transfers = Vec::with_capacity(expected);
        let mut leaves = Vec::with_capacity(expected);
        let mut rest = &bytes[..];
        while transfers.is_empty() || !rest.is_empty() {
            if transfers.len() == BATCH_TRANSFERS_MAX {
                return Err(Malformed("batch"));
            }
            let start = rest;
            SignedTransfer::take_into(&mut rest, &mut transfers).map_err(|_| Malformed("batch"))?;
            leaves.push(&start[..start.len() - rest.len()]);
        }
        let tree = Tree::new(Hash::of_each(&leaves));
        let weight = transfers.iter().map(|signed| u64::from(signed.transfer.weight())).sum();
        Ok(Self { bytes, transfers, tree, weight, weak_keys: OnceLock::new() })
    }

    /// The batch without the transfers at `slots`, which ascend. `None` if nothing is left.
    pub fn without(&self, slots: &[usize]) -> Option<Self> {
        let mut slots = slots.iter().peekable();
        let is_kept = |(slot, _): &(usize, _)| slots.next_if_eq(&slot).is_none();
        let kept = self.transfers.iter().enumerate().filter(is_kept);
        let mut kept = kept.map(|(_, signed)| signed).peekable();
        kept.peek().is_some().then(|| Self::of(kept))
    }

    /// Whether the transfers at these slots still have the hashes that they were checked by. Memory can fail.
    pub fn is_intact(&self, slots: Range<usize>) -> bool {
        let (mut bytes, mut ends) = (Vec::new(), vec![0]);
        for transfer in &self.transfers[slots.clone()] {
            transfer.serialize(&mut bytes).expect("writing to memory cannot fail");
            ends.push(bytes.len());
        }
        let encoded = Vec::from_iter(ends.windows(2).map(|ends| &bytes[ends[0]..ends[1]]));
        Hash::of_each(&encoded) == self.tree.leaves()[slots]
    }

    /// The keys that its transfers would give to accounts, and that no account may have.
    ///
    /// Each new key takes as long to check as a signature, so the answer is kept. Lanes ask as the batch
    /// arrives, and no view's deadline runs while they do.
    pub fn weak_keys(&self) -> &[PublicKey] {
        self.weak_keys_by(PublicKey::is_weak)
    }

    /// The same, for a caller that remembers keys from other batches.
    pub fn weak_keys_by(&self, is_weak: impl Fn(&PublicKey) -> bool) -> &[PublicKey] {
        self.weak_keys.get_or_init(|| {
            let new_keys = self.transfers.iter().filter_map(|signed| signed.transfer.new_key());
            new_keys.filter(|key| is_weak(key)).copied().collect()
        })
    }

    /// Whether [`Self::weak_keys`] costs nothing now.
    pub fn has_checked_keys(&self) -> bool {
        self.weak_keys.get().is_some()
    }

    /// For the gateway that has checked each new key as it accepted the transfer.
    pub fn with_sound_keys(self) -> Self {
        Self { weak_keys: Vec::new().into(), ..self }
    }

    pub fn digest(&self) -> Hash {
        self.tree.root()
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn transfers(&self) -> &[SignedTransfer] {
        &self.transfers
    }

    pub fn weight(&self) -> u64 {
        self.weight
    }

    pub fn tree(&self) -> &Tree {
        &self.tree
    }
}
