//! The commands on a private network.

use std::{fs, path::Path};

use tempfile::tempdir;
use tollway_daemon::Config;
use tollway_datadir::secret_file;
use tollway_protocol::{AccountId, Height};
use tollway_rig::{
    load::{self, Options},
    local::LocalNetwork,
    probe::Probe,
    trace::Trace,
};

use crate::program::{
    BALANCE, by_order, eventually, fail, network, preload, running_network, succeed, tollway,
};

/// The options of someone who has genesis and the nodes' addresses, and not the network's folder.
fn from_outside(network: &LocalNetwork) -> String {
    format!("--genesis network/genesis.json --node {}", network.folder().apis().join(","))
}

async fn until_exit(root: &Path, arguments: &str, code: i32) {
    let has_it = || tollway(root, arguments).output().unwrap().status.code() == Some(code);
    eventually(arguments, async || has_it().then_some(())).await;
}

#[tokio::test]
async fn a_rider_pays_and_reads_its_own_account_with_only_its_key() {
    let root = tempdir().unwrap();
    let root = root.path();
    let mut network = running_network(root, "--private").await;
    let outside = from_outside(&network);
    let key = network.folder().seed().unwrap().account_key(AccountId(1));
    secret_file::create(&root.join("1.key"), &key.seed()).unwrap();

    let paid =
        succeed(root, &by_order(&format!("pay {outside} --key 1.key --from 1 --to 2 --amount 99")));
    let owner = succeed(root, "new-key --out rider.key")["public_key"].take();
    let open = format!("open {outside} --key 1.key --from 1 --amount 7 --owner {owner}");
    let rider = succeed(root, &by_order(&open.replace('"', "")))["opened"].take();
    network.kill(3);
    assert_eq!(
        succeed(root, &format!("balance {outside} {rider} --key rider.key"))["balance"],
        "7"
    );
    let transfer = format!("transfer {outside} 1 {}", paid["id"].as_str().unwrap());
    assert_eq!(succeed(root, &format!("{transfer} --key 1.key"))["position"], paid["position"]);

    network.start(3).unwrap();
    fail(root, &format!("balance {outside} 1"), "this network is private");
    fail(root, &format!("balance {outside} 1 --key rider.key"), "key of account 1");
    fail(root, &transfer, "--key and --credential");
    let one = format!("--genesis network/genesis.json --node {}", network.folder().api(0));
    fail(root, &format!("balance {one} 1 --key 1.key --timeout 10s"), "word of 2 validators");
}

#[tokio::test]
async fn a_payment_that_was_in_flight_at_a_change_of_key_is_resolved_by_the_present_key_or_a_credential()
 {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, "--private --lifetime-ms 8000").await;
    let outside = from_outside(&network);
    let unfunded = format!("pay --dir network --from 1 --to 2 --amount {BALANCE}");
    until_exit(root, &format!("{unfunded} --save fare.json --timeout 1s"), 4).await;
    let owner = succeed(root, "new-key --out new.key")["public_key"].take();
    let owner = owner.as_str().unwrap();
    succeed(root, &format!("replace-key --dir network --account 1 --owner {owner}"));
    let issue = "credential issue --dir network --issuer network/issuer.key --name till";
    succeed(root, &format!("{issue} --scope account:1 --out till.json"));

    for access in ["--key new.key", "--credential till.json"] {
        fs::copy(root.join("fare.json"), root.join("copy.json")).unwrap();
        until_exit(root, &format!("resolve copy.json {outside} {access}"), 3).await;
    }
    let alone = format!("resolve fare.json {outside} --timeout 10s");
    let alone = tollway(root, &alone).output().unwrap();
    let said = String::from_utf8_lossy(&alone.stderr);
    assert_eq!(alone.status.code(), Some(4), "{said}");
    assert!(said.contains("add --key with the present one"), "{said}");
}

