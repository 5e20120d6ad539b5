//! The feed: executed blocks and their receipts, from any position on.
//!
//! It keeps nothing of its own. A page comes from the block at the cursor or not at all, which is
//! why it cannot skip.

use std::sync::Arc;

use tollway_protocol::{
    Block, Code, Height, Position, Receipt, Rules, SignedTransfer,
    api::{FEED_ENTRIES_MAX, FeedEntry, FeedPage, FeedQuery},
};

use super::{Gateway, Rejection};
use crate::limits::READ_WAIT_MAX;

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

impl Gateway {
    /// Waits a little for `height` to be executed, if it is ordered or is the next to be.
    pub async fn await_execution(&self, height: Height) -> Result<(), Rejection> {
        self.tip_reaching(height.minus(1)).await?;
        let executed = self
            .node
            .tip
            .until(|tip| tip.as_ref().is_some_and(|tip| tip.executed.height() >= height));
        let executed = self.node.host.timeout(READ_WAIT_MAX, executed).await;
        executed.ok_or_else(|| self.come_back(Code::NotReady))
    }

    /// `None` for genesis, which holds no transfers.
    pub async fn executed_block(&self, height: Height) -> Result<Option<ExecutedBlock>, Rejection> {
        let Some(block) = self.block_contents(height).await? else { return Ok(None) };
        let after = self.state_after(height, &*self.tip()?).await?;
        let (state, _) = after.ok_or_else(|| self.come_back(Code::NotReady))?;
        let openings = self.openings(&state).await.map_err(|code| self.come_back(code))?;
        Ok(Some(ExecutedBlock { block, rules: *self.rules(), accounts: state.accounts, openings }))
    }

    pub async fn feed(&self, query: FeedQuery) -> Result<FeedPage, Rejection> {
        let FeedQuery { height, index, limit } = query;
        let executed = self.executed_block(height).await?;
        let block = self.block(height).await?;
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
}
