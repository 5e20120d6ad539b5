//! The file of headers, which a backup and a restore fill slot by slot. Its length says nothing: a node
//! that has lost it writes the newest slots first.

use std::{
    fs::File,
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::FileExt,
    path::Path,
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rangemap::RangeSet;
use tollway_core::sync::Choice;
use tollway_history::lineage::slot;
use tollway_host::{data_files, durable};
use tollway_protocol::{ChainSpec, Header, Height};

use super::{BlockId, Contents, HEADER_BYTES, own_file::read_sectors};

const WINDOW_SLOTS: u64 = 1 << 14;

#[derive(Debug, thiserror::Error)]
#[error("the node and the backup are of two chains, which differ at block {0}")]
pub struct TwoChains(pub Height);

/// Where the slots are in the file. That of genesis has the mark: a header below which none is missing.
#[derive(Clone, Copy)]
pub struct Slots {
    bytes: u64,
}

impl Slots {
    pub(crate) fn of(spec: &ChainSpec) -> Self {
        Self { bytes: slot::bytes(spec) as u64 }
    }

    /// Cuts a file of this length between slots. The first window has the runtime's header too.
    pub fn windows(self, length: u64) -> impl Iterator<Item = Range<u64>> {
        let count = self.count(length);
        (0..count).step_by(WINDOW_SLOTS as usize).map(move |first| {
            let start = if first == 0 { 0 } else { self.offset(first) };
            start..self.offset(count.min(first + WINDOW_SLOTS))
        })
    }

    /// The most that a file of this length can hold.
    pub fn capacity(self, length: u64) -> Contents {
        Contents::Headers(Vec::from_iter(Some(1..self.count(length)).filter(|it| !it.is_empty())))
    }

    pub fn at(self, height: Height) -> Range<u64> {
        let start = self.offset(height.0);
        start..start.saturating_add(self.bytes)
    }

    /// The slots of the chosen block and of the next, which show whether a choice gives up a chain.
    pub fn at_choice(self, choice: &Choice) -> Range<u64> {
        self.offset(choice.height.0)..self.offset(choice.height.0.saturating_add(2))
    }

    /// The first block in those slots that the choice gives up.
    pub fn first_abandoned(self, choice: &Choice, bytes: &[u8]) -> Option<Height> {
        let slots = bytes.chunks_exact(self.bytes as usize).zip(choice.height.0..);
        let mut headers = slots.filter_map(|(slot, height)| slot::decode(slot, Height(height)));
        headers.find(|(header, _)| choice.abandons(header)).map(|(header, _)| header.height)
    }

    fn count(self, length: u64) -> u64 {
        length.saturating_sub(HEADER_BYTES) / self.bytes
    }

    fn offset(self, height: u64) -> u64 {
        height.saturating_mul(self.bytes).saturating_add(HEADER_BYTES)
    }
}

/// Fills one copy of the file from another, a window at a time.
pub struct Merger {
    slots: Slots,
    heights: RangeSet<u64>,
}

impl Merger {
    pub fn new(slots: Slots) -> Self {
        Self { slots, heights: RangeSet::new() }
    }

    /// Copies the sound slots that `kept` lacks, in the window at `start`. False if it lacks none.
    pub fn fill(&mut self, start: u64, kept: &mut [u8], offered: &[u8]) -> Result<bool, TwoChains> {
        let prefix = if start == 0 { data_files::header() } else { Vec::new() };
        let mut has_gained = !kept.starts_with(&prefix);
        kept[..prefix.len()].copy_from_slice(&prefix);
        let slot_bytes = self.slots.bytes as usize;
        let kept = kept[prefix.len()..].chunks_exact_mut(slot_bytes);
        let pairs = kept.zip(offered[prefix.len()..].chunks_exact(slot_bytes));
        for (height, (kept, offered)) in (self.slots.count(start)..).map(Height).zip(pairs) {
            let is_mark = height == slot::MARK;
            let read = |slot: &[u8]| block_in(slot, height);
            let own = read(kept);
            let other = if kept == offered { own } else { read(offered) };
            match (own, other) {
                _ if is_mark && other > own => kept.copy_from_slice(offered),
                _ if is_mark => {}
                (Some(own), Some(other)) if own != other => return Err(TwoChains(height)),
                (None, Some(_)) => {
                    kept.copy_from_slice(offered);
                    has_gained = true;
                }
                _ => {}
            }
            if !is_mark && own.or(other).is_some() {
                self.heights.insert(height.0..height.next().0);
            }
        }
        Ok(has_gained)
    }

    /// Of the windows that were filled.
    pub fn contents(self) -> Contents {
        Contents::Headers(self.heights.into_iter().collect())
    }
}

/// As long as it was when it was opened. One that is not there is empty.
pub struct HeaderFile {
    file: Option<File>,
    pub length: u64,
    slots: Slots,
    /// The bytes of which a read has failed.
    unread: Mutex<RangeSet<u64>>,
}

impl HeaderFile {
    /// The runtime names files in hexadecimal.
    pub const NAME: &str = "68656164657273";

    pub fn open(folder: &Path, slots: Slots) -> Result<Self> {
        let path = folder.join(Self::NAME);
        match File::open(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Ok(Self { file: None, length: 0, slots, unread: Mutex::default() })
            }
            opened => opened
                .and_then(|file| Self::with(file, slots))
                .with_context(|| format!("cannot read {}", path.display())),
        }
    }

    /// Makes the file if need be.
    pub(super) fn open_to_fill(folder: &Path, slots: Slots) -> io::Result<Self> {
        durable::create_folder(folder)?;
        let path = folder.join(Self::NAME);
        let file = durable::open_or_create(&path)?;
        durable::sync_name(&path)?;
        Self::with(file, slots)
    }

    /// An empty one, in place of any that is there.
    pub fn create(folder: &Path, slots: Slots) -> io::Result<Self> {
        let Self { file, .. } = Self::open_to_fill(folder, slots)?;
        file.iter().try_for_each(|file| file.set_len(0))?;
        Ok(Self { file, length: 0, slots, unread: Mutex::default() })
    }

    fn with(file: File, slots: Slots) -> io::Result<Self> {
        Ok(Self {
            length: file.metadata()?.len(),
            file: Some(file),
            slots,
            unread: Mutex::default(),
        })
    }

    /// With zeros for what is past the end, and for bad sectors. It fails if neither end of the file can be
    /// read, since nothing may then show which chain it is of.
    pub fn read(&self, range: &Range<u64>) -> Result<Vec<u8>> {
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let present = self.length.min(range.end).saturating_sub(range.start) as usize;
        if let Some(file) = &self.file
            && file.read_exact_at(&mut bytes[..present], range.start).is_err()
        {
            let probe = |offset| file.read_exact_at(&mut [0], offset);
            probe(0)
                .or_else(|_| probe(self.length - 1))
                .context("cannot read the file in data/headers")?;
            self.unread.lock().extend(read_sectors(file, &mut bytes[..present], range.start));
        }
        Ok(bytes)
    }

    /// Whether a read so far has met one.
    pub fn has_bad_sectors(&self) -> bool {
        !self.unread.lock().is_empty()
    }

    /// The most that those sectors can hold.
    pub(super) fn hidden(&self) -> Contents {
        let end = self.slots.count(self.length);
        let heights = |bytes: &Range<u64>| {
            self.slots.count(bytes.start).max(1)..end.min(self.slots.count(bytes.end - 1) + 1)
        };
        Contents::Headers(
            self.unread.lock().iter().map(heights).filter(|it| !it.is_empty()).collect(),
        )
    }

    /// It leaves alone what could not be read, which may be readable later.
    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let file = self.file.as_ref().ok_or(ErrorKind::NotFound)?;
        for run in self.unread.lock().gaps(&(offset..offset + bytes.len() as u64)) {
            let within = (run.start - offset) as usize..(run.end - offset) as usize;
            file.write_all_at(&bytes[within], run.start)?;
        }
        Ok(())
    }

    /// Whether the file has a slot for this height. Only a commit makes it longer.
    pub fn reaches(&self, height: Height) -> bool {
        self.slots.count(self.length) > height.0
    }

    /// The height of the mark, even if the file no longer reaches it.
    pub fn mark(&self) -> Option<Height> {
        let bytes = self.read(&self.slots.at(slot::MARK)).ok()?;
        Some(block_in(&bytes, slot::MARK)?.height)
    }

    /// For a copy that lacks headers which the mark vouches for.
    pub fn clear_mark(&self) -> io::Result<()> {
        self.write(self.slots.offset(0), &vec![0; self.slots.bytes as usize])
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.iter().try_for_each(File::sync_all)
    }

    /// Whether this is the file's block at its height. `None` if that slot is empty or damaged.
    pub fn has(&self, block: BlockId) -> Result<Option<bool>> {
        Ok(block.is_in(&self.read(&self.slots.at(block.height))?))
    }

    /// The highest sound header among its last slots.
    pub fn last(&self) -> Result<Option<Header>> {
        let end = self.slots.count(self.length);
        for height in (end.saturating_sub(WINDOW_SLOTS).max(1)..end).rev().map(Height) {
            if let Some((header, _)) = slot::decode(&self.read(&self.slots.at(height))?, height) {
                return Ok(Some(header));
            }
        }
        Ok(None)
    }

    /// Whether its headers at this height and the one below are of two chains.
    pub fn breaks_at(&self, height: Height) -> Result<bool> {
        let bytes =
            self.read(&(self.slots.offset(height.minus(1).0)..self.slots.offset(height.next().0)))?;
        let (below, slot) = bytes.split_at(self.slots.bytes as usize);
        let Some((header, _)) = slot::decode(slot, height) else { return Ok(false) };
        let parent = block_in(below, height.minus(1)).filter(|_| height > Height(1));
        Ok(parent.is_some_and(|parent| parent.hash != header.parent))
    }

    /// Whether these headers show that the contents are of another chain.
    pub fn rules_out(&self, contents: &Contents) -> Result<bool> {
        let Some(block) = contents.last_block() else { return Ok(false) };
        Ok(self.has(block)? == Some(false))
    }
}

impl BlockId {
    /// Whether this is the block in the slot of its height. `None` if that is empty or damaged.
    pub fn is_in(self, slot: &[u8]) -> Option<bool> {
        block_in(slot, self.height).filter(|own| own.height == self.height).map(|own| own == self)
    }
}

fn block_in(slot: &[u8], height: Height) -> Option<BlockId> {
    slot::decode(slot, height).map(|(header, hash)| BlockId { height: header.height, hash })
}
