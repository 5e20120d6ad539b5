//! Whom to ask for a write set.

use std::collections::VecDeque;

use crate::PeerId;

/// Validators, in the order in which they are asked. Being asked sends one to the back, and only a write set
/// that was used brings it to the front. So a liar that stalls or cheats is not asked again before all others.
pub struct Suppliers(VecDeque<PeerId>);

impl Suppliers {
    /// Each node should have its own order, so that no validator serves many.
    pub fn new(order: impl IntoIterator<Item = PeerId>) -> Self {
        Self(order.into_iter().collect())
    }

    /// The next to ask, among `holders`. One that has only just become a validator goes first.
    pub fn take(&mut self, holders: &[PeerId]) -> Option<PeerId> {
        let peer = *holders.iter().min_by_key(|&peer| self.0.iter().position(|it| it == peer))?;
        self.0.retain(|&other| other != peer);
        self.0.push_back(peer);
        Some(peer)
    }

    pub fn prefer(&mut self, peer: PeerId) {
        self.0.retain(|&other| other != peer);
        self.0.push_front(peer);
    }
}
