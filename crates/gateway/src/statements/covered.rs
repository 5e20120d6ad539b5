//! Which blocks the statements cover, which block to enter next, and what a query may read.

use std::ops::Range;

use anyhow::{Result, ensure};
use rangemap::RangeSet;
use tollway_core::history::Run;
use tollway_protocol::{Height, api::StatementQuery, decode, encode};

use crate::limits::STATEMENT_EXPIRED_ONE_IN;

/// The blocks whose lines are all in the index. A block is taken out only once it has expired.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Covered(RangeSet<u64>);

/// The blocks that a whole statement has to cover.
#[derive(Clone, Copy)]
pub struct Extent {
    /// The lowest block that the node has to keep.
    pub floor: Height,
    /// The lowest block at which a statement may say that no lines follow, or `None` while the node
    /// does not know where the chain ends. Statements may trail the chain by a bounded time, but
    /// never leave out the time that the node was away.
    pub reach: Option<Height>,
}

/// Blocks that a query needs and the index lacks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Hole {
    /// They will be entered.
    Filling(Run),
    /// They are below what the node has to keep.
    Pruned(Run),
    /// The node does not know yet where the chain ends.
    Unknown,
}

impl Hole {
    /// The part of `gap` that is on the same side of the floor as its block `met_at`.
    pub fn at(met_at: Height, gap: &Run, floor: Height) -> Self {
        match met_at < floor {
            true => Self::Pruned(*gap.start()..=floor.minus(1).min(*gap.end())),
            false => Self::Filling(floor.max(*gap.start())..=*gap.end()),
        }
    }
}

/// How far a query can be followed from its start.
#[derive(Debug, PartialEq, Eq)]
pub struct Route {
    /// The unbroken run in which it starts.
    pub covered: Run,
    /// The part of that run to read, which may be empty.
    pub read: Run,
    /// What the query meets after that, unless it ends there.
    pub then: Option<Hole>,
}

