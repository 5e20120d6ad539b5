//! Keeps wrongly signed votes away from the engine.
//!
//! The engine checks a quorum's votes as one sum. If the sum fails it searches for the bad vote,
//! which takes several times as long and holds up every other vote. So once it has complained of a
//! validator, each of that validator's votes is checked alone before the engine sees it.
//!
//! A suspect's sound votes still count, a millisecond late. It may be an honest validator that once
//! had a damaged disk, and a quorum may need it.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::ChaCha20Rng};
use tokio::sync::mpsc;
use tollway_protocol::ChainSpec;

use super::fence::Evidence;
use crate::{
    Host, Priority, Watch, limits,
    p2p::{Inbox, PeerId},
};

#[derive(Clone, Default)]
pub struct Suspects(Arc<Mutex<BTreeSet<PeerId>>>);

impl Suspects {
    /// For as long as the process runs.
    pub fn add(&self, validator: PeerId) {
        self.0.lock().insert(validator);
    }

    /// `votes`, without the wrongly signed ones of suspects. No other vote waits for a check.
    pub fn screen(
        self,
        host: &Host,
        network: &Arc<ChainSpec>,
        view: Watch<u64>,
        votes: Inbox,
    ) -> Inbox {
        let length = network.validators().len() * limits::VOTES_QUEUED_A_PEER;
        let (to_check, unchecked) = mpsc::channel(length);
        let (checked, mut sound) = mpsc::channel(length);
        host.spawn("check_votes", check(host.clone(), network.clone(), view, unchecked, checked));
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

/// Checks only a suspect's first vote of each kind in each view near this node's own. So a suspect
/// can cause no more checks than an honest validator would.
async fn check(
    host: Host,
    network: Arc<ChainSpec>,
    view: Watch<u64>,
    mut unchecked: mpsc::Receiver<(PeerId, Bytes)>,
    checked: mpsc::Sender<(PeerId, Bytes)>,
) {
    let mut sound = BTreeMap::<(u64, PeerId, _), Option<Bytes>>::new();
    while let Some((peer, bytes)) = unchecked.recv().await {
        let Some(vote) = Evidence::leading_vote(bytes.clone()) else { continue };
        let (view, key) = (view.get(), (vote.view, peer, vote.kind));
        let is_near = |other: u64| other.abs_diff(view) <= limits::PROPOSAL_VIEWS_AWAY_MAX;
        if is_near(vote.view) && !sound.contains_key(&key) {
            let (network, mut rng) = (network.clone(), ChaCha20Rng::seed_from_u64(host.random()));
            let is_genuine = move || vote.is_genuine(&network, &mut rng);
            let is_genuine = host.compute(Priority::Intake, is_genuine).await;
            sound.retain(|&(other, ..), _| is_near(other));
            sound.insert(key, is_genuine.then(|| bytes.clone()));
        }
        if sound.get(&key).is_some_and(|sound| sound.as_ref() == Some(&bytes)) {
            let _ = checked.try_send((peer, bytes));
        }
    }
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
            let far = (PeerId(2), Vote::Notarize(bed.notarize(2, 50)).encode());
            let sent = [vote(1, 4), vote(1, 5), vote(2, 5), vote(2, 4), far, vote(3, 5)];
            let votes = stream::iter(sent).chain(stream::pending());
            let screened = suspects.screen(&bed.host, &bed.network, Watch::new(5), votes.boxed());
            let heard = screened.take_until(bed.host.sleep(Duration::from_secs(1)));
            assert_eq!(heard.collect::<Vec<_>>().await, [vote(3, 5), vote(2, 5)]);
        });
    }
}
