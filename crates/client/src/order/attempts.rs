//! Which attempts of one order may be signed, and what their outcomes add up to. It does no I/O.

use std::{ops::Range, sync::Arc};

use tollway_protocol::{ChainSpec, Code, Order, Timestamp, limits::ORDER_ATTEMPTS};

use super::{OrderOutcome, Payment};
use crate::{Holder, Outcome};

/// Attempts are numbered from 0.
pub struct Attempts {
    pub order: Order,
    /// A bit for each that is proved absent.
    absent: u32,
    /// Those that were signed last.
    round: Range<u32>,
    /// How many signed versions of those have no outcome yet.
    under_way: usize,
    last_refusal: Option<Code>,
}

pub enum Step {
    Wait,
    /// Every attempt so far is absent.
    SignMore,
    Done(OrderOutcome),
}

impl Attempts {
    /// The first `absent` attempts must have been proved so.
    pub fn new(order: Order, absent: u32) -> Self {
        let round = absent..absent;
        Self { order, absent: (1 << absent) - 1, round, under_way: 0, last_refusal: None }
    }

    /// How many are proved absent, from the first on.
    pub fn absent(&self) -> u32 {
        self.absent.trailing_ones()
    }

    /// How many of the others have expired by `time`.
    pub fn expired_by(&self, spec: &ChainSpec, time: Timestamp) -> u32 {
        let others = self.absent().into()..ORDER_ATTEMPTS;
        others.take_while(|&index| self.order.attempt(spec, index).expires_at < time).count() as u32
    }

    /// Begins a round, with all that a committed block of `block_time` rules out, or else the next alone.
    pub fn advance(&mut self, spec: &ChainSpec, block_time: Timestamp) {
        assert_eq!(self.absent(), self.round.end, "an earlier attempt may be paid");
        let count = self.expired_by(spec, block_time).max(1);
        (self.round, self.under_way) = (self.absent()..self.absent() + count, 0);
    }

    /// The round's open attempts, of which the caller must now deliver one version each.
    pub fn sign(&mut self) -> Vec<u32> {
        let open = Vec::from_iter(self.round.clone().filter(|it| self.absent >> it & 1 == 0));
        self.under_way += open.len();
        open
    }

    pub fn hear(&mut self, attempt: u32, outcome: Outcome) -> Step {
        // A version with another fee limit can outlast its round.
        if !self.round.contains(&attempt) || self.absent() == self.round.end {
            return Step::Wait;
        }
        self.under_way -= 1;
        let payment = match outcome {
            Outcome::Certified { position, certificate } => {
                let signed = *certificate.transfer_at(position).expect("it is verified");
                Payment { signed, position, certificate }
            }
            Outcome::Duplicate(holder) => {
                let Holder { signed, position, certificate } = Arc::unwrap_or_clone(holder);
                Payment { signed, position, certificate: certificate.into() }
            }
            Outcome::Refused(code) => return Step::Done(OrderOutcome::Refused(code)),
            Outcome::Expired { last_refusal } => {
                self.absent |= 1 << attempt;
                self.last_refusal = last_refusal.or(self.last_refusal);
                return self.step();
            }
            Outcome::Unknown { last_refusal, .. } => {
                self.last_refusal = last_refusal.or(self.last_refusal);
                return self.step();
            }
        };
        Step::Done(OrderOutcome::of_payment(&self.order, payment))
    }

    pub fn step(&self) -> Step {
        if u64::from(self.absent()) == ORDER_ATTEMPTS {
            Step::Done(OrderOutcome::Expired { last_refusal: self.last_refusal })
        } else if self.absent() == self.round.end {
            Step::SignMore
        } else if self.under_way == 0 {
            Step::Done(self.unknown())
        } else {
            Step::Wait
        }
    }

    pub fn unknown(&self) -> OrderOutcome {
        OrderOutcome::Unknown { last_refusal: self.last_refusal }
    }
}
