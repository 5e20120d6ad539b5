//! A backup only gains, and a restore gives back all that is sound, whatever befalls the node or the store.

mod disks;
mod encrypted;
mod followers;
mod indexes;
mod past;
mod places;
mod providers;
mod restoring;
mod rot;
mod series;
mod server;

use std::{
    fs,
    future::ready,
    mem,
    os::unix::fs::MetadataExt,
    process::Output,
    sync::{Arc, Mutex},
};

use axum::http::{Method, StatusCode};
use serde_json::Value;
use tokio::{sync::Barrier, task::JoinHandle};
use tollway_protocol::{Header, Height, encode};
use tollway_rig::local::TIMEOUT;

use self::{
    past::{DIR, Past, copy, cut, flip},
    server::{INDEX, Request, Server},
};
use crate::{
    last_blocks,
    program::{fail, preload, running_network, succeed, tollway},
    traffic,
};

const PARTS: &str = "tollway-parts";
const COPIES: &str = "tollway-indexes";

fn back_up(past: &Past) -> Value {
    succeed(past.root(), &format!("backup saved {DIR}"))
}

fn restore(past: &Past) -> Value {
    succeed(past.root(), &format!("restore saved {DIR}"))
}

async fn assert_restores(past: &mut Past, moment: usize) {
    past.lose(&["data", "shares"]);
    restore(past);
    past.assert_proves(moment).await;
}

async fn assert_restores_from(server: &Server, past: &mut Past, moment: usize) {
    past.lose(&["data", "shares"]);
    assert!(server.run(past.root(), "restore", DIR).await);
    past.assert_proves(moment).await;
}

/// Starts a backup, and returns once its first such request is held up. The barrier lets that go on.
async fn held_backup(
    server: &Server,
    past: &Past,
    is_held: impl Fn(&Request) -> bool + Send + 'static,
) -> (JoinHandle<Output>, Arc<Barrier>) {
    let barrier = Arc::new(Barrier::new(2));
    let mut once = Some(barrier.clone());
    server.hook(move |request| {
        let held = once.take_if(|_| is_held(&request));
        async move {
            held.as_ref()?.wait().await;
            held?.wait().await;
            None
        }
    });
    let mut backup = server.spawn(past.root(), "backup", DIR);
    tokio::select! {
        _ = barrier.wait() => (backup, barrier),
        output = &mut backup => panic!("it was never held up: {output:?}"),
    }
}

#[tokio::test]
async fn a_node_that_started_on_an_empty_disk_is_refused_a_backup_and_gets_its_headers_back() {
    let mut past = Past::of(1, "12s").await;
    past.go_on_until_pruned().await;
    back_up(&past);
    past.lose(&["data"]);
    past.start().await;
    fail(past.root(), &format!("backup saved {DIR}"), "behind its backup");
    assert_eq!(restore(&past)["needs_restart"], true);
    past.network.kill(0);
    past.assert_proves(1).await;
    back_up(&past);
    assert_restores(&mut past, 1).await;
}

#[tokio::test]
async fn blocks_that_a_node_has_lost_stay_in_its_backup_until_they_expire() {
    let mut past = Past::of(2, "7years").await;
    back_up(&past);
    fs::remove_file(&past.files("data/blocks")[0]).unwrap();
    back_up(&past);
    assert_restores(&mut past, 1).await;
}

#[tokio::test]
async fn damage_to_a_nodes_files_stays_out_of_its_backup_and_a_restore_mends_it() {
    let mut past = Past::of(1, "forever").await;
    let is_finished = |share: &std::path::PathBuf| !share.with_extension("unfinished").exists();
    past.go_on(|past| past.files("shares").first().is_some_and(is_finished)).await;
    past.go_on(|_| true).await;
    back_up(&past);
    let folders = ["data/blocks", "data/headers", "data/snapshots", "shares"];
    let sound = folders.map(|folder| fs::read(&past.files(folder)[0]).unwrap());
    for harm in [|file: &_, _| cut(file, 0), cut, flip] {
        past.return_to(2);
        folders.iter().for_each(|folder| harm(&past.files(folder)[0], 4500));
        back_up(&past);
        assert_eq!(restore(&past)["files"], folders.len());
        assert_eq!(restore(&past)["files"], 0);
        for (folder, sound) in folders.iter().zip(&sound) {
            let is_it = |file| fs::read(file).unwrap() == *sound;
            assert!(past.files(folder).into_iter().any(is_it), "{folder}");
        }
        past.assert_proves(2).await;
    }
}

