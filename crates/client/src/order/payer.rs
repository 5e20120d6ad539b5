//! The task that takes one call's orders through their attempts.

use std::{
    collections::VecDeque,
    sync::Arc,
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
use tollway_protocol::{Code, Order, Timestamp, limits::ORDER_ATTEMPTS};

use super::{
    Canceller, OrderOutcome,
    attempts::{Attempts, Step},
    grants::{self, Finding},
    key_forms::{Form, KeyForms, News, blames_key},
    signing::{Unsigned, sign_and_send},
};
use crate::{
    Client, Key, Outcome, Outcomes, Tag, Update,
    declines::{Belief, SignedBy},
    limits::BULK_READS_MAX,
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
    /// A decline takes two nodes' word. It is cancelled with no further look, but only within so long: later the
    /// gate may have let the rider through.
    PayAtGate(Option<Canceller>, Duration),
    Cancel(Canceller),
}

struct Open {
    attempts: Attempts,
    key: Key,
    phase: Phase,
    /// The caller has heard of a decline.
    is_declined: bool,
    cancelling: Cancelling,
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
    to_sign: mpsc::UnboundedSender<Unsigned>,
    /// That of the latest block which this call has verified.
    block_time: Timestamp,
    dating: Vec<usize>,
    waiting: VecDeque<usize>,
    /// How many more orders may catch up now.
    free_turns: u64,
    reading_time: Fuse<BoxFuture<'static, Timestamp>>,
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
    let belief = match goal {
        Goal::PayAtGate(..) => Belief::TwoNodes,
        _ => Belief::OneNode,
    };
    let intake = intake.with_declines(&client, SignedBy::Client, belief);
    let (to_sign, unsigned) = mpsc::unbounded_channel();
    let (failures, not_signed) = mpsc::unbounded_channel();
    let in_known_form = |(order, key): (Order, Key)| {
        let named = client.named_keys.get(order.payer(), &key);
        (named.map_or(order, |named| order.with_key(named)), key)
    };
    let open = |(order, key)| Open {
        attempts: Attempts::new(order, client.absences.get(client.spec(), &order)),
        key,
        phase: Phase::Live,
        is_declined: false,
        cancelling: Cancelling::No,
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
        () = sign_and_send(client.spec(), unsigned, intake, failures, timeout) => {}
    }
}

impl Payer {
    async fn run(mut self, mut outcomes: Outcomes, mut not_signed: mpsc::UnboundedReceiver<Tag>) {
        let spec = self.client.spec().clone();
        let epochs = || (spec.begun_epoch().number(), spec.newest_epoch().number());
        let (mut signed_for, period) = (epochs(), spec.newest_epoch().rules().block_interval());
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
                _ = ticks.tick() => if signed_for != epochs() {
                    signed_for = epochs();
                    (0..self.orders.len()).for_each(|index| self.sign_another_version(index));
                },
                Some((index, finding)) = self.examinations.next() => self.on_finding(index, finding),
                Some(all) = self.key_forms.next() => all.into_iter().for_each(|news| self.hear(news)),
                Some(report) = outcomes.next_report() => self.on_report(report),
                Some(tag) = not_signed.recv() => self.hear((tag, Update::Done(Outcome::unknown()))),
            }
            while self.free_turns > 0
                && let Some(index) = self.waiting.pop_front()
            {
                self.take(index, Step::SignMore);
            }
        }
    }

    fn on_report(&mut self, report: Report) {
        match report {
            Report::Declined(tag, code) => self.hear((tag, Update::Declined(code))),
            Report::Delivered(all, _capacity) => {
                all.into_iter().for_each(|it| self.hear((it.tag, Update::Done(it.outcome))));
            }
        }
    }

    fn hear(&mut self, (tag, mut update): News) {
        let (index, attempt) = untag(tag);
        if self.orders[index].phase == Phase::Done {
            return;
        }
        if tag & NAMES_KEY == 0 && blames_key(&update) {
            let refused = self.unsigned(index, attempt);
            let left = self.timeout.saturating_sub(self.began_at.elapsed());
            match self.key_forms.of(&self.client, refused, (tag, update.clone()), left) {
                None => return,
                Some(Form::Unnamed) => {}
                Some(Form::Named) => {
                    self.name_key(index);
                    // The refusal was of this version's form, and says nothing of the order.
                    let Update::Done(Outcome::Unknown { last_refusal, .. }) = &mut update else {
                        return;
                    };
                    *last_refusal = None;
                }
            }
        }
        match update {
            Update::Declined(code) => self.on_decline(index, code),
            Update::Done(outcome) => {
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

    fn on_decline(&mut self, index: usize, code: Code) {
        self.end_turn(index);
        let open = &mut self.orders[index];
        let Some(updates) = self.updates.as_ref().filter(|_| !open.is_reported) else { return };
        if !std::mem::replace(&mut open.is_declined, true) {
            _ = updates.send((index, Update::Declined(code)));
        }
        let awaits_grants = match self.goal {
            Goal::PayOrCancel(_) => true,
            Goal::PayAtGate(Some(_), deadline) if self.began_at.elapsed() < deadline => false,
            Goal::Pay | Goal::PayAtGate(..) | Goal::Cancel(_) => return,
        };
        match open.cancelling {
            Cancelling::No if awaits_grants && grants::may_lift(code) => {
                open.cancelling = Cancelling::Examining;
                let transfer = open.attempts.order.attempt(self.client.spec(), 0);
                let finding = grants::examine(
                    self.client.clone(),
                    (transfer, open.key.clone()),
                    code,
                    self.account_reads.clone(),
                );
                self.examinations.push(finding.map(move |finding| (index, finding)).boxed());
            }
            Cancelling::No | Cancelling::AtNextDecline => self.on_finding(index, Finding::Stands),
            Cancelling::Examining | Cancelling::Yes => {}
        }
    }

    /// A version is declined only once, so it takes another to try again.
    fn on_finding(&mut self, index: usize, finding: Finding) {
        self.orders[index].cancelling = match finding {
            Finding::Stands => Cancelling::Yes,
            Finding::TryAgain => Cancelling::AtNextDecline,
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
            _ = self.to_sign.send(self.unsigned(index, attempt));
        }
    }

    fn unsigned(&self, index: usize, attempt: u32) -> Unsigned {
        let Open { attempts, key, phase, cancelling, .. } = &self.orders[index];
        let canceller = match &self.goal {
            Goal::Cancel(canceller) => Some(canceller),
            Goal::PayOrCancel(canceller) | Goal::PayAtGate(Some(canceller), _) => {
                Some(canceller).filter(|_| *cancelling == Cancelling::Yes)
            }
            _ => None,
        };
        let transfer = attempts.order.attempt(self.client.spec(), attempt.into());
        let form = if transfer.to.terms().key.is_some() { NAMES_KEY } else { 0 };
        Unsigned {
            tag: form | (index as Tag * ORDER_ATTEMPTS + Tag::from(attempt)),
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

/// The order's index, and the attempt's number.
fn untag(tag: Tag) -> (usize, u32) {
    let tag = tag & !NAMES_KEY;
    ((tag / ORDER_ATTEMPTS) as usize, (tag % ORDER_ATTEMPTS) as u32)
}

/// If no block is proved, the attempts go one by one.
async fn block_time(client: Client) -> Timestamp {
    let block = client.latest_block(crate::limits::READ_TIMEOUT).await;
    block.map(|block| block.time).unwrap_or_default()
}
