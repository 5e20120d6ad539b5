//! Who owns, and who can read, what the commands and a node write.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Command, Output},
};

use tempfile::tempdir;
use tollway_protocol::Height;
use tollway_rig::{
    funding::Funding,
    local::{self, LocalNetwork, Setup},
};

use crate::{
    program::{ACCOUNTS, BALANCE, fail, shell, succeed},
    users::{SERVICE, as_service, give_to_service, is_root},
};

const NODE: &str = "network/node-0";

fn private_validator(root: &Path) -> LocalNetwork {
    let init_arguments = ["--private", "--snapshot-interval", "100ms"].map(String::from).into();
    let setup = Setup { validators: 1, block_interval_ms: 100, init_arguments, ..Setup::default() };
    LocalNetwork::init(root, &setup, &Funding::uniform(ACCOUNTS, BALANCE)).unwrap()
}

fn with_umask(root: &Path, umask: &str, arguments: &str) -> Command {
    let mut command = Command::new("sh");
    command.current_dir(root).args(["-c", &format!("umask {umask}; exec \"$0\" {arguments}")]);
    command.arg(local::tollway().unwrap()).env("XDG_STATE_HOME", root.join("state"));
    command
}

#[track_caller]
fn succeed_with_umask(root: &Path, umask: &str, arguments: &str) {
    let Output { status, stderr, .. } = with_umask(root, umask, arguments).output().unwrap();
    assert!(status.success(), "{arguments}: {}", String::from_utf8_lossy(&stderr));
}

async fn until_ready(network: &LocalNetwork) {
    let is_ready = async || network.probe(0).get("/v1/ready").await.is_ok();
    network.until("it is ready", is_ready).await.unwrap();
}

/// `path` and all below it that `is_wanted`, going into no folder that is not.
fn walk(path: &Path, is_wanted: &impl Fn(&fs::Metadata) -> bool) -> Vec<PathBuf> {
    if !fs::metadata(path).is_ok_and(|found| is_wanted(&found)) {
        return Vec::new();
    }
    let entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.flat_map(|entry| walk(&entry.path(), is_wanted)).chain([path.into()]).collect()
}

#[track_caller]
fn assert_closed(root: &Path, paths: &[&str]) {
    for path in paths.iter().map(|path| root.join(path)) {
        assert!(path.exists(), "{path:?}");
        let open = walk(&path, &|found| found.mode() & 0o077 != 0);
        assert_eq!(Vec::from_iter(open.iter().filter(|it| it.is_file())), [] as [&PathBuf; 0]);
    }
}

#[track_caller]
fn assert_the_services(folder: &Path) {
    let mut others = walk(folder, &|_| true);
    others.retain(|path| {
        fs::metadata(path).is_ok_and(|it| (it.uid(), it.gid()) != (SERVICE, SERVICE))
    });
    assert_eq!(others, [] as [PathBuf; 0]);
}

#[tokio::test]
async fn no_other_user_can_read_what_is_written_of_a_private_ledger_whatever_the_umask() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), private_validator(root.path()));
    let run = |arguments: &str| succeed_with_umask(root, "000", arguments);
    network.start_as(0, with_umask(root, "000", &format!("node --dir {NODE}"))).unwrap();
    until_ready(&network).await;
    run("pay --dir network --from 1 --to 2 --amount 5 --save paid.json");
    network.wait_for(0, |status| status.executed_height > Height(10)).await.unwrap();
    shell(root, "mkdir -m 777 export backup");
    let node = network.folder().api(0);
    run(&format!("export --node {node} --credential network/credential.json --out export"));
    network.terminate(0).await.unwrap();
    run(&format!("backup backup --dir {NODE}"));
    run(&format!("export-state --dir {NODE} --out last"));
    let ledger = ["network/node-0/data", "network/node-0/shares", "network/accounts.balances"];
    assert_closed(root, &ledger);
    assert_closed(root, &["paid.json", "export", "backup", "last"]);

    network.erase(0).unwrap();
    run(&format!("restore backup --dir {NODE}"));
    assert_closed(root, &ledger[..1]);

    run("keygen --dir real --address 127.0.0.1:1");
    run("genesis --dir new --name new --accounts last/accounts.csv real/card.json");
    run("init --dir test --private --accounts 2");
    assert_closed(root, &["new/accounts.balances", "new/accounts.keys", "test/accounts.balances"]);
    for public in ["new/genesis.json", "real/card.json"] {
        assert_eq!(root.join(public).metadata().unwrap().mode() & 0o777, 0o666, "{public}");
    }
}

