//! One submitter among nodes whose every answer a test gives, with blocks of 500 ms.

use std::{ops::Range, sync::Arc, time::Duration};

use tollway_client::{Answer, Outcome, Policy, submitter::*};
use tollway_protocol::{
    Absence, AccountId, Amount, Certificate, ChainSpec, Code, Height, Position, Question,
    SignedTransfer, Timestamp, Version,
    stream::{Refusal, Row},
};

use crate::chain::Chain;

const FIRST_RIDER: u32 = 1000;
const DEBIT_LIFE_MS: u64 = 30_000;

pub struct ByHand {
    pub submitter: Submitter<u64>,
    pub spec: Arc<ChainSpec>,
    pub ms: u64,
    /// The fares that are known to have expired.
    pub expired: Vec<u32>,
    /// The fares that it gave up on, and whether it said that each was always refused.
    pub unknown: Vec<(u32, bool)>,
    /// The submitter checks no proof, so one serves for all.
    proof: (Position, Arc<Certificate>),
    absence: Absence,
}

/// A request, with the numbers of its fares.
pub struct Sent {
    pub id: RequestId,
    pub node: usize,
    pub kind: Kind,
    pub fares: Vec<u32>,
}

impl ByHand {
    /// Among four nodes.
    pub fn new(seed: u64) -> Self {
        Self::knowing(4, 4, seed)
    }

    /// It knows only so many `nodes` of the `validators`.
    pub fn knowing(nodes: usize, validators: u16, seed: u64) -> Self {
        Self::at_version(Version::FIRST, nodes, validators, seed)
    }

    pub fn at_version(version: Version, nodes: usize, validators: u16, seed: u64) -> Self {
        let mut chain = Chain::new(validators);
        let signed = chain.payment(AccountId(1), Timestamp(0));
        chain.commit(Timestamp(0), vec![(vec![signed], vec![])]);
        let (position, mut genesis) =
            (chain.position(&signed).unwrap(), chain.spec.genesis().clone());
        (genesis.rules.block_interval_ms, genesis.rules.version) = (500, version);
        let spec = Arc::new(ChainSpec::new(genesis).unwrap());
        let submitter = Submitter::new(spec.clone(), nodes, &Policy::default(), seed);
        let proof = (position, chain.certificate(position).into());
        Self {
            submitter,
            spec,
            ms: 0,
            expired: vec![],
            unknown: vec![],
            proof,
            absence: chain.absence(0, &[signed]),
        }
    }

    /// Each fare has its own rider, and expires its number of milliseconds after `expiry_ms`.
    pub fn hand_over(&mut self, kind: Kind, fares: impl IntoIterator<Item = u32>, expiry_ms: u64) {
        let model = self.proof.1.transfers[0];
        let fare = |number: u32| {
            let mut signed = model;
            signed.transfer.from = AccountId(FIRST_RIDER + number);
            signed.transfer.expires_at = Timestamp(expiry_ms + u64::from(number));
            (u64::from(number), signed)
        };
        let order =
            Order { kind, question: Question::Absence, deadline: Duration::MAX, avoided: None };
        self.submitter.submit(order, fares.into_iter().map(fare));
    }

    /// A debit of one service. Its number in a [`Sent`] is also how much later than 30 s it expires.
    pub fn debit(&mut self, number: u32, amount: u64) {
        let mut signed = self.proof.1.transfers[0];
        signed.transfer.amount = Amount(amount);
        signed.transfer.expires_at = Timestamp(DEBIT_LIFE_MS + u64::from(number));
        let order = Order {
            kind: Kind::Submit,
            question: Question::Absence,
            deadline: Duration::MAX,
            avoided: None,
        };
        self.submitter.submit(order, [(u64::from(number), signed)]);
    }

    /// Lets 20 ms pass, and returns the requests that leave.
    pub fn step(&mut self) -> Vec<Sent> {
        self.step_by(20)
    }

    pub fn step_by(&mut self, ms: u64) -> Vec<Sent> {
        self.ms += ms;
        self.submitter.poll(self.now());
        let number = |SignedTransfer { transfer, .. }: &SignedTransfer| match transfer.from.0 {
            rider @ FIRST_RIDER.. => rider - FIRST_RIDER,
            _ => (transfer.expires_at.0 - DEBIT_LIFE_MS) as u32,
        };
        let sent = |action| match action {
            Action::Send { id, node, kind, transfers, .. } => {
                Some(Sent { id, node, kind, fares: transfers.iter().map(number).collect() })
            }
            Action::Done { ticket, outcome: Outcome::Expired { .. }, .. } => {
                self.expired.push(ticket as u32);
                None
            }
            Action::Done { ticket, outcome: Outcome::Unknown { always_refused, .. }, .. } => {
                self.unknown.push((ticket as u32, always_refused));
                None
            }
            _ => None,
        };
        self.submitter.actions().filter_map(sent).collect()
    }

    pub fn state_queue(&mut self, id: RequestId, wait_ms: u64) {
        let wait = Progress::QueueWait(Duration::from_millis(wait_ms));
        self.submitter.on_progress(self.now(), id, wait);
    }

    pub fn accept(&mut self, id: RequestId) {
        self.submitter.on_answer(self.now(), id, Answer::Refused(Vec::new()));
    }

    pub fn refuse(&mut self, id: RequestId, row: Row, code: Code) {
        let refusal = Refusal { row, code, retry_after_ms: 500 };
        self.submitter.on_answer(self.now(), id, Answer::Refused(vec![refusal]));
    }

    pub fn certify(&mut self, id: RequestId, row: Row) {
        self.certify_in((self.proof.0.height, 0), id, row..row + 1);
    }

    /// Slice 0 is the whole block.
    pub fn certify_in(&mut self, (height, slice): (Height, u32), id: RequestId, rows: Range<Row>) {
        let positions = vec![Position { height, ..self.proof.0 }; rows.len()];
        let mut certificate = self.proof.1.clone();
        if slice > 0 {
            Arc::make_mut(&mut certificate).inclusion.finality.header.transfers |= slice << 24;
        }
        let answer = Answer::Certified { rows: rows.collect(), positions, certificate };
        self.submitter.on_answer(self.now(), id, answer);
    }

    pub fn call_absent(&mut self, id: RequestId, row: Row, validator: u16) {
        let absence = Some(Absence { validator, ..self.absence });
        self.submitter.on_answer(self.now(), id, Answer::Expired { rows: vec![row], absence });
    }

    pub fn overload(&mut self, id: RequestId) {
        self.end(id, End::Refused { code: Code::Overloaded, retry_after_ms: 500 });
    }

    pub fn end(&mut self, id: RequestId, end: End) {
        self.submitter.on_end(self.now(), id, end);
    }

    pub fn abandon(&mut self) {
        self.submitter.abandon(self.now());
    }

    pub fn any_transfer(&self) -> SignedTransfer {
        self.proof.1.transfers[0]
    }

    pub fn now(&self) -> Now {
        Now { elapsed: Duration::from_millis(self.ms), clock: Timestamp(self.ms) }
    }
}
