//! Turns what a run recorded into the figures that people read.

mod causes;
mod nodes;
mod record;
mod text;
mod waits;

use std::{collections::BTreeMap, ops::Range, path::Path};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tollway_datadir::read_json;

pub use self::{
    causes::{Causes, Role, Speeds, slowest_execution_ms},
    nodes::{NodeCost, StageTime},
    record::{Class, Gauges, Group, Record, Sample, Stage},
    waits::{Wait, Waits},
};
use crate::limits::{LATENESS_MAX_MS, UNREAD_MAX_MS};

pub const RECORD_FILE: &str = "record.json";
pub const REPORT_FILE: &str = "report.json";

/// The seconds of a run that its figures cover.
#[derive(Clone, Copy, Debug, Default, clap::Args)]
pub struct Window {
    /// Leave the first seconds out of the figures, as a warm-up.
    #[arg(long, default_value_t = 0)]
    pub from_second: usize,
    /// Leave this second and all later ones out of the figures.
    #[arg(long)]
    pub until_second: Option<usize>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub validators: usize,
    pub seconds: Range<usize>,
    /// Funded rows that fell due, a second.
    pub offered: f64,
    /// Payments certified a second.
    pub rate: f64,
    /// Of whichever group fared worst.
    pub p99_ms: Wait,
    /// The worst wait if as many had been certified in each second, but first in, first out.
    #[serde(default)]
    pub fifo_worst_ms: u64,
    pub groups: Vec<GroupWaits>,
    /// Of empty cards at the gates. They are no part of the other figures.
    #[serde(default)]
    pub declines: Option<GroupWaits>,
    pub longest_gap_ms: u64,
    pub lag_max: u64,
    /// Of the whole run: rows by class, and then by outcome.
    pub outcomes: BTreeMap<String, BTreeMap<String, u64>>,
    /// Of the whole run: funded rows that expired, and so were starved (P6).
    #[serde(default)]
    pub expired: u64,
    pub nodes: Vec<NodeCost>,
    pub stages: Vec<StageTime>,
    pub load: LoadCost,
    /// Of the whole run.
    pub timeline: Vec<Second>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupWaits {
    pub name: String,
    pub funded: u64,
    pub never_committed: u64,
    pub p50_ms: Wait,
    pub p99_ms: Wait,
    pub worst_ms: Wait,
}

/// The load tool's own part in the figures.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoadCost {
    pub cores: f64,
    pub sent_late_p99_ms: Wait,
    /// A stall of seconds is under 1% of a long run, and would pass for the network's.
    pub sent_late_worst_ms: Wait,
    pub read_late_p99_ms: Wait,
    pub was_bottleneck: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Second {
    pub offered: u64,
    pub certified: u64,
    /// Of the rows due in this second, in whichever group fared worst.
    pub p99_ms: Wait,
    pub lag: Option<u64>,
    /// The longest time between two commits, of slices or blocks, that ended in this second.
    pub gap_ms: u64,
}

/// Reads and adds up the records of a run's shards. Each path is a record, or its folder.
pub fn gather(paths: &[impl AsRef<Path>]) -> Result<Record> {
    let read = |path: &Path| -> Result<Record> {
        read_json(&if path.is_dir() { path.join(RECORD_FILE) } else { path.to_owned() })
    };
    let (first, rest) = paths.split_first().context("there are no records")?;
    let mut record = read(first.as_ref())?;
    rest.iter().try_for_each(|path| record.merge(read(path.as_ref())?))?;
    Ok(record)
}

impl Report {
    pub fn of(record: &Record, window: Window) -> Self {
        let end = record.seconds.min(window.until_second.unwrap_or(usize::MAX));
        let seconds = window.from_second.min(end)..end;
        let timeline = timeline(record);
        let within = &timeline[seconds.clone()];
        let of_group = |it: &Group| waits(&it.name, it.waits[seconds.clone()].iter().sum());
        let groups: Vec<_> = record.groups.iter().map(of_group).collect();
        let declines: Waits = record.declines.range(seconds.clone()).map(|(_, it)| it).sum();
        let offered: u64 = within.iter().map(|second| second.offered).sum();
        let rate = rate(record, &seconds);
        Self {
            validators: record.validators,
            offered: offered as f64 / seconds.len().max(1) as f64,
            p99_ms: groups.iter().map(|group| group.p99_ms).max().unwrap_or(Wait::Ms(0)),
            fifo_worst_ms: fifo_worst_ms(&timeline, &record.commits_ms(), &seconds),
            longest_gap_ms: within.iter().map(|second| second.gap_ms).max().unwrap_or(0),
            declines: (declines.count() > 0).then(|| waits("declines", declines)),
            lag_max: within.iter().filter_map(|second| second.lag).max().unwrap_or(0),
            outcomes: record.outcomes.clone(),
            expired: record.expired,
            nodes: nodes::costs(record, &seconds, rate),
            stages: nodes::stages(record, &seconds),
            load: load_cost(record),
            seconds,
            rate,
            groups,
            timeline,
        }
    }

    /// The longest wait.
    pub fn worst_ms(&self) -> Wait {
        self.groups.iter().map(|group| group.worst_ms).max().unwrap_or(self.p99_ms)
    }

