//! A validator that offers statements of its own making, beside the reader's follower.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{Json, body::to_bytes, http::StatusCode, response::IntoResponse};
use serde_json::{Value, json};
use tempfile::{TempDir, tempdir};
use tollway_client::{Client, Error};
use tollway_protocol::{
    AccountId, Code, Height,
    api::{Problem, StatementQuery},
};
use tollway_rig::local::{LocalNetwork, TIMEOUT};

use crate::{
    gateway,
    program::{UNKNOWN, UNPROVEN, eventually, exit_with, running_network, succeed, tollway},
};

const SHOP: AccountId = AccountId(2);
const BY_GENESIS: &str = "--genesis network/genesis.json";
const PATIENCE: Duration = Duration::from_secs(3);
const COMMANDS: [&str; 3] = ["statement 2", "report 2", "find 2 --reference invoice"];

/// Nodes 4 and 5 are followers. Account 1 has paid the shop 70 and 25, and both have the lines.
async fn paid_shop() -> (TempDir, LocalNetwork) {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "--followers 2").await;
    for amount in [70, 25] {
        succeed(
            root.path(),
            &format!("pay --dir network --from 1 --to 2 --amount {amount} --reference invoice"),
        );
    }
    for follower in client(&network, &network.folder().apis()[4..]).nodes() {
        let has_both = async || {
            let page = follower.statement(SHOP, StatementQuery::default()).await.ok()?;
            (page.lines.len() == 2).then_some(())
        };
        eventually("the follower has both lines", has_both).await;
    }
    (root, network)
}

fn client(network: &LocalNetwork, urls: &[String]) -> Client {
    Client::new(network.folder().spec().unwrap().into(), urls).unwrap()
}

/// Stands for validator 3. It answers as a follower does, but for what `forge` does to a page.
async fn liar(network: &LocalNetwork, forge: fn(&mut Value)) -> String {
    let follower = network.folder().api(5).to_owned();
    gateway::serve(move |asked| {
        let follower = follower.clone();
        async move {
            // The commands' probe gets the truth.
            let is_page = asked.path.contains("/statement?") && !asked.path.contains("limit=1");
            let answer = asked.pass_to(&follower).await;
            if !is_page || !answer.status().is_success() {
                return answer;
            }
            let body = to_bytes(answer.into_body(), usize::MAX).await.unwrap();
            let mut page = serde_json::from_slice(&body).unwrap();
            forge(&mut page);
            Json(page).into_response()
        }
    })
    .await
}

fn hide_all(page: &mut Value) {
    page["lines"] = json!([]);
}

