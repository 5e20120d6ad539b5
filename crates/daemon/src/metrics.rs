//! Metrics that are read when they are scraped.

use std::{
    fmt,
    path::PathBuf,
    time::{Duration, Instant},
};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{counter::ConstCounter, gauge::ConstGauge, info::Info},
};
use rustix::time::{ClockId, clock_gettime};
use tokio::task::spawn_blocking;
use tollway_core::history::DiskForecast;
use tollway_datadir::{
    backup::{NodeFiles, Section},
    share_folder,
};
use tollway_gateway::http::Tls;
use tollway_host::{Watch, os};
use tollway_node::Node;
use tollway_protocol::{Height, Version};

use super::{notes, refusals::Refusals};
use crate::limits;

/// What the process uses, under the names that Prometheus tools expect.
#[derive(Debug)]
pub struct ProcessMetrics {
    pub dir: PathBuf,
    pub started: Instant,
    pub commit: &'static str,
}

impl Collector for ProcessMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        let cpu = ConstCounter::new(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9);
        let (name, help) = ("process_cpu_seconds", "Time spent on any core");
        cpu.encode(encoder.encode_descriptor(name, help, None, cpu.metric_type())?)?;

        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let memory = |field: &str| {
            let rest = status.lines().find_map(|line| line.strip_prefix(field))?;
            Some(1024 * rest.trim_end_matches("kB").trim().parse::<u64>().ok()?)
        };
        let build = Info::new([("version", tollway_node::VERSION), ("commit", self.commit)]);
        let (name, help) = ("tollway_build", "The program's release and commit");
        build.encode(encoder.encode_descriptor(name, help, None, build.metric_type())?)?;
        let backed_up = notes::backup_time(&self.dir).map(|time| (time.0 / 1000) as f64);
        let help = "When `tollway backup` last exited with 0, or 0 if every run has failed";
        encode_or_nan(&mut encoder, "tollway_last_backup_timestamp_seconds", help, backed_up)?;

        let (data, shares) = (self.dir.join("data"), self.dir.join(share_folder::FOLDER));
        let free = os::free_bytes(&data);
        let shares_free = os::free_bytes(&shares);
        for (name, folder) in
            [("tollway_disk_free_inodes", &data), ("tollway_shares_free_inodes", &shares)]
        {
            let inodes = os::free_inodes(folder).map(|inodes| inodes as f64);
            encode_or_nan(&mut encoder, name, "More files that fit, if there is a limit", inodes)?;
        }
        let uptime = self.started.elapsed().as_secs();
        let gauges = [
            ("process_resident_memory_bytes", "Memory in use", memory("VmRSS:")),
            ("process_private_memory_bytes", "Memory that no file backs", memory("RssAnon:")),
            ("tollway_disk_free_bytes", "Room left for the data folder", free),
            ("tollway_shares_free_bytes", "Room left for a validator's shares", shares_free),
            ("tollway_uptime_seconds", "Time since the node started", Some(uptime)),
        ];
        encode_gauges(&mut encoder, gauges)
    }
}

/// Of the certificate that the API shows now, if it has one.
pub struct TlsMetrics(pub Option<Watch<Tls>>);

impl Collector for TlsMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let expiry_s = self.0.as_ref().and_then(|tls| tls.read(|tls| tls.expiry_s));
        let help = "When the API's certificate expires, if it has one";
        encode_or_nan(
            &mut encoder,
            "tollway_tls_expiry_timestamp_seconds",
            help,
            expiry_s.map(|it| it as f64),
        )
    }
}

impl fmt::Debug for TlsMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TlsMetrics")
    }
}

/// Keeps `disk_days` of the node in `dir` up to date.
pub async fn forecast_disks(node: Node, dir: PathBuf) {
    let (files, started) = (NodeFiles::of(&dir), Instant::now());
    let mut disks =
        [Section::Blocks, Section::Shares].map(|it| (files.folder(it), DiskForecast::default()));
    loop {
        let mut fewest = Vec::new();
        for (folder, forecast) in &mut disks {
            let folder = folder.clone();
            if let Ok(Some(free)) = spawn_blocking(move || os::free_bytes(&folder)).await {
                fewest.extend(forecast.days_left(started.elapsed(), free));
            }
        }
        node.history.disk_days.set(fewest.into_iter().min());
        node.host.sleep(DiskForecast::INTERVAL).await;
    }
}

pub async fn watch_links(node: Node) {
    loop {
        node.check_links().await;
        node.host.sleep(limits::COMPARISON_INTERVAL).await;
    }
}

/// What alert rules need to know of the network, so that they hold for any network.
pub struct NetworkMetrics(pub Node, pub Refusals);

