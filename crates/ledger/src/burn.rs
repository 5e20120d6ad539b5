//! The burn: a fixed computation for each unit of weight, which stands in for the work of a real contract.
//!
//! Each round needs the one before, and is a shift, an exclusive or, a multiplication and an
//! addition. The chain's latency sets its speed, and that is six cycles on x86 processors of the
//! last decade, whatever their caches or vector units.

use std::{
    ops::ControlFlow,
    sync::atomic::{
        AtomicBool, AtomicU32, AtomicU64, AtomicUsize,
        Ordering::{Acquire, Relaxed, Release},
    },
};

use rayon::prelude::*;
use tollway_protocol::{Hash, Payee, Transfer};

use crate::limits::{TASK_BURN_ROUNDS_MIN, TASK_ITEMS_MIN};

/// An execution was given up, after transfers of this much weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Abandoned {
    pub done: u32,
}

/// One transfer's burn. Time it to find the rounds that a number of microseconds stands for.
// Out of line, so that the compiler cannot overlap the burns of several transfers.
#[inline(never)]
pub fn run(seed: u64, rounds: u64) -> u64 {
    (0..rounds).fold(seed, mix)
}

/// One block's burns, cut into short tasks that any thread may take.
pub struct Burns {
    earlier: Hash,
    rounds: u64,
    /// Each transfer's seed and weight.
    seeds: Vec<(u64, u32)>,
    task_transfers: usize,
    tasks: Vec<Task>,
    next_task: AtomicUsize,
    /// The weight that has been burned. Some may count twice.
    done: AtomicU32,
    is_abandoned: AtomicBool,
}

/// Two threads may do one task. They find the same sum, so neither has to wait for the other.
#[derive(Default)]
struct Task {
    sum: AtomicU64,
    is_done: AtomicBool,
}

impl Burns {
    /// `earlier` is the result of every burn before this block's.
    pub(crate) fn new(earlier: Hash, rounds: u64, transfers: &[&Transfer]) -> Self {
        let transfers = if rounds == 0 { &[] } else { transfers };
        // With the earlier result in every seed, no burn can be done before its block's parent is.
        let start = absorb(0, &earlier.0);
        let seeded = |(index, transfer): (usize, &&Transfer)| {
            (seed(mix(start, index as u64), transfer), transfer.weight())
        };
        let seeds = transfers.par_iter().enumerate().with_min_len(8 * TASK_ITEMS_MIN).map(seeded);
        let task_transfers =
            (TASK_BURN_ROUNDS_MIN / rounds.max(1)).clamp(1, TASK_ITEMS_MIN as u64) as usize;
        let tasks = transfers.chunks(task_transfers).map(|_| Task::default());
        Self {
            earlier,
            rounds,
            seeds: seeds.collect(),
            task_transfers,
            tasks: tasks.collect(),
            next_task: AtomicUsize::new(0),
            done: AtomicU32::new(0),
            is_abandoned: AtomicBool::new(false),
        }
    }

    /// How many threads could have a task at once.
    pub fn tasks(&self) -> usize {
        self.tasks.len()
    }

    /// The part of the tasks that some thread has taken. It ends at 1.
    pub fn taken(&self) -> f64 {
        let left = self.tasks.len().saturating_sub(self.next_task.load(Relaxed));
        1.0 - left as f64 / self.tasks.len().max(1) as f64
    }

    /// Takes tasks until none is left. Nobody waits for this thread, so it may be kept off the cores for any time.
    pub fn help(&self) {
        self.take_tasks(&|| ControlFlow::Continue(()));
    }

    /// The result of every burn up to and including this block's.
    pub(crate) fn finish(
        &self,
        give_way: &(dyn Fn() -> ControlFlow<()> + Sync),
    ) -> Result<Hash, Abandoned> {
        if self.tasks.is_empty() {
            return Ok(self.earlier);
        }
        let threads = rayon::current_num_threads().min(self.tasks.len());
        (0..threads).into_par_iter().with_max_len(1).for_each(|_| self.take_tasks(give_way));
        let is_left = |&number: &usize| !self.tasks[number].is_done.load(Acquire);
        if !self.is_abandoned.load(Relaxed) {
            let with_helpers = Vec::from_iter((0..self.tasks.len()).filter(is_left));
            with_helpers.into_par_iter().for_each(|number| self.run_task(number, give_way));
        }
        if (0..self.tasks.len()).any(|number| is_left(&number)) {
            let weight = self.seeds.iter().map(|&(_, weight)| weight).sum();
            return Err(Abandoned { done: self.done.load(Relaxed).min(weight) });
        }
        let sum = self.tasks.iter().map(|task| task.sum.load(Relaxed)).fold(0, u64::wrapping_add);
        Ok(Hash::tagged("tollway/burn", &(self.earlier, sum)))
    }

