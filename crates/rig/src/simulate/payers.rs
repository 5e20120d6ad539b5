//! Clients that pay: riders, a hot sender at its limit, and some who try what must not work.

use std::{collections::BTreeSet, future::ready, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use rand::RngExt;
use tollway_node::rpc::{Caller, Gateway, Rejection, Source};
use tollway_protocol::{
    AccountId, Amount, Code, Payee, SecretKey, SignedTransfer, Transfer, TransferId,
    stream::{Event, Refusal, Row},
};

use super::{machine::Machine, plan::Plan, waiting::Payment, world::World};
use crate::check::{Heard, Moment, NodeNumber, Sent, Ticket, moment};

pub const HOT_SENDER: AccountId = AccountId(1);

/// Pays the hot sender, whose reserve must not count that until it is k blocks old.
const PATRON: AccountId = AccountId(2);

const FIRST_RIDER: u32 = 3;
const FORTUNE: u64 = 1_000_000_000;

/// What the hot sender pays each time, and its fee limit, which is above the fee.
const HOT_AMOUNT: u64 = 8;
const HOT_FEE_LIMIT: u64 = 2;

/// A client waits this many block intervals at one node, and this much more.
const WAIT_BLOCKS: u32 = 4;
const WAIT_GRACE: Duration = Duration::from_secs(1);

/// How long a payment goes without a certificate before it is offered to the next node as well.
const FAILOVER: Duration = Duration::from_millis(900);

#[derive(Clone, Copy)]
enum Call {
    Submit,
    LookUp,
}

pub fn first_balances(plan: &Plan) -> Vec<Amount> {
    let mut balances = vec![Amount(FORTUNE); plan.workload.accounts as usize];
    balances[HOT_SENDER.index()] = Amount(hot_income(plan) * plan.rules.k.max(1));
    balances
}

/// For each block.
fn hot_income(plan: &Plan) -> u64 {
    u64::from(plan.workload.hot_debits) * (HOT_AMOUNT + HOT_FEE_LIMIT) / 2
}

impl World {
    /// Starts one block interval's payments, each at some time within it.
    pub fn start_payments(self: &Arc<Self>) {
        let workload = self.plan.workload;
        for _ in 0..workload.rides {
            self.start_soon(async |world| _ = world.ride(None).await);
        }
        for _ in 0..workload.stunts {
            self.start_soon(Self::stunt);
        }
        if workload.hot_debits > 0 {
            self.start_soon(Self::press_the_limit);
            self.start_soon(Self::press_the_limit);
            self.start_soon(async |world| {
                let amount = hot_income(&world.plan);
                let top_up = world.terms(PATRON, Payee::Account(HOT_SENDER), amount, 1);
                world.offer_once(vec![world.sign(top_up)]).await;
            });
        }
    }

    pub fn start_soon<Task: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        task: impl FnOnce(Arc<Self>) -> Task + Send + 'static,
    ) {
        let world = self.clone();
        self.spawn(async move {
            world.sleep(world.roll(Duration::ZERO..world.interval())).await;
            task(world).await;
        });
    }

    /// A funded payment, tried at node after node or only at the one given. Whether it committed.
    pub async fn ride(self: &Arc<Self>, only_at: Option<&Machine>) -> bool {
        let (from, amount) = (self.any_rider(), self.roll(1..100));
        let to = Payee::Account(AccountId(self.roll(0..from.0) & !HOT_SENDER.0));
        let signed = self.sign(self.terms(from, to, amount, self.roll(1..4)));
        match only_at {
            Some(machine) => self.call(machine, Call::Submit, self.send(vec![signed])).await,
            None => self.time(signed).await,
        }
    }

    /// Pursues a funded payment, and notes how long it waited.
    async fn time(self: &Arc<Self>, signed: SignedTransfer) -> bool {
        let first = self.any_machine().number;
        let machines = self.machines.iter().cycle().skip(first);
        let liars = machines.take_while(|machine| !self.plan.is_honest(machine.peer)).count();
        let offered_at = self.moment() + moment(FAILOVER * liars as u32);
        let has_committed = self.pursue_from(first, signed).await;
        let certified_at = has_committed.then(|| self.moment());
        self.record.lock().timings.payments.push(Payment { offered_at, certified_at });
        has_committed
    }

    pub fn any_ticket(&self) -> Option<(Ticket, SignedTransfer)> {
        self.diary(|diary| {
            let reach = [10, 100, usize::MAX][self.roll(0..3)];
            let recent = diary.sent.len().saturating_sub(reach)..diary.sent.len();
            let ticket = (!recent.is_empty()).then(|| self.roll(recent))?;
            Some((ticket as Ticket, diary.sent[ticket].signed))
        })
    }

    async fn press_the_limit(self: Arc<Self>) {
        let debit = |_| {
            let to = Payee::Account(self.any_rider());
            self.sign(self.terms(HOT_SENDER, to, HOT_AMOUNT, HOT_FEE_LIMIT))
        };
        self.offer_once((0..self.plan.workload.hot_debits / 2).map(debit).collect()).await;
    }

    async fn stunt(self: Arc<Self>) {
        let terms = self.terms(self.any_rider(), Payee::Account(PATRON), 5, 1);
        match self.roll(0..8) {
            0..=3 => {
                let repeats = (0..4).filter_map(|_| self.any_ticket());
                let mut repeats: Vec<_> = repeats.collect();
                repeats.sort_by_key(|&(ticket, _)| ticket);
                repeats.dedup();
                let call = if self.roll(0..4) == 0 { Call::LookUp } else { Call::Submit };
                self.call(self.any_machine(), call, repeats).await;
            }
            4 => {
                let forgery = terms.sign(&self.network, &self.seed.account_key(PATRON));
                self.offer_once(vec![forgery]).await;
                self.pursue(self.sign(terms)).await;
            }
            5 => {
                let rival = Transfer { amount: Amount(6), ..terms };
                let offer = |terms| self.offer_once(vec![self.sign(terms)]);
                futures::join!(offer(terms), offer(rival));
            }
            6 => {
                let expires_at = self.now().plus(self.roll(Duration::ZERO..self.interval() * 5));
                self.offer_once(vec![self.sign(Transfer { expires_at, ..terms })]).await;
            }
            _ => drop(self.open_and_spend(terms.from).await),
        }
    }

    async fn open_and_spend(self: &Arc<Self>, sponsor: AccountId) -> Option<()> {
        let key = SecretKey::from_seed(self.rng().random());
        let fee = self.plan.rules.opening_fee.0;
        let opening = self.sign(self.terms(sponsor, Payee::New(key.public()), 20, fee));
        self.pursue(opening).await.then_some(())?;
        self.sleep(self.interval()).await;
        let Transfer { from, id, expires_at, .. } = opening.transfer;
        let read =
            |gateway: Gateway| async move { gateway.transfer(from, id, Some(expires_at)).await };
        let report = self.any_machine().ask(self, self.wait(), read).await?.ok()?;
        let spending = self.terms(report.receipt?.opened?, Payee::Account(PATRON), 19, 1);
        let has_spent = self.pursue(spending.sign(&self.network, &key)).await;
        self.count("opened_account_spent", has_spent.into());
        Some(())
    }

    fn any_rider(&self) -> AccountId {
        AccountId(self.roll(FIRST_RIDER..self.plan.workload.accounts))
    }

    fn terms(&self, from: AccountId, to: Payee, amount: u64, fee_limit: u64) -> Transfer {
        let id = TransferId(self.rng().random());
        let expires_at = self.now().plus(self.plan.rules.lifetime_max() * 9 / 10);
        Transfer { from, to, amount: Amount(amount), fee_limit: Amount(fee_limit), id, expires_at }
    }

    fn sign(&self, terms: Transfer) -> SignedTransfer {
        terms.sign(&self.network, &self.seed.account_key(terms.from))
    }

    fn send(&self, transfers: Vec<SignedTransfer>) -> Vec<(Ticket, SignedTransfer)> {
        let sent = |signed| Sent { signed, at: self.moment(), pursued_until: None };
        self.diary(|diary| transfers.into_iter().map(|it| (diary.send(sent(it)), it)).collect())
    }

    async fn offer_once(self: &Arc<Self>, transfers: Vec<SignedTransfer>) {
        self.call(self.any_machine(), Call::Submit, self.send(transfers)).await;
    }

    async fn pursue(self: &Arc<Self>, signed: SignedTransfer) -> bool {
        self.pursue_from(self.any_machine().number, signed).await
    }

    /// Offers it to node after node until it commits or expires.
    async fn pursue_from(self: &Arc<Self>, first: usize, signed: SignedTransfer) -> bool {
        let (at, life) = (self.moment(), signed.transfer.expires_at.since(self.now()));
        let sent = Sent { signed, at, pursued_until: Some(at + moment(life)) };
        let rows = vec![(self.diary(|diary| diary.send(sent)), signed)];
        self.pursuits.update(|pursuits| *pursuits += 1);
        let turns = 0..=life.div_duration_f64(FAILOVER) as u32;
        let attempt = async |turn: u32| {
            self.sleep(FAILOVER * turn).await;
            let machine = &self.machines[(first + turn as usize) % self.machines.len()];
            // Bytes that are already ordered are refused, and only a look-up gets their certificate.
            self.call(machine, Call::Submit, rows.clone()).await
                || self.call(machine, Call::LookUp, rows.clone()).await
        };
        let attempts: FuturesUnordered<_> = turns.map(attempt).collect();
        let has_committed = attempts.any(ready).await;
        if !has_committed {
            self.call(self.any_machine(), Call::LookUp, rows).await;
        }
        self.pursuits.update(|pursuits| *pursuits -= 1);
        has_committed
    }

    pub fn wait(&self) -> Duration {
        self.interval() * WAIT_BLOCKS + WAIT_GRACE
    }

    /// One request, with all that it is told. Whether that included a certificate.
    async fn call(
        self: &Arc<Self>,
        machine: &Machine,
        call: Call,
        rows: Vec<(Ticket, SignedTransfer)>,
    ) -> bool {
        if rows.is_empty() {
            return false;
        }
        let (node, began) = (machine.peer.0, self.moment());
        let request = Request { world: self.clone(), node, began, rows };
        let run = |gateway| request.run(gateway, call);
        machine.ask(self, self.wait() + WAIT_GRACE, run).await == Some(true)
    }
}

