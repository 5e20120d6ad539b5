//! `bench` carries out its faults, refuses flags that do not fit, and leaves nothing behind.

use std::{
    fs,
    io::{BufRead, BufReader},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup, TIMEOUT, cores, tollway},
};

const SMALL: &str = "bench --accounts 2000 --rate 100 --burn-us 0 --threads 1";

/// It makes its networks in `scratch`.
fn rig(arguments: &str, scratch: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_tollway-rig"));
    command.args(arguments.split_whitespace()).env("TMPDIR", scratch);
    command.env("TOLLWAY_PROGRAM", tollway().unwrap());
    command
}

/// Whether it succeeded, and all that it said.
fn run(command: &mut Command) -> (bool, String) {
    let output = command.output().unwrap();
    let said = [output.stdout, output.stderr].concat();
    (output.status.success(), String::from_utf8_lossy(&said).into_owned())
}

fn nodes_in(scratch: &Path) -> Vec<procfs::process::Process> {
    let is_in_scratch = |word: &String| Path::new(word).starts_with(scratch);
    let processes = procfs::process::all_processes().unwrap().flatten();
    processes.filter(|it| it.cmdline().is_ok_and(|line| line.iter().any(is_in_scratch))).collect()
}

fn is_stopped(process: &procfs::process::Process) -> bool {
    process.stat().is_ok_and(|stat| stat.state == 'T')
}

fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !holds() {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(5));
    }
}

