//! A real network, in which no secret leaves the machine that made it.
//!
//! Each operator runs `keygen` and publishes the card that it writes. Anyone assembles `genesis`
//! from the cards and the first accounts. Each operator then runs `join` with a copy of the result,
//! starts its node, and runs `begin`.

use std::{fmt, fs, net::SocketAddr, path::PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use tollway_daemon::{
    Address, BeginOutcome, Config, Follower, KeyHistory, Peer, consent_to_begin, progress::Progress,
};
use tollway_datadir::{Folder, data_folder, read_json, secret_file};
use tollway_host::{durable::Readers, owner};
use tollway_node::UnusedKey;
use tollway_protocol::{
    Amount, ChainSpec, Genesis, Hash, Height, Rules, StateSummary, Validator, ValidatorSecret,
    Version,
};

use super::{
    Accounts,
    agreed_rules::{self, Role},
    api::{self, ApiOptions},
    found, is_vacant, node_folder,
    rules::RuleOptions,
    write_json,
};
use crate::{
    output::note,
    state_proof::{Coverage, PROOF_FILE},
};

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
    /// The folder to write, which holds no secret key. Every node needs a copy, and nobody else: it has
    /// every opening balance. Clients need only its genesis.json.
    #[arg(long)]
    dir: PathBuf,
    /// The network's name.
    #[arg(long)]
    name: String,
    /// A CSV file of `key,balance`, a row for each account from 0, in order or numbered by a column
    /// `account`. Account 0 collects the fees. With a file from `export-state`, the rules default to
    /// the old network's, and the proof.json beside it gives the accounts' controllers, freezes, holds,
    /// mandates and tap counters.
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
    /// Your own copy of the first accounts: the one that you agreed to, or that you wrote with
    /// `export-state`. Never take it from whoever made genesis.
    #[arg(long, value_name = "FILE", default_value = "accounts.csv")]
    accounts: PathBuf,
    /// Join although the old network's blocks above this one are left out of those accounts.
    //
    // It lets a new network start without blocks that nobody can read. It is off because their certified
    // transfers are lost. Give it only once the operators have agreed to that, or for an export by an older
    // program. There is no gain to measure. See `journal/bugs/bug-last-resort-drops-payments.md`.
    #[arg(long, value_name = "HEIGHT")]
    leave_out_above: Option<Height>,
    /// Say that this key has never run on this network, so that it may start late and still count. A
    /// key that `keygen` has just made in this folder needs no saying.
    //
    // Without it a late start and one more fault can stop the chain for good, as they did in 5 runs of 5. It
    // is off because, if it is false, an empty disk passes for an intact one, which is safe only for f
    // validators at once. Give it once, for a copied key or a kept one on a new genesis. See
    // `journal/bugs/bug-late-starter-stops-the-chain.md`.
    #[arg(long)]
    first_time: bool,
    /// The card of every validator, each from its own operator. Never take them from whoever made genesis.
    #[arg(required = true, value_name = "CARD")]
    cards: Vec<PathBuf>,
    /// Where the other nodes reach this one [default: as on its card, or in the network's folder]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<Address>,
    #[command(flatten)]
    api: ApiOptions,
    #[command(flatten)]
    rules: RuleOptions,
}

#[derive(Args)]
pub struct BeginOptions {
    /// The folder of the validator, which must be running.
    #[arg(long)]
    dir: PathBuf,
    /// Say that this genesis has never had a chain, where the validator's data cannot show that, or a peer refuses its handshake.
    //
    // It lets a copied key, or one whose data was removed before the first block, begin. It is off because
    // every disk may have been lost instead. There is no gain to measure. See `journal/refused-handshakes.md`.
    #[arg(long)]
    first_time: bool,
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
    protocol_version: Version,
    rules: Rules,
}

pub fn keygen(options: KeygenOptions) -> Result<Card> {
    owner::keep_nodes(&options.dir);
    let seed = rand::random();
    node_folder::create(&options.dir, &seed)?;
    let card = Card { address: options.address, keys: ValidatorSecret::from_seed(seed).public() };
    node_folder::note_new_key(&options.dir, card.keys.identity)?;
    write_json(&options.dir.join(CARD_FILE), &card)?;
    Ok(card)
}

