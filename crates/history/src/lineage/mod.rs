//! The header of every committed block, kept for good, whatever is pruned or was skipped.
//!
//! Only the hashes in between prove that a block descends from an older one. Without them, a node that
//! returns after its height was pruned could not tell its own chain from a fork.
//!
//! Nothing in the file is believed until hashes link it to the node's highest block. So a file that is
//! lost, damaged or another chain's is written again, from the block log or from peers.

mod aside;
mod file;
pub mod slot;
#[cfg(test)]
mod tests;

use std::{
    future::pending,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

use futures::future::join;
use rangemap::RangeSet;
use tollway_core::{
    chain::ancestry::{Ancestry, Anchor, proven},
    sync::{FillRound, Refill},
};
use tollway_host::{
    Host, Priority, Watch,
    disk::{Disk, DiskError},
};
use tollway_p2p::{Peers, Request, Response, Urgency};
use tollway_protocol::{ChainSpec, Hash, Header, Height};
use tollway_store::Store;

use self::file::HeaderFile;
use crate::limits;

pub const PARTITION: &str = "headers";

#[derive(Clone)]
pub struct Lineage {
    host: Host,
    spec: Arc<ChainSpec>,
    peers: Peers,
    store: Store,
    file: HeaderFile,
    state: Watch<State>,
}

#[derive(Default)]
struct State {
    /// The heights at which the file is known to have the headers of this node's chain.
    linked: RangeSet<u64>,
    refill: Refill,
}

impl State {
    /// The height up to which no header is missing.
    fn whole_to(&self) -> Height {
        Height(self.linked.get(&1).map_or(0, |run| run.end - 1))
    }
}

/// For each of a stopped node's files of headers, the highest block that it shows to be committed, with the
/// header unless that is damaged.
pub async fn header_file_ends(
    folder_of: impl Fn(&str) -> Box<dyn Disk>,
    host: &Host,
    spec: &ChainSpec,
) -> Vec<(Height, Option<Header>)> {
    let (own, mut ends) = (HeaderFile::open(host, spec, &*folder_of(PARTITION)).await, Vec::new());
    for file in [own].into_iter().chain(aside::files(host, spec).await) {
        ends.push((file.highest(), file.last().await.ok().flatten()));
    }
    ends
}

/// The last header of the node's file, and of each file that was set aside. Damaged ones are left out.
pub async fn last_headers(
    disk: &dyn Disk,
    host: &Host,
    spec: &ChainSpec,
) -> Result<Vec<Header>, DiskError> {
    let mut headers = Vec::from_iter(aside::open_or_replace(host, spec, disk).await?.last().await?);
    for file in aside::files(host, spec).await {
        headers.extend(file.last().await?);
    }
    Ok(headers)
}

impl Lineage {
    pub async fn start(
        host: &Host,
        spec: &Arc<ChainSpec>,
        peers: &Peers,
        store: &Store,
        disk: Box<dyn Disk>,
    ) -> Self {
        let this = Self::open(host, spec, peers, store, disk).await;
        host.spawn("lineage", this.clone().run());
        this
    }

    /// It can serve what the file has, and adds nothing to it.
    pub async fn open(
        host: &Host,
        spec: &Arc<ChainSpec>,
        peers: &Peers,
        store: &Store,
        disk: Box<dyn Disk>,
    ) -> Self {
        let opened = aside::open_or_replace(host, spec, &*disk).await;
        Self {
            host: host.clone(),
            spec: spec.clone(),
            peers: peers.clone(),
            store: store.clone(),
            file: HeaderFile::or_stop_opening(host, opened).await,
            state: Watch::default(),
        }
    }

    /// Makes a commit durable in the log, and its header here, so that the loss of either file shows.
    /// The log is written first, or else a kill would look like such a loss.
    pub async fn sync_commit(&self, header: &Header) {
        let keep_header = async {
            self.store.flush().await;
            self.file.write_durably(header).await;
        };
        join(keep_header, self.store.sync()).await;
    }

    /// The header of this node's chain at `height`, whether or not its block is kept.
    pub async fn header(&self, height: Height) -> Option<Header> {
        match self.store.header(height).await {
            Some((header, _)) => Some(header),
            None => self.linked_header(height).await,
        }
    }

    /// The heights at which the file has the headers of this node's chain.
    pub fn linked(&self) -> RangeSet<u64> {
        self.state.read(|state| state.linked.clone())
    }

    /// Waits until `find` finds something in a run of those heights. It is given the highest first.
    pub async fn find_in_linked<T>(&self, find: impl Fn(&Range<u64>) -> Option<T>) -> T {
        self.state.find(|state| state.linked.iter().rev().find_map(&find)).await
    }

    /// The file's headers at these heights, ascending, up to the first that it lacks.
    pub async fn headers(&self, heights: RangeInclusive<Height>) -> Vec<Header> {
        let (first, last) = heights.into_inner();
        let end = self.state.read(|state| Some(state.linked.get(&first.0)?.end));
        let Some(top) = end.map(|end| last.min(Height(end - 1))) else { return Vec::new() };
        let ancestry = self.in_file(top, top.next().above(first)).await;
        if ancestry.last().is_none_or(|(lowest, _)| lowest.height != first) {
            return Vec::new();
        }
        ancestry.into_iter().rev().map(|(header, _)| header).collect()
    }

    /// Whether this node has followed the hashes from the second of these blocks down to the first.
    pub async fn links(&self, blocks @ [(lower, _), (upper, _)]: [(Height, Hash); 2]) -> bool {
        // The file lacks the very newest headers, which the log links.
        let logged = self.store.history().filter(|run| run.contains(&upper));
        let through = logged.map_or(upper, |run| *run.start());
        let is_linked =
            |state: &State| state.linked.get(&lower.0).is_some_and(|it| it.end > through.0);
        if lower > upper || !self.state.read(is_linked) {
            return false;
        }
        for (height, hash) in blocks {
            if self.header(height).await.is_none_or(|header| header.hash() != hash) {
                return false;
            }
        }
        true
    }

    /// Up to `count` headers from `top` down, for a peer, which checks them.
    pub async fn serve(&self, top: Height, count: u16) -> Response {
        let count = count.clamp(1, limits::FETCH_ANCESTORS_MAX).into();
        let mut headers = self.in_file(top, count).await;
        if headers.is_empty() {
            headers = self.in_store(top, count).await;
        }
        Response::Headers(headers)
    }

    /// From one to `count` headers, the highest first, of which the first is at `top` and has this hash.
    pub async fn ancestry(&self, top: Height, hash: Hash, count: u64) -> Option<Ancestry> {
        let count = count.min(limits::FETCH_ANCESTORS_MAX.into());
        let prove = async |mut headers: Ancestry| {
            headers.truncate(count as usize);
            headers.iter_mut().for_each(|(_, finalization)| *finalization = None);
            headers.first()?;
            let spec = self.spec.clone();
            let prove = move || proven(&spec, Anchor::Hash(hash), headers);
            self.host.compute(Priority::Intake, prove).await
        };
        if let Some(headers) = prove(self.in_file(top, count).await).await {
            return Some(headers);
        }
        if let Some(headers) = prove(self.in_store(top, count).await).await {
            return Some(headers);
        }
        for file in aside::files(&self.host, &self.spec).await {
            let slots = file.read(top, count).await;
            let sound = slots.into_iter().map_while(|header| Some((header?, None))).collect();
            if let Some(headers) = prove(sound).await {
                return Some(headers);
            }
        }
        let accept = async |response| match response {
            Response::Headers(headers) => prove(headers).await,
            _ => None,
        };
        let request = || Request::Ancestors { top, count: count as u16 };
        self.peers.fetch(Urgency::History, request, accept).await
    }

    /// Returns once every block in the log is known to be of one chain.
    pub async fn until_one_chain(&self) {
        let runs = self.store.runs(Height(1));
        if let [lowest, .., highest] = &runs[..] {
            let across = lowest.end().0..highest.start().0;
            self.state.until(|state| state.linked.gaps(&across).next().is_none()).await;
        }
    }

    /// Returns once the node has the headers below its newest run of blocks, or nobody supplies them.
    pub async fn until_refilled(&self) {
        let below = self.store.history().map_or(Height::GENESIS, |run| run.start().minus(1));
        self.state.until(|state| state.whole_to() >= below || state.refill.is_given_up()).await;
    }

    /// Never returns if the log has a block that these ancestors of its newest ones rule out, as a wrong
    /// backup leaves it. To halt instead would stop the whole network for one wrong copy.
    pub async fn stop_if_mixed(&self, ancestry: &[(Header, impl Sized)]) {
        let own = ancestry.iter().map(|(header, _)| (header.height, header.hash()));
        // A liar can go on down to genesis, which has no parent.
        let lowest = ancestry.last().filter(|(lowest, _)| lowest.height > Height::GENESIS);
        let parent = lowest.map(|(lowest, _)| (lowest.height.minus(1), lowest.parent));
        for (height, hash) in Vec::from_iter(own.chain(parent)) {
            if self.store.header(height).await.is_some_and(|(stored, _)| stored.hash() != hash) {
                self.host.fail(format_args!(
                    "block {height} in the data folder is of another chain than its newest blocks. \
                     Move the folder aside, and restore only a backup of this chain"
                ));
                return pending().await;
            }
        }
    }

    /// Fills the file from the top down. Each round begins at the newest block, so that a long way
    /// down cannot keep it from the headers that are about to be pruned.
    async fn run(self) {
        let host = &self.host;
        let (mut mark, mut synced_at, mut is_synced) = (self.file.mark().await, host.clock(), true);
        loop {
            let began = host.clock();
            let top = self.store.history().map_or(Height::GENESIS, |run| *run.end());
            let round = loop {
                let round = self.extend(top, &mut mark).await;
                is_synced &= round != FillRound::Fetched;
                if round != FillRound::Fetched || host.since(began) >= limits::LINEAGE_SYNC_INTERVAL
                {
                    break round;
                }
            };
            self.state.update(|state| state.refill.record(round));
            if !is_synced && host.since(synced_at) >= limits::LINEAGE_SYNC_INTERVAL {
                let whole = self.linked_header(self.state.read(State::whole_to)).await;
                self.file.sync(whole.as_ref()).await;
                (synced_at, is_synced) = (host.clock(), true);
            }
            if round != FillRound::Fetched {
                host.sleep(limits::BACKFILL_PAUSE).await;
            }
        }
    }

    /// Links some of the highest headers up to `top` that are not linked. An earlier run's `mark`, if it
    /// is among them, links all that are below it.
    async fn extend(&self, top: Height, mark: &mut Option<Header>) -> FillRound {
        let highest_gap = |state: &State| state.linked.gaps(&(1..top.next().0)).last();
        let Some(gap) = self.state.read(highest_gap) else { return FillRound::NoGaps };
        let highest = Height(gap.end - 1);
        let hash = match highest == top {
            true => self.store.header(top).await.map(|(header, _)| header.hash()),
            false => self.linked_header(highest.next()).await.map(|child| child.parent),
        };
        let Some(hash) = hash else {
            // The damage may go on upwards, and each round would otherwise find only one more header of it.
            let above = top.min(highest.plus(limits::FETCH_ANCESTORS_MAX.into()));
            self.in_file(above, above.above(highest)).await;
            return FillRound::Failed;
        };
        let marked = mark.as_ref().map(|mark| mark.height.0).filter(|height| gap.contains(height));
        let count = gap.end - marked.unwrap_or(gap.start);
        let Some(ancestry) = self.ancestry(highest, hash, count).await else {
            let heard = self.peers.validators().filter(|&peer| !self.peers.is_silent(peer)).count();
            return if heard < self.peers.epoch().quorum() {
                FillRound::Failed
            } else {
                FillRound::Empty
            };
        };
        self.stop_if_mixed(&ancestry).await;
        let headers = Vec::from_iter(ancestry.into_iter().map(|(header, _)| header));
        self.file.write(&headers).await;
        let lowest = headers.last().expect("there is at least one");
        let mut linked_from = lowest.height.0;
        if mark.take_if(|mark| mark.height == lowest.height).is_some_and(|mark| mark == *lowest) {
            self.compare_older_runs(lowest.height).await;
            linked_from = 1;
        }
        self.state.update(|state| state.linked.insert(linked_from..gap.end));
        FillRound::Fetched
    }

    /// The log may have been given other files since the headers up to `mark` were compared with it.
    /// Its runs are linked in themselves, so the last block of each is enough.
    async fn compare_older_runs(&self, mark: Height) {
        for run in self.store.runs(Height(1)).into_iter().filter(|run| *run.end() < mark) {
            self.stop_if_mixed(&self.in_file(*run.end(), 1).await).await;
        }
    }

    async fn linked_header(&self, height: Height) -> Option<Header> {
        if !self.state.read(|state| state.linked.contains(&height.0)) {
            return None;
        }
        self.in_file(height, 1).await.pop().map(|(header, _)| header)
    }

    /// As far down as they are sound. Those that are not will be written again.
    async fn in_file(&self, top: Height, count: u64) -> Ancestry {
        let was_linked = self.state.read(|state| state.linked.clone());
        let slots = self.file.read(top, count).await;
        let is_sound =
            |height: &u64| slots.get((top.0 - height) as usize).is_some_and(Option::is_some);
        let heights = (1..=top.0).rev().take(if slots.is_empty() { 1 } else { slots.len() });
        for lost in heights.filter(|height| was_linked.contains(height) && !is_sound(height)) {
            self.state.update(|state| state.linked.remove(lost..lost + 1));
        }
        slots.into_iter().map_while(|header| Some((header?, None))).collect()
    }

    async fn in_store(&self, top: Height, count: u64) -> Ancestry {
        let mut headers = Vec::new();
        for height in (1..=top.0).rev().take(count.min(limits::FETCH_HEADERS_MAX.into()) as usize) {
            let Some((header, _)) = self.store.header(Height(height)).await else { break };
            headers.push((header, None));
        }
        headers
    }
}
