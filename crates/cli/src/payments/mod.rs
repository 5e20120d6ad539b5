//! The commands of someone who has an account.

mod batch;
mod batch_file;
mod cancel;
mod control;
mod declines;
mod describe;
mod fares;
pub mod look;
mod order;
pub mod pay;
pub mod record;
mod signing;
mod state_folders;
mod tap;
mod unfinished;
mod used_names;

use std::{
    collections::HashMap,
    env, fmt, fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand};
use serde::{Serialize, de::IgnoredAny};
use tollway_client::Client;
use tollway_datadir::{EPOCHS_FILE, Folder, add_saved_epochs, read_json, secret_file};
use tollway_node::misbehaviour::Accusation;
use tollway_protocol::{AccountId, Action, Amount, ChainSpec, Leg, PublicKey, SecretKey};

use crate::{
    audit, conviction,
    credentials::CredentialOption,
    exit::Exit,
    output::{Output, note},
    state_proof::Proof,
};

#[derive(Subcommand)]
pub enum Command {
    /// Pay an account, wait for the certificate, and save it.
    #[command(after_help = pay::HELP)]
    Pay {
        /// The account that pays.
        #[arg(long, value_name = "ACCOUNT", required_unless_present = "batch")]
        from: Option<AccountId>,
        /// The account to pay.
        #[arg(long, value_name = "ACCOUNT", required_unless_present_any = ["legs", "batch"])]
        to: Option<AccountId>,
        /// How much, in minor units. The fee comes on top.
        #[arg(long, required_unless_present_any = ["legs", "batch"])]
        amount: Option<Amount>,
        /// In place of those two: one of up to 8 payments, of which all are made or none.
        #[arg(long = "leg", value_name = "ACCOUNT:AMOUNT", value_parser = fares::leg)]
        #[arg(conflicts_with_all = ["to", "amount"])]
        legs: Vec<Leg>,
        #[command(flatten)]
        reference: fares::ReferenceOption,
        /// Pay a CSV file of `order,placed_at,from,to,amount`. Each row pays at most once, so the command
        /// can be run again. A public key in `to` opens an account, whose controller a column `controller`
        /// may name.
        #[arg(long, value_name = "FILE", conflicts_with_all = ["from", "to", "amount", "legs", "reference", "order", "placed_at", "in_export", "save"])]
        batch: Option<PathBuf>,
        #[command(flatten)]
        declared: batch_file::Declared,
        #[command(flatten)]
        options: pay::Options,
    },
    /// Show an account's balance, proved against genesis.
    Balance(look::BalanceOptions),
    /// Make a secret key for a new account, and show its public key.
    NewKey {
        /// The file to write, which only you can read. It is never overwritten.
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Open an account for a public key, at a sponsor's expense, and show its number.
    #[command(after_help = pay::HELP)]
    Open {
        /// The account that pays.
        #[arg(long, value_name = "ACCOUNT")]
        from: AccountId,
        /// The public key that will spend from the account, as `new-key` shows it.
        #[arg(long, value_name = "PUBLIC_KEY")]
        owner: PublicKey,
        /// What the sponsor puts in it. The opening fee comes on top.
        #[arg(long, default_value_t = Amount::ZERO)]
        amount: Amount,
        /// An account that may freeze it and replace its key, such as the card's issuer.
        #[arg(long, value_name = "ACCOUNT")]
        controller: Option<AccountId>,
        #[command(flatten)]
        reference: fares::ReferenceOption,
        #[command(flatten)]
        options: pay::Options,
    },
    #[command(flatten)]
    Fares(fares::Command),
    /// Show how far a transfer has come, and its receipt.
    Transfer(look::TransferOptions),
    /// Find out for certain whether a saved payment happened, without sending it.
    Resolve(pay::ResolveOptions),
    /// Check a saved payment, exported accounts, or a proof of a validator's misbehaviour, against
    /// genesis, with no network.
    Verify {
        /// A file that `pay` or `open` saved, the proof.json of `export-state`, or one from a node's
        /// data/misbehaviour.
        file: PathBuf,
        #[command(flatten)]
        trust: Trust,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Pay { batch: Some(file), declared, options, .. } => {
            batch::pay(&file, declared, options.key.as_ref(), &options.connection, output).await
        }
        Command::Pay { from, to, amount, legs, reference, options, .. } => {
            let from = from.context("give --from")?;
            let (action, amount) = match to.zip(amount) {
                Some((to, amount)) => (Action::Pay { to }, amount),
                None => fares::total(legs).map(|(legs, total)| (Action::Split { legs }, total))?,
            };
            pay::pay(reference.on(action), amount, options.signed_by(from), output).await
        }
        Command::Open { from, owner, amount, controller, reference, options } => {
            let to = reference.on(Action::Open { owner, controller });
            pay::pay(to, amount, options.signed_by(from), output).await
        }
        Command::Fares(command) => fares::run(command, output).await,
        Command::Resolve(options) => pay::resolve(options, output).await,
        Command::Verify { file, trust } => verify(file, &trust.spec()?, output),
        Command::Balance(options) if !options.more.is_empty() => {
            output.print(&look::balances(options).await?)
        }
        Command::Balance(options) => output.print(&look::balance(options).await?),
        Command::Transfer(options) => output.print(&look::transfer(options).await?),
        Command::NewKey { out } => output.print(&new_key(out)?),
    }
}

fn verify(file: PathBuf, spec: &ChainSpec, output: Output) -> Result<()> {
    let bytes = fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
    // Whoever takes the file for a payment must not be told that something else in it is sound.
    let earlier_lines = bytes.trim_ascii_end().split(|&byte| byte == b'\n').rev().skip(1);
    let has_one_object = !earlier_lines.flatten().any(|&byte| byte == b'{');
    let has_transfer = serde_json::from_slice::<HashMap<String, IgnoredAny>>(&bytes)
        .is_ok_and(|fields| fields.contains_key("transfer"));
    if has_one_object && let Some(accusation) = Accusation::from_file(&bytes) {
        Accusation::add_epochs_of_file(&bytes, spec).context(Exit::Unproven)?;
        output.print(&conviction::verify(&accusation, spec)?)
    } else if !has_transfer && let Ok(proof) = serde_json::from_slice::<Proof>(&bytes) {
        output.print(&proof.verify(&file, spec)?)
    } else {
        output.print(&audit::verify(file, spec)?)
    }
}

const GENESIS_VARIABLE: &str = "TOLLWAY_GENESIS";

/// Where genesis is, which is all that these commands trust.
#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct Trust {
    /// A network's folder, with genesis.json and cluster.json.
    #[arg(long, env = "TOLLWAY_DIR", required_unless_present = "genesis")]
    dir: Option<PathBuf>,
    /// The network's genesis.json, in place of a folder.
    #[arg(long, env = GENESIS_VARIABLE, value_name = "FILE")]
    genesis: Option<PathBuf>,
}

