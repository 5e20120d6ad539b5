//! P4 on real nodes: one that is behind or out of touch refuses, and one that is neither does not.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tollway_client::{Answer, Client, Error, Node};
use tollway_protocol::{AccountId, Amount, Code, Height, Payee, Position, SignedTransfer};
use tollway_rig::{
    check::check,
    faults::Cuts,
    funding::Funding,
    local::{LocalNetwork, Setup, TIMEOUT},
    probe::Status,
    record::{Recording, Workload},
    tap::Disturbance,
};

const VALIDATORS: usize = 4;
const FOLLOWER: usize = 4;
const ACCOUNTS: u32 = 2000;

struct Trial {
    network: LocalNetwork,
    client: Client,
    root: TempDir,
}

impl Trial {
    /// Four validators, which run with `arguments`, and a follower. None runs yet.
    fn prepare(arguments: &[&str]) -> Result<Self> {
        // Kept unless the trial passes.
        let root = tempfile::Builder::new().prefix("tollway-").disable_cleanup(true).tempdir()?;
        let init_arguments = ["--followers=1", "--snapshot-interval=4s"].map(String::from).into();
        let setup = Setup { block_interval_ms: 200, init_arguments, ..Setup::default() };
        let funding = Funding::uniform(ACCOUNTS, 1_000_000_000);
        let mut network = LocalNetwork::init(root.path(), &setup, &funding)?;
        for node in 0..=FOLLOWER {
            let arguments = if node == FOLLOWER { &["node"] } else { arguments };
            network.set_command(node, env!("CARGO_BIN_EXE_tollway-rig"), arguments);
        }
        let client = Client::new(network.folder().spec()?.into(), network.folder().apis())?;
        Ok(Self { network, client, root })
    }

    async fn start() -> Result<Self> {
        let mut trial = Self::prepare(&["node"])?;
        trial.network.start_all()?;
        trial.network.wait_until_committing().await?;
        Ok(trial)
    }

    fn node(&self, node: usize) -> &Node {
        &self.client.nodes()[node]
    }

    fn fare(&self) -> SignedTransfer {
        let from = AccountId(ACCOUNTS - 1);
        let key = self.network.folder().seed().expect("it is a test network").account_key(from);
        let unsigned = self.client.new_transfer(from, Payee::Account(AccountId(1)), Amount(1));
        unsigned.sign(self.client.spec(), &key)
    }

    async fn is_ready(&self, node: usize) -> bool {
        self.node(node).ready().await.is_ok()
    }

    async fn submit(&self, node: usize) -> Result<(), Error> {
        self.node(node).submit(vec![self.fare()], Duration::ZERO).await.map(drop)
    }

    /// Cuts these links, each from one node to another, and mends all others.
    fn cut(&self, links: &[(usize, usize)]) -> Result<()> {
        (0..=FOLLOWER).try_for_each(|node| {
            let deaf_to = links.iter().filter(|link| link.1 == node).map(|link| link.0 as u16);
            let disturbance = Disturbance { deaf_to: deaf_to.collect(), ..Disturbance::default() };
            disturbance.write(&self.network.folder().node_path(node))
        })
    }

    /// Waits for validator 1, which no test harms, to commit this many more blocks.
    async fn commits(&self, blocks: u64) -> Result<Height> {
        let goal = self.network.probe(1).status().await?.ordered_height.plus(blocks);
        self.network.wait_for(1, |status| status.ordered_height >= goal).await?;
        Ok(goal)
    }

    fn record(&self) -> Result<Recording> {
        let workload = Workload { seed: 1, rate: 100, seconds: 0, retention_s: 600 };
        Recording::start(self.network.folder(), &workload, [].into())
    }

    async fn judge(mut self, recording: Recording, cuts: Cuts) -> Result<()> {
        let mut history = recording.finish().await?;
        history.diaries[0].cuts = cuts.finish();
        let findings = check(&history)?;
        ensure!(findings.is_clean(), "see {}: {findings}", self.root.path().display());
        self.root.disable_cleanup(false);
        Ok(())
    }
}

fn from_validators(to: usize) -> Vec<(usize, usize)> {
    (0..VALIDATORS).filter(|&from| from != to).map(|from| (from, to)).collect()
}

