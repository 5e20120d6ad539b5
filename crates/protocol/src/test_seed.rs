//! Keys for test networks. Whoever has the seed has every account and every validator.

use crate::{
    AccountId, Appointment, ChainSpec, Change, Edit, Epoch, Hash, Joiner, SecretKey, SignedChange,
    ValidatorIndex, ValidatorSecret,
    hash::hex_bytes,
    limits::{CHANGE_EDITS_MAX, VALIDATORS_MAX},
};

hex_bytes! {
    /// The one secret of a test network. Never use it for real money.
    TestSeed[32]
}

impl TestSeed {
    pub fn account_key(&self, account: AccountId) -> SecretKey {
        let number = account.0.to_le_bytes();
        SecretKey::from_seed(Hash::of(&[b"tollway/test-account", &self.0, &number]).0)
    }

    /// The key with which a validator's operator approves changes.
    pub fn operator_key(&self, validator: u16) -> SecretKey {
        SecretKey::from_seed(Hash::tagged("tollway/test-operator", &(self, validator)).0)
    }

    /// What has to be in force before any other change: an operator's key for each validator that has none.
    pub fn appointments(&self, spec: &ChainSpec, epoch: &Epoch) -> Vec<Edit> {
        let lacking = (0..).zip(epoch.operators()).filter(|(_, operator)| operator.is_none());
        let appoint = |(validator, _)| {
            let node = self.node_of(epoch, validator);
            let (identity, key) = (self.identity(node), self.operator_key(node));
            Edit::Operator(Appointment::sign(spec, &identity, &key))
        };
        lacking.take(CHANGE_EDITS_MAX).map(appoint).collect()
    }

    /// Makes the node with this number a validator.
    pub fn joining(&self, spec: &ChainSpec, node: u16, address: String) -> Edit {
        let secret = ValidatorSecret::from_seed(self.node_seed(node));
        Edit::Join(Joiner::sign(spec, &secret, address, &self.operator_key(node)).into())
    }

    /// With the approval of every operator whose key comes from this seed.
    pub fn approve(&self, spec: &ChainSpec, ended: &Epoch, change: Change) -> SignedChange {
        let keys = |validator| {
            let node = self.node_of(ended, validator);
            [self.operator_key(node), self.identity(node)]
        };
        let approvals = change.approvals_by(spec, ended, keys);
        SignedChange { change, approvals }
    }

    /// A validator of genesis is the node with its number. One that has joined since may be any node.
    fn node_of(&self, epoch: &Epoch, place: u16) -> u16 {
        let (number, keys) =
            (epoch.number_of(ValidatorIndex(place)), &epoch.validators()[usize::from(place)]);
        let mut nodes = std::iter::once(number).chain(0..2 * VALIDATORS_MAX as u16);
        nodes.find(|&node| self.identity(node).public() == keys.identity).unwrap_or(number)
    }

    fn identity(&self, node: u16) -> SecretKey {
        ValidatorSecret::from_seed(self.node_seed(node)).identity
    }

    /// The seed for [`ValidatorSecret::from_seed`].
    pub fn node_seed(&self, node: u16) -> [u8; 32] {
        Hash::tagged("tollway/test-node", &(self, node)).0
    }
}
