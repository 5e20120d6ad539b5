//! Proposals on the wire, and the outlines that leaders have sent lately, judged or not.
//!
//! A leader sends its outline to everyone at the worst moment, so it abbreviates the names of the
//! batches. A node that cannot expand them, or expands them wrongly, asks for the outline in full.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    future::ready,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures::StreamExt;
use tollway_protocol::{CompactBlock, Entry, Hash, Header, Rules, decode};

use super::{Lanes, Pool};
use crate::{
    limits,
    p2p::{Channel, PeerId},
};

pub type ShortName = [u8; 5];

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub header: Header,
    pub batches: Vec<ShortName>,
    /// The entries that leave anything out, by number, and the places that each leaves out.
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
    /// No proposal of a valid block is longer, even if it leaves out every transfer.
    fn bytes_max(rules: &Rules) -> usize {
        let entry = size_of::<ShortName>() + 2 * size_of::<u32>();
        let omitted = rules.block_transfers_max as usize * size_of::<u16>();
        size_of::<Self>() + rules.block_batches_max as usize * entry + omitted
    }

    /// A guess at the outline, if the pool has a batch for every short name.
    pub(super) fn expand(&self, pool: &Pool) -> Option<CompactBlock> {
        // The last to be named are the likeliest not to have arrived.
        let batches: Vec<_> = self
            .batches
            .iter()
            .rev()
            .map(|short| pool.starting_with(short))
            .collect::<Option<_>>()?;
        let omitted = (0..).map(|number| self.omitted.get(&number).cloned().unwrap_or_default());
        let entries = Entry::list(batches.into_iter().rev().zip(omitted));
        Some(CompactBlock { header: self.header.clone(), entries })
    }
}

/// Each leader displaces only its own.
#[derive(Default)]
pub struct Proposals(BTreeMap<PeerId, VecDeque<(Hash, CompactBlock)>>);

impl Proposals {
    pub fn get(&self, hash: Hash) -> Option<&CompactBlock> {
        self.0.values().flatten().find(|(known, _)| *known == hash).map(|(_, compact)| compact)
    }

    pub fn has(&self, leader: PeerId, view: u64) -> bool {
        self.0.get(&leader).into_iter().flatten().any(|(_, compact)| compact.header.view == view)
    }

    fn insert(&mut self, leader: PeerId, compact: CompactBlock) {
        let compacts = self.0.entry(leader).or_default();
        compacts.push_front((compact.header.hash(), compact));
        compacts.truncate(limits::PROPOSALS_A_LEADER);
    }
}

impl Lanes {
    /// Looks at one proposal for each view, so that no leader's flood can delay another's.
    pub(super) async fn take_proposals(self) {
        let rules = self.network.rules();
        let bytes_max = Proposal::bytes_max(rules);
        let mut seen = BTreeSet::new();
        let mut first_of_its_view = |(peer, bytes): (PeerId, Bytes)| {
            let (Header { view, .. }, now) =
                (Header::deserialize(&mut &bytes[..]).ok()?, self.view.get());
            seen.retain(|seen| now.abs_diff(*seen) <= limits::PROPOSAL_VIEWS_AWAY_MAX);
            let is_timely = now.abs_diff(view) <= limits::PROPOSAL_VIEWS_AWAY_MAX;
            let is_first = is_timely && self.leaders.of(view) == peer && seen.insert(view);
            (is_first && bytes.len() <= bytes_max).then_some(())?;
            let proposal: Proposal = decode(&bytes).ok()?;
            (proposal.batches.len() <= rules.block_batches_max as usize).then_some((peer, proposal))
        };
        let inbox = self.peers.take_inbox(Channel::Proposals);
        let proposals = inbox.filter_map(|message| ready(first_of_its_view(message)));
        let take = async |(leader, proposal): (PeerId, Proposal)| {
            let expanded = self.pool.find(|pool| proposal.expand(pool));
            if let Some(compact) = self.host.timeout(limits::PROPOSAL_GRACE, expanded).await
                && compact.is_whole()
            {
                self.proposals.update(|proposals| proposals.insert(leader, compact));
            }
        };
        proposals.for_each_concurrent(limits::PROPOSALS_EXPANDING, take).await;
    }
}