impl Collector for NetworkMetrics {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let Self(node, refusals) = self;
        let status = node.status();
        encode_epochs(&mut encoder, node, status.ordered_height.next())?;
        let silences = status.peers.into_iter().filter_map(|peer| peer.silent_ms);
        let silence_max = limits::PEER_SILENCE + 2 * node.epoch().rules().block_interval();
        let heard = silences.filter(|&ms| Duration::from_millis(ms) < silence_max).count();
        let (spec, is_validator) = (&node.spec, status.validator.is_some().into());
        let quorum = node.epoch().quorum();
        // Fewer while a recorded handover leaves less to spare, so that its lead over the quorum may stop.
        let voting = quorum.saturating_add_signed(node.spare_voters());
        let losses = node.history.thresholds().losses();
        let segments = node.history.shelves.segments();
        let lowest = node.store.lowest(Height(1)).unwrap_or_default().0 as usize;
        let missing = node.retention.missing_blocks() as usize;
        let silence_ms = silence_max.as_millis() as usize;
        let gauges = [
            ("tollway_peer_silence_max_ms", "Beyond this a validator is not heard", silence_ms),
            ("tollway_is_validator", "1 unless this is a follower", is_validator),
            ("tollway_validators", "Validators in genesis", node.epoch().validators().len()),
            ("tollway_validators_heard", "Validators heard from lately, this one included", heard),
            ("tollway_validators_voting", "Validators that vote and reach one another", voting),
            ("tollway_quorum", "Validators that it takes to commit", quorum),
            ("tollway_k", "How far execution may trail ordering", spec.k() as usize),
            ("tollway_peers_refusing", "Listed peers that refuse the handshake", refusals.count()),
            ("tollway_history_missing_blocks", "Blocks that the node must keep and lacks", missing),
            ("tollway_history_spare_wanted", "Lost disks that history should survive", losses),
            ("tollway_history_lowest_block", "The oldest block that is kept whole", lowest),
            ("tollway_history_segments", "Segments of which the node has a share", segments),
        ];
        let gauges = gauges.map(|(name, help, value)| (name, help, Some(value as u64)));
        let (spare, days) = (node.history.poll.spare(), node.history.disk_days.get());
        for (name, help, value) in [
            (
                "tollway_history_spare",
                "More disks that may be lost, if a poll is recent",
                spare.map(f64::from),
            ),
            (
                "tollway_disk_days",
                "Days until a disk is full, if one is filling",
                days.map(f64::from),
            ),
        ] {
            encode_or_nan(&mut encoder, name, help, value)?;
        }
        encode_gauges(&mut encoder, gauges)
    }
}

/// The epoch of the `next` block, and the last change that is recorded and still to come.
fn encode_epochs(encoder: &mut DescriptorEncoder, node: &Node, next: Height) -> fmt::Result {
    let present = node.spec.epoch_at(next);
    let coming = Some(node.spec.newest_epoch()).filter(|epoch| epoch.first_height() > next);
    let height = coming.map(|epoch| epoch.first_height());
    let seconds = height.map(|it| it.above(next) * present.rules().block_interval_ms / 1000);
    let [now, then] =
        [Some(present), coming].map(|epoch| epoch.map(|it| it.rules().version.0.into()));
    let newest = Some(Version::NEWEST.0.into());
    for (name, help, value) in [
        ("tollway_epoch", "How many changes are in force", Some(present.number().into())),
        ("tollway_protocol_version", "That of the next block", now),
        ("tollway_newest_protocol_version", "The last that this program has", newest),
        ("tollway_change_height", "The first block under a coming change", height.map(|it| it.0)),
        ("tollway_change_seconds_left", "Until then, at the usual pace of blocks", seconds),
        ("tollway_change_protocol_version", "That of the blocks from then on", then),
    ] {
        encode_or_nan(encoder, name, help, value.map(|value: u64| value as f64))?;
    }
    Ok(())
}

impl fmt::Debug for NetworkMetrics {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("NetworkMetrics")
    }
}

fn encode_or_nan(
    encoder: &mut DescriptorEncoder,
    name: &str,
    help: &str,
    value: Option<f64>,
) -> fmt::Result {
    let gauge = ConstGauge::new(value.unwrap_or(f64::NAN));
    gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)
}

/// A figure that could not be read is left out.
fn encode_gauges(
    encoder: &mut DescriptorEncoder,
    gauges: impl IntoIterator<Item = (&'static str, &'static str, Option<u64>)>,
) -> fmt::Result {
    for (name, help, value) in gauges {
        if let Some(gauge) = value.map(|value| ConstGauge::new(value as i64)) {
            gauge.encode(encoder.encode_descriptor(name, help, None, gauge.metric_type())?)?;
        }
    }
    Ok(())
}
