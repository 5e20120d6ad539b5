//! Gets what the voting rules wait for, and saves what this node votes to finalize.

use std::sync::Arc;

use commonware_macros::select;
use futures::future::join_all;
use tollway_core::{
    chain::{Chain, Event, ValidBlock},
    voter::{self, Ballot, Doubt, Need, Objection, Verdict},
};
use tollway_ledger::Reserve;
use tollway_protocol::{Block, ChainSpec, Hash};

use crate::{
    Host, Priority,
    chain::ChainHandle,
    lanes::{Fetcher, Lanes, Urgency},
    limits,
    metrics::Metrics,
    p2p::PeerId,
    store::Store,
    sync::Finalizations,
};

#[derive(Clone)]
pub struct Voter {
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    pub chain: ChainHandle,
    pub lanes: Lanes,
    pub fetcher: Fetcher,
    pub store: Store,
    pub finalized: Finalizations,
    pub metrics: Metrics,
}

impl Voter {
    /// Whether to cast the *notarize* vote. The engine drops this when the view ends.
    pub async fn verify(
        &self,
        view: u64,
        leader: Option<PeerId>,
        parent: Hash,
        hash: Hash,
    ) -> Result<(), Objection> {
        let Self { host, fetcher, metrics, .. } = self;
        let view_timeout =
            self.spec.rules().block_interval() + limits::LEADER_GRACE + limits::VOTING_GRACE;
        let mut ballot =
            Ballot { view, parent, view_timeout, compact: None, block: None, judgement: None };
        let source = Urgency::Proposal { leader };
        loop {
            let (chain, started) = (self.chain.snapshot(), host.clock());
            let need = match ballot.verdict(&chain, host.now()) {
                Verdict::Valid => return Ok(()),
                Verdict::Invalid(fault) => return Err(fault.into()),
                Verdict::Abstain(doubt) => return Err(doubt.into()),
                Verdict::Wait(need) => need,
            };
            match need {
                Need::CompactBlock => {
                    let compact = self.retry(|| fetcher.compact(hash, source));
                    let compact = host.timeout(limits::PROPOSAL_WAIT, compact).await;
                    let compact = ballot.compact.insert(compact.ok_or(Doubt::Withheld)?);
                    let age = host.now().since(compact.header.time);
                    metrics.stages.observe("proposal_arrives", age);
                }
                Need::Parent => self.adopt(parent).await,
                Need::Batches(compact) => {
                    // For as long as the view lasts: liars can make an honest leader's batches slow to get.
                    ballot.block =
                        Some(self.retry(|| fetcher.assemble(*compact.clone(), source)).await);
                    metrics.stages.observe("assemble", host.since(started));
                }
                Need::Execution => {
                    self.chain.changed(&chain).await;
                    metrics.stages.observe("await_base", host.since(started));
                }
                Need::Judgement(reserve, block) => {
                    ballot.judgement = Some(self.judge(reserve, block).await);
                    metrics.stages.observe("judge", host.since(started));
                }
                Need::Time(early_by) => host.sleep(early_by).await,
                Need::Insertion(valid) => self.chain.apply(Event::Insert(valid, None)).await,
            }
        }
    }

    /// Returns a notarized block once this node may vote to *finalize* it: when it is on disk.
    pub async fn certify(&self, hash: Hash) -> Arc<Block> {
        let started = self.host.clock();
        let (block, ancestors) = loop {
            self.adopt(hash).await;
            let chain = self.chain.snapshot();
            // Its ancestors commit with it, and this node may not have voted on them.
            let is_uncommitted =
                |it: &Arc<Block>| chain.ordered().is_some_and(|top| it.height() > top.height);
            let mut blocks = chain.ancestry(hash).map(|entry| entry.valid.block.clone());
            if let Some(block) = blocks.next() {
                break (block, blocks.take_while(is_uncommitted).collect::<Vec<_>>());
            }
        };
        join_all(ancestors.into_iter().chain([block.clone()]).map(|it| self.store.put(it))).await;
        self.chain.until(Chain::is_current).await;
        self.metrics.stages.observe("save", self.host.since(started));
        block
    }

    /// Puts a notarized block in the tree, with any ancestors that it needs, however long that takes.
    ///
    /// They need no judging: a notarization shows that f + 1 honest validators found them valid.
    pub async fn adopt(&self, hash: Hash) {
        let is_notarized = self
            .chain
            .find(|chain| Some(chain.get(hash).filter(|_| chain.is_current())?.is_notarized));
        let fetch = async {
            loop {
                self.chain.until(Chain::is_current).await;
                self.fetch_notarized(hash).await;
                self.host.sleep(limits::FETCH_RETRY).await;
            }
        };
        let is_notarized = select! {
            is_notarized = is_notarized => is_notarized,
            never = fetch => never,
        };
        if !is_notarized {
            self.chain.apply(Event::Notarized(hash)).await;
        }
    }

    async fn fetch_notarized(&self, mut hash: Hash) -> Option<()> {
        let source = Urgency::Proposal { leader: None };
        let mut missing = Vec::new();
        while self.chain.snapshot().get(hash).is_none() {
            let compact = self.fetcher.compact(hash, source).await?;
            // What is finalized is for the syncer to fetch, and it may be a long way.
            (compact.header.view > self.finalized.view()).then_some(())?;
            hash = compact.header.parent;
            missing.push(compact);
        }
        while let Some(compact) = missing.pop() {
            let block = self.fetcher.assemble(compact, source).await?;
            let hash = block.hash();
            let valid = self.host.compute(Priority::Vote, || ValidBlock::notarized(block)).await;
            self.chain.apply(Event::Insert(valid, None)).await;
            // If the tree did not take it, it will not take its descendants.
            self.chain.snapshot().get(hash)?;
        }
        Some(())
    }

    async fn judge(&self, reserve: Reserve, block: Arc<Block>) -> Result<ValidBlock, Objection> {
        let (spec, chain, checked_below) =
            (self.spec.clone(), self.chain.clone(), self.lanes.checked_below(&block));
        // Dropped with this future when the view ends, which stops the checking of signatures.
        let in_view = Arc::new(());
        let view_lasts = Arc::downgrade(&in_view);
        let judge = move || {
            let is_wanted = || view_lasts.strong_count() > 0;
            let judgement = voter::judge(&spec, &reserve, block, checked_below, is_wanted);
            match judgement {
                Err(Objection::Abstain(Doubt::DamagedBalance(it))) => chain.report_damage(it),
                Err(Objection::Abstain(Doubt::DamagedKey(it))) => chain.report_damaged_key(it),
                _ => {}
            }
            judgement
        };
        self.host.compute(Priority::Vote, judge).await
    }

    async fn retry<T, F: Future<Output = Option<T>>>(&self, attempt: impl Fn() -> F) -> T {
        loop {
            if let Some(found) = attempt().await {
                return found;
            }
            self.host.sleep(limits::FETCH_RETRY).await;
        }
    }
}
