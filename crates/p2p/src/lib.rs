//! Talking to other nodes: one-way messages, and requests that expect an answer.

mod committees;
mod directory;
mod download;
mod fetch;
mod inbound;
pub mod limits;
mod link;
mod message;
mod rate_limit;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
mod unanswered;
mod unread;
mod unsent;

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{Notify, oneshot};
use tollway_core::{Roster, lanes::LaneLimits};
use tollway_host::Host;
use tollway_protocol::{ChainSpec, Epoch, Timestamp, ValidatorIndex, decode, encode};

pub use self::{
    committees::CommitteeLabel,
    directory::Directory,
    fetch::Urgency,
    link::{Channel, Inbox, Link, Outbox, PeerId, To, bridge, inbox_of},
    message::{Numbered, Request, Response, SnapshotRequest, VoteReport},
    rate_limit::RateLimit,
    unread::{limit_rate, read_at_once},
};
use self::{
    download::Downloads,
    fetch::Conduct,
    inbound::Inbound,
    unanswered::{Asked, Unanswered},
};

/// It follows the node from one committee to the next, unless it came from [`Self::seat`].
#[derive(Clone)]
pub struct Peers(Arc<Shared>, Option<Arc<Seated>>);

/// One committee. Each links to the next that this node works with.
struct Members {
    epoch: Arc<Epoch>,
    roster: Roster,
    next: OnceLock<Arc<Members>>,
}

struct Seated {
    host: Host,
    members: Arc<Members>,
    inboxes: Mutex<Vec<Option<Inbox>>>,
}

impl Members {
    fn new(directory: &Directory, epoch: &Arc<Epoch>) -> Arc<Self> {
        Arc::new(Self {
            epoch: epoch.clone(),
            roster: directory.roster(epoch),
            next: OnceLock::new(),
        })
    }
}

struct Shared {
    host: Host,
    me: PeerId,
    first_members: Arc<Members>,
    /// The channels that each committee reads in its turn.
    passed_on: Vec<Option<Arc<Mutex<Inbox>>>>,
    directory: Directory,
    outbox: Arc<dyn Outbox>,
    inbound: Inbound,
    inboxes: Mutex<Vec<Option<Inbox>>>,
    last_heard_ms: Arc<[AtomicU64]>,
    conduct: Mutex<Vec<Conduct>>,
    downloads: Mutex<Downloads>,
    downloads_changed: Notify,
    unanswered: Mutex<Unanswered>,
    sent: Counter,
}

impl Peers {
    pub fn start(host: Host, link: Link, me: PeerId, spec: &ChainSpec) -> Self {
        let epoch = spec.sitting();
        let Link { directory, outbox, inboxes } = link;
        let last_heard_ms: Arc<[_]> =
            (0..directory.capacity()).map(|_| AtomicU64::new(0)).collect();
        let received = host.metric("received_bytes", "Bytes from peers", <Counter>::default());
        let inbound = Inbound::new(
            host.clone(),
            outbox.clone(),
            last_heard_ms.len(),
            LaneLimits::new(epoch.rules(), epoch.validators().len()),
        );
        let screened = Channel::ALL.into_iter().zip(inboxes).map(|(channel, inbox)| {
            let (host, last_heard_ms) = (host.clone(), last_heard_ms.clone());
            let received = received.clone();
            let record = move |(peer, bytes): &(PeerId, Bytes)| {
                received.inc_by(bytes.len() as u64);
                last_heard_ms[peer.index()].store(Timestamp::from(host.clock()).0, Relaxed);
            };
            let inbox = inbox.inspect(record).boxed();
            if channel.is_for_one_committee() {
                (None, Some(Arc::new(Mutex::new(inbox))))
            } else {
                (Some(inbound.screen(channel, inbox)), None)
            }
        });
        let (inboxes, passed_on) = screened.unzip();
        let peers = Self(
            Arc::new(Shared {
                host: host.clone(),
                me,
                first_members: Members::new(&directory, epoch),
                passed_on,
                directory,
                outbox,
                inbound,
                inboxes: Mutex::new(inboxes),
                conduct: Mutex::new(vec![Conduct::default(); last_heard_ms.len()]),
                downloads: Mutex::new(Downloads::new(&host, last_heard_ms.len())),
                downloads_changed: Notify::new(),
                last_heard_ms,
                unanswered: Mutex::new(Unanswered::new(host.clock())),
                sent: host.metric("sent_bytes", "Bytes addressed to peers", Counter::default()),
            }),
            None,
        );
        host.spawn("responses", peers.clone().take_responses());
        host.spawn("downloads", peers.clone().run_downloads());
        peers
    }

