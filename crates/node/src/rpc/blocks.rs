//! Committed blocks, and the feed of their receipts.
//!
//! The feed keeps no state. A page comes from the block at the cursor or not at all, so it cannot
//! skip one.

use std::sync::Arc;

use tollway_protocol::{
    Block, Code, Height, Position, Receipt, Rules, SignedTransfer,
    api::{self, FEED_ENTRIES_MAX, FeedEntry, FeedPage, FeedQuery, Hex},
};

use super::{History, Rejection, history::Execution, tips};

/// A block, with what it takes to give its transfers their receipts.
pub struct ExecutedBlock {
    pub block: Arc<Block>,
    rules: Rules,
    accounts: u32,
    openings: Vec<u32>,
}

impl ExecutedBlock {
    pub fn receipts(&self) -> impl Iterator<Item = (&SignedTransfer, Receipt)> {
        self.block.transfers().zip(0..).map(|(signed, index)| {
            let position = Position { height: self.block.height(), index };
            let fee = signed.transfer.fee(&self.rules);
            (signed, Receipt::new(position, fee, self.accounts, &self.openings))
        })
    }
}

pub async fn summary(history: &History, height: Height) -> Result<api::Block, Rejection> {
    let tip = tips::reaching(&history.node, height).await?;
    let finality = match height {
        Height::GENESIS => None,
        _ => Some(history.finality(height).await?),
    };
    let genesis = || history.node.spec.genesis_header();
    let header = finality.as_ref().map_or_else(genesis, |finality| finality.header.clone());
    let after = history.state_after(height, tip.as_deref()).await?;
    Ok(api::Block {
        height,
        hash: header.hash(),
        parent: header.parent,
        view: header.view,
        time_ms: header.time,
        transfers: header.transfers,
        carried_height: header.carried.height,
        carried_root: header.carried.root(),
        state_root: after.as_ref().map(|(state, _)| state.root()),
        settled: height == Height::GENESIS || matches!(after, Some((_, Some(_)))),
        finality: finality.map(Hex),
    })
}

/// `None` for genesis, which holds no transfers.
pub async fn contents(history: &History, height: Height) -> Result<Option<Arc<Block>>, Rejection> {
    tips::reaching(&history.node, height).await?;
    if height == Height::GENESIS {
        return Ok(None);
    }
    history.block(height).await.map(Some)
}

/// `None` for genesis.
pub async fn executed(
    history: &History,
    height: Height,
) -> Result<Option<ExecutedBlock>, Rejection> {
    let Some(block) = contents(history, height).await? else { return Ok(None) };
    let tip = history.node.tip.get();
    let Execution { rules, accounts, openings, .. } =
        history.execution(height, tip.as_deref()).await?;
    Ok(Some(ExecutedBlock { block, rules, accounts, openings }))
}

pub async fn feed(history: &History, query: FeedQuery) -> Result<FeedPage, Rejection> {
    let FeedQuery { height, index, limit } = query;
    let executed = executed(history, height).await?;
    let block = summary(history, height).await?;
    if index > 0 && index >= block.transfers {
        let detail = format!("block {height} has {} transfers", block.transfers);
        return Err(Rejection::because(Code::NotFound, detail));
    }
    let limit = limit.unwrap_or(FEED_ENTRIES_MAX).clamp(1, FEED_ENTRIES_MAX);
    let receipts = executed.iter().flat_map(ExecutedBlock::receipts);
    let entries: Vec<_> = receipts
        .skip(index as usize)
        .take(limit as usize)
        .map(|(signed, receipt)| FeedEntry { transfer: (*signed).into(), receipt })
        .collect();
    let next = FeedPage::cursor_after(&block, index + entries.len() as u32);
    Ok(FeedPage { block, entries, next })
}
