//! Whom a validator sends the certificates that it forms or receives.
//!
//! Nearly every validator forms each certificate by itself, so sending all to all would be n² messages for nothing,
//! just ahead of the next votes. Each sends to the f + 1 that follow it in a ring. One of those is honest and
//! passes the certificate on, so it still gets all the way round.

use tollway_p2p::{PeerId, Peers};

use crate::limits::CERTIFICATE_RECEIVERS_MIN;

/// Followers get no votes, so they are all included.
pub fn certificate_receivers(peers: &Peers) -> Vec<PeerId> {
    let me = peers.index_of(peers.me()).expect("only a validator runs the engine").index();
    let validators = peers.epoch().validators().len();
    let reach = CERTIFICATE_RECEIVERS_MIN.max(peers.epoch().faults() + 1);
    let is_receiver = |&peer: &PeerId| {
        peers
            .index_of(peer)
            .is_none_or(|other| (other.index() + validators - me) % validators <= reach)
    };
    peers.others().filter(is_receiver).collect()
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tollway_host::testing::Testbed;
    use tollway_p2p::testing::ScriptedPeers;

    use super::*;

    #[test]
    fn certificates_go_to_all_of_a_small_committee_and_round_the_ring_of_a_large_one() {
        let small = Vec::from_iter((0..=16).filter(|&peer| peer != 3));
        for (validators, me, expected) in
            [(16, 3, small), (100, 90, Vec::from_iter((0..25).chain(91..=100)))]
        {
            Testbed::run(validators, 3, async |bed| {
                let peers = bed.peers_of(PeerId(me), true, |_, _| ready(None));
                assert!(certificate_receivers(&peers).iter().map(|peer| peer.0).eq(expected));
            });
        }
    }
}
