//! Coded blocks. Gateways send batches to the coming leaders. A leader erasure codes the batches
//! of its block and sends each validator one shard, which that validator passes on to all.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU16,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_codec::{Decode, Encode};
use commonware_coding::{Config, ReedSolomon, Scheme};
use commonware_cryptography::Sha256;
use commonware_parallel::Sequential;
use futures::StreamExt;
use rayon::prelude::*;
use tokio::sync::mpsc;
use tollway_protocol::{Batch, Block, Hash, decode, encode};

use super::{Pooled, Spread};
use crate::{
    Priority, limits,
    peers::{Channel, PeerId, To},
};

type Code = ReedSolomon<Sha256>;

#[derive(BorshSerialize, BorshDeserialize)]
enum Message {
    Batch(Bytes),
    /// The shard of the validator that `owner` names, of one stripe of the block of `view`.
    Shard {
        view: u64,
        stripe: Hash,
        owner: u16,
        bytes: Bytes,
    },
}

/// The shards so far of each stripe of one view's block.
#[derive(Default)]
struct Gathering {
    stripes: BTreeMap<Hash, BTreeMap<u16, Bytes>>,
    decoded: BTreeSet<Hash>,
    received: BTreeMap<PeerId, usize>,
}

impl Spread {
    pub(super) fn send_batch(&self, batch: &Batch) {
        self.send_to_leaders(batch, self.coming_leaders(self.view.get()));
    }

    /// Sends what is still unordered to each leader as its turn comes near.
    pub(super) async fn follow_leaders(self) {
        let (mut view, mut served) = (0, Vec::new());
        loop {
            view = self.view.find(|&current| (current > view).then_some(current)).await;
            let coming = self.coming_leaders(view);
            let new: Vec<_> = coming.iter().copied().filter(|one| !served.contains(one)).collect();
            let named: BTreeSet<Hash> = self.execution.read(|chain| {
                let latest = chain.blocks().next_back();
                latest.iter().flat_map(|held| held.block.batches()).map(|b| b.name()).collect()
            });
            self.pool.read(|pool| {
                for (lane, pooled) in pool.since(0) {
                    if lane == self.peers.me() && !named.contains(&pooled.batch.name()) {
                        self.send_to_leaders(&pooled.batch, new.clone());
                    }
                }
            });
            served = coming;
        }
    }

    fn coming_leaders(&self, view: u64) -> Vec<PeerId> {
        let leaders = (view..).take(self.network.validators().len()).map(|v| self.leaders.of(v));
        leaders.filter(|&leader| !self.peers.is_silent(leader)).take(2).collect()
    }

    fn send_to_leaders(&self, batch: &Batch, leaders: Vec<PeerId>) {
        let message = encode(&Message::Batch(batch.bytes().clone()));
        self.peers.send(To::Some(leaders), Channel::Batches, message);
    }

    pub(super) async fn send_shards(self, block: Arc<Block>) {
        let spread = self.clone();
        let send = move || {
            let mut stripes: Vec<Vec<Bytes>> = Vec::new();
            let mut room = 0;
            for bytes in block.batches().iter().map(|batch| batch.bytes()) {
                if bytes.len() > room {
                    stripes.push(Vec::new());
                    room = limits::STRIPE_BYTES;
                }
                room -= bytes.len();
                stripes.last_mut().expect("one was pushed").push(bytes.clone());
            }
            stripes.par_iter().for_each(|stripe| spread.send_stripe(block.header().view, stripe));
        };
        self.host.compute(Priority::Vote, send).await;
    }

    fn send_stripe(&self, view: u64, batches: &[Bytes]) {
        let coded = Code::encode(&self.code(), &encode(&batches)[..], &Sequential);
        let Ok((stripe, shards)) = coded else { return };
        for (owner, shard) in self.peers.validators().zip(shards) {
            let (stripe, bytes) = (stripe.into(), shard.encode());
            let to = if owner == self.peers.me() { To::All } else { To::One(owner) };
            let message = Message::Shard { view, stripe, owner: owner.0, bytes };
            self.peers.send(to, Channel::Batches, encode(&message));
        }
    }

