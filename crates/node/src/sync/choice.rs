//! Takes a network past its operators' [`Choice`] of one chain.
//!
//! The engine moves at most one term at a time, so the block that leaps to the choice's view is finalized
//! without it. Each validator signs that block, and collects the others' votes. The result is an
//! ordinary finalization, from which the engines start.

use std::{collections::BTreeMap, future::pending};

use bytes::Bytes;
use commonware_codec::{DecodeExt, Encode};
use commonware_consensus::{
    Viewable,
    simplex::types::{self, Proposal},
};
use commonware_cryptography::sha256;
use commonware_macros::select;
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use futures::{StreamExt, stream::FuturesUnordered};
use tollway_core::{chain::Chain, sync::Choice};
use tollway_protocol::{ChainSpec, EngineFinalization, Finalization, VoteScheme};

use super::{BlockSource, Finalizations, Snapshots, Witness, fence::Evidence, lineage};
use crate::{
    Host, Priority, Watch,
    consensus::ENGINE_START,
    disk::Disk,
    limits,
    p2p::{Request, Response},
    store::Store,
};

type Finalize = types::Finalize<VoteScheme, sha256::Digest>;

/// Never returns if the disk has a committed block that the choice gives up. Signing past it would
/// drop certified transfers, perhaps only because the operators named too low a block.
pub async fn stop_if_abandoned(
    choice: Choice,
    host: &Host,
    spec: &ChainSpec,
    store: &Store,
    snapshots: &Snapshots,
    folder: impl FnOnce(&'static str) -> Box<dyn Disk>,
) {
    let top = store.history().map(|kept| *kept.end()).unwrap_or_default();
    let stored = store.header(top).await.map(|(header, _)| header);
    let carrier = snapshots.newest_finality().map(|proof| proof.header);
    // The log's newest files may be unreadable for now, or gone.
    let noted = lineage::last_header(&*folder(lineage::PARTITION), host, spec).await;
    let mut committed = [stored, carrier, noted].into_iter().flatten();
    if let Some(header) = committed.find(|header| choice.abandons(header)) {
        host.fail(format_args!(
            "`choice` gives up block {}, which this node has committed: name the last block of the \
             chosen chain, or move the data folder aside if it is the other chain's. If validators \
             prune, it may be the only copy of the blocks from before the fork: first run this node \
             without the line, until a follower that has the line shows no gaps",
            header.height
        ));
        pending().await
    }
}

#[derive(Clone)]
pub struct Resumer {
    pub source: BlockSource,
    pub finalized: Finalizations,
    pub witness: Witness,
    /// A follower has none.
    pub signer: Option<VoteScheme>,
    /// This validator's vote for the block after the chosen one.
    pub vote: Watch<Option<Finalize>>,
}

impl Resumer {
    /// Returns once this node knows of a finalization in the choice's view or later.
    pub async fn pass(&self, choice: Choice) {
        select! {
            _ = self.finalized.after(choice.view() - 1) => {},
            () = self.sign(choice) => {},
            () = self.collect() => {},
        }
    }

    /// What a peer needs in order to pass the choice.
    pub fn answer(&self) -> Response {
        Response::Choice {
            finalization: self.finalized.latest.read(|latest| latest.as_ref().map(Into::into)),
            vote: self.vote.read(|vote| vote.as_ref().map(Encode::encode)),
        }
    }

    /// Signs only on top of a block that this node has committed and executed, so a mistaken or false
    /// hash in the configuration gets no vote. Never returns.
    async fn sign(&self, choice: Choice) {
        let BlockSource { host, spec, store, chain, .. } = &self.source;
        let Some(signer) = &self.signer else { return pending().await };
        let with_base = |chain: &Chain| {
            let chosen = chain.ordered().filter(|header| header.hash() == choice.hash)?;
            let next = chosen.height.next();
            let base = chain.state_at(choice.hash, chain.rules_at(next).base_height(next))?;
            let is_sound = chain.lag() == 0 && chain.divergence().is_none();
            (is_sound && chosen.height == choice.height).then(|| (chosen.clone(), base.clone()))
        };
        let (chosen, base) = chain.find(with_base).await;
        let epoch = spec.epoch_at(choice.height.next());
        let rules = *epoch.rules();
        // With k = 0 a block carries its own root.
        let time = chosen.time.plus(rules.block_interval());
        let carried = move || if rules.k == 0 { base.execute(&rules, time, &[]) } else { Ok(base) };
        let carried = host.compute(Priority::Background, carried).await;
        let carried = carried.expect("an empty block touches no account");
        let block = choice.next_block(spec, &chosen, *carried.summary());
        let round = epoch.round(choice.view());
        let proposal = Proposal::new(round, epoch.round(chosen.view).view(), block.hash().into());
        store.put(block.into()).await;
        self.vote.set(Finalize::sign(signer, proposal));
        tracing::info!(after = %choice.height, "signed the operators' choice of a chain");
        pending().await
    }

    /// Asks every peer, round after round. Never returns.
    async fn collect(&self) {
        let BlockSource { host, spec, peers, .. } = &self.source;
        let ask = async |peer| peers.ask(peer, Request::Choice, limits::COMPARISON_INTERVAL).await;
        let mut votes = BTreeMap::new();
        loop {
            let mut answers: FuturesUnordered<_> = peers.others().map(ask).collect();
            while let Some(answer) = answers.next().await {
                let Some(Response::Choice { finalization, vote }) = answer else { continue };
                if let Some(finalization) = finalization {
                    self.learn_if_genuine(&finalization).await;
                }
                if let Some(vote) = vote {
                    self.add_if_genuine(vote, &mut votes).await;
                }
            }
            votes.extend(self.vote.get().map(|own| (own.attestation.signer.into(), own)));
            if votes.len() >= spec.epoch_at(ENGINE_START).quorum() {
                let (keys, votes) =
                    (spec.epoch_at(ENGINE_START).vote_verifier(), non_empty![@votes.values()]);
                let finalization = EngineFinalization::from_finalizes(keys, votes, &Sequential);
                let finalization = finalization.expect("a quorum signed the same block");
                self.learn_if_genuine(&Finalization::from(&finalization)).await;
            }
            host.sleep(limits::COMPARISON_INTERVAL).await;
        }
    }

    /// That of the chosen block brings a node up to it. A later one ends the wait.
    async fn learn_if_genuine(&self, shown: &Finalization) {
        let BlockSource { host, spec, .. } = &self.source;
        let Ok(finalization) = spec.epoch_at(ENGINE_START).decode_finalization(shown) else {
            return;
        };
        if finalization.view().get() <= self.finalized.view() {
            return;
        }
        let (spec, encoded) = (spec.clone(), shown.clone());
        if host
            .compute(Priority::Vote, move || spec.epoch_at(ENGINE_START).finalized(&encoded))
            .await
            .is_ok()
        {
            self.witness.saw(shown);
            self.finalized.learn(&finalization);
        }
    }

    /// Keeps a vote for the block that this validator has signed too.
    async fn add_if_genuine(&self, bytes: Bytes, votes: &mut BTreeMap<usize, Finalize>) {
        let BlockSource { host, spec, .. } = &self.source;
        let (Some(own), Ok(vote)) = (self.vote.get(), Finalize::decode(bytes)) else { return };
        let signer = vote.attestation.signer.into();
        if vote.proposal != own.proposal || votes.contains_key(&signer) {
            return;
        }
        let evidence = Evidence::new(types::Artifact::Finalize(vote.clone()));
        if evidence.expect("a vote is evidence").verify(host, Priority::Vote, spec).await {
            votes.insert(signer, vote);
        }
    }
}
