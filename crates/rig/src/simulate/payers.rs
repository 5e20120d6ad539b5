//! Those who pay: riders and bulk clients through the Rust client, and, straight to single nodes, a
//! hot sender at its limit and some who try what must not work.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use rand::RngExt;
use tollway_client::{
    Answer,
    submitter::{Kind, Progress},
};
use tollway_gateway::{Caller, Gateway, Source};
use tollway_protocol::{
    AccountId, Amount, Payee, Question, SecretKey, SignedTransfer, Transfer, TransferId,
};

use super::{
    client::Client,
    machine::Machine,
    overload::Bulk,
    plan::Plan,
    request::{Request, WAIT_GRACE},
    waiting::Payment,
    world::World,
};
use crate::{
    check::{Sent, Ticket, moment},
    fares::Mischief,
};

pub const HOT_SENDER: AccountId = AccountId(1);

/// Pays the hot sender, whose reserve must not count that until it is k blocks old.
const PATRON: AccountId = AccountId(2);

const FIRST_RIDER: u32 = 3;
const FORTUNE: u64 = 1_000_000_000;

/// Those who try every kind of transfer are so many, and have so little that it often runs out.
const CARDS: u32 = 6;
const CARD_BALANCE: Amount = Amount(1000);

/// What the hot sender pays each time, and its fee limit, which is above the fee.
const HOT_AMOUNT: u64 = 8;
const HOT_FEE_LIMIT: u64 = 2;

/// Whoever asks a single node waits this many block intervals, and [`WAIT_GRACE`] more.
const WAIT_BLOCKS: u32 = 4;

/// Bulk clients have the addresses from this one up, and all others those below it.
const FIRST_BULK_ADDRESS: u64 = 64;

/// How often in a block interval a bulk client hands over transfers.
const BULK_HANDOVERS: u32 = 8;

/// The clients that last the whole run, and so remember which nodes have failed them.
pub struct Clients {
    tills: [Client; 2],
    bulk: Vec<Client>,
    mischief: Mutex<Mischief>,
}

impl Clients {
    pub fn start(world: &Arc<World>) -> Self {
        let start =
            |address, port| Client::start(world, Caller::new(Source::from_key(address), port));
        let bulk = (0..).zip(world.plan.bulk_clients());
        let accounts = [0].into_iter().chain(cards(&world.plan));
        Self {
            mischief: Mischief::new(world.plan.seed, world.spec.clone(), world.seed, accounts)
                .into(),
            tills: [0, 1].map(|address| start(address, 0)),
            bulk: bulk.map(|(port, it)| start(FIRST_BULK_ADDRESS + it.address, port)).collect(),
        }
    }
}

pub fn first_balances(plan: &Plan) -> Vec<Amount> {
    let mut balances = vec![Amount(FORTUNE); plan.accounts() as usize];
    balances[HOT_SENDER.index()] = Amount(hot_income(plan) * plan.rules.k.max(1));
    cards(plan).for_each(|card| balances[card as usize] = CARD_BALANCE);
    balances
}

