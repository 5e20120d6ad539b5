//! Acting on what nodes say.

use std::time::{Duration, Instant};

use tollway_protocol::{
    Code,
    stream::{Refusal, Row},
};

use super::{
    Courier, Errand,
    flight::{FlightKey, News, State},
    parcel::{Claim, Parcel, ParcelKey, Step},
    roster::Fault,
};
use crate::{Answer, Error, Outcome, limits};

impl Courier {
    pub(super) fn hear(&mut self, News { flight: key, item, at }: News) {
        let Some(flight) = self.flights.get_mut(key) else { return };
        let (node, sent_at) = (flight.node, flight.sent_at);
        let answer = match item {
            Ok(Some(answer)) => answer,
            Ok(None) => return self.land(key, None, at),
            Err(error) => return self.land(key, Some(error), at),
        };
        self.roster.hear_from(node);
        if flight.state == State::Unheard {
            flight.state = State::Accepted;
            self.frontier.heard = self.frontier.heard.max(Some(sent_at));
        }
        match answer {
            Answer::Refused(refusals) => self.hear_refusals(key, &refusals, at),
            Answer::Certified { rows, positions, certificate } => {
                // A transfer that another node took may have been ordered from that earlier copy.
                let parcel = |&row: &Row| self.parcels.get((*flight.parcels.get(row as usize)?)?);
                let has_sole_copy = rows.iter().filter_map(parcel).any(Parcel::has_one_copy);
                if flight.errand == Errand::Submit && has_sole_copy {
                    self.frontier.certified = self.frontier.certified.max(Some(sent_at));
                }
                self.roster.clear(node, sent_at);
                self.vacated += rows.len();
                for (row, position) in rows.into_iter().zip(positions) {
                    let Some(parcel) = self.unload(key, row) else { continue };
                    let certificate = certificate.clone();
                    self.conclude(parcel, Outcome::Certified { position, certificate }, at);
                }
            }
            Answer::Expired { rows, absence } => {
                let claim = absence.map(|absence| Claim::Absent { validator: absence.validator });
                for row in rows {
                    let Some(parcel) = self.unload(key, row) else { continue };
                    if self.flights[key].errand == Errand::Submit {
                        self.parcels[parcel].disown_copy();
                    }
                    self.hear_claim(key, parcel, claim, at);
                }
            }
        }
    }

    fn hear_refusals(&mut self, key: FlightKey, refusals: &[Refusal], now: Instant) {
        let flight = &self.flights[key];
        let (node, errand) = (flight.node, flight.errand);
        if refusals.len() == flight.parcels.len() {
            let Refusal { code, retry_after_ms, .. } = refusals[0];
            let is_wholesale = flight.is_fresh && refusals.len() >= limits::WHOLESALE_ROWS_MIN;
            if code == Code::NotReady {
                self.roster.strike(node, Fault::Down, flight.sent_at, now);
            } else if is_wholesale || code == Code::Overloaded {
                let hint = Duration::from_millis(retry_after_ms.into());
                self.roster.rest(node, self.timing.follow(hint).max(self.timing.interval), now);
            }
        }
        // A node that is not ready speaks for itself alone, so its hint need not hold the rest up.
        let has_others = self.roster.has_hope() && refusals.len() == flight.parcels.len();
        for &Refusal { row, code, retry_after_ms } in refusals {
            let Some(parcel_key) = self.unload(key, row) else { continue };
            let parcel = &mut self.parcels[parcel_key];
            if errand == Errand::Submit {
                parcel.note_refusal(code);
            }
            if code == Code::BadSignature {
                self.hear_claim(key, parcel_key, Some(Claim::Forged), now);
            } else if parcel.carrier == Some(key) {
                let hint = Duration::from_millis(retry_after_ms.into());
                let step = match code {
                    Code::NotReady if has_others => Step::SendNow,
                    _ => parcel.refused(errand, code, hint, &self.timing),
                };
                self.take_step(parcel_key, step, now);
            }
        }
    }

    /// A node says that a parcel can never be ordered. With no claim, its word does not count.
    fn hear_claim(
        &mut self,
        flight: FlightKey,
        key: ParcelKey,
        claim: Option<Claim>,
        now: Instant,
    ) {
        let (node, parcel) = (self.flights[flight].node, &mut self.parcels[key]);
        let is_news = claim.is_some() && !parcel.has_testimony_of(node);
        let faults = self.network.faults();
        if let Some(outcome) = claim.and_then(|claim| parcel.testify(node, claim, faults)) {
            self.conclude(key, outcome, now);
        } else if parcel.carrier == Some(flight) {
            let errand = self.flights[flight].errand;
            let step = if is_news { Step::SendNow } else { parcel.thwarted(errand, &self.timing) };
            self.take_step(key, step, now);
        }
    }

    /// The flight is over, and whatever it still carries needs another.
    fn land(&mut self, key: FlightKey, error: Option<Error>, now: Instant) {
        if let Some(Error::Refused(problem)) = &error {
            let (code, retry_after_ms) = (problem.code, problem.retry_after_ms.unwrap_or(0));
            let rows = 0..self.flights[key].parcels.len() as Row;
            let refusals: Vec<_> = rows.map(|row| Refusal { row, code, retry_after_ms }).collect();
            self.hear_refusals(key, &refusals, now);
        }
        let Some(flight) = self.flights.remove(key) else { return };
        let is_submission = flight.errand == Errand::Submit;
        let is_unanswered = flight.parcels.iter().any(Option::is_some);
        let fault = match &error {
            Some(error) if error.code() == Some(Code::Overloaded) => None,
            Some(_) => Some(Fault::Down),
            None if is_submission && is_unanswered => Some(Fault::Slow),
            None => None,
        };
        if let Some(fault) = fault {
            self.roster.strike(flight.node, fault, flight.sent_at, now);
        }
        let is_worth_hurrying = error.is_some() && self.roster.has_hope();
        for parcel_key in flight.parcels.into_iter().flatten() {
            let Some(parcel) = self.parcels.get_mut(parcel_key) else { continue };
            if is_submission && matches!(error, Some(Error::Unreachable(_))) {
                parcel.disown_copy();
            }
            if parcel.carrier == Some(key) {
                let step = if is_worth_hurrying {
                    Step::SendNow
                } else {
                    parcel.thwarted(flight.errand, &self.timing)
                };
                self.take_step(parcel_key, step, now);
            }
        }
    }

    /// Marks a row answered. Returns its parcel, unless that already has its outcome.
    fn unload(&mut self, flight: FlightKey, row: Row) -> Option<ParcelKey> {
        let key = self.flights[flight].parcels.get_mut(row as usize)?.take()?;
        self.parcels.contains_key(key).then_some(key)
    }
}
