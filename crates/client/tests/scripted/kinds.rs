//! One client with transfers of several kinds, and with calls that wait for declines or are cancelled.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use tollway_client::{Answer, Outcome, Policy, submitter::*};
use tollway_protocol::{
    AccountId, Action as Terms, Amount, Certificate, ChainSpec, Claim, Code, Payee, Position,
    Question, Timestamp, Transfer, TransferId, limits::TAP_WINDOW, stream::Refusal,
};

use crate::chain::Chain;

const SHOP: u32 = 3;
const RIDER: u32 = 5;
const RICH: u64 = 1_000_000;
const INTERVAL_MS: u64 = 500;
const STEP_MS: u64 = 20;
/// One step for a request and its answer, and one to read the outcome.
const ROUND_TRIP_MS: u64 = 2 * STEP_MS;

#[derive(Default)]
struct Call {
    is_cancelled: bool,
    is_paid: bool,
    refusals: Vec<Code>,
}

#[derive(Clone, Default)]
struct Caller(Rc<RefCell<Call>>);

impl Ticket for Caller {
    fn is_cancelled(&self) -> bool {
        self.0.borrow().is_cancelled
    }

    fn awaits_decline(&self) -> bool {
        self.0.borrow().refusals.is_empty()
    }

    fn on_refusal(&mut self, _: &Transfer, word: Word) -> usize {
        self.0.borrow_mut().refusals.push(word.code);
        0
    }
}

impl Caller {
    fn is_paid(&self) -> bool {
        self.0.borrow().is_paid
    }

    fn is_declined(&self) -> bool {
        self.0.borrow().refusals.contains(&Code::InsufficientReserve)
    }
}

/// A submitter, and four nodes that order whatever fits as soon as it comes.
struct Scene {
    submitter: Submitter<Caller>,
    ms: u64,
    proof: (Position, Arc<Certificate>),
    balances: BTreeMap<u32, u64>,
    /// The counters that are paid, of any card, and the highest as of the last block.
    counters: BTreeSet<u64>,
    settled_counter: u64,
}

impl Scene {
    fn new(balances: &[(u32, u64)]) -> Self {
        let mut chain = Chain::new(4);
        let signed = chain.payment(AccountId(1), Timestamp(0));
        chain.commit(Timestamp(0), vec![(vec![signed], vec![])]);
        let position = chain.position(&signed).unwrap();
        let mut genesis = chain.spec.genesis().clone();
        genesis.rules.block_interval_ms = INTERVAL_MS;
        let spec = Arc::new(ChainSpec::new(genesis).unwrap());
        Self {
            submitter: Submitter::new(spec, 4, &Policy::default(), 0),
            ms: 0,
            proof: (position, chain.certificate(position).into()),
            balances: balances.iter().copied().collect(),
            counters: BTreeSet::new(),
            settled_counter: 0,
        }
    }

    fn now(&self) -> Now {
        Now { elapsed: Duration::from_millis(self.ms), clock: Timestamp(self.ms) }
    }

    fn call(&mut self, from: u32, to: impl Into<Payee>, amount: u64) -> Caller {
        let (caller, mut signed) = (Caller::default(), self.proof.1.transfers[0]);
        signed.transfer = Transfer {
            from: AccountId(from),
            to: to.into(),
            amount: Amount(amount),
            fee_limit: Amount(1),
            id: TransferId::random(),
            expires_at: Timestamp(self.ms + 600_000),
        };
        let order = Order {
            kind: Kind::Submit,
            question: Question::Absence,
            deadline: Duration::MAX,
            avoided: None,
        };
        self.submitter.submit(order, [(caller.clone(), signed)]);
        caller
    }

    fn pay(&mut self, from: u32, amount: u64) -> Caller {
        self.call(from, Terms::Pay { to: AccountId(2) }, amount)
    }

