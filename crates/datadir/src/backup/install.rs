//! Puts restored files in place. Nothing that the node has is lost by that: a damaged file that must make
//! way is set aside.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use rustix::process::geteuid;
use tollway_core::history::format::SegmentId;
use tollway_history::ShareName;
use tollway_host::{
    durable::{self, NewFile, Readers},
    owner::User,
};
use tollway_node::UnusedKey;
use tollway_protocol::PublicKey;

use super::{
    Contents, Examiner, HeaderFile, Merger, NodeFiles, OwnFile, Section, contents::readable_files,
    names_in, shares_in,
};
use crate::{
    data_folder,
    share_folder::{Places, layout},
};

/// In `data` and in `shares`, which may be different volumes. The first is renamed once it is whole.
const ARRIVING: &str = "restoring";
pub(super) const ARRIVED: &str = "restored";

/// What is left of that once it is installed. A new restore may already be writing to the first.
const SPENT: &str = "restored-spent";

/// Among restored files: the backup shows that this node's key has run.
const HAS_RUN: &str = "has-run";

/// In `data`: the damaged files that restored ones have taken the place of.
const SET_ASIDE: &str = "set-aside";

/// The files in a node's `shares`, by segment.
pub struct ShareListing {
    folder: PathBuf,
    segments: BTreeMap<SegmentId, BTreeSet<ShareName>>,
}

impl NodeFiles {
    /// Where a restore writes the section's files.
    pub fn arriving(&self, section: Section) -> PathBuf {
        self.volume(section).join(ARRIVING).join(section.name())
    }

    /// Where it writes one of them.
    pub fn arriving_file(&self, section: Section, name: &str) -> PathBuf {
        let folder = self.arriving(section);
        match ShareName::parse(name.as_bytes()).filter(|_| section == Section::Shares) {
            Some(share) => layout::restored_path(&folder, share),
            None => folder.join(name),
        }
    }

    pub fn ensure_owned_by(&self, node: PublicKey) -> Result<()> {
        data_folder::ensure_not_anothers(&self.data, node)
    }

    /// A new volume is root's. What root restored there would stay so, and the node's user could not start on it.
    pub fn ensure_volumes_are_the_users(&self, key_file: &Path) -> Result<()> {
        let Some(User { uid, gid }) = User::owning(key_file) else { return Ok(()) };
        let is_roots = |folder: &Path| folder.metadata().is_ok_and(|found| found.uid() == 0);
        if is_roots(&self.data) && data_folder::has_owner(&self.data) {
            // It runs as root.
            return Ok(());
        }
        let is_shared = self.shares.metadata().is_ok_and(|found| found.mode() & 0o022 != 0);
        let volumes = [&self.data].into_iter().chain(Some(&self.shares).filter(|_| !is_shared));
        for folder in volumes.filter(|_| geteuid().is_root()) {
            ensure!(
                !is_roots(folder),
                "{0} belongs to root, and the node's key to user {uid}. First run: chown {uid}:{gid} {0}/",
                folder.display()
            );
        }
        Ok(())
    }

    pub fn note_key_has_run(&self) -> io::Result<()> {
        durable::create_folder(&self.data.join(ARRIVING).join(HAS_RUN))
    }

    pub fn share_listing(&self) -> Result<ShareListing> {
        let names = shares_in(&self.shares);
        let names = names.with_context(|| format!("cannot list {}", self.shares.display()))?;
        let mut segments = BTreeMap::<_, BTreeSet<_>>::new();
        for name in names {
            segments.entry(name.segment).or_default().insert(name);
        }
        Ok(ShareListing { folder: self.shares.clone(), segments })
    }

    /// Ends a restore of the files that were `fetched`. Any others were left by one that was cut short,
    /// perhaps of another backup. False if a node is running, which will take the files at its next start.
    pub fn finish_restore(&self, fetched: &BTreeSet<PathBuf>, examiner: &Examiner) -> Result<bool> {
        let mut folders = Vec::from(Section::ALL.map(|section| self.arriving(section)));
        while let Some(folder) = folders.pop() {
            for path in names_in(&folder)?.into_iter().map(|name| folder.join(name)) {
                if fetched.contains(&path) {
                    continue;
                }
                if path.symlink_metadata()?.is_dir() {
                    folders.push(path);
                } else {
                    fs::remove_file(&path).and_then(|()| durable::sync_name(&path))?;
                }
            }
        }
        // `data` first, since its epochs are needed to check the shares.
        for volume in [&self.data, &self.shares] {
            let (arriving, arrived) = (volume.join(ARRIVING), volume.join(ARRIVED));
            if arriving.try_exists()? {
                fs::rename(&arriving, &arrived)?;
                durable::sync_name(&arrived)?;
            }
        }
        self.install_unless_running(examiner)
    }

