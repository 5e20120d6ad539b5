//! Putting parcels on flights.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant, SystemTime},
};

use super::{
    Courier, Errand,
    flight::{self, Flight, State},
    parcel::{Parcel, ParcelKey},
    roster::NodeNumber,
};
use crate::limits;

impl Courier {
    pub(super) fn dispatch_fresh(&mut self, now: Instant) {
        let mut keys = std::mem::take(&mut self.fresh);
        if let Some(node) = self.roster.trial(keys.len(), now) {
            let staked = keys.split_off(keys.len() - 1);
            self.dispatch(&staked, &[node], now);
        }
        self.spread(&keys, now);
    }

    pub(super) fn dispatch_again(&mut self, now: Instant) {
        let keys = std::mem::take(&mut self.again);
        self.spread(&keys, now);
    }

    /// Each request goes to the next node whole, since a node checks signatures in bulk.
    fn spread(&mut self, keys: &[ParcelKey], now: Instant) {
        for keys in keys.chunks(limits::FLIGHT_ROWS_MAX) {
            let line = self.roster.line_up(now);
            self.dispatch(keys, &line, now);
        }
    }

    fn dispatch(&mut self, keys: &[ParcelKey], line: &[NodeNumber], now: Instant) {
        let clock = SystemTime::now().into();
        let mut loads = BTreeMap::<_, Vec<_>>::new();
        for &key in keys {
            let Some(parcel) = self.parcels.get_mut(key) else { continue };
            if now >= parcel.deadline || parcel.customer.reports.is_closed() {
                self.give_up(key, now);
                continue;
            }
            loads.entry((destination(parcel, line), parcel.errand(clock))).or_default().push(key);
        }
        for ((node, errand), keys) in loads {
            self.launch(node, errand, keys, now);
        }
    }

    fn launch(&mut self, node: NodeNumber, errand: Errand, keys: Vec<ParcelKey>, now: Instant) {
        let wait: Duration = match errand {
            Errand::Submit => limits::FLIGHT_WAIT,
            Errand::LookUp => self.timing.patience,
        };
        self.flights.insert_with_key(|flight| {
            let is_fresh = keys.iter().all(|&key| self.parcels[key].last_node.is_none());
            let deadline = keys.iter().map(|&key| self.parcels[key].deadline).min();
            let board = |&key| {
                let parcel: &mut Parcel = &mut self.parcels[key];
                parcel.board(flight, node, errand);
                parcel.signed
            };
            let transfers = keys.iter().map(board).collect();
            let (to, news) = (self.nodes[node].clone(), self.news.clone());
            let task = tokio::spawn(flight::fly(flight, to, errand, transfers, wait, news));
            Flight {
                node,
                errand,
                parcels: keys.into_iter().map(Some).collect(),
                is_fresh,
                sent_at: now,
                deadline,
                state: State::Unheard,
                task: task.abort_handle(),
            }
        });
    }
}

/// The first node in line that may have something new to say.
fn destination(parcel: &Parcel, line: &[NodeNumber]) -> NodeNumber {
    let unheard = || line.iter().copied().filter(|&node| !parcel.has_testimony_of(node));
    let another = || unheard().find(|&node| Some(node) != parcel.last_node.or(parcel.avoided));
    parcel.referrer().or_else(another).or_else(|| unheard().next()).unwrap_or(line[0])
}
