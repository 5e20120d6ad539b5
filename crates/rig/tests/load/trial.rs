//! One network, one trace, and all that came of it.

use std::{path::PathBuf, sync::Arc, time::Duration};

use tempfile::TempDir;
use tokio::sync::{Mutex, MutexGuard};
use tollway_client::Client;
use tollway_protocol::{AccountId, Height, SignedTransfer, Transfer, api, test_seed::TestSeed};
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

/// A client with connections of its own and every account's key. All come from one address.
pub struct Payer {
    pub client: Client,
    seed: TestSeed,
}

pub struct Trial {
    pub answers: Vec<(Row, Answer)>,
    pub report: Report,
    pub ledger: Ledger,
    /// Balances read during the load, none of which lagged by more than k blocks.
    pub reads: Vec<Read>,
    pub site: Site,
}

pub struct Read {
    pub node: usize,
    pub height: Height,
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

    /// Reads from each node in turn, until one answers from more than k below a committed block,
    /// or until no quorum is within k blocks of one.
    ///
    /// A node outside the quorum may lag further. Then it must refuse, and nobody waits for it.
    async fn find_excess_lag(&self, k: u64, reads: &mut Vec<Read>) -> String {
        let mut ordered = Height::GENESIS;
        loop {
            // Nodes are asked at different moments, so all are held to a block that came before.
            let (committed, mut laggards) = (ordered, Vec::new());
            for node in self.network.started() {
                let probe = self.network.probe(node);
                if let Ok(now) = probe.status().await {
                    ordered = ordered.max(now.ordered_height);
                    let lag = committed.min(now.ordered_height).above(now.executed_height);
                    laggards.extend((lag > k).then_some((node, lag)));
                }
                match probe.json::<api::Account>("/v1/accounts/0").await {
                    Ok(read) if read.height < ordered.minus(k) => {
                        return format!("node {node} answered {read:?} after block {ordered}");
                    }
                    Ok(read) => reads.push(Read { node, height: read.height }),
                    Err(_) => {}
                }
            }
            if laggards.len() > self.faults_tolerated() {
                return format!("block {committed} is committed, yet nodes lag: {laggards:?}");
            }
            tokio::time::sleep(READ_INTERVAL).await;
        }
    }

    /// How many transfers the gateways say that they refused for this reason.
    pub async fn refusals(&self, code: &str) -> u64 {
        let series = format!("tollway_gateway_refused_total{{code=\"{code}\"}}");
        let mut total = 0;
        for node in self.network.started() {
            total += self.network.probe(node).count(&series).await.unwrap();
        }
        total
    }

    pub fn faults_tolerated(&self) -> usize {
        (self.network.started().count() - 1) / 3
    }

    pub fn trace(&self, rows: impl IntoIterator<Item = Row>) -> Trace {
        let mut rows: Vec<_> = rows.into_iter().collect();
        rows.sort_by_key(|row| row.at_us);
        Trace::write(&self.path("trace.csv"), rows).unwrap()
    }
}

impl Payer {
    pub fn new(site: &Site) -> Self {
        let folder = site.network.folder();
        let client = Client::new(Arc::new(folder.spec().unwrap()), folder.apis()).unwrap();
        Self { client, seed: folder.seed().unwrap() }
    }

    /// Signs for one sender, whose key is worked out only once.
    pub fn signer(&self, from: AccountId) -> impl Fn(Transfer) -> SignedTransfer {
        let key = self.seed.account_key(from);
        move |unsigned| unsigned.sign(self.client.spec(), &key)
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
        let (options, mut reads) = (Options::new(&out), Vec::new());
        let record = tokio::select! {
            record = load(folder, &trace, &options) => record.unwrap(),
            excess = site.find_excess_lag(setup.k, &mut reads) => panic!("{excess}"),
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
        Self { answers, report, ledger, reads, site }
    }
}

pub fn row(at_ms: u64, kind: Kind, terms: Terms) -> Row {
    Row { at_us: at_ms * 1000, terms, kind }
}
