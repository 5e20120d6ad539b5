//! Replicas that pay one order, and share nothing but its id and time.

use std::{
    collections::HashSet,
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::{Child, Stdio},
    sync::{Arc, Mutex},
    time::{Duration, SystemTime},
};

use axum::{Router, body::Bytes, http::StatusCode, routing::post};
use serde_json::Value;
use tokio::net::TcpListener;
use tollway_client::{Client, Outcome};
use tollway_datadir::{Folder, secret_file};
use tollway_protocol::{
    AccountId, SecretKey, SignedTransfer, Timestamp, decode, stream::Submission,
};
use tollway_rig::local::TIMEOUT;

use crate::{
    fares::run,
    paying_twice::key_file,
    payments::balance,
    program::{
        ACCOUNTS, BALANCE, DUPLICATE, REFUSED, UNKNOWN, WRONG_COMMAND, by_order, eventually,
        exit_with, fail, preload, running_network, succeed, tollway,
    },
};

/// A gateway that keeps whatever it is shown, look-ups too, and passes nothing on.
struct Hoarder {
    url: String,
    hoard: Arc<Mutex<Vec<SignedTransfer>>>,
}

impl Hoarder {
    async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let hoard = Arc::new(Mutex::new(Vec::new()));
        let kept = hoard.clone();
        let keep = move |body: Bytes| async move {
            kept.lock().unwrap().extend(decode::<Submission>(&body).unwrap().transfers);
            StatusCode::BAD_GATEWAY
        };
        let router = Router::new().route("/v1/{errand}", post(keep));
        tokio::spawn(axum::serve(listener, router).into_future());
        Self { url, hoard }
    }

    fn hoard(&self) -> Vec<SignedTransfer> {
        self.hoard.lock().unwrap().clone()
    }
}

struct Replicas<'a> {
    root: &'a Path,
    wrong_clock: &'a Path,
    placed_at: Timestamp,
}

impl Replicas<'_> {
    /// How far each one's clock is ahead, in seconds.
    const CLOCKS: [i64; 4] = [0, 4, 86_400, -86_400];

    /// Each run has an empty folder of its own.
    fn start(&self, clock_ahead: i64, nodes: &str) -> Child {
        let folder = tempfile::tempdir_in(self.root).unwrap().keep();
        let arguments = format!(
            "pay --json --genesis ../network/genesis.json --key ../payer.key --node {nodes} \
             --from 1 --to 2 --amount 100 --order gate-7/1 --placed-at {}",
            self.placed_at
        );
        let mut command = tollway(&folder, &arguments);
        command.env("LD_PRELOAD", self.wrong_clock).env("WRONG_CLOCK", &folder);
        command.env("WRONG_CLOCK_SECONDS", clock_ahead.to_string());
        command.stdout(Stdio::piped()).spawn().unwrap()
    }

    /// What a liar gets from replicas that reach no other node, and are then killed.
    async fn tell_a_liar(&self) -> Vec<SignedTransfer> {
        let mut hoard = Vec::new();
        for clock_ahead in Self::CLOCKS {
            let liar = Hoarder::start().await;
            let mut replica = self.start(clock_ahead, &liar.url);
            eventually("the liar has a copy", async || liar.hoard().pop()).await;
            replica.kill().unwrap();
            replica.wait().unwrap();
            hoard.extend(liar.hoard());
        }
        hoard
    }

    /// They run at once, and must all report the same payment.
    fn pay(&self, nodes: &str) -> Value {
        let replicas = Self::CLOCKS.map(|clock_ahead| self.start(clock_ahead, nodes));
        let outputs = replicas.map(|replica| replica.wait_with_output().unwrap());
        assert!(outputs.iter().all(|it| it.status.success() && *it == outputs[0]), "{outputs:?}");
        serde_json::from_slice(&outputs[0].stdout).unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replicas_pay_once_though_they_are_killed_have_wrong_clocks_and_a_liar_hoards_copies() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--lifetime-ms 10000").await);
    let folder = Folder::new(root.join("network"));
    let key = folder.test_seed().unwrap().account_key(AccountId(1));
    secret_file::create(&root.join("payer.key"), &key.seed()).unwrap();
    let honest = Vec::from_iter((0..4).map(|node| network.folder().api(node).to_string()));
    let client = Client::new(folder.spec().unwrap().into(), &honest).unwrap();
    let until_past = async |expiry: Timestamp| {
        let later = async || client.latest_block(TIMEOUT).await.ok().filter(|it| it.time > expiry);
        eventually("the attempt has expired", later).await;
    };
    let liar = Hoarder::start().await;
    let nodes = format!("{},{}", liar.url, honest.join(","));
    let wrong_clock = &preload(root, "wrong_clock");
    let replicas = Replicas { root, wrong_clock, placed_at: SystemTime::now().into() };

    // Only the liar ever has the first attempt in time, so a later one pays.
    let mut hoard = replicas.tell_a_liar().await;
    until_past(hoard[0].transfer.expires_at).await;
    let paid = replicas.pay(&nodes);
    hoard.extend(replicas.tell_a_liar().await);
    until_past(Timestamp(paid["expires_at"].as_u64().unwrap())).await;

    // The id is free again, and the liar sends all that it has.
    hoard.extend(replicas.tell_a_liar().await);
    assert_eq!(replicas.pay(&nodes), paid);
    let hoard: HashSet<_> = hoard.into_iter().chain(liar.hoard()).collect();
    for outcome in client.deliver(&Vec::from_iter(hoard), TIMEOUT).await {
        // A later attempt may be signed once it has expired. The payment then holds its id.
        let position = match &outcome {
            Outcome::Duplicate(holder) => Some(holder.position),
            other => other.position(),
        };
        let is_the_payment = serde_json::json!(position) == paid["position"];
        assert!(is_the_payment || matches!(outcome, Outcome::Expired { .. }), "{outcome:?}");
    }
    let marker = succeed(root, "pay --dir network --from 3 --to 4 --amount 1");
    assert_eq!(balance(root, 2, &marker), BALANCE + 100);
}

