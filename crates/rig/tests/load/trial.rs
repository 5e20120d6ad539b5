//! One network, one trace, and all that came of it.

use std::{path::PathBuf, time::Duration};

use tempfile::TempDir;
use tokio::sync::{Mutex, MutexGuard};
use tollway_protocol::{Height, api};
use tollway_rig::{
    audit::{self, Ledger},
    funding::Funding,
    load::{Options, load},
    local::{LocalNetwork, Setup},
    outcomes::{self, Answer},
    report::{Report, Window},
    trace::{Kind, Row, Shard, Terms, Trace},
};

const READ_INTERVAL: Duration = Duration::from_millis(100);

/// Each test has four validators, and a small machine has room for only so many.
static TURN: Mutex<()> = Mutex::const_new(());

pub struct Site {
    pub network: LocalNetwork,
    root: TempDir,
    _turn: MutexGuard<'static, ()>,
}

pub struct Trial {
    pub answers: Vec<(Row, Answer)>,
    pub report: Report,
    pub ledger: Ledger,
    /// Balances read during the load, none of which lagged by more than k blocks.
    pub fresh_reads: u64,
    pub site: Site,
}

impl Site {
    pub async fn launch(setup: &Setup, funding: &Funding) -> Self {
        let (turn, root) = (TURN.lock().await, TempDir::new().unwrap());
        let network = LocalNetwork::launch(root.path(), setup, funding).await.unwrap();
        Self { network, root, _turn: turn }
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.path().join(name)
    }

    /// Reads from each node in turn, until one answers from more than k below a committed block.
    async fn find_stale_read(&self, k: u64, fresh_reads: &mut u64) -> String {
        let mut ordered = Height::GENESIS;
        loop {
            for node in self.network.started().map(|node| self.network.probe(node)) {
                ordered =
                    node.status().await.map_or(ordered, |now| now.ordered_height.max(ordered));
                match node.json::<api::Account>("/v1/accounts/0").await {
                    Ok(read) if read.height < ordered.minus(k) => {
                        return format!("{} answered {read:?} after block {ordered}", node.api());
                    }
                    Ok(_) => *fresh_reads += 1,
                    Err(_) => {}
                }
            }
            tokio::time::sleep(READ_INTERVAL).await;
        }
    }

    pub fn trace(&self, rows: impl IntoIterator<Item = Row>) -> Trace {
        let mut rows: Vec<_> = rows.into_iter().collect();
        rows.sort_by_key(|row| row.at_us);
        Trace::write(&self.path("trace.csv"), rows).unwrap()
    }
}

impl Trial {
    /// # Panics
    /// Unless the audit is clean, and every funded row commits.
    pub async fn run(
        setup: &Setup,
        funding: &Funding,
        rows: impl IntoIterator<Item = Row>,
    ) -> Self {
        let trial = Self::run_oversubscribed(setup, funding, rows).await;
        let never: u64 = trial.report.groups.iter().map(|group| group.never_committed).sum();
        assert_eq!(never, 0, "funded rows never committed");
        trial
    }

    /// For rows that compete for one balance, of which any may be the one to lose.
    pub async fn run_oversubscribed(
        setup: &Setup,
        funding: &Funding,
        rows: impl IntoIterator<Item = Row>,
    ) -> Self {
        let site = Site::launch(setup, funding).await;
        let (trace, out, folder) = (site.trace(rows), site.path("run"), site.network.folder());
        let (options, mut fresh_reads) = (Options::new(&out), 0);
        let record = tokio::select! {
            record = load(folder, &trace, &options) => record.unwrap(),
            stale = site.find_stale_read(setup.k, &mut fresh_reads) => panic!("{stale}"),
        };
        let report = Report::of(&record, Window::default());
        println!("{}\n{report}", report.timeline_text());
        site.network.ensure_alive().unwrap();

        let ledger = audit::fetch(site.network.probe(0), &out, None).await.unwrap();
        let verdict = audit::audit(folder, &out, &ledger).await.unwrap();
        assert!(verdict.is_clean() && verdict.replayed && verdict.nodes_compared > 1, "{verdict}");
        let (mut answers, written) = (Vec::new(), outcomes::read(&out).unwrap());
        audit::pair(&trace, Shard::WHOLE, written, |row, answer| answers.push((row, answer)))
            .unwrap();
        Self { answers, report, ledger, fresh_reads, site }
    }

    /// How many transfers the gateways say that they refused for this reason.
    pub async fn refusals(&self, code: &str) -> u64 {
        let series = format!("tollway_gateway_refused_total{{code=\"{code}\"}} ");
        let mut total = 0;
        for node in self.site.network.started() {
            let metrics = self.site.network.probe(node).get("/metrics").await.unwrap();
            let metrics = metrics.text().await.unwrap();
            let count = metrics.lines().find_map(|line| line.strip_prefix(&series));
            total += count.unwrap().parse::<u64>().unwrap();
        }
        total
    }
}

pub fn row(at_ms: u64, kind: Kind, terms: Terms) -> Row {
    Row { at_us: at_ms * 1000, terms, kind }
}
