//! Validators that hand the same transfers to many lanes.
//!
//! One fee then buys a place in every lane, and no room is left to offer honest forwarders. A lying lane
//! can make copies of anyone's transfers, so a copier is not shut out. All of them together hold only as
//! much of a lane's spare room as they leave free, plus what the last block ordered for them.

use std::collections::BTreeMap;

use super::limits::DEBT_BLOCKS;
use crate::{Source, lanes::Load};

/// Of one validator's transfers in this gateway's lane, in one block.
#[derive(Clone, Copy, Default)]
pub(super) struct Fates {
    pub ordered: u64,
    pub refused: u64,
}

#[derive(Default)]
pub(super) struct Copiers {
    /// By validator: for how many more blocks it is one.
    blocks_left: BTreeMap<u16, u64>,
    /// Copies that any validator may cause in a block, as it does when it takes transfers back.
    /// From all validators together they come to one equal part.
    tolerated: u64,
}

impl Copiers {
    /// The address under which a validator's forwarded transfers wait.
    pub fn source_of(&self, validator: u16) -> Source {
        if self.blocks_left.contains_key(&validator) { Source::COPIERS } else { Source::GUESTS }
    }

    pub fn note_load(&mut self, load: &Load) {
        self.tolerated = load.equal_part().div_ceil(load.limits.lanes);
    }

    /// Call it once for each committed block.
    pub fn follow(&mut self, guests: BTreeMap<u16, Fates>) {
        self.blocks_left.retain(|_, blocks| {
            *blocks -= 1;
            *blocks > 0
        });
        for (validator, Fates { ordered, refused }) in guests {
            if refused > self.tolerated && 2 * refused > ordered {
                self.blocks_left.insert(validator, DEBT_BLOCKS);
            }
        }
    }
}
