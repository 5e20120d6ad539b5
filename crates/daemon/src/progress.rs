//! A validator's last vote, noted outside `data`, so that it notices when `data` is wiped or put back.
//!
//! A vote is noted only once it has been sent, and it is sent only once the journal has it on disk. So
//! after a crash or a power cut the note may be behind the journal, and is never ahead of it. No vote
//! waits for the note, unless its volume hangs. A validator that cannot write there stops.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, FileExt},
    path::{Path, PathBuf},
    pin::pin,
    sync::{Arc, OnceLock},
};

use anyhow::Context;
use rustix::fs::{Access, access};
use tokio::task::spawn_blocking;
use tollway_core::{
    sync::{BLANK_TERMS, Kind, Signed},
    term::TermLength,
    voter::DISK_WAIT_MAX,
};
use tollway_host::{Watch, disk, durable, in_place::Place, watched_folder::WatchedFolder};
use tollway_node::Node;
use tollway_protocol::{ChainSpec, Hash, PublicKey};

use crate::{limits, own_folders};

/// In a node's folder. It has a file for each key and network, so a copy of it misleads no other node.
pub const FOLDER: &str = "progress";

const KINDS: [(Kind, &str); 3] =
    [(Kind::Notarize, "notarize"), (Kind::Nullify, "nullify"), (Kind::Finalize, "finalize")];

#[derive(Clone)]
pub struct Progress {
    path: PathBuf,
    /// What the file is known to say.
    noted: Watch<Option<Signed>>,
    pub(super) folder: WatchedFolder,
    was_writable: Arc<OnceLock<()>>,
}

