//! A report as people read it. The last line is for scripts.

use std::fmt::{self, Display, Formatter};

use super::{GroupWaits, LoadCost, NodeCost, Report, Second, StageTime};

/// A larger network is shown by its busiest few.
const NODES_SHOWN_MAX: usize = 8;

impl Report {
    pub fn timeline_text(&self) -> impl Display {
        fmt::from_fn(|out| {
            writeln!(out, "second   offered certified   p99 ms  lag   gap ms")?;
            for (number, second) in self.timeline.iter().enumerate() {
                let Second { offered, certified, p99_ms, gap_ms, .. } = second;
                let lag = second.lag.map_or("-".to_owned(), |lag| lag.to_string());
                writeln!(
                    out,
                    "{number:6} {offered:9} {certified:9} {p99_ms:>8} {lag:>4} {gap_ms:8}"
                )?;
            }
            Ok(())
        })
    }

    pub fn last_line(&self) -> String {
        let Self { p99_ms, rate, offered, longest_gap_ms, lag_max, fifo_worst_ms, .. } = self;
        let worst_ms = self.worst_ms();
        let never: u64 = self.groups.iter().map(|group| group.never_committed).sum();
        let private_mb = self.nodes.iter().map(|node| node.private_mb).max().unwrap_or(0);
        format!(
            "p99_ms={p99_ms} rate={rate:.0} cpu_us={:.1} offered={offered:.0} never={never} \
             gap_ms={longest_gap_ms} lag={lag_max} private_mb={private_mb} load_bound={} \
             worst_ms={worst_ms} fifo_worst_ms={fifo_worst_ms} expired={}",
            self.cpu_us(),
            self.load.was_bottleneck,
            self.expired,
        )
    }

    fn write_nodes(&self, out: &mut Formatter<'_>) -> fmt::Result {
        let mut nodes: Vec<_> = self.nodes.iter().collect();
        nodes.sort_by(|one, other| other.cores.total_cmp(&one.cores));
        writeln!(out, "node   cores  µs a transfer  resident MB  private MB  MB/s out   MB/s in")?;
        for cost in nodes.iter().take(NODES_SHOWN_MAX) {
            let NodeCost { node, cores, cpu_us, resident_mb, private_mb, .. } = cost;
            write!(out, "{node:4} {cores:7.2} {cpu_us:14.1} {resident_mb:12} {private_mb:11}")?;
            writeln!(out, " {:9.1} {:9.1}", cost.sent_mb_s, cost.received_mb_s)?;
        }
        Ok(())
    }
}

impl Report {
    /// All but the last line.
    pub fn tables_text(&self) -> impl Display {
        fmt::from_fn(|out| self.write_tables(out))
    }

    fn write_tables(&self, out: &mut Formatter<'_>) -> fmt::Result {
        if !self.stages.is_empty() {
            writeln!(out, "stage                        count   mean ms  p99 within")?;
            for StageTime { stage, count, mean_ms, p99_within_ms } in &self.stages {
                let p99 = p99_within_ms.unwrap_or(f64::INFINITY);
                writeln!(out, "{stage:24} {count:9} {mean_ms:9.1} {p99:11.1}")?;
            }
            writeln!(out)?;
        }
        self.write_nodes(out)?;

        writeln!(out, "\nsender               funded     never   p50 ms   p99 ms  worst ms")?;
        for group in self.groups.iter().chain(&self.declines) {
            let GroupWaits { name, funded, never_committed, p50_ms, p99_ms, worst_ms } = group;
            write!(out, "{name:17} {funded:9} {never_committed:9}")?;
            writeln!(out, " {p50_ms:>8} {p99_ms:>8} {worst_ms:>9}")?;
        }
        writeln!(out)?;
        for (class, outcomes) in &self.outcomes {
            let counts = outcomes.iter().map(|(outcome, count)| format!("{count} {outcome}"));
            writeln!(out, "{class} rows: {}", counts.collect::<Vec<_>>().join(", "))?;
        }
        if self.expired > 0 {
            let expired = self.expired;
            writeln!(out, "{expired} FUNDED ROWS EXPIRED, and their waits include signing again.")?;
        }

        let LoadCost { cores, sent_late_p99_ms, sent_late_worst_ms, read_late_p99_ms, .. } =
            &self.load;
        write!(
            out,
            "The load tool used {cores:.1} cores. At p99 it sent {sent_late_p99_ms} ms late"
        )?;
        write!(out, " and read {read_late_p99_ms} ms late.")?;
        writeln!(out, " At worst it sent {sent_late_worst_ms} ms late.")?;
        if self.load.was_bottleneck {
            writeln!(out, "THE LOAD TOOL WAS A BOTTLENECK: part of these waits is its own.")?;
        }
        Ok(())
    }
}

impl Display for Report {
    fn fmt(&self, out: &mut Formatter<'_>) -> fmt::Result {
        write!(out, "{}{}", self.tables_text(), self.last_line())
    }
}
