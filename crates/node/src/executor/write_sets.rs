//! Keeps recent write sets for peers, and fetches those that this node wants.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use commonware_macros::select;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tollway_core::adoption::{
    Endorsement, Endorsements, Suppliers, WriteSetId, limits::ENDORSEMENTS_KEPT,
};
use tollway_host::{Host, Priority, Watch, watch::or_never};
use tollway_p2p::{PeerId, Peers, Request, Response};
use tollway_protocol::{Block, Hash};

use crate::{chain::ChainHandle, limits};

pub struct WriteSets {
    host: Host,
    peers: Peers,
    chain: ChainHandle,
    endorsements: Watch<Endorsements>,
    suppliers: Mutex<Suppliers>,
    /// By block, for as long as it awaits execution. `None` while it is being fetched.
    fetched: Watch<BTreeMap<Hash, Option<Fetched>>>,
    /// Those that this node serves, each with its block, the oldest first.
    kept: Mutex<VecDeque<(Hash, Bytes)>>,
}

/// A write set that has yet to be applied, and the root that it must give.
#[derive(Clone)]
pub struct Fetched {
    pub root: Hash,
    pub bytes: Bytes,
    from: PeerId,
}

/// What is known for sure of the state after a block, and who has yet to be asked for its write set.
struct Known {
    root: Hash,
    /// `None` if only a committed header tells the root.
    id: Option<WriteSetId>,
    holders: Vec<PeerId>,
}

impl WriteSets {
    pub fn new(host: Host, peers: Peers, chain: ChainHandle) -> Self {
        // Each node begins with another validator.
        let mut others = Vec::from_iter(peers.validators().filter(|&peer| peer != peers.me()));
        others.sort_by_key(|&peer| peer < peers.me());
        let suppliers = Mutex::new(Suppliers::new(others));
        let (endorsements, fetched, kept) = Default::default();
        Self { host, peers, chain, endorsements, suppliers, fetched, kept }
    }

    pub fn hear(&self, from: PeerId, endorsements: &[Endorsement]) {
        if !endorsements.is_empty() && self.peers.is_validator(from) {
            self.endorsements.update(|all| {
                all.note(from, endorsements);
                for endorsement in endorsements.iter().take(ENDORSEMENTS_KEPT) {
                    all.time_agreement(self.peers.roster(), endorsement.block, self.host.clock());
                }
            });
        }
    }

    pub fn serve(&self, block: Hash, offset: u32, length: u32) -> Option<Bytes> {
        let (_, mut bytes) = self.kept.lock().iter().rfind(|(it, _)| *it == block)?.clone();
        let mut part = bytes.split_off(bytes.len().min(offset as usize));
        part.truncate(length.min(limits::WRITE_SET_PART_BYTES) as usize);
        Some(part)
    }

    /// Only validators endorse, and are asked for write sets.
    pub(super) fn is_validator(&self) -> bool {
        self.peers.is_validator(self.peers.me())
    }

    pub(super) fn keep(&self, block: Hash, write_set: Bytes) {
        let mut kept = self.kept.lock();
        kept.push_back((block, write_set));
        let mut bytes: usize = kept.iter().map(|(_, write_set)| write_set.len()).sum();
        while (bytes > limits::WRITE_SETS_KEPT_BYTES || kept.len() > limits::WRITE_SETS_KEPT)
            && let Some((_, oldest)) = kept.pop_front()
        {
            bytes -= oldest.len();
        }
    }

    pub(super) fn note_used(&self, block: Hash, Fetched { bytes, from, .. }: Fetched) {
        self.suppliers.lock().prefer(from);
        if self.is_validator() {
            self.keep(block, bytes);
        }
    }

    /// How long those that were asked have, before as many again are asked too.
    pub(super) fn hedge_delay(&self) -> Duration {
        limits::PROPOSAL_HEDGE_DELAY + self.peers.round_trip()
    }

    pub(super) fn is_wanted(&self, block: Hash) -> bool {
        self.fetched.read(|fetched| fetched.contains_key(&block))
    }

