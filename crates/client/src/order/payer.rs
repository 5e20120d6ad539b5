//! The task that takes one call's orders through their attempts.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::{Duration, SystemTime},
};

use futures::{
    FutureExt, StreamExt,
    future::{BoxFuture, Fuse, FusedFuture, OptionFuture},
    stream::FuturesUnordered,
};
use tokio::{
    sync::{Semaphore, mpsc},
    time::{Instant, interval_at, sleep},
};
use tollway_protocol::{
    Amount, ChainSpec, Code, Order, Timestamp, Version, limits::ORDER_ATTEMPTS,
};

use super::{
    Canceller, OrderOutcome,
    attempts::{Attempts, Step},
    grants::{self, Finding},
    key_forms::{Form, Heard, KeyForms, News},
    signing::{ToSign, Unsigned, sign_and_send},
};
use crate::{
    Client, Key, Outcome, Outcomes, Tag, Update,
    declines::{Backing, Stakes, Verdict},
    limits::{BULK_READS_MAX, READ_TIMEOUT},
    pipeline::Report,
    submitter::Kind,
    updates::{self, Uncertain},
};

/// Set in the tag of a version that names its payer's key.
const NAMES_KEY: Tag = 1 << (Tag::BITS - 1);

/// Orders of one call that catch up at once, for each millisecond of the longest lifetime. An attempt has half of
/// that, so with all of a large batch at once, each would expire while the others' absences were fetched.
const CATCHING_UP_PER_MS: u64 = 6;

pub enum Goal {
    Pay,
    PayOrCancel(Canceller),
    PayAtGate(Gate),
    Cancel(Canceller),
}

pub struct Gate {
    /// A decline is cancelled with no further look, but only within `deadline`: later the gate may have let the
    /// rider through.
    pub or_cancel: Option<Canceller>,
    pub deadline: Duration,
    /// One node's word, which is no decline.
    pub first_refusal: Arc<OnceLock<Code>>,
}

struct Open {
    attempts: Attempts,
    key: Key,
    phase: Phase,
    /// The caller has heard of a decline.
    is_declined: bool,
    cancelling: Cancelling,
    /// It is a revocation whose signer lacks the fee.
    is_free: bool,
    /// The caller has its outcome.
    is_reported: bool,
    /// It has one of the turns, until it ends or is declined.
    is_catching_up: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// Its attempt may yet be ordered, so it is offered only until the caller's deadline.
    Live,
    /// It has missed an attempt, and waits for its turn to catch up.
    Waiting,
    /// By this machine's clock several attempts have expired. It waits for a block to prove that.
    Dating,
    /// Its attempts can no longer be ordered. They are looked for even past the caller's deadline, so
    /// that the next call starts further on.
    Past,
    Done,
}

/// How near an order is to being cancelled for a decline.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Cancelling {
    No,
    /// See [`grants::examine`].
    Examining,
    AtNextDecline,
    Yes,
}

struct Payer {
    client: Client,
    goal: Goal,
    orders: Vec<Open>,
    updates: Option<updates::Sender<OrderOutcome>>,
    unreported: usize,
    unfinished: usize,
    to_sign: ToSign,
    /// That of the latest block which this call has verified.
    block_time: Timestamp,
    dating: Vec<usize>,
    waiting: VecDeque<usize>,
    /// How many more orders may catch up now.
    free_turns: u64,
    reading_time: Fuse<BoxFuture<'static, Timestamp>>,
    /// The numbers of the epoch that had begun, and of the newest, when the live orders were signed.
    signed_for: (u32, u32),
    learning_fees: Fuse<BoxFuture<'static, ()>>,
    /// Each gives its order's index.
    examinations: FuturesUnordered<BoxFuture<'static, (usize, Finding)>>,
    account_reads: Arc<Semaphore>,
    key_forms: KeyForms,
    began_at: Instant,
    timeout: Duration,
    is_late: bool,
}

