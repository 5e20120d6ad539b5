//! Drives clients against a running network, and writes down all that they send and hear.

mod commands;
mod inspection;
mod ledger;
mod notebook;
mod pages;
mod readers;
mod riders;
mod stunts;

use std::{
    collections::BTreeSet,
    fs::File,
    io::{BufReader, BufWriter, Write},
    ops::Range,
    path::Path,
    sync::{Arc, atomic::AtomicU64},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::ChaCha8Rng};
use tokio::task::JoinSet;
use tollway_client::Client;
use tollway_protocol::{AccountId, Amount, Height, SignedTransfer, Transfer, test_seed::TestSeed};

pub use self::{
    commands::{Check, Record},
    notebook::Notebook,
};
use crate::{
    check::{History, LedgerBlock, NodeNumber},
    folder::Folder,
    tap::read_vote_logs,
};

/// These two pay each other twice as fast as their reserves allow.
const HOT_SENDERS: [AccountId; 2] = [AccountId(1), AccountId(2)];
/// A third of the riders pay it.
const COLLECTOR: AccountId = AccountId(3);
const FIRST_RIDER: u32 = 4;

#[derive(Clone, Debug, clap::Args)]
pub struct Workload {
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Riders' transfers a second. Hot senders, junk and reads come on top.
    #[arg(long, default_value_t = 1000)]
    pub rate: u32,
    #[arg(long, default_value_t = 60)]
    pub seconds: u64,
    /// How long the nodes keep blocks. Each honest one must be able to show those.
    #[arg(long, default_value_t = 600)]
    pub retention_s: u64,
}

/// What every recording client shares.
pub struct Recorder {
    pub notebook: Notebook,
    folder: Folder,
    client: Client,
    seed: TestSeed,
    first_balances: Vec<Amount>,
    workload: Workload,
    liars: BTreeSet<NodeNumber>,
    ledger: Mutex<Vec<LedgerBlock>>,
    highest_view: AtomicU64,
}

/// Clients at work. Dropping it stops them.
pub struct Recording {
    pub recorder: Arc<Recorder>,
    senders: JoinSet<()>,
    /// These end once every transfer has its outcome.
    deliveries: JoinSet<()>,
    readers: JoinSet<()>,
}

impl Recording {
    pub fn start(
        folder: &Folder,
        workload: &Workload,
        liars: BTreeSet<NodeNumber>,
    ) -> Result<Self> {
        let first_balances: Vec<_> = folder.opening_balances()?.into_iter().map(Amount).collect();
        ensure!(first_balances.len() > 2 * FIRST_RIDER as usize, "there are too few accounts");
        let recorder = Arc::new(Recorder {
            notebook: Notebook::new(),
            folder: folder.clone(),
            client: Client::new(Arc::new(folder.spec()?), folder.apis())?
                .with_signer(folder.signer()?),
            seed: folder.seed()?,
            first_balances,
            workload: workload.clone(),
            liars,
            ledger: Mutex::default(),
            highest_view: AtomicU64::new(0),
        });
        let mut seeds = ChaCha8Rng::seed_from_u64(workload.seed);
        let mut rng = || ChaCha8Rng::from_rng(&mut seeds);
        let (mut senders, mut deliveries, mut readers) =
            <(JoinSet<_>, JoinSet<_>, JoinSet<_>)>::default();
        let (payer, outcomes) = riders::Payer::new(&recorder);
        senders.spawn(riders::ride(payer.clone(), rng()));
        senders.spawn(riders::open_accounts(payer.clone(), rng()));
        senders.spawn(stunts::perform(payer, rng()));
        deliveries.spawn(outcomes);
        for node in recorder.nodes() {
            readers.spawn(readers::read(recorder.clone(), node, rng()));
        }
        for node in recorder.nodes() {
            readers.spawn(pages::read(recorder.clone(), node, rng()));
        }
        readers.spawn(readers::read_proved_balances(recorder.clone(), rng()));
        readers.spawn(ledger::follow(recorder.clone()));
        Ok(Self { recorder, senders, deliveries, readers })
    }

    /// Call once every fault has ended. Waits for the outcomes and for the nodes to converge, asks
    /// each for all that it holds, and takes in the vote logs that are in the network's folder.
    /// The history has one diary, and the caller says in it when there was calm.
    pub async fn finish(mut self) -> Result<History> {
        let recorder = self.recorder;
        let healed_at = recorder.notebook.now();
        self.senders.shutdown().await;
        self.deliveries.join_all().await;
        inspection::inspect(&recorder).await;
        self.readers.shutdown().await;

        let genesis = recorder.client.spec().genesis().clone();
        let mut history = History::new(genesis, recorder.seed, recorder.first_balances.clone());
        for node in 0..recorder.folder.nodes() {
            history.vote_logs.extend(read_vote_logs(&recorder.folder.node_path(node))?);
        }
        history.diaries.push(recorder.notebook.close(healed_at));
        history.ledger = ledger::complete(&recorder).await;
        history.note_epochs(recorder.client.spec());
        history.liars.clone_from(&recorder.liars);
        history.archives = recorder.followers().collect();
        Ok(history)
    }
}

impl Recorder {
    fn nodes(&self) -> Range<NodeNumber> {
        0..self.client.nodes().len() as NodeNumber
    }

    fn honest_nodes(&self) -> impl Iterator<Item = NodeNumber> {
        self.nodes().filter(|node| !self.liars.contains(node))
    }

    /// In a test network each keeps every block.
    fn followers(&self) -> impl Iterator<Item = NodeNumber> {
        self.nodes().filter(|&node| self.is_follower(node))
    }

    fn is_follower(&self, node: NodeNumber) -> bool {
        usize::from(node) >= self.client.spec().newest_epoch().validators().len()
    }

    fn node(&self, node: NodeNumber) -> &tollway_client::Node {
        &self.client.nodes()[usize::from(node)]
    }

    fn sign(&self, transfer: Transfer) -> SignedTransfer {
        transfer.sign(self.client.spec(), &self.seed.account_key(transfer.from))
    }

    /// The view of the latest block known to be committed.
    pub fn highest_view(&self) -> u64 {
        self.highest_view.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// The lowest block that the node must show in the end. What a lone follower missed may be gone.
    fn oldest_owed_by(&self, node: NodeNumber) -> Height {
        let has_source = self.is_follower(node) && self.followers().count() > 1;
        if has_source { Height(1) } else { self.oldest_owed() }
    }

    /// The lowest block that is well within the nodes' retention.
    pub fn oldest_owed(&self) -> Height {
        let retention = Duration::from_secs(self.workload.retention_s);
        let oldest = (SystemTime::now() - retention / 2).into();
        Height(self.ledger.lock().partition_point(|block| block.header.time < oldest) as u64 + 1)
    }
}

pub fn write_history(path: &Path, history: &History) -> Result<()> {
    let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
    let mut file = BufWriter::new(file);
    borsh::to_writer(&mut file, history)?;
    Ok(file.flush()?)
}

pub fn read_history(path: &Path) -> Result<History> {
    let read = || borsh::from_reader(&mut BufReader::new(File::open(path)?));
    read().with_context(|| format!("reading {}", path.display()))
}
