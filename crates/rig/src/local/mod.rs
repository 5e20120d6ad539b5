//! A network on this machine: one real process a node, each of which can be killed or paused.

pub mod cores;
mod liars;
mod ports;
mod process;
mod program;
mod steal;

use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::{Command, ExitStatus},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Error, Result, anyhow, bail, ensure};
use futures::future::join_all;
use tollway_protocol::Height;

pub use self::{
    liars::Liars,
    ports::Ports,
    process::{Process, Usage},
    program::{rig, tollway},
    steal::Steal,
};
use crate::{
    folder::Folder,
    funding::Funding,
    probe::{Probe, Status},
    tap::Disturbance,
};

/// How long a wait may last. It ends a hung run, and is far too long to measure anything.
pub const TIMEOUT: Duration = Duration::from_secs(120);

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const LOG_TAIL_LINES: usize = 20;

/// Of each node, when a wait is given up.
const LOG_GLIMPSE_LINES: usize = 3;

/// What a new network is to be like.
#[derive(Clone, Debug, clap::Args)]
pub struct Setup {
    #[arg(long, default_value_t = 4)]
    pub validators: usize,
    /// How many blocks execution may trail ordering.
    #[arg(long, default_value_t = 3)]
    pub k: u64,
    /// The computation that executing a transfer includes.
    #[arg(long, default_value_t = 25)]
    pub burn_us: u64,
    #[arg(long, default_value_t = 500)]
    pub block_interval_ms: u64,
    /// Threads for each node. The default is the node's own.
    #[arg(long)]
    pub threads: Option<usize>,
    /// Begin at an older protocol version. Those before 6 commit only whole blocks.
    #[arg(long)]
    pub protocol_version: Option<u16>,
    /// A further argument for `tollway init`. May be repeated.
    #[arg(long = "init-arg", allow_hyphen_values = true)]
    pub init_arguments: Vec<String>,
}

impl Default for Setup {
    /// Small enough for a test.
    fn default() -> Self {
        Self {
            validators: 4,
            k: 3,
            burn_us: 0,
            block_interval_ms: 500,
            threads: Some(2),
            protocol_version: None,
            init_arguments: Vec::new(),
        }
    }
}

/// Dropping it kills its nodes. Its files stay. After a panic, or a wait that was given up, its logs are
/// also copied to a folder of their own, since a test's folder is often removed.
pub struct LocalNetwork {
    root: PathBuf,
    folder: Folder,
    validators: usize,
    threads: Option<usize>,
    nodes: Vec<Node>,
    has_given_up: AtomicBool,
    _ports: Ports,
}

struct Node {
    probe: Probe,
    /// The program and the arguments that come before `--dir`.
    command: (PathBuf, Vec<String>),
    /// Without any, it may use those of the thread that starts it.
    cores: Option<Vec<usize>>,
    process: Option<Process>,
}

impl LocalNetwork {
    /// Writes a network on free ports to `root/network`. No node runs yet.
    pub fn init(root: &Path, setup: &Setup, funding: &Funding) -> Result<Self> {
        fs::create_dir_all(root)?;
        funding.write(&root.join("funding.csv"))?;
        let ports = Ports::claim(setup.validators)?;
        let tollway = tollway()?;
        let mut init = Command::new(tollway);
        init.arg("init").arg("--dir").arg(root.join("network"));
        init.arg("--funding").arg(root.join("funding.csv"));
        init.args(["--validators", &setup.validators.to_string()]);
        init.args(["--k", &setup.k.to_string()]);
        init.args(["--burn-us", &setup.burn_us.to_string()]);
        init.args(["--block-interval-ms", &setup.block_interval_ms.to_string()]);
        init.args(["--base-port", &ports.first().to_string()]);
        init.args(setup.protocol_version.map(|version| format!("--protocol-version={version}")));
        program::run(init.args(&setup.init_arguments))?;

        let folder = Folder::open(root.join("network"))?;
        let node = |api: &String| Node {
            probe: Probe::new(api),
            command: (tollway.to_owned(), vec!["node".to_owned()]),
            cores: None,
            process: None,
        };
        let nodes = folder.apis().iter().map(node).collect();
        let Setup { validators, threads, .. } = *setup;
        let (root, has_given_up) = (root.to_owned(), AtomicBool::new(false));
        Ok(Self { root, folder, validators, threads, nodes, has_given_up, _ports: ports })
    }

