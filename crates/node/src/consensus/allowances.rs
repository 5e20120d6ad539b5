//! How much an honest leader's block leaves out, and for whom.
//!
//! A lane may have as many transfers left out as it has ordered, and its equal part of what a block
//! has free. Beyond that it may draw on a common fund, since clients that retry all turn to the same
//! few gateways. So only a batch that is mostly refused is ever passed over.

use foldhash::HashMap;
use tollway_protocol::limits::BLOCK_OMISSIONS_FREE;

use crate::{
    limits::{FUND_BATCH_PAYS_ONE_IN, FUND_GROWS_ONE_IN},
    p2p::PeerId,
};

const FREE: usize = BLOCK_OMISSIONS_FREE as usize;

#[derive(Default)]
pub struct Allowances {
    /// What each lane starts with.
    part: usize,
    left: HashMap<PeerId, usize>,
    ordered: usize,
    omitted: usize,
    drawn: usize,
}

impl Allowances {
    pub fn new(lanes: usize) -> Self {
        Self { part: FREE / lanes, ..Self::default() }
    }

    /// Whether the block takes a batch that orders and leaves out so many.
    pub fn take(&mut self, lane: PeerId, ordered: usize, omitted: usize) -> bool {
        if self.omitted + omitted > self.ordered + ordered + FREE {
            return false;
        }
        let left = self.left.entry(lane).or_insert(self.part);
        let may_draw = ordered + omitted <= ordered * FUND_BATCH_PAYS_ONE_IN
            && self.drawn + omitted <= FREE / 2 + self.ordered / FUND_GROWS_ONE_IN;
        match (*left + ordered).checked_sub(omitted) {
            Some(rest) => *left = rest,
            None if may_draw => self.drawn += omitted,
            None => return false,
        }
        self.ordered += ordered;
        self.omitted += omitted;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_gets_what_it_pays_for_its_part_and_some_of_the_fund() {
        let mut allowances = Allowances::new(64);
        for (case, lane, ordered, omitted, is_taken) in [
            ("more than its part", 1, 1, 18, false),
            ("its part", 1, 1, 17, true),
            ("its part again", 1, 1, 17, false),
            ("paid for by its own lane", 2, 500, 500, true),
            ("more than the fund holds", 3, 64, 960, false),
            ("nothing left out", 4, 2000, 0, true),
            ("too little paid to draw", 3, 63, 960, false),
            ("from the fund", 3, 64, 960, true),
            ("the fund is spent", 5, 64, 960, false),
            ("paid for earlier", 4, 1, 1000, true),
            ("paid for earlier, and nearly the block's last", 4, 1, 1000, true),
            ("from the fund, but more than is valid", 5, 13, 190, false),
        ] {
            assert_eq!(allowances.take(PeerId(lane), ordered, omitted), is_taken, "{case}");
        }
    }
}
