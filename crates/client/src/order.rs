//! Paying an order at most once. [`Order`] has the rule.

mod attempts;
mod grants;
mod key_forms;
mod payer;
mod signing;

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use quick_cache::sync::Cache;
use tollway_protocol::{
    AccountId, Certificate, ChainSpec, Code, Order, PerProcess, Position, SecretKey,
    SignedTransfer, Timestamp, TransferId, limits::ORDERS_REMEMBERED,
};

use self::payer::{Gate, Goal};
use crate::{Client, Key, Update, Updates, timing::Timing};

/// What became of an order, claiming no more than is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OrderOutcome {
    /// It is paid on these terms, by this call or by another.
    Paid(Payment),
    /// It was paid with another payee or amount, and will not be paid again.
    Conflict(Payment),
    /// It is not paid and never will be. This cancel has taken its place in the ledger.
    Cancelled(Payment),
    /// No block can hold these terms, so nothing was sent. The order may have been paid on others.
    Refused(Code),
    /// It is not paid and never will be, on any terms: f + 1 validators say so of every attempt.
    Expired {
        /// Why a node last turned an attempt away.
        last_refusal: Option<Code>,
    },
    /// It may be paid, now or later. Call again with the same order, and place no other in its stead.
    Unknown {
        /// Why a node last turned an attempt away.
        last_refusal: Option<Code>,
    },
}

impl OrderOutcome {
    /// What paid the order, on whatever terms.
    pub fn payment(&self) -> Option<&Payment> {
        match self {
            Self::Paid(payment) | Self::Conflict(payment) => Some(payment),
            _ => None,
        }
    }

    /// For an order of which `payment` is an attempt.
    pub fn of_payment(order: &Order, payment: Payment) -> Self {
        if payment.signed.transfer.is_cancel() {
            Self::Cancelled(payment)
        } else if order.is_paid_by(&payment.signed.transfer) {
            Self::Paid(payment)
        } else {
            Self::Conflict(payment)
        }
    }
}

/// The one transfer that the ledger has for an order. All of this is verified against genesis.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Payment {
    pub signed: SignedTransfer,
    pub position: Position,
    /// It may cover other transfers too.
    pub certificate: Arc<Certificate>,
}

/// Who signs an order's cancel, and pays its fee.
#[derive(Clone, Debug)]
pub enum Canceller {
    Payer,
    /// With this key. It works even if the payer cannot afford a fee. An order that is neither a payment
    /// nor a hold has no one payee, and is cancelled by its signer.
    Payee(Key),
}

impl Client {
    /// Pays the order with its signer's `key`, unless it is paid already, and returns that one payment.
    ///
    /// Any number of programs may call this for one order, at once or days apart, whatever their clocks
    /// say. None has to save anything. Concurrent calls share requests.
    pub async fn pay(&self, order: &Order, key: impl Into<Key>, timeout: Duration) -> OrderOutcome {
        self.pay_each_with(vec![(*order, key.into())], None, timeout).outcomes().await.remove(0)
    }

    /// As [`Self::pay`], for a gate: it returns within `deadline`, whatever the nodes and the signer do.
    ///
    /// It returns [`Update::Declined`] as soon as two nodes have turned the order away. With `or_cancel` it first
    /// tries for the rest of the time to make that final, and waits for no top-up that does not count yet. If only
    /// one node refuses, it returns [`OrderOutcome::Unknown`] with that refusal, unless the client lists one address
    /// and ten requests there find no other node.
    ///
    /// After a decline or [`OrderOutcome::Unknown`] the order may yet be paid. Finish it later, with [`Self::pay`]
    /// if the rider was let through and with [`Self::cancel`] if not.
    pub async fn pay_within(
        &self,
        order: &Order,
        key: impl Into<Key>,
        or_cancel: Option<Canceller>,
        deadline: Duration,
    ) -> Update<OrderOutcome> {
        let (is_cancelling, orders) = (or_cancel.is_some(), vec![(*order, key.into())]);
        // Only a certificate from another gateway shows which one was slow, so the retries outlast the call.
        let afterwards = Timing::new(self.spec().newest_epoch().rules()).hedge_delay;
        let first_refusal = Arc::new(OnceLock::new());
        let gate = Gate { or_cancel, deadline, first_refusal: first_refusal.clone() };
        let mut updates =
            self.start(orders, Goal::PayAtGate(gate), deadline.saturating_add(afterwards));
        let mut answer = None;
        let listen = async {
            while let Some(all) = updates.next().await {
                answer = answer
                    .take()
                    .into_iter()
                    .chain(all.into_iter().map(|(_, it)| it))
                    .max_by_key(certainty);
                if !is_cancelling {
                    break;
                }
            }
        };
        if tokio::time::timeout(deadline, listen).await.is_err() {
            tokio::spawn(updates.outcomes());
        }
        let last_refusal = first_refusal.get().copied();
        answer.unwrap_or(Update::Done(OrderOutcome::Unknown { last_refusal }))
    }