#[tokio::test]
async fn an_order_is_its_payer_id_and_time_and_other_terms_are_a_conflict() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--lifetime-ms 10000").await);
    let now = Timestamp::from(SystemTime::now());
    let pay = |terms: &str, at: Timestamp| {
        format!("pay --dir network {terms} --order a --placed-at {at}")
    };
    let terms = "--from 1 --to 2 --amount 100";
    let paid = succeed(root, &pay(terms, now));
    let verified =
        succeed(root, &format!("verify --dir network {}", paid["file"].as_str().unwrap()));
    assert_eq!(verified, paid);

    let others_conflict = || {
        for other in ["--from 1 --to 2 --amount 101", "--from 1 --to 3 --amount 100"] {
            exit_with(root, &pay(other, now), DUPLICATE, "Account 1 paid 100 to account 2");
        }
    };
    others_conflict();
    let spec = Folder::new(root.join("network")).spec().unwrap();
    let client = Client::new(spec.into(), [network.folder().api(0)]).unwrap();
    let expiry = paid["expires_at"].as_u64().unwrap();
    let later = async || client.latest_block(TIMEOUT).await.ok().filter(|it| it.time.0 > expiry);
    eventually("the id is free again", later).await;
    others_conflict();

    // With nowhere to write, it still answers.
    fs::remove_dir_all(root.join("network/payments")).unwrap();
    fs::write(root.join("network/payments"), "").unwrap();
    let again = succeed(root, &pay(terms, now));
    assert_eq!((&again["position"], &again["file"]), (&paid["position"], &Value::Null));

    let saving = format!("{terms} --save fare.json");
    assert_eq!(succeed(root, &pay(&saving, now))["file"], "fare.json");
    fail(root, &pay(&saving, Timestamp(now.0 + 2)), "holds another payment");
    exit_with(root, &pay(terms, now.minus(Duration::from_secs(86_400))), REFUSED, "expired unpaid");
    fail(root, &pay(terms, Timestamp(now.0 / 1000)), "milliseconds");
    exit_with(root, &format!("pay --dir network {terms} --order a"), WRONG_COMMAND, "--placed-at");

    succeed(root, &pay("--from 3 --to 2 --amount 20", now));
    let last = succeed(root, &pay(terms, Timestamp(now.0 + 1)));
    assert_eq!(balance(root, 2, &last), BALANCE + 220);

    let owner = SecretKey::generate().public();
    let open = format!("open --dir network --from 1 --owner {owner} --order b --placed-at {now}");
    let opened = succeed(root, &open);
    assert_eq!(opened["opened"], ACCOUNTS);
    assert_eq!(succeed(root, &open), opened);
}

