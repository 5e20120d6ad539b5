//! The network between the machines. It delays and reorders every message, and loses what the
//! obstacles in force say.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_macros::select;
use commonware_runtime::{Clock, deterministic};
use futures::{StreamExt, channel::mpsc};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tollway_p2p::{Channel, Directory, Link, Outbox, PeerId, To, limits::PEER_BAN};

use super::{
    grounds::progress_in,
    process::{Process, Step},
};
use crate::{check::Act, tap::act_of};

/// Machines, by number.
pub type Group = BTreeSet<usize>;

#[derive(Clone, Debug)]
pub struct Obstacle {
    pub from: Group,
    pub to: Group,
    pub traffic: Traffic,
    pub loss: f64,
    /// What it adds to a message that gets through.
    pub delay: RangeInclusive<Duration>,
    /// Whether a message also waits for those sent before it on its channel.
    pub keeps_order: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Traffic {
    All,
    On(Channel),
    NotarizeVotes,
    FinalizeVotes,
    /// What validators say of how far they have got, which confirms a read or a refusal.
    ProgressAnswers,
}

pub struct Wires {
    clock: deterministic::Context,
    /// Who each machine says it is. Twins say the same.
    identities: Vec<PeerId>,
    latency: Duration,
    state: Mutex<State>,
    posted: Notify,
}

struct State {
    rng: ChaCha8Rng,
    /// Each under the number of the fault that put it there.
    obstacles: Vec<(usize, Obstacle)>,
    /// Until when a machine will have nothing to do with a peer.
    bans: BTreeMap<(usize, PeerId), SystemTime>,
    sockets: BTreeMap<usize, Vec<Socket>>,
    under_way: BTreeMap<(SystemTime, u64), (Socket, PeerId, Bytes)>,
    /// When the last message that was kept in order arrives, by sender, receiver and channel.
    last_arrivals: BTreeMap<(usize, usize, usize), SystemTime>,
    /// For a machine on a thin link: how long each byte takes to reach it, and when the link is next free.
    downlinks: BTreeMap<usize, (Duration, SystemTime)>,
    /// By channel.
    sent: [u64; Channel::ALL.len()],
}

type Socket = mpsc::UnboundedSender<(PeerId, Bytes)>;

struct Plug {
    wires: Arc<Wires>,
    process: Arc<Process>,
}

impl Wires {
    pub fn new(
        mut clock: deterministic::Context,
        identities: Vec<PeerId>,
        latency: Duration,
    ) -> Arc<Self> {
        let (obstacles, bans, sockets, under_way, last_arrivals, downlinks) = Default::default();
        let rng = ChaCha8Rng::from_rng(&mut clock);
        let state = Mutex::new(State {
            rng,
            obstacles,
            bans,
            sockets,
            under_way,
            last_arrivals,
            downlinks,
            sent: [0; _],
        });
        Arc::new(Self { clock, identities, latency, state, posted: Notify::new() })
    }

    /// What was on its way to the machine's last process is lost with it.
    pub fn connect(self: &Arc<Self>, process: Arc<Process>, directory: Directory) -> Link {
        let mut sockets = Vec::new();
        let inboxes = Channel::ALL.map(|_| {
            let (socket, inbox) = mpsc::unbounded();
            sockets.push(socket);
            inbox.boxed()
        });
        let mut state = self.state.lock();
        state.bans.retain(|&(machine, _), _| machine != process.machine);
        state.sockets.insert(process.machine, sockets);
        Link { directory, outbox: Arc::new(Plug { wires: self.clone(), process }), inboxes }
    }

    pub fn obstruct(&self, fault: usize, obstacle: Obstacle) {
        self.state.lock().obstacles.push((fault, obstacle));
    }

    pub fn clear(&self, fault: usize) {
        self.state.lock().obstacles.retain(|&(cause, _)| cause != fault);
    }

    #[cfg(test)]
    pub fn narrow(&self, machine: usize, bits_a_second: u32) {
        let byte_time = Duration::from_secs(8) / bits_a_second;
        self.state.lock().downlinks.insert(machine, (byte_time, self.clock.current()));
    }