    /// False if restored files are left waiting.
    pub fn install_unless_running(&self, examiner: &Examiner) -> Result<bool> {
        if !self.has_arrivals() {
            return Ok(true);
        }
        durable::create_folder(&self.data)?;
        let lock = File::open(&self.data)?;
        if lock.try_lock().is_err() {
            return Ok(false);
        }
        self.install_with(examiner).map(|()| true)
    }

    /// Under the folder's lock. After a crash, or a start on a full disk, it goes on where it was.
    pub fn install(&self, network: &Path, is_full: impl Fn(&Path) -> bool) -> Result<()> {
        for volume in [&self.data, &self.shares] {
            // These only take room.
            let _ = remove_folder(&volume.join(SPENT));
            if volume.join(ARRIVING).exists() && is_full(volume) {
                let _ = self.remove_unfinished(volume);
            }
        }
        if !self.has_arrivals() {
            return Ok(());
        }
        match self.install_with(&Examiner::of(&self.dir, network)?) {
            // Only a node that starts can prune.
            Err(error) if lacked_room(&error) => {
                tracing::warn!(
                    "the disk has no room for the restored files, which wait for the next start"
                );
                Ok(())
            }
            installed => installed,
        }
    }

    /// What a restore that was cut short has fetched only spares the next one fetching it again.
    fn remove_unfinished(&self, volume: &Path) -> io::Result<()> {
        // A restore that is still running has this lock.
        let lock = File::open(&self.dir)?;
        lock.try_lock()?;
        let folder = volume.join(ARRIVING);
        tracing::warn!(folder = %folder.display(), "the disk is nearly full: removing what an unfinished restore left");
        remove_folder(&folder).and(lock.unlock())
    }

    fn install_with(&self, examiner: &Examiner) -> Result<()> {
        let install = || {
            // A restore may end meanwhile. What it adds waits for the next start.
            let has_shares = self.shares.join(ARRIVED).try_exists()?;
            if self.data.join(ARRIVED).try_exists()? {
                self.install_data(examiner)?;
                clear_arrivals(&self.data)?;
            }
            if has_shares {
                self.install_shares(examiner)?;
                clear_arrivals(&self.shares)?;
            }
            anyhow::Ok(())
        };
        install().context("cannot put the restored files in place")
    }

    fn install_data(&self, examiner: &Examiner) -> Result<()> {
        if self.data.join(ARRIVED).join(HAS_RUN).try_exists()? {
            // A folder that was made afresh for a key that has voted may wrongly have this mark.
            remove_folder(&self.data.join(UnusedKey::PARTITION))?;
        }
        if self.install_headers(examiner)? {
            examiner.learn_epochs(self, readable_files(&self.arrived(Section::Epochs))?)?;
            // A mended file keeps its name, and may have blocks that no summary knows of.
            remove_folder(&self.data.join(tollway_store::INDEX_PARTITION))?;
            for section in [Section::Snapshots, Section::Blocks, Section::Open, Section::Epochs] {
                self.install_files(section, examiner)?;
            }
        }
        Ok(())
    }

    /// False if the node has gone on along another chain since the restore.
    fn install_headers(&self, examiner: &Examiner) -> Result<bool> {
        let (from, to) = (self.arrived(Section::Headers), self.folder(Section::Headers));
        let slots = examiner.slots();
        let restored = HeaderFile::open(&from, slots)?;
        if restored.length == 0 {
            return Ok(true);
        }
        let path = to.join(HeaderFile::NAME);
        if !path.try_exists()? {
            durable::create_folder(&to)?;
            fs::rename(from.join(HeaderFile::NAME), &path)?;
            durable::sync_name(&path)?;
            return Ok(true);
        }
        let (own, mut merger) = (HeaderFile::open_to_fill(&to, slots)?, Merger::new(slots));
        for window in slots.windows(restored.length) {
            let filled =
                merger.fill(window.start, &mut own.read(&window)?, &restored.read(&window)?);
            if let Err(error) = filled {
                tracing::warn!("taking only the shares that were restored: {error}");
                return Ok(false);
            }
        }
        if own.has_bad_sectors() && self.replace_headers(&own, &restored, examiner)? {
            return Ok(true);
        }
        // The first window has the mark, which must not vouch for slots that are yet to be written.
        for window in Vec::from_iter(slots.windows(restored.length)).into_iter().rev() {
            let mut bytes = own.read(&window)?;
            if merger.fill(window.start, &mut bytes, &restored.read(&window)?)? {
                own.write(window.start, &bytes).and_then(|()| own.sync())?;
            }
        }
        Ok(true)
    }

