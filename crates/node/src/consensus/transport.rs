//! Our channels, in the shapes that the engine expects.

use std::{fmt, num::NonZeroUsize, sync::Arc, time::SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_codec::Decode;
use commonware_consensus::simplex::types::Certificate;
use commonware_cryptography::{certificate::Verifier, ed25519::PublicKey, sha256};
use commonware_p2p::{
    BlockedSubscription, Blocker, CheckedSender, LimitedSender, Message, Receiver, Recipients,
};
use commonware_runtime::IoBufs;
use commonware_utils::{channel::ring, ordered::Set};
use futures::StreamExt;
use parking_lot::Mutex;
use tollway_protocol::{Finalization, VoteScheme};

use super::{Consensus, suspects::Suspects};
use crate::{
    Priority, Watch, limits,
    p2p::{Channel, Inbox, Peers, To},
};

/// Follows finalizations while no engine runs: on a follower, or a validator that may not vote yet.
pub async fn overhear(consensus: &Consensus, certificates: &mut Inbox) {
    let Consensus { host, network, peers, .. } = consensus;
    let bounds = network.vote_verifier().certificate_codec_config();
    while let Some((peer, bytes)) = certificates.next().await {
        let certificate = Certificate::<VoteScheme, sha256::Digest>::decode_cfg(bytes, &bounds);
        let Ok(Certificate::Finalization(finalization)) = certificate else { continue };
        if finalization.proposal.round.view().get() <= consensus.finalized_view() {
            continue;
        }
        let (network, encoded) = (network.clone(), Finalization::from(&finalization));
        match host.compute(Priority::Vote, move || network.finalized(&encoded)).await {
            Ok(_) => {
                consensus.witness.saw(&Finalization::from(&finalization));
                consensus.learn(&finalization);
            }
            Err(_) => peers.block(peer, "a false finalization"),
        }
    }
}

pub fn channel(peers: &Peers, channel: Channel, inbox: Inbox) -> (Outgoing, Incoming) {
    let outgoing = Outgoing { peers: peers.clone(), channel, last_sent: Watch::default() };
    (outgoing, Incoming { peers: peers.clone(), channel, inbox })
}

#[derive(Clone)]
pub struct Outgoing {
    peers: Peers,
    channel: Channel,
    pub last_sent: Watch<Option<Bytes>>,
}

pub struct Addressed<'a> {
    outgoing: &'a Outgoing,
    recipients: Recipients<PublicKey>,
}

impl LimitedSender for Outgoing {
    type PublicKey = PublicKey;
    type Checked<'a> = Addressed<'a>;

    fn check(&mut self, recipients: Recipients<PublicKey>) -> Result<Addressed<'_>, SystemTime> {
        Ok(Addressed { outgoing: self, recipients })
    }
}

impl CheckedSender for Addressed<'_> {
    type PublicKey = PublicKey;

    fn recipients(&self) -> Vec<PublicKey> {
        match &self.recipients {
            Recipients::All => self.outgoing.peers.directory().keys().to_vec(),
            Recipients::Some(keys) => keys.clone(),
            Recipients::One(key) => vec![key.clone()],
        }
    }

    fn send(self, message: impl Into<IoBufs> + Send, _: bool) -> Unreliable<Feedback> {
        let Outgoing { peers, channel, last_sent } = self.outgoing;
        let known = |key: &PublicKey| peers.directory().peer(key);
        let to = match self.recipients {
            Recipients::All => To::All,
            _ => To::Some(self.recipients().iter().filter_map(known).collect()),
        };
        let bytes = Bytes::from(message.into().coalesce());
        last_sent.set(Some(bytes.clone()));
        peers.send(to, *channel, bytes);
        Unreliable::new(Feedback::Ok)
    }
}

pub struct Incoming {
    peers: Peers,
    channel: Channel,
    inbox: Inbox,
}

#[derive(Debug, thiserror::Error)]
#[error("the channel is closed")]
pub struct Closed;

impl fmt::Debug for Incoming {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.channel.fmt(formatter)
    }
}

impl Receiver for Incoming {
    type Error = Closed;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> Result<Message<PublicKey>, Closed> {
        loop {
            let (peer, bytes) = self.inbox.next().await.ok_or(Closed)?;
            if self.peers.is_validator(peer) {
                return Ok((self.peers.directory().keys()[peer.index()].clone(), bytes.into()));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        limits::ENGINE_MAILBOX
    }
}

/// Passes on the engine's complaints. It is never told who is blocked, since blocks are short.
#[derive(Clone)]
pub struct Complaints {
    peers: Peers,
    suspects: Suspects,
    subscribers: Arc<Mutex<Vec<ring::Sender<Set<PublicKey>>>>>,
}

impl Complaints {
    pub fn new(peers: Peers, suspects: Suspects) -> Self {
        Self { peers, suspects, subscribers: Arc::default() }
    }
}

impl Blocker for Complaints {
    type PublicKey = PublicKey;

    fn block(&mut self, key: PublicKey) -> Feedback {
        if let Some(peer) = self.peers.directory().peer(&key) {
            self.suspects.add(peer);
            self.peers.block(peer, "a bad vote or certificate");
        }
        Feedback::Ok
    }

    fn blocked(&mut self) -> BlockedSubscription<PublicKey> {
        let (subscriber, subscription) = ring::channel(NonZeroUsize::MIN);
        self.subscribers.lock().push(subscriber);
        subscription
    }
}
