//! What each honest validator held as it voted, by its memory and its disk. No client can see that, and a
//! vote with too little behind it does harm only if a particular crash follows.

use std::collections::{BTreeMap, BTreeSet};

use tollway_core::{chain::Chain, sync::Progress, voter::Saved};
use tollway_p2p::{Channel, Numbered, Response};
use tollway_protocol::{Hash, Header, Height, decode, encode};

use super::{plan::Plan, process::Process};
use crate::check::Act;

/// No answer about progress is longer, and longer answers are dear to decode.
const PROGRESS_BYTES_MAX: usize = 64;

/// The message, if it is a validator's answer about its progress.
pub fn progress_in(channel: Channel, bytes: &[u8]) -> Option<Progress> {
    if channel != Channel::Responses || bytes.len() > PROGRESS_BYTES_MAX {
        return None;
    }
    let Numbered { body: Response::Progress(answer), .. } = decode(bytes).ok()? else {
        return None;
    };
    Some(answer)
}

/// Honest machines are named by their numbers.
#[derive(Default)]
pub struct Grounds {
    /// Of every block that has been in an honest node's tree.
    pub headers: BTreeMap<Hash, Header>,
    /// Who has truly said that each block is on its disk.
    savers: BTreeMap<Hash, BTreeSet<usize>>,
    /// The highest state that each has held.
    state_heights: BTreeMap<usize, Height>,
    /// Each vote to notarize, with its voter's highest state.
    notarized: Vec<(usize, Hash, Height)>,
    /// What each has voted to finalize since it last lost data.
    finalized: BTreeMap<usize, BTreeSet<(Height, Hash)>>,
    /// By block: who answered with a lower height, after its vote to finalize that block.
    denials: BTreeMap<Hash, (usize, Height)>,
    pub finalized_unsaved: u64,
    failures: Vec<String>,
}

impl Grounds {
    pub fn note_chain(&mut self, machine: usize, chain: &Chain) {
        let held = chain.entries().filter_map(|entry| Some(entry.state.as_ref()?.height()));
        let highest = self.state_heights.entry(machine).or_default();
        *highest = held.fold(*highest, Height::max);
    }

    pub fn note_lost_data(&mut self, machine: usize) {
        self.finalized.remove(&machine);
    }

    pub fn note_vote(&mut self, plan: &Plan, process: &Process, vote: &Act) {
        let machine = process.machine;
        match *vote {
            Act::Notarize { block, .. } => {
                let held = self.state_heights.get(&machine).copied().unwrap_or_default();
                self.notarized.push((machine, block, held));
            }
            Act::Finalize { block, .. } => self.note_finalize(plan, process, block),
            _ => {}
        }
    }

    fn note_finalize(&mut self, plan: &Plan, process: &Process, block: Hash) {
        let Some(header) = self.headers.get(&block) else {
            return self.failures.push(format!("a block that is finalized is held: not {block}"));
        };
        self.finalized.entry(process.machine).or_default().insert((header.height, block));
        let savers = self.savers.get(&block).map_or(0, BTreeSet::len);
        if savers < plan.honest_in_a_majority() {
            self.failures.extend(self.missing_proof(process, header));
        }
        if has_on_disk(process, header) {
            return;
        }
        self.finalized_unsaved += 1;
        if savers < plan.honest_in_a_majority() {
            self.failures.push(format!(
                "a block is on disk before a vote to finalize it: machine {} lacks block {}, and {savers} have it",
                process.machine, header.height
            ));
        }
    }

    /// For a slice that this machine counts as saved.
    fn missing_proof(&self, process: &Process, header: &Header) -> Option<String> {
        let parent = self.headers.get(&header.parent).filter(|_| header.is_slice())?;
        // The log has a commit's header before the option of its finalization.
        let is_proved = parent.height == Height::GENESIS
            || process.has_synced("blocks", &encode(&(parent, true)));
        (!is_proved).then(|| format!(
            "a block's proof is on disk before a slice of its child counts as saved: machine {} lacks that of {}",
            process.machine, parent.height
        ))
    }

    /// Of any message but a vote.
    pub fn note_sent(&mut self, process: &Process, channel: Channel, bytes: &[u8]) {
        let machine = process.machine;
        if channel == Channel::Cuts
            && let Some(Saved(header)) = Saved::from_bytes(bytes)
        {
            if !has_on_disk(process, &header) {
                let height = header.height;
                self.failures.push(format!(
                    "a block is on disk before that is said: machine {machine} lacks block {height}"
                ));
            }
            self.failures.extend(self.missing_proof(process, &header));
            self.savers.entry(header.hash()).or_default().insert(machine);
        }
        if let Some(answer) = progress_in(channel, bytes) {
            let votes = self.finalized.get(&machine).into_iter().flatten().rev();
            let denied = votes.take_while(|(height, _)| *height > answer.voted);
            self.denials.extend(denied.map(|&(_, block)| (block, (machine, answer.voted))));
        }
    }

    /// The first of each kind. `finals` are the headers of every committed block and final slice.
    pub fn failures<'a>(
        &self,
        mut finals: impl Iterator<Item = &'a Header>,
    ) -> impl Iterator<Item = String> {
        let ahead_of_state = self.notarized.iter().find_map(|&(machine, block, held)| {
            let header = self.headers.get(&block).filter(|it| it.carried.height > held)?;
            Some(format!(
                "A13 a voter has the state that its block carries: machine {machine} voted for block {} with {held}",
                header.height
            ))
        });
        let denied = finals.find_map(|header| {
            let (machine, said) = self.denials.get(&header.hash())?;
            Some(format!(
                "an answer covers every vote to finalize: machine {machine} said {said} after block {}",
                header.height
            ))
        });
        self.failures.first().cloned().into_iter().chain(ahead_of_state).chain(denied)
    }
}

/// The log has a header before its block's list of entries, and syncs that with the batches.
fn has_on_disk(process: &Process, header: &Header) -> bool {
    process.has_synced("blocks", &encode(&(header, header.entries)))
}