    #[cfg(test)]
    pub fn sent_on(&self, channel: Channel) -> u64 {
        self.state.lock().sent[channel as usize]
    }

    pub async fn deliver(self: Arc<Self>) {
        loop {
            let next = self.deliver_due().unwrap_or(self.clock.current() + self.latency * 1000);
            select! {
                _ = self.posted.notified() => {},
                _ = self.clock.sleep_until(next) => {},
            }
        }
    }

    /// Returns when the next message is due.
    fn deliver_due(&self) -> Option<SystemTime> {
        let mut state = self.state.lock();
        loop {
            let first = state.under_way.first_entry()?;
            if first.key().0 > self.clock.current() {
                return Some(first.key().0);
            }
            let (socket, sender, bytes) = first.remove();
            socket.unbounded_send((sender, bytes)).ok();
        }
    }

    fn post(&self, from: usize, to: usize, kinds: [Traffic; 4], channel: Channel, bytes: &Bytes) {
        let State { rng, obstacles, bans, sockets, under_way, last_arrivals, downlinks, sent } =
            &mut *self.state.lock();
        let (now, sender) = (self.clock.current(), self.identities[from]);
        let is_banned = |ban| bans.get(ban).is_some_and(|&until| now < until);
        if [(from, self.identities[to]), (to, sender)].iter().any(is_banned) {
            return;
        }
        let mut arrival = now + rng.random_range(self.latency / 2..=self.latency);
        for (_, obstacle) in obstacles {
            let is_on_the_way = obstacle.from.contains(&from) && obstacle.to.contains(&to);
            if is_on_the_way && kinds.contains(&obstacle.traffic) {
                if rng.random_bool(obstacle.loss) {
                    return;
                }
                arrival += rng.random_range(obstacle.delay.clone());
                if obstacle.keeps_order {
                    let last = last_arrivals.entry((from, to, channel as usize)).or_insert(now);
                    arrival = arrival.max(*last);
                    *last = arrival;
                }
            }
        }
        if let Some((byte_time, free_at)) = downlinks.get_mut(&to) {
            *free_at = now.max(*free_at) + *byte_time * bytes.len() as u32;
            arrival += free_at.duration_since(now).unwrap_or_default();
        }
        if let Some(sockets) = sockets.get(&to) {
            sent[channel as usize] += 1;
            let socket = sockets[channel as usize].clone();
            under_way.insert((arrival, sent.iter().sum()), (socket, sender, bytes.clone()));
            self.posted.notify_one();
        }
    }
}

impl Outbox for Plug {
    fn send(&self, to: To, channel: Channel, bytes: Bytes) {
        if !self.process.is_alive() {
            return;
        }
        let vote = (channel == Channel::Votes).then(|| act_of(bytes.clone())).flatten();
        let kind = match vote {
            Some(Act::Notarize { .. }) => Traffic::NotarizeVotes,
            Some(Act::Finalize { .. }) => Traffic::FinalizeVotes,
            _ if channel == Channel::SealedVotes => Traffic::FinalizeVotes,
            _ if progress_in(channel, &bytes).is_some() => Traffic::ProgressAnswers,
            _ => Traffic::All,
        };
        // Whatever stops votes stops the sealed ones too.
        let alike = if channel == Channel::SealedVotes { Channel::Votes } else { channel };
        let (from, identities) = (self.process.machine, &self.wires.identities);
        for (machine, peer) in identities.iter().enumerate() {
            let is_addressed = match &to {
                To::All => true,
                To::One(one) => one == peer,
                To::Some(peers) => peers.contains(peer),
            };
            if is_addressed && *peer != identities[from] {
                let kinds = [Traffic::All, Traffic::On(channel), Traffic::On(alike), kind];
                self.wires.post(from, machine, kinds, channel, &bytes);
            }
        }
        if vote.is_some() {
            self.process.took(Step::SentVote);
        }
    }

    fn block(&self, peer: PeerId) {
        let until = self.wires.clock.current() + PEER_BAN;
        self.wires.state.lock().bans.insert((self.process.machine, peer), until);
    }
}
