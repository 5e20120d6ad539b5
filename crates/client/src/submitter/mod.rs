//! The retry logic as a state machine: events and the time in, [`Action`]s out, and no I/O.
//!
//! A pending transfer is in one of four places:
//!
//! - **ready** to be sent. A new transfer leaves at once, or within a tick if the nodes are busy. One of many, or a retry
//!   on a jammed link, may wait for `uploads`;
//! - in a **request**, until its node answers or it is late. It is then *hedged*: sent to another as well;
//! - **paused**, with exponential backoff, after a refusal that is about this transfer or that node;
//! - in the **backlog**, if the whole network is full or down. That is resent oldest first.
//!
//! `gateways` chooses the nodes. `overtaking` and `request` say when one is late. `pending` holds the
//! rules for when an outcome is certain.

mod backlog;
mod events;
mod gateways;
mod overtaking;
mod pending;
mod request;
mod uploads;

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::{replace, take},
    sync::Arc,
    time::Duration,
};

use rand::{SeedableRng, rngs::ChaCha8Rng};
use slotmap::SlotMap;
use tollway_protocol::{
    ChainSpec, Code, SignedTransfer,
    stream::{Refusal, Row},
};

pub use self::events::{Action, Connection, End, Kind, Now, Order, Progress, RequestId, Ticket};
use self::{
    backlog::Backlog,
    gateways::{Gateways, Turn},
    overtaking::Overtaking,
    pending::{Denial, Key, Pending},
    request::{Evidence, Purpose, Request},
    uploads::{Life, Uploads, Waiting},
};
use crate::{
    Answer, Outcome, Policy,
    limits::{GATHERED_ROWS_MAX, REQUEST_ROWS_MAX, SUBMISSION_WAIT, TICK, UPLOAD_ROWS_MIN},
    timing::Timing,
};

pub struct Submitter<T> {
    spec: Arc<ChainSpec>,
    policy: Policy,
    timing: Timing,
    rng: ChaCha8Rng,
    gateways: Gateways,
    overtaking: Overtaking,
    pending: SlotMap<Key, Pending<T>>,
    requests: BTreeMap<RequestId, Request>,
    last_request: RequestId,
    /// Ready for a first request, which leaves no sooner than `send_at`.
    fresh: Vec<Key>,
    /// Ready for another. They leave at the next tick, so that many share a request.
    ready: Vec<Key>,
    /// The end of each pause, and any deadline that may pass in the backlog.
    timers: BTreeSet<(Duration, Key)>,
    backlog: Backlog,
    uploads: Uploads,
    send_at: Duration,
    tick_at: Duration,
    actions: Vec<Action<T>>,
}

impl<T: Ticket> Submitter<T> {
    /// For nodes numbered from 0, at least one. The same seed and events give the same actions.
    pub fn new(spec: Arc<ChainSpec>, nodes: usize, policy: &Policy, seed: u64) -> Self {
        let (timing, mut rng) =
            (Timing::new(spec.newest_epoch().rules()), ChaCha8Rng::seed_from_u64(seed));
        Self {
            gateways: Gateways::new(nodes, timing, &mut rng),
            overtaking: Overtaking::new(timing, spec.newest_epoch().faults()),
            backlog: Backlog::default(),
            uploads: Uploads::default(),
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
            match signed.transfer.worst_case_debit(self.spec.newest_epoch().rules()) {
                Ok(_) => self.fresh.push(key),
                Err(code @ Code::FeeLimitTooLow) => {
                    self.pending[key].await_absence(code);
                    self.fresh.push(key);
                }
                Err(code) => self.conclude(key, Outcome::Refused(code)),
            }
        }
    }

    /// What a driver reports about each request.
    pub fn on_progress(&mut self, now: Now, id: RequestId, progress: Progress) {
        match progress {
            Progress::QueueWait(wait) => {
                if let Some(request) = self.requests.get(&id).filter(|it| it.kind == Kind::Submit) {
                    self.gateways.on_queue_wait(request.node, wait, now.elapsed);
                }
            }
            Progress::Answer(answer) => self.on_answer(now, id, answer),
            Progress::End(end) => self.on_end(now, id, end),
        }
    }

