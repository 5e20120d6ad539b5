//! `tollway migrate`: brings a stopped node from before 0.1.0 up to date.
//!
//! Format 3 keeps its chain. Format 1 gets a new genesis with the same validators, rules and accounts, and
//! its history as CSV files. Nothing is deleted, and after a crash the same command finishes the work.

use std::{
    fmt, fs,
    io::Write,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::Serialize;
use tollway_daemon::Config;
use tollway_datadir::{
    Folder, OLD_DATA, OLD_NETWORK, data_folder,
    migrate::{
        format_1::{OldBlock, OldChain},
        format_3, format_of, lock_folder,
    },
    read_json, secret_file,
};
use tollway_host::{
    durable::{self, NewFile, Readers},
    owner,
};
use tollway_node::UnusedKey;
use tollway_protocol::{
    AccountId, ChainSpec, Genesis, Hash, Height, Payee, PublicKey, ValidatorSecret,
};

use crate::{
    export::Table,
    setup::{accounts::Accounts, create_folder, found},
    state_proof::ACCOUNTS_FILE,
};

/// Where new files are made, before they take the old ones' places.
const DRAFTS: &str = "migrating";

/// Genesis is last, so it is new only once the others are.
const NETWORK_FILES: [&str; 3] = ["accounts.keys", "accounts.balances", "genesis.json"];

#[derive(Args)]
pub struct Options {
    /// The node's folder. The whole network must be stopped.
    #[arg(long)]
    dir: PathBuf,
    /// For format 1: copies of other nodes' data folders, which may hold blocks that this node lacks.
    #[arg(long, value_name = "DATA", num_args = 1..)]
    with: Vec<PathBuf>,
    /// For format 1: the operators' word that no node has committed a block above this.
    #[arg(long, value_name = "HEIGHT")]
    through: Option<u64>,
}

#[derive(Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Migrated {
    UpToDate,
    SameChain,
    NewChain { network: Hash, history: PathBuf },
}

pub fn run(options: &Options) -> Result<Migrated> {
    owner::keep_nodes(&options.dir);
    spell_out_minutes(&Config::path(&options.dir))?;
    let (dir, config) = (&options.dir, Config::read(&options.dir)?);
    let (folder, data) = (Folder::new(dir.join(&config.network)), dir.join("data"));
    owner::keep(folder.path(), None);
    let genesis: Genesis = read_json(&folder.path().join("genesis.json"))?;
    if genesis.version == 1 || format_of(&data)? == Some(1) || dir.join(DRAFTS).try_exists()? {
        let spec = renew_network(&folder, genesis.version == 1, options)?;
        write_first_accounts(&folder)?;
        renew_data(dir, &config, &spec)?;
        let history = folder.path().join(OLD_NETWORK);
        return Ok(Migrated::NewChain { network: spec.id(), history });
    }
    let _lock = lock_folder(&data).context("the node has to be stopped first")?;
    // Earlier releases migrated without it.
    if folder.path().join(OLD_NETWORK).is_dir() {
        write_first_accounts(&folder)?;
    }
    let has_changed = format_3::migrate(&data, folder.spec()?.id())
        .with_context(|| format!("cannot migrate {}", data.display()))?;
    Ok(if has_changed { Migrated::SameChain } else { Migrated::UpToDate })
}

/// The old programs wrote a retention of `"12m"`, which today's refuses as unclear.
fn spell_out_minutes(config: &Path) -> Result<()> {
    let rewrite = || {
        let text = fs::read_to_string(config)?;
        let minutes = |line: &str| {
            line.strip_prefix("retention = \"")?.strip_suffix("m\"")?.parse::<u64>().ok()
        };
        let Some(minutes) = text.lines().find_map(minutes) else { return Ok(()) };
        let [old, new] = ["m", " minutes"].map(|unit| format!("retention = \"{minutes}{unit}\""));
        let mut file = NewFile::begin(config, Readers::Anyone)?;
        file.write_all(text.replace(&old, &new).as_bytes())?;
        file.replace()
    };
    rewrite().with_context(|| format!("cannot update {}", config.display()))
}

