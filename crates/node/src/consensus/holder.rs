//! Runs [`HeldVotes`] between the engine and the network, and tells the other validators which view
//! this one has entered, for theirs. The engine sees only a slow network.

use bytes::Bytes;
use futures::StreamExt;
use tollway_core::sync::{HeldVotes, limits::ENTERED_VIEW_REPEAT};
use tollway_protocol::{decode, encode};

use crate::{
    Host, Watch,
    p2p::{Channel, Peers, To},
    sync::Witness,
};

#[derive(Clone)]
pub struct Holder {
    peers: Peers,
    witness: Witness,
    held: Watch<HeldVotes<Bytes>>,
}

impl Holder {
    pub fn new(peers: Peers, witness: Witness, quorum: usize) -> Self {
        Self { peers, witness, held: Watch::new(HeldVotes::new(quorum)) }
    }

    /// Call it once, as the engine starts.
    pub fn start(&self, host: &Host) {
        host.spawn("hear_entered", self.clone().listen());
        host.spawn("repeat_entered", self.clone().repeat(host.clone()));
    }

    pub fn hold(&self, view: u64, finalize_vote: Bytes) {
        self.update(|held| held.hold(view, finalize_vote));
    }

    pub fn note_finalized(&self, view: u64) {
        self.update(|held| held.note_finalized(view));
    }

    /// The engine reports a view only once its journal has it, so the word holds after a restart.
    pub fn announce(&self) {
        let others = self.peers.validators().filter(|&peer| peer != self.peers.me());
        let word = encode(&self.witness.entered_view());
        self.peers.send(To::Some(others.collect()), Channel::Entered, word);
    }

    async fn listen(self) {
        let mut words = self.peers.take_inbox(Channel::Entered);
        while let Some((peer, word)) = words.next().await {
            if let Ok(view) = decode(&word)
                && let Some(validator) = self.peers.index_of(peer)
                && peer != self.peers.me()
            {
                self.update(|held| held.note_entered(validator, view));
            }
        }
    }

    /// One lost word can hold up a vote to everyone, so it is said again while a finalization is overdue.
    async fn repeat(self, host: Host) {
        loop {
            let entered_view = self.witness.entered_view();
            host.sleep(ENTERED_VIEW_REPEAT).await;
            if self.witness.finalized_view() + 1 < entered_view {
                self.announce();
            }
        }
    }

    fn update(&self, change: impl FnOnce(&mut HeldVotes<Bytes>)) {
        self.held.update(change);
        while let Some(vote) = self.held.update(HeldVotes::release) {
            self.peers.send(To::All, Channel::Votes, vote);
        }
    }
}