pub async fn run(
    client: Client,
    orders: Vec<(Order, Key)>,
    goal: Goal,
    timeout: Duration,
    updates: updates::Sender<OrderOutcome>,
) {
    // Every replica signs the same attempts, and each only after the absence of the one before.
    let (intake, outcomes) = client.as_sole_signer().open(Kind::Submit, timeout);
    let stakes = match goal {
        Goal::Pay | Goal::Cancel(_) => Stakes::Order,
        Goal::PayOrCancel(_) => Stakes::Cancel,
        Goal::PayAtGate(_) => Stakes::Gate,
    };
    let intake = intake.with_declines(&client, stakes);
    let (failures, not_signed) = mpsc::unbounded_channel();
    let (to_sign, signing) = sign_and_send(client.spec(), intake, failures, timeout);
    let in_known_form = |(order, key): (Order, Key)| {
        let named = match stakes {
            Stakes::Gate if form_at_gate(client.spec()) == Form::Named => Some(key.public()),
            _ => client.named_keys.get(order.payer(), &key),
        };
        (named.map_or(order, |named| order.with_key(named)), key)
    };
    let open = |(order, key)| Open {
        attempts: Attempts::new(order, client.absences.get(client.spec(), &order)),
        key,
        phase: Phase::Live,
        is_declined: false,
        cancelling: Cancelling::No,
        is_free: false,
        is_reported: false,
        is_catching_up: false,
    };
    let payer = Payer {
        unreported: orders.len(),
        unfinished: orders.len(),
        orders: orders.into_iter().map(in_known_form).map(open).collect(),
        updates: Some(updates),
        goal,
        to_sign,
        block_time: Timestamp(0),
        dating: Vec::new(),
        waiting: VecDeque::new(),
        free_turns: client
            .spec()
            .genesis()
            .rules
            .lifetime_max_ms
            .saturating_mul(CATCHING_UP_PER_MS),
        reading_time: Fuse::terminated(),
        signed_for: epochs_of(client.spec()),
        learning_fees: Fuse::terminated(),
        examinations: FuturesUnordered::new(),
        account_reads: Semaphore::new(BULK_READS_MAX).into(),
        key_forms: KeyForms::new(),
        began_at: Instant::now(),
        timeout,
        is_late: false,
        client: client.clone(),
    };
    // Sending may wait for outcomes to be read, so the two run side by side.
    tokio::select! {
        () = payer.run(outcomes, not_signed) => {}
        () = signing => {}
    }
}

impl Payer {
    async fn run(mut self, mut outcomes: Outcomes, mut not_signed: mpsc::UnboundedReceiver<Tag>) {
        let period = self.client.spec().newest_epoch().rules().block_interval();
        let mut ticks = interval_at(Instant::now() + period, period);
        let mut deadline = std::pin::pin!(sleep(self.timeout));
        for index in 0..self.orders.len() {
            self.take(index, self.orders[index].attempts.step());
        }
        while self.unfinished > 0 {
            let updates = self.updates.clone();
            tokio::select! {
                Some(()) = OptionFuture::from(updates.as_ref().map(|it| it.closed())) => return,
                () = &mut deadline, if !self.is_late => self.on_deadline(),
                time = &mut self.reading_time => self.on_block_time(time),
                _ = ticks.tick() => self.follow_epochs(),
                () = &mut self.learning_fees => self.follow_epochs(),
                Some((index, finding)) = self.examinations.next() => self.on_finding(index, finding),
                Some(all) = self.key_forms.next() => all.into_iter().for_each(|news| self.hear(news)),
                Some(report) = outcomes.next_report() => self.on_report(report),
                Some(tag) = not_signed.recv() => self.hear((tag, Heard::Done(Outcome::unknown()))),
            }
            while self.free_turns > 0
                && let Some(index) = self.waiting.pop_front()
            {
                self.take(index, Step::SignMore);
            }
        }
    }

