//! Settled states that are served from memory, so that a returning peer has only seconds to replay.
//!
//! A state shares all that has not changed with those after it, so the newest costs little to keep.

use std::{collections::BTreeMap, time::SystemTime};

use tollway_ledger::State;
use tollway_protocol::{Finality, Height};

use crate::limits::{RECENT_STATE_HOLD, RECENT_STATES_MAX};

#[derive(Default)]
pub struct Recent(BTreeMap<Height, Held>);

struct Held {
    state: State,
    carrier: Finality,
    /// When it was last offered as the newest, or asked for.
    used_at: Option<SystemTime>,
}

impl Recent {
    /// Older states stay only while peers use them. Returns those that go, which are slow to free.
    pub fn insert(&mut self, state: State, carrier: Finality, now: SystemTime) -> Vec<State> {
        let mut older = Vec::from_iter(std::mem::take(&mut self.0).into_values());
        let is_in_use =
            |held: &mut Held| held.used_at.is_some_and(|at| now < at + RECENT_STATE_HOLD);
        // The last newest goes first, so that a peer which keeps using old states cannot crowd it out.
        if let Some(held) = older.pop_if(is_in_use) {
            self.0.insert(held.state.height(), held);
        }
        older.sort_by_key(|held| held.used_at);
        while self.0.len() + 1 < RECENT_STATES_MAX
            && let Some(held) = older.pop_if(is_in_use)
        {
            self.0.insert(held.state.height(), held);
        }
        self.0.insert(state.height(), Held { state, carrier, used_at: None });
        older.into_iter().map(|held| held.state).collect()
    }

    /// The oldest first.
    pub fn offer(&mut self, now: SystemTime) -> Vec<Finality> {
        if let Some(mut newest) = self.0.last_entry() {
            newest.get_mut().used_at = Some(now);
        }
        self.0.values().map(|held| held.carrier.clone()).collect()
    }

    pub fn get(&mut self, height: Height, now: SystemTime) -> Option<State> {
        let held = self.0.get_mut(&height)?;
        held.used_at = Some(now);
        Some(held.state.clone())
    }
}
