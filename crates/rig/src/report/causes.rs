//! Why waits were long: where each node's time went, and what the nodes were doing in each second.

use std::{
    collections::BTreeMap,
    fmt::{self, Display, Formatter},
    ops::Range,
};

use super::{Gauges, Record, Report, nodes::steps};

/// The stages of a transfer's way, in order, each with its column's name.
const STAGES: [(&str, &str); 8] = [
    ("intake", "intake"),
    ("cut_arrives", "cut"),
    ("assemble", "assemble"),
    ("await_base", "base"),
    ("derive", "derive"),
    ("save", "save"),
    (COMMIT, "commit"),
    (EXECUTE, "execute"),
];
const COMMIT: &str = "block_time_to_commit";
const EXECUTE: &str = "execute";

/// A larger network is shown by those that execute for longest.
const NODES_SHOWN_MAX: usize = 16;

/// The most frequent few of a row's events are shown.
const EVENTS_SHOWN_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Liar,
    Slow,
    Victim,
}

pub struct Causes<'a> {
    pub record: &'a Record,
    pub report: &'a Report,
    /// By node. Liars' figures are left out of the sums.
    pub roles: BTreeMap<usize, Role>,
}

/// One node's readings over some seconds, in pairs between which it neither restarted nor missed one.
struct Stretch<'a> {
    node: usize,
    seconds: f64,
    steps: Vec<(&'a Gauges, &'a Gauges)>,
}

/// How the usual node and the slowest fared, of those that neither lied nor failed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Speeds {
    /// The means of the median node: from a block's time to its commit, and to have a first vote synced.
    pub commit_ms: f64,
    pub vote_sync_ms: f64,
    /// The share of the time in which the median node was executing.
    pub executing: f64,
    pub median_derive_ms: f64,
    pub slowest_derive_ms: f64,
}

/// The mean time to execute a block, at the node that took longest.
pub fn slowest_execution_ms(record: &Record, seconds: &Range<usize>) -> u64 {
    stretches(record, seconds).iter().map(|it| it.stage_ms(EXECUTE) as u64).max().unwrap_or(0)
}

/// Of the nodes that answered in that time.
fn stretches<'a>(record: &'a Record, seconds: &Range<usize>) -> Vec<Stretch<'a>> {
    let mut stretches = Vec::new();
    for (&node, samples) in &record.nodes {
        let mut stretch = Stretch { node, seconds: 0.0, steps: Vec::new() };
        for ((start_ms, before), (end_ms, after)) in
            steps(samples, seconds, |sample| sample.gauges.as_ref())
        {
            let is_unbroken = end_ms - start_ms < 1500 * record.scrape_seconds as u64;
            if is_unbroken && after.sent_bytes >= before.sent_bytes {
                stretch.seconds += (end_ms - start_ms) as f64 / 1000.0;
                stretch.steps.push((before, after));
            }
        }
        if stretch.seconds > 0.0 {
            stretches.push(stretch);
        }
    }
    stretches
}

