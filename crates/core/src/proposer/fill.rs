//! Which batches a leader names, and what of them it leaves out.
//!
//! A transfer that is left out pays no fee, yet every node stores it. So each lane has a *waste
//! budget*, which it earns by getting transfers ordered, in this block or in earlier ones. A batch
//! that would overdraw it is passed over. Only a batch that is mostly refused can.

use std::{collections::BTreeMap, sync::Arc};

use rayon::prelude::*;
use tollway_ledger::{Draft, Reserve, Summary};
use tollway_protocol::{Batch, Entry, Rules, Timestamp, Transfer, limits::BLOCK_OMISSIONS_FREE};

use crate::{
    PeerId,
    lanes::{Candidates, Pooled},
};

/// A block without its header.
pub struct Body {
    pub entries: Vec<Entry>,
    pub batches: Vec<Arc<Batch>>,
}

/// The block so far.
#[derive(Clone, Default)]
struct Named {
    /// Each with the indexes that it leaves out.
    batches: Vec<(Arc<Batch>, Vec<u16>)>,
    waste_budgets: BTreeMap<PeerId, u64>,
    ordered: u64,
    omitted: u64,
}

/// Makes a block of the candidates that are sound. If none of their transfers is refused, this is
/// one parallel pass of the admission rule.
pub fn fill(
    reserve: &Reserve,
    time: Timestamp,
    Candidates { room, fitting, spare, waste_budgets }: Candidates,
    is_sound: impl Fn(&Pooled) -> bool + Sync,
) -> (Body, Summary) {
    // First, all of the batches that fit, in one pass.
    let fitting: Vec<_> = fitting.into_par_iter().filter(|(_, pooled)| is_sound(pooled)).collect();
    let transfers: Vec<_> = fitting.iter().flat_map(|(_, pooled)| transfers_of(pooled)).collect();
    let admission = reserve.admit(time, &transfers);

    let empty = Named { waste_budgets, ..Named::default() };
    let mut named = empty.clone();
    let (mut refused, mut end) = (admission.refused.iter().map(|&(index, _)| index).peekable(), 0);
    let is_within_budgets = fitting.iter().all(|(lane, Pooled { batch, .. })| {
        let start = end;
        end += batch.transfers().len();
        let omitted = std::iter::from_fn(|| refused.next_if(|&index| index < end));
        let omitted: Vec<u16> = omitted.map(|index| (index - start) as u16).collect();
        // Dropping a batch that is wholly refused changes no verdict on another.
        omitted.len() == batch.transfers().len() || named.add(*lane, batch, omitted)
    });
    if admission.refused.is_empty() {
        return (named.into_body(), admission.summary);
    }

    // Something was refused, so go on one batch at a time: with the spare ones, or from the start if
    // a lane overdrew its budget.
    // Each batch must be judged after those that are named, and no others. Otherwise copies in a
    // batch of junk would get their originals passed over too, in block after block, for nothing.
    let (mut draft, mut named, mut group) = match is_within_budgets {
        true => (Draft::resume(reserve, time, admission.summary), named, Vec::new()),
        false => (Draft::new(reserve, time), empty, fitting),
    };
    // Spare batches are looked up in groups that double, since the first few often fill the block.
    let (mut spare, mut group_length) = (spare.as_slice(), 1);
    while !group.is_empty() || !spare.is_empty() {
        let lookups = group.par_iter().map(|(_, pooled)| transfers_of(pooled).collect());
        let lookups: Vec<_> = lookups.map(|transfers| draft.look_up(transfers)).collect();
        for ((lane, Pooled { batch, .. }), lookup) in group.iter().zip(lookups) {
            let mut is_full = false;
            draft.add(lookup, |refused| {
                // A batch that is passed over ends nothing, however long it is.
                is_full = named.budget_after(*lane, batch, refused.len()).is_some()
                    && !named.has_room(reserve.rules(), room, batch, refused.len());
                !is_full && named.add(*lane, batch, refused.iter().map(|it| it.0 as u16).collect())
            });
            if is_full {
                return (named.into_body(), draft.finish());
            }
        }
        let next;
        (next, spare) = spare.split_at(group_length.min(spare.len()));
        group = next.par_iter().filter(|(_, pooled)| is_sound(pooled)).cloned().collect();
        group_length = (2 * group_length).min(spare.len());
    }
    (named.into_body(), draft.finish())
}

