//! What the process uses, under the names that Prometheus tools expect.

use std::{fmt, path::PathBuf};

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{counter::ConstCounter, gauge::ConstGauge},
};
use rustix::time::{ClockId, clock_gettime};

/// Reads the figures when they are scraped.
#[derive(Debug)]
pub struct Vitals {
    pub data: PathBuf,
}

impl Collector for Vitals {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        let time = clock_gettime(ClockId::ProcessCPUTime);
        let cpu = ConstCounter::new(time.tv_sec as f64 + time.tv_nsec as f64 / 1e9);
        let help = "Time spent on any core";
        cpu.encode(encoder.encode_descriptor(
            "process_cpu_seconds",
            help,
            None,
            cpu.metric_type(),
        )?)?;

        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let memory = |field: &str| {
            let rest = status.lines().find_map(|line| line.strip_prefix(field))?;
            Some(1024 * rest.trim_end_matches("kB").trim().parse::<u64>().ok()?)
        };
        let free = rustix::fs::statvfs(&self.data).ok().map(|disk| disk.f_bavail * disk.f_frsize);
        let gauges = [
            ("process_resident_memory_bytes", "Memory in use", memory("VmRSS:")),
            ("process_private_memory_bytes", "Memory that no file backs", memory("RssAnon:")),
            ("tollway_disk_free_bytes", "Room left for the data folder", free),
        ];
        for (name, help, value) in gauges {
            if let Some(gauge) = value.map(|value| ConstGauge::new(value as i64)) {
                gauge.encode(encoder.encode_descriptor(
                    name,
                    help,
                    None,
                    gauge.metric_type(),
                )?)?;
            }
        }
        Ok(())
    }
}
