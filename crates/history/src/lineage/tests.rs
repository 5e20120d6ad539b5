use std::{future::ready, time::Duration};

use tollway_host::{disk::partition, testing::Testbed};
use tollway_p2p::testing::{ScriptedPeers, ancestors_in};
use tollway_store::testing::{commit_to, store_with};

use super::*;

const TOP: usize = 2500;

/// Long enough for whatever is going to happen.
const SETTLING: Duration = Duration::from_secs(60);

/// Peers that have `chain`, and answer at once.
fn peers_with(bed: &Testbed, chain: &[Header]) -> Peers {
    let chain = chain.to_vec();
    bed.peers(move |_, request| ready(ancestors_in(&chain, &request)))
}

async fn start(bed: &Testbed, peers: &Peers, store: &Store) -> Lineage {
    let disk = partition(bed.context(), PARTITION);
    Lineage::start(&bed.host, &bed.spec, peers, store, disk).await
}

/// Leaves the file as a run that had all of `chain` would.
async fn earlier_run(bed: &Testbed, chain: &[Header]) {
    let file = HeaderFile::open(&bed.host, &bed.spec, &*partition(bed.context(), PARTITION)).await;
    file.write(&Vec::from_iter(chain[1..].iter().rev().cloned())).await;
    file.sync(chain.last()).await;
    file.sync(None).await;
}

async fn assert_has(lineage: &Lineage, chain: &[Header]) {
    for header in chain {
        assert_eq!(lineage.header(header.height).await.as_ref(), Some(header));
    }
}

#[test]
fn headers_outlive_their_blocks() {
    Testbed::run(4, 3, async |bed| {
        let chain = bed.headers(300, 0);
        let store = store_with(&bed, &chain[1..]).await;
        let lineage = start(&bed, &peers_with(&bed, &[]), &store).await;
        bed.host.sleep(limits::RETENTION_SLACK).await;
        assert_eq!(lineage.file.mark().await.as_ref(), chain.last());
        store.prune(Height(290)).await;
        assert_has(&lineage, &chain).await;
        let Response::Headers(served) = lineage.serve(Height(200), u16::MAX).await else {
            panic!()
        };
        assert!(served.iter().map(|(header, _)| header).eq(chain[1..=200].iter().rev()));
        assert_eq!(bed.requests_sent(), 0);
    });
}

#[test]
fn a_file_that_is_lost_old_or_another_chains_is_filled_from_peers() {
    for (blocks, fork, requests) in [(0, 0, 3), (2000, 0, 1), (TOP, 0, 0), (2000, 7, 3)] {
        Testbed::run(4, 3, async |bed| {
            let chain = bed.headers(TOP, 0);
            earlier_run(&bed, &bed.headers(blocks, fork)).await;
            let store = store_with(&bed, &chain[TOP..]).await;
            let lineage = start(&bed, &peers_with(&bed, &chain), &store).await;
            lineage.until_refilled().await;
            assert_has(&lineage, &chain).await;
            assert_eq!(bed.requests_sent(), requests, "{blocks} blocks of chain {fork}");
        });
    }
}

#[test]
fn a_damaged_header_is_not_served_and_is_fetched_again() {
    Testbed::run(4, 3, async |bed| {
        let chain = bed.headers(100, 0);
        earlier_run(&bed, &chain).await;
        {
            let disk = partition(bed.context(), PARTITION);
            let (file, length) = disk.open(b"headers").await.unwrap();
            file.write_durably(length / 2, vec![7; 8].into()).await.unwrap();
        }
        let store = store_with(&bed, &chain[100..]).await;
        let lineage = start(&bed, &peers_with(&bed, &chain), &store).await;
        lineage.until_refilled().await;
        let Response::Headers(served) = lineage.serve(Height(100), 100).await else { panic!() };
        assert_eq!(served.len(), 50);
        bed.host.sleep(SETTLING).await;
        assert_has(&lineage, &chain).await;
    });
}

#[test]
fn a_long_stretch_of_damaged_headers_is_not_repaired_one_at_a_time() {
    Testbed::run(4, 3, async |bed| {
        let chain = bed.headers(TOP, 0);
        earlier_run(&bed, &chain).await;
        {
            let disk = partition(bed.context(), PARTITION);
            let (file, length) = disk.open(b"headers").await.unwrap();
            file.write_durably(length / 10, vec![0; length as usize * 8 / 10].into())
                .await
                .unwrap();
        }
        let store = store_with(&bed, &chain[TOP..]).await;
        let lineage = start(&bed, &peers_with(&bed, &chain), &store).await;
        lineage.until_refilled().await;
        lineage.serve(Height(300), 300).await;
        bed.host.sleep(SETTLING).await;
        assert_has(&lineage, &chain).await;
    });
}

