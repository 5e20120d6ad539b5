//! The `tollway-rig` program.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use tollway_node::Leaders;
use tollway_rig::{
    audit::{self, Ledger},
    bench::Bench,
    bulk::Bulk,
    fares::Rush,
    faults::Faults,
    folder::{Folder, write_json},
    lies::{self, first_leaders},
    load,
    model::Model,
    plot::Picture,
    probe::Probe,
    record::{Check, Record},
    report::{self, Causes, REPORT_FILE, Report, Window},
    simulate::Simulate,
    tap::TappedNode,
    trace::{Trace, Traffic},
};

/// The same as `tollway`'s, since some of these commands run nodes.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load, faults and checks for Tollway networks.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Measure a fresh local network under rush-hour traffic, and check every answer.
    Bench(Box<Bench>),
    /// Measure a third of the validators failing or lying, in a model of the full network on 12 cores.
    Model(Model),
    /// Measure a fresh local network under holds, captures and splits, and audit its ledger.
    Journeys(Rush),
    /// Write a funding.csv and a trace.csv of rush-hour traffic.
    Trace {
        #[arg(long)]
        out: PathBuf,
        /// Write no trace: `load` can generate the same rows itself.
        //
        // It saves writing and copying the trace. It is off because the file is the record of what was
        // offered. Use it for long runs on many machines. Its gain was not measured. See
        // `journal/load-tool.md`.
        #[arg(long)]
        funding_only: bool,
        #[command(flatten)]
        traffic: Traffic,
    },
    /// Replay a trace against a running network, open loop, verifying every certificate.
    Load(Load),
    /// Find a running network's highest rate with large requests in a closed loop, and check every balance.
    Bulk(Bulk),
    /// Check the answers of a load against the ledger.
    Audit(Audit),
    /// Add up the records of a load's shards, and report on them.
    Report {
        /// Each a record.json, or the folder that holds it.
        #[arg(required = true)]
        records: Vec<PathBuf>,
        #[command(flatten)]
        window: Window,
        /// Write the report to this file as JSON too.
        #[arg(long)]
        out: Option<PathBuf>,
        /// Print each second's figures too.
        //
        // It shows when waits rose. It is off because it is long. Use it for runs with a fault or a burst.
        // There is no gain to measure. See `journal/load-tool.md`.
        #[arg(long)]
        timeline: bool,
        /// Print what the nodes were doing too, to show why waits were long.
        //
        // It names the slow node and the slow stage. It is off because it is long. Use it when a figure is
        // worse than expected. There is no gain to measure. See `journal/runs/small-model.md`.
        #[arg(long)]
        explain: bool,
    },
    /// Run one repeatable schedule of faults for each seed, on simulated machines.
    Simulate(Simulate),
    /// Draw reports as SVG.
    #[command(subcommand)]
    Plot(Picture),
    /// Run a fresh local network under load and a seed's faults, and check every promise.
    Faults(Faults),
    /// Drive clients against a running network, and write down all that they send and hear.
    Record(Record),
    /// Give a verdict on each promise, from recorded histories.
    Check(Check),
    /// Run a node that logs its votes, and suffers what its disturbance.json says.
    Node(TappedNode),
    /// Show how far each node of a network has got.
    Status {
        /// The network's folder.
        #[arg(long)]
        dir: PathBuf,
    },
    /// List a new network's validators in the order in which they will lead.
    Leaders {
        /// The network's folder.
        #[arg(long)]
        dir: PathBuf,
    },
}

#[derive(clap::Args)]
struct Load {
    /// The network's folder.
    #[arg(long)]
    dir: PathBuf,
    /// Without one, rows are generated as the `trace` command would write them.
    #[arg(long, conflicts_with = "Traffic")]
    trace: Option<PathBuf>,
    #[command(flatten)]
    options: load::Options,
    /// How many validators lie. The audit then expects payments from their own accounts.
    #[arg(long, default_value_t = 0)]
    liars: usize,
    #[command(flatten)]
    window: Window,
    #[command(flatten, next_help_heading = "Generated traffic")]
    traffic: Traffic,
}

