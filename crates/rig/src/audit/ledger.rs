//! A node's account of the ledger, from its API or from the files that `tollway export` wrote.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::header::ACCEPT;
use tollway_protocol::{
    AccountId, Hash, Height, Payee, Position, SignedTransfer, StateSummary, TransferId, api,
    decode, stream::CONTENT_TYPE,
};

use crate::{
    probe::Probe,
    table::{self, Fields},
    trace::Terms,
};

const BLOCKS_FETCHED_AT_ONCE: usize = 4;

/// Stands for the payee of a transfer that opens an account, whose number only a replay can tell.
pub const OPENED: AccountId = AccountId(u32::MAX - 1);

/// An unbroken run of blocks.
#[derive(Clone)]
pub struct Ledger {
    pub first: Height,
    pub blocks: Vec<Block>,
    /// Every balance after the last block.
    pub balances: Vec<u64>,
}

#[derive(Clone)]
pub struct Block {
    pub hash: Hash,
    pub carried_root: Hash,
    pub state_root: Option<Hash>,
    pub transfers: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub id: TransferId,
    pub terms: Terms,
}

impl Ledger {
    pub fn starting_at(first: Height) -> Self {
        Self { first, blocks: Vec::new(), balances: Vec::new() }
    }

    /// The height after the last block.
    pub fn end(&self) -> Height {
        self.first.plus(self.blocks.len() as u64)
    }

    pub fn block(&self, height: Height) -> Option<&Block> {
        self.blocks.get(height.0.checked_sub(self.first.0)? as usize)
    }

    pub fn get(&self, position: Position) -> Option<&Entry> {
        self.block(position.height)?.transfers.get(position.index as usize)
    }

    pub fn by_height(&self) -> impl Iterator<Item = (Height, &Block)> {
        (self.first.0..).map(Height).zip(&self.blocks)
    }

    /// Adds the blocks up to `last`.
    pub async fn extend(&mut self, node: &Probe, last: Height) -> Result<()> {
        let heights = stream::iter(self.end().0..=last.0);
        let fetch = |height| tokio::spawn(fetch_block(node.clone(), Height(height)));
        let mut blocks = heights.map(fetch).buffered(BLOCKS_FETCHED_AT_ONCE);
        while let Some(block) = blocks.try_next().await? {
            self.blocks.push(block?);
        }
        Ok(())
    }

    /// Adds the node's present balances, and the blocks that lead to them.
    pub async fn complete(&mut self, node: &Probe) -> Result<()> {
        let body = node.get("/v1/balances").await?.bytes().await?;
        let mut rest = &body[..];
        let state = StateSummary::deserialize(&mut rest)?;
        self.balances = rest.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
        self.extend(node, state.height).await
    }

    pub fn read_export(folder: &Path) -> Result<Self> {
        let columns = "height,hash,time_ms,transfers,carried_root,state_root";
        let blocks = table::read(&folder.join("blocks.csv"), columns, block_line)?;
        let (heights, blocks): (Vec<Height>, _) = blocks.collect::<Result<_>>()?;
        let first = *heights.first().context("the export has no blocks")?;
        ensure!(heights.iter().zip(first.0..).all(|(at, due)| at.0 == due), "a block is missing");

        let mut ledger = Self { first, blocks, balances: Vec::new() };
        let columns = "height,index,id,from,to,amount,fee_limit";
        for line in table::read(&folder.join("transfers.csv"), columns, transfer_line)? {
            let (position, entry) = line?;
            let block = ledger.blocks.get_mut(position.height.above(first) as usize);
            let block = block.filter(|block| block.transfers.len() == position.index as usize);
            block.with_context(|| format!("{position:?} is out of place"))?.transfers.push(entry);
        }
        let balance = |fields: &mut Fields<'_>| fields.text().and_then(|_| fields.parse::<u64>());
        let balances = table::read(&folder.join("balances.csv"), "account,balance", balance)?;
        ledger.balances = balances.collect::<Result<_>>()?;
        Ok(ledger)
    }
}

async fn fetch_block(node: Probe, height: Height) -> Result<Block> {
    let header: api::Block = node.json(&format!("/v1/blocks/{height}")).await?;
    let request = node.request(&format!("/v1/blocks/{height}/transfers"));
    let answer = request.header(ACCEPT, CONTENT_TYPE).send().await?.error_for_status()?;
    let transfers: Vec<SignedTransfer> = decode(&answer.bytes().await?)?;
    ensure!(transfers.len() == header.transfers as usize, "block {height} is miscounted");
    let entry = |SignedTransfer { transfer, .. }: &SignedTransfer| {
        let to = match transfer.to {
            Payee::Account(account) => account,
            Payee::New(_) => OPENED,
        };
        let (amount, fee_limit) = (transfer.amount, transfer.fee_limit);
        Entry { id: transfer.id, terms: Terms { from: transfer.from, to, amount, fee_limit } }
    };
    Ok(Block {
        hash: header.hash,
        carried_root: header.carried_root,
        state_root: header.state_root,
        transfers: transfers.iter().map(entry).collect(),
    })
}

fn block_line(fields: &mut Fields<'_>) -> Result<(Height, Block)> {
    let (height, hash) = (fields.parse()?, fields.parse()?);
    let (_time_ms, _transfers) = (fields.text()?, fields.text()?);
    let (carried_root, state_root) = (fields.parse()?, Some(fields.parse()?));
    Ok((height, Block { hash, carried_root, state_root, transfers: Vec::new() }))
}

fn transfer_line(fields: &mut Fields<'_>) -> Result<(Position, Entry)> {
    let position = Position { height: fields.parse()?, index: fields.parse()? };
    let id = fields.parse()?;
    let terms = Terms::new(fields.parse()?, fields.parse()?, fields.parse()?, fields.parse()?);
    Ok((position, Entry { id, terms }))
}
