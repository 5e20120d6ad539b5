//! The feed and statements.

use std::fs;

use tempfile::tempdir;
use tollway_client::Node;
use tollway_protocol::{
    AccountId, Code, Height, Position,
    api::{AccountQuery, Movement, StatementLine, StatementQuery},
};
use tollway_rig::local::TIMEOUT;

use crate::{
    program::{ACCOUNTS, BALANCE, eventually, running_network},
    traffic::{self, Ledger},
};

const FOLLOWER: usize = 4;

#[tokio::test]
async fn the_feed_gives_every_block_and_transfer_once_across_nodes_and_a_crash() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "").await;
    let client = traffic::client(network.folder(), 0..4);
    let mut certified = traffic::send(network.folder(), &client, 200).await;
    certified.extend(traffic::send(network.folder(), &client, 30).await);
    let last = certified.keys().last().unwrap().height;

    let (mut fed, mut heights, mut opened) = (Ledger::new(), Vec::new(), Vec::new());
    let mut cursor = Position { height: Height::GENESIS, index: 0 };
    while cursor.height <= last.plus(5) {
        // A new client for each page, starting at any node: the cursor is all that is kept.
        let page =
            traffic::client(network.folder(), 0..4).feed(cursor, Some(7), TIMEOUT).await.unwrap();
        for entry in page.entries {
            assert!(fed.insert(entry.receipt.position, entry.transfer.into()).is_none());
            opened.extend(entry.receipt.opened.map(|account| account.0));
        }
        heights.push(page.block.height.0);
        cursor = page.next;
        if fed.len() > 100 {
            network.kill(0);
        }
    }
    heights.dedup();
    assert!(heights.into_iter().eq(0..cursor.height.0));
    assert_eq!(fed, certified);
    assert!(opened.into_iter().eq(ACCOUNTS..ACCOUNTS + 23));
}

/// Every line, three to a page, once the follower has come as far as `height`.
async fn statement(follower: &Node, account: AccountId, height: Height) -> Vec<StatementLine> {
    let mut query = StatementQuery { limit: Some(3), ..Default::default() };
    let mut lines = Vec::new();
    loop {
        let page = eventually("the statements are up to date", async || {
            let page = follower.statement(account, query).await.ok();
            // The pages' claims join up, from block 1 to `height` or beyond.
            let start = query.height.unwrap_or(Height(1));
            page.filter(|page| {
                let end = page.next.map_or(height, |next| next.height);
                page.first_height == start && page.last_height >= end
            })
        });
        let page = page.await;
        lines.extend(page.lines);
        let Some(next) = page.next else { return lines };
        (query.height, query.index) = (Some(next.height), Some(next.index));
    }
}

#[tokio::test]
async fn a_followers_statements_add_up_to_the_balances_and_outlast_damage() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    let (client, validators) =
        (traffic::client(network.folder(), [FOLLOWER]), traffic::client(network.folder(), 0..4));
    let follower = &client.nodes()[0];
    let mut certified = traffic::send(network.folder(), &client, 200).await;
    network.kill(FOLLOWER);
    certified.extend(traffic::send(network.folder(), &validators, 100).await);
    network.start(FOLLOWER).unwrap();
    let last = certified.keys().last().unwrap().height;

    for account in [0, 1, 9, ACCOUNTS, ACCOUNTS + 29].map(AccountId) {
        let opening = if account.0 < ACCOUNTS { BALANCE } else { 0 };
        let apply = |balance, line: &StatementLine| match line.movement {
            Movement::Debit { amount, fee, .. } => balance - amount.0 - fee.0,
            Movement::Terms { paid, received, fee, .. } => balance + received.0 - paid.0 - fee.0,
            Movement::Credit { amount, .. } | Movement::Fees { amount } => balance + amount.0,
        };
        let closing = statement(follower, account, last).await.iter().fold(opening, apply);
        let query = AccountQuery { min_height: Some(last), proof: true };
        let proven =
            eventually("it is settled", async || follower.account(account, query).await.ok());
        assert_eq!(closing, proven.await.balance.0, "account {account}");
    }

    let before = statement(follower, AccountId(1), last).await;
    network.kill(FOLLOWER);
    for entry in fs::read_dir(network.data_path(FOLLOWER).join("statements")).unwrap() {
        let path = entry.unwrap().path();
        if path.is_file() {
            fs::write(path, "not what was written").unwrap();
        }
    }
    network.start(FOLLOWER).unwrap();
    assert_eq!(statement(follower, AccountId(1), last).await, before);

    let refusal = validators.nodes()[0].statement(AccountId(1), StatementQuery::default()).await;
    assert_eq!(refusal.unwrap_err().code(), Some(Code::NotFound));
    assert!(!network.data_path(0).join("statements").exists());
}

#[tokio::test]
async fn a_follower_that_is_out_of_touch_gives_only_statements_that_end_within_what_it_has() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    let client = traffic::client(network.folder(), [FOLLOWER]);
    let (follower, account) = (&client.nodes()[0], AccountId(1));
    let last = traffic::send(network.folder(), &client, 60).await.keys().last().unwrap().height;
    let lines = statement(follower, account, last).await;
    assert!(!lines.is_empty());

    (0..4).for_each(|validator| network.kill(validator));
    let is_cut_off =
        async || (network.probe(FOLLOWER).count("tollway_in_touch").await.ok()? == 0).then_some(());
    eventually("the follower is out of touch", is_cut_off).await;
    let until = |until_height| StatementQuery { until_height, ..Default::default() };
    let newest_first = StatementQuery { newest_first: true, ..Default::default() };
    for query in [until(None), until(Some(last.plus(1_000_000))), newest_first] {
        let refusal = follower.statement(account, query).await.err();
        assert_eq!(refusal.and_then(|error| error.code()), Some(Code::NotReady), "{query:?}");
    }
    assert_eq!(follower.statement(account, until(Some(last))).await.unwrap().lines, lines);

    (0..4).for_each(|validator| network.start(validator).unwrap());
    assert_eq!(statement(follower, account, last).await, lines);
}
