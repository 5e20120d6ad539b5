//! Whole networks of real nodes on the deterministic runtime, one schedule of faults for each seed.
//!
//! A seed draws a [`Plan`]. Its run fills a [`History`](crate::check::History), which the same
//! checker judges as judges real processes. A seed repeats exactly, for as long as the code does.

mod client;
mod disk;
mod faults;
mod grounds;
mod hot_sender;
mod lanes;
#[cfg(test)]
mod lost_disks;
mod machine;
mod operators;
mod overload;
mod payers;
mod plan;
mod process;
mod readers;
#[cfg(test)]
mod rejoining;
mod request;
mod run;
mod runtime;
mod seals;
mod slices;
#[cfg(test)]
mod slowness;
mod tally;
mod terms;
#[cfg(test)]
mod tests;
mod waiting;
mod wires;
mod world;

use std::{
    num::NonZeroUsize,
    ops::RangeInclusive,
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use tollway_protocol::Version;
use tracing_subscriber::EnvFilter;

pub use self::{
    overload::{Backlog, Service},
    plan::Plan,
    run::Outcome,
    tally::{RARE_PATHS, Tally},
    waiting::{ATTACKS, Attack, Waits},
};
use crate::lies::Lie;

/// A node's tasks nest deeply, and all of a run's share one thread.
const STACK_BYTES: usize = 32 << 20;

#[derive(clap::Args)]
pub struct Simulate {
    /// FIRST..LAST, both included, or one seed.
    #[arg(long, value_parser = parse_seeds)]
    seeds: RangeInclusive<u64>,
    /// Run the plan in this file with each seed, and not the plans that the seeds would draw.
    #[arg(long)]
    plan: Option<PathBuf>,
    /// In place of faults, have f validators lie in a calm network with 20 ms round trips, and fail
    /// if a commit gap or a funded transfer's wait passes 5 s.
    //
    // It bounds waits, which faults would excuse. It is off because it tries no fault. Use it after a change
    // to the lanes or the leaders. Its gain was not measured. See `journal/waiting.md`.
    #[arg(long, conflicts_with = "plan")]
    waiting: bool,
    /// Draw overload for every seed, and not for one in twenty, and print how clients were served.
    //
    // It tries twenty times as many overloads. It is off because those seeds are slow. Use it after a change
    // to the mempool or the client. See `journal/simulation.md`.
    #[arg(long, conflicts_with_all = ["plan", "waiting"])]
    overload: bool,
    /// Also send so many splits, holds, freezes, cancels, taps and draws in each block interval.
    //
    // It tries every kind of transfer under the drawn faults. It is off so that each seed keeps the run that it had
    // when it was last looked at. Use it after a change to the ledger. See `journal/fares.md`.
    #[arg(long, value_name = "COUNT")]
    fares: Option<u32>,
    /// Add, remove and replace validators throughout each seed's faults.
    //
    // It tries handovers under every fault and lie. It is off because three more nodes double a seed's cost.
    // Use it after a change to how a node starts or votes. See `journal/handovers.md`.
    #[arg(long, conflicts_with_all = ["plan", "waiting", "overload"])]
    handovers: bool,
    /// Draw five to ten validators, of which some are slow to derive and save blocks throughout.
    //
    // It tries following under every fault and lie. It is off because those sizes cost three times as much.
    // Use it after a change to how a node votes or saves. See `journal/following.md`.
    #[arg(long, conflicts_with_all = ["plan", "waiting", "overload"])]
    slow_voters: bool,
    /// Begin every seed at this protocol version. Otherwise four drawn seeds in five begin at the newest.
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=i64::from(Version::NEWEST.0)))]
    protocol_version: Option<u16>,
    #[command(flatten)]
    attack: Attack,
    /// Print each seed's plan, as `--plan` reads it, and run nothing.
    //
    // A printed plan stays the same when the draws change. It is off because nothing runs. Use it to keep a
    // seed that failed. Its gain was not measured. See `journal/simulation.md`.
    #[arg(long)]
    print_plans: bool,
    /// How many seeds run at once. The default is one for each core.
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Fail unless the seeds reach every rare path, which takes a hundred or so.
    //
    // It shows that the seeds still reach what they are for. It is off because a few seeds cannot. Use it for
    // long runs. Its gain was not measured. See `journal/simulation.md`.
    #[arg(long)]
    demand_rare_paths: bool,
    /// Start no more seeds once one has failed.
    //
    // It saves the remaining seeds. It is off because how many fail is worth knowing. Use it when one failure
    // is the answer, as with a planted bug. Its gain was not measured. See `journal/simulation.md`.
    #[arg(long)]
    fail_fast: bool,
    /// Print each seed's plan and digest, and its nodes' logs at this level or by this filter.
    #[arg(long)]
    log: Option<String>,
}

