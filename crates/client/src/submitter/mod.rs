//! The retry logic as a state machine: events and the time in, [`Action`]s out, and no I/O.
//!
//! A pending transfer is in one of four places:
//!
//! - **ready** to be sent. A new transfer leaves at once, however many others are waiting;
//! - in a **request**, until its node answers or `hedging` decides to ask another as well;
//! - **paused**, with exponential backoff, after a refusal that is about this transfer or that node;
//! - in the **backlog**, if the whole network is full or down. That is resent oldest first.
//!
//! `endpoints` chooses the nodes, and `pending` holds the rules for when an outcome is certain.

mod backlog;
mod endpoints;
mod events;
mod hedging;
mod pending;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::take,
    sync::Arc,
    time::Duration,
};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use slotmap::SlotMap;
use tollway_protocol::{
    ChainSpec, Code, SignedTransfer,
    stream::{Refusal, Row},
};

pub use self::events::{Action, End, Kind, Now, Order, RequestId, Ticket};
use self::{
    backlog::Backlog,
    endpoints::{Endpoints, Fault},
    hedging::{Hedging, Request, State},
    pending::{Denial, Key, Pending},
};
use crate::{
    Answer, Outcome, Policy,
    limits::{REQUEST_ROWS_MAX, SUBMISSION_WAIT, TICK},
    timing::Timing,
};

pub struct Submitter<T> {
    spec: Arc<ChainSpec>,
    policy: Policy,
    timing: Timing,
    rng: ChaCha8Rng,
    endpoints: Endpoints,
    hedging: Hedging,
    pending: SlotMap<Key, Pending<T>>,
    requests: BTreeMap<RequestId, Request>,
    last_request: RequestId,
    /// Ready for a first request, which leaves at `send_at`.
    fresh: Vec<Key>,
    /// Ready for another. They leave at the next tick, so that many share a request.
    ready: Vec<Key>,
    /// The end of each pause, and any deadline that may pass in the backlog.
    timers: BTreeSet<(Duration, Key)>,
    backlog: Backlog,
    send_at: Duration,
    tick_at: Duration,
    actions: Vec<Action<T>>,
}

impl<T: Ticket> Submitter<T> {
    /// For nodes numbered from 0, at least one. The same seed and events give the same actions.
    pub fn new(spec: Arc<ChainSpec>, nodes: usize, policy: &Policy, seed: u64) -> Self {
        let (timing, mut rng) = (Timing::new(spec.rules()), ChaCha8Rng::seed_from_u64(seed));
        Self {
            endpoints: Endpoints::new(nodes, rng.random_range(0..nodes)),
            hedging: Hedging::new(nodes, timing),
            backlog: Backlog::default(),
            policy: *policy,
            spec,
            timing,
            rng,
            pending: SlotMap::default(),
            requests: BTreeMap::new(),
            last_request: RequestId(0),
            fresh: Vec::new(),
            ready: Vec::new(),
            timers: BTreeSet::new(),
            send_at: Duration::ZERO,
            tick_at: Duration::ZERO,
            actions: Vec::new(),
        }
    }

    /// Each transfer will get exactly one [`Action::Done`].
    pub fn submit(
        &mut self,
        order: Order,
        transfers: impl IntoIterator<Item = (T, SignedTransfer)>,
    ) {
        for (ticket, signed) in transfers {
            let key = self.pending.insert(Pending::new(ticket, signed, order));
            match signed.transfer.worst_case_debit(self.spec.rules()) {
                Ok(_) => self.fresh.push(key),
                Err(code) => self.conclude(key, Outcome::Refused(code)),
            }
        }
    }

