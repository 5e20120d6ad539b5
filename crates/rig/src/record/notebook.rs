//! A diary that many tasks write in, with its clock.

use std::time::Instant;

use parking_lot::Mutex;
use rand::{Rng, RngExt};
use tollway_client::Error;
use tollway_protocol::{Height, SignedTransfer};

use crate::check::{Diary, Exchange, Heard, Moment, NodeNumber, Sent, Ticket, moment};

pub struct Notebook {
    started: Instant,
    diary: Mutex<Diary>,
    highest_certified: Mutex<Height>,
}

impl Notebook {
    pub(super) fn new() -> Self {
        Self {
            started: Instant::now(),
            diary: Mutex::default(),
            highest_certified: Mutex::default(),
        }
    }

    pub fn now(&self) -> Moment {
        self.moment_of(Instant::now())
    }

    pub(super) fn moment_of(&self, instant: Instant) -> Moment {
        moment(instant - self.started)
    }

    pub(super) fn send(&self, sent: Sent) -> Ticket {
        self.diary.lock().send(sent)
    }

    /// Notes what a node has just said, in answer to a request that left no earlier than `began`.
    pub fn hear(&self, node: NodeNumber, began: Moment, heard: Heard) {
        self.note(Exchange { node: Some(node), began, ended: self.now(), heard });
    }

    /// Call it once the node's process is gone, and before the next one starts.
    pub fn note_killed(&self, node: NodeNumber) {
        self.hear(node, self.now(), Heard::Killed);
    }

    /// Notes a refused read or a false answer. Silence says nothing.
    pub(super) fn hear_error(&self, node: NodeNumber, began: Moment, error: &Error) {
        if let Some(code) = error.code() {
            self.hear(node, began, Heard::Declined(code));
        } else if error.is_lie() || matches!(error, Error::Status(_)) {
            self.hear(node, began, Heard::Nonsense(error.to_string()));
        }
    }

    pub(super) fn note(&self, exchange: Exchange) {
        if let Heard::Certified(certified) = &exchange.heard {
            let mut highest = self.highest_certified.lock();
            *highest = certified.iter().map(|(_, at)| at.height).fold(*highest, Height::max);
        }
        self.diary.lock().exchanges.push(exchange);
    }

    pub(super) fn highest_certified(&self) -> Height {
        *self.highest_certified.lock()
    }

    /// Some transfer sent earlier, of any age but more often a recent one.
    pub(super) fn recall(&self, rng: &mut impl Rng) -> Option<(Ticket, SignedTransfer)> {
        let diary = self.diary.lock();
        let age = diary.sent.len() as f64 * rng.random::<f64>().powi(3);
        let ticket = diary.sent.len().checked_sub(age as usize + 1)?;
        Some((ticket as Ticket, diary.sent[ticket].signed))
    }

    pub(super) fn close(&self, healed_at: Moment) -> Diary {
        Diary { healed_at: Some(healed_at), ..std::mem::take(&mut self.diary.lock()) }
    }
}
