//! A benchmark in one go: a fresh local network, a load, an audit and a report.

use std::{
    env, fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Height, Payee, SecretKey, SignedTransfer, Timestamp, Transfer,
    TransferId, api::Eviction, limits::BATCH_TRANSFERS_MAX,
};

use crate::{
    audit::{self, Ledger},
    folder::write_json,
    lies,
    load::{self, Options},
    local::{Liars, LocalNetwork, Setup},
    probe::Probe,
    report::{REPORT_FILE, Report, Wait, Window},
    trace::{Trace, Traffic},
};

/// A rate is *held* if every group's p99 is under this.
const HELD_WITHIN: Wait = Wait::Ms(1000);

/// A search stops once the highest rate held is within this much of the lowest not held.
const SEARCH_PRECISION: f64 = 0.05;
const SEARCH_RUNS_MAX: usize = 10;

/// Copying starts so late that a short run is never disturbed. Retention must be longer.
const COPY_AFTER: Duration = Duration::from_secs(120);

/// A rest after each block, so that the copying makes no spike of its own.
const COPY_REST: Duration = Duration::from_millis(100);

const LAUNCHES_MAX: usize = 8;

const SIGNATURE_TRIALS: usize = 41;

#[derive(Clone, Debug, clap::Args)]
pub struct Bench {
    #[command(flatten)]
    pub setup: Setup,
    #[command(flatten)]
    pub traffic: Traffic,
    #[command(flatten)]
    pub window: Window,
    #[command(flatten)]
    pub liars: Liars,
    /// Followers to run beside the validators.
    #[arg(long, default_value_t = 0)]
    pub followers: usize,
    /// Give the liars no clients, so that the waits show only what they do to honest nodes' clients.
    //
    // It leaves lying gateways out of the figures. It is off because real clients meet those too. Use it to
    // study the lanes. Its gain was not measured. See `journal/forwarding.md`.
    #[arg(long)]
    honest_gateways: bool,
    /// The round trip between any two nodes. Clients reach the nodes with no delay.
    #[arg(long, value_name = "MS", default_value_t = 0)]
    pub round_trip_ms: u64,
    /// Keep the report and the nodes' logs in this folder.
    #[arg(long)]
    pub out: Option<PathBuf>,
    /// Look for the highest rate held with p99 under 1 s, starting from --rate.
    //
    // It finds the rate for you. It is off because it takes many runs. Use it to compare two builds' highest
    // rates. There is no gain to measure. See `journal/one-box.md`.
    #[arg(long, conflicts_with = "plan")]
    pub search: bool,
    /// Run the nodes and the load on only this many cores.
    #[arg(long)]
    pub cores: Option<usize>,
    /// Give each node this many cores that no other node uses.
    #[arg(long)]
    pub pin: Option<usize>,
    /// Rows to keep signed ahead of their time, so that signing takes no cores from the nodes.
    #[arg(long, value_name = "ROWS", default_value_t = 30_000_000)]
    pub sign_ahead: usize,
    /// Let `expiring` junk live long enough for so many blocks, to aim past a gateway's margin.
    #[arg(long, value_name = "BLOCKS", default_value_t = 0)]
    pub expiring_blocks: u32,
    /// Print each second's figures too.
    //
    // It shows when waits rose. It is off because it is long. Use it for runs with a fault or a burst. There
    // is no gain to measure. See `journal/load-tool.md`.
    #[arg(long)]
    pub timeline: bool,
}

impl Bench {
    /// Applies `--cores`. Threads and nodes inherit it, so this must come before any is started.
    pub fn confine(&self) -> Result<()> {
        self.cores.map_or(Ok(()), |cores| run_on(allowed_cores()?.get(..cores)))
    }

    /// Fails if any answer was wrong.
    pub async fn run(&self) -> Result<()> {
        if self.search { self.search().await } else { self.once(self.traffic.rate).await.map(drop) }
    }

    async fn search(&self) -> Result<()> {
        let (mut held, mut missed, mut rate) = (0, None, self.traffic.rate);
        for _ in 0..SEARCH_RUNS_MAX {
            if self.once(rate).await?.p99_ms < HELD_WITHIN {
                held = rate;
            } else {
                missed = Some(rate);
            }
            rate = missed.map_or(rate.saturating_add(rate / 2), |missed| held.midpoint(missed));
            if missed.is_some_and(|missed| {
                f64::from(missed - held) <= SEARCH_PRECISION * f64::from(held)
            }) {
                break;
            }
        }
        println!(
            "highest_rate={held} missed_at={}",
            missed.map_or("none".into(), |rate| rate.to_string())
        );
        Ok(())
    }

    async fn once(&self, rate: u32) -> Result<Report> {
        let scratch = tempfile::tempdir()?;
        let traffic = Traffic { rate, ..self.traffic.clone() };
        let mut setup = self.setup.clone();
        if self.followers > 0 {
            setup.init_arguments.push(format!("--followers={}", self.followers));
        }
        let mut network = LocalNetwork::init(scratch.path(), &setup, &traffic.funding())?;
        let result = self.measure(&mut network, traffic, &scratch.path().join("run")).await;
        if let Some(out) = &self.out {
            let out = if self.search { out.join(rate.to_string()) } else { out.clone() };
            fs::create_dir_all(&out)?;
            for node in network.started() {
                fs::copy(network.log_path(node), out.join(format!("node-{node}.log")))?;
            }
            if let Ok(report) = &result {
                write_json(&out.join(REPORT_FILE), report)?;
            }
        }
        result
    }

