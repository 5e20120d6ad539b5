//! By how much a run of blocks changed a balance, without reading all of its lines each time.
//!
//! A span is 16^n blocks that start at a multiple of that. The sum of one that has a page of lines or more is
//! saved when it is first worked out. So a sum takes at most 30 spans of each size, however long the run.
//! Saved sums follow from the lines alone: any may be missing, and blocks may be entered in any order.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
};

use anyhow::Result;
use tollway_protocol::{
    AccountId,
    api::{STATEMENT_LINES_MAX, StatementLine},
};

use super::index::Index;
use crate::limits::STATEMENT_SCAN_LINES;

/// The n of a span's length counts in so many bits.
const SPAN_BITS: u32 = 4;

const PAGE: usize = STATEMENT_LINES_MAX as usize;

/// The change over the blocks from the first that was asked for, up to but not including `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sum {
    pub change: i128,
    pub end: u64,
}

/// The blocks must be covered, and be at least one. It stops early once it has read `lines_left` lines, though
/// never before the first block's end.
pub fn add_up(
    index: &Index,
    account: AccountId,
    blocks: Range<u64>,
    lines_left: &mut usize,
) -> Result<Sum> {
    let (Range { start, end }, length) = (blocks.clone(), blocks.end - blocks.start);
    let is_span = length == longest_span(start, length);
    if is_span && let Some(change) = index.saved_sum(account, &blocks)? {
        return Ok(Sum { change, end });
    }
    let limit = if length == 1 { usize::MAX } else { PAGE };
    let (mut change, count) = index.add_lines(account, &blocks, limit)?;
    *lines_left = lines_left.saturating_sub(count);
    if count < PAGE {
        return Ok(Sum { change, end });
    }
    if length > 1 {
        let mut sum = Sum { change: 0, end: start };
        while sum.end < end {
            let span = sum.end..sum.end + longest_span(sum.end, (end - sum.end).min(length - 1));
            let part = add_up(index, account, span, lines_left)?;
            sum = Sum { change: sum.change + part.change, end: part.end };
            if *lines_left == 0 && sum.end < end {
                return Ok(sum);
            }
        }
        change = sum.change;
    }
    if is_span {
        index.save_sum(account, &blocks, change)?;
    }
    Ok(Sum { change, end })
}

fn longest_span(start: u64, length_max: u64) -> u64 {
    1 << (start.trailing_zeros().min(length_max.ilog2()) / SPAN_BITS * SPAN_BITS)
}

/// Finds the accounts that have gained more lines than one request reads, so that their sums are saved before
/// anyone asks.
#[derive(Default)]
pub struct Busy {
    /// Of the lines entered, one in each page's worth is counted.
    uncounted: usize,
    /// By account, since it was last due.
    pages: HashMap<AccountId, u32>,
    /// The blocks to add up, and the first that has not been.
    due: BTreeMap<AccountId, (Range<u64>, u64)>,
}

impl Busy {
    /// `run` is the unbroken run of covered blocks that now has these lines.
    pub fn note(&mut self, lines: &[(AccountId, StatementLine)], run: Range<u64>) {
        // A payment has two lines, so an even step would meet only payers or only payees.
        const STEP: usize = PAGE + 1;
        for (account, _) in lines.iter().skip(STEP - 1 - self.uncounted).step_by(STEP) {
            let pages = self.pages.entry(*account).or_default();
            *pages += 1;
            if *pages as usize * STEP >= STATEMENT_SCAN_LINES {
                self.pages.remove(account);
                self.due.entry(*account).or_insert_with(|| (run.clone(), run.start));
            }
        }
        self.uncounted = (self.uncounted + lines.len()) % STEP;
        // As in the Misra-Gries summary, which bounds the memory and keeps the busiest.
        if self.pages.len() > STATEMENT_SCAN_LINES {
            self.pages.retain(|_, pages| {
                *pages -= 1;
                *pages > 0
            });
        }
    }

    pub fn is_idle(&self) -> bool {
        self.due.is_empty()
    }

