//! Our channels, in the shapes that the engine expects.

use std::{fmt, io, num::NonZeroUsize, sync::Arc, time::SystemTime};

use bytes::Bytes;
use commonware_actor::{Feedback, Unreliable};
use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::{CheckedSender, LimitedSender, Message, Receiver, Recipients};
use commonware_runtime::IoBufs;
use futures::StreamExt;
use tollway_p2p::{Channel, Inbox, Peers, To};

use crate::limits;

pub fn channel(peers: &Peers, channel: Channel, inbox: Inbox) -> (Outgoing, Incoming) {
    let sender = peers.clone();
    channel_through(peers, channel, inbox, move |to, bytes| sender.send(to, channel, bytes))
}

/// What the engine sends on this channel goes to `send`, in the engine's own task.
pub fn channel_through(
    peers: &Peers,
    channel: Channel,
    inbox: Inbox,
    send: impl Fn(To, Bytes) + Send + Sync + 'static,
) -> (Outgoing, Incoming) {
    let outgoing = Outgoing { peers: peers.clone(), send: Arc::new(send) };
    (outgoing, Incoming { peers: peers.clone(), channel, inbox })
}

#[derive(Clone)]
pub struct Outgoing {
    peers: Peers,
    send: Arc<dyn Fn(To, Bytes) + Send + Sync>,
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
        let Outgoing { peers, send } = self.outgoing;
        let known = |key: &PublicKey| peers.directory().peer(key);
        let to = match self.recipients {
            Recipients::All => To::All,
            _ => To::Some(self.recipients().iter().filter_map(known).collect()),
        };
        send(to, Bytes::from(message.into().coalesce()));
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
