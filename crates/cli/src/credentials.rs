//! `tollway credential` and `tollway token`: who may read a private network.

use std::{
    fmt,
    path::{Path, PathBuf},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use serde::Serialize;
use tollway_client::{Error, Node, Signer};
use tollway_daemon::{Access, Config, revoked};
use tollway_datadir::{Folder, credential_file, read_json, secret_file};
use tollway_protocol::{
    ChainSpec, Code, Hash, PublicKey, SecretKey, Timestamp, ValidatorSecret,
    access::{
        CREDENTIAL_NAME_BYTES_MAX, CREDENTIAL_SCOPES_MAX, Credential, Grant, Scope,
        TOKEN_LIFETIME_MAX,
    },
};

use crate::{
    key_options::{KeyOptions, SIGNER_TIMEOUT},
    output::Output,
};

/// In the folder of a private test network. Every node trusts it.
const TEST_ISSUER_FILE: &str = "issuer.key";

/// The last moment of the year 9999.
const EXPIRY_MAX: Timestamp = Timestamp(253_402_300_799_000);

#[derive(Subcommand)]
pub enum Command {
    /// Sign a credential, which serves at every node that trusts its issuer.
    Issue(IssueOptions),
    /// Show a credential's holder, scopes and expiry.
    Show {
        file: PathBuf,
        /// Also check that it is signed for this network.
        #[arg(long, value_name = "FILE")]
        genesis: Option<PathBuf>,
    },
    /// Have one node refuse a credential. If the node is running, this ends once it does.
    Revoke {
        /// The node's folder.
        #[arg(long)]
        dir: PathBuf,
        /// The credential's file or its id. Or a holder's or an issuer's public key, for all of its credentials.
        credential: String,
    },
}

#[derive(Args)]
pub struct IssueOptions {
    /// A node's folder, whose key signs. Or a network's folder, with genesis.json.
    #[arg(long)]
    dir: PathBuf,
    /// Sign with this secret key, as `new-key` writes it. Nodes list its public key in `access.issuers`.
    #[arg(long, value_name = "FILE")]
    issuer: Option<PathBuf>,
    /// Who it is for.
    #[arg(long)]
    name: String,
    /// What it may read: `ledger`, `metrics`, `account:7` or `account:100-199`. `weight:5` gives it five shares of a busy node. Give several.
    #[arg(long = "scope", required = true, value_name = "SCOPE", value_delimiter = ',')]
    scopes: Vec<Scope>,
    /// The holder's public key, as `new-key` shows it [default: a new key, written beside --out]
    #[arg(long, value_name = "PUBLIC_KEY")]
    holder: Option<PublicKey>,
    /// How long it lasts.
    #[arg(long = "for", value_name = "DURATION", default_value = "90days")]
    lifetime: humantime::Duration,
    /// The file to write, such as audit.json. Its holder keeps its secret key beside it, as audit.key.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

/// The option of every command that may need a credential.
#[derive(Args, Default)]
pub struct CredentialOption {
    /// A credential for a private network. Its holder's key is beside it, with the ending .key.
    #[arg(long, env = "TOLLWAY_CREDENTIAL", value_name = "FILE")]
    credential: Option<PathBuf>,
}

impl CredentialOption {
    /// That of the credential that was named, or else of a test network's.
    pub fn signer(&self, folder: Option<&Folder>) -> Result<Option<Signer>> {
        let path = self.credential.clone().or_else(|| folder?.test_credential());
        let Some(path) = path else { return Ok(None) };
        let (credential, key) = credential_file::read(&path)?;
        let key_path = credential_file::key_path(&path);
        Ok(Some(Signer::holder(credential, key).with_context(|| key_path.display().to_string())?))
    }

    /// An owner's key comes first. A command that signs is the credential's holder, unless its public key is given.
    pub fn signer_with(
        &self,
        key: &KeyOptions,
        folder: Option<&Folder>,
        timeout: Duration,
    ) -> Result<Option<Signer>> {
        if let Some(key) = key.key(timeout)? {
            return Ok(Some(Signer::owner(key)));
        }
        if !key.is_given() {
            return self.signer(folder);
        }
        let path = self.credential.as_ref();
        let credential: Credential =
            read_json(path.context("give --public-key or --credential with --sign-with")?)?;
        let holder = key.command_for(credential.grant.holder, timeout);
        Ok(holder.map(|holder| Signer::holder(credential, holder)).transpose()?)
    }
}

/// Adds what to do, if a node refused for who was asking.
pub fn advise(error: anyhow::Error, options: &str) -> anyhow::Error {
    let code = error.downcast_ref::<Error>().and_then(Error::code);
    match code.is_some_and(Code::denies_access) {
        true => error.context(format!("access is denied (see {options})")),
        false => error,
    }
}

#[derive(Args)]
pub struct TokenOptions {
    /// The address at which the token will be used. It serves at no other.
    #[arg(long, value_name = "URL")]
    node: String,
    #[command(flatten)]
    key: KeyOptions,
    #[command(flatten)]
    credential: CredentialOption,
    /// A private test network's folder, whose credential is used unless another is given.
    #[arg(long, env = "TOLLWAY_DIR")]
    dir: Option<PathBuf>,
    /// How long it lasts, an hour at most.
    #[arg(long = "for", value_name = "DURATION", default_value = "1h")]
    lifetime: humantime::Duration,
}

#[derive(Serialize)]
pub struct Signed {
    token: String,
    origin: String,
    expires_at: Timestamp,
}

#[derive(Serialize)]
struct Shown {
    id: Hash,
    issuer: PublicKey,
    #[serde(flatten)]
    grant: Grant,
    /// Whether its signature was checked against a genesis.
    checked: bool,
}

#[derive(Serialize)]
struct Revoked {
    dir: PathBuf,
    id: Hash,
    /// False if the node's list had it already.
    added: bool,
    /// If not, the node refuses the credential from its next start.
    running: bool,
}

pub fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::Issue(options) => output.print_done(&issue(options)?),
        Command::Show { file, genesis } => output.print(&show(&file, genesis.as_deref())?),
        Command::Revoke { dir, credential } => output.print_done(&revoke(dir, &credential)?),
    }
}

