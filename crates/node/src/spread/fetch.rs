//! Puts a block together from whatever has it: the pool, the store, or peers.

use std::{sync::Arc, time::Duration};

use commonware_macros::select;
use futures::{StreamExt, TryStreamExt, stream};
use tollway_protocol::{Batch, Block, Hash, Outline, limits::TRANSFER_BYTES_MAX};

use super::{Pool, Spread};
use crate::{
    Priority, limits,
    peers::{PeerId, Request, Response},
};

/// Why a block is wanted, which decides how long to wait and whom to ask.
#[derive(Clone, Copy)]
pub enum Need {
    /// It has just been proposed, so its parts are probably on their way.
    Proposal { leader: Option<PeerId> },
    /// It was committed a while ago.
    History,
}

impl Need {
    fn grace(self) -> Duration {
        match self {
            Self::Proposal { .. } => limits::PROPOSAL_GRACE,
            Self::History => Duration::ZERO,
        }
    }

    fn patience(self) -> Duration {
        match self {
            Self::Proposal { .. } => limits::PROPOSAL_PATIENCE,
            Self::History => limits::HISTORY_PATIENCE,
        }
    }
}

impl Spread {
    /// `None` if no peer has it just now.
    pub async fn outline(&self, hash: Hash, need: Need) -> Option<Outline> {
        let proposed = || self.proposals.find(|proposals| proposals.get(hash).cloned());
        if let Some(outline) = self.own_outline(hash).await {
            return Some(outline);
        }
        if let Some(outline) = self.host.timeout(need.grace(), proposed()).await {
            return Some(outline);
        }
        let leader = match need {
            Need::Proposal { leader } => leader,
            Need::History => None,
        };
        let accept = async |response| match response {
            Response::Outline(outline) if outline.header.hash() == hash && outline.is_whole() => {
                Some(outline)
            }
            _ => None,
        };
        let request = Request::Outline(hash);
        // What was only late is still nearer than an answer, which takes a round trip.
        select! {
            outline = proposed() => Some(outline),
            outline = self.peers.fetch(&request, leader, need.patience(), accept) => outline,
        }
    }

    /// The outline, if this node has it anywhere.
    pub async fn own_outline(&self, hash: Hash) -> Option<Outline> {
        let held = self.execution.read(|chain| Some(chain.get(hash)?.block.outline().clone()));
        match held.or_else(|| self.proposals.read(|proposals| proposals.get(hash).cloned())) {
            Some(outline) => Some(outline),
            None => self.store.outline(hash).await,
        }
    }

    /// `None` if some batch cannot be had just now, or is not what the outline says.
    pub async fn assemble(&self, outline: Outline, need: Need) -> Option<Arc<Block>> {
        let hash = outline.header.hash();
        let mut batches = vec![None; outline.entries.len()];
        let take_from = |pool: &Pool, batches: &mut [Option<Arc<Batch>>]| {
            for (batch, entry) in batches.iter_mut().zip(&outline.entries) {
                if batch.is_none() {
                    *batch = pool.get(entry.batch).map(|pooled| pooled.batch.clone());
                }
            }
            batches.iter().all(Option::is_some)
        };
        if !self.pool.read(|pool| take_from(pool, &mut batches)) {
            if let Some(block) = self.store.block(hash).await {
                return Some(block);
            }
            let arrived = self.pool.until(|pool| take_from(pool, &mut batches));
            self.host.timeout(need.grace(), arrived).await;
        }

        let missing: Vec<_> = (0..batches.len()).filter(|&n| batches[n].is_none()).collect();
        let fetches = stream::iter(requests(&outline, missing.into_iter()))
            .map(async |wanted| self.fetch_batches(hash, wanted, need).await.ok_or(()))
            .buffer_unordered(limits::FETCHES_A_BLOCK);
        let fetched: Vec<Vec<(u32, Batch)>> = select! {
            _ = self.pool.until(|pool| take_from(pool, &mut batches)) => Vec::new(),
            fetched = fetches.try_collect::<Vec<_>>() => fetched.ok()?,
        };
        if let (Need::Proposal { .. }, [_, ..]) = (need, fetched.as_slice()) {
            self.metrics.event("batches_fetched");
        }
        for (number, batch) in fetched.into_iter().flatten() {
            batches[number as usize] = Some(Arc::new(batch));
        }
        Block::new(outline, batches.into_iter().collect::<Option<_>>()?).ok().map(Arc::new)
    }

    pub async fn block(&self, hash: Hash, need: Need) -> Option<Arc<Block>> {
        self.assemble(self.outline(hash, need).await?, need).await
    }

    /// The leader is not asked first: its link is the one that a proposal must not fill. Lying
    /// gateways can see to it that no one else has them all, so each peer gives what it has.
    async fn fetch_batches(
        &self,
        block: Hash,
        mut wanted: Vec<(u32, Hash)>,
        need: Need,
    ) -> Option<Vec<(u32, Batch)>> {
        let mut fetched = Vec::new();
        while !wanted.is_empty() {
            let accept = async |response| {
                let Response::Batches(batches) = response else { return None };
                let offered = wanted.clone().into_iter().zip(batches);
                let check = |((number, name), bytes)| {
                    let batch = Batch::decode(bytes).ok()?;
                    (batch.name() == name).then_some((number, batch))
                };
                let check_all = move || offered.filter_map(check).collect::<Vec<_>>();
                let sound = self.host.compute(Priority::Intake, check_all).await;
                (!sound.is_empty()).then_some(sound)
            };
            let request = Request::Batches { block, wanted: wanted.clone() };
            let some = self.peers.fetch(&request, None, need.patience(), accept).await?;
            wanted.retain(|(number, _)| some.binary_search_by_key(number, |got| got.0).is_err());
            fetched.extend(some);
        }
        Some(fetched)
    }
}

/// Groups the entries with these numbers so that each group's batches fit one response.
fn requests(outline: &Outline, numbers: impl Iterator<Item = usize>) -> Vec<Vec<(u32, Hash)>> {
    let mut groups: Vec<Vec<(u32, Hash)>> = Vec::new();
    let mut room = 0;
    for number in numbers {
        let entry = &outline.entries[number];
        let bytes = usize::from(entry.length) * TRANSFER_BYTES_MAX;
        let wanted = (number as u32, entry.batch);
        match groups.last_mut() {
            Some(group) if bytes <= room && group.len() < limits::FETCH_BATCHES_MAX => {
                group.push(wanted);
                room -= bytes;
            }
            _ => {
                groups.push(vec![wanted]);
                room = limits::FETCH_BYTES.saturating_sub(bytes);
            }
        }
    }
    groups
}
