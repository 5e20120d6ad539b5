//! A real, private network that is started by the steps of the manual.

use std::{fs, path::PathBuf};

use serde_json::Value;
use tempfile::{TempDir, tempdir};
use tollway_rig::{
    local::{Ports, Process},
    probe::Probe,
};

use super::{
    command_of,
    page::{Page, Shell, new_key},
};
use crate::program::{BALANCE, eventually, exit_of};

pub const VALIDATORS: usize = 4;
pub const FOLLOWER: usize = VALIDATORS;
const NODES: usize = VALIDATORS + 1;

/// All operators share one folder, so each has its own names for its own files. The first has the manual's.
pub fn as_operator(operator: usize, command: &str) -> String {
    let folder = node_folder(operator);
    let command = command.replace("--dir node", &format!("--dir {folder}"));
    let command = command.replace("node/node.key", &format!("{folder}/node.key"));
    command.replace("operator.key", &format!("{folder}-operator.key"))
}

fn node_folder(operator: usize) -> String {
    if operator == 0 { "node".into() } else { format!("node-{operator}") }
}

/// Accounts 0 to 3 are funded, and have their keys in `0.key` to `3.key`. The shell has the network's variables.
pub struct RealNetwork {
    pub shell: Shell,
    nodes: Vec<Process>,
    node_command: String,
    ports: Ports,
    _root: TempDir,
}

impl RealNetwork {
    pub async fn start() -> Self {
        Self::start_with("").await
    }

    /// `rules` are further options for `genesis` and `join`.
    pub async fn start_with(rules: &str) -> Self {
        let (root, ports) = (tempdir().unwrap(), Ports::claim(NODES).unwrap());
        let shell = Shell::new(root.path());
        let mut network =
            Self { shell, nodes: Vec::new(), node_command: String::new(), ports, _root: root };
        let mut page = Page::open("docs/operate/setup.md");
        network.write_accounts();
        network.make_cards(&page.take(&network.shell, "tollway keygen"));
        network.shell.run(&format!("{} {rules}", page.take(&network.shell, "tollway genesis")));
        network.join(&format!("{} {rules}", page.take(&network.shell, "tollway join")));
        network.node_command = page.take(&network.shell, "tollway node");
        network.nodes = (0..NODES).map(|node| network.spawn(node)).collect();
        let begin = page.take(&network.shell, "tollway begin");
        for operator in 0..VALIDATORS {
            network.begin(operator, &begin).await;
        }
        // These need root, and would change the machine.
        for command in ["install tollway", "useradd", "install", "cp deploy/systemd"] {
            page.pass_over(&network.shell, command);
        }
        page.finish(&network.shell);

        for node in 0..NODES {
            let probe = Probe::new(&network.api(node));
            eventually("the node is ready", async || probe.get("/v1/ready").await.ok()).await;
        }
        let nodes: Vec<_> = (0..NODES).map(|node| network.api(node)).collect();
        let nodes = nodes.join(",");
        network.shell.fill_in("https://a.example,https://b.example,https://c.example", nodes);
        network.shell.fill_in("https://a.example", network.api(0));
        network.shell.run(&command_of("docs/use/integrating.md", "export TOLLWAY_GENESIS"));
        network
    }

    pub fn peer_address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.ports.first() + 3 * node)
    }

    fn api_address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.ports.first() + 3 * node + 1)
    }

    pub fn metrics_address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.ports.first() + 3 * node + 2)
    }

    /// One of this network's, at which no node listens.
    pub fn unused_address(&self) -> String {
        self.peer_address(NODES)
    }

    pub fn api(&self, node: usize) -> String {
        format!("http://{}", self.api_address(node))
    }

    pub fn spawn(&self, node: usize) -> Process {
        let command = self.shell.program(&as_operator(node, &self.node_command));
        Process::spawn(command, &self.log(node)).unwrap()
    }

    fn log(&self, node: usize) -> PathBuf {
        self.shell.path(&format!("{node}.log"))
    }

    pub async fn stop(&mut self) {
        for node in self.nodes.drain(..) {
            node.terminate().unwrap();
            assert!(exit_of(&node).await.success());
        }
    }

    fn write_accounts(&self) {
        let row =
            |account| format!("{},{BALANCE}\n", new_key(&self.shell, &format!("{account}.key")));
        let rows: String = (0..4).map(row).collect();
        fs::write(self.shell.path("accounts.csv"), format!("key,balance\n{rows}")).unwrap();
    }

    fn make_cards(&self, keygen: &str) {
        fs::create_dir(self.shell.path("cards")).unwrap();
        for operator in 0..NODES {
            let keygen = keygen.replace("validator.example.org:9000", &self.peer_address(operator));
            self.shell.run(&as_operator(operator, &keygen));
        }
        for operator in 0..VALIDATORS {
            let card = self.shell.path(&format!("{}/card.json", node_folder(operator)));
            fs::copy(card, self.shell.path(&format!("cards/{operator}.json"))).unwrap();
        }
    }

    fn join(&self, join: &str) {
        for operator in 0..NODES {
            let api = self.api_address(operator);
            self.shell.run(&format!("{} --api {api}", as_operator(operator, join)));
        }
        let card = fs::read(self.shell.path(&format!("{}/card.json", node_folder(FOLLOWER))));
        let card: Value = serde_json::from_slice(&card.unwrap()).unwrap();
        let (identity, address) = (&card["keys"]["identity"], self.peer_address(FOLLOWER));
        let follower = format!("\n[[followers]]\nidentity = {identity}\naddress = \"{address}\"\n");
        for operator in 0..NODES {
            let file = self.shell.path(&format!("{}/node.toml", node_folder(operator)));
            let settings = fs::read_to_string(&file).unwrap();
            let metrics = self.metrics_address(operator);
            let followers = if operator == FOLLOWER { "" } else { &follower };
            fs::write(file, format!("metrics = \"{metrics}\"\n{settings}{followers}")).unwrap();
        }
    }

    async fn begin(&self, operator: usize, begin: &str) {
        let probe = Probe::new(&self.api(operator));
        let can_be_told = async || {
            let log = fs::read_to_string(self.log(operator)).unwrap();
            assert_eq!(self.nodes[operator].exit().unwrap(), None, "{log}");
            let status = probe.full_status().await.ok()?;
            (status.activity.contains("tollway begin") || status.voting).then_some(())
        };
        eventually("the validator waits to begin, or has begun", can_be_told).await;
        self.shell.run(&as_operator(operator, begin));
    }
}
