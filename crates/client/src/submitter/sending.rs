//! Taking transfers from the queue to the gateways whose windows have room.

use std::collections::BTreeMap;

use tollway_protocol::Code;

use super::{
    Action, Connection, Kind, Now, Submitter, Ticket,
    gateways::Turn,
    lack_of,
    pending::Key,
    queue::{Line, Place, Senders},
    request::{Purpose, Request},
};
use crate::limits::{
    DOUBTFUL_ONE_IN, FIRST_WINDOW_ROWS_MIN, PROBE_ROWS, QUEUE_FULL_INTERVALS, REQUEST_ROWS_MAX,
    STEADY_ROWS_MAX, SUBMISSION_WAIT,
};

pub(super) const NEW: [Line; 2] = [Line::New(Senders::Riders), Line::New(Senders::Hot)];
pub(super) const BACKLOG: [Line; 2] = [Line::Backlog(Senders::Riders), Line::Backlog(Senders::Hot)];

impl<T: Ticket> Submitter<T> {
    /// Serves the lines in order of priority, until they are empty or the windows are full.
    pub(super) fn send(&mut self, now: Now) {
        let owed = self.sent_past_doubtful / DOUBTFUL_ONE_IN;
        if owed >= FIRST_WINDOW_ROWS_MIN {
            self.sent_past_doubtful -= DOUBTFUL_ONE_IN * self.serve(now, &[Line::Doubtful], owed);
        }
        let urgent = self.serve(now, &[Line::Urgent], usize::MAX);
        let resent = self.serve(now, &BACKLOG, self.resends);
        self.is_backlog_held = resent < self.resends;
        let new = if self.is_gathering { 0 } else { self.serve_new(now) };
        self.serve(now, &[Line::Doubtful], usize::MAX);
        self.serve(now, &[Line::LookUps], usize::MAX);
        self.resends -= resent;
        self.sent_past_doubtful = match self.queue.len(Line::Doubtful) {
            0 => 0,
            _ => self.sent_past_doubtful + urgent + resent + new,
        };
    }

    fn serve_new(&mut self, now: Now) -> usize {
        let together = self.serve(now, &NEW, usize::MAX);
        // A flood in one line may have filled the windows, while the other is a steady flow.
        together + NEW.iter().map(|&line| self.serve(now, &[line], usize::MAX)).sum::<usize>()
    }

    /// Sends at most `rows_max` of these lines, and returns how many that was.
    fn serve(&mut self, now: Now, lines: &[Line], rows_max: usize) -> usize {
        let kind = if lines == [Line::LookUps] { Kind::LookUp } else { Kind::Submit };
        let mut sent = 0;
        while sent < rows_max && self.queue.len_of(lines) > 0 {
            let may_try = lines == NEW || lines == BACKLOG;
            let needs = (kind, self.rows_past_windows(now, lines, rows_max));
            // A retry goes round all, since the quickest may be the very ones that fail it.
            let wanted =
                self.gateways.wanted(self.pending.len()).filter(|_| NEW.contains(&lines[0]));
            let Some(mut turn) = self.gateways.next_turn(needs, wanted, may_try, now.elapsed)
            else {
                break;
            };
            // Even the newest of a short backlog would lose its turn there.
            let full_queues = self.gateways.paces.rows_in_a_block() * QUEUE_FULL_INTERVALS as usize;
            if lines == BACKLOG && self.queue.len_of(lines) < full_queues {
                turn.avoid_risk();
            }
            let rows = turn.room[turn.order[0]].min(REQUEST_ROWS_MAX).min(rows_max - sent);
            let rows = self.take(now, (kind, &turn), lines, rows);
            match self.dispatch(now, kind, turn, &rows) {
                0 if !rows.is_empty() => break,
                count => sent += count,
            }
        }
        sent
    }

