//! A node's connection to its peers, as bytes in and bytes out.
//!
//! A [`Link`] is a plain value, so whoever starts a node can put something in between.

use std::{num::NonZeroU32, sync::Arc};

use bytes::Bytes;
use commonware_cryptography::ed25519;
use commonware_p2p::{Blocker, Receiver, Recipients, Sender};
use commonware_runtime::Quota;
use futures::{StreamExt, stream::BoxStream};
use parking_lot::Mutex;
pub use tollway_core::PeerId;
use tollway_protocol::limits::CHANGE_BYTES_MAX;

use super::{Directory, unsent::BoundedOutbox};
use crate::limits;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum To {
    All,
    One(PeerId),
    Some(Vec<PeerId>),
}

/// Each has its own queue and quota, so that a flood on one does not crowd out another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Channel {
    /// The engine's votes.
    Votes,
    /// The engine's notarizations, nullifications and finalizations.
    Certificates,
    /// The engine's requests for certificates that it missed, and their answers.
    Repairs,
    /// A leader's [`Cut`](tollway_core::lanes::Cut), and each validator's word that it has
    /// [`Saved`](tollway_core::voter::Saved) the block.
    Cuts,
    /// Each validator's [`Frame`](tollway_core::lanes::Frame)s.
    Frames,
    /// The [`Repair`](tollway_core::lanes::Repair) of gaps in lanes.
    Gaps,
    /// Clients' transfers, for the receiver's lane.
    Forwards,
    Requests,
    Responses,
    /// The view that a validator has entered. Votes to finalize wait for a quorum of these.
    Entered,
    /// Votes to finalize, each a [`SealedVote`](tollway_core::sync::SealedVote).
    SealedVotes,
}

impl Channel {
    pub const ALL: [Self; 11] = [
        Self::Votes,
        Self::Certificates,
        Self::Repairs,
        Self::Cuts,
        Self::Frames,
        Self::Gaps,
        Self::Forwards,
        Self::Requests,
        Self::Responses,
        Self::Entered,
        Self::SealedVotes,
    ];

    /// Messages from one peer. Far above honest need: a sender drops what is over, and a receiver stops
    /// reading the whole connection until the quota allows more. The transport sizes its queues by the burst.
    pub fn quota(self) -> Quota {
        let (per_second, burst) = match self {
            Self::Votes
            | Self::Certificates
            | Self::Repairs
            | Self::Cuts
            | Self::Entered
            | Self::SealedVotes => (512, 64),
            Self::Gaps | Self::Forwards => (1024, 64),
            Self::Frames | Self::Requests | Self::Responses => (4096, 256),
        };
        let count = |count| NonZeroU32::new(count).expect("no quota is zero");
        Quota::per_second(count(per_second)).allow_burst(count(burst))
    }

    /// No honest node sends a longer one.
    pub fn message_bytes_max(self) -> usize {
        match self {
            Self::Votes | Self::Certificates | Self::Repairs | Self::SealedVotes => {
                limits::ENGINE_MESSAGE_BYTES_MAX
            }
            Self::Entered => size_of::<u64>(),
            Self::Cuts => limits::CUT_BYTES_MAX + CHANGE_BYTES_MAX,
            Self::Frames | Self::Forwards => limits::FRAME_BYTES_MAX,
            Self::Requests => limits::REQUEST_BYTES_MAX + CHANGE_BYTES_MAX,
            Self::Gaps | Self::Responses => limits::MESSAGE_BYTES_MAX,
        }
    }

    /// Whether its messages mean something only among one committee. Each committee then reads it afresh.
    pub(super) fn is_for_one_committee(self) -> bool {
        match self {
            Self::Votes
            | Self::Certificates
            | Self::Repairs
            | Self::Cuts
            | Self::Frames
            | Self::Gaps
            | Self::Entered
            | Self::SealedVotes => true,
            Self::Forwards | Self::Requests | Self::Responses => false,
        }
    }

    /// Whether it carries transfers that are not ordered yet.
    pub(super) fn is_for_lanes(self) -> bool {
        matches!(self, Self::Frames | Self::Gaps | Self::Forwards)
    }

    /// Whether a message of this length is sent ahead of bulk data.
    fn is_urgent(self, bytes: usize) -> bool {
        match self {
            Self::Frames | Self::Forwards => false,
            Self::Gaps | Self::Responses => bytes <= limits::URGENT_BYTES_MAX,
            Self::Votes
            | Self::Certificates
            | Self::Repairs
            | Self::Cuts
            | Self::Requests
            | Self::Entered
            | Self::SealedVotes => true,
        }
    }
}

pub type Inbox = BoxStream<'static, (PeerId, Bytes)>;

/// Sends without waiting, and without promise of delivery.
pub trait Outbox: Send + Sync {
    fn send(&self, to: To, channel: Channel, bytes: Bytes);

    /// Disconnects a peer that provably misbehaved, for a while.
    fn block(&self, peer: PeerId);
}

pub struct Link {
    pub directory: Directory,
    pub outbox: Arc<dyn Outbox>,
    /// In the order of [`Channel::ALL`].
    pub inboxes: [Inbox; Channel::ALL.len()],
}

/// Makes a [`Link`] of a Commonware network's channels, given in the order of [`Channel::ALL`].
pub fn bridge<S, R, B>(
    directory: Directory,
    channels: [(S, R); Channel::ALL.len()],
    blocker: B,
) -> Link
where
    S: Sender<PublicKey = ed25519::PublicKey>,
    R: Receiver<PublicKey = ed25519::PublicKey>,
    B: Blocker<PublicKey = ed25519::PublicKey>,
{
    let mut senders = Vec::new();
    let inboxes = channels.map(|(sender, receiver)| {
        senders.push(Mutex::new(sender));
        inbox_of(directory.clone(), receiver)
    });
    let outbox = Transport { directory: directory.clone(), senders, blocker: Mutex::new(blocker) };
    let outbox = BoundedOutbox::new(outbox, directory.keys().len()).growing_with(&directory);
    Link { directory, outbox: Arc::new(outbox), inboxes }
}

/// What listed peers send on one of a Commonware network's channels.
pub fn inbox_of(
    directory: Directory,
    receiver: impl Receiver<PublicKey = ed25519::PublicKey>,
) -> Inbox {
    let messages = futures::stream::unfold(receiver, async |mut receiver| {
        Some((receiver.recv().await.ok()?, receiver))
    });
    let known = messages.filter_map(move |(key, bytes)| {
        std::future::ready(directory.peer(&key).map(|peer| (peer, Bytes::from(bytes))))
    });
    known.fuse().boxed()
}

struct Transport<S, B> {
    directory: Directory,
    senders: Vec<Mutex<S>>,
    blocker: Mutex<B>,
}

impl<S, B> Outbox for Transport<S, B>
where
    S: Sender<PublicKey = ed25519::PublicKey>,
    B: Blocker<PublicKey = ed25519::PublicKey>,
{
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        // The transport would panic.
        if bytes.len() > limits::MESSAGE_BYTES_MAX {
            return;
        }
        let key = |peer: PeerId| self.directory.key(peer).expect("every peer is listed");
        let recipients = match to {
            To::All => Recipients::All,
            To::One(peer) => Recipients::One(key(peer)),
            To::Some(peers) => Recipients::Some(peers.into_iter().map(key).collect()),
        };
        let is_urgent = channel.is_urgent(bytes.len());
        self.senders[channel as usize].lock().send(recipients, bytes, is_urgent);
    }

    fn block(&self, peer: PeerId) {
        self.blocker.lock().block(self.directory.key(peer).expect("every peer is listed"));
    }
}
