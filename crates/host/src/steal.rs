//! The time that a virtual machine's host gives to others while the machine wants a core, as Linux counts it.
//!
//! The kernel's counts of how long threads wait for a core hardly show it, and they rise with the node's own work.

use std::{fs, mem::replace, time::Duration};

/// For [`crate::Host::read_steal_from`]. Where the system has no such count, it gives zero.
pub fn of_this_machine() -> impl FnMut() -> Duration + Send {
    let read = || Ticks::parse(&fs::read_to_string("/proc/stat").unwrap_or_default());
    let mut last: Option<Ticks> = read();
    move || {
        let ticks: Option<Ticks> = read();
        let both = replace(&mut last, ticks).zip(ticks);
        both.map_or(Duration::ZERO, |(earlier, ticks)| ticks.steal_since(earlier))
    }
}

/// Of all cores, since the machine started.
#[derive(Clone, Copy)]
struct Ticks {
    busy: u64,
    stolen: u64,
}

impl Ticks {
    fn parse(stat: &str) -> Option<Self> {
        let counts = stat.lines().next()?.strip_prefix("cpu ")?.split_whitespace();
        let counts: Vec<u64> = counts.map(|count| count.parse().ok()).collect::<Option<_>>()?;
        let [user, nice, system, _idle, _disk, hard, soft, stolen] = *counts.first_chunk()?;
        Some(Self { busy: user + nice + system + hard + soft, stolen })
    }

    /// Idle time is left out. Otherwise a node that sheds its work would no longer seem starved.
    fn steal_since(self, earlier: Self) -> Duration {
        let stolen: u64 = self.stolen.saturating_sub(earlier.stolen);
        let wanted: u64 = stolen + self.busy.saturating_sub(earlier.busy);
        Duration::from_secs_f64(stolen as f64 / wanted.max(1) as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn steal_is_a_part_of_the_time_that_was_wanted_however_much_was_idle() {
        let earlier = Ticks::parse("cpu  10 10 10 10 10 10 10 10 0 0\ncpu0 1 1").unwrap();
        for (stat, steal_ms) in [
            ("cpu  20 20 20 10 10 15 25 60 0 0", Some(500)),
            ("cpu  20 20 20 9000 900 15 25 60 0 0", Some(500)),
            ("cpu  10 10 10 99 10 10 10 10 0 0", Some(0)),
            ("cpu  20 20 20 10 10 15 25 0", Some(0)),
            ("cpu  20 20 20 10", None),
            ("", None),
        ] {
            let steal = Ticks::parse(stat).map(|ticks| ticks.steal_since(earlier).as_millis());
            assert_eq!(steal, steal_ms, "{stat}");
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn this_kernels_counts_can_be_read() {
        assert!(Ticks::parse(&fs::read_to_string("/proc/stat").unwrap()).is_some());
    }
}