    /// Fetches the block's write set, unless the block stops awaiting execution first.
    pub(super) fn want(self: &Arc<Self>, block: Hash) {
        self.fetched.update(|fetched| fetched.insert(block, None));
        let this = self.clone();
        self.host.spawn("fetch_write_set", async move {
            let fetch = async {
                let write_set = this.fetch(block).await;
                this.fetched.update(|fetched| fetched.insert(block, Some(write_set)));
                std::future::pending::<()>().await
            };
            let is_over = this
                .chain
                .until(|chain| chain.unexecuted().all(|entry| entry.valid.block.hash() != block));
            select! {
                () = is_over => {},
                () = fetch => {},
            }
            this.fetched.update(|fetched| fetched.remove(&block));
        });
    }

    /// Never returns unless the write set is wanted.
    pub(super) async fn until_fetched(&self, block: Hash) -> Fetched {
        self.fetched.find(|fetched| fetched.get(&block)?.clone()).await
    }

    pub(super) fn is_endorsed(&self, block: Hash) -> bool {
        self.endorsements.read(|all| all.agreed(self.peers.roster(), block).is_some())
    }

    /// See [`Endorsements::others_took`].
    pub(super) fn others_took(&self, block: &Block, arrived: SystemTime) -> Option<Duration> {
        self.endorsements.read(|all| all.others_took(block.hash(), block.header().parent, arrived))
    }

    /// Waits until the block's root is known, and some holder has not been `asked`.
    async fn until_known(&self, block: Hash, asked: &[PeerId]) -> Known {
        let known = |root, id, mut holders: Vec<PeerId>| {
            holders.retain(|&peer| peer != self.peers.me() && !asked.contains(&peer));
            (!holders.is_empty()).then_some(Known { root, id, holders })
        };
        let endorsed = self.endorsements.find(|all| {
            let (endorsement, endorsers) = all.agreed(self.peers.roster(), block)?;
            known(endorsement.root, Some(endorsement.write_set), endorsers)
        });
        let committed = self.chain.find(|chain| {
            known(chain.committed_root(block)?, None, self.peers.validators().collect())
        });
        select! {
            known = endorsed => known,
            known = committed => known,
        }
    }

    /// Asks each holder once. The number that are waited for doubles with each hedge delay, so f liars that
    /// stall cost log f of those at worst. One that fails is replaced at once.
    async fn fetch(&self, block: Hash) -> Fetched {
        let (mut asked, mut waiting, mut width) = (Vec::new(), FuturesUnordered::new(), 1);
        self.until_known(block, &asked).await;
        let mut hedge = self.host.sleep(self.hedge_delay());
        loop {
            let next = (waiting.len() < width).then(|| self.until_known(block, &asked));
            let known = select! {
                answer = or_never((!waiting.is_empty()).then(|| waiting.next())) => match answer {
                    Some(Some(fetched)) => return fetched,
                    _ => continue,
                },
                () = &mut hedge => {
                    width = width.max(2 * waiting.len());
                    hedge = self.host.sleep(self.hedge_delay());
                    continue;
                },
                known = or_never(next) => known,
            };
            let peer = self.suppliers.lock().take(&known.holders).expect("there is a holder");
            asked.push(peer);
            waiting.push(self.ask(peer, block, known.root, known.id));
        }
    }

    /// Without an `id`, only a write set that fits in one part is taken.
    async fn ask(
        &self,
        from: PeerId,
        block: Hash,
        root: Hash,
        id: Option<WriteSetId>,
    ) -> Option<Fetched> {
        let part = async |offset, length: u32| {
            let length = length.min(limits::WRITE_SET_PART_BYTES);
            let request = Request::WriteSet { block, offset, length };
            match self.peers.ask(from, request, limits::FETCH_TIMEOUT).await? {
                Response::WriteSet(bytes) => Some(bytes),
                _ => None,
            }
        };
        let Some(id) = id else {
            let bytes = part(0, u32::MAX).await?;
            let is_whole = bytes.len() < limits::WRITE_SET_PART_BYTES as usize;
            return is_whole.then_some(Fetched { root, bytes, from });
        };
        let mut parts = Vec::new();
        for offset in (0..id.bytes).step_by(limits::WRITE_SET_PART_BYTES as usize) {
            parts.push(part(offset, id.bytes - offset).await?);
        }
        let join = move || Some(parts.concat()).filter(|bytes| WriteSetId::of(bytes) == id);
        let bytes = self.host.compute(Priority::Vote, join).await?.into();
        Some(Fetched { root, bytes, from })
    }
}
