//! A benchmark in one go: a fresh local network, a load, an audit and a report.

mod absence;
mod cast;
mod fault;
mod machines;
mod outages;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};
use tollway_node::Leaders;
use tollway_protocol::{
    AccountId, Amount, ChainSpec, Height, Payee, SecretKey, SignedTransfer, Timestamp, Transfer,
    TransferId, api::Eviction, limits::BATCH_TRANSFERS_MAX,
};

pub use self::{
    absence::{Absence, returns_ms},
    machines::Cores,
};
use self::{cast::Cast, fault::Schedule, machines::Machines, outages::Outages};
use crate::{
    audit::{self, Ledger},
    folder::write_json,
    lies::{self, first_leaders},
    load::{self, Options},
    local::{Liars, LocalNetwork, Setup, cores},
    probe::Probe,
    report::{Causes, RECORD_FILE, REPORT_FILE, Record, Report, Role, Wait, Window},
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

const ABSENCES_FILE: &str = "absences.json";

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
    #[command(flatten)]
    machines: Machines,
    #[command(flatten)]
    schedule: Schedule,
    /// Followers to run beside the validators.
    #[arg(long, default_value_t = 0)]
    pub followers: usize,
    /// Give the liars no clients, so that the waits show only what they do to honest nodes' clients.
    //
    // It leaves lying gateways out of the figures. It is off because real clients meet those too. Use it to
    // study the lanes. Its gain was not measured. See `journal/forwarding.md`.
    #[arg(long)]
    honest_gateways: bool,
    /// Keep the report, the record and the nodes' logs in this folder.
    #[arg(long)]
    pub out: Option<PathBuf>,
    /// Look for the highest rate held with p99 under 1 s, starting from --rate.
    //
    // It finds the rate for you. It is off because it takes many runs. Use it to compare two builds' highest
    // rates. There is no gain to measure. See `journal/runs/one-box.md`.
    #[arg(long, conflicts_with = "plan")]
    pub search: bool,
    /// Rows to keep signed ahead of their time, so that signing takes no cores from the nodes.
    #[arg(long, value_name = "ROWS", default_value_t = 30_000_000)]
    pub sign_ahead: usize,
    /// Keep at most so many funded payments under way, as `load --under-way` does.
    #[arg(long, value_name = "ROWS", conflicts_with = "search")]
    pub under_way: Option<usize>,
    /// Send one in 100 of the riders' payments as a gate does, as `load --singly` does.
    #[arg(long)]
    pub singly: bool,
    /// Let `expiring` junk live long enough for so many blocks, to aim past a gateway's margin.
    #[arg(long, value_name = "BLOCKS", default_value_t = 0)]
    pub expiring_blocks: u32,
    /// Print each second's figures too.
    //
    // It shows when waits rose. It is off because it is long. Use it for runs with a fault or a burst. There
    // is no gain to measure. See `journal/load-tool.md`.
    #[arg(long)]
    pub timeline: bool,
    /// Print what the nodes were doing in each second too, to show why waits were long.
    //
    // It names the slow node and the slow stage. It is off because it is long, and reads every node's metrics
    // five times as often. Use it when a figure is worse than expected. There is no gain to measure. See
    // `journal/runs/small-model.md`.
    #[arg(long)]
    pub explain: bool,
}

/// What one run measured. Its answers were all right.
pub struct Outcome {
    pub record: Record,
    pub report: Report,
    pub absences: Vec<Absence>,
    /// By node, of those that lied, were slow or failed.
    pub roles: BTreeMap<usize, Role>,
}

impl Bench {
    /// Refuses flags that do not fit together or on this machine, and shares out the cores.
    pub fn check(&self) -> Result<Cores> {
        let (validators, liars, slow) =
            (self.setup.validators, self.liars.count, self.machines.slow);
        ensure!(validators > 0, "--validators must be 1 or more");
        self.schedule.check(self.traffic.length_seconds(), self.spare())?;
        let victims = self.schedule.victims(self.spare());
        ensure!(
            liars.saturating_add(slow).saturating_add(victims) < validators,
            "{liars} lying, {slow} slow and {victims} failing validators leave none of {validators} to \
             read the ledger from"
        );
        self.machines.cores(validators + self.followers)
    }

