//! `tollway status` and `tollway doctor`, on networks that are sound and that are broken in ordinary ways.

use std::{fs, net::TcpListener, os::unix::fs::FileExt, path::Path, process::Command};

use serde_json::{Value, json};
use tempfile::tempdir;
use tollway_core::history::SEGMENT_HEIGHTS;
use tollway_daemon::Config;
use tollway_datadir::backup::{Examiner, HeaderFile, NodeFiles};
use tollway_protocol::{Header, Height, encode};
use tollway_rig::local::{LocalNetwork, Process};

use crate::{
    manual::real_network::{FOLLOWER, RealNetwork},
    program::{eventually, fail, network, preload, running_network, shell, succeed, tollway},
    users::{SERVICE, as_service, give_to_service, is_root},
};

/// The findings at this level, a line each. The exit code must be 0 exactly if there is no fault.
fn findings_of(mut doctor: Command, level: &str) -> String {
    let output = doctor.arg("--json").output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let findings = report["findings"].as_array().unwrap();
    let has_fault = findings.iter().any(|finding| finding["level"] == "fault");
    assert_eq!(output.status.code(), Some(has_fault.into()), "{report}");
    let line = |finding: &Value| format!("{}\n", finding["message"].as_str().unwrap());
    findings.iter().filter(|finding| finding["level"] == level).map(line).collect()
}

fn findings(root: &Path, dir: &str, level: &str) -> String {
    findings_of(tollway(root, &format!("doctor --dir {dir}")), level)
}

#[track_caller]
fn assert_fault(root: &Path, dir: &str, expected: &str) {
    let faults = findings(root, dir, "fault");
    assert!(faults.contains(expected), "it should say {expected:?}, and says: {faults}");
}

async fn until_found(root: &Path, dir: &str, level: &str, expected: &str) {
    eventually(expected, async || findings(root, dir, level).contains(expected).then_some(()))
        .await;
}

async fn status_once(root: &Path, dir: &str, holds: impl Fn(&Value) -> bool) -> Value {
    let status = async || Some(succeed(root, &format!("status --dir {dir}"))).filter(&holds);
    eventually("the status says so", status).await
}

#[tokio::test]
async fn a_sound_node_passes_before_while_and_after_it_runs_and_nothing_changes() {
    let folder = tempdir().unwrap();
    let (root, mut network) = (folder.path(), network(folder.path(), "--followers 1"));
    let assert_sound = || {
        for node in 0..5 {
            assert_eq!(findings(root, &format!("network/node-{node}"), "fault"), "");
        }
    };
    let list =
        |file: &str| shell(root, &format!("find network -printf '%p %s %m\\n' | sort >{file}"));
    list("before");
    assert_sound();
    fail(root, "status --dir network/node-0", "not running");
    list("after");
    shell(root, "cmp before after");
    network.start_all().unwrap();
    for node in 0..5 {
        network.wait_for(node, |_| true).await.unwrap();
    }
    assert_sound();
    status_once(root, "network/node-0", |status| status["voting"] == true).await;
    assert_sound();
    (0..5).for_each(|node| network.kill(node));
    assert_sound();
    network.erase(0).unwrap();
    assert_sound();
    assert!(!network.data_path(0).exists());
}

#[tokio::test]
async fn a_data_folder_that_is_missing_or_of_another_network_is_named() {
    let (folder, other) = (tempdir().unwrap(), tempdir().unwrap());
    let (root, dir) = (folder.path(), "network/node-0");
    let _other = network(other.path(), "");
    let mut network = running_network(root, "").await;
    let has_noted = async || {
        let note = fs::read_dir(root.join(dir).join("progress")).ok()?.next()?.ok()?;
        (note.metadata().ok()?.len() > 0).then_some(())
    };
    succeed(root, "pay --dir network --from 1 --to 2 --amount 1");
    eventually("a vote is noted", has_noted).await;
    network.terminate(0).await.unwrap();
    assert!(!findings(root, dir, "warning").contains("counts as a wipe"));

    shell(root, &format!("mv {dir}/data away"));
    assert!(findings(root, dir, "warning").contains("counts as a wipe"));
    shell(root, &format!("mkdir {dir}/data"));
    assert!(findings(root, dir, "warning").contains("counts as a wipe"));

    let data = other.path().join(dir).join("data");
    shell(root, &format!("mkdir -p {0} && mv away/blocks {0}", data.display()));
    assert_fault(other.path(), dir, "belongs to another network");
}

