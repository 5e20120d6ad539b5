//! Gathers the validators' signed heights for clients' nonces, so that a client need not believe
//! this node when it says how far the chain has got.

use std::sync::Arc;

use commonware_macros::select;
use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tokio::sync::oneshot;
use tollway_core::sync::{
    ReadRound,
    limits::{QUORUM_TIMEOUT, READ_GAP_A_VALIDATOR},
};
use tollway_host::{Host, Watch, watch::or_never};
use tollway_p2p::{PeerId, Peers, Request, Response};
use tollway_protocol::{
    ChainSpec, Hash, Height, Nonce, SecretKey, SignedHeight, Survey, merkle::Tree,
};

use super::{Freshness, ProvedSlice};
use crate::limits;

#[derive(Clone)]
pub struct Surveys {
    pub host: Host,
    pub peers: Peers,
    pub spec: Arc<ChainSpec>,
    pub identity: SecretKey,
    pub freshness: Freshness,
    pub newest_slice: Watch<Option<ProvedSlice>>,
    /// Reads for which nobody has been asked yet. While there are any, a round is about to begin.
    pub waiting: Watch<Vec<(Nonce, oneshot::Sender<Survey>)>>,
}

impl Surveys {
    /// This validator's own answer. It has one only while it answers for fresh reads.
    pub fn answer(&self, challenge: Hash) -> Option<SignedHeight> {
        let (me, voted) = (self.peers.index_of(self.peers.me())?, self.freshness.answer()?.voted);
        Some(SignedHeight::sign(
            &self.spec,
            self.peers.epoch().number_of(me),
            &self.identity,
            challenge,
            voted,
        ))
    }

    /// `None` if no quorum answers in time.
    pub async fn survey(&self, nonce: Nonce) -> Option<Survey> {
        let (read, survey) = oneshot::channel();
        let is_first = self.waiting.update(|waiting| {
            waiting.push((nonce, read));
            waiting.len() == 1
        });
        if is_first {
            self.host.spawn("survey", self.clone().round());
        }
        survey.await.ok()
    }

    /// The pause gathers nonces, and bounds the signatures that clients can make validators spend.
    async fn round(self) {
        self.host.sleep(READ_GAP_A_VALIDATOR * self.peers.epoch().validators().len() as u32).await;
        let reads = self.waiting.update(std::mem::take);
        let tree = Tree::new(reads.iter().map(|(nonce, _)| nonce.leaf()).collect());
        let Some(heights) = self.lowest_quorum(tree.root()).await else { return };
        let nonces = reads.len() as u32;
        for (nonce_number, (_, read)) in (0..).zip(reads) {
            let siblings = tree.prove([nonce_number as usize]);
            _ = read.send(Survey { nonces, nonce_number, siblings, heights: heights.clone() });
        }
    }

    /// A liar may sign a height that no block will reach, so it listens until the bound is tight. That can
    /// still be a liar's next block, so it listens on for as long as the proof would have to wait anyway.
    async fn lowest_quorum(&self, challenge: Hash) -> Option<Vec<SignedHeight>> {
        let Self { host, peers, .. } = self;
        let asked = peers.validators().map(|peer| self.ask(peer, challenge));
        let mut answers = FuturesUnordered::from_iter(asked).filter_map(ready);
        let (mut round, mut heights) =
            (ReadRound::new(peers.epoch().quorum(), peers.epoch().faults()), Vec::new());
        let tighten = async {
            while !round.is_tight() || round.bound().is_some_and(|it| self.awaits(it)) {
                select! {
                    answer = answers.next() => {
                        let Some(signed) = answer else { break };
                        round.record_height(signed.voted);
                        heights.push(signed);
                    },
                    () = or_never(round.is_tight().then(|| host.sleep(limits::SURVEY_POLL))) => {},
                }
            }
        };
        host.timeout(QUORUM_TIMEOUT, tighten).await;
        round.bound()?;
        heights.sort_by_key(|signed| signed.voted);
        heights.truncate(peers.epoch().quorum());
        heights.sort_by_key(|signed| signed.validator);
        Some(heights)
    }

    /// Whether nothing at this height is final here. No further answer can bring the bound below a final slice.
    fn awaits(&self, height: Height) -> bool {
        let sliced = self.newest_slice.read(|it| it.as_ref().map(|it| it.finality.header.height));
        self.freshness.awaits(height) && sliced < Some(height)
    }

