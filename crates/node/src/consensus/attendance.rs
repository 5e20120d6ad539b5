//! Shows [`Attendance`] the votes as they arrive, and gives its record to the lanes.

use std::sync::Arc;

use commonware_codec::DecodeExt;
use commonware_consensus::{
    Viewable,
    simplex::types::{self, Proposal},
};
use commonware_cryptography::sha256::Digest;
use futures::StreamExt;
use parking_lot::Mutex;
use tollway_core::{
    attendance::{Attendance, GRACE, Vote},
    lanes::Event,
};
use tollway_protocol::VoteScheme;

use crate::{
    Host,
    lanes::Lanes,
    p2p::{Inbox, PeerId, Peers},
};

#[derive(Clone)]
pub struct Register {
    host: Host,
    peers: Peers,
    lanes: Lanes,
    attendance: Arc<Mutex<Attendance<Proposal<Digest>>>>,
}

impl Register {
    pub fn new(host: Host, peers: Peers, lanes: Lanes) -> Self {
        let (epoch, me) = (peers.epoch(), peers.index_of(peers.me()));
        let attendance = Attendance::new(
            me.expect("only a validator runs the engine"),
            epoch.validators().len(),
            epoch.quorum(),
            epoch.rules().block_interval(),
        );
        Self { host, peers, lanes, attendance: Arc::new(Mutex::new(attendance)) }
    }

    /// Passes `votes` on unchanged. They must have been through the [filter](super::vote_filter).
    pub fn watch(&self, votes: Inbox) -> Inbox {
        let register = self.clone();
        let noted = votes.inspect(move |(peer, bytes)| {
            let vote = match types::Vote::<VoteScheme, Digest>::decode(bytes.clone()) {
                Ok(types::Vote::Notarize(vote)) => Vote::Notarize(vote.proposal),
                Ok(types::Vote::Finalize(vote)) => Vote::Finalize(vote.proposal),
                Ok(types::Vote::Nullify(_)) | Err(_) => return,
            };
            register.note(*peer, vote);
        });
        noted.boxed()
    }

    pub fn note(&self, peer: PeerId, vote: Vote<Proposal<Digest>>) {
        if let Some(voter) = self.peers.index_of(peer) {
            self.attendance.lock().note(voter, vote, self.host.clock());
        }
    }

    pub fn note_finalized(&self, proposal: Proposal<Digest>) {
        let Self { host, lanes, attendance, .. } = self.clone();
        self.host.spawn("attendance", async move {
            host.sleep(GRACE).await;
            let arrears = attendance.lock().judge(proposal.view().get(), proposal, host.clock());
            lanes.apply(Event::Arrears(arrears));
        });
    }
}
