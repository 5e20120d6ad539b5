//! Reads and writes files as parts, and remembers which parts the store was seen to hold.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::task::spawn_blocking;
use tollway_datadir::backup::{BlockId, Contents, HeaderFile, Section};
use tollway_protocol::Hash;

use super::{
    FILES_AT_ONCE, Node,
    index::{Index, PART_BYTES, Part, Saved},
    store::Store,
};
use crate::output::{note, progress};

/// A file from the backup, with zeros for any part that is missing, damaged or unreadable.
pub struct Fetched {
    pub bytes: Bytes,
    pub is_whole: bool,
}

pub async fn fetch(store: &Store, saved: &Saved) -> Result<Fetched> {
    let (mut bytes, mut is_whole) = (Vec::with_capacity(saved.bytes as usize), true);
    for part in saved.each_part() {
        let found = fetch_part(store, part).await?;
        is_whole &= found.is_some();
        bytes.extend_from_slice(&found.unwrap_or_else(|| zeros(part)));
    }
    Ok(Fetched { bytes: bytes.into(), is_whole })
}

pub async fn fetch_epochs(store: &Store, index: &Index) -> Result<Vec<Bytes>> {
    let mut files = Vec::new();
    for (_, _, saved) in index.files().filter(|(section, ..)| *section == Section::Epochs) {
        files.push(fetch(store, saved).await?.bytes);
    }
    Ok(files)
}

/// Examines the files of which the index does not say what they hold. Returns those that could not be read.
pub async fn examine_unknown(
    node: &Node,
    store: &Store,
    index: &mut Index,
) -> Result<Vec<(Section, String)>> {
    node.examiner.learn_epochs(&node.files, fetch_epochs(store, index).await?)?;
    let is_unknown = |file: &Saved| file.contents.as_ref().is_none_or(Contents::is_outdated);
    let mut unread = Vec::new();
    for (&section, files) in index.sections.iter_mut().filter(|it| *it.0 != Section::Headers) {
        for (name, file) in files.iter_mut().filter(|(_, file)| is_unknown(file)) {
            let fetched = fetch(store, file).await?;
            if fetched.is_whole {
                file.contents = Some(node.examiner.examine(section, name, &fetched.bytes));
            } else {
                unread.push((section, name.clone()));
            }
        }
    }
    Ok(unread)
}

/// Fails only if the whole store is out of reach, so that one bad part costs no other.
pub async fn fetch_part(store: &Store, part: Part) -> Result<Option<Bytes>> {
    if let Ok(found) = store.get_part(part.hash, part.length).await {
        return Ok(found);
    }
    // This waits for a server that is restarting.
    store.get_index().await?;
    Ok(store.get_part(part.hash, part.length).await.unwrap_or_else(|error| {
        note(format_args!("warning: part {}: {error:#}", part.hash));
        None
    }))
}

fn zeros(part: Part) -> Bytes {
    vec![0; part.length as usize].into()
}

/// Reads the backup's file of headers from start to end. A part that the node has too is not fetched.
pub struct SavedHeaders<'a> {
    store: &'a Store,
    parts: Vec<Part>,
    own: &'a HeaderFile,
    current: Option<(usize, Bytes)>,
    /// Whether every part so far could be read.
    pub is_whole: bool,
}

impl<'a> SavedHeaders<'a> {
    pub fn new(store: &'a Store, saved: Option<&Saved>, own: &'a HeaderFile) -> Self {
        let parts = saved.into_iter().flat_map(Saved::each_part).collect();
        Self { store, parts, own, current: None, is_whole: true }
    }

    /// With zeros for what is lost, or past the end.
    pub async fn read(&mut self, range: &Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        for number in range.start / PART_BYTES..range.end.div_ceil(PART_BYTES) {
            let (start, part) = (number * PART_BYTES, self.part(number as usize).await?);
            let end = range.end.min(start + PART_BYTES);
            let within = |offset: u64| part.len().min(offset.saturating_sub(start) as usize);
            bytes.extend_from_slice(&part[within(range.start)..within(end)]);
            bytes.resize((end - range.start) as usize, 0);
        }
        Ok(bytes)
    }

    async fn part(&mut self, number: usize) -> Result<Bytes> {
        let Some(&part) = self.parts.get(number) else { return Ok(Bytes::new()) };
        if let Some((_, bytes)) = self.current.as_ref().filter(|(current, _)| *current == number) {
            return Ok(bytes.clone());
        }
        let start = number as u64 * PART_BYTES;
        let own = self.own.read(&(start..start + part.length))?;
        let found = if Hash::of(&[&own]) == part.hash {
            Some(own.into())
        } else {
            fetch_part(self.store, part).await?
        };
        self.is_whole &= found.is_some();
        Ok(self.current.insert((number, found.unwrap_or_default())).1.clone())
    }
}

