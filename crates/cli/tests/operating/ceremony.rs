use std::{fs, ops::Range, path::Path, process::Command, sync::Arc, time::Duration};

use serde_json::Value;
use tempfile::{TempDir, tempdir};
use tollway_client::{Client, Outcome, Signer};
use tollway_daemon::Config;
use tollway_datadir::Folder;
use tollway_node::UnusedKey;
use tollway_protocol::{AccountId, Amount, Payee, SecretKey};
use tollway_rig::{
    local::{Ports, Process, TIMEOUT},
    probe::Probe,
};

use crate::program::{
    WRONG_COMMAND, eventually, exit_with, fail, network, shell, succeed, tollway,
};

const GENESIS: &str = "genesis --dir public --name trial --accounts accounts.csv --burn-us 0 \
    --block-interval-ms 100 0/card.json 1/card.json 2/card.json 3/card.json";

const CARDS: &str = "0/card.json 1/card.json 2/card.json 3/card.json";

/// Four operators make their keys, and the second of two accounts holds 500.
fn prepare(root: &Path, first_port: usize, holder: &SecretKey) {
    for operator in 0..4 {
        let port = first_port + 2 * operator;
        succeed(root, &format!("keygen --dir {operator} --address 127.0.0.1:{port}"));
    }
    let (collector, holder) = (SecretKey::generate().public(), holder.public());
    fs::write(root.join("accounts.csv"), format!("key,balance\n{collector},0\n{holder},500\n"))
        .unwrap();
}

/// A real network's four validators, always started with the same command.
struct Operators {
    root: TempDir,
    holder: SecretKey,
    apis: Vec<String>,
    nodes: Vec<Process>,
    _ports: Ports,
}

impl Operators {
    fn join() -> Self {
        Self::join_after("", "")
    }

    /// Runs `script` before the operators join, which they do with these options.
    fn join_after(script: &str, options: &str) -> Self {
        let (root, ports, holder) =
            (tempdir().unwrap(), Ports::claim(4).unwrap(), SecretKey::generate());
        prepare(root.path(), ports.first(), &holder);
        let agreed = succeed(root.path(), GENESIS);
        shell(root.path(), script);
        let join = |operator: usize| {
            let api = format!("127.0.0.1:{}", ports.first() + 2 * operator + 1);
            let join =
                format!("join --dir {operator} --network public --api {api} {CARDS}{options}");
            assert_eq!(succeed(root.path(), &join), agreed);
            format!("http://{api}")
        };
        Self { apis: (0..4).map(join).collect(), root, holder, nodes: Vec::new(), _ports: ports }
    }

    fn start(&mut self) {
        let root = self.root.path();
        let start = |operator| {
            let node = tollway(root, &format!("node --dir {operator} --threads 2"));
            Process::spawn(node, &root.join(format!("{operator}.log"))).unwrap()
        };
        self.nodes = (0..4).map(start).collect();
    }

    fn begin(&self, operators: Range<usize>) {
        for operator in operators {
            succeed(self.root.path(), &format!("begin --dir {operator}"));
        }
    }

    /// Pays 99 and the fee, and returns what is left.
    async fn pay(&self) -> Amount {
        let spec = Arc::new(Folder::new(self.root.path().join("public")).spec().unwrap());
        let client = Client::new(spec.clone(), &self.apis).unwrap();
        let unsigned = client.new_transfer(AccountId(1), Payee::Account(AccountId(0)), Amount(99));
        let outcome =
            client.deliver(&[unsigned.sign(&spec, &self.holder)], TIMEOUT).await.remove(0);
        let Outcome::Certified { position, .. } = outcome else {
            panic!("it ended as {outcome:?}")
        };
        let client = client.with_signer(Signer::owner(self.holder.clone()));
        client.balance(AccountId(1), Some(position.height), TIMEOUT).await.unwrap().balance
    }

    async fn all_vote(&self) {
        for probe in self.apis.iter().map(|api| Probe::new(api)) {
            let votes = async || probe.status().await.ok().filter(|status| status.voting);
            eventually("the validator votes", votes).await;
        }
    }

