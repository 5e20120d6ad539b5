//! A test network's folder, as `tollway init` wrote it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tollway_client::Signer;
use tollway_datadir::ClusterNode;
use tollway_protocol::{ChainSpec, test_seed::TestSeed};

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