fn transfers_of(pooled: &Pooled) -> impl Iterator<Item = &Transfer> {
    pooled.batch.transfers().iter().map(|signed| &signed.transfer)
}

impl Named {
    /// What would be left of the lane's budget. `None` if the batch orders nothing, overdraws the
    /// budget, or would have the block leave out more than a valid one may.
    fn budget_after(&self, lane: PeerId, batch: &Batch, omitted: usize) -> Option<u64> {
        let (ordered, omitted) = ((batch.transfers().len() - omitted) as u64, omitted as u64);
        let omitted_max = self.ordered + ordered + u64::from(BLOCK_OMISSIONS_FREE);
        (ordered > 0 && self.omitted + omitted <= omitted_max).then_some(())?;
        (self.waste_budgets.get(&lane).unwrap_or(&0) + ordered).checked_sub(omitted)
    }

    /// The first batch is named whatever its size, so that no small `room` stops the queue.
    fn has_room(&self, rules: &Rules, room: u64, batch: &Batch, omitted: usize) -> bool {
        let length = batch.transfers().len() as u64;
        self.batches.is_empty()
            || self.ordered + length - omitted as u64 <= room
                && self.ordered + self.omitted + length <= u64::from(rules.block_transfers_max)
                && self.batches.len() < rules.block_batches_max as usize
    }

    /// Names the batch if its lane can afford that.
    fn add(&mut self, lane: PeerId, batch: &Arc<Batch>, omitted: Vec<u16>) -> bool {
        let Some(budget) = self.budget_after(lane, batch, omitted.len()) else { return false };
        self.waste_budgets.insert(lane, budget);
        self.ordered += (batch.transfers().len() - omitted.len()) as u64;
        self.omitted += omitted.len() as u64;
        self.batches.push((batch.clone(), omitted));
        true
    }

    fn into_body(self) -> Body {
        let (batches, omissions): (Vec<_>, Vec<_>) = self.batches.into_iter().unzip();
        let entries = Entry::list(batches.iter().map(|batch| &**batch).zip(omissions));
        Body { entries, batches }
    }
}

