//! Which blocks this node has to keep, and which of those it lacks.
//!
//! Pruning, backfill, refusals, the status and the metrics all ask here. So a block is called
//! `pruned` only if the node will not fetch it.

use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

use futures::future::join_all;
use tollway_core::sync::{Archive, first_unarchived, held_by_honest};
use tollway_protocol::{ChainSpec, Height, Timestamp, Transfer};

use super::Snapshots;
use crate::{
    Setup, Watch, limits,
    p2p::{PeerId, Peers, Request, Response},
    store::{Search, Store},
};

#[derive(Clone)]
pub struct Retention {
    store: Store,
    /// `None` keeps every block.
    period: Option<Duration>,
    block_interval: Duration,
    first_height: Height,
    /// The lowest expired block that this validator keeps because no follower holds it.
    held_here: Watch<Option<Height>>,
    /// The lowest that other validators keep for that reason. This one has to keep it too, or wiping
    /// them one by one would lose it.
    held_elsewhere: Watch<Option<Height>>,
    /// What each follower last said that it holds.
    last_archives: Watch<BTreeMap<PeerId, Archive>>,
}

impl Retention {
    pub fn new(store: Store, setup: &Setup) -> Self {
        let rules = setup.spec.epoch_at(store.next_height()).rules();
        let needed = setup.spec.longest_lifetime() + limits::RETENTION_SLACK;
        Self {
            store,
            period: setup.retention.map(|period| period.max(needed)),
            block_interval: rules.block_interval(),
            first_height: setup.first_height.max(Height(1)),
            held_here: Watch::default(),
            held_elsewhere: Watch::default(),
            last_archives: Watch::default(),
        }
    }

    /// The lowest block that has not outlived the period. `None` keeps all.
    ///
    /// A block has to be that old by the chain's time and also by the number of blocks since, because
    /// nobody could fetch it or ask about it while the chain stood still. It goes by the store, which
    /// knows its newest block even while the chain is being loaded.
    pub fn first_unexpired(&self) -> Option<Height> {
        let (period, top) = (self.period?, *self.store.history()?.end());
        let by_time = self.store.lowest_since(self.store.history_reach()?.minus(period));
        let by_count = top.minus(period.div_duration_f64(self.block_interval) as u64);
        Some(by_time.min(by_count).max(Height(1)))
    }

    /// Whether a block of this time or an earlier one may be among those to keep.
    fn covers_time(&self, time: Timestamp) -> bool {
        let first_later = self.store.height_at(time.plus(Duration::from_millis(1)));
        first_later.is_none_or(|height| height > self.floor())
    }

    /// What the store says of each transfer, or `None` where that may yet change.
    ///
    /// It is final once the unbroken history reaches a block later than the transfer's expiry,
    /// unless a block that could hold it may still be fetched.
    pub async fn search(&self, transfers: &[Transfer], lifetime: Duration) -> Vec<Option<Search>> {
        // Read before the search, so that the search takes in every block up to this one.
        let reach = self.store.history_reach().unwrap_or_default();
        let (losses, had_gaps) = (self.store.losses(), !self.gaps().is_empty());
        let found = self.store.find_all(transfers).await;
        // Damage may be found and repaired during the search, and show as a gap at neither end of it.
        let has_gaps = had_gaps || !self.gaps().is_empty() || self.store.losses() != losses;
        let is_final = |(transfer, found): (&Transfer, Search)| {
            let is_above_floor =
                || self.store.lowest_since(transfer.expires_at.minus(lifetime)) >= self.floor();
            let may_be_fetched = found == Search::Pruned
                && self.covers_time(transfer.expires_at)
                && (has_gaps || is_above_floor());
            (transfer.expires_at < reach && !may_be_fetched).then_some(found)
        };
        transfers.iter().zip(found).map(is_final).collect()
    }

    /// The lowest block that the node has to keep, whether or not it has it.
    pub fn floor(&self) -> Height {
        let unexpired = self.first_unexpired().unwrap_or_default();
        self.held_elsewhere.get().unwrap_or(unexpired).min(unexpired).max(self.first_height)
    }

    /// The committed blocks that the node has to keep and lacks, ascending.
    pub fn gaps(&self) -> Vec<RangeInclusive<Height>> {
        self.store.gaps(self.floor())
    }

    pub fn missing_blocks(&self) -> u64 {
        self.gaps().iter().map(|gap| gap.end().next().above(*gap.start())).sum()
    }

    /// How many expired blocks this validator keeps because no follower holds the first of them.
    pub fn held_blocks(&self) -> u64 {
        let held = self.held_here.get().zip(self.first_unexpired());
        held.map_or(0, |(first, unexpired)| unexpired.above(first))
    }