fn issue(options: IssueOptions) -> Result<Shown> {
    let IssueOptions { dir, issuer, name, scopes, holder, lifetime, out } = options;
    ensure!(
        (1..=CREDENTIAL_NAME_BYTES_MAX).contains(&name.len()),
        "--name must have 1 to {CREDENTIAL_NAME_BYTES_MAX} bytes"
    );
    ensure!(scopes.len() <= CREDENTIAL_SCOPES_MAX, "give {CREDENTIAL_SCOPES_MAX} scopes at most");
    ensure!(!holder.is_some_and(|key| key.is_weak()), "--holder is not a usable public key");
    let now = Timestamp::from(SystemTime::now());
    ensure!(!lifetime.is_zero() && *lifetime <= EXPIRY_MAX.since(now), "--for is out of range");

    let config = Config::path(&dir).exists().then(|| Config::read(&dir)).transpose()?;
    let network = config.as_ref().map_or(dir.clone(), |config| dir.join(&config.network));
    let spec = Folder::new(network).spec()?;
    let issuer = match (issuer, config) {
        (Some(file), _) => read_key(&file)?,
        (None, Some(config)) => {
            ValidatorSecret::from_seed(secret_file::read(&dir.join(config.key))?).identity
        }
        (None, None) => read_key(&dir.join(TEST_ISSUER_FILE))
            .context("give --issuer, or a node's folder as --dir")?,
    };
    let (holder, new_key) = match holder {
        Some(holder) => (holder, None),
        None => {
            let key = SecretKey::generate();
            (key.public(), Some(key))
        }
    };
    let grant = Grant { name, holder, scopes, expires_at: now.plus(*lifetime) };
    let credential = grant.issue(&spec, &issuer);
    credential_file::create(&out, &credential, new_key.as_ref())?;
    Ok(Shown::new(credential, Some(&spec)))
}

