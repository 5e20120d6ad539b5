//! A cap on the bytes that a node sends to its peers, and on those that it receives from them.
//!
//! Each peer's channel is a flow that keeps its order. Busy flows share the link a packet at a time, so
//! a vote does not wait for a snapshot. That is the best that TCP does: there is no slow start, and no
//! queue in a router.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, channel::mpsc as inbox};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};
use tollway_host::Host;
use tollway_node::Setup;
use tollway_p2p::{Channel, Link, Outbox, PeerId, To};

use crate::limits::{CAP_BURST, CAP_FLOW_BYTES_MAX, CAP_TICK};

const PACKET_BYTES: usize = 1448;

/// What TCP, IP and the transport's encryption add to a message.
const HEADER_BYTES: usize = 90;

type Message = (PeerId, Channel, Bytes);

/// Holds each direction of `link` to so many megabits a second.
pub fn cap(link: Link, mbit_s: u32, host: &Host, setup: &Setup) -> Link {
    let Link { directory, outbox, inboxes } = link;
    let me = directory.peer_with_identity(&setup.secret.identity.public());
    let others = (0..directory.keys().len() as u16).map(PeerId).filter(|&peer| Some(peer) != me);

    let transport = outbox.clone();
    let send = move |(peer, channel, bytes)| transport.send(To::One(peer), channel, bytes);
    let uplink = Direction::start(mbit_s, host, send);
    let outbox = Arc::new(Capped { uplink, others: others.collect(), transport: outbox });

    // The node reads each inbox at once, into queues of its own, so these stay short.
    let queues = Channel::ALL.map(|_| inbox::unbounded());
    let senders = queues.each_ref().map(|(sender, _)| sender.clone());
    let deliver = move |(peer, channel, bytes): Message| {
        // It fails only while the node stops.
        senders[channel as usize].unbounded_send((peer, bytes)).ok();
    };
    let downlink = Direction::start(mbit_s, host, deliver);
    for (channel, mut inbox) in Channel::ALL.into_iter().zip(inboxes) {
        let downlink = downlink.clone();
        host.spawn("cap_inbox", async move {
            while let Some((peer, bytes)) = inbox.next().await {
                downlink.push((peer, channel, bytes));
            }
        });
    }
    Link { directory, outbox, inboxes: queues.map(|(_, receiver)| receiver.boxed()) }
}

struct Capped {
    uplink: Arc<Direction>,
    others: Vec<PeerId>,
    transport: Arc<dyn Outbox>,
}

impl Outbox for Capped {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        let peers = match &to {
            To::All => &self.others,
            To::One(peer) => std::slice::from_ref(peer),
            To::Some(peers) => peers,
        };
        peers.iter().for_each(|&peer| self.uplink.push((peer, channel, bytes.clone())));
    }

    fn block(&self, peer: PeerId) {
        self.transport.block(peer);
    }
}

/// A [`Wire`], and the task that moves it on.
struct Direction {
    wire: Mutex<Wire>,
    has_work: Notify,
}

impl Direction {
    fn start(mbit_s: u32, host: &Host, deliver: impl Fn(Message) + Send + 'static) -> Arc<Self> {
        let wire = Mutex::new(Wire::new(mbit_s, Instant::now()));
        let direction = Arc::new(Self { wire, has_work: Notify::new() });
        host.spawn("cap", direction.clone().run(deliver));
        direction
    }

    fn push(&self, message: Message) {
        self.wire.lock().push(message, Instant::now());
        self.has_work.notify_one();
    }

    async fn run(self: Arc<Self>, deliver: impl Fn(Message)) {
        loop {
            let arrived = self.wire.lock().arrivals(Instant::now());
            arrived.into_iter().for_each(&deliver);
            if self.wire.lock().turns.is_empty() {
                self.has_work.notified().await;
            } else {
                tokio::time::sleep(CAP_TICK).await;
            }
        }
    }
}

/// One direction of a link.
struct Wire {
    mbit_s: u32,
    /// When the last packet will have passed.
    free_at: Instant,
    flows: HashMap<(PeerId, usize), Flow>,
    /// The flows that have messages. The first sends the next packet.
    turns: VecDeque<(PeerId, usize)>,
}

#[derive(Default)]
struct Flow {
    /// Each with the bytes of it that have yet to pass.
    messages: VecDeque<(Message, usize)>,
    bytes: usize,
}

impl Wire {
    fn new(mbit_s: u32, now: Instant) -> Self {
        Self { mbit_s, free_at: now, flows: HashMap::new(), turns: VecDeque::new() }
    }

    /// What a flow has no room for is lost, as on the transport's own queue.
    fn push(&mut self, message: Message, now: Instant) {
        if self.turns.is_empty() {
            self.free_at = self.free_at.max(now);
        }
        let (name, bytes) = ((message.0, message.1 as usize), message.2.len() + HEADER_BYTES);
        let flow = self.flows.entry(name).or_default();
        if flow.bytes >= CAP_FLOW_BYTES_MAX {
            return;
        }
        if flow.messages.is_empty() {
            self.turns.push_back(name);
        }
        flow.messages.push_back((message, bytes));
        flow.bytes += bytes;
    }

    /// Takes the messages whose last packet has passed.
    fn arrivals(&mut self, now: Instant) -> Vec<Message> {
        let mut arrived = Vec::new();
        while self.free_at <= now + CAP_BURST
            && let Some(name) = self.turns.pop_front()
        {
            let flow = self.flows.get_mut(&name).expect("a flow is never removed");
            let (_, left) = flow.messages.front_mut().expect("only a busy flow has a turn");
            let packet = PACKET_BYTES.min(*left);
            *left -= packet;
            flow.bytes -= packet;
            self.free_at += Duration::from_micros(8 * packet as u64) / self.mbit_s;
            if *left == 0 {
                arrived.extend(flow.messages.pop_front().map(|(message, _)| message));
            }
            if !flow.messages.is_empty() {
                self.turns.push_back(name);
            }
        }
        arrived
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn message(peer: u16, channel: Channel, bytes: usize) -> Message {
        (PeerId(peer), channel, vec![0; bytes].into())
    }

    #[test]
    fn flows_share_the_cap_and_keep_their_order_and_idle_time_is_not_saved_up() {
        let opened = Instant::now();
        let start = opened + Duration::from_secs(60);
        let mut wire = Wire::new(8, opened);
        wire.push(message(1, Channel::Responses, 1_000_000), start);
        wire.push(message(1, Channel::Responses, 1), start);
        wire.push(message(2, Channel::Responses, 500_000), start);
        wire.push(message(1, Channel::Votes, 100), start);
        let lengths = [10, 990, 1010, 1490, 1510].map(|ms| {
            let arrived = wire.arrivals(start + Duration::from_millis(ms));
            Vec::from_iter(arrived.iter().map(|(_, _, bytes)| bytes.len()))
        });
        assert_eq!(lengths, [vec![100], vec![], vec![500_000], vec![], vec![1_000_000, 1]]);
    }

    #[test]
    fn a_full_flow_loses_its_own_messages_and_no_others() {
        let start = Instant::now();
        let mut wire = Wire::new(1000, start);
        wire.push(message(1, Channel::Frames, CAP_FLOW_BYTES_MAX), start);
        wire.push(message(1, Channel::Frames, 1), start);
        wire.push(message(2, Channel::Frames, 2), start);
        let arrived = wire.arrivals(start + Duration::from_secs(1));
        let lengths = Vec::from_iter(arrived.iter().map(|(_, _, bytes)| bytes.len()));
        assert_eq!(lengths, [2, CAP_FLOW_BYTES_MAX]);
    }
}