pub fn genesis(options: &GenesisOptions) -> Result<Agreement> {
    ensure!(is_vacant(&options.dir)?, "{} is not empty", options.dir.display());
    owner::keep(&options.dir, None);
    let cards = options.cards.iter().map(|path| read_json(path)).collect::<Result<Vec<Card>>>()?;
    let given = &options.rules;
    ensure!(!given.has_rounds_without_time(), "--burn-rounds needs --burn-us");
    let mut accounts = Accounts::read(&options.accounts)?;
    let coverage = Coverage::beside(&options.accounts, &accounts)?;
    let rules = match old_rules(&accounts, coverage.as_ref(), (given.fee, given.opening_fee))? {
        Some(old) => {
            note("Rules that were not given are the old network's, but with no burn.");
            given.after(old)
        }
        None => given.first(0),
    };
    if let Some(coverage) = &coverage {
        accounts = coverage.complete(accounts)?;
    }
    let (addresses, validators): (Vec<_>, _) =
        cards.into_iter().map(|card| (card.address, card.keys)).unzip();
    let name = match coverage.and_then(|coverage| coverage.predecessor(rules.version)) {
        Some(predecessor) => Genesis::name_after(&options.name, predecessor),
        None => options.name.clone(),
    };
    let spec =
        found(&Folder::new(&options.dir), &name, rules, validators, accounts, Readers::Owner)?;
    write_json(&options.dir.join(ADDRESSES_FILE), &addresses)?;
    Ok(Agreement::of(&spec))
}

pub fn join(options: &JoinOptions) -> Result<Agreement> {
    owner::keep_nodes(&options.dir);
    let folder = Folder::new(
        fs::canonicalize(&options.network)
            .with_context(|| format!("cannot open {}", options.network.display()))?,
    );
    let spec = folder.spec()?;
    folder.account_keys(spec.genesis())?;
    folder.account_balances(spec.genesis())?;
    folder.check_account_profiles(spec.genesis())?;
    let old_rules = check_accounts(options, spec.genesis())?;
    let addresses: Vec<Address> = read_json(&folder.path().join(ADDRESSES_FILE))?;
    check_validators(options, &spec, &addresses)?;
    let seed = secret_file::read(&options.dir.join(node_folder::KEY_FILE))?;
    let keys = ValidatorSecret::from_seed(seed).public();
    let listed = spec
        .epoch_at(Height::GENESIS)
        .validators()
        .iter()
        .position(|listed| listed.identity == keys.identity);
    ensure!(
        listed.is_none_or(|number| spec.epoch_at(Height::GENESIS).validators()[number] == keys),
        "genesis has another vote key for this node"
    );
    let is_first_start =
        options.first_time || old_rules.is_some() || node_folder::has_new_key_note(&options.dir);
    let role = if listed.is_some() && is_first_start { Role::Founder } else { Role::Latecomer };
    agreed_rules::check(&options.rules, old_rules, &spec.genesis().rules, role)?;
    let address = own_address(options, listed.and_then(|number| addresses.get(number)))?;

    let validators = spec.epoch_at(Height::GENESIS).validators().iter().zip(addresses);
    let validators = validators.map(|(keys, address)| Peer { identity: keys.identity, address });
    let listen = SocketAddr::new(node_folder::every_interface(&address), address.port());
    let mut config = node_folder::config(
        folder.path().into(),
        listen,
        options.api.settings()?,
        validators.collect(),
    );
    if listed.is_none() {
        config.history = config.history.for_follower();
        // Its own entry tells it for which host to accept tokens.
        config.followers.push(Follower { identity: keys.identity, address: Some(address.clone()) });
        eprintln!(
            "This node is a follower. Every other node must list it, and it must list the other \
             followers:\n[[followers]]\nidentity = \"{}\"\naddress = \"{}\"",
            keys.identity, address
        );
    }
    config.check(&spec, keys.identity)?;
    ensure!(!Config::path(&options.dir).exists(), "this node has a configuration already");
    let progress = Progress::of(&options.dir, &spec, keys.identity);
    ensure!(
        !(options.first_time && progress.path().exists()),
        "this key has run on this network, as {} shows: leave out --first-time",
        progress.path().display()
    );
    let is_unused =
        node_folder::take_new_key_note(&options.dir, keys.identity)? || options.first_time;
    match listed {
        _ if is_unused => {
            data_folder::mark_key_as_unused(
                &options.dir,
                UnusedKey::of_joiner(&spec, keys.identity),
            )?;
            note("Noted that this key has not voted. Keep data/.");
        }
        Some(_) => eprintln!(
            "This key may have voted on this network. If the chain has begun when the validator starts, \
             it counts among the f until the others have made a few blocks. If the key has never run \
             on this network, remove node.toml and join again with --first-time."
        ),
        None => {}
    }
    config.write(&options.dir)?;
    api::note_if_local(&config);
    Ok(Agreement::of(&spec))
}

pub fn begin(options: &BeginOptions) -> Result<Consent> {
    let key = if options.first_time { KeyHistory::NeverRun } else { KeyHistory::Unknown };
    Ok(Consent { dir: options.dir.clone(), outcome: consent_to_begin(&options.dir, key)? })
}