impl Trust {
    pub fn folder(&self) -> Option<Folder> {
        self.dir.as_ref().map(Folder::new)
    }

    /// Where to save the epochs that are known: beside genesis. A file that does not follow from this
    /// genesis may be all that proves another network's certificates, and is left alone.
    pub fn epochs_file(&self) -> Result<PathBuf> {
        let spec = self.genesis()?;
        let (usual, spare) = self.epochs_files(&spec)?;
        let Err(error) = add_saved_epochs(&usual, &spec) else { return Ok(usual) };
        note(format_args!("The epochs go in {}, since {error:#}", spare.display()));
        Ok(spare)
    }

    /// The usual one, and one that is named after the network.
    fn epochs_files(&self, spec: &ChainSpec) -> Result<(PathBuf, PathBuf)> {
        let beside = self.genesis.as_ref().map(|genesis| genesis.with_file_name(EPOCHS_FILE));
        let in_folder = self.dir.as_ref().map(|dir| dir.join(EPOCHS_FILE));
        let usual = beside.or(in_folder).context("give --dir or --genesis")?;
        let spare = usual.with_file_name(format!("epochs-{}.json", spec.id()));
        Ok((usual, spare))
    }

    /// With any epochs that are saved beside genesis.
    pub fn spec(&self) -> Result<ChainSpec> {
        let spec = self.genesis()?;
        let (usual, spare) = self.epochs_files(&spec)?;
        let mut added = add_saved_epochs(&usual, &spec);
        if spare.exists() {
            added = add_saved_epochs(&spare, &spec);
        }
        if let Err(error) = added {
            note(format_args!("warning: {error:#}"));
        }
        Ok(spec)
    }

