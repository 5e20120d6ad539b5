//! Keeps wrongly signed votes away from the engine.
//!
//! The engine checks a quorum's votes as one sum. If the sum fails it searches for the bad vote,
//! which takes several times as long and holds up every other vote. So once it has complained of a
//! validator, each of that validator's votes is checked alone before the engine sees it.
//!
//! A suspect's sound votes still count, a millisecond late. It may be an honest validator that once
//! had a damaged disk, and a quorum may need it.

use std::{collections::BTreeSet, future::ready, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::ChaCha20Rng};
use tokio::sync::mpsc;
use tollway_protocol::Network;

use super::fence::Evidence;
use crate::{
    Host, Priority, limits,
    peers::{Inbox, PeerId, Peers},
};

#[derive(Clone, Default)]
pub struct Suspects(Arc<Mutex<BTreeSet<PeerId>>>);

impl Suspects {
    /// For as long as the process runs.
    pub fn add(&self, validator: PeerId) {
        self.0.lock().insert(validator);
    }

    /// `votes`, without the wrongly signed ones of suspects. No other vote waits for a check.
    pub fn screen(self, host: &Host, network: &Arc<Network>, peers: &Peers, votes: Inbox) -> Inbox {
        let length = network.validators().len() * limits::VOTES_QUEUED_A_PEER;
        let (to_check, mut unchecked) = mpsc::channel::<(PeerId, Bytes)>(length);
        let (checked, mut sound) = mpsc::channel(length);
        let (checker, network, peers) = (host.clone(), network.clone(), peers.clone());
        host.spawn("check_votes", async move {
            while let Some((peer, bytes)) = unchecked.recv().await {
                if !peers.charge(peer, limits::VOTE_CHECK_COST_BYTES) {
                    continue;
                }
                match is_genuine(&checker, &network, bytes.clone()).await {
                    true => drop(checked.try_send((peer, bytes))),
                    false => peers.block(peer, "a wrongly signed vote"),
                }
            }
        });
        let trusted = votes.filter(move |vote| {
            let is_suspect = self.0.lock().contains(&vote.0);
            if is_suspect {
                let _ = to_check.try_send(vote.clone());
            }
            ready(!is_suspect)
        });
        stream::select(trusted, stream::poll_fn(move |context| sound.poll_recv(context))).boxed()
    }
}

async fn is_genuine(host: &Host, network: &Arc<Network>, vote: Bytes) -> bool {
    let (network, mut rng) = (network.clone(), ChaCha20Rng::seed_from_u64(host.random()));
    let check =
        move || Evidence::leading_vote(vote).is_some_and(|v| v.is_genuine(&network, &mut rng));
    host.compute(Priority::Intake, check).await
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use commonware_codec::Encode;
    use commonware_consensus::simplex::types::Vote;

    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn only_a_suspects_sound_votes_reach_the_engine_and_no_other_vote_waits_for_them() {
        Testbed::run(4, 3, async |bed| {
            let vote = |voter: usize, signed_view| {
                let mut vote = bed.notarize(voter, 5);
                vote.attestation = bed.notarize(voter, signed_view).attestation;
                (PeerId(voter as u16), Vote::Notarize(vote).encode())
            };
            let suspects = Suspects::default();
            [1, 2].map(PeerId).into_iter().for_each(|peer| suspects.add(peer));
            let votes = stream::iter([vote(1, 4), vote(2, 5), vote(3, 5)]).chain(stream::pending());
            let peers = bed.peers(|_, _| ready(None));
            let screened = suspects.screen(&bed.host, &bed.network, &peers, votes.boxed());
            let heard = screened.take_until(bed.host.sleep(Duration::from_secs(1)));
            assert_eq!(heard.collect::<Vec<_>>().await, [vote(3, 5), vote(2, 5)]);
        });
    }
}
