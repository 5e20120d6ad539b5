//! A network whose last validators lie, with recording clients at work on it.

use std::{fs, ops::Range, time::Duration};

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tollway_client::Client;
use tollway_protocol::Version;
use tollway_protocol::api;
use tollway_rig::{
    check::{Heard, Moment, NodeNumber, Promise, check},
    funding::Funding,
    lies::Lie,
    local::{LocalNetwork, Setup},
    record::{Recording, Workload},
};
use tollway_store::limits::PROOF_DESCENDANTS_TOLERATED;

const BLOCKS_AFTER_THE_LIES: u64 = 30;

/// In the line that a node logs when it closes a lane, or sees two votes that conflict.
pub const CONFLICT_LOGGED: &str = "signed two things that conflict";

pub struct Trial {
    recording: Recording,
    network: LocalNetwork,
    honest: Range<usize>,
    liars: Range<usize>,
    lies: Vec<Lie>,
    root: TempDir,
}

impl Trial {
    pub async fn start(validators: usize, liars: usize, lies: &[Lie]) -> Result<Self> {
        Self::start_at(Version::NEWEST, validators, liars, lies).await
    }

    pub async fn start_at(
        version: Version,
        validators: usize,
        liars: usize,
        lies: &[Lie],
    ) -> Result<Self> {
        // Kept unless the trial passes.
        let root =
            tempfile::Builder::new().prefix("tollway-lies-").disable_cleanup(true).tempdir()?;
        let init_arguments = ["--block-transfers-max=20000", "--snapshot-interval=2s"];
        let setup = Setup {
            validators,
            block_interval_ms: 250,
            protocol_version: Some(version.0),
            init_arguments: init_arguments.map(String::from).into(),
            ..Setup::default()
        };
        let funding = Funding::uniform(2000, 1_000_000_000);
        let mut network = LocalNetwork::init(root.path(), &setup, &funding)?;

        let (honest, liars) = (0..validators - liars, validators - liars..validators);
        let allies = list(liars.clone());
        for node in 0..validators {
            let mut arguments = vec!["node"];
            // Each starts its round of lies at another, so that all are soon told.
            let own = list(lies.iter().cycle().skip(3 * node).take(lies.len()));
            if liars.contains(&node) {
                arguments.extend(["--lie", &own, "--allies", &allies]);
            }
            network.set_command(node, env!("CARGO_BIN_EXE_tollway-rig"), &arguments);
        }
        network.start_all()?;
        for node in honest.clone() {
            network.wait_for(node, |status| status.voting).await?;
        }
        if !lies.iter().any(|lie| lie.is_told_as_leader()) {
            network.have_one_lead(&honest).await?;
        }
        let workload = Workload { seed: 1, rate: 100, seconds: 0, retention_s: 600 };
        let numbers = liars.clone().map(|liar| liar as NodeNumber).collect();
        let recording = Recording::start(network.folder(), &workload, numbers)?;
        Ok(Self { recording, network, honest, liars, lies: lies.to_vec(), root })
    }

    pub async fn wipe(&mut self, node: usize) -> Result<()> {
        self.network.kill(node);
        self.recording.recorder.notebook.note_killed(node as NodeNumber);
        fs::remove_dir_all(self.network.data_path(node))?;
        self.network.start(node)?;
        self.network.wait_for(node, |status| status.voting).await.map(drop)
    }

