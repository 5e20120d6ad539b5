//! The retry logic as a state machine: events and the time in, [`Action`]s out, and no I/O.
//!
//! A pending transfer is either in a **request** or in the **queue**. It leaves a request when its node
//! refuses it, or is late. In that case it is *hedged*: sent to another node as well.
//!
//! `queue` and `taps` say which transfers go next, and `gateways`, `delays` and `pace` where. Each gateway has a `window` for the
//! link, and resends to a full network need `credit`. `sending` puts these together. `overtaking`, `waits` and
//! `request` say when a node is late. `pending` holds the rules for when an outcome is certain.

mod credit;
mod crossing;
mod delays;
mod events;
mod gateways;
mod hot;
mod overtaking;
mod pace;
mod pending;
mod queue;
mod request;
mod sending;
mod sorted;
mod taps;
mod waits;
mod window;

use std::{collections::BTreeMap, mem::replace, sync::Arc, time::Duration};

use rand::{SeedableRng, rngs::ChaCha8Rng};
use slotmap::SlotMap;
use tollway_protocol::{
    ChainSpec, Code, Question, SignedTransfer, Timestamp,
    stream::{Refusal, Row},
};

pub use self::events::{Action, Connection, End, Kind, Now, Order, Progress, RequestId, Ticket};
use self::{
    credit::Credit,
    gateways::Gateways,
    hot::HotSenders,
    overtaking::Overtaking,
    pending::{Denial, Key, Pending},
    queue::{Lack, Line, Place, Queue, Senders},
    request::{Evidence, Purpose, Request},
    sending::{BACKLOG, NEW},
    taps::Taps,
    window::Arrival,
};
pub use crate::declines::Word;
use crate::{
    Answer, Outcome, Policy,
    limits::{
        BACKLOG_LIFE_MIN_INTERVALS, GATHERED_ROWS_MAX, REQUEST_ROWS_MAX, SUBMISSION_WAIT, TICK,
    },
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
    handed_over: u64,
    queue: Queue,
    taps: Taps,
    hot: HotSenders,
    credit: Credit,
    /// What is left of this tick's credit.
    resends: usize,
    /// Whether what is left of the backlog has credit, and waits only for room in a window.
    is_backlog_held: bool,
    /// The rows that have left while doubtful ones waited.
    sent_past_doubtful: usize,
    /// A window has gained room since the queue was last served.
    has_new_room: bool,
    /// New transfers wait for others to share their request, until `send_at`.
    is_gathering: bool,
    send_at: Duration,
    /// How long a request took to reach a gateway, at the last tick.
    link_time: Duration,
    tick_at: Duration,
    actions: Vec<Action<T>>,
}

