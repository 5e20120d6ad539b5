//! A block that grows by one batch at a time, for a proposer that may decline a batch once it has
//! seen what would be refused.

use tollway_protocol::{Code, Timestamp, Transfer};

use crate::{Reserve, Summary, admission::Facts, summary::Shard};

pub struct Draft<'a> {
    reserve: &'a Reserve,
    time: Timestamp,
    summary: Summary,
}

/// Transfers, with what the chain before the block says of each. Finding that is the slow part of
/// judging them and needs no order, so it can be done for many batches at once.
pub struct Lookup<'a> {
    transfers: Vec<&'a Transfer>,
    all_facts: Vec<Facts>,
}

impl<'a> Draft<'a> {
    pub fn new(reserve: &'a Reserve, time: Timestamp) -> Self {
        Self::resume(reserve, time, Summary::of(reserve.height(), &[]))
    }

    /// Goes on from what [`Reserve::admit`] returned for the same `time`.
    pub fn resume(reserve: &'a Reserve, time: Timestamp, summary: Summary) -> Self {
        assert_eq!(summary.height(), reserve.height(), "the summary is of another block");
        Self { reserve, time, summary }
    }

    /// Checking a new account's key takes as long as a signature, so it is skipped for a transfer
    /// that is refused anyway. Otherwise junk, which is free to send, would be slow to judge.
    pub fn look_up<'b>(&self, transfers: Vec<&'b Transfer>) -> Lookup<'b> {
        let mut all_facts = self.reserve.all_facts(&transfers, Transfer::debit_if_key_is_sound);
        for (facts, transfer) in all_facts.iter_mut().zip(&transfers) {
            if self.reserve.decide(self.time, transfer, facts).is_ok() {
                facts.debit = transfer.worst_case_debit(self.reserve.rules());
            }
        }
        Lookup { transfers, all_facts }
    }

    /// Judges the transfers after those in the draft, and shows `keep` the refused, by ascending
    /// index. If it agrees, adds the rest. If not, nothing changes.
    pub fn add(
        &mut self,
        Lookup { transfers, all_facts }: Lookup,
        keep: impl FnOnce(&[(usize, Code)]) -> bool,
    ) {
        let refused = self.refusals(&transfers, all_facts);
        if !keep(&refused) {
            return;
        }
        let mut indexes = refused.iter().map(|&(index, _)| index).peekable();
        let admitted = (0..transfers.len()).filter(|index| indexes.next_if_eq(index).is_none());
        self.summary.extend(admitted.map(|index| transfers[index]));
    }

    /// What [`Self::add`] would refuse if the key of every new account is sound. It checks no key,
    /// so no choice of transfers makes it slow.
    pub fn preview(&self, transfers: &[&Transfer]) -> Vec<(usize, Code)> {
        self.refusals(transfers, self.reserve.all_facts(transfers, Transfer::debit_if_key_is_sound))
    }

    pub fn finish(self) -> Summary {
        self.summary
    }

    fn refusals(&self, transfers: &[&Transfer], all_facts: Vec<Facts>) -> Vec<(usize, Code)> {
        let (mut earlier, mut refused) = (Shard::with_capacity(transfers.len()), Vec::new());
        for (index, (transfer, mut facts)) in transfers.iter().zip(all_facts).enumerate() {
            facts.include(self.summary.shard(transfer.from), transfer, true);
            if let Err(code) = self.reserve.admit_next(self.time, transfer, facts, &mut earlier) {
                refused.push((index, code));
            }
        }
        refused
    }
}
