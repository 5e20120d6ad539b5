//! A network with real round trips, whose last f validators tell one joint lie under a measured load.

use std::{fs, ops::Range, path::Path, time::Duration};

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tollway_rig::{
    audit,
    funding::Funding,
    lies::{self, Lie},
    load::{Options, load},
    local::{LocalNetwork, Setup, Usage},
    report::{Report, Window},
    tap::Disturbance,
    trace::{Kind, Row, Terms, Trace},
};

const RIG: &str = env!("CARGO_BIN_EXE_tollway-rig");
const ROUND_TRIP: Duration = Duration::from_millis(20);

/// The accounts that the load pays from.
const PAYERS: Range<u32> = 1..1000;

pub struct Attack {
    pub network: LocalNetwork,
    pub honest: Range<usize>,
    pub liars: Range<usize>,
    lie: Lie,
    root: TempDir,
}

impl Attack {
    /// The liars begin with the first payment.
    pub async fn start(lie: Lie, setup: &Setup, accounts: u32) -> Result<Self> {
        let root =
            tempfile::Builder::new().prefix("tollway-lies-").disable_cleanup(true).tempdir()?;
        println!("logs and data are in {}", root.path().display());
        let funding = Funding::uniform(accounts, 1_000_000_000);
        let mut network = LocalNetwork::init(root.path(), setup, &funding)?;
        network.set_round_trip(Path::new(RIG), ROUND_TRIP)?;

        let honest = 0..setup.validators - (setup.validators - 1) / 3;
        let liars = honest.end..setup.validators;
        let allies = liars.clone().map(|liar| liar.to_string()).collect::<Vec<_>>().join(",");
        for liar in liars.clone() {
            network.set_command(
                liar,
                RIG,
                &["node", "--lie", &lie.to_string(), "--allies", &allies],
            );
        }
        network.start_all()?;
        network.wait_until_committing().await?;
        if !lie.is_told_as_leader() {
            network.have_one_lead(&honest).await?;
        }
        Ok(Self { network, honest, liars, lie, root })
    }

    /// A test that fails never gets here, and leaves its folder behind.
    pub fn end(self) -> Result<()> {
        drop(self.network);
        Ok(self.root.close()?)
    }

    /// Pays at a steady rate through the honest validators.
    pub async fn pay(&self, rate: u64, seconds: u64) -> Result<Report> {
        let times_us = (0..rate * seconds).map(|number| number * 1_000_000 / rate);
        self.pay_at(times_us, self.honest.clone().collect()).await
    }

    /// Makes a payment at each of these times, through these nodes, and audits the answers.
    pub async fn pay_at(
        &self,
        times_us: impl Iterator<Item = u64>,
        nodes: Vec<usize>,
    ) -> Result<Report> {
        let row = |(at_us, from)| Row { at_us, terms: Terms::new(from, 0, 1, 1), kind: Kind::Pay };
        let rows = times_us.zip(PAYERS.cycle()).map(row);
        let trace = Trace::write(&self.root.path().join("trace.csv"), rows)?;
        let (folder, out) = (self.network.folder(), self.root.path().join("run"));
        let other_senders = lies::accounts(&folder.opening_balances()?, self.liars.len());
        let options = Options { nodes, other_senders, ..Options::new(&out) };
        let report = Report::of(&load(folder, &trace, &options).await?, Window::default());
        println!("{}", report.last_line());

        self.network.ensure_alive()?;
        let ledger = audit::fetch(self.network.probe(0), &out, None).await?;
        let verdict = audit::audit(folder, &out, &ledger).await?;
        ensure!(verdict.is_clean(), "{verdict}");
        Ok(report)
    }

    /// How many times the liars have told their lie, between them.
    pub async fn told(&self) -> Result<u64> {
        let series = format!(r#"tollway_lies_total{{lie="{}"}}"#, self.lie);
        let mut told = 0;
        for liar in self.liars.clone() {
            told += self.network.probe(liar).count(&series).await?;
        }
        Ok(told)
    }

    /// Waits until they have told it so many more times. If that takes leading, they are given the terms.
    pub async fn until_told(&self, times: u64) -> Result<()> {
        let goal = self.told().await? + times;
        let height = async || {
            let status = self.network.probe(self.liars.start).status().await;
            status.ok().map(|status| status.ordered_height)
        };
        let mut deposed_at = None;
        let is_told = async || {
            let is_told = self.told().await.is_ok_and(|told| told >= goal);
            // Each honest leader commits a block first. Validators would take a chain that never
            // moves for a slow one, and wait longer for every leader.
            if self.lie.is_told_as_leader() && !is_told && height().await > deposed_at {
                self.network.depose_unless(&self.liars).await.expect("a paused leader is replaced");
                deposed_at = height().await;
            }
            is_told
        };
        self.network.until("the lie is told", is_told).await
    }

    pub fn usage(&self, node: usize) -> Result<Usage> {
        Usage::of(self.network.process(node)?.id())
    }

    /// Replaces the node's share of the round trips.
    pub fn disturb(&self, node: usize, disturbance: Disturbance) -> Result<()> {
        disturbance.write(&self.network.folder().node_path(node))
    }

    pub fn wipe(&mut self, node: usize) -> Result<()> {
        self.network.kill(node);
        fs::remove_dir_all(self.network.data_path(node))?;
        self.network.start(node)
    }
}
