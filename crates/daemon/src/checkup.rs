//! The checks that a node makes as it starts, for a command that only looks. None of them changes anything.

use std::{net::SocketAddr, path::Path};

use anyhow::{Context, Result, ensure};
use tollway_datadir::{
    EPOCHS_FILE, Folder, add_saved_epochs, backup::Examiner, data_folder, migrate, share_folder,
};
use tollway_gateway::http::Tls;
use tollway_host::os;
use tollway_protocol::{ChainSpec, PublicKey};

use super::{Address, Config, begin::is_locked, peer_list, progress::Progress, revoked};

/// A node whose settings, key and network go together.
pub struct Checked<'a> {
    pub dir: &'a Path,
    pub config: &'a Config,
    pub identity: PublicKey,
    /// With the epochs that the node has saved.
    pub spec: ChainSpec,
}

pub fn is_running(dir: &Path) -> Result<bool> {
    is_locked(&dir.join("data"))
}

impl<'a> Checked<'a> {
    pub fn new(dir: &'a Path, config: &'a Config) -> Result<Self> {
        let identity = super::load(dir, config)?.secret.identity.public();
        config.origins(identity)?;
        Ok(Self { dir, config, identity, spec: Examiner::of(dir, &config.network)?.spec })
    }

    pub fn is_validator(&self) -> bool {
        self.spec.newest_epoch().index_of(&self.identity).is_some()
    }

    pub fn check_network_folder(&self) -> Result<()> {
        let folder = Folder::new(self.dir.join(&self.config.network));
        folder.account_balances(self.spec.genesis())?;
        folder.check_account_profiles(self.spec.genesis())?;
        add_saved_epochs(&folder.path().join(EPOCHS_FILE), &self.spec.at_genesis())
    }

    pub fn check_revoked(&self) -> Result<()> {
        revoked::read_revoked(&self.dir.join(revoked::REVOKED_FILE)).map(drop)
    }

    pub fn check_own_folders(&self) -> Result<()> {
        let progress = Progress::of(self.dir, &self.spec, self.identity);
        for name in ["data", share_folder::FOLDER, super::progress::FOLDER] {
            super::own_folders::ensure_in_reach(&self.dir.join(name))?;
        }
        let data = self.dir.join("data");
        data_folder::ensure_not_anothers(&data, self.identity)?;
        if let Some(network) = migrate::network_of(&data)? {
            ensure!(
                network == self.spec.id(),
                "{} belongs to another network, {network}. Check `network` in node.toml",
                data.display()
            );
        }
        ensure!(!(self.is_validator() && progress.is_read_only()), progress.cannot_write());
        Ok(())
    }

    /// Whether it has voted, and `data` is gone or empty. A start would count as a wipe.
    pub fn has_lost_data(&self) -> bool {
        Progress::of(self.dir, &self.spec, self.identity).last_vote().is_some()
            && !self.dir.join("data/blocks").exists()
    }

    /// When the API's certificate expires, in seconds since 1970. `None` if it has none.
    pub fn check_tls(&self) -> Result<Option<u64>> {
        let Some(files) = &self.config.api.tls else { return Ok(None) };
        let tls = Tls::load_renewed(&self.dir.join(&files.certificate), &self.dir.join(&files.key));
        Ok(tls.context("cannot use `api.tls`")?.expiry_s)
    }

    /// For a node that is not running.
    pub fn check_ports(&self) -> Result<()> {
        let config = self.config.clone().with_safe_api();
        let mut ports: Vec<(SocketAddr, _)> =
            vec![(config.api.listen, "api.listen"), (config.listen, "listen")];
        ports.extend(config.metrics.map(|address| (address, "metrics")));
        // All are held together, as the node would hold them.
        let bound = ports.into_iter().map(|(address, setting)| os::bind(address, setting));
        bound.collect::<Result<Vec<_>>>().map(drop)
    }

    /// Each validator's number, and where the node looks for it.
    pub fn validators(&self) -> Vec<(u16, PublicKey, Option<Address>)> {
        let mut addresses = peer_list::addresses(self.config, &self.spec, &[]);
        let epoch = self.spec.newest_epoch();
        let numbered = epoch.numbers().iter().zip(epoch.validators());
        numbered
            .map(|(&number, it)| (number, it.identity, addresses.remove(&it.identity)))
            .collect()
    }
}