    pub(super) async fn take_bulk(self) {
        let (batches, mut queued) = mpsc::channel(limits::CODED_BATCHES_QUEUED);
        let queued = futures::stream::poll_fn(move |context| queued.poll_recv(context));
        self.host.spawn("batches", self.clone().take_batches(queued));

        let mut gatherings: BTreeMap<u64, Gathering> = BTreeMap::new();
        let mut inbox = self.peers.take_inbox(Channel::Batches);
        while let Some((peer, bytes)) = inbox.next().await {
            match decode(&bytes) {
                Ok(Message::Batch(batch)) => drop(batches.try_send((peer, batch))),
                Ok(Message::Shard { view, stripe, owner, bytes: shard }) => {
                    let (current, leader) = (self.view.get(), self.leaders.of(view));
                    let is_ours = peer == leader && owner == self.peers.me().0;
                    gatherings.retain(|&view, _| view.abs_diff(current) <= 2);
                    if view.abs_diff(current) > 2
                        || leader == self.peers.me()
                        || !(is_ours || owner == peer.0)
                    {
                        continue;
                    }
                    let gathering = gatherings.entry(view).or_default();
                    let received = gathering.received.entry(peer).or_default();
                    *received += 1;
                    if *received > 2 * limits::STRIPES_MAX {
                        continue;
                    }
                    if is_ours {
                        self.peers.send(To::All, Channel::Batches, bytes);
                    }
                    self.gather(gathering, leader, stripe, owner, shard);
                }
                Err(_) => {}
            }
        }
    }

    fn gather(
        &self,
        so_far: &mut Gathering,
        leader: PeerId,
        stripe: Hash,
        owner: u16,
        shard: Bytes,
    ) {
        if so_far.decoded.contains(&stripe) {
            return;
        }
        let shards = so_far.stripes.entry(stripe).or_default();
        shards.insert(owner, shard);
        if shards.len() <= self.network.faults() {
            return;
        }
        // If a liar's shard is among these, the stripe is fetched instead.
        let (spread, shards) = (self.clone(), std::mem::take(shards));
        so_far.decoded.insert(stripe);
        self.host.spawn("decode_stripe", async move {
            let code = spread.code();
            let decode = move || decode_stripe(&code, stripe, shards);
            for batch in spread.host.compute(Priority::Vote, decode).await.unwrap_or_default() {
                let pooled = Pooled { batch: Arc::new(batch), checked_below: 0 };
                spread.store.stage(&pooled.batch);
                spread.pool.update(|pool| pool.insert(leader, pooled));
            }
        });
    }

    /// Any f + 1 shards rebuild a stripe.
    fn code(&self) -> Config {
        let needed = self.network.faults() + 1;
        let count = |shards: usize| NonZeroU16::new(shards as u16).unwrap_or(NonZeroU16::MIN);
        Config {
            minimum_shards: count(needed),
            extra_shards: count(self.network.validators().len() - needed),
        }
    }
}

fn decode_stripe(code: &Config, stripe: Hash, shards: BTreeMap<u16, Bytes>) -> Option<Vec<Batch>> {
    let check = |(owner, bytes)| {
        let shard = Decode::decode_cfg(bytes, &(*code, 2 * limits::STRIPE_BYTES)).ok()?;
        Code::check(code, &stripe.into(), owner, &shard, &Sequential).ok()
    };
    let checked: Vec<_> = shards.into_iter().filter_map(check).collect();
    let bytes = Code::decode(code, &stripe.into(), checked.iter(), &Sequential).ok()?;
    let batches: Vec<Bytes> = decode(&bytes).ok()?;
    batches.into_par_iter().map(|bytes| Batch::decode(bytes).ok()).collect()
}