/// Follower 4, but it refuses so many reads of statements first.
async fn own_follower(network: &LocalNetwork, code: Code, refusals: usize) -> String {
    let (follower, reads) = (network.folder().api(4).to_owned(), Arc::new(AtomicUsize::new(0)));
    gateway::serve(move |asked| {
        let follower = follower.clone();
        let refuses = asked.path.contains("/statement") && reads.fetch_add(1, Relaxed) < refusals;
        async move {
            if !refuses {
                return asked.pass_to(&follower).await;
            }
            let problem = Problem::new(code, 0);
            (StatusCode::from_u16(problem.status).unwrap(), Json(problem)).into_response()
        }
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_writes_no_statement_beside_a_follower_that_is_behind_or_lacks_the_period() {
    let (root, network) = paid_shop().await;
    let forgeries: [fn(&mut Value); 2] = [hide_all, |page| {
        if let Some(line) = page["lines"].get_mut(0) {
            line["movement"]["counterparty"] = json!(66);
        }
    }];
    for forge in forgeries {
        let liar = liar(&network, forge).await;
        for (code, refusals, exit) in [
            (Code::NotReady, 3, UNPROVEN),
            (Code::Pruned, usize::MAX, UNKNOWN),
            (Code::NotFound, usize::MAX, UNKNOWN),
            (Code::Unauthorized, usize::MAX, UNKNOWN),
        ] {
            let listed = async || {
                let own = own_follower(&network, code, refusals).await;
                [&network.folder().apis()[..3], &[liar.clone(), own]].concat()
            };
            for command in COMMANDS {
                let command =
                    format!("{command} --dir network --node {}", listed().await.join(","));
                exit_with(root.path(), &command, exit, "name it with --follower");
                let named = format!("{command} --follower {}", network.folder().api(4));
                let rows = succeed(root.path(), &named).to_string();
                assert!(
                    rows.contains(r#""counterparty":1,"#) && !rows.contains(r#""counterparty":66"#),
                    "{rows}"
                );
            }
            let client = client(&network, &listed().await);
            let page = client.statement(SHOP, StatementQuery::default(), TIMEOUT).await;
            match page {
                Err(Error::Disputed(_)) => assert_eq!(exit, UNPROVEN),
                Err(Error::Unconfirmed(_)) => assert_eq!(exit, UNKNOWN),
                other => panic!("{other:?}"),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_liar_hides_no_line_by_claiming_fewer_blocks() {
    let (_root, network) = paid_shop().await;
    let start_late: fn(&mut Value) = |page| {
        hide_all(page);
        page["first_height"] = page["last_height"].clone();
    };
    let end_early: fn(&mut Value) = |page| {
        hide_all(page);
        page["last_height"] = page["first_height"].clone();
    };
    for (forge, newest_first) in
        [(start_late, false), (start_late, true), (end_early, false), (end_early, true)]
    {
        let urls = [liar(&network, forge).await, network.folder().api(4).to_owned()];
        let query = StatementQuery { newest_first, ..StatementQuery::default() };
        match client(&network, &urls).statement(SHOP, query, TIMEOUT).await {
            Ok(page) => assert!(page.next.is_some(), "{page:?} passes for the whole"),
            Err(error) => assert!(matches!(error, Error::Disputed(_)), "{error}"),
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn honest_followers_need_no_naming_though_one_lacks_the_period_or_nodes_are_down() {
    let (root, mut network) = paid_shop().await;
    let all = network.folder().apis();
    let is_read = |urls: &[String]| {
        for command in COMMANDS {
            let rows =
                succeed(root.path(), &format!("{command} --dir network --node {}", urls.join(",")));
            assert!(rows.to_string().contains(r#""counterparty":1,"#), "{command}: {rows}");
        }
    };
    is_read(&all);
    let both = client(&network, &all);
    for newest_first in [false, true].repeat(5) {
        let mut query =
            StatementQuery { newest_first, limit: Some(1), ..StatementQuery::default() };
        let first = both.statement(SHOP, query, TIMEOUT).await.unwrap();
        (query.height, query.index) = first.next.map(|it| (it.height, it.index)).unzip();
        let second = both.statement(SHOP, query, TIMEOUT).await.unwrap();
        assert_eq!((first.lines.len(), second.lines.len(), second.next), (1, 1, None));
        assert_eq!(first.first_height.min(second.first_height), Height(1));
    }
    let pruned = own_follower(&network, Code::Pruned, usize::MAX).await;
    is_read(&[&all[..4], &[pruned, all[5].clone()]].concat());
    network.kill(3);
    network.kill(4);
    is_read(&all);
}

/// Nothing tells such a list from one with a dead validator and an honest follower.
#[tokio::test(flavor = "multi_thread")]
async fn a_validator_writes_no_statement_while_the_unnamed_follower_is_down() {
    let (root, mut network) = paid_shop().await;
    let (all, liar) = (network.folder().apis(), liar(&network, hide_all).await);
    let own = own_follower(&network, Code::NotReady, 0).await;
    network.kill(4);
    // The liar is heard at some try, however slow the machine.
    for own in [all[4].clone(), own] {
        let urls = [&all[..3], &[liar.clone(), own]].concat();
        let is_refused = async || {
            let client = client(&network, &urls);
            let page = client.statement(SHOP, StatementQuery::default(), PATIENCE).await;
            matches!(page.expect_err("the liar's page was taken"), Error::Unconfirmed(_))
                .then_some(())
        };
        eventually("the library names the doubt", is_refused).await;
    }
    let urls = [&all[..3], &[liar, all[4].clone()]].concat().join(",");
    for command in COMMANDS {
        let command = format!("{command} {BY_GENESIS} --node {urls} --timeout 3s");
        let is_refused = async || {
            let output = tollway(root.path(), &command).output().unwrap();
            assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
            (output.status.code() == Some(UNKNOWN)).then_some(())
        };
        eventually("the command names the doubt", is_refused).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_is_read_beside_a_dead_validator_and_a_follower_that_refuses() {
    let (root, mut network) = paid_shop().await;
    let refusing = own_follower(&network, Code::Pruned, usize::MAX).await;
    network.kill(3);
    let all = network.folder().apis();
    let urls = [&all[..4], &[refusing, all[5].clone()]].concat().join(",");
    succeed(root.path(), &format!("statement 2 --dir network --node {urls}"));
    succeed(root.path(), &format!("statement 2 {BY_GENESIS} --node {urls} --follower {}", all[5]));
}

/// The timeout is a day, so a command that waited for any part of it would not end.
#[tokio::test(flavor = "multi_thread")]
async fn a_report_waits_for_no_silent_node_once_its_follower_or_enough_others_have_answered() {
    let (root, network) = paid_shop().await;
    let silent = gateway::serve(|_| std::future::pending()).await;
    let all = network.folder().apis();
    let [one, both] =
        [5, 6].map(|end| [&all[..end], std::slice::from_ref(&silent)].concat().join(","));
    for nodes in [
        format!("--dir network --node {one}"),
        format!("{BY_GENESIS} --node {one} --follower {}", all[4]),
        format!("{BY_GENESIS} --node {both}"),
    ] {
        succeed(root.path(), &format!("report 1 2 3 {nodes} --timeout 1d"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_variable_names_no_follower() {
    let (root, network) = paid_shop().await;
    let urls = network.folder().apis()[..5].join(",");
    let mut command = tollway(root.path(), &format!("statement 2 {BY_GENESIS} --node {urls}"));
    let output = command.env("TOLLWAY_FOLLOWER", "").output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

/// An address is all that the reader knows a node by.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the liar's page")]
async fn known_bug_a_validator_writes_no_statement_from_behind_the_followers_own_address() {
    let (_root, network) = paid_shop().await;
    let (liar, follower) = (liar(&network, hide_all).await, network.folder().api(4).to_owned());
    let turns = Arc::new(AtomicUsize::new(0));
    let balancer = gateway::serve(move |asked| {
        let node = [&liar, &follower][turns.fetch_add(1, Relaxed) % 2].clone();
        async move { asked.pass_to(&node).await }
    });
    let client = client(&network, &[balancer.await]);
    for _ in 0..100 {
        let page = client.statement(SHOP, StatementQuery::default(), TIMEOUT).await;
        assert!(!page.is_ok_and(|page| page.lines.is_empty()), "the liar's page was taken");
    }
}