/// As `setfacl -d -m g:SERVICE:rx` does. Linux then ignores the umask for all that is made in the folder.
#[cfg(target_os = "linux")]
fn give_default_acl(folder: &Path) {
    let entry = |tag: u16, rights: u16, id: u32| tollway_protocol::encode(&(tag, rights, id));
    let [owner, own_group, mask, others] =
        [(1, 7), (4, 5), (16, 5), (32, 0)].map(|(tag, rights)| entry(tag, rights, u32::MAX));
    let list = [2_u32.to_le_bytes().into(), owner, own_group, entry(8, 5, SERVICE), mask, others];
    let flags = rustix::fs::XattrFlags::empty();
    rustix::fs::setxattr(folder, "system.posix_acl_default", &list.concat(), flags).unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_default_acl_opens_nothing_that_a_node_a_restore_or_an_export_writes() {
    let root = tempdir().unwrap();
    give_default_acl(root.path());
    // A public node closes no folder that it finds open.
    let init_arguments = ["--snapshot-interval", "100ms"].map(String::from).into();
    let setup = Setup { validators: 1, block_interval_ms: 100, init_arguments, ..Setup::default() };
    let network = LocalNetwork::init(root.path(), &setup, &Funding::uniform(ACCOUNTS, BALANCE));
    let (root, mut network) = (root.path(), network.unwrap());
    let written_by_init = walk(&network.data_path(0), &|_| true);
    let rig = local::tollway().unwrap().with_file_name("tollway-rig");
    network.set_command(0, rig, &["node", "--segment-heights", "4", "--statements"]);
    network.start(0).unwrap();
    let has_sealed = async || {
        network.probe(0).count("tollway_history_segments").await.is_ok_and(|count| count > 1)
    };
    network.until("it has shares", has_sealed).await.unwrap();
    network.terminate(0).await.unwrap();
    written_by_init.iter().for_each(|path| drop(fs::remove_file(path)));
    // The runtime's lock tells nothing.
    fs::remove_file(network.data_path(0).join(".hold")).unwrap();
    let own = ["network/node-0/data", "network/node-0/shares", "network/node-0/progress"];
    assert_closed(root, &own);

    shell(root, "mkdir last");
    succeed(root, &format!("export-state --dir {NODE} --out last"));
    succeed(root, &format!("backup backup --dir {NODE}"));
    shell(root, &format!("cd {NODE}; rm -r data shares; mkdir data shares"));
    succeed(root, &format!("restore backup --dir {NODE}"));
    assert_closed(root, &[own[0], own[1], "last", "backup"]);
}

#[tokio::test]
async fn a_private_node_closes_the_folders_that_it_finds_open_and_leaves_a_shared_one_shared() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), private_validator(root.path()));
    network.start(0).unwrap();
    until_ready(&network).await;
    network.kill(0);
    let link = "rmdir network/node-0/shares; ln -s ../../volume network/node-0/shares";
    shell(
        root,
        &format!("mkdir -m 1777 volume; touch volume/share; {link}; chmod -R go+rX network volume"),
    );
    network.start(0).unwrap();
    until_ready(&network).await;
    assert_closed(root, &["network/node-0/data", "volume", "network/accounts.balances"]);
    assert_eq!(root.join("volume").metadata().unwrap().mode() & 0o7777, 0o1777);
}

