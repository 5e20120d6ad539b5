//! A fault run second by second, as text and as a picture.

use std::{collections::BTreeSet, fmt, path::Path};

use anyhow::Result;
use plotters::prelude::*;

use super::saboteur::Strike;
use crate::{
    check::{Diary, Heard, Moment, NodeNumber},
    plot::chart,
};

const SECOND: Moment = 1_000_000;

pub struct Timeline {
    seconds: Vec<Second>,
    pub strikes: Vec<Strike>,
}

#[derive(Clone, Default)]
struct Second {
    /// For each honest client's transfer first sent in this second, unless it was never certified.
    waits_ms: Vec<Option<u64>>,
    certified: usize,
    /// The most blocks that a voting node had ordered and not executed.
    lag: u64,
    voting: BTreeSet<NodeNumber>,
}

impl Second {
    /// Of those that were certified.
    fn p99_ms(&self) -> Option<u64> {
        let mut waits_ms: Vec<_> = self.waits_ms.iter().flatten().copied().collect();
        waits_ms.sort_unstable();
        waits_ms.get(waits_ms.len() * 99 / 100).copied()
    }
}

impl Timeline {
    pub fn of(diary: &Diary, strikes: Vec<Strike>) -> Self {
        let last = diary.exchanges.iter().map(|exchange| exchange.ended).max().unwrap_or(0);
        let mut seconds = vec![Second::default(); (last / SECOND) as usize + 1];
        let mut certified_at = vec![None; diary.sent.len()];
        for exchange in &diary.exchanges {
            let second = &mut seconds[(exchange.ended / SECOND) as usize];
            match (&exchange.heard, exchange.node) {
                (Heard::Certified(certified), None) => {
                    second.certified += certified.len();
                    for (ticket, _) in certified {
                        certified_at[*ticket as usize] = Some(exchange.ended);
                    }
                }
                (Heard::Status { ordered, executed, is_voting: true }, Some(node)) => {
                    second.lag = second.lag.max(ordered.above(*executed));
                    second.voting.insert(node);
                }
                _ => {}
            }
        }
        for (sent, at) in diary.sent.iter().zip(certified_at) {
            let second = seconds.get_mut((sent.at / SECOND) as usize);
            if let Some(second) = second.filter(|_| sent.pursued_until.is_some()) {
                second.waits_ms.push(at.map(|at| at.saturating_sub(sent.at) / 1000));
            }
        }
        Self { seconds, strikes }
    }

    pub fn draw(&self, out: &Path) -> Result<()> {
        let curve = |name: &str, value: fn(&Second) -> Option<u64>| {
            let point = |(number, second)| Some((number as f64, value(second)? as f64));
            (name.to_owned(), self.seconds.iter().enumerate().filter_map(point).collect())
        };
        let rates = [
            curve("offered", |second| Some(second.waits_ms.len() as u64)),
            curve("certified", |second| Some(second.certified as u64)),
        ];
        let waits = [curve("p99 wait", Second::p99_ms)];
        let nodes = [
            curve("validators voting", |second| Some(second.voting.len() as u64)),
            curve("blocks ordered, not executed", |second| Some(second.lag)),
        ];
        let faults_height = 60 + 18 * self.strikes.len() as u32;
        let page = SVGBackend::new(out, (1000, faults_height + 660)).into_drawing_area();
        page.fill(&WHITE)?;
        let (faults, figures) = page.split_vertically(faults_height);
        self.draw_strikes(&faults)?;
        let panels = figures.split_evenly((3, 1));
        chart(&panels[0], "", "transfers a second", &rates, 0)?;
        chart(&panels[1], "", "ms", &waits, 0)?;
        chart(&panels[2], "seconds", "", &nodes, 0)?;
        Ok(page.present()?)
    }

    fn draw_strikes(
        &self,
        area: &DrawingArea<SVGBackend<'_>, plotters::coord::Shift>,
    ) -> Result<()> {
        let across = 0.0..(self.seconds.len() - 1).max(4) as f64 * 1.03;
        let mut rows = ChartBuilder::on(area)
            .margin(12)
            .y_label_area_size(70)
            .build_cartesian_2d(across, self.strikes.len() as f64..-1.0)?;
        for (row, strike) in self.strikes.iter().enumerate() {
            let [start, end] = [strike.during.start, strike.during.end].map(|at| at as f64 / 1e6);
            let (row, label) = (row as f64, format!("{} {:?}", strike.kind, strike.victims));
            let bar = [(start, row), (end.max(start + 0.1), row + 0.8)];
            rows.draw_series([Rectangle::new(bar, RGBColor(213, 94, 0).mix(0.4).filled())])?;
            rows.draw_series([Text::new(label, (start, row + 0.1), ("sans-serif", 14))])?;
        }
        Ok(())
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "second  offered  of which never  certified  p99 ms  lag  voting  faults"
        )?;
        for (number, second) in (0..).zip(&self.seconds) {
            let Second { waits_ms, certified, lag, voting } = second;
            let (offered, voting) = (waits_ms.len(), voting.len());
            let never = waits_ms.iter().filter(|wait| wait.is_none()).count();
            let p99_ms = second.p99_ms().map_or("-".into(), |wait| wait.to_string());
            write!(formatter, "\n{number:>6}{offered:>9}{never:>16}{certified:>11}")?;
            write!(formatter, "{p99_ms:>8}{lag:>5}{voting:>8}")?;
            for strike in self.strikes.iter().filter(|it| it.during.start / SECOND == number) {
                let until = strike.during.end as f64 / 1e6;
                write!(formatter, "  until {until:.1}: {}", strike.description.trim_end())?;
            }
        }
        Ok(())
    }
}