    /// The CPU time for each transfer of the node that used the most.
    pub fn cpu_us(&self) -> f64 {
        self.nodes.iter().map(|node| node.cpu_us).fold(0.0, f64::max)
    }
}

fn waits(name: &str, waits: Waits) -> GroupWaits {
    GroupWaits {
        name: name.into(),
        funded: waits.count(),
        never_committed: waits.endless(),
        p50_ms: waits.percentile(50),
        p99_ms: waits.percentile(99),
        worst_ms: waits.percentile(100),
    }
}

/// The first second of a run is left out if there is another, since the pipeline starts empty.
fn rate(record: &Record, seconds: &Range<usize>) -> f64 {
    let is_filling = seconds.start == 0 && seconds.len() > 1;
    let seconds = seconds.start + usize::from(is_filling)..seconds.end;
    let certified: u64 = seconds.clone().filter_map(|second| record.certified.get(second)).sum();
    certified as f64 / seconds.len().max(1) as f64
}

/// Within a second, rows are taken to fall due evenly, and its commits to certify equal parts.
fn fifo_worst_ms(timeline: &[Second], commits_ms: &[u64], seconds: &Range<usize>) -> u64 {
    let due_ms = (0..).zip(timeline).flat_map(|(number, &Second { offered, .. }): (u64, _)| {
        (0..offered).map(move |row| 1000 * number + 1000 * row / offered)
    });
    let certified_ms = (0..).zip(timeline).flat_map(|(number, &Second { certified, .. })| {
        let own: Vec<_> = commits_ms.iter().copied().filter(|ms| ms / 1000 == number).collect();
        let commit = move |row| own.get((row * own.len() as u64 / certified) as usize).copied();
        (0..certified).map(move |row| commit(row).unwrap_or(1000 * number))
    });
    let within =
        due_ms.zip(certified_ms).filter(|(due, _)| seconds.contains(&(*due as usize / 1000)));
    within.map(|(due, certified)| certified.saturating_sub(due)).max().unwrap_or(0)
}

fn timeline(record: &Record) -> Vec<Second> {
    let second = |second: usize| {
        let waits = || record.groups.iter().filter_map(|group| group.waits.get(second));
        Second {
            offered: waits().map(Waits::count).sum(),
            certified: record.certified.get(second).copied().unwrap_or(0),
            p99_ms: waits().map(|waits| waits.percentile(99)).max().unwrap_or(Wait::Ms(0)),
            lag: None,
            gap_ms: 0,
        }
    };
    let mut timeline: Vec<_> =
        (0..record.seconds.max(record.certified.len())).map(second).collect();
    for sample in record.nodes.values().flatten() {
        if let Some(second) = timeline.get_mut((sample.at_ms / 1000) as usize) {
            second.lag = second.lag.max(sample.lag);
        }
    }

    // The trace's end closes the last gap, or a chain that halted for good would show none.
    let end_ms = record.seconds as u64 * 1000 - 1;
    let mut moments = Vec::from_iter([0].into_iter().chain(record.commits_ms()));
    moments.extend((moments.last() < Some(&end_ms)).then_some(end_ms));
    for pair in moments.windows(2) {
        let second = &mut timeline[(pair[1] / 1000) as usize];
        second.gap_ms = second.gap_ms.max(pair[1] - pair[0]);
    }
    timeline
}

fn load_cost(record: &Record) -> LoadCost {
    let (sent_late, read_late) =
        (record.send_lateness.percentile(99), record.read_lateness.percentile(99));
    LoadCost {
        cores: record.load_cores,
        sent_late_p99_ms: sent_late,
        sent_late_worst_ms: record.send_lateness.percentile(100),
        read_late_p99_ms: read_late,
        was_bottleneck: sent_late > Wait::Ms(LATENESS_MAX_MS)
            || read_late > Wait::Ms(UNREAD_MAX_MS),
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::Height;

    use super::*;
    use crate::outcomes::Outcome;

    #[test]
    fn a_gap_runs_from_the_last_slices_certificate_whatever_comes_late_or_to_another_shard() {
        let shard = |certificates: &[(u64, u32, u64)]| {
            let mut record = Record::new(999_999, 4);
            for &(height, index, at_ms) in certificates {
                let (height, wait_us) = (Height(height), at_ms * 1000);
                record.add(Class::Unfunded, 0, Outcome::Certified { height, index, wait_us });
            }
            record
        };
        let mut record = shard(&[(1, 0, 60), (1, 20, 490), (2, 0, 990)]);
        record.merge(shard(&[(1, 10, 280), (1, 1, 700)])).unwrap();
        assert_eq!(record.commits_ms(), [60, 280, 490, 990]);
        assert_eq!(timeline(&record)[0].gap_ms, 500);
    }

    #[test]
    fn first_in_first_out_keeps_the_last_of_a_burst_waiting_for_the_whole_backlog() {
        let second = |(offered, certified)| Second {
            offered,
            certified,
            p99_ms: Wait::Ms(0),
            lag: None,
            gap_ms: 0,
        };
        let timeline = [(1000, 1000), (3000, 1000), (3000, 1000)].into_iter().chain([(0, 1000); 4]);
        let timeline: Vec<_> = timeline.map(second).collect();
        let commits_ms: Vec<_> = (0..14).map(|block| 500 * block + 400).collect();
        let worst_ms = [0..1, 0..2, 0..3].map(|it| fifo_worst_ms(&timeline, &commits_ms, &it));
        assert_eq!(worst_ms, [400, 2067, 4067]);
    }
}
