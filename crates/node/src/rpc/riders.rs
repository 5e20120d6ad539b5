//! Riders' transfers on their way through this gateway, by who brought them.
//!
//! Each rider sends too little to be given a share, so a caller's riders get one together. Without
//! that a full queue is a lottery, which a back end with a million fares to settle wins over a till.

use foldhash::HashMap;

use super::{Caller, Source};
use crate::limits::SWAMPED_SOURCE_DIVISOR;

#[derive(Default)]
pub struct Riders(HashMap<Source, Neighbours>);

/// The callers at one source.
#[derive(Default)]
struct Neighbours {
    transfers: u64,
    by_port: HashMap<u16, u64>,
}

impl Riders {
    /// How many more places a full queue of `capacity` owes the caller. Sources get equal parts of
    /// one half of it, and the callers at a source equal parts of that.
    pub fn places_owed(&self, caller: Caller, capacity: u64) -> u64 {
        let (half, sources) = (capacity / 2, self.0.len() as u64);
        let Some(neighbours) = self.0.get(&caller.source) else {
            return half.div_ceil(sources + 1);
        };
        let part = half.div_ceil(sources);
        let own = neighbours.by_port.get(&caller.port).copied();
        let callers = neighbours.by_port.len() as u64 + u64::from(own.is_none());
        // Connections cost nothing, so a source that holds too much gets less for each new one.
        let share = match neighbours.transfers < capacity.saturating_add(part) {
            true => part.div_ceil(callers),
            false => part / (callers * SWAMPED_SOURCE_DIVISOR),
        };
        share.saturating_sub(own.unwrap_or_default())
    }

    pub fn add(&mut self, caller: Caller) {
        let neighbours = self.0.entry(caller.source).or_default();
        neighbours.transfers += 1;
        *neighbours.by_port.entry(caller.port).or_default() += 1;
    }

    pub fn remove(&mut self, caller: Caller) {
        const ADDED: &str = "only what was added is removed";
        let neighbours = self.0.get_mut(&caller.source).expect(ADDED);
        let own = neighbours.by_port.get_mut(&caller.port).expect(ADDED);
        *own -= 1;
        neighbours.transfers -= 1;
        if *own == 0 {
            neighbours.by_port.remove(&caller.port);
        }
        if neighbours.by_port.is_empty() {
            self.0.remove(&caller.source);
        }
    }
}