/// Writes the new genesis, or checks that the one which is there has all that this node holds.
fn renew_network(folder: &Folder, is_old: bool, options: &Options) -> Result<ChainSpec> {
    let (old, drafts) = (folder.path().join(OLD_NETWORK), folder.path().join(DRAFTS));
    let _lock = lock_folder(&old).context("another `tollway migrate` is running")?;
    for name in NETWORK_FILES {
        if is_old && !old.join(name).try_exists()? {
            let kept = fs::hard_link(folder.path().join(name).canonicalize()?, old.join(name));
            kept.and_then(|()| durable::sync_name(&old.join(name)))
                .with_context(|| format!("cannot keep {name} in {}", old.display()))?;
        }
    }
    let chain = read_chain(folder, options)?;
    remove_drafts(&drafts)?;
    let Genesis { name, rules, validators, .. } = chain.genesis.clone();
    let spec =
        found(&Folder::new(&drafts), &name, rules, validators, accounts(&chain)?, Readers::Anyone)?;
    if is_old {
        write_history(&chain, &drafts)?;
        for name in ["blocks.csv", "transfers.csv", "balances.csv"] {
            rename(&drafts.join(name), &old.join(name))?;
        }
        for name in NETWORK_FILES {
            rename(&drafts.join(name), &folder.path().join(name))?;
        }
    }
    remove_drafts(&drafts)?;
    ensure!(
        folder.spec()?.id() == spec.id(),
        "this node's blocks lead to other accounts than the new genesis has. If the new chain has not \
         begun, copy the files of {} back, and migrate again with every node's data",
        old.display()
    );
    Ok(spec)
}

fn read_chain(folder: &Folder, options: &Options) -> Result<OldChain> {
    // A test network's other nodes may be in the same folder.
    let siblings = folder.cluster().map(|cluster| cluster.nodes).unwrap_or_default();
    let siblings = siblings.into_iter().map(|node| folder.path().join(node.dir));
    let old_data = |dir: PathBuf| {
        let mut folders = [OLD_DATA, "data"].into_iter().map(|name| dir.join(name));
        folders.find(|data| data.join("blocks").is_dir())
    };
    let siblings = Vec::from_iter(siblings.map(old_data));
    let has_all = !siblings.is_empty() && siblings.iter().all(Option::is_some);
    let own = siblings.into_iter().flatten().chain(old_data(options.dir.clone()));
    let mut data_folders = Vec::new();
    for data in own.chain(options.with.clone()) {
        ensure!(data.join("blocks").is_dir(), "{} is not a node's data folder", data.display());
        data_folders.push(data.canonicalize()?);
    }
    data_folders.sort();
    data_folders.dedup();
    let locks = data_folders.iter().map(|data| lock_folder(data));
    let _locks = locks.collect::<Result<Vec<_>>>().context("every node has to be stopped first")?;

    let chain = OldChain::read(&folder.path().join(OLD_NETWORK), &data_folders)?;
    let height = chain.state.height();
    match options.through.map(Height) {
        Some(through) => ensure!(
            through == height,
            "the last committed block in this data is {height}, and not {through}"
        ),
        None => ensure!(
            has_all,
            "the last committed block in this data is {height}, and another node may have a later one. \
             Compare with every operator. Then add --through and the highest, and if that is above \
             {height}, --with and a copy of that node's data"
        ),
    }
    Ok(chain)
}

fn accounts(OldChain { state, .. }: &OldChain) -> Result<Accounts> {
    let (mut keys, mut balances) = (Vec::new(), Vec::new());
    for account in (0..state.accounts()).map(AccountId) {
        keys.extend(state.key(account)?.map(|key| key.0));
        balances.extend(state.balance(account));
    }
    Ok(Accounts { keys: keys.into_flattened().into(), balances, is_export: false, profiles: None })
}

/// The list that `join` checks the new genesis against.
fn write_first_accounts(folder: &Folder) -> Result<()> {
    let (out, spec) = (folder.path().join(OLD_NETWORK), folder.spec()?);
    if out.join(ACCOUNTS_FILE).try_exists()? {
        return Ok(());
    }
    let (keys, balances) =
        (folder.account_keys(spec.genesis())?, folder.account_balances(spec.genesis())?);
    let mut table = Table::create(&out, ACCOUNTS_FILE, "key,balance,account")?;
    for (account, (key, balance)) in
        keys.as_chunks().0.iter().zip(balances.as_chunks().0).enumerate()
    {
        writeln!(table.rows, "{},{},{account}", PublicKey(*key), u64::from_le_bytes(*balance))?;
    }
    table.finish()
}

