//! Every node that this one may talk to.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
};

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::ed25519;
use parking_lot::RwLock;
use tollway_core::{PeerId, Roster};
use tollway_protocol::{ChainSpec, Epoch, PublicKey, Validator, Version};

/// Nodes can be added while this one runs. Each keeps its [`PeerId`] until it has been dropped, and
/// another needs the place.
#[derive(Clone)]
pub struct Directory {
    listed: Arc<RwLock<Listed>>,
    capacity: usize,
    /// These have the first places, and keep them.
    genesis_validators: usize,
}

#[derive(Default)]
struct Listed {
    keys: Arc<[ed25519::PublicKey]>,
    peers: HashMap<ed25519::PublicKey, PeerId>,
    entries: Vec<Entry>,
    /// The places that may be given away, those that have been unused for longest first.
    vacant: VecDeque<PeerId>,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    is_dropped: bool,
    newest_version: Option<Version>,
}

impl Directory {
    pub const FULL: &str =
        "this node has had too many different peers since it started: start it again";

    /// The validators of genesis, and then the `others`. `None` if one of them is not a valid key.
    pub fn new(spec: &ChainSpec, others: &[PublicKey]) -> Option<Self> {
        let directory = Self {
            listed: Arc::default(),
            capacity: usize::MAX,
            genesis_validators: spec.genesis().validators.len(),
        };
        let first = spec.genesis().validators.iter().map(|validator| &validator.identity);
        first.chain(others).try_for_each(|identity| directory.add(identity).map(drop))?;
        Some(Self { capacity: directory.keys().len(), ..directory })
    }

    pub fn with_room_for(self, more: usize) -> Self {
        Self { capacity: self.capacity + more, ..self }
    }

    /// No [`PeerId`] will reach this.
    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// `None` if it is not a valid key, or is new and there is no room.
    pub fn add(&self, identity: &PublicKey) -> Option<PeerId> {
        let (key, mut listed) = (transport_key(identity)?, self.listed.write());
        if let Some(&peer) = listed.peers.get(&key) {
            listed.vacant.retain(|&vacant| vacant != peer);
            listed.entries[peer.index()].is_dropped = false;
            return Some(peer);
        }
        let mut keys = listed.keys.to_vec();
        let peer = if keys.len() < self.capacity {
            keys.push(key.clone());
            listed.entries.push(Entry::default());
            PeerId(keys.len() as u16 - 1)
        } else {
            let peer = listed.vacant.pop_front()?;
            listed.peers.remove(&std::mem::replace(&mut keys[peer.index()], key.clone()));
            listed.entries[peer.index()] = Entry::default();
            peer
        };
        listed.keys = keys.into();
        listed.peers.insert(key, peer);
        Some(peer)
    }

    /// Leaves the rest out of [`Self::peers`].
    pub fn keep_only(&self, kept: &[PublicKey]) {
        let kept =
            Vec::from_iter(kept.iter().filter_map(|identity| self.peer_with_identity(identity)));
        let Listed { entries, vacant, .. } = &mut *self.listed.write();
        for (peer, entry) in (0..).map(PeerId).zip(entries) {
            if !entry.is_dropped && !kept.contains(&peer) {
                entry.is_dropped = true;
                if peer.index() >= self.genesis_validators {
                    vacant.push_back(peer);
                }
            }
        }
    }

    pub fn peers(&self) -> Vec<PeerId> {
        let listed = self.listed.read();
        let kept = (0..).map(PeerId).zip(&listed.entries).filter(|(_, entry)| !entry.is_dropped);
        kept.map(|(peer, _)| peer).collect()
    }

    /// By [`PeerId`].
    pub fn keys(&self) -> Arc<[ed25519::PublicKey]> {
        self.listed.read().keys.clone()
    }

    pub fn key(&self, peer: PeerId) -> Option<ed25519::PublicKey> {
        self.listed.read().keys.get(peer.index()).cloned()
    }

    pub fn identity_of(&self, peer: PeerId) -> PublicKey {
        PublicKey(self.keys()[peer.index()].as_ref().try_into().expect("both are Ed25519 keys"))
    }

    pub fn peer(&self, key: &ed25519::PublicKey) -> Option<PeerId> {
        self.listed.read().peers.get(key).copied()
    }

    /// The newest protocol version that the peer's program has, by its own word.
    pub fn newest_version(&self, peer: PeerId) -> Option<Version> {
        self.listed.read().entries[peer.index()].newest_version
    }

    pub fn note_version(&self, peer: PeerId, newest: Version) {
        self.listed.write().entries[peer.index()].newest_version = Some(newest);
    }

    /// # Panics
    /// If one of the epoch's validators is not listed.
    pub fn roster(&self, epoch: &Epoch) -> Roster {
        let peer = |validator: &Validator| {
            self.peer_with_identity(&validator.identity).expect("every validator is listed")
        };
        Roster::new(epoch.validators().iter().map(peer), self.capacity)
    }

    pub fn peer_with_identity(&self, identity: &PublicKey) -> Option<PeerId> {
        self.peer(&transport_key(identity)?)
    }
}

fn transport_key(identity: &PublicKey) -> Option<ed25519::PublicKey> {
    DecodeExt::decode(Copying(&identity.0[..])).ok()
}
