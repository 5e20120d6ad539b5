//! A real network, in which no secret leaves the machine that made it.
//!
//! Each operator runs `keygen` and publishes the card that it writes. Anyone assembles `genesis`
//! from the cards and the first accounts. Each operator then runs `join` with a copy of the result,
//! starts its node, and runs `begin`.

use std::{
    fmt,
    fs::{self, File},
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tollway_node::process::{
    Address, BeginOutcome, Config, Folder, Peer, consent_to_begin, data_folder, read_json,
    secret_file,
};
use tollway_protocol::{Amount, ChainSpec, Hash, PublicKey, Validator, ValidatorSecret};

use super::{Accounts, found, is_vacant, node_folder, rules::RuleOptions, write_json};
use crate::output::progress;

const CARD_FILE: &str = "card.json";

/// Addresses are beside genesis and not in it, so that a validator can move.
const ADDRESSES_FILE: &str = "addresses.json";

/// All that the others need to know of a node.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Card {
    address: Address,
    keys: Validator,
}

#[derive(Args)]
pub struct KeygenOptions {
    /// The node's folder, which gets node.key to keep and card.json to publish.
    #[arg(long)]
    dir: PathBuf,
    /// Where the other nodes will reach this one.
    #[arg(long, value_name = "HOST:PORT")]
    address: Address,
}

#[derive(Args)]
pub struct GenesisOptions {
    /// The folder to write, which holds no secret. Every node needs a copy.
    #[arg(long)]
    dir: PathBuf,
    /// The network's name.
    #[arg(long)]
    name: String,
    /// A CSV file of `key,balance`, a row for each account from 0. Account 0 collects the fees.
    #[arg(long, value_name = "FILE")]
    accounts: PathBuf,
    /// The validators' cards, in the order that numbers them.
    #[arg(required = true, value_name = "CARD")]
    cards: Vec<PathBuf>,
    #[command(flatten)]
    rules: RuleOptions,
}

#[derive(Args)]
pub struct JoinOptions {
    /// The folder that `keygen` made.
    #[arg(long)]
    dir: PathBuf,
    /// The folder that `genesis` made.
    #[arg(long)]
    network: PathBuf,
    /// Where to listen for clients.
    #[arg(long, default_value = "127.0.0.1:9001")]
    api: SocketAddr,
}

#[derive(Args)]
pub struct BeginOptions {
    /// The folder of the validator, which must be running.
    #[arg(long)]
    dir: PathBuf,
}

#[derive(Serialize)]
pub struct Consent {
    dir: PathBuf,
    outcome: BeginOutcome,
}

/// What operators compare, by some other channel, before they start.
#[derive(Serialize)]
pub struct Agreement {
    network: Hash,
    validators: usize,
    accounts: u32,
    supply: Amount,
}

pub fn keygen(options: KeygenOptions) -> Result<Card> {
    let seed = rand::random();
    node_folder::create(&options.dir, &seed)?;
    node_folder::start_list_of_networks(&options.dir)?;
    let card = Card { address: options.address, keys: ValidatorSecret::from_seed(seed).public() };
    write_json(&options.dir.join(CARD_FILE), &card)?;
    Ok(card)
}

pub fn genesis(options: &GenesisOptions) -> Result<Agreement> {
    ensure!(is_vacant(&options.dir)?, "{} is not empty", options.dir.display());
    let cards = options.cards.iter().map(|path| read_json(path)).collect::<Result<Vec<Card>>>()?;
    let rules = options.rules.rules();
    let accounts = read_accounts(&options.accounts)
        .with_context(|| format!("cannot read {}", options.accounts.display()))?;
    let (addresses, validators): (Vec<_>, _) =
        cards.into_iter().map(|card| (card.address, card.keys)).unzip();
    let spec = found(&Folder::new(&options.dir), &options.name, rules, validators, accounts)?;
    write_json(&options.dir.join(ADDRESSES_FILE), &addresses)?;
    Ok(Agreement::of(&spec))
}