    pub fn held_from(&self) -> Option<Height> {
        self.held_here.get()
    }

    /// What it tells other validators that it would keep for the followers. Unexpired blocks count, since
    /// the asker's retention may be shorter. One that keeps all says nothing: no pruning disk has room for that.
    pub fn claim(&self) -> Option<Height> {
        self.held_here.get().or_else(|| self.period.and(self.store.lowest(Height(1))))
    }

    pub fn archive(&self) -> Archive {
        let runs = self.store.runs(Height(1)).into_iter().take(limits::ARCHIVE_RUNS_MAX);
        Archive {
            floor: self.floor(),
            runs: runs.map(RangeInclusive::into_inner).collect(),
            prunes: self.period.is_some(),
        }
    }

    /// Keeps what has not expired, what the followers lack, and whatever a start from any kept snapshot
    /// would need. A validator asks the followers each time, since one may have lost its disk.
    pub async fn prune(&self, peers: &Peers, spec: &ChainSpec, snapshots: &Snapshots) {
        let Some(unexpired) = self.first_unexpired() else { return };
        self.ask_what_is_held(peers, spec).await;
        let oldest_snapshot = snapshots.heights().first().copied().unwrap_or_default();
        let held = [self.held_here.get(), self.held_elsewhere.get()].into_iter().flatten();
        self.store.prune(held.fold(unexpired.min(oldest_snapshot), Height::min).minus(1)).await;
    }

    /// Finds out which expired blocks the followers lack. False if other validators may keep some for
    /// them, and too few have said.
    pub async fn ask_what_is_held(&self, peers: &Peers, spec: &ChainSpec) -> bool {
        let unexpired = self.first_unexpired().unwrap_or_default();
        if !peers.is_validator(peers.me()) || unexpired <= Height(1) {
            return true;
        }
        let (validators, followers): (Vec<_>, Vec<_>) =
            peers.others().partition(|&peer| peers.is_validator(peer));
        let ask_follower = |peer| self.archive_of(peers, peer);
        let archives = join_all(followers.iter().copied().map(ask_follower)).await;
        // Silence makes this validator keep what it has, but not fetch again what it has let go.
        let last_known: Vec<_> = self.last_archives.update(|last| {
            let answers = followers.iter().zip(&archives);
            last.extend(answers.filter_map(|(&peer, archive)| Some((peer, archive.clone()?))));
            followers.iter().map(|peer| last.get(peer).cloned()).collect()
        });
        let first_from = |lowest| first_unarchived(lowest..=unexpired.minus(1), &archives);
        // No follower can get a block from this validator that it lacks too.
        let mut held = first_from(Height(1));
        while let Some(wanted) = held
            && let next = self.store.lowest(wanted)
            && next != held
        {
            held = next.and_then(first_from);
        }
        self.held_here.set(held);
        if first_from(Height(1)).is_none() {
            self.held_elsewhere.set(None);
            return true;
        }

        let ask_validator = async |peer: PeerId| match peers
            .ask(peer, Request::HeldFrom, limits::OFFERS_TIMEOUT)
            .await?
        {
            Response::HeldFrom(height) => Some(height),
            _ => None,
        };
        let answers = join_all(validators.into_iter().map(ask_validator)).await;
        let answers: Vec<_> = answers.into_iter().flatten().collect();
        let epoch = spec.epoch_at(self.store.next_height());
        let has_quorum = answers.len() + 1 >= epoch.quorum();
        if has_quorum {
            let claims = answers.into_iter().flatten().collect();
            let wanted = |claim| first_unarchived(claim..=unexpired.minus(1), &last_known);
            self.held_elsewhere.set(held_by_honest(claims, epoch.faults()).and_then(wanted));
        }
        has_quorum
    }

