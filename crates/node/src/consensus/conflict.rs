//! Noticing a second chain, and halting when there is one.
//!
//! Two finalized blocks that are not on one chain prove that more than f validators lost data or
//! lied, so no f of them can bring this about. No rule can tell which chain is right. The node keeps
//! its blocks and serves them, but signs, commits and accepts nothing more, and gives no balances,
//! until its operator removes the evidence.

use std::{cmp, slice};

use commonware_runtime::Storage;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use tollway_core::chain::ancestry::finality;
use tollway_protocol::{Finality, Finalization, Header, Height, encode};

use super::{Consensus, Finalized};
use crate::{
    Priority,
    disk::{names, stop},
    limits,
    p2p::{PeerId, Request, Response},
};

/// The folder that holds the evidence. A node that finds anything in it starts halted.
const PARTITION: &str = "conflict";

/// Whether two headers show by themselves that no one chain holds both.
///
/// Along a chain, every block has a later view and a later time than its parent.
fn are_in_conflict(one: &Header, other: &Header) -> bool {
    let [lower, upper] = if one.height <= other.height { [one, other] } else { [other, one] };
    match upper.height.above(lower.height) {
        0 => lower != upper,
        1 => upper.parent != lower.hash(),
        blocks => upper.view < lower.view.saturating_add(blocks) || upper.time <= lower.time,
    }
}

impl Consensus {
    /// Whether this node has met a conflicting chain.
    pub fn is_halted(&self) -> bool {
        self.conflict.read(Option::is_some)
    }

    /// Halts if the node had met a conflicting chain before it was restarted.
    pub async fn recall_conflict(&self, storage: &impl Storage) {
        match names(storage, PARTITION).await {
            Ok(evidence) if evidence.is_empty() => {}
            Ok(_) => drop(self.halt(Height(u64::MAX)).await),
            Err(error) => stop(&self.host, "look for evidence of a conflict", error).await,
        }
    }

    /// Whether proven headers, consecutive and the highest first, may be on this node's chain. If
    /// they cannot be, the node halts. Call it before anything is taken from them.
    pub async fn fits_own_chain(&self, lineage: &[(Header, Option<Finalization>)]) -> bool {
        let [top, bottom] = [lineage.first(), lineage.last()].map(|end| Some(end?.0.height));
        let Some((top, bottom)) = top.zip(bottom) else { return true };
        for ours in self.own_headers_near(bottom, top).await {
            let place = (top.above(ours.height) as usize).min(lineage.len() - 1);
            if are_in_conflict(&ours, &lineage[place].0) {
                let proven = &lineage[..=place];
                let has_proof = proven.iter().any(|(_, finalization)| finalization.is_some());
                let proof = has_proof.then(|| finality(proven));
                self.report_conflict(&ours, &lineage[place].0, proof).await;
                return false;
            }
        }
        true
    }

    /// Whether a snapshot that the proven `carrier` vouches for may be of this node's chain. The
    /// blocks between are not fetched, so peers are asked for theirs at this node's own height.
    pub async fn may_skip_to(&self, carrier: &Finality) -> bool {
        if let Some(ours) = self.own_finality(Height(u64::MAX)).await {
            let compare = |peer| self.compare_with(peer, &ours);
            let mut unheard: FuturesUnordered<_> = self.peers.others().map(compare).collect();
            while unheard.len() > self.network.faults() {
                unheard.next().await;
            }
        }
        self.fits_own_chain(&lineage_of(carrier)).await && !self.is_halted()
    }

    /// Compares chains with one peer after another. Nothing else would show a chain that is shorter
    /// than this node's, or that has stopped. A halted node shows its side to every peer.
    pub async fn compare_chains(self) {
        loop {
            self.host.sleep(limits::COMPARISON_INTERVAL).await;
            let conflict = self.conflict.get();
            let Some(ours) = self.own_finality(conflict.unwrap_or(Height(u64::MAX))).await else {
                continue;
            };
            let asked = if conflict.is_some() { usize::MAX } else { 1 };
            let peers = self.peers.shuffled().into_iter().take(asked);
            join_all(peers.map(|peer| self.compare_with(peer, &ours))).await;
        }
    }

    /// Checks a peer's block, and returns this node's at or below that height.
    pub async fn answer_comparison(&self, peer: PeerId, theirs: Finality) -> Option<Finality> {
        let height = theirs.header.height;
        if !self.check_shown(theirs).await {
            self.peers.block(peer, "a false proof of a conflicting block");
            return None;
        }
        self.own_finality(height).await
    }

    /// Proof of the block at `height`, or else of the nearest below it that this node can prove.
    pub async fn own_finality(&self, height: Height) -> Option<Finality> {
        self.stored_finality(height).await.or_else(|| self.first_block.get())
    }

    async fn stored_finality(&self, height: Height) -> Option<Finality> {
        let height = height.min(*self.store.history()?.end());
        if let Some(finality) = self.store.finality(height).await {
            return Some(finality);
        }
        // The highest blocks may have been committed by a descendant that is not stored yet.
        for height in (1..height.0).rev().take(limits::STORE_DESCENDANTS_MAX) {
            if let (header, Some(finalization)) = self.store.header(Height(height)).await? {
                return Some(Finality { header, descendants: Vec::new(), finalization });
            }
        }
        None
    }

    async fn compare_with(&self, peer: PeerId, ours: &Finality) {
        let request = Request::Compare(Box::new(ours.clone()));
        let answer = self.peers.ask(peer, request, limits::COMPARISON_INTERVAL).await;
        if let Some(Response::Compared(theirs)) = answer {
            self.check_shown(*theirs).await;
        }
    }

