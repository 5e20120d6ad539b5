//! A test network's folder, as `tollway init` wrote it.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use serde::{Deserialize, de::DeserializeOwned};
use tollway_protocol::{Network, test_seed::TestSeed};

const SEED_FILE: &str = "TEST-SEED-DO-NOT-USE-FOR-REAL-MONEY";

#[derive(Clone, Debug)]
pub struct Folder {
    path: PathBuf,
    nodes: Vec<Listing>,
}

#[derive(Deserialize)]
struct Cluster {
    nodes: Vec<Listing>,
}

#[derive(Clone, Debug, Deserialize)]
struct Listing {
    dir: PathBuf,
    api: String,
}

impl Folder {
    pub fn open(path: impl Into<PathBuf>) -> Result<Self> {
        let path = path.into();
        let Cluster { nodes } = read_json(&path.join("cluster.json"))?;
        Ok(Self { path, nodes })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn nodes(&self) -> usize {
        self.nodes.len()
    }

    pub fn node_path(&self, node: usize) -> PathBuf {
        self.path.join(&self.nodes[node].dir)
    }

    pub fn api(&self, node: usize) -> &str {
        &self.nodes[node].api
    }

    pub fn apis(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.api.clone()).collect()
    }

    pub fn network(&self) -> Result<Network> {
        Ok(Network::new(read_json(&self.path.join("genesis.json"))?)?)
    }

    pub fn opening_balances(&self) -> Result<Vec<u64>> {
        let path = self.path.join("accounts.balances");
        let bytes = fs::read(&path).with_context(|| format!("reading {}", path.display()))?;
        Ok(bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect())
    }

    pub fn seed(&self) -> Result<TestSeed> {
        let path = self.path.join(SEED_FILE);
        let read = || Ok::<_, anyhow::Error>(fs::read_to_string(&path)?.trim().parse()?);
        read().with_context(|| format!("reading {}", path.display()))
    }
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let read = || Ok::<_, anyhow::Error>(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("reading {}", path.display()))
}

pub fn write_json(path: &Path, value: &impl serde::Serialize) -> Result<()> {
    fs::write(path, serde_json::to_vec(value)?)
        .with_context(|| format!("writing {}", path.display()))
}
