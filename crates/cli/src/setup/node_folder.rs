//! One node's own folder: its key and its configuration.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result};
use tollway_daemon::{Access, Address, Api, Config, History, Peer, Retention};
use tollway_datadir::secret_file;
use tollway_host::durable;
use tollway_protocol::{PublicKey, ValidatorSecret};

pub const KEY_FILE: &str = "node.key";

/// Is there from when a key is made until it first joins a network.
const NEW_KEY_FILE: &str = "key-is-new";

pub fn create(folder: &Path, seed: &[u8; 32]) -> Result<()> {
    super::create_folder(folder)?;
    secret_file::create(&folder.join(KEY_FILE), seed)
}

/// Call it only for a key that has just been made.
pub fn note_new_key(folder: &Path, identity: PublicKey) -> Result<()> {
    let path = folder.join(NEW_KEY_FILE);
    let write = || {
        let mut file = durable::open_or_create(&path)?;
        file.set_len(0)?;
        file.write_all(new_key_note(folder, identity)?.as_bytes())?;
        file.sync_all()?;
        durable::sync_name(&path)
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

/// Whether the folder is from `keygen` and has not joined since, or is a copy of such a one.
pub fn has_new_key_note(folder: &Path) -> bool {
    folder.join(NEW_KEY_FILE).exists()
}

/// Whether the key has surely never joined a network. This is true at most once.
pub fn take_new_key_note(folder: &Path, identity: PublicKey) -> Result<bool> {
    let path = folder.join(NEW_KEY_FILE);
    let take = || {
        let found = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            read => read?,
        };
        let is_new = found == new_key_note(folder, identity)?.as_bytes();
        // Emptied first, since a backup made of hard links shares the file.
        File::create(&path)?.sync_all()?;
        fs::remove_file(&path)?;
        durable::sync_name(&path).map(|()| is_new)
    };
    take().with_context(|| format!("cannot remove {}", path.display()))
}

/// The note names its own inode and birth, which no copy has. A copy may be restored after the key has voted.
fn new_key_note(folder: &Path, identity: PublicKey) -> io::Result<String> {
    let (note, key) = (folder.join(NEW_KEY_FILE).metadata()?, folder.join(KEY_FILE).metadata()?);
    let birth = match note.created() {
        Ok(time) => format!("{:?}", time.duration_since(UNIX_EPOCH).unwrap_or_default()),
        // Where no birth is kept, the key's last change is the time that a copy cannot have.
        Err(_) => format!("{}.{}", key.ctime(), key.ctime_nsec()),
    };
    Ok(format!("{identity} {} {birth}\n", note.ino()))
}

/// A configuration with everything else at its default.
pub fn config(network: PathBuf, listen: SocketAddr, api: Api, validators: Vec<Peer>) -> Config {
    let history = History { retention: Retention::among(validators.len()), ..History::default() };
    Config {
        network,
        key: KEY_FILE.into(),
        listen,
        metrics: None,
        threads: None,
        test_network: false,
        api,
        access: Access::default(),
        history,
        choice: None,
        validators,
        followers: Vec::new(),
    }
}

/// What to listen on so as to be reached at `address`. A name may have addresses of either kind.
pub fn every_interface(address: &Address) -> IpAddr {
    match address.host().parse() {
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        Ok(IpAddr::V6(_)) | Err(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

pub fn identity(dir: &Path) -> Result<PublicKey> {
    let seed = secret_file::read(&dir.join(Config::read(dir)?.key))?;
    Ok(ValidatorSecret::from_seed(seed).identity.public())
}
