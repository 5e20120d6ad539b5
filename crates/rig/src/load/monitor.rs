//! Asks nodes how they are doing, once a second, while a load runs.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{MissedTickBehavior, interval_at, timeout},
};

use crate::{
    local::Usage,
    probe::Probe,
    report::{Gauges, Sample, Stage},
};

const INTERVAL: Duration = Duration::from_secs(1);

/// A node's metrics are long, so reading them costs it more than its status does.
pub const SCRAPE_SECONDS: u16 = 5;

pub struct Monitor {
    watchers: JoinSet<(usize, Vec<Sample>)>,
    stop: watch::Sender<()>,
}

impl Monitor {
    /// Each node comes with its number, and with its process id if that is known.
    pub fn start(
        zero: Instant,
        scrape_seconds: u16,
        nodes: impl Iterator<Item = (usize, Probe, Option<u32>)>,
    ) -> Self {
        let (stop, stopped) = watch::channel(());
        let watch = |(node, probe, process_id)| {
            let stopped = stopped.clone();
            async move { (node, watch(zero, scrape_seconds, probe, process_id, stopped).await) }
        };
        Self { watchers: nodes.map(watch).collect(), stop }
    }

    pub async fn finish(self) -> BTreeMap<usize, Vec<Sample>> {
        drop(self.stop);
        self.watchers.join_all().await.into_iter().collect()
    }
}

async fn watch(
    zero: Instant,
    scrape_seconds: u16,
    probe: Probe,
    process_id: Option<u32>,
    mut stopped: watch::Receiver<()>,
) -> Vec<Sample> {
    let mut ticks = interval_at(zero.into(), INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let mut samples = Vec::new();
    loop {
        let is_last = tokio::select! {
            _ = ticks.tick() => false,
            _ = stopped.changed() => true,
        };
        let at = zero.elapsed();
        let usage = process_id.and_then(|id| Usage::of(id).ok());
        let mut sample = Sample { at_ms: at.as_millis() as u64, usage, ..Sample::default() };
        if let Ok(Ok(status)) = timeout(INTERVAL, probe.status()).await {
            sample.lag = Some(status.ordered_height.above(status.executed_height));
        }
        if (is_last || at.as_secs().is_multiple_of(scrape_seconds.into()))
            && let Ok(Ok((usage, gauges))) = timeout(INTERVAL, scrape(&probe)).await
        {
            (sample.usage, sample.gauges) = (sample.usage.or(Some(usage)), Some(gauges));
        }
        samples.push(sample);
        if is_last {
            return samples;
        }
    }
}

async fn scrape(probe: &Probe) -> Result<(Usage, Gauges)> {
    let text = probe.metrics().await?;
    let (mut usage, mut gauges) = (Usage::default(), Gauges::default());
    for line in text.lines().filter(|line| !line.starts_with('#')) {
        let Some((series, Ok(value))) =
            line.rsplit_once(' ').map(|(series, value)| (series, value.parse::<f64>()))
        else {
            continue;
        };
        let (name, labels) = series.split_once('{').unwrap_or((series, ""));
        let mut stage = |update: &dyn Fn(&mut Stage)| {
            update(gauges.stages.entry(label(labels, "stage").to_owned()).or_default());
        };
        match name.trim_start_matches("tollway_") {
            "stage_seconds_sum" => stage(&|stage| stage.seconds = value),
            "stage_seconds_count" => stage(&|stage| stage.count = value),
            "stage_seconds_bucket" => {
                // JSON has no infinity, and the last bucket only repeats the count.
                let bound =
                    label(labels, "le").parse().ok().filter(|bound: &f64| bound.is_finite());
                stage(&|stage| stage.buckets.extend(bound.map(|bound| (bound, value))));
            }
            "process_cpu_seconds_total" => usage.cpu_seconds = value,
            "process_resident_memory_bytes" => usage.resident_bytes = value as u64,
            "process_private_memory_bytes" => usage.private_bytes = value as u64,
            "sent_bytes_total" => gauges.sent_bytes = value,
            "received_bytes_total" => gauges.received_bytes = value,
            "events_total" => _ = gauges.events.insert(label(labels, "kind").to_owned(), value),
            name if labels.is_empty() && value.is_finite() => {
                _ = gauges.series.insert(name.to_owned(), value)
            }
            _ => {}
        }
    }
    Ok((usage, gauges))
}

fn label<'a>(labels: &'a str, name: &str) -> &'a str {
    let value = |label: &'a str| label.strip_prefix(name)?.strip_prefix('=');
    labels.split([',', '}']).find_map(value).unwrap_or_default().trim_matches('"')
}
