//! Looks for a second chain, and halts the node when there is one.
//!
//! No rule can tell which chain is right. The node keeps its blocks and serves them, but signs,
//! commits and accepts nothing more, and gives no balances, until its operator removes the evidence.
//! Once the operators have made a [`Choice`], proofs of the other chain are only reported.

mod comparisons;
mod past;
mod snapshots;
#[cfg(test)]
mod tests;
mod witnesses;

use std::{collections::BTreeSet, sync::Arc};

use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::Mutex;
use tollway_core::sync::{Choice, Conflict};
use tollway_history::lineage::{self, Lineage};
use tollway_host::{
    Host, Priority, Watch,
    disk::{Disk, read_small, stop},
};
use tollway_p2p::{PeerId, Peers, Request, Response};
use tollway_protocol::{
    ChainSpec, CompactBlock, EngineFinalization, Finality, Finalization, Hash, Header, Height,
    Slice, decode, encode,
};
use tollway_store::Store;

use self::past::Past;
pub use self::snapshots::{NO_HEADERS, Untied};
use super::{OpenSlice, ProvedSlice};
use crate::{chain::ChainHandle, limits};

const FIRST_BLOCK_PARTITION: &str = "first-block";
const FIRST_BLOCK_NAME: &[u8] = b"proof";

#[derive(Clone)]
pub struct Conflicts {
    host: Host,
    spec: Arc<ChainSpec>,
    peers: Peers,
    store: Store,
    chain: ChainHandle,
    /// The latest finalization known. Halting sets it back to the node's own highest block.
    pub finalized: Watch<Option<EngineFinalization>>,
    alarm: Gauge,
    evidence: Arc<dyn Disk>,
    /// The proof of block 1, kept after the block is pruned. Two chains that each began from genesis
    /// differ there, so it shows one to the other without any search.
    pub first_block: Watch<Option<Finality>>,
    pub lineage: Lineage,
    pub open_slice: OpenSlice,
    /// A height of this node's, and the last block far above it that was found to descend from it.
    descendant: Watch<Option<(Height, Header)>>,
    /// The last block whose descent no peer let this node finish, and the lowest ancestor that it reached.
    unfinished: Watch<Option<(Header, Header)>>,
    past: Arc<Mutex<Past>>,
    /// Set once the node has halted, to a height at or above which the chains differ.
    halted: Watch<Option<Height>>,
    pub operators_choice: Option<Choice>,
    /// That by which the sitting committee took over.
    pub handover: Watch<Option<Choice>>,
    /// Earlier committees are known to have retired, even if this node has yet to hear how.
    pub least_committee: Watch<u64>,
    abandoned_proofs: Counter,
    /// The peers that have shown a genuine proof of a chain that was given up.
    reported: Watch<BTreeSet<PeerId>>,
}

impl Conflicts {
    /// The folder that holds the evidence. A node that finds anything in it starts halted.
    pub const PARTITION: &str = "conflict";

