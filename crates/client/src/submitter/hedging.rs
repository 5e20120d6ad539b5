//! A request under way, and when to send its transfers to another node as well.
//!
//! Age alone cannot tell a bad node from a slow chain, and hedging on a slow chain would make it
//! slower. So a request is hedged when others show that it should have been answered by now.
//! Without that evidence, the budget is one request in each hedge delay, which a lone payment
//! needs.

use std::time::Duration;

use slotmap::SlotMap;
use tollway_protocol::{Timestamp, stream::Row};

use super::{
    Kind,
    endpoints::Fault,
    pending::{Key, Pending},
};
use crate::{limits::TICK, timing::Timing};

pub(super) struct Request {
    pub node: usize,
    pub kind: Kind,
    pub size: usize,
    /// By row. A row is emptied when it is answered.
    keys: Vec<Option<Key>>,
    /// Whether it is the first request of all its transfers.
    pub is_fresh: bool,
    /// Whether it looks up an answer that its node claimed to have.
    pub is_referred: bool,
    /// Whether the backlog's budget paid for it.
    pub is_backlog: bool,
    pub sent_at: Duration,
    /// The earliest of its transfers' deadlines.
    pub deadline: Duration,
    /// The latest of its transfers' expiries.
    pub expires_at: Timestamp,
    /// When its turn came. A node serves the earliest expiry first, so while the backlog holds
    /// older transfers, a request that was accepted rightly waits for them.
    due_at: Duration,
    /// Until when its last certificate shows that its node is working through it.
    served_until: Duration,
    pub state: State,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Unheard,
    Accepted,
    /// At this time, a request that left later was already certified.
    Overtaken(Duration),
    /// It is kept only for any proof that it may yet bring.
    Hedged,
}

impl Request {
    pub fn new<T>(
        node: usize,
        kind: Kind,
        keys: &[Key],
        pending: &SlotMap<Key, Pending<T>>,
        now: Duration,
    ) -> Self {
        let transfers = || keys.iter().map(|&key| &pending[key]);
        Self {
            node,
            kind,
            size: keys.len(),
            keys: keys.iter().copied().map(Some).collect(),
            is_fresh: transfers().all(Pending::is_fresh),
            is_referred: transfers().any(|it| it.is_referred),
            is_backlog: false,
            sent_at: now,
            deadline: transfers().map(|it| it.order.deadline).min().expect("it has a transfer"),
            expires_at: transfers()
                .fold(Timestamp(0), |last, it| last.max(it.signed.transfer.expires_at)),
            due_at: now,
            served_until: now,
            state: State::Unheard,
        }
    }

    pub fn key(&self, row: Row) -> Option<Key> {
        *self.keys.get(row as usize)?
    }

    /// Marks a row answered.
    pub fn take(&mut self, row: Row) -> Option<Key> {
        self.keys.get_mut(row as usize)?.take()
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.keys.iter().flatten().copied()
    }

    /// Drops the last rows while they need no answer, so that no row is looked at twice.
    pub fn trim(&mut self, is_pending: impl Fn(Key) -> bool) {
        while self.keys.pop_if(|key| !key.is_some_and(&is_pending)).is_some() {}
    }

    /// After [`Self::trim`], whether no row needs an answer.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }
}

pub(super) struct Hedging {
    timing: Timing,
    /// When the latest request that got any answer was sent.
    heard: Option<Duration>,
    /// When the latest request that was certified was sent.
    certified: Option<Duration>,
    /// By node: until when it counts as delivering certificates.
    delivers_until: Vec<Duration>,
    /// How long requests have lately waited at more such nodes than can be faulty.
    queue_wait: Duration,
    /// How long they are waiting now, counted from when they were sent and not from their turn.
    queue_age: Duration,
    /// When a request may next be hedged without evidence.
    guess_at: Duration,
}

impl Hedging {
    pub fn new(nodes: usize, timing: Timing) -> Self {
        Self {
            timing,
            heard: None,
            certified: None,
            delivers_until: vec![Duration::ZERO; nodes],
            queue_wait: Duration::ZERO,
            queue_age: Duration::ZERO,
            guess_at: Duration::ZERO,
        }
    }