#[tokio::test]
async fn each_cause_is_named_on_a_real_network_that_the_manual_set_up() {
    let mut network = RealNetwork::start().await;
    let root = &network.shell.path("");
    status_once(root, "node", |status| status["spare_validators"] == 1).await;
    assert_eq!(findings(root, "node", "fault"), "");
    assert!(findings(root, "node", "warning").contains("none is on record"));

    let settings = fs::read_to_string(root.join("node/node.toml")).unwrap();
    let with_settings = |from: &str, to: &str, level: &str| {
        assert!(settings.contains(from), "{from}");
        fs::write(root.join("node/node.toml"), settings.replacen(from, to, 1)).unwrap();
        let found = findings(root, "node", level);
        fs::write(root.join("node/node.toml"), &settings).unwrap();
        found
    };
    assert!(with_settings("\nretention", "\nretension", "fault").contains("`retension`"));
    let (right, wrong) = (network.peer_address(2), network.unused_address());
    let warning = with_settings(&right, &wrong, "warning");
    assert!(warning.contains(&format!("validator 2 is heard, but cannot be reached at {wrong}")));

    let key = rcgen::KeyPair::generate().unwrap();
    let mut expired = rcgen::CertificateParams::new(["localhost".into()]).unwrap();
    expired.not_after = rcgen::date_time_ymd(2020, 1, 1);
    fs::write(root.join("node/api-chain.pem"), expired.self_signed(&key).unwrap().pem()).unwrap();
    fs::write(root.join("node/api-key.pem"), key.serialize_pem()).unwrap();
    assert!(with_settings("# tls =", "tls =", "fault").contains("api-chain.pem has expired"));

    for (harm, cause, cure) in [
        ("chmod 644 node/node.key", "chmod 600", "chmod 600 node/node.key"),
        ("echo oops >node/revoked.txt", "line 1 of node/revoked.txt", "rm node/revoked.txt"),
        ("mv network away", "genesis.json", "mv away network"),
        ("mv node/node.key away", "put back the key's backup", "mv away node/node.key"),
        (
            "mv node/node.key away; cp node-1/node.key node",
            "put back this node's own key",
            "mv away node/node.key",
        ),
    ] {
        shell(root, harm);
        assert_fault(root, "node", cause);
        shell(root, cure);
    }

    network.stop().await;
    for (harm, cause, cure) in [
        (
            "mv node/progress away; ln -s unmounted node/progress",
            "mount its volume",
            "rm node/progress; mv away node/progress",
        ),
        (
            "mv node/data away; cp -r node-1/data node",
            "belongs to node",
            "rm -r node/data; mv away node/data",
        ),
    ] {
        shell(root, harm);
        assert_fault(root, "node", cause);
        shell(root, cure);
    }
    let squatter = TcpListener::bind(network.peer_address(0)).unwrap();
    assert_fault(root, "node", "which is `listen` in node.toml");
    drop(squatter);
    let mut slow = tollway(root, "doctor --dir node");
    slow.env("LD_PRELOAD", preload(root, "wrong_clock")).env("WRONG_CLOCK", root);
    slow.env("WRONG_CLOCK_SECONDS", "-7200");
    assert!(findings_of(slow, "fault").contains("2 hours behind the last block"));
    assert_eq!(findings(root, "node", "fault"), "");

    let _alone = network.spawn(0);
    until_found(root, "node", "fault", "can work with 1 validator(s), and it takes 3").await;
    // Nobody else lists the follower any more.
    for operator in 1..FOLLOWER {
        shell(root, &format!("sed -i '/^..followers/,$d' node-{operator}/node.toml"));
    }
    let _others = Vec::from_iter((1..=FOLLOWER).map(|node| network.spawn(node)));
    until_found(root, "node-4", "warning", "list a follower under `[[followers]]`").await;
    until_found(root, "node-4", "fault", "and it takes 3").await;
}

