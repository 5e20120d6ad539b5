//! A network's folder: what all its nodes share.
//!
//! ```text
//! genesis.json        the rules, the validators and the hashes of the accounts' files
//! accounts.keys       32 bytes an account
//! accounts.balances   8 bytes an account, little-endian
//! accounts.profiles   their controllers, holds and the like, if they carry on from another network
//! epochs.json         the changes since genesis, for clients, as `tollway change` last saw them
//! cluster.json        where the nodes' APIs are
//! credential.json     on a private test network, with credential.key: it may read everything
//! node-0/ ...         a node's own folder: node.toml, node.key, data/
//! ```

use std::{
    fs::{self, File},
    io::{ErrorKind, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use tollway_host::durable::{NewFile, Readers};
use tollway_ledger::{GenesisKeys, ProvedProfiles};
use tollway_protocol::{
    Amount, ChainSpec, Genesis, GenesisError, Hash, SecretKey, access::Credential, api,
    limits::PROTOCOL_VERSION, test_seed::TestSeed,
};

use super::{credential_file, secret_file};

const GENESIS: &str = "genesis.json";
pub const EPOCHS_FILE: &str = "epochs.json";
/// The genesis and the history from before a migration from format 1, and beside a node's `data` its files.
pub const OLD_NETWORK: &str = "format-1";
pub const OLD_DATA: &str = "data-format-1";
const KEYS: &str = "accounts.keys";
const BALANCES: &str = "accounts.balances";
const PROFILES: &str = "accounts.profiles";
const CLUSTER: &str = "cluster.json";
const TEST_CREDENTIAL: &str = "credential.json";
const TEST_SEED: &str = "TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY";

const CLOSED: &str = ". A private node closes it to other users. Give this user its own copy of the \
    network's folder, and name that as `network` in node.toml";

#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

/// The nodes of a test network: the validators in the order of genesis, then the followers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Cluster {
    pub nodes: Vec<ClusterNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterNode {
    /// Relative to the network's folder.
    pub dir: PathBuf,
    pub api: String,
}

impl Folder {
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    pub fn spec(&self) -> Result<ChainSpec> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u16,
        }
        // The version comes first, since another one may have other fields.
        let Versioned { version } = read_json(&self.0.join(GENESIS))?;
        ensure!(version == PROTOCOL_VERSION, GenesisError::Version(version));
        Ok(ChainSpec::new(read_json(&self.0.join(GENESIS))?)?)
    }

    pub fn cluster(&self) -> Result<Cluster> {
        read_json(&self.0.join(CLUSTER))
    }

    pub fn test_seed(&self) -> Result<TestSeed> {
        secret_file::read(&self.0.join(TEST_SEED)).map(TestSeed)
    }

    /// The file of a private test network's credential.
    pub fn test_credential(&self) -> Option<PathBuf> {
        Some(self.0.join(TEST_CREDENTIAL)).filter(|path| path.exists())
    }

    pub fn write_test_credential(&self, credential: &Credential, key: &SecretKey) -> Result<()> {
        credential_file::create(&self.0.join(TEST_CREDENTIAL), credential, Some(key))
    }

    /// The first accounts' keys, mapped so that all nodes on a machine share one copy.
    pub fn account_keys(&self, genesis: &Genesis) -> Result<GenesisKeys> {
        let keys = GenesisKeys::from(self.map(KEYS)?);
        ensure!(Hash::of(&[&keys]) == genesis.account_keys, self.mismatch(KEYS));
        Ok(keys)
    }

    /// The first balances. The node checks their root when it builds a state from them.
    pub fn account_balances(&self, genesis: &Genesis) -> Result<Bytes> {
        let bytes = self.map(BALANCES)?;
        let mut balances = bytes.as_chunks().0.iter().map(|bytes| u64::from_le_bytes(*bytes));
        let is_sound = bytes.len() == size_of::<Amount>() * genesis.state.accounts as usize
            && balances.try_fold(0, u64::checked_add) == Some(genesis.supply.0);
        ensure!(is_sound, self.mismatch(BALANCES));
        Ok(bytes)
    }

    /// The first profiles, which are empty if genesis has none. The node checks them when it builds a state.
    pub fn account_profiles(&self, genesis: &Genesis) -> Result<Bytes> {
        if genesis.state.is_genesis_with_profiles() { self.map(PROFILES) } else { Ok(Bytes::new()) }
    }

    /// It needs as much memory as the profiles do, so a start leaves it out.
    pub fn check_account_profiles(&self, genesis: &Genesis) -> Result<()> {
        if genesis.state.is_genesis_with_profiles() {
            let profiles = ProvedProfiles::decode(&self.map(PROFILES)?, &genesis.state);
            ensure!(profiles.is_some(), self.mismatch(PROFILES));
        }
        Ok(())
    }

    pub fn has_accounts(&self) -> bool {
        self.0.join(KEYS).exists()
    }

    /// The files that tell of accounts. One is what a migration has kept of an earlier chain.
    pub fn ledger_files(&self) -> [PathBuf; 4] {
        [KEYS, BALANCES, PROFILES, OLD_NETWORK].map(|name| self.0.join(name))
    }

    /// `readers` are those of the keys and the balances.
    pub fn write_genesis(
        &self,
        genesis: &Genesis,
        keys: &[u8],
        balances: &[Amount],
        readers: Readers,
    ) -> Result<()> {
        self.write(KEYS, readers, |file| file.write_all(keys))?;
        self.write(BALANCES, readers, |file| {
            balances.iter().try_for_each(|balance| file.write_all(&balance.0.to_le_bytes()))
        })?;
        self.write_json(GENESIS, genesis)
    }

    /// Before [`Self::write_genesis`], so that no genesis lacks them.
    pub fn write_profiles(&self, profiles: &[u8], readers: Readers) -> Result<()> {
        self.write(PROFILES, readers, |file| file.write_all(profiles))
    }

    pub fn write_cluster(&self, cluster: &Cluster) -> Result<()> {
        self.write_json(CLUSTER, cluster)
    }

    pub fn write_test_seed(&self, seed: &TestSeed) -> Result<()> {
        secret_file::create(&self.0.join(TEST_SEED), &seed.0)
    }

    fn mismatch(&self, name: &str) -> String {
        let path = self.0.join(name);
        format!(
            "{} is not the file that genesis was made from: copy it again from any operator",
            path.display()
        )
    }

    #[expect(unsafe_code, reason = "there is no safe way to map a file")]
    fn map(&self, name: &str) -> Result<Bytes> {
        let path = self.0.join(name);
        // SAFETY: the account files are created whole, and nothing ever opens them to write again.
        // If a disk changes them all the same, a checksum or a root shows it before it is believed.
        let map = File::open(&path).and_then(|file| unsafe { memmap2::Mmap::map(&file) });
        let advice = match &map {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => CLOSED,
            _ => "",
        };
        Ok(Bytes::from_owner(
            map.with_context(|| format!("cannot read {}{advice}", path.display()))?,
        ))
    }

    fn write_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let text = serde_json::to_string_pretty(value)?;
        self.write(name, Readers::Anyone, |file| writeln!(file, "{text}"))
    }

    fn write(
        &self,
        name: &str,
        readers: Readers,
        contents: impl FnOnce(&mut NewFile) -> std::io::Result<()>,
    ) -> Result<()> {
        let path = self.0.join(name);
        let write = || {
            let mut file = NewFile::begin(&path, readers)?;
            contents(&mut file)?;
            file.finish()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Verifies the epochs in the file, if there is one, and adds them to `spec`.
pub fn add_saved_epochs(path: &Path, spec: &ChainSpec) -> Result<()> {
    if !path.try_exists()? {
        return Ok(());
    }
    let added = read_json::<api::Epochs>(path)?.add_to(spec);
    added.with_context(|| format!("{} does not follow from genesis", path.display()))
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read {}", path.display()))
}