/// The files that the old program's `export` wrote.
fn write_history(chain: &OldChain, out: &Path) -> Result<()> {
    let mut blocks =
        Table::create(out, "blocks.csv", "height,hash,time_ms,transfers,carried_root,state_root")?;
    let mut table =
        Table::create(out, "transfers.csv", "height,index,id,from,to,amount,fee_limit,fee")?;
    for block in chain.blocks() {
        let OldBlock { header, transfers, after } = block?;
        let (height, hash, time, count) =
            (header.height, header.hash(), header.time.0, header.transfers);
        writeln!(
            blocks.rows,
            "{height},{hash},{time},{count},{},{}",
            header.carried.root(),
            after.root()
        )?;
        let openings = transfers.iter().filter(|it| matches!(it.to, Payee::New(_))).count();
        let mut opened = (after.accounts - openings as u32..).map(AccountId);
        for (index, it) in transfers.iter().enumerate() {
            let to = match it.to {
                Payee::Account(to) => to,
                _ => opened.next().expect("the numbers have no end"),
            };
            let (id, from, fee) = (it.id, it.from, it.fee(&chain.genesis.rules));
            writeln!(
                table.rows,
                "{height},{index},{id},{from},{to},{},{},{fee}",
                it.amount, it.fee_limit
            )?;
        }
    }
    let mut balances = Table::create(out, "balances.csv", "account,balance")?;
    for account in (0..chain.state.accounts()).map(AccountId) {
        writeln!(balances.rows, "{account},{}", chain.state.balance(account).unwrap_or_default())?;
    }
    [blocks, table, balances].into_iter().try_for_each(Table::finish)
}

/// The new folder is made before the old one moves. So a key is marked as unused only once.
fn renew_data(dir: &Path, config: &Config, spec: &ChainSpec) -> Result<()> {
    let (data, old, drafts) = (dir.join("data"), dir.join(OLD_DATA), dir.join(DRAFTS));
    if !old.try_exists()? {
        remove_drafts(&drafts)?;
        create_folder(&drafts.join("data"))?;
        let secret = ValidatorSecret::from_seed(secret_file::read(&dir.join(&config.key))?);
        let mut validators = spec.genesis().validators.iter();
        if let Some(number) = validators.position(|it| it.identity == secret.public().identity) {
            data_folder::mark_key_as_unused(&drafts, UnusedKey::new(spec, number))?;
        }
        create_folder(&data)?;
        rename(&data, &old)?;
    }
    if drafts.join("data").try_exists()? {
        rename(&drafts.join("data"), &data)?;
    }
    remove_drafts(&drafts)
}

fn rename(from: &Path, to: &Path) -> Result<()> {
    let renamed = fs::rename(from, to).and_then(|()| durable::sync_name(to));
    renamed.with_context(|| format!("cannot move {} to {}", from.display(), to.display()))
}

fn remove_drafts(drafts: &Path) -> Result<()> {
    if drafts.try_exists()? {
        let removed = fs::remove_dir_all(drafts).and_then(|()| durable::sync_name(drafts));
        removed.with_context(|| format!("cannot remove {}", drafts.display()))?;
    }
    Ok(())
}

impl fmt::Display for Migrated {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::UpToDate => write!(formatter, "The node needs no migration."),
            Self::SameChain => write!(formatter, "Migrated the node, with its chain and history."),
            Self::NewChain { network, history } => write!(
                formatter,
                "Carried every account and rule over to a new chain, {network}.\n\
                 Every operator must see that id. Give clients the new genesis.json.\n\
                 The old chain's blocks and transfers are in {}, and its data is in {OLD_DATA}.\n\
                 A node that joins later needs the {ACCOUNTS_FILE} that is beside those blocks.",
                history.display()
            ),
        }
    }
}
