//! When to dial a validator that should have called. Its name look-ups may be failing.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, SystemTime},
};

use parking_lot::Mutex;
use tollway_host::Host;
use tollway_protocol::PublicKey;

use crate::limits::{DIAL_BACK_AFTER, DIAL_BACK_EVERY, DIAL_BACK_FOR};

#[derive(Clone)]
pub struct Silences {
    host: Host,
    /// When each peer was last heard from, or else first asked about.
    began: Arc<Mutex<BTreeMap<PublicKey, SystemTime>>>,
}

impl Silences {
    pub fn new(host: Host) -> Self {
        Self { host, began: Arc::default() }
    }

    pub fn end(&self, peer: PublicKey) {
        self.began.lock().insert(peer, self.host.clock());
    }

    pub fn length(&self, peer: PublicKey) -> Duration {
        let began = *self.began.lock().entry(peer).or_insert(self.host.clock());
        self.host.since(began)
    }

    pub fn is_time_to_dial(&self, peer: PublicKey) -> bool {
        let overdue = self.length(peer).checked_sub(DIAL_BACK_AFTER);
        overdue.is_some_and(|overdue| {
            overdue.as_millis() % DIAL_BACK_EVERY.as_millis() < DIAL_BACK_FOR.as_millis()
        })
    }
}
