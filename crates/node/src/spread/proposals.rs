//! The outlines that leaders have sent lately, judged or not.

use std::collections::{BTreeMap, VecDeque};

use futures::StreamExt;
use tollway_protocol::{Hash, Outline, decode};

use super::Spread;
use crate::{
    limits,
    peers::{Channel, PeerId},
};

/// Each leader displaces only its own.
#[derive(Default)]
pub struct Proposals(BTreeMap<PeerId, VecDeque<(Hash, Outline)>>);

impl Proposals {
    pub fn get(&self, hash: Hash) -> Option<&Outline> {
        self.0.values().flatten().find(|(known, _)| *known == hash).map(|(_, outline)| outline)
    }

    fn insert(&mut self, leader: PeerId, outline: Outline) {
        let outlines = self.0.entry(leader).or_default();
        outlines.push_front((outline.header.hash(), outline));
        outlines.truncate(limits::PROPOSALS_A_LEADER);
    }
}

impl Spread {
    pub(super) async fn take_proposals(self) {
        let mut inbox = self.peers.take_inbox(Channel::Proposals);
        while let Some((peer, bytes)) = inbox.next().await {
            if let Ok(outline) = decode::<Outline>(&bytes)
                && self.leaders.of(outline.header.view) == peer
                && outline.is_well_formed(self.network.rules())
                && outline.is_whole()
            {
                self.proposals.update(|proposals| proposals.insert(peer, outline));
            }
        }
    }
}
