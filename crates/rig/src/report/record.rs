//! All that a run measured, second by second, in a form that adds up over shards.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use tollway_protocol::Height;

use super::Waits;
use crate::{local::Usage, outcomes::Outcome};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub validators: usize,
    /// The length of the trace, rounded up.
    pub seconds: usize,
    pub groups: Vec<Group>,
    /// By the second in which each fell due: how long the gates waited to hear that a card is empty.
    #[serde(default)]
    pub declines: BTreeMap<usize, Waits>,
    /// Payments certified in each second, whenever they were due.
    pub certified: Vec<u64>,
    /// By millisecond: the last position in the ledger whose certificate was verified in it.
    pub reached: BTreeMap<u64, (Height, u32)>,
    /// Rows by class, and then by outcome.
    pub outcomes: BTreeMap<String, BTreeMap<String, u64>>,
    /// Funded rows whose bytes expired, even if they were signed again and then certified.
    #[serde(default)]
    pub expired: u64,
    pub nodes: BTreeMap<usize, Vec<Sample>>,
    /// How far apart the samples with gauges are.
    #[serde(default)]
    pub scrape_seconds: usize,
    pub send_lateness: Waits,
    pub read_lateness: Waits,
    pub load_cores: f64,
}

/// The riders, the gates, or one hot sender.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Group {
    pub name: String,
    /// The waits of the funded rows that fell due in each second.
    pub waits: Vec<Waits>,
}

#[derive(Clone, Copy, Debug)]
pub enum Class {
    Funded { group: usize },
    Unfunded,
    Invalid,
    Forged,
    Repeat,
    Expiring,
    Raced,
}

/// One node at one moment. What it did not answer is missing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at_ms: u64,
    /// Blocks ordered and not yet executed.
    pub lag: Option<u64>,
    pub usage: Option<Usage>,
    pub gauges: Option<Gauges>,
}

/// Totals since the node started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Gauges {
    pub sent_bytes: f64,
    pub received_bytes: f64,
    pub stages: BTreeMap<String, Stage>,
    /// Every series that has no label, by its name without `tollway_`.
    #[serde(default)]
    pub series: BTreeMap<String, f64>,
    /// By kind.
    #[serde(default)]
    pub events: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stage {
    pub seconds: f64,
    pub count: f64,
    /// Bounds in seconds, ascending, each with how many observations were within it.
    pub buckets: Vec<(f64, f64)>,
}

impl Record {
    pub fn new(length_us: u64, validators: usize) -> Self {
        Self { seconds: second(length_us) + 1, validators, ..Self::default() }
    }

    pub fn name_groups(&mut self, names: Vec<String>) {
        let group = |name| Group { name, waits: vec![Waits::default(); self.seconds] };
        self.groups = names.into_iter().map(group).collect();
    }

    pub fn add(&mut self, class: Class, due_us: u64, outcome: Outcome) {
        let outcome_name = match outcome {
            Outcome::Certified { .. } => "certified",
            Outcome::Refused(code) => code.name(),
            Outcome::Unknown => "unknown",
        };
        *entry(entry(&mut self.outcomes, class.name()), outcome_name) += 1;

        if let (
            Class::Funded { .. } | Class::Unfunded,
            Outcome::Certified { height, index, wait_us },
        ) = (class, outcome)
        {
            self.count_certified(second(due_us + wait_us), 1);
            self.note_certificate((due_us + wait_us) / 1000, (height, index));
        }
        if let Class::Funded { group } = class {
            let waits = &mut self.groups[group].waits[second(due_us)];
            match outcome {
                Outcome::Certified { wait_us, .. } => waits.record(Duration::from_micros(wait_us)),
                Outcome::Refused(_) | Outcome::Unknown => waits.record_endless(),
            }
        }
    }

    pub fn add_decline(&mut self, due_us: u64, wait: Option<Duration>) {
        let waits = self.declines.entry(second(due_us)).or_default();
        match wait {
            Some(wait) => waits.record(wait),
            None => waits.record_endless(),
        }
    }

    pub fn last_height(&self) -> Option<Height> {
        self.reached.values().map(|&(height, _)| height).max()
    }

    /// Each millisecond in which a certificate reached further into the ledger than any before. So every slice
    /// counts, and a straggler's certificate from an earlier one hides no pause.
    pub fn commits_ms(&self) -> Vec<u64> {
        let (mut furthest, mut moments) = (None, Vec::new());
        for (&at_ms, &position) in &self.reached {
            if Some(position) > furthest {
                furthest = Some(position);
                moments.push(at_ms);
            }
        }
        moments
    }

    /// Adds another shard of the same trace.
    pub fn merge(&mut self, other: Self) -> anyhow::Result<()> {
        let shape = |record: &Self| {
            (
                record.seconds,
                record.groups.iter().map(|group| group.name.clone()).collect::<Vec<_>>(),
            )
        };
        anyhow::ensure!(shape(self) == shape(&other), "the records are of different traces");
        for (ours, theirs) in self.groups.iter_mut().zip(&other.groups) {
            ours.waits.iter_mut().zip(&theirs.waits).for_each(|(ours, theirs)| ours.merge(theirs));
        }
        for (second, waits) in &other.declines {
            self.declines.entry(*second).or_default().merge(waits);
        }
        for (second, count) in other.certified.into_iter().enumerate() {
            self.count_certified(second, count);
        }
        for (at_ms, position) in other.reached {
            self.note_certificate(at_ms, position);
        }
        for (class, outcomes) in other.outcomes {
            for (outcome, count) in outcomes {
                *entry(entry(&mut self.outcomes, &class), &outcome) += count;
            }
        }
        self.expired += other.expired;
        self.nodes.extend(other.nodes);
        self.scrape_seconds = self.scrape_seconds.max(other.scrape_seconds);
        self.send_lateness.merge(&other.send_lateness);
        self.read_lateness.merge(&other.read_lateness);
        self.load_cores += other.load_cores;
        Ok(())
    }

    fn count_certified(&mut self, second: usize, count: u64) {
        self.certified.resize(self.certified.len().max(second + 1), 0);
        self.certified[second] += count;
    }

    fn note_certificate(&mut self, at_ms: u64, position: (Height, u32)) {
        let last = self.reached.entry(at_ms).or_insert(position);
        *last = position.max(*last);
    }
}

impl Class {
    fn name(self) -> &'static str {
        match self {
            Self::Funded { .. } => "funded",
            Self::Unfunded => "unfunded",
            Self::Invalid => "invalid",
            Self::Forged => "forged",
            Self::Repeat => "repeat",
            Self::Expiring => "expiring",
            Self::Raced => "raced",
        }
    }
}

fn second(at_us: u64) -> usize {
    (at_us / 1_000_000) as usize
}

/// As `BTreeMap::entry`, without making a string for each of millions of rows.
fn entry<'a, T: Default>(map: &'a mut BTreeMap<String, T>, key: &str) -> &'a mut T {
    if !map.contains_key(key) {
        map.insert(key.to_owned(), T::default());
    }
    map.get_mut(key).expect("it was just inserted")
}
