//! Derives each committed block anew from the batches that its cuts named, one slice after another.
//!
//! A block shows only what it admitted, so the other checks can show only that a reserve is never too
//! large. Whoever has also seen every batch can show that it is never too small.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use foldhash::HashMap;
use tollway_protocol::{
    AccountId, Batch, Block, ChainSpec, Hash, LaneTip, Prefix, SignedBatchHeader, SignedTransfer,
    Slice, Timestamp, Transfer, encode,
};

use super::{History, model::Model};
use crate::fares::Reading;

/// What was sent as each batch, by the hash of its header. A liar may send several things as one.
pub type SentBatches = BTreeMap<Hash, Vec<(SignedBatchHeader, Bytes)>>;

/// The slice that each block or slice went on from, if it did, by the votes for it.
pub type Begun = BTreeMap<Hash, Arc<Slice>>;

/// What the admission rule says of a transfer that a cut names.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Ruling {
    Admitted,
    OverReserve,
    Unfit,
}

/// How many named transfers were left out for want of reserve, or what is wrong with the first block
/// that the rule does not give. `blocks` are those of the history's ledger.
pub fn check_cuts(
    history: &History,
    spec: &ChainSpec,
    blocks: &[Arc<Block>],
    begun: &Begun,
    sent: &SentBatches,
) -> Result<u64, String> {
    let mut model = Model::new(history, spec.genesis_header().hash());
    let lanes = spec.genesis().validators.len();
    let (mut tips, mut over_reserve) = (vec![LaneTip::default(); lanes], 0);
    for (block, in_ledger) in blocks.iter().zip(&history.ledger) {
        let (height, time) = (block.height(), block.header().time);
        let blame = |flaw| format!("a block is what its cut gives: block {height} {flaw}");
        let lanes = spec.epoch_at(height).validators().len();
        if block.compact().lanes.len() != lanes + block.compact().mark().iter().count() {
            return Err(blame("does not list every lane".to_owned()));
        }
        if spec.successors_of(height.minus(1)).is_some() {
            // New validators begin with an empty block, and new lanes.
            tips = block.compact().lanes[..lanes].to_vec();
        }
        let earlier = |later: &&Prefix| begun.get(&later.hash()).map(|slice| &***slice);
        let steps = Vec::from_iter(std::iter::successors(Some(&***block), earlier));
        let (mut derived, mut spent) = (Vec::new(), HashMap::default());
        for step in steps.into_iter().rev() {
            if (step.height(), step.header().time) != (height, time) {
                return Err(blame(format!("goes on from another's slice: {:?}", step.header())));
            }
            let mut offered = Vec::new();
            for lane in (0..lanes).map(|rank| (height.0 as usize + rank) % lanes) {
                let tip = step.compact().lanes[lane];
                let start = std::mem::replace(&mut tips[lane], tip);
                for batch in named(&model, spec, sent, lane, start, tip).map_err(blame)? {
                    offered.extend(batch.transfers().iter().map(|signed| (lane as u16, *signed)));
                }
            }
            let transfers = Vec::from_iter(offered.iter().map(|(_, signed)| &signed.transfer));
            let rulings = rulings_after(&mut model, &mut spent, &transfers, time);
            model.deeds.end_slice();
            over_reserve += rulings.iter().filter(|it| **it == Ruling::OverReserve).count() as u64;
            let admitted =
                offered.into_iter().zip(rulings).filter(|(_, it)| *it == Ruling::Admitted);
            derived.extend(admitted.map(|(offer, _)| offer));
            compare(step, &derived).map_err(blame)?;
        }
        model.execute(in_ledger);
    }
    Ok(over_reserve)
}