#[tokio::test]
async fn root_is_told_what_the_nodes_own_user_cannot_use() {
    let folder = tempdir().unwrap();
    let (root, dir) = (folder.path(), "network/node-0");
    let network = network(root, "");
    give_to_service(root, "network");
    let node = Process::spawn(as_service(root, &format!("node --dir {dir}")), &root.join("log"));
    eventually("it answers", async || network.probe(0).status().await.ok()).await;
    drop(node);
    assert_eq!(findings(root, dir, "fault"), "");
    let (harm, cure) = match is_root() {
        true => ("chown -R 0".into(), format!("chown -R {SERVICE}")),
        false => (String::from("chmod 0"), "chmod u+rwX".into()),
    };
    shell(root, &format!("chmod 600 {dir}/node.toml"));
    for (file, cause) in [
        ("data/blocks", "chown -RH"),
        ("node.key", "node.key: Permission denied"),
        ("node.key", "Mend its owner or mode"),
        ("node.toml", "Mend its owner or mode"),
    ] {
        shell(root, &format!("{harm} {dir}/{file}"));
        assert_fault(root, dir, cause);
        shell(root, &format!("{cure} {dir}/{file}"));
    }
    assert_eq!(findings(root, dir, "fault"), "");
}

#[tokio::test]
async fn the_status_shows_what_can_be_spared_a_coming_change_and_the_last_backup() {
    let folder = tempdir().unwrap();
    let (root, dir) = (folder.path(), "network/node-0");
    // Private nodes on one machine cannot all have the usual port for their metrics.
    let mut network = running_network(root, "--private").await;
    for node in 0..4 {
        let is_full = |status: &Value| status["spare_validators"] == 1 && status["voting"] == true;
        let status = status_once(root, &format!("network/node-{node}"), is_full).await;
        assert_eq!(status["validator"], node);
        assert_eq!(status["commit"], env!("TOLLWAY_COMMIT"));
        assert_eq!([&status["coming_change"], &status["last_backup_ms"]], [&Value::Null; 2]);
    }
    succeed(root, &format!("backup saved --dir {dir}"));
    assert!(succeed(root, &format!("status --dir {dir}"))["last_backup_ms"].is_u64());

    let change = tollway(root, "change --dir network --fee 2 --notice 1h");
    let _waiting = Process::spawn(change, &root.join("change.log")).unwrap();
    // The command first appoints the operators, by a change with one block's notice.
    let is_far = |it: &Value| it["coming_change"]["first_height"].as_u64() > Some(30_000);
    let status = status_once(root, dir, is_far).await;
    let change = &status["coming_change"];
    assert_eq!(change["is_supported"], true);
    assert!((3000..=3700).contains(&change["seconds_left"].as_u64().unwrap()), "{change}");
    assert!(findings(root, dir, "warning").contains(&format!("block {}", change["first_height"])));

    network.kill(3);
    let is_tight =
        |it: &Value| it["spare_validators"] == 0 && it["silent_validators"] == json!([3]);
    status_once(root, dir, is_tight).await;
    let text = tollway(root, &format!("status --dir {dir}")).output().unwrap().stdout;
    assert!(String::from_utf8(text).unwrap().contains("restart none"));
    assert!(findings(root, dir, "warning").contains("validator 3 cannot be reached"));
    assert_eq!(findings(root, dir, "fault"), "");
}

