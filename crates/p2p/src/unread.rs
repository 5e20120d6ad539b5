//! Bounds in bytes what each peer has waiting for a channel's reader.
//!
//! The transport's queues count messages of any length, and a channel has no reader while the node starts or
//! changes its committee. So each is emptied from the first byte into a queue in which every peer has its own
//! room. What does not fit is lost, as it would be on a full queue.
//!
//! The reader gets the peers' messages in turns, so a peer's next waits for at most one of each other peer's.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tollway_host::Host;

use super::{Channel, Inbox, Link, Outbox, PeerId, RateLimit, committees::LABEL_BYTES};
use crate::limits;

/// Reads every channel of a transport's link from now on, whether or not anything reads the result.
pub fn read_at_once(host: &Host, link: Link) -> Link {
    let mut channels = Channel::ALL.into_iter();
    let inboxes = link.inboxes.map(|inbox| {
        let channel = channels.next().expect("each has an inbox");
        let (bytes_max, outbox) = (channel.message_bytes_max() + LABEL_BYTES, link.outbox.clone());
        // The reader gets the message too, so that it logs the offence and drops the sender's backlog.
        let inbox = inbox.inspect(move |(peer, bytes)| {
            if bytes.len() > bytes_max {
                outbox.block(*peer);
            }
        });
        let cost = |bytes: usize| bytes.max(limits::UNREAD_BYTES_A_PEER / limits::UNREAD_A_PEER);
        queue(host, inbox.boxed(), link.directory.capacity(), limits::UNREAD_BYTES_A_PEER, cost)
    });
    Link { inboxes, ..link }
}

/// Empties `inbox` into a queue in which each of so many `peers` has `room`. A message takes the `cost` of its length.
pub(super) fn queue(
    host: &Host,
    mut inbox: Inbox,
    peers: usize,
    room: usize,
    cost: fn(usize) -> usize,
) -> Inbox {
    let backlog = || Backlog { messages: VecDeque::new(), room };
    let backlogs = std::iter::repeat_with(backlog).take(peers).collect();
    let unread = Arc::new(Mutex::new(Unread { backlogs, turns: VecDeque::new(), cost }));
    // One signal for each message. Tokio makes a reader that always finds one give way to other tasks.
    let (signal, mut signals) = mpsc::unbounded_channel();
    let filled = unread.clone();
    host.spawn("inbound", async move {
        while let Some((peer, bytes)) = inbox.next().await {
            if !signal.is_closed() && filled.lock().add(peer, bytes) {
                let _ = signal.send(());
            }
        }
    });
    let signals = stream::poll_fn(move |context| signals.poll_recv(context));
    signals.map(move |()| unread.lock().take().expect("each signal has a message")).boxed()
}

struct Unread {
    /// By [`PeerId`].
    backlogs: Vec<Backlog>,
    /// The peers that have messages waiting, each once.
    turns: VecDeque<PeerId>,
    cost: fn(usize) -> usize,
}

struct Backlog {
    messages: VecDeque<Bytes>,
    room: usize,
}

impl Unread {
    /// Returns whether it fitted.
    fn add(&mut self, peer: PeerId, bytes: Bytes) -> bool {
        let backlog = &mut self.backlogs[peer.index()];
        let Some(room) = backlog.room.checked_sub((self.cost)(bytes.len())) else { return false };
        if backlog.messages.is_empty() {
            self.turns.push_back(peer);
        }
        backlog.room = room;
        backlog.messages.push_back(bytes);
        true
    }

    fn take(&mut self) -> Option<(PeerId, Bytes)> {
        let peer = self.turns.pop_front()?;
        let backlog = &mut self.backlogs[peer.index()];
        let bytes = backlog.messages.pop_front()?;
        backlog.room += (self.cost)(bytes.len());
        if !backlog.messages.is_empty() {
            self.turns.push_back(peer);
        }
        Some((peer, bytes))
    }
}