    /// One false signature would spoil the proof, and clients would blame this node.
    async fn ask(&self, peer: PeerId, challenge: Hash) -> Option<SignedHeight> {
        if peer == self.peers.me() {
            return self.answer(challenge);
        }
        let response = self.peers.ask(peer, Request::SignedHeight(challenge), QUORUM_TIMEOUT);
        let Response::SignedHeight(signed) = response.await? else { return None };
        (signed.validator == self.peers.epoch().number_of(self.peers.index_of(peer)?)
            && signed.verify(&self.spec, self.peers.epoch(), challenge).is_ok())
        .then_some(signed)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::future::join_all;
    use tollway_host::testing::Testbed;
    use tollway_p2p::testing::ScriptedPeers;
    use tollway_protocol::ValidatorSecret;

    use super::*;

    const FOLLOWER: PeerId = PeerId(4);

    #[derive(Clone, Copy)]
    enum Says {
        At(u64),
        Late(u64),
        Nothing,
        ForAnotherChallenge,
        /// Passes on what validator 0 signed.
        AsAnother,
    }

    fn follower_among(bed: &Testbed, says: [Says; 4]) -> Surveys {
        let identity = |number: u16| ValidatorSecret::from_seed([number as u8; 32]).identity;
        let (host, spec) = (bed.host.clone(), bed.spec.clone());
        let peers = bed.peers_of(FOLLOWER, true, move |peer, request| {
            let (host, spec) = (host.clone(), spec.clone());
            async move {
                let Request::SignedHeight(challenge) = request else { return None };
                let (signer, challenge, height) = match says[peer.index()] {
                    Says::At(height) => (peer.0, challenge, height),
                    Says::Late(height) => {
                        host.sleep(Duration::from_millis(100)).await;
                        (peer.0, challenge, height)
                    }
                    Says::Nothing => return None,
                    Says::ForAnotherChallenge => (peer.0, Hash::ZERO, 50),
                    Says::AsAnother => (0, challenge, 50),
                };
                let signed =
                    SignedHeight::sign(&spec, signer, &identity(signer), challenge, Height(height));
                Some(Response::SignedHeight(signed))
            }
        });
        let (host, spec) = (bed.host.clone(), bed.spec.clone());
        let freshness =
            Freshness::new(host.clone(), peers.clone(), spec.clone(), || Some(Height(50)));
        let (identity, waiting) = (identity(FOLLOWER.0), Watch::default());
        Surveys { host, peers, spec, identity, freshness, newest_slice: Watch::default(), waiting }
    }

    #[test]
    fn a_survey_verifies_and_can_be_met_whatever_one_liar_answers() {
        use Says::*;
        for (case, liar, last, expected) in [
            ("too high", At(u64::MAX), Late(51), Some(51)),
            ("one too high", At(51), Late(50), Some(50)),
            ("too low", At(0), Late(51), Some(50)),
            ("silent", Nothing, At(51), Some(51)),
            ("a false signature", ForAnotherChallenge, Late(51), Some(51)),
            ("another's word", AsAnother, Late(51), Some(51)),
            ("no quorum", AsAnother, Nothing, None),
        ] {
            Testbed::run(4, 3, async |bed| {
                let (surveys, nonce) =
                    (follower_among(&bed, [At(50), liar, At(50), last]), Nonce([1; 16]));
                let bound = surveys.survey(nonce).await.map(|it| it.verify(&bed.spec, nonce));
                assert_eq!(bound, expected.map(|height| Ok(Height(height))), "{case}");
            });
        }
    }

    #[test]
    fn reads_share_a_round_and_each_gets_a_path_from_its_own_nonce() {
        Testbed::run(4, 3, async |bed| {
            let surveys = follower_among(&bed, [Says::At(50); 4]);
            let read = async |number| {
                let survey = surveys.survey(Nonce([number; 16])).await.unwrap();
                assert_eq!(survey.verify(&bed.spec, Nonce([number; 16])), Ok(Height(50)));
                assert!(survey.verify(&bed.spec, Nonce([number + 1; 16])).is_err());
            };
            for rounds in 1..=2 {
                join_all((0..11).map(read)).await;
                assert_eq!(bed.requests_sent(), 4 * rounds);
            }
        });
    }
}