    /// Reads about `lines` lines for one of the accounts that are due.
    pub fn step(&mut self, index: &Index, mut lines: usize) -> Result<()> {
        let Some((account, (run, start))) = self.due.pop_first() else { return Ok(()) };
        let Sum { end, .. } = add_up(index, account, start..run.end, &mut lines)?;
        // A span that the last step broke off is saved once its parts are, the shortest first.
        for length in (SPAN_BITS..u64::BITS).step_by(SPAN_BITS as usize).map(|bits| 1 << bits) {
            let first = start - start % length;
            if (run.start..start).contains(&first) && first + length <= end {
                add_up(index, account, first..first + length, &mut { usize::MAX })?;
            }
        }
        if end < run.end {
            self.due.insert(account, (run, end));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::{Amount, Height, Position, Timestamp, TransferId, api::Movement};

    use super::{super::covered::Covered, *};

    const SHOP: AccountId = AccountId(2);
    const BLOCKS: u64 = 600;

    /// Every hundredth block has more than a page of them.
    fn lines(height: u64) -> Vec<(AccountId, StatementLine)> {
        let count = if height.is_multiple_of(100) { 1200 } else { height as u32 % 7 * 30 };
        let line = |index: u32| {
            let (id, other, amount) = (TransferId([0; 16]), AccountId(1), Amount(height));
            let movement = match index % 3 {
                0 => Movement::Debit { id, to: other, amount, fee: Amount(index.into()) },
                _ => Movement::Credit { id, from: other, amount },
            };
            let position = Position { height: Height(height), index };
            (SHOP, StatementLine { position, time_ms: Timestamp(7), movement })
        };
        (0..count).map(line).collect()
    }

    fn filled(folder: &std::path::Path) -> Index {
        let index = Index::open(folder).unwrap();
        for height in 1..=BLOCKS {
            index.write(Height(height), lines(height), &Covered::of(&[(1, height)])).unwrap();
        }
        index
    }

    fn expected(blocks: Range<u64>) -> i128 {
        blocks.flat_map(lines).map(|(_, line)| line.movement.change()).sum()
    }

    fn lines_read(index: &Index, blocks: Range<u64>) -> usize {
        let mut left = usize::MAX;
        let sum = add_up(index, SHOP, blocks.clone(), &mut left).unwrap();
        assert_eq!(sum, Sum { change: expected(blocks.clone()), end: blocks.end });
        usize::MAX - left
    }

    #[test]
    fn a_sum_is_that_of_the_lines_in_steps_of_any_size_and_whatever_was_saved_before() {
        let folder = tempfile::tempdir().unwrap();
        let index = filled(folder.path());
        for step in [1, 5000, usize::MAX] {
            for blocks in [250..530, 1..BLOCKS + 1, 256..512, 100..101, 7..8, 255..257, 16..32] {
                let mut sum = Sum { change: 0, end: blocks.start };
                while sum.end < blocks.end {
                    let part = add_up(&index, SHOP, sum.end..blocks.end, &mut { step }).unwrap();
                    assert!(part.end > sum.end);
                    sum = Sum { change: sum.change + part.change, end: part.end };
                }
                assert_eq!(sum, Sum { change: expected(blocks.clone()), end: blocks.end });
            }
        }
    }

    #[test]
    fn a_busy_account_is_added_up_before_anyone_asks_and_then_costs_few_of_its_lines() {
        let folder = tempfile::tempdir().unwrap();
        let (index, mut busy) = (filled(folder.path()), Busy::default());
        let all = Vec::from_iter((1..=BLOCKS).flat_map(lines));
        busy.note(&all, 1..BLOCKS + 1);
        assert!(busy.is_idle(), "one request can read them all");
        for _ in 0..STATEMENT_SCAN_LINES.div_ceil(all.len()) {
            all.chunks(77).for_each(|lines| busy.note(lines, 1..BLOCKS + 1));
        }
        while !busy.is_idle() {
            busy.step(&index, 10_000).unwrap();
        }
        let first = lines_read(&index, 1..BLOCKS + 1);
        assert!(first < all.len() / 4, "it read {first} of {} lines", all.len());
        assert_eq!(lines_read(&index, 256..512), 0);
    }

    #[test]
    fn no_sum_is_saved_of_lines_that_a_sweep_has_taken() {
        let folder = tempfile::tempdir().unwrap();
        let index = filled(folder.path());
        lines_read(&index, 16..32);
        let mut sweep = Some(index.forget(Height(300)).unwrap());
        while let Some(rest) = sweep {
            sweep = index.sweep(rest).unwrap();
        }
        add_up(&index, SHOP, 256..512, &mut { usize::MAX }).unwrap();
        for span in [16..32, 256..512] {
            assert_eq!(index.saved_sum(SHOP, &span).unwrap(), None);
        }
    }
}
