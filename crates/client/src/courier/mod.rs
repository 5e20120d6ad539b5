//! The courier: one task that sees many transfers to their outcomes.
//!
//! A transfer in its care is a *parcel*, and a request is a *flight*. Only flights have tasks, and
//! one tick stands in for every timer, so a transfer costs a slot in a map and little else.
//!
//! A parcel is always in exactly one place: ready to leave, waiting out a pause, or with the flight
//! that is its carrier. `dispatch` puts parcels on flights, `hearing` acts on the nodes' answers,
//! and `rounds` acts on their silence.

mod dispatch;
mod flight;
mod hearing;
mod parcel;
mod pauses;
mod roster;
mod rounds;
mod timing;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use slotmap::{DenseSlotMap, SlotMap};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::{MissedTickBehavior, sleep_until},
};
use tollway_protocol::{ChainSpec, SignedTransfer};

pub(crate) use self::timing::Timing;
use self::{
    flight::{Flight, FlightKey, Frontier, News},
    parcel::{Parcel, ParcelKey, Step},
    pauses::Pauses,
    roster::{NodeNumber, Roster},
};
use crate::{Client, Delivered, Node, Outcome, Policy, Tag, limits, pipeline::Report};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Errand {
    Submit,
    LookUp,
}

/// Whoever is waiting for some parcels' outcomes.
pub(crate) struct Customer {
    pub errand: Errand,
    pub reports: mpsc::UnboundedSender<Report>,
}

pub(crate) struct Order {
    pub customer: Arc<Customer>,
    pub transfers: Vec<(Tag, SignedTransfer)>,
    pub deadline: Instant,
    pub avoided: Option<NodeNumber>,
}

enum Command {
    Order(Order, OwnedSemaphorePermit),
    Abandon,
}

/// The courier stops once every handle is dropped and every parcel has its outcome.
#[derive(Clone)]
pub(crate) struct Handle {
    commands: mpsc::Sender<Command>,
    room: Arc<Semaphore>,
}

impl Handle {
    pub fn start(client: &Client, policy: Policy) -> Self {
        let (commands, inbox) = mpsc::channel(limits::ORDERS_QUEUED_MAX);
        let (news, answers) = mpsc::channel(limits::NEWS_QUEUED_MAX);
        let courier = Courier {
            network: client.network().clone(),
            nodes: client.nodes().to_vec(),
            timing: Timing::new(client.network().rules()),
            roster: Roster::new(client.nodes().len()),
            frontier: Frontier::default(),
            parcels: SlotMap::default(),
            flights: DenseSlotMap::default(),
            fresh: Vec::new(),
            again: Vec::new(),
            pauses: Pauses::default(),
            vacated: 0,
            retries_per_tick: policy
                .retries_per_second
                .div_ceil(1000 / limits::TICK.as_millis() as usize),
            concluded: Vec::new(),
            room: None,
            news,
        };
        tokio::spawn(courier.run(inbox, answers, policy.linger));
        let capacity = policy.capacity.clamp(limits::FLIGHT_ROWS_MAX, u32::MAX as usize);
        Self { commands, room: Arc::new(Semaphore::new(capacity)) }
    }

    pub async fn order(&self, order: Order) {
        if let Ok(room) = self.room.clone().acquire_many_owned(order.transfers.len() as u32).await {
            _ = self.commands.send(Command::Order(order, room)).await;
        }
    }

    pub async fn abandon(&self) {
        _ = self.commands.send(Command::Abandon).await;
    }
}

struct Courier {
    network: Arc<ChainSpec>,
    nodes: Vec<Node>,
    timing: Timing,
    roster: Roster,
    frontier: Frontier,
    parcels: SlotMap<ParcelKey, Parcel>,
    flights: DenseSlotMap<FlightKey, Flight>,
    /// Ready for their first flight.
    fresh: Vec<ParcelKey>,
    /// Ready for another. They travel apart from the fresh, so that they never hold those up.
    again: Vec<ParcelKey>,
    pauses: Pauses,
    /// The places in the nodes' queues that certificates have shown free since the last rounds.
    vacated: usize,
    retries_per_tick: usize,
    /// Outcomes not yet reported, in runs for one customer.
    concluded: Vec<(Arc<Customer>, Vec<Delivered>)>,
    /// The parcels' share of the capacity.
    room: Option<OwnedSemaphorePermit>,
    news: mpsc::Sender<News>,
}