    fn take_tasks(&self, give_way: &dyn Fn() -> ControlFlow<()>) {
        while !self.is_abandoned.load(Relaxed)
            && let number = self.next_task.fetch_add(1, Relaxed)
            && number < self.tasks.len()
        {
            self.run_task(number, give_way);
        }
    }

    fn run_task(&self, number: usize, give_way: &dyn Fn() -> ControlFlow<()>) {
        let (task, mut sum) = (&self.tasks[number], 0_u64);
        let seeds = self.seeds.chunks(self.task_transfers).nth(number).expect("each task has some");
        let mut done = 0;
        for &(seed, weight) in seeds {
            // What another thread has done is seen from here on, as `finish` needs.
            if task.is_done.load(Acquire) {
                return;
            }
            if give_way().is_break() {
                self.done.fetch_add(done, Relaxed);
                self.is_abandoned.store(true, Relaxed);
                return;
            }
            sum = sum.wrapping_add(run(seed, self.rounds * u64::from(weight)));
            done += weight;
        }
        self.done.fetch_add(done, Relaxed);
        task.sum.store(sum, Relaxed);
        task.is_done.store(true, Release);
    }
}

fn seed(start: u64, transfer: &Transfer) -> u64 {
    let Transfer { from, to, amount, fee_limit, id, expires_at } = transfer;
    let start = match to {
        Payee::Account(to) => mix(start, to.0.into()),
        Payee::New(key) => absorb(start, &key.0),
        Payee::Terms(_) => mix(start, transfer.last_account().0.into()),
    };
    [from.0.into(), amount.0, fee_limit.0, expires_at.0].into_iter().fold(absorb(start, &id.0), mix)
}

fn absorb(state: u64, bytes: &[u8]) -> u64 {
    bytes.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word)).fold(state, mix)
}

/// One to one in `state`, so that a difference in any input lasts to the end.
#[inline(always)]
fn mix(state: u64, input: u64) -> u64 {
    (state ^ (state >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15).wrapping_add(input)
}

#[cfg(test)]
mod tests {
    use tollway_protocol::{AccountId, Amount, Timestamp, TransferId};

    use super::*;

    const ROUNDS: u64 = TASK_BURN_ROUNDS_MIN / 4;

    fn transfers() -> Vec<Transfer> {
        let (to, amount, expires_at) = (Payee::Account(AccountId(0)), Amount(1), Timestamp(0));
        let id = TransferId([0; 16]);
        let from = |from| Transfer { from, to, amount, fee_limit: amount, id, expires_at };
        (1..=42).map(AccountId).map(from).collect()
    }

    #[test]
    fn every_transfer_counts_once_whether_helpers_do_all_the_tasks_or_none_or_stall_in_some() {
        let (transfers, start) = (transfers(), absorb(0, &Hash::ZERO.0));
        let each =
            (0..).zip(&transfers).map(|(index, it)| run(seed(mix(start, index), it), ROUNDS));
        let expected = Hash::tagged("tollway/burn", &(Hash::ZERO, each.fold(0, u64::wrapping_add)));
        let stall = |burns: &Burns| _ = burns.next_task.fetch_add(3, Relaxed);
        for (helper, burns_left) in [(Burns::help as fn(&Burns), 0), (|_| {}, 42), (stall, 42)] {
            let (burns, calls) =
                (Burns::new(Hash::ZERO, ROUNDS, &Vec::from_iter(&transfers)), AtomicU32::new(0));
            helper(&burns);
            let give_way = || ControlFlow::Continue(_ = calls.fetch_add(1, Relaxed));
            assert_eq!((burns.finish(&give_way), calls.load(Relaxed)), (Ok(expected), burns_left));
        }
    }

    #[test]
    fn helpers_take_nothing_of_an_abandoned_block() {
        let burns = Burns::new(Hash::ZERO, ROUNDS, &Vec::from_iter(&transfers()));
        assert_eq!(burns.finish(&|| ControlFlow::Break(())), Err(Abandoned { done: 0 }));
        burns.help();
        assert_eq!(burns.done.load(Relaxed), 0);
    }
}