/// Whether the last block of each share is on the chain, by the node's headers or else the `saved` ones. A
/// share is left out if neither has that header.
pub async fn place_shares(
    node: &Node,
    store: &Store,
    index: &Index,
    saved: Option<&Saved>,
) -> Result<BTreeMap<BlockId, bool>> {
    let (own, slots) = (node.files.headers(&node.examiner)?, node.examiner.slots());
    let (mut saved, mut is_on_chain) = (SavedHeaders::new(store, saved, &own), BTreeMap::new());
    let ends = index.files().filter_map(|(_, name, _)| BlockId::ending_share(name));
    for last in BTreeSet::from_iter(ends) {
        let verdict = match own.has(last)? {
            None => last.is_in(&saved.read(&slots.at(last.height)).await?),
            verdict => verdict,
        };
        is_on_chain.extend(verdict.map(|verdict| (last, verdict)));
    }
    Ok(is_on_chain)
}

/// How a part that is listed is known to be sound.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Trust {
    ReadBack,
    ByLength,
}

pub struct Parts {
    pub store: Store,
    trust: Trust,
    /// With their lengths, as the run began.
    pub listed: BTreeMap<Hash, u64>,
    is_sound: RefCell<BTreeMap<Hash, bool>>,
    /// Sent, and not yet checked.
    unconfirmed: RefCell<BTreeSet<Part>>,
    pub sent_bytes: Cell<u64>,
}

impl Parts {
    pub async fn list(store: Store, trust: Trust) -> Result<Self> {
        let listed = store.parts().await?;
        let (is_sound, unconfirmed, sent_bytes) = Default::default();
        Ok(Self { store, trust, listed, is_sound, unconfirmed, sent_bytes })
    }

    pub fn is_empty(&self) -> bool {
        self.listed.is_empty()
    }

    /// Whether the store holds the part. Each is read at most once.
    pub async fn check(&self, part: Part) -> Result<bool> {
        if let Some(&is_sound) = self.is_sound.borrow().get(&part.hash) {
            return Ok(is_sound);
        }
        let is_sound = self.listed.get(&part.hash) == Some(&part.length)
            && (self.trust == Trust::ByLength || fetch_part(&self.store, part).await?.is_some());
        Ok(*self.is_sound.borrow_mut().entry(part.hash).or_insert(is_sound))
    }

    /// Whether each of its parts has passed a check.
    pub fn hold(&self, saved: &Saved) -> bool {
        saved.parts.iter().all(|hash| self.is_sound.borrow().get(hash) == Some(&true))
    }

    /// Sends those parts of these bytes that the store lacks, and names them all.
    pub async fn send(&self, mut bytes: Bytes) -> Result<Vec<Hash>> {
        let mut hashes = Vec::new();
        while !bytes.is_empty() {
            let length = PART_BYTES.min(bytes.len() as u64);
            let part = bytes.split_to(length as usize);
            let (hash, part) = spawn_blocking(move || (Hash::of(&[&part]), part)).await?;
            let named = Part { hash, length };
            if !self.check(named).await? && self.unconfirmed.borrow_mut().insert(named) {
                self.store.put_part(hash, part).await?;
                self.sent_bytes.set(self.sent_bytes.get() + length);
            }
            hashes.push(hash);
        }
        Ok(hashes)
    }

    /// Checks the parts that were sent since the last call. False if the store has not kept one.
    pub async fn confirm_sent(&self) -> Result<bool> {
        let sent = self.unconfirmed.take();
        let listed = match self.trust {
            Trust::ByLength if !sent.is_empty() => self.store.parts().await?,
            _ => BTreeMap::new(),
        };
        let bar = progress("reading back", sent.len() as u64);
        let confirm = async |part: Part| {
            let is_sound = match self.trust {
                Trust::ReadBack => fetch_part(&self.store, part).await?.is_some(),
                Trust::ByLength => listed.get(&part.hash) == Some(&part.length),
            };
            self.is_sound.borrow_mut().insert(part.hash, is_sound);
            bar.inc(1);
            anyhow::Ok(is_sound)
        };
        let verdicts = stream::iter(sent).map(confirm).buffer_unordered(FILES_AT_ONCE);
        Ok(!verdicts.try_collect::<Vec<_>>().await?.contains(&false))
    }

    /// Only parts that this run found or sent. Any other is a later run's.
    pub async fn remove_all_but(&self, used: &BTreeSet<Hash>) -> Result<()> {
        let mut known = BTreeSet::from_iter(self.listed.keys().copied());
        known.extend(self.is_sound.borrow().iter().filter(|it| *it.1).map(|it| *it.0));
        self.store.remove_parts(known.difference(used).copied().collect()).await
    }
}
