//! The burn: a fixed computation for each unit of weight, which stands in for the work of a real contract.
//!
//! Each round needs the one before, and is a shift, an exclusive or, a multiplication and an
//! addition. The chain's latency sets its speed, and that is six cycles on x86 processors of the
//! last decade, whatever their caches or vector units.

use std::ops::ControlFlow;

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

/// The result of every burn up to and including this block's, given that of those before it.
pub(crate) fn chain(
    earlier: Hash,
    rounds: u64,
    transfers: &[&Transfer],
    give_way: &(dyn Fn() -> ControlFlow<()> + Sync),
) -> Result<Hash, Abandoned> {
    if give_way().is_break() {
        return Err(Abandoned { done: 0 });
    }
    if rounds == 0 || transfers.is_empty() {
        return Ok(earlier);
    }
    // With the earlier result in every seed, no burn can be done before its block's parent is.
    let start = absorb(0, &earlier.0);
    let task = (TASK_BURN_ROUNDS_MIN / rounds).clamp(1, TASK_ITEMS_MIN as u64) as usize;
    // Short tasks, or one thread that is preempted for a vote would hold up the whole block.
    let burns = transfers.par_iter().enumerate().with_min_len(task).with_max_len(4 * task);
    let (sum, done) = burns
        .filter(|_| give_way().is_continue())
        .map(|(index, transfer)| {
            let weight = transfer.weight();
            (run(seed(mix(start, index as u64), transfer), rounds * u64::from(weight)), weight)
        })
        .reduce(|| (0, 0), |one, other| (u64::wrapping_add(one.0, other.0), one.1 + other.1));
    if done < transfers.iter().map(|transfer| transfer.weight()).sum() {
        return Err(Abandoned { done });
    }
    Ok(Hash::tagged("tollway/burn", &(earlier, sum)))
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