    fn tap(&mut self, card: u32, counter: u64, amount: u64) -> Caller {
        let tap = Terms::Tap {
            card: AccountId(card),
            counter,
            valid_until: Timestamp(3_600_000),
            card_key: None,
            card_signature: self.proof.1.transfers[0].signature,
        };
        self.call(SHOP, tap, amount)
    }

    /// Returns the requests that leave, and answers none.
    fn step(&mut self) -> Vec<(RequestId, Vec<Transfer>)> {
        self.ms += STEP_MS;
        self.submitter.poll(self.now());
        let mut requests = Vec::new();
        for action in self.submitter.actions() {
            match action {
                Action::Send { id, transfers, .. } => {
                    requests.push((id, transfers.iter().map(|signed| signed.transfer).collect()));
                }
                Action::Done { ticket, outcome, .. } => {
                    ticket.0.borrow_mut().is_paid = matches!(outcome, Outcome::Certified { .. });
                }
                Action::Cancel(_) => {}
            }
        }
        requests
    }

    fn run(&mut self, ms: u64) {
        for _ in 0..ms / STEP_MS {
            if self.ms.is_multiple_of(INTERVAL_MS) {
                self.settled_counter = self.counters.last().copied().unwrap_or(0);
            }
            for (id, transfers) in self.step() {
                for (row, transfer) in (0..).zip(transfers) {
                    let (position, certificate) = self.proof.clone();
                    let answer = match self.order(&transfer) {
                        Ok(()) => Answer::Certified {
                            rows: vec![row],
                            positions: vec![position],
                            certificate,
                        },
                        Err(code) => {
                            Answer::Refused(vec![Refusal { row, code, retry_after_ms: 500 }])
                        }
                    };
                    self.submitter.on_answer(self.now(), id, answer);
                }
                self.submitter.on_end(self.now(), id, End::Finished);
            }
        }
    }

    fn order(&mut self, transfer: &Transfer) -> Result<(), Code> {
        let needs = transfer.needs();
        let counter = match needs.claim {
            Some(Claim::Tap { counter, .. }) => Some(counter),
            _ => None,
        };
        if counter.is_some_and(|counter| counter > self.settled_counter + TAP_WINDOW) {
            return Err(Code::TapTooEarly);
        }
        if counter.is_some_and(|counter| self.counters.last() >= Some(&(counter + TAP_WINDOW))) {
            return Err(Code::TapUsed);
        }
        let mut balances = self.balances.clone();
        for debit in needs.card.into_iter().chain([needs.signer]) {
            let balance = balances.entry(debit.account.0).or_default();
            *balance = balance.checked_sub(debit.amount.0).ok_or(Code::InsufficientReserve)?;
        }
        self.balances = balances;
        self.counters.extend(counter);
        Ok(())
    }
}

#[test]
fn a_rider_who_has_topped_up_is_not_declined_for_an_older_fares_refusal() {
    let mut scene = Scene::new(&[]);
    let first = scene.pay(RIDER, 250);
    scene.run(8000);
    assert!(first.is_declined());
    scene.balances.insert(RIDER, RICH);
    let second = scene.pay(RIDER, 250);
    scene.run(100);
    assert!(!second.is_declined());
    assert!(first.is_paid() && second.is_paid());
}

#[test]
fn a_fare_behind_an_unfunded_one_is_declined_at_once_and_the_older_is_paid_first() {
    let mut scene = Scene::new(&[]);
    let first = scene.pay(RIDER, 250);
    scene.run(8000);
    let later = [(); 3].map(|()| scene.pay(RIDER, 250));
    scene.run(100);
    assert!(later.iter().all(Caller::is_declined));
    scene.balances.insert(RIDER, 251);
    scene.run(4000);
    assert!(first.is_paid() && !later.iter().any(Caller::is_paid));
}

