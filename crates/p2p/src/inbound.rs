//! Bounds what each peer's messages can cost this node, before anything decodes them.
//!
//! The transport counts messages and not bytes, and queues them until they are read. So every
//! channel is read all the time, each has a longest message, and each peer has a rate limit in
//! bytes. Only closing the connection stops the cost of receiving, so that is the penalty.

use std::{future::ready, sync::Arc, time::SystemTime};

use futures::StreamExt;
use parking_lot::{Mutex, RwLock};
use tollway_core::lanes::LaneLimits;
use tollway_host::Host;
use tollway_protocol::limits::TRANSFER_BYTES_MAX;

use super::{Channel, Inbox, Outbox, PeerId, RateLimit, unread};
use crate::limits;

#[derive(Clone)]
pub struct Inbound {
    host: Host,
    outbox: Arc<dyn Outbox>,
    /// By [`PeerId`].
    peers: Arc<[Peer]>,
}

struct Peer {
    rates: RwLock<Rates>,
    blocked_until: Mutex<SystemTime>,
}

struct Rates {
    rate: RateLimit,
    lanes_rate: RateLimit,
}

impl Rates {
    fn new(host: &Host, lanes: LaneLimits) -> Self {
        let (total, burst) = (limits::UNASKED_BYTES_A_SECOND, limits::UNASKED_BURST_BYTES);
        let windows =
            limits::LANES_WINDOWS_MAX as usize * lanes.window as usize * TRANSFER_BYTES_MAX;
        let messages = limits::LANES_MESSAGES_A_TICK_MAX as usize * limits::MESSAGE_COST_BYTES;
        let lanes_bytes_a_second = windows as f64 / lanes.interval.as_secs_f64()
            + messages as f64 / lanes.tick().as_secs_f64();
        Self {
            rate: RateLimit::new(host.clone(), total, lanes.lanes as usize, burst),
            lanes_rate: RateLimit::new(
                host.clone(),
                lanes_bytes_a_second as u32,
                1,
                burst + windows,
            ),
        }
    }
}

impl Inbound {
    pub fn new(host: Host, outbox: Arc<dyn Outbox>, peers: usize, lanes: LaneLimits) -> Self {
        let peer = |_| Peer {
            rates: RwLock::new(Rates::new(&host, lanes)),
            blocked_until: Mutex::new(SystemTime::UNIX_EPOCH),
        };
        Self { peers: (0..peers).map(peer).collect(), host, outbox }
    }

    /// Gives every peer the rates of a committee, and returns what screens its channels with `host`.
    pub fn for_committee(&self, host: Host, lanes: LaneLimits) -> Self {
        self.peers.iter().for_each(|peer| *peer.rates.write() = Rates::new(&self.host, lanes));
        Self { host, ..self.clone() }
    }

    /// The messages of `inbox` that are within their sender's bounds.
    pub fn screen(&self, channel: Channel, inbox: Inbox) -> Inbox {
        let this = self.clone();
        let inbox =
            inbox.filter(move |(peer, bytes)| ready(this.admits(*peer, channel, bytes.len())));
        match channel {
            Channel::Votes
            | Channel::Certificates
            | Channel::Repairs
            | Channel::Entered
            | Channel::SealedVotes => self.queue(inbox.boxed()),
            _ => inbox.boxed(),
        }
    }

    /// Counts a message of this length against the peer's rate limit. Returns whether it fitted.
    pub fn charge(&self, peer: PeerId, bytes: usize) -> bool {
        self.charge_to(&self.peers[peer.index()].rates.read().rate, peer, bytes)
    }

    fn charge_to(&self, rate: &RateLimit, peer: PeerId, bytes: usize) -> bool {
        if self.is_blocked(peer) {
            return false;
        }
        let fits = rate.take(bytes.max(limits::MESSAGE_COST_BYTES)).is_ok();
        if !fits {
            self.block(peer, "more messages than an honest node sends");
        }
        fits
    }

    /// Disconnects the peer for a while, and drops what it has sent already.
    pub fn block(&self, peer: PeerId, offence: &str) {
        if !self.is_blocked(peer) {
            tracing::warn!(%peer, offence, "disconnecting a peer for a while");
            *self.peers[peer.index()].blocked_until.lock() = self.host.clock() + limits::PEER_BAN;
            self.outbox.block(peer);
        }
    }