#[tokio::test]
async fn a_test_networks_folder_has_the_credential_that_commands_and_a_load_need() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, "--private").await;
    succeed(root, "pay --dir network --from 1 --to 2 --amount 100");
    let balance = succeed(root, "balance --dir network 2");
    assert_eq!(balance["balance"], (BALANCE + 100).to_string());
    assert!(balance["proof"].is_string());

    let rows = "at_us,from,to,amount,fee_limit,kind\n0,3,4,5,1,pay\n9,4,5,6,1,pay\n";
    fs::write(root.join("trace.csv"), rows).unwrap();
    let (trace, options) = (Trace::File(root.join("trace.csv")), Options::new(root.join("load")));
    let record = load::load(network.folder(), &trace, &options).await.unwrap();
    assert!(record.nodes.values().flatten().any(|sample| sample.gauges.is_some()));
    succeed(
        root,
        &format!("balance --dir network 2 --min-height {}", record.last_height().unwrap()),
    );

    let export = format!("export --node {} --out out", network.folder().api(0));
    fail(root, &export, "--credential");
    assert!(!root.join("out").exists());
    let exported = succeed(root, &format!("{export} --credential network/credential.json"));
    assert_eq!(exported["transfers"], 3);

    let (api, elsewhere) = (network.probe(0), network.probe(1));
    let token = succeed(root, &format!("token --dir network --node {}", api.api()));
    let status = async |probe: &Probe| {
        let request = probe.request("/metrics").bearer_auth(token["token"].as_str().unwrap());
        request.send().await.unwrap().status()
    };
    assert_eq!([status(api).await, status(elsewhere).await], [200, 401]);

    let log = network.log(0);
    let line = log.lines().find(|line| line.contains("serving metrics")).unwrap();
    let (_, rest) = line.split_once("127.0.0.1:").unwrap();
    let port: String = rest.chars().take_while(char::is_ascii_digit).collect();
    let operators = Probe::new(&format!("http://127.0.0.1:{port}"));
    assert!(operators.metrics().await.unwrap().contains("tollway_gateway_accepted_total"));
    assert_eq!(api.request("/metrics").send().await.unwrap().status(), 401);
}

#[tokio::test]
async fn a_running_node_takes_up_a_new_issuer_and_a_revocation_which_outlasts_its_data() {
    let root = tempdir().unwrap();
    let root = root.path();
    let mut network = running_network(root, "--private").await;
    let issuer = succeed(root, "new-key --out bank.key")["public_key"].take();
    let issue = "credential issue --dir network --issuer bank.key --scope ledger";
    let issued = succeed(root, &format!("{issue} --name audit --out audit.json"));
    succeed(root, &format!("{issue} --name other --out other.json"));
    fail(root, &format!("{issue} --name again --out audit.json"), "exists");
    assert_eq!(succeed(root, "credential show audit.json --genesis network/genesis.json"), issued);

    let node = format!("--genesis network/genesis.json --node {}", network.folder().api(0));
    let [audit, other] =
        ["audit", "other"].map(|it| format!("balance {node} 1 --credential {it}.json"));
    fail(root, &audit, "access.issuers");
    let folder = network.folder().node_path(0);
    let mut config = Config::read(&folder).unwrap();
    config.access.issuers.push(serde_json::from_value(issuer).unwrap());
    config.write(&folder).unwrap();
    until_exit(root, &audit, 0).await;

    let as_devnet_does = fs::File::open(root.join("network")).unwrap();
    as_devnet_does.lock().unwrap();
    fail(root, "credential revoke --dir network audit.json", "must be a node's folder");

    let revoke = "credential revoke --dir network/node-0 audit.json";
    assert_eq!(
        [succeed(root, revoke)["added"].take(), succeed(root, revoke)["added"].take()],
        [true, false]
    );
    until_exit(root, &audit, 1).await;
    fail(root, &audit, "revoked");
    succeed(root, &other);

    network.kill(0);
    network.erase(0).unwrap();
    network.start(0).unwrap();
    until_exit(root, &other, 0).await;
    fail(root, &audit, "revoked");

    network.kill(0);
    fs::write(folder.join("revoked.txt"), "# a list\n\nnot an id\n").unwrap();
    fail(root, "node --dir network/node-0", "line 3 of network/node-0/revoked.txt");
}

#[tokio::test]
async fn a_clock_that_is_set_back_revives_no_credential_and_no_token_even_after_a_restart() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), network(root.path(), "--private"));
    let (is_wrong, library) = (root.join("wrong"), preload(root, "wrong_clock"));
    let start = |network: &mut LocalNetwork| {
        let mut command = network.command(0);
        command.env("LD_PRELOAD", &library).env("WRONG_CLOCK", &is_wrong);
        command.env("WRONG_CLOCK_SECONDS", "-600");
        network.start_as(0, command).unwrap();
    };
    start(&mut network);
    network.start_all().unwrap();
    network.wait_until_committing().await.unwrap();
    let node = network.folder().api(0).to_owned();
    succeed(
        root,
        "credential issue --dir network --name brief --scope ledger --for 1ms --out brief.json",
    );
    let [lasting, brief, of_brief] =
        ["--for 30min", "--for 1ms", "--credential brief.json --for 30min"]
            .map(|terms| succeed(root, &format!("token --dir network --node {node} {terms}")));
    let paid = succeed(root, "pay --dir network --from 1 --to 2 --amount 1");
    let paid = Height(paid["position"]["height"].as_u64().unwrap());
    network.wait_for(0, |status| status.executed_height > paid.plus(5)).await.unwrap();

    fs::write(&is_wrong, "").unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let status_for = async |token: &serde_json::Value| {
        let request = http.get(format!("{node}/v1/accounts/2"));
        request.bearer_auth(token["token"].as_str().unwrap()).send().await.unwrap().status()
    };
    for _ in ["running", "restarted alone"] {
        assert_eq!([status_for(&brief).await, status_for(&of_brief).await], [401, 401]);
        assert_ne!(status_for(&lasting).await, 401);
        (0..4).for_each(|node| network.kill(node));
        start(&mut network);
        network.wait_for(0, |_| true).await.unwrap();
    }
}