    /// A new network with every node voting.
    pub async fn launch(root: &Path, setup: &Setup, funding: &Funding) -> Result<Self> {
        let mut network = Self::init(root, setup, funding)?;
        network.start_all()?;
        network.wait_until_committing().await?;
        Ok(network)
    }

    pub fn folder(&self) -> &Folder {
        &self.folder
    }

    /// It has no credential, so a private node treats it as a stranger.
    pub fn probe(&self, node: usize) -> &Probe {
        &self.nodes[node].probe
    }

    /// A probe that may read everything, on a private network too.
    pub fn reader(&self, node: usize) -> Result<Probe> {
        self.folder.probe(self.folder.api(node))
    }

    /// The folder that holds the node's blocks, votes and snapshots.
    pub fn data_path(&self, node: usize) -> PathBuf {
        self.folder.node_path(node).join("data")
    }

    /// Leaves a stopped node no trace of what it did, as on a new machine that was given its key.
    pub fn erase(&self, node: usize) -> Result<()> {
        use tollway_daemon::progress;
        use tollway_datadir::share_folder;
        let folders = [progress::FOLDER, share_folder::FOLDER];
        for folder in folders.map(|name| self.folder.node_path(node).join(name)) {
            if folder.exists() {
                fs::remove_dir_all(folder)?;
            }
        }
        Ok(fs::remove_dir_all(self.data_path(node))?)
    }

    /// The file that gathers the node's output, over all its restarts.
    pub fn log_path(&self, node: usize) -> PathBuf {
        self.root.join(format!("node-{node}.log"))
    }

    /// From its next start, the node runs as `program arguments.. --dir ..`, not `tollway node`.
    pub fn set_command(&mut self, node: usize, program: impl Into<PathBuf>, arguments: &[&str]) {
        let arguments = arguments.iter().map(ToString::to_string).collect();
        self.nodes[node].command = (program.into(), arguments);
    }

    /// From their next start, validators that have a `retention` run as `tollway-rig node`, which loses blocks.
    pub fn let_validators_prune(&mut self) -> Result<()> {
        let rig = tollway()?.with_file_name("tollway-rig");
        for node in 0..self.validators {
            let config = tollway_daemon::Config::read(&self.folder.node_path(node))?;
            if config.history.retention.period().is_some() {
                self.set_command(node, &rig, &["node"]);
            }
        }
        Ok(())
    }

    /// From their next start, all nodes run as `rig node`, `round_trip` apart from one another.
    pub fn set_round_trip(&mut self, rig: &Path, round_trip: Duration) -> Result<()> {
        let latency_us = (round_trip / 2).as_micros().try_into()?;
        self.tap_all(rig, &Disturbance { latency_us, ..Disturbance::default() })
    }

    /// From their next start, all nodes run as `rig node`, and each suffers `disturbance`.
    pub fn tap_all(&mut self, rig: &Path, disturbance: &Disturbance) -> Result<()> {
        for node in 0..self.nodes.len() {
            self.set_command(node, rig, &["node"]);
            disturbance.write(&self.folder.node_path(node))?;
        }
        Ok(())
    }

    /// From its next start, the node runs on these cores.
    pub fn set_cores(&mut self, node: usize, cores: Vec<usize>) {
        self.nodes[node].cores = Some(cores);
    }

    /// Takes part of the node's time until it is killed, or stops doing so. It must be started.
    pub fn set_steal(&mut self, node: usize, steal: Option<Steal>) -> Result<()> {
        let process = self.nodes[node].process.as_mut();
        process.with_context(|| format!("node {node} is not started"))?.set_steal(steal);
        Ok(())
    }

