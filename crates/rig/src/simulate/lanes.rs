//! What the wires show about the lanes.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tollway_core::lanes::{Frame, LaneBatch, Repair};
use tollway_p2p::{Channel, PeerId};
use tollway_protocol::{
    Block, ChainSpec, ForkProof, Hash, Height, PublicKey, SignedBatchHeader, decode, encode,
};

use super::plan::Plan;
use crate::check::SentBatches;

#[derive(Default)]
pub struct LaneTraffic {
    pub batches: SentBatches,
    /// The gateways whose lanes honest nodes have closed. Whoever closes a lane sends out the proof.
    closed: Vec<PublicKey>,
    /// The batches with which honest nodes have answered requests.
    repaired: BTreeSet<Hash>,
}

impl LaneTraffic {
    pub fn note(&mut self, plan: &Plan, sender: PeerId, channel: Channel, bytes: &[u8]) {
        let is_honest = plan.is_honest(sender);
        match channel {
            Channel::Frames => {
                if let Ok(Frame { batch: Some(batch), .. }) = decode(bytes) {
                    self.keep(batch);
                }
            }
            Channel::Gaps => match decode(bytes) {
                Ok(Repair::Batches { batches, .. }) => {
                    for batch in batches {
                        let hash = self.keep(batch);
                        if is_honest {
                            self.repaired.insert(hash);
                        }
                    }
                }
                Ok(Repair::Ahead(batches)) => {
                    batches.into_iter().for_each(|(_, batch)| _ = self.keep(batch))
                }
                Ok(Repair::Fork(proof)) if is_honest => self.closed.push(proof.0[0].header.gateway),
                _ => {}
            },
            _ => {}
        }
    }

    /// What has gone wrong with honest validators' lanes.
    pub fn failures(&self, plan: &Plan, spec: &ChainSpec) -> Vec<String> {
        let is_honest = |gateway: &PublicKey| {
            // One that is not in genesis began as the follower.
            let first = spec.epoch_at(Height::GENESIS).index_of(gateway);
            first.is_none_or(|number| plan.is_honest(PeerId(number.0)))
        };
        let mut proofs = self.rivals().into_iter().map(ForkProof);
        let fork = proofs
            .find(|proof| is_honest(&proof.0[0].header.gateway) && proof.verify(spec).is_ok())
            .map(|proof| format!("no honest validator forks its lane: {proof:?}"));
        let closed = self.closed.iter().find(|gateway| is_honest(gateway)).map(|gateway| {
            format!(
                "no honest lane is closed: that of {:?} is",
                spec.newest_epoch().index_of(gateway)
            )
        });
        fork.into_iter().chain(closed).collect()
    }

    /// The rare paths. Each counts only the batches that end a lane in one of the committed `blocks`.
    pub fn events(&self, spec: &ChainSpec, blocks: &[Arc<Block>]) -> [(&'static str, u64); 2] {
        let tips = blocks.iter().flat_map(|block| &block.compact().lanes);
        let committed: BTreeSet<Hash> = tips.map(|tip| tip.hash).collect();
        let is_rewritten = |pair: &[SignedBatchHeader; 2]| {
            let [first, second] = pair.map(|signed| signed.header);
            second.birth.since(first.birth) >= spec.batch_lifetime()
                && committed.contains(&second.tip().hash)
        };
        let rewritten = self.rivals().into_iter().filter(is_rewritten).count();
        [
            ("lane_repaired", self.repaired.intersection(&committed).count() as u64),
            ("lane_expired_and_written_again", rewritten as u64),
        ]
    }

    fn keep(&mut self, LaneBatch { signed, transfers }: LaneBatch) -> Hash {
        let (hash, version) = (signed.header.tip().hash, (signed, transfers));
        let versions = self.batches.entry(hash).or_default();
        if !versions.contains(&version) {
            versions.push(version);
        }
        hash
    }

    /// Every two batches that claim one place in a lane, the one born earlier first.
    fn rivals(&self) -> Vec<[SignedBatchHeader; 2]> {
        let mut places = BTreeMap::<_, Vec<SignedBatchHeader>>::new();
        for &(signed, _) in self.batches.values().flatten() {
            let place = encode(&(signed.header.gateway, signed.header.previous));
            places.entry(place).or_default().push(signed);
        }
        let mut pairs = Vec::new();
        for mut headers in places.into_values() {
            headers.sort_by_key(|signed| signed.header.birth);
            for (index, &later) in headers.iter().enumerate() {
                pairs.extend(headers[..index].iter().map(|&earlier| [earlier, later]));
            }
        }
        pairs
    }
}
