//! Gives this validator's word that it has saved a block to those whom that can help.
//!
//! A majority's words let a slow validator [follow](tollway_core::voter::Support). That shortens a view only if the
//! quorum needs that validator, and in a large committee the words are a fifth of all messages. So while views go
//! well there, the word goes only to the leader, and to a [`few`] so that everyone learns the header. The rest get
//! it once the view is overdue.

use std::time::Duration;

use tollway_core::{
    sync::limits::ENTERED_VIEW_REPEAT,
    voter::{Saved, can_follow},
};
use tollway_host::{Host, Watch};
use tollway_p2p::{Channel, PeerId, Peers, To};
use tollway_protocol::ChainSpec;

use super::{
    Deriver,
    following::Following,
    relay::{few, is_large},
};
use crate::{Leaders, sync::Finalizations};

/// From a validator's save to the finalization, which takes two messages' time.
const OVERDUE: Duration = ENTERED_VIEW_REPEAT.checked_div(2).unwrap();

#[derive(Clone)]
pub struct Announcer {
    host: Host,
    peers: Peers,
    leaders: Leaders,
    following: Following,
    finalized: Finalizations,
    /// Whether the last view to be timed was overdue. Liars could otherwise vote just too late to be of use.
    was_overdue: Watch<bool>,
}

impl Announcer {
    pub fn new(
        host: Host,
        spec: &ChainSpec,
        peers: Peers,
        deriver: &Deriver,
        finalized: Finalizations,
    ) -> Self {
        let (leaders, following) = (Leaders::new(spec), deriver.following.clone());
        Self { host, peers, leaders, following, finalized, was_overdue: Watch::default() }
    }

    pub fn announce(&self, word: Saved) {
        let Self { peers, leaders, following, finalized, was_overdue, .. } = self;
        if !can_follow(peers.epoch()) {
            return;
        }
        let others = peers.validators().filter(|&peer| peer != peers.me());
        if !is_large(peers) {
            return self.send(others.collect(), &word);
        }
        let view = word.0.view;
        if finalized.view() >= view {
            return;
        }
        let is_for_all = was_overdue.get() || !following.had_votes_to_spare(view - 1);
        let (few, leader) = (few(peers, view), peers.peer_of(leaders.of(view + 1)));
        let (first, rest) =
            others.partition(|peer| is_for_all || few.contains(peer) || *peer == leader);
        self.send(first, &word);
        let this = self.clone();
        self.host.spawn("announce", async move {
            let finalization = this.finalized.after(view - 1);
            let is_overdue = this.host.timeout(OVERDUE, finalization).await.is_none();
            this.was_overdue.set(is_overdue);
            if is_overdue {
                this.send(rest, &word);
            }
        });
    }

    fn send(&self, to: Vec<PeerId>, word: &Saved) {
        if !to.is_empty() {
            self.peers.send(To::Some(to), Channel::Cuts, word.to_bytes());
        }
    }
}