    /// The command that starts the node, for [`Self::start_as`] to start once it is altered.
    pub fn command(&self, node: usize) -> Command {
        let (program, arguments) = &self.nodes[node].command;
        let mut command = Command::new(program);
        command.args(arguments).arg("--dir").arg(self.folder.node_path(node));
        if let Some(threads) = self.threads {
            command.args(["--threads", &threads.to_string()]);
        }
        command
    }

    pub fn start_as(&mut self, node: usize, command: Command) -> Result<()> {
        ensure!(self.nodes[node].process.is_none(), "node {node} is already started");
        let spawn = || Process::spawn(command, &self.log_path(node));
        let process = match &self.nodes[node].cores {
            Some(own) => cores::on(own, spawn)?,
            None => spawn()?,
        };
        self.nodes[node].process = Some(process);
        Ok(())
    }

    pub fn start(&mut self, node: usize) -> Result<()> {
        self.start_as(node, self.command(node))
    }

    /// Starts every node that is not started.
    pub fn start_all(&mut self) -> Result<()> {
        let stopped: Vec<_> =
            (0..self.nodes.len()).filter(|&node| self.nodes[node].process.is_none()).collect();
        stopped.into_iter().try_for_each(|node| self.start(node))
    }

    /// Crashes the node, if it is started, and waits until it is gone.
    pub fn kill(&mut self, node: usize) {
        self.nodes[node].process = None;
    }

    /// Crashes the node and deletes its data.
    pub fn wipe(&mut self, node: usize) -> Result<()> {
        self.kill(node);
        let data = self.data_path(node);
        if data.exists() {
            fs::remove_dir_all(&data).with_context(|| format!("deleting {}", data.display()))?;
        }
        Ok(())
    }

