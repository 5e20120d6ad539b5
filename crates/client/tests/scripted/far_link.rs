//! A submitter, a link with a speed and a round trip, and nodes that may be full or lie, in simulated time.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tollway_client::{Answer, Outcome, submitter::*};
use tollway_protocol::{
    AccountId, Code, Question, Timestamp,
    stream::{Refusal, Row},
};

use crate::by_hand::ByHand;

const STEP_MS: u64 = 10;
const ROW_BYTES: f64 = 113.0;

/// HTTP/2 compresses headers.
const HEAD_BYTES: f64 = 100.0;

/// How long a node waits for a body, takes to certify, and may stay silent before the client gives up.
const RECEIVE_MS: u64 = 10_000;
const CERTIFYING_MS: u64 = 600;
const SILENCE_MS: u64 = 30_000;

/// At a full gateway: the least life with which a fare is accepted, and with which it leaves the queue, and
/// the time from there to its certificate.
const ACCEPTED_LIFE_MS: u64 = 1000;
const SPREAD_LIFE_MS: u64 = 750;
const ORDERING_MS: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Conduct {
    Honest,
    /// Honest, but 3 s late with each verdict.
    Slow,
    /// These read the body, and then say nothing, or refuse every row.
    Silent,
    Refuses,
    /// These give a verdict before the body has come, which makes the link seem fast.
    AcceptsUnread,
    RefusesUnread,
}

#[derive(Clone, Copy)]
pub struct Fare {
    pub kind: Kind,
    pub life_ms: u64,
    pub is_funded: bool,
    /// Otherwise it has a sender of its own.
    pub is_hot: bool,
}

pub const FARE: Fare = Fare { kind: Kind::Submit, life_ms: 30_000, is_funded: true, is_hot: true };

pub struct FarLink {
    pub mbit: f64,
    pub round_trip_ms: u64,
    pub conducts: Vec<Conduct>,
    /// If another client keeps the gateways full: how many of ours each orders in a second.
    pub share: Option<u64>,
    /// By full gateways, counting each fare once.
    pub ordered: u64,
    client: ByHand,
    fares: Vec<Record>,
    connected_ms: Vec<Option<u64>>,
    /// Each node has one connection, and those share the link evenly. What the client gives up is still sent.
    bodies: Vec<VecDeque<Body>>,
    queues: Vec<VecDeque<(RequestId, Row, usize)>>,
    /// The rows of each request that await an answer.
    unanswered: BTreeMap<RequestId, usize>,
    events: BTreeMap<u64, Vec<Event>>,
}

struct Record {
    fare: Fare,
    expiry_ms: u64,
    is_ordered: bool,
    is_certified: bool,
}

#[derive(Clone)]
struct Request {
    id: RequestId,
    node: usize,
    kind: Kind,
    fares: Vec<usize>,
}

struct Body {
    request: Request,
    bytes_left: f64,
    /// For how long its node has been receiving it.
    crossing_ms: u64,
    is_answered: bool,
}

enum Event {
    Leave(Request),
    Arrive(Request),
    Verdict(RequestId, Vec<Refusal>),
    Certified(RequestId, Row),
    Absent(RequestId, Row, usize),
    End(RequestId, End),
}

impl FarLink {
    pub fn new(mbit: f64, round_trip_ms: u64, nodes: usize) -> Self {
        Self {
            mbit,
            round_trip_ms,
            conducts: vec![Conduct::Honest; nodes],
            share: None,
            ordered: 0,
            client: ByHand::knowing(nodes, 10, 0),
            fares: Vec::new(),
            connected_ms: vec![None; nodes],
            bodies: (0..nodes).map(|_| VecDeque::new()).collect(),
            queues: vec![VecDeque::new(); nodes],
            unanswered: BTreeMap::new(),
            events: BTreeMap::new(),
        }
    }

    pub fn rows_per_second(&self) -> f64 {
        self.mbit * 1e6 / 8.0 / ROW_BYTES
    }

