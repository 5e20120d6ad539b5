//! Which of a follower's blocks the validators keep. Release 0.1.0 let them prune, so it may have the only copy.
//!
//! Each run of heights is noted as the name of an empty file. So a follower that starts on a full disk can prune
//! without its peers, and a backup can tell a file that was pruned from one that was lost.

use std::sync::Arc;

use rangemap::RangeSet;
use tollway_core::history::Census;
use tollway_history::{Poll, Shelves};
use tollway_host::{
    Host,
    disk::{Disk, DiskError},
};
use tollway_p2p::Peers;
use tollway_protocol::{Height, decode, encode};
use tollway_store::Store;

use crate::limits;

#[derive(Clone)]
pub struct Custody {
    pub peers: Peers,
    pub store: Store,
    pub shelves: Arc<Shelves>,
    pub notes: Arc<dyn Disk>,
}

impl Custody {
    pub const PARTITION: &str = "held-by-validators";

    /// The heights that the notes with these names give.
    pub fn noted_in(names: impl IntoIterator<Item = Vec<u8>>) -> RangeSet<u64> {
        let runs = names.into_iter().filter_map(|name| decode::<(u64, u64)>(&name).ok());
        runs.map(|(start, end)| start..end).filter(|run| !run.is_empty()).collect()
    }

    /// The height from which the node has to keep its blocks for the validators' sake, if there is one.
    pub async fn first_needed(&self, census: &Census) -> Option<Height> {
        if !self.applies() {
            return None;
        }
        let runs = census.kept(self.store.next_height(), self.peers.validators().count());
        let kept = runs.iter().map(|run| run.start().0..run.end().next().0).collect();
        if self.is_informed(census)
            && let Err(error) = self.note(&kept).await
        {
            tracing::warn!(%error, "cannot write in data/{}", Self::PARTITION);
        }
        self.first_outside(&kept)
    }

    /// The same by the notes, which may be long out of date.
    pub async fn first_needed_as_noted(&self) -> Option<Height> {
        if !self.applies() {
            return None;
        }
        self.first_outside(&Self::noted_in(self.notes.names().await.unwrap_or_default()))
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

    /// A validator goes by its shares, at the heights for which it has a seat. A node that can have none, as
    /// only in tests, goes by age alone.
    fn applies(&self) -> bool {
        self.shelves.has_disk() && !self.shelves.unseated().is_empty()
    }

    /// The lowest of its blocks that is not `kept`, and of which it keeps no share.
    fn first_outside(&self, kept: &RangeSet<u64>) -> Option<Height> {
        let runs = self.store.runs(Height(1));
        let own = RangeSet::from_iter(runs.iter().map(|run| run.start().0..run.end().next().0));
        let unshared = &own & &self.shelves.unseated();
        unshared.iter().find_map(|run| kept.gaps(run).next()).map(|gap| Height(gap.start))
    }

    fn is_informed(&self, census: &Census) -> bool {
        census.validators.len() >= self.peers.epoch().quorum()
    }

    async fn note(&self, kept: &RangeSet<u64>) -> Result<(), DiskError> {
        let runs = kept.iter().take(limits::NOTED_RUNS_MAX);
        let wanted = Vec::from_iter(runs.map(|run| encode(&(run.start, run.end))));
        let names = self.notes.names().await?;
        for name in wanted.iter().filter(|name| !names.contains(name)) {
            self.notes.open(name).await?;
        }
        for earlier in names.iter().filter(|earlier| !wanted.contains(earlier)) {
            self.notes.remove(earlier).await?;
        }
        Ok(())
    }
}