    /// Halts if a block that a peer shows is finalized and conflicts. False if the proof is forged,
    /// which is checked only for a block that would conflict.
    async fn check_shown(&self, theirs: Finality) -> bool {
        let height = theirs.header.height;
        let mut ours = self.own_headers_near(height, height).await.into_iter();
        let Some(ours) = ours.find(|ours| are_in_conflict(ours, &theirs.header)) else {
            return true;
        };
        if self.is_halted() {
            return true;
        }
        let network = self.network.clone();
        let verify = move || theirs.verify(&network).is_ok().then_some(theirs);
        let Some(theirs) = self.host.compute(Priority::Intake, verify).await else { return false };
        self.report_conflict(&ours, &theirs.header.clone(), Some(theirs)).await;
        true
    }

    /// The committed headers here that say most about others from `bottom` to `top`. For the next
    /// block of a current node that is just its parent, and the disk is not read.
    async fn own_headers_near(&self, bottom: Height, top: Height) -> Vec<Header> {
        let mut headers = Vec::from_iter(self.chain.snapshot().ordered().cloned());
        let highest = self.store.history().map_or(Height::GENESIS, |kept| *kept.end());
        for height in [top, bottom.minus(1), highest].map(|height| cmp::min(height, highest)) {
            if headers.iter().all(|header| header.height != height) {
                headers.extend(self.store.header(height).await.map(|(header, _)| header));
            }
        }
        headers.extend(self.first_block.read(|first| Some(first.as_ref()?.header.clone())));
        headers.sort_by_key(|header| bottom.above(header.height) + header.height.above(top));
        headers
    }

    async fn report_conflict(&self, ours: &Header, theirs: &Header, proof: Option<Finality>) {
        if self.halt(ours.height).await {
            // In a task of its own: the caller may stop waiting, and only the first to halt saves.
            let save = self.clone().save_evidence(ours.clone(), theirs.clone(), proof);
            self.host.spawn("save_evidence", save);
        }
    }

    async fn save_evidence(self, ours: Header, theirs: Header, proof: Option<Finality>) {
        let own_proof = self.own_finality(ours.height).await.filter(|it| it.header == ours);
        let describe = |header: &Header, proof: Option<Finality>| {
            let proof = proof.map(|proof| hex::encode(encode(&proof))).unwrap_or_default();
            format!("hash {}\n{header:#?}\nfinality {proof}\n", header.hash())
        };
        let evidence = format!(
            "\nnetwork {}\n\nCommitted here:\n{}\nFinalized elsewhere:\n{}",
            self.network.id(),
            describe(&ours, own_proof),
            describe(&theirs, proof),
        );
        let name = format!("block-{}-at-{}", ours.height, self.host.now());
        self.host.leave_note(PARTITION, name, evidence).await;
    }

    /// False if the node had halted already. `height` is of its own block in the conflict.
    async fn halt(&self, height: Height) -> bool {
        // The latest finalization known may be the other chain's. Its own blocks still need executing.
        let own = self.own_finality(Height(u64::MAX)).await;
        let own = own.and_then(|own| self.network.decode_finalization(&own.finalization).ok());
        let is_news = self.conflict.update(|conflict| {
            let is_news = conflict.is_none();
            conflict.get_or_insert(height);
            is_news
        });
        if is_news {
            self.finalized.set(own.as_ref().map(Finalized::from));
            self.metrics.conflicting_chain.set(1);
            tracing::error!(
                evidence = "data/conflict",
                "met a conflicting chain: keeping this node's own, and halting"
            );
        }
        is_news
    }
}

fn lineage_of(proof: &Finality) -> Vec<(Header, Option<Finalization>)> {
    let headers = slice::from_ref(&proof.header).iter().chain(&proof.descendants).rev();
    let mut finalization = Some(proof.finalization.clone());
    headers.map(|header| (header.clone(), finalization.take())).collect()
}

#[cfg(test)]
mod tests {
    use tollway_ledger::State;
    use tollway_protocol::{Amount, Hash, Timestamp};

    use super::*;

    #[test]
    fn headers_conflict_unless_one_chain_could_hold_both() {
        let header = |height, view, time, parent| Header {
            height: Height(height),
            view,
            parent,
            time: Timestamp(time),
            transfers: 0,
            entries: 0,
            entries_root: Hash::ZERO,
            carried: *State::genesis(&[Amount(1)], vec![0; 32].into()).summary(),
        };
        let (any, ours) = (Hash::ZERO, header(10, 20, 1000, Hash::ZERO));
        for (case, theirs, expected) in [
            ("the same block", ours.clone(), false),
            ("the same height and view", header(10, 20, 1001, any), true),
            ("the same height, a later view", header(10, 21, 1000, any), true),
            ("its child", header(11, 25, 1100, ours.hash()), false),
            ("another's child", header(11, 21, 1100, any), true),
            ("not its parent", header(9, 19, 900, any), true),
            ("a possible descendant", header(15, 25, 1500, any), false),
            ("higher, with too few views between", header(15, 24, 1500, any), true),
            ("higher, but no later", header(15, 25, 1000, any), true),
            ("a possible ancestor", header(5, 15, 500, any), false),
            ("lower, in the same view", header(5, 20, 500, any), true),
            ("lower, but later", header(5, 7, 9000, any), true),
        ] {
            let both_ways = [are_in_conflict(&ours, &theirs), are_in_conflict(&theirs, &ours)];
            assert_eq!(both_ways, [expected; 2], "{case}");
        }
    }
}