    pub fn offer(&mut self, count: f64, fare: Fare) {
        let expiry_ms = self.client.ms + fare.life_ms;
        for _ in 0..count as usize {
            let (number, mut signed) = (self.fares.len() as u64, self.client.any_transfer());
            signed.transfer.from = AccountId(if fare.is_hot { 1 } else { 100 + number as u32 });
            signed.transfer.amount.0 = if fare.is_funded { 1 } else { 1001 };
            signed.transfer.id.0 = u128::from(number).to_le_bytes();
            signed.transfer.expires_at = Timestamp(expiry_ms);
            let deadline = Duration::from_millis(expiry_ms + 5000);
            self.client.submitter.submit(
                Order { kind: fare.kind, question: Question::Absence, deadline, avoided: None },
                [(number, signed)],
            );
            let is_ordered = fare.kind == Kind::LookUp;
            self.fares.push(Record { fare, expiry_ms, is_ordered, is_certified: false });
        }
    }

    pub fn flow(&mut self, per_second: f64, seconds: u64, period_ms: u64) {
        for _ in 0..seconds * 1000 / period_ms {
            self.offer(per_second * period_ms as f64 / 1000.0, FARE);
            self.run(period_ms);
        }
    }

    /// Runs until every fare has its outcome, and counts those that should be certified and are not.
    pub fn unpaid(&mut self) -> usize {
        while !self.client.submitter.is_idle() {
            self.run(STEP_MS);
        }
        self.uncertified(|fare| fare.is_funded)
    }

    pub fn uncertified(&self, counts: impl Fn(&Fare) -> bool) -> usize {
        self.fares.iter().filter(|record| counts(&record.fare) && !record.is_certified).count()
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms / STEP_MS {
            self.client.ms += STEP_MS;
            self.carry();
            while let Some(due) = self.events.first_entry().filter(|it| *it.key() <= self.client.ms)
            {
                due.remove().into_iter().for_each(|event| self.happen(event));
            }
            self.client.submitter.poll(self.client.now());
            Vec::from_iter(self.client.submitter.actions()).into_iter().for_each(|it| self.act(it));
        }
    }

    fn after(&mut self, ms: u64, event: Event) {
        self.events.entry(self.client.ms + ms).or_default().push(event);
    }

    fn answer(&mut self, ms: u64, event: Event) {
        self.after(ms + self.round_trip_ms / 2, event);
    }

    fn act(&mut self, action: Action<u64>) {
        match action {
            Action::Send { id, node, kind, transfers, .. } => {
                let fares =
                    transfers.iter().map(|it| u128::from_le_bytes(it.transfer.id.0) as usize);
                // TCP's handshake, and TLS's.
                let ready_ms = self.client.ms + 2 * self.round_trip_ms;
                let wait_ms =
                    self.connected_ms[node].get_or_insert(ready_ms).saturating_sub(self.client.ms);
                self.after(
                    wait_ms,
                    Event::Leave(Request { id, node, kind, fares: fares.collect() }),
                );
            }
            Action::Done { ticket, outcome: Outcome::Certified { .. }, .. } => {
                self.fares[ticket as usize].is_certified = true;
            }
            _ => {}
        }
    }

