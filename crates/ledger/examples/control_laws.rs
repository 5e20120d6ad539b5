//! Runs the throttle and the laws that it was chosen over through the queue model. Prints a table,
//! and plots block sizes to the SVG file named, if one is.
//!
//!     cargo run -p tollway-ledger --example control_laws journal/runs/throttle.svg

#[path = "../tests/ledger/queue.rs"]
mod queue;

use std::time::Duration;

use queue::{Block, Law, Outcome, SCENARIOS, Scenario};
use tollway_ledger::Pace;
use tollway_protocol::Rules;

type Run = fn(&Scenario, u64, u64) -> Vec<Block>;

const LAWS: [(&str, Run); 5] = [
    ("none", Scenario::run::<Unthrottled>),
    ("add and halve", Scenario::run::<AddAndHalve>),
    ("last speed", Scenario::run::<LastSpeed>),
    ("mean speed", Scenario::run::<MeanSpeed>),
    ("median speed", Scenario::run::<Pace>),
];

/// Leaves it all to the carried root.
#[derive(Default)]
struct Unthrottled;

impl Law for Unthrottled {
    fn record(&mut self, _: u32, _: Duration) {}

    fn budget(&mut self, rules: &Rules, _: u64) -> u32 {
        rules.block_transfers_max
    }
}

/// Knows no speed: grows while the budget is used, and halves when two blocks' worth is waiting.
#[derive(Default)]
struct AddAndHalve {
    budget: Option<u32>,
    last: u32,
}

impl Law for AddAndHalve {
    fn record(&mut self, transfers: u32, _: Duration) {
        self.last = transfers;
    }

    fn budget(&mut self, _: &Rules, backlog: u64) -> u32 {
        let budget = self.budget.get_or_insert(50_000);
        if backlog > 2 * u64::from(*budget) {
            *budget = (*budget / 2).max(1024);
        } else if self.last > *budget / 2 {
            *budget += 2000;
        }
        *budget
    }
}

/// Trusts the last block's speed, whatever its size, and ignores the backlog.
#[derive(Default)]
struct LastSpeed(Option<f64>);

impl Law for LastSpeed {
    fn record(&mut self, transfers: u32, took: Duration) {
        if transfers > 0 {
            self.0 = Some(f64::from(transfers) / took.as_secs_f64());
        }
    }

    fn budget(&mut self, rules: &Rules, _: u64) -> u32 {
        block_at(self.0, rules) as u32
    }
}

/// Goes by a decaying mean over blocks of 20 ms or more, and repays all excess backlog at once.
#[derive(Default)]
struct MeanSpeed {
    transfers: f64,
    seconds: f64,
}

impl Law for MeanSpeed {
    fn record(&mut self, transfers: u32, took: Duration) {
        if took >= Duration::from_millis(20) && transfers > 0 {
            self.transfers = 0.7 * self.transfers + f64::from(transfers);
            self.seconds = 0.7 * self.seconds + took.as_secs_f64();
        }
    }

    fn budget(&mut self, rules: &Rules, backlog: u64) -> u32 {
        let block = block_at((self.seconds > 0.0).then(|| self.transfers / self.seconds), rules);
        (block - (backlog as f64 - block).max(0.0)) as u32
    }
}

fn block_at(speed: Option<f64>, rules: &Rules) -> f64 {
    0.9 * rules.block_interval().as_secs_f64() * speed.unwrap_or(8e6 / (rules.burn_us + 2) as f64)
}

fn main() -> std::io::Result<()> {
    println!("Yield / longest gap / swing / start, each the worst of 20 seeds, with k = 3.\n");
    println!("| | {} |", LAWS.map(|(name, _)| name).join(" | "));
    println!("|{}", "---|".repeat(LAWS.len() + 1));
    for scenario in &SCENARIOS {
        println!(
            "| {} | {} |",
            scenario.name,
            LAWS.map(|(_, run)| worst(scenario, run)).join(" | ")
        );
    }
    std::env::args().nth(1).map_or(Ok(()), |path| std::fs::write(path, plot()))
}

fn worst(scenario: &Scenario, run: Run) -> String {
    let outcomes: Vec<_> = (0..20).map(|seed| scenario.outcome(&run(scenario, 3, seed))).collect();
    let least = |of: fn(&Outcome) -> f64| outcomes.iter().map(of).fold(f64::MAX, f64::min);
    format!(
        "{:.0}% / {:.2} s / {:.0}% / {:.0}%",
        100.0 * least(|outcome| outcome.yield_share),
        -least(|outcome| -outcome.longest_gap_s),
        -100.0 * least(|outcome| -outcome.swing),
        100.0 * least(|outcome| outcome.start_share),
    )
}

/// A row for each scenario and a column for each law but the first. A red dot is a late block.
fn plot() -> String {
    let mut svg = String::from(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 900 670' font-size='12' \
         font-family='sans-serif'><rect width='900' height='670' fill='white'/><text x='120' \
         y='660'>Block sizes over 60 s, from 0 to 200,000. A red dot is a late block.</text>\n",
    );
    for (column, (name, run)) in LAWS[1..].iter().enumerate() {
        let left = 120.0 + 195.0 * column as f64;
        svg += &format!("<text x='{left}' y='20'>{name}</text>\n");
        for (row, scenario) in SCENARIOS.iter().enumerate() {
            let top = 30.0 + 88.0 * row as f64;
            if column == 0 {
                svg += &format!("<text x='8' y='{}'>{}</text>\n", top + 45.0, scenario.name);
            }
            svg += &panel(left, top, &run(scenario, 3, 0));
        }
    }
    svg + "</svg>\n"
}

fn panel(left: f64, top: f64, blocks: &[Block]) -> String {
    let point = |block: &Block| {
        let height = (f64::from(block.transfers) / 2500.0).min(80.0);
        (left + 3.0 * block.time_s, top + 80.0 - height)
    };
    let line: String = blocks.iter().map(point).map(|(x, y)| format!("{x:.0},{y:.0} ")).collect();
    let late = blocks.windows(2).filter(|pair| pair[1].time_s - pair[0].time_s > 0.51);
    let dot = |(x, y): (f64, f64)| format!("<circle cx='{x:.0}' cy='{y:.0}' r='2' fill='red'/>");
    let dots: String = late.map(|pair| dot(point(&pair[1]))).collect();
    format!(
        "<rect x='{left}' y='{top}' width='180' height='80' fill='whitesmoke'/>\
         <polyline points='{line}' fill='none' stroke='navy'/>{dots}\n"
    )
}