    async fn all_wait_to_begin(&self) {
        self.all_wait("tollway begin").await;
    }

    /// Watches for several times as long as a network takes to begin.
    async fn all_wait(&self, activity: &str) {
        let as_holder = |api: &String| {
            let spec = Folder::new(self.root.path().join("public")).spec().unwrap();
            Probe::new(api).with_signer(spec, Signer::owner(self.holder.clone())).unwrap()
        };
        let probes: Vec<_> = self.apis.iter().map(as_holder).collect();
        for _ in 0..30 {
            for probe in &probes {
                let status = async || probe.json::<Value>("/v1/status").await.ok();
                let status = eventually("the node is up", status).await;
                assert!(status["activity"].as_str().unwrap().contains(activity), "{status}");
                assert_eq!(status["ordered_height"], 0);
                let balance = probe.request("/v1/accounts/1").send().await.unwrap();
                assert_eq!(balance.status(), 503);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// On the operator's own listener, since a node takes no token before it knows of a block.
    async fn reports_a_refusal(&self, operator: usize) {
        let is_reported = async || {
            let log = fs::read_to_string(self.root.path().join(format!("{operator}.log"))).ok()?;
            let serving = log.lines().rfind(|line| line.contains("serving metrics"))?;
            let serving: Value = serde_json::from_str(serving).ok()?;
            let probe = Probe::new(&format!("http://{}", serving["address"].as_str()?));
            probe.count("tollway_peers_refusing").await.ok().filter(|&n| n == 1)
        };
        eventually("the refusal is reported", is_reported).await;
    }

    fn each_data_folder(&self, script: &str) {
        for operator in 0..4 {
            shell(&self.root.path().join(operator.to_string()), script);
        }
    }
}

#[tokio::test]
async fn a_real_network_is_private_with_the_settings_of_0_1_0_and_a_nodes_key_issues_credentials() {
    let mut operators = Operators::join();
    let root = operators.root.path().to_owned();
    shell(
        &root,
        r"sed -i '/^\[access\]/,/^browser_origins/d' 0/node.toml; ! grep origins 0/node.toml",
    );
    operators.start();
    operators.begin(0..4);
    operators.pay().await;
    for api in &operators.apis {
        let balance = async || Probe::new(api).request("/v1/accounts/1").send().await.ok();
        assert_eq!(eventually("the node is up", balance).await.status(), 401);
    }
    succeed(&root, "credential issue --dir 0 --name books --scope ledger --out books.json");
    let balance = |node: usize| {
        let api = &operators.apis[node];
        format!("balance 1 --genesis public/genesis.json --credential books.json --node {api}")
    };
    assert_eq!(succeed(&root, &balance(0))["balance"], "400");
    fail(&root, &balance(1), "access.issuers");
}

#[tokio::test]
async fn operators_who_share_no_secret_run_a_network_that_certifies_a_payment() {
    let mut operators = Operators::join();
    operators.start();
    operators.begin(0..3);
    assert_eq!(operators.pay().await, Amount(400));
    operators.all_vote().await;
    assert_eq!(succeed(operators.root.path(), "begin --dir 3")["outcome"], "chain_has_begun");

    operators.nodes.clear();
    operators.start();
    assert_eq!(operators.pay().await, Amount(300));
}

/// A validator that joins again may have lost its votes with its configuration.
#[test]
fn join_notes_that_a_key_has_not_voted_only_if_it_is_new_or_the_operator_says_so() {
    let root = tempdir().unwrap();
    let root = root.path();
    prepare(root, 9000, &SecretKey::generate());
    succeed(root, GENESIS);
    succeed(root, "keygen --dir new-machine --address 127.0.0.1:9000");
    let join = |setup: &str, options: &str| {
        assert!(
            Command::new("sh").current_dir(root).args(["-ec", setup]).status().unwrap().success()
        );
        let joined =
            tollway(root, &format!("join --dir 0 --network public {CARDS}{options}")).output();
        let joined = joined.unwrap();
        assert!(joined.status.success(), "{joined:?}");
        let is_marked = root.join("0/data").join(UnusedKey::PARTITION).exists();
        let is_warned = String::from_utf8_lossy(&joined.stderr).contains("--first-time");
        assert_ne!(is_marked, is_warned, "{setup}");
        is_marked
    };
    assert!(join("cp -a 0 backup; cp -al 0 linked", ""));
    for loss in [
        "rm -r 0/data 0/node.toml",
        "rm -r 0; cp -a backup 0",
        "rm -r 0; mv linked 0",
        "rm -r 0; mv new-machine 0; cp backup/node.key backup/card.json 0",
    ] {
        assert!(!join(loss, ""), "{loss}");
    }
    assert!(join("rm 0/node.toml", " --first-time"));
}

/// No file can know what a copy of it has done, but the other validators do.
#[tokio::test]
async fn the_folder_that_keygen_made_vouches_for_nothing_once_a_copy_has_run() {
    let mut operators = Operators::join_after("mv 0 original; cp -a original 0", " --first-time");
    let root = operators.root.path().to_owned();
    operators.start();
    operators.begin(0..4);
    operators.pay().await;
    operators.all_vote().await;
    // Without the last validator, the certificates that the others keep must have the first one's votes.
    operators.nodes.pop();
    operators.pay().await;

    operators.nodes.clear();
    shell(&root, "rm -r 0; mv original 0");
    let api = operators.apis[0].trim_start_matches("http://");
    succeed(&root, &format!("join --dir 0 --network public --api {api} {CARDS}"));
    operators.start();
    operators.all_vote().await;
    let log = fs::read_to_string(root.join("0.log")).unwrap();
    assert!(log.contains("signing nothing until"), "{log}");
}

#[tokio::test]
async fn no_restart_begins_a_real_network_again() {
    let mut operators = Operators::join();
    operators.start();
    operators.all_wait_to_begin().await;
    for operator in 0..4 {
        let question = operators.root.path().join(format!("{operator}/data/waiting-to-begin"));
        eventually("the validator asks", async || question.exists().then_some(())).await;
    }
    // The worst moment for a copy: the operator's consent is in the folder, and not yet taken.
    operators.each_data_folder("cp -a data early; mv early/waiting-to-begin early/begin");
    operators.begin(0..4);
    assert_eq!(operators.pay().await, Amount(400));

    let root = operators.root.path().to_owned();
    operators.all_vote().await;
    for operator in 0..4 {
        let is_noted =
            async || fs::read_dir(root.join(format!("{operator}/progress"))).ok()?.next();
        eventually("a vote is noted", is_noted).await.unwrap();
    }
    for loss in ["rm -r data", "rm -r data; cp -a early data"] {
        operators.nodes.clear();
        operators.each_data_folder(loss);
        operators.start();
        operators.all_wait("wiped or put back").await;
        fail(&root, "begin --dir 0 --first-time", "its key has run on this network");
    }
    shell(&root, "mv 0/node.toml 0/kept.toml");
    let join = format!("join --dir 0 --network public --first-time {CARDS}");
    fail(&root, &join, "this key has run on this network");
    shell(&root, "mv 0/kept.toml 0/node.toml");

    for loss in ["rm -r data progress; mv early data", "rm -r data"] {
        operators.nodes.clear();
        operators.each_data_folder(loss);
        operators.start();
        operators.all_wait_to_begin().await;
    }
    fail(&root, "begin --dir 0", "its key may have run on this network");
}

#[tokio::test]
async fn wiped_validators_are_not_begun_until_a_peer_that_refused_their_handshake_has_connected() {
    let mut operators = Operators::join();
    let root = operators.root.path().to_owned();
    succeed(&root, &GENESIS.replace("--dir public --name trial", "--dir other --name other"));
    operators.each_data_folder("rm -r data");
    shell(&root, "sed -i 's|/public\"|/other\"|' 3/node.toml");
    operators.start();
    for operator in 0..3 {
        operators.reports_a_refusal(operator).await;
        fail(&root, &format!("begin --dir {operator} --first-time"), "has refused its handshake");
    }
    operators.nodes.truncate(3);
    fail(&root, "begin --dir 0 --first-time", "has refused its handshake");

    shell(&root, "sed -i 's|/other\"|/public\"|' 3/node.toml; rm -r 3/data");
    let node = tollway(&root, "node --dir 3 --threads 2");
    operators.nodes.push(Process::spawn(node, &root.join("3.log")).unwrap());
    for operator in 0..3 {
        let begin = format!("begin --dir {operator} --first-time");
        let is_told =
            async || tollway(&root, &begin).output().ok().filter(|it| it.status.success());
        eventually("the validator is told", is_told).await;
    }
    assert_eq!(operators.pay().await, Amount(400));
}

/// Their `data` could be a copy from before the first block. But the peer could be a liar, so it has no veto.
#[tokio::test]
async fn validators_that_look_unused_begin_beside_a_refusing_peer_only_if_the_operator_insists() {
    let mut operators = Operators::join();
    let root = operators.root.path().to_owned();
    succeed(&root, &GENESIS.replace("--dir public --name trial", "--dir other --name other"));
    shell(&root, "sed -i 's|/public\"|/other\"|' 3/node.toml; rm -r 3/data");
    operators.start();
    for operator in 0..3 {
        operators.reports_a_refusal(operator).await;
        let notice = root.join(format!("{operator}/data/doubts-beginning"));
        eventually("the validator has taken note", async || notice.exists().then_some(())).await;
        fail(&root, &format!("begin --dir {operator}"), "has refused its handshake");
    }
    operators.nodes.truncate(3);
    for operator in 0..3 {
        succeed(&root, &format!("begin --dir {operator} --first-time"));
    }
    assert_eq!(operators.pay().await, Amount(400));
}

#[tokio::test]
async fn begin_says_which_state_it_found_the_node_in() {
    let mut operators = Operators::join();
    let root = operators.root.path().to_owned();
    let begin = |operator| succeed(&root, &format!("begin --dir {operator}"))["outcome"].take();
    fail(&root, "begin --dir 0", "no node is running");

    operators.start();
    operators.all_wait_to_begin().await;
    assert_eq!([begin(0), begin(0)], ["told", "told_already"]);

    // What a killed node has left in its folder does not speak for it, nor for the next process.
    operators.nodes.clear();
    fail(&root, "begin --dir 0", "no node is running");
    fail(&root, "begin --dir 1", "no node is running");
    operators.start();
    operators.all_wait_to_begin().await;
    assert_eq!([0, 1, 2].map(begin), ["told"; 3]);

    operators.pay().await;
    operators.all_vote().await;
    assert_eq!([begin(0), begin(3)], ["chain_has_begun"; 2]);
}

#[test]
fn begin_is_refused_for_a_follower_and_for_a_test_network() {
    let operators = Operators::join();
    let root = operators.root.path();
    succeed(root, "keygen --dir follower --address example.org:9000");
    succeed(root, &format!("join --dir follower --network public {CARDS}"));
    fail(root, "begin --dir follower", "is a follower");

    network(root, "");
    fail(root, "begin --dir network/node-0", "test network");
}

#[test]
fn a_card_with_anothers_vote_key_is_refused() {
    let root = tempdir().unwrap();
    prepare(root.path(), 7000, &SecretKey::generate());
    let path = |operator| root.path().join(format!("{operator}/card.json"));
    let card =
        |operator| serde_json::from_slice::<Value>(&fs::read(path(operator)).unwrap()).unwrap();
    let mut forged = card(1);
    forged["keys"]["identity"] = card(2)["keys"]["identity"].take();
    fs::write(path(2), forged.to_string()).unwrap();
    fail(root.path(), GENESIS, "validator 2 has no valid proof");
}

#[test]
fn an_account_that_anyone_could_sign_for_is_refused() {
    let root = tempdir().unwrap();
    prepare(root.path(), 7000, &SecretKey::generate());
    fs::write(root.path().join("accounts.csv"), format!("key,balance\n01{:062},5\n", 0)).unwrap();
    fail(root.path(), GENESIS, "account 0 is not safe");
}

#[test]
fn a_key_is_never_overwritten() {
    let root = tempdir().unwrap();
    succeed(root.path(), "keygen --dir n --address example.org:9000");
    fail(root.path(), "keygen --dir n --address example.org:9000", "node.key");
}

#[test]
fn a_genesis_with_other_accounts_than_the_operator_agreed_to_is_not_joined() {
    let (folder, holder) = (tempdir().unwrap(), SecretKey::generate());
    let root = folder.path();
    prepare(root, 7000, &holder);
    let agreed = fs::read_to_string(root.join("accounts.csv")).unwrap();
    let (holder, thief) = (holder.public().to_string(), SecretKey::generate().public().to_string());
    let cases = [
        (agreed.replace(&holder, &thief), "other keys"),
        (agreed.replace(",0\n", ",1\n").replace(",500\n", ",499\n"), "other balances"),
        (format!("{agreed}{thief},1000\n"), "other keys"),
    ];
    for (theirs, expected) in cases {
        fs::write(root.join("theirs.csv"), theirs).unwrap();
        succeed(root, &GENESIS.replace("accounts.csv", "theirs.csv"));
        fail(root, &format!("join --dir 0 --network public {CARDS}"), expected);
        assert!(!root.join("0/node.toml").exists());
        fs::remove_dir_all(root.join("public")).unwrap();
    }

    succeed(root, GENESIS);
    fs::rename(root.join("accounts.csv"), root.join("mine.csv")).unwrap();
    fail(root, &format!("join --dir 0 --network public {CARDS}"), "give --accounts");
    succeed(root, &format!("join --dir 0 --network public --accounts mine.csv {CARDS}"));
}

#[test]
fn a_node_joins_again_with_only_its_key() {
    let operators = Operators::join();
    let root = operators.root.path();
    succeed(root, "keygen --dir follower --address [2001:db8::1]:9000");
    for node in ["0", "follower"] {
        fs::create_dir(root.join(format!("new-{node}"))).unwrap();
        fs::copy(root.join(node).join("node.key"), root.join(format!("new-{node}/node.key")))
            .unwrap();
    }
    let listen = |dir: &str| Config::read(&root.join(dir)).unwrap().listen;
    succeed(root, &format!("join --dir new-0 --network public {CARDS}"));
    assert_eq!(listen("new-0"), listen("0"));

    fail(root, &format!("join --dir new-follower --network public {CARDS}"), "give --address");
    succeed(
        root,
        &format!("join --dir new-follower --network public --address [2001:db8::1]:9000 {CARDS}"),
    );
    assert_eq!(listen("new-follower").to_string(), "[::]:9000");
}

#[test]
fn a_genesis_with_other_fees_or_validators_than_the_operator_agreed_to_is_not_joined() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    prepare(root, 7000, &SecretKey::generate());
    succeed(root, "keygen --dir 4 --address example.org:9000");
    let join = "join --dir 0 --network public 3/card.json 2/card.json 1/card.json 0/card.json";
    let cases = [
        (format!("{GENESIS} --fee 499"), "other fees"),
        (format!("{GENESIS} --opening-fee 499"), "other fees"),
        (format!("{GENESIS} 4/card.json"), "other validators"),
        (GENESIS.replace("0/card.json", "4/card.json"), "other validators"),
    ];
    for (theirs, expected) in cases {
        succeed(root, &theirs);
        fail(root, join, expected);
        fs::remove_dir_all(root.join("public")).unwrap();
    }
    succeed(root, &format!("{GENESIS} --fee 2"));
    succeed(root, &format!("{join} --fee 2"));
}

#[test]
fn no_genesis_is_joined_without_the_cards_or_with_other_addresses_than_theirs() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    prepare(root, 7000, &SecretKey::generate());
    succeed(root, GENESIS);
    let (join, path) = (format!("join --dir 0 --network public {CARDS}"), "public/addresses.json");
    let agreed = fs::read_to_string(root.join(path)).unwrap();
    for (theirs, expected) in [
        (agreed.replace("127.0.0.1:7004", "example.org:7004"), "validator 2 at example.org:7004"),
        (agreed.replace("]", r#", "example.org:1"]"#), "not of these validators"),
    ] {
        fs::write(root.join(path), theirs).unwrap();
        fail(root, &join, expected);
    }
    fs::write(root.join(path), agreed).unwrap();
    exit_with(root, "join --dir 0 --network public", WRONG_COMMAND, "<CARD>");
    assert!(!root.join("0/node.toml").exists());
    succeed(root, &join);
}

#[test]
fn only_a_test_network_burns_unasked() {
    let root = tempdir().unwrap();
    prepare(root.path(), 7000, &SecretKey::generate());
    let unasked = GENESIS.replace("--burn-us 0", "");
    fail(root.path(), &format!("{unasked} --burn-rounds 5"), "needs --burn-us");
    let real = succeed(root.path(), &unasked)["rules"].take();
    assert_eq!((&real["burn_us"], &real["burn_rounds"]), (&0.into(), &0.into()));
    let test = succeed(root.path(), "init --dir test --accounts 2 --burn-rounds 5");
    assert_eq!(test["rules"]["burn_us"], 25);
}

#[test]
fn genesis_and_join_go_by_the_numbers_in_a_sorted_sheet() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    prepare(root, 7000, &SecretKey::generate());
    let plain = fs::read_to_string(root.join("accounts.csv")).unwrap().replace(',', ";");
    let [_, collector, holder] = Vec::from_iter(plain.lines())[..] else { panic!("{plain}") };
    let sheet =
        format!("Members;;\r\nAccount;Key;Balance\r\n1;{holder}\r\n0;{collector}\r\n;;\r\n");
    fs::write(root.join("sheet.csv"), sheet).unwrap();
    succeed(root, &GENESIS.replace("accounts.csv", "sheet.csv"));
    succeed(root, &format!("join --dir 0 --network public {CARDS}"));
    succeed(root, &format!("join --dir 1 --network public --accounts sheet.csv {CARDS}"));
}

#[test]
fn a_founder_joins_no_genesis_with_a_harmful_rule_that_it_has_not_given() {
    let folder = tempdir().unwrap();
    let root = folder.path();
    prepare(root, 7000, &SecretKey::generate());
    let assemble = |rules: &str| {
        _ = fs::remove_dir_all(root.join("public"));
        succeed(
            root,
            &format!("genesis --dir public --name a --accounts accounts.csv {rules} {CARDS}"),
        )
    };
    let join =
        |node: &str, rules: &str| format!("join --dir {node} --network public {rules} {CARDS}");
    let harmful = [
        "--protocol-version 2",
        "--k 32",
        "--block-interval-ms 60000",
        "--lifetime-ms 600000",
        "--clock-tolerance-ms 60000",
        "--burn-us 1 --burn-rounds 1000000000",
        "--block-transfers-max 1024",
        "--block-transfers-floor 1",
        "--lanes-transfers-max 4",
    ];
    for rule in harmful {
        assemble(rule);
        fail(root, &join("0", ""), &format!("give {rule}\n"));
    }
    let agreed = assemble(&harmful.join(" "));
    assert_eq!(agreed["protocol_version"], 2);
    assert_eq!(succeed(root, &join("0", &harmful.join(" "))), agreed);
    succeed(root, "keygen --dir follower --address example.org:9000");
    fail(root, &join("follower", "--protocol-version 4"), "--protocol-version 2");
    assert_eq!(succeed(root, &join("follower", "")), agreed);

    assemble("--k 2");
    fail(root, &join("1", "--k 3"), "give --k 2");
    assert_eq!(succeed(root, &join("1", ""))["protocol_version"], 7);
}
