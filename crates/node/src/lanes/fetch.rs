//! Puts a notarized block together from whatever has it: the lanes, the store, or peers.

use std::{sync::Arc, time::Duration};

use commonware_macros::select;
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tollway_protocol::{Batch, Block, CompactBlock, Hash, Height, limits::TRANSFER_BYTES_MAX};

use super::{Lanes, Shared};
use crate::{
    Priority, limits,
    p2p::{Request, Response, Urgency},
};

#[derive(Clone)]
pub struct Fetcher(Lanes);

impl Urgency {
    fn grace(self) -> Duration {
        match self {
            Self::Recent => limits::PROPOSAL_GRACE,
            Self::History => Duration::ZERO,
        }
    }

    fn requests_at_once(self) -> usize {
        match self {
            Self::Recent => usize::MAX,
            Self::History => limits::FETCHES_A_BLOCK,
        }
    }
}

impl Fetcher {
    pub fn new(lanes: &Lanes) -> Self {
        Self(lanes.clone())
    }

    /// `None` if no peer has it just now.
    pub async fn compact(&self, hash: Hash, urgency: Urgency) -> Option<CompactBlock> {
        self.compact_at(hash, None, urgency).await
    }

    async fn compact_at(
        &self,
        hash: Hash,
        height: Option<Height>,
        urgency: Urgency,
    ) -> Option<CompactBlock> {
        let Shared { host, peers, executor, .. } = &*self.0.0;
        if let Some(compact) = self.own_compact(hash).await {
            return Some(compact);
        }
        let accept = async |response| match response {
            Response::CompactBlock(compact)
                if compact.header.hash() == hash && compact.is_whole() =>
            {
                Some(compact)
            }
            _ => None,
        };
        let fetch = async {
            if executor.chain.snapshot().is_current() {
                host.sleep(urgency.grace()).await;
            }
            let request = || Request::CompactBlock(hash, height);
            peers.fetch(urgency, request, accept).await
        };
        select! {
            block = self.derived(hash) => Some(block.compact().clone()),
            compact = fetch => compact,
        }
    }

    /// The compact block, if this node has it anywhere.
    pub async fn own_compact(&self, hash: Hash) -> Option<CompactBlock> {
        let Shared { executor, store, .. } = &*self.0.0;
        let held = executor.chain.snapshot().get(hash).map(|it| it.valid.block.compact().clone());
        match held {
            Some(compact) => Some(compact),
            None => store.compact(hash).await,
        }
    }

    /// `None` if some batch cannot be had just now, or is not what the compact block says.
    pub async fn assemble(&self, compact: CompactBlock, urgency: Urgency) -> Option<Arc<Block>> {
        let (hash, height) = (compact.header.hash(), compact.header.height);
        let fetch = async {
            if let Some(block) = self.0.0.store.block(hash).await {
                return Some(block);
            }
            // A batch of which nothing was refused is the same in the block as in its lane.
            let in_lanes: HashMap<Hash, Arc<Batch>> = self.0.read(|machine, _| {
                machine.batches().map(|batch| (batch.digest(), batch.clone())).collect()
            });
            let held = compact.entries.iter().map(|entry| in_lanes.get(&entry.batch).cloned());
            let mut batches: Vec<_> = held.collect();
            let missing = (0..batches.len()).filter(|&number| batches[number].is_none());
            let fetches = stream::iter(requests(&compact, missing))
                .map(async |wanted| {
                    self.fetch_batches(hash, height, wanted, urgency).await.ok_or(())
                })
                .buffer_unordered(urgency.requests_at_once());
            for (number, batch) in fetches.try_concat().await.ok()? {
                batches[number as usize] = Some(batch);
            }
            Block::new(compact, batches.into_iter().collect::<Option<_>>()?).ok().map(Arc::new)
        };
        select! { block = self.derived(hash) => Some(block), block = fetch => block }
    }

    pub async fn block(&self, hash: Hash, height: Height, urgency: Urgency) -> Option<Arc<Block>> {
        let _hold = self.0.0.store.hold(height).await;
        self.assemble(self.compact_at(hash, Some(height), urgency).await?, urgency).await
    }

    /// The block, once it is in the tree.
    async fn derived(&self, hash: Hash) -> Arc<Block> {
        self.0.0.executor.chain.find(|chain| Some(chain.get(hash)?.valid.block.clone())).await
    }

    /// Each peer gives what it has, and the next is asked for the rest.
    async fn fetch_batches(
        &self,
        block: Hash,
        height: Height,
        wanted: Vec<(u32, Hash)>,
        urgency: Urgency,
    ) -> Option<Vec<(u32, Arc<Batch>)>> {
        let Shared { host, peers, metrics, .. } = &*self.0.0;
        if let Urgency::Recent = urgency {
            metrics.event("batches_fetched");
        }
        let got: HashMap<Hash, Option<Arc<Batch>>> = wanted.iter().map(|it| (it.1, None)).collect();
        let got = Mutex::new(got);
        let request = || {
            let got = got.lock();
            let missing = wanted.iter().filter(|(_, digest)| got[digest].is_none());
            Request::Batches { block, height, wanted: missing.map(|&(number, _)| number).collect() }
        };
        let accept = async |response| {
            let Response::Batches(offered) = response else { return None };
            let decoded = offered.into_iter().take(wanted.len()).flat_map(Batch::decode);
            let mut sound: Vec<_> =
                host.compute(Priority::Intake, || decoded.map(Arc::new).collect()).await;
            let mut got = got.lock();
            sound.retain(|batch| got.contains_key(&batch.digest()));
            got.extend(sound.into_iter().map(|batch| (batch.digest(), Some(batch))));
            wanted.iter().map(|(number, digest)| Some((*number, got[digest].clone()?))).collect()
        };
        peers.fetch(urgency, request, accept).await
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
