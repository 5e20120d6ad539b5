//! Running the program, and waiting on what it does.

use std::{
    ffi::OsStr,
    path::{Path, PathBuf},
    process::{Command, ExitStatus},
    time::{Duration, Instant, SystemTime},
};

use serde_json::Value;
use tollway_protocol::{Timestamp, TransferId};
use tollway_rig::{
    funding::Funding,
    local::{self, LocalNetwork, Process, Setup, TIMEOUT},
};

pub const ACCOUNTS: u32 = 50;
pub const BALANCE: u64 = 1_000_000;

pub const WRONG_COMMAND: i32 = 2;
pub const REFUSED: i32 = 3;
pub const UNKNOWN: i32 = 4;
pub const UNPROVEN: i32 = 5;
pub const DUPLICATE: i32 = 6;
pub const DECLINED: i32 = 8;

/// `arguments` are split at spaces, and relative paths in them start at `folder`.
pub fn tollway(folder: &Path, arguments: &str) -> Command {
    let mut command = Command::new(local::tollway().unwrap());
    command.current_dir(folder).args(arguments.split_whitespace().map(OsStr::new));
    command.env("XDG_STATE_HOME", folder.join("state"));
    command
}

/// The command with a new order, which it needs to move money with a given key.
pub fn by_order(command: &str) -> String {
    let now = Timestamp::from(SystemTime::now());
    format!("{command} --order {} --placed-at {now}", TransferId::random())
}

/// What the command prints with `--json`.
#[track_caller]
pub fn succeed(folder: &Path, arguments: &str) -> Value {
    let output = tollway(folder, arguments).arg("--json").output().unwrap();
    assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).unwrap()
}

/// Asserts that the command exits with 1, and that its message holds `expected`.
#[track_caller]
pub fn fail(folder: &Path, arguments: &str, expected: &str) {
    exit_with(folder, arguments, 1, expected);
}

#[track_caller]
pub fn exit_with(folder: &Path, arguments: &str, code: i32, expected: &str) {
    let output = tollway(folder, arguments).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(code), "{arguments}: {said}");
    assert!(said.contains(expected), "{arguments} should say {expected:?}, and says: {said}");
}

#[track_caller]
pub fn shell(folder: &Path, script: &str) {
    let status = Command::new("sh").current_dir(folder).args(["-ec", script]).status().unwrap();
    assert!(status.success(), "{script}");
}

/// Four validators with quick blocks in `root/network`, not yet started.
pub fn network(root: &Path, init_arguments: &str) -> LocalNetwork {
    let init_arguments = init_arguments.split_whitespace().map(String::from).collect();
    let setup = Setup { block_interval_ms: 100, init_arguments, ..Setup::default() };
    let mut network =
        LocalNetwork::init(root, &setup, &Funding::uniform(ACCOUNTS, BALANCE)).unwrap();
    network.let_validators_prune().unwrap();
    network
}

pub async fn running_network(root: &Path, init_arguments: &str) -> LocalNetwork {
    let mut network = network(root, init_arguments);
    network.start_all().unwrap();
    for node in network.started() {
        eventually("a node is ready", async || network.probe(node).get("/v1/ready").await.ok())
            .await;
    }
    network
}

/// Compiles `NAME.c`, which is beside this file, into a library in `root` for `LD_PRELOAD`.
pub fn preload(root: &Path, name: &str) -> PathBuf {
    let source = format!("{}/tests/operating/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let library = root.join(format!("{name}.so"));
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o"]).arg(&library).args([&source, "-ldl"]);
    assert!(compile.status().unwrap().success());
    library
}

pub async fn eventually<T>(what: &str, mut find: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(found) = find().await {
            return found;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

pub async fn exit_of(process: &Process) -> ExitStatus {
    eventually("the process ends", async || process.exit().unwrap()).await
}