#[test]
fn the_file_shows_how_far_the_chain_went_though_its_end_is_damaged() {
    Testbed::run(4, 3, async |bed| {
        let disk = |name: &str| {
            assert_eq!(name, PARTITION);
            partition(bed.context(), PARTITION)
        };
        assert_eq!(header_file_ends(disk, &bed.host, &bed.spec).await[0].0, Height::GENESIS);
        earlier_run(&bed, &bed.headers(100, 0)).await;
        assert_eq!(header_file_ends(disk, &bed.host, &bed.spec).await[0].0, Height(100));
        {
            let (file, length) = disk(PARTITION).open(b"headers").await.unwrap();
            file.write_durably(length - 4096, vec![0; 4096].into()).await.unwrap();
        }
        assert_eq!(header_file_ends(disk, &bed.host, &bed.spec).await[0].0, Height(100));
    });
}

#[test]
fn headers_that_nobody_has_end_a_refill_though_new_blocks_keep_coming() {
    Testbed::run(4, 3, async |bed| {
        let chain = bed.headers(100, 0);
        let store = store_with(&bed, &chain[50..=50]).await;
        let lineage = start(&bed, &peers_with(&bed, &[]), &store).await;
        for header in &chain[51..] {
            commit_to(&bed, &store, header).await;
            bed.host.sleep(limits::BACKFILL_PAUSE / 2).await;
        }
        assert!(
            bed.host.timeout(Duration::from_millis(1), lineage.until_refilled()).await.is_some()
        );
    });
}

#[test]
fn another_chains_blocks_below_a_gap_stop_the_node() {
    // Its own file is enough, and so are its peers'.
    for (fork, has_file) in [(0, false), (0, true), (16, false), (16, true)] {
        Testbed::run(4, 3, async |bed| {
            let chain = bed.headers(60, 0);
            if has_file {
                earlier_run(&bed, &chain).await;
            }
            let store =
                store_with(&bed, &[&bed.headers(16, fork)[1..], &chain[52..]].concat()).await;
            let peers = peers_with(&bed, if has_file { &[] } else { &chain });
            let lineage = start(&bed, &peers, &store).await;
            let is_served = bed.host.timeout(SETTLING, lineage.until_one_chain()).await.is_some();
            let failure = bed.host.timeout(SETTLING, bed.host.failure()).await;
            assert_eq!((is_served, failure.is_some()), (fork == 0, fork != 0), "{failure:?}");
        });
    }
}

#[test]
fn a_liar_that_gives_one_header_at_a_time_delays_a_long_refill_only_a_few_times() {
    const LONG: usize = 48 * limits::FETCH_ANCESTORS_MAX as usize;
    let [honest, with_liar] = [0, 1].map(|liars| {
        let mut took = Duration::ZERO;
        Testbed::run(4, 3, async |bed| {
            let chain = bed.headers(LONG, 0);
            let store = store_with(&bed, &chain[LONG..]).await;
            let host = bed.host.clone();
            let peers = bed.peers(move |peer, request| {
                let (host, mut answer) = (host.clone(), ancestors_in(&chain, &request));
                async move {
                    if let Some(Response::Headers(headers)) = &mut answer
                        && (1..=liars).contains(&peer.index())
                    {
                        headers.truncate(1);
                        host.sleep(Duration::from_millis(700)).await;
                    }
                    answer.or(Some(Response::Nothing))
                }
            });
            bed.keep_in_touch(&peers);
            bed.host.sleep(tollway_p2p::limits::PEER_SILENCE).await;
            let began = bed.host.clock();
            let lineage = start(&bed, &peers, &store).await;
            lineage.until_refilled().await;
            took = bed.host.since(began);
            assert!(lineage.header(Height(1)).await.is_some(), "the refill was given up");
        });
        took
    });
    let allowed = honest + Duration::from_millis(3200);
    assert!(with_liar <= allowed, "the liar made the refill take {with_liar:?}, not {honest:?}");
}