impl Covered {
    /// The first and last height of each run, one pair after another.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut covered = Self::default();
        for pair in bytes.chunks(2 * size_of::<Height>()) {
            let (first, last): (Height, Height) = decode(pair)?;
            ensure!(first < last.next(), "a run of covered blocks is empty");
            covered.0.insert(first.0..last.next().0);
        }
        Ok(covered)
    }

    pub fn encode(&self) -> Vec<u8> {
        self.0.iter().flat_map(|run| encode(&heights(run).into_inner())).collect()
    }

    pub fn insert(&mut self, height: Height) {
        self.0.insert(height.0..height.next().0);
    }

    pub fn remove_below(&mut self, height: Height) {
        self.0.remove(0..height.0.max(1));
    }

    pub fn runs(&self) -> impl Iterator<Item = Run> {
        self.0.iter().map(heights)
    }

    pub fn contains(&self, height: Height) -> bool {
        self.0.contains(&height.0)
    }

    pub fn first_gap(&self, within: Run) -> Option<Run> {
        let (first, last) = within.into_inner();
        self.0.gaps(&(first.0..last.next().0.max(first.0))).next().map(|gap| heights(&gap))
    }

    /// Whether enough has expired to be worth a pass over every line.
    pub fn is_sweep_due(&self, first_unexpired: Height) -> bool {
        let first = self.0.first().map_or(first_unexpired, |run| Height(run.start));
        first_unexpired.above(first) > self.top().above(first) / STATEMENT_EXPIRED_ONE_IN
    }

    /// The highest block covered, or genesis.
    pub fn top(&self) -> Height {
        self.0.last().map_or(Height::GENESIS, |run| Height(run.end - 1))
    }

    /// The block to enter next, of those `kept` and `executed`. It is in the highest run that is not covered,
    /// so new blocks come before those that fill a gap.
    ///
    /// New blocks are entered in order. A long run of old ones is entered from its end, `stride` at a time, so
    /// that recent statements are the first to be whole.
    pub fn next(&self, kept: &[Run], executed: Height, stride: u64) -> Option<Height> {
        let gap = kept.iter().rev().find_map(|run| {
            let readable = run.start().0..executed.min(*run.end()).next().0.max(run.start().0);
            self.0.gaps(&readable).last()
        })?;
        let is_new = !self.0.is_empty() && gap.start > self.top().0;
        Some(Height(if is_new { gap.start } else { gap.start.max(gap.end.saturating_sub(stride)) }))
    }

    /// Fails if the query starts in a hole.
    pub fn route(&self, query: &StatementQuery, extent: Extent) -> Result<Route, Hole> {
        let (from, to) = match query.newest_first {
            false => (query.height, query.until_height),
            true => (query.until_height, query.height),
        };
        // The start may be the `next` of a follower that is further on. Beginning lower down, or saying
        // that nothing follows, would skip its lines.
        let is_cursor = query.newest_first || query.index.is_some();
        if let Some(start) = query.height.filter(|&start| is_cursor && start > self.top()) {
            return Err(Hole::Filling(self.top().next()..=start));
        }
        let high = match (to, extent.reach) {
            (Some(to), _) if to <= self.top() => to,
            (_, None) => return Err(Hole::Unknown),
            (to, Some(reach)) => reach.max(self.top()).min(to.unwrap_or(Height(u64::MAX))),
        };
        // The index may reach further back than the blocks do.
        let earliest = self.run_at(extent.floor.minus(1)).map_or(extent.floor, |run| *run.start());
        let low = from.unwrap_or(if high >= earliest { earliest } else { Height(1) });
        let low = low.max(Height(1));

        let wanted = low.0..high.next().0.max(low.0);
        let mut gaps = self.0.gaps(&wanted).map(|gap| heights(&gap));
        let gap = if query.newest_first { gaps.last() } else { gaps.next() };
        let then = gap.map(|gap| {
            let met_at = if query.newest_first { *gap.end() } else { *gap.start() };
            Hole::at(met_at, &gap, extent.floor)
        });
        let start = if query.newest_first { high } else { low.min(high) };
        let Some(covered) = self.run_at(start.max(Height(1))) else {
            return Err(then.unwrap_or(Hole::Unknown));
        };
        Ok(Route { read: low.max(*covered.start())..=high.min(*covered.end()), covered, then })
    }

    pub fn run_at(&self, height: Height) -> Option<Run> {
        self.0.get(&height.0).map(heights)
    }
}

