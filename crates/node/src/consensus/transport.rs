//! Our channels, in the shapes that the engine expects.

use std::{fmt, io, num::NonZeroUsize, time::SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use futures::StreamExt;
use tollway_core::sync::Signed;

use crate::{
    Watch, limits,
    p2p::{Channel, Inbox, Peers, To},
    sync::Evidence,
};

pub fn channel(peers: &Peers, channel: Channel, inbox: Inbox) -> (Outgoing, Incoming) {
    let (last_sent, last_vote) = (Watch::default(), None);
    let outgoing = Outgoing { peers: peers.clone(), channel, last_sent, last_vote };
    (outgoing, Incoming { peers: peers.clone(), channel, inbox })
}

#[derive(Clone)]
pub struct Outgoing {
    peers: Peers,
    channel: Channel,
    pub last_sent: Watch<Option<Bytes>>,
    /// On the channel of votes: [`crate::Setup::last_vote`].
    pub last_vote: Option<Watch<Option<Signed>>>,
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
        let Outgoing { peers, channel, last_sent, last_vote } = self.outgoing;
        let known = |key: &PublicKey| peers.directory().peer(key);
        let to = match self.recipients {
            Recipients::All => To::All,
            _ => To::Some(self.recipients().iter().filter_map(known).collect()),
        };
        let bytes = Bytes::from(message.into().coalesce());
        last_sent.set(Some(bytes.clone()));
        peers.send(to, *channel, bytes.clone());
        if let Some(last_vote) = last_vote {
            let sent = Evidence::leading_vote(bytes).map(|vote| vote.signed);
            last_vote.update(|last| *last = sent.max(*last));
        }
        Unreliable::new(Feedback::Ok)
    }
}

pub struct Incoming {
    peers: Peers,
    channel: Channel,
    inbox: Inbox,
}

impl fmt::Debug for Incoming {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.channel.fmt(formatter)
    }
}

impl Receiver for Incoming {
    type Error = io::Error;
    type PublicKey = PublicKey;

    async fn recv(&mut self) -> io::Result<Message<PublicKey>> {
        loop {
            let (peer, bytes) = self.inbox.next().await.ok_or(io::ErrorKind::BrokenPipe)?;
            if self.peers.is_validator(peer) {
                return Ok((self.peers.directory().keys()[peer.index()].clone(), bytes.into()));
            }
        }
    }

    fn capacity(&self) -> NonZeroUsize {
        limits::ENGINE_INBOX
    }
}
