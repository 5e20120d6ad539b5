//! Keys for test networks. Whoever has the seed has every account and every validator.

use crate::{AccountId, Hash, SecretKey, hash::hex_bytes};

hex_bytes! {
    /// The one secret of a test network. Never use it for real money.
    TestSeed[32]
}

impl TestSeed {
    pub fn account_key(&self, account: AccountId) -> SecretKey {
        let number = account.0.to_le_bytes();
        SecretKey::from_seed(Hash::of(&[b"tollway/test-account", &self.0, &number]).0)
    }

    /// The seed for [`ValidatorSecret::from_seed`](crate::ValidatorSecret::from_seed).
    pub fn node_seed(&self, node: u16) -> [u8; 32] {
        Hash::tagged("tollway/test-node", &(self, node)).0
    }
}
