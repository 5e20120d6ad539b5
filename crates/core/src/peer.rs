//! Who a message is from, and which validator that is.

use std::{fmt, sync::Arc};

use tollway_protocol::ValidatorIndex;

/// One node's own number for another that it may talk to. It is never sent, and says nothing of
/// whether that node is a validator: a [`Roster`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PeerId(pub u16);

impl PeerId {
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for PeerId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// Which of a node's peers are the validators of one epoch.
#[derive(Clone, Debug)]
pub struct Roster {
    by_validator: Arc<[PeerId]>,
    by_peer: Arc<[Option<ValidatorIndex>]>,
}

impl Roster {
    /// `validators` are in the epoch's order, and `nodes` counts followers too.
    ///
    /// # Panics
    /// If a validator is listed twice, or is not among the nodes.
    pub fn new(validators: impl IntoIterator<Item = PeerId>, nodes: usize) -> Self {
        let by_validator: Arc<[PeerId]> = validators.into_iter().collect();
        let mut by_peer = vec![None; nodes];
        for (validator, peer) in (0..).map(ValidatorIndex).zip(by_validator.iter()) {
            assert!(by_peer[peer.index()].replace(validator).is_none(), "a peer is listed twice");
        }
        Self { by_validator, by_peer: by_peer.into() }
    }

    pub fn nodes(&self) -> usize {
        self.by_peer.len()
    }

    /// In the epoch's order.
    pub fn validators(&self) -> impl Iterator<Item = PeerId> + use<> {
        let peers = self.by_validator.clone();
        (0..peers.len()).map(move |validator| peers[validator])
    }

    pub fn peer_of(&self, validator: ValidatorIndex) -> PeerId {
        self.by_validator[validator.index()]
    }

    /// `None` for a follower.
    pub fn index_of(&self, peer: PeerId) -> Option<ValidatorIndex> {
        *self.by_peer.get(peer.index())?
    }
}