impl Body {
    pub fn unsigned(&self) -> Vec<&Transfer> {
        let parts = self.entries.iter().zip(&self.batches);
        parts.flat_map(|(entry, batch)| entry.kept(batch)).map(|signed| &signed.transfer).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use rand::{RngExt, SeedableRng, rngs::ChaCha20Rng};
    use tollway_protocol::{Amount, Payee, SignedTransfer};

    use super::*;
    use crate::chain::tests::{Node, payment};

    const BALANCE: u64 = 1000;
    const WASTE_BUDGET: u64 = 80;

    fn fares(senders: Range<u32>) -> Vec<SignedTransfer> {
        senders.map(|from| payment(from, 0, 2)).collect()
    }

    fn junk(ids: Range<u32>) -> Vec<SignedTransfer> {
        ids.map(|id| payment(1, id, BALANCE + 1)).collect()
    }

    /// Each batch has a lane of its own. Returns how many each entry orders and leaves out.
    fn fill(room: u64, batches: &[Vec<SignedTransfer>], fitting: usize) -> Vec<(u32, usize)> {
        let reserve = Node::with_balances(1, &[Amount(BALANCE); 1000]).reserve();
        let pooled = |batch: &Vec<_>| Pooled { batch: Batch::new(batch).into(), checked_below: 0 };
        let mut all: Vec<_> = (0..).map(PeerId).zip(batches.iter().map(pooled)).collect();
        let waste_budgets = all.iter().map(|&(lane, _)| (lane, WASTE_BUDGET)).collect();
        let candidates =
            Candidates { room, spare: all.split_off(fitting), fitting: all, waste_budgets };
        let (body, summary) = super::fill(&reserve, Timestamp(0), candidates, |_| true);

        let verdict = reserve.admit(Timestamp(0), &body.unsigned());
        assert!(verdict.refused.is_empty() && verdict.summary.transfers() == summary.transfers());
        body.entries.iter().map(|entry| (entry.transfers(), entry.omitted.len())).collect()
    }

    #[test]
    fn a_lane_may_waste_as_much_as_it_has_had_ordered_while_the_block_stays_valid() {
        let waste_budgets = [(PeerId(1), 16), (PeerId(4), 5000)].into();
        let mut named = Named { waste_budgets, ..Named::default() };
        for (case, lane, ordered, omitted, is_named) in [
            ("more than it earned in earlier blocks", 1, 1, 18, false),
            ("what it earned", 1, 1, 17, true),
            ("the same again", 1, 1, 17, false),
            ("half refused, with no budget left", 1, 500, 500, true),
            ("nothing ordered", 4, 0, 1, false),
            ("nothing left out", 3, 1000, 0, true),
            ("earned by another lane", 2, 1, 2, false),
            ("earned earlier in the block", 3, 1, 1000, true),
            ("earned earlier in the block, but spent", 3, 1, 3, false),
            ("the last that the block may leave out", 4, 1, 1010, true),
            ("earned, but more than is valid", 4, 1, 2, false),
        ] {
            let batch = Batch::new(&fares(0..u32::from(ordered + omitted))).into();
            assert_eq!(named.add(PeerId(lane), &batch, (0..omitted).collect()), is_named, "{case}");
        }
    }

    #[test]
    fn junk_and_copies_are_not_named_and_paying_batches_take_their_room() {
        let batches =
            [fares(1..101), junk(0..100), fares(1..101), fares(101..201), fares(201..301)];
        assert_eq!(fill(300, &batches, 3), [(100, 0); 3]);
    }

    #[test]
    fn a_long_spare_batch_of_junk_does_not_end_the_block() {
        let junk_and_fares = [fares(500..600), junk(0..900)].concat();
        let batches =
            [fares(1..101), junk(0..50), junk_and_fares, fares(101..151), fares(151..152)];
        assert_eq!(fill(150, &batches, 2), [(100, 0), (50, 0)]);
    }

    #[test]
    fn an_opening_with_a_weak_key_is_left_out_of_a_spare_batch() {
        let mut batch = fares(1..4);
        batch[1].transfer.to = Payee::New(tollway_protocol::PublicKey([0; 32]));
        batch[1].transfer.fee_limit = Rules::default().opening_fee;
        assert_eq!(fill(10, &[junk(0..10), batch], 1), [(2, 1)]);
    }

    #[test]
    fn copies_in_a_batch_that_is_passed_over_do_not_count_against_their_originals() {
        let batches = [[fares(1..11), junk(0..900)].concat(), fares(1..11)];
        assert_eq!(fill(1000, &batches, 2), [(10, 0)]);
    }

    #[test]
    fn no_mix_of_copies_and_overspending_makes_an_invalid_block() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        for _ in 0..100 {
            let (senders, ids) = (rng.random_range(2..200), rng.random_range(1..20));
            let batch = |_| {
                let (length, debit_max) = (rng.random_range(1..100), rng.random_range(3..BALANCE));
                let mut draw = |limit: u64| rng.random_range(1..=limit);
                let transfer =
                    |_| payment(draw(senders) as u32, draw(ids) as u32, 1 + draw(debit_max));
                (0..length).map(transfer).collect()
            };
            let batches: Vec<_> = (0..60).map(batch).collect();
            let entries = fill(6000, &batches, 50);
            let ordered: u32 = entries.iter().map(|entry| entry.0).sum();
            let omitted: usize = entries.iter().map(|entry| entry.1).sum();
            assert!(omitted <= (ordered + BLOCK_OMISSIONS_FREE) as usize);
        }
    }
}
