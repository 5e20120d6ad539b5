//! What a private network must not tell, where a change or a fault meets its guards.

use std::time::SystemTime;

use futures::future::{join, join_all};
use serde_json::{Value, json};
use tempfile::tempdir;
use tollway_client::Signer;
use tollway_protocol::AccountId;
use tollway_rig::probe::Probe;

use crate::program::{eventually, running_network, succeed};

#[tokio::test]
async fn after_a_rise_in_fees_a_forgery_learns_neither_who_paid_an_id_nor_who_has_a_key() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, "--private").await;
    succeed(root, "change --dir network --fee 2");
    let paid = succeed(root, "pay --dir network --from 7 --to 2 --amount 250");
    let key = network.folder().seed().unwrap().account_key(AccountId(8)).public();
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let forge = |from: u32, to: &Value| {
        json!({
            "from": from, "to": to, "amount": "1", "fee_limit": "1", "id": paid["id"],
            "expires_at": now_ms + 40_000, "signature": "00".repeat(64),
        })
    };
    let payees = [json!(2), json!({"kind": "pay", "to": 2, "key": key})];
    let forgeries = payees.iter().flat_map(|to| (6..10).map(move |from| forge(from, to)));
    let id = network.folder().spec().unwrap().id();
    let body = json!({"network": id, "transfers": Vec::from_iter(forgeries)}).to_string();
    let codes = eventually("a gateway judges the forgeries", async || {
        let request =
            reqwest::Client::new().post(format!("{}/v1/transfers", network.folder().api(1)));
        let response = request.header("content-type", "application/json").body(body.clone()).send();
        let response = response.await.ok().filter(|it| !it.status().is_server_error())?;
        let answer: Value = serde_json::from_slice(&response.bytes().await.ok()?).unwrap();
        let results = answer["results"].as_array().unwrap_or_else(|| panic!("{answer}"));
        Some(Vec::from_iter(results.iter().map(|result| result["problem"]["code"].clone())))
    });
    assert_eq!(codes.await, ["bad_signature"; 8]);
}

#[tokio::test]
async fn a_node_that_returns_from_a_pause_tells_a_replaced_key_nothing_of_what_followed() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, "--private --followers 1").await;
    let (folder, follower) = (network.folder(), 4);
    let old_key = Signer::owner(folder.seed().unwrap().account_key(AccountId(5)));
    let thief =
        Probe::new(folder.api(follower)).with_signer(folder.spec().unwrap(), old_key).unwrap();
    eventually("the key reads its account", async || thief.get("/v1/accounts/5").await.ok()).await;

    network.pause(follower).unwrap();
    let owner = succeed(root, "new-key --out new.key")["public_key"].take();
    let owner = owner.as_str().unwrap();
    succeed(root, &format!("replace-key --dir network --account 5 --owner {owner}"));
    let top_up =
        succeed(root, "pay --dir network --from 2 --to 5 --amount 4321")["position"].take();
    let (height, index) = (&top_up["height"], &top_up["index"]);
    let paths = [
        format!("/v1/accounts/5?min_height={height}"),
        format!("/v1/accounts?numbers=5&min_height={height}"),
        format!("/v1/accounts/5/statement/{height}/{index}"),
    ];
    let first_answers = join_all(paths.iter().map(|path| {
        eventually("the follower answers", async || {
            let status = thief.request(path).send().await.ok()?.status();
            (!status.is_server_error()).then_some(status.as_u16())
        })
    }));
    // The requests wait at the paused node, so they are the first that it sees.
    let resume = async {
        succeed_aside(root, "pay --dir network --from 2 --to 3 --amount 1").await;
        network.resume(follower).unwrap();
    };
    assert_eq!(join(first_answers, resume).await.0, [403; 3]);
}

#[tokio::test]
async fn the_operators_listener_answers_no_web_page_that_has_rebound_its_name() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "--private").await;
    let url =
        std::fs::read_to_string(network.folder().node_path(0).join("data/status-url")).unwrap();
    for (host, expected) in [
        ("127.0.0.1:9990", 200),
        ("[::1]", 200),
        ("localhost:1", 200),
        ("shop.example:9990", 403),
        ("localhost.example", 403),
    ] {
        for path in ["metrics", "v1/status"] {
            let request = reqwest::Client::new().get(format!("{url}/{path}"));
            let answer = request.header("host", host).send().await.unwrap();
            assert_eq!(answer.status(), expected, "{host}/{path}");
        }
    }
}

#[tokio::test]
async fn a_node_leaves_no_core_dump_though_its_user_allows_them() {
    let root = tempdir().unwrap();
    let mut network = crate::program::network(root.path(), "");
    let (node, mut shell) = (network.command(0), std::process::Command::new("sh"));
    shell.current_dir(root.path()).args([
        "-c",
        r#"echo $$ >pid; ulimit -c $(ulimit -Hc); exec "$@""#,
        "sh",
    ]);
    shell.arg(node.get_program()).args(node.get_args());
    network.start_as(0, shell).unwrap();
    network.wait_for(0, |_| true).await.unwrap();
    let read = |path: &std::path::Path| std::fs::read_to_string(path).unwrap();
    let limits = read(format!("/proc/{}/limits", read(&root.path().join("pid")).trim()).as_ref());
    let core = limits.lines().find_map(|line| line.strip_prefix("Max core file size")).unwrap();
    assert!(matches!(core.split_whitespace().next(), Some("0" | "1")), "{core}");
}

async fn succeed_aside(root: &std::path::Path, arguments: &'static str) {
    let root = root.to_owned();
    tokio::task::spawn_blocking(move || succeed(&root, arguments)).await.unwrap();
}
