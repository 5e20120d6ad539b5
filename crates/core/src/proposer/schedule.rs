//! When the slices of one block are cut: each once it is due and the last is notarized, until the block's time.
//!
//! So slow views leave fewer slices, with nothing to measure. The close can be up to a view late, which costs
//! less than leaving the time before it unused. That moves no block's date.

use tollway_protocol::{Header, Rules, Timestamp};

#[derive(Clone, Copy)]
pub struct Schedule {
    pub rules: Rules,
    /// The block's.
    pub time: Timestamp,
}

impl Schedule {
    /// The slice to cut after number `last`, or `None` if the block is to be closed. One that is late is cut at
    /// once, and any before it are left out.
    pub fn next(&self, last: u8, now: Timestamp) -> Option<u8> {
        let mut later = last + 1..self.rules.slices();
        let next = later.clone().rfind(|&slice| self.due(slice) <= now).or(later.next());
        next.filter(|_| now < self.time)
    }

    /// A slice is cut only while the `last_final` view is recent. Once commits take an interval, slices would only
    /// hold up the closes.
    pub fn is_recent(&self, last_final: &Header, now: Timestamp) -> bool {
        let due = self.rules.slice_time(last_final.time, last_final.slice());
        now < due.plus(self.rules.block_interval())
    }

    pub fn due(&self, slice: u8) -> Timestamp {
        self.rules.slice_time(self.time, Some(slice))
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::Version;

    use super::*;

    /// When each slice of the block of time 500 is cut, if the one before was at 0 and there is always work.
    fn cuts(view_ms: u64) -> Vec<u64> {
        let rules = Rules { version: Version::SLICES, ..Rules::default() };
        let schedule = Schedule { rules, time: Timestamp(500) };
        let (mut cuts, mut last, mut now) = (Vec::new(), 0, Timestamp(view_ms));
        while let Some(slice) = schedule.next(last, now) {
            let cut_at = now.max(schedule.due(slice));
            cuts.push(cut_at.0);
            (last, now) = (slice, Timestamp(cut_at.0 + view_ms));
        }
        cuts
    }

    #[test]
    fn slower_views_leave_fewer_slices_and_no_gap_is_longer_than_a_view() {
        assert_eq!(cuts(50), [63, 125, 188, 250, 313, 375, 438]);
        assert_eq!(cuts(90), [90, 180, 270, 360, 450]);
        assert_eq!(cuts(150), [150, 300, 450]);
        assert_eq!(cuts(260), [260]);
        assert_eq!(cuts(500), [0; 0]);
    }
}
