//! What the nodes' own counters say about a stretch of a run.

use std::{collections::BTreeMap, ops::Range};

use serde::{Deserialize, Serialize};

use super::{Record, Sample, Stage};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeCost {
    pub node: usize,
    pub cores: f64,
    /// The node's whole CPU time over the transfers certified.
    pub cpu_us: f64,
    pub resident_mb: u64,
    pub private_mb: u64,
    /// To and from its peers.
    pub sent_mb_s: f64,
    pub received_mb_s: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageTime {
    pub stage: String,
    pub count: u64,
    pub mean_ms: f64,
    /// The bound of the bucket that the p99 falls in, unless it is beyond the last.
    pub p99_within_ms: Option<f64>,
}

pub fn costs(record: &Record, seconds: &Range<usize>, rate: f64) -> Vec<NodeCost> {
    let cost = |(&node, samples): (&usize, &Vec<Sample>)| {
        let cores = per_second(samples, seconds, |sample| Some(sample.usage?.cpu_seconds));
        let bytes = |read: fn(&Sample) -> Option<f64>| per_second(samples, seconds, read) / 1e6;
        let usages = || samples.iter().filter_map(|sample| sample.usage);
        NodeCost {
            node,
            cores,
            cpu_us: cores * 1e6 / rate.max(1.0),
            resident_mb: usages().map(|usage| usage.resident_bytes).max().unwrap_or(0) / 1_000_000,
            private_mb: usages().map(|usage| usage.private_bytes).max().unwrap_or(0) / 1_000_000,
            sent_mb_s: bytes(|sample| Some(sample.gauges.as_ref()?.sent_bytes)),
            received_mb_s: bytes(|sample| Some(sample.gauges.as_ref()?.received_bytes)),
        }
    };
    record.nodes.iter().map(cost).collect()
}

/// Over all nodes.
pub fn stages(record: &Record, seconds: &Range<usize>) -> Vec<StageTime> {
    let mut totals = BTreeMap::<&str, Stage>::new();
    let never_seen = Stage::default();
    for samples in record.nodes.values() {
        for ((_, before), (_, after)) in steps(samples, seconds, |sample| sample.gauges.as_ref()) {
            for (name, after) in &after.stages {
                let before = before.stages.get(name).unwrap_or(&never_seen);
                if after.count > before.count {
                    add_growth(totals.entry(name).or_default(), before, after);
                }
            }
        }
    }
    let time = |(stage, total): (&str, Stage)| {
        let p99 = total.buckets.iter().find(|(_, within)| *within >= total.count * 0.99);
        StageTime {
            stage: stage.to_owned(),
            count: total.count as u64,
            mean_ms: total.seconds * 1e3 / total.count,
            p99_within_ms: p99.map(|(bound, _)| bound * 1e3),
        }
    };
    totals.into_iter().map(time).collect()
}

fn add_growth(total: &mut Stage, before: &Stage, after: &Stage) {
    total.seconds += after.seconds - before.seconds;
    total.count += after.count - before.count;
    total.buckets.resize(after.buckets.len(), (0.0, 0.0));
    for (number, (total, &(bound, within))) in
        total.buckets.iter_mut().zip(&after.buckets).enumerate()
    {
        let earlier = before.buckets.get(number).map_or(0.0, |(_, within)| *within);
        *total = (bound, total.1 + within - earlier);
    }
}

/// How fast a counter grew, leaving out any step over which a restart reset it.
fn per_second(samples: &[Sample], seconds: &Range<usize>, read: fn(&Sample) -> Option<f64>) -> f64 {
    let (mut growth, mut elapsed_ms) = (0.0, 0);
    for ((start_ms, before), (end_ms, after)) in steps(samples, seconds, read) {
        if after >= before {
            growth += after - before;
            elapsed_ms += end_ms - start_ms;
        }
    }
    growth * 1e3 / elapsed_ms.max(1) as f64
}

/// Each reading with the next, for the steps that lie mostly within `seconds`.
pub(super) fn steps<'a, T: Copy>(
    samples: &'a [Sample],
    seconds: &Range<usize>,
    read: fn(&'a Sample) -> Option<T>,
) -> Vec<((u64, T), (u64, T))> {
    let readings = || samples.iter().filter_map(|sample| Some((sample.at_ms, read(sample)?)));
    let is_within = |((start_ms, _), (end_ms, _)): &((u64, T), (u64, T))| {
        seconds.contains(&((start_ms.midpoint(*end_ms) / 1000) as usize))
    };
    readings().zip(readings().skip(1)).filter(is_within).collect()
}