struct Request {
    world: Arc<World>,
    node: NodeNumber,
    began: Moment,
    rows: Vec<(Ticket, SignedTransfer)>,
}

impl Request {
    async fn run(self, gateway: Gateway, call: Call) -> bool {
        let (transfers, wait) = (self.rows.iter().map(|row| row.1).collect(), self.world.wait());
        self.hear_status(&gateway);
        let events = match call {
            Call::Submit => {
                let caller = Caller { source: Source(self.began % 64), port: 0 };
                gateway.submit(caller, transfers, wait).await
            }
            Call::LookUp => gateway.look_up(transfers, wait).await,
        };
        let mut events = match events {
            Ok(events) => events,
            Err(Rejection { code, retry_after_ms, .. }) => {
                self.refused(Refusal { row: 0, code, retry_after_ms });
                return false;
            }
        };
        let mut unjudged = matches!(call, Call::Submit).then(|| 0..self.rows.len() as Row);
        let mut is_certified = false;
        let mut pending: BTreeSet<_> = (0..self.rows.len() as Row).collect();
        while let Some(event) = events.next().await {
            if let (Event::Refused(refusals), Some(rows)) = (&event, unjudged.take()) {
                let accepted = rows.filter(|&row| refusals.iter().all(|it| it.row != row));
                self.hear(Heard::Accepted(self.pick(&accepted.collect::<Vec<_>>()).0));
                self.hear_status(&gateway);
            }
            is_certified |= matches!(event, Event::Certified { .. });
            match &event {
                Event::Refused(refusals) => {
                    pending.retain(|&row| refusals.iter().all(|it| it.row != row))
                }
                Event::Certified { rows, .. } | Event::Expired { rows, .. } => {
                    pending.retain(|row| !rows.contains(row));
                }
            }
            self.note(event);
        }
        if let Call::LookUp = call {
            self.hear(Heard::Pending(self.pick(&Vec::from_iter(pending)).0));
        }
        is_certified
    }

