//! `tollway-rig model`: the targets for a failing third of the validators, on an eighth of the full network.
//!
//! Each scenario is a `bench` command, and a list of figures with their targets. `journal/runs/small-model.md`
//! says how the numbers here were chosen, and where the model misleads.

use std::{fmt, path::PathBuf};

use anyhow::Result;
use clap::{Parser, ValueEnum};

use crate::{
    bench::{Bench, Cores, Outcome, returns_ms},
    report::{Report, Wait, Window, slowest_execution_ms},
};

/// One core for eight, and an eighth of the accounts, the blocks and the link. The rate fills the honest
/// lanes' equal parts as far as 90,000/s does among 100, and with this round trip a calm commit takes as long.
const NETWORK: &str = "--validators 10 --threads 1 --pin 1 --pin-load --accounts 1500000 --rate 11760 \
    --sign-ahead 30000 --round-trip-ms 50 --link-mbit-s 125 \
    --init-arg=--block-transfers-floor=9375 --init-arg=--lanes-transfers-max=60000";

const OUTAGE: &str = "--slow 2 --stall-ms 60 --slow-victims 1";
const ATTACK: &str = "--seconds 70 --from-second 10 --liars 3 --liars-lead --lie scatter,no-votes";

/// By this second, blocks have their usual size. A too slow validator executes few after the first.
const WARM_AT: usize = 1;

/// An outage's first second, and its victims' return.
const FAILS_AT: usize = 10;
const RETURNS_AT: usize = 40;

#[derive(Clone, Debug, clap::Args)]
pub struct Model {
    /// The scenarios to run. The default is all.
    scenarios: Vec<Scenario>,
    /// Keep each scenario's report and logs in a folder of its name in this one.
    #[arg(long)]
    out: Option<PathBuf>,
    /// Further flags for `bench`, after `--`. Each replaces the scenario's own, but --fault and --init-arg add to it.
    #[arg(last = true, value_name = "BENCH_FLAGS")]
    flags: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Scenario {
    /// No fault, but a slow validator. It should execute a block in about 450 ms.
    Calm,
    /// T3 and T5: a third are killed for 30 s.
    Crash,
    /// T3 and T5: a third are paused for 30 s.
    Pause,
    /// T3 and T5: a third are cut off for 30 s.
    CutOff,
    /// T4: a third scatter their batches and cast no votes.
    Scatter,
    /// T4: the same with two slow validators, and one liar votes.
    ScatterAndVote,
    /// T3: a third are killed for 30 s, and one of the rest can execute only 70% of the load.
    CrashTooSlow,
    /// T4: a third scatter and cast no votes, and one of the rest can execute only 70% of the honest load.
    ScatterTooSlow,
    /// T5: a third are killed for 30 s, and return with no data.
    Wipe,
    /// T5: a third diverge.
    Diverge,
}

#[derive(Parser)]
#[command(name = "tollway-rig bench", no_binary_name = true, args_override_self = true)]
struct Flags {
    #[command(flatten)]
    bench: Bench,
}

/// Scenarios whose flags have all been checked.
pub struct Runs(Vec<Run>);

struct Run {
    scenario: Scenario,
    flags: Vec<String>,
    bench: Bench,
    cores: Cores,
}

struct Figure {
    target: &'static str,
    what: &'static str,
    measured: Wait,
    /// A figure without one only helps to read the others.
    limit: Option<u64>,
}

impl Model {
    /// Must come before any thread is started, as [`Cores::confine_load`] must.
    pub fn prepare(&self) -> Result<Runs> {
        let all = Scenario::value_variants();
        let scenarios = if self.scenarios.is_empty() { all } else { &self.scenarios };
        let run = |&scenario: &Scenario| {
            let own = format!("{NETWORK} --steal {} {}", steal_percent(scenario), scenario.flags());
            let mut flags = Vec::from_iter(own.split_whitespace().map(String::from));
            if let Some(out) = &self.out {
                flags.push(format!("--out={}", out.join(scenario.to_string()).display()));
            }
            flags.extend(self.flags.iter().cloned());
            let bench = Flags::parse_from(&flags).bench;
            anyhow::ensure!(!bench.search, "a scenario has one rate: give --search to `bench`");
            Ok(Run { scenario, flags, cores: bench.check()?, bench })
        };
        let runs: Vec<_> = scenarios.iter().map(run).collect::<Result<_>>()?;
        runs[0].cores.confine_load()?;
        Ok(Runs(runs))
    }
}

/// What has a slow validator execute a calm block in about 450 ms, or a too slow one in 700 ms, as the slowest
/// of the full network did at different times.
///
/// Without IFMA, signatures take more of its core. It goes by the processor and not by a trial of the node,
/// or a faster node would be given a harder test.
fn steal_percent(scenario: Scenario) -> u32 {
    let is_too_slow = matches!(scenario, Scenario::CrashTooSlow | Scenario::ScatterTooSlow);
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512ifma") {
        return if is_too_slow { 64 } else { 42 };
    }
    if is_too_slow { 57 } else { 30 }
}

