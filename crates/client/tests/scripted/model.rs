//! Submitters against a model of gateways, in simulated time, with blocks of 500 ms.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::take,
    sync::Arc,
    time::Duration,
};

use tollway_client::{Answer, Outcome, Policy, submitter::*};
use tollway_protocol::{
    AccountId, Amount, Certificate, ChainSpec, Code, Height, Position, Question, SignedTransfer,
    Timestamp,
    stream::{Refusal, Row},
};

use crate::chain::{ACCOUNTS, Chain};

pub const STEP_MS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Gateway {
    /// First come, first served, in one queue.
    Fifo,
    /// A queue by expiry for each client's service and riders, served in turn.
    Fair,
    /// Refuses nothing, and serves the oldest at so many tenths of the others' pace.
    Hoard(usize),
    /// Refuses nothing, and serves the newest at so many tenths of the others' pace.
    NewestFirst(usize),
    Dead,
    Paused,
    /// Accepts and drops the transfers whose numbers are multiples of this.
    Censor(usize),
    /// Refuses everything, with this hint.
    Refuse(Code, u32),
    /// Takes the first row of each request, and refuses the rest with this hint.
    TakeOne(Code, u32),
    /// Calls all but the first row duplicates, and ends each look-up unanswered after so many ms.
    Refer(usize),
    /// Holds one request in so many, for so many ms, before it queues it.
    Hold {
        one_in: usize,
        ms: usize,
    },
    /// Holds every certificate for so many ms.
    HoldCertificates(usize),
    /// Accepts and drops one request in so many.
    DropOneIn(usize),
    /// Refuses one request in so many.
    RefuseOneIn(usize),
    /// Says that its queue takes so many ms, and drops what it accepts.
    Plead(u64),
}

/// A transfer in a queue: its client, request and row.
type Queued = (usize, RequestId, Row);

pub struct Model {
    pub gateways: Vec<Gateway>,
    /// Transfers a second that the gateways order between them. They refuse one that would have two
    /// blocks' worth before it in its queue.
    pub capacity: usize,
    pub is_halted: bool,
    /// How far the clients' clocks are ahead of those that date the transfers and the blocks.
    pub clock_error: Duration,
    /// Once so many nodes have been asked, all the others become honest.
    pub honest_after: Option<usize>,
    /// By number: which transfers are one service's. Each of the rest is another rider's.
    pub is_service: fn(usize) -> bool,
    pub now_ms: usize,
    /// By number: when each transfer was offered, and certified.
    pub times: Vec<(usize, Option<usize>)>,
    /// Every row submitted: when, and through which node.
    pub submitted: Vec<(usize, usize)>,
    /// Counting every copy.
    pub ordered: usize,
    clients: Vec<Submitter<u64>>,
    /// By node and flow.
    queues: Vec<Vec<VecDeque<(Timestamp, Queued)>>>,
    /// Each with its node.
    next_block: Vec<(usize, Queued)>,
    /// By when they are released: transfers on their way to a node's queue, and certificates.
    held: BTreeMap<usize, Vec<(usize, Queued)>>,
    held_certificates: BTreeMap<usize, Vec<(Height, Queued)>>,
    /// By node: how many submissions it has had.
    requests: Vec<usize>,
    /// When each look-up ends, with its client.
    look_ups: VecDeque<(usize, usize, RequestId)>,
    /// The submitter checks no proof, so one serves for all.
    proof: (Position, Arc<Certificate>),
}

impl Model {
    pub fn new(gateways: &[Gateway], clients: u64, capacity: usize) -> Self {
        let mut chain = Chain::new(gateways.len() as u16);
        let signed = chain.payment(AccountId(1), Timestamp(0));
        chain.commit(Timestamp(0), vec![(vec![signed], vec![])]);
        let (position, mut genesis) =
            (chain.position(&signed).unwrap(), chain.spec.genesis().clone());
        genesis.rules.block_interval_ms = 500;
        let spec = Arc::new(ChainSpec::new(genesis).unwrap());
        let client = |seed| Submitter::new(spec.clone(), gateways.len(), &Policy::default(), seed);
        Self {
            gateways: gateways.to_vec(),
            capacity,
            is_halted: false,
            clock_error: Duration::ZERO,
            honest_after: None,
            is_service: |_| false,
            now_ms: 0,
            times: vec![],
            submitted: vec![],
            ordered: 0,
            clients: (0..clients).map(client).collect(),
            queues: vec![vec![VecDeque::new(); 2 * clients as usize]; gateways.len()],
            next_block: vec![],
            held: BTreeMap::new(),
            held_certificates: BTreeMap::new(),
            requests: vec![0; gateways.len()],
            look_ups: VecDeque::new(),
            proof: (position, chain.certificate(position).into()),
        }
    }

