//! Takes a network past its operators' [`Choice`] of one chain, or past a handover to new validators.
//!
//! The engine moves at most one term at a time, so the block that leaps to the choice's view is finalized
//! without it. Each validator signs that block, and collects the others' votes. The result is an
//! ordinary finalization, from which the engines start.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    sync::Arc,
    time::Duration,
};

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
use futures::{StreamExt, future::OptionFuture, stream::FuturesUnordered};
use tollway_core::{
    chain::Chain,
    sync::{Choice, limits::FENCE_ROUND},
};
use tollway_history::{OfflineShares, lineage};
use tollway_host::{
    Host, Priority, Watch,
    disk::{self, Disk},
    watch::or_never,
};
use tollway_p2p::{Request, Response};
use tollway_protocol::{
    ChainSpec, EngineFinalization, Finalization, Header, Height, Slice, VoteScheme,
};
use tollway_store::Store;

use super::{BlockSource, Finalizations, OpenSlice, Snapshots, Witness, fence::Evidence};
use crate::{epochs::FOREIGN, limits};

type Finalize = types::Finalize<VoteScheme, sha256::Digest>;

/// Never returns if the disk has a committed block that the choice gives up. Signing past it would
/// drop certified transfers, perhaps only because the operators named too low a block.
pub async fn stop_if_abandoned(
    choice: Choice,
    host: &Host,
    spec: &Arc<ChainSpec>,
    store: &Store,
    snapshots: &Snapshots,
    handover: Option<Header>,
    folder: impl Fn(&'static str) -> Box<dyn Disk>,
) {
    let top = store.history().map(|kept| *kept.end()).unwrap_or_default();
    let stored = store.header(top).await.map(|(header, _)| header);
    let top_hash = stored.as_ref().map(Header::hash);
    let carrier = snapshots.newest_finality().map(|proof| proof.header);
    // The log's newest files may be unreadable for now, or gone.
    let noted = match lineage::last_headers(&*folder(lineage::PARTITION), host, spec).await {
        Ok(noted) => noted,
        // It has passed the choice already.
        Err(_) if stored.as_ref().is_some_and(|last| last.view >= choice.view()) => Vec::new(),
        Err(error) => {
            host.fail(format_args!(
                "cannot tell whether `choice` gives up a committed block, since a file in data/headers \
                 or data/headers-set-aside cannot be read: {error}. Try again. To do without it, move it \
                 out of the data folder"
            ));
            return pending().await;
        }
    };
    let mut committed = [stored, carrier].into_iter().flatten().chain(noted).chain(handover);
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
    let slice = OptionFuture::from(choice.slice.map(|hash| store.compact(hash))).await.flatten();
    if let Some(slice) = slice.filter(|slice| slice.header.parent != choice.hash) {
        host.fail(format_args!(
            "the `slice` in `choice` is of block {}, and does not follow the chosen block: leave it out, \
             unless a node whose `ordered_height` is {} shows another",
            slice.header.height, choice.height
        ));
        pending().await
    }
    let open = OpenSlice::load(host, spec, store, folder(OpenSlice::PARTITION)).await;
    open.stop_if_abandoned(choice).await;
    // A change that the spec lacks is fetched again.
    if let Some(block) =
        OptionFuture::from(top_hash.map(|hash| store.compact(hash))).await.flatten()
        && !spec.agrees_with(&block)
        && spec.epochs().any(|epoch| epoch.mark() == block.mark())
    {
        host.fail(FOREIGN);
        pending().await
    }
}

/// Never returns if the shares have blocks after the chosen one. They outlast a `data` that was put back,
/// and a new genesis can keep their payments.
///
/// A node with no blocks is let through. It may be of the other chain, whose shares it keeps.
pub async fn stop_if_sealed_further(
    choice: Choice,
    host: &Host,
    spec: &Arc<ChainSpec>,
    store: &Store,
    shares: Arc<dyn Disk>,
) {
    let top = store.history().map(|kept| *kept.end()).unwrap_or_default();
    if top == Height::GENESIS || top > choice.height {
        return;
    }
    let Some((last, _)) = store.header(top).await else { return };
    let mut shares = match OfflineShares::list(host.clone(), spec.clone(), shares).await {
        Ok(shares) => shares,
        Err(error) => disk::stop(host, "list the shares", error).await,
    };
    if let Some(name) = shares.undone_by(choice, &last, store).await {
        host.fail(format_args!(
            "`choice` gives up blocks as far as {}, which shares/{name} still has. To keep their payments, \
             remove the line and take the last resort in docs/operate/disasters.md. If they are of the other \
             chain, or are to be undone, move the files that reach above block {} out of shares/",
            name.segment.last, choice.height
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
        let BlockSource { host, spec, store, chain, conflicts, .. } = &self.source;
        let Some(signer) = &self.signer else { return pending().await };
        let with_base = |chain: &Chain| {
            let chosen = chain.ordered().filter(|header| header.hash() == choice.hash)?;
            let next = chosen.height.next();
            let base = chain.state_at(choice.hash, chain.rules_at(next).base_height(next))?;
            let is_sound = (chain.lag() == 0 || choice.handover_view.is_some())
                && chain.divergence().is_none();
            (is_sound && chosen.height == choice.height).then(|| (chosen.clone(), base.clone()))
        };
        let (chosen, base) = chain.find(with_base).await;
        let is_chosen = |slice: &Arc<Slice>| {
            Some(slice.hash()) == choice.slice && slice.header().parent == choice.hash
        };
        let chosen_slice =
            conflicts.open_slice.newest.find(|it| it.as_ref()?.slice.clone().filter(is_chosen));
        let slice = OptionFuture::from(choice.slice.map(|_| chosen_slice)).await;
        let last_view = slice.as_ref().map_or(chosen.view, |slice| slice.header().view);
        let epoch = spec.epoch_at(choice.height.next());
        if epoch.committee() != spec.sitting().committee() {
            return pending().await;
        }
        if last_view >= choice.view() {
            host.fail(
                "the chosen block is beyond the views of this `choice`: give it a higher number",
            );
            return pending().await;
        }
        let rules = *epoch.rules();
        // With k = 0 a block carries its own root.
        let time = choice.next_time(&rules, &chosen);
        let carried = move || if rules.k == 0 { base.execute(&rules, time, &[]) } else { Ok(base) };
        let carried = host.compute(Priority::Background, carried).await;
        let carried = carried.expect("an empty block touches no account");
        let block = choice.next_block(spec, &chosen, slice.as_deref(), *carried.summary());
        let round = epoch.round(choice.view());
        let proposal = Proposal::new(round, epoch.round(last_view).view(), block.hash().into());
        store.put(block.into()).await;
        self.vote.set(Finalize::sign(signer, proposal));
        if choice.handover_view.is_none() {
            tracing::info!(after = %choice.height, "signed the operators' choice of a chain");
        }
        pending().await
    }

    /// Asks each peer again and again, so that a silent one holds up no other. Never returns.
    async fn collect(&self) {
        let BlockSource { host, spec, peers, .. } = &self.source;
        let ask = async |peer| {
            (peer, peers.ask(peer, Request::Choice, limits::COMPARISON_INTERVAL).await)
        };
        // At a handover the chain waits for this, and the others sign within moments.
        let (mut pause, mut heard) = (limits::HANDOVER_RETRY, BTreeSet::new());
        let (mut votes, mut answers) = (BTreeMap::new(), FuturesUnordered::new());
        let mut round_end = host.sleep(Duration::ZERO);
        loop {
            let answer = select! {
                () = &mut round_end => None,
                answer = or_never((!answers.is_empty()).then(|| answers.next())) => answer,
            };
            match answer {
                None => {
                    if pause == FENCE_ROUND {
                        heard.clear();
                    }
                    answers.extend(peers.others().filter(|peer| !heard.contains(peer)).map(ask));
                    round_end = host.sleep(pause);
                    pause = (pause * 5 / 4).min(FENCE_ROUND);
                }
                Some((peer, Some(Response::Choice { finalization, vote }))) => {
                    if let Some(finalization) = finalization {
                        self.learn_if_genuine(&finalization).await;
                    }
                    if let Some(vote) = vote.filter(|_| self.vote.read(Option::is_some)) {
                        heard.insert(peer);
                        self.add_if_genuine(vote, &mut votes).await;
                    }
                }
                Some(_) => continue,
            }
            votes.extend(self.vote.get().map(|own| (own.attestation.signer.into(), own)));
            if votes.len() >= spec.sitting().quorum() {
                let (keys, votes) = (spec.sitting().vote_verifier(), non_empty![@votes.values()]);
                let finalization = EngineFinalization::from_finalizes(keys, votes, &Sequential);
                let finalization = finalization.expect("a quorum signed the same block");
                self.learn_if_genuine(&Finalization::from(&finalization)).await;
            }
        }
    }

    /// That of the chosen block brings a node up to it. A later one ends the wait.
    async fn learn_if_genuine(&self, shown: &Finalization) {
        let BlockSource { host, spec, .. } = &self.source;
        let Ok(finalization) = spec.sitting().decode_finalization(shown) else {
            return;
        };
        if finalization.view().get() <= self.finalized.view() {
            return;
        }
        let (spec, encoded) = (spec.clone(), shown.clone());
        if host.compute(Priority::Vote, move || spec.sitting().finalized(&encoded)).await.is_ok() {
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