    /// Puts a new file in place of one with bad sectors. False if those may have headers that it would lack.
    fn replace_headers(
        &self,
        own: &HeaderFile,
        restored: &HeaderFile,
        examiner: &Examiner,
    ) -> Result<bool> {
        let (from, slots) = (self.arrived(Section::Headers), examiner.slots());
        let drafts = from.join("merged");
        let (merged, mut merger) = (HeaderFile::create(&drafts, slots)?, Merger::new(slots));
        for window in slots.windows(own.length.max(restored.length)) {
            let mut bytes = own.read(&window)?;
            merger.fill(window.start, &mut bytes, &restored.read(&window)?)?;
            merged.write(window.start, &bytes)?;
        }
        if !merger.contents().covers(&own.hidden()) {
            return Ok(false);
        }
        merged.sync()?;
        // By way of the restored file's name, which is taken whole if a crash leaves the node with none.
        let [draft, arrived, path] =
            [drafts, from, self.folder(Section::Headers)].map(|it| it.join(HeaderFile::NAME));
        fs::rename(draft, &arrived).and_then(|()| durable::sync_name(&arrived))?;
        self.set_aside(Section::Headers, HeaderFile::NAME)?;
        fs::rename(arrived, &path).and_then(|()| durable::sync_name(&path))?;
        Ok(true)
    }

    fn install_files(&self, section: Section, examiner: &Examiner) -> io::Result<()> {
        let (from, to) = (self.arrived(section), self.folder(section));
        if !from.is_dir() {
            return Ok(());
        }
        durable::create_folder(&to)?;
        // A crash leaves drafts here.
        for name in names_in(&from)?.into_iter().filter(|name| !name.starts_with('.')) {
            let (restored, path) = (from.join(&name), to.join(&name));
            if path.try_exists()? {
                let (own, saved) = (OwnFile::read(&path), Bytes::from(fs::read(&restored)?));
                if examiner.may_hide_more(section, &name, &own, saved.len() as u64) {
                    tracing::warn!(file = %path.display(), "not restoring a file that cannot be read");
                    continue;
                }
                let Some(mended) = examiner.mend(section, &name, &own.bytes, &saved) else {
                    continue;
                };
                if mended != saved {
                    let mut file = NewFile::begin(&restored, Readers::Anyone)?;
                    file.write_all(&mended).and_then(|()| file.replace())?;
                }
                if own.unread_end > 0 || !mended.starts_with(&own.bytes) {
                    self.set_aside(section, &name)?;
                }
            }
            fs::rename(restored, path)?;
        }
        File::open(to)?.sync_all()
    }

    fn set_aside(&self, section: Section, name: &str) -> io::Result<()> {
        let folder = self.data.join(SET_ASIDE);
        durable::create_folder(&folder)?;
        let taken = names_in(&folder)?;
        let mut names = (0..).map(|copy| format!("{}-{name}-{copy}", section.name()));
        let path = folder.join(names.find(|name| !taken.contains(name)).expect("they have no end"));
        fs::rename(self.folder(section).join(name), &path)?;
        durable::sync_name(&path)
    }

    fn install_shares(&self, examiner: &Examiner) -> Result<()> {
        let from = self.arrived(Section::Shares);
        if !from.is_dir() {
            return Ok(());
        }
        let mut listing = self.share_listing()?;
        let arrived = Vec::from_iter(shares_in(&from)?);
        for shares in arrived.chunk_by(|earlier, later| earlier.page() == later.page()) {
            let folder =
                durable::folder_of(&layout::restored_path(&self.shares, shares[0])).to_owned();
            durable::create_folder(&folder)?;
            for &share in shares {
                listing.take(&from, share, examiner)?;
            }
            File::open(folder)?.sync_all()?;
        }
        Ok(File::open(&self.shares)?.sync_all()?)
    }

    pub(crate) fn has_arrivals(&self) -> bool {
        self.data.join(ARRIVED).exists() || self.shares.join(ARRIVED).exists()
    }

    fn arrived(&self, section: Section) -> PathBuf {
        self.volume(section).join(ARRIVED).join(section.name())
    }