    /// The size of a request of these lines that need not fit a window.
    fn rows_past_windows(&self, now: Now, lines: &[Line], rows_max: usize) -> usize {
        // A node checks signatures in bulk, so a lone request is not split.
        if self.queue.ready().min(rows_max) <= REQUEST_ROWS_MAX && self.gateways.is_link_unused() {
            return REQUEST_ROWS_MAX;
        }
        // The caller paces a steady flow, which must not wait for the windows to grow.
        let is_steady = NEW.contains(&lines[0])
            && self.queue.len_of(lines) < STEADY_ROWS_MAX
            && lines.iter().all(|&line| self.queue.is_steady(line));
        match is_steady {
            // One connection's part of a full link may not carry more before its node gives up.
            true if self.gateways.is_link_full(now.elapsed) => FIRST_WINDOW_ROWS_MIN,
            true => STEADY_ROWS_MAX,
            false => 0,
        }
    }

    /// Each line may have an equal part of `rows`. The shortest goes first, as a full node refuses the last.
    fn take(
        &mut self,
        now: Now,
        (kind, turn): (Kind, &Turn),
        lines: &[Line],
        rows: usize,
    ) -> Vec<(Key, Place)> {
        let (mut lines, mut taken) =
            (lines.to_vec(), Vec::with_capacity(rows.min(self.queue.len_of(lines))));
        lines.sort_by_key(|&line| self.queue.len(line));
        for (number, &line) in (1..).zip(&lines) {
            while taken.len() < (rows * number).div_ceil(lines.len())
                && let Some((_, oldest)) = self.queue.first(line)
            {
                // The newest can lose some time and still be paid in its turn.
                let key = if turn.is_risky {
                    self.queue.last(line).expect("it has a first")
                } else {
                    self.give_place_to_backlog(now, line, oldest)
                };
                taken.extend(self.take_turn(now, kind, key));
            }
        }
        taken
    }

    /// A steady flow of new fares passes the windows and can keep them full, so that the backlog expires
    /// beside it. A new rider then changes places with the oldest. A hot sender's turns go to its own oldest
    /// anyway. Returns the transfer that now has `key`'s place in `line`.
    fn give_place_to_backlog(&mut self, now: Now, line: Line, key: Key) -> Key {
        if line != Line::New(Senders::Riders) || !self.is_backlog_held {
            return key;
        }
        let expires_at = self.pending[key].signed.transfer.expires_at;
        let oldest = self.queue.first(Line::Backlog(Senders::Riders));
        let Some((_, oldest)) = oldest.filter(|&(expiry, _)| expiry < expires_at) else {
            return key;
        };
        let places = [key, oldest].map(|it| self.queue.remove(it).expect("it is in a line"));
        self.enqueue(now, oldest, places[0]);
        self.enqueue(now, key, places[1]);
        oldest
    }

    /// Takes `key` from its line, and returns the transfer that has its turn.
    fn take_turn(&mut self, now: Now, kind: Kind, key: Key) -> Option<(Key, Place)> {
        let transfer = &self.pending[key];
        let older = self.queue.older_than(key, &transfer.signed.transfer, self.expiry_min(now));
        let place = self.queue.remove(key).expect("it is in a line");
        if transfer.is_given_up(now) {
            self.give_up(key);
            return None;
        }
        if transfer.next_kind(now.clock) != kind {
            self.enqueue(now, key, Place { line: Line::Doubtful, ..place });
            return None;
        }
        if kind == Kind::LookUp {
            return Some((key, place));
        }
        if let windows @ 1.. = self.taps.windows_ahead(&transfer.signed.transfer) {
            // Each window takes a block or more, so those that are far ahead are looked at less often.
            let pause = self.timing.backoff(windows.ilog2() as u8, &mut self.rng);
            self.enqueue(now, key, Place { paused_until: Some(now.elapsed + pause), ..place });
            return None;
        }
        let Some(older) = older.filter(|&older| self.may_go_out_of_turn(now, older)) else {
            return Some((key, place));
        };
        let older_place = self.queue.remove(older).expect("it was found in the queue");
        self.pending[older].sent_for = Some(key);
        self.enqueue(now, key, older_place);
        Some((older, Place { lacks: older_place.lacks, ..place }))
    }

