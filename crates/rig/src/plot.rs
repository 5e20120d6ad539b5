//! Pictures of reports, as SVG.

use std::{
    ops::Range,
    path::{Path, PathBuf},
};

use anyhow::Result;
use plotters::{coord::Shift, prelude::*};
use tollway_datadir::read_json;

use crate::report::{Report, Second, Wait};

const WIDTH: u32 = 800;
const COLOURS: [RGBColor; 2] = [RGBColor(0, 114, 178), RGBColor(213, 94, 0)];

/// Near saturation the wait grows without bound, and would flatten the rest of the curve.
const LATENCY_SHOWN_MAX_MS: f64 = 2000.0;

#[derive(Debug, clap::Subcommand)]
pub enum Picture {
    /// The wait against the rate offered, one point a report.
    Latency {
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        #[arg(long)]
        out: PathBuf,
    },
    /// One run second by second: rate, p99, commit gaps and lag.
    Timeline {
        report: PathBuf,
        #[arg(long)]
        out: PathBuf,
    },
}

type Series = (String, Vec<(f64, f64)>);

impl Picture {
    pub fn draw(&self) -> Result<()> {
        match self {
            Self::Latency { reports, out } => {
                latency(reports.iter().map(|path| read_json(path)).collect::<Result<_>>()?, out)
            }
            Self::Timeline { report, out } => timeline(&read_json(report)?, out),
        }
    }
}

fn latency(mut reports: Vec<Report>, out: &Path) -> Result<()> {
    reports.sort_by(|one, other| one.offered.total_cmp(&other.offered));
    let curve = |name: &str, wait: fn(&Report) -> Option<Wait>| {
        let point =
            |report: &Report| Some((report.offered, shown(wait(report)?, LATENCY_SHOWN_MAX_MS)));
        (name.to_owned(), reports.iter().filter_map(point).collect())
    };
    let series = [
        curve("p99, worst sender", |report| Some(report.p99_ms)),
        curve("p50, riders", |report| Some(report.groups.first()?.p50_ms)),
    ];
    let page = SVGBackend::new(out, (WIDTH, 420)).into_drawing_area();
    page.fill(&WHITE)?;
    chart(&page, "transfers offered a second", "wait in ms (cut off at 2,000)", &series, 3)?;
    Ok(page.present()?)
}

fn timeline(report: &Report, out: &Path) -> Result<()> {
    let curve = |name: &str, value: &dyn Fn(&Second) -> Option<f64>| {
        let point = |(number, second)| Some((number as f64, value(second)?));
        (name.to_owned(), report.timeline.iter().enumerate().filter_map(point).collect())
    };
    let finite =
        report.timeline.iter().map(|second| second.p99_ms).filter(|&p99| p99 != Wait::Endless);
    let ceiling_ms = 1.2 * finite.max().map_or(1000.0, |longest| shown(longest, f64::MAX));
    let rates = [
        curve("offered", &|second| Some(second.offered as f64)),
        curve("certified", &|second| Some(second.certified as f64)),
    ];
    let waits = [
        curve("p99 wait", &|second| (second.offered > 0).then(|| shown(second.p99_ms, ceiling_ms))),
        curve("commit gap", &|second| (second.gap_ms > 0).then_some(second.gap_ms as f64)),
    ];
    let lags = [curve("ordered, not executed", &|second| second.lag.map(|lag| lag as f64))];

    let page = SVGBackend::new(out, (WIDTH, 720)).into_drawing_area();
    page.fill(&WHITE)?;
    let panels = page.split_by_breakpoints::<u32, u32, _, _>([], [270, 540]);
    chart(&panels[0], "", "transfers a second", &rates, 0)?;
    chart(&panels[1], "", "ms", &waits, 0)?;
    chart(&panels[2], "seconds", "blocks", &lags, 0)?;
    Ok(page.present()?)
}

fn shown(wait: Wait, ceiling_ms: f64) -> f64 {
    match wait {
        Wait::Ms(milliseconds) => ceiling_ms.min(milliseconds as f64),
        Wait::Endless => ceiling_ms,
    }
}

pub(crate) fn chart(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    across: &str,
    up: &str,
    series: &[Series],
    point_size: u32,
) -> Result<()> {
    let range = |coordinate: fn(&(f64, f64)) -> f64, margin: f64| -> Range<f64> {
        let points = series.iter().flat_map(|(_, points)| points);
        0.0..points.map(coordinate).fold(4.0, f64::max) * margin
    };
    let mut chart =
        ChartBuilder::on(area)
            .margin(12)
            .x_label_area_size(40)
            .y_label_area_size(70)
            .build_cartesian_2d(range(|point| point.0, 1.03), range(|point| point.1, 1.45))?;
    let whole = |value: &f64| format!("{value:.0}");
    let mut mesh = chart.configure_mesh();
    mesh.x_desc(across).y_desc(up).y_labels(6).max_light_lines(0).label_style(("sans-serif", 14));
    mesh.x_label_formatter(&whole).y_label_formatter(&whole).draw()?;
    for ((name, points), colour) in series.iter().zip(COLOURS) {
        let style = colour.filled().stroke_width(2);
        let line = LineSeries::new(points.iter().copied(), style).point_size(point_size);
        let key = move |(x, y)| PathElement::new([(x, y), (x + 18, y)], style);
        chart.draw_series(line)?.label(name).legend(key);
    }
    let mut legend = chart.configure_series_labels();
    legend.position(SeriesLabelPosition::UpperLeft).label_font(("sans-serif", 14));
    Ok(legend.background_style(WHITE.mix(0.8)).draw()?)
}
