//! Whether a submitted transfer will live long enough to reach a block.
//!
//! One that expires unordered pays no fee, though every node has received and checked it. So a
//! transfer must outlive the next block and a full queue after it. It can then expire on its way
//! only if blocks are late, or full of transfers that do pay.

use std::time::Duration;

use tollway_ledger::BlockTime;
use tollway_protocol::{Code, Rules, Timestamp};

use super::limits::{EXPIRY_MARGIN_DIVISOR_MIN, QUEUE_BLOCKS};
use crate::chain::Tip;

/// What a gateway knows and expects of block times at one moment.
#[derive(Clone, Copy)]
pub struct BlockTimes {
    /// By this node's clock.
    pub now: Timestamp,
    /// The latest committed block's. Only this shows that a transfer has expired.
    committed: Timestamp,
    /// The next block's, by this node's clock, which may be wrong.
    next: Timestamp,
    /// The earliest that the next block's can be, whatever any clock says.
    next_min: Timestamp,
    /// The earliest expiry that is accepted.
    expiry_min: Timestamp,
    /// The earliest expiry that is still sent from the queue, with time to miss one block.
    pub spreading_min: Timestamp,
}

impl BlockTimes {
    pub fn at(tip: &Tip, now: Timestamp) -> Self {
        Self::new(tip.reserve.rules(), tip.whole.time, now)
    }

    fn new(rules: &Rules, committed: Timestamp, now: Timestamp) -> Self {
        let next_min = committed.plus(rules.block_interval());
        let next = now.max(next_min);
        let margin = margin(rules);
        let (expiry_min, spreading_min) = (next.plus(margin), next_min.plus(margin / 2));
        Self { now, committed, next, next_min, expiry_min, spreading_min }
    }

    /// The block time at which to apply the admission rule. The rule then says `Expired` only if the committed
    /// block is later than the expiry, and that a tap or a hold is over only if no later block could take it.
    pub fn judging_time(&self, expires_at: Timestamp) -> BlockTime {
        let latest = expires_at.clamp(self.committed, self.next);
        BlockTime { earliest: latest.min(self.next_min), latest }
    }

    /// Whether the clock is so far past the committed block that an ordinary transfer is refused: one
    /// signed at the next block's time, with the clients' default of half the longest lifetime. Then
    /// either the clock is fast, or no block has committed for about that long.
    pub fn is_clock_far_ahead(&self, rules: &Rules) -> bool {
        self.check_margin(self.next_min.plus(rules.lifetime_max() / 2)).is_err()
    }

    pub fn check_margin(&self, expires_at: Timestamp) -> Result<(), Code> {
        if expires_at < self.expiry_min { Err(Code::ExpiryTooNear) } else { Ok(()) }
    }
}

/// By how much a transfer must outlive the next block.
fn margin(rules: &Rules) -> Duration {
    let (interval, lifetime) = (rules.block_interval(), rules.lifetime_max());
    let usual = (interval * QUEUE_BLOCKS as u32).min(lifetime / EXPIRY_MARGIN_DIVISOR_MIN);
    // An order's attempts are half a lifetime apart. One interval of that can pass before a block proves the last
    // absent, and another before the next block. A margin over the rest would refuse every attempt.
    (lifetime / 2).checked_sub(interval * 2).map_or(usual, |rest| usual.min(rest))
}

#[cfg(test)]
mod tests {
    use super::*;

    const COMMITTED: Timestamp = Timestamp(10_000);

    #[test]
    fn no_clock_makes_a_transfer_expired_before_a_committed_block_does() {
        for now in [0, 10_000, 10_600, 15_000, 1_000_000] {
            let times = BlockTimes::new(&Rules::default(), COMMITTED, Timestamp(now));
            for expires_at in [0, 9999, 10_000, 10_499, 14_000, 70_000].map(Timestamp) {
                let is_expired = expires_at < times.judging_time(expires_at).earliest;
                assert_eq!(is_expired, expires_at < COMMITTED, "{expires_at} at {now}");
            }
        }
    }

    #[test]
    fn a_clock_is_far_ahead_once_a_transfer_of_the_default_lifetime_would_be_refused() {
        let rules = Rules::default();
        let cases = [(0, false), (15_000, false), (39_500, false), (39_501, true), (70_001, true)];
        for (now, expected) in cases {
            let times = BlockTimes::new(&rules, COMMITTED, Timestamp(now));
            assert_eq!(times.is_clock_far_ahead(&rules), expected, "at {now}");
        }
    }

    #[test]
    fn an_orders_next_attempt_is_taken_however_late_in_an_interval_the_last_is_proved_absent() {
        for lifetime_max_ms in [2000, 2500, 3000, 3500, 4000, 60_000] {
            let rules = Rules { lifetime_max_ms, ..Rules::default() };
            let next_attempt =
                COMMITTED.minus(rules.block_interval()).plus(rules.lifetime_max() / 2);
            let times = BlockTimes::new(&rules, COMMITTED, COMMITTED);
            assert_eq!(times.check_margin(next_attempt), Ok(()), "{lifetime_max_ms}");
        }
    }

    #[test]
    fn a_transfer_must_outlive_the_next_block_and_a_full_queue() {
        let cases = [
            // longest lifetime, now, earliest expiry
            (60_000, 0, 11_500),
            (60_000, 10_000, 11_500),
            (60_000, 10_505, 11_505),
            (60_000, 14_000, 15_000),
            (1000, 10_000, 10_750),
        ];
        for case @ (lifetime_max_ms, now, earliest) in cases {
            let rules = Rules { lifetime_max_ms, ..Rules::default() };
            let times = BlockTimes::new(&rules, COMMITTED, Timestamp(now));
            let verdicts = [earliest - 1, earliest].map(|at| times.check_margin(Timestamp(at)));
            assert_eq!(verdicts, [Err(Code::ExpiryTooNear), Ok(())], "{case:?}");
        }
    }
}
