//! Keeps the [`Support`] of recent blocks, and waits until it lets this validator follow.

use std::future::pending;

use bytes::Bytes;
use commonware_macros::select;
use tollway_core::{
    chain::Chain,
    voter::{Proposal, Saved, Support, can_follow},
};
use tollway_host::Watch;
use tollway_p2p::{PeerId, Peers};
use tollway_protocol::{Hash, Header};

use crate::{chain::ChainHandle, limits, sync::fence::Evidence};

#[derive(Clone)]
pub struct Following {
    peers: Peers,
    chain: ChainHandle,
    /// The view that consensus is in.
    view: Watch<u64>,
    support: Watch<Support>,
}

impl Following {
    pub fn new(peers: Peers, chain: ChainHandle, view: Watch<u64>) -> Self {
        let validators = peers.epoch().validators().len();
        let support = Watch::new(Support::new(validators, limits::VOTE_VIEWS_AWAY_MAX));
        Self { peers, chain, view, support }
    }

    /// Only for a vote that came on `peer`'s own connection. False shares may open a sealed vote as anything.
    pub fn hear_vote(&self, peer: PeerId, vote: Bytes) {
        if let Some(voter) = self.peers.index_of(peer)
            && let Some(vote) = Evidence::leading_vote(vote)
            && let Some(block) = vote.block_to_notarize()
        {
            let (view, own_view) = (vote.signed.view, self.view.get());
            self.support
                .update_and_wake_if(|support| support.note_vote(voter, view, block, own_view));
        }
    }

    pub fn hear_saved(&self, peer: PeerId, word: Saved) {
        if let Some(saver) = self.peers.index_of(peer) {
            let own_view = self.view.get();
            self.support.update_and_wake_if(|support| support.note_saved(saver, word, own_view));
        }
    }

    pub fn has_votes(&self, proposal: Proposal) -> bool {
        self.support.read(|support| support.has_votes(proposal))
    }

    pub fn had_votes_to_spare(&self, view: u64) -> bool {
        self.support.read(|support| support.had_votes_to_spare(view, self.peers.epoch()))
    }

    /// The header of a view's block or slice, if this node has derived it or been told of it.
    pub fn header(&self, view: u64, block: Hash) -> Option<Header> {
        let told = self.support.read(|support| support.header(view, block).cloned());
        told.or_else(|| Some(self.chain.snapshot().proposed(block)?.header().clone()))
    }

    pub async fn until_has_votes(&self, proposal: Proposal) {
        self.support.until(|support| support.has_votes(proposal)).await;
    }

    /// A majority may need this validator's own vote, which no connection brings.
    pub fn note_own_vote(&self, vote: Bytes) {
        self.hear_vote(self.peers.me(), vote);
    }

    /// Waits until `decide` gives something.
    pub async fn find<T>(&self, decide: impl Fn(&Support, &Chain) -> Option<T>) -> T {
        if !can_follow(self.peers.epoch()) {
            return pending().await;
        }
        loop {
            let chain = self.chain.snapshot();
            // The chain is read afresh, so that no decision rests on one that has diverged since.
            select! {
                () = self.chain.changed(&chain) => {},
                found = self.support.find(|support| decide(support, &self.chain.snapshot())) => return found,
            }
        }
    }
}