/// Whoever assembles a genesis could give itself any account, so each operator brings its own list.
///
/// Returns the rules of the network that the list was exported from.
fn check_accounts(options: &JoinOptions, genesis: &Genesis) -> Result<Option<Rules>> {
    let path = &options.accounts;
    let mut accounts = Accounts::read(path).context(
        "give --accounts, with your own copy of the first accounts, to check genesis against",
    )?;
    let coverage = Coverage::beside(path, &accounts)?;
    ensure!(
        coverage.is_some() || !accounts.is_export,
        "{} is an export: keep its {PROOF_FILE} beside it",
        path.display()
    );
    // An earlier release made such a genesis from the list alone.
    let is_of_list_alone = genesis.rules.version < Version::MANDATES;
    if let Some(coverage) = coverage.as_ref().filter(|_| !is_of_list_alone) {
        accounts = coverage.complete(accounts)?;
    } else if coverage.is_some() {
        note("warning: a genesis of this protocol version keeps no controllers, freezes or holds");
    }
    let (keys, state) = accounts.as_genesis();
    ensure!(keys == genesis.account_keys, "genesis has other keys than {}", path.display());
    let state = *state.summary();
    ensure!(
        StateSummary { burn: state.burn, ..genesis.state } == state,
        "genesis has other balances than {}",
        path.display()
    );
    ensure!(
        state == genesis.state,
        "genesis has other controllers, freezes, holds or mandates than {0} and its {PROOF_FILE}",
        path.display()
    );
    if let Some(coverage) = &coverage {
        coverage.ensure_whole(options.leave_out_above)?;
    }
    let rules =
        old_rules(&accounts, coverage.as_ref(), (options.rules.fee, options.rules.opening_fee))?;
    // Without that network's counters, its taps could be paid again.
    ensure!(
        genesis.predecessor()
            == coverage.as_ref().and_then(|it| it.predecessor(genesis.rules.version)),
        "genesis does not carry on from the same network as {}",
        path.display()
    );
    Ok(rules)
}

/// The rules of the network that `accounts` come from. If there was one and they are not on record,
/// both `fees` must be given, since the defaults would change them unasked.
fn old_rules(
    accounts: &Accounts,
    coverage: Option<&Coverage>,
    fees: (Option<Amount>, Option<Amount>),
) -> Result<Option<Rules>> {
    let rules = coverage.and_then(|coverage| coverage.rules);
    let is_export = accounts.is_export || coverage.is_some();
    ensure!(
        !is_export || rules.is_some() || matches!(fees, (Some(_), Some(_))),
        "the accounts are an export, and no {PROOF_FILE} beside them has the old network's rules. \
         Give --fee and --opening-fee. The old genesis.json has those, and the other rules"
    );
    Ok(rules)
}

/// A quorum of the assembler's could certify anything, and addresses of its own could cut validators off.
fn check_validators(options: &JoinOptions, spec: &ChainSpec, addresses: &[Address]) -> Result<()> {
    let cards = options.cards.iter().map(|path| read_json(path)).collect::<Result<Vec<Card>>>()?;
    let listed = spec.epoch_at(Height::GENESIS).validators();
    ensure!(
        listed.iter().all(|keys| cards.iter().any(|card| card.keys == *keys))
            && cards.iter().all(|card| listed.contains(&card.keys)),
        "genesis has other validators than these cards"
    );
    ensure!(addresses.len() == listed.len(), "{ADDRESSES_FILE} is not of these validators");
    for (card, path) in cards.iter().zip(&options.cards) {
        let number =
            spec.epoch_at(Height::GENESIS).index_of(&card.keys.identity).expect("it is listed");
        let address = &addresses[number.index()];
        ensure!(
            *address == card.address,
            "{ADDRESSES_FILE} has validator {number} at {address}, and {} has it at {}. If it has \
             moved, ask its operator which is right, and correct the other",
            path.display(),
            card.address
        );
    }
    Ok(())
}

/// Where the others reach this node. A backup need not have the card.
fn own_address(options: &JoinOptions, listed: Option<&Address>) -> Result<Address> {
    let card = options.dir.join(CARD_FILE);
    if let Some(address) = &options.address {
        Ok(address.clone())
    } else if card.exists() {
        Ok(read_json::<Card>(&card)?.address)
    } else {
        listed.cloned().with_context(|| format!("{} is not there: give --address", card.display()))
    }
}

impl Agreement {
    fn of(spec: &ChainSpec) -> Self {
        Self {
            network: spec.id(),
            validators: spec.epoch_at(Height::GENESIS).validators().len(),
            accounts: spec.genesis().state.accounts,
            supply: spec.genesis().supply,
            protocol_version: spec.genesis().rules.version,
            rules: *spec.epoch_at(Height::GENESIS).rules(),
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
        let Self { network, validators, accounts, supply, protocol_version, rules } = self;
        let rules = serde_json::to_string(rules).map_err(|_| fmt::Error)?;
        write!(
            formatter,
            "Network {network}: {validators} validators, and {accounts} accounts holding {supply}.\n\
             It begins with protocol version {protocol_version}, and its rules are {rules}\n\
             Check those, and that every other operator has the same id."
        )
    }
}