/// Writes a private test network's issuer, and a credential for everything. Returns its nodes' settings.
pub fn issue_for_test(folder: &Folder, spec: &ChainSpec) -> Result<Access> {
    let seed = folder.test_seed()?;
    let key = |tag| SecretKey::from_seed(Hash::tagged(tag, &seed).0);
    let (issuer, holder) = (key("tollway/test-issuer"), key("tollway/test-holder"));
    secret_file::create(&folder.path().join(TEST_ISSUER_FILE), &issuer.seed())?;
    let (name, scopes) = ("test".into(), vec![Scope::Ledger, Scope::Metrics]);
    let grant = Grant { name, holder: holder.public(), scopes, expires_at: EXPIRY_MAX };
    folder.write_test_credential(&grant.issue(spec, &issuer), &holder)?;
    Ok(Access { private: Some(true), issuers: vec![issuer.public()], ..Access::default() })
}

fn show(file: &Path, genesis: Option<&Path>) -> Result<Shown> {
    let credential: Credential = read_json(file)?;
    let spec = genesis.map(|path| anyhow::Ok(ChainSpec::new(read_json(path)?)?)).transpose()?;
    if let Some(spec) = &spec {
        ensure!(credential.is_signed(spec), "its issuer did not sign it for this network");
    }
    Ok(Shown::new(credential, spec.as_ref()))
}

fn revoke(dir: PathBuf, credential: &str) -> Result<Revoked> {
    let (id, note) = match credential.parse() {
        Ok(id) => (id, "given as an id or a key".into()),
        Err(_) => {
            let read = read_json::<Credential>(Path::new(credential));
            let credential =
                read.context("give a credential's file, its id or its holder's key")?;
            (credential.id(), credential.grant.name)
        }
    };
    let added = revoked::revoke(&dir, id, &note)?;
    Ok(Revoked { added, running: revoked::until_refused(&dir, id)?, dir, id })
}

/// The network's id is the node's word. With a false one the token would serve nowhere else, since it
/// names this node's origin.
#[tokio::main(flavor = "current_thread")]
pub async fn token(options: TokenOptions) -> Result<Signed> {
    let lifetime = *options.lifetime;
    ensure!(!lifetime.is_zero() && lifetime <= TOKEN_LIFETIME_MAX, "--for must be up to an hour");
    let folder = options.dir.map(Folder::new);
    let signer = options.credential.signer_with(&options.key, folder.as_ref(), SIGNER_TIMEOUT)?;
    let signer = signer.context("give --key or --credential")?;
    let node = Node::trusted(&options.node).await?;
    let expires_at = Timestamp::from(SystemTime::now()).plus(lifetime);
    let token = signer.token(node.spec(), node.origin(), expires_at).await?.to_text();
    Ok(Signed { token, origin: node.origin().into(), expires_at })
}

fn read_key(path: &Path) -> Result<SecretKey> {
    secret_file::read(path).map(SecretKey::from_seed)
}

impl Shown {
    fn new(credential: Credential, checked_by: Option<&ChainSpec>) -> Self {
        let (id, Credential { grant, issuer, .. }) = (credential.id(), credential);
        Self { id, issuer, grant, checked: checked_by.is_some() }
    }
}

impl fmt::Display for Shown {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, issuer, grant: Grant { name, holder, scopes, expires_at }, checked } = self;
        let scopes = scopes.iter().map(Scope::to_string).collect::<Vec<_>>().join(", ");
        let expiry = UNIX_EPOCH + Duration::from_millis(EXPIRY_MAX.min(*expires_at).0);
        let expires = if expiry < SystemTime::now() { "expired" } else { "expires" };
        let signature = if *checked { "" } else { " (give --genesis to check its signature)" };
        write!(
            formatter,
            "Credential of {name:?}\n\
             \x20 id       {id}\n\
             \x20 scopes   {scopes}\n\
             \x20 {expires}  {}\n\
             \x20 holder   {holder}\n\
             \x20 issuer   {issuer}{signature}",
            humantime::format_rfc3339_seconds(expiry)
        )
    }
}

impl fmt::Display for Revoked {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, dir) = (self.id, self.dir.display());
        let was = if self.added { "is now" } else { "was already" };
        let stopped = if self.running { "" } else { ", which is not running" };
        write!(
            formatter,
            "{id} {was} revoked at the node in {dir}{stopped}.\n\
             Revoke it at every other node that trusts its issuer too."
        )
    }
}

impl fmt::Display for Signed {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.token)
    }
}
