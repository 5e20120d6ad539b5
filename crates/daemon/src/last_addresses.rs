//! `data/addresses.json`: where each peer's name last led, for a node that starts while look-ups fail.
//!
//! An outdated address is harmless, since the handshake checks who answers there. So is a lost file.

use std::{
    collections::BTreeMap,
    fs, io,
    net::IpAddr,
    path::{Path, PathBuf},
};

use tollway_host::{
    Host, Watch,
    durable::{NewFile, Readers, remove_drafts},
};

use crate::limits;

type ByName = BTreeMap<String, Vec<IpAddr>>;

#[derive(Clone, Default)]
pub struct LastAddresses(Watch<ByName>);

impl LastAddresses {
    /// Reads the file, and keeps it up to date from then on.
    pub fn keep_in(data: &Path, host: &Host) -> Self {
        let path = data.join("addresses.json");
        let saved = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let this = Self(Watch::new(saved.unwrap_or_default()));
        host.spawn("save_addresses", this.clone().save_changes(host.clone(), path, this.0.get()));
        this
    }

    pub fn of(&self, name: &str) -> Option<Vec<IpAddr>> {
        self.0.read(|all| all.get(name).cloned())
    }

    pub fn note(&self, name: &str, addresses: &[IpAddr]) {
        // Name servers change the order with each answer.
        let mut sorted = addresses.to_vec();
        sorted.sort_unstable();
        self.0.update(|all| all.insert(name.to_owned(), sorted));
    }

    async fn save_changes(self, host: Host, path: PathBuf, mut saved: ByName) {
        loop {
            saved = self.0.find(|all| (*all != saved).then(|| all.clone())).await;
            let (path, all) = (path.clone(), saved.clone());
            if let Ok(Err(error)) = tokio::task::spawn_blocking(move || save(&path, &all)).await {
                tracing::warn!(%error, "cannot save the peers' addresses");
            }
            host.sleep(limits::ADDRESSES_SAVE_PAUSE).await;
        }
    }
}

fn save(path: &Path, all: &ByName) -> io::Result<()> {
    remove_drafts(path)?;
    let mut file = NewFile::begin(path, Readers::Anyone)?;
    serde_json::to_writer(&mut file, all)?;
    file.replace()
}
