//! The parcels that wait before another try.
//!
//! A pause grows with each setback. Left at that, the oldest transfers would try least often, lose
//! every place in a full queue to newer ones, and be the ones to expire. So those that were only
//! crowded out also stand in line, and the oldest are called whenever a block makes room.

use std::{collections::BTreeMap, ops::Range, time::Instant};

use tollway_protocol::Timestamp;

use super::parcel::ParcelKey;

#[derive(Default)]
pub(super) struct Pauses {
    /// Every parcel by the end of its pause, with its expiry.
    ends: BTreeMap<(Instant, ParcelKey), Timestamp>,
    /// Those that may go sooner by their expiry, with the span in which they may.
    line: BTreeMap<(Timestamp, ParcelKey), Range<Instant>>,
}

impl Pauses {
    /// The parcel goes at the end of `span`, or within it if it is called.
    pub fn add(&mut self, key: ParcelKey, expires_at: Timestamp, span: Range<Instant>) {
        self.ends.insert((span.end, key), expires_at);
        if !span.is_empty() {
            self.line.insert((expires_at, key), span);
        }
    }

    /// Takes those that may go, the first to expire first, but none that expires before `soonest`.
    pub fn call(&mut self, soonest: Timestamp, now: Instant) -> impl Iterator<Item = ParcelKey> {
        let in_time = (soonest, ParcelKey::default())..;
        self.line.extract_if(in_time, move |_, span| span.start <= now).map(|((_, key), span)| {
            self.ends.remove(&(span.end, key));
            key
        })
    }

    /// Takes those whose pause is over.
    pub fn over(&mut self, now: Instant) -> impl Iterator<Item = ParcelKey> {
        std::iter::from_fn(move || {
            let first = self.ends.first_entry().filter(|first| first.key().0 <= now)?;
            let ((_, key), expires_at) = first.remove_entry();
            self.line.remove(&(expires_at, key));
            Some(key)
        })
    }
}
