//! Whether a node is too far behind to take submissions (P4).

use tollway_protocol::{Code, Height};

#[derive(Clone, Copy, Debug)]
pub struct Lag {
    /// How far a quorum has committed, or `None` if the node is out of touch with one.
    pub quorum: Option<Height>,
    /// The highest committed block that the node has. After a restart, its disk is ahead of its tip.
    pub stored: Height,
    /// The tip's highest committed block, and its highest that is executed.
    pub ordered: Height,
    pub executed: Height,
}

impl Lag {
    /// A node that lacks the blocks is not ready. One that only has to execute them is overloaded.
    pub fn check(self, k: u64) -> Result<(), Code> {
        let top = self.quorum.ok_or(Code::NotReady)?.max(self.stored);
        // Even with k = 0, each block commits somewhere else a moment before it does here.
        let is_far_below_top = |height| top.above(height) > k.max(1);
        if is_far_below_top(self.ordered) {
            Err(Code::NotReady)
        } else if is_far_below_top(self.executed)
            || self.ordered.max(self.stored).above(self.executed) > k
        {
            Err(Code::Overloaded)
        } else {
            Ok(())
        }
    }

    /// Whether the node fails the check only because it has yet to publish the block that it has just
    /// stored. With k = 0 every node does for a moment of each block, however idle it is.
    pub fn is_momentary(self, k: u64) -> bool {
        let without_that_block = Self { stored: self.ordered, ..self };
        k == 0 && self.check(k) == Err(Code::Overloaded) && without_that_block.check(k).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_admits_only_in_touch_with_a_quorum_and_at_most_k_behind() {
        let (not_ready, overloaded) = (Err(Code::NotReady), Err(Code::Overloaded));
        for (case, k, quorum, [stored, ordered, executed], expected) in [
            ("level", 3, Some(50), [50, 50, 50], Ok(())),
            ("ahead of the last answers", 3, Some(40), [50, 50, 47], Ok(())),
            ("out of touch", 3, None, [50, 50, 50], not_ready),
            ("k behind the quorum", 3, Some(53), [50, 50, 50], Ok(())),
            ("further behind the quorum", 3, Some(54), [50, 50, 50], not_ready),
            ("behind its own disk", 3, Some(50), [60, 50, 50], not_ready),
            ("slow to execute", 3, Some(50), [50, 50, 46], overloaded),
            ("late and slow", 3, Some(52), [50, 50, 48], overloaded),
            ("k = 0, as a block commits", 0, Some(51), [50, 50, 50], Ok(())),
            ("k = 0, behind", 0, Some(52), [50, 50, 50], not_ready),
            ("k = 0, stored and not yet published", 0, Some(50), [51, 50, 50], overloaded),
            ("k = 0, executing", 0, Some(50), [50, 50, 49], overloaded),
        ] {
            let [stored, ordered, executed] = [stored, ordered, executed].map(Height);
            let lag = Lag { quorum: quorum.map(Height), stored, ordered, executed };
            assert_eq!(lag.check(k), expected, "{case}");
        }
    }

    #[test]
    fn a_lag_is_momentary_only_with_k_0_and_one_block_to_publish() {
        for (case, k, quorum, [stored, ordered, executed], expected) in [
            ("stored and not yet published", 0, Some(50), [51, 50, 50], true),
            ("and a quorum has it", 0, Some(51), [51, 50, 50], true),
            ("level", 0, Some(50), [50, 50, 50], false),
            ("two blocks to publish", 0, Some(50), [52, 50, 50], false),
            ("behind the quorum", 0, Some(52), [51, 50, 50], false),
            ("out of touch", 0, None, [51, 50, 50], false),
            ("executing", 0, Some(50), [50, 50, 49], false),
            ("k = 1, with no slack left", 1, Some(50), [51, 50, 49], false),
        ] {
            let [stored, ordered, executed] = [stored, ordered, executed].map(Height);
            let lag = Lag { quorum: quorum.map(Height), stored, ordered, executed };
            assert_eq!(lag.is_momentary(k), expected, "{case}");
        }
    }
}
