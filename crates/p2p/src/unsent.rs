//! Bounds in bytes what waits for each peer's socket.
//!
//! The transport's queue for a peer counts messages. A liar that asks for long answers and reads them
//! slowly would hold a gigabyte there. So each long message counts against its peer until the transport
//! has written or dropped it, and what does not fit is lost, as it would be on a full queue.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;

use super::{Channel, Directory, Outbox, PeerId, To};
use crate::limits;

pub struct BoundedOutbox<O> {
    transport: O,
    /// By [`PeerId`].
    unsent: Vec<Arc<AtomicUsize>>,
    bytes_max: usize,
    directory: Option<Directory>,
}

/// One peer's hold on a message, whose bytes may be shared with other peers.
struct Unsent {
    bytes: Bytes,
    total: Arc<AtomicUsize>,
}

impl<O> BoundedOutbox<O> {
    pub fn new(transport: O, nodes: usize) -> Self {
        let (least, most) = limits::UNSENT_BYTES_A_PEER.into_inner();
        let bytes_max = (limits::UNSENT_BYTES / nodes).clamp(least, most);
        Self {
            transport,
            unsent: (0..nodes).map(|_| Arc::default()).collect(),
            bytes_max,
            directory: None,
        }
    }

    /// Makes room for the peers that `directory` may yet list.
    pub fn growing_with(mut self, directory: &Directory) -> Self {
        self.unsent.resize_with(directory.capacity(), Arc::default);
        Self { directory: Some(directory.clone()), ..self }
    }
}

impl<O: Outbox> Outbox for BoundedOutbox<O> {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        // Votes and whatever is as short are bounded only by their number.
        if bytes.len() <= limits::ENGINE_MESSAGE_BYTES_MAX {
            return self.transport.send(to, channel, bytes);
        }
        let peers = match to {
            To::All => match &self.directory {
                Some(directory) => directory.peers(),
                None => (0..self.unsent.len() as u16).map(PeerId).collect(),
            },
            To::One(peer) => vec![peer],
            To::Some(peers) => peers,
        };
        // Answers get half, so that a peer which is catching up still gets the lanes' batches.
        let is_answer = matches!(channel, Channel::Gaps | Channel::Responses);
        let bytes_max = if is_answer { self.bytes_max / 2 } else { self.bytes_max };
        for peer in peers {
            let total = self.unsent[peer.index()].clone();
            let before = total.fetch_add(bytes.len(), Relaxed);
            let unsent = Unsent { bytes: bytes.clone(), total };
            if before + bytes.len() <= bytes_max {
                self.transport.send(To::One(peer), channel, Bytes::from_owner(unsent));
            }
        }
    }

    fn block(&self, peer: PeerId) {
        self.transport.block(peer);
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Unsent {
    fn drop(&mut self) {
        self.total.fetch_sub(self.bytes.len(), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    const MB: usize = 1 << 20;

    /// Peer 1 reads nothing. The others read everything at once.
    #[derive(Default)]
    struct Sockets {
        queued: Mutex<Vec<Bytes>>,
        read: AtomicUsize,
    }

    impl Outbox for Sockets {
        fn send(&self, to: To, _: Channel, bytes: Bytes) {
            match to {
                To::One(PeerId(1)) => self.queued.lock().push(bytes),
                _ => _ = self.read.fetch_add(1, Relaxed),
            }
        }

        fn block(&self, _: PeerId) {}
    }

    #[test]
    fn a_peer_that_does_not_read_holds_only_its_part_and_costs_the_others_nothing() {
        let (outbox, long) =
            (BoundedOutbox::new(Sockets::default(), 100), Bytes::from(vec![0; MB]));
        let queued = || outbox.transport.queued.lock().len();
        (0..100).for_each(|_| outbox.send(To::One(PeerId(1)), Channel::Responses, long.clone()));
        assert_eq!(queued(), 8);
        (0..100).for_each(|_| outbox.send(To::All, Channel::Frames, long.clone()));
        assert_eq!((queued(), outbox.transport.read.load(Relaxed)), (16, 99 * 100));
        outbox.send(To::One(PeerId(1)), Channel::Votes, vec![0; 200].into());
        assert_eq!(queued(), 17);

        outbox.transport.queued.lock().clear();
        outbox.send(To::One(PeerId(1)), Channel::Responses, long);
        assert_eq!(queued(), 1);
    }
}
