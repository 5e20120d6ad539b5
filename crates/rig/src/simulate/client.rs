//! The Rust client's retry machine, driven by simulated time in place of HTTP.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use commonware_macros::select;
use foldhash::HashMap;
use futures::{
    FutureExt, StreamExt,
    channel::{mpsc, oneshot},
    future::{AbortHandle, Abortable},
};
use rand::RngExt;
use tollway_client::{
    Outcome, Policy,
    submitter::{self, Action, Kind, Now, Order, Progress, RequestId, Submitter},
};
use tollway_gateway::Caller;
use tollway_protocol::{Code, Question, SignedTransfer};

use super::{request::Request, waiting::Payment, world::World};
use crate::check::{Exchange, Heard, Moment, Ticket, moment};

/// How long after a transfer expires its client goes on asking what became of it.
const OUTCOME_WAIT: Duration = Duration::from_secs(10);

/// It runs until every clone is dropped and every transfer has an outcome.
#[derive(Clone)]
pub struct Client(mpsc::UnboundedSender<Vec<Waiter>>);

struct Waiter {
    ticket: Ticket,
    signed: SignedTransfer,
    payment: oneshot::Sender<Payment>,
}

impl submitter::Ticket for Waiter {}

struct Driver {
    world: Arc<World>,
    caller: Caller,
    submitter: Submitter<Waiter>,
    /// The machine that each node's address leads to. Of twins, a client knows one.
    machines: Vec<usize>,
    /// Each transfer's ticket, and when it was handed over.
    offers: HashMap<SignedTransfer, (Ticket, Moment)>,
    requests: BTreeMap<RequestId, AbortHandle>,
    responses: mpsc::UnboundedSender<(RequestId, Progress)>,
}

impl Client {
    pub fn start(world: &Arc<World>, caller: Caller) -> Self {
        let mut machines = BTreeMap::new();
        for machine in &world.machines {
            let known = machines.entry(machine.peer).or_insert(machine.number);
            *known = [*known, machine.number][world.roll(0..2)];
        }
        let seed = world.rng().random();
        let ((orders, inbox), (responses, answers)) = (mpsc::unbounded(), mpsc::unbounded());
        let driver = Driver {
            submitter: Submitter::new(world.spec.clone(), machines.len(), &Policy::default(), seed),
            machines: machines.into_values().collect(),
            world: world.clone(),
            caller,
            offers: HashMap::default(),
            requests: BTreeMap::new(),
            responses,
        };
        world.spawn(driver.run(inbox, answers));
        Self(orders)
    }

    /// Hands over transfers that expire together, and returns when each has an outcome.
    pub async fn deliver(&self, rows: Vec<(Ticket, SignedTransfer)>) -> Vec<Payment> {
        let wait_for = |(ticket, signed)| {
            let (payment, outcome) = oneshot::channel();
            (Waiter { ticket, signed, payment }, outcome)
        };
        let (waiters, outcomes): (Vec<_>, Vec<_>) = rows.into_iter().map(wait_for).unzip();
        self.0.unbounded_send(waiters).expect("the driver outlives its handles");
        let mut payments = Vec::new();
        for outcome in outcomes {
            payments.push(outcome.await.expect("every transfer gets an outcome"));
        }
        payments
    }
}

impl Driver {
    async fn run(
        mut self,
        mut inbox: mpsc::UnboundedReceiver<Vec<Waiter>>,
        mut answers: mpsc::UnboundedReceiver<(RequestId, Progress)>,
    ) {
        let (world, mut is_open) = (self.world.clone(), true);
        while is_open || !self.submitter.is_idle() {
            let wake_at = self.submitter.wake_at();
            select! {
                order = or_never(is_open.then(|| inbox.next())) => match order {
                    Some(order) => self.submit(order),
                    None => is_open = false,
                },
                (id, progress) = answers.select_next_some() => {
                    if let Progress::End(_) = progress {
                        self.requests.remove(&id);
                    }
                    self.submitter.on_progress(self.now(), id, progress);
                },
                _ = or_never(wake_at.map(|at| world.sleep_until(at))) => {},
            }
            self.submitter.poll(self.now());
            Vec::from_iter(self.submitter.actions()).into_iter().for_each(|it| self.act(it));
        }
        self.requests.values().for_each(AbortHandle::abort);
    }

    fn now(&self) -> Now {
        Now { elapsed: self.world.elapsed(), clock: self.world.now() }
    }

    fn question(&self) -> Question {
        if self.world.plan.has_second_signers { Question::Vacancy } else { Question::Absence }
    }