    pub fn on_answer(&mut self, request: &mut Request) {
        if request.state == State::Unheard {
            request.state = State::Accepted;
            self.heard = self.heard.max(Some(request.sent_at));
        }
    }

    /// A transfer that another node had too may have been ordered from that earlier copy. Its
    /// certificate then shows only that the chain is moving, which counts if nothing else shows that.
    pub fn on_certified(&mut self, request: &mut Request, is_only_copy: bool, now: Duration) {
        request.served_until = now + self.timing.hedge_delay - self.timing.interval;
        if is_only_copy {
            self.delivers_until[request.node] = now + self.timing.hedge_delay;
        }
        if is_only_copy || !self.delivers_besides(request.node, now) {
            self.certified = self.certified.max(Some(request.sent_at));
        }
    }

    /// Whether a node other than `node` has lately brought certificates.
    pub fn delivers_besides(&self, node: usize, now: Duration) -> bool {
        self.delivers_until.iter().enumerate().any(|(other, &until)| other != node && now < until)
    }

    /// Once a tick.
    pub fn measure_queues<'a>(
        &mut self,
        requests: impl Iterator<Item = &'a mut Request>,
        oldest_in_backlog: Option<Timestamp>,
        now: Duration,
    ) {
        let mut waits = vec![Duration::ZERO; self.delivers_until.len()];
        let mut ages = waits.clone();
        for request in requests.filter(|it| it.kind == Kind::Submit && it.state != State::Hedged) {
            if oldest_in_backlog.is_some_and(|oldest| oldest < request.expires_at) {
                request.due_at = now;
            }
            if !request.is_empty() && now < self.delivers_until[request.node] {
                waits[request.node] = waits[request.node].max(now - request.due_at);
                ages[request.node] = ages[request.node].max(now - request.sent_at);
            }
        }
        let faulty_max = waits.len() / 3;
        let wait = *waits.select_nth_unstable_by(faulty_max, |a, b| b.cmp(a)).1;
        self.queue_age = *ages.select_nth_unstable_by(faulty_max, |a, b| b.cmp(a)).1;
        // It falls slowly, because the nodes' queues do not all empty in the same block.
        self.queue_wait = wait.max(self.queue_wait.saturating_sub(TICK));
    }

    /// If the request is to be hedged now, marks it so and says what its node is to blame for.
    pub fn judge(&mut self, request: &mut Request, now: Duration) -> Option<Fault> {
        let Timing { interval, hedge_delay } = self.timing;
        let (age, sent_at) = (now - request.sent_at, Some(request.sent_at));
        let is_look_up = request.kind == Kind::LookUp;
        if request.state == State::Accepted && !is_look_up && self.certified > sent_at {
            request.state = State::Overtaken(now);
        }
        // Under overload an honest node serves light senders first, so being overtaken shows nothing.
        let is_queued = now < self.delivers_until[request.node]
            && now - request.due_at < hedge_delay.max(2 * self.queue_wait);
        // An idle node accepts many blocks' worth as an overload begins. That is older than all of the
        // backlog, so its turn comes at once, but it waits as long as later requests do elsewhere.
        let is_served = now < request.served_until && age < self.queue_age + hedge_delay;
        if age < hedge_delay || is_queued || is_served {
            return None;
        }
        let has_evidence = match request.state {
            State::Unheard => is_look_up || self.heard > sent_at,
            State::Accepted if request.is_referred => true,
            State::Accepted if is_look_up && age < 2 * hedge_delay => return None,
            State::Accepted => is_look_up,
            // Its own certificate may be in the next block.
            State::Overtaken(at) if now - at < hedge_delay - interval => return None,
            State::Overtaken(_) => true,
            State::Hedged => return None,
        };
        if !has_evidence {
            if now < self.guess_at {
                return None;
            }
            self.guess_at = now + hedge_delay;
        }
        let was = std::mem::replace(&mut request.state, State::Hedged);
        Some(if was == State::Unheard { Fault::Silent } else { Fault::Slow })
    }
}