#[tokio::test]
async fn a_node_that_starts_alone_serves_only_the_credentials_that_are_allowed_for_outages() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "--private").await);
    let (node, folder) = (network.folder().api(0).to_owned(), network.folder().node_path(0));
    network.wait_for(0, |status| status.executed_height > Height(5)).await.unwrap();
    (0..4).for_each(|node| network.kill(node));

    fs::write(root.join("wrong"), "").unwrap();
    let mut command = network.command(0);
    command.env("LD_PRELOAD", preload(root, "wrong_clock")).env("WRONG_CLOCK", root.join("wrong"));
    command.env("WRONG_CLOCK_SECONDS", "-600");
    network.start_as(0, command).unwrap();
    network.wait_for(0, |_| true).await.unwrap();
    let [(expired, _), (allowed, holder)] =
        [("expired", "1s"), ("allowed", "1h")].map(|(name, life)| {
            let issue = format!("credential issue --dir network --name {name} --scope ledger");
            let issued = succeed(root, &format!("{issue} --for {life} --out {name}.json"));
            let token =
                format!("token --dir network --node {node} --for 30min --credential {name}.json");
            (succeed(root, &token), issued["holder"].clone())
        });
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let status_for = async |token: &serde_json::Value| {
        let request = http.get(format!("{node}/v1/blocks/1/transfers"));
        request.bearer_auth(token["token"].as_str().unwrap()).send().await.unwrap().status()
    };
    assert_eq!([status_for(&expired).await, status_for(&allowed).await], [503, 503]);

    let mut config = Config::read(&folder).unwrap();
    config.access.outage_holders.push(serde_json::from_value(holder).unwrap());
    config.write(&folder).unwrap();
    eventually("it serves that one", async || (status_for(&allowed).await == 200).then_some(()))
        .await;
    assert_eq!(status_for(&expired).await, 503);

    (1..4).for_each(|node| network.start(node).unwrap());
    eventually("it knows the time", async || (status_for(&expired).await == 401).then_some(()))
        .await;
}

#[tokio::test]
async fn a_wiped_node_whose_clock_is_set_back_never_serves_an_expired_credential() {
    let root = tempdir().unwrap();
    let (root, mut network) = (root.path(), running_network(root.path(), "--private").await);
    network.wait_for(0, |status| status.executed_height > Height(30)).await.unwrap();
    let node = network.folder().api(0).to_owned();
    let issue = "credential issue --dir network --name brief --scope ledger,metrics --for 1ms";
    succeed(root, &format!("{issue} --out brief.json"));
    let [lasting, expired] = ["", "--credential brief.json"].map(|terms| {
        succeed(root, &format!("token --dir network --node {node} --for 30min {terms}"))
    });
    let paid = succeed(root, "pay --dir network --from 1 --to 2 --amount 1");
    let paid = Height(paid["position"]["height"].as_u64().unwrap());
    for other in 1..4 {
        network.wait_for(other, |status| status.executed_height > paid.plus(5)).await.unwrap();
    }
    network.kill(0);
    network.erase(0).unwrap();
    (1..4).for_each(|other| network.pause(other).unwrap());

    fs::write(root.join("wrong"), "").unwrap();
    let mut command = network.command(0);
    command.env("LD_PRELOAD", preload(root, "wrong_clock")).env("WRONG_CLOCK", root.join("wrong"));
    command.env("WRONG_CLOCK_SECONDS", "-600");
    network.start_as(0, command).unwrap();
    network.wait_for(0, |_| true).await.unwrap();
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let status_of = async |path: &str, token: &serde_json::Value| {
        let request = http.get(format!("{node}{path}"));
        request.bearer_auth(token["token"].as_str().unwrap()).send().await.unwrap().status()
    };
    assert_eq!(status_of("/metrics", &expired).await, 503);

    (1..4).for_each(|other| network.resume(other).unwrap());
    eventually("it serves a credential that lasts", async || {
        let is_serving = status_of("/metrics", &lasting).await == 200;
        for path in ["/metrics", "/v1/blocks/1/transfers"] {
            let status = status_of(path, &expired).await;
            assert!(status == 401 || (status == 503 && !is_serving), "{path}: {status}");
        }
        is_serving.then_some(())
    })
    .await;
}
