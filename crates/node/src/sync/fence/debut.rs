//! Lets only one start of a key count as its first.
//!
//! A mark says that a key has not voted, but it cannot know what a copy of the key has done. So a validator
//! that starts with one signs a random number, its *debut*, and has a quorum store that before it votes.
//! Each keeps the first that it sees. Two quorums share an honest validator, so a second folder is shown
//! the first one's debut, and its mark then counts for nothing.

use std::{collections::BTreeMap, future::pending, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::sync::Mutex;
use tollway_core::sync::limits::FENCE_ROUND;
use tollway_protocol::{ChainSpec, SecretKey, Signature, decode, encode};

use crate::{
    Host, Priority, Watch,
    consensus::ENGINE_START,
    disk::{Disk, stop},
    limits,
    p2p::{PeerId, Peers, Request, Response},
};

/// It is kept in the name of an empty file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Debut {
    validator: u16,
    number: u64,
    signature: Signature,
}

impl Debut {
    pub const PARTITION: &str = "debuts";

    pub fn sign(spec: &ChainSpec, validator: u16, identity: &SecretKey, number: u64) -> Self {
        let signature = identity.sign(&spec.namespace("debut"), &encode(&number));
        Self { validator, number, signature }
    }

    /// The name that it has on the disk of the node numbered `keeper`. A folder that is given a peer's files
    /// must not take the debut in them for one that it made.
    pub fn name(&self, keeper: u16) -> Vec<u8> {
        encode(&(keeper, self))
    }

    /// Without the signature, a liar could have a late starter taken for one that lost its votes.
    fn is_genuine(&self, spec: &ChainSpec) -> bool {
        let (namespace, message) = (spec.namespace("debut"), encode(&self.number));
        let keys = spec.epoch_at(ENGINE_START).validators().get(usize::from(self.validator));
        keys.is_some_and(|keys| keys.identity.verify(&namespace, &message, &self.signature))
    }
}

/// The first debut that this node has seen of each validator.
#[derive(Clone)]
pub struct Debuts {
    host: Host,
    spec: Arc<ChainSpec>,
    peers: Peers,
    /// It is held from the look at `kept` until the file is durable.
    disk: Arc<Mutex<Box<dyn Disk>>>,
    kept: Watch<BTreeMap<u16, Debut>>,
    /// Set once a quorum has answered, to whether any showed another debut of this validator's.
    has_run_elsewhere: Watch<Option<bool>>,
}

impl Debuts {
    pub async fn open(
        host: &Host,
        spec: &Arc<ChainSpec>,
        peers: &Peers,
        disk: Box<dyn Disk>,
    ) -> Self {
        let names = match disk.names().await {
            Ok(names) => names,
            Err(error) => stop(host, "read data/debuts", error).await,
        };
        let found = names.iter().filter_map(|name| decode::<(u16, Debut)>(name).ok());
        let found = found.filter(|(keeper, _)| *keeper == peers.me().0).map(|(_, debut)| debut);
        let kept = found.filter(|debut| debut.is_genuine(spec)).map(|it| (it.validator, it));
        Self {
            host: host.clone(),
            spec: spec.clone(),
            peers: peers.clone(),
            disk: Arc::new(Mutex::new(disk)),
            kept: Watch::new(kept.collect()),
            has_run_elsewhere: Watch::default(),
        }
    }

    /// For a validator that has a mark. If it has stopped before its first vote, it keeps its debut.
    pub async fn make_own(&self, identity: &SecretKey) {
        self.keep(Debut::sign(&self.spec, self.peers.me().0, identity, self.host.random())).await;
    }

    /// The peer's debut, or an earlier one of its key, is durable before the answer.
    pub async fn answer(&self, theirs: Option<Debut>) -> Response {
        if let Some(theirs) = theirs {
            self.copy(theirs).await;
        }
        Response::Debuts(self.kept.read(|kept| kept.values().copied().collect()))
    }

    /// Shows this validator's debut to the others, and copies those that they keep, since it may have lost
    /// them. Every start does this.
    pub async fn exchange(self) {
        let Self { peers, spec, .. } = &self;
        let me = peers.me();
        let own = self.kept.read(|kept| kept.get(&me.0).copied());
        let others = peers.validators().filter(|&peer| peer != me);
        let answers: FuturesUnordered<_> = others.map(|peer| self.ask(peer, own)).collect();
        let (mut answers, mut has_run_elsewhere) =
            (answers.take(spec.epoch_at(ENGINE_START).quorum() - 1), false);
        while let Some(shown) = answers.next().await {
            for debut in shown.into_iter().take(spec.epoch_at(ENGINE_START).validators().len()) {
                if debut.validator != me.0 {
                    self.copy(debut).await;
                } else if Some(debut) != own && !has_run_elsewhere {
                    has_run_elsewhere = self.is_genuine(debut).await;
                }
            }
        }
        self.has_run_elsewhere.set(Some(has_run_elsewhere));
    }

    /// Whether this key has started from another folder. It waits for the exchange.
    pub async fn has_run_elsewhere(&self) -> bool {
        self.has_run_elsewhere.find(|known| *known).await
    }

    pub async fn until_exchanged(&self) {
        self.has_run_elsewhere.until(Option::is_some).await;
    }

    /// A request to a peer that is not connected yet is lost, so it asks again without waiting.
    async fn ask(&self, peer: PeerId, own: Option<Debut>) -> Vec<Debut> {
        let mut asked = FuturesUnordered::new();
        loop {
            asked.push(self.peers.ask(peer, Request::Debut(own), limits::FETCH_TIMEOUT));
            let answered = async {
                while let Some(answer) = asked.next().await {
                    if let Some(Response::Debuts(debuts)) = answer {
                        return debuts;
                    }
                }
                pending().await
            };
            if let Some(debuts) = self.host.timeout(FENCE_ROUND, answered).await {
                return debuts;
            }
        }
    }

    /// Never this validator's own, which a folder has only if it made it.
    async fn copy(&self, debut: Debut) {
        let is_wanted = debut.validator != self.peers.me().0 && !self.has_one_of(debut.validator);
        if is_wanted && self.is_genuine(debut).await {
            self.keep(debut).await;
        }
    }

    async fn keep(&self, debut: Debut) {
        let disk = self.disk.lock().await;
        if self.has_one_of(debut.validator) {
            return;
        }
        match disk.open(&debut.name(self.peers.me().0)).await {
            Ok(_) => drop(self.kept.update(|kept| kept.insert(debut.validator, debut))),
            Err(error) => stop(&self.host, "write in data/debuts", error).await,
        }
    }

    fn has_one_of(&self, validator: u16) -> bool {
        self.kept.read(|kept| kept.contains_key(&validator))
    }

    async fn is_genuine(&self, debut: Debut) -> bool {
        let spec = self.spec.clone();
        self.host.compute(Priority::Intake, move || debut.is_genuine(&spec)).await
    }
}
