//! `tollway change`: a change goes from operator to operator as one file, and then to the network.

mod describe;
mod draft;
mod network;
mod risks;

use std::{
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use tollway_daemon::{Address, Config};
use tollway_datadir::{Folder, secret_file};
use tollway_protocol::{
    Appointment, ChangeError, Hash, Joiner, SecretKey, SignedChange, Timestamp, ValidatorSecret,
};

use self::{
    describe::{Appointed, Described, History},
    draft::Wanted,
    network::Caution,
};
use crate::{
    connection::{Connection, Trust, save_epochs},
    json_file::replace_json,
    output::Output,
    setup::write_json,
};

#[derive(Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    after_help = "Without a command it makes the whole change on a test network, with the operators' \
        keys in --dir, and ends once that is in force."
)]
pub struct Options {
    #[command(subcommand)]
    command: Option<Command>,
    #[command(flatten)]
    wanted: Wanted,
    #[command(flatten)]
    caution: Caution,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Subcommand)]
enum Command {
    /// Make an operator's offline key, and the card with which its validator appoints it.
    Keygen {
        /// The validator's own folder.
        #[arg(long)]
        dir: PathBuf,
        /// Where to write the secret key. Keep it off the validator's machine.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        /// Where to write the card, for `propose --operator`.
        #[arg(long, value_name = "FILE")]
        card: PathBuf,
        /// For a node that is to become a validator: where its peers will call it. The card is then for
        /// `propose --add`.
        #[arg(long, value_name = "HOST:PORT")]
        address: Option<Address>,
    },
    /// Write a change for the operators to approve.
    Propose {
        /// The file to write.
        file: PathBuf,
        #[command(flatten)]
        wanted: Box<Wanted>,
        #[command(flatten)]
        connection: Connection,
    },
    /// Show what a change alters, its id, and who has approved it. It needs no network.
    Show {
        file: PathBuf,
        #[command(flatten)]
        trust: Trust,
    },
    /// Add one operator's approval to a change. It needs no network.
    Approve {
        file: PathBuf,
        /// The id that `show` gave for the change that you mean to approve.
        #[arg(long)]
        id: Hash,
        /// The operator's key. A validator that has appointed none approves with its node.key.
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
        #[command(flatten)]
        trust: Trust,
    },
    /// Send an approved change to the network, and wait until the chain has recorded it.
    Submit {
        /// The change, or copies of it that different operators have approved.
        #[arg(required = true)]
        files: Vec<PathBuf>,
        #[command(flatten)]
        caution: Caution,
        #[command(flatten)]
        connection: Connection,
    },
    /// List the changes that the network has made, and save their proofs beside genesis.
    List {
        #[command(flatten)]
        connection: Connection,
    },
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(options: Options, output: Output) -> Result<()> {
    match options.command {
        None => output.print_done(
            &network::make(&options.wanted, &options.caution, &options.connection).await?,
        ),
        Some(Command::Keygen { dir, key, card, address }) => {
            output.print(&keygen(&dir, key, card, address)?)
        }
        Some(Command::Propose { file, wanted, connection }) => {
            let client = network::connect(&connection).await?;
            let spec = client.spec();
            let change = wanted.draft(spec, wanted.edits(spec, &connection.trust)?, None)?;
            ensure!(!change.edits.is_empty(), "the network has all of that already");
            let signed = SignedChange { change, approvals: Vec::new() };
            write_json(&file, &draft::File::new(spec, signed.clone()))?;
            output.print(&Described::new(spec, &signed)?)
        }
        Some(Command::Show { file, trust }) => {
            let spec = trust.spec()?;
            output.print(&Described::new(&spec, &draft::read(&file, &spec)?)?)
        }
        Some(Command::Approve { file, id, key, trust }) => {
            output.print(&approve(&file, id, &key, &trust)?)
        }
        Some(Command::Submit { files, caution, connection }) => {
            output.print_done(&network::submit(&files, &caution, &connection).await?)
        }
        Some(Command::List { connection }) => {
            let client = network::connect(&connection).await?;
            save_epochs(client.spec(), &connection);
            output.print(&History::of(client.spec())?)
        }
    }
}

fn keygen(
    dir: &Path,
    key_file: PathBuf,
    card: PathBuf,
    address: Option<Address>,
) -> Result<Appointed> {
    let config = Config::read(dir)?;
    let spec = Folder::new(dir.join(config.network)).spec()?;
    let secret = ValidatorSecret::from_seed(secret_file::read(&dir.join(config.key))?);
    ensure!(!card.try_exists()?, "{} exists", card.display());
    let key = SecretKey::generate();
    secret_file::create(&key_file, &key.seed())?;
    match address.as_ref().map(Address::to_string) {
        Some(address) => write_json(&card, &Joiner::sign(&spec, &secret, address, &key))?,
        None => write_json(&card, &Appointment::sign(&spec, &secret.identity, &key))?,
    }
    Ok(Appointed { key: key.public(), key_file, card })
}

fn approve(file: &Path, id: Hash, key_file: &Path, trust: &Trust) -> Result<Described> {
    let spec = trust.spec()?;
    let mut signed = draft::read(file, &spec)?;
    let (change, ended) = (&signed.change, spec.ended_by(&signed.change)?);
    ensure!(change.id() == id, "{} holds another change, {}", file.display(), change.id());
    ensure!(Timestamp::from(SystemTime::now()) <= change.expires_at, ChangeError::Expired);
    let seed = secret_file::read(key_file)?;
    let keys = [SecretKey::from_seed(seed), ValidatorSecret::from_seed(seed).identity];
    let approvals = change.approvals_by(&spec, ended, |_| keys.clone());
    ensure!(
        !approvals.is_empty(),
        "{} is not the key of an operator. A node's own key approves only the appointment of \
         operators, and only until its validator has one",
        key_file.display()
    );
    signed.add(approvals);
    replace_json(file, file, &draft::File::new(&spec, signed.clone()))?;
    Described::new(&spec, &signed)
}