    /// Offers `rate` transfers a second, which live for 30 s, through the clients in turn.
    pub fn run(&mut self, ms: usize, rate: usize) {
        for step in (0..ms).step_by(STEP_MS) {
            let elapsed = Duration::from_millis(self.now_ms as u64);
            let now = Now { elapsed, clock: Timestamp(0).plus(elapsed) };
            for _ in (step * rate).div_ceil(1000)..((step + STEP_MS) * rate).div_ceil(1000) {
                let (number, mut signed) = (self.times.len(), self.proof.1.transfers[0]);
                if !(self.is_service)(number) {
                    signed.transfer.from = AccountId(ACCOUNTS + number as u32);
                }
                signed.transfer.amount = Amount(number as u64 + 1);
                signed.transfer.expires_at = now.clock.plus(Duration::from_secs(30));
                let order = Order {
                    kind: Kind::Submit,
                    question: Question::Absence,
                    deadline: Duration::MAX,
                    avoided: None,
                };
                let client = number % self.clients.len();
                self.clients[client].submit(order, [(number as u64, signed)]);
                self.times.push((self.now_ms, None));
            }
            let now = Now { clock: now.clock.plus(self.clock_error), ..now };
            self.order(now);
            for turn in 0..self.clients.len() {
                self.poll(now, (turn + self.now_ms / STEP_MS / 2) % self.clients.len());
            }
            self.now_ms += STEP_MS;
        }
    }

    /// Runs until all are certified, and returns their waits in milliseconds.
    pub fn drain(&mut self) -> Vec<usize> {
        let start_ms = self.now_ms;
        while !self.clients.iter().all(Submitter::is_idle) {
            assert!(self.now_ms < start_ms + 30_000, "some are never certified");
            self.run(STEP_MS, 0);
        }
        self.times.iter().map(|&(offered, certified)| certified.unwrap() - offered).collect()
    }

    /// The worst wait if the same certificates had gone to the transfers oldest first.
    pub fn fifo_wait(&self) -> usize {
        let mut certified = Vec::from_iter(self.times.iter().map(|times| times.1.unwrap()));
        certified.sort_unstable();
        self.times
            .iter()
            .zip(certified)
            .map(|(times, at)| at.saturating_sub(times.0))
            .max()
            .unwrap()
    }

    fn order(&mut self, now: Now) {
        if self.is_halted {
            return;
        }
        if self.now_ms.is_multiple_of(500) {
            self.ordered += self.next_block.len();
            for (node, queued) in take(&mut self.next_block) {
                let ms =
                    if let Gateway::HoldCertificates(ms) = self.gateways[node] { ms } else { 0 };
                let height = Height(self.now_ms as u64 / 500);
                self.held_certificates.entry(self.now_ms + ms).or_default().push((height, queued));
            }
        }
        let released = self.held_certificates.remove(&self.now_ms).unwrap_or_default();
        for (height, (client, id, row)) in released {
            let positions = vec![Position { height, ..self.proof.0 }];
            let certificate = self.proof.1.clone();
            let answer = Answer::Certified { rows: vec![row], positions, certificate };
            self.clients[client].on_answer(now, id, answer);
        }
        for (node, queued) in self.held.remove(&self.now_ms).unwrap_or_default() {
            self.queues[node][0].push_back((now.clock, queued));
        }
        let share = self.capacity * STEP_MS / 1000 / self.queues.len();
        for (node, flows) in self.queues.iter_mut().enumerate() {
            if let Gateway::Hoard(tenths) | Gateway::NewestFirst(tenths) = self.gateways[node]
                && self.now_ms / STEP_MS % 10 >= tenths
            {
                continue;
            }
            let (count, first) = (flows.len(), self.now_ms / STEP_MS);
            let turns =
                (first..first + share * count).filter_map(|turn| flows[turn % count].pop_front());
            self.next_block.extend(turns.take(share).map(|(_, queued)| (node, queued)));
        }
    }

