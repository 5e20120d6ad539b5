//! Downloading from many peers over one link, when any of them may be slow, silent or lying.
//!
//! Callers add *pieces*, at any time: some headers, a block's batches, a chunk of a snapshot. The
//! machine says when to ask whom for which. It never sees their contents: the caller checks each
//! answer, keeps it if it is true, and then removes the piece.
//!
//! | Rule | |
//! |---|---|
//! | Window | Keep as many bytes on their way as fill the link, shared equally among the purposes |
//! | Choose | Prefer the holders that answer soonest, and that have least to answer |
//! | Overtaken | Ask another holder only once a later request has had a true answer, and much sooner |
//! | Probe | While nobody answers, send one more request now and then, at growing intervals |
//! | Give up | Only when every holder has refused, lied or timed out |
//!
//! A full link delays all answers alike, so it causes no second copies. A slow peer is overtaken, and
//! its requests then leave the window. Every `now` is read from a clock that never jumps.

pub mod limits;
mod link;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

use self::{
    limits::*,
    link::{Departure, Link},
};
use crate::PeerId;

/// Each has its own part of the window, so a liar that is the only holder of a snapshot holds up no block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    Headers,
    NewBlocks,
    Snapshot,
    OldBlocks,
}

const PURPOSES: [Purpose; 4] =
    [Purpose::Headers, Purpose::NewBlocks, Purpose::Snapshot, Purpose::OldBlocks];

/// What one answer can supply.
#[derive(Clone, Debug)]
pub struct Piece {
    pub purpose: Purpose,
    /// Within a purpose, lower ranks are asked for first.
    pub rank: u64,
    /// About how long the answer is.
    pub bytes: usize,
    /// Those that may have it. Each is asked at most once.
    pub holders: Vec<PeerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PieceId(u64);

/// They ascend in the order of sending.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId(u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ask {
    pub request: RequestId,
    pub piece: PieceId,
    pub peer: PeerId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send it, and bring back [`Fetcher::answered`].
    Ask(Ask),
    /// No holder supplied the piece. It has been removed.
    GiveUp(PieceId),
}

pub struct Fetcher {
    link: Link,
    /// By node.
    sources: Vec<Source>,
    pieces: BTreeMap<PieceId, Wanted>,
    /// The pieces that need a request, each with its purpose and rank.
    queue: BTreeSet<(Purpose, u64, PieceId)>,
    /// Unanswered requests. They outlive their pieces, since their answers still cross the link.
    flights: BTreeMap<RequestId, Flight>,
    /// When the last answer came or the last probe left, or else the first request after a pause.
    quiet_since: SystemTime,
    /// Requests are spread out. Sent together, they would be answered together, and the link would then idle.
    paced_until: SystemTime,
    /// When [`Self::poll`] was last called.
    polled_at: SystemTime,
    /// Probes since the last answer.
    probes: u32,
    given_up: Vec<PieceId>,
    next_id: u64,
    rng: ChaCha8Rng,
}

struct Wanted {
    /// Its holders are those not asked yet.
    piece: Piece,
    /// Requests that are unanswered, or whose answers are being checked.
    open: Vec<RequestId>,
}

struct Flight {
    ask: Ask,
    purpose: Purpose,
    bytes: usize,
    departure: Departure,
    /// When the link last delivered an answer that was ahead of this one, or else when this one left.
    moved_at: SystemTime,
    /// The least time in which a later request was answered.
    overtaken_in: Option<Duration>,
    /// It has left the window, and its piece is asked of another. Its answer is still welcome.
    is_late: bool,
}

/// What is known of one peer.
#[derive(Clone, Default)]
struct Source {
    /// How long its answers take. It rises at once and falls by halves, so that one quick answer
    /// does not buy a liar the next slow one.
    delay: Duration,
    requests: usize,
    bytes: usize,
    late_requests: usize,
}