    /// Signs every live order again if the fees may have changed.
    fn follow_epochs(&mut self) {
        let epochs = epochs_of(self.client.spec());
        if std::mem::replace(&mut self.signed_for, epochs) != epochs {
            (0..self.orders.len()).for_each(|index| self.sign_another_version(index));
        }
    }

    /// The answer has announced the change, unless a proxy has dropped its headers or the node lies.
    fn on_fee_raised(&mut self) {
        if self.signed_for == epochs_of(self.client.spec()) && self.learning_fees.is_terminated() {
            let client = self.client.clone();
            let learn = async move { _ = client.learn_epochs(READ_TIMEOUT).await };
            self.learning_fees = learn.boxed().fuse();
        }
        self.follow_epochs();
    }

    fn on_report(&mut self, report: Report) {
        match report {
            Report::Judged(tag, Verdict::Declined(code, backing)) => {
                self.hear((tag, Heard::Declined(code, backing)));
            }
            Report::Judged(_, Verdict::FeeRaised) => self.on_fee_raised(),
            Report::Delivered(all, _capacity) => {
                all.into_iter().for_each(|it| self.hear((it.tag, Heard::Done(it.outcome))));
            }
        }
    }

    fn hear(&mut self, (tag, mut heard): News) {
        let (index, attempt) = untag(tag);
        if self.orders[index].phase == Phase::Done {
            return;
        }
        if tag & NAMES_KEY == 0 && heard.blames_key() {
            let form = if let Goal::PayAtGate(_) = self.goal {
                Some(form_at_gate(self.client.spec()))
            } else {
                let refused = self.unsigned(index, attempt);
                let left = self.timeout.saturating_sub(self.began_at.elapsed());
                self.key_forms.of(&self.client, refused, (tag, heard.clone()), left)
            };
            match form {
                None => return,
                Some(Form::Unnamed) => {}
                Some(Form::Named) => {
                    self.name_key(index);
                    // The refusal was of this version's form, and says nothing of the order.
                    let Heard::Done(Outcome::Unknown { last_refusal, .. }) = &mut heard else {
                        return;
                    };
                    *last_refusal = None;
                }
            }
        }
        match heard {
            Heard::Declined(code, backing) => self.on_decline(index, code, backing),
            Heard::Done(outcome) => {
                let step = self.orders[index].attempts.hear(attempt, outcome);
                self.take(index, step);
            }
        }
    }

    fn name_key(&mut self, index: usize) {
        let Open { attempts, key, .. } = &mut self.orders[index];
        let named = attempts.order.with_key(key.public());
        if std::mem::replace(&mut attempts.order, named) != named && !self.is_late {
            self.sign(index);
        }
    }

    /// Whether the order has a free version, which has not been signed yet.
    fn waive_fee(&mut self, index: usize) -> bool {
        let (spec, open) = (self.client.spec(), &mut self.orders[index]);
        open.attempts.order.attempt(spec, 0).without_fee(spec).is_some()
            && !std::mem::replace(&mut open.is_free, true)
    }