fn heights(run: &Range<u64>) -> Run {
    Height(run.start)..=Height(run.end - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Covered {
        pub fn of(runs: &[(u64, u64)]) -> Self {
            Self(runs.iter().map(|&(first, last)| first..last + 1).collect())
        }
    }

    fn run((first, last): (u64, u64)) -> Run {
        Height(first)..=Height(last)
    }

    #[test]
    fn new_blocks_are_entered_first_and_then_those_that_fill_a_gap() {
        type Runs<'a> = &'a [(u64, u64)];
        let cases: [(Runs, Runs, u64, Option<u64>); 12] = [
            (&[], &[], 0, None),
            (&[], &[(5, 9)], 9, Some(5)),
            (&[], &[(5, 9)], 3, None),
            (&[(1, 6)], &[(1, 9)], 6, None),
            (&[(1, 9)], &[(1, 4)], 4, None),
            (&[(5, 6)], &[(1, 9)], 9, Some(7)),
            (&[(5, 9)], &[(1, 9)], 9, Some(1)),
            (&[(1, 4)], &[(5, 9)], 9, Some(5)),
            (&[(1, 3)], &[(5, 9)], 9, Some(5)),
            (&[(1, 2)], &[(1, 3), (7, 9)], 9, Some(7)),
            (&[(1, 2), (7, 9)], &[(1, 4), (7, 9)], 9, Some(3)),
            (&[(1, 4), (7, 9)], &[(1, 4), (7, 9)], 9, None),
        ];
        for (covered, kept, executed, expected) in cases {
            let kept: Vec<_> = kept.iter().copied().map(run).collect();
            let next = Covered::of(covered).next(&kept, Height(executed), 60);
            assert_eq!(next, expected.map(Height), "{covered:?} of {kept:?}");
        }
    }

    #[test]
    fn an_empty_index_is_filled_from_the_newest_blocks_and_new_ones_still_come_in_order() {
        let (mut covered, mut order) = (Covered::default(), Vec::new());
        let executed = |entered| Height(if entered < 4 { 8 } else { 13 });
        while let Some(next) = covered.next(&[run((1, 13))], executed(order.len()), 3) {
            covered.insert(next);
            order.push(next.0);
        }
        assert_eq!(order, [6, 7, 8, 3, 9, 10, 11, 12, 13, 4, 5, 1, 2]);
    }

    #[test]
    fn a_query_stops_at_the_first_block_that_the_index_lacks() {
        const UP: bool = false;
        const DOWN: bool = true;
        let filling = |blocks| Hole::Filling(run(blocks));
        let pruned = |blocks| Hole::Pruned(run(blocks));
        let covered = Covered::of(&[(1, 10), (20, 30)]);
        // The floor and reach; the order, start and end; what is read, and what is met after it.
        let cases = [
            ((1, Some(30)), (UP, None, None), Ok(((1, 10), Some(filling((11, 19)))))),
            ((1, Some(30)), (DOWN, None, None), Ok(((20, 30), Some(filling((11, 19)))))),
            ((1, Some(30)), (UP, Some(0), Some(10)), Ok(((1, 10), None))),
            ((1, Some(30)), (DOWN, None, Some(20)), Ok(((20, 30), None))),
            ((1, Some(30)), (DOWN, Some(8), None), Ok(((1, 8), None))),
            ((1, Some(30)), (UP, Some(15), None), Err(filling((15, 19)))),
            ((1, Some(25)), (UP, Some(22), None), Ok(((22, 30), None))),
            ((1, Some(25)), (UP, Some(99), None), Ok(((99, 30), None))),
            ((1, Some(40)), (UP, Some(22), None), Ok(((22, 30), Some(filling((31, 40)))))),
            ((1, Some(40)), (DOWN, None, None), Err(filling((31, 40)))),
            ((1, None), (UP, Some(22), None), Err(Hole::Unknown)),
            ((1, None), (UP, Some(22), Some(25)), Ok(((22, 25), None))),
            ((25, Some(30)), (UP, None, None), Ok(((20, 30), None))),
            ((25, Some(30)), (DOWN, None, None), Ok(((20, 30), None))),
            ((25, Some(30)), (DOWN, Some(8), None), Ok(((1, 8), None))),
            ((25, Some(30)), (UP, Some(1), None), Ok(((1, 10), Some(pruned((11, 19)))))),
            ((15, Some(30)), (UP, None, None), Err(filling((15, 19)))),
            ((15, Some(30)), (UP, Some(12), None), Err(pruned((12, 14)))),
        ];
        for ((floor, reach), (newest_first, height, until), expected) in cases {
            let extent = Extent { floor: Height(floor), reach: reach.map(Height) };
            let (height, until_height) = (height.map(Height), until.map(Height));
            let query = StatementQuery { height, until_height, newest_first, ..Default::default() };
            let route = covered.route(&query, extent).map(|route| (route.read, route.then));
            let expected = expected.map(|(read, then)| (run(read), then));
            assert_eq!(route, expected, "{query:?} from {floor} to {reach:?}");
        }
    }

    #[test]
    fn a_cursor_from_a_follower_that_is_further_on_is_refused() {
        let (covered, start) = (Covered::of(&[(1, 30)]), Some(Height(34)));
        let extent = Extent { floor: Height(1), reach: Some(Height(25)) };
        for (newest_first, index) in [(true, Some(7)), (true, None), (false, Some(0))] {
            let query = StatementQuery { height: start, index, newest_first, ..Default::default() };
            assert_eq!(covered.route(&query, extent), Err(Hole::Filling(run((31, 34)))));
        }
    }

    #[test]
    fn runs_are_read_back_as_written_and_damage_is_an_error() {
        let covered = Covered::of(&[(1, 10), (20, 30)]);
        assert_eq!(Covered::decode(&covered.encode()).unwrap(), covered);
        assert!(Covered::decode(&covered.encode()[1..]).is_err());
        assert!(Covered::decode(&encode(&(Height(5), Height(4)))).is_err());
    }
}