    fn may_go_out_of_turn(&self, now: Now, key: Key) -> bool {
        let transfer = &self.pending[key];
        !transfer.is_given_up(now) && self.taps.windows_ahead(&transfer.signed.transfer) == 0
    }

    /// `node` has refused older transfers that went in these ones' turns. Those whose callers wait for
    /// a decline follow them there. Another node might give them the money that the older ones wait for.
    pub(super) fn follow_refused(&mut self, now: Now, node: usize, held_back: &[(Key, Code)]) {
        let mut keys = Vec::new();
        for &(key, code) in held_back {
            let Some(transfer) = self.pending.get_mut(key) else { continue };
            if !transfer.ticket.awaits_decline() {
                if lack_of(code).is_some() {
                    transfer.note_held_back(code);
                }
            } else if code.ground().may_decline()
                && transfer.next_kind(now.clock) == Kind::Submit
                && self.may_go_out_of_turn(now, key)
                && self.queue.remove(key).is_some()
            {
                keys.push(key);
            }
        }
        if !keys.is_empty() {
            self.open(now, (node, Kind::Submit, Purpose::Retry), &keys);
        }
    }

    /// `refuser` has refused these, and each needs so many more opinions.
    pub(super) fn ask_opinions(
        &mut self,
        now: Now,
        (refuser, signer): (usize, Option<u16>),
        doubted: &[(Key, usize)],
    ) {
        if doubted.is_empty() {
            return;
        }
        let (mut nodes, mut requests) =
            (self.gateways.next_for_scout(now.elapsed), BTreeMap::<_, Vec<_>>::new());
        // An unsigned refusal may need every address's opinion, even of those that sit out.
        if signer.is_none() {
            let sitting_out = (0..self.gateways.count()).filter(|node| !nodes.contains(node));
            nodes.extend(Vec::from_iter(sitting_out));
        }
        for &(key, count) in doubted {
            let Some(transfer) = self.pending.get_mut(key) else { continue };
            if !transfer.is_given_up(now) {
                for request in transfer.consult((refuser, count), &nodes).into_iter().enumerate() {
                    requests.entry(request).or_default().push(key);
                }
            }
        }
        for ((_, (node, connection)), keys) in requests {
            self.open_over(now, connection, (node, Kind::Submit, Purpose::Extra), &keys);
        }
    }

    /// The older transfer that went in its turn is paid, so it need not wait out that one's pause.
    pub(super) fn follow_certified(&mut self, now: Now, key: Key) {
        if self.pending.get(key).is_some_and(|transfer| transfer.ticket.awaits_decline())
            && let Some(place) = self.queue.remove(key)
        {
            self.enqueue(now, key, Place { paused_until: None, ..place });
        }
    }

