//! Keeps each card's taps near the order of their counters.
//!
//! Once a counter is paid, those a whole window below it never can be. So a tap waits while one that
//! far below it may yet be paid.

use std::collections::BTreeMap;

use tollway_protocol::{
    AccountId, Action, Claim, Code, Ground, Timestamp, Transfer,
    limits::{TAP_LIFETIME_MAX, TAP_WINDOW},
};

use crate::declines::DECLINING_NODES;

/// A card, a counter, and the transfer's place in the order of handing over.
type Tap = (AccountId, u64, u64);

#[derive(Default)]
pub(super) struct Taps {
    /// The pending taps that higher ones wait for, with how often each has been declined.
    awaited: BTreeMap<Tap, usize>,
}

impl Taps {
    pub fn insert(&mut self, transfer: &Transfer, serial: u64) {
        self.awaited.extend(tap(transfer, serial).map(|tap| (tap, 0)));
    }

    pub fn remove(&mut self, transfer: &Transfer, serial: u64) {
        if let Some(tap) = tap(transfer, serial) {
            self.awaited.remove(&tap);
        }
    }

    /// A tap that cannot be paid must not hold up those that can.
    pub fn on_refusal(&mut self, transfer: &Transfer, serial: u64, code: Code, clock: Timestamp) {
        let Some(&Action::Tap { card, counter, valid_until, .. }) = transfer.action() else {
            return;
        };
        let Some(declines) = self.awaited.get_mut(&(card, counter, serial)) else { return };
        let is_decline = match code.ground() {
            Ground::Age => code == Code::TapTooEarly && valid_until.since(clock) > TAP_LIFETIME_MAX,
            ground => ground.may_decline(),
        };
        // Retries go round the nodes, so one liar is not enough.
        if is_decline {
            *declines += 1;
            if *declines == DECLINING_NODES {
                self.remove(transfer, serial);
            }
        }
    }

    /// How many whole windows it is above its card's lowest awaited tap. It may be sent only at 0.
    pub fn windows_ahead(&self, transfer: &Transfer) -> u64 {
        let Some(Claim::Tap { card, counter }) = Claim::of(transfer) else { return 0 };
        let lowest = self.awaited.range((card, 0, 0)..(card, counter, 0)).next();
        lowest.map_or(0, |(&(_, lowest, _), _)| (counter - lowest) / TAP_WINDOW)
    }
}

fn tap(transfer: &Transfer, serial: u64) -> Option<Tap> {
    let Claim::Tap { card, counter } = Claim::of(transfer)? else { return None };
    Some((card, counter, serial))
}
