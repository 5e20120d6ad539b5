//! Where each lane stood at a cut, which shows why a block gave one lane less than another.

use super::{Lane, Lanes, Reach};
use crate::chain::Stem;

/// By lane, the weight beyond the last block or slice.
#[derive(Debug, Default)]
pub struct Depths {
    pub received: Vec<u64>,
    pub checked: Vec<u64>,
    pub ready: Vec<u64>,
    /// What is ready, and what the leader may cut ahead of that.
    pub cuttable: Vec<u64>,
    pub given: Vec<u64>,
}

impl Lanes {
    /// For a cut that has just been chosen from `stem`.
    pub fn depths(&self, stem: &Stem, reaches: &[Reach]) -> Depths {
        let mut depths = Depths::default();
        for (number, (Lane { log, claims, .. }, reach)) in
            self.lanes.iter().zip(reaches).enumerate()
        {
            let start = stem.last().compact().lane(number).number;
            let up_to = |last| log.between(start, last).map(|slot| slot.batch.weight()).sum();
            depths.received.push(up_to(u64::MAX));
            depths.checked.push(up_to(log.checked().number));
            depths.ready.push(up_to(claims.ready()));
            depths.cuttable.push(up_to(claims.cuttable(log, self.epoch.faults() + 1)));
            depths.given.push(up_to(start + u64::from(reach.batches)));
        }
        depths
    }
}
