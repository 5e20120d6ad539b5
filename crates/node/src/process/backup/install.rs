//! Puts restored files in place. Nothing that the node has is lost by that: a damaged file that must make
//! way is set aside.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use tollway_protocol::PublicKey;

use super::{
    Contents, Examiner, HeaderFile, Merger, NodeFiles, OwnFile, Section, names_in, share_names,
};
use crate::{
    UnusedKey,
    history::{ShareName, format::SegmentId},
    process::{
        data_folder,
        durable::{self, NewFile, Readers},
    },
};

/// In `data` and in `shares`, which may be different volumes. The first is renamed once it is whole.
const ARRIVING: &str = "restoring";
pub(super) const ARRIVED: &str = "restored";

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

    pub fn ensure_owned_by(&self, node: PublicKey) -> Result<()> {
        data_folder::ensure_not_anothers(&self.data, node)
    }

    pub fn note_key_has_run(&self) -> io::Result<()> {
        durable::create_folder(&self.data.join(ARRIVING).join(HAS_RUN))
    }

    pub fn share_listing(&self) -> Result<ShareListing> {
        let names = names_in(&self.shares);
        let names = names.with_context(|| format!("cannot list {}", self.shares.display()))?;
        let mut segments = BTreeMap::<_, BTreeSet<_>>::new();
        for name in share_names(&names) {
            segments.entry(name.segment).or_default().insert(name);
        }
        Ok(ShareListing { folder: self.shares.clone(), segments })
    }

    /// Ends a restore of the files that were `fetched`. Any others were left by one that was cut short,
    /// perhaps of another backup. False if a node is running, which will take the files at its next start.
    pub fn finish_restore(&self, fetched: &BTreeSet<PathBuf>, examiner: &Examiner) -> Result<bool> {
        for folder in Section::ALL.map(|section| self.arriving(section)) {
            for path in names_in(&folder)?.into_iter().map(|name| folder.join(name)) {
                if !fetched.contains(&path) {
                    fs::remove_file(&path).and_then(|()| durable::sync_name(&path))?;
                }
            }
        }
        for volume in [&self.shares, &self.data] {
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

    /// Under the folder's lock. After a crash it goes on where it was.
    pub(in crate::process) fn install(&self) -> Result<()> {
        if !self.has_arrivals() {
            return Ok(());
        }
        self.install_with(&Examiner::of(&self.dir)?)
    }

    fn install_with(&self, examiner: &Examiner) -> Result<()> {
        let install = || {
            if self.data.join(ARRIVED).join(HAS_RUN).try_exists()? {
                // A folder that was made afresh for a key that has voted may wrongly have this mark.
                remove_folder(&self.data.join(UnusedKey::PARTITION))?;
            }
            if self.install_headers(examiner)? {
                for section in [Section::Snapshots, Section::Blocks, Section::Epochs] {
                    self.install_files(section, examiner)?;
                }
            }
            self.install_shares(examiner)?;
            for volume in [&self.shares, &self.data] {
                // In one step, or a crash could leave blocks without the headers that rule them out.
                let (arrived, spent) = (volume.join(ARRIVED), volume.join(ARRIVING));
                if arrived.try_exists()? {
                    remove_folder(&spent)?;
                    fs::rename(&arrived, &spent).and_then(|()| durable::sync_name(&spent))?;
                    remove_folder(&spent)?;
                }
            }
            anyhow::Ok(())
        };
        install().context("cannot put the restored files in place")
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
        // The first window has the mark, which must not vouch for slots that are yet to be written.
        for window in Vec::from_iter(slots.windows(restored.length)).into_iter().rev() {
            let mut bytes = own.read(&window)?;
            if merger.fill(window.start, &mut bytes, &restored.read(&window)?)? {
                own.write(window.start, &bytes).and_then(|()| own.sync())?;
            }
        }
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
        for share in share_names(&names_in(&from)?) {
            listing.take(&from, share, examiner)?;
        }
        Ok(File::open(&self.shares)?.sync_all()?)
    }

    pub(in crate::process) fn has_arrivals(&self) -> bool {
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
            self.of_seat(share, examiner).contains(&self.place_of(share, examiner))
        })
    }

    /// Moves in the share that is in the folder `from`, unless the node has it.
    fn take(&mut self, from: &Path, share: ShareName, examiner: &Examiner) -> io::Result<()> {
        let own = self.of_seat(share, examiner);
        if !own.is_empty() && !is_sound_in(from, share, examiner) {
            return Ok(());
        }
        let generation = self.place_of(share, examiner).generation;
        let sound = own.into_iter().filter(|&own| is_sound_in(&self.folder, own, examiner));
        let names = self.segments.entry(share.segment).or_default();
        for (folder, name) in sound.map(|own| (&*self.folder, own)).chain([(from, share)]) {
            let place = ShareName { generation, ..name };
            if names.insert(place) {
                fs::rename(folder.join(name.to_string()), self.folder.join(place.to_string()))?;
            }
        }
        Ok(())
    }

    /// The name under which a node would use the share. It reads a seat's shares in one generation, so a
    /// share joins the highest. If that has a damaged file, the sound shares begin the next.
    fn place_of(&self, share: ShareName, examiner: &Examiner) -> ShareName {
        let own = self.of_seat(share, examiner);
        let highest = own.iter().map(|own| own.generation).max().unwrap_or(share.generation);
        let mut beside = own.iter().filter(|own| own.generation == highest);
        let is_usable = beside.all(|&own| is_sound_in(&self.folder, own, examiner));
        ShareName { generation: if is_usable { highest } else { highest.wrapping_add(1) }, ..share }
    }

    /// The node's shares of the same segment, code and seat.
    fn of_seat(&self, share: ShareName, examiner: &Examiner) -> Vec<ShareName> {
        let validators = examiner.spec.genesis().validators.len();
        let names = self.segments.get(&share.segment).into_iter().flatten().copied();
        names.filter(|name| name.seat(validators) == share.seat(validators)).collect()
    }
}

fn is_sound_in(folder: &Path, share: ShareName, examiner: &Examiner) -> bool {
    let name = share.to_string();
    fs::read(folder.join(&name))
        .is_ok_and(|file| examiner.examine(Section::Shares, &name, &file) == Contents::Sound)
}

fn remove_folder(folder: &Path) -> io::Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
        durable::sync_name(folder)?;
    }
    Ok(())
}
