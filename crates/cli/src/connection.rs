//! The options that name a network and its nodes, and what a failed read of them means.

use std::{
    env,
    path::PathBuf,
    sync::{Arc, Mutex},
};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use tollway_client::{Client, Error};
use tollway_datadir::{EPOCHS_FILE, Folder, add_saved_epochs, read_json};
use tollway_host::{durable, owner};
use tollway_protocol::{ChainSpec, api};

use crate::{
    credentials::{self, CredentialOption},
    exit::Exit,
    json_file::replace_json,
    key_options::KeyOptions,
    output::note,
};

const GENESIS_VARIABLE: &str = "TOLLWAY_GENESIS";

/// Where genesis is, which is all that these commands trust.
#[derive(Args)]
#[command(next_help_heading = "Network")]
pub struct Trust {
    /// A network's folder, with genesis.json and cluster.json.
    #[arg(long, env = "TOLLWAY_DIR", required_unless_present = "genesis")]
    pub dir: Option<PathBuf>,
    /// The network's genesis.json, in place of a folder.
    #[arg(long, env = GENESIS_VARIABLE, value_name = "FILE")]
    pub genesis: Option<PathBuf>,
}

impl Trust {
    pub fn folder(&self) -> Option<Folder> {
        self.dir.as_ref().map(Folder::new)
    }

    /// What root saves in a network's folder goes to its user, who could otherwise save nothing there. A folder
    /// that has only a copy of genesis is given nothing.
    pub fn keep_owner(&self) {
        let folder = self.dir.as_deref().or(self.genesis.as_deref().map(durable::folder_of));
        if let Some(folder) = folder.filter(|folder| Folder::new(folder).has_accounts()) {
            owner::keep(folder, None);
        }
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
    /// What its last client knows, and how far the saved epochs reached.
    #[arg(skip)]
    known: Mutex<Option<(Arc<ChainSpec>, Reach)>>,
}

/// The committee that has begun, and the newest epoch.
type Reach = (u64, u32);

fn reach(spec: &ChainSpec) -> Reach {
    (spec.begun_epoch().committee(), spec.newest_epoch().number())
}

impl Drop for Connection {
    /// Saves any change that the command heard of. Its certificates then verify offline, and later commands sign
    /// for the fee in force, and do not take the word of retired validators.
    fn drop(&mut self) {
        if let Ok(Some((spec, saved))) = self.known.get_mut().map(Option::take)
            && reach(&spec) > saved
        {
            save_epochs(&spec, self);
        }
    }
}

impl Connection {
    pub fn client(&self) -> Result<Client> {
        self.client_as(&KeyOptions::default())
    }

    /// An owner's key is used in place of any credential.
    pub fn client_as(&self, key: &KeyOptions) -> Result<Client> {
        let signer =
            self.credential.signer_with(key, self.trust.folder().as_ref(), *self.timeout)?;
        let spec = Arc::new(self.trust.spec()?);
        let known = (spec.clone(), reach(&spec));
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

pub fn save_epochs(spec: &ChainSpec, connection: &Connection) {
    let save = || {
        // A node that cannot read this file does not start.
        let file = connection.trust.epochs_file()?;
        replace_json(&file, &file.with_file_name("genesis.json"), &api::Epochs::known_to(spec))
    };
    if let Err(error) = save() {
        note(format_args!("warning: the epochs are not saved: {error:#}"));
    }
}

pub fn explain(error: Error) -> anyhow::Error {
    match error.code() {
        Some(code) if code.denies_access() => {
            credentials::advise(error.into(), "--key and --credential")
        }
        Some(_) => anyhow::Error::new(error).context("no node proved an answer, and the last said"),
        None if matches!(error, Error::Disputed(_)) => {
            anyhow::anyhow!("{error}: name it with --follower").context(Exit::Unproven)
        }
        None if matches!(error, Error::Unconfirmed(_)) => {
            anyhow::anyhow!("{error}: name it with --follower").context(Exit::Unknown)
        }
        None if error.is_lie() => anyhow::Error::new(error).context(Exit::Unproven),
        None => error.into(),
    }
}