    fn genesis(&self) -> Result<ChainSpec> {
        let Some(path) = &self.genesis else {
            return self.folder().context("give --dir or --genesis")?.spec();
        };
        let spec = ChainSpec::new(read_json(path)?)?;
        // Whoever names a test network's folder may have forgotten the variable, and pay real money.
        if env::var_os(GENESIS_VARIABLE).is_some_and(|variable| variable == *path)
            && let Some(folder) = self.folder()
        {
            ensure!(
                folder.spec()?.id() == spec.id(),
                "--dir and {GENESIS_VARIABLE} name different networks"
            );
        }
        Ok(spec)
    }
}

#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct Connection {
    #[command(flatten)]
    pub trust: Trust,
    /// Nodes to go through, in place of those in the folder. Give several, to outlast failures.
    #[arg(long = "node", env = "TOLLWAY_NODES", value_name = "URL", value_delimiter = ',')]
    nodes: Vec<String>,
    #[command(flatten)]
    credential: CredentialOption,
    /// How long to keep trying.
    #[arg(long, default_value = "1m")]
    pub timeout: humantime::Duration,
    /// What its last client knows, and the committee that had begun by the saved epochs.
    #[arg(skip)]
    known: Mutex<Option<(Arc<ChainSpec>, u64)>>,
}

impl Drop for Connection {
    /// Saves any handover that the command heard of. Its certificates then verify offline, and no later command
    /// takes the word of the retired validators.
    fn drop(&mut self) {
        if let Ok(Some((spec, saved))) = self.known.get_mut().map(Option::take)
            && spec.begun_epoch().committee() > saved
        {
            crate::change::save_epochs(&spec, self);
        }
    }
}

impl Connection {
    pub fn client(&self) -> Result<Client> {
        self.client_as(None)
    }

    /// `key` is the file of an owner's key, which is used in place of any credential.
    pub fn client_as(&self, key: Option<&Path>) -> Result<Client> {
        let signer = self.credential.signer(key, self.trust.folder().as_ref())?;
        let spec = Arc::new(self.trust.spec()?);
        let known = (spec.clone(), spec.begun_epoch().committee());
        *self.known.lock().expect("nothing panics under it") = Some(known);
        let nodes = match (self.nodes.is_empty(), self.trust.folder()) {
            (false, _) => self.nodes.clone(),
            (true, Some(folder)) => {
                folder.cluster()?.nodes.into_iter().map(|node| node.api).collect()
            }
            (true, None) => bail!("give --node, or a --dir that lists the nodes"),
        };
        Ok(Client::new(spec, nodes)?.with_signer(signer))
    }
}

#[derive(Serialize)]
struct NewKey {
    file: PathBuf,
    public_key: PublicKey,
}

fn new_key(file: PathBuf) -> Result<NewKey> {
    let key = SecretKey::generate();
    secret_file::create(&file, &key.seed())?;
    Ok(NewKey { file, public_key: key.public() })
}

impl fmt::Display for NewKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (file, key) = (self.file.display(), self.public_key);
        write!(
            formatter,
            "The secret key is in {file}. A sponsor opens its account with:\n  open --owner {key}"
        )
    }
}