pub fn join(options: &JoinOptions) -> Result<Agreement> {
    let folder = Folder::new(
        fs::canonicalize(&options.network)
            .with_context(|| format!("cannot open {}", options.network.display()))?,
    );
    let spec = folder.spec()?;
    folder.account_keys(spec.genesis())?;
    folder.account_balances(spec.genesis())?;
    let addresses: Vec<Address> = read_json(&folder.path().join(ADDRESSES_FILE))?;
    let card: Card = read_json(&options.dir.join(CARD_FILE))?;
    let seed = secret_file::read(&options.dir.join(node_folder::KEY_FILE))?;
    let keys = ValidatorSecret::from_seed(seed).public();
    let listed = spec.validators().iter().find(|listed| listed.identity == keys.identity);
    ensure!(
        listed.is_none_or(|listed| *listed == keys),
        "genesis has another vote key for this node"
    );

    let validators = spec.validators().iter().zip(addresses);
    let validators = validators.map(|(keys, address)| Peer { identity: keys.identity, address });
    let listen = SocketAddr::new(Ipv4Addr::UNSPECIFIED.into(), card.address.port());
    let mut config =
        node_folder::config(folder.path().into(), listen, options.api, validators.collect());
    if listed.is_none() {
        config.history = config.history.for_follower();
        eprintln!(
            "This node is a follower. Every other node must list it, and it must list the other \
             followers:\n[[followers]]\nidentity = \"{}\"\naddress = \"{}\"",
            keys.identity, card.address
        );
    }
    config.check(&spec, keys.identity)?;
    ensure!(!Config::path(&options.dir).exists(), "this node has a configuration already");
    if node_folder::is_first_join(&options.dir, spec.id())? && listed.is_some() {
        data_folder::mark_key_as_unused(&options.dir, keys.identity)?;
    }
    config.write(&options.dir)?;
    Ok(Agreement::of(&spec))
}

pub fn begin(options: &BeginOptions) -> Result<Consent> {
    Ok(Consent { dir: options.dir.clone(), outcome: consent_to_begin(&options.dir)? })
}

fn read_accounts(path: &Path) -> Result<Accounts> {
    #[derive(Deserialize)]
    struct Row {
        key: PublicKey,
        balance: u64,
    }
    let file = File::open(path)?;
    let bar = progress("reading accounts", file.metadata()?.len());
    let mut reader =
        csv::ReaderBuilder::new().trim(csv::Trim::All).from_reader(bar.wrap_read(file));
    let rows =
        reader.deserialize().map(|row| row.map(|Row { key, balance }| (key.0, Amount(balance))));
    let (keys, balances): (Vec<_>, _) = rows.collect::<Result<_, _>>()?;
    if let Some(account) = keys.par_iter().position_first(|key| PublicKey(*key).is_weak()) {
        bail!("the key of account {account} is not safe to use");
    }
    Ok(Accounts { keys: keys.into_flattened().into(), balances })
}

impl Agreement {
    fn of(spec: &ChainSpec) -> Self {
        Self {
            network: spec.id(),
            validators: spec.validators().len(),
            accounts: spec.genesis().state.accounts,
            supply: spec.genesis().supply,
        }
    }
}

impl fmt::Display for Card {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (identity, key_file) = (self.keys.identity, node_folder::KEY_FILE);
        write!(formatter, "Made node {identity}.\nPublish {CARD_FILE}, and keep {key_file} secret.")
    }
}

impl fmt::Display for Consent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let dir = self.dir.display();
        match self.outcome {
            BeginOutcome::Told => write!(
                formatter,
                "The validator in {dir} may begin from genesis, until it is next restarted.\n\
                 The chain begins once more than two thirds may, unless a node shows that it has begun."
            ),
            BeginOutcome::ToldAlready => write!(
                formatter,
                "The validator in {dir} was told already, and waits for the others. Nothing changed."
            ),
            BeginOutcome::ChainHasBegun => write!(
                formatter,
                "The chain has begun, and the validator in {dir} joins it by itself. Nothing changed."
            ),
        }
    }
}

impl fmt::Display for Agreement {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { network, validators, accounts, supply } = self;
        write!(
            formatter,
            "Network {network}: {validators} validators, and {accounts} accounts holding {supply}.\n\
             Check that every other operator has the same id."
        )
    }
}
