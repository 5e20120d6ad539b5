//! When to dial a validator that should have called. Its name look-ups may be failing.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use tollway_host::Host;
use tollway_protocol::PublicKey;

use super::dials::Dials;
use crate::limits::{DIAL_BACK_AFTER, DIAL_BACK_EVERY, DIAL_BACK_FOR};

#[derive(Clone)]
pub struct Silences {
    host: Host,
    dials: Dials,
    /// When each peer was last heard from, or else first asked about.
    began: Arc<Mutex<BTreeMap<PublicKey, SystemTime>>>,
}

impl Silences {
    pub fn new(host: Host, dials: Dials) -> Self {
        Self { host, dials, began: Arc::default() }
    }

    pub fn end(&self, peer: PublicKey) {
        self.began.lock().insert(peer, self.host.clock());
    }

    pub fn length(&self, peer: PublicKey) -> Duration {
        let began = *self.began.lock().entry(peer).or_insert(self.host.clock());
        self.host.since(began)
    }

    /// Among many peers that are down, a dial may have to wait longer than [`DIAL_BACK_FOR`] for its turn.
    pub fn is_time_to_dial(&self, peer: PublicKey) -> bool {
        let Some(overdue) = self.length(peer).checked_sub(DIAL_BACK_AFTER) else { return false };
        let since_due_ms = overdue.as_millis() % DIAL_BACK_EVERY.as_millis();
        let has_had_turn =
            self.dials.since_last_dial(peer).is_some_and(|since| since.as_millis() <= since_due_ms);
        since_due_ms < DIAL_BACK_FOR.as_millis() || !has_had_turn || self.dials.is_wanted(peer)
    }

    /// A validator dials a follower only to learn whether it refuses the handshake.
    pub fn is_time_to_dial_follower(&self, peer: PublicKey) -> bool {
        self.length(peer) >= DIAL_BACK_AFTER && self.dials.is_wanted(peer)
    }
}
