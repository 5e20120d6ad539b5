//! Paying an order at most once. [`Order`] has the rule.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tollway_protocol::{Certificate, Code, Order, Position, SecretKey, SignedTransfer, Transfer};

use crate::{Client, Holder, Outcome};

/// What became of an order, claiming no more than is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OrderOutcome {
    /// It is paid on these terms, by this call or by another.
    Paid(Payment),
    /// It was paid with another payee or amount, and will not be paid again.
    Conflict(Payment),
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
    /// For an order of which `payment` is an attempt.
    pub fn of_payment(order: &Order, payment: Payment) -> Self {
        if order.is_paid_by(&payment.signed.transfer) {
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

impl Client {
    /// Pays the order with its payer's `key`, unless it is paid already, and returns that one payment.
    ///
    /// Any number of programs may call this for one order, at once or days apart, whatever their clocks
    /// say. None has to save anything. Concurrent calls share requests.
    pub async fn pay(&self, order: &Order, key: &SecretKey, timeout: Duration) -> OrderOutcome {
        let (began_at, mut earlier_refusal) = (Instant::now(), None);
        for attempt in order.attempts(self.spec()) {
            let left = timeout.saturating_sub(began_at.elapsed());
            let (signed, outcome) = self.attempt(attempt, key, left).await;
            let payment = match outcome {
                // Only this outcome makes it safe to sign the next attempt.
                Outcome::Expired { last_refusal } => {
                    earlier_refusal = last_refusal.or(earlier_refusal);
                    continue;
                }
                Outcome::Unknown { last_refusal, .. } => {
                    return OrderOutcome::Unknown {
                        last_refusal: last_refusal.or(earlier_refusal),
                    };
                }
                Outcome::Refused(code) => return OrderOutcome::Refused(code),
                Outcome::Certified { position, certificate } => {
                    Payment { signed, position, certificate }
                }
                Outcome::Duplicate(holder) => {
                    let Holder { signed, position, certificate } = Arc::unwrap_or_clone(holder);
                    Payment { signed, position, certificate: certificate.into() }
                }
            };
            return OrderOutcome::of_payment(order, payment);
        }
        OrderOutcome::Expired { last_refusal: earlier_refusal }
    }

    /// Delivers one attempt. If the fee limit turns out to be out of date, it signs another version, which
    /// is safe because the two share an id and an expiry.
    async fn attempt(
        &self,
        mut transfer: Transfer,
        key: &SecretKey,
        timeout: Duration,
    ) -> (SignedTransfer, Outcome) {
        let (spec, began_at) = (self.spec(), Instant::now());
        loop {
            transfer.fee_limit = spec.fee_limit(&transfer.to, transfer.amount);
            let signed = [transfer.sign(spec, key)];
            let outdated = async {
                while spec.fee_limit(&transfer.to, transfer.amount) == transfer.fee_limit {
                    tokio::time::sleep(spec.newest_epoch().rules().block_interval()).await;
                }
            };
            let left = timeout.saturating_sub(began_at.elapsed());
            tokio::select! {
                mut outcomes = self.deliver(&signed, left) => return (signed[0], outcomes.remove(0)),
                () = outdated => {}
            }
        }
    }
}
