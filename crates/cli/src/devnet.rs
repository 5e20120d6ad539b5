//! `tollway devnet`: a test network on this machine, each node in a process of its own.

use std::{
    fmt,
    fs::File,
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use futures::future::{OptionFuture, join_all};
use serde::Serialize;
use tokio::{
    process::{ChildStdin, Command},
    task::JoinSet,
    time::{sleep, timeout},
};
use tollway_client::{Client, Node};
use tollway_daemon::Config;
use tollway_datadir::{ClusterNode, Folder};
use tollway_host::os::StopSignals;
use tollway_protocol::PublicKey;

use crate::{
    credentials::CredentialOption,
    demo::Demo,
    output::Output,
    setup::{self, init},
};

/// How long nodes have to stop by themselves before they are killed.
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Args)]
pub struct Options {
    /// Send a few hundred transfers a second, with hot senders and some mistakes, to watch on the
    /// dashboard. Accounts 1 to 9 are left alone.
    //
    // It gives the dashboard something to show. It is off because it spends from the test accounts and fills
    // the disk. Give it to look around, and not to test a client. There is no gain to measure. See
    // `journal/dashboard.md`.
    #[arg(long)]
    demo: bool,
    /// The network's folder. If it holds one already, that chain goes on. The options below are
    /// then not used, and asking for other nodes than it has is an error.
    #[arg(long, default_value = "devnet")]
    dir: PathBuf,
    #[command(flatten)]
    init: init::Options,
}

#[derive(Serialize)]
struct Running {
    program: String,
    dir: PathBuf,
    nodes: Vec<RunningNode>,
}

#[derive(Serialize)]
struct RunningNode {
    #[serde(flatten)]
    node: ClusterNode,
    pid: u32,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(options: Options, output: Output) -> Result<()> {
    if setup::is_vacant(&options.dir)? {
        eprintln!("{}", init::run(&options.dir, &options.init)?);
    } else {
        options.init.ensure_same_nodes(&Folder::new(&options.dir))?;
    }
    let _lock = claim(&options.dir)?;
    let mut signals = StopSignals::listen()?;
    let mut nodes = Nodes::default();
    let result = tokio::select! {
        biased;
        () = signals.received() => Ok(()),
        result = supervise(&mut nodes, &options, output) => result,
    };
    nodes.stop().await;
    result
}

/// Another network's nodes would answer at our addresses, and this one would seem to be running.
fn claim(dir: &Path) -> Result<File> {
    let lock = File::open(dir)?;
    ensure!(lock.try_lock().is_ok(), "a devnet is running in {} already", dir.display());
    for node in Folder::new(dir).cluster()?.nodes {
        drop(tollway_host::os::bind(Config::read(&dir.join(node.dir))?.api.listen, "api.listen")?);
    }
    Ok(lock)
}

async fn supervise(nodes: &mut Nodes, options: &Options, output: Output) -> Result<()> {
    let dir = &options.dir;
    let folder = Folder::new(dir);
    let cluster = folder.cluster()?;
    let client = Client::new(folder.spec()?.into(), cluster.nodes.iter().map(|node| &node.api))?;
    let client = client.with_signer(CredentialOption::default().signer(Some(&folder))?);
    let demo = options.demo.then(|| Demo::new(client.clone(), folder.test_seed()?)).transpose()?;
    let program = std::env::args().next().unwrap_or("tollway".into());
    let mut running = Running { program, dir: dir.into(), nodes: Vec::new() };
    let lacks_followers = cluster.nodes.len() == client.spec().genesis().validators.len();
    let mut identities = Vec::new();
    for node in cluster.nodes {
        identities.push(setup::node_folder::identity(&dir.join(&node.dir))?);
        let pid = nodes.start(dir.join(&node.dir), lacks_followers.then_some("--statements"))?;
        running.nodes.push(RunningNode { pid, node });
    }
    tokio::select! {
        () = all_ready(&client, &identities) => {}
        Some(ending) = nodes.next_ending() => bail!("{ending}"),
    }
    output.print(&running)?;
    // Killing a node to see the rest carry on is a fair use of a test network.
    let report_endings = async {
        while let Some(ending) = nodes.next_ending().await {
            eprintln!("{ending}");
        }
    };
    tokio::select! {
        () = report_endings => {}
        Some(()) = OptionFuture::from(demo.map(Demo::run)) => {}
    }
    bail!("every node has stopped")
}

/// A validator that has left may be nobody's peer, and is then never ready.
async fn all_ready(client: &Client, identities: &[PublicKey]) {
    let spec = client.spec();
    let has_left = |identity| {
        spec.newest_epoch().index_of(identity).is_none()
            && spec.committees().any(|committee| committee.index_of(identity).is_some())
    };
    for (node, identity) in client.nodes().iter().zip(identities) {
        while !has_left(identity) && node.ready().await.is_err() {
            sleep(POLL_INTERVAL).await;
            join_all(client.nodes().iter().map(Node::learn_epochs)).await;
        }
    }
}

#[derive(Default)]
struct Nodes {
    /// Each node runs until its pipe closes, so none outlives this process, however that ends.
    lifelines: Vec<ChildStdin>,
    endings: JoinSet<String>,
}

impl Nodes {
    fn start(&mut self, dir: PathBuf, option: Option<&str>) -> Result<u32> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["node", "--until-stdin-closes", "--dir"]).arg(&dir).args(option);
        if std::env::var_os("TOLLWAY_LOG").is_none() {
            command.env("TOLLWAY_LOG", "error,tollway=warn");
        }
        let child = command.stdin(Stdio::piped()).kill_on_drop(true).spawn();
        let mut child = child.context("cannot start a node")?;
        let pid = child.id().expect("it has not been waited for");
        self.lifelines.extend(child.stdin.take());
        self.endings.spawn(async move {
            match child.wait().await {
                Ok(status) => format!("{} stopped ({status})", dir.display()),
                Err(error) => format!("{} is lost: {error}", dir.display()),
            }
        });
        Ok(pid)
    }

    async fn next_ending(&mut self) -> Option<String> {
        self.endings.join_next().await?.ok()
    }

    async fn stop(mut self) {
        self.lifelines.clear();
        let all_ended = async { while self.next_ending().await.is_some() {} };
        if timeout(STOP_TIMEOUT, all_ended).await.is_err() {
            self.endings.shutdown().await;
        }
    }
}

impl fmt::Display for Running {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "The network is running. Each address also serves a dashboard.")?;
        for RunningNode { node, pid } in &self.nodes {
            writeln!(formatter, "  {}  {}  pid {pid}", node.dir.display(), node.api)?;
        }
        let (program, dir) = (&self.program, self.dir.display());
        write!(
            formatter,
            "\nSend a first payment from another terminal:\n\
             \x20 {program} pay --dir {dir} --from 1 --to 2 --amount 100\n\
             \x20 {program} balance --dir {dir} 2\n\
             \nCtrl-C stops it, and the same command goes on with the same chain."
        )
    }
}