impl<T: Ticket> Submitter<T> {
    /// For nodes numbered from 0, at least one. The same seed and events give the same actions.
    pub fn new(spec: Arc<ChainSpec>, nodes: usize, policy: &Policy, seed: u64) -> Self {
        let (timing, mut rng) =
            (Timing::new(spec.newest_epoch().rules()), ChaCha8Rng::seed_from_u64(seed));
        Self {
            gateways: Gateways::new(nodes, spec.newest_epoch(), &mut rng),
            overtaking: Overtaking::new(timing, spec.faults()),
            policy: *policy,
            spec,
            timing,
            rng,
            pending: SlotMap::default(),
            requests: BTreeMap::new(),
            last_request: RequestId(0),
            handed_over: 0,
            queue: Queue::default(),
            taps: Taps::default(),
            hot: HotSenders::new(),
            credit: Credit::default(),
            resends: 0,
            is_backlog_held: false,
            sent_past_doubtful: 0,
            has_new_room: false,
            is_gathering: false,
            send_at: Duration::ZERO,
            link_time: Duration::ZERO,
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
        if self.is_idle() {
            self.overtaking.forget_scout();
        }
        self.is_gathering = true;
        for (ticket, signed) in transfers {
            let mut order = order;
            // By the time of a vacancy the order's next two attempts would have expired too.
            if self.spec.knows_as_attempt(&signed.transfer) {
                order.question = Question::Absence;
            }
            let senders = self.hot.count(signed.transfer.signer());
            let key =
                self.pending.insert(Pending::new(ticket, signed, senders, order, self.handed_over));
            self.handed_over += 1;
            match signed.transfer.worst_case_debit(self.spec.newest_epoch().rules()) {
                Ok(_) => {}
                Err(code @ Code::FeeLimitTooLow) => self.pending[key].await_absence(code),
                Err(code) => {
                    self.conclude(key, Outcome::Refused(code));
                    continue;
                }
            }
            let Pending { order, serial, .. } = self.pending[key];
            let line = match order.kind {
                Kind::Submit => Line::New(senders),
                Kind::LookUp => Line::LookUps,
            };
            if order.kind == Kind::Submit {
                self.taps.insert(&signed.transfer, serial);
            }
            let place = Place::new(line, Purpose::First);
            self.queue.insert(key, (&signed.transfer, serial), order.deadline, place);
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
            Progress::RefusedBy(validator) => {
                if let Some(request) = self.requests.get_mut(&id) {
                    request.refused_by = Some(validator);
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
        if !was_heard {
            request.heard_at = now.elapsed;
            let window = self.gateways.window(request.node, kind);
            window.on_arrival((request.size, request.sent_at), Arrival::Acknowledged, now.elapsed);
            self.gateways.on_round_trip(request.node, request.sent_at, now.elapsed);
            self.has_new_room = true;
            if self.gateways.is_link_full(now.elapsed) {
                request.excuse_crossing(now.elapsed, self.timing);
            }
        }
        match answer {
            Answer::Refused(refusals) => {
                if request.purpose == Purpose::Backlog && !was_heard {
                    let no_room = refusals.iter().filter(|it| means_no_room(it.code)).count();
                    self.credit.on_resent(request.size, no_room);
                }
                self.on_refusals(now, id, &refusals);
                let request = &self.requests[&id];
                if (kind, request.purpose, was_heard) == (Kind::Submit, Purpose::Extra, false) {
                    for key in request.keys() {
                        if let Some(transfer) = self.pending.get_mut(key) {
                            transfer.ticket.on_second_acceptance();
                        }
                    }
                }
            }
            Answer::Certified { rows, positions, certificate } => {
                self.credit.on_certified(rows.len());
                let header = &certificate.inclusion.finality.header;
                let excess =
                    self.gateways.excess(now.elapsed - request.sent_at, self.pending.len());
                if (kind, request.purpose, request.is_late) == (Kind::Submit, Purpose::First, false)
                {
                    self.gateways.waits.on_certified(header, now.elapsed - request.sent_at);
                }
                if self.gateways.is_light(self.pending.len()) {
                    self.overtaking.forget_scout_of(request);
                }
                if !request.is_late {
                    self.gateways.paces.on_certified(request.node, rows.len(), now.elapsed);
                    self.gateways.on_certified_in_time(request.node);
                }
                let (mut own_height, mut held_back) = (None, Vec::new());
                for (row, position) in rows.into_iter().zip(positions) {
                    let Some(key) = request.take(row) else { continue };
                    let Some(transfer) = self.pending.remove(key) else { continue };
                    self.queue.remove(key);
                    self.taps.remove(&transfer.signed.transfer, transfer.serial);
                    held_back.extend(transfer.sent_for);
                    if transfer.senders == Senders::Riders && transfer.copies == 1 {
                        self.gateways.paces.on_rider_certified(request);
                    }
                    if request.is_late && transfer.copies == 1 {
                        self.gateways.paces.on_certified(request.node, 1, now.elapsed);
                    }
                    if kind == Kind::Submit && transfer.submissions == 1 {
                        own_height = Some(position.height);
                    }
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
                if let Some(height) = own_height {
                    self.gateways.delays.on_certified(
                        request,
                        (height, header.slice()),
                        excess,
                        now.elapsed,
                    );
                }
                held_back.into_iter().for_each(|key| self.follow_certified(now, key));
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
        let arrival = match end {
            End::Refused { code: Code::Overloaded, .. } => Arrival::Acknowledged,
            End::Unreachable | End::Refused { .. } => Arrival::NeverRead,
            End::Finished | End::Broken => Arrival::Lost,
        };
        let Some(request) = self.close(now, id, arrival) else { return };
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
                transfer.ticket.on_down(&transfer.signed.transfer, request.node);
            }
            if !is_submission && end == End::Finished {
                transfer.is_turned_away = false;
            }
            transfer.note_failure(id, &request);
            let pause = transfer.pause_for_vacancy(now.clock, self.spec.longest_lifetime());
            match transfer.leave(id) {
                true if fails_over => self.retry_now(now, key),
                true => self.retry_later(now, key, pause, is_network_full),
                false => {}
            }
        }
    }

    /// `arrival` counts only if the node had not begun to answer.
    fn close(&mut self, now: Now, id: RequestId, arrival: Arrival) -> Option<Request> {
        let request = self.requests.remove(&id)?;
        self.gateways.delays.on_end(request.node);
        if !request.is_heard {
            let window = self.gateways.window(request.node, request.kind);
            window.on_arrival((request.size, request.sent_at), arrival, now.elapsed);
            self.has_new_room |= arrival == Arrival::Acknowledged;
        }
        Some(request)
    }

    /// A node's wait has ended with transfers still in its queue. They keep their places there, since a
    /// copy at another node would use up the client's share twice.
    fn listen_again(&mut self, now: Now, id: RequestId, request: &Request) {
        let leaves = |&key: &Key| self.pending.get_mut(key).is_some_and(|it| it.leave(id));
        let mut keys = Vec::from_iter(request.keys().filter(leaves));
        keys.retain(|&key| !self.end_if_cancelled(key));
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
    }

    /// Does what is due. Call it after any events, and at [`Self::wake_at`].
    pub fn poll(&mut self, now: Now) {
        let is_due = self.fresh_due_at().is_some_and(|at| now.elapsed >= at);
        if is_due {
            (self.is_gathering, self.send_at) =
                (false, now.elapsed.saturating_add(self.policy.linger));
        }
        if now.elapsed >= self.tick_at {
            self.tick_at = now.elapsed + TICK;
            self.tick(now);
        } else if is_due || self.has_new_room {
            self.send(now);
        }
        self.has_new_room = false;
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
    /// While the nodes are full, those of a tick share a request. Hundreds of small
    /// requests a second would queue for a busy node's cores, ahead of its fair queue and of the backlog.
    fn fresh_due_at(&self) -> Option<Duration> {
        if !self.is_gathering {
            return None;
        }
        Some(match self.queue.len_of(&NEW) {
            REQUEST_ROWS_MAX.. => Duration::ZERO,
            ..GATHERED_ROWS_MAX if self.gateways.is_network_full() => {
                self.send_at.saturating_add(TICK)
            }
            _ => self.send_at,
        })
    }

    /// A transfer that expires before this might do so in a node's queue. Under lasting overload the
    /// oldest would all be such, so they lose their priority.
    fn expiry_min(&self, now: Now) -> Timestamp {
        now.clock.plus(self.link_time + self.timing.interval * BACKLOG_LIFE_MIN_INTERVALS)
    }

    fn enqueue(&mut self, now: Now, key: Key, mut place: Place) {
        let transfer = &self.pending[key];
        if transfer.next_kind(now.clock) == Kind::LookUp {
            (place.line, place.lacks) = (Line::LookUps, None);
        }
        // A rider has too few transfers to keep its own oldest from room, and an index of all riders is slow.
        if (transfer.senders, place.lacks) == (Senders::Riders, Some(Lack::Room)) {
            place.lacks = None;
        }
        let entry = (&transfer.signed.transfer, transfer.serial);
        self.queue.insert(key, entry, transfer.order.deadline, place);
    }

    /// Costs a step for each request and each transfer that moves, and none for those that wait.
    fn tick(&mut self, now: Now) {
        self.requests.values_mut().for_each(|it| it.trim(|key| self.pending.contains_key(key)));
        self.gateways.tick(now.elapsed);
        let submissions =
            self.requests.values().filter(|it| it.kind == Kind::Submit && !it.is_late);
        self.gateways.paces.tick(submissions, self.overtaking.overtaken_before);
        self.link_time = self.gateways.link_patience(now.elapsed);
        self.hot.tick(now.elapsed, self.timing.interval);
        let evidence = Evidence {
            overtaken_before: self.overtaking.overtaken_before,
            scouted_before: self.overtaking.scouted_before,
            slack: self.gateways.slack().max(self.link_time),
            queue_patience: self.gateways.queue_patience(),
            crossing_patience: self.gateways.crossing_patience(now.elapsed),
            usual_rank: self.gateways.is_network_full().then(|| self.gateways.paces.usual_rank()),
            timing: self.timing,
        };
        for id in Vec::from_iter(self.requests.keys().copied()) {
            self.check(now, id, evidence);
        }

        self.advance_queue(now);
        self.send(now);
        self.send_scout(now);
    }

    /// Moves the transfers whose deadline, life or pause has run out.
    fn advance_queue(&mut self, now: Now) {
        while let Some(key) = self.queue.first_overdue(now.elapsed) {
            self.give_up(key);
        }
        for line in NEW.into_iter().chain(BACKLOG).chain([Line::Urgent]) {
            while let Some((expiry, key)) = self.queue.first(line)
                && expiry < self.expiry_min(now)
            {
                let place = self.queue.remove(key).expect("it is in a line");
                match line {
                    Line::Backlog(_) => self.retry_later(now, key, Duration::ZERO, false),
                    _ => self.enqueue(now, key, Place { line: Line::Doubtful, ..place }),
                }
            }
        }
        let retries_max =
            (self.policy.retries_per_second as f64 * TICK.as_secs_f64()).ceil() as usize;
        let backlog = self.queue.len_of(&BACKLOG);
        self.resends =
            self.credit.tick(now.elapsed, self.timing, backlog).min(backlog).min(retries_max);
        for _ in self.resends..retries_max {
            let Some(key) = self.queue.first_unpaused(now.elapsed) else { break };
            let place = self.queue.remove(key).expect("it is paused");
            self.enqueue(now, key, Place { paused_until: None, ..place });
        }
    }

    /// Cancels a request that is of no more use, ends transfers at their deadline, or hedges.
    fn check(&mut self, now: Now, id: RequestId, evidence: Evidence) {
        // A request that is still connecting must not leave once all of its calls are cancelled.
        while !self.requests[&id].is_heard
            && let Some(key) = self.requests[&id].last_key()
            && self.end_if_cancelled(key)
        {
            let request = self.requests.get_mut(&id).expect("it was just read");
            request.trim(|key| self.pending.contains_key(key));
            if request.is_empty() {
                self.close(now, id, Arrival::Lost);
                return self.actions.push(Action::Cancel(id));
            }
        }
        let request = self.requests.get_mut(&id).expect("only this call removes it");
        let is_young = now.elapsed - request.sent_at < self.timing.hedge_delay;
        if request.is_empty() {
            // An honest node is about to end its answer, and cutting it short would cost a reset.
            if !is_young {
                self.close(now, id, Arrival::Lost);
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
        } else if !request.is_late
            && request.is_overdue(evidence, &self.gateways.paces, now.elapsed)
        {
            request.is_late = true;
            self.gateways.on_late(request.node, id, now.elapsed);
            let leaves = |&key: &Key| self.pending.get_mut(key).is_some_and(|it| it.leave(id));
            let hedged = Vec::from_iter(request.keys().filter(leaves));
            let Request { kind, is_heard, .. } = *request;
            let is_network_full = self.gateways.is_network_full();
            for key in hedged {
                match kind {
                    Kind::Submit if is_network_full => {
                        // Its earlier refusals must not make it wait longer for room.
                        self.pending[key].failures = 0;
                        self.retry_later(now, key, Duration::ZERO, true);
                    }
                    // It may still be crossing a slow link, so its copy waits for spare room there.
                    Kind::Submit if !is_heard => self.pause(now, key, now.elapsed),
                    _ => self.retry_now(now, key),
                }
            }
        }
    }

    fn on_refusals(&mut self, now: Now, id: RequestId, refusals: &[Refusal]) {
        let request = self.requests.get_mut(&id).expect("the caller has found it");
        let validator = request.refused_by.take();
        let Request { node, kind, purpose, size, .. } = *request;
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
        let (mut referred, mut held_back, mut doubted) = (Vec::new(), Vec::new(), Vec::new());
        for &Refusal { row, code, retry_after_ms } in refusals {
            let request = self.requests.get_mut(&id).expect("it was just read");
            let Some(key) = request.take(row) else { continue };
            let Some(transfer) = self.pending.get_mut(key) else { continue };
            if kind == Kind::Submit {
                let word = Word { code, address: node, validator };
                if let count @ 1.. = transfer.ticket.on_refusal(&transfer.signed.transfer, word) {
                    doubted.push((key, count));
                }
                if is_down {
                    transfer.ticket.on_down(&transfer.signed.transfer, node);
                }
                transfer.note_refusal(code);
                self.taps.on_refusal(&transfer.signed.transfer, transfer.serial, code, now.clock);
                held_back.extend(transfer.sent_for.take().map(|newer| (newer, code)));
            }
            transfer.note_failure(id, request);
            // These rest on what one node has seen of the sender, so no other is likely to agree.
            let is_local = matches!(code, Code::SenderThrottled | Code::IdPending);
            let refers = kind == Kind::Submit && matches!(code, Code::Duplicate | Code::Expired);
            // Until the expiry an unknown sender may be about to open, and a look-up does not say so.
            if code == Code::BadSignature
                || matches!((kind, code), (Kind::LookUp, Code::UnknownAccount | Code::WrongKey))
            {
                self.on_denial(now, id, key, Denial::Foreign(code));
            } else if !transfer.leave(id) {
                if refers && purpose == Purpose::Extra {
                    referred.push(key);
                }
            } else if refers || fails_over {
                transfer.is_referred = refers;
                self.retry_now(now, key);
            } else if (is_local || !follows_hint) && transfer.failures == 0 {
                // A second opinion comes before the first pause.
                transfer.failures = 1;
                self.pause(now, key, now.elapsed);
            } else {
                let hint = self.timing.hint(if follows_hint { retry_after_ms } else { 0 });
                self.retry_later(now, key, hint, is_network_full && means_no_room(code));
            }
        }
        self.follow_refused(now, node, &held_back);
        self.ask_opinions(now, (node, validator), &doubted);
        referred.retain(|&key| !self.end_if_cancelled(key));
        if !referred.is_empty() {
            self.open(now, (node, Kind::LookUp, Purpose::Extra), &referred);
        }
    }

    /// A node says that a transfer can never be ordered.
    fn on_denial(&mut self, now: Now, id: RequestId, key: Key, denial: Denial) {
        let Some(transfer) = self.pending.get_mut(key) else { return };
        if self.requests[&id].question != transfer.question {
            return;
        }
        let (node, epoch) = (self.requests[&id].node, self.spec.begun_epoch());
        transfer.note_failure(id, &self.requests[&id]);
        let is_progress = transfer.is_news(node, denial);
        match transfer.note_denial((node, self.gateways.count()), denial, epoch) {
            Some(Outcome::Expired { .. }) if transfer.question != transfer.order.question => {
                transfer.await_vacancy();
                self.taps.remove(&transfer.signed.transfer, transfer.serial);
                self.queue.remove(key);
                self.retry_now(now, key);
            }
            Some(outcome) => self.conclude(key, outcome),
            None if !transfer.leave(id) => {}
            None if is_progress => self.retry_now(now, key),
            None => self.retry_later(now, key, Duration::ZERO, false),
        }
    }

    /// It leaves at the next tick, so that many share a request.
    fn retry_now(&mut self, now: Now, key: Key) {
        let place = Place::new(Line::Urgent, Purpose::Retry);
        self.enqueue(now, key, Place { paused_until: Some(now.elapsed), ..place });
    }

    fn pause(&mut self, now: Now, key: Key, until: Duration) {
        let lacks = self.pending[key].last_refusal().and_then(lack_of);
        let place = Place::new(Line::Doubtful, Purpose::Retry);
        self.enqueue(now, key, Place { paused_until: Some(until), lacks, ..place });
    }

    fn retry_later(&mut self, now: Now, key: Key, hint: Duration, waits_for_room: bool) {
        let Some(transfer) = self.pending.get_mut(key) else { return };
        let mut backoff = self.timing.backoff(transfer.failures, &mut self.rng);
        transfer.failures = transfer.failures.saturating_add(1);
        let unsigned = transfer.signed.transfer;
        // A vacancy takes two questions in a row, and each may meet nodes that are not ready.
        if transfer.order.question == Question::Vacancy && now.clock > unsigned.expires_at {
            backoff = backoff.min(self.timing.vacancy_backoff_max());
        }
        let due_at = transfer.answer_due_at(self.spec.longest_lifetime());
        let left = due_at.since(now.clock);
        // From then on a node can say what became of it, and earlier failures do not bear on that.
        if now.clock <= due_at && left <= backoff {
            (backoff, transfer.failures) = (left + TICK, 0);
        }
        if waits_for_room && unsigned.expires_at >= self.expiry_min(now) {
            self.pending[key].suspect = None;
            self.credit.on_refused(now.elapsed + backoff.min(self.timing.interval).max(hint));
            let line = Line::Backlog(self.pending[key].senders);
            let place = Place::new(line, Purpose::Backlog);
            self.enqueue(now, key, Place { lacks: Some(Lack::Room), ..place });
        } else {
            self.pause(now, key, now.elapsed + backoff.max(hint));
        }
    }

    fn end_if_cancelled(&mut self, key: Key) -> bool {
        let is_cancelled = self.pending.get(key).is_some_and(|it| it.ticket.is_cancelled());
        if is_cancelled {
            self.give_up(key);
        }
        is_cancelled
    }

    fn give_up(&mut self, key: Key) {
        if let Some(transfer) = self.pending.get(key) {
            self.conclude(key, transfer.unknown());
        }
    }

    fn conclude(&mut self, key: Key, outcome: Outcome) {
        let Some(transfer) = self.pending.remove(key) else { return };
        self.queue.remove(key);
        self.taps.remove(&transfer.signed.transfer, transfer.serial);
        self.actions.push(transfer.done(outcome));
    }
}

/// Whether the node would have refused any other transfer in the same place.
fn means_no_room(code: Code) -> bool {
    matches!(code, Code::Overloaded | Code::NotReady | Code::Unconfirmed)
}

fn lack_of(code: Code) -> Option<Lack> {
    match code {
        Code::InsufficientReserve | Code::OverCap | Code::SenderThrottled => Some(Lack::Funds),
        _ if means_no_room(code) => Some(Lack::Room),
        _ => None,
    }
}
