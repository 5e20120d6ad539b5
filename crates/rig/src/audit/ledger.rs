//! A node's account of the ledger, from its API or from the files that `tollway export` wrote.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Context, Result, ensure};
use borsh::BorshDeserialize;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::header::ACCEPT;
use tollway_protocol::{
    AccountId, Hash, Height, Payee, Position, SignedTransfer, StateSummary, Timestamp, Transfer,
    TransferId, api, decode, stream::CONTENT_TYPE,
};

use crate::{
    probe::Probe,
    table::{self, Fields},
    trace::Terms,
};

const BLOCKS_FETCHED_AT_ONCE: usize = 4;

/// Stands for the payee of a transfer that opens an account, whose number only a replay can tell.
pub const OPENED: AccountId = AccountId(u32::MAX - 1);

/// Stands for the payee of a transfer with terms, which its block has whole.
pub const WITH_TERMS: AccountId = AccountId(u32::MAX - 2);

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
    pub time: Timestamp,
    pub transfers: Vec<Entry>,
    /// Those of the transfers that have terms, by index.
    pub with_terms: BTreeMap<u32, Transfer>,
}

impl Block {
    fn push(&mut self, transfer: &Transfer) {
        if let Payee::Terms(_) = transfer.to {
            self.with_terms.insert(self.transfers.len() as u32, *transfer);
        }
        self.transfers.push(Entry::of(transfer));
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry {
    pub id: TransferId,
    pub terms: Terms,
}

impl Entry {
    fn of(&Transfer { from, to, amount, fee_limit, id, .. }: &Transfer) -> Self {
        let to = match to {
            Payee::Account(account) => account,
            Payee::New(_) => OPENED,
            Payee::Terms(_) => WITH_TERMS,
        };
        Self { id, terms: Terms { from, to, amount, fee_limit } }
    }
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
        let columns =
            "height,index,id,from,kind,signer,subject,amount,fee_limit,fee,reference,hold,signed";
        let mut actions = read_signed(&folder.join("actions.csv"), columns)?.into_iter().peekable();
        // An export by 0.3.0 has these among its actions.
        let (path, mut named_keys) = (folder.join("named-keys.csv"), BTreeMap::new());
        if path.try_exists()? {
            named_keys.extend(read_signed(&path, "height,index,key,signed")?);
        }
        let columns = "height,index,id,from,to,amount,fee_limit";
        for line in table::read(&folder.join("transfers.csv"), columns, transfer_line)? {
            let (position, entry) = line?;
            while let Some((at, transfer)) = actions.next_if(|(at, _)| *at < position) {
                ledger.block_ending_at(at)?.push(&transfer);
            }
            let block = ledger.block_ending_at(position)?;
            match named_keys.remove(&position) {
                Some(named) => {
                    let plain = Entry::of(&Transfer { to: named.to.with_key(None), ..named });
                    // An opening's row has the new account's number.
                    let to = if named.opens_account() { OPENED } else { entry.terms.to };
                    let listed = Entry { terms: Terms { to, ..entry.terms }, ..entry };
                    ensure!(plain == listed, "{position:?} differs in named-keys.csv");
                    block.push(&named);
                }
                None => block.transfers.push(entry),
            }
        }
        ensure!(named_keys.is_empty(), "named-keys.csv has a row that transfers.csv lacks");
        for (at, transfer) in actions {
            ledger.block_ending_at(at)?.push(&transfer);
        }
        let balance = |fields: &mut Fields<'_>| fields.text().and_then(|_| fields.parse::<u64>());
        let balances = table::read(&folder.join("balances.csv"), "account,balance", balance)?;
        ledger.balances = balances.collect::<Result<_>>()?;
        Ok(ledger)
    }

    fn block_ending_at(&mut self, position: Position) -> Result<&mut Block> {
        let block = self.blocks.get_mut(position.height.above(self.first) as usize);
        let block = block.filter(|block| block.transfers.len() == position.index as usize);
        block.with_context(|| format!("{position:?} is out of place"))
    }
}

/// A file whose rows begin with a position and end with a signed transfer.
fn read_signed(path: &Path, columns: &'static str) -> Result<Vec<(Position, Transfer)>> {
    let between = columns.split(',').count() - 3;
    let line = move |fields: &mut Fields<'_>| {
        let position = Position { height: fields.parse()?, index: fields.parse()? };
        (0..between).try_for_each(|_| fields.text().map(drop))?;
        Ok((position, decode::<SignedTransfer>(&hex::decode(fields.text()?)?)?.transfer))
    };
    table::read(path, columns, line)?.collect()
}

async fn fetch_block(node: Probe, height: Height) -> Result<Block> {
    let header: api::Block = node.json(&format!("/v1/blocks/{height}")).await?;
    let request = node.request(&format!("/v1/blocks/{height}/transfers"));
    let answer = request.header(ACCEPT, CONTENT_TYPE).send().await?.error_for_status()?;
    let transfers: Vec<SignedTransfer> = decode(&answer.bytes().await?)?;
    ensure!(transfers.len() == header.transfers as usize, "block {height} is miscounted");
    let mut block = Block {
        hash: header.hash,
        carried_root: header.carried_root,
        state_root: header.state_root,
        time: header.time_ms,
        transfers: Vec::with_capacity(transfers.len()),
        with_terms: BTreeMap::new(),
    };
    transfers.iter().for_each(|signed| block.push(&signed.transfer));
    Ok(block)
}

fn block_line(fields: &mut Fields<'_>) -> Result<(Height, Block)> {
    let (height, hash) = (fields.parse()?, fields.parse()?);
    let (time, _transfers) = (fields.parse()?, fields.text()?);
    let (carried_root, state_root) = (fields.parse()?, Some(fields.parse()?));
    let (transfers, with_terms) = Default::default();
    Ok((height, Block { hash, carried_root, state_root, time, transfers, with_terms }))
}

fn transfer_line(fields: &mut Fields<'_>) -> Result<(Position, Entry)> {
    let position = Position { height: fields.parse()?, index: fields.parse()? };
    let id = fields.parse()?;
    let terms = Terms::new(fields.parse()?, fields.parse()?, fields.parse()?, fields.parse()?);
    Ok((position, Entry { id, terms }))
}
