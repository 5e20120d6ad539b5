//! The transfers whose signatures this node has lately verified, so that a copy costs no second check.
//!
//! Each is known by the hash of all its bytes, the signature among them. Those bytes say which key to
//! check, so a verdict holds for good.

use foldhash::HashSet;
use parking_lot::Mutex;
use tollway_protocol::{Batch, ChainSpec, Hash, PublicKey};

use crate::{DamagedKey, State, limits::VERIFIED_TRANSFERS};

#[derive(Debug, Default)]
pub struct Verified {
    transfers: Mutex<Generations>,
    /// The new keys of such transfers, which take as long to check.
    sound_keys: Mutex<Generations>,
}

#[derive(Debug, Default)]
struct Generations {
    newer: HashSet<Hash>,
    older: HashSet<Hash>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verification {
    /// Every transfer is signed by its sender. So many of them needed no check.
    Signed {
        copies: usize,
    },
    Forged,
}

impl Verified {
    /// Verifies the transfers of all these batches together, and remembers them if all are signed.
    ///
    /// # Panics
    /// If a sender is not in `keys`.
    pub fn verify(
        &self,
        spec: &ChainSpec,
        keys: &State,
        batches: &[&Batch],
    ) -> Result<Verification, DamagedKey> {
        let count = batches.iter().map(|batch| batch.transfers().len()).sum();
        let mut distinct = HashSet::with_capacity_and_hasher(count, Default::default());
        let mut new = Vec::with_capacity(count);
        for batch in batches {
            let hashed = batch.tree().leaves().iter().zip(batch.transfers());
            new.extend(hashed.filter(|&(hash, _)| distinct.insert(hash)));
        }
        assert!(new.iter().all(|(_, signed)| signed.transfer.last_signer().0 < keys.accounts()));
        let known = self.transfers.lock();
        new.retain(|(hash, _)| !known.contains(hash));
        drop(known);

        if !keys.are_signed(spec, new.iter().map(|&(_, signed)| signed))? {
            return Ok(Verification::Forged);
        }
        let mut known = self.transfers.lock();
        new.iter().for_each(|&(&hash, _)| known.insert(hash));
        Ok(Verification::Signed { copies: count - new.len() })
    }

    /// [`PublicKey::is_weak`], at no cost for a sound key that was checked lately.
    pub fn is_weak(&self, key: &PublicKey) -> bool {
        if self.sound_keys.lock().contains(&Hash(key.0)) {
            return false;
        }
        let is_weak = key.is_weak();
        if !is_weak {
            self.sound_keys.lock().insert(Hash(key.0));
        }
        is_weak
    }
}

impl Generations {
    fn contains(&self, hash: &Hash) -> bool {
        self.newer.contains(hash) || self.older.contains(hash)
    }

    fn insert(&mut self, hash: Hash) {
        if self.newer.len() == VERIFIED_TRANSFERS {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        self.newer.insert(hash);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sound_key_is_remembered() {
        let (verified, sound) =
            (Verified::default(), tollway_protocol::SecretKey::generate().public());
        for _ in 0..2 {
            assert!(verified.is_weak(&PublicKey([0; 32])) && !verified.is_weak(&sound));
        }
        assert_eq!(verified.sound_keys.lock().newer, HashSet::from_iter([Hash(sound.0)]));
    }

    #[test]
    fn only_the_latest_transfers_are_remembered() {
        let hash = |number: usize| Hash::tagged("test", &(number as u64));
        let mut known = Generations::default();
        (0..=2 * VERIFIED_TRANSFERS).for_each(|number| known.insert(hash(number)));
        assert_eq!((known.older.len(), known.newer.len()), (VERIFIED_TRANSFERS, 1));
        assert!(known.older.contains(&hash(VERIFIED_TRANSFERS)));
    }
}