impl Causes<'_> {
    pub fn speeds(&self) -> Speeds {
        let mut sound = stretches(self.record, &self.report.seconds);
        sound.retain(|it| matches!(self.roles.get(&it.node), None | Some(Role::Slow)));
        let means_ms = |stage| sound.iter().map(move |stretch| stretch.stage_ms(stage));
        Speeds {
            commit_ms: median(means_ms(COMMIT)),
            vote_sync_ms: median(means_ms("step_4_notarize_vote")),
            executing: median(sound.iter().map(Stretch::executing)),
            median_derive_ms: median(means_ms("derive")),
            slowest_derive_ms: means_ms("derive").fold(0.0, f64::max),
        }
    }

    fn write_nodes(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let mut stretches = stretches(self.record, &self.report.seconds);
        stretches.sort_by(|one, other| other.executing().total_cmp(&one.executing()));
        write!(out, "node role   voting% executing%")?;
        STAGES.iter().try_for_each(|(_, name)| write!(out, " {name:>8}"))?;
        writeln!(out)?;
        for stretch in stretches.iter().take(NODES_SHOWN_MAX) {
            let role = match self.roles.get(&stretch.node) {
                Some(Role::Liar) => "liar",
                Some(Role::Slow) => "slow",
                Some(Role::Victim) => "victim",
                None => "",
            };
            let (voting, executing) =
                (100.0 * stretch.level("voting"), 100.0 * stretch.executing());
            write!(out, "{:4} {role:6} {voting:7.0} {executing:10.0}", stretch.node)?;
            STAGES
                .iter()
                .try_for_each(|(stage, _)| write!(out, " {:8.0}", stretch.stage_ms(stage)))?;
            writeln!(out)?;
        }
        Ok(())
    }

    fn write_seconds(&self, out: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            out,
            "from   p99 ms voting ordered  budget backlog  queued forwarded recalled commit  \
             execute (node)  events"
        )?;
        let length = self.record.scrape_seconds.max(1);
        for (number, seconds) in self.report.timeline.chunks(length).enumerate() {
            let from = number * length;
            let mut honest = stretches(self.record, &(from..from + length));
            honest.retain(|stretch| self.roles.get(&stretch.node) != Some(&Role::Liar));
            let voters = Vec::from_iter(honest.iter().filter(|it| it.level("voting") > 0.0));
            let of_voters =
                |figure: &dyn Fn(&Stretch<'_>) -> f64| median(voters.iter().map(|it| figure(it)));
            let p99_ms =
                seconds.iter().map(|second| second.p99_ms).max().expect("no chunk is empty");
            write!(out, "{from:4} {p99_ms:>8} {:6}", voters.len())?;
            write!(out, " {:7.0}", of_voters(&|it| it.rate("ordered_transfers_total")))?;
            write!(out, " {:7.0}", of_voters(&|it| it.level("budget_transfers")))?;
            write!(out, " {:7.0}", of_voters(&|it| it.level("backlog_transfers")))?;
            write!(out, " {:7.0}", total(honest.iter().map(|it| it.level("gateway_queued"))))?;
            write!(
                out,
                " {:9.0}",
                total(honest.iter().map(|it| it.rate("gateway_forwarded_total")))
            )?;
            write!(
                out,
                " {:8.0}",
                total(honest.iter().map(|it| it.rate("gateway_recalled_total")))
            )?;
            write!(out, " {:6.0}", of_voters(&|it| it.stage_ms(COMMIT)))?;
            let executions = voters.iter().map(|it| (it.stage_ms(EXECUTE) as u64, it.node));
            match executions.max() {
                Some((ms, node)) => write!(out, " {ms:8} {:6}", format!("({node})"))?,
                None => write!(out, " {:>8} {:6}", "-", "")?,
            }
            writeln!(out, "  {}", events(&honest))?;
        }
        Ok(())
    }
}

impl Display for Causes<'_> {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        self.write_seconds(out)?;
        writeln!(out)?;
        self.write_nodes(out)
    }
}

impl Stretch<'_> {
    fn growth(&self, read: impl Fn(&Gauges) -> Option<f64>) -> f64 {
        let read = |gauges| read(gauges).unwrap_or(0.0);
        total(self.steps.iter().map(|&(before, after)| read(after) - read(before)))
    }

    /// How much a counter grew in a second.
    fn rate(&self, series: &str) -> f64 {
        self.growth(|gauges| gauges.series.get(series).copied()) / self.seconds
    }

    /// The mean of a gauge.
    fn level(&self, series: &str) -> f64 {
        let readings = self.steps.iter().filter_map(|(_, after)| after.series.get(series).copied());
        total(readings) / self.steps.len() as f64
    }

    fn stage_seconds(&self, stage: &str) -> f64 {
        self.growth(|gauges| Some(gauges.stages.get(stage)?.seconds))
    }

    /// The mean. A node notes a wait for execution only if it had one, so that is spread over all blocks.
    fn stage_ms(&self, stage: &str) -> f64 {
        let counted = if stage == "await_base" { "derive" } else { stage };
        let count = self.growth(|gauges| Some(gauges.stages.get(counted)?.count));
        1000.0 * self.stage_seconds(stage) / count.max(1.0)
    }

    /// The share of the time in which a block was being executed. Near 1, the node can go no faster.
    fn executing(&self) -> f64 {
        self.stage_seconds(EXECUTE) / self.seconds
    }
}

