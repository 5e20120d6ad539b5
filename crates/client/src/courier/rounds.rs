//! Acting on the passing of time: deadlines, silent nodes, and pauses that are over.

use std::time::{Instant, SystemTime};

use super::{
    Courier,
    flight::{FlightKey, State},
    parcel::{ParcelKey, Step},
};
use crate::limits;

impl Courier {
    pub(super) fn make_rounds(&mut self, now: Instant) {
        let keys: Vec<_> = self.flights.keys().collect();
        keys.into_iter().for_each(|key| self.inspect(key, now));
        self.end_pauses(now);
        // Sending these only once a tick gathers the leftovers of many flights into few.
        self.dispatch_again(now);
    }

    /// For each place that was just vacated, one of the oldest tries before its time.
    fn end_pauses(&mut self, now: Instant) {
        let calls = std::mem::take(&mut self.vacated).min(self.retries_per_tick);
        let soonest = SystemTime::now() + self.timing.interval * limits::CALL_LIFE_MIN_INTERVALS;
        let before = self.again.len();
        self.again.extend(self.pauses.call(soonest.into(), now).take(calls));
        let called = self.again.len() - before;
        self.again.extend(self.pauses.over(now).take(self.retries_per_tick - called));
    }

    fn inspect(&mut self, key: FlightKey, now: Instant) {
        let flight = &mut self.flights[key];
        let is_waiting = |parcel: &ParcelKey| self.parcels.contains_key(*parcel);
        if !flight.parcels.iter().flatten().any(is_waiting) {
            // An honest node is about to end its answer, and cutting it short would cost a reset.
            if now - flight.sent_at >= self.timing.patience {
                flight.task.abort();
                self.flights.remove(key);
            }
            return;
        }
        // Giving up on a retry before its answer would turn a known refusal into a doubt.
        let is_answer_near = !flight.is_fresh
            && flight.state == State::Unheard
            && now - flight.sent_at < self.timing.patience;
        if !is_answer_near && flight.deadline.is_some_and(|deadline| deadline <= now) {
            let carried = self.carried_by(key);
            let deadlines = carried.iter().map(|&parcel| self.parcels[parcel].deadline);
            self.flights[key].deadline = deadlines.filter(|&deadline| deadline > now).min();
            for parcel in carried {
                if self.parcels[parcel].deadline <= now {
                    self.give_up(parcel, now);
                }
            }
        } else if let Some(fault) = self.frontier.judge(flight, &self.timing, now) {
            flight.state = State::Relieved;
            self.roster.strike(flight.node, fault, flight.sent_at, now);
            for parcel in self.carried_by(key) {
                self.take_step(parcel, Step::SendNow, now);
            }
        }
    }

    fn carried_by(&self, flight: FlightKey) -> Vec<ParcelKey> {
        let is_carried = |&key: &ParcelKey| {
            self.parcels.get(key).is_some_and(|parcel| parcel.carrier == Some(flight))
        };
        self.flights[flight].parcels.iter().flatten().copied().filter(is_carried).collect()
    }
}