/// Any other user's commands write as that user, and there is nothing to hand over.
#[tokio::test]
async fn what_root_writes_in_a_nodes_folder_is_the_nodes_and_what_it_writes_elsewhere_is_not() {
    if !is_root() {
        return eprintln!("not tested, since it needs root");
    }
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), private_validator(root.path()));
    shell(root, "mkdir theirs real");
    give_to_service(root, "network theirs real");
    let sudo = |arguments: &str| succeed_with_umask(root, "077", arguments);
    let start = async |network: &mut LocalNetwork| {
        network.start_as(0, as_service(root, &format!("node --dir {NODE}"))).unwrap();
        until_ready(network).await;
    };
    start(&mut network).await;
    sudo(&format!("credential issue --dir {NODE} --name left --scope ledger --out left.json"));
    sudo(&format!("credential revoke --dir {NODE} left.json"));
    sudo("pay --dir network --from 1 --to 2 --amount 5");
    sudo("change --dir network --fee 2");
    network.terminate(0).await.unwrap();
    sudo(&format!("backup theirs/backup --dir {NODE}"));
    sudo(&format!("export-state --dir {NODE} --out last"));
    assert_eq!(root.join("theirs/backup").metadata().unwrap().uid(), 0);

    assert_the_services(&root.join("network"));

    network.erase(0).unwrap();
    sudo(&format!("restore theirs/backup --dir {NODE}"));
    sudo(&format!("migrate --dir {NODE}"));
    assert_the_services(&root.join("network"));
    network.start_as(0, as_service(root, &format!("node --dir {NODE}"))).unwrap();
    network.wait_for(0, |status| status.ordered_height > Height(1)).await.unwrap();

    sudo("keygen --dir real --address 127.0.0.1:1");
    assert_the_services(&root.join("real"));
    sudo("genesis --dir new --name new --accounts last/accounts.csv real/card.json");
    sudo("join --dir real --network new --accounts last/accounts.csv real/card.json");
    assert_the_services(&root.join("real"));
}

#[tokio::test]
async fn root_restores_to_a_new_volume_only_once_that_is_the_nodes() {
    if !is_root() {
        return eprintln!("not tested, since it needs root");
    }
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), private_validator(root.path()));
    give_to_service(root, "network");
    network.start_as(0, as_service(root, &format!("node --dir {NODE}"))).unwrap();
    until_ready(&network).await;
    network.terminate(0).await.unwrap();
    succeed(root, &format!("backup saved --dir {NODE}"));

    shell(root, &format!("cd {NODE}; rm -r data shares; mkdir data shares"));
    let back_up = || fail(root, &format!("backup saved --dir {NODE}"), "no blocks");
    back_up();
    for volume in ["data", "shares"] {
        let cure = format!("chown {SERVICE}:{SERVICE} {NODE}/{volume}/");
        fail(root, &format!("restore saved --dir {NODE}"), &cure);
        shell(root, &cure);
    }
    // The node could not read the note that the first failure left.
    back_up();
    succeed(root, &format!("restore saved --dir {NODE}"));
    assert_the_services(&root.join(NODE));
}

#[tokio::test]
async fn a_node_that_root_starts_in_a_users_folder_stays_root_with_or_without_its_data() {
    if !is_root() {
        return eprintln!("not tested, since it needs root");
    }
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), private_validator(root.path()));
    give_to_service(root, "network");
    for _ in 0..2 {
        network.start(0).unwrap();
        network.wait_for(0, |_| true).await.unwrap();
        assert_eq!(network.data_path(0).join("blocks").metadata().unwrap().uid(), 0);
        network.kill(0);
        network.erase(0).unwrap();
    }
}

#[test]
fn roots_keys_stay_roots_in_a_nodes_folder_and_in_one_that_looks_like_it() {
    if !is_root() {
        return eprintln!("not tested, since it needs root");
    }
    let root = tempdir().unwrap();
    let root = root.path();
    shell(root, "mkdir -p node/data theirs; touch node/node.toml theirs/node.toml");
    give_to_service(root, "node/data theirs");
    for key in ["node/operator.key", "theirs/issuer.key"] {
        succeed(root, &format!("new-key --out {key}"));
        assert_eq!(root.join(key).metadata().unwrap().uid(), 0, "{key}");
    }
}

