//! Keeps one committee's votes and lanes from nodes that work with another, which would take them for lies.
//!
//! Most requests pass, since they are how a node that is behind catches up.

use std::{
    collections::BTreeSet,
    future::ready,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use bytes::Bytes;
use futures::StreamExt;
use tollway_host::Watch;
use tollway_protocol::decode;

use super::{Channel, Link, Numbered, Outbox, PeerId, Peers, Request, Shared, To};

/// A later committee's messages end with its number and this. The first's are left as they are. None of
/// those ends so, since a valid signature's last byte is small.
const TRAILER: [u8; 8] = *b"tollway\xff";
pub(super) const LABEL_BYTES: usize = size_of::<u64>() + TRAILER.len();

/// The committee whose messages a node sends and takes.
#[derive(Clone, Default)]
pub struct CommitteeLabel {
    committee: Arc<AtomicU64>,
    is_applied: Arc<AtomicBool>,
    peers: Arc<OnceLock<Weak<Shared>>>,
    /// The peers that have claimed to work with a later committee.
    pub ahead: Watch<BTreeSet<PeerId>>,
}

struct Labelling {
    outbox: Arc<dyn Outbox>,
    committee: Arc<AtomicU64>,
}

impl CommitteeLabel {
    /// Only the first call does anything. A node makes one as it starts, so whoever puts something in its
    /// link that reads messages makes one before that.
    pub fn apply(&self, link: Link) -> Link {
        if self.is_applied.swap(true, SeqCst) {
            return link;
        }
        let mut channels = Channel::ALL.into_iter();
        let inboxes = link.inboxes.map(|inbox| {
            let (channel, label) = (channels.next().expect("each has an inbox"), self.clone());
            if !is_labelled(channel) {
                return inbox;
            }
            inbox.filter_map(move |(peer, bytes)| ready(label.take(peer, channel, bytes))).boxed()
        });
        let outbox = Arc::new(Labelling { outbox: link.outbox, committee: self.committee.clone() });
        Link { outbox, inboxes, ..link }
    }

    pub fn set(&self, committee: u64) {
        self.committee.store(committee, SeqCst);
        self.ahead.update(BTreeSet::clear);
    }

    /// What is dropped here then counts against its sender's rate limit too.
    pub fn charge_through(&self, peers: &Peers) {
        self.peers.get_or_init(|| Arc::downgrade(&peers.0));
    }

    fn take(&self, peer: PeerId, channel: Channel, mut bytes: Bytes) -> Option<(PeerId, Bytes)> {
        let labelled = bytes.strip_suffix(&TRAILER).and_then(<[u8]>::split_last_chunk);
        let (length, theirs) = labelled
            .map_or((bytes.len(), 0), |(body, &number)| (body.len(), u64::from_le_bytes(number)));
        bytes.truncate(length);
        let ours = self.committee.load(SeqCst);
        if theirs == ours {
            return Some((peer, bytes));
        }
        if theirs > ours && !self.ahead.read(|ahead| ahead.contains(&peer)) {
            self.ahead.update(|ahead| ahead.insert(peer));
        }
        let peers = self.peers.get().and_then(Weak::upgrade);
        let is_admitted = peers.is_none_or(|it| it.inbound.admits(peer, channel, length));
        if channel != Channel::Requests || !is_admitted {
            return None;
        }
        if decode::<Numbered<Request>>(&bytes).is_ok_and(|it| it.body.is_for_one_committee()) {
            // A number alone is answered with nothing, so the asker does not wait.
            bytes.truncate(size_of::<u64>());
        }
        Some((peer, bytes))
    }
}

impl Outbox for Labelling {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        let committee = self.committee.load(SeqCst);
        if committee == 0 || !is_labelled(channel) {
            return self.outbox.send(to, channel, bytes);
        }
        let labelled = [&bytes[..], &committee.to_le_bytes(), &TRAILER].concat();
        self.outbox.send(to, channel, labelled.into());
    }

    fn block(&self, peer: PeerId) {
        self.outbox.block(peer);
    }
}

fn is_labelled(channel: Channel) -> bool {
    channel.is_for_one_committee() || channel == Channel::Requests
}