/// The batches that take a lane from `start` to `tip`, if the model's next block may name them.
fn named(
    model: &Model,
    spec: &ChainSpec,
    sent: &SentBatches,
    lane: usize,
    start: LaneTip,
    mut tip: LaneTip,
) -> Result<Vec<Batch>, String> {
    let parent_time = model.states[model.states.len() - 1].time;
    let mut batches = Vec::new();
    while tip != start {
        let blame = |flaw| format!("names batch {} of lane {lane}, which {flaw}", tip.number);
        if tip.number <= start.number {
            return Err(blame("does not follow the parent's tip"));
        }
        let genuine = |(signed, bytes): &(SignedBatchHeader, Bytes)| {
            let (header, batch) = (signed.header, Batch::decode(bytes.clone()).ok()?);
            let is_genuine = header.tip() == tip
                && header.gateway == spec.epoch_at(model.top().next()).validators()[lane].identity
                && header.root == batch.digest()
                && usize::from(header.length)
                    == batch.transfers().iter().map(weight).sum::<usize>()
                && SignedBatchHeader::are_signed(spec, [signed]);
            is_genuine.then_some((header, batch))
        };
        let Some((header, batch)) = sent.get(&tip.hash).into_iter().flatten().find_map(genuine)
        else {
            return Err(blame("was never sent with its gateway's signature"));
        };
        let age = parent_time.since(header.birth);
        if header.birth > parent_time || age >= model.rules.batch_lifetime() {
            return Err(blame("has expired, or is not yet born"));
        }
        batches.push(batch);
        tip = header.previous;
    }
    batches.reverse();
    Ok(batches)
}

fn weight(signed: &SignedTransfer) -> usize {
    encode(signed).len().div_ceil(141)
}

/// Judges the transfers that are offered to the model's next block.
#[cfg(test)]
pub(super) fn rulings(model: &mut Model, offered: &[&Transfer], time: Timestamp) -> Vec<Ruling> {
    rulings_after(model, &mut HashMap::default(), offered, time)
}

/// The same, where its earlier slices have `spent` so much.
fn rulings_after(
    model: &mut Model,
    spent: &mut HashMap<AccountId, i128>,
    offered: &[&Transfer],
    time: Timestamp,
) -> Vec<Ruling> {
    let mut in_turn = Vec::from_iter(0..offered.len());
    in_turn.sort_by_cached_key(|&index| Reading::of(offered[index]).turn());
    let mut rulings = vec![Ruling::Unfit; offered.len()];
    for index in in_turn {
        rulings[index] = admit(model, spent, offered[index], time);
    }
    rulings
}

/// Judges a transfer for the model's next block, in which senders have already `spent` so much.
fn admit(
    model: &mut Model,
    spent: &mut HashMap<AccountId, i128>,
    transfer: &Transfer,
    time: Timestamp,
) -> Ruling {
    let (parent, id) = (model.top(), (transfer.from, transfer.id));
    // A holder that has expired still keeps out whatever could have been signed while it lived.
    let signed_from = transfer.expires_at.minus(model.rules.lifetime_max());
    let is_id_taken = model.ids.get(&id).is_some_and(|&expires_at| expires_at >= signed_from);
    if is_id_taken || model.flaw(transfer, parent.next(), time).is_some() {
        return Ruling::Unfit;
    }
    let reading = Reading::of(transfer);
    for &(account, _) in &reading.reserved {
        let total = *spent.entry(account).or_default() + reading.reserved_of(account) as i128;
        if total > model.available(account, model.base(parent.next()), parent) {
            return Ruling::OverReserve;
        }
    }
    for (account, amount) in reading.reserved {
        *spent.entry(account).or_default() += amount as i128;
    }
    model.note_admitted(transfer, time);
    model.ids.insert(id, transfer.expires_at);
    Ruling::Admitted
}

/// `derived` has each transfer with its lane.
fn compare(block: &Prefix, derived: &[(u16, SignedTransfer)]) -> Result<(), String> {
    let held: Vec<_> = block
        .parts()
        .flat_map(|(entry, batch)| batch.transfers().iter().map(|&signed| (entry.lane, signed)))
        .collect();
    let same = held.iter().zip(derived).take_while(|(held, derived)| held == derived).count();
    match (held.get(same), derived.get(same)) {
        (None, None) => Ok(()),
        (_, Some(fits)) if !held.contains(fits) => Err(format!("leaves out what fits: {fits:?}")),
        (held, derived) => Err(format!("has {held:?} at {same}, where the rule gives {derived:?}")),
    }
}
