//! Asks the validators which of the others they do not reach. A node sees only its own links.

use futures::future::join_all;
use tollway_core::sync::links::BrokenLinks;

use super::Node;
use crate::{
    limits::COMPARISON_INTERVAL,
    p2p::{Request, Response},
};

impl Node {
    /// A link is found if either end tells of it. Validators of 0.2.0 do not.
    pub(crate) async fn broken_links(&self) -> BrokenLinks {
        let seat = self.seat();
        let validators = seat.epoch().validators();
        let ask = async |peer| {
            if peer == self.peers.me() {
                return seat.freshness.answering();
            }
            match self.peers.ask(peer, Request::Links, COMPARISON_INTERVAL).await {
                Some(Response::Links { committee, answering })
                    if committee == seat.epoch().committee() =>
                {
                    answering
                }
                _ => Vec::new(),
            }
        };
        let answers = join_all(seat.peers.validators().map(ask)).await;
        let broken = validators.iter().zip(answers).flat_map(|(asker, answering)| {
            let silent = validators.iter().zip(answering).filter(|&(_, answers)| !answers);
            silent.map(|(validator, _)| (asker.identity, validator.identity))
        });
        broken.collect()
    }

    /// How many of [those that are voting](Self::validators_voting) all reach one another.
    pub(crate) fn validators_voting_together(&self, links: &BrokenLinks) -> usize {
        let seat = self.seat();
        let voting = seat.epoch().validators().iter().zip(seat.freshness.voting());
        let voters = Vec::from_iter(
            voting.filter(|&(_, is_voting)| is_voting).map(|(validator, _)| validator.identity),
        );
        voters.len() - links.left_out(voters).len()
    }
}