#[tokio::test]
async fn the_nodes_user_goes_on_after_roots_revoke_and_backup_in_a_folder_of_its_group() {
    if !is_root() {
        return eprintln!("not tested, since it needs root");
    }
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), private_validator(root.path()));
    shell(root, "mkdir backup");
    give_to_service(root, "network backup");
    shell(
        root,
        &format!("chown 0 {NODE}; chmod 770 {NODE}; mkdir -p trap/tollway-parts; chown -R 1 trap"),
    );
    let start = async |network: &mut LocalNetwork| {
        network.start_as(0, as_service(root, &format!("node --dir {NODE}"))).unwrap();
        until_ready(network).await;
    };
    let back_up = format!("backup backup --dir {NODE}");
    let back_up_as_service = || assert!(as_service(root, &back_up).status().unwrap().success());
    start(&mut network).await;
    back_up_as_service();
    let height = network.probe(0).status().await.unwrap().ordered_height;
    network.wait_for(0, |status| status.executed_height > height.next()).await.unwrap();
    network.terminate(0).await.unwrap();
    // As in a backup of 0.3.0's.
    shell(root, "rm -r backup/tollway-indexes");
    succeed(root, &back_up);
    assert_the_services(&root.join("backup"));
    back_up_as_service();
    succeed(root, &format!("backup trap --dir {NODE}"));
    assert_eq!(root.join("trap/tollway-backup.json").metadata().unwrap().uid(), 0);

    succeed_with_umask(root, "027", &format!("credential revoke --dir {NODE} {:064}", 1));
    start(&mut network).await;
}

#[tokio::test]
async fn a_private_node_closes_the_first_accounts_keys_and_another_users_node_is_told_to_copy_them()
{
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), private_validator(root.path()));
    shell(root, "chmod 644 network/accounts.*");
    network.start(0).unwrap();
    until_ready(&network).await;
    assert_closed(root, &["network/accounts.balances", "network/accounts.keys"]);
    if !is_root() {
        return;
    }
    network.kill(0);
    give_to_service(root, NODE);
    let node = || as_service(root, &format!("node --dir {NODE}"));
    let said = String::from_utf8(node().output().unwrap().stderr).unwrap();
    assert!(said.contains("accounts.keys") && said.contains("its own copy"), "{said}");
    let name_it = format!("sed -i 's|^network = .*|network = \"../../copy\"|' {NODE}/node.toml");
    shell(root, &format!("mkdir copy; cp network/genesis.json network/accounts.* copy; {name_it}"));
    give_to_service(root, &format!("copy {NODE}"));
    network.start_as(0, node()).unwrap();
    until_ready(&network).await;
}

#[tokio::test]
async fn a_file_that_is_replaced_keeps_its_readers_and_new_epochs_get_those_of_genesis() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), private_validator(root.path()));
    network.start(0).unwrap();
    until_ready(&network).await;
    shell(
        root,
        "touch list; chmod 664 list network/genesis.json; ln -s ../../list network/node-0/revoked.txt",
    );
    succeed_with_umask(root, "077", &format!("credential revoke --dir {NODE} {:064}", 1));
    succeed_with_umask(root, "077", "change list --dir network");
    for file in ["list", "network/epochs.json"] {
        assert_eq!(root.join(file).metadata().unwrap().mode() & 0o777, 0o664, "{file}");
    }
}

#[tokio::test]
async fn revoke_succeeds_only_once_a_running_node_refuses_the_credential() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), private_validator(root.path()));
    let revoke = |name| format!("credential revoke --dir {NODE} {name}.json");
    for name in ["early", "first", "second", "unheard"] {
        succeed(
            root,
            &format!(
                "credential issue --dir network --name {name} --scope ledger --out {name}.json"
            ),
        );
    }
    assert_eq!(succeed(root, &revoke("early"))["running"], false);
    network.start(0).unwrap();
    until_ready(&network).await;
    let read = |name| format!("balance --dir network 1 --credential {name}.json");
    fail(root, &read("early"), "revoked");
    for name in ["first", "second"] {
        succeed(root, &read(name));
        assert_eq!(succeed(root, &revoke(name))["running"], true);
        fail(root, &read(name), "revoked");
    }
    network.pause(0).unwrap();
    fail(root, &revoke("unheard"), "has not said that it refuses it");
    network.resume(0).unwrap();
    assert_eq!(succeed(root, &revoke("unheard"))["added"], false);
    fail(root, &read("unheard"), "revoked");
}
