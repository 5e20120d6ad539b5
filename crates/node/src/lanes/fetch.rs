//! Puts a block together from whatever has it: the pool, the store, or peers.

use std::{sync::Arc, time::Duration};

use commonware_macros::select;
use foldhash::{HashMap, HashSet};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tollway_protocol::{Batch, Block, CompactBlock, Hash, Header, limits::TRANSFER_BYTES_MAX};

use super::{Lanes, Pool};
use crate::{
    Priority, limits,
    p2p::{PeerId, Request, Response},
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

    fn requests_at_once(self) -> usize {
        match self {
            Self::Proposal { .. } => usize::MAX,
            Self::History => limits::FETCHES_A_BLOCK,
        }
    }

    pub fn patience(self) -> Duration {
        match self {
            Self::Proposal { .. } => limits::PROPOSAL_PATIENCE,
            Self::History => limits::HISTORY_PATIENCE,
        }
    }
}

impl Lanes {
    /// `None` if no peer has it just now.
    pub async fn compact(&self, hash: Hash, need: Need) -> Option<CompactBlock> {
        let proposed = || self.proposals.find(|proposals| proposals.get(hash).cloned());
        if let Some(compact) = self.own_compact(hash).await {
            return Some(compact);
        }
        if let Some(compact) = self.host.timeout(need.grace(), proposed()).await {
            return Some(compact);
        }
        let leader = match need {
            Need::Proposal { leader } => leader,
            Need::History => None,
        };
        let accept = async |response| match response {
            Response::CompactBlock(compact)
                if compact.header.hash() == hash && compact.is_whole() =>
            {
                Some(compact)
            }
            _ => None,
        };
        let peers = leader.into_iter().chain(self.peers.shuffled()).collect();
        // What was only late is still nearer than an answer, which takes a round trip.
        select! {
            compact = proposed() => Some(compact),
            compact = self.peers.fetch(peers, || Request::CompactBlock(hash), need.patience(), accept) => compact,
        }
    }

    /// The outline, if this node has it anywhere.
    pub async fn own_compact(&self, hash: Hash) -> Option<CompactBlock> {
        let held = self.chain.snapshot().get(hash).map(|it| it.valid.block.compact().clone());
        match held.or_else(|| self.proposals.read(|proposals| proposals.get(hash).cloned())) {
            Some(compact) => Some(compact),
            None => self.store.compact(hash).await,
        }
    }

    /// `None` if some batch cannot be had just now, or is not what the outline says.
    pub async fn assemble(&self, compact: CompactBlock, need: Need) -> Option<Arc<Block>> {
        let hash = compact.header.hash();
        let mut batches = vec![None; compact.entries.len()];
        let take_from = |pool: &Pool, batches: &mut [Option<Arc<Batch>>]| {
            for (batch, entry) in batches.iter_mut().zip(&compact.entries) {
                if batch.is_none() {
                    *batch = pool.batch(entry.batch).cloned();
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
        let fetches = stream::iter(requests(&compact, missing.into_iter()))
            .map(async |wanted| self.fetch_batches(&compact.header, wanted, need).await.ok_or(()))
            .buffer_unordered(need.requests_at_once());
        let fetched: Vec<Vec<(u32, Arc<Batch>)>> = select! {
            _ = self.pool.until(|pool| take_from(pool, &mut batches)) => Vec::new(),
            fetched = fetches.try_collect::<Vec<_>>() => fetched.ok()?,
        };
        for (number, batch) in fetched.into_iter().flatten() {
            batches[number as usize] = Some(batch);
        }
        Block::new(compact, batches.into_iter().collect::<Option<_>>()?).ok().map(Arc::new)
    }

    pub async fn block(&self, hash: Hash, need: Need) -> Option<Arc<Block>> {
        self.assemble(self.compact(hash, need).await?, need).await
    }

    /// Lying gateways can see to it that nobody but the leader has all of a proposal's batches. So
    /// each peer gives what it has, and the leader is asked second: not first, to spare its link
    /// when any peer will do, and not later, or liars could use up the view by answering slowly.
    async fn fetch_batches(
        &self,
        block: &Header,
        wanted: Vec<(u32, Hash)>,
        need: Need,
    ) -> Option<Vec<(u32, Arc<Batch>)>> {
        let mut peers = self.peers.shuffled();
        if let Need::Proposal { .. } = need {
            self.metrics.event("batches_fetched");
            peers.insert(peers.len().min(1), self.leaders.of(block.view));
        }
        let (hash, got) = (block.hash(), Mutex::new(HashMap::<Hash, Arc<Batch>>::default()));
        let request = || {
            let got = got.lock();
            let missing = wanted.iter().filter(|(_, name)| !got.contains_key(name));
            Request::Batches { block: hash, wanted: missing.copied().collect() }
        };
        let accept = async |response| {
            let Response::Batches(offered) = response else { return None };
            let names: HashSet<Hash> = wanted.iter().map(|&(_, name)| name).collect();
            let decoded = offered.into_iter().take(wanted.len()).flat_map(Batch::decode);
            let sound = decoded.filter(move |batch| names.contains(&batch.name())).map(Arc::new);
            let sound: Vec<_> = self.host.compute(Priority::Intake, || sound.collect()).await;
            if let Need::Proposal { .. } = need {
                self.keep_fetched(&sound);
            }
            let mut got = got.lock();
            got.extend(sound.into_iter().map(|batch| (batch.name(), batch)));
            wanted.iter().map(|(number, name)| Some((*number, got.get(name)?.clone()))).collect()
        };
        self.peers.fetch(peers, request, need.patience(), accept).await
    }

    fn keep_fetched(&self, batches: &[Arc<Batch>]) {
        let cost_max = self.network.rules().block_transfers_max.into();
        self.pool
            .update(|pool| batches.iter().for_each(|b| pool.keep_fetched(b.clone(), cost_max)));
    }
}

/// Groups the entries with these numbers so that each group's batches fit one response.
fn requests(compact: &CompactBlock, numbers: impl Iterator<Item = usize>) -> Vec<Vec<(u32, Hash)>> {
    let mut groups: Vec<Vec<(u32, Hash)>> = Vec::new();
    let mut room = 0;
    for number in numbers {
        let entry = &compact.entries[number];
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
