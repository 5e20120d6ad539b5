//! Where a command leaves what its next run must know. None depends on the folder in which it is typed.

use std::{env, path::PathBuf};

use tollway_datadir::Folder;
use tollway_host::{durable, owner};

use crate::connection::Trust;

/// Those with this `name` that a run may write, the best first.
pub fn meant(trust: &Trust, name: &str) -> Vec<PathBuf> {
    match &trust.dir {
        Some(dir) => vec![dir.join("payments").join(name)],
        None => users(name).into_iter().chain(beside_genesis(trust, name)).collect(),
    }
}

pub fn users(name: &str) -> Option<PathBuf> {
    let state = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute());
    let state = state.or_else(|| Some(env::home_dir()?.join(".local/state")));
    state.map(|state| state.join("tollway").join(name))
}

/// `None` for a run that has the network's folder.
pub fn beside_genesis(trust: &Trust, name: &str) -> Option<PathBuf> {
    let genesis = trust.genesis.as_ref().filter(|_| trust.dir.is_none())?;
    Some(genesis.with_file_name("payments").join(name))
}

/// Root's notes in a network's folder go to its user, who could otherwise leave none there. A folder that has
/// only a copy of genesis is given nothing.
pub fn keep_owner(trust: &Trust) {
    let beside_genesis = || trust.genesis.as_deref().map(durable::folder_of);
    let folder = trust.dir.as_deref().or_else(beside_genesis);
    if let Some(folder) = folder.filter(|folder| Folder::new(folder).has_accounts()) {
        owner::keep(folder, None);
    }
}
