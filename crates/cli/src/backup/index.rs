//! The list of a backup's files.

use std::{collections::BTreeMap, mem, path::Path, time::SystemTime};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use tollway_datadir::backup::{Contents, Section};
use tollway_protocol::{Hash, PublicKey};

use super::encryption::KeyId;

/// Format 1 lacks `writes` and `contents`.
const FORMAT: u32 = 2;
/// The same with a `key_id`. A program that knows nothing of keys must refuse it, or it would send every part again in the clear.
const ENCRYPTED_FORMAT: u32 = 3;
/// An index begins with this, and the hash of all that follows that. Earlier programs wrote none.
const CHECKSUM_KEY: &[u8] = br#"{"checksum":""#;
pub const PART_BYTES: u64 = 16 << 20;
/// A [list](Saved::list) begins with this, and the hashes follow.
const LIST_START: &[u8] = b"tollway-parts-in-order\n";

#[derive(Clone, Serialize, Deserialize)]
pub struct Index {
    format: u32,
    network: Hash,
    pub node: PublicKey,
    /// So that no index has the bytes of an earlier one, on which a delayed write may be conditional.
    #[serde(default)]
    pub writes: u64,
    /// Of the key that the parts are encrypted with.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key_id: Option<KeyId>,
    pub sections: BTreeMap<Section, BTreeMap<String, Saved>>,
    /// Where [`Section::Open`] is written. Release 0.4.0 passes over this, and would refuse another section.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    open: BTreeMap<String, Saved>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    pub bytes: u64,
    /// Of the node's file. It only spares reading that again.
    pub modified: SystemTime,
    pub parts: Vec<Hash>,
    /// What the parts were found to hold.
    pub contents: Option<Contents>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    pub hash: Hash,
    pub length: u64,
}

impl Index {
    pub fn empty(network: Hash, node: PublicKey, key_id: Option<KeyId>) -> Self {
        let (sections, open) = Default::default();
        Self { format: FORMAT, network, node, writes: 0, key_id, sections, open }
    }

    pub fn parse(bytes: &[u8]) -> serde_json::Result<Self> {
        let mut index: Self = serde_json::from_slice(bytes)?;
        index.take_in_open();
        Ok(index)
    }

    fn take_in_open(&mut self) {
        if !self.open.is_empty() {
            self.sections.insert(Section::Open, mem::take(&mut self.open));
        }
    }

    /// `None` unless a checksum shows that it is as it was written.
    pub fn verified(bytes: &[u8], network: Hash) -> Result<Option<Self>> {
        #[derive(Deserialize)]
        struct Versioned {
            format: u32,
        }
        const DAMAGED: &str = "the backup's index is damaged";
        if matches_checksum(bytes) != Some(true) {
            return Ok(None);
        }
        let Versioned { format } = serde_json::from_slice(bytes).context(DAMAGED)?;
        ensure!(
            [FORMAT, ENCRYPTED_FORMAT].contains(&format),
            "the backup is in format {format}, and this program reads 1 to {ENCRYPTED_FORMAT}"
        );
        let index = Self::parse(bytes).context(DAMAGED)?;
        index.ensure_network(network)?;
        let is_well_formed = |(_, name, file): (_, &str, &Saved)| {
            is_plain_name(name) && file.has_consistent_length()
        };
        ensure!(index.files().all(is_well_formed), DAMAGED);
        Ok(Some(index))
    }

    pub fn ensure_network(&self, network: Hash) -> Result<()> {
        ensure!(self.network == network, "that is a backup of another network, {}", self.network);
        Ok(())
    }

    /// Whether the index with these bytes has rotted, as far as they show.
    pub fn is_damaged(bytes: &[u8]) -> bool {
        match matches_checksum(bytes) {
            Some(matches) => !matches,
            None => serde_json::from_slice::<IgnoredAny>(bytes).is_err(),
        }
    }

    /// How many times the index with these bytes has been written. 0 if they do not say.
    pub fn writes_in(bytes: &[u8]) -> u64 {
        #[derive(Deserialize)]
        struct Counted {
            writes: u64,
        }
        serde_json::from_slice(bytes).map_or(0, |Counted { writes }| writes)
    }

    /// The bytes to write in place of those that it was read from.
    pub fn next_version(&mut self) -> Result<Bytes> {
        self.format = if self.key_id.is_some() { ENCRYPTED_FORMAT } else { FORMAT };
        self.writes = self.writes.wrapping_add(1);
        self.open = self.sections.remove(&Section::Open).unwrap_or_default();
        let rest = [b"\",", &serde_json::to_vec(self)?[1..]].concat();
        self.take_in_open();
        Ok([CHECKSUM_KEY, &checksum(&rest), &rest].concat().into())
    }

    pub fn files(&self) -> impl Iterator<Item = (Section, &str, &Saved)> {
        self.sections.iter().flat_map(|(&section, files)| {
            files.iter().map(move |(name, file)| (section, name.as_str(), file))
        })
    }

    pub fn file(&self, section: Section, name: &str) -> Option<&Saved> {
        self.sections.get(&section)?.get(name)
    }

    pub fn section(&mut self, section: Section) -> &mut BTreeMap<String, Saved> {
        self.sections.entry(section).or_default()
    }
}

/// Whether a part of this length may be a [list](Saved::list).
pub fn may_be_list(length: u64) -> bool {
    let hashes = length.checked_sub(LIST_START.len() as u64);
    hashes.is_some_and(|bytes| bytes.is_multiple_of(size_of::<Hash>() as u64))
}

/// `None` if it is no list.
pub fn parts_in_list(bytes: &[u8]) -> Option<Vec<Hash>> {
    Some(bytes.strip_prefix(LIST_START)?.as_chunks().0.iter().copied().map(Hash).collect())
}

/// Whether a file of this name stays in its folder.
pub fn is_plain_name(name: &str) -> bool {
    Path::new(name).file_name() == Some(name.as_ref()) && !name.contains('\0')
}

/// `None` if it has none.
fn matches_checksum(bytes: &[u8]) -> Option<bool> {
    let (sum, rest) = bytes.strip_prefix(CHECKSUM_KEY)?.split_at_checked(2 * size_of::<Hash>())?;
    Some(sum == checksum(rest))
}

fn checksum(bytes: &[u8]) -> Vec<u8> {
    Hash::of(&[bytes]).to_string().into_bytes()
}

impl Saved {
    pub fn has_consistent_length(&self) -> bool {
        self.bytes.div_ceil(PART_BYTES) == self.parts.len() as u64
    }

    pub fn each_part(&self) -> impl Iterator<Item = Part> {
        let offsets = (0..self.bytes).step_by(PART_BYTES as usize);
        let part = |(&hash, offset)| Part { hash, length: PART_BYTES.min(self.bytes - offset) };
        self.parts.iter().zip(offsets).map(part)
    }

    /// The order of a long file's parts. It is stored as one more part, so that a lost index costs no file.
    pub fn list(&self) -> Option<Bytes> {
        let hashes = self.parts.iter().flat_map(|hash| hash.0);
        (self.parts.len() > 1).then(|| LIST_START.iter().copied().chain(hashes).collect())
    }

    /// Whether `file` begins with every byte of this copy.
    pub fn is_start_of(&self, file: &[u8]) -> bool {
        file.get(..self.bytes as usize).is_some_and(|start| {
            let hashes = start.chunks(PART_BYTES as usize).map(|part| Hash::of(&[part]));
            hashes.eq(self.parts.iter().copied())
        })
    }
}