    /// Makes `epoch`'s validators the node's. What it returns keeps to them, has their channels, and sends
    /// nothing on those once `host` has ended.
    pub fn seat(&self, host: &Host, epoch: &Arc<Epoch>) -> Self {
        let members = Members::new(self.directory(), epoch);
        assert!(self.members().next.set(members.clone()).is_ok(), "one task seats committees");
        let limits = LaneLimits::new(epoch.rules(), epoch.validators().len());
        let inbound = self.0.inbound.for_committee(host.clone(), limits);
        let inboxes = Channel::ALL.into_iter().zip(&self.0.passed_on).map(|(channel, inbox)| {
            let inbox = inbox.clone()?;
            let messages = stream::poll_fn(move |context| inbox.lock().poll_next_unpin(context));
            Some(inbound.screen(channel, messages.boxed()))
        });
        let seated = Seated { host: host.clone(), members, inboxes: Mutex::new(inboxes.collect()) };
        Self(self.0.clone(), Some(seated.into()))
    }

    fn members(&self) -> &Members {
        if let Some(seated) = &self.1 {
            return &seated.members;
        }
        let all = std::iter::successors(Some(&self.0.first_members), |members| members.next.get());
        all.last().expect("there is a first")
    }

    pub fn me(&self) -> PeerId {
        self.0.me
    }

    pub fn directory(&self) -> &Directory {
        &self.0.directory
    }

    /// The epoch whose validators are [`Self::validators`]. Their answers count towards its quorum.
    pub fn epoch(&self) -> &Arc<Epoch> {
        &self.members().epoch
    }

    pub fn roster(&self) -> &Roster {
        &self.members().roster
    }

    /// `None` for a follower.
    pub fn index_of(&self, peer: PeerId) -> Option<ValidatorIndex> {
        self.members().roster.index_of(peer)
    }

    pub fn own_index(&self) -> Option<ValidatorIndex> {
        self.index_of(self.me())
    }

    pub fn peer_of(&self, validator: ValidatorIndex) -> PeerId {
        self.members().roster.peer_of(validator)
    }

    pub fn is_validator(&self, peer: PeerId) -> bool {
        self.index_of(peer).is_some()
    }

    /// Every validator, this node included if it is one.
    pub fn validators(&self) -> impl Iterator<Item = PeerId> + use<> {
        self.members().roster.validators()
    }

    /// Every other node, followers included.
    pub fn others(&self) -> impl Iterator<Item = PeerId> + use<> {
        let me = self.me();
        self.0.directory.peers().into_iter().filter(move |&peer| peer != me)
    }

    /// By the clock that never jumps, as every time in this crate is.
    fn now(&self) -> Timestamp {
        self.0.host.clock().into()
    }

    fn last_heard(&self, peer: PeerId) -> Timestamp {
        Timestamp(self.0.last_heard_ms[peer.index()].load(Relaxed))
    }

    /// How long ago the peer last said anything. `None` if it has not since this node started.
    pub fn silence(&self, peer: PeerId) -> Option<Duration> {
        if peer == self.me() {
            return Some(Duration::ZERO);
        }
        let heard = self.last_heard(peer);
        (heard.0 > 0).then(|| self.now().since(heard))
    }