    /// Starts halted if the node had met a conflicting chain before.
    pub async fn start(
        folder: impl Fn(&'static str) -> Box<dyn Disk>,
        host: &Host,
        spec: &Arc<ChainSpec>,
        peers: &Peers,
        store: &Store,
        chain: &ChainHandle,
        choice: Option<Choice>,
    ) -> Self {
        let abandoned = "Proofs that peers showed of a chain that the operators gave up";
        let help = "1 if it has met another chain, and halted";
        let this = Self {
            host: host.clone(),
            spec: spec.clone(),
            peers: peers.clone(),
            store: store.clone(),
            chain: chain.clone(),
            finalized: Watch::default(),
            alarm: host.metric("conflicting_chain", help, Gauge::default()),
            evidence: folder(Self::PARTITION).into(),
            first_block: Watch::default(),
            lineage: Lineage::start(host, spec, peers, store, folder(lineage::PARTITION)).await,
            open_slice: OpenSlice::load(host, spec, store, folder(OpenSlice::PARTITION)).await,
            descendant: Watch::default(),
            unfinished: Watch::default(),
            past: Arc::default(),
            halted: Watch::default(),
            operators_choice: choice,
            handover: Watch::default(),
            least_committee: Watch::default(),
            abandoned_proofs: host.metric("abandoned_chain_proofs", abandoned, Counter::default()),
            reported: Watch::default(),
        };
        let disk = folder(FIRST_BLOCK_PARTITION);
        let saved = match read_small(&*disk, FIRST_BLOCK_NAME, limits::KEPT_PROOF_BYTES_MAX).await {
            Ok(bytes) => decode(&bytes).ok().filter(|proof| is_first(spec, proof)),
            Err(error) => stop(host, "read the proof of the first block", error).await,
        };
        match saved {
            // It may be the other chain's, and after a choice nobody begins from genesis.
            _ if choice.is_some() || spec.sitting().committee() > 0 => {}
            Some(proof) => this.first_block.set(Some(proof)),
            None => host.spawn("keep_first_block", this.clone().keep_first_block(disk)),
        }
        match this.evidence.names().await {
            Ok(evidence) if evidence.is_empty() => {}
            Ok(_) => {
                this.halt(Height(u64::MAX));
                this.keep_to_own_chain().await;
            }
            Err(error) => stop(host, "look for evidence of a conflict", error).await,
        }
        host.spawn("compare_chains", this.clone().compare_chains());
        this
    }

    pub fn is_halted(&self) -> bool {
        self.halted.read(Option::is_some)
    }

    pub async fn until_halted(&self) {
        self.halted.until(Option::is_some).await;
    }

    /// The later of the operators' choice and the last handover.
    pub fn choice(&self) -> Option<Choice> {
        let choices = self.handover.get().into_iter().chain(self.operators_choice);
        choices.max_by_key(|choice| choice.height)
    }

    /// Whether the sitting committee is known to have retired, so that nothing may rest on its keys.
    pub fn is_retired(&self) -> bool {
        self.spec.sitting().committee() < self.least_committee.get()
    }

    /// Whether a finalization of `block` in `view` may be acted on.
    pub fn trusts(&self, view: u64, block: Hash) -> bool {
        !self.is_retired() && self.choice().is_none_or(|choice| choice.trusts(view, block))
    }

    /// Retired validators could sign anything, in any view.
    pub fn trusts_finalization(&self, finalization: &EngineFinalization) -> bool {
        let (round, block) = (finalization.proposal.round, finalization.proposal.payload.into());
        if round.epoch().get() == self.spec.sitting().committee() {
            return self.trusts(round.view().get(), block);
        }
        self.choice()
            .is_some_and(|choice| block == choice.hash && round.view().get() < choice.view())
    }

    fn trusts_proof(&self, proof: &Finality) -> bool {
        let finalized = proof.descendants.last().unwrap_or(&proof.header);
        let is_of_retired_keys = finalized.height < self.spec.sitting().first_height();
        self.trusts(if is_of_retired_keys { 0 } else { finalized.view }, finalized.hash())
    }

    /// Whether it could be of a chain that the operators gave up.
    fn is_from_before_choice(&self, proof: &Finality) -> bool {
        let finalized = proof.finalized_header();
        self.operators_choice.is_some_and(|choice| !choice.trusts(finalized.view, finalized.hash()))
    }

    /// Whether proven headers, consecutive and the highest first, may be on this node's chain. If
    /// they cannot be, the node halts. Call it before anything is taken from them.
    pub async fn fits_own_chain(&self, ancestry: &[(Header, Option<Finalization>)]) -> bool {
        self.find(ancestry).await.map(|conflict| self.report(conflict)).is_none()
    }

    /// Makes a final slice that the log has outlast a power cut. Call it before any client hears of the slice.
    pub async fn keep_slice(&self, slice: Arc<Slice>, finality: &Finality) {
        self.open_slice.keep(slice, finality).await;
        // At the start the node may have lacked the chosen slice, which shows that its own is a later one.
        if let Some(choice) = self.operators_choice {
            self.open_slice.stop_if_abandoned(choice).await;
        }
    }

    /// Whether a proven block or slice may be on this node's chain, as far as its entries show. If it cannot be,
    /// the node halts. Call it before that is stored.
    pub fn keeps_open_slice(&self, theirs: &CompactBlock) -> bool {
        let Some(ProvedSlice { finality: Finality { header: ours, .. }, slice }) =
            self.open_slice.get()
        else {
            return true;
        };
        // Comparing the entries is quicker than hashing them.
        if slice.is_some_and(|slice| slice.is_prefix_of(theirs)) {
            return true;
        }
        let is_later = theirs.header.height == ours.height && theirs.header.view > ours.view;
        let differs = is_later && Conflict::in_entries(&ours, theirs);
        if differs {
            self.report(Conflict { ours, theirs: theirs.header.clone(), proof: None });
        }
        !differs
    }

    /// Proof of the block at `height` or of its last slice, or else of the nearest below that this node can prove.
    pub async fn own_finality(&self, height: Height) -> Option<Finality> {
        if let Some(ProvedSlice { finality, slice: Some(_) }) = self.open_slice.get()
            && finality.header.height <= height.min(self.store.next_height())
        {
            return Some(finality);
        }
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
                return Some(Finality { header, descendants: [].into(), finalization });
            }
        }
        None
    }

    /// For the next block of a current node this compares just its parent, and reads no disk.
    async fn find(&self, theirs: &[(Header, Option<Finalization>)]) -> Option<Conflict> {
        let (top, bottom) = (theirs.first()?.0.height, theirs.last()?.0.height);
        let mut ours = Vec::from_iter(self.chain.snapshot().ordered().cloned());
        let stored = self.store.history().map_or(Height::GENESIS, |kept| *kept.end());
        for height in Conflict::heights_to_compare(bottom, top, stored) {
            if ours.iter().all(|header| header.height != height) {
                ours.extend(self.lineage.header(height).await);
            }
        }
        ours.extend(self.first_block.read(|first| Some(first.as_ref()?.header.clone())));
        ours.extend(self.open_slice.get().map(|open| open.finality.header));
        Conflict::find(ours, theirs)
    }

    /// As [`Self::find`], for one proof. If that is of a slice, this node may have the entries that it must begin.
    async fn find_shown(&self, theirs: &Header) -> Option<Conflict> {
        let found = self.find(&[(theirs.clone(), None)]).await;
        if found.is_some() || !theirs.is_slice() {
            return found;
        }
        let open = self.open_slice.get().map(|open| open.finality.header);
        let ours = match open.filter(|open| open.height == theirs.height) {
            Some(open) => open,
            None => self.store.header(theirs.height).await?.0,
        };
        let _hold = self.store.hold(ours.height).await;
        let compact = self.store.compact(ours.hash()).await?;
        let differs = theirs.view < ours.view && Conflict::in_entries(theirs, &compact);
        differs.then(|| Conflict { ours, theirs: theirs.clone(), proof: None })
    }

    /// This must not be `async`. Only the first to halt saves the evidence, so if its caller could
    /// drop it half way, a restart would forget the conflict.
    fn report(&self, conflict: Conflict) {
        if self.halt(conflict.ours.height) {
            self.host.spawn("save_evidence", self.clone().save_evidence(conflict));
        }
    }

    /// False if the node had halted already. The metric and the log have it before anyone can see it.
    fn halt(&self, height: Height) -> bool {
        self.halted.update(|halted| {
            if halted.is_some() {
                return false;
            }
            self.alarm.set(1);
            tracing::error!(
                evidence = "data/conflict",
                "met a conflicting chain: keeping this node's own, and halting"
            );
            *halted = Some(height);
            true
        })
    }

    /// The latest finalization known may be the other chain's, and so may a checkpoint's changes. This node's
    /// own blocks still have to be executed, so that it can serve them.
    async fn keep_to_own_chain(&self) {
        let own = self.own_finality(Height(u64::MAX)).await;
        if let Some(own) = &own
            && let Some(block) = self.store.compact(own.header.hash()).await
        {
            self.spec.forget_foreign_epochs(&block);
        }
        let own = own.and_then(|own| own.decode_finalization(&self.spec).ok());
        self.finalized.set(own);
    }

    async fn save_evidence(self, Conflict { ours, theirs, proof }: Conflict) {
        self.keep_to_own_chain().await;
        let own_proof = self.own_finality(ours.height).await.filter(|it| it.header == ours);
        let describe = |header: &Header, proof: Option<Finality>| {
            let proof = proof.map(|proof| hex::encode(encode(&proof))).unwrap_or_default();
            format!("hash {}\n{header:#?}\nfinality {proof}\n", header.hash())
        };
        let evidence = format!(
            "\nnetwork {}\n\nCommitted here:\n{}\nFinalized elsewhere:\n{}",
            self.spec.id(),
            describe(&ours, own_proof),
            describe(&theirs, proof),
        );
        let name = format!("block-{}-at-{}", ours.height, self.host.now());
        let save = async {
            self.evidence.open(name.as_bytes()).await?.0.write_durably(0, evidence.into()).await
        };
        // Unlike other failed writes, this does not stop the node: it would restart and go on.
        if let Err(error) = save.await {
            tracing::error!(%error, "could not save the evidence of a conflict");
        }
    }

    /// A node that started from a snapshot may never have the block, and takes a peer's proof.
    async fn keep_first_block(self, disk: Box<dyn Disk>) {
        let Self { host, peers, store, .. } = &self;
        let ask = async || {
            let peer = *peers.shuffled().first()?;
            match peers.ask(peer, Request::FirstBlock, limits::COMPARISON_INTERVAL).await? {
                Response::Compared(proof) => Some(*proof),
                _ => None,
            }
        };
        let proof = loop {
            host.sleep(limits::COMPARISON_INTERVAL).await;
            let proof = match (store.finality(Height(1)).await, store.history()) {
                (None, Some(_)) => ask().await,
                (own, _) => own,
            };
            let spec = self.spec.clone();
            let check = move || proof.filter(|proof| is_first(&spec, proof));
            if let Some(proof) = host.compute(Priority::Intake, check).await {
                break proof;
            }
        };
        self.first_block.set(Some(proof.clone()));
        let save = async {
            disk.remove(FIRST_BLOCK_NAME).await?;
            disk.open(FIRST_BLOCK_NAME).await?.0.write_durably(0, encode(&proof).into()).await
        };
        if let Err(error) = save.await {
            stop(host, "keep the proof of the first block", error).await
        }
    }
}

/// A liar could pad a true proof with descendants, until it was too long to show to anyone.
fn is_first(spec: &ChainSpec, proof: &Finality) -> bool {
    proof.header.height == Height(1)
        && encode(proof).len() <= limits::KEPT_PROOF_BYTES_MAX
        && proof.verify(spec).is_ok()
}
