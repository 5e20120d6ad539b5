//! Asks other nodes which validators they do not reach. A node sees only its own links.

use std::sync::Arc;

use futures::future::join_all;
use tollway_core::sync::{links::BrokenLinks, voters::spare_voters};
use tollway_p2p::{PeerId, Request, Response};
use tollway_protocol::{Epoch, PublicKey};

use super::{Node, Seat};
use crate::limits::COMPARISON_INTERVAL;

/// What the nodes that were asked say of themselves.
pub(super) struct Reports {
    pub broken_links: BrokenLinks,
    pub slow_clocks: Vec<PublicKey>,
    pub cannot_note_votes: Vec<PublicKey>,
}

impl Seat {
    pub(crate) fn describe_links(&self) -> Response {
        let cannot_note_votes = self.host.cannot_note_votes().get();
        Response::Links {
            committee: self.epoch().committee(),
            answering: if cannot_note_votes { Vec::new() } else { self.freshness.answering() },
            is_clock_behind: self.standing.clock_behind().is_some(),
        }
    }
}

impl Node {
    /// Finds the broken links between validators, for [`Self::spare_voters`].
    pub async fn check_links(&self) {
        self.links.set(self.ask_for_reports(self.peers.validators().collect()).await.broken_links);
    }

    /// A link between validators is found if either end tells of it, and a follower tells of its own to them.
    pub(super) async fn ask_for_reports(&self, peers: Vec<PeerId>) -> Reports {
        let seat = self.seat();
        let ask = async |&peer: &PeerId| {
            if peer == self.peers.me() {
                return Some(seat.describe_links());
            }
            self.peers.ask(peer, Request::Links, COMPARISON_INTERVAL).await
        };
        let (mut broken, mut slow_clocks) = (Vec::new(), Vec::new());
        let mut cannot_note_votes = Vec::new();
        for (&peer, response) in peers.iter().zip(join_all(peers.iter().map(ask)).await) {
            if let Some(Response::Links { committee, answering, is_clock_behind }) = response
                && committee == seat.epoch().committee()
            {
                let identity = self.peers.directory().identity_of(peer);
                if answering.is_empty() {
                    cannot_note_votes.push(identity);
                }
                let validators = seat.epoch().validators().iter().zip(answering);
                let silent = validators.filter(|&(_, answers)| !answers);
                broken.extend(silent.map(|(validator, _)| (identity, validator.identity)));
                slow_clocks.extend(is_clock_behind.then_some(identity));
            }
        }
        Reports { broken_links: broken.into_iter().collect(), slow_clocks, cannot_note_votes }
    }

    /// How many more validators may stop with the chain going on, now and after each recorded handover.
    /// A joiner counts if it answered the last poll.
    pub fn spare_voters(&self) -> isize {
        let (seat, claims) = (self.seat(), self.history.poll.claims.get());
        let (sitting, voting) = (seat.epoch(), seat.freshness.voting());
        let is_able = |identity: &PublicKey| match sitting.index_of(identity) {
            Some(place) => voting[usize::from(place.0)],
            None => claims.0.contains_key(identity),
        };
        let later = self.spec.committees().filter(|it| it.committee() > sitting.committee());
        let identities =
            |epoch: &Arc<Epoch>| epoch.validators().iter().map(|it| it.identity).collect();
        let committees = later.chain([sitting]).map(identities);
        self.links.read(|links| spare_voters(committees, is_able, links))
    }
}