    /// How many validators may fail beside the liars.
    fn spare(&self) -> usize {
        ((self.setup.validators - 1) / 3).saturating_sub(self.liars.count)
    }

    /// Fails if any answer was wrong.
    pub async fn run(&self, cores: &Cores) -> Result<()> {
        if self.search {
            self.search(cores).await
        } else {
            self.once(cores, self.traffic.rate).await.map(drop)
        }
    }

    async fn search(&self, cores: &Cores) -> Result<()> {
        let (mut held, mut missed, mut rate) = (0, None, self.traffic.rate);
        for _ in 0..SEARCH_RUNS_MAX {
            if self.once(cores, rate).await?.report.p99_ms < HELD_WITHIN {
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

    /// Fails if any answer was wrong. However it ends, its nodes and their data are gone.
    pub async fn once(&self, cores: &Cores, rate: u32) -> Result<Outcome> {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        let out = self
            .out
            .as_ref()
            .map(|out| if self.search { out.join(rate.to_string()) } else { out.clone() });
        if let Some(out) = &out {
            fs::create_dir_all(out).with_context(|| format!("creating {}", out.display()))?;
        }
        let scratch = tempfile::tempdir()?;
        let traffic = Traffic { rate, ..self.traffic.clone() };
        let mut setup = self.setup.clone();
        if self.followers > 0 {
            setup.init_arguments.push(format!("--followers={}", self.followers));
        }
        let init = || LocalNetwork::init(scratch.path(), &setup, &traffic.funding());
        let mut network = cores::on(&cores.all, init)?;
        cores.pin_nodes(&mut network);
        let run = scratch.path().join("run");
        let result = tokio::select! {
            result = self.measure(&mut network, traffic, &run) => result,
            _ = interrupt.recv() => Err(anyhow::anyhow!("interrupted")),
            _ = terminate.recv() => Err(anyhow::anyhow!("terminated")),
        };
        if let Some(out) = &out {
            for node in 0..network.folder().nodes() {
                fs::write(out.join(format!("node-{node}.log")), network.log(node))?;
            }
            if let Ok(Outcome { record, report, absences, .. }) = &result {
                write_json(&out.join(REPORT_FILE), report)?;
                write_json(&out.join(RECORD_FILE), record)?;
                write_json(&out.join(ABSENCES_FILE), absences)?;
            }
        }
        result
    }

    async fn measure(
        &self,
        network: &mut LocalNetwork,
        traffic: Traffic,
        out: &Path,
    ) -> Result<Outcome> {
        let spec = network.folder().spec()?;
        let leaders =
            Vec::from_iter(first_leaders(&Leaders::new(&spec)).take(self.setup.validators));
        let cast = Cast::new(&leaders, self.liars.among(network)?, self.machines.slow);
        let launch_seconds = self.launch(network, &cast).await?.as_secs_f64();
        let signature_us = time_signature_check(&spec);
        for &node in &cast.slow {
            network.set_steal(node, Some(self.machines.steal()))?;
        }

        let mut ledger = Ledger::starting_at(Height(1));
        let witness = network.reader(cast.witness)?;
        let (record, absences) = tokio::select! {
            loaded = self.load(network, &cast, traffic, out) => loaded?,
            Err(error) = keep_copying(&witness, &mut ledger) => return Err(error),
        };
        let mut roles = cast.roles();
        roles.extend(absences.iter().map(|absence| (absence.node, Role::Victim)));
        let outcome = Outcome { report: Report::of(&record, self.window), record, absences, roles };
        self.print_tables(&outcome);

        network.ensure_alive()?;
        // The audit would wait for one that is still paused.
        for absence in outcome.absences.iter().filter(|absence| absence.until_second.is_none()) {
            network.kill(absence.node);
        }
        for Eviction { term, leader, reason, .. } in &witness.full_status().await?.evictions {
            let kind = if cast.liars.contains(&usize::from(*leader)) { "lying" } else { "honest" };
            println!("term {term} of {kind} validator {leader} ended early: {reason}");
        }
        let ledger = audit::fetch(&witness, out, Some(ledger)).await?;
        let verdict = audit::audit(network.folder(), out, &ledger).await?;
        println!("{verdict}");
        let report = &outcome.report;
        let cpu_ratio = report.cpu_us() / signature_us;
        let honest = || report.nodes.iter().filter(|cost| !cast.liars.contains(&cost.node));
        print!(
            "{} launch_s={launch_seconds:.1} signature_us={signature_us:.2} \
             cpu_ratio={cpu_ratio:.2} node_cores_max={:.2} node_mb_max={}",
            report.last_line(),
            honest().map(|cost| cost.cores).fold(0.0, f64::max),
            honest().map(|cost| cost.private_mb).max().unwrap_or(0),
        );
        match returns_ms(&outcome.absences).last() {
            Some(slowest) => println!(" return_ms={slowest}"),
            None => println!(),
        }
        ensure!(verdict.is_clean(), "some answers were wrong");
        Ok(outcome)
    }

    /// Runs the load, and the faults beside it.
    async fn load(
        &self,
        network: &mut LocalNetwork,
        cast: &Cast,
        traffic: Traffic,
        out: &Path,
    ) -> Result<(Record, Vec<Absence>)> {
        let folder = network.folder().clone();
        let process_ids = network.started().map(|node| Ok(network.process(node)?.id()));
        let is_gateway = |node: &usize| !(self.honest_gateways && cast.liars.contains(node));
        let mut options = Options {
            nodes: (0..folder.nodes()).filter(is_gateway).collect(),
            other_senders: lies::accounts(&folder.opening_balances()?, cast.liars.len()),
            sign_ahead: self.sign_ahead,
            under_way: self.under_way,
            singly: self.singly,
            expiring_blocks: self.expiring_blocks,
            process_ids: process_ids.collect::<Result<_>>()?,
            ..Options::new(out)
        };
        if self.explain {
            options.scrape_seconds = 1;
        }
        let (seconds, seed) = (traffic.length_seconds(), traffic.seed);
        let faults = async {
            self.liars.ensure_leading(network, cast.witness).await?;
            let zero = options
                .zero
                .subscribe()
                .wait_for(Option::is_some)
                .await?
                .expect("it was waited for");
            let (machines, schedule) = (&self.machines, &self.schedule);
            let victims = schedule.victims(self.spare());
            Outages { network, machines, schedule, cast, victims, seed }.run(zero, seconds).await
        };
        let trace = Trace::Generated(traffic);
        tokio::try_join!(load::load(&folder, &trace, &options), faults)
    }

    fn print_tables(&self, Outcome { record, report, absences, roles }: &Outcome) {
        if self.timeline {
            println!("{}", report.timeline_text());
        }
        if self.explain {
            println!("{}", Causes { record, report, roles: roles.clone() });
        }
        print!("{}", report.tables_text());
        absences.iter().for_each(|absence| println!("{absence}"));
    }

    /// Returns how long it took. While the nodes start, a leader can lose its term through no fault of
    /// its own. If that was a liar's that is to lead, the network begins again from genesis.
    async fn launch(&self, network: &mut LocalNetwork, cast: &Cast) -> Result<Duration> {
        if self.machines.needs_tap() || self.schedule.needs_tap() {
            self.machines.tap(network, cast)?;
        }
        self.liars.plant(network)?;
        for _ in 0..LAUNCHES_MAX {
            let launched = Instant::now();
            network.start_all()?;
            network.wait_until_committing().await?;
            if self.liars.are_in_place(network, cast.witness).await? {
                return Ok(launched.elapsed());
            }
            for node in 0..network.folder().nodes() {
                network.kill(node);
                network.erase(node)?;
            }
        }
        bail!("in {LAUNCHES_MAX} launches, the first leader always lost its term")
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