/// A stand-in gives the node's answers as they are while it replays block 1, since that soon passes.
#[tokio::test(flavor = "multi_thread")]
async fn a_change_that_is_in_force_is_not_coming_for_a_node_that_replays() {
    let folder = tempdir().unwrap();
    let (root, network) = (folder.path(), running_network(folder.path(), "").await);
    let mut status = eventually("the peers are past block 10", async || {
        let status = network.probe(0).full_status().await.ok()?;
        status.peers.iter().all(|peer| peer.executed_height > Some(Height(10))).then_some(status)
    })
    .await;
    (status.ordered_height, status.executed_height) = (Height(1), Height(1));
    for (first_height, is_coming) in [(10, false), (1_000_000, true)] {
        let status = serde_json::to_string(&status).unwrap();
        let metrics = format!(
            "tollway_change_height {first_height}\ntollway_change_seconds_left 1\n\
             tollway_change_protocol_version 6\ntollway_newest_protocol_version 6"
        );
        let url = crate::gateway::serve(move |asked| {
            let body = if asked.path == "/metrics" { &metrics } else { &status };
            std::future::ready(axum::response::Response::new(body.clone().into()))
        });
        fs::write(network.folder().node_path(0).join("data/status-url"), url.await).unwrap();
        let shown = succeed(root, "status --dir network/node-0");
        assert_eq!(shown["coming_change"].is_object(), is_coming, "{shown}");
    }
}

#[tokio::test]
async fn the_status_of_a_follower_that_hears_nobody_does_not_say_how_far_behind_it_is() {
    let folder = tempdir().unwrap();
    let (root, mut network) =
        (folder.path(), running_network(folder.path(), "--followers 1").await);
    (0..4).for_each(|node| network.kill(node));
    let is_alone = |status: &Value| status["silent_validators"] == json!([0, 1, 2, 3]);
    let behind = &status_once(root, "network/node-4", is_alone).await["blocks_behind"];
    assert!(behind.is_null(), "it says {behind}, though it hears nobody");
}

#[tokio::test]
async fn no_stop_or_wipe_is_allowed_that_the_next_committee_or_one_of_three_could_not_spare() {
    let folder = tempdir().unwrap();
    let (root, dir) = (folder.path(), "network/node-0");
    let network = running_network(root, "").await;
    succeed(root, "change --dir network --fee 0");
    status_once(root, dir, |it| it["spare_validators"] == 1 && it["spare_disks"] == 1).await;
    let change = tollway(root, "change --dir network --remove 3 --notice 1h --force");
    let _waiting = Process::spawn(change, &root.join("change.log")).unwrap();
    let is_polled = |it: &Value| it["spare_disks"].is_i64() && it["voting"] == true;
    status_once(root, dir, |it| it["coming_change"]["first_height"].as_u64() > Some(30_000)).await;
    let status = status_once(root, dir, is_polled).await;
    assert!(status["spare_validators"].as_i64() < Some(1), "{status}");
    assert!(status["spare_disks"].as_i64() < Some(1), "{status}");
    drop(network);

    let folder = tempdir().unwrap();
    let (root, _network) = (folder.path(), running_network(folder.path(), "").await);
    succeed(root, "change --dir network --remove 3 --notice 1s --force");
    let status = status_once(root, dir, |it| is_polled(it) && it["epoch"] == 2).await;
    assert!(status["spare_disks"].as_i64() < Some(1), "{status}");
}

#[tokio::test]
async fn a_dead_validator_is_called_silent_after_the_clock_was_set_back() {
    let folder = tempdir().unwrap();
    let (root, mut network) = (folder.path(), network(folder.path(), ""));
    let mut fast = network.command(0);
    fast.env("LD_PRELOAD", preload(root, "wrong_clock"));
    fast.env("WRONG_CLOCK", root.join("wrong")).env("WRONG_CLOCK_SECONDS", "3600");
    fs::write(root.join("wrong"), "").unwrap();
    network.start_as(0, fast).unwrap();
    network.start(3).unwrap();
    let silence = async |network: &LocalNetwork| {
        network.probe(0).full_status().await.ok()?.peers[3].silent_ms
    };
    eventually("it hears the other", async || silence(&network).await).await;
    network.kill(3);
    eventually("it hears no more", async || silence(&network).await.filter(|&ms| ms > 500)).await;
    fs::remove_file(root.join("wrong")).unwrap();
    let after = eventually("it answers", async || silence(&network).await).await;
    assert!(after > 500, "it says that it heard a dead validator {after} ms ago");
}