fn cards(Plan { workload, .. }: &Plan) -> Range<u32> {
    workload.accounts - if workload.fares > 0 { CARDS } else { 0 }..workload.accounts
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
            self.start_soon(Self::ride);
        }
        for _ in 0..workload.stunts {
            self.start_soon(Self::stunt);
        }
        for _ in 0..workload.fares {
            self.start_soon(Self::try_any_kind);
        }
        if self.plan.has_second_signers {
            self.start_soon(Self::sign_twice);
        }
        if workload.hot_debits > 0 {
            self.start_soon(Self::press_the_limit);
            self.start_soon(Self::press_the_limit);
            self.start_soon(async |world| {
                let amount = hot_income(&world.plan);
                let top_up = world.new_transfer(PATRON, Payee::Account(HOT_SENDER), amount, 1);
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

    /// Has each bulk client offer its load, and returns when all of it has an outcome.
    pub async fn overload(self: &Arc<Self>) {
        let Some(overload) = &self.plan.overload else { return };
        let pause = self.interval() / BULK_HANDOVERS;
        let handovers =
            (overload.during.end - overload.during.start).div_duration_f64(pause) as u32;
        let is_owed = overload.is_carried(&self.plan.rules);
        let offer = async |(number, &Bulk { senders, rate, .. }): (usize, &Bulk)| {
            let start = overload.during.start + self.roll(Duration::ZERO..pause);
            let due_by = |handover| rate * handover / BULK_HANDOVERS;
            let hand_over = async |handover| {
                self.sleep_until(start + pause * handover).await;
                let from = |nth| AccountId(self.plan.accounts_before(number) + nth % senders);
                let fare =
                    |nth| self.sign(self.new_transfer(from(nth), Payee::Account(PATRON), 1, 1));
                let fares = (due_by(handover)..due_by(handover + 1)).map(fare).collect();
                let rows =
                    if is_owed[number] { self.note_pursued(fares) } else { self.note_sent(fares) };
                self.clients().bulk[number].deliver(rows).await
            };
            join_all((0..handovers).map(hand_over)).await.into_iter().flatten().collect()
        };
        let payments = join_all(overload.clients.iter().enumerate().map(offer)).await;
        self.record.lock().timings.bulk = payments;
    }

    /// Whether this node alone has a funded payment certified.
    pub async fn pay_at(self: &Arc<Self>, machine: &Machine) -> bool {
        self.call(machine, Kind::Submit, self.note_sent(vec![self.fare()])).await
    }

    async fn ride(self: Arc<Self>) {
        let payment = self.pursue(self.fare()).await;
        self.record.lock().timings.payments.push(payment);
    }

    /// Offers it to one gateway, or to several at once.
    async fn try_any_kind(self: Arc<Self>) {
        let signed = {
            let mut mischief = self.clients().mischief.lock();
            mischief.follow(&self.record.lock().history.ledger);
            mischief.transfer(self.now())
        };
        let rows = self.note_sent(vec![signed]);
        let offer = |_| self.call(self.any_machine(), Kind::Submit, rows.clone());
        let is_certified = join_all((0..self.roll(1..4)).map(offer)).await.contains(&true);
        self.count("terms_certified", (is_certified && signed.transfer.action().is_some()).into());
    }

    fn fare(&self) -> SignedTransfer {
        let (from, amount) = (self.any_rider(), self.roll(1..100));
        let to = Payee::Account(AccountId(self.roll(0..from.0) & !HOT_SENDER.0));
        self.sign(self.new_transfer(from, to, amount, self.roll(1..4)))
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
            self.sign(self.new_transfer(HOT_SENDER, to, HOT_AMOUNT, HOT_FEE_LIMIT))
        };
        self.offer_once((0..self.plan.workload.hot_debits / 2).map(debit).collect()).await;
    }

    async fn stunt(self: Arc<Self>) {
        let unsigned = self.new_transfer(self.any_rider(), Payee::Account(PATRON), 5, 1);
        match self.roll(0..10) {
            0..=3 => {
                let repeats = (0..4).filter_map(|_| self.any_ticket());
                let mut repeats: Vec<_> = repeats.collect();
                repeats.sort_by_key(|&(ticket, _)| ticket);
                repeats.dedup();
                let kind = if self.roll(0..4) == 0 { Kind::LookUp } else { Kind::Submit };
                self.call(self.any_machine(), kind, repeats).await;
            }
            4 => {
                let forgery = unsigned.sign(&self.spec, &self.seed.account_key(PATRON));
                self.offer_once(vec![forgery]).await;
                self.pursue(self.sign(unsigned)).await;
            }
            5 => {
                let rival = Transfer { amount: Amount(6), ..unsigned };
                let offer = |unsigned| self.offer_once(vec![self.sign(unsigned)]);
                futures::join!(offer(unsigned), offer(rival));
            }
            6 => {
                let expires_at = self.now().plus(self.roll(Duration::ZERO..self.interval() * 5));
                self.offer_once(vec![self.sign(Transfer { expires_at, ..unsigned })]).await;
            }
            7 => drop(self.open_and_spend(unsigned.from).await),
            _ => self.deliver_a_doubtful_one(unsigned).await,
        }
    }

    /// Gives the client a transfer whose outcome it has to find out: one that is about to expire,
    /// and perhaps also forged, unfunded, already sent, or sharing its id with another.
    async fn deliver_a_doubtful_one(self: &Arc<Self>, unsigned: Transfer) {
        let life = (self.interval() * 10).min(self.plan.rules.lifetime_max() / 2);
        let expires_at = self.now().plus(self.roll(Duration::ZERO..life));
        let unsigned = Transfer { expires_at, ..unsigned };
        let (signed, earlier) = match self.roll(0..5) {
            0 => (unsigned.sign(&self.spec, &self.seed.account_key(PATRON)), None),
            1 => (self.sign(Transfer { amount: Amount(2 * FORTUNE), ..unsigned }), None),
            2 => (self.sign(unsigned), Some(unsigned)),
            3 => (self.sign(unsigned), Some(Transfer { amount: Amount(6), ..unsigned })),
            _ => (self.sign(unsigned), None),
        };
        self.offer_once(earlier.map(|it| self.sign(it)).into_iter().collect()).await;
        self.any_light_client().deliver(self.note_sent(vec![signed])).await;
    }

    /// A client gets a copy that is about to expire. Another copy of its id may be offered after that.
    async fn sign_twice(self: Arc<Self>) {
        let lifetime = self.plan.rules.lifetime_max();
        let fare = self.new_transfer(self.any_rider(), Payee::Account(PATRON), 5, 1);
        let first = self.sign(Transfer { expires_at: self.now().plus(self.interval()), ..fare });
        let (client, rows) = (self.any_light_client(), self.note_sent(vec![first]));
        let second = async {
            self.sleep(self.roll(Duration::ZERO..lifetime * 3 / 2)).await;
            let expires_at = self.now().plus(self.roll(Duration::ZERO..lifetime / 2));
            self.offer_once(vec![self.sign(Transfer { expires_at, ..fare })]).await;
        };
        futures::join!(client.deliver(rows), second);
    }

    async fn open_and_spend(self: &Arc<Self>, sponsor: AccountId) -> Option<()> {
        let key = SecretKey::from_seed(self.rng().random());
        let fee = self.plan.rules.opening_fee.0;
        let opening = self.sign(self.new_transfer(sponsor, Payee::New(key.public()), 20, fee));
        self.pursue(opening).await.certified_at?;
        self.sleep(self.interval()).await;
        let Transfer { from, id, expires_at, .. } = opening.transfer;
        let read =
            |gateway: Gateway| async move { gateway.transfer(from, id, Some(expires_at)).await };
        let report = self.any_machine().ask(self, self.wait(), read).await?.ok()?;
        let spending = self.new_transfer(report.receipt?.opened?, Payee::Account(PATRON), 19, 1);
        let has_spent = self.pursue(spending.sign(&self.spec, &key)).await.certified_at.is_some();
        self.count("opened_account_spent", has_spent.into());
        Some(())
    }

    fn any_rider(&self) -> AccountId {
        AccountId(self.roll(FIRST_RIDER..cards(&self.plan).start))
    }

    pub fn new_transfer(
        &self,
        from: AccountId,
        to: Payee,
        amount: u64,
        fee_limit: u64,
    ) -> Transfer {
        let id = TransferId(self.rng().random());
        let expires_at = self.now().plus(self.plan.rules.lifetime_max() * 9 / 10);
        // A limit that is below the first fee is meant to be refused.
        let mut fee_limit = Amount(fee_limit);
        if fee_limit >= self.plan.rules.fees().of(&to) {
            fee_limit = fee_limit.max(self.spec.fee_limit(&to, Amount(amount)));
        }
        Transfer { from, to, amount: Amount(amount), fee_limit, id, expires_at }
    }

    pub fn sign(&self, unsigned: Transfer) -> SignedTransfer {
        unsigned.sign(&self.spec, &self.seed.account_key(unsigned.from))
    }

    /// For transfers that P6 does not cover: they are offered once, or are unfit, or exceed a share.
    fn note_sent(&self, transfers: Vec<SignedTransfer>) -> Vec<(Ticket, SignedTransfer)> {
        let sent = |signed| Sent { signed, at: self.moment(), pursued_until: None };
        self.diary(|diary| transfers.into_iter().map(|it| (diary.send(sent(it)), it)).collect())
    }

    /// For transfers that are owed a place for as long as they live.
    fn note_pursued(&self, transfers: Vec<SignedTransfer>) -> Vec<(Ticket, SignedTransfer)> {
        let (at, now) = (self.moment(), self.now());
        let sent = |signed: SignedTransfer| {
            let life = signed.transfer.expires_at.since(now);
            Sent { signed, at, pursued_until: Some(at + moment(life)) }
        };
        self.diary(|diary| transfers.into_iter().map(|it| (diary.send(sent(it)), it)).collect())
    }

    async fn offer_once(self: &Arc<Self>, transfers: Vec<SignedTransfer>) {
        self.call(self.any_machine(), Kind::Submit, self.note_sent(transfers)).await;
    }

    /// Has a light client deliver it.
    async fn pursue(self: &Arc<Self>, signed: SignedTransfer) -> Payment {
        let rows = self.note_pursued(vec![signed]);
        self.any_light_client().deliver(rows).await[0]
    }

    /// A till, or a client made for one payment. Under overload that may have a bulk client's
    /// address, and a payment may even share a hot sender's connection.
    fn any_light_client(self: &Arc<Self>) -> Client {
        let (Clients { tills, bulk, .. }, plans) = (self.clients(), self.plan.bulk_clients());
        let address = match self.roll(0..plans.len() + 2).checked_sub(2) {
            None if self.rng().random() => return tills[self.roll(0..tills.len())].clone(),
            None => self.roll(0..FIRST_BULK_ADDRESS),
            Some(number) if plans[number].senders == 1 && self.rng().random() => {
                return bulk[number].clone();
            }
            Some(number) => FIRST_BULK_ADDRESS + plans[number].address,
        };
        Client::start(self, Caller::new(Source::from_key(address), self.roll(1024..=u16::MAX)))
    }

    fn clients(&self) -> &Clients {
        self.clients.get().expect("they start with the world")
    }

    pub fn wait(&self) -> Duration {
        self.interval() * WAIT_BLOCKS + WAIT_GRACE
    }

    /// One request, with no retry. Whether it brought a certificate.
    async fn call(
        self: &Arc<Self>,
        machine: &Machine,
        kind: Kind,
        rows: Vec<(Ticket, SignedTransfer)>,
    ) -> bool {
        if rows.is_empty() {
            return false;
        }
        let caller = Caller::new(Source::from_key(self.roll(0..FIRST_BULK_ADDRESS)), 0);
        let is_certified = Arc::new(AtomicBool::new(false));
        let flag = is_certified.clone();
        let listen = move |it| {
            _ = flag.fetch_or(matches!(it, Progress::Answer(Answer::Certified { .. })), Relaxed)
        };
        let request =
            Request { caller, kind, question: Question::Absence, rows, wait: self.wait() };
        request.send(self, machine, listen).await;
        is_certified.load(Relaxed)
    }
}