#[derive(clap::Args)]
struct Audit {
    /// The network's folder.
    #[arg(long)]
    dir: PathBuf,
    /// The folder that `load` wrote.
    #[arg(long)]
    out: PathBuf,
    /// The number of the node to read the ledger from.
    #[arg(long, default_value_t = 0)]
    node: usize,
    /// Read the ledger from the folder that `tollway export` wrote instead.
    #[arg(long, conflicts_with = "node")]
    export: Option<PathBuf>,
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Simulate(simulate) => simulate.run(),
        Command::Node(node) => node.run(),
        Command::Bench(bench) => {
            let cores = bench.check()?;
            cores.confine_load()?;
            block_on(bench.run(&cores))
        }
        Command::Model(model) => block_on(model.prepare()?.run()),
        command => block_on(command.run()),
    }
}

fn block_on(work: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(work);
    // After a failure, a sender may still be working through its trace.
    runtime.shutdown_background();
    result
}

impl Command {
    async fn run(self) -> Result<()> {
        match self {
            Self::Trace { out, funding_only, traffic } => {
                fs::create_dir_all(&out)?;
                traffic.funding().write(&out.join("funding.csv"))?;
                if !funding_only {
                    Trace::write(&out.join("trace.csv"), traffic.rows())?;
                }
                Ok(())
            }
            Self::Journeys(rush) => rush.run().await,
            Self::Load(load) => load.run().await,
            Self::Bulk(bulk) => bulk.run().await,
            Self::Audit(audit) => audit.run().await,
            Self::Report { records, window, out, timeline, explain } => {
                let record = report::gather(&records)?;
                let report = Report::of(&record, window);
                if timeline {
                    println!("{}", report.timeline_text());
                }
                if explain {
                    println!(
                        "{}",
                        Causes { record: &record, report: &report, roles: BTreeMap::new() }
                    );
                }
                println!("{report}");
                out.map_or(Ok(()), |out| write_json(&out, &report))
            }
            Self::Plot(picture) => picture.draw(),
            Self::Faults(faults) => faults.run().await,
            Self::Record(record) => record.run().await,
            Self::Check(check) => check.run(),
            Self::Bench(_) | Self::Model(_) | Self::Node(_) | Self::Simulate(_) => {
                unreachable!("each makes its own runtime")
            }
            Self::Status { dir } => status(&Folder::open(dir)?).await,
            Self::Leaders { dir } => {
                let spec = Folder::open(dir)?.spec()?;
                let order = first_leaders(&Leaders::new(&spec))
                    .take(spec.newest_epoch().validators().len());
                order.for_each(|validator| println!("{validator}"));
                Ok(())
            }
        }
    }
}

impl Load {
    async fn run(self) -> Result<()> {
        let folder = Folder::open(self.dir)?;
        let trace = match self.trace {
            Some(path) => Trace::File(std::path::absolute(path)?),
            None => {
                let accounts = folder.spec()?.genesis().state.accounts;
                ensure!(
                    accounts == self.traffic.accounts,
                    "the network needs --accounts {accounts}"
                );
                Trace::Generated(self.traffic)
            }
        };
        let other_senders = lies::accounts(&folder.opening_balances()?, self.liars);
        let options = load::Options { other_senders, ..self.options };
        let report = Report::of(&load::load(&folder, &trace, &options).await?, self.window);
        println!("{report}");
        write_json(&options.out.join(REPORT_FILE), &report)
    }
}

impl Audit {
    async fn run(self) -> Result<()> {
        let folder = Folder::open(self.dir)?;
        let ledger = match &self.export {
            Some(export) => Ledger::read_export(export)?,
            None => {
                let node = folder.probe(folder.apis().get(self.node).context("no such node")?)?;
                audit::fetch(&node, &self.out, None).await?
            }
        };
        let verdict = audit::audit(&folder, &self.out, &ledger).await?;
        println!("{verdict}");
        ensure!(verdict.is_clean(), "some answers were wrong");
        Ok(())
    }
}

async fn status(folder: &Folder) -> Result<()> {
    for api in folder.apis() {
        match Probe::new(&api).status().await {
            Ok(status) => println!("{api} {status}"),
            Err(error) => println!("{api} no answer: {}", error.root_cause()),
        }
    }
    Ok(())
}
