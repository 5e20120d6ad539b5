//! Runs the [`Sealer`]: sends this validator's votes to finalize sealed, and opens the others'.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, channel::mpsc};
use parking_lot::Mutex;
use tollway_core::sync::{SealedVote, Sealer, limits::SEALING_VALIDATORS_MAX};
use tollway_host::Host;
use tollway_p2p::{Channel, Inbox, PeerId, Peers, To};
use tollway_protocol::{Hash, Rules, ValidatorIndex, Version, decode, encode};

use super::{relay::is_large, vote_sum::VoteSum};
use crate::sync::Witness;

#[derive(Clone)]
pub struct Sealing {
    peers: Peers,
    witness: Witness,
    sum: VoteSum,
    me: ValidatorIndex,
    /// `None` in a committee that is too large to gain by it.
    state: Option<Arc<Mutex<State>>>,
}

struct State {
    sealer: Sealer,
    opened: mpsc::Sender<(PeerId, Bytes)>,
}

impl Sealing {
    /// Also returns the votes that are opened. Nothing has checked their signatures.
    pub fn start(host: &Host, peers: Peers, witness: Witness, sum: VoteSum) -> (Self, Inbox) {
        let me = peers.index_of(peers.me()).expect("only a validator runs the engine");
        let (validators, quorum) = (peers.epoch().validators().len(), peers.epoch().quorum());
        let (opened, votes) = mpsc::channel(validators);
        let state = (validators <= SEALING_VALIDATORS_MAX).then(|| {
            let seed = Hash::tagged("seed", &[(); 4].map(|()| host.random()));
            Arc::new(Mutex::new(State {
                sealer: Sealer::new(me, validators, quorum, seed),
                opened,
            }))
        });
        let sealing = Self { peers, witness, sum, me, state };
        host.spawn("open_votes", sealing.clone().listen());
        (sealing, votes.boxed())
    }

    /// Whether sealed votes are left to commit a view by themselves. Where there are slices, every validator seals.
    pub fn is_enough(&self, rules: &Rules) -> bool {
        self.state.is_some() && is_large(&self.peers) && rules.slices() > 1
    }

    /// Call it once the vote is saved, and the witness has seen this validator leave its view.
    pub fn send(&self, view: u64, finalize_vote: &Bytes, version: Version) {
        let Some(state) = &self.state else { return };
        assert!(self.witness.entered_view() > view, "a guard could be told too little");
        let answers_given = |validator| self.witness.answers_given(self.peers.peer_of(validator));
        // Release 0.4.0 would disconnect whoever seals more than a vote.
        let vote = if version >= Version::IN_ORDER {
            self.sum.with_coordinate(finalize_vote)
        } else {
            finalize_vote.to_vec()
        };
        let Some((keys, sealed)) = state.lock().sealer.seal(view, &vote, answers_given) else {
            return;
        };
        let bytes = encode(&sealed);
        for (validator, key) in (0..).map(ValidatorIndex).zip(&keys) {
            if validator != self.me {
                let to = To::One(self.peers.peer_of(validator));
                self.peers.send(to, Channel::SealedVotes, [&key.0[..], &bytes].concat());
            }
        }
        self.receive(self.me, keys[self.me.index()], sealed);
    }

    async fn listen(self) {
        let mut inbox = self.peers.take_inbox(Channel::SealedVotes);
        while let Some((peer, bytes)) = inbox.next().await {
            if let Ok((key, sealed)) = decode(&bytes)
                && let Some(voter) = self.peers.index_of(peer)
                && voter != self.me
            {
                self.receive(voter, key, sealed);
            }
        }
    }

    fn receive(&self, voter: ValidatorIndex, key: Hash, sealed: SealedVote) {
        let Some(state) = &self.state else { return };
        let State { sealer, opened } = &mut *state.lock();
        for (voter, vote) in sealer.receive(voter, key, sealed) {
            // An engine that is a whole view behind can wait for the held votes.
            let _ = opened.try_send((self.peers.peer_of(voter), self.sum.take_coordinate(vote)));
        }
    }
}