    fn note(&self, event: Event) {
        let network = &self.world.network;
        let heard = match event {
            Event::Refused(refusals) => {
                return refusals.into_iter().for_each(|it| self.refused(it));
            }
            Event::Certified { rows, inclusion } => {
                let (tickets, transfers) = self.pick(&rows);
                let positions = inclusion.verify(network, &transfers);
                positions.map(|at| Heard::Certified(tickets.into_iter().zip(at).collect()))
            }
            Event::Expired { rows, absence } => {
                let (tickets, transfers) = self.pick(&rows);
                let signed = absence.map_or(Ok(()), |absence| absence.verify(network, &transfers));
                signed.map(|()| Heard::Absent(tickets))
            }
        };
        self.hear(heard.unwrap_or_else(|error| Heard::Nonsense(error.to_string())));
    }

    fn refused(&self, Refusal { row, code, retry_after_ms }: Refusal) {
        let (ticket, signed) = self.rows[row as usize];
        if (signed.transfer.from, code) == (HOT_SENDER, Code::InsufficientReserve) {
            self.world.record.lock().hot_refusals.push(self.world.now());
        }
        let (is_certain, retry_after_ms) = (code.is_certain(), Some(retry_after_ms));
        self.hear(Heard::Refused { ticket, code, is_certain, retry_after_ms });
    }

    fn pick(&self, rows: &[Row]) -> (Vec<Ticket>, Vec<SignedTransfer>) {
        rows.iter().map(|&row| self.rows[row as usize]).unzip()
    }

    /// Those on either side of a submission show whether the node was too far behind to take it.
    fn hear_status(&self, gateway: &Gateway) {
        self.world.hear(self.node, self.world.moment(), (&gateway.status()).into());
    }

    fn hear(&self, heard: Heard) {
        self.world.hear(self.node, self.began, heard);
    }
}
