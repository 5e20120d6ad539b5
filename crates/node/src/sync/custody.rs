//! How far the validators hold a follower's blocks. Release 0.1.0 let them prune, so it may have the only copy.
//!
//! The height is noted as the name of an empty file, so that a follower that starts on a full disk can prune
//! without its peers.

use std::sync::Arc;

use tollway_core::history::Census;
use tollway_protocol::{Height, decode, encode};

use crate::{
    Host,
    disk::{Disk, DiskError},
    history::{Poll, Shelves},
    limits,
    p2p::Peers,
    store::Store,
};

#[derive(Clone)]
pub struct Custody {
    pub peers: Peers,
    pub store: Store,
    pub shelves: Arc<Shelves>,
    pub notes: Arc<dyn Disk>,
}

impl Custody {
    pub const PARTITION: &str = "held-by-validators";

    /// The height from which the node has to keep its blocks for the validators' sake, if there is one.
    pub async fn first_needed(&self, census: &Census) -> Option<Height> {
        if !self.applies() {
            return None;
        }
        let own = self.store.runs(Height(1));
        let needed = census.first_unheld(&own, self.peers.validators().count());
        let needed = needed.unwrap_or_else(|| own.last().map_or(Height(1), |run| run.end().next()));
        if self.is_informed(census)
            && let Err(error) = self.note(needed).await
        {
            tracing::warn!(%error, "cannot write in data/{}", Self::PARTITION);
        }
        Some(needed)
    }

    /// What [`Self::first_needed`] last found. It may be long out of date.
    pub async fn noted(&self) -> Option<Height> {
        if !self.applies() {
            return None;
        }
        let names = self.notes.names().await.unwrap_or_default();
        names.iter().filter_map(|name| decode::<Height>(name).ok()).min()
    }

    /// Asks the validators, before the node has started.
    pub async fn first_needed_at_start(&self, host: &Host) -> Option<Height> {
        if !self.applies() {
            return None;
        }
        let poll = Poll::new(host.clone(), self.peers.clone(), self.shelves.clone());
        let ask = async {
            while !self.is_informed(&poll.census.get()) {
                host.sleep(limits::FETCH_RETRY).await;
                poll.ask(Default::default()).await;
            }
        };
        host.timeout(4 * limits::POLL_INTERVAL, ask).await;
        self.first_needed(&poll.census.get()).await
    }

    /// A validator goes by its shares. A node that can have none, as only in tests, goes by age alone.
    fn applies(&self) -> bool {
        self.shelves.has_disk() && !self.shelves.is_seated()
    }

    fn is_informed(&self, census: &Census) -> bool {
        census.validators.len() >= self.peers.epoch().quorum()
    }

    async fn note(&self, height: Height) -> Result<(), DiskError> {
        let (name, names) = (encode(&height), self.notes.names().await?);
        if !names.contains(&name) {
            self.notes.open(&name).await?;
        }
        for earlier in names.iter().filter(|earlier| **earlier != name) {
            self.notes.remove(earlier).await?;
        }
        Ok(())
    }
}
