//! The checks that a node makes as it starts, for a command that only looks. None of them changes anything.

use std::{fs, net::SocketAddr, path::Path};

use anyhow::{Context, Result, ensure};
use tollway_core::history::SEGMENT_HEIGHTS;
use tollway_datadir::{
    EPOCHS_FILE, Folder, add_saved_epochs,
    backup::{Examiner, NodeFiles, Section},
    data_folder, migrate, share_folder,
};
use tollway_gateway::http::Tls;
use tollway_host::os;
use tollway_protocol::{ChainSpec, Header, PublicKey};

use super::{
    Address, Config,
    begin::is_locked,
    greeting::Greeter,
    own_folders, peer_list,
    progress::{self, Progress},
    revoked,
};

/// A node whose settings, key and network go together.
pub struct Checked<'a> {
    pub dir: &'a Path,
    pub config: &'a Config,
    pub identity: PublicKey,
    /// With the epochs that the node has saved.
    pub spec: ChainSpec,
    /// Of the newest block that it has committed, if that can be read.
    pub last_header: Option<Header>,
    pub greeter: Greeter,
}

pub fn is_running(dir: &Path) -> Result<bool> {
    is_locked(&dir.join("data"))
}

impl<'a> Checked<'a> {
    pub fn new(dir: &'a Path, config: &'a Config) -> Result<Self> {
        let secret = super::load(dir, config)?.secret.identity;
        let identity = secret.public();
        let examiner = Examiner::of(dir, &config.network)?;
        let headers = NodeFiles::of(dir).headers(&examiner);
        let last_header = headers.and_then(|file| file.last()).unwrap_or_default();
        let spec = examiner.spec;
        config.origins(&spec, identity)?;
        let greeter = Greeter::new(&spec, &secret);
        Ok(Self { dir, config, identity, spec, last_header, greeter })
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
        for name in ["data", share_folder::FOLDER, progress::FOLDER] {
            own_folders::ensure_in_reach(&self.dir.join(name))?;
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
        Ok(())
    }

    pub fn check_fit_for_validator(&self) -> Result<()> {
        own_folders::ensure_fit_for_validator(self.dir, &self.progress())
    }

    /// The folders that lack what the others show that they had, as a mount point does without its volume.
    /// Nothing shows that of a follower's `data`, so it is named whenever it is empty.
    pub fn emptied_folders(&self) -> Vec<&'static str> {
        let (data, files) = (self.dir.join("data"), NodeFiles::of(self.dir));
        let has_note = self.progress().path().exists();
        let has_shares = !is_empty(&files.folder(Section::Shares));
        if !files.folder(Section::Blocks).exists() {
            let is_lost = has_note || has_shares || (is_empty(&data) && !self.is_validator());
            return if is_lost { vec!["data"] } else { Vec::new() };
        }
        let Some(last) = &self.last_header else { return Vec::new() };
        let sits_at = |height| self.spec.epoch_at(height).index_of(&self.identity).is_some();
        let has_sat_for = |blocks| {
            last.height.0 > blocks && sits_at(last.height) && sits_at(last.height.minus(blocks))
        };
        let mut emptied = Vec::new();
        if !has_note && has_sat_for(0) {
            emptied.push(progress::FOLDER);
        }
        if !has_shares && has_sat_for(SEGMENT_HEIGHTS) {
            emptied.push(share_folder::FOLDER);
        }
        emptied
    }

    fn progress(&self) -> Progress {
        Progress::of(self.dir, &self.spec, self.identity)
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

/// The top of a new volume has a folder of root's.
fn is_empty(folder: &Path) -> bool {
    let mut entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.all(|entry| entry.file_name() == "lost+found")
}
