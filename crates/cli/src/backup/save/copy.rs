//! Copies a node's files into a backup's index. No entry is replaced by one that holds less.

use std::{
    fs::File,
    io::{self, ErrorKind, Read},
    mem,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Error, Result, anyhow};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use tollway_datadir::{
    backup::{Contents, HeaderFile, Merger, Section, read_sectors},
    share_folder::Places,
};

use super::OTHER_CHAIN;
use crate::{
    backup::{
        FILES_AT_ONCE, Node,
        index::{Index, PART_BYTES, Saved},
        parts::{Parts, SavedHeaders, fetch},
    },
    output::{note, progress},
};

pub struct Copier<'a> {
    pub node: &'a Node,
    pub parts: &'a Parts,
}

/// One of the node's files, as it was when its section was listed.
#[derive(Clone)]
struct Source {
    section: Section,
    name: String,
    path: PathBuf,
    /// Where it may have gone since.
    places: Places,
    bytes: u64,
    modified: SystemTime,
}

enum Copied {
    New(Saved),
    /// The backup's entry stays, if it has one.
    Nothing,
    /// With what could be read of it, if that is to be the backup's entry.
    Unread(Error, Option<Saved>),
}

impl Copier<'_> {
    /// Returns an error for each of the node's files that could not be read.
    pub async fn copy_all(&self, index: &mut Index) -> Result<Vec<Error>> {
        let mut unread = Vec::new();
        for section in Section::ALL {
            let copies = match section {
                Section::Headers => {
                    let copied = self.copy_headers(index.file(section, HeaderFile::NAME)).await?;
                    vec![(HeaderFile::NAME.to_owned(), copied)]
                }
                _ => self.copy_section(section, index).await?,
            };
            let files = index.section(section);
            for (name, copied) in copies {
                match copied {
                    Copied::New(saved) => drop(files.insert(name, saved)),
                    Copied::Nothing => {}
                    Copied::Unread(error, saved) => {
                        files.extend(saved.map(|saved| (name, saved)));
                        unread.push(error);
                    }
                }
            }
        }
        Ok(unread)
    }

    async fn copy_section(&self, section: Section, index: &Index) -> Result<Vec<(String, Copied)>> {
        let (mut sources, mut copies) = (Vec::new(), Vec::new());
        // The newest first. A node fills one file before it writes to the next, so these lengths leave no hole.
        for name in self.node.files.names(section)?.into_iter().rev() {
            let places = self.node.files.places(section, &name);
            let path = places.current();
            match places.first(Path::metadata).and_then(|it| Ok((it.len(), it.modified()?))) {
                Ok((bytes, modified)) => {
                    sources.push(Source { section, name, path, places, bytes, modified })
                }
                Err(error) => copies.push((name, unread(path, error))),
            }
        }
        let bar = progress(section.name(), sources.len() as u64);
        let copy = async |source: Source| {
            let copied = self.copy(&source, index.file(section, &source.name)).await;
            let copied =
                copied.with_context(|| format!("cannot back up {}", source.path.display()))?;
            bar.inc(1);
            anyhow::Ok((source.name, copied))
        };
        let mut copying = stream::iter(sources).map(copy).buffer_unordered(FILES_AT_ONCE);
        while let Some(copied) = copying.try_next().await? {
            copies.push(copied);
        }
        Ok(copies)
    }

    async fn copy(&self, source: &Source, earlier: Option<&Saved>) -> Result<Copied> {
        if let Some(earlier) = earlier
            && (earlier.bytes, earlier.modified) == (source.bytes, source.modified)
            && self.parts.hold(earlier)
            && !earlier.contents.as_ref().is_some_and(Contents::shows_damage)
        {
            return Ok(Copied::Nothing);
        }
        let _room = self.node.room_for(source.bytes).await?;
        let own = source.clone();
        let error = match spawn_blocking(move || own.read()).await? {
            Ok(bytes) => return self.offer(source, bytes, earlier).await,
            Err(error) => error,
        };
        // Any other file is of use only if it is whole.
        let has_sound_parts = source.section == Section::Shares
            || self.node.examiner.is_of_records(source.section, &source.name);
        let (own, mut copied) = (source.clone(), unread(source.path.clone(), error));
        if let Copied::Unread(_, entry) = &mut copied
            && has_sound_parts
            && let Some(bytes) = spawn_blocking(move || own.read_sound_sectors()).await?
            && let Copied::New(saved) = self.offer(source, bytes, earlier).await?
        {
            // So that the next run reads it again.
            *entry = Some(Saved { modified: SystemTime::UNIX_EPOCH, ..saved });
        }
        Ok(copied)
    }

    /// Decides whether these bytes of the node's file add to the backup.
    async fn offer(
        &self,
        source: &Source,
        bytes: Bytes,
        earlier: Option<&Saved>,
    ) -> Result<Copied> {
        let is_unsound = |saved: &Saved| saved.contents == Some(Contents::Unsound);
        let (own, saved) = (source.clone(), earlier.cloned());
        let check = self.node.check(move |examiner| {
            let has_all = saved.is_none_or(|saved| saved.is_start_of(&bytes));
            (examiner.examine(own.section, &own.name, &bytes), bytes, has_all)
        });
        let (contents, bytes, has_all) = check.await?;
        if let Some(earlier) = earlier
            && !has_all
            && self.node.examiner.is_of_records(source.section, &source.name)
        {
            return self.unite(source, bytes, earlier).await;
        }
        if contents == Contents::Unsound {
            // These may be half written. What is left of any other file may be all that there is.
            if matches!(source.section, Section::Snapshots | Section::Open)
                || source.is_being_written()
            {
                return Ok(Copied::Nothing);
            }
            note(format_args!("warning: {} fails its check", source.path.display()));
            if !has_all || !earlier.is_none_or(is_unsound) {
                return Ok(Copied::Nothing);
            }
        }
        let held =
            earlier.filter(|saved| self.parts.hold(saved)).and_then(|it| it.contents.as_ref());
        if source.section == Section::Open && held.is_some_and(|held| !contents.covers(held)) {
            return Ok(Copied::Nothing);
        }
        self.send(source, bytes, contents).await
    }

    /// For a file of blocks that is no longer what the backup copied.
    async fn unite(&self, source: &Source, own: Bytes, earlier: &Saved) -> Result<Copied> {
        let (saved, name) = (fetch(&self.parts.store, earlier).await?, source.name.clone());
        let unite = self.node.check(move |examiner| {
            let united = examiner.unite(&name, &own, &saved.bytes);
            let has_lost = united.is_some();
            let has_no_more = saved.is_whole && examiner.unite(&name, &saved.bytes, &own).is_none();
            let bytes = if has_no_more { saved.bytes } else { united.unwrap_or(own) };
            (examiner.examine(Section::Blocks, &name, &bytes), bytes, has_lost)
        });
        let (contents, bytes, has_lost) = unite.await?;
        if has_lost {
            note(format_args!(
                "warning: {} is damaged or cut short. The backup keeps what it had, and `tollway restore` gives that back",
                source.path.display()
            ));
        }
        if !saved.is_whole && !earlier.contents.as_ref().is_some_and(|it| contents.covers(it)) {
            return Ok(Copied::Nothing);
        }
        self.send(source, bytes, contents).await
    }

    async fn send(&self, source: &Source, bytes: Bytes, contents: Contents) -> Result<Copied> {
        Ok(Copied::New(Saved {
            bytes: bytes.len() as u64,
            modified: source.modified,
            parts: self.parts.send(bytes).await?,
            contents: Some(contents),
        }))
    }

    async fn copy_headers(&self, earlier: Option<&Saved>) -> Result<Copied> {
        let (own, slots) =
            (self.node.files.headers(&self.node.examiner)?, self.node.examiner.slots());
        let mut saved = SavedHeaders::new(&self.parts.store, earlier, &own);
        let (mut merger, mut unsent) = (Merger::new(slots), Vec::new());
        let (mut bytes, mut parts) = (0, Vec::new());
        for window in slots.windows(own.length.max(earlier.map_or(0, |it| it.bytes))) {
            let mut merged = saved.read(&window).await?;
            let filled = merger.fill(window.start, &mut merged, &own.read(&window)?);
            filled.map_err(|chains| anyhow!("{chains}, so {OTHER_CHAIN}"))?;
            unsent.append(&mut merged);
            if unsent.len() >= PART_BYTES as usize {
                let rest = unsent.split_off(PART_BYTES as usize);
                parts.extend(self.parts.send(mem::replace(&mut unsent, rest).into()).await?);
            }
            bytes = window.end;
        }
        parts.extend(self.parts.send(unsent.into()).await?);
        if own.has_bad_sectors() {
            note(
                "warning: some of the file in data/headers cannot be read. The backup keeps what it had, and `tollway restore` gives that back",
            );
        }
        let contents = merger.contents();
        let is_covered = |earlier: &Saved| {
            contents.covers(&earlier.contents.clone().unwrap_or(slots.capacity(earlier.bytes)))
        };
        if bytes == 0 || !(saved.is_whole || earlier.is_none_or(is_covered)) {
            return Ok(Copied::Nothing);
        }
        let modified = SystemTime::UNIX_EPOCH;
        Ok(Copied::New(Saved { bytes, modified, parts, contents: Some(contents) }))
    }
}

impl Source {
    fn is_being_written(&self) -> bool {
        self.places.first(|path| path.with_extension("unfinished").metadata()).is_ok()
            || self.places.first(Path::metadata).is_ok_and(|now| now.len() != self.bytes)
    }

    fn read(&self) -> io::Result<Bytes> {
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(self.bytes as usize)?;
        self.places.first(|path| File::open(path))?.take(self.bytes).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }

    /// With zeros for the others. `None` if that leaves nothing.
    fn read_sound_sectors(&self) -> Option<Bytes> {
        let (file, mut bytes) = (self.places.first(|path| File::open(path)).ok()?, Vec::new());
        bytes.try_reserve_exact(self.bytes as usize).ok()?;
        bytes.resize(self.bytes as usize, 0);
        read_sectors(&file, &mut bytes, 0);
        bytes.iter().any(|&byte| byte != 0).then(|| bytes.into())
    }
}

/// A running node removes files at any time.
fn unread(path: PathBuf, error: io::Error) -> Copied {
    if error.kind() == ErrorKind::NotFound && !path.is_symlink() {
        return Copied::Nothing;
    }
    Copied::Unread(Error::new(error).context(format!("cannot read {}", path.display())), None)
}
