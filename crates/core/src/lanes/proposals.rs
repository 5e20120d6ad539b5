//! Proposals on the wire, and the compact blocks that leaders have sent lately, judged or not.
//!
//! A leader sends its block to everyone when time is shortest, so it abbreviates the digests of the
//! batches. A node that cannot expand them, or expands them wrongly, asks for them in full.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use tollway_protocol::{CompactBlock, Entry, Hash, Header, Rules, decode};

use super::Pool;

pub type ShortDigest = [u8; 5];

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub header: Header,
    pub batches: Vec<ShortDigest>,
    /// The entries that leave anything out, by number, and the indexes that each leaves out.
    pub omitted: BTreeMap<u32, Vec<u16>>,
}

impl From<&CompactBlock> for Proposal {
    fn from(CompactBlock { header, entries }: &CompactBlock) -> Self {
        let short = |entry: &Entry| *entry.batch.0.first_chunk().expect("a hash is longer");
        let omitting = (0..).zip(entries).filter(|(_, entry)| !entry.omitted.is_empty());
        Self {
            header: header.clone(),
            batches: entries.iter().map(short).collect(),
            omitted: omitting.map(|(number, entry)| (number, entry.omitted.clone())).collect(),
        }
    }
}

impl Proposal {
    pub(super) fn view_of(mut bytes: &[u8]) -> Option<u64> {
        Some(Header::deserialize(&mut bytes).ok()?.view)
    }

    /// `None` if it is longer than that of any valid block, even one that leaves out everything.
    fn decode(bytes: &[u8], rules: &Rules) -> Option<Self> {
        let entry = size_of::<ShortDigest>() + 2 * size_of::<u32>();
        let omitted = rules.block_transfers_max as usize * size_of::<u16>();
        let batches_max = rules.block_batches_max as usize;
        (bytes.len() <= size_of::<Self>() + batches_max * entry + omitted).then_some(())?;
        decode(bytes).ok().filter(|proposal: &Self| proposal.batches.len() <= batches_max)
    }
}

/// The first proposal of each view.
#[derive(Default)]
pub struct Proposals(BTreeMap<u64, Stage>);

enum Stage {
    /// With the entries so far. The pool lacks the next batch.
    Expanding(Proposal, Vec<Entry>),
    Expanded(Hash, CompactBlock),
    Unusable,
}

impl Proposals {
    pub fn get(&self, hash: Hash) -> Option<&CompactBlock> {
        self.0.values().find_map(|stage| match stage {
            Stage::Expanded(known, compact) if *known == hash => Some(compact),
            _ => None,
        })
    }

    pub fn has(&self, view: u64) -> bool {
        self.0.contains_key(&view)
    }

    pub fn insert(&mut self, view: u64, bytes: &[u8], rules: &Rules) {
        self.0.entry(view).or_insert_with(|| match Proposal::decode(bytes, rules) {
            Some(proposal) => Stage::Expanding(proposal, Vec::new()),
            None => Stage::Unusable,
        });
    }

    pub fn forget_below(&mut self, view: u64) {
        self.0 = self.0.split_off(&view);
    }

    /// Goes on from where each proposal last stopped, so one that never completes costs little.
    pub fn expand(&mut self, pool: &Pool) {
        for stage in self.0.values_mut() {
            let Stage::Expanding(Proposal { header, batches, omitted }, entries) = stage else {
                continue;
            };
            for batch in batches[entries.len()..].iter().map_while(|it| pool.starting_with(it)) {
                entries.push(Entry {
                    batch: batch.digest(),
                    length: batch.transfers().len() as u16,
                    first_index: entries.last().map_or(0, |it| it.first_index + it.transfers()),
                    omitted: omitted.remove(&(entries.len() as u32)).unwrap_or_default(),
                });
            }
            if entries.len() == batches.len() {
                let compact =
                    CompactBlock { header: header.clone(), entries: std::mem::take(entries) };
                *stage = match compact.is_whole() {
                    true => Stage::Expanded(compact.header.hash(), compact),
                    false => Stage::Unusable,
                };
            }
        }
    }
}
