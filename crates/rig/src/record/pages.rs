//! Reads of the feed and of statements, a few pages at a time.

use std::sync::Arc;

use rand::{RngExt, rngs::ChaCha8Rng};
use tokio::time::sleep;
use tollway_protocol::{AccountId, Height, Position, api};

use super::{
    FIRST_RIDER, Recorder,
    readers::{ask, ask_for_block},
};
use crate::{
    check::{FeedPage, Heard, NodeNumber, StatementPage},
    limits::{PAGE_INTERVAL, PAGE_ROWS_MAX, PAGES_A_READ},
};

pub async fn read(recorder: Arc<Recorder>, node: NodeNumber, mut rng: ChaCha8Rng) {
    loop {
        feed(&recorder, node, &mut rng).await;
        if recorder.is_follower(node) {
            statement(&recorder, node, &mut rng).await;
        }
        sleep(PAGE_INTERVAL).await;
    }
}

/// Starts at the block that is yet to come, or at one before it, more often a recent one.
async fn feed(recorder: &Recorder, node: NodeNumber, rng: &mut ChaCha8Rng) -> Option<()> {
    let mut cursor = Position { height: some_height(recorder, rng), index: 0 };
    for _ in 0..PAGES_A_READ {
        cursor = feed_page(recorder, node, cursor, rng.random_range(1..=PAGE_ROWS_MAX)).await?;
    }
    Some(())
}

/// Returns where the next page starts.
pub async fn feed_page(
    recorder: &Recorder,
    node: NodeNumber,
    cursor: Position,
    limit: u32,
) -> Option<Position> {
    let request = recorder.node(node).feed(cursor, Some(limit));
    let (began, page) = ask_for_block(recorder, node, cursor.height, request).await?;
    recorder.notebook.hear(node, began, Heard::Feed(FeedPage::new(cursor, limit, &page)));
    let api::Block { height, hash, state_root, .. } = page.block;
    let block = Heard::Block { height, hash, state_root, contents: None };
    recorder.notebook.hear(node, began, block);
    Some(page.next)
}

/// Reads the fee collector's statement, which has a line for each block that is not empty, from
/// `height` to its end. Returns the last block that it covers.
pub async fn fees(recorder: &Recorder, node: NodeNumber, height: Height) -> Option<Height> {
    let mut start = Position { height, index: 0 };
    loop {
        let (height, index) = (Some(start.height), Some(start.index));
        let query = api::StatementQuery { height, index, ..Default::default() };
        let page = statement_page(recorder, node, AccountId::FEE_COLLECTOR, query).await?;
        let Some(next) = page.next.filter(|&next| next > start) else {
            return Some(page.last_height);
        };
        start = next;
    }
}

async fn statement(recorder: &Recorder, node: NodeNumber, rng: &mut ChaCha8Rng) -> Option<()> {
    let busy = AccountId(rng.random_range(0..FIRST_RIDER));
    let rider = recorder.notebook.recall(rng).map(|(_, signed)| signed.transfer.from);
    let rider = rider.filter(|rider| rider.index() < recorder.first_balances.len());
    let account = rider.filter(|_| rng.random()).unwrap_or(busy);
    let (height, index) = (some_height(recorder, rng), rng.random_range(0..PAGE_ROWS_MAX));
    let mut start = rng.random::<bool>().then_some(Position { height, index });
    let newest_first = rng.random();
    for _ in 0..PAGES_A_READ {
        let query = api::StatementQuery {
            height: start.map(|start| start.height),
            index: start.map(|start| start.index),
            until_height: None,
            reference: None,
            newest_first,
            limit: Some(rng.random_range(1..=PAGE_ROWS_MAX)),
        };
        start = Some(statement_page(recorder, node, account, query).await?.next?);
    }
    Some(())
}

async fn statement_page(
    recorder: &Recorder,
    node: NodeNumber,
    account: AccountId,
    query: api::StatementQuery,
) -> Option<api::Statement> {
    let (began, page) = ask(recorder, node, recorder.node(node).statement(account, query)).await?;
    let heard = Heard::Statement(Box::new(StatementPage::new(query, &page)));
    recorder.notebook.hear(node, began, heard);
    Some(page)
}

fn some_height(recorder: &Recorder, rng: &mut ChaCha8Rng) -> Height {
    let next = recorder.notebook.highest_certified().next();
    next.minus(((next.0 + 1) as f64 * rng.random::<f64>().powi(3)) as u64)
}