    fn carry(&mut self) {
        let mut room = self.mbit * 1e6 / 8.0 * STEP_MS as f64 / 1000.0;
        self.bodies
            .iter_mut()
            .filter_map(VecDeque::front_mut)
            .for_each(|it| it.crossing_ms += STEP_MS);
        while room >= 1.0
            && let busy @ 1.. = self.bodies.iter().filter(|it| !it.is_empty()).count()
        {
            let share = room / busy as f64;
            for node in 0..self.bodies.len() {
                let Some(body) = self.bodies[node].front_mut() else { continue };
                room -= share.min(body.bytes_left);
                body.bytes_left -= share;
                let is_over = |it: &mut Body| it.bytes_left <= 0.0 || it.crossing_ms >= RECEIVE_MS;
                match self.bodies[node].pop_front_if(is_over).filter(|body| !body.is_answered) {
                    None => {}
                    Some(body)
                        if body.bytes_left <= 0.0 || self.conducts[node] == Conduct::Silent =>
                    {
                        self.after(self.round_trip_ms / 2, Event::Arrive(body.request));
                    }
                    Some(body) => {
                        let end = End::Refused { code: Code::Malformed, retry_after_ms: 0 };
                        self.after(0, Event::End(body.request.id, end));
                    }
                }
            }
        }
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Leave(request) => {
                let is_answered = matches!(
                    self.conducts[request.node],
                    Conduct::AcceptsUnread | Conduct::RefusesUnread
                );
                if is_answered {
                    self.after(self.round_trip_ms / 2, Event::Arrive(request.clone()));
                }
                let bytes_left = HEAD_BYTES + request.fares.len() as f64 * ROW_BYTES;
                let connection = &mut self.bodies[request.node];
                connection.push_back(Body { request, bytes_left, crossing_ms: 0, is_answered });
            }
            Event::Arrive(request) => self.judge(request),
            Event::Verdict(id, refusals) => {
                let count = refusals.len();
                self.client.submitter.on_answer(self.client.now(), id, Answer::Refused(refusals));
                self.count_answers(id, count);
            }
            Event::Certified(id, row) => {
                self.client.certify(id, row);
                self.count_answers(id, 1);
            }
            Event::Absent(id, row, node) => {
                self.client.call_absent(id, row, node as u16);
                self.count_answers(id, 1);
            }
            Event::End(id, end) => self.client.end(id, end),
        }
    }

    fn count_answers(&mut self, id: RequestId, count: usize) {
        let left = self.unanswered.get_mut(&id).unwrap();
        *left -= count;
        if *left == 0 {
            self.client.end(id, End::Finished);
        }
    }

    fn judge(&mut self, Request { id, node, kind, fares }: Request) {
        let (conduct, mut refusals) = (self.conducts[node], Vec::new());
        let late_ms = if conduct == Conduct::Slow { 3000 } else { 0 };
        self.unanswered.insert(id, fares.len());
        self.answer(SILENCE_MS, Event::End(id, End::Broken));
        for (row, number) in (0..).zip(fares) {
            let Record { fare, expiry_ms, is_ordered, .. } = self.fares[number];
            let life_ms = expiry_ms.saturating_sub(self.client.ms);
            let mut refuse =
                |code, retry_after_ms| refusals.push(Refusal { row, code, retry_after_ms });
            match (conduct, self.share) {
                (Conduct::Silent, _) => return,
                (Conduct::AcceptsUnread, _) => {}
                (Conduct::Refuses | Conduct::RefusesUnread, _) => {
                    refuse(Code::InsufficientReserve, 0)
                }
                _ if is_ordered => self.answer(late_ms + CERTIFYING_MS, Event::Certified(id, row)),
                _ if kind == Kind::LookUp => {
                    self.answer(late_ms + life_ms + CERTIFYING_MS, Event::Absent(id, row, node));
                }
                _ if !fare.is_funded => refuse(Code::InsufficientReserve, 0),
                // A client may queue two blocks' worth of its share.
                (_, Some(share)) if self.queues[node].len() as u64 >= share => {
                    refuse(Code::Overloaded, 500)
                }
                (_, Some(_)) if life_ms >= ACCEPTED_LIFE_MS => {
                    self.queues[node].push_back((id, row, number))
                }
                (_, None) if life_ms >= CERTIFYING_MS + late_ms + self.round_trip_ms / 2 => {
                    self.fares[number].is_ordered = true;
                    self.answer(late_ms + CERTIFYING_MS, Event::Certified(id, row));
                }
                _ => refuse(Code::ExpiryTooNear, 0),
            }
        }
        self.answer(late_ms, Event::Verdict(id, refusals));
    }

    /// As [`Self::run`], while full gateways serve their queues. A turn that finds no fare of ours is lost.
    pub fn run_full(&mut self, ms: u64) {
        let share = self.share.unwrap();
        for _ in 0..ms / STEP_MS {
            self.run(STEP_MS);
            let now_ms = self.client.ms;
            for node in 0..self.queues.len() {
                let mut places = now_ms * share / 1000 - (now_ms - STEP_MS) * share / 1000;
                while places > 0
                    && let Some((id, row, number)) = self.queues[node].pop_front()
                {
                    let life_ms = self.fares[number].expiry_ms.saturating_sub(now_ms);
                    if life_ms < SPREAD_LIFE_MS {
                        self.answer(life_ms + CERTIFYING_MS, Event::Absent(id, row, node));
                        continue;
                    }
                    places -= 1;
                    if !std::mem::replace(&mut self.fares[number].is_ordered, true) {
                        self.ordered += 1;
                    }
                    self.answer(ORDERING_MS, Event::Certified(id, row));
                }
            }
        }
    }
}