/// For channels on which an honest peer says next to nothing. One that says much is disconnected.
pub fn limit_rate(host: &Host, inbox: Inbox, peers: usize, outbox: Arc<dyn Outbox>) -> Inbox {
    let (total, burst) = (limits::UNASKED_BYTES_A_SECOND, limits::UNASKED_BURST_BYTES);
    let rates =
        Vec::from_iter((0..peers).map(|_| RateLimit::new(host.clone(), total, peers, burst)));
    let within_rate = inbox.filter(move |(peer, bytes)| {
        let fits = rates[peer.index()].take(bytes.len().max(limits::MESSAGE_COST_BYTES)).is_ok();
        if !fits {
            outbox.block(*peer);
        }
        std::future::ready(fits)
    });
    within_rate.boxed()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::FutureExt;
    use tollway_host::testing::Testbed;

    use super::*;
    use crate::{Directory, inbound::tests::Blocked};

    /// Peer 1 sends so many messages of this length, and then peer 2 sends a short one.
    fn flood(count: usize, bytes: usize) -> Inbox {
        let flood = std::iter::repeat_n((PeerId(1), Bytes::from(vec![0; bytes])), count);
        stream::iter(flood.chain([(PeerId(2), Bytes::from_static(&[0]))])).boxed()
    }

    /// How many messages of peers 1 and 2 are waiting.
    fn waiting(mut inbox: Inbox) -> [usize; 2] {
        let senders = Vec::from_iter(std::iter::from_fn(|| Some(inbox.next().now_or_never()??.0)));
        [1, 2].map(|peer| senders.iter().filter(|&&sender| sender == PeerId(peer)).count())
    }

    async fn unread_link(bed: &Testbed, inboxes: [Inbox; 11]) -> (Link, Arc<Blocked>) {
        let (directory, blocked) =
            (Directory::new(&bed.spec, &[]).unwrap(), Arc::<Blocked>::default());
        let link = read_at_once(&bed.host, Link { directory, outbox: blocked.clone(), inboxes });
        bed.host.sleep(Duration::from_millis(10)).await;
        (link, blocked)
    }

    #[test]
    fn a_channel_with_no_reader_keeps_only_a_peers_room_and_leaves_other_peers_theirs() {
        Testbed::run(4, 3, async |bed| {
            let floods = Channel::ALL.map(|channel| flood(5000, channel.message_bytes_max()));
            let (link, blocked) = unread_link(&bed, floods).await;
            for (channel, inbox) in Channel::ALL.into_iter().zip(link.inboxes) {
                let room = limits::UNREAD_BYTES_A_PEER / channel.message_bytes_max();
                assert_eq!(waiting(inbox), [room.min(limits::UNREAD_A_PEER), 1], "{channel:?}");
            }
            assert_eq!(*blocked.0.lock(), []);
        });
    }

    #[test]
    fn peers_are_read_in_turns_each_in_its_own_order_and_get_their_room_back() {
        Testbed::run(4, 3, async |bed| {
            let (wire, inbox) = futures::channel::mpsc::unbounded();
            let mut inbox = queue(&bed.host, inbox.boxed(), 4, 4, |_| 1);
            for _ in 0..2 {
                let sent = [(1, 0), (1, 1), (1, 2), (1, 3), (1, 4), (2, 0), (2, 1), (3, 0)];
                for (peer, number) in sent {
                    wire.unbounded_send((PeerId(peer), Bytes::from(vec![number]))).unwrap();
                }
                bed.host.sleep(Duration::from_millis(10)).await;
                let read = std::iter::from_fn(|| inbox.next().now_or_never()?);
                let read = Vec::from_iter(read.map(|(peer, bytes)| (peer.0, bytes[0])));
                assert_eq!(read, [(1, 0), (2, 0), (3, 0), (1, 1), (2, 1), (1, 2), (1, 3)]);
            }
        });
    }

    #[test]
    fn a_message_that_is_too_long_disconnects_its_sender_before_the_channel_has_a_reader() {
        Testbed::run(4, 3, async |bed| {
            let floods = Channel::ALL
                .map(|it| flood((it == Channel::Frames).into(), limits::MESSAGE_BYTES_MAX));
            assert_eq!(*unread_link(&bed, floods).await.1.0.lock(), [PeerId(1)]);
        });
    }

    #[test]
    fn a_flood_on_a_spare_channel_disconnects_only_its_sender() {
        Testbed::run(4, 3, async |bed| {
            let allowed = limits::UNASKED_BURST_BYTES / limits::MESSAGE_BYTES_MAX;
            let (inbox, blocked) =
                (flood(allowed + 1, limits::MESSAGE_BYTES_MAX), Arc::<Blocked>::default());
            assert_eq!(waiting(limit_rate(&bed.host, inbox, 4, blocked.clone())), [allowed, 1]);
            assert_eq!(*blocked.0.lock(), [PeerId(1)]);
        });
    }
}