fn events(stretches: &[Stretch<'_>]) -> String {
    let mut counts = BTreeMap::<&str, f64>::new();
    for (before, after) in stretches.iter().flat_map(|stretch| &stretch.steps) {
        for (kind, count) in &after.events {
            *counts.entry(kind).or_default() += count - before.events.get(kind).unwrap_or(&0.0);
        }
    }
    let mut counts = Vec::from_iter(counts.into_iter().filter(|(_, count)| *count > 0.0));
    counts.sort_by(|(_, one), (_, other)| other.total_cmp(one));
    let shown = counts.iter().take(EVENTS_SHOWN_MAX).map(|(kind, count)| format!("{kind}:{count}"));
    Vec::from_iter(shown).join(" ")
}

/// The standard sum of no numbers is -0, which prints with its sign.
fn total(values: impl Iterator<Item = f64>) -> f64 {
    values.fold(0.0, |total, value| total + value)
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied().unwrap_or(0.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::report::{Sample, Stage, Window};

    /// A node that has run for `age` seconds, and executes two blocks a second in `execute_ms` each.
    fn sample(second: u64, age: u32, execute_ms: f64) -> Sample {
        let age = f64::from(age);
        let execute =
            Stage { seconds: age * execute_ms / 500.0, count: 2.0 * age, ..Stage::default() };
        let gauges = Gauges {
            sent_bytes: age,
            stages: [(EXECUTE.into(), execute)].into(),
            series: [("voting".into(), 1.0), ("gateway_forwarded_total".into(), 7.0 * age)].into(),
            events: [("complained".into(), age)].into(),
            ..Gauges::default()
        };
        Sample { at_ms: 1000 * second, gauges: Some(gauges), ..Sample::default() }
    }

    #[test]
    fn the_slowest_voter_is_named_and_liars_and_restarts_spoil_no_sum() {
        let mut record = Record { scrape_seconds: 1, ..Record::new(1_999_999, 4) };
        let node = |ages: [u32; 3], ms| {
            Vec::from_iter((0..).zip(ages).map(|(at, age)| sample(at, age, ms)))
        };
        record.nodes =
            [(0, node([5, 6, 1], 100.0)), (1, node([5, 6, 7], 250.0)), (2, node([5, 6, 7], 500.0))]
                .into();
        let report = Report::of(&record, Window::default());
        let roles = [(1, Role::Slow), (2, Role::Liar)].into();
        let text = Causes { record: &record, report: &report, roles }.to_string();
        let lines = Vec::from_iter(
            text.lines().map(|line| Vec::from_iter(line.split_whitespace()).join(" ")),
        );
        assert_eq!(lines[1], "0 0 2 0 0 0 0 14 0 0 250 (1) complained:2");
        assert_eq!(lines[2], "1 0 1 0 0 0 0 7 0 0 250 (1) complained:1");
        assert_eq!(lines[6], "1 slow 100 50 0 0 0 0 0 0 0 250");
    }

    #[test]
    fn speeds_are_those_of_the_median_and_the_slowest_that_neither_lied_nor_failed() {
        let mut record = Record { scrape_seconds: 1, ..Record::new(1_999_999, 5) };
        for (node, ms) in [125.0, 250.0, 500.0, 1000.0, 2000.0].into_iter().enumerate() {
            let mut samples = vec![sample(0, 5, ms), sample(1, 6, ms)];
            for gauges in samples.iter_mut().flat_map(|sample| &mut sample.gauges) {
                let stage = gauges.stages[EXECUTE].clone();
                gauges.stages.extend(["derive", COMMIT].map(|name| (name.into(), stage.clone())));
            }
            record.nodes.insert(node, samples);
        }
        let report = Report::of(&record, Window::default());
        let roles = [(2, Role::Slow), (3, Role::Liar), (4, Role::Victim)].into();
        let expected = Speeds {
            commit_ms: 250.0,
            vote_sync_ms: 0.0,
            executing: 0.5,
            median_derive_ms: 250.0,
            slowest_derive_ms: 500.0,
        };
        assert_eq!(Causes { record: &record, report: &report, roles }.speeds(), expected);
    }
}
