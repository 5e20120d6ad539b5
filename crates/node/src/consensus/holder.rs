//! Runs [`HeldVotes`] between the engine and the network, and tells the other validators which view
//! this one has entered, for theirs. The engine sees only a slow network.

use bytes::Bytes;
use futures::StreamExt;
use tollway_core::sync::{HeldVotes, limits::ENTERED_VIEW_REPEAT};
use tollway_host::{Host, Watch, disk::stop};
use tollway_p2p::{Channel, Peers, To};
use tollway_protocol::{decode, encode};

use crate::{
    commit_path::Step, limits::JOURNAL_SAVED_WITHIN, metrics::Metrics, sync::Witness,
    vote_store::VoteStore,
};

#[derive(Clone)]
pub struct Holder {
    peers: Peers,
    witness: Witness,
    journal: VoteStore,
    metrics: Metrics,
    held: Watch<HeldVotes<(u64, Bytes)>>,
    is_word_due: Watch<bool>,
}

impl Holder {
    pub fn new(
        peers: Peers,
        witness: Witness,
        journal: VoteStore,
        metrics: Metrics,
        quorum: usize,
    ) -> Self {
        Self {
            peers,
            witness,
            journal,
            metrics,
            is_word_due: Watch::default(),
            held: Watch::new(HeldVotes::new(quorum)),
        }
    }

    /// Call it once, as the engine starts.
    pub fn start(&self, host: &Host) {
        host.spawn("hear_entered", self.clone().listen());
        host.spawn("say_entered", self.clone().announce_once_saved(host.clone()));
        host.spawn("save_votes", self.clone().save_when_idle(host.clone()));
        host.spawn("repeat_entered", self.clone().repeat(host.clone()));
    }

    pub fn hold(&self, view: u64, finalize_vote: Bytes) {
        self.update(|held| held.hold(view, (view, finalize_vote)));
    }

    pub fn note_finalized(&self, view: u64) {
        self.update(|held| held.note_finalized(view));
    }

    /// Drops the votes that a finalization of this view has made needless.
    pub fn discard_until(&self, view: u64) {
        self.held.update(|held| held.discard_until(view));
    }

    /// The word has to hold after a restart, so the journal is saved first. A vote has usually done that.
    pub fn announce(&self) {
        let view = self.witness.entered_view();
        if self.journal.is_dirty().get() {
            self.is_word_due.set(true);
        } else {
            self.send_word(view);
        }
    }

    fn send_word(&self, view: u64) {
        let others = self.peers.validators().filter(|&peer| peer != self.peers.me());
        self.peers.send(To::Some(others.collect()), Channel::Entered, encode(&view));
    }

    async fn announce_once_saved(self, host: Host) {
        loop {
            self.is_word_due.until(|&is_due| is_due).await;
            self.is_word_due.set(false);
            let view = self.witness.entered_view();
            self.save_journal(&host).await;
            self.send_word(view);
        }
    }

    /// So that the folder of a validator that is not voting still shows how far the chain had got.
    async fn save_when_idle(self, host: Host) {
        let is_dirty = self.journal.is_dirty();
        loop {
            is_dirty.until(|&is_dirty| is_dirty).await;
            let saved = is_dirty.until(|&is_dirty| !is_dirty);
            if host.timeout(JOURNAL_SAVED_WITHIN, saved).await.is_none() {
                self.save_journal(&host).await;
            }
        }
    }

    async fn save_journal(&self, host: &Host) {
        if let Err(error) = self.journal.save().await {
            stop(host, "write the vote journal", error).await
        }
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

    fn update(&self, change: impl FnOnce(&mut HeldVotes<(u64, Bytes)>)) {
        self.held.update(change);
        while let Some((view, vote)) = self.held.update(HeldVotes::release) {
            self.metrics.end_step(view, Step::Guard);
            self.peers.send(To::All, Channel::Votes, vote);
        }
    }
}