    fn poll(&mut self, now: Now, client: usize) {
        while let Some((_, client, id)) = self.look_ups.pop_front_if(|it| it.0 <= self.now_ms) {
            self.clients[client].on_end(now, id, End::Finished);
        }
        self.clients[client].poll(now);
        for action in Vec::from_iter(self.clients[client].actions()) {
            match action {
                Action::Send { id, node, kind: Kind::LookUp, .. }
                    if let Gateway::Refer(ms) = self.gateways[node] =>
                {
                    self.clients[client].on_answer(now, id, Answer::Refused(Vec::new()));
                    self.look_ups.push_back((self.now_ms + ms, client, id));
                }
                // Only a clock that is wrong has a live transfer looked up, and nothing comes of it.
                Action::Send { id, kind: Kind::LookUp, wait, .. }
                    if !self.clock_error.is_zero() =>
                {
                    self.clients[client].on_answer(now, id, Answer::Refused(Vec::new()));
                    self.look_ups.push_back((self.now_ms + wait.as_millis() as usize, client, id));
                }
                Action::Send { id, node, transfers, .. } => {
                    self.serve(now, client, id, node, &transfers)
                }
                Action::Done { ticket, outcome: Outcome::Certified { .. }, .. } => {
                    assert_eq!(self.times[ticket as usize].1.replace(self.now_ms), None);
                }
                Action::Done { outcome, .. } => panic!("{outcome:?}"),
                Action::Cancel(_) => {}
            }
        }
    }

    fn serve(
        &mut self,
        now: Now,
        client: usize,
        id: RequestId,
        node: usize,
        rows: &[SignedTransfer],
    ) {
        let asked = self.requests.iter().filter(|&&requests| requests > 0).count();
        if self.requests[node] == 0 && self.honest_after.is_some_and(|count| asked >= count) {
            self.gateways[node] = Gateway::Fifo;
        }
        let (gateway, mut refusals) = (self.gateways[node], vec![]);
        self.requests[node] += 1;
        let is_one_in = |count| self.requests[node].is_multiple_of(count);
        for (row, SignedTransfer { transfer, .. }) in (0..).zip(rows) {
            let number = transfer.amount.0 as usize - 1;
            let (flow, rank) = match gateway {
                Gateway::Fair => {
                    (2 * client + usize::from(transfer.from == AccountId(1)), transfer.expires_at)
                }
                Gateway::Hoard(_) => (0, transfer.expires_at),
                Gateway::NewestFirst(_) => (0, Timestamp(u64::MAX - transfer.expires_at.0)),
                _ => (0, now.clock),
            };
            let queue = &mut self.queues[node][flow];
            let ahead = queue.partition_point(|queued| queued.0 <= rank);
            let mut refuse =
                |code, retry_after_ms| refusals.push(Refusal { row, code, retry_after_ms });
            match gateway {
                Gateway::Dead | Gateway::Paused | Gateway::Plead(_) => {}
                Gateway::DropOneIn(count) if is_one_in(count) => {}
                Gateway::RefuseOneIn(count) if is_one_in(count) => {
                    refuse(Code::InsufficientReserve, u32::MAX)
                }
                Gateway::Hold { one_in, ms } if is_one_in(one_in) => {
                    self.held.entry(self.now_ms + ms).or_default().push((node, (client, id, row)));
                }
                Gateway::Censor(victims) if number.is_multiple_of(victims) => {}
                Gateway::Refuse(code, hint) => refuse(code, hint),
                Gateway::TakeOne(code, hint) if row > 0 => refuse(code, hint),
                Gateway::Refer(_) if row > 0 => refuse(Code::Duplicate, 0),
                Gateway::Hoard(_) | Gateway::NewestFirst(_) => {
                    queue.insert(ahead, (rank, (client, id, row)));
                }
                _ if ahead >= self.capacity / self.gateways.len() => refuse(Code::Overloaded, 500),
                _ => queue.insert(ahead, (rank, (client, id, row))),
            }
            self.submitted.push((self.now_ms, node));
        }
        match gateway {
            Gateway::Dead => self.clients[client].on_end(now, id, End::Unreachable),
            Gateway::Paused => {}
            _ => {
                let wait = Progress::QueueWait(self.queue_wait(node, client));
                self.clients[client].on_progress(now, id, wait);
                self.clients[client].on_answer(now, id, Answer::Refused(refusals));
            }
        }
    }

    /// What a node says: how long the client's longer flow takes, with every flow served in turn.
    fn queue_wait(&self, node: usize, client: usize) -> Duration {
        let lengths = Vec::from_iter(self.queues[node].iter().map(VecDeque::len));
        let own = match self.gateways[node] {
            Gateway::Plead(ms) => return Duration::from_millis(ms),
            Gateway::Fair => lengths[2 * client].max(lengths[2 * client + 1]),
            _ => lengths[0],
        };
        let ahead: usize = lengths.into_iter().map(|length| length.min(own)).sum();
        Duration::from_millis((ahead * 1000 * self.gateways.len() / self.capacity.max(1)) as u64)
    }
}