    pub fn is_silent(&self, peer: PeerId) -> bool {
        peer != self.me() && self.now().since(self.last_heard(peer)) > limits::PEER_SILENCE
    }

    /// # Panics
    /// If it was taken before: a channel has one reader.
    pub fn take_inbox(&self, channel: Channel) -> Inbox {
        let seated = self.1.as_ref().filter(|_| channel.is_for_one_committee());
        let inboxes = seated.map_or(&self.0.inboxes, |seated| &seated.inboxes);
        inboxes.lock()[channel as usize].take().expect("a channel has one reader")
    }

    /// For the next reader of a channel that is not for one committee.
    pub fn return_inbox(&self, channel: Channel, inbox: Inbox) {
        self.0.inboxes.lock()[channel as usize] = Some(inbox);
    }

    pub fn send(&self, to: To, channel: Channel, bytes: impl Into<Bytes>) {
        if channel.is_for_one_committee() && self.1.as_ref().is_some_and(|it| it.host.has_ended()) {
            return;
        }
        let bytes = bytes.into();
        if bytes.len() > channel.message_bytes_max() {
            tracing::error!(?channel, bytes = bytes.len(), "dropped a message too long to send");
            return;
        }
        let copies = match &to {
            To::All => self.0.directory.keys().len() - 1,
            To::One(_) => 1,
            To::Some(peers) => peers.len(),
        };
        self.0.sent.inc_by((copies * bytes.len()) as u64);
        self.0.outbox.send(to, channel, bytes);
    }

    pub fn block(&self, peer: PeerId, offence: &str) {
        self.0.inbound.block(peer, offence);
    }

    /// Charges a peer for useless work that it caused. Returns whether that was
    /// within its rate limit. If not, it is disconnected for a while.
    pub fn charge(&self, peer: PeerId, bytes: usize) -> bool {
        self.0.inbound.charge(peer, bytes)
    }

    /// Asks another node once. `None` if no answer comes in time.
    pub async fn ask(&self, peer: PeerId, request: Request, limit: Duration) -> Option<Response> {
        let bytes = self.exchange(peer, request, limit).await?;
        Some(decode(&bytes).unwrap_or(Response::Nothing))
    }

    /// The same, with the answer not yet decoded.
    async fn exchange(&self, peer: PeerId, request: Request, limit: Duration) -> Option<Bytes> {
        // Random, so that an answer to a request sent before a restart is not taken for fresh.
        let number = self.0.host.random();
        let (asker, response) = oneshot::channel();
        let (at, answer_bytes_max) = (self.0.host.clock(), request.answer_bytes_max());
        let asked = Asked { at, answer_bytes_max, asker: Some(asker) };
        self.0.unanswered.lock().insert((peer, number), asked);
        // The caller may stop waiting at any point.
        scopeguard::defer!(self.0.unanswered.lock().stop_waiting((peer, number)));
        self.send(To::One(peer), Channel::Requests, encode(&Numbered { number, body: request }));
        let sent_at = self.now();
        let Some(bytes) = self.0.host.timeout(limit, response).await else {
            self.note_missed(peer, sent_at);
            return None;
        };
        let bytes = bytes.ok()?;
        if bytes.len() <= limits::ROUND_TRIP_BYTES_MAX {
            self.note_round_trip(peer, self.0.host.since(at));
        }
        Some(bytes)
    }

    /// Answers a request. Returns the bytes sent.
    pub fn respond(&self, peer: PeerId, number: u64, response: Response) -> usize {
        let bytes = encode(&Numbered { number, body: response });
        let length = bytes.len();
        self.send(To::One(peer), Channel::Responses, bytes);
        length
    }