impl Simulate {
    pub fn run(&self) -> Result<()> {
        self.attack.check()?;
        let fixed = self.plan.as_deref().map(Plan::read).transpose()?;
        let without_fares = |seed| match &fixed {
            Some(plan) => Plan { seed, ..plan.clone() },
            None if self.waiting => self.attack.plan(seed),
            None if self.overload => Plan::draw_overloaded(seed),
            None if self.slow_voters && self.handovers => {
                Plan::with_slow_voters(seed).among_joiners()
            }
            None if self.slow_voters => Plan::with_slow_voters(seed),
            None if self.handovers => Plan::with_handovers(seed),
            None => Plan::draw(seed),
        };
        let plan_of = |seed| {
            let mut plan = without_fares(seed);
            plan.workload.fares = self.fares.unwrap_or(plan.workload.fares);
            if plan.workload.fares > 0 {
                plan.version = plan.version.max(Version::FARES);
            }
            match self.protocol_version {
                Some(version) => plan.at_version(Version(version)),
                None => plan,
            }
        };
        if self.print_plans {
            self.seeds.clone().for_each(|seed| println!("{}", plan_of(seed).to_text()));
            return Ok(());
        }
        let progress = ProgressBar::new(self.seeds.end().saturating_sub(*self.seeds.start()) + 1);
        if let Some(filter) = &self.log {
            let logs = tracing_subscriber::fmt().with_env_filter(EnvFilter::try_new(filter)?);
            logs.without_time().with_ansi(false).with_target(false).init();
        }
        let should_stop = AtomicBool::new(false);
        let seeds = self.seeds.clone().take_while(|_| !should_stop.load(Relaxed));
        let tally = simulate(seeds.map(plan_of), self.jobs, |outcome| {
            let Outcome { seed, digest, events, waits, service, failures, .. } = outcome;
            progress.suspend(|| {
                if self.log.is_some() {
                    println!("{}", plan_of(*seed).to_text());
                    println!("seed {seed}: digest {digest}, {events:?}");
                }
                if let Some(waits) = waits {
                    let lies: Vec<_> = plan_of(*seed).lies.iter().map(Lie::to_string).collect();
                    println!("seed {seed} ({}): {waits}", lies.join(","));
                }
                if let Some(service) = service.as_ref().filter(|_| self.overload || fixed.is_some())
                {
                    println!("seed {seed} (overload): {service}");
                }
                failures.iter().for_each(|failure| println!("seed {seed}: {failure}"));
            });
            should_stop.fetch_or(self.fail_fast && !failures.is_empty(), Relaxed);
            progress.inc(1);
        });
        progress.finish_and_clear();
        println!("{tally}");
        ensure!(tally.failures.is_empty(), "{} seeds failed", tally.failures.len());
        let missed = tally.missed_paths();
        ensure!(!self.demand_rare_paths || missed.is_empty(), "never reached: {missed:?}");
        Ok(())
    }
}

/// Runs the plans on `jobs` threads, or on every core, and reports each as it ends.
pub fn simulate(
    plans: impl Iterator<Item = Plan> + Send,
    jobs: Option<NonZeroUsize>,
    report: impl Fn(&Outcome) + Sync,
) -> Tally {
    let jobs = jobs.or(thread::available_parallelism().ok()).map_or(1, NonZeroUsize::get);
    let (plans, tally) = (Mutex::new(plans), Mutex::new(Tally::default()));
    let work = || {
        // In a pool of one, whatever a node would spread over its cores stays on this thread.
        let pool = rayon::ThreadPoolBuilder::new().num_threads(1).stack_size(STACK_BYTES).build();
        let pool = pool.expect("a thread can be started");
        for plan in std::iter::from_fn(|| plans.lock().next()) {
            let outcome = pool.install(|| run::run(plan));
            report(&outcome);
            tally.lock().add(outcome);
        }
    };
    thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(work))));
    tally.into_inner()
}

/// Far enough from the epoch for any clock to be set back.
fn start_time() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000)
}

fn parse_seeds(text: &str) -> Result<RangeInclusive<u64>> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let seed = |text: &str| text.parse().with_context(|| format!("`{text}` is not a seed"));
    let seeds = seed(first)?..=seed(last)?;
    ensure!(!seeds.is_empty(), "the last seed comes before the first");
    Ok(seeds)
}