#[tokio::test]
async fn a_backup_mends_its_own_damaged_parts_and_fails_where_it_cannot() {
    let mut past = Past::of(2, "forever").await;
    let parts = past.root().join("saved").join(PARTS);
    let each_part = || fs::read_dir(&parts).unwrap().map(|entry| entry.unwrap().path());
    back_up(&past);
    each_part().for_each(|part| cut(&part, 7));
    succeed(past.root(), &format!("backup saved --no-read-back {DIR}"));
    assert_restores(&mut past, 1).await;

    past.return_to(1);
    each_part().for_each(|part| flip(&part, 7));
    back_up(&past);
    assert_restores(&mut past, 1).await;

    past.return_to(1);
    each_part().for_each(|part| flip(&part, 7));
    fs::remove_file(&past.files("data/blocks")[0]).unwrap();
    fail(past.root(), &format!("backup saved {DIR}"), "1 file(s) are damaged in the backup");
}

#[tokio::test]
async fn a_stray_404_for_the_index_erases_nothing() {
    let (mut past, server) = (Past::of(1, "forever").await, Server::start().await);
    assert!(server.run(past.root(), "backup", DIR).await);
    past.lose(&["data"]);
    server.hook(|request| ready(request.is(Method::GET, INDEX).then_some(StatusCode::NOT_FOUND)));
    assert!(!server.run(past.root(), "backup", DIR).await);
    server.heal();
    assert_restores_from(&server, &mut past, 0).await;
}

#[tokio::test]
async fn a_write_of_the_index_that_lands_late_undoes_nothing() {
    let (mut past, server) = (Past::of(2, "forever").await, Server::start().await);
    let delayed = Arc::new(Mutex::new(Vec::new()));
    let (writes, mut is_retry) = (delayed.clone(), true);
    server.hook(move |request| {
        if !request.is(Method::PUT, INDEX) {
            return ready(None);
        }
        writes.lock().unwrap().push(request);
        is_retry = !is_retry;
        ready((!is_retry).then_some(StatusCode::GATEWAY_TIMEOUT))
    });
    for moment in 0..2 {
        past.return_to(moment);
        assert!(server.run(past.root(), "backup", DIR).await);
    }
    for write in mem::take(&mut *delayed.lock().unwrap()).into_iter().rev() {
        server.apply(write);
    }
    assert_restores_from(&server, &mut past, 1).await;
}

#[tokio::test]
async fn a_late_write_undoes_nothing_on_a_server_that_ignores_conditions() {
    let (mut past, server) = (Past::of(2, "forever").await, Server::start().await);
    let written = Arc::new(Mutex::new(Vec::new()));
    let writes = written.clone();
    server.hook(move |request| {
        if request.is(Method::PUT, INDEX) {
            writes.lock().unwrap().push(request.body);
        }
        ready(None)
    });
    let land_again = |number: usize| {
        server
            .objects
            .lock()
            .unwrap()
            .insert(INDEX.into(), written.lock().unwrap()[number].clone());
    };
    for moment in 0..2 {
        past.return_to(moment);
        assert!(server.run(past.root(), "backup", DIR).await);
        land_again(moment);
        assert_restores_from(&server, &mut past, moment).await;
    }
}

#[tokio::test]
async fn a_restore_leaves_a_file_that_it_cannot_read_and_that_has_grown_since_the_backup() {
    let mut past = Past::of(1, "forever").await;
    past.start().await;
    back_up(&past);
    let saved = past.network.wait_for(0, |_| true).await.unwrap().ordered_height;
    past.network.wait_for(0, |status| status.ordered_height > saved.plus(10)).await.unwrap();
    past.network.kill(0);
    let export = |out| succeed(past.root(), &format!("export-state {DIR} --out {out}"));
    let before = export("before");

    let bad = past.root().join("bad");
    fs::create_dir(&bad).unwrap();
    for file in past.files("data/blocks") {
        fs::write(bad.join(file.metadata().unwrap().ino().to_string()), "").unwrap();
    }
    let mut command = tollway(past.root(), &format!("restore saved {DIR}"));
    command.env("LD_PRELOAD", preload(past.root(), "bad_reads")).env("BAD_INODES", bad);
    let restored = command.output().unwrap();
    let after = export("after");
    assert_eq!([&after["height"], &after["left_out"]], [&before["height"], &before["left_out"]]);
    assert_eq!(restored.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&restored.stderr).contains("left as they are"));
}

