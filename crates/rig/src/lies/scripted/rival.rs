//! Has a committee's last block commit as a repeat, after a rival slice of a later view was notarized.
//!
//! It is for four validators. In the order of leaders they are A, this liar, B and C. The links from A and B
//! to C have to be down from before the last block is proposed. The liar behaves until then.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{
        Finalization, Finalize, Notarization, Notarize, Nullification, Nullify, Proposal,
    },
    types::View,
};
use commonware_cryptography::sha256::Digest;
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use tollway_core::{
    lanes::{Cut, CutKind, Reach},
    sync::Progress,
    term::Term,
};
use tollway_host::{Host, Watch};
use tollway_node::{Leaders, Node, Setup};
use tollway_p2p::{Channel, Link, Numbered, Outbox, PeerId, Request, Response, To};
use tollway_protocol::{
    Block, ChainSpec, Epoch, Height, SecretKey, SignedHeight, Slice, VoteScheme, decode, encode,
};

use super::Interceptor;
use crate::lies::collusion::{Certificate, Vote};

const PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rival {
    /// A and B are shown the rival's notarization.
    Shown,
    /// They are not. All else is the same.
    Kept,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Honest,
    /// The node inside neither hears nor casts votes.
    Scripted,
    /// It goes on with the new committee, and answers A and B as a member of the old one.
    TwoFaced,
}

pub struct RivalLiar {
    host: Host,
    spec: Arc<ChainSpec>,
    old: Arc<Epoch>,
    signer: VoteScheme,
    identity: SecretKey,
    wire: Arc<dyn Outbox>,
    peers: Vec<PeerId>,
    me: PeerId,
    /// A, B and C.
    roles: [PeerId; 3],
    rival: Rival,
    stage: Watch<Stage>,
    last_cut: Watch<Option<Cut>>,
    votes: Watch<Vec<Vote>>,
}

impl RivalLiar {
    pub fn new(link: &Link, host: &Host, setup: &Setup, rival: Rival) -> Self {
        let old = setup.spec.sitting().clone();
        let roster = link.directory.roster(&old);
        let me = link.directory.peer_with_identity(&setup.secret.identity.public()).unwrap();
        let leaders = Leaders::new(&setup.spec);
        let mut order = leaders.from(1).map(|it| roster.peer_of(it)).skip_while(|&it| it != me);
        let [_, b, c, a] = [(); 4].map(|()| order.next().unwrap());
        Self {
            host: host.clone(),
            spec: setup.spec.clone(),
            signer: old.vote_signer(&setup.secret).expect("only a validator can lie"),
            old,
            identity: setup.secret.identity.clone(),
            wire: link.outbox.clone(),
            peers: link.directory.peers(),
            me,
            roles: [a, b, c],
            rival,
            stage: Watch::new(Stage::Honest),
            last_cut: Watch::default(),
            votes: Watch::default(),
        }
    }

    fn height_of(&self, cut: &Cut) -> Height {
        cut.carried.height.plus(self.spec.k())
    }

    fn answer_as_before(&self, peer: PeerId, bytes: &Bytes) {
        let voted = self.height_of(&self.last_cut.get().unwrap()).minus(1);
        let Ok(Numbered { number, body }) = decode::<Numbered<Request>>(bytes) else { return };
        let body = match body {
            Request::Progress => Response::Progress(Progress {
                voted,
                committed: voted,
                is_voting: true,
                strikes: 0,
            }),
            Request::SignedHeight(challenge) => {
                let (spec, identity) = (&self.spec, &self.identity);
                let me = self.old.number_of(self.old.index_of(&identity.public()).unwrap());
                Response::SignedHeight(SignedHeight::sign(spec, me, identity, challenge, voted))
            }
            Request::VoteReport => Response::VoteReport(Default::default()),
            Request::EnteredView => Response::EnteredView(1),
            _ => Response::Nothing,
        };
        let answer = encode(&Numbered { number, body });
        self.wire.send(To::One(peer), Channel::Responses, answer.into());
    }

