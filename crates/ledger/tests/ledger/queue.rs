//! A deterministic model of four executors behind a proposer, for trying control laws.
//!
//! A block is proposed an interval after the last, or as soon after as a quorum has executed the
//! block k back. Each executor works through blocks in order, and what the proposer knows of its
//! budget is 300 ms old. Gateways hold half a second of offers beyond one block, and refuse the rest.

use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tollway_ledger::{
    Pace,
    throttle::{floor, of_quorum, with_floor},
};
use tollway_protocol::Rules;

const NODES: usize = 4;
const QUORUM: usize = 3;
const INTERVAL_S: f64 = 0.5;
const SPREADING_S: f64 = 0.06;
const REPORT_AGE_S: f64 = 0.3;
const RUN_S: f64 = 60.0;
/// When each scenario's trouble starts.
const ONSET_S: f64 = 10.0;

pub trait Law: Default {
    fn on(_threads: usize) -> Self {
        Self::default()
    }

    fn record(&mut self, transfers: u32, took: Duration);
    fn budget(&mut self, rules: &Rules, backlog: u64) -> u32;
}

impl Law for Pace {
    fn on(threads: usize) -> Self {
        Pace::on(threads)
    }

    fn record(&mut self, transfers: u32, took: Duration) {
        Pace::record(self, &Rules::default(), transfers, took);
    }

    fn budget(&mut self, rules: &Rules, backlog: u64) -> u32 {
        Pace::budget(self, rules, backlog)
    }
}

#[derive(Clone, Copy)]
pub struct Scenario {
    pub name: &'static str,
    burn_us: u64,
    /// Transfers offered a second, before the onset and after.
    offered: [f64; 2],
    /// The threads that each executor is told it has, which is all it knows until it times a block.
    pub threads: usize,
    /// The cores of each executor, before the onset and after.
    cores: [[f64; NODES]; 2],
    /// Each execution takes up to this share more or less than it should.
    noise: f64,
    /// Every tenth second, whatever is executing stands still for this long.
    pause_s: f64,
}

const BURST: Scenario = Scenario {
    name: "burst",
    burn_us: 25,
    offered: [90e3, 600e3],
    threads: 6,
    cores: [[6.0; NODES]; 2],
    noise: 0.05,
    pause_s: 0.0,
};

pub const SCENARIOS: [Scenario; 7] = [
    BURST,
    Scenario {
        name: "heavy burn",
        burn_us: 100,
        offered: [0.0, 270e3],
        threads: 8,
        cores: [[3.0; 4]; 2],
        ..BURST
    },
    Scenario { name: "slow node", cores: [[6.0; NODES], [6.0, 6.0, 6.0, 0.5]], ..BURST },
    Scenario { name: "noisy speed", noise: 0.5, ..BURST },
    Scenario { name: "cores lost", offered: [600e3; 2], cores: [[6.0; 4], [2.0; 4]], ..BURST },
    Scenario { name: "pauses", pause_s: 0.8, ..BURST },
    Scenario { name: "quiet, then peak", offered: [20.0, 90e3], ..BURST },
];

#[derive(Clone, Copy)]
pub struct Block {
    pub time_s: f64,
    pub transfers: u32,
    /// When a quorum had executed it.
    executed_s: f64,
}

#[derive(Debug)]
pub struct Outcome {
    /// What was executed after the onset, over what was offered or could have been.
    pub yield_share: f64,
    /// Between any two blocks.
    pub longest_gap_s: f64,
    /// Of block sizes, from ten seconds after the onset: their standard deviation over their mean.
    pub swing: f64,
    /// The transfers in the first two blocks after the onset, over those in an average two.
    pub start_share: f64,
}

struct Executor<L> {
    law: L,
    /// For each block, when its execution starts and ends.
    spans: Vec<(f64, f64)>,
    recorded: usize,
}