    /// What was not asked for is charged and dropped: an answer to no request, a second answer, or one
    /// longer than any honest answer to its request.
    async fn take_responses(self) {
        let mut inbox = self.take_inbox(Channel::Responses);
        while let Some((peer, bytes)) = inbox.next().await {
            let number = bytes.first_chunk().copied().map(u64::from_le_bytes);
            let asked = number.and_then(|number| self.0.unanswered.lock().take((peer, number)));
            match asked.filter(|asked| bytes.len() <= asked.answer_bytes_max) {
                Some(Asked { asker: Some(asker), .. }) => {
                    let _ = asker.send(bytes.slice(size_of::<u64>()..));
                }
                Some(Asked { asker: None, .. }) => {}
                None => _ = self.charge(peer, bytes.len()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use futures::{FutureExt, future::join_all};
    use tollway_host::testing::Testbed;
    use tollway_protocol::{Hash, Height};

    use super::*;
    use crate::testing::ScriptedPeers;

    #[test]
    fn long_answers_to_routine_questions_are_charged_and_countless_parts_are_not_decoded() {
        Testbed::run(100, 3, async |testbed| {
            let long = Response::Chunk(vec![0; limits::MESSAGE_BYTES_MAX - 64].into());
            let parts = Response::Batches(vec![Bytes::new(); limits::FETCH_BATCHES_MAX + 1]);
            let peers = testbed.peers(move |peer, request| {
                let is_long = peer == PeerId(1) && request == Request::Progress;
                ready(Some(if is_long { long.clone() } else { parts.clone() }))
            });
            let ask = |peer, request| peers.ask(PeerId(peer), request, limits::FETCH_TIMEOUT);
            for _ in 0..limits::UNASKED_BURST_BYTES / limits::MESSAGE_BYTES_MAX {
                assert!(ask(1, Request::Progress).await.is_none(), "a long answer is taken");
                assert!(ask(1, Request::Links).await.is_some(), "it is within its rate");
            }
            assert!(ask(1, Request::Progress).await.is_none());
            assert!(ask(1, Request::Links).await.is_none(), "the peer is still connected");
            assert!(matches!(ask(2, Request::Progress).await, Some(Response::Nothing)));
        });
    }

    /// A liar can make this node ask an honest peer for much, and give each request up at once.
    #[test]
    fn answers_that_come_after_their_asker_gave_up_are_not_charged() {
        Testbed::run(100, 3, async |testbed| {
            let batches = Response::Batches(vec![vec![0; limits::FETCH_BYTES].into()]);
            let host = testbed.host.clone();
            let peers = testbed.peers(move |_, _| {
                let (pause, batches) = (host.sleep(limits::FETCH_TIMEOUT), batches.clone());
                pause.map(|()| Some(batches))
            });
            let request =
                Request::Batches { block: Hash::ZERO, height: Height(1), wanted: Vec::new() };
            let ask = |wait| peers.ask(PeerId(1), request.clone(), wait);
            for _ in 0..2 * limits::UNASKED_BURST_BYTES / limits::FETCH_BYTES {
                assert!(ask(limits::FETCH_TIMEOUT).now_or_never().is_none(), "it is dropped");
                assert!(ask(Duration::from_millis(1)).await.is_none(), "it times out");
            }
            assert!(ask(2 * limits::FETCH_TIMEOUT).await.is_some(), "the peer was disconnected");
        });
    }

    /// Clients' reads decide how often this node asks.
    #[test]
    fn short_answers_to_routine_questions_are_not_charged_however_many() {
        Testbed::run(100, 3, async |testbed| {
            let peers = testbed.peers(|_, _| ready(Some(Response::Nothing)));
            let ask = |_| peers.ask(PeerId(1), Request::Progress, limits::FETCH_TIMEOUT);
            let count = 2 * limits::UNASKED_BURST_BYTES / limits::MESSAGE_COST_BYTES;
            assert!(join_all((0..count).map(ask)).await.iter().all(Option::is_some));
        });
    }
}
