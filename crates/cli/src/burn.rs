//! `tollway burn`: how many rounds of the burn make a microsecond here, and how well that holds.

use std::{fmt, hint::black_box, path::PathBuf, time::Instant};

use clap::{Args, value_parser};
use serde::Serialize;
use tollway_datadir::Folder;
use tollway_protocol::Height;

pub const MICROSECONDS_MAX: u64 = 100_000;

/// Short enough that most samples run without being put aside, even on a crowded machine.
const SAMPLE_ROUNDS: u64 = 50_000;
const SAMPLES: usize = 1000;

#[derive(Args)]
pub struct Options {
    /// The time to ask for.
    #[arg(long, default_value_t = 25, value_parser = value_parser!(u64).range(..=MICROSECONDS_MAX))]
    burn_us: u64,
    /// Time the burn in this network's genesis instead.
    #[arg(long, conflicts_with = "burn_us")]
    dir: Option<PathBuf>,
}

#[derive(Serialize)]
pub struct Timing {
    asked_us: u64,
    rounds: u64,
    median_us: f64,
    fastest_us: f64,
    slowest_us: f64,
}

pub fn run(options: &Options) -> anyhow::Result<Timing> {
    let (asked_us, rounds) = match &options.dir {
        Some(dir) => {
            let rules = *Folder::new(dir).spec()?.epoch_at(Height::GENESIS).rules();
            (rules.burn_us, rules.burn_rounds)
        }
        None => (options.burn_us, calibrate(options.burn_us)),
    };
    let samples = (SAMPLES as u64 * SAMPLE_ROUNDS / rounds.max(SAMPLE_ROUNDS)).max(5);
    let times_us = sorted_times_us(rounds, samples as usize);
    Ok(Timing {
        asked_us,
        rounds,
        median_us: times_us[times_us.len() / 2],
        fastest_us: times_us[0],
        slowest_us: times_us[times_us.len() - 1],
    })
}

/// The rounds that take `burn_us` on a core that nothing disturbs.
///
/// Noise only ever adds time, so a fast sample is the true one. Using a mean on a busy machine
/// would give a burn lighter than was asked for.
pub fn calibrate(burn_us: u64) -> u64 {
    if burn_us == 0 {
        return 0;
    }
    let sample_us = sorted_times_us(SAMPLE_ROUNDS, SAMPLES)[SAMPLES / 10];
    (burn_us as f64 * SAMPLE_ROUNDS as f64 / sample_us).ceil() as u64
}

fn sorted_times_us(rounds: u64, samples: usize) -> Vec<f64> {
    let time = |seed| {
        let start = Instant::now();
        black_box(tollway_ledger::burn::run(black_box(seed), black_box(rounds)));
        start.elapsed().as_secs_f64() * 1e6
    };
    let mut times_us: Vec<_> = (0..samples as u64).map(time).collect();
    times_us.sort_by(f64::total_cmp);
    times_us
}

impl fmt::Display for Timing {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { asked_us, rounds, median_us, fastest_us, slowest_us } = self;
        write!(
            formatter,
            "asked     {asked_us} µs, which is {rounds} rounds\n\
             measured  {median_us:.1} µs (the median; from {fastest_us:.1} to {slowest_us:.1})"
        )
    }
}