    /// The answer must come from the request's [`crate::AnswerChecker`].
    pub fn on_answer(&mut self, now: Now, id: RequestId, answer: Answer) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let (node, kind, is_first) = (request.node, request.kind, request.state == State::Unheard);
        self.endpoints.on_answer(node);
        self.hedging.on_answer(request);
        match answer {
            Answer::Refused(refusals) => {
                if request.is_backlog && is_first {
                    let no_room = refusals.iter().filter(|it| means_no_room(it.code)).count();
                    self.backlog.on_resent(request.size, no_room);
                }
                self.on_refusals(now, id, &refusals);
            }
            Answer::Certified { rows, positions, certificate } => {
                let transfer = |&row: &Row| self.pending.get(request.key(row)?);
                if kind == Kind::Submit {
                    let is_only_copy = rows.iter().filter_map(transfer).any(Pending::has_one_copy);
                    self.hedging.on_certified(request, is_only_copy, now.elapsed);
                }
                self.endpoints.on_proof(node, request.sent_at);
                self.backlog.on_certified(rows.len());
                for (row, position) in rows.into_iter().zip(positions) {
                    let Some(key) = request.take(row) else { continue };
                    let outcome = Outcome::Certified { position, certificate: certificate.clone() };
                    self.actions.extend(self.pending.remove(key).map(|it| it.done(outcome)));
                }
            }
            Answer::Expired { rows, absence } => {
                let denial = Denial::Absent { validator: absence.map(|it| it.validator) };
                let keys: Vec<_> = rows.into_iter().filter_map(|row| request.take(row)).collect();
                for key in keys {
                    if let (Kind::Submit, Some(transfer)) = (kind, self.pending.get_mut(key)) {
                        transfer.forget_copy();
                    }
                    self.on_denial(now, id, key, denial);
                }
            }
        }
    }

    /// The request is over, and whatever it left unanswered needs another.
    pub fn on_end(&mut self, now: Now, id: RequestId, end: End) {
        if let (End::Refused { code, retry_after_ms }, Some(request)) =
            (end, self.requests.get(&id))
        {
            let refuse = |row| Refusal { row, code, retry_after_ms };
            self.on_refusals(now, id, &Vec::from_iter((0..request.size as Row).map(refuse)));
        }
        let Some(request) = self.requests.remove(&id) else { return };
        let is_submission = request.kind == Kind::Submit;
        let fault = match end {
            End::Finished => {
                let owes_answers = is_submission || request.is_referred;
                (owes_answers && request.keys().next().is_some()).then_some(Fault::Slow)
            }
            End::Refused { code: Code::Overloaded, .. } => None,
            _ => Some(Fault::Down),
        };
        if let Some(fault) = fault {
            self.endpoints.on_fault(request.node, fault, request.sent_at, now.elapsed);
        }
        let fails_over = end != End::Finished && self.endpoints.is_any_up();
        let is_network_full = is_submission && self.endpoints.is_network_full(now.elapsed);
        for key in request.keys() {
            let Some(transfer) = self.pending.get_mut(key) else { continue };
            if is_submission && end == End::Unreachable {
                transfer.forget_copy();
            }
            match transfer.leave(id) {
                true if fails_over => self.ready.push(key),
                true => self.retry_later(now, key, Duration::ZERO, is_network_full),
                false => {}
            }
        }
    }

    /// Brings every deadline forward to now.
    pub fn abandon(&mut self, now: Now) {
        self.requests.values_mut().for_each(|request| request.deadline = now.elapsed);
        self.pending.values_mut().for_each(|transfer| transfer.order.deadline = now.elapsed);
        let unsent = self.pending.iter().filter(|(_, transfer)| transfer.request.is_none());
        Vec::from_iter(unsent.map(|(key, _)| key)).into_iter().for_each(|key| self.give_up(key));
        (self.timers, self.backlog) = (BTreeSet::new(), Backlog::default());
    }

    /// Does what is due. Call it after any events, and at [`Self::wake_at`].
    pub fn poll(&mut self, now: Now) {
        let is_due = !self.fresh.is_empty() && now.elapsed >= self.send_at;
        if is_due || self.fresh.len() >= REQUEST_ROWS_MAX {
            self.send_at = now.elapsed + self.policy.linger;
            let fresh = take(&mut self.fresh);
            self.send(now, &fresh, false);
        }
        if now.elapsed >= self.tick_at {
            self.tick_at = now.elapsed + TICK;
            self.tick(now);
        }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let tick_at = (!self.is_idle() || !self.requests.is_empty()).then_some(self.tick_at);
        tick_at.into_iter().chain((!self.fresh.is_empty()).then_some(self.send_at)).min()
    }

    pub fn actions(&mut self) -> std::vec::Drain<'_, Action<T>> {
        self.actions.drain(..)
    }

    /// Whether every transfer has its outcome.
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// Costs a step for each request and each transfer that moves, and none for those that wait.
    fn tick(&mut self, now: Now) {
        self.requests.values_mut().for_each(|it| it.trim(|key| self.pending.contains_key(key)));
        self.hedging.measure_queues(self.requests.values_mut(), self.backlog.oldest(), now.elapsed);
        for id in Vec::from_iter(self.requests.keys().copied()) {
            self.check(now, id);
        }

        let retries_max =
            (self.policy.retries_per_second as f64 * TICK.as_secs_f64()).ceil() as usize;
        for key in self.backlog.take_before(Backlog::expiry_min(now, self.timing), retries_max) {
            self.retry_later(now, key, Duration::ZERO, false);
        }
        let oldest = self.backlog.take_oldest(now, self.timing, retries_max);
        self.send(now, &oldest, true);

        let mut ready = take(&mut self.ready);
        let due = self.timers.extract_if(..(now.elapsed, Key::default()), |_| true);
        let is_unsent = |&key: &Key| self.pending.get(key).is_some_and(|it| it.request.is_none());
        ready.extend(due.map(|(_, key)| key).filter(is_unsent).take(retries_max - oldest.len()));
        self.send(now, &ready, false);
    }

    /// Cancels a request that is of no more use, ends transfers at their deadline, or hedges.
    fn check(&mut self, now: Now, id: RequestId) {
        let request = self.requests.get_mut(&id).expect("only this call removes it");
        let is_young = now.elapsed - request.sent_at < self.timing.hedge_delay;
        if request.is_empty() {
            // An honest node is about to end its answer, and cutting it short would cost a reset.
            if !is_young {
                self.requests.remove(&id);
                self.actions.push(Action::Cancel(id));
            }
            return;
        }
        // Giving up on a retry before its answer would turn a known refusal into a doubt.
        let is_answer_near = is_young && !request.is_fresh && request.state == State::Unheard;
        let is_own = |&key: &Key| self.pending.get(key).is_some_and(|it| it.request == Some(id));
        if !is_answer_near && request.deadline <= now.elapsed {
            let deadline = |key: Key| self.pending[key].order.deadline;
            let (late, rest): (Vec<_>, Vec<_>) =
                request.keys().filter(is_own).partition(|&key| deadline(key) <= now.elapsed);
            request.deadline = rest.into_iter().map(deadline).min().unwrap_or(Duration::MAX);
            late.into_iter().for_each(|key| self.give_up(key));
        } else if let Some(fault) = self.hedging.judge(request, now.elapsed) {
            self.endpoints.on_fault(request.node, fault, request.sent_at, now.elapsed);
            let leaves = |&key: &Key| self.pending.get_mut(key).is_some_and(|it| it.leave(id));
            self.ready.extend(request.keys().filter(leaves));
        }
    }

    fn on_refusals(&mut self, now: Now, id: RequestId, refusals: &[Refusal]) {
        let Request { node, kind, size, is_fresh, sent_at, .. } = self.requests[&id];
        if refusals.iter().any(|refusal| refusal.code == Code::Overloaded) {
            self.endpoints.on_overloaded(node, now.elapsed + self.timing.hedge_delay);
        }
        let is_whole = refusals.len() == size;
        if is_whole && refusals[0].code == Code::NotReady {
            self.endpoints.on_fault(node, Fault::Down, sent_at, now.elapsed);
        } else if is_whole && (is_fresh || refusals[0].code == Code::Overloaded) {
            let rest = self.timing.hint(refusals[0].retry_after_ms).max(self.timing.interval);
            self.endpoints.rest(node, now.elapsed + rest, now.elapsed);
        }
        let fails_over = is_whole && self.endpoints.is_any_up();
        let is_network_full = kind == Kind::Submit && self.endpoints.is_network_full(now.elapsed);
        // A hint speaks for its node alone. While others have room and bring certificates, waiting
        // it out would only let a liar delay every transfer that it refuses.
        let follows_hint = is_network_full || !self.hedging.delivers_besides(node, now.elapsed);
        let request = self.requests.get_mut(&id).expect("it was just read");
        let keys = Vec::from_iter(refusals.iter().map(|refusal| request.take(refusal.row)));
        for (key, &Refusal { code, retry_after_ms, .. }) in keys.into_iter().zip(refusals) {
            let Some(key) = key else { continue };
            let Some(transfer) = self.pending.get_mut(key) else { continue };
            if kind == Kind::Submit {
                transfer.note_refusal(code);
            }
            if code == Code::BadSignature {
                self.on_denial(now, id, key, Denial::Forged);
            } else if transfer.leave(id) {
                transfer.is_referred =
                    kind == Kind::Submit && matches!(code, Code::Duplicate | Code::Expired);
                if transfer.is_referred || (fails_over && code == Code::NotReady) {
                    self.ready.push(key);
                } else {
                    let hint = self.timing.hint(if follows_hint { retry_after_ms } else { 0 });
                    self.retry_later(now, key, hint, is_network_full && means_no_room(code));
                }
            }
        }
    }

    /// A node says that a transfer can never be ordered.
    fn on_denial(&mut self, now: Now, id: RequestId, key: Key, denial: Denial) {
        let Some(transfer) = self.pending.get_mut(key) else { return };
        let (node, faults) = (self.requests[&id].node, self.spec.faults());
        let is_progress = !transfer.is_denied_by(node);
        match transfer.note_denial(node, denial, faults) {
            Some(outcome) => self.conclude(key, outcome),
            None if !transfer.leave(id) => {}
            None if is_progress => self.ready.push(key),
            None => self.retry_later(now, key, Duration::ZERO, false),
        }
    }

    fn retry_later(&mut self, now: Now, key: Key, hint: Duration, waits_for_room: bool) {
        let Some(transfer) = self.pending.get_mut(key) else { return };
        let mut backoff = self.timing.backoff(transfer.failures, &mut self.rng);
        transfer.failures = transfer.failures.saturating_add(1);
        let (unsigned, deadline) = (&transfer.signed.transfer, transfer.order.deadline);
        let life = unsigned.expires_at.since(now.clock);
        // Once it has expired the question is what became of it, and its refusals do not bear on that.
        if now.clock <= unsigned.expires_at && life <= backoff {
            (backoff, transfer.failures) = (life + TICK, 0);
        }
        if waits_for_room && unsigned.expires_at >= Backlog::expiry_min(now, self.timing) {
            self.backlog.add(
                key,
                unsigned,
                now.elapsed + backoff.min(self.timing.interval).max(hint),
            );
            if deadline < now.elapsed + life {
                self.timers.insert((deadline, key));
            }
        } else {
            self.timers.insert((deadline.min(now.elapsed + backoff.max(hint)), key));
        }
    }

    /// Each request goes to the next node whole, since a node checks signatures in bulk.
    fn send(&mut self, now: Now, keys: &[Key], is_backlog: bool) {
        for keys in keys.chunks(REQUEST_ROWS_MAX) {
            let nodes = self.endpoints.by_preference(now.elapsed);
            let mut trial = self.endpoints.trial(keys.len(), now.elapsed);
            let mut requests = BTreeMap::<_, Vec<_>>::new();
            for &key in keys {
                let Some(transfer) = self.pending.get(key) else { continue };
                if now.elapsed >= transfer.order.deadline || transfer.ticket.is_cancelled() {
                    self.give_up(key);
                    continue;
                }
                let node = match trial.take() {
                    Some(node) => transfer.next_node(&[node]),
                    None => transfer.next_node(&nodes),
                };
                requests.entry((node, transfer.next_kind(now.clock))).or_default().push(key);
            }
            for ((node, kind), keys) in requests {
                self.last_request.0 += 1;
                let id = self.last_request;
                let mut request = Request::new(node, kind, &keys, &self.pending, now.elapsed);
                request.is_backlog = is_backlog;
                self.requests.insert(id, request);
                let transfers =
                    keys.iter().map(|&key| self.pending[key].enter(id, node, kind)).collect();
                let wait =
                    if kind == Kind::Submit { SUBMISSION_WAIT } else { self.timing.hedge_delay };
                self.actions.push(Action::Send { id, node, kind, transfers, wait });
            }
        }
    }

    fn give_up(&mut self, key: Key) {
        if let Some(transfer) = self.pending.get(key) {
            self.conclude(key, transfer.unknown());
        }
    }

    fn conclude(&mut self, key: Key, outcome: Outcome) {
        self.actions.extend(self.pending.remove(key).map(|transfer| transfer.done(outcome)));
    }
}

/// Whether the node would have refused any other transfer in the same place.
fn means_no_room(code: Code) -> bool {
    matches!(code, Code::Overloaded | Code::NotReady)
}