    fn volume(&self, section: Section) -> &Path {
        if section == Section::Shares { &self.shares } else { &self.data }
    }
}

impl ShareListing {
    /// Whether the node has this share, sound, in the generation that it reads.
    pub fn has(&self, name: &str, examiner: &Examiner) -> bool {
        ShareName::parse(name.as_bytes()).is_some_and(|share| {
            let own = self.of_seat(share, examiner);
            let (best, has_it) = self.best_of(&own, share, examiner);
            let generation = generation_for(&best, &own);
            has_it && best.iter().all(|name| Some(name.generation) == generation)
        })
    }

    /// Moves in the share that is in the folder `from`, unless the node has it. A node reads a seat's shares
    /// in one generation, so the other goes with it, even if that is damaged: most of its rows may be sound.
    /// For that reason a damaged share is taken too, if the node has no file of it.
    fn take(&mut self, from: &Path, share: ShareName, examiner: &Examiner) -> io::Result<()> {
        let (own, is_sound) = (self.of_seat(share, examiner), is_sound_in(from, share, examiner));
        if !is_sound && own.iter().any(|name| name.kind == share.kind) {
            return Ok(());
        }
        let (best, has_it) = self.best_of(&own, share, examiner);
        let generation = generation_for(&best, &own).unwrap_or(share.generation);
        if !is_sound {
            // Or the node would claim the share until its scrub came to it.
            let mark = ShareName { generation, ..share }.damage_mark();
            durable::open_or_create(&self.folder.join(mark.to_string()))?;
        }
        let mut moves = Vec::from_iter(best.into_iter().map(|name| (&*self.folder, name)));
        if !has_it {
            moves.push((from, share));
        }
        let names = self.segments.entry(share.segment).or_default();
        for (folder, name) in moves {
            let place = ShareName { generation, ..name };
            if names.insert(place) {
                let to = layout::restored_path(&self.folder, place);
                Places::of_share(folder, name.to_string().as_ref())
                    .first(|from| fs::rename(from, &to))?;
                if folder == self.folder {
                    names.remove(&name);
                }
            }
        }
        Ok(())
    }

    /// The best of the `own` files of each share, and whether that of `offered` is sound. If not, it is left out.
    fn best_of(
        &self,
        own: &[ShareName],
        offered: ShareName,
        examiner: &Examiner,
    ) -> (Vec<ShareName>, bool) {
        let rank = |&name: &ShareName| (is_sound_in(&self.folder, name, examiner), name);
        let mut best = BTreeMap::new();
        for (is_sound, name) in BTreeSet::from_iter(own.iter().map(rank)) {
            if is_sound || name.kind != offered.kind {
                best.insert(name.kind, name);
            }
        }
        (best.values().copied().collect(), best.contains_key(&offered.kind))
    }

    /// The node's shares of the same segment, code and seat.
    fn of_seat(&self, share: ShareName, examiner: &Examiner) -> Vec<ShareName> {
        let validators = examiner.spec.genesis().validators.len();
        let names = self.segments.get(&share.segment).into_iter().flatten().copied();
        names.filter(|name| name.seat(validators) == share.seat(validators)).collect()
    }
}

/// Where the `best` of a seat's files go: in its highest generation, or the next if another file is in the way.
fn generation_for(best: &[ShareName], own: &[ShareName]) -> Option<u32> {
    let highest = own.iter().map(|name| name.generation).max()?;
    let is_taken = own.iter().any(|name| name.generation == highest && !best.contains(name));
    Some(if is_taken { highest.wrapping_add(1) } else { highest })
}

/// In one step, or a crash could leave blocks without the headers that rule them out.
fn clear_arrivals(volume: &Path) -> io::Result<()> {
    let spent = volume.join(SPENT);
    remove_folder(&spent)?;
    fs::rename(volume.join(ARRIVED), &spent).and_then(|()| durable::sync_name(&spent))?;
    remove_folder(&spent)
}

fn lacked_room(error: &anyhow::Error) -> bool {
    let kind = error.downcast_ref().map(io::Error::kind);
    matches!(kind, Some(ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

fn is_sound_in(folder: &Path, share: ShareName, examiner: &Examiner) -> bool {
    let name = share.to_string();
    Places::of_share(folder, name.as_ref())
        .first(|path| fs::read(path))
        .is_ok_and(|file| examiner.examine(Section::Shares, &name, &file) == Contents::Sound)
}

fn remove_folder(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
        durable::sync_name(folder)?;
    }
    Ok(())
}
