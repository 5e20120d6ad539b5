//! A checked genesis: the one thing that a client has to trust.

use std::{sync::Arc, time::Duration};

use crate::{Epoch, Genesis, GenesisError, Hash, Header, Height, Timestamp};

/// A network's identity, which never changes, and its epochs.
pub struct ChainSpec {
    genesis: Genesis,
    id: Hash,
    transfer_namespace: Vec<u8>,
    /// Nothing can change the rules or the validators yet, so it never ends.
    first_epoch: Arc<Epoch>,
}

impl ChainSpec {
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        genesis.check()?;
        let id = Hash::tagged("tollway/genesis", &genesis);
        let first_epoch =
            Epoch::new(namespace(id, "vote"), genesis.rules, genesis.validators.clone())?.into();
        Ok(Self { transfer_namespace: namespace(id, "transfer"), genesis, id, first_epoch })
    }

    pub fn id(&self) -> Hash {
        self.id
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// The rules by which the block at this height is admitted and executed, and the validators that
    /// commit it.
    pub fn epoch_at(&self, _height: Height) -> &Arc<Epoch> {
        &self.first_epoch
    }

    /// The last that is known. It is for clients, which follow no chain and so have no height to ask by.
    pub fn newest_epoch(&self) -> &Arc<Epoch> {
        &self.first_epoch
    }

    /// How many blocks execution may trail ordering. It is the same in every epoch.
    pub fn k(&self) -> u64 {
        self.genesis.rules.k
    }

    /// The same in every epoch, or a proof of a fork could convict an honest gateway.
    pub fn batch_lifetime(&self) -> Duration {
        self.genesis.rules.batch_lifetime()
    }

    /// The longest lifetime of a transfer in any epoch, which bounds a search for one.
    pub fn longest_lifetime(&self) -> Duration {
        self.first_epoch.rules().lifetime_max()
    }

    /// The header of block 0, which is committed by definition.
    pub fn genesis_header(&self) -> Header {
        Header {
            height: Height::GENESIS,
            view: 0,
            parent: self.id,
            time: Timestamp(0),
            transfers: 0,
            entries: 0,
            entries_root: Hash::ZERO,
            lanes: 0,
            lanes_root: Hash::ZERO,
            carried: self.genesis.state,
        }
    }

    /// Keeps a signature from being used on another network or for another purpose.
    pub fn namespace(&self, purpose: &str) -> Vec<u8> {
        namespace(self.id, purpose)
    }

    pub fn transfer_namespace(&self) -> &[u8] {
        &self.transfer_namespace
    }
}

fn namespace(id: Hash, purpose: &str) -> Vec<u8> {
    [purpose.as_bytes(), &id.0].concat()
}
