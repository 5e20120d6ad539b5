//! A small, quick network with traffic on it.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, LazyLock},
    thread,
};

use anyhow::{Result, ensure};
use tempfile::TempDir;
use tokio::sync::{Semaphore, SemaphorePermit};
use tollway_client::{Client, Node};
use tollway_protocol::{AccountId, Amount, ChainSpec, Height, api};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup},
};

use crate::traffic::{Clients, Traffic};

/// Enough for a snapshot of more than one chunk.
pub const ACCOUNTS: u32 = 100_000;

/// An account that no traffic touches, with a balance that is easy to find in memory.
pub const MARKED: AccountId = AccountId(ACCOUNTS - 100);

const BALANCE: Amount = Amount(1_000_000);
const MARKED_BALANCE: Amount = Amount(0x0053_C9A7_1E6B_D2F5);

const CORES_A_TRIAL: usize = 4;

pub fn opening_balance(account: AccountId) -> Amount {
    if account == MARKED { MARKED_BALANCE } else { BALANCE }
}

pub struct Trial {
    pub network: LocalNetwork,
    pub spec: Arc<ChainSpec>,
    pub nodes: Vec<Node>,
    pub clients: Clients,
    pub(crate) traffic: Option<Traffic>,
    pub(crate) root: TempDir,
    _cores: SemaphorePermit<'static>,
}

impl Trial {
    /// Four validators, which have certified some transfers.
    pub async fn begin(k: u64, init_arguments: &[&str]) -> Result<Self> {
        let mut trial = Self::prepare(k, init_arguments).await?;
        trial.network.start_all()?;
        trial.network.wait_until_committing().await?;
        trial.certifies(10).await?;
        Ok(trial)
    }

    /// The clients are trying, but no node runs yet. A trial that fails leaves its folder behind.
    pub async fn prepare(k: u64, init_arguments: &[&str]) -> Result<Self> {
        static CORES: LazyLock<Semaphore> = LazyLock::new(|| {
            let cores = thread::available_parallelism().map_or(1, usize::from);
            Semaphore::new(cores.div_ceil(CORES_A_TRIAL))
        });
        let cores = CORES.acquire().await?;
        let root = tempfile::Builder::new().prefix("tollway-").disable_cleanup(true).tempdir()?;
        println!("logs and data are in {}", root.path().display());

        let quick = ["--lifetime-ms", "8000", "--snapshot-interval", "2s"];
        let init_arguments = quick.iter().chain(init_arguments).map(ToString::to_string).collect();
        let setup = Setup { k, block_interval_ms: 100, init_arguments, ..Setup::default() };
        let funding = Funding::uniform(ACCOUNTS, BALANCE.0).with(MARKED.0, 1, MARKED_BALANCE.0);
        let mut network = LocalNetwork::init(root.path(), &setup, &funding)?;
        network.let_validators_prune()?;

        let folder = network.folder();
        let (spec, apis) = (Arc::new(folder.spec()?), folder.apis());
        let node = |api| Ok(Client::new(spec.clone(), [api])?.nodes()[0].clone());
        let nodes = apis.iter().map(node).collect::<Result<Vec<_>>>()?;
        let client = Client::new(spec.clone(), &apis[..setup.validators])?;
        let clients = Clients::new(client, folder.seed()?);
        let traffic = Some(Traffic::start(&clients, &nodes));
        Ok(Self { network, spec, nodes, clients, traffic, root, _cores: cores })
    }

    pub fn certified(&self) -> Height {
        self.clients.record.lock().certified
    }

    /// Waits until clients hold a certificate this many blocks above their highest now.
    pub async fn certifies(&self, blocks: u64) -> Result<()> {
        let goal = self.certified().plus(blocks);
        self.network.until("the chain moves on", async || self.certified() >= goal).await
    }

    /// Waits until the node votes and answers, and has caught up with what is certified now.
    pub async fn recovers(&self, node: usize) -> Result<()> {
        let goal = self.certified();
        self.network
            .wait_for(node, |status| status.voting && status.executed_height >= goal)
            .await?;
        self.network.until("the node answers", async || self.answers(node, MARKED).await).await
    }

    /// The first status of the node that satisfies `condition`.
    pub async fn shows(
        &self,
        node: usize,
        condition: fn(&api::Status) -> bool,
    ) -> Result<api::Status> {
        let mut found = None;
        let look = async || {
            found = self.nodes[node].status().await.ok().filter(condition);
            found.is_some()
        };
        self.network.until(&format!("node {node} has the awaited status"), look).await?;
        Ok(found.expect("the wait is over"))
    }

    /// Proves that the node has recovered, by crashing another so that no block commits without it.
    pub async fn is_needed(&mut self, node: usize) -> Result<()> {
        self.recovers(node).await?;
        let other = (node + 1) % self.spec.newest_epoch().validators().len();
        self.crash(other).await?;
        self.certifies(15).await?;
        self.network.start(other)?;
        self.recovers(other).await
    }

    /// Kills the node, without losing what it has seen of the others' votes.
    pub async fn crash(&mut self, node: usize) -> Result<()> {
        self.saw_no_double_vote(node).await?;
        self.network.kill(node);
        Ok(())
    }

    /// Whether the node serves the balance. The audit checks what it says.
    pub async fn answers(&self, node: usize, account: AccountId) -> bool {
        self.clients.read(node, &self.nodes[node], account, false).await
    }

    pub async fn is_ready(&self, node: usize) -> bool {
        self.network.probe(node).get("/v1/ready").await.is_ok()
    }

    pub async fn logs(&self, node: usize, words: &str) -> Result<()> {
        let what = format!("node {node} logs {words:?}");
        self.network.until(&what, async || self.network.log(node).contains(words)).await
    }

    /// How often the node has counted this event since it started.
    pub async fn events(&self, node: usize, event: &str) -> Result<u64> {
        self.network.probe(node).count(&format!(r#"tollway_events_total{{kind="{event}"}}"#)).await
    }

    pub async fn saw_no_double_vote(&self, node: usize) -> Result<()> {
        let seen = self.events(node, "conflicting_votes_seen").await?;
        ensure!(seen == 0, "node {node} saw a validator vote twice in a view");
        Ok(())
    }

    /// Every file that the node has written.
    pub fn files(&self, node: usize) -> Result<Vec<PathBuf>> {
        files_under(&self.network.data_path(node))
    }
}

pub fn files_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.is_dir() { files.extend(files_under(&path)?) } else { files.push(path) }
    }
    Ok(files)
}
