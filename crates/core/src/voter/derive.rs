//! A block is a function of its parent, its time and its cut. This is that function.

use std::{collections::HashSet, sync::Arc};

use rayon::prelude::*;
use tollway_ledger::{Reserve, Summary};
use tollway_protocol::{
    Batch, Block, Code, EpochMark, LaneTip, SignedTransfer, Slice, Timestamp, Transfer,
};

use super::{Doubt, Fault, Lookups, Objection};
use crate::{
    chain::{Stem, Valid, ValidBlock, ValidSlice},
    lanes::{Budget, Cut, Named},
};

/// A block or slice without its header.
pub struct Body {
    stem: Stem,
    /// Those that the cut adds, each with its lane.
    batches: Vec<(u16, Arc<Batch>)>,
    lanes: Vec<LaneTip>,
    /// With the slices before it.
    summary: Arc<Summary>,
    /// How many of the named transfers the admission rule refused.
    pub refused: usize,
    pub weights: Weights,
}

/// The weight of the named transfers that a block admits, and of the rest.
#[derive(Clone, Copy, Debug)]
pub struct Weights {
    pub admitted: u64,
    pub refused: u64,
}

/// Applies the admission rule to the named transfers, and keeps those that it admits. It checks no
/// signature and no new key: the lanes have.
///
/// `reserve` has to count the slices of `stem`.
///
/// Where two lanes spend the same money the first wins, so each block starts from another lane.
pub fn derive(
    reserve: &Reserve,
    stem: &Stem,
    time: Timestamp,
    named: &Named,
) -> Result<Body, Objection> {
    derive_knowing(&Lookups::default(), reserve, stem, time, named)
}

/// The same block, but sooner.
pub fn derive_knowing(
    lookups: &Lookups,
    reserve: &Reserve,
    stem: &Stem,
    time: Timestamp,
    Named(runs): &Named,
) -> Result<Body, Objection> {
    let (parent, last) = (stem.parent.compact(), stem.last());
    let (rules, height) = (reserve.rules(), parent.header.height.next());
    assert!(reserve.is_exact() && reserve.height() == height, "the wrong reserve");
    let mut lanes: Vec<LaneTip> = (0..runs.len()).map(|lane| last.compact().lane(lane)).collect();
    for (tip, run) in lanes.iter_mut().zip(runs) {
        if run.iter().any(|(header, _)| !rules.is_batch_live(header.birth, parent.header.time)) {
            return Err(Fault::Birth.into());
        }
        if let (Some((first, _)), Some((last, _))) = (run.first(), run.last()) {
            if first.previous != *tip {
                return Err(Fault::Link.into());
            }
            *tip = last.tip();
        }
    }

    let order = (0..runs.len()).map(|rank| (height.0 as usize + rank) % runs.len());
    let of_lane = |lane: usize| runs[lane].iter().map(move |(_, batch)| (lane as u16, batch));
    let named: Vec<(u16, &Arc<Batch>)> = order.flat_map(of_lane).collect();
    // The index among all the transfers at which each batch starts, and then where the last ends.
    let mut starts = vec![0];
    for (_, batch) in &named {
        starts.push(starts[starts.len() - 1] + batch.transfers().len());
    }
    let weight: u64 = named.iter().map(|(_, batch)| batch.weight()).sum();
    let largest = Budget::of(rules.block_transfers_max.into());
    if stem.weight() + weight > largest.beside_junk(weight).shared {
        return Err(Fault::Field("size").into());
    }
    let mut transfers: Vec<&Transfer> = Vec::with_capacity(starts[named.len()]);
    transfers.extend(
        named.iter().flat_map(|(_, batch)| batch.transfers()).map(|signed| &signed.transfer),
    );

    let mut known = Vec::with_capacity(transfers.len());
    for (_, batch) in &named {
        match lookups.get(reserve, batch) {
            Some(found) => known.extend(found.iter().map(Some)),
            None => known.resize(known.len() + batch.transfers().len(), None),
        }
    }

    let weak_keys: HashSet<_> = named.iter().flat_map(|(_, batch)| batch.weak_keys()).collect();
    let admission = reserve.admit_knowing(time, &transfers, &known, |key| weak_keys.contains(key));
    let refused = &admission.refused;
    if refused.iter().any(|&(_, code)| code == Code::NotReady) {
        return Err(Doubt::Stale.into());
    }
    let refused_weight: u64 =
        refused.iter().map(|&(index, _)| u64::from(transfers[index].weight())).sum();
    if stem.weight() + weight - refused_weight > largest.shared {
        return Err(Fault::Field("size").into());
    }
    // A balance that is damaged in memory would only ever show as a block that nobody else derives.
    // One is proved for each block, since proving all would make junk dear.
    if let Some(&(index, _)) = refused.iter().find(|&&(_, code)| code == Code::InsufficientReserve)
    {
        reserve.base().prove(transfers[index].signer()).map_err(Doubt::from)?;
    }

    let admitted = |(number, &(lane, batch)): (usize, &(u16, &Arc<Batch>))| {
        let [first, end] =
            [number, number + 1].map(|n| refused.partition_point(|&(index, _)| index < starts[n]));
        if first == end {
            return Some((lane, batch.clone()));
        }
        let slots: Vec<_> =
            refused[first..end].iter().map(|(index, _)| index - starts[number]).collect();
        Some((lane, Arc::new(batch.without(&slots)?)))
    };
    let batches = match refused.is_empty() {
        true => named.iter().map(|&(lane, batch)| (lane, batch.clone())).collect(),
        false => named.par_iter().enumerate().filter_map(admitted).collect(),
    };
    let weights = Weights { admitted: weight - refused_weight, refused: refused_weight };
    let (stem, refused) = (stem.clone(), refused.len());
    let summary = Arc::new(match &stem.open {
        Some(open) => open.summary.followed_by(&admission.summary),
        None => admission.summary,
    });
    Ok(Body { stem, batches, lanes, refused, weights, summary })
}

impl Body {
    /// Those that the cut adds.
    pub fn transfers(&self) -> Vec<&SignedTransfer> {
        self.batches.iter().flat_map(|(_, batch)| batch.transfers()).collect()
    }

    /// The cut's time must be the one that it was derived with.
    pub fn seal(&self, cut: &Cut) -> Valid {
        let (Cut { view, time, carried, .. }, Stem { parent, .. }) = (cut, &self.stem);
        let recorded = cut.change().map(|change| change.mark(parent.height().next()));
        let mark = recorded.or(parent.compact().mark()).map(EpochMark::to_tip);
        let block = Block::seal_after(
            self.stem.begun(),
            parent.header(),
            *view,
            *time,
            *carried,
            self.batches.clone(),
            self.lanes.iter().copied().chain(mark).collect(),
        );
        let summary = self.summary.clone();
        match cut.slice() {
            None => Valid::Whole(ValidBlock { block: block.into(), summary }),
            Some(number) => {
                Valid::Slice(ValidSlice { slice: Slice::of(block, number).into(), summary })
            }
        }
    }
}