    /// Sends the node SIGTERM, and waits until it is gone.
    pub async fn terminate(&mut self, node: usize) -> Result<ExitStatus> {
        self.process(node)?.terminate()?;
        let deadline = Instant::now() + TIMEOUT;
        loop {
            if let Some(exit) = self.process(node)?.exit()? {
                self.nodes[node].process = None;
                return Ok(exit);
            }
            ensure!(
                Instant::now() < deadline,
                "node {node} does not stop:\n{}",
                self.log_tail(node)
            );
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    pub fn pause(&self, node: usize) -> Result<()> {
        self.process(node)?.pause()
    }

    pub fn resume(&self, node: usize) -> Result<()> {
        self.process(node)?.resume()
    }

    /// Pauses the leader, unless it is `wanted`, until another has taken over. A term lasts for minutes,
    /// so this is how a test gets a chosen validator to lead.
    pub async fn depose_unless(&self, wanted: &Range<usize>) -> Result<()> {
        let leader = async |node| {
            let status = self.probe(node).full_status().await.ok()?;
            Some(usize::from(status.leaders[0])).filter(|_| status.voting)
        };
        let Some(unwanted) = leader(wanted.start).await.filter(|it| !wanted.contains(it)) else {
            return Ok(());
        };
        // A liar may be in a term that only it knows of, while the end of its own still needs every
        // honest vote. A pause would then be one fault too many.
        let heard = join_all((0..self.validators).map(leader)).await;
        let agreeing = heard.into_iter().filter(|&leader| leader == Some(unwanted)).count();
        if agreeing < self.folder.spec()?.newest_epoch().quorum() {
            return Ok(());
        }
        self.pause(unwanted)?;
        let is_replaced = async || leader(wanted.start).await != Some(unwanted);
        self.until("the leader is replaced", is_replaced).await?;
        self.resume(unwanted)
    }

    /// Deposes leaders until one that is `wanted` leads. Whoever leads first would otherwise do so for
    /// a whole test, and if that were a liar, its allies would have no honest leader to attack.
    pub async fn have_one_lead(&self, wanted: &Range<usize>) -> Result<()> {
        loop {
            self.wait_for(wanted.start, |status| status.executed_height > Height::GENESIS).await?;
            let leader = self.probe(wanted.start).full_status().await?.leaders[0];
            if wanted.contains(&leader.into()) {
                return Ok(());
            }
            self.depose_unless(wanted).await?;
        }
    }

    pub fn process(&self, node: usize) -> Result<&Process> {
        self.nodes[node].process.as_ref().with_context(|| format!("node {node} is not started"))
    }

    /// The nodes that were started and not killed since.
    pub fn started(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.nodes.len()).filter(|&node| self.nodes[node].process.is_some())
    }

    /// Fails, with the end of its log, if a node has exited of its own accord.
    pub fn ensure_alive(&self) -> Result<()> {
        for node in self.started() {
            if let Some(exit) = self.process(node)?.exit()? {
                bail!("node {node} stopped ({exit}):\n{}", self.log_tail(node));
            }
        }
        Ok(())
    }

    /// Waits until `holds`, and fails if a node stops meanwhile.
    pub async fn until(&self, what: &str, mut holds: impl AsyncFnMut() -> bool) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        while !holds().await {
            self.ensure_alive()?;
            if Instant::now() > deadline {
                return Err(self.give_up(format!("waiting until {what}")).await);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Waits until the node's status satisfies `condition`.
    pub async fn wait_for(
        &self,
        node: usize,
        condition: impl Fn(&Status) -> bool,
    ) -> Result<Status> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            self.ensure_alive()?;
            match self.probe(node).status().await {
                Ok(status) if condition(&status) => return Ok(status),
                last if Instant::now() > deadline => {
                    let what = format!("on node {node}, last {last:?}:\n{}", self.log_tail(node));
                    return Err(self.give_up(what).await);
                }
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// An error that says what every node is waiting for. The one that was watched is seldom the cause.
    async fn give_up(&self, what: String) -> Error {
        self.has_given_up.store(true, Ordering::Relaxed);
        let nodes = join_all((0..self.nodes.len()).map(|node| self.describe(node))).await;
        anyhow!("gave up {what}\n{}", nodes.join("\n"))
    }

    async fn describe(&self, node: usize) -> String {
        if self.nodes[node].process.is_none() {
            return format!("node {node} is not started");
        }
        let state = match self.probe(node).full_status().await {
            Ok(it) => format!(
                "is {:?}, in term {}, having ordered {} and executed {}",
                it.activity, it.term, it.ordered_height, it.executed_height
            ),
            Err(error) => format!("does not answer: {error}"),
        };
        format!("node {node} {state}\n{}", self.last_lines(node, LOG_GLIMPSE_LINES))
    }

    /// Waits until every started node has executed a block, and is voting if it is a validator.
    pub async fn wait_until_committing(&self) -> Result<()> {
        for node in self.started() {
            let is_follower = node >= self.validators;
            let commits = |status: &Status| {
                (status.voting || is_follower) && status.executed_height > Height::GENESIS
            };
            self.wait_for(node, commits).await?;
        }
        Ok(())
    }

    /// Has `tollway export` write the node's ledger to `out`.
    pub fn export(&self, node: usize, out: &Path) -> Result<()> {
        let mut export = Command::new(tollway()?);
        program::run(export.args(["export", "--node", self.folder.api(node), "--out"]).arg(out))
    }

    pub fn log(&self, node: usize) -> String {
        fs::read_to_string(self.log_path(node)).unwrap_or_default()
    }

    pub fn log_tail(&self, node: usize) -> String {
        self.last_lines(node, LOG_TAIL_LINES)
    }

    fn last_lines(&self, node: usize, count: usize) -> String {
        let log = self.log(node);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(count)..].join("\n")
    }

    fn keep_logs(&self) -> Result<PathBuf> {
        let kept = tempfile::Builder::new().prefix("tollway-logs-").tempdir()?.keep();
        for node in 0..self.nodes.len() {
            fs::write(kept.join(format!("node-{node}.log")), self.log(node))?;
        }
        Ok(kept)
    }
}

impl Drop for LocalNetwork {
    fn drop(&mut self) {
        if thread::panicking() || *self.has_given_up.get_mut() {
            match self.keep_logs() {
                Ok(kept) => eprintln!("the nodes' logs are kept in {}", kept.display()),
                Err(error) => eprintln!("could not keep the nodes' logs: {error}"),
            }
        }
    }
}
