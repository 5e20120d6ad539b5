//! Keeps wrongly signed votes away from the engine.
//!
//! The engine checks a quorum's votes as one sum. If the sum fails it searches for the bad vote,
//! which takes several times as long and holds up every other vote. So once it has reported a validator
//! for a bad message, each vote from that validator is verified alone before the engine sees it.
//!
//! That validator's valid votes still count, a millisecond late. It may be an honest validator that once
//! had a damaged disk, and a quorum may need it.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    num::NonZeroUsize,
    sync::Arc,
};

use bytes::Bytes;
use commonware_actor::Feedback;
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{BlockedSubscription, Blocker};
use commonware_utils::{channel::ring, ordered::Set};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tollway_core::term;
use tollway_host::{Host, Priority, Watch};
use tollway_p2p::{Inbox, PeerId, Peers};
use tollway_protocol::ChainSpec;

use crate::{limits, sync::fence::Evidence};

#[derive(Clone)]
pub struct VoteFilter {
    peers: Peers,
    /// A validator stays here for as long as the process runs.
    reported: Arc<Mutex<BTreeSet<PeerId>>>,
    subscribers: Arc<Mutex<Vec<ring::Sender<Set<PublicKey>>>>>,
}

impl Blocker for VoteFilter {
    type PublicKey = PublicKey;

    fn block(&mut self, key: PublicKey) -> Feedback {
        if let Some(peer) = self.peers.directory().peer(&key) {
            self.reported.lock().insert(peer);
            self.peers.block(peer, "a bad vote or certificate");
        }
        Feedback::Ok
    }

    /// The engine is never told who is disconnected, since that lasts only seconds.
    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (subscriber, subscription) = ring::channel(NonZeroUsize::MIN);
        self.subscribers.lock().push(subscriber);
        subscription
    }
}

impl VoteFilter {
    pub fn new(peers: Peers) -> Self {
        Self { peers, reported: Arc::default(), subscribers: Arc::default() }
    }

    /// `votes`, without the wrongly signed ones of reported validators. No other vote is delayed.
    pub fn screen(
        self,
        host: &Host,
        spec: &Arc<ChainSpec>,
        view: Watch<u64>,
        votes: Inbox,
    ) -> Inbox {
        let length = spec.sitting().validators().len() * limits::VOTES_QUEUED_A_PEER;
        let (to_check, unchecked) = mpsc::channel(length);
        let (checked, mut sound) = mpsc::channel(length);
        host.spawn("check_votes", check(host.clone(), spec.clone(), view, unchecked, checked));
        let trusted = votes.filter(move |vote| {
            let is_reported = self.reported.lock().contains(&vote.0);
            if is_reported {
                let _ = to_check.try_send(vote.clone());
            }
            ready(!is_reported)
        });
        stream::select(trusted, stream::poll_fn(move |context| sound.poll_recv(context))).boxed()
    }
}

/// Verifies only a validator's first vote of each kind in each view near this node's own, and if that is
/// genuine one more, which may prove that it voted twice. So a liar can cause little work.
async fn check(
    host: Host,
    spec: Arc<ChainSpec>,
    view: Watch<u64>,
    mut unchecked: mpsc::Receiver<(PeerId, Bytes)>,
    checked: mpsc::Sender<(PeerId, Bytes)>,
) {
    let mut sound = BTreeMap::<(u64, PeerId, _), Vec<Option<Bytes>>>::new();
    while let Some((peer, bytes)) = unchecked.recv().await {
        let Some(vote) = Evidence::leading_vote(bytes.clone()) else { continue };
        let (view, key) = (view.get(), (vote.signed.view, peer, vote.signed.kind));
        let is_near = |other: u64| term::is_near(other, view, limits::VOTE_VIEWS_AWAY_MAX);
        let is_due = match sound.get(&key).map(Vec::as_slice) {
            None => true,
            Some([Some(first)]) => *first != bytes,
            Some(_) => false,
        };
        if is_near(vote.signed.view) && is_due {
            let is_genuine = vote.verify(&host, Priority::Intake, &spec).await;
            sound.retain(|&(other, ..), _| is_near(other));
            sound.entry(key).or_default().push(is_genuine.then(|| bytes.clone()));
        }
        if sound.get(&key).is_some_and(|sound| sound.iter().flatten().any(|it| *it == bytes)) {
            let _ = checked.try_send((peer, bytes));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use commonware_codec::Encode;
    use commonware_consensus::simplex::types::Vote;
    use tollway_host::testing::Testbed;
    use tollway_p2p::testing::ScriptedPeers;
    use tollway_protocol::Hash;

    use super::*;

    #[test]
    fn only_a_reported_validators_valid_votes_reach_the_engine_and_no_other_vote_waits() {
        Testbed::run(4, 3, async |bed| {
            let vote = |voter: usize, signed_view| {
                let mut vote = bed.notarize(voter, 5);
                vote.attestation = bed.notarize(voter, signed_view).attestation;
                (PeerId(voter as u16), Vote::Notarize(vote).encode())
            };
            let mut filter = VoteFilter::new(bed.peers(|_, _| ready(None)));
            for validator in [1, 2] {
                filter.block(filter.peers.directory().keys()[validator].clone());
            }
            let far = (PeerId(2), Vote::Notarize(bed.notarize(2, 50)).encode());
            let sent = [vote(1, 4), vote(1, 5), vote(2, 5), vote(2, 4), far, vote(3, 5)];
            let votes = stream::iter(sent).chain(stream::pending());
            let screened = filter.screen(&bed.host, &bed.spec, Watch::new(5), votes.boxed());
            let heard = screened.take_until(bed.host.sleep(Duration::from_secs(1)));
            assert_eq!(heard.collect::<Vec<_>>().await, [vote(3, 5), vote(2, 5)]);
        });
    }

    #[test]
    fn a_reported_validators_second_vote_reaches_the_engine_as_proof_and_its_third_does_not() {
        Testbed::run(4, 3, async |bed| {
            let vote = |block| {
                (PeerId(1), Vote::Notarize(bed.votes_for(1, 5, Hash([block; 32])).0).encode())
            };
            let mut filter = VoteFilter::new(bed.peers(|_, _| ready(None)));
            filter.block(filter.peers.directory().keys()[1].clone());
            let votes = stream::iter([1, 1, 2, 3].map(vote)).chain(stream::pending());
            let screened = filter.screen(&bed.host, &bed.spec, Watch::new(5), votes.boxed());
            let heard = screened.take_until(bed.host.sleep(Duration::from_secs(1)));
            assert_eq!(heard.collect::<Vec<_>>().await, [1, 1, 2].map(vote));
        });
    }
}
