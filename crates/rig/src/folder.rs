//! A test network's folder, as `tollway init` wrote it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tollway_client::Signer;
use tollway_datadir::{ClusterNode, data_folder::mark_key_as_unused};
use tollway_node::UnusedKey;
use tollway_protocol::{ChainSpec, ValidatorSecret, Version, test_seed::TestSeed};

use crate::probe::Probe;

#[derive(Clone, Debug)]
pub struct Folder {
    files: tollway_datadir::Folder,
    nodes: Vec<ClusterNode>,
}

impl Folder {
    pub fn open(path: impl Into<PathBuf>) -> Result<Self> {
        let files = tollway_datadir::Folder::new(path);
        Ok(Self { nodes: files.cluster()?.nodes, files })
    }

    pub fn path(&self) -> &Path {
        self.files.path()
    }

    pub fn nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn node_path(&self, node: usize) -> PathBuf {
        self.path().join(&self.nodes[node].dir)
    }

    pub fn api(&self, node: usize) -> &str {
        &self.nodes[node].api
    }

    pub fn apis(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.api.clone()).collect()
    }

    pub fn spec(&self) -> Result<ChainSpec> {
        self.files.spec()
    }

    /// Whoever may read everything, if the network is private.
    pub fn signer(&self) -> Result<Option<Signer>> {
        let Some(path) = self.files.test_credential() else { return Ok(None) };
        let (credential, key) = tollway_datadir::credential_file::read(&path)?;
        Ok(Some(Signer::holder(credential, key)?))
    }

    /// It carries the network's credential, if there is one.
    pub fn probe(&self, api: &str) -> Result<Probe> {
        match self.signer()? {
            Some(signer) => Probe::new(api).with_signer(self.spec()?, signer),
            None => Ok(Probe::new(api)),
        }
    }

    /// Has a network that has never run begin at the protocol version with slices. That changes its id, and
    /// only `tollway-rig node` runs it.
    pub fn begin_with_slices(&self) -> Result<()> {
        ensure!(
            self.files.test_credential().is_none(),
            "a private network's credential has its id"
        );
        let (old, seed) = (self.spec()?, self.seed()?);
        let mut genesis = old.genesis().clone();
        genesis.rules.version = Version::SLICES;
        let new = ChainSpec::new(genesis)?;
        let identity =
            |node: usize| ValidatorSecret::from_seed(seed.node_seed(node as u16)).identity.public();
        let old_mark = |node| {
            let name = hex::encode(UnusedKey::of_joiner(&old, identity(node)).name());
            self.node_path(node).join("data").join(UnusedKey::PARTITION).join(name)
        };
        let has_run =
            |node| !old_mark(node).exists() || self.node_path(node).join("data/blocks").exists();
        ensure!(!(0..self.nodes()).any(has_run), "a node of this network has run already");
        for node in 0..self.nodes() {
            fs::remove_file(old_mark(node))?;
            mark_key_as_unused(&self.node_path(node), UnusedKey::of_joiner(&new, identity(node)))?;
        }
        write_json(&self.path().join("genesis.json"), new.genesis())
    }

    pub fn opening_balances(&self) -> Result<Vec<u64>> {
        let bytes = self.files.account_balances(self.spec()?.genesis())?;
        Ok(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    pub fn seed(&self) -> Result<TestSeed> {
        self.files.test_seed()
    }
}

pub fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    fs::write(path, serde_json::to_vec(value)?)
        .with_context(|| format!("writing {}", path.display()))
}