fn is_not_ready<T>(answer: &Result<T, Error>) -> bool {
    matches!(answer, Err(Error::Refused(problem))
        if problem.code == Code::NotReady && problem.retry_after_ms > Some(0))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_out_of_touch_with_a_quorum_in_any_way_refuses_in_time_and_then_recovers()
-> Result<()> {
    let trial = Trial::start().await?;
    let (recording, mut cuts) = (trial.record()?, Cuts::default());
    let now = || recording.recorder.notebook.now();
    let deaf = [from_validators(0), from_validators(FOLLOWER)].concat();
    let unheard = deaf.iter().map(|&(from, to)| (to, from)).collect();
    let one_peer_each = [(0, 2), (0, 3), (FOLLOWER, 2), (FOLLOWER, 3)];
    let one_peer_each = one_peer_each.into_iter().flat_map(|(a, b)| [(a, b), (b, a)]).collect();
    let mut admitted = Vec::new();
    for (case, links) in [("deaf", deaf), ("unheard", unheard), ("two links", one_peer_each)] {
        trial.cut(&links)?;
        cuts.note(now(), links.clone());
        trial.commits(12).await?;
        for node in [0, FOLLOWER] {
            admitted.extend((!is_not_ready(&trial.submit(node).await)).then_some((case, node)));
        }
        cuts.note(now(), links);
        trial.cut(&[])?;
        cuts.note(now(), []);
        for node in [0, FOLLOWER] {
            trial.network.until("the node is ready", async || trial.is_ready(node).await).await?;
        }
    }
    trial.judge(recording, cuts).await?;
    ensure!(admitted.is_empty(), "these did not refuse with a hint: {admitted:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_restarts_behind_its_own_disk_admits_nothing() -> Result<()> {
    let mut trial = Trial::start().await?;
    // It starts again from its snapshot of block 20, with later blocks on its disk and no news.
    let recording = trial.record()?;
    let has_later_blocks = |status: &Status| status.ordered_height >= Height(30);
    trial.network.wait_for(FOLLOWER, has_later_blocks).await?;
    trial.commits(2).await?;
    trial.network.kill(FOLLOWER);
    trial.cut(&from_validators(FOLLOWER))?;
    trial.network.start(FOLLOWER)?;
    trial.network.wait_for(FOLLOWER, |_| true).await?;
    let mut admitted = Vec::new();
    for _ in 0..8 {
        let (status, answer) = (trial.node(FOLLOWER).status().await?, trial.submit(FOLLOWER).await);
        admitted.extend((!is_not_ready(&answer)).then_some(status));
        trial.commits(1).await?;
    }
    trial.cut(&[])?;
    trial.network.until("it admits again", async || trial.submit(FOLLOWER).await.is_ok()).await?;
    trial.judge(recording, Cuts::default()).await?;
    ensure!(admitted.is_empty(), "it did not refuse with a hint at {admitted:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_node_denies_nothing_and_still_proves_what_it_has() -> Result<()> {
    let mut trial = Trial::start().await?;
    let pay = async |signed| {
        let outcomes = trial.client.deliver(&[signed], TIMEOUT).await;
        outcomes[0].position().expect("it is certified").height
    };
    let (early, late) = (trial.fare(), trial.fare());
    let known = pay(early).await;
    for node in [0, FOLLOWER] {
        trial.network.wait_for(node, |status| status.executed_height >= known).await?;
    }
    trial.cut(&[from_validators(0), from_validators(FOLLOWER)].concat())?;
    trial.commits(5).await?;
    let height = pay(late).await;
    trial.commits(5).await?;

    for node in [0, FOLLOWER].map(|node| trial.node(node)) {
        let refusals = [
            ("block", is_not_ready(&node.block(height).await)),
            ("transfers", is_not_ready(&node.block_transfers(height).await)),
            ("feed", is_not_ready(&node.feed(Position { height, index: 0 }, None).await)),
            ("certificate", is_not_ready(&node.look_up(vec![late], Duration::ZERO).await)),
            ("ready", is_not_ready(&node.ready().await)),
        ];
        ensure!(refusals.iter().all(|(_, is_not_ready)| *is_not_ready), "{refusals:?}");

        node.block(known).await?;
        let mut both = node.look_up(vec![early, late], Duration::ZERO).await?;
        let (first, second) = (both.next().await?, both.next().await?);
        let Some(Answer::Refused(refused)) = first else { panic!("refusals come first") };
        ensure!(matches!(refused[..], [it] if (it.row, it.code) == (1, Code::NotReady)));
        ensure!(matches!(second, Some(Answer::Certified { rows, .. }) if rows == [0]));
    }
    let is_denied = async || {
        let distant = trial.node(1).block(height.plus(1_000_000)).await;
        distant.is_err_and(|error| error.code() == Some(Code::NotFound))
    };
    trial.network.until("a node in touch denies a block that is yet to come", is_denied).await?;
    trial.root.disable_cleanup(false);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn gateways_go_on_admitting_while_every_leader_stalls() -> Result<()> {
    let mut trial = Trial::start().await?;
    for node in 0..VALIDATORS {
        let stall = ["node", "--lie", "stall", "--allies", "0,1,2,3"];
        trial.network.kill(node);
        trial.network.set_command(node, env!("CARGO_BIN_EXE_tollway-rig"), &stall);
        trial.network.start(node)?;
        trial.network.wait_for(node, |status| status.voting).await?;
    }
    let mut last = (Height::GENESIS, Instant::now());
    let has_stalled = async || {
        let height = trial.node(1).status().await.map_or(last.0, |status| status.ordered_height);
        if height != last.0 {
            last = (height, Instant::now());
        }
        last.1.elapsed() > Duration::from_secs(6)
    };
    trial.network.until("no block has committed for six periods of a lease", has_stalled).await?;
    for node in 0..=FOLLOWER {
        trial.network.until("it admits", async || trial.submit(node).await.is_ok()).await?;
    }
    ensure!(trial.node(1).status().await?.ordered_height == last.0, "the chain moved");
    trial.root.disable_cleanup(false);
    Ok(())
}
