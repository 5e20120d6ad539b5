//! Asks other nodes which validators they do not reach. A node sees only its own links.

use futures::future::join_all;
use tollway_core::sync::links::BrokenLinks;
use tollway_p2p::{PeerId, Request, Response};
use tollway_protocol::PublicKey;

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
    /// Those between validators.
    pub async fn broken_links(&self) -> BrokenLinks {
        self.ask_for_reports(self.peers.validators().collect()).await.broken_links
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

    /// How many of [those that are voting](Self::validators_voting) all reach one another.
    pub fn validators_voting_together(&self, links: &BrokenLinks) -> usize {
        let seat = self.seat();
        let voting = seat.epoch().validators().iter().zip(seat.freshness.voting());
        let voters = Vec::from_iter(
            voting.filter(|&(_, is_voting)| is_voting).map(|(validator, _)| validator.identity),
        );
        voters.len() - links.left_out(voters).len()
    }
}