#[test]
fn each_kind_of_fault_strikes_the_leader_and_its_return_is_reported() {
    let trial = |fault: &str, is_restarted: bool| {
        let (scratch, out) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let arguments = format!("{SMALL} --seconds 12 --link-mbit-s 100 --explain --fault {fault}");
        let (is_ok, said) = run(rig(&arguments, scratch.path()).arg("--out").arg(out.path()));
        assert!(is_ok && said.contains("audit=clean") && said.contains("executing%"), "{said}");
        assert!(said.lines().last().unwrap().contains(" return_ms="), "{said}");

        let absences = fs::read(out.path().join("absences.json")).unwrap();
        let absences: Vec<Value> = serde_json::from_slice(&absences).unwrap();
        let [absence] = &absences[..] else { panic!("f is 1: {said}") };
        assert!(!absence["turn"].is_null(), "{said}");
        assert!(absence["votes_after_ms"].is_u64() && said.contains("nodes_compared=4"), "{said}");
        let log = fs::read_to_string(out.path().join(format!("node-{}.log", absence["node"])));
        let log = log.unwrap();
        assert_eq!(log.matches(r#""started""#).count() == 2, is_restarted, "{fault}: {log}");
        assert_eq!(log.contains("diverged"), fault.starts_with("diverge"), "{fault}: {log}");
        if absence["turn"] == 0 && !fault.starts_with("diverge") {
            let eviction = format!("validator {} ended early", absence["node"]);
            assert!(said.contains(&eviction), "{said}");
        }
    };
    thread::scope(|scope| {
        for fault in ["kill:1-7", "wipe:1-7"] {
            scope.spawn(move || trial(fault, true));
        }
        for fault in ["pause:1-7", "cut-off:1-7", "diverge:1"] {
            scope.spawn(move || trial(fault, false));
        }
    });
}

#[test]
fn another_build_can_run_the_nodes_and_only_the_slow_one_hears_late() {
    let scratch = tempfile::tempdir().unwrap();
    let (other_build, links) = (scratch.path().join("rig"), scratch.path().join("links"));
    // Its arguments are `node --dir FOLDER ...`.
    let script = format!(
        "#!/bin/sh\ncat \"$3/disturbance.json\" >> '{}'\nexec '{}' \"$@\"\n",
        links.display(),
        env!("CARGO_BIN_EXE_tollway-rig"),
    );
    fs::write(&other_build, script).unwrap();
    fs::set_permissions(&other_build, fs::Permissions::from_mode(0o755)).unwrap();

    let arguments = format!("{SMALL} --seconds 2 --slow 1 --steal 1 --slow-delay-ms 20");
    let (is_ok, said) =
        run(rig(&arguments, scratch.path()).env("TOLLWAY_RIG_PROGRAM", &other_build));
    assert!(is_ok && said.contains("audit=clean"), "{said}");
    let links = fs::read(links).unwrap();
    let links = serde_json::Deserializer::from_slice(&links).into_iter::<Value>();
    let mut delays = Vec::from_iter(links.map(|link| link.unwrap()["delay_ms"].as_u64().unwrap()));
    delays.sort_unstable();
    assert_eq!(delays, [0, 0, 0, 20]);
}

#[test]
fn a_private_network_is_audited_with_its_credential() {
    let scratch = tempfile::tempdir().unwrap();
    let arguments = format!("{SMALL} --seconds 2 --init-arg=--private");
    let (is_ok, said) = run(&mut rig(&arguments, scratch.path()));
    assert!(is_ok && said.contains("audit=clean"), "{said}");
}

#[test]
fn no_node_outlives_a_run_that_is_ended_while_one_is_paused_and_one_is_slow() {
    for signal in [Signal::INT, Signal::TERM, Signal::KILL] {
        let scratch = tempfile::tempdir().unwrap();
        let arguments = format!("{SMALL} --seconds 600 --slow 1 --fault pause:0");
        let mut bench = rig(&arguments, scratch.path()).stdout(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(bench.stdout.take().unwrap()).lines();
        assert!(lines.next().unwrap().unwrap().starts_with("started"));
        let nodes = nodes_in(scratch.path());
        assert_eq!(nodes.len(), 4);
        let stopped = || nodes.iter().filter(|node| is_stopped(node)).count();
        until("the slow one stalls beside the paused one", || stopped() == 2);
        until("its stall ends", || stopped() == 1);

        kill_process(Pid::from_child(&bench), signal).unwrap();
        assert!(!bench.wait().unwrap().success());
        until("the nodes are gone", || nodes_in(scratch.path()).is_empty());
        if signal != Signal::KILL {
            assert_eq!(fs::read_dir(scratch.path()).unwrap().count(), 0, "their data is left");
        }
    }
}

#[test]
fn flags_that_do_not_fit_are_refused_before_anything_starts() {
    let too_many = cores::allowed().unwrap().len() + 1;
    let cases = [
        ("bench --fault kill", "KIND:FROM-UNTIL"),
        ("bench --fault burn:1-2", "`burn` is not one of kill, pause, cut-off, wipe, diverge"),
        ("bench --fault kill:1.5-2", "`1.5` is not a whole number"),
        ("bench --fault kill:9-2", "ends before it begins"),
        ("bench --fault diverge:1-2", "has no end"),
        ("bench --fault kill:1-60", "names second 60, but the load lasts 60 s"),
        ("bench --fault kill:1-9 --plan 2:10,3:20", "the load lasts 5 s"),
        ("bench --fault kill:1-9 --fault pause:5-12", "must begin after the one before"),
        ("bench --fault kill:1 --fault pause:5-12", "must begin after the one before"),
        ("bench --fault kill,pause:1-2", "more kinds than victims"),
        ("bench --fault kill:1-2 --victims 2", "--victims must be from 1 to 1"),
        ("bench --fault kill:1-2 --liars 1 --lie stall", "needs a validator that may fail"),
        ("bench --fault kill:1-2 --slow-victims 2", "more than the victims"),
        ("bench --victims 1", "--fault"),
        ("bench --fault kill:1-2 --slow 3", "none of 4 to read the ledger from"),
        ("bench --liars 5 --lie stall", "none of 4 to read the ledger from"),
        ("bench --liars 1 --lie scatter,fib", "`fib` is no lie"),
        ("bench --validators 0", "1 or more"),
        ("bench --slow 1 --steal 100", "--steal"),
        ("bench --link-mbit-s 0", "--link-mbit-s"),
        ("bench --pin-load", "--pin"),
        (&format!("bench --pin {too_many}"), "cores, but there are"),
        (&format!("bench --cores {too_many}"), "but there are"),
        ("model calm -- --cores 1", "10 nodes and the load need 11 cores, but there are 1"),
        ("model crash -- --seconds 30", "names second 40, but the load lasts 30 s"),
    ];
    let scratch = tempfile::tempdir().unwrap();
    for (arguments, expected) in cases {
        let (is_ok, said) = run(&mut rig(arguments, scratch.path()));
        assert!(!is_ok && said.contains(expected), "{arguments}: {said}");
    }
}

#[tokio::test]
async fn bulk_accounts_for_every_balance_and_notices_payments_that_are_not_its_own() {
    let (scratch, funding) = (tempfile::tempdir().unwrap(), Funding::uniform(100, 1_000_000));
    let _network = LocalNetwork::launch(scratch.path(), &Setup::default(), &funding).await.unwrap();
    let bulk = |legs: u32| {
        let small = "bulk --callers 2 --batch 10 --transfers 5000 --seconds 2 --from-second 0";
        let mut command = rig(&format!("{small} --legs {legs}"), scratch.path());
        run(command.arg("--dir").arg(scratch.path().join("network")))
    };
    let (is_ok, said) = bulk(8);
    assert!(is_ok && said.contains("balances=right"), "{said}");
    let (is_ok, said) = bulk(1);
    assert!(!is_ok && said.contains("node 0 has wrong balances"), "{said}");
}