#[tokio::test]
async fn a_backup_that_another_overtakes_fails_and_leaves_that_one_whole() {
    let (mut past, server) = (Past::of(3, "forever").await, Server::start().await);
    past.return_to(0);
    assert!(server.run(past.root(), "backup", DIR).await);
    past.return_to(2);
    copy(&past.path(""), &past.root().join("network/container"));
    past.return_to(1);
    let (first, barrier) = held_backup(&server, &past, |it| it.is(Method::PUT, INDEX)).await;
    assert!(server.run(past.root(), "backup", "--dir network/container").await);
    barrier.wait().await;
    let first = first.await.unwrap();
    assert!(String::from_utf8_lossy(&first.stderr).contains("another run"), "{first:?}");
    assert_restores_from(&server, &mut past, 2).await;

    back_up(&past);
    let lock = fs::File::open(past.root().join("saved/tollway-backup.lock")).unwrap();
    lock.lock().unwrap();
    fail(past.root(), &format!("backup saved {DIR}"), "another backup to saved is running");
}

#[tokio::test]
async fn a_backup_that_is_held_up_while_the_node_prunes_still_restores() {
    let (mut past, server) = (Past::of(1, "12s").await, Server::start().await);
    assert!(server.run(past.root(), "backup", DIR).await);
    let pruned = server.first_part("blocks");
    past.go_on(|_| true).await;
    let headers = fs::read(&past.files("data/headers")[0]).unwrap();
    let (slow, barrier) = held_backup(&server, &past, move |it| it.body == headers).await;
    past.go_on(|_| true).await;
    past.go_on_until_pruned().await;
    barrier.wait().await;
    assert!(slow.await.unwrap().status.success());
    assert!(!server.objects.lock().unwrap().contains_key(&pruned), "expired blocks leave");
    assert_restores_from(&server, &mut past, 3).await;
}

#[tokio::test]
async fn an_address_is_never_taken_for_a_folder() {
    let past = Past::of(0, "forever").await;
    for location in
        ["s3:/bucket/node", "s3:bucket/node", "S3://bucket", "s3//bucket", "host:/backups"]
    {
        fail(past.root(), &format!("backup {location} {DIR}"), "give a folder, or s3://");
    }
    let arguments = format!("backup bucket/node --endpoint http://127.0.0.1:1 {DIR}");
    fail(past.root(), &arguments, "is a folder on this machine");
    assert!(!past.root().join("bucket").exists() && !past.root().join("s3:").exists());
}

/// Moments 1 and 2 both follow moment 0. The backup has the first, and the node the second, which is longer.
async fn forked() -> Past {
    let mut past = Past::of(2, "forever").await;
    back_up(&past);
    let length = |past: &Past| past.files("data/headers")[0].metadata().unwrap().len();
    let abandoned = length(&past);
    past.return_to(0);
    past.go_on(|past| length(past) > abandoned).await;
    past
}

#[tokio::test]
async fn neither_a_backup_nor_a_restore_mixes_two_chains() {
    let mut past = forked().await;
    fail(past.root(), &format!("backup saved {DIR}"), "are of two chains");
    fail(past.root(), &format!("restore saved {DIR}"), "are of two chains");
    past.assert_proves(2).await;
    assert_restores(&mut past, 1).await;
}

#[tokio::test]
async fn a_share_of_an_abandoned_chain_lets_no_block_leave_a_backup() {
    let mut past = Past::of(1, "12s").await;
    let is_finished = |share: &std::path::PathBuf| !share.with_extension("unfinished").exists();
    past.go_on(|past| past.files("shares").first().is_some_and(is_finished)).await;
    past.return_to(0);
    copy(&past.root().join("moment-1/shares"), &past.path("shares"));
    let abandoned = past.files("shares");
    past.go_on(|_| true).await;
    back_up(&past);
    past.go_on_until_pruned().await;
    let is_first = |share: &&std::path::PathBuf| share.to_str().unwrap().contains("/000000000001-");
    let own = past.files("shares");
    for share in own.iter().filter(is_first).filter(|share| !abandoned.contains(share)) {
        fs::remove_file(share).unwrap();
    }
    tollway(past.root(), &format!("backup saved {DIR}")).output().unwrap();
    past.lose(&["data", "shares"]);
    restore(&past);
    past.start().await;
    let (client, paid) = (traffic::client(past.network.folder(), [0]), &past.paid[2]);
    for position in paid.keys() {
        let block = async || client.nodes()[0].block_transfers(position.height).await.ok();
        crate::program::eventually("it serves the block", block).await;
    }
}