    /// Returns how many left. The rest go back, since the nodes that they need have no room.
    fn dispatch(&mut self, now: Now, kind: Kind, mut turn: Turn, rows: &[(Key, Place)]) -> usize {
        let (mut requests, mut unsent) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for &(key, place @ Place { purpose, .. }) in rows {
            let transfer = &mut self.pending[key];
            // Those that it trusts may all be liars, so it does not keep to them for long. In a full network
            // it trusts at least half.
            let is_urgent = purpose == Purpose::Retry || transfer.copies > 0;
            let is_trusting = is_urgent && (transfer.failures <= 1 || purpose == Purpose::Backlog);
            let order = if is_trusting { &turn.trusted_first } else { &turn.order };
            // The newest are the same few each time, and would pass it over after one refusal.
            if turn.is_risky && !is_urgent {
                transfer.accept_last_node();
            }
            let node = match turn.trial.take_if(|_| !is_urgent) {
                Some(node) => transfer.next_node(&[node]),
                None => (transfer.revisit(order, &mut self.rng))
                    .or_else(|| transfer.detour((kind, purpose), &turn))
                    .unwrap_or(transfer.next_node(order)),
            };
            if turn.room[node] == 0 {
                unsent.push((key, place));
                continue;
            }
            turn.room[node] -= 1;
            requests.entry(((node, kind, purpose), transfer.question)).or_default().push(key);
            if (kind, purpose) == (Kind::Submit, Purpose::Retry) {
                let count = self.overtaking.fan_out(transfer.copies) - 1;
                for &other in order.iter().filter(|&&other| other != node).take(count) {
                    if turn.room[other] > 0 {
                        turn.room[other] -= 1;
                        let errand = (other, kind, Purpose::Extra);
                        requests.entry((errand, transfer.question)).or_default().push(key);
                    }
                }
            }
        }
        // If none could go they step aside for a tick, or they would hold up their line.
        let paused_until = requests.is_empty().then_some(now.elapsed);
        for &(key, place) in &unsent {
            self.pending[key].accept_last_node();
            self.enqueue(now, key, Place { paused_until, ..place });
        }
        requests.into_iter().for_each(|((errand, _), keys)| self.open(now, errand, &keys));
        rows.len() - unsent.len()
    }

    pub(super) fn open(&mut self, now: Now, errand: (usize, Kind, Purpose), keys: &[Key]) {
        let (node, kind, _) = errand;
        let asks_again =
            kind == Kind::LookUp && keys.iter().any(|&key| self.pending[key].is_absent_at(node));
        let connection = if asks_again { Connection::New } else { Connection::Shared };
        self.open_over(now, connection, errand, keys);
    }

    fn open_over(
        &mut self,
        now: Now,
        connection: Connection,
        errand: (usize, Kind, Purpose),
        keys: &[Key],
    ) {
        let (node, kind, purpose) = errand;
        self.last_request.0 += 1;
        let (id, pending) = (self.last_request, keys.iter().map(|&key| &self.pending[key]));
        let transfers = pending.clone().map(|pending| *pending.signed).collect();
        self.requests.insert(id, Request::new(errand, keys, pending, now, self.timing));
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
            self.gateways.paces.on_submitted(node, keys.len());
        }
        self.gateways.window(node, kind).on_sent(keys.len(), now.elapsed);
        let wait = if kind == Kind::Submit { SUBMISSION_WAIT } else { self.timing.hedge_delay };
        let counts_refusals = keys.iter().any(|&key| self.pending[key].ticket.counts_refusals());
        let question = self.requests[&id].question;
        self.actions.push(Action::Send {
            id,
            node,
            kind,
            question,
            transfers,
            wait,
            connection,
            counts_refusals,
        });
    }

    /// A scout is one row, and waits for no window.
    pub(super) fn send_scout(&mut self, now: Now) {
        // A command's only payment has no earlier waits to go by. It needs a slice each to be cut, committed and
        // shown. A large first load takes longer, and its scout would make all of it late.
        let is_quick =
            self.spec.begun_epoch().rules().slices() > 1 && self.pending.len() <= PROBE_ROWS;
        let expected = is_quick.then_some(3 * self.timing.slice);
        let patience = (self.gateways.scout_delay(expected), self.gateways.queue_patience());
        let requests = self.requests.values();
        let Some(key) = self.overtaking.scout_due(requests, &self.pending, patience, now) else {
            return;
        };
        let scout = &mut self.pending[key];
        scout.has_scouted = true;
        scout.suspect = scout.request.map(|id| (self.requests[&id].node, id));
        for _ in 0..self.overtaking.fan_out(scout.submissions) {
            let node = self.pending[key].next_node(&self.gateways.next_for_scout(now.elapsed));
            self.open(now, (node, Kind::Submit, Purpose::Extra), &[key]);
        }
    }
}