    /// As [`Self::pay`], for any number of orders, each with its signer's key. It signs on all cores, and
    /// reports each decline and outcome as it happens.
    ///
    /// # Panics
    /// Outside a Tokio runtime.
    pub fn pay_each(
        &self,
        orders: Vec<(Order, Arc<SecretKey>)>,
        timeout: Duration,
    ) -> Updates<OrderOutcome> {
        self.pay_each_with(with_keys(orders), None, timeout)
    }

    /// As [`Self::pay_each`], but it cancels each order that is declined, for a final no within two blocks.
    ///
    /// That takes the word of f + 1 validators, or else a proved balance that is too low. It first waits for any
    /// certified top-up, or other grant, that does not count yet. The payment may still come first.
    pub fn pay_each_or_cancel(
        &self,
        orders: Vec<(Order, Arc<SecretKey>)>,
        canceller: Canceller,
        timeout: Duration,
    ) -> Updates<OrderOutcome> {
        self.pay_each_with(with_keys(orders), Some(canceller), timeout)
    }

    /// As those two, with keys that may be [kept outside](Key::outside) the program. If a signer fails, the orders
    /// that it was asked for end as [`OrderOutcome::Unknown`], and [`Key::last_failure`] says why.
    pub fn pay_each_with(
        &self,
        orders: Vec<(Order, Key)>,
        or_cancel: Option<Canceller>,
        timeout: Duration,
    ) -> Updates<OrderOutcome> {
        self.start(orders, or_cancel.map_or(Goal::Pay, Goal::PayOrCancel), timeout)
    }

    /// Ends the order, unless it is paid or has expired already. `key` is its signer's.
    ///
    /// A payee's cancel quotes the signed payment, which a lying node can then have ordered in its place.
    pub async fn cancel(
        &self,
        order: &Order,
        key: impl Into<Key>,
        canceller: Canceller,
        timeout: Duration,
    ) -> OrderOutcome {
        let updates = self.start(vec![(*order, key.into())], Goal::Cancel(canceller), timeout);
        updates.outcomes().await.remove(0)
    }

    fn start(
        &self,
        orders: Vec<(Order, Key)>,
        goal: Goal,
        timeout: Duration,
    ) -> Updates<OrderOutcome> {
        let (sender, updates) = Updates::channel(orders.len());
        tokio::spawn(payer::run(self.clone(), orders, goal, timeout, sender));
        updates
    }
}

/// A gate's answer only ever rises.
fn certainty(update: &Update<OrderOutcome>) -> u8 {
    match update {
        Update::Done(OrderOutcome::Unknown { .. }) => 0,
        Update::Declined(_) => 1,
        Update::Done(_) => 2,
    }
}

fn with_keys(orders: Vec<(Order, Arc<SecretKey>)>) -> Vec<(Order, Key)> {
    orders.into_iter().map(|(order, secret)| (order, secret.into())).collect()
}

/// How many attempts of recent orders are proved absent. An absence is final, so a later call starts
/// after them. To forget one only costs time.
pub(crate) struct Absences(PerProcess<Cache<(AccountId, TransferId, Timestamp), u32>>);

impl Absences {
    pub fn new() -> Self {
        Self(PerProcess::new(|| Cache::new(ORDERS_REMEMBERED)))
    }

    fn get(&self, spec: &ChainSpec, order: &Order) -> u32 {
        self.0.get(&Self::key(spec, order)).unwrap_or(0)
    }

    fn note(&self, spec: &ChainSpec, order: &Order, absent: u32) {
        if absent > 0 && absent > self.get(spec, order) {
            self.0.insert(Self::key(spec, order), absent);
        }
    }

    /// An absence covers a sender, an id and an expiry, whatever the terms.
    fn key(spec: &ChainSpec, order: &Order) -> (AccountId, TransferId, Timestamp) {
        (order.payer(), order.transfer_id(), order.expires_at(spec))
    }
}