    /// The last block is proposed in view v, the rival in w, and the repeat in x.
    pub async fn run(self: Arc<Self>, node: Node) {
        let [a, b, c] = self.roles;
        let last = self.last_cut.find(Option::clone).await;
        let (v, height) = (last.view, self.height_of(&last));
        let of_last = self.notarization(v).await;
        eprintln!(
            "LIAR: the last block, {height}, is notarized in view {v}, and only the liar knows"
        );
        self.nullify(v).await;

        let w = Term::of(v).next().first_view();
        let chain = node.blocks();
        let stem = chain.stem(last.parent).unwrap();
        let (begun, parent) = (stem.last(), stem.parent.header());
        let batches = stem.batches().map(|(lane, batch)| (lane, batch.clone())).collect();
        let lanes = begun.compact().lanes.clone();
        let number = begun.header().slice().unwrap_or(0) + 1;
        let so_far = Block::seal(parent, w, last.time, last.carried, batches, lanes);
        let payload = Slice::of(so_far, number).hash().into();
        let reaches = vec![Reach::default(); 4];
        let cut = Cut { view: w, reaches, kind: CutKind::Slice(number), ..last };
        self.wire.send(To::Some(vec![a, c]), Channel::Cuts, encode(&cut).into());
        let slice = Proposal::new(self.old.round(w), of_last.proposal.parent, payload);
        self.vote(&[a, c], Vote::Notarize(Notarize::sign(&self.signer, slice).unwrap()));
        let of_rival = self.notarization(w).await;
        eprintln!(
            "LIAR: a rival slice, number {number}, is notarized in view {w}, and only the liar knows"
        );
        self.show(&[a, b], Certificate::Notarization(of_last.clone()));
        self.host.sleep(PAUSE).await;
        self.nullify(w).await;

        let x = Term::of(w).next().first_view();
        let repeat = Proposal::new(self.old.round(x), View::new(v), of_last.proposal.payload);
        assert_eq!(self.notarization(x).await.proposal, repeat, "B repeats the last block");
        self.vote(&[a, b], Vote::Notarize(Notarize::sign(&self.signer, repeat.clone()).unwrap()));
        self.wire.send(To::Some(vec![a, b]), Channel::Entered, encode(&(x + 1)).into());
        let pick =
            |vote: &Vote| if let Vote::Finalize(it) = vote { Some(it.clone()) } else { None };
        let mut votes = self.two_votes(x, pick).await;
        votes.push(Finalize::sign(&self.signer, repeat).unwrap());
        let proof =
            Finalization::from_finalizes(&self.signer, non_empty![@votes.iter()], &Sequential);
        eprintln!("LIAR: A and B have voted to finalize its repeat in view {x}");

        if self.rival == Rival::Shown {
            self.show(&[a, b], Certificate::Notarization(of_rival));
        }
        self.host.sleep(5 * PAUSE).await;
        self.stage.set(Stage::TwoFaced);
        self.show(&[c], Certificate::Finalization(proof.unwrap()));
        eprintln!("LIAR: done");
    }

    /// With the liar's own, they are a quorum.
    async fn two_votes<V: PartialEq>(
        &self,
        view: u64,
        pick: impl Fn(&Vote) -> Option<V>,
    ) -> Vec<V> {
        let enough = |votes: &Vec<Vote>| {
            let of_view = votes.iter().filter(|vote| vote.view().get() == view);
            let mut picked = Vec::new();
            for vote in of_view.filter_map(&pick) {
                if !picked.contains(&vote) && picked.len() < 2 {
                    picked.push(vote);
                }
            }
            (picked.len() == 2).then_some(picked)
        };
        self.votes.find(enough).await
    }

    async fn notarization(&self, view: u64) -> Notarization<VoteScheme, Digest> {
        let pick =
            |vote: &Vote| if let Vote::Notarize(it) = vote { Some(it.clone()) } else { None };
        let mut votes = self.two_votes(view, pick).await;
        votes.push(Notarize::sign(&self.signer, votes[0].proposal.clone()).unwrap());
        Notarization::from_notarizes(&self.signer, non_empty![@votes.iter()], &Sequential).unwrap()
    }

    async fn nullify(&self, view: u64) {
        let own = Nullify::sign::<Digest>(&self.signer, self.old.round(view)).unwrap();
        self.vote(&self.roles, Vote::Nullify(own.clone()));
        let pick = |vote: &Vote| if let Vote::Nullify(it) = vote { Some(it.clone()) } else { None };
        let mut votes = self.two_votes(view, pick).await;
        votes.push(own);
        let proof =
            Nullification::from_nullifies(&self.signer, non_empty![@votes.iter()], &Sequential);
        self.show(&self.roles, Certificate::Nullification(proof.unwrap()));
        self.host.sleep(PAUSE / 4).await;
    }

    fn vote(&self, to: &[PeerId], vote: Vote) {
        self.wire.send(To::Some(to.to_vec()), Channel::Votes, vote.encode());
    }

    fn show(&self, to: &[PeerId], certificate: Certificate) {
        self.wire.send(To::Some(to.to_vec()), Channel::Certificates, certificate.encode());
    }
}

impl Interceptor for RivalLiar {
    fn hear(&self, peer: PeerId, channel: Channel, bytes: &Bytes) -> bool {
        let stage = self.stage.get();
        if stage == Stage::TwoFaced {
            let is_left_behind = self.roles[..2].contains(&peer);
            if is_left_behind && channel == Channel::Requests {
                self.answer_as_before(peer, bytes);
            }
            return !is_left_behind;
        }
        if channel == Channel::Votes
            && let Ok(vote) = Vote::decode(bytes.clone())
        {
            self.votes.update(|votes| votes.push(vote));
        }
        if stage == Stage::Honest
            && channel == Channel::Cuts
            && let Ok(cut) = decode::<Cut>(bytes)
            && cut.slice().is_none()
            && self.spec.successors_of(self.height_of(&cut)).is_some()
        {
            self.stage.set(Stage::Scripted);
            self.last_cut.set(Some(cut));
        }
        stage == Stage::Honest || !is_for_the_engine(channel)
    }
}

impl Outbox for RivalLiar {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        match self.stage.get() {
            Stage::Scripted if is_for_the_engine(channel) => {}
            Stage::Honest | Stage::Scripted => self.wire.send(to, channel, bytes),
            Stage::TwoFaced => {
                let mut peers = match to {
                    To::All => self.peers.clone(),
                    To::One(peer) => vec![peer],
                    To::Some(peers) => peers,
                };
                peers.retain(|peer| *peer != self.me && !self.roles[..2].contains(peer));
                self.wire.send(To::Some(peers), channel, bytes);
            }
        }
    }

    fn block(&self, _: PeerId) {}
}

fn is_for_the_engine(channel: Channel) -> bool {
    use Channel::*;
    matches!(channel, Votes | Certificates | Repairs | Entered | SealedVotes)
}
