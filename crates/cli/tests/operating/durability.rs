//! What a command says that it wrote must outlive a power cut.

mod progress;

use std::{
    collections::BTreeSet,
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use tempfile::tempdir;

use crate::program::{preload, running_network, tollway};

fn everything_in(folder: &Path) -> BTreeSet<PathBuf> {
    let mut found = BTreeSet::new();
    for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
        if path.is_dir() {
            found.extend(everything_in(&path));
        }
        found.insert(path);
    }
    found
}

/// Runs the command in `root`, and returns what it made in `root/out` and did not sync.
fn unsynced(root: &Path, arguments: &str) -> Vec<String> {
    let (out, log) = (root.join("out"), root.join("syncs.log"));
    fs::write(&log, "").unwrap();
    let before = everything_in(&out);
    let mut command = tollway(root, arguments);
    let ran = command.env("LD_PRELOAD", root.join("log_syncs.so")).env("SYNC_LOG", &log).output();
    let ran = ran.unwrap();
    assert!(ran.status.success(), "{arguments}: {}", String::from_utf8_lossy(&ran.stderr));

    let made = &everything_in(&out) - &before;
    assert!(!made.is_empty(), "{arguments} wrote nothing");
    let mut needed = Vec::new();
    for path in &made {
        let (file, folder) = (path.metadata().unwrap(), path.parent().unwrap().metadata().unwrap());
        needed
            .push((path, format!("name {} {}", folder.ino(), path.file_name().unwrap().display())));
        if file.is_file() {
            needed.push((path, format!("contents {} {}", file.ino(), file.len())));
        }
    }
    let log = fs::read_to_string(log).unwrap();
    needed.retain(|(_, line)| !log.lines().any(|logged| logged == line));
    needed.iter().map(|(path, line)| format!("{}: {line}", path.display())).collect()
}

#[tokio::test]
async fn every_command_syncs_what_it_wrote_and_the_folders_that_list_it() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    preload(root, "log_syncs");
    fs::create_dir(root.join("out")).unwrap();

    let mut network = running_network(root, "--snapshot-interval 1h").await;
    let mut missed = Vec::new();
    let export = format!("export --node {} --out out/2027/archive", network.folder().api(0));
    missed.extend(unsynced(root, &export));
    missed
        .extend(unsynced(root, "pay --dir network --from 1 --to 2 --amount 1 --save out/a/b.json"));
    // As a run leaves it that was killed before it synced them.
    fs::create_dir_all(root.join("out/c/d")).unwrap();
    missed.extend(unsynced(
        root,
        "pay --dir network --from 1 --to 2 --amount 1 --save out/c/d/e.json",
    ));
    let log = fs::read_to_string(root.join("syncs.log")).unwrap();
    for (parent, name) in [("out", "c"), ("out/c", "d")] {
        let line = format!("name {} {name}", root.join(parent).metadata().unwrap().ino());
        missed.extend(Some(line).filter(|line| !log.lines().any(|logged| logged == line)));
    }
    network.kill(0);
    for arguments in [
        "export-state --dir network/node-0 --out out/last --through 0",
        "new-key --out out/account.key",
        "keygen --dir out/node --address example.org:9000",
        "genesis --dir out/new --name new --burn-us 0 --accounts out/last/accounts.csv out/node/card.json",
        "join --dir out/node --network out/new --accounts out/last/accounts.csv --leave-out-above 0 out/node/card.json",
        "init --dir out/test --accounts 5 --burn-us 0",
    ] {
        missed.extend(unsynced(root, arguments));
    }
    assert!(missed.is_empty(), "these were not synced: {missed:#?}");
}