    fn is_blocked(&self, peer: PeerId) -> bool {
        self.host.clock() < *self.peers[peer.index()].blocked_until.lock()
    }

    pub fn admits(&self, peer: PeerId, channel: Channel, bytes: usize) -> bool {
        if bytes > channel.message_bytes_max() {
            self.block(peer, "a message too long for its channel");
        }
        match channel {
            // Their reader charges for those that were not asked for.
            Channel::Responses => !self.is_blocked(peer),
            _ if channel.is_for_lanes() => {
                self.charge_to(&self.peers[peer.index()].rates.read().lanes_rate, peer, bytes)
            }
            _ => self.charge(peer, bytes),
        }
    }

    /// Reads a channel of the engine, which on a follower never runs, into a queue of short
    /// messages. Each peer has its own places there, and what does not fit in them is dropped.
    fn queue(&self, inbox: Inbox) -> Inbox {
        let (this, places) = (self.clone(), limits::VOTES_QUEUED_A_PEER);
        let queued = unread::queue(&self.host, inbox, self.peers.len(), places, |_| 1);
        queued.filter(move |(peer, _)| ready(!this.is_blocked(*peer))).boxed()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::time::Duration;

    use bytes::Bytes;
    use futures::{FutureExt, channel::mpsc::unbounded};
    use tollway_host::testing::Testbed;

    use super::*;
    use crate::To;

    #[derive(Default)]
    pub struct Blocked(pub Mutex<Vec<PeerId>>);

    impl Outbox for Blocked {
        fn send(&self, _: To, _: Channel, _: Bytes) {}

        fn block(&self, peer: PeerId) {
            self.0.lock().push(peer);
        }
    }

    /// Sends messages of these lengths before anything reads them. Returns the senders of those
    /// that are then read, and who was disconnected.
    async fn deliver(bed: &Testbed, channel: Channel, sent: &[(u16, usize)]) -> [Vec<PeerId>; 2] {
        let (blocked, (wire, inbox)) = (Arc::new(Blocked::default()), unbounded());
        let inbound = Inbound::new(
            bed.host.clone(),
            blocked.clone(),
            100,
            LaneLimits::new(&bed.spec.genesis().rules, 100),
        );
        let mut inbox = inbound.screen(channel, inbox.boxed());
        for &(peer, bytes) in sent {
            wire.unbounded_send((PeerId(peer), Bytes::from(vec![0; bytes]))).unwrap();
        }
        bed.host.sleep(Duration::from_millis(10)).await;
        let read = std::iter::from_fn(|| Some(inbox.next().now_or_never()??.0)).collect();
        [read, blocked.0.lock().clone()]
    }

    #[test]
    fn a_long_message_on_a_channel_that_nobody_reads_yet_is_not_kept_nor_is_its_senders_backlog() {
        Testbed::run(4, 3, async |bed| {
            let sent = [(1, 100), (2, 100), (1, limits::MESSAGE_BYTES_MAX), (1, 100)];
            assert_eq!(deliver(&bed, Channel::Votes, &sent).await, [[PeerId(2)], [PeerId(1)]]);
        });
    }

    #[test]
    fn a_peer_that_floods_a_stalled_engine_takes_no_other_peers_places() {
        Testbed::run(4, 3, async |bed| {
            // Each is within its rate limit, and together they would fill the places of all 100.
            let floods = [1, 3].map(|peer| vec![(peer, 1); 50 * limits::VOTES_QUEUED_A_PEER]);
            let sent = [floods.concat(), vec![(2, 1)]].concat();
            let [read, blocked] = deliver(&bed, Channel::Votes, &sent).await;
            let expected = (2 * limits::VOTES_QUEUED_A_PEER + 1, Some(&PeerId(2)), 0);
            assert_eq!((read.len(), read.get(2), blocked.len()), expected);
        });
    }

    #[test]
    fn a_flood_of_short_messages_is_cut_off_at_the_rate_limit_and_other_peers_are_still_heard() {
        Testbed::run(4, 3, async |bed| {
            let allowed = limits::UNASKED_BURST_BYTES / limits::MESSAGE_COST_BYTES;
            let sent = [vec![(1, 1); 2 * allowed], vec![(2, 1)]].concat();
            let [read, blocked] = deliver(&bed, Channel::Requests, &sent).await;
            assert_eq!((read.len(), read.last()), (allowed + 1, Some(&PeerId(2))));
            assert_eq!(blocked, [PeerId(1)]);
        });
    }
}