    /// The answer must come from the request's [`crate::AnswerChecker`].
    pub fn on_answer(&mut self, now: Now, id: RequestId, answer: Answer) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        let (kind, was_heard) = (request.kind, replace(&mut request.is_heard, true));
        self.gateways.on_answer(request.node);
        self.uploads.on_arrived(id, now.elapsed);
        if !was_heard {
            self.uploads.on_carried(request.size, now.elapsed);
        }
        match answer {
            Answer::Refused(refusals) => {
                if request.purpose == Purpose::Backlog && !was_heard {
                    let no_room = refusals.iter().filter(|it| means_no_room(it.code)).count();
                    self.backlog.on_resent(request.size, no_room);
                }
                self.on_refusals(now, id, &refusals);
            }
            Answer::Certified { rows, positions, certificate } => {
                self.backlog.on_certified(rows.len());
                self.gateways.on_certified(request.node, rows.len());
                request.served_at = Some(now.elapsed);
                // In a full network honest queues differ by seconds, and to avoid one loses a share.
                if !request.is_late || self.gateways.is_network_full() {
                    self.gateways.on_certified_in_time(request.node);
                }
                for (row, position) in rows.into_iter().zip(positions) {
                    let Some(key) = request.take(row) else { continue };
                    let Some(transfer) = self.pending.remove(key) else { continue };
                    self.backlog.remove(key, &transfer.signed.transfer);
                    self.overtaking.on_certified(
                        request,
                        key,
                        transfer.copies,
                        self.gateways.slack(),
                    );
                    if let Some((node, request)) = transfer.suspect {
                        self.gateways.on_served_elsewhere(node, request, now.elapsed);
                    }
                    let certificate = certificate.clone();
                    self.actions.push(transfer.done(Outcome::Certified { position, certificate }));
                }
            }
            Answer::Duplicate { row, holder } => {
                if let Some(key) = request.take(row) {
                    self.conclude(key, Outcome::Duplicate(holder));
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
        match end {
            End::Refused { code: Code::Overloaded, .. } => self.uploads.on_arrived(id, now.elapsed),
            _ => self.uploads.on_ended(id),
        }
        let Some(request) = self.requests.remove(&id) else { return };
        if !request.is_heard && matches!(end, End::Refused { code: Code::Overloaded, .. }) {
            self.uploads.on_carried(request.size, now.elapsed);
        }
        let is_submission = request.kind == Kind::Submit;
        let has_outwaited =
            end == End::Finished && now.elapsed >= request.sent_at + SUBMISSION_WAIT;
        if is_submission && has_outwaited && self.gateways.is_network_full() {
            return self.listen_again(now, id, &request);
        }
        let owes_answers = is_submission || request.is_referred;
        match end {
            End::Finished if owes_answers && request.keys().next().is_some() => {
                self.gateways.on_late(request.node, id, now.elapsed);
            }
            End::Finished | End::Refused { code: Code::Overloaded, .. } => {}
            _ => self.gateways.on_down(request.node, now.elapsed),
        }
        let fails_over = end != End::Finished && self.gateways.is_any_up();
        let is_network_full = is_submission && self.gateways.is_network_full();
        for key in request.keys() {
            let Some(transfer) = self.pending.get_mut(key) else { continue };
            if is_submission && end == End::Unreachable {
                transfer.forget_copy();
            }
            if !is_submission && end == End::Finished {
                transfer.is_turned_away = false;
            }
            transfer.note_failure(id, &request);
            match transfer.leave(id) {
                true if fails_over => self.ready.push(key),
                true => self.retry_later(now, key, Duration::ZERO, is_network_full),
                false => {}
            }
        }
    }

    /// A node's wait has ended with transfers still in its queue. They keep their places there, since a
    /// copy at another node would use up the client's share twice.
    fn listen_again(&mut self, now: Now, id: RequestId, request: &Request) {
        let leaves = |&key: &Key| self.pending.get_mut(key).is_some_and(|it| it.leave(id));
        let keys = Vec::from_iter(request.keys().filter(leaves));
        if !keys.is_empty() {
            keys.iter().for_each(|&key| self.pending[key].note_repeat());
            self.open(now, (request.node, Kind::Submit, Purpose::Retry), &keys);
            self.requests.get_mut(&self.last_request).expect("it was just opened").follow(request);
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
        let is_due = self.fresh_due_at().is_some_and(|at| now.elapsed >= at);
        if is_due || self.fresh.len() >= REQUEST_ROWS_MAX {
            self.send_at = now.elapsed + self.policy.linger;
            let fresh = take(&mut self.fresh);
            self.send(now, &fresh, Purpose::First);
        }
        if now.elapsed >= self.tick_at {
            self.tick_at = now.elapsed + TICK;
            self.tick(now);
        }
        while let Some(Waiting { keys, purpose, life, .. }) = self.uploads.pop(now.elapsed) {
            let first = RequestId(self.last_request.0 + 1);
            self.dispatch(now, &keys, purpose);
            // Even those that came out short, or splitting an upload would get it past the window.
            for (&id, request) in self.requests.range(first..) {
                self.uploads.on_sent(id, life, request.size, now.elapsed);
            }
        }
    }

    pub fn wake_at(&self) -> Option<Duration> {
        let tick_at = (!self.is_idle() || !self.requests.is_empty()).then_some(self.tick_at);
        tick_at.into_iter().chain(self.fresh_due_at()).min()
    }

    pub fn actions(&mut self) -> std::vec::Drain<'_, Action<T>> {
        self.actions.drain(..)
    }

    /// Whether every transfer has its outcome.
    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    /// When the new transfers leave, if there are any.
    ///
    /// While the nodes are full or slow to answer, those of a tick share a request. Hundreds of small
    /// requests a second would queue for a busy node's cores, ahead of its fair queue and of the backlog.
    fn fresh_due_at(&self) -> Option<Duration> {
        let is_busy = || self.gateways.is_network_full() || self.uploads.is_any_waiting();
        match self.fresh.len() {
            0 => None,
            1..GATHERED_ROWS_MAX if is_busy() => Some(self.send_at + TICK),
            _ => Some(self.send_at),
        }
    }

    /// Costs a step for each request and each transfer that moves, and none for those that wait.
    fn tick(&mut self, now: Now) {
        self.requests.values_mut().for_each(|it| it.trim(|key| self.pending.contains_key(key)));
        self.gateways.tick(now.elapsed);
        let evidence = Evidence {
            overtaken_before: self.overtaking.overtaken_before,
            scouted_before: self.overtaking.scouted_before,
            slack: self.gateways.slack(),
            queue_patience: self.gateways.queue_patience(),
            oldest_in_backlog: self.backlog.oldest(),
            hedge_delay: self.timing.hedge_delay,
            is_draining: false,
        };
        let (is_network_full, mut draining) = (self.gateways.is_network_full(), BTreeSet::new());
        for id in Vec::from_iter(self.requests.keys().copied()) {
            // They come oldest first.
            let request = &self.requests[&id];
            if is_network_full
                && request.is_being_served(now.elapsed, self.timing)
                && self.gateways.keeps_pace(request.node)
            {
                draining.insert(request.node);
            }
            self.check(
                now,
                id,
                Evidence { is_draining: draining.contains(&request.node), ..evidence },
            );
        }

        let retries_max =
            (self.policy.retries_per_second as f64 * TICK.as_secs_f64()).ceil() as usize;
        for key in self.backlog.take_before(Backlog::expiry_min(now, self.timing), retries_max) {
            self.retry_later(now, key, Duration::ZERO, false);
        }
        let oldest = self.backlog.take_oldest(now, self.timing, retries_max);
        self.send(now, &oldest, Purpose::Backlog);

        let mut ready = take(&mut self.ready);
        let due = self.timers.extract_if(..(now.elapsed, Key::default()), |_| true);
        let is_unsent = |&key: &Key| self.pending.get(key).is_some_and(|it| it.request.is_none());
        ready.extend(due.map(|(_, key)| key).filter(is_unsent).take(retries_max - oldest.len()));
        self.send(now, &ready, Purpose::Retry);
        while let Some(Waiting { keys, purpose, .. }) = self.uploads.pop_overdue(now.elapsed) {
            self.dispatch(now, &keys, purpose);
        }
        self.send_scout(now);
    }

    /// Cancels a request that is of no more use, ends transfers at their deadline, or hedges.
    fn check(&mut self, now: Now, id: RequestId, evidence: Evidence) {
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
        let is_answer_near = is_young && request.purpose != Purpose::First && !request.is_heard;
        let is_own = |&key: &Key| self.pending.get(key).is_some_and(|it| it.request == Some(id));
        if !is_answer_near && request.deadline <= now.elapsed {
            let deadline = |key: Key| self.pending[key].order.deadline;
            let (late, rest): (Vec<_>, Vec<_>) =
                request.keys().filter(is_own).partition(|&key| deadline(key) <= now.elapsed);
            request.deadline = rest.into_iter().map(deadline).min().unwrap_or(Duration::MAX);
            late.into_iter().for_each(|key| self.give_up(key));
        } else if !request.is_late && request.is_overdue(evidence, now.elapsed) {
            request.is_late = true;
            self.gateways.on_late(request.node, id, now.elapsed);
            let leaves = |&key: &Key| self.pending.get_mut(key).is_some_and(|it| it.leave(id));
            let hedged = Vec::from_iter(request.keys().filter(leaves));
            if request.kind == Kind::Submit && self.gateways.is_network_full() {
                hedged.into_iter().for_each(|key| self.retry_later(now, key, Duration::ZERO, true));
            } else {
                self.ready.extend(hedged);
            }
        }
    }

    fn on_refusals(&mut self, now: Now, id: RequestId, refusals: &[Refusal]) {
        let Request { node, kind, purpose, size, .. } = self.requests[&id];
        if kind == Kind::Submit && refusals.iter().any(|it| it.code == Code::Overloaded) {
            self.gateways.on_overloaded(node, now.elapsed);
        }
        let is_down = refusals.len() == size
            && matches!(refusals[0].code, Code::NotReady | Code::Unconfirmed);
        if is_down {
            self.gateways.on_down(node, now.elapsed);
        }
        let fails_over = is_down && self.gateways.is_any_up();
        let is_network_full = kind == Kind::Submit && self.gateways.is_network_full();
        // A hint speaks for its node alone. While others have room and bring certificates, waiting
        // it out would only let a liar delay every transfer that it refuses.
        let follows_hint = is_network_full || !self.gateways.is_any_delivering_besides(node);
        let mut referred = Vec::new();
        for &Refusal { row, code, retry_after_ms } in refusals {
            let request = self.requests.get_mut(&id).expect("it was just read");
            let Some(key) = request.take(row) else { continue };
            let Some(transfer) = self.pending.get_mut(key) else { continue };
            if kind == Kind::Submit {
                transfer.note_refusal(code);
            }
            transfer.note_failure(id, request);
            // These rest on what one node has seen of the sender, so no other is likely to agree.
            let is_local = matches!(code, Code::SenderThrottled | Code::IdPending);
            let refers = kind == Kind::Submit && matches!(code, Code::Duplicate | Code::Expired);
            // Until the expiry an unknown sender may be about to open, and a look-up does not say so.
            if code == Code::BadSignature || (kind, code) == (Kind::LookUp, Code::UnknownAccount) {
                self.on_denial(now, id, key, Denial::Foreign(code));
            } else if !transfer.leave(id) {
                if refers && purpose == Purpose::Extra {
                    referred.push(key);
                }
            } else if refers || fails_over {
                transfer.is_referred = refers;
                self.ready.push(key);
            } else if (is_local || !follows_hint) && transfer.failures == 0 {
                // A second opinion comes before the first pause.
                transfer.failures = 1;
                self.timers.insert((now.elapsed, key));
            } else {
                let hint = self.timing.hint(if follows_hint { retry_after_ms } else { 0 });
                self.retry_later(now, key, hint, is_network_full && means_no_room(code));
            }
        }
        if !referred.is_empty() {
            self.open(now, (node, Kind::LookUp, Purpose::Extra), &referred);
        }
    }

    /// A node says that a transfer can never be ordered.
    fn on_denial(&mut self, now: Now, id: RequestId, key: Key, denial: Denial) {
        let Some(transfer) = self.pending.get_mut(key) else { return };
        let (node, faults) = (self.requests[&id].node, self.spec.newest_epoch().faults());
        transfer.note_failure(id, &self.requests[&id]);
        let is_progress = transfer.is_news(node, denial);
        match transfer.note_denial((node, self.gateways.count()), denial, faults) {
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
            transfer.suspect = None;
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

    fn send(&mut self, now: Now, keys: &[Key], purpose: Purpose) {
        for keys in keys.chunks(REQUEST_ROWS_MAX) {
            let is_small = keys.len() < UPLOAD_ROWS_MIN;
            if is_small && (purpose == Purpose::First || !self.is_jammed(now)) {
                self.dispatch(now, keys, purpose);
                continue;
            }
            let expiry_min = Backlog::expiry_min(now, self.timing);
            let has_life = |key: &Key| {
                self.pending.get(*key).is_none_or(|it| it.signed.transfer.expires_at >= expiry_min)
            };
            let (live, ending): (Vec<_>, Vec<_>) = keys.iter().copied().partition(has_life);
            for (life, keys) in [(Life::Long, live), (Life::Ending, ending)] {
                let deadlines =
                    keys.iter().filter_map(|&key| Some(self.pending.get(key)?.order.deadline));
                let Some(deadline) = deadlines.min() else { continue };
                let waiting = Waiting { keys, purpose, life, deadline };
                if is_small { self.uploads.gather(waiting) } else { self.uploads.push(waiting) }
            }
        }
    }

    fn is_jammed(&self, now: Now) -> bool {
        let unanswered =
            self.requests.values().filter(|it| !it.is_heard && it.purpose != Purpose::First);
        self.uploads.is_jammed_by(unanswered.map(|it| it.size).sum(), now.elapsed)
    }

    /// Each request goes to the next node whole, since a node checks signatures in bulk.
    fn dispatch(&mut self, now: Now, keys: &[Key], purpose: Purpose) {
        let Turn { order, trusted_first, avoided, mut trial } =
            self.gateways.next_turn(purpose, now.elapsed);
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for &key in keys {
            let Some(transfer) = self.pending.get_mut(key) else { continue };
            if now.elapsed >= transfer.order.deadline || transfer.ticket.is_cancelled() {
                self.give_up(key);
                continue;
            }
            // Those that it trusts may all be liars, so it does not keep to them for long.
            let is_urgent = purpose == Purpose::Retry || transfer.copies > 0;
            let order = if is_urgent && transfer.failures <= 1 { &trusted_first } else { &order };
            let kind = transfer.next_kind(now.clock);
            let node = match trial.take_if(|_| !is_urgent) {
                Some(node) => transfer.next_node(&[node]),
                None => (transfer.revisit(order, &mut self.rng))
                    .or_else(|| transfer.detour(kind, &avoided))
                    .unwrap_or(transfer.next_node(order)),
            };
            requests.entry((node, kind, purpose)).or_default().push(key);
            if (kind, purpose) == (Kind::Submit, Purpose::Retry) {
                let count = self.overtaking.fan_out(transfer.copies) - 1;
                for &other in order.iter().filter(|&&other| other != node).take(count) {
                    requests.entry((other, kind, Purpose::Extra)).or_default().push(key);
                }
            }
        }
        requests.into_iter().for_each(|(errand, keys)| self.open(now, errand, &keys));
    }

    fn open(&mut self, now: Now, (node, kind, purpose): (usize, Kind, Purpose), keys: &[Key]) {
        self.last_request.0 += 1;
        let (id, pending) = (self.last_request, keys.iter().map(|&key| &self.pending[key]));
        let transfers = pending.clone().map(|pending| pending.signed).collect();
        self.requests
            .insert(id, Request::new((node, kind, purpose), keys, pending, now, self.timing));
        for &key in keys {
            if purpose != Purpose::Extra {
                self.pending[key].enter(id, node);
            }
            if kind == Kind::Submit {
                self.pending[key].note_submission();
            }
        }
        if kind == Kind::Submit {
            self.overtaking.on_submitted(keys[0], now.elapsed);
        }
        if keys.len() >= UPLOAD_ROWS_MIN {
            let life = if kind == Kind::Submit { Life::Long } else { Life::Ending };
            self.uploads.on_sent(id, life, keys.len(), now.elapsed);
        }
        let wait = if kind == Kind::Submit { SUBMISSION_WAIT } else { self.timing.hedge_delay };
        let asks_again =
            kind == Kind::LookUp && keys.iter().any(|&key| self.pending[key].is_absent_at(node));
        let connection = if asks_again { Connection::New } else { Connection::Shared };
        self.actions.push(Action::Send { id, node, kind, transfers, wait, connection });
    }

    fn send_scout(&mut self, now: Now) {
        let (requests, patience) = (self.requests.values(), self.gateways.queue_patience());
        let Some(key) = self.overtaking.scout_due(requests, &self.pending, patience, now) else {
            return;
        };
        let scout = &mut self.pending[key];
        scout.has_scouted = true;
        scout.suspect = scout.request.map(|id| (self.requests[&id].node, id));
        for _ in 0..self.overtaking.fan_out(scout.submissions) {
            let Turn { order, .. } = self.gateways.next_turn(Purpose::Extra, now.elapsed);
            let node = self.pending[key].next_node(&order);
            self.open(now, (node, Kind::Submit, Purpose::Extra), &[key]);
        }
    }

    fn give_up(&mut self, key: Key) {
        if let Some(transfer) = self.pending.get(key) {
            self.conclude(key, transfer.unknown());
        }
    }

    fn conclude(&mut self, key: Key, outcome: Outcome) {
        let Some(transfer) = self.pending.remove(key) else { return };
        self.backlog.remove(key, &transfer.signed.transfer);
        self.actions.push(transfer.done(outcome));
    }
}

/// Whether the node would have refused any other transfer in the same place.
fn means_no_room(code: Code) -> bool {
    matches!(code, Code::Overloaded | Code::NotReady | Code::Unconfirmed)
}
