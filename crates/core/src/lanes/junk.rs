//! Transfers that are spread and checked, and pay no fee: a block refuses them, or their batch expires.
//!
//! Junk takes no room in a block, since the leader [lengthens its cut](crate::proposer::Extension). But it takes
//! cores, and on full cores those are the room. So a lane that is *wasteful* is verified and made ready only as
//! far as its equal part. Its junk then costs less than if it paid for that part.
//!
//! Copies, or an outage, can make an honest lane wasteful. It loses only the room that other lanes leave, and
//! its gateway, which sees the same blocks, forwards what would have gone there.

use tollway_protocol::{Block, Timestamp};

use super::{Lane, Lanes, Load, limits::REACHED_BUDGETS};
use crate::proposer::EXTENSION_DIVISOR;

/// What blocks have shown of one lane.
#[derive(Default)]
pub(super) struct Junk {
    /// The part that the last block refused of what it named here.
    refused_part: f64,
    /// A batch's lifetime after the last block that found it wasteful.
    wasteful_until: Timestamp,
}

impl Lane {
    /// `time` is that of the last committed block.
    pub(super) fn is_wasteful_at(&self, time: Timestamp) -> bool {
        time < self.junk.wasteful_until
    }

    /// The last batch that is worth verifying and making ready before the next commit.
    pub(super) fn reach(&self, load: &Load) -> u64 {
        self.log.last_within(if self.is_wasteful_at(load.time) {
            Load { own: 0, ..*load }.spare()
        } else {
            REACHED_BUDGETS * load.budget
        })
    }
}

impl Lanes {
    /// Takes a block that has just been committed, while the logs still have its batches, and how much its
    /// cut `named` of each lane. A lane is wasteful if it lost an `equal_part` more than it paid for.
    pub(super) fn note_junk(&mut self, block: &Block, named: &[u64], equal_part: u64) {
        let time = block.header().time;
        let until = time.plus(self.epoch.rules().batch_lifetime());
        let mut admitted = vec![0; named.len()];
        for (entry, batch) in block.parts() {
            admitted[usize::from(entry.lane)] += batch.weight();
        }
        for (number, Lane { log, junk, .. }) in self.lanes.iter_mut().enumerate() {
            let refused = named[number].saturating_sub(admitted[number]);
            junk.refused_part = refused as f64 / named[number].max(1) as f64;
            let expired = log.opened_to_expire(block.compact().lane(number).number, time);
            if refused + expired > admitted[number] + equal_part {
                junk.wasteful_until = until;
            }
        }
        if self.junk_lanes() > 0 {
            self.junk_until = until;
        }
    }

    /// How many lanes' worth of junk the last block refused, or 0 if a leader would not make up for it. That has
    /// to gain as large a part of the block as it may take of the interval.
    pub(super) fn junk_lanes(&self) -> u64 {
        let lanes =
            self.lanes.iter().map(|lane| lane.junk.refused_part).sum::<f64>().round() as u64;
        if lanes >= self.limits.lanes / u64::from(EXTENSION_DIVISOR) { lanes } else { 0 }
    }

    /// Whether blocks have lately refused enough to make [a longer cut](crate::proposer::Extension) worth its time.
    pub fn has_junk(&self) -> bool {
        self.time < self.junk_until
    }
}
