//! The files that a running node reads again, each whatever is wrong with the others.

use std::{fs, os::unix::fs::symlink, path::Path};

use rcgen::{CertificateParams, KeyPair};
use tollway_daemon::{Config, TlsFiles};
use tollway_rig::local::LocalNetwork;

use crate::program::{eventually, network, running_network, succeed};

/// A token for node 0, of a new credential in `NAME.json`. Returns its id too.
fn issue(root: &Path, network: &LocalNetwork, issuer: &str, name: &str) -> (String, String) {
    let issue = format!("credential issue --dir network --issuer {issuer} --scope ledger");
    let id = succeed(root, &format!("{issue} --name {name} --out {name}.json"))["id"].take();
    let node = network.folder().api(0);
    let token = format!("token --dir network --credential {name}.json --node {node}");
    (succeed(root, &token)["token"].as_str().unwrap().into(), id.as_str().unwrap().into())
}

async fn until_status(network: &LocalNetwork, token: &str, status: u16) {
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let url = format!("{}/v1/accounts/1", network.folder().api(0));
    let has_it = async || {
        let answer = http.get(&url).bearer_auth(token).send().await;
        answer.ok().filter(|answer| answer.status() == status)
    };
    eventually(&format!("a read gets {status}"), has_it).await;
}

async fn until_logged(network: &LocalNetwork, words: &str) {
    network.until(words, async || network.log(0).contains(words)).await.unwrap();
}

const ISSUER: &str = "network/issuer.key";

#[tokio::test]
async fn a_mistake_in_one_file_or_setting_holds_up_no_other() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--private").await);
    let bank = succeed(root, "new-key --out bank.key")["public_key"].take();
    let [copied, revoked] = ["copied", "revoked"].map(|it| issue(root, &network, ISSUER, it));
    let (of_bank, _) = issue(root, &network, "bank.key", "audit");
    until_status(&network, &copied.0, 200).await;
    until_status(&network, &revoked.0, 200).await;
    let dir = network.folder().node_path(0);
    let mut config = Config::read(&dir).unwrap();

    fs::write(Config::path(&dir), "not TOML").unwrap();
    fs::write(dir.join("revoked.txt"), copied.1).unwrap();
    until_status(&network, &copied.0, 401).await;
    succeed(root, "credential revoke --dir network/node-0 revoked.json");
    until_status(&network, &revoked.0, 401).await;

    fs::write(dir.join("draft"), "not an id").unwrap();
    fs::rename(dir.join("draft"), dir.join("revoked.txt")).unwrap();
    config.access.issuers.push(serde_json::from_value(bank).unwrap());
    fs::write(Config::path(&dir), format!("threads = \"many\"\n{config}")).unwrap();
    until_status(&network, &of_bank, 200).await;
    for words in ["cannot reload `revoked.txt`", "reloaded `followers`", "would not start"] {
        until_logged(&network, words).await;
    }
    until_status(&network, &revoked.0, 401).await;

    fs::write(Config::path(&dir), config.to_string().replace("[access]", "[acess]")).unwrap();
    until_logged(&network, "unknown field `acess`").await;
    until_status(&network, &of_bank, 200).await;

    let reloads = || network.log(0).matches("`access`").count();
    let before = reloads();
    fs::write(Config::path(&dir), config.to_string().replace("[access]", "")).unwrap();
    network.until("the file is read again", async || reloads() > before).await.unwrap();
    until_status(&network, &of_bank, 200).await;
}

#[tokio::test]
async fn a_linked_list_of_revocations_stays_linked() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--private").await);
    let (shared, (token, id)) = (root.join("shared.txt"), issue(root, &network, ISSUER, "till"));
    until_status(&network, &token, 200).await;
    fs::write(&shared, "").unwrap();
    std::thread::scope(|scope| {
        for node in 0..4 {
            symlink(&shared, network.folder().node_path(node).join("revoked.txt")).unwrap();
            let revoke = format!("credential revoke --dir network/node-{node} {node:064}");
            scope.spawn(move || succeed(root, &revoke));
        }
    });
    let list = fs::read_to_string(&shared).unwrap();
    assert_eq!(list.lines().count(), 4);
    fs::write(shared, list + &id).unwrap();
    until_status(&network, &token, 401).await;
}

#[tokio::test]
async fn an_address_that_awaits_a_restart_leaves_tokens_good() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--private").await);
    let (dir, (token, _)) = (network.folder().node_path(0), issue(root, &network, ISSUER, "till"));
    let mut config = Config::read(&dir).unwrap();
    config.api.listen.set_port(1);
    config.api.tls = Some(TlsFiles { certificate: "chain.pem".into(), key: "key.pem".into() });
    config.write(&dir).unwrap();
    until_logged(&network, "reloaded `access`").await;
    until_status(&network, &token, 200).await;
}

#[tokio::test]
async fn a_chain_with_a_damaged_intermediate_replaces_no_other() {
    let root = tempfile::tempdir().unwrap();
    let mut network = network(root.path(), "");
    let (dir, key) = (network.folder().node_path(0), KeyPair::generate().unwrap());
    let mut config = Config::read(&dir).unwrap();
    config.api.tls = Some(TlsFiles { certificate: "chain.pem".into(), key: "key.pem".into() });
    config.write(&dir).unwrap();
    let terms = CertificateParams::new(["127.0.0.1".into()]).unwrap();
    let whole = terms.self_signed(&key).unwrap().pem();
    fs::write(dir.join("key.pem"), key.serialize_pem()).unwrap();
    fs::write(dir.join("chain.pem"), &whole).unwrap();
    network.start(0).unwrap();
    until_logged(&network, "started").await;

    let damaged = whole.replace(whole.split_inclusive('\n').nth(3).unwrap(), "");
    fs::write(dir.join("chain.pem"), format!("{whole}{damaged}")).unwrap();
    until_logged(&network, "`api.tls`").await;
    assert!(!network.log(0).contains("reloaded `api.tls`"));
    until_logged(&network, "certificate 2 of").await;
    fs::write(dir.join("chain.pem"), whole.repeat(2)).unwrap();
    until_logged(&network, "reloaded `api.tls`").await;
}
