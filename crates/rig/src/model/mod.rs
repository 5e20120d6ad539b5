//! `tollway-rig model`: the targets for a failing third of the validators, on an eighth of the full network.
//!
//! Each scenario is a `bench` command, and a list of figures with their targets. `journal/runs/small-model.md`
//! says how the numbers here were chosen, and where the model misleads.

mod figures;

use std::{fmt, path::PathBuf};

use anyhow::Result;
use clap::{Parser, ValueEnum};

use crate::bench::{Bench, Cores};

/// One core for eight, and an eighth of the accounts, the blocks and the link. The rate fills the honest
/// lanes' equal parts as far as 90,000/s does among 100, and with this round trip a calm commit takes as long.
const NETWORK: &str = "--validators 10 --threads 1 --pin 1 --pin-load --accounts 1500000 --rate 11760 \
    --top-ups 1000 --sign-ahead 30000 --round-trip-ms 50 --link-mbit-s 125 \
    --init-arg=--block-transfers-floor=9375 --init-arg=--lanes-transfers-max=60000";

/// The machines of the full network at its peak. The median one has little to spare. The slow one stalls so
/// briefly and so often that its work takes longer, where long stalls would mostly delay its messages.
const BUSY: &str = "--slow 1 --stall-ms 4 --slow-delay-ms 30 --round-trip-ms 24 --burn-us 35";

/// The lies that hurt the full network most.
const FLOOD: &str = "--liars 3 --liars-lead --lie paid-flood,no-capacity,deny-holdings,no-votes";

const OUTAGE: &str = "--slow 2 --stall-ms 60 --slow-victims 1";
const ATTACK: &str = "--seconds 70 --from-second 10 --liars 3 --liars-lead --lie scatter,no-votes";

/// An outage's first second, and its victims' return.
const FAILS_AT: usize = 10;
const RETURNS_AT: usize = 40;

/// The first second of an outage on busy machines, which lasts to the end.
const BUSY_FAILS_AT: usize = 5;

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
    /// No fault, on machines as busy as the full network's, of which one is four times slower.
    Busy,
    /// T3: a third of those are killed.
    BusyCrash,
    /// T4: a third of those fill their lanes with paid transfers and cast no votes.
    BusyFlood,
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

impl Model {
    /// Must come before any thread is started, as [`Cores::confine_load`] must.
    pub fn prepare(&self) -> Result<Runs> {
        let all = Scenario::value_variants();
        let scenarios = if self.scenarios.is_empty() { all } else { &self.scenarios };
        let run = |&scenario: &Scenario| {
            let own =
                format!("{NETWORK} --steal {} {}", scenario.steal_percent(), scenario.flags());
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
    /// What has a slow validator execute a calm block in about 450 ms, or a too slow one in 700 ms, as the slowest
    /// of the full network did at different times. Beside busy machines it derives four times as slowly as they do.
    ///
    /// Without IFMA, signatures take more of its core. It goes by the processor and not by a trial of the node,
    /// or a faster node would be given a harder test.
    fn steal_percent(self) -> u32 {
        match (self, has_ifma()) {
            (Self::Busy | Self::BusyCrash | Self::BusyFlood, _) => 75,
            (Self::CrashTooSlow | Self::ScatterTooSlow, true) => 64,
            (Self::CrashTooSlow | Self::ScatterTooSlow, false) => 57,
            (_, true) => 42,
            (_, false) => 30,
        }
    }

    fn flags(self) -> String {
        let outage =
            |kind| format!("{OUTAGE} --seconds 120 --fault {kind}:{FAILS_AT}-{RETURNS_AT}");
        match self {
            Self::Busy => format!("{BUSY} --seconds 15 --from-second 5"),
            Self::BusyCrash => {
                format!("{BUSY} --seconds 20 --from-second 10 --fault kill:{BUSY_FAILS_AT}")
            }
            Self::BusyFlood => format!("{BUSY} {FLOOD} --seconds 30 --from-second 10"),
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
}

fn has_ifma() -> bool {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx512ifma") {
        return true;
    }
    false
}

impl fmt::Display for Scenario {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.to_possible_value().expect("none is hidden").get_name())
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
}
