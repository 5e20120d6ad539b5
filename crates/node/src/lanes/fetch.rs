//! Puts a block together from whatever has it: the pool, the store, or peers.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use commonware_macros::select;
use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tollway_core::lanes::Dissemination;
use tollway_protocol::{Batch, Block, CompactBlock, Hash, Header, limits::TRANSFER_BYTES_MAX};

use super::Lanes;
use crate::{
    Leaders, Priority, limits,
    p2p::{PeerId, Request, Response},
};

#[derive(Clone)]
pub struct Fetcher {
    lanes: Arc<Lanes>,
    leaders: Leaders,
}

/// Why a block is wanted, which decides how long to wait and whom to ask.
#[derive(Clone, Copy)]
pub enum Urgency {
    /// It has just been proposed, so its parts are probably on their way.
    Proposal { leader: Option<PeerId> },
    /// It was committed a while ago.
    History,
}

impl Urgency {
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

    pub fn hedge_delay(self) -> Duration {
        match self {
            Self::Proposal { .. } => limits::PROPOSAL_HEDGE_DELAY,
            Self::History => limits::HISTORY_HEDGE_DELAY,
        }
    }
}

impl Fetcher {
    pub fn new(lanes: &Lanes) -> Self {
        Self { lanes: Arc::new(lanes.clone()), leaders: Leaders::new(&lanes.spec) }
    }

    /// `None` if no peer has it just now.
    pub async fn compact(&self, hash: Hash, urgency: Urgency) -> Option<CompactBlock> {
        let Lanes { host, peers, machine, .. } = &*self.lanes;
        let proposed = || machine.find(|machine| machine.proposal(hash).cloned());
        if let Some(compact) = self.own_compact(hash).await {
            return Some(compact);
        }
        if let Some(compact) = host.timeout(urgency.grace(), proposed()).await {
            return Some(compact);
        }
        let leader = match urgency {
            Urgency::Proposal { leader } => leader,
            Urgency::History => None,
        };
        let accept = async |response| match response {
            Response::CompactBlock(compact)
                if compact.header.hash() == hash && compact.is_whole() =>
            {
                Some(compact)
            }
            _ => None,
        };
        let order = leader.into_iter().chain(peers.shuffled()).collect();
        // What was only late is still nearer than an answer, which takes a round trip.
        select! {
            compact = proposed() => Some(compact),
            compact = peers.fetch(order, || Request::CompactBlock(hash), urgency.hedge_delay(), accept) => compact,
        }
    }

    /// The compact block, if this node has it anywhere.
    pub async fn own_compact(&self, hash: Hash) -> Option<CompactBlock> {
        let Lanes { executor, store, machine, .. } = &*self.lanes;
        let held = executor.chain.snapshot().get(hash).map(|it| it.valid.block.compact().clone());
        match held.or_else(|| machine.read(|machine| machine.proposal(hash).cloned())) {
            Some(compact) => Some(compact),
            None => store.compact(hash).await,
        }
    }

    /// Each of the batches with these digests, if it waits for a block.
    pub fn pooled(&self, digests: impl Iterator<Item = Hash>) -> Vec<Option<Bytes>> {
        let bytes =
            |machine: &Dissemination, digest| Some(machine.pool().batch(digest)?.bytes().clone());
        self.lanes.machine.read(|machine| digests.map(|digest| bytes(machine, digest)).collect())
    }

    /// `None` if some batch cannot be had just now, or is not what the compact block says.
    pub async fn assemble(&self, compact: CompactBlock, urgency: Urgency) -> Option<Arc<Block>> {
        let (Lanes { host, store, machine, .. }, hash) = (&*self.lanes, compact.header.hash());
        let mut batches = vec![None; compact.entries.len()];
        let is_whole = |machine: &Dissemination, batches: &mut [_]| {
            fill_from(machine, &compact, batches).next().is_none()
        };
        if !machine.read(|machine| is_whole(machine, &mut batches)) {
            if let Some(block) = store.block(hash).await {
                return Some(block);
            }
            let arrived = machine.until(|machine| is_whole(machine, &mut batches));
            host.timeout(urgency.grace(), arrived).await;
        }

        let missing: Vec<_> = machine.read(|it| fill_from(it, &compact, &mut batches).collect());
        let fetches = stream::iter(requests(&compact, missing.into_iter()))
            .map(async |wanted| {
                self.fetch_batches(&compact.header, wanted, urgency).await.ok_or(())
            })
            .buffer_unordered(urgency.requests_at_once());
        let fetched: Vec<Vec<(u32, Arc<Batch>)>> = select! {
            _ = machine.until(|machine| is_whole(machine, &mut batches)) => Vec::new(),
            fetched = fetches.try_collect::<Vec<_>>() => fetched.ok()?,
        };
        for (number, batch) in fetched.into_iter().flatten() {
            batches[number as usize] = Some(batch);
        }
        Block::new(compact, batches.into_iter().collect::<Option<_>>()?).ok().map(Arc::new)
    }

    pub async fn block(&self, hash: Hash, urgency: Urgency) -> Option<Arc<Block>> {
        self.assemble(self.compact(hash, urgency).await?, urgency).await
    }

    /// Lying gateways can see to it that nobody but the leader has all of a proposal's batches. So
    /// each peer gives what it has, and the leader is asked second: not first, to spare its link
    /// when any peer will do, and not later, or liars could use up the view by answering slowly.
    async fn fetch_batches(
        &self,
        block: &Header,
        wanted: Vec<(u32, Hash)>,
        urgency: Urgency,
    ) -> Option<Vec<(u32, Arc<Batch>)>> {
        let Lanes { host, peers, metrics, machine, .. } = &*self.lanes;
        let mut order = peers.shuffled();
        if let Urgency::Proposal { .. } = urgency {
            metrics.event("batches_fetched");
            order.insert(order.len().min(1), self.leaders.of(block.view));
        }
        let got: HashMap<Hash, Option<Arc<Batch>>> = wanted.iter().map(|it| (it.1, None)).collect();
        let (hash, got) = (block.hash(), Mutex::new(got));
        let request = || {
            let got = got.lock();
            let missing = wanted.iter().filter(|(_, digest)| got[digest].is_none());
            Request::Batches { block: hash, wanted: missing.copied().collect() }
        };
        let accept = async |response| {
            let Response::Batches(offered) = response else { return None };
            let decoded = offered.into_iter().take(wanted.len()).flat_map(Batch::decode);
            let mut sound: Vec<_> =
                host.compute(Priority::Intake, || decoded.map(Arc::new).collect()).await;
            let mut got = got.lock();
            sound.retain(|batch| got.contains_key(&batch.digest()));
            if let Urgency::Proposal { .. } = urgency {
                machine.update(|machine| machine.on_fetched(&sound));
            }
            got.extend(sound.into_iter().map(|batch| (batch.digest(), Some(batch))));
            wanted.iter().map(|(number, digest)| Some((*number, got[digest].clone()?))).collect()
        };
        peers.fetch(order, request, urgency.hedge_delay(), accept).await
    }
}

/// Takes the batches that are missing from the pool, and yields the number of each that it lacks.
fn fill_from(
    machine: &Dissemination,
    compact: &CompactBlock,
    batches: &mut [Option<Arc<Batch>>],
) -> impl Iterator<Item = usize> {
    let missing = batches.iter_mut().enumerate().filter(|(_, batch)| batch.is_none());
    missing.filter_map(|(number, batch)| {
        *batch = machine.pool().batch(compact.entries[number].batch).cloned();
        batch.is_none().then_some(number)
    })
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