#[tokio::test]
async fn a_validator_keeps_the_blocks_of_a_share_that_has_rotted_since_it_was_sealed() {
    let mut past = Past::of(1, "forever").await;
    let is_agreed = |share: &std::path::PathBuf| share.with_extension("agreed").exists();
    past.go_on(|past| past.files("shares").iter().filter(|it| is_agreed(it)).count() > 2).await;
    let share = past.files("shares").remove(0);
    let rows = (0..share.metadata().unwrap().len() / 2).step_by(4096);
    rows.for_each(|offset| flip(&share, offset));
    let path = past.path("node.toml");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"forever\"", "\"12s\"")).unwrap();
    past.go_on_until_pruned().await;
    past.assert_proves(0).await;
}

#[tokio::test]
async fn a_restore_gives_a_node_no_block_that_its_choice_gives_up() {
    let mut past = Past::of(2, "forever").await;
    back_up(&past);
    past.return_to(0);
    last_blocks::choose(past.root(), last_blocks::last_logged(past.root()));
    let own = past.files("data/blocks");
    fail(past.root(), &format!("restore saved {DIR}"), "which the `choice` in node.toml gives up");
    assert_eq!(past.files("data/blocks"), own);
    succeed(past.root(), &format!("backup chosen {DIR}"));
    past.lose(&["data"]);
    fail(past.root(), &format!("restore saved {DIR}"), "which the `choice` in node.toml gives up");
    succeed(past.root(), &format!("restore chosen {DIR}"));
    past.assert_proves(0).await;
}

#[tokio::test]
async fn a_restore_installs_nothing_that_an_interrupted_one_of_another_backup_left() {
    let mut past = forked().await;
    fs::remove_dir_all(past.root().join("saved")).unwrap();
    back_up(&past);
    let own = past.files("data/blocks");
    past.lose(&["data"]);
    fs::create_dir_all(past.path("data/restoring")).unwrap();
    copy(&past.root().join("moment-1/data/blocks"), &past.path("data/restoring/blocks"));
    restore(&past);
    assert_eq!(past.files("data/blocks"), own);
    past.assert_proves(2).await;
}

#[tokio::test]
async fn a_part_that_the_server_cannot_read_costs_a_restore_no_other_file() {
    let (mut past, server) = (Past::of(1, "forever").await, Server::start().await);
    assert!(server.run(past.root(), "backup", DIR).await);
    let archived = server.first_part("snapshots");
    server.hook(move |request| ready((request.key == archived).then_some(StatusCode::FORBIDDEN)));
    past.lose(&["data"]);
    assert!(!server.run(past.root(), "restore", DIR).await);
    assert!(!past.files("data/blocks").is_empty());
    past.assert_proves(0).await;
}

#[tokio::test]
async fn a_backup_waits_for_a_busy_server_and_needs_no_authorities_for_plain_http() {
    let (past, server) = (Past::of(1, "forever").await, Server::start().await);
    // One more than the library's own attempts.
    let mut refusals = std::iter::repeat_n(StatusCode::SERVICE_UNAVAILABLE, 12);
    server.hook(move |_| ready(refusals.next()));
    assert!(server.run(past.root(), "backup", DIR).await);
    fs::create_dir(past.root().join("no-authorities")).unwrap();
    assert!(server.run(past.root(), "backup", DIR).await);
}