    fn submit(&mut self, waiters: Vec<Waiter>) {
        let Now { elapsed, clock } = self.now();
        for &Waiter { ticket, signed, .. } in &waiters {
            self.offers.insert(signed, (ticket, self.world.moment()));
        }
        self.world.undecided.update(|undecided| *undecided += waiters.len());
        let life = waiters.iter().map(|it| it.signed.transfer.expires_at.since(clock)).max();
        let question = self.question();
        let vacancy_wait = match question {
            Question::Absence => Duration::ZERO,
            Question::Vacancy => self.world.plan.rules.lifetime_max(),
        };
        let deadline = elapsed + life.unwrap_or_default() + vacancy_wait + OUTCOME_WAIT;
        let transfers = waiters.into_iter().map(|waiter| (waiter.signed, waiter));
        let order = Order { kind: Kind::Submit, question, deadline, avoided: None };
        self.submitter.submit(order, transfers.map(|(signed, waiter)| (waiter, signed)));
    }

    fn act(&mut self, action: Action<Waiter>) {
        match action {
            Action::Send { id, node, kind, question, transfers, wait, .. } => {
                let machine = self.machines[node];
                let rows = transfers.into_iter().map(|it| (self.offers[&it].0, it)).collect();
                self.send(id, machine, Request { caller: self.caller, kind, question, rows, wait });
            }
            Action::Cancel(id) => self.requests.remove(&id).iter().for_each(AbortHandle::abort),
            Action::Done { ticket: Waiter { ticket, signed, payment }, outcome, .. } => {
                let certified_at = outcome.position().map(|_| self.world.moment());
                _ = payment.send(Payment { offered_at: self.offers[&signed].1, certified_at });
                self.note(ticket, signed, outcome);
                self.world.undecided.update(|undecided| *undecided -= 1);
            }
        }
    }

    fn send(&mut self, id: RequestId, machine: usize, request: Request) {
        let (world, responses) = (self.world.clone(), self.responses.clone());
        let (handle, registration) = AbortHandle::new_pair();
        self.requests.insert(id, handle);
        let exchange = async move {
            let answers = responses.clone();
            let listen = move |progress| _ = answers.unbounded_send((id, progress));
            let end = request.send(&world, &world.machines[machine], listen).await;
            _ = responses.unbounded_send((id, Progress::End(end)));
        };
        self.world.spawn(Abortable::new(exchange, registration).map(drop));
    }

    /// Only the accounts of genesis have keys from the seed, and only their signatures are forged.
    fn is_forged(&self, signed: SignedTransfer) -> bool {
        let (World { plan, spec, seed, .. }, from) = (&*self.world, signed.transfer.from);
        from.0 < plan.accounts() && !signed.is_signed_by(spec, &seed.account_key(from).public())
    }

    /// What the client concluded must be true, whichever nodes lie.
    fn note(&self, ticket: Ticket, signed: SignedTransfer, outcome: Outcome) {
        let (world, now) = (&self.world, self.world.moment());
        let (event, heard) = match outcome {
            Outcome::Certified { position, .. } => {
                ("client_got_certificate", Heard::Certified(vec![(ticket, position)]))
            }
            Outcome::Refused(code) => {
                let heard = Heard::Refused { ticket, code, is_certain: true, retry_after_ms: None };
                ("client_got_refusal", heard)
            }
            Outcome::Duplicate(_) => ("client_got_refusal", Heard::duplicate(ticket)),
            Outcome::Expired { .. } => {
                ("client_got_expiry", Heard::unordered(self.question(), vec![ticket]))
            }
            // That is all that a client can learn of a forgery.
            Outcome::Unknown { last_refusal: Some(code @ Code::BadSignature), .. }
                if self.is_forged(signed) =>
            {
                let heard = Heard::Refused { ticket, code, is_certain: true, retry_after_ms: None };
                ("client_got_refusal", heard)
            }
            Outcome::Unknown { .. } => {
                world.count("client_gave_up", 1);
                let expired_at = now.saturating_sub(moment(OUTCOME_WAIT));
                return world.record.lock().given_up.push((ticket, expired_at));
            }
        };
        world.count(event, 1);
        let exchange = Exchange { node: None, began: now, ended: now, heard };
        world.diary(|diary| diary.exchanges.push(exchange));
    }
}

async fn or_never<T>(work: Option<impl Future<Output = T>>) -> T {
    match work {
        Some(work) => work.await,
        None => std::future::pending().await,
    }
}