/// What happens.
impl Fetcher {
    /// No peer may be able to guess `seed`.
    pub fn new(nodes: usize, seed: u64, now: SystemTime) -> Self {
        Self {
            link: Link::new(nodes),
            sources: vec![Source::default(); nodes],
            pieces: BTreeMap::new(),
            queue: BTreeSet::new(),
            flights: BTreeMap::new(),
            quiet_since: now,
            paced_until: now,
            polled_at: now,
            probes: 0,
            given_up: Vec::new(),
            next_id: 0,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    pub fn add(&mut self, piece: Piece) -> PieceId {
        self.next_id += 1;
        let id = PieceId(self.next_id);
        self.pieces.insert(id, Wanted { piece, open: Vec::new() });
        self.review(id);
        id
    }

    /// The piece is not needed any more.
    pub fn remove(&mut self, id: PieceId) {
        if let Some(Wanted { piece, .. }) = self.pieces.remove(&id) {
            self.queue.remove(&(piece.purpose, piece.rank, id));
        }
    }

    /// An answer of this length has come. True or not, it tells of the link. Once it is checked,
    /// [`Self::supplied`] or [`Self::failed`] must follow.
    pub fn answered(&mut self, ask: Ask, bytes: usize, now: SystemTime) {
        let Some(flight) = self.land(ask.request) else { return };
        let took = flight.departure.age(now);
        self.link.arrive(flight.departure, bytes, now);
        let source = &mut self.sources[ask.peer.index()];
        source.delay = took.max(source.delay / 2);
        let behind = self.flights.range_mut(ask.request..).map(|(_, flight)| flight);
        behind.filter(|flight| flight.overtaken_in.is_none()).for_each(|it| it.moved_at = now);
        (self.quiet_since, self.probes) = (now, 0);
        self.review(ask.piece);
    }

    /// The answer, which took this long, was true. Only such a one overtakes: a refusal or a lie can be
    /// quicker than any honest answer.
    pub fn supplied(&mut self, ask: Ask, took: Duration) {
        self.link.note_true_answer(ask.peer, took);
        for (_, earlier) in self.flights.range_mut(..ask.request) {
            earlier.overtaken_in = Some(earlier.overtaken_in.map_or(took, |it| it.min(took)));
        }
        self.remove(ask.piece);
    }

    /// The answer was a refusal or was false, or none will come.
    pub fn failed(&mut self, ask: Ask) {
        self.land(ask.request);
        self.demote(ask.peer);
        if let Some(wanted) = self.pieces.get_mut(&ask.piece) {
            wanted.open.retain(|&request| request != ask.request);
        }
        self.review(ask.piece);
    }

    /// The peer gave a short answer to some question in this time.
    pub fn note_round_trip(&mut self, peer: PeerId, took: Duration) {
        let is_idle = self.in_window().nth(REQUESTS_MIN).is_none();
        self.link.note_round_trip(peer, took, is_idle);
    }

    /// What to do now. Call it after each event, and at [`Self::wake_at`]. Silent peers are asked last.
    pub fn poll(&mut self, now: SystemTime, is_silent: impl Fn(PeerId) -> bool) -> Vec<Action> {
        self.polled_at = now;
        self.check_deadlines(now);
        let mut actions = Vec::from_iter(self.given_up.drain(..).map(Action::GiveUp));
        for purpose in PURPOSES {
            while let Some(id) = self.next_piece(purpose, now) {
                actions.push(self.ask(id, now, &is_silent));
            }
        }
        if self.probe_at().is_some_and(|at| at <= now) {
            (self.quiet_since, self.probes) = (now, self.probes + 1);
            // A new piece is no waste if the link is only slow, and its answer overtakes all the same.
            let new = self.queue.iter().map(|&(_, _, id)| id);
            let asked = self.in_window().map(|flight| flight.ask.piece);
            let probe = new.chain(asked).find(|&id| self.can_ask(id));
            actions.extend(probe.map(|id| self.ask(id, now, &is_silent)));
        }
        actions
    }
}

/// Reading the machine.
impl Fetcher {
    pub fn wake_at(&self) -> Option<SystemTime> {
        let deadlines = |flight| [Some(self.expires_at(flight)), self.late_at(flight)];
        let paced =
            Some(self.paced_until).filter(|&at| at > self.polled_at && !self.queue.is_empty());
        self.flights.values().flat_map(deadlines).chain([self.probe_at(), paced]).flatten().min()
    }

    /// The best length for a piece, where the caller can choose. [`PIECES_A_WINDOW`] of them fill the link.
    pub fn piece_bytes(&self) -> usize {
        (self.link.window() / PIECES_A_WINDOW).max(PIECE_BYTES_MIN)
    }

    /// To the peers that have lately answered, with no queue on the way.
    pub fn round_trip(&self) -> Duration {
        self.link.round_trip()
    }

    fn in_window(&self) -> impl Iterator<Item = &Flight> {
        self.flights.values().filter(|flight| !flight.is_late)
    }

    fn queued(&self, purpose: Purpose) -> impl Iterator<Item = PieceId> {
        let all = (purpose, 0, PieceId(0))..=(purpose, u64::MAX, PieceId(u64::MAX));
        self.queue.range(all).map(|&(_, _, id)| id)
    }

    fn next_piece(&self, purpose: Purpose, now: SystemTime) -> Option<PieceId> {
        let mut queued = self.queued(purpose).peekable();
        if queued.peek().is_none() || !self.has_room(purpose, now) {
            return None;
        }
        queued.find(|&id| self.can_ask(id))
    }

    fn has_room(&self, purpose: Purpose, now: SystemTime) -> bool {
        let of = |purpose| self.in_window().filter(move |flight| flight.purpose == purpose);
        let others = PURPOSES.into_iter().filter(|&it| it != purpose && of(it).next().is_some());
        let part = self.link.window() / (1 + others.count());
        let fits = of(purpose).map(|flight| flight.bytes).sum::<usize>() < part;
        of(purpose).nth(REQUESTS_MIN - 1).is_none() || (fits && self.paced_until <= now)
    }

    /// The holders that have not been asked for the piece, and can take a request. Late requests count
    /// here, so that a peer which stalls cannot save up more than a window of answers.
    fn free_holders(&self, id: PieceId) -> impl Iterator<Item = PeerId> {
        let window = self.link.window();
        let holders = self.pieces.get(&id).into_iter().flat_map(|wanted| &wanted.piece.holders);
        holders.copied().filter(move |peer| {
            let Source { requests, bytes, .. } = self.sources[peer.index()];
            requests < REQUESTS_MIN || (requests < REQUESTS_A_PEER_MAX && bytes < window)
        })
    }

    fn can_ask(&self, id: PieceId) -> bool {
        self.free_holders(id).next().is_some()
    }

    /// A short answer can pass long ones, so the time that the link needs for those counts too.
    fn late_at(&self, flight: &Flight) -> Option<SystemTime> {
        let overtaken_in = flight.overtaken_in.filter(|_| !flight.is_late)?;
        let due = overtaken_in.max(self.link.crossing(flight.departure.load_bytes));
        Some(flight.departure.at + due * LATE_FACTOR + LATE_SLACK)
    }

    fn expires_at(&self, flight: &Flight) -> SystemTime {
        flight.moved_at + ANSWER_TIMEOUT + self.link.crossing(flight.departure.load_bytes)
    }

    fn probe_at(&self) -> Option<SystemTime> {
        let oldest = self.in_window().next().filter(|_| !self.pieces.is_empty())?;
        let crossing = self.link.crossing(oldest.departure.load_bytes).min(PROBE_CROSSING_MAX);
        let patience = self.link.usual_delay().max(crossing) * LATE_FACTOR + LATE_SLACK;
        let doublings = (self.probes / PROBES_A_DOUBLING).min(PROBE_DOUBLINGS_MAX);
        Some(self.quiet_since + patience * (1 << doublings))
    }
}

/// Steps.
impl Fetcher {
    fn check_deadlines(&mut self, now: SystemTime) {
        let expired = self.flights.values().filter(|flight| self.expires_at(flight) <= now);
        for ask in Vec::from_iter(expired.map(|flight| flight.ask)) {
            self.failed(ask);
        }
        let late = self.flights.values().filter(|it| self.late_at(it).is_some_and(|at| at <= now));
        for ask in Vec::from_iter(late.map(|flight| flight.ask)) {
            self.flights.entry(ask.request).and_modify(|flight| flight.is_late = true);
            self.sources[ask.peer.index()].late_requests += 1;
            self.demote(ask.peer);
            self.review(ask.piece);
        }
    }

    /// A peer that is ten times as slow is chosen about a tenth as often. So one that was slow once is
    /// tried again, and one that answers just in time cannot set the pace.
    fn ask(&mut self, id: PieceId, now: SystemTime, is_silent: impl Fn(PeerId) -> bool) -> Action {
        let free = Vec::from_iter(self.free_holders(id));
        let cost = |peer: &PeerId| {
            let Source { delay, requests, late_requests, .. } = self.sources[peer.index()];
            let wait = delay.max(QUICK_ANSWER).as_micros() * (1 + requests as u128);
            (is_silent(*peer), late_requests > 0, wait * u128::from(self.rng.random::<u32>()))
        };
        let peer = free.into_iter().min_by_key(cost).expect("the piece can be asked for");
        self.next_id += 1;
        let ask = Ask { request: RequestId(self.next_id), piece: id, peer };
        let Wanted { piece, open } = self.pieces.get_mut(&id).expect("it has a holder");
        piece.holders.retain(|&holder| holder != peer);
        open.push(ask.request);

        let (purpose, bytes) = (piece.purpose, piece.bytes);
        let ahead = Vec::from_iter(self.in_window().map(|flight| flight.bytes));
        if ahead.is_empty() {
            (self.quiet_since, self.probes) = (now, 0);
        }
        let began = self.paced_until.min(now).max(now.checked_sub(PACE_BURST).unwrap_or(now));
        self.paced_until = began + self.link.crossing(bytes) / PACE_FACTOR;
        let departure = self.link.depart(&ahead, bytes, now);
        let (moved_at, overtaken_in, is_late) = (now, None, false);
        let flight = Flight { ask, purpose, bytes, departure, moved_at, overtaken_in, is_late };
        self.flights.insert(ask.request, flight);
        let source = &mut self.sources[peer.index()];
        (source.requests, source.bytes) = (source.requests + 1, source.bytes + bytes);
        self.review(id);
        Action::Ask(ask)
    }

    fn land(&mut self, request: RequestId) -> Option<Flight> {
        let flight = self.flights.remove(&request)?;
        let source = &mut self.sources[flight.ask.peer.index()];
        (source.requests, source.bytes) = (source.requests - 1, source.bytes - flight.bytes);
        if flight.is_late {
            source.late_requests -= 1;
        }
        Some(flight)
    }

    /// Without this, those that quickly say that they have nothing would always be asked first.
    fn demote(&mut self, peer: PeerId) {
        let once = self.link.usual_delay().max(QUICK_ANSWER) * FAILURE_FACTOR;
        let delay = &mut self.sources[peer.index()].delay;
        *delay = (*delay * 2).clamp(once, once * FAILURE_FACTOR);
    }

    /// Queues the piece if it needs a request, and gives it up if nobody is left to answer one.
    fn review(&mut self, id: PieceId) {
        let Some(Wanted { piece, open }) = self.pieces.get(&id) else { return };
        let is_late = |request| self.flights.get(request).is_some_and(|flight| flight.is_late);
        let place = (piece.purpose, piece.rank, id);
        if piece.holders.is_empty() && open.is_empty() {
            self.remove(id);
            self.given_up.push(id);
        } else if !piece.holders.is_empty() && open.iter().all(is_late) {
            self.queue.insert(place);
        } else {
            self.queue.remove(&place);
        }
    }
}