    fn on_decline(&mut self, index: usize, code: Code, backing: Backing) {
        self.end_turn(index);
        if code == Code::InsufficientReserve && self.waive_fee(index) {
            return self.sign_another_version(index);
        }
        // A free version lacks nothing, so this is of the one with a fee, unless it is of a cancel.
        let Open { is_free, cancelling, .. } = self.orders[index];
        let is_cancel = cancelling == Cancelling::Yes || matches!(self.goal, Goal::Cancel(_));
        if code == Code::InsufficientReserve && is_free && !is_cancel {
            return;
        }
        if let (Goal::PayAtGate(gate), Backing::Short) = (&self.goal, backing) {
            _ = gate.first_refusal.set(code);
            return;
        }
        let open = &mut self.orders[index];
        let Some(updates) = self.updates.as_ref().filter(|_| !open.is_reported) else { return };
        if !std::mem::replace(&mut open.is_declined, true) {
            _ = updates.send((index, Update::Declined(code)));
        }
        let awaits_grants = match self.goal {
            Goal::PayOrCancel(_) => true,
            Goal::PayAtGate(Gate { or_cancel: Some(_), deadline, .. })
                if self.began_at.elapsed() < deadline =>
            {
                false
            }
            Goal::Pay | Goal::PayAtGate(_) | Goal::Cancel(_) => return,
        };
        let (client, reads) = (self.client.clone(), self.account_reads.clone());
        let payment = (open.attempts.order.attempt(client.spec(), 0), open.key.clone());
        let finding = match (open.cancelling, backing) {
            (Cancelling::Examining | Cancelling::Yes, _) => return,
            (_, Backing::Short) if code == Code::InsufficientReserve => {
                grants::prove_lack(client, payment, reads).boxed()
            }
            (_, Backing::Short) => return,
            (Cancelling::No, Backing::Enough) if awaits_grants && grants::may_lift(code) => {
                open.cancelling = Cancelling::Examining;
                grants::examine(client, payment, code, reads).boxed()
            }
            (Cancelling::No | Cancelling::AtNextDecline, Backing::Enough) => {
                return self.on_finding(index, Finding::Stands);
            }
        };
        self.examinations.push(finding.map(move |finding| (index, finding)).boxed());
    }

    /// A version is declined only once, so it takes another to try again.
    fn on_finding(&mut self, index: usize, finding: Finding) {
        let cancelling = &mut self.orders[index].cancelling;
        *cancelling = match (*cancelling, finding) {
            (Cancelling::Yes, _) | (_, Finding::Unproved) => return,
            (_, Finding::Stands) => Cancelling::Yes,
            (_, Finding::TryAgain) => Cancelling::AtNextDecline,
        };
        self.sign_another_version(index);
    }

    /// Live attempts end by themselves at this time, each with its last refusal.
    fn on_deadline(&mut self) {
        self.is_late = true;
        for index in 0..self.orders.len() {
            if self.orders[index].phase != Phase::Live {
                self.report(index, self.orders[index].attempts.unknown());
            }
        }
    }

    fn on_block_time(&mut self, time: Timestamp) {
        self.block_time = self.block_time.max(time);
        for index in std::mem::take(&mut self.dating) {
            self.begin_round(index);
        }
    }

    /// Two versions of an attempt share an id and an expiry, so the ledger takes only one.
    fn sign_another_version(&mut self, index: usize) {
        if self.orders[index].phase == Phase::Live && !self.is_late {
            self.sign(index);
        }
    }

    fn take(&mut self, index: usize, step: Step) {
        let attempts = &self.orders[index].attempts;
        self.client.absences.note(self.client.spec(), &attempts.order, attempts.absent());
        if matches!(step, Step::SignMore) && !self.take_turn(index) {
            return self.report_if_late(index);
        }
        let (spec, open) = (self.client.spec(), &mut self.orders[index]);
        match step {
            Step::Wait => {}
            Step::Done(outcome) => self.finish(index, outcome),
            // Most orders are paid by their first attempt, so that one always goes alone.
            Step::SignMore
                if open.attempts.absent() > 0
                    && open.attempts.expired_by(spec, self.block_time) == 0
                    && open.attempts.expired_by(spec, SystemTime::now().into()) > 1 =>
            {
                open.phase = Phase::Dating;
                self.dating.push(index);
                if self.reading_time.is_terminated() {
                    self.reading_time = block_time(self.client.clone()).boxed().fuse();
                }
                self.report_if_late(index);
            }
            Step::SignMore => self.begin_round(index),
        }
    }