    /// What a follower holds, if it shows that those blocks are this node's. One that returns on another
    /// chain has the same heights, and answers for a while before it notices and halts.
    async fn archive_of(&self, peers: &Peers, follower: PeerId) -> Option<Archive> {
        let ask = |request| peers.ask(follower, request, limits::OFFERS_TIMEOUT);
        let Response::Archive(archive) = ask(Request::Archive).await? else { return None };
        let own = self.store.runs(Height(1));
        let heights = archive.heights_to_compare(&own).into_iter();
        let shared = heights.map(|top| (top, Request::Headers { top, count: 1 }));
        // It still has the headers of what it has pruned.
        let pruned = own.last().filter(|_| archive.has_pruned_past(&own)).map(|run| *run.end());
        let pruned = pruned.map(|top| (top, Request::Ancestors { top, count: 1 }));
        for (top, request) in shared.take(limits::ARCHIVE_RUNS_COMPARED).chain(pruned) {
            let Response::Headers(headers) = ask(request).await? else { return None };
            let ((theirs, _), (ours, _)) = (headers.first()?, self.store.header(top).await?);
            if *theirs != ours {
                return None;
            }
        }
        Some(archive)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tollway_protocol::{Block, Header};

    use super::*;
    use crate::testbed::{Testbed, ancestors_in};

    #[test]
    fn time_for_which_the_chain_stood_still_expires_no_block() {
        Testbed::run(4, 3, async |bed| {
            let store = Store::open(bed.context(), bed.host.clone(), bed.spec.clone(), None).await;
            let block_interval = Duration::from_secs(1);
            let retention = Retention {
                store: store.clone(),
                period: Some(10 * block_interval),
                block_interval,
                first_height: Height(1),
                held_here: Watch::default(),
                held_elsewhere: Watch::default(),
                last_archives: Watch::default(),
            };
            let mut top: Header = bed.spec.genesis_header();
            // So many blocks, so far apart, and then the lowest to keep.
            for (blocks, apart_ms, floor) in
                [(30, 1000, 20), (1, 3_600_000, 21), (9, 1000, 30), (1, 1000, 31), (30, 1, 32)]
            {
                for _ in 0..blocks {
                    let time = top.time.plus(Duration::from_millis(apart_ms));
                    let block = Block::seal(&top, top.view + 1, time, top.carried, vec![], vec![]);
                    top = block.header().clone();
                    store.put(Arc::new(block)).await;
                    store.commit(&top, None).await;
                }
                assert_eq!(retention.floor(), Height(floor), "at block {}", top.height);
            }
        });
    }

    type Runs<'a> = &'a [(usize, usize)];

    /// What a validator with the runs `own` of a chain of 40 blocks holds for its only follower, which
    /// has the blocks `archived`.
    async fn held_for(bed: &Testbed, own: Runs<'_>, archived: &[&[Header]]) -> Option<Height> {
        held_with_floor(bed, own, archived, &[], Height(1), false).await
    }

    /// The follower also has the headers of its `whole_chain`.
    async fn held_with_floor(
        bed: &Testbed,
        own: Runs<'_>,
        archived: &[&[Header]],
        whole_chain: &[Header],
        floor: Height,
        prunes: bool,
    ) -> Option<Height> {
        let chain = bed.headers(40, 0);
        let own = own.iter().flat_map(|&(first, last)| chain[first..=last].to_vec());
        let store = bed.store_with(&Vec::from_iter(own)).await;
        let ends = |run: &&[Header]| (run[0].height, run[run.len() - 1].height);
        let runs = archived.iter().map(ends).collect();
        let (archive, blocks) = (Archive { floor, runs, prunes }, archived.concat());
        let whole_chain = whole_chain.to_vec();
        let peers = bed.peers_of(PeerId(0), true, move |_, request| {
            std::future::ready(Some(match request {
                Request::Archive => Response::Archive(archive.clone()),
                Request::Headers { top, count: 1 } => {
                    let found = blocks.iter().filter(|header| header.height == top);
                    Response::Headers(found.map(|header| (header.clone(), None)).collect())
                }
                _ => ancestors_in(&whole_chain, &request).unwrap_or(Response::HeldFrom(None)),
            }))
        });
        let retention = Retention {
            store,
            period: Some(Duration::ZERO),
            block_interval: Duration::from_secs(1),
            first_height: Height(1),
            held_here: Watch::default(),
            held_elsewhere: Watch::default(),
            last_archives: Watch::default(),
        };
        assert!(retention.first_unexpired() > Some(Height(25)));
        retention.ask_what_is_held(&peers, &bed.spec).await;
        retention.held_from()
    }

    #[test]
    fn a_validator_holds_nothing_for_a_follower_on_account_of_blocks_that_it_lacks_itself() {
        let whole = [(1, 5), (20, 40)];
        for (archived, held) in
            [(whole, None), ([(1, 5), (22, 40)], Some(20)), ([(3, 5), (20, 40)], Some(1))]
        {
            Testbed::run(4, 3, async |bed| {
                let chain = bed.headers(40, 0);
                let runs = archived.map(|(first, last)| &chain[first..=last]);
                assert_eq!(held_for(&bed, &whole, &runs).await, held.map(Height), "{archived:?}");
            });
        }
    }

    /// The lowest block that a validator with the last few of 40 wants, if the others have all of them
    /// and this retention. For each round, `archived` has the follower's last block, if it answers.
    fn assert_floor(others_keep: Option<Duration>, archived: &[Option<u64>], floor: u64) {
        Testbed::run(4, 3, async |bed| {
            let keeping = |store, period| Retention {
                store,
                period,
                block_interval: Duration::from_secs(1),
                first_height: Height(1),
                held_here: Watch::default(),
                held_elsewhere: Watch::default(),
                last_archives: Watch::default(),
            };
            let store = bed.store_with(&bed.headers(40, 0)[1..]).await;
            let claim = keeping(store.clone(), others_keep).claim();
            store.prune(Height(38)).await;
            let retention = keeping(store, Some(Duration::ZERO));
            for &archived in archived {
                let peers = bed.peers_of(PeerId(0), true, move |_, request| {
                    std::future::ready(match request {
                        Request::Archive => archived.map(|last| {
                            let runs = vec![(Height(1), Height(last))];
                            Response::Archive(Archive { floor: Height(1), runs, prunes: false })
                        }),
                        _ => Some(Response::HeldFrom(claim)),
                    })
                });
                assert!(retention.ask_what_is_held(&peers, &bed.spec).await);
            }
            assert_eq!(retention.floor(), Height(floor), "it wants other blocks");
        });
    }

    const LONG: Option<Duration> = Some(Duration::from_secs(100));

    #[test]
    fn a_wiped_validator_wants_the_unarchived_blocks_that_others_have_not_yet_expired() {
        assert_floor(LONG, &[None], 1);
        assert_floor(LONG, &[Some(9)], 10);
    }

    #[test]
    fn a_follower_that_falls_silent_has_no_validator_fetch_what_it_held() {
        assert_floor(LONG, &[Some(30), None], 31);
        assert_floor(LONG, &[Some(30), Some(9), None], 10);
    }

    #[test]
    #[should_panic(expected = "it wants other blocks")]
    fn known_bug_a_wiped_validator_wants_unarchived_blocks_from_those_that_keep_all() {
        assert_floor(None, &[None], 1);
    }

    /// The follower has lost its disk, and the blocks below 38 may not fit on this one's.
    #[test]
    #[should_panic(expected = "it wants other blocks")]
    fn known_bug_a_validator_does_not_fetch_again_what_a_longer_retention_keeps() {
        assert_floor(LONG, &[Some(37), Some(1)], 38);
    }

    #[test]
    fn a_follower_of_another_chain_releases_no_block() {
        // The validator's blocks, the follower's runs each with the height of its fork, and what is held.
        type Forked<'a> = &'a [(usize, usize, u64)];
        let cases: [(Runs, Forked, Option<u64>); 7] = [
            (&[(1, 40)], &[(1, 60, 0)], None),
            (&[(1, 40)], &[(1, 60, 10)], Some(1)),
            (&[(1, 40)], &[(1, 30, 30)], Some(1)),
            (&[(15, 40)], &[(1, 60, 10)], Some(15)),
            (&[(1, 12), (35, 40)], &[(1, 30, 10)], Some(1)),
            (&[(1, 12), (20, 40)], &[(1, 12, 10), (20, 60, 0)], Some(1)),
            (&[(20, 40)], &[(1, 12, 0), (20, 60, 0)], None),
        ];
        for (own, archived, held) in cases {
            Testbed::run(4, 3, async |bed| {
                let run = |&(first, last, fork)| bed.headers(last, fork).split_off(first);
                let runs: Vec<_> = archived.iter().map(run).collect();
                let runs: Vec<_> = runs.iter().map(Vec::as_slice).collect();
                assert_eq!(held_for(&bed, own, &runs).await, held.map(Height), "{archived:?}");
            });
        }
    }

    #[test]
    fn a_follower_that_has_pruned_its_way_past_this_chain_releases_no_block() {
        // The follower's floor and last block, the height of its fork, whether it prunes, and what is held.
        for (first, last, fork, prunes, held) in [
            (50, 60, 10, true, Some(1)),
            (50, 60, 0, true, None),
            (35, 60, 10, true, Some(1)),
            (35, 60, 0, true, None),
            (50, 60, 0, false, None),
        ] {
            Testbed::run(4, 3, async |bed| {
                let (chain, floor) = (bed.headers(last, fork), Height(first as u64));
                let runs = [&chain[first..]];
                let found = held_with_floor(&bed, &[(1, 40)], &runs, &chain, floor, prunes).await;
                assert_eq!(found, held.map(Height), "from {first}, forked at {fork}");
            });
        }
    }
}