#[tokio::test]
async fn an_empty_account_is_told_why_before_the_command_ends_and_its_order_may_yet_be_paid() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "").await);
    let key = key_file(root, &network.folder().seed().unwrap().account_key(AccountId(1)));
    run(root, &format!("pay --from 1 --to 3 --amount {}", BALANCE - 1));
    let pay = by_order(&format!("pay --dir network --from 1 --to 2 --amount 100 {key}"));
    let mut waiting = tollway(root, &format!("{pay} --timeout 1h"));
    let mut waiting = waiting.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut said = BufReader::new(waiting.stderr.take().unwrap()).lines();
    let told = said.next().unwrap().unwrap();
    assert!(told.contains("insufficient_reserve") && told.contains("may yet be paid"), "{told}");
    exit_with(root, &format!("{pay} --timeout 1s"), UNKNOWN, "may yet be paid");

    run(root, "pay --from 3 --to 1 --amount 101");
    assert!(waiting.wait().unwrap().success());
}

#[tokio::test]
async fn an_order_is_cancelled_by_its_own_command_unless_it_is_paid() {
    let root = tempfile::tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--private").await);
    let seed = network.folder().seed().unwrap();
    let [rider, till] = [1, 2].map(|account| key_file(root, &seed.account_key(AccountId(account))));
    let nodes = network.folder().apis().join(",");
    let order = |terms: &str, key: &str| {
        by_order(&format!("{terms} --genesis network/genesis.json --node {nodes} {key}"))
    };
    let is_cancelled = |order: &str, how: &str, by: u32| {
        let cancel = succeed(root, &format!("{order} --cancel {how}"));
        assert_eq!(succeed(root, &format!("{order} --cancel {how}")), cancel);
        run(root, &format!("verify {}", cancel["cancel"]["file"].as_str().unwrap()));
        exit_with(root, order, REFUSED, &format!("account {by} cancelled the order"));
    };
    is_cancelled(&order("pay --from 1 --to 2 --amount 5", &rider), "", 1);
    is_cancelled(&order("draw --from 1 --to 2 --amount 5", &till), "", 2);

    let all = order(&format!("pay --from 1 --to 3 --amount {}", BALANCE - 2), &rider);
    succeed(root, &all);
    exit_with(root, &format!("{all} --cancel"), DUPLICATE, "too late");
    let nine_legs = "--leg 2:1 ".repeat(9);
    let overflow = format!("--leg 2:{0} --leg 3:{0}", u64::MAX);
    let mistyped = |terms| all.replace(&format!("--to 3 --amount {}", BALANCE - 2), terms);
    for legs in [&nine_legs, &overflow] {
        exit_with(root, &format!("{} --cancel", mistyped(legs)), WRONG_COMMAND, "line is wrong");
    }
    // A cancel does not depend on these, so it finds the payment.
    for terms in ["--to 1 --amount 5", "--to 3 --amount 0"] {
        exit_with(root, &format!("{} --cancel", mistyped(terms)), DUPLICATE, "too late");
    }

    // The account is empty now, and cannot pay for a cancel.
    let as_payee = till.replace("--key", "--as-payee");
    for terms in ["pay --from 1 --to 2 --amount 5", "hold --from 1 --to 2 --amount 5 --for 1h"] {
        let fare = order(terms, &rider);
        exit_with(root, &format!("{fare} --cancel --timeout 1s"), UNKNOWN, "may yet be paid");
        is_cancelled(&fare, &as_payee, 2);
    }
    let fare = order("pay --from 1 --to 2 --amount 5", &rider);
    exit_with(root, &format!("{fare} --or-cancel {as_payee}"), REFUSED, "account 2 cancelled");
    exit_with(root, &format!("{fare} {as_payee}"), WRONG_COMMAND, "--cancel");
}

/// The ledger keeps ids apart by signer: `journal/bugs/bug-order-is-paid-and-drawn.md`.
#[tokio::test]
#[should_panic(expected = "it was charged twice")]
async fn known_bug_an_order_that_is_paid_and_also_drawn_is_charged_once() {
    let root = tempfile::tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    run(root, "mandate --from 1 --to 2 --cap 800 --per 1d");
    let terms = by_order("--dir network --from 1 --to 2 --amount 250");
    succeed(root, &format!("pay {terms}"));
    tollway(root, &format!("draw {terms}")).output().unwrap();
    let marker = run(root, "pay --from 3 --to 4 --amount 1");
    assert_eq!(balance(root, 1, &marker), BALANCE - 252, "it was charged twice");
}
