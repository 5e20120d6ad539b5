//! `tollway export`: one node's ledger as three CSV files.
//!
//! The balances come first, in one answer from one height. Committed blocks never change, so those
//! up to that height agree with them however far the chain has moved on.

use std::{
    fmt,
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use clap::{Args, value_parser};
use futures::{StreamExt, stream};
use serde::Serialize;
use tollway_client::{Error, Node};
use tollway_protocol::{Code, Height, Payee, SignedTransfer, api::Block};

use crate::output::progress;

/// Blocks being fetched at once. Each may be tens of megabytes.
const BLOCKS_IN_FLIGHT: usize = 4;

const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

const LAST_RESORT: &str = "If its chain cannot go on, stop it and use `tollway export-state`";

#[derive(Args)]
pub struct Options {
    /// The node's API.
    #[arg(long, value_name = "URL")]
    node: String,
    /// The folder for blocks.csv, transfers.csv and balances.csv.
    #[arg(long)]
    out: PathBuf,
    /// The first block.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    from: u64,
}

#[derive(Serialize)]
pub struct Exported {
    out: PathBuf,
    first_height: Height,
    last_height: Height,
    transfers: u64,
    accounts: u32,
}

#[tokio::main]
pub async fn run(options: Options) -> Result<Exported> {
    let node = Node::trusted(&options.node).await?;
    ensure!(!node.status().await?.conflicting_chain, "the node has halted. {LAST_RESORT}");
    let result = export(&node, &options).await;
    let code = result.as_ref().err().and_then(|error| error.downcast_ref::<Error>()?.code());
    ensure!(
        code != Some(Code::Pruned),
        "the node has pruned the blocks below {}: give a later --from, or ask a follower",
        node.status().await?.earliest_height.unwrap_or_default()
    );
    if code == Some(Code::NotReady)
        && let Some(gap) =
            node.status().await?.gaps.iter().find(|gap| gap.last_height.0 >= options.from)
    {
        bail!("the node lacks {gap}, and is fetching them: try later, or ask another follower");
    }
    result
}

async fn export(node: &Node, Options { out, from, .. }: &Options) -> Result<Exported> {
    let balances = with_retries(|| node.balances()).await;
    let (state, balances) =
        balances.with_context(|| format!("the node gives no balances. {LAST_RESORT}"))?;
    ensure!(*from <= state.height.0 + 1, "the node has only executed up to block {}", state.height);

    fs::create_dir_all(out).with_context(|| format!("cannot create {}", out.display()))?;
    let mut blocks_file =
        Table::create(out, "blocks.csv", "height,hash,time_ms,transfers,carried_root,state_root")?;
    let mut transfers_file =
        Table::create(out, "transfers.csv", "height,index,id,from,to,amount,fee_limit,fee")?;
    let mut balances_file = Table::create(out, "balances.csv", "account,balance")?;

    let bar = progress("exporting blocks", state.height.0 + 1 - from);
    let fetch = |height| tokio::spawn(fetch_block(node.clone(), Height(height)));
    let mut blocks = stream::iter(*from..=state.height.0).map(fetch).buffered(BLOCKS_IN_FLIGHT);
    let (mut previous, mut total) = (None, 0);
    while let Some(fetched) = blocks.next().await {
        let (block, rows) = fetched??;
        let Block { height, hash, parent, time_ms, transfers, carried_root, .. } = block;
        let root = if height == state.height { Some(state.root()) } else { block.state_root };
        let root = root.with_context(|| format!("the node has no root for block {height}"))?;
        let is_one_chain = previous.is_none_or(|previous| previous == parent)
            && block.state_root.is_none_or(|reported| reported == root);
        ensure!(is_one_chain, "the node contradicts itself at block {height}");
        writeln!(blocks_file.rows, "{height},{hash},{time_ms},{transfers},{carried_root},{root}")?;
        transfers_file.rows.write_all(&rows)?;
        (previous, total) = (Some(hash), total + u64::from(transfers));
        bar.inc(1);
    }
    for (account, balance) in balances.iter().enumerate() {
        writeln!(balances_file.rows, "{account},{balance}")?;
    }
    [blocks_file, transfers_file, balances_file].into_iter().try_for_each(Table::finish)?;
    Ok(Exported {
        out: out.clone(),
        first_height: Height(*from),
        last_height: state.height,
        transfers: total,
        accounts: state.accounts,
    })
}

/// A block, and its lines of `transfers.csv`.
async fn fetch_block(node: Node, height: Height) -> Result<(Block, Bytes)> {
    let block = with_retries(|| node.block(height)).await?;
    if block.transfers == 0 {
        return Ok((block, Bytes::new()));
    }
    let transfers = with_retries(|| node.block_transfers(height)).await?;
    ensure!(transfers.len() == block.transfers as usize, "block {height} is cut short");
    let opens = |signed: &&SignedTransfer| matches!(signed.transfer.to, Payee::New(_));
    let mut opened = match transfers.iter().filter(opens).count() as u32 {
        0 => 0..0,
        openings => {
            let accounts = accounts_after(&node, height).await?;
            accounts.saturating_sub(openings)..accounts
        }
    };
    let mut rows = Vec::new();
    for (index, SignedTransfer { transfer, .. }) in transfers.iter().enumerate() {
        let to = match transfer.to {
            Payee::Account(account) => account.0,
            Payee::New(_) => opened.next().context("more accounts were opened than exist")?,
        };
        let (id, from, amount) = (transfer.id, transfer.from, transfer.amount);
        let (fee_limit, fee) = (transfer.fee_limit, transfer.fee(node.spec().rules()));
        writeln!(rows, "{height},{index},{id},{from},{to},{amount},{fee_limit},{fee}")?;
    }
    Ok((block, rows.into()))
}

/// How many accounts there are after a block, which the header k blocks later says.
async fn accounts_after(node: &Node, height: Height) -> Result<u32> {
    let later = with_retries(|| node.block(height.plus(node.spec().rules().k))).await?;
    Ok(later.finality.context("a committed block has no proof")?.0.header.carried.accounts)
}

/// Asks again for a while, if the node is busy or does not have it yet.
async fn with_retries<T, Reading>(read: impl Fn() -> Reading) -> Result<T, Error>
where
    Reading: Future<Output = Result<T, Error>>,
{
    let deadline = Instant::now() + TIMEOUT;
    let may_pass = |code: Code| code.is_retryable() || code == Code::NotFound;
    loop {
        match read().await {
            Err(error) if error.code().is_some_and(may_pass) && Instant::now() < deadline => {
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            result => return result,
        }
    }
}

/// A CSV file that gets its name only once it is whole.
pub struct Table {
    path: PathBuf,
    pub rows: BufWriter<File>,
}

impl Table {
    pub fn create(folder: &Path, name: &str, header: &str) -> Result<Self> {
        let path = folder.join(name);
        let file = File::create(path.with_added_extension("partial"));
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        let mut rows = BufWriter::with_capacity(1 << 20, file);
        writeln!(rows, "{header}")?;
        Ok(Self { path, rows })
    }

    pub fn finish(mut self) -> Result<()> {
        self.rows.flush()?;
        Ok(fs::rename(self.path.with_added_extension("partial"), &self.path)?)
    }
}

impl fmt::Display for Exported {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { out, first_height, last_height, transfers, accounts } = self;
        write!(
            formatter,
            "Wrote blocks {first_height} to {last_height}, {transfers} transfers and {accounts} balances to {}.",
            out.display()
        )
    }
}