#[tokio::test]
async fn each_folder_that_looks_like_a_bare_mount_point_is_named_and_a_files_date_is_no_blocks() {
    let folder = tempdir().unwrap();
    let (root, mut network) =
        (folder.path(), running_network(folder.path(), "--followers 1").await);
    for node in [0, 4] {
        network.wait_for(node, |status| status.executed_height.0 > 3).await.unwrap();
    }
    let has_noted = async || fs::read_dir(root.join("network/node-0/progress")).ok()?.next();
    eventually("a vote is noted", has_noted).await.unwrap();
    for node in [0, 4] {
        network.terminate(node).await.unwrap();
        let dir = format!("network/node-{node}");
        shell(root, &format!("touch -d tomorrow {dir}/data/blocks/*"));
        assert_eq!(findings(root, &dir, "fault"), "");
        assert!(!findings(root, &dir, "warning").contains("missing or empty"));
    }
    for (dir, name) in [("network/node-0", "progress"), ("network/node-4", "data")] {
        shell(root, &format!("mv {dir}/{name} {name}; mkdir -p {dir}/{name}/lost+found"));
        assert!(findings(root, dir, "warning").contains(&format!("`{name}` is missing or empty")));
    }

    // A header stands in for the thousand blocks that it takes to seal a segment.
    let dir = network.folder().node_path(0);
    let examiner = Examiner::of(&dir, &Config::read(&dir).unwrap().network).unwrap();
    let last = NodeFiles::of(&dir).headers(&examiner).unwrap().last().unwrap().unwrap();
    let late = Header { height: Height(2 * SEGMENT_HEIGHTS), ..last };
    let file =
        fs::File::options().write(true).open(dir.join("data/headers").join(HeaderFile::NAME));
    let (file, place) = (file.unwrap(), examiner.slots().at(late.height));
    file.set_len(place.end).unwrap();
    file.write_all_at(&encode(&(&late, late.hash())), place.start).unwrap();
    assert!(findings(root, "network/node-0", "warning").contains("`shares` is missing or empty"));
}

#[tokio::test]
async fn the_status_of_a_node_that_has_not_noted_its_address_is_never_another_nodes() {
    let folder = tempdir().unwrap();
    let (root, _network) = (folder.path(), running_network(folder.path(), "--private").await);
    // At most one of them has the usual port.
    for node in 0..2 {
        fs::remove_file(root.join(format!("network/node-{node}/data/status-url"))).unwrap();
        let mut status = tollway(root, &format!("status --json --dir network/node-{node}"));
        let output = status.output().unwrap();
        if output.status.success() {
            assert_eq!(serde_json::from_slice::<Value>(&output.stdout).unwrap()["validator"], node);
        }
    }
}

#[tokio::test]
async fn doctor_tells_a_validator_from_another_program_at_its_address() {
    let folder = tempdir().unwrap();
    let (root, network) = (folder.path(), network(folder.path(), ""));
    let _squatter =
        TcpListener::bind(Config::read(&network.folder().node_path(1)).unwrap().listen).unwrap();
    let warnings = findings(root, "network/node-0", "warning");
    assert!(warnings.contains("validator 1"), "it passes, though another program has its address");
}

#[tokio::test]
async fn a_stopped_nodes_doctor_passes_its_peers_and_no_node_of_another_network() {
    let [folder, elsewhere] = [(); 2].map(|()| tempdir().unwrap());
    let (root, mut network) = (folder.path(), running_network(folder.path(), "").await);
    network.kill(0);
    let are_passed = async || {
        (!findings(root, "network/node-0", "warning").contains("validator ")).then_some(())
    };
    eventually("the peers pass", are_passed).await;

    network.kill(1);
    let mut other = crate::program::network(elsewhere.path(), "");
    let [ours, theirs] =
        [&network, &other].map(|it| Config::read(&it.folder().node_path(1)).unwrap().listen);
    shell(
        elsewhere.path(),
        &format!("sed -i '/^listen/s/{theirs}/{ours}/' network/node-1/node.toml"),
    );
    other.start(1).unwrap();
    until_found(root, "network/node-0", "warning", "validator 1 takes connections").await;
}