    fn begin_round(&mut self, index: usize) {
        let (spec, open) = (self.client.spec(), &mut self.orders[index]);
        if open.attempts.expired_by(spec, self.block_time) > 0 {
            open.phase = Phase::Past;
        } else if self.is_late {
            let unknown = open.attempts.unknown();
            return self.finish(index, unknown);
        } else {
            open.phase = Phase::Live;
        }
        open.attempts.advance(spec, self.block_time);
        self.sign(index);
        self.report_if_late(index);
    }

    fn sign(&mut self, index: usize) {
        for attempt in self.orders[index].attempts.sign() {
            self.to_sign.send(self.unsigned(index, attempt));
        }
    }

    fn unsigned(&self, index: usize, attempt: u32) -> Unsigned {
        let Open { attempts, key, phase, cancelling, is_free, .. } = &self.orders[index];
        let canceller = match &self.goal {
            Goal::Cancel(canceller) => Some(canceller),
            Goal::PayOrCancel(canceller)
            | Goal::PayAtGate(Gate { or_cancel: Some(canceller), .. }) => {
                Some(canceller).filter(|_| *cancelling == Cancelling::Yes)
            }
            _ => None,
        };
        let mut transfer = attempts.order.attempt(self.client.spec(), attempt.into());
        if *is_free {
            transfer.fee_limit = Amount::ZERO;
        }
        let form = if transfer.to.terms().key.is_some() { NAMES_KEY } else { 0 };
        Unsigned {
            tag: form | (index as Tag * ORDER_ATTEMPTS + Tag::from(attempt)),
            order: index,
            transfer,
            key: key.clone(),
            is_live: *phase == Phase::Live,
            canceller: canceller.cloned(),
        }
    }

    /// Whether the order may sign more now. If not, it has joined those that wait.
    fn take_turn(&mut self, index: usize) -> bool {
        let open = &mut self.orders[index];
        let has_missed = open.attempts.absent() > 0
            || open.attempts.expired_by(self.client.spec(), SystemTime::now().into()) > 0;
        if has_missed && !open.is_catching_up {
            if self.free_turns == 0 {
                open.phase = Phase::Waiting;
                self.waiting.push_back(index);
                return false;
            }
            open.is_catching_up = true;
            self.free_turns -= 1;
        }
        true
    }

    fn end_turn(&mut self, index: usize) {
        if std::mem::take(&mut self.orders[index].is_catching_up) {
            self.free_turns += 1;
        }
    }

    fn finish(&mut self, index: usize, outcome: OrderOutcome) {
        self.end_turn(index);
        self.orders[index].phase = Phase::Done;
        self.unfinished -= 1;
        self.report(index, outcome);
    }

    fn report_if_late(&mut self, index: usize) {
        if self.is_late {
            self.report(index, self.orders[index].attempts.unknown());
        }
    }

    fn report(&mut self, index: usize, outcome: OrderOutcome) {
        if std::mem::replace(&mut self.orders[index].is_reported, true) {
            return;
        }
        if let Some(updates) = &self.updates {
            _ = updates.send((index, Update::Done(outcome)));
        }
        self.unreported -= 1;
        if self.unreported == 0 {
            self.updates = None;
        }
    }
}

fn epochs_of(spec: &ChainSpec) -> (u32, u32) {
    (spec.begun_epoch().number(), spec.newest_epoch().number())
}

/// A gate has no time to ask which form its payer needs, and a first key may be named too.
fn form_at_gate(spec: &ChainSpec) -> Form {
    if spec.begun_epoch().rules().version >= Version::FARES { Form::Named } else { Form::Unnamed }
}

/// The order's index, and the attempt's number.
fn untag(tag: Tag) -> (usize, u32) {
    let tag = tag & !NAMES_KEY;
    ((tag / ORDER_ATTEMPTS) as usize, (tag % ORDER_ATTEMPTS) as u32)
}

/// If no block is proved, the attempts go one by one.
async fn block_time(client: Client) -> Timestamp {
    let block = client.latest_block(READ_TIMEOUT).await;
    block.map(|block| block.time).unwrap_or_default()
}
