//! `tollway export`: one node's ledger as CSV files.
//!
//! The balances come first, in one answer from one height. Committed blocks never change, so those
//! up to that height agree with them however far the chain has moved on.

use std::{
    fmt,
    io::Write,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use backon::{ExponentialBuilder, Retryable};
use clap::{Args, value_parser};
use futures::{StreamExt, stream};
use serde::Serialize;
use tollway_client::{Error, Node};
use tollway_host::durable::{NewFile, Readers};
use tollway_protocol::{
    Action, Code, Height, HoldId, Payee, Position, Posting, SignedTransfer, Terms,
    api::{Block, Problem},
    encode,
};

use crate::{
    credentials::{self, CredentialOption},
    output::progress,
    reference_cell,
    setup::create_folder,
};

/// Blocks or transfers being fetched at once. A block may be tens of megabytes.
pub const READS_IN_FLIGHT: usize = 4;

const TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

/// Outlasts a limit that is counted by the minute.
const RATE_LIMIT_TIMEOUT: Duration = Duration::from_secs(120);
const PROXY_PAUSE_MAX: Duration = Duration::from_secs(5);

const BLOCKS_FILE: &str = "blocks.csv";
const TRANSFERS_FILE: &str = "transfers.csv";
const ACTIONS_FILE: &str = "actions.csv";
const POSTINGS_FILE: &str = "postings.csv";
const NAMED_KEYS_FILE: &str = "named-keys.csv";
const BALANCES_FILE: &str = "balances.csv";

const LAST_RESORT: &str = "If its chain cannot go on, stop it and use `tollway export-state`";

#[derive(Args)]
pub struct Options {
    /// The node's API.
    #[arg(long, value_name = "URL")]
    node: String,
    /// The folder for blocks.csv, transfers.csv, actions.csv, postings.csv, named-keys.csv and
    /// balances.csv. It must have none of them yet.
    #[arg(long)]
    out: PathBuf,
    /// The first block.
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    from: u64,
    /// The last block. balances.csv is then left out, since a node has only its latest balances
    /// [default: the last that the node has executed]
    #[arg(long, value_name = "HEIGHT")]
    through: Option<u64>,
    #[command(flatten)]
    credential: CredentialOption,
}

#[derive(Serialize)]
pub struct Exported {
    out: PathBuf,
    first_height: Height,
    last_height: Height,
    transfers: u64,
    /// Null if no balances were written.
    accounts: Option<u32>,
}

#[tokio::main]
pub async fn run(options: Options) -> Result<Exported> {
    for name in
        [BLOCKS_FILE, TRANSFERS_FILE, ACTIONS_FILE, POSTINGS_FILE, NAMED_KEYS_FILE, BALANCES_FILE]
    {
        let path = options.out.join(name);
        ensure!(!path.try_exists()?, "{} exists: give another --out", path.display());
    }
    let signer = options.credential.signer(None)?;
    let node = with_retries(|| Node::trusted(&options.node)).await?.with_signer(signer);
    ensure!(
        !with_retries(|| node.status()).await?.conflicting_chain,
        "the node has halted. {LAST_RESORT}"
    );
    let result = export(&node, &options).await;
    let code = result.as_ref().err().and_then(|error| error.downcast_ref::<Error>()?.code());
    ensure!(
        code != Some(Code::Pruned),
        "the node has pruned the blocks below {}: give a later --from, or ask a follower. To \
         export blocks that it keeps below a gap, end below the gap with --through",
        with_retries(|| node.status()).await?.earliest_height.unwrap_or_default()
    );
    if code == Some(Code::NotReady)
        && let Some(gap) = with_retries(|| node.status())
            .await?
            .gaps
            .iter()
            .find(|gap| gap.last_height.0 >= options.from)
    {
        bail!(
            "the node lacks {gap}, and is fetching them: try later, or ask another follower. To end just \
             below a gap that nobody can fill, set `history.first_height` first"
        );
    }
    result.map_err(|error| credentials::advise(error, "--credential"))
}

async fn export(node: &Node, Options { out, from, through, .. }: &Options) -> Result<Exported> {
    let (last_height, latest) = match through {
        Some(height) => {
            let ordered = with_retries(|| node.status()).await?.ordered_height;
            // The node waits for the close of a block that is open.
            let is_ordered = *height <= ordered.0 || node.block(Height(*height)).await.is_ok();
            ensure!(is_ordered, "the node has only ordered up to block {ordered}");
            ensure!(from <= height, "--through is below --from");
            (Height(*height), None)
        }
        None => {
            let latest = with_retries(|| node.balances()).await;
            let latest = match latest {
                Err(error) if error.code().is_some_and(Code::denies_access) => {
                    return Err(error.into());
                }
                latest => {
                    latest.with_context(|| format!("the node gives no balances. {LAST_RESORT}"))?
                }
            };
            let height = latest.0.height;
            ensure!(*from <= height.0 + 1, "the node has only executed up to block {height}");
            (height, Some(latest))
        }
    };

    // A node that is recovering may have blocks whose changes it has yet to fetch again.
    let last = with_retries(|| node.block(last_height)).await?;
    if last.finality.is_some_and(|finality| node.spec().is_marked(&finality.0.header)) {
        let learn = async || {
            if node.learn_epochs().await? < last_height {
                return Err(Error::Refused(Problem::new(Code::NotReady, 0).into()));
            }
            Ok(())
        };
        with_retries(learn).await?;
    }

    create_folder(out)?;
    let mut blocks_file =
        Table::create(out, BLOCKS_FILE, "height,hash,time_ms,transfers,carried_root,state_root")?;
    let mut transfers_file =
        Table::create(out, TRANSFERS_FILE, "height,index,id,from,to,amount,fee_limit,fee")?;
    let columns =
        "height,index,id,from,kind,signer,subject,amount,fee_limit,fee,reference,hold,signed";
    let mut actions_file = Table::create(out, ACTIONS_FILE, columns)?;
    let mut postings_file = Table::create(out, POSTINGS_FILE, "height,index,from,to,amount")?;
    let mut named_keys_file = Table::create(out, NAMED_KEYS_FILE, "height,index,key,signed")?;

    let bar = progress("exporting blocks", last_height.0 + 1 - from);
    let fetch = |height| tokio::spawn(fetch_block(node.clone(), Height(height)));
    let mut blocks = stream::iter(*from..=last_height.0).map(fetch).buffered(READS_IN_FLIGHT);
    let (mut previous, mut total) = (None, 0);
    while let Some(fetched) = blocks.next().await {
        let (block, rows) = fetched??;
        let Block { height, hash, parent, time_ms, transfers, carried_root, .. } = block;
        let root = match &latest {
            Some((state, _)) if state.height == height => Some(state.root()),
            _ => block.state_root,
        };
        // The roots of the last k blocks below a gap were in the blocks that are missing.
        ensure!(root.is_some() || through.is_some(), "the node has no root for block {height}");
        let is_one_chain = previous.is_none_or(|previous| previous == parent)
            && (block.state_root.is_none() || block.state_root == root);
        let root = root.map(|root| root.to_string()).unwrap_or_default();
        ensure!(is_one_chain, "the node contradicts itself at block {height}");
        writeln!(blocks_file.rows, "{height},{hash},{time_ms},{transfers},{carried_root},{root}")?;
        transfers_file.rows.write_all(&rows.transfers)?;
        actions_file.rows.write_all(&rows.actions)?;
        postings_file.rows.write_all(&rows.postings)?;
        named_keys_file.rows.write_all(&rows.named_keys)?;
        (previous, total) = (Some(hash), total + u64::from(transfers));
        bar.inc(1);
    }
    let mut tables =
        vec![blocks_file, transfers_file, actions_file, postings_file, named_keys_file];
    if let Some((_, balances)) = &latest {
        let mut balances_file = Table::create(out, BALANCES_FILE, "account,balance")?;
        for (account, balance) in balances.iter().enumerate() {
            writeln!(balances_file.rows, "{account},{balance}")?;
        }
        tables.push(balances_file);
    }
    tables.into_iter().try_for_each(Table::finish)?;
    Ok(Exported {
        out: out.clone(),
        first_height: Height(*from),
        last_height,
        transfers: total,
        accounts: latest.map(|(state, _)| state.accounts),
    })
}

/// One block's lines of each file. A transfer is in `transfers` if it is plain, and otherwise in `actions`.
#[derive(Default)]
struct Rows {
    transfers: Vec<u8>,
    actions: Vec<u8>,
    postings: Vec<u8>,
    /// The plain transfers that name their keys, again.
    named_keys: Vec<u8>,
}

async fn fetch_block(node: Node, height: Height) -> Result<(Block, Rows)> {
    let block = with_retries(|| node.block(height)).await?;
    if block.transfers == 0 {
        return Ok((block, Rows::default()));
    }
    let transfers = with_retries(|| node.block_transfers(height)).await?;
    ensure!(transfers.len() == block.transfers as usize, "block {height} is cut short");
    let mut opened = match openings(&transfers) {
        0 => 0..0,
        openings => {
            let before = accounts_before(&node, &block, openings).await?;
            before..before + openings
        }
    };
    let mut rows = Rows::default();
    for (index, signed @ SignedTransfer { transfer, .. }) in (0..).zip(&transfers) {
        let (id, fee_limit) = (transfer.id, transfer.fee_limit);
        let fee = transfer.fee(node.spec().epoch_at(height).rules());
        // Whether a transfer names its key has no bearing on what it does.
        let terms = match transfer.to.with_key(None) {
            Payee::Terms(terms) => Some(terms),
            Payee::Account(_) | Payee::New(_) => None,
        };
        for Posting { from, to, amount } in transfer.payments() {
            let to = to.map(|to| to.0).or_else(|| opened.next());
            let to = to.context("more accounts were opened than exist")?;
            match terms {
                None => writeln!(
                    rows.transfers,
                    "{height},{index},{id},{from},{to},{amount},{fee_limit},{fee}"
                )?,
                Some(_) => writeln!(rows.postings, "{height},{index},{from},{to},{amount}")?,
            }
        }
        let Some(Terms { reference, action, .. }) = terms else {
            if let Some(key) = transfer.signatory().key {
                writeln!(
                    rows.named_keys,
                    "{height},{index},{key},{}",
                    hex::encode(encode(signed))
                )?;
            }
            continue;
        };
        let (from, signer, amount) = (transfer.from, transfer.signer(), transfer.amount);
        let hold = match action {
            Action::Capture { payer, hold, .. } => {
                Some(HoldId { payer, payee: from, position: hold })
            }
            _ => HoldId::of(transfer, Position { height, index }),
        };
        let hold = hold.map(String::from).unwrap_or_default();
        let subject = transfer.subject().map(|account| account.to_string()).unwrap_or_default();
        let reference = reference_cell::write(reference);
        let (kind, signed) = (action.kind(), hex::encode(encode(signed)));
        writeln!(
            rows.actions,
            "{height},{index},{id},{from},{kind},{signer},{subject},{amount},{fee_limit},{fee},\
             {reference},{hold},{signed}"
        )?;
    }
    Ok((block, rows))
}

fn openings(transfers: &[SignedTransfer]) -> u32 {
    transfers.iter().filter(|signed| signed.transfer.opens_account()).count() as u32
}

/// How many accounts there were before `block`, which opened `opened` more.
async fn accounts_before(node: &Node, block: &Block, opened: u32) -> Result<u32> {
    let carried = |block: &Block| {
        let finality = block.finality.as_ref().context("a committed block has no proof")?;
        anyhow::Ok(finality.0.header.carried)
    };
    let carrier = block.height.plus(node.spec().k());
    let error = match with_retries(|| node.block(carrier)).await {
        Ok(carrier) => return Ok(carried(&carrier)?.accounts.saturating_sub(opened)),
        Err(error) => error,
    };
    if error.code().is_none() {
        return Err(error.into());
    }
    // The header that would say is missing, so count on from the state that this one carries.
    let base = carried(block)?;
    let mut accounts = base.accounts;
    for height in (base.height.0 + 1..block.height.0).map(Height) {
        accounts += openings(&with_retries(|| node.block_transfers(height)).await?);
    }
    Ok(accounts)
}

/// Asks again for a while, if the node or a proxy is busy, or the node does not have it yet, or closed the connection at a bound.
async fn with_retries<T, Reading>(read: impl Fn() -> Reading) -> Result<T, Error>
where
    Reading: Future<Output = Result<T, Error>>,
{
    let began_at = Instant::now();
    let patience = |error: &Error| match error {
        Error::Status(429) => RATE_LIMIT_TIMEOUT,
        _ => TIMEOUT,
    };
    let may_pass = |error: &Error| {
        // A proxy says 429 or 503 at its limit, and 502 or 504 if the node closed the connection or was slow.
        matches!(error, Error::Interrupted(_) | Error::Status(429 | 502..=504))
            || error.code().is_some_and(|code| code.is_retryable() || code == Code::NotFound)
    };
    let doubling =
        ExponentialBuilder::new().with_min_delay(RETRY_PAUSE).with_max_delay(PROXY_PAUSE_MAX);
    read.retry(doubling.without_max_times())
        .when(|error| may_pass(error) && began_at.elapsed() < patience(error))
        // Some proxies count the requests that they refuse.
        .adjust(
            |error, doubled| {
                if matches!(error, Error::Status(_)) { doubled } else { Some(RETRY_PAUSE) }
            },
        )
        .await
}

/// A CSV file that gets its name only once it is whole, and replaces no other.
pub struct Table {
    path: PathBuf,
    pub rows: NewFile,
}

impl Table {
    pub fn create(folder: &Path, name: &str, header: &str) -> Result<Self> {
        let path = folder.join(name);
        let rows = NewFile::begin(&path, Readers::Owner);
        let mut rows = rows.with_context(|| format!("cannot write {}", path.display()))?;
        writeln!(rows, "{header}")?;
        Ok(Self { path, rows })
    }

    pub fn finish(self) -> Result<()> {
        self.rows.finish().with_context(|| format!("cannot write {}", self.path.display()))
    }
}

impl fmt::Display for Exported {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { out, first_height, last_height, transfers, accounts } = self;
        let accounts = accounts.map_or("no".into(), |accounts| accounts.to_string());
        write!(
            formatter,
            "Wrote blocks {first_height} to {last_height}, {transfers} transfers and {accounts} balances to {}.",
            out.display()
        )
    }
}
