//! What each scenario measures, and the targets for it.

use std::fmt;

use super::{BUSY_FAILS_AT, FAILS_AT, RETURNS_AT, Scenario};
use crate::{
    bench::{Outcome, returns_ms},
    report::{Causes, Report, Speeds, Wait, Window, slowest_execution_ms},
};

/// By this second, blocks have their usual size. A too slow validator executes few after the first.
const WARM_AT: usize = 1;

pub struct Figure {
    what: &'static str,
    measured: Wait,
    /// Its name and its limit. A figure without one only helps to read the others.
    target: Option<(&'static str, u64)>,
}

impl Figure {
    fn new(what: &'static str, measured: Wait) -> Self {
        Self { what, measured, target: None }
    }

    fn rounded(what: &'static str, measured: f64) -> Self {
        Self::new(what, Wait::Ms(measured.round() as u64))
    }

    fn within(self, target: &'static str, limit: u64) -> Self {
        Self { target: Some((target, limit)), ..self }
    }
}

impl Scenario {
    pub(super) fn figures(self, outcome: &Outcome) -> Vec<Figure> {
        let mut figures = match self {
            Self::Busy => calm(outcome),
            Self::BusyCrash => outage(outcome, BUSY_FAILS_AT),
            Self::Calm => {
                let mut figures = calm(outcome);
                figures.push(execution(outcome, outcome.record.seconds));
                figures
            }
            Self::Crash | Self::CrashTooSlow | Self::Pause | Self::CutOff => {
                let mut figures = outage(outcome, FAILS_AT);
                let while_down = over(outcome, FAILS_AT, Some(RETURNS_AT));
                figures.push(Figure::new("p99 while they are down, ms", while_down.p99_ms));
                figures.extend(returns(outcome));
                figures.push(execution(outcome, FAILS_AT));
                figures
            }
            Self::Wipe | Self::Diverge => returns(outcome).into(),
            Self::BusyFlood | Self::Scatter | Self::ScatterTooSlow | Self::ScatterAndVote => {
                attack(outcome)
            }
        };
        figures.push(order(outcome));
        figures.extend(machines(outcome));
        figures
    }
}

fn over(outcome: &Outcome, from_second: usize, until_second: Option<usize>) -> Report {
    Report::of(&outcome.record, Window { from_second, until_second })
}

fn gap(report: &Report) -> Figure {
    Figure::new("longest commit gap, ms", Wait::Ms(report.longest_gap_ms))
}

fn worst_wait(report: &Report) -> Figure {
    Figure::new("longest wait, ms", report.worst_ms())
}

fn calm(outcome: &Outcome) -> Vec<Figure> {
    let whole = over(outcome, 0, None);
    vec![Figure::new("p99, ms", outcome.report.p99_ms), gap(&whole), worst_wait(&whole)]
}

fn outage(outcome: &Outcome, fails_at: usize) -> Vec<Figure> {
    let (whole, settled) = (over(outcome, 0, None), over(outcome, fails_at + 3, None));
    vec![
        Figure::new("p99 of the whole run, ms", whole.p99_ms).within("T3", 1000),
        Figure::new("p99 from 3 s after the failure, ms", settled.p99_ms).within("T3", 500),
        gap(&whole).within("T3", 1000),
        worst_wait(&whole),
    ]
}

fn attack(outcome: &Outcome) -> Vec<Figure> {
    let (whole, report) = (over(outcome, 0, None), &outcome.report);
    vec![
        Figure::new("p99 from 10 s after the lies begin, ms", report.p99_ms).within("T4", 1000),
        Figure::new("p99 of the whole run, ms", whole.p99_ms),
        gap(&whole).within("T4", 1500),
        Figure::new("funded transfers that expired", Wait::Ms(report.expired)).within("T4", 0),
        Figure::rounded("committed, % of the load", 100.0 * report.rate / report.offered.max(1.0)),
        worst_wait(&whole).within("T4", 4000),
    ]
}

fn returns(outcome: &Outcome) -> [Figure; 2] {
    let waits = returns_ms(&outcome.absences);
    let nth = |index: usize| waits.get(index).copied().unwrap_or(Wait::Endless);
    let last = Figure::new("the last votes again after, ms", nth(waits.len().saturating_sub(1)));
    [last.within("T5", 10_000), Figure::new("the median one, ms", nth(waits.len() / 2))]
}

fn execution(outcome: &Outcome, until_second: usize) -> Figure {
    let slowest_ms = slowest_execution_ms(&outcome.record, &(WARM_AT..until_second));
    Figure::new("the slowest executes a calm block in, ms", Wait::Ms(slowest_ms))
}

/// What the longest wait would be if the order of service were perfect.
fn order(outcome: &Outcome) -> Figure {
    let worst_ms = over(outcome, 0, None).fifo_worst_ms;
    Figure::new("longest wait if first in, first out, ms", Wait::Ms(worst_ms))
}

/// These tell whether the machines are like the full network's.
fn machines(Outcome { record, report, roles, .. }: &Outcome) -> [Figure; 5] {
    let Speeds { commit_ms, vote_sync_ms, executing, median_derive_ms, slowest_derive_ms } =
        Causes { record, report, roles: roles.clone() }.speeds();
    [
        Figure::rounded("the median validator commits in, ms", commit_ms),
        Figure::rounded("it syncs a first vote in, ms", vote_sync_ms),
        Figure::rounded("it executes for, % of the time", 100.0 * executing),
        Figure::rounded("it derives a block in, ms", median_derive_ms),
        Figure::rounded("the slowest derives one in, ms", slowest_derive_ms),
    ]
}

impl fmt::Display for Figure {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { what, measured, target } = *self;
        let Some((target, limit)) = target else { return write!(out, "   {what:43}{measured:>9}") };
        let verdict = if measured <= Wait::Ms(limit) { "met" } else { "MISSED" };
        write!(out, "{target:3}{what:43}{measured:>9}{limit:9}  {verdict}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_figure_that_never_came_misses_its_target() {
        let verdicts = [Wait::Ms(15), Wait::Ms(16), Wait::Endless].map(|measured| {
            let figure = Figure::new("return", measured).within("T5", 15);
            Vec::from_iter(figure.to_string().split_whitespace()).join(" ")
        });
        assert_eq!(
            verdicts,
            ["T5 return 15 15 met", "T5 return 16 15 MISSED", "T5 return inf 15 MISSED"]
        );
    }
}
