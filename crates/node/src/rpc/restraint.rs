//! Holds back a sender whose transfers are spread to every node and then pay no fee.
//!
//! That happens when a sender asks several gateways, together, for more than it can pay, and when
//! transfers expire in flight. A gateway learns of either only afterwards. So a sender that wastes
//! more than it gets ordered is given a window of transfers in flight, which halves while that goes
//! on and grows with each transfer ordered. The window never closes, so the sender is never starved.

use std::collections::BTreeMap;

use tollway_protocol::{AccountId, Height};

use crate::limits::{RESTRAINT_MEMORY_BLOCKS, RESTRAINT_PAUSE_BLOCKS_MAX};

#[derive(Default)]
pub struct Restraints(BTreeMap<AccountId, Restraint>);

#[derive(Default)]
struct Restraint {
    window: u64,
    /// Doubles with each block that wastes all of the sender's transfers.
    pause_blocks: u64,
    paused_until: Height,
}

/// What one block did with one sender's transfers from this gateway.
#[derive(Clone, Copy, Default)]
struct Tally {
    ordered: u64,
    wasted: u64,
}

impl Restraints {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether a sender with `in_flight` transfers may offer another after block `height`.
    pub fn allow(&self, sender: AccountId, in_flight: u64, height: Height) -> bool {
        self.0
            .get(&sender)
            .is_none_or(|held| height >= held.paused_until && in_flight < held.window)
    }

    /// Takes the sender of each transfer that block `height` ordered, and of each that was wasted.
    pub fn record(&mut self, height: Height, ordered: &[AccountId], wasted: &[AccountId]) {
        let mut tallies = BTreeMap::<AccountId, Tally>::new();
        for &sender in wasted {
            tallies.entry(sender).or_default().wasted += 1;
        }
        for sender in ordered {
            if tallies.contains_key(sender) || self.0.contains_key(sender) {
                tallies.entry(*sender).or_default().ordered += 1;
            }
        }
        for (sender, Tally { ordered, wasted }) in tallies {
            if wasted > ordered {
                let held = self.0.entry(sender).or_default();
                held.window = (ordered + wasted).div_ceil(2);
                // What is wasted during a pause was sent before it. Otherwise one backlog, expiring
                // over several blocks, would earn an honest sender the longest pause.
                if height < held.paused_until {
                    continue;
                }
                held.paused_until = height.plus(if ordered == 0 { held.pause_blocks } else { 0 });
                held.pause_blocks = match ordered {
                    0 => (2 * held.pause_blocks).clamp(1, RESTRAINT_PAUSE_BLOCKS_MAX),
                    _ => 0,
                };
            } else if let Some(held) = self.0.get_mut(&sender) {
                held.window += ordered - wasted;
                held.pause_blocks = 0;
            }
        }
        self.0.retain(|_, held| height.above(held.paused_until) < RESTRAINT_MEMORY_BLOCKS);
    }
}