impl Progress {
    /// Of the node whose folder is `dir`.
    pub fn of(dir: &Path, spec: &ChainSpec, identity: PublicKey) -> Self {
        let [network, key] = [spec.id().0, identity.0].map(|bytes| hex::encode(&bytes[..8]));
        let (noted, folder, was_writable) = Default::default();
        Self {
            path: dir.join(FOLDER).join(format!("{network}-{key}")),
            noted,
            folder,
            was_writable,
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// A link to a volume that is not mounted would otherwise pass for a missing note.
    pub(super) fn ensure_in_reach(&self) -> anyhow::Result<()> {
        own_folders::ensure_in_reach(durable::folder_of(&self.path))
    }

    /// Without the note a validator would not notice an old copy of `data`, so it asks this before it votes.
    /// Once it has succeeded, it does not look again.
    pub(super) fn ensure_writable(&self) -> anyhow::Result<()> {
        if self.was_writable.get().is_some() {
            return Ok(());
        }
        let folder = durable::folder_of(&self.path);
        let prepare = || {
            self.prepare_folder()?;
            let is_sound = self.noted.get().is_some();
            if is_sound && access(&self.path, Access::WRITE_OK).is_ok() {
                return Ok(());
            }
            io::Result::Ok(access(folder, Access::WRITE_OK)?)
        };
        match prepare() {
            // Only a node that starts can prune.
            Err(error) if error.kind() == ErrorKind::StorageFull => {}
            prepared => prepared.with_context(|| self.cannot_write())?,
        }
        self.was_writable.get_or_init(|| ());
        Ok(())
    }

    pub(super) fn cannot_write(&self) -> String {
        format!(
            "a validator notes its votes in {}, and this one cannot write there. Make that a folder that \
             it may write, or a link to one outside `data`. Under systemd, add it to ReadWritePaths",
            durable::folder_of(&self.path).display()
        )
    }

    /// Whether [`Self::ensure_writable`] would fail. It makes nothing.
    pub(super) fn is_read_only(&self) -> bool {
        let folder = durable::folder_of(&self.path);
        let nearest = if folder.exists() { folder } else { durable::folder_of(folder) };
        own_folders::is_forbidden(nearest, Access::WRITE_OK)
            && access(&self.path, Access::WRITE_OK).is_err()
    }

    fn prepare_folder(&self) -> io::Result<()> {
        let folder = durable::folder_of(&self.path);
        let note = self.path.clone();
        DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
        self.folder.watch(folder, move |name| note.file_name() == Some(name))
    }

    /// A file that is damaged or unreadable says nothing. Stopping for it would make one bad sector
    /// cost a validator.
    pub fn last_vote(&self) -> Option<Signed> {
        let mut read = fs::read(&self.path);
        for _ in 1..limits::DISK_READ_ATTEMPTS {
            read = read.or_else(|_| fs::read(&self.path));
        }
        let flaw = match read {
            Err(error) if error.kind() == ErrorKind::NotFound => return None,
            Err(error) => error.to_string(),
            Ok(bytes) => match parse(&String::from_utf8_lossy(&bytes)) {
                Some(vote) => {
                    self.noted.set(Some(vote));
                    return Some(vote);
                }
                None => "it is damaged".into(),
            },
        };
        tracing::warn!(
            file = %self.path.display(),
            flaw,
            "cannot read the note of the last vote, so cannot tell whether `data` is an old copy"
        );
        None
    }

    /// Notes each new value of `last_vote`, and stops the node if it cannot.
    pub(super) async fn keep(self, node: Node, last_vote: Watch<Option<Signed>>) {
        let kept = async {
            last_vote.until(|&vote| self.unnoted(vote).is_some()).await;
            let this = self.clone();
            let file = Arc::new(on_disk(&node, move || this.open()).await?);
            // Apart, so that a slow sync holds up no write: a killed process loses only what is unwritten.
            let is_dirty = Watch::new(false);
            let writing = self.write(&node, &file, &last_vote, &is_dirty);
            tokio::try_join!(writing, self.sync(&node, &file, &is_dirty))
        };
        if let Err(error) = kept.await {
            disk::stop(&node.host, &format!("write {}", self.path.display()), error).await
        }
    }

    /// Notes the last vote of a node that has stopped, and syncs it.
    pub(super) fn finish(&self, last_vote: Option<Signed>) -> anyhow::Result<()> {
        let Some(vote) = last_vote.filter(is_worth_noting) else { return Ok(()) };
        let note = || {
            let file = self.open()?;
            file.write_all_at(text(vote).as_bytes(), 0)?;
            file.sync_data()?;
            self.names().iter().try_for_each(|name| durable::sync_name(name))
        };
        match note() {
            // A validator that has left need not be able to write there any more.
            Err(error) if own_folders::is_refusal(&error) && self.unnoted(last_vote).is_none() => {
                Ok(())
            }
            noted => noted.with_context(|| format!("could not write {}", self.path.display())),
        }
    }

    fn unnoted(&self, vote: Option<Signed>) -> Option<Signed> {
        vote.filter(|vote| is_worth_noting(vote) && Some(*vote) > self.noted.get())
    }

    /// It waits for no sync. A sound note is written in place, so that a power cut leaves it at the least.
    /// Any other gives way to a new file, since it may be on a bad sector.
    fn open(&self) -> io::Result<File> {
        if self.noted.get().is_some()
            && let Ok(file) = File::options().write(true).open(&self.path)
        {
            return Ok(file);
        }
        self.prepare_folder()?;
        match self.folder.remove(&self.path) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => self.folder.create(&self.path),
        }
    }

    /// The file and its folder, either of which may be new.
    fn names(&self) -> [PathBuf; 2] {
        [self.path.clone(), durable::folder_of(&self.path).to_owned()]
    }

    async fn write(
        &self,
        node: &Node,
        file: &Arc<File>,
        last_vote: &Watch<Option<Signed>>,
        is_dirty: &Watch<bool>,
    ) -> io::Result<()> {
        let place = Place::of(&self.path, file)?;
        loop {
            let vote = last_vote.find(|&vote| self.unnoted(vote)).await;
            let (file, place) = (file.clone(), place.clone());
            let write = move || {
                file.write_all_at(text(vote).as_bytes(), 0)?;
                place.check().map_err(io::Error::other)
            };
            on_disk(node, write).await?;
            self.noted.set(Some(vote));
            is_dirty.set(true);
        }
    }

    async fn sync(&self, node: &Node, file: &Arc<File>, is_dirty: &Watch<bool>) -> io::Result<()> {
        let mut unsynced_names = Vec::from(self.names());
        loop {
            is_dirty.until(|&is_dirty| is_dirty).await;
            is_dirty.set(false);
            let file = file.clone();
            on_disk(node, move || file.sync_data()).await?;
            for name in unsynced_names.drain(..) {
                on_disk(node, move || durable::sync_name(&name)).await?;
            }
            node.host.sleep(limits::PROGRESS_SYNC_PAUSE).await;
        }
    }
}

/// Says in the log that `data` lacks a vote, and again if the others do not go on without this validator.
pub(super) async fn report_loss(node: Node) {
    let Some(view) = node.lost_view() else { return };
    tracing::warn!(view, "`data` was wiped or put back: it lacks a vote that this validator sent");
    node.host.sleep(limits::LOSS_REPORTED_AFTER).await;
    if node.lost_view().is_some() {
        tracing::error!(
            view,
            "the others have not gone on without this validator. If a third or more have lost data, the \
             network waits for its operators: see \"When more than f validators lose their data\" in \
             docs/operate/backup.md"
        );
    }
}

/// Votes in the blank terms are safe to repeat, and do not show that a chain has begun.
fn is_worth_noting(vote: &Signed) -> bool {
    vote.view > BLANK_TERMS * TermLength::NODE.0
}

/// If the volume hangs, the validator says so and stops voting for blocks, as it does for that of `data`.
async fn on_disk<T: Send + 'static>(
    node: &Node,
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    let waits = node.store.disk_waits();
    let mut work = pin!(waits.during(spawn_blocking(work)));
    let outcome = match node.host.timeout(DISK_WAIT_MAX, &mut work).await {
        Some(outcome) => outcome,
        None => {
            tracing::warn!("the volume of `progress` hangs: voting for no block until it answers");
            work.await
        }
    };
    outcome.map_err(io::Error::other)?
}

/// Always of one length, within a sector, since it is written in place.
fn text(vote: Signed) -> String {
    let (_, kind) = KINDS.iter().find(|(kind, _)| *kind == vote.kind).expect("all are listed");
    let line = format!("{:<20} {kind:<8}", vote.view);
    format!("{line}\n{}\n", Hash::tagged("tollway/progress", &line))
}

fn parse(found: &str) -> Option<Signed> {
    let view = found.split_whitespace().next()?.parse().ok()?;
    let votes = KINDS.map(|(kind, _)| Signed { view, kind, is_certificate: false });
    votes.into_iter().find(|&vote| text(vote) == found)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_reads_back_and_no_flipped_bit_or_torn_write_makes_it_name_another_vote() {
        let vote = |view, kind| Signed { view, kind, is_certificate: false };
        let (old, new) = (vote(9999, Kind::Finalize), vote(u64::MAX, Kind::Nullify));
        let [before, after] = [old, new].map(|vote| text(vote).into_bytes());
        let read = |bytes: &[u8]| parse(&String::from_utf8_lossy(bytes));
        assert_eq!((read(&before), read(&after)), (Some(old), Some(new)));
        assert_eq!(before.len(), after.len());
        for bit in 0..8 * before.len() {
            let mut flipped = before.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(read(&flipped), None, "bit {bit}");
            let torn = read(&[&after[..bit / 8], &before[bit / 8..]].concat());
            assert!([None, Some(old), Some(new)].contains(&torn), "byte {}", bit / 8);
        }
    }
}