#[tokio::test]
async fn headers_that_fill_several_parts_are_mended_across_the_parts_ends() {
    const PART_BYTES: u64 = 16 << 20;
    let mut past = Past::of(1, "forever").await;
    let (path, spec) =
        (past.files("data/headers").remove(0), past.network.folder().spec().unwrap());
    let slot = |height| {
        let header = Header { height: Height(height), ..spec.genesis_header() };
        encode(&(&header, header.hash()))
    };
    // A commit reaches the log first, and no header may be made up for a real block.
    let last_slot = || (path.metadata().unwrap().len() - 4096) / slot(0).len() as u64 - 1;
    while last_blocks::last_logged(past.root()) > last_slot() {
        fs::remove_dir_all(past.root().join("logged")).unwrap();
        past.go_on(|_| true).await;
    }
    let mut sound = fs::read(&path).unwrap();
    for parts in [1, 2] {
        while sound.len() as u64 <= parts * PART_BYTES + 9999 {
            sound.extend(slot(((sound.len() - 4096) / slot(0).len()) as u64));
        }
        fs::write(&path, &sound).unwrap();
        assert!(back_up(&past)["sent_bytes"].as_u64() < Some(2 * PART_BYTES));
    }
    flip(&path, PART_BYTES);
    cut(&path, 2 * PART_BYTES - 1);
    assert_eq!(back_up(&past)["sent_bytes"], 0);
    for _ in ["into the damaged file", "into none"] {
        restore(&past);
        assert!(fs::read(&path).unwrap() == sound);
        past.lose(&["data"]);
    }
}

#[tokio::test]
async fn a_file_of_two_parts_is_restored_without_the_index() {
    let past = Past::of(1, "forever").await;
    // Zeros stand for the rest of a long file.
    let path = past.files("data/blocks").remove(0);
    let mut sound = fs::read(&path).unwrap();
    sound.resize(17 << 20, 0);
    fs::write(&path, &sound).unwrap();
    back_up(&past);
    crate::program::shell(past.root(), &format!("rm -r saved/{INDEX} saved/{COPIES}"));
    past.lose(&["data"]);
    succeed(past.root(), &format!("restore saved {DIR}"));
    let restored = fs::read(&path).unwrap();
    assert_ne!(restored.len(), 16 << 20, "only the file's first part is restored");
    assert!(restored == sound);
}

