//! The sources whose transfers have lately spoiled a batch, and are kept out of other clients'.
//!
//! A liar can get a source in here by copying its transfers. So being here costs nothing but
//! company: no transfer is refused for it.

use foldhash::{HashMap, HashSet};
use tollway_protocol::{AccountId, Height};

use super::Source;
use crate::{
    Company,
    limits::{SPOILER_MEMORY_BLOCKS, SPOILERS_MAX},
};

#[derive(Default)]
pub struct Spoilers {
    until: HashMap<Source, Height>,
    /// Who brought the transfers ordered in the block being delivered, and in the one before. By
    /// the time that a copy is found refused, its original is ordered and no longer pending.
    ordered: [Vec<(AccountId, Source)>; 2],
}

impl Spoilers {
    pub fn company(&self, source: Source) -> Company {
        if self.until.contains_key(&source) { Company::Doubtful } else { Company::Ordinary }
    }

    pub fn note_ordered(&mut self, sender: AccountId, source: Source) {
        self.ordered[0].push((sender, source));
    }

    pub fn conclude(&mut self, height: Height) {
        self.ordered.swap(0, 1);
        self.ordered[0].clear();
        self.until.retain(|_, until| height < *until);
    }

    pub fn blame(&mut self, source: Source, height: Height) {
        if self.until.len() < SPOILERS_MAX {
            self.until.insert(source, height.plus(SPOILER_MEMORY_BLOCKS));
        }
    }

    /// Blames whoever brought what the last block ordered from these senders.
    pub fn blame_copies(&mut self, senders: &HashSet<AccountId>, height: Height) {
        for (sender, source) in std::mem::take(&mut self.ordered[1]) {
            if senders.contains(&sender) {
                self.blame(source, height);
            }
        }
    }
}
