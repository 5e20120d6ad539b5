//! What a validator promises with each answer about its progress, so that a gateway can send a transfer
//! on before a quorum has answered.
//!
//! One that says "I have voted to finalize nothing above h" does not vote above h + 2 for a while that a
//! healthy chain takes anyway, so nobody waits. A gateway that holds a quorum's promises then knows a height
//! that no certificate is above, as long as its own clock has not stopped. It may have, so no answer to a
//! client rests on this.

use std::time::{Duration, SystemTime};

use tollway_protocol::{Height, Rules};

use super::limits::PROMISED_BLOCKS;

/// How long a promise binds. Gateways count on it, so only a new protocol version may shorten it.
pub(super) fn term(rules: &Rules) -> Duration {
    if rules.k <= PROMISED_BLOCKS {
        // It would seldom let a gateway go ahead.
        Duration::ZERO
    } else if rules.slices() > 1 {
        // A block with no slices is just over an interval before the first slice of the next but one.
        rules.block_interval()
    } else {
        rules.block_interval() * 3 / 2
    }
}

/// The heights that this validator has lately stopped answering with, and when their promises end.
#[derive(Default)]
pub struct Promises(Vec<(Height, SystemTime)>);

impl Promises {
    /// How long to hold back a vote at `height`. Until `now` the validator's answer was `voted`.
    pub fn delay(
        &mut self,
        rules: &Rules,
        voted: Height,
        height: Height,
        now: SystemTime,
    ) -> Duration {
        self.0.retain(|&(_, end)| end > now);
        if height > voted {
            self.0.push((voted, now + term(rules)));
        }
        let binding = self.0.iter().filter(|&&(said, _)| height.above(said) > PROMISED_BLOCKS);
        binding.filter_map(|(_, end)| end.duration_since(now).ok()).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::Version;

    use super::*;

    #[test]
    fn no_slice_waits_after_a_block_that_had_none() {
        let (rules, mut promises) =
            (Rules { version: Version::SLICES, ..Rules::default() }, Promises::default());
        let close = SystemTime::UNIX_EPOCH;
        let mut delay =
            |height: u64, now| promises.delay(&rules, Height(height - 1), Height(height), now);
        assert_eq!(delay(11, close), Duration::ZERO);
        assert_eq!(delay(12, close + rules.slice_spacing()), Duration::ZERO);
        assert_eq!(
            delay(13, close + rules.block_interval() + rules.slice_spacing()),
            Duration::ZERO
        );
    }

    #[test]
    fn a_vote_waits_only_if_it_is_over_two_above_a_recent_answer() {
        // Each vote has a height, a time and a delay. The validator begins at height 10.
        type Votes<'a> = &'a [(u64, u64, u64)];
        let cases: [(&str, u64, Votes); 5] = [
            ("a healthy chain", 3, &[(11, 0, 0), (12, 500, 0), (13, 1000, 0), (14, 1250, 0)]),
            ("a chain in a hurry", 3, &[(11, 0, 0), (12, 50, 0), (13, 100, 650), (14, 760, 40)]),
            ("a validator that catches up", 3, &[(20, 0, 750), (21, 500, 250), (22, 1000, 0)]),
            ("one height twice", 3, &[(13, 0, 750), (13, 100, 650)]),
            ("no promise with a small k", 2, &[(20, 0, 0)]),
        ];
        for (case, k, votes) in cases {
            let (mut promises, mut voted) = (Promises::default(), Height(10));
            let rules = Rules { k, ..Rules::default() };
            for &(height, at_ms, delay_ms) in votes {
                let now = SystemTime::UNIX_EPOCH + Duration::from_millis(at_ms);
                let delay = promises.delay(&rules, voted, Height(height), now);
                assert_eq!(delay, Duration::from_millis(delay_ms), "{case}, at {height}");
                voted = Height(height);
            }
        }
    }
}