impl Courier {
    async fn run(
        mut self,
        mut inbox: mpsc::Receiver<Command>,
        mut answers: mpsc::Receiver<News>,
        linger: Duration,
    ) {
        let mut ticks = tokio::time::interval(limits::TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut commands, mut news) = (Vec::new(), Vec::new());
        let (mut is_open, mut departure) = (true, Instant::now());
        while is_open || !self.parcels.is_empty() {
            let is_busy = !self.parcels.is_empty() || !self.flights.is_empty();
            tokio::select! {
                count = inbox.recv_many(&mut commands, limits::ORDERS_QUEUED_MAX), if is_open => {
                    is_open = count > 0;
                    commands.drain(..).for_each(|command| self.obey(command));
                }
                _ = answers.recv_many(&mut news, limits::NEWS_QUEUED_MAX) => {
                    news.drain(..).for_each(|news| self.hear(news));
                }
                _ = ticks.tick(), if is_busy => self.make_rounds(Instant::now()),
                () = sleep_until(departure.into()), if !self.fresh.is_empty() => {}
            }
            let now = Instant::now();
            let is_full = self.fresh.len() >= limits::FLIGHT_ROWS_MAX;
            if is_full || (!self.fresh.is_empty() && now >= departure) {
                self.dispatch_fresh(now);
                departure = now + linger;
            }
            self.report();
        }
        self.flights.values().for_each(|flight| flight.task.abort());
    }

    fn obey(&mut self, command: Command) {
        let now = Instant::now();
        let Command::Order(Order { customer, transfers, deadline, avoided }, room) = command else {
            return self.abandon(now);
        };
        match &mut self.room {
            Some(held) => held.merge(room),
            None => self.room = Some(room),
        }
        for (tag, signed) in transfers {
            let key =
                self.parcels.insert(Parcel::new(tag, signed, customer.clone(), deadline, avoided));
            match signed.transfer.worst_case_debit(self.network.rules()) {
                Ok(_) => self.fresh.push(key),
                Err(code) => self.conclude(key, Outcome::Refused(code), now),
            }
        }
    }

    /// Brings every deadline forward to now. The next rounds deal with the parcels on flights.
    fn abandon(&mut self, now: Instant) {
        self.flights.values_mut().for_each(|flight| flight.deadline = Some(now));
        self.parcels.values_mut().for_each(|parcel| parcel.deadline = now);
        let grounded = self.parcels.iter().filter(|(_, parcel)| parcel.carrier.is_none());
        let keys: Vec<_> = grounded.map(|(key, _)| key).collect();
        self.pauses = Pauses::default();
        keys.into_iter().for_each(|key| self.give_up(key, now));
    }

    /// Takes a parcel from its carrier, if it has one.
    fn take_step(&mut self, key: ParcelKey, step: Step, now: Instant) {
        let Some(parcel) = self.parcels.get_mut(key) else { return };
        parcel.carrier = None;
        match step {
            Step::SendNow => self.again.push(key),
            Step::SendAfter { least, most } => {
                let span = now + least..parcel.deadline.min(now + most);
                self.pauses.add(key, parcel.signed.transfer.expires_at, span);
            }
        }
    }

    fn give_up(&mut self, key: ParcelKey, now: Instant) {
        if let Some(parcel) = self.parcels.get(key) {
            self.conclude(key, parcel.unknown(), now);
        }
    }

    fn conclude(&mut self, key: ParcelKey, outcome: Outcome, at: Instant) {
        let Some(Parcel { tag, signed, customer, .. }) = self.parcels.remove(key) else { return };
        let delivered = Delivered { tag, transfer: signed.transfer, outcome, at };
        match self.concluded.last_mut() {
            Some((last, run)) if Arc::ptr_eq(last, &customer) => run.push(delivered),
            _ => self.concluded.push((customer, vec![delivered])),
        }
    }

    fn report(&mut self) {
        for (customer, delivered) in self.concluded.drain(..) {
            let room = self.room.as_mut().and_then(|room| room.split(delivered.len()));
            _ = customer.reports.send(Report { delivered, _room: room });
        }
    }
}