    /// How many times the liars have told `lie` between them.
    pub async fn told(&self, lie: Lie) -> u64 {
        let series = format!(r#"tollway_lies_total{{lie="{lie}"}}"#);
        self.counts(self.liars.clone(), &series).await.iter().sum()
    }

    /// Waits until the liars have told `lie` so many times between them.
    pub async fn until_told(&self, lie: Lie, times: u64) -> Result<()> {
        self.until(&format!("{lie} is told"), async || self.told(lie).await >= times).await
    }

    /// Sends a liar empty submissions until it has told every lie. Clients that avoid it would give it
    /// few chances to tell a rare one.
    pub async fn until_told_to_a_stranger(&self) -> Result<()> {
        let folder = self.network.folder();
        let client = Client::new(folder.spec()?.into(), [folder.api(self.liars.start)])?;
        for &lie in &self.lies {
            let is_told = async || {
                _ = client.nodes()[0].submit(Vec::new(), Duration::ZERO).await;
                self.told(lie).await > 0
            };
            self.network.until(&format!("{lie} is told"), is_told).await?;
        }
        Ok(())
    }

    /// Waits until the node proves each of its blocks so far through only a few descendants.
    pub async fn until_proofs_are_short(&self, node: usize) -> Result<()> {
        let probe = self.network.probe(node);
        for height in 1..=probe.status().await?.ordered_height.0 {
            let is_short = async || match probe.json(&format!("/v1/blocks/{height}")).await {
                Ok(api::Block { finality: Some(api::Hex(finality)), .. }) => {
                    finality.descendants.len() as u64 <= PROOF_DESCENDANTS_TOLERATED
                }
                _ => false,
            };
            self.network.until(&format!("block {height} has a short proof"), is_short).await?;
        }
        Ok(())
    }

    /// Waits until a metric reaches `count` on some honest validator.
    pub async fn until_counted(&self, series: &str, count: u64) -> Result<()> {
        let highest = async || self.counts(self.honest.clone(), series).await.into_iter().max();
        self.until(series, async || highest().await >= Some(count)).await
    }

    /// Waits until a metric is `count` on every honest validator.
    pub async fn until_all_count(&self, series: &str, count: u64) -> Result<()> {
        let goal = vec![count; self.honest.len()];
        self.network
            .until(series, async || self.counts(self.honest.clone(), series).await == goal)
            .await
    }

    /// Waits until some honest validator has logged these words.
    pub async fn until_logged(&self, words: &str) -> Result<()> {
        self.until_any_logged(&[words]).await
    }

    pub async fn until_any_logged(&self, choices: &[&str]) -> Result<()> {
        let has_logged = |node| {
            let log = self.network.log(node);
            choices.iter().any(|words| log.contains(words))
        };
        self.until(&choices.join(", or "), async || self.honest.clone().any(has_logged)).await
    }

    /// Waits until every lie is told and the chain has gone well past it, then checks the record.
    pub async fn judge(mut self) -> Result<()> {
        for &lie in &self.lies {
            self.until_told(lie, 1).await?;
        }
        let goal = self.network.probe(0).status().await?.ordered_height.plus(BLOCKS_AFTER_THE_LIES);
        for node in self.honest.clone() {
            self.network.wait_for(node, |status| status.executed_height >= goal).await?;
        }
        self.ensure_no_honest_lane_was_closed().await?;
        let mut history = self.recording.finish().await?;
        self.network.ensure_alive()?;
        history.diaries[0].calm.push(0..Moment::MAX);

        let (findings, kept) = (check(&history)?, self.root.path().display());
        ensure!(findings.is_clean(), "see {kept}: {findings}");
        ensure!(findings.verdict(Promise::Served).checked > 0, "see {kept}: {findings}");
        let mut exchanges = history.diaries[0].exchanges.iter();
        let was_caught = exchanges.any(|exchange| matches!(exchange.heard, Heard::Nonsense(_)));
        let can_be_caught = self.lies.contains(&Lie::FalseCertificates);
        ensure!(was_caught || !can_be_caught, "no client noticed a false proof");
        self.root.disable_cleanup(false);
        Ok(())
    }

    /// Liars that lie as leaders are given one term after another meanwhile.
    async fn until(&self, what: &str, holds: impl AsyncFn() -> bool) -> Result<()> {
        let must_lead = self.lies.iter().any(|lie| lie.is_told_as_leader());
        let step = async || {
            let holds = holds().await;
            if must_lead && !holds {
                self.network.depose_unless(&self.liars).await.expect("a paused leader is replaced");
            }
            holds
        };
        self.network.until(what, step).await
    }

    async fn ensure_no_honest_lane_was_closed(&self) -> Result<()> {
        // These floods replace their batches at every block, and whoever sees two has proof of a fork.
        let forking =
            [Lie::ForkLane, Lie::JunkFlood, Lie::ReplayFlood, Lie::ForgeryFlood, Lie::CrumbFlood];
        let may_fork = self.lies.iter().any(|lie| forking.contains(lie));
        let forkers = if may_fork { self.liars.len() as u64 } else { 0 };
        for node in self.honest.clone() {
            let closed = self.network.probe(node).count("tollway_closed_lanes").await?;
            ensure!(
                closed <= forkers,
                "validator {node} closed {closed} lanes, and {forkers} fork"
            );
            let forks = || self.network.log(node).matches("ForkedLane").count() as u64;
            self.network
                .until("each closed lane has its proof", async || forks() >= closed)
                .await?;
            let log = self.network.log(node);
            for line in log.lines().filter(|line| line.contains(CONFLICT_LOGGED)) {
                let is_named = |liar| line.contains(&format!(r#""validator":{liar},"#));
                ensure!(self.liars.clone().any(is_named), "validator {node} logged: {line}");
            }
        }
        Ok(())
    }

    async fn counts(&self, nodes: Range<usize>, series: &str) -> Vec<u64> {
        let mut counts = Vec::new();
        for node in nodes {
            counts.extend(self.network.probe(node).count(series).await);
        }
        counts
    }
}

fn list(items: impl Iterator<Item = impl ToString>) -> String {
    items.map(|item| item.to_string()).collect::<Vec<_>>().join(",")
}
