//! Stolen time: a process is stopped again and again, as a virtual machine is when its host is busy.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;

/// The longest stall, in mean stalls. A rare long one would be a pause, which is another fault.
const STALL_MAX: f64 = 4.0;

#[derive(Clone, Copy, Debug)]
pub struct Steal {
    /// Of the process's time. From 1 to 99.
    pub percent: u32,
    /// The mean length of one stall.
    pub stall: Duration,
}

impl Steal {
    /// Has `stall` stop the process for one length of time after another, until that fails.
    ///
    /// The rests follow the time that was really taken, so late wake-ups do not change the share.
    pub(super) fn run(self, stall: impl Fn(Duration) -> Result<()>) -> Result<()> {
        let (began, mut stolen) = (Instant::now(), Duration::ZERO);
        loop {
            let exponential = -(1.0 - rand::random::<f64>()).ln();
            let stopped = Instant::now();
            stall(self.stall.mul_f64(exponential.min(STALL_MAX)))?;
            stolen += stopped.elapsed();
            thread::sleep((stolen * 100 / self.percent).saturating_sub(began.elapsed()));
        }
    }
}