impl Scenario {
    pub fn run<L: Law>(&self, k: u64, seed: u64) -> Vec<Block> {
        let mut rules = Rules { k, burn_us: self.burn_us, ..Rules::default() };
        rules.block_transfers_floor = floor(&rules);
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut executors: [Executor<L>; NODES] = std::array::from_fn(|_| Executor {
            law: L::on(self.threads),
            spans: Vec::new(),
            recorded: 0,
        });
        let (mut blocks, mut now, mut waiting) = (Vec::new(), 0.0, 0.0);
        while now < RUN_S {
            let budgets =
                executors.each_mut().map(|e| e.budget(&rules, &blocks, now - REPORT_AGE_S));
            let transfers = agreed(&rules, budgets.to_vec(), QUORUM).min(waiting as u32);

            let phase = usize::from(now >= ONSET_S);
            let is_paused = now > ONSET_S && now % 10.0 < INTERVAL_S;
            let took = self.cores[phase].map(|cores| {
                let noise = 1.0 + random.random_range(-self.noise..self.noise);
                let fixed = random.random_range(0.001..0.005);
                let pause = if is_paused { self.pause_s } else { 0.0 };
                fixed + pause + noise * f64::from(transfers) / self.speed(cores)
            });
            let proposer = if k == 0 { quorum_reached(took) } else { 0.0 };
            for (executor, took) in executors.iter_mut().zip(took) {
                let free = executor.spans.last().map_or(0.0, |span| span.1);
                let start = free.max(now + proposer + SPREADING_S);
                executor.spans.push((start, start + took));
            }

            let ends = executors.each_ref().map(|executor| executor.spans[blocks.len()].1);
            blocks.push(Block { time_s: now, transfers, executed_s: quorum_reached(ends) });

            let awaited = blocks.len().checked_sub(k.max(1) as usize);
            let root_known = awaited.map_or(0.0, |at| blocks[at].executed_s + SPREADING_S);
            let gap = INTERVAL_S.max(root_known - now);
            let left = (waiting - f64::from(transfers)).min(self.offered[phase] * INTERVAL_S);
            waiting = left + self.offered[phase] * gap;
            now += gap;
        }
        blocks
    }

    pub fn outcome(&self, blocks: &[Block]) -> Outcome {
        let after = |time_s| blocks.iter().filter(move |block| block.time_s > time_s);
        let sizes = |time_s| after(time_s).map(|block| f64::from(block.transfers));
        let settled: Vec<f64> = sizes(ONSET_S + 10.0).collect();
        let mean = settled.iter().sum::<f64>() / settled.len() as f64;
        let squares: f64 = settled.iter().map(|size| (size - mean).powi(2)).sum();
        let possible = self.offered[1].min(self.speed(self.cores[1][QUORUM - 1]));
        let gaps = blocks.windows(2).map(|pair| pair[1].time_s - pair[0].time_s);
        let end_s = blocks[blocks.len() - 1].executed_s;
        Outcome {
            yield_share: sizes(ONSET_S).sum::<f64>() / (possible * (end_s - ONSET_S - INTERVAL_S)),
            longest_gap_s: gaps.fold(0.0, f64::max),
            swing: (squares / settled.len() as f64).sqrt() / mean,
            start_share: sizes(ONSET_S).take(2).sum::<f64>() / (2.0 * mean),
        }
    }

    fn speed(&self, cores: f64) -> f64 {
        cores * 1e6 / (self.burn_us as f64 + 1.5)
    }
}

impl<L: Law> Executor<L> {
    fn budget(&mut self, rules: &Rules, blocks: &[Block], then: f64) -> u32 {
        while let Some((start, end)) = self.spans.get(self.recorded).filter(|span| span.1 <= then) {
            self.law.record(blocks[self.recorded].transfers, Duration::from_secs_f64(end - start));
            self.recorded += 1;
        }
        let backlog = blocks[self.recorded..].iter().map(|block| u64::from(block.transfers));
        self.law.budget(rules, backlog.sum())
    }
}

fn quorum_reached(mut times: [f64; NODES]) -> f64 {
    times.sort_by(f64::total_cmp);
    times[QUORUM - 1]
}

/// The budget that the lanes share if every validator votes.
pub fn agreed(rules: &Rules, budgets: Vec<u32>, quorum: usize) -> u32 {
    let largest = budgets.iter().max().copied().unwrap_or(0);
    with_floor(rules, of_quorum(rules, budgets, quorum), largest)
}
