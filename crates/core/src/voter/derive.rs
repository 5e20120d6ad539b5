//! A block is a function of its parent, its time and its cut. This is that function.

use std::sync::Arc;

use rayon::prelude::*;
use tollway_ledger::{Reserve, Summary};
use tollway_protocol::{
    Batch, Block, Code, CompactBlock, EpochMark, LaneTip, SignedTransfer, Timestamp, Transfer,
};

use super::{Doubt, Fault, Objection};
use crate::{
    chain::ValidBlock,
    lanes::{Budget, Cut, Named},
};

/// A block without its header.
pub struct Body {
    /// Each with its lane.
    batches: Vec<(u16, Arc<Batch>)>,
    lanes: Vec<LaneTip>,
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
/// signature: the lanes have.
///
/// Where two lanes spend the same money the first wins, so each block starts from another lane.
pub fn derive(
    reserve: &Reserve,
    parent: &CompactBlock,
    time: Timestamp,
    Named(runs): &Named,
) -> Result<Body, Objection> {
    let (rules, height) = (reserve.rules(), parent.header.height.next());
    assert!(reserve.is_exact() && reserve.height() == height, "the wrong reserve");
    let mut lanes: Vec<LaneTip> = (0..runs.len()).map(|lane| parent.lane(lane)).collect();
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
    if weight > largest.beside_junk(weight).shared {
        return Err(Fault::Field("size").into());
    }
    let mut transfers: Vec<&Transfer> = Vec::with_capacity(starts[named.len()]);
    transfers.extend(
        named.iter().flat_map(|(_, batch)| batch.transfers()).map(|signed| &signed.transfer),
    );

    let admission = reserve.admit(time, &transfers);
    let refused = &admission.refused;
    if refused.iter().any(|&(_, code)| code == Code::NotReady) {
        return Err(Doubt::Stale.into());
    }
    let refused_weight: u64 =
        refused.iter().map(|&(index, _)| u64::from(transfers[index].weight())).sum();
    if weight - refused_weight > largest.shared {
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
    Ok(Body { batches, lanes, refused: refused.len(), weights, summary: admission.summary.into() })
}

impl Body {
    pub fn transfers(&self) -> Vec<&SignedTransfer> {
        self.batches.iter().flat_map(|(_, batch)| batch.transfers()).collect()
    }

    /// `parent` and the cut's time must be those that it was derived with.
    pub fn seal(&self, parent: &CompactBlock, cut: &Cut) -> ValidBlock {
        let Cut { view, time, carried, .. } = *cut;
        let recorded = cut.change.as_ref().map(|change| change.mark(parent.header.height.next()));
        let mark = recorded.or(parent.mark()).map(EpochMark::to_tip);
        let block = Block::seal(
            &parent.header,
            view,
            time,
            carried,
            self.batches.clone(),
            self.lanes.iter().copied().chain(mark).collect(),
        );
        ValidBlock { block: block.into(), summary: self.summary.clone() }
    }
}
