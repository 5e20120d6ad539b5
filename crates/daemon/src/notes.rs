//! Small files in `data`, by which a node and its operator's commands tell each other things.
//!
//! Nothing that a node decides rests on them, so one that is lost or cannot be written stops nothing.

use std::{
    fs,
    io::{self, Write},
    net::{Ipv4Addr, SocketAddr},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    time::SystemTime,
};

use tollway_core::access::Privacy;
use tollway_host::{
    durable::{self, NewFile, Readers},
    owner::{self, User},
};
use tollway_protocol::Timestamp;

use super::Config;
use crate::limits::MONITORING_ADDRESS;

/// Where the node that last started serves its whole status and its metrics.
const STATUS_URL: &str = "status-url";

/// In that file until the node listens. Its last address may be another node's by now.
const STARTING: &str = "starting";

/// When `tollway backup` last exited with 0, in milliseconds since 1970. It is 0 if every run has failed.
const LAST_BACKUP: &str = "last-backup";

fn path(dir: &Path, name: &str) -> PathBuf {
    dir.join("data").join(name)
}

/// `monitoring` is the address of the operator's listener, if the node has one.
fn url(config: &Config, monitoring: Option<SocketAddr>) -> String {
    let is_secure = monitoring.is_none() && config.api.tls.is_some();
    let mut address = monitoring.unwrap_or(config.api.listen);
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    format!("{}://{address}", if is_secure { "https" } else { "http" })
}

/// The settings cannot say: they may change while the node runs, and the default port may have been taken.
pub(super) fn write_status_url(dir: &Path, config: &Config, monitoring: Option<SocketAddr>) {
    replace_status_url(dir, &url(config, monitoring));
}

pub(super) fn write_starting(dir: &Path) {
    replace_status_url(dir, STARTING);
}

fn replace_status_url(dir: &Path, text: &str) {
    let note = path(dir, STATUS_URL);
    // A new file, so that its owner is the user that runs the node.
    let _ = fs::remove_file(&note);
    if let Err(error) = durable::write_note(&note, text) {
        tracing::warn!(%error, "cannot write {}", note.display());
    }
}

/// Where a running node answers.
pub enum StatusUrl {
    Own(String),
    /// The usual port of a private node, which another node of this machine may have taken first.
    Guessed(String),
}

/// Without the node's note, this goes by its settings.
pub fn status_url(dir: &Path) -> anyhow::Result<StatusUrl> {
    if let Some(url) = fs::read_to_string(path(dir, STATUS_URL)).ok().filter(|it| !it.is_empty()) {
        anyhow::ensure!(url != STARTING, "it does not listen yet");
        return Ok(StatusUrl::Own(url));
    }
    let config = Config::read(dir)?;
    if config.metrics.is_none() && config.privacy() == Privacy::Private {
        return Ok(StatusUrl::Guessed(url(&config, Some(MONITORING_ADDRESS))));
    }
    Ok(StatusUrl::Own(url(&config, config.metrics)))
}

/// The user that last started the node.
pub fn last_user(dir: &Path) -> Option<u32> {
    fs::metadata(path(dir, STATUS_URL)).ok().map(|note| note.uid())
}

pub fn write_last_backup(dir: &Path) -> io::Result<()> {
    write_backup_time(dir, SystemTime::now().into())
}

/// So that a backup that has never worked, or not since a wipe, counts as overdue.
pub fn note_failed_backup(dir: &Path) -> io::Result<()> {
    // One that root left on a new volume is closed to the node.
    let is_nodes = User::owning(&path(dir, LAST_BACKUP)) == User::owning(&dir.join("data"));
    match backup_time(dir) {
        Some(_) if is_nodes => Ok(()),
        time => write_backup_time(dir, time.unwrap_or_default()),
    }
}

fn write_backup_time(dir: &Path, time: Timestamp) -> io::Result<()> {
    owner::keep_nodes(dir);
    let mut note = NewFile::begin(&path(dir, LAST_BACKUP), Readers::Anyone)?;
    writeln!(note, "{}", time.0)?;
    note.replace()
}

pub fn last_backup(dir: &Path) -> Option<Timestamp> {
    backup_time(dir).filter(|time| *time != Timestamp(0))
}

pub(super) fn backup_time(dir: &Path) -> Option<Timestamp> {
    fs::read_to_string(path(dir, LAST_BACKUP)).ok()?.trim().parse().ok().map(Timestamp)
}