impl Runs {
    /// Fails if a run does, or if an answer was wrong. A missed target is only printed.
    pub async fn run(self) -> Result<()> {
        let mut table = format!("{:17}{:46}{:>9}{:>9}", "scenario", "figure", "measured", "target");
        for Run { scenario, flags, bench, cores } in self.0 {
            println!("{scenario}: tollway-rig bench {}", flags.join(" "));
            let outcome = bench.once(&cores, bench.traffic.rate).await;
            let outcome = outcome.inspect_err(|_| println!("{table}"))?;
            for figure in scenario.figures(&outcome) {
                table += &format!("\n{scenario:17}{figure}");
            }
            if outcome.report.load.was_bottleneck {
                table +=
                    &format!("\n{scenario:17}THE LOAD TOOL WAS A BOTTLENECK: are the cores busy?");
            }
            println!();
        }
        println!("{table}");
        Ok(())
    }
}

impl Scenario {
    fn flags(self) -> String {
        let outage =
            |kind| format!("{OUTAGE} --seconds 120 --fault {kind}:{FAILS_AT}-{RETURNS_AT}");
        match self {
            Self::Calm => "--slow 1 --seconds 20".into(),
            Self::Crash => outage("kill"),
            Self::CrashTooSlow => {
                format!("--slow 1 --seconds 120 --fault kill:{FAILS_AT}-{RETURNS_AT}")
            }
            Self::Pause => outage("pause"),
            Self::CutOff => outage("cut-off"),
            Self::Wipe => outage("wipe"),
            Self::Diverge => format!("{OUTAGE} --seconds 70 --fault diverge:{FAILS_AT}"),
            Self::Scatter | Self::ScatterTooSlow => format!("--slow 1 {ATTACK}"),
            Self::ScatterAndVote => {
                format!("--slow 2 {ATTACK} --last-lie scatter-and-vote")
            }
        }
    }

    fn figures(self, Outcome { record, report, absences }: &Outcome) -> Vec<Figure> {
        let over =
            |from_second, until_second| Report::of(record, Window { from_second, until_second });
        let figure = |target, what, measured, limit| Figure { target, what, measured, limit };
        let whole = over(0, None);
        let gap = |target, limit| {
            figure(target, "longest commit gap, ms", Wait::Ms(whole.longest_gap_ms), Some(limit))
        };
        let execution = |until_second| {
            let slowest_ms = slowest_execution_ms(record, &(WARM_AT..until_second));
            figure("", "the slowest executes a calm block in, ms", Wait::Ms(slowest_ms), None)
        };
        let returns = |limit| {
            let waits = returns_ms(absences);
            let nth = |index: usize| waits.get(index).copied().unwrap_or(Wait::Endless);
            [
                figure(
                    "T5",
                    "the last votes again after, ms",
                    nth(waits.len().saturating_sub(1)),
                    Some(limit),
                ),
                figure("", "the median one, ms", nth(waits.len() / 2), None),
            ]
        };
        match self {
            Self::Calm => {
                vec![figure("", "p99, ms", report.p99_ms, None), execution(record.seconds)]
            }
            Self::Crash | Self::CrashTooSlow | Self::Pause | Self::CutOff => {
                let mut figures = vec![
                    figure("T3", "p99 of the whole run, ms", whole.p99_ms, Some(1000)),
                    figure(
                        "T3",
                        "p99 from 3 s after the failure, ms",
                        over(FAILS_AT + 3, None).p99_ms,
                        Some(750),
                    ),
                    figure(
                        "",
                        "p99 while they are down, ms",
                        over(FAILS_AT, Some(RETURNS_AT)).p99_ms,
                        None,
                    ),
                    gap("T3", 1500),
                ];
                figures.extend(returns(15_000));
                figures.push(execution(FAILS_AT));
                figures
            }
            Self::Wipe | Self::Diverge => returns(30_000).into(),
            Self::Scatter | Self::ScatterTooSlow | Self::ScatterAndVote => {
                let committed = (100.0 * report.rate / report.offered.max(1.0)).round() as u64;
                vec![
                    figure(
                        "T4",
                        "p99 from 10 s after the lies begin, ms",
                        report.p99_ms,
                        Some(1000),
                    ),
                    gap("T4", 3000),
                    figure("T4", "longest wait, ms", whole.worst_ms(), Some(5000)),
                    figure(
                        "T4",
                        "funded transfers that expired",
                        Wait::Ms(report.expired),
                        Some(0),
                    ),
                    figure("", "committed, % of the load", Wait::Ms(committed), None),
                ]
            }
        }
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

impl fmt::Display for Figure {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { target, what, measured, limit } = *self;
        write!(out, "{target:3}{what:43}{measured:>9}")?;
        match limit {
            Some(limit) if measured <= Wait::Ms(limit) => write!(out, "{limit:9}  met"),
            Some(limit) => write!(out, "{limit:9}  MISSED"),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_scenario_is_a_bench_command_whose_flags_can_be_replaced() {
        for scenario in Scenario::value_variants() {
            let flags = format!("{NETWORK} {} --rate 7", scenario.flags());
            let Flags { bench } = Flags::try_parse_from(flags.split_whitespace()).unwrap();
            assert_eq!(bench.traffic.rate, 7);
        }
    }

    #[test]
    fn a_figure_that_never_came_misses_its_target() {
        let verdicts = [Wait::Ms(15), Wait::Ms(16), Wait::Endless].map(|measured| {
            let figure = Figure { target: "T5", what: "return", measured, limit: Some(15) };
            Vec::from_iter(figure.to_string().split_whitespace()).join(" ")
        });
        assert_eq!(
            verdicts,
            ["T5 return 15 15 met", "T5 return 16 15 MISSED", "T5 return inf 15 MISSED"]
        );
    }
}