#[test]
fn an_empty_cards_tap_holds_up_no_other_tap_or_payment_of_its_collector() {
    let mut scene = Scene::new(&[(SHOP, RICH), (RIDER + 1, RICH)]);
    let empty = scene.tap(RIDER, 1, 150);
    scene.run(8000);
    for counter in 1..=10 {
        let funded = match counter % 2 {
            0 => scene.tap(RIDER + 1, counter, 150),
            _ => scene.pay(SHOP, 500),
        };
        scene.run(ROUND_TRIP_MS);
        assert!(funded.is_paid() && !funded.is_declined(), "number {counter}");
    }
    assert!(empty.is_declined() && !empty.is_paid());
}

#[test]
fn a_capture_does_not_wait_behind_the_payout_that_it_would_fund() {
    let mut scene = Scene::new(&[(SHOP, 100)]);
    scene.pay(SHOP, 300);
    scene.run(8000);
    let (payer, hold) = (AccountId(RIDER), scene.proof.0);
    let capture = scene.call(SHOP, Terms::Capture { payer, hold, legs: Default::default() }, 340);
    scene.run(ROUND_TRIP_MS);
    assert!(capture.is_paid() && !capture.is_declined());
}

#[test]
fn a_decline_by_a_payee_with_no_money_holds_up_nothing_that_the_rider_pays() {
    let mut scene = Scene::new(&[(RIDER, RICH)]);
    let decline = Terms::Decline {
        by: AccountId(SHOP),
        quoted_amount: Amount(250),
        quoted_fee_limit: Amount(1),
        lasts_ms: 0,
        sender_key: None,
        sender_signature: scene.proof.1.transfers[0].signature,
    };
    scene.call(RIDER, decline, 0);
    scene.run(8000);
    let fare = scene.pay(RIDER, 250);
    scene.run(ROUND_TRIP_MS);
    assert!(fare.is_paid() && !fare.is_declined());
}

#[test]
fn a_thousand_taps_of_one_card_are_all_paid_but_one_that_it_cannot_afford() {
    let mut scene = Scene::new(&[(SHOP, RICH), (RIDER, RICH)]);
    let amount = |counter| if counter == 200 { 2 * RICH } else { 5 };
    let taps = Vec::from_iter((1..=1000).map(|counter| scene.tap(RIDER, counter, amount(counter))));
    scene.run(20_000);
    let unpaid = (1..).zip(taps).filter(|(_, tap)| !tap.is_paid()).map(|(counter, _)| counter);
    assert_eq!(Vec::from_iter(unpaid), [200]);
}

#[test]
fn a_call_that_is_cancelled_while_its_gateway_is_silent_is_sent_to_no_other() {
    for is_accepted in [false, true] {
        let mut scene = Scene::new(&[]);
        let call = scene.pay(RIDER, 250);
        let (id, _) = scene.step().remove(0);
        if is_accepted {
            scene.submitter.on_answer(scene.now(), id, Answer::Refused(Vec::new()));
        }
        call.0.borrow_mut().is_cancelled = true;
        assert!((0..1000).all(|_| scene.step().is_empty()), "accepted: {is_accepted}");
    }
}

#[test]
fn a_call_that_is_cancelled_in_a_full_gateways_queue_is_not_submitted_there_again() {
    let mut scene = Scene::new(&[]);
    let call = scene.pay(RIDER, 250);
    let (queued, _) = scene.step().remove(0);
    scene.submitter.on_answer(scene.now(), queued, Answer::Refused(Vec::new()));
    call.0.borrow_mut().is_cancelled = true;
    for step in 0..4000 {
        scene.pay(100 + step, 1);
        if step == 3500 {
            scene.submitter.on_end(scene.now(), queued, End::Finished);
        }
        for (id, transfers) in scene.step() {
            assert!(transfers.iter().all(|transfer| transfer.from.0 != RIDER), "step {step}");
            let full = End::Refused { code: Code::Overloaded, retry_after_ms: 500 };
            scene.submitter.on_end(scene.now(), id, full);
        }
    }
}
