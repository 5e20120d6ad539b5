//! Committed blocks, and the feed of their receipts.
//!
//! The feed keeps no state. A page comes from the block at the cursor or not at all, so it cannot
//! skip one.

use std::{ops::Range, sync::Arc};

use tollway_protocol::{
    AccountId, Block, Code, Finality, Height, Position, Receipt, Rules, SignedTransfer,
    api::{
        self, Entries, EntriesQuery, FEED_ENTRIES_MAX, FEED_PAYMENTS_MAX, FeedEntry, FeedPage,
        FeedQuery, Hex,
    },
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

/// `None` for genesis. The caller may use only the transfers at `indexes`.
pub async fn executed(
    history: &History,
    height: Height,
    indexes: Range<u32>,
) -> Result<Option<ExecutedBlock>, Rejection> {
    tips::reaching(&history.node, height).await?;
    if height == Height::GENESIS {
        return Ok(None);
    }
    let block = history.block_for(height, indexes).await?;
    let tip = history.node.tip.get();
    let Execution { rules, accounts, openings, .. } =
        history.execution(height, tip.as_deref()).await?;
    Ok(Some(ExecutedBlock { block, rules, accounts, openings }))
}

pub async fn feed(history: &History, query: FeedQuery) -> Result<FeedPage, Rejection> {
    let FeedQuery { height, index, limit } = query;
    let limit = limit.unwrap_or(FEED_ENTRIES_MAX).clamp(1, FEED_ENTRIES_MAX);
    let executed = executed(history, height, index..index.saturating_add(limit)).await?;
    let block = summary(history, height).await?;
    check_cursor(Position { height, index }, block.transfers)?;
    let receipts = executed.iter().flat_map(ExecutedBlock::receipts);
    let mut filling = Filling::new(limit as usize);
    filling.extend(receipts.skip(index as usize));
    let entries = filling.entries;
    let next = FeedPage::cursor_after(&block, index + entries.len() as u32);
    Ok(FeedPage { block, entries, next })
}

/// The page ends at the limit, at the last executed block, before one that cannot be read, or once it has
/// taken a block interval.
pub async fn entries(history: &History, query: EntriesQuery) -> Result<Entries, Rejection> {
    let (node, start) = (&history.node, query.start());
    let limit = query.limit.unwrap_or(FEED_ENTRIES_MAX).clamp(1, FEED_ENTRIES_MAX) as usize;
    let due_at = node.host.clock() + node.spec.epoch_at(start.height).rules().block_interval();
    let read = async |Position { height, index }| {
        let examined = if query.account.is_some() { u32::MAX } else { limit as u32 };
        let executed = executed(history, height, index..index.saturating_add(examined)).await?;
        let executed = executed.expect("it is above genesis");
        Ok::<_, Rejection>((executed, history.finality(height).await?))
    };
    let (mut block, mut finality) = read(start).await?;
    check_cursor(start, finality.header.transfers)?;
    let (mut headers, mut filling, mut next) = (Vec::new(), Filling::new(limit), start);
    loop {
        headers.push(finality.header.clone());
        let rest = block.receipts().skip(next.index as usize);
        let wanted = rest.filter(|(signed, receipt)| {
            query.account.is_none_or(|account| concerns(account, signed, receipt))
        });
        filling.extend(wanted);
        let last = filling.entries.last().filter(|_| filling.is_full());
        next = match last.map(|last| last.receipt.position.index + 1) {
            Some(index) if index < finality.header.transfers => Position { index, ..next },
            _ => Position { height: next.height.next(), index: 0 },
        };
        let goes_on = !filling.is_full()
            && headers.len() < api::PAGE_BLOCKS_MAX
            && node.host.clock() < due_at
            && node.tip.get().is_some_and(|tip| tip.executed.height() >= next.height);
        if !goes_on {
            break;
        }
        let Ok(following) = read(next).await else { break };
        (block, finality) = following;
    }
    let blocks = headers.iter().map(Into::into).collect();
    let header = headers.remove(0);
    let descendants = headers.into_iter().chain(finality.descendants.iter().cloned()).collect();
    let entries = filling.entries;
    Ok(Entries { blocks, proof: Hex(Finality { header, descendants, ..finality }), entries, next })
}

/// A page's entries so far.
struct Filling {
    entries: Vec<FeedEntry>,
    limit: usize,
    payments: usize,
}

impl Filling {
    fn new(limit: usize) -> Self {
        Self { entries: Vec::new(), limit, payments: 0 }
    }

    fn is_full(&self) -> bool {
        self.entries.len() >= self.limit || self.payments >= FEED_PAYMENTS_MAX
    }

    fn extend<'a>(&mut self, mut executed: impl Iterator<Item = (&'a SignedTransfer, Receipt)>) {
        while !self.is_full()
            && let Some((&signed, receipt)) = executed.next()
        {
            self.payments += signed.transfer.payments().count();
            self.entries.push(FeedEntry { transfer: signed.into(), receipt });
        }
    }
}

fn concerns(account: AccountId, signed: &SignedTransfer, receipt: &Receipt) -> bool {
    signed.transfer.concerned().any(|named| named == account) || receipt.opened == Some(account)
}

fn check_cursor(Position { height, index }: Position, transfers: u32) -> Result<(), Rejection> {
    if index > 0 && index >= transfers {
        let detail = format!("block {height} has {transfers} transfers");
        return Err(Rejection::because(Code::NotFound, detail));
    }
    Ok(())
}