#[tokio::test]
async fn a_validator_prunes_above_blocks_that_are_gone_for_good() {
    let mut past = Past::of(0, "forever").await;
    let rig = tollway_rig::local::tollway().unwrap().with_file_name("tollway-rig");
    past.network.set_command(0, rig, &["node", "--segment-heights", "16"]);
    for _ in 0..3 {
        past.go_on(|_| true).await;
    }
    // A start needs the blocks of the last two lifetimes.
    past.start().await;
    let top = past.network.wait_for(0, |_| true).await.unwrap().ordered_height;
    past.network.wait_for(0, |status| status.executed_height > top.plus(1000)).await.unwrap();
    past.network.terminate(0).await.unwrap();
    let logs = |past: &Past| {
        let files = past.files("data/blocks").into_iter();
        Vec::from_iter(files.filter(|file| file.file_name().unwrap().len() == 24))
    };
    fs::remove_file(&logs(&past)[1]).unwrap();
    past.lose(&["shares"]);
    past.start().await;
    let client = traffic::client(past.network.folder(), [0]);
    let has_gap = async || client.nodes()[0].status().await.ok().filter(|it| !it.gaps.is_empty());
    let status = crate::program::eventually("it shows the gap", has_gap).await;
    past.network
        .wait_for(0, |it| it.ordered_height > status.ordered_height.plus(48))
        .await
        .unwrap();
    past.network.terminate(0).await.unwrap();
    let mut config = tollway_daemon::Config::read(&past.path("")).unwrap();
    config.history.first_height = status.earliest_height.unwrap();
    config.history.retention = "12s".parse().unwrap();
    config.write(&past.path("")).unwrap();

    past.go_on(|_| true).await;
    let (below, above) = (logs(&past).remove(0), logs(&past).pop().unwrap());
    past.start().await;
    // Twice the retention, by the number of blocks and so by their times.
    let top = past.network.wait_for(0, |_| true).await.unwrap().ordered_height;
    for goal in (1..=6).map(|step| top.plus(400 * step)) {
        past.network.wait_for(0, |status| status.executed_height > goal).await.unwrap();
    }
    let is_pruned = async || (!above.exists()).then_some(());
    crate::program::eventually("blocks above the hole are pruned", is_pruned).await;
    let is_all_sealed = status.gaps[0].first_height.0 % 16 == 1;
    assert!(below.exists() || is_all_sealed, "no share has the blocks just below the hole");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_joiner_a_leaver_and_one_that_stayed_are_each_restored_alone_after_a_handover() {
    let folder = tempfile::tempdir().unwrap();
    let (root, mut network) =
        (folder.path(), running_network(folder.path(), "--followers 1").await);
    let run = |verb, node| succeed(root, &format!("{verb} saved-{node} --dir network/node-{node}"));
    let (nodes, client) = ([4, 1, 0], traffic::client(network.folder(), 0..5));
    let mut paid = traffic::send(network.folder(), &client, 20).await;
    for node in nodes {
        run("backup", node);
    }
    succeed(root, "change --dir network --remove 1 --add-node 4");
    paid.extend(traffic::send(network.folder(), &client, 20).await);
    let last = paid.keys().last().unwrap().height;
    for node in nodes {
        network.wait_for(node, |status| status.executed_height > last).await.unwrap();
        run("backup", node);
    }
    (0..5).for_each(|node| network.kill(node));
    for node in nodes {
        for file in fs::read_dir(network.data_path(node).join("epochs")).unwrap().flatten() {
            flip(&file.path(), file.metadata().unwrap().len() - 40);
        }
        run("backup", node);
        network.erase(node).unwrap();
        run("restore", node);
        let again = tollway(root, &format!("backup saved-{node} --dir network/node-{node}"))
            .output()
            .unwrap();
        assert!(again.status.success() && again.stderr.is_empty(), "{again:?}");
        network.start(node).unwrap();
        let transfers = Vec::from_iter(paid.values().copied());
        let outcomes = traffic::client(network.folder(), [node]).resolve(&transfers, TIMEOUT).await;
        assert!(outcomes.iter().map(|it| it.position()).eq(paid.keys().copied().map(Some)));
        network.kill(node);
    }
}

#[tokio::test]
async fn a_damaged_file_of_format_1_leaves_the_backup_once_that_lacks_no_block() {
    let (mut past, server) = (Past::of(2, "12s").await, Server::start().await);
    assert!(server.run(past.root(), "backup", DIR).await);
    series::rewrite_in_format_1(&server);
    let part = server.first_part("blocks");
    server.objects.lock().unwrap().insert(part, "rot".into());
    fs::remove_file(&past.files("data/blocks")[0]).unwrap();
    assert!(!server.run(past.root(), "backup", DIR).await);
    past.return_to(1);
    past.go_on_until_pruned().await;
    assert!(server.run(past.root(), "backup", DIR).await);
    assert_restores_from(&server, &mut past, 2).await;
}

#[tokio::test]
async fn a_node_that_has_blocks_of_its_own_takes_neither_anothers_nor_its_mark_of_whole_headers() {
    let folder = tempfile::tempdir().unwrap();
    let (root, mut network) =
        (folder.path(), running_network(folder.path(), "--followers 1").await);
    let run = |verb, node| succeed(root, &format!("{verb} saved --dir network/node-{node}"));
    run("backup", 0);
    network.wipe(4).unwrap();
    run("restore", 4);
    let seeded = network.wait_for(0, |_| true).await.unwrap().ordered_height;
    network.start(4).unwrap();
    network.wait_for(4, |status| status.executed_height > seeded.plus(5)).await.unwrap();
    network.terminate(4).await.unwrap();

    let [own, other] = [4, 0].map(|node| network.data_path(node).join("headers/68656164657273"));
    let slot_bytes = encode(&network.folder().spec().unwrap().genesis_header()).len() + 32;
    let slots = (own.metadata().unwrap().len() - 4096) / slot_bytes as u64;
    let mark = |file| u64::from_le_bytes(*fs::read(file).unwrap()[4096..].first_chunk().unwrap());
    network.kill(0);
    network.start(0).unwrap();
    crate::program::eventually("the other's mark is higher", async || {
        (mark(&other) > slots).then_some(())
    })
    .await;
    run("backup", 0);
    flip(&own, 4096 + 2 * slot_bytes as u64);
    let blocks = || fs::read_dir(network.data_path(4).join("blocks")).unwrap().count();
    let before = (blocks(), mark(&own));
    assert_ne!(run("restore", 4)["files"], 0);
    assert_eq!((blocks(), mark(&own)), before);
}
