//! How late a leader may be. The bound follows delays that the leader does not control, and it grows
//! while evictions do not help.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use tollway_protocol::Rules;

use super::limits::{
    ALLOWANCE, DELAY_SAMPLES, ROUND_TRIPS_ALLOWED, SILENT_SYNCS_MAX, STRIKE_FACTOR, STRIKE_LASTS,
    STRIKES_FREE, STRIKES_MAX, SYNC_MAX, SYNCS_ALLOWED, TWO_VIEWS_SYNCS,
};

#[derive(Clone, Copy, Debug)]
pub struct Delays {
    /// How long a quorum takes to answer this node.
    pub round_trip: Duration,
    /// How long this node takes to sync a vote.
    pub sync: Duration,
    /// How long a sync takes on the slowest disk that a quorum needs.
    pub quorum_sync: Duration,
}

impl Delays {
    /// What the quorum's disks alone can make two views take.
    pub(super) fn two_views(&self) -> Duration {
        self.quorum_sync.min(SYNC_MAX) * TWO_VIEWS_SYNCS
    }
}

pub(super) struct Bound {
    interval: Duration,
    allowance: Duration,
    /// When the last strike will have been forgiven.
    forgiven_at: SystemTime,
}

impl Bound {
    pub fn new(rules: &Rules, now: SystemTime) -> Self {
        // With k = 0 the leader executes its block before sending it, and then the voters do.
        let execution = if rules.k == 0 { rules.block_interval() } else { Duration::ZERO };
        Self {
            interval: rules.block_interval(),
            allowance: ALLOWANCE + execution,
            forgiven_at: now,
        }
    }

    pub fn get(&self, delays: Delays, now: SystemTime) -> Duration {
        let usual = self.allowing(delays.round_trip, delays.sync * SYNCS_ALLOWED, now);
        usual.max(delays.two_views().saturating_sub(self.interval))
    }

    /// No frame waits for a disk, so however slow the disks are or were, a dead leader is soon passed over.
    pub fn for_frames(&self, delays: Delays, now: SystemTime) -> Duration {
        self.allowing(delays.round_trip, (delays.sync * SYNCS_ALLOWED).min(SILENT_SYNCS_MAX), now)
    }

    fn allowing(&self, round_trip: Duration, syncs: Duration, now: SystemTime) -> Duration {
        let growth = STRIKE_FACTOR.powi(self.strikes(now).saturating_sub(STRIKES_FREE) as i32);
        (self.allowance + round_trip * ROUND_TRIPS_ALLOWED + syncs).mul_f64(growth)
    }

    pub fn strikes(&self, now: SystemTime) -> u32 {
        let left = self.forgiven_at.duration_since(now).unwrap_or_default();
        left.div_duration_f64(STRIKE_LASTS).ceil() as u32
    }

    pub fn strike(&mut self, now: SystemTime) {
        let latest = now + STRIKE_LASTS * STRIKES_MAX;
        self.forgiven_at = (self.forgiven_at.max(now) + STRIKE_LASTS).min(latest);
    }
}

/// The last few times that something took.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delay(VecDeque<Duration>);

impl Delay {
    pub fn record(&mut self, took: Duration) {
        self.0.push_front(took);
        self.0.truncate(DELAY_SAMPLES);
    }

    pub fn longest(&self) -> Duration {
        self.0.iter().max().copied().unwrap_or_default()
    }

    /// Zero until there is a sample.
    pub fn median(&self) -> Duration {
        let mut samples = Vec::from(self.0.clone());
        samples.sort_unstable();
        samples.get(samples.len() / 2).copied().unwrap_or_default()
    }
}