    async fn measure(
        &self,
        network: &mut LocalNetwork,
        traffic: Traffic,
        out: &Path,
    ) -> Result<Report> {
        let liars = self.liars.among(network)?;
        let witness = (0..).find(|node| !liars.contains(node)).expect("the liars are few");
        let launch_seconds = self.launch(network, witness).await?.as_secs_f64();
        let signature_us = time_signature_check(&network.folder().spec()?);

        let process_ids = network.started().map(|node| Ok(network.process(node)?.id()));
        let is_gateway = |node: &usize| !(self.honest_gateways && liars.contains(node));
        let options = Options {
            nodes: (0..network.folder().nodes()).filter(is_gateway).collect(),
            other_senders: lies::accounts(&network.folder().opening_balances()?, liars.len()),
            sign_ahead: self.sign_ahead,
            expiring_blocks: self.expiring_blocks,
            process_ids: process_ids.collect::<Result<_>>()?,
            ..Options::new(out)
        };
        let (trace, mut ledger) = (Trace::Generated(traffic), Ledger::starting_at(Height(1)));
        let record = tokio::select! {
            record = load::load(network.folder(), &trace, &options) => record?,
            Err(error) = keep_copying(network.probe(witness), &mut ledger) => return Err(error),
            Err(error) = self.liars.ensure_leading(network, witness) => {
                return Err(error);
            }
        };
        let report = Report::of(&record, self.window);
        if self.timeline {
            println!("{}", report.timeline_text());
        }
        print!("{}", report.tables_text());

        network.ensure_alive()?;
        let evictions = network.probe(witness).full_status().await?.evictions;
        for Eviction { term, leader, reason, .. } in &evictions {
            let kind = if liars.contains(&usize::from(*leader)) { "lying" } else { "honest" };
            println!("term {term} of {kind} validator {leader} ended early: {reason}");
        }
        let ledger = audit::fetch(network.probe(witness), out, Some(ledger)).await?;
        let verdict = audit::audit(network.folder(), out, &ledger).await?;
        println!("{verdict}");
        let cpu_ratio = report.cpu_us() / signature_us;
        let honest = || report.nodes.iter().filter(|cost| !liars.contains(&cost.node));
        println!(
            "{} launch_s={launch_seconds:.1} signature_us={signature_us:.2} \
             cpu_ratio={cpu_ratio:.2} node_cores_max={:.2} node_mb_max={}",
            report.last_line(),
            honest().map(|cost| cost.cores).fold(0.0, f64::max),
            honest().map(|cost| cost.private_mb).max().unwrap_or(0),
        );
        ensure!(verdict.is_clean(), "some answers were wrong");
        Ok(report)
    }

    /// Returns how long it took. While the nodes start, a leader can lose its term through no fault of
    /// its own. If that was a liar's that is to lead, the network begins again from genesis.
    async fn launch(&self, network: &mut LocalNetwork, witness: usize) -> Result<Duration> {
        for _ in 0..LAUNCHES_MAX {
            let launched = Instant::now();
            self.start(network)?;
            network.wait_until_committing().await?;
            if self.liars.are_in_place(network, witness).await? {
                return Ok(launched.elapsed());
            }
            for node in 0..network.folder().nodes() {
                network.kill(node);
                fs::remove_dir_all(network.data_path(node))?;
            }
        }
        bail!("in {LAUNCHES_MAX} launches, the first leader always lost its term")
    }

    fn start(&self, network: &mut LocalNetwork) -> Result<()> {
        if self.round_trip_ms > 0 {
            let round_trip = Duration::from_millis(self.round_trip_ms);
            network.set_round_trip(&env::current_exe()?, round_trip)?;
        }
        self.liars.plant(network)?;
        let Some(share) = self.pin else { return network.start_all() };
        let cores = allowed_cores()?;
        for node in 0..network.folder().nodes() {
            run_on(cores.get(node * share..(node + 1) * share))?;
            network.start(node)?;
        }
        run_on(Some(&cores))
    }
}

/// Copies blocks during a long run, before the node prunes them.
async fn keep_copying(node: &Probe, ledger: &mut Ledger) -> Result<()> {
    tokio::time::sleep(COPY_AFTER).await;
    loop {
        let next = ledger.end().min(node.status().await?.executed_height);
        ledger.extend(node, next).await.with_context(|| format!("copying block {next}"))?;
        tokio::time::sleep(COPY_REST).await;
    }
}

fn allowed_cores() -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect())
}

/// Moves this thread, and whatever it starts from now on.
fn run_on(cores: Option<&[usize]>) -> Result<()> {
    let mut set = CpuSet::new();
    cores.context("there are not that many cores")?.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

/// Microseconds a signature in a full batch, each by another key: the median of several trials.
fn time_signature_check(spec: &ChainSpec) -> f64 {
    let claim = |number| {
        let (key, one) = (SecretKey::generate(), Amount(1));
        let transfer = Transfer {
            from: AccountId(number),
            to: Payee::Account(AccountId::FEE_COLLECTOR),
            amount: one,
            fee_limit: one,
            id: TransferId::random(),
            expires_at: Timestamp(0),
        };
        (transfer.sign(spec, &key), key.public())
    };
    let claims: Vec<_> = (0..BATCH_TRANSFERS_MAX as u32).map(claim).collect();
    let mut trials = [(); SIGNATURE_TRIALS].map(|()| {
        let start = Instant::now();
        let claims = claims.iter().map(|(signed, key)| (signed, *key));
        assert!(SignedTransfer::are_signed_by(spec, claims), "we signed them ourselves");
        start.elapsed()
    });
    trials.sort_unstable();
    trials[SIGNATURE_TRIALS / 2].as_secs_f64() * 1e6 / BATCH_TRANSFERS_MAX as f64
}
