use std::{future::ready, num::NonZeroU8, time::Duration};

use commonware_macros::select;
use futures::FutureExt;
use tollway_host::{
    disk::{File, Io, partition},
    testing::Testbed,
};
use tollway_p2p::testing::{ScriptedPeers, ancestors_in};
use tollway_protocol::{Block, Timestamp};
use tollway_store::testing::store_with;

use super::*;
use crate::testing::empty_chain;

/// The simulated disk never makes a caller wait, and so never lets one be dropped.
struct Slow(Host, Box<dyn Disk>);

impl Disk for Slow {
    fn open<'a>(&'a self, name: &'a [u8]) -> Io<'a, (Arc<dyn File>, u64)> {
        self.0.sleep(limits::COMPARISON_INTERVAL / 4).then(|()| self.1.open(name)).boxed()
    }

    fn remove<'a>(&'a self, name: &'a [u8]) -> Io<'a, ()> {
        self.1.remove(name)
    }

    fn names(&self) -> Io<'_, Vec<Vec<u8>>> {
        self.1.names()
    }
}

/// An empty node has no block to tell the chains apart by.
#[test]
fn after_a_choice_an_empty_node_takes_no_snapshot_from_before_it() {
    Testbed::run(4, 3, async |bed| {
        let choice = Choice {
            slice: None,
            handover_view: None,
            number: NonZeroU8::MIN,
            height: Height(10),
            hash: Hash::ZERO,
        };
        let store = Store::open(bed.context(), bed.host.clone(), bed.spec.clone(), None).await;
        let (peers, chain) = (bed.peers(|_, _| ready(None)), empty_chain(&bed));
        let folder = |name| partition(bed.context(), name);
        let conflicts =
            Conflicts::start(folder, &bed.host, &bed.spec, &peers, &store, &chain, Some(choice));
        let conflicts = conflicts.await;
        let carrier = |view| {
            bed.finality(Header {
                height: Height(50),
                view,
                time: Timestamp(1),
                ..bed.spec.genesis_header()
            })
        };
        assert_eq!(conflicts.may_skip_to(&carrier(60)).await, Err(Untied::OtherChain));
        assert_eq!(conflicts.may_skip_to(&carrier(choice.view() + 60)).await, Ok(()));
    });
}

/// The fetch of a snapshot can be dropped at any moment, also just after it has halted the node.
#[test]
fn a_conflict_met_just_before_a_snapshot_is_remembered_after_a_restart() {
    Testbed::run(4, 3, async |bed| {
        let [ours, theirs] = [0, 1].map(|fork| bed.headers(1, fork).remove(1));
        let store = store_with(&bed, std::slice::from_ref(&ours)).await;
        let start = async |run| {
            let peers = bed.peers(|_, _| ready(None));
            // The first run's tasks live on, and a file can be open only once.
            let name = |name| if name == lineage::PARTITION { run } else { name };
            let slow = |it| Slow(bed.host.clone(), partition(bed.context(), name(it)));
            let folder = |name| Box::new(slow(name)) as _;
            Conflicts::start(folder, &bed.host, &bed.spec, &peers, &store, &empty_chain(&bed), None)
                .await
        };
        let (node, carrier) = (start("first").await, bed.finality(theirs));
        select! {
            () = node.until_halted() => {},
            outcome = node.may_skip_to(&carrier) => assert_eq!(outcome, Err(Untied::OtherChain)),
        }
        bed.host.sleep(limits::COMPARISON_INTERVAL / 2).await;
        let restarted = start("second").await;
        assert!(restarted.is_halted());
        assert_eq!(restarted.finalized.get().unwrap().proposal.payload, ours.hash().into());
    });
}

/// A node that has only the block `ours`, among validators 1 to 3 that have these chains' headers.
async fn node_with(
    bed: &Testbed,
    ours: &Header,
    choice: Option<Choice>,
    chains: [Option<Vec<Header>>; 3],
) -> Conflicts {
    let store = store_with(bed, std::slice::from_ref(ours)).await;
    let peers = bed.peers(move |peer, request| {
        ready(chains[peer.index() - 1].as_ref().and_then(|chain| ancestors_in(chain, &request)))
    });
    let folder = |name| partition(bed.context(), name);
    Conflicts::start(folder, &bed.host, &bed.spec, &peers, &store, &empty_chain(bed), choice).await
}

/// The node has block 20 of chain 0. Any other chain is named by the height at which it leaves that one.
#[test]
fn a_node_leaves_its_blocks_for_a_snapshot_only_if_hashes_lead_from_it_to_them() {
    const TOP: usize = 2500;
    let (other, unknown) = (Err(Untied::OtherChain), Err(Untied::NoHeaders));
    for (case, offered, held, expected) in [
        ("all are silent", 0, [None, None, None], unknown),
        ("one has the headers", 0, [None, None, Some(0)], Ok(())),
        ("the others show a fork's", 0, [Some(5), Some(0), Some(20)], Ok(())),
        ("it differs only above the node's blocks", 21, [Some(21); 3], Ok(())),
        ("it differs from the node's last block", 20, [Some(20); 3], other),
        ("it differs from an earlier one", 5, [None, Some(5), None], other),
        ("only the node's own chain is shown", 20, [Some(0); 3], unknown),
    ] {
        Testbed::run(4, 3, async |bed| {
            let chains = held.map(|fork| fork.map(|fork| bed.headers(TOP, fork)));
            let node = node_with(&bed, &bed.headers(20, 0)[20], None, chains).await;
            let carrier = bed.finality(bed.headers(TOP, offered).remove(TOP));
            assert_eq!(node.may_skip_to(&carrier).await, expected, "{case}");
            assert_eq!(node.is_halted(), expected == other, "{case}");
        });
    }
}

#[test]
fn headers_that_come_only_now_and_then_still_tie_a_snapshot_to_the_nodes_blocks() {
    const TOP: usize = 5 * tollway_history::limits::FETCH_ANCESTORS_MAX as usize;
    for (fork, expected) in [(0, Ok(())), (20, Err(Untied::OtherChain))] {
        Testbed::run(4, 3, async |bed| {
            let (chain, answers) = (bed.headers(TOP, fork), Watch::new(0));
            let store = store_with(&bed, &bed.headers(20, 0)[1..]).await;
            let (carrier, left) = (bed.finality(chain[TOP].clone()), answers.clone());
            let peers = bed.peers(move |_, request| {
                let answer = ancestors_in(&chain, &request);
                let answer = answer.filter(|_| left.replace(0) > 0);
                ready(answer.or(Some(Response::Nothing)))
            });
            let folder = |name| partition(bed.context(), name);
            let node = Conflicts::start(
                folder,
                &bed.host,
                &bed.spec,
                &peers,
                &store,
                &empty_chain(&bed),
                None,
            )
            .await;
            let mut outcomes = Vec::new();
            for _ in 0..5 {
                answers.set(1);
                outcomes.push(node.may_skip_to(&carrier).await);
            }
            assert_eq!(outcomes.last(), Some(&expected), "{outcomes:?}");
        });
    }
}

/// The node has block 20, and peers take a second over each request for headers.
#[test]
fn a_quorum_of_witnesses_spares_the_headers_in_between_and_no_fewer_do() {
    const REQUESTS: u64 = 8;
    const TOP: usize = REQUESTS as usize * tollway_history::limits::FETCH_ANCESTORS_MAX as usize;
    for (fork, witnesses, expected, is_quick) in [
        (0, 3, Ok(()), true),
        (0, 2, Ok(()), false),
        // Twice as many liars as may be.
        (20, 2, Err(Untied::OtherChain), false),
    ] {
        Testbed::run(4, 3, async |bed| {
            let (chain, own) = (bed.headers(TOP, fork), bed.headers(20, 0));
            let (carrier, host) = (bed.finality(chain[TOP].clone()), bed.host.clone());
            let blocks = [&own[20], &chain[TOP]].map(|header| (header.height, header.hash()));
            let peers = bed.peers(move |peer, request| match request {
                Request::OneChain(asked) if asked == blocks && peer.index() <= witnesses => {
                    ready(Some(Response::OneChain)).boxed()
                }
                Request::Ancestors { .. } => {
                    let answer = ancestors_in(&chain, &request);
                    host.sleep(Duration::from_secs(1)).map(|()| answer).boxed()
                }
                _ => ready(Some(Response::Nothing)).boxed(),
            });
            let (store, chain) = (store_with(&bed, &own[1..]).await, empty_chain(&bed));
            let folder = |name| partition(bed.context(), name);
            let node =
                Conflicts::start(folder, &bed.host, &bed.spec, &peers, &store, &chain, None).await;
            let began = bed.host.clock();
            assert_eq!(node.may_skip_to(&carrier).await, expected);
            assert_eq!(node.is_halted(), expected.is_err());
            let seconds = bed.host.since(began).as_secs();
            assert!(if is_quick { seconds == 0 } else { seconds >= REQUESTS }, "{seconds} s");
        });
    }
}

#[test]
fn a_node_is_a_witness_only_of_blocks_that_it_has_linked() {
    for has_headers in [true, false] {
        Testbed::run(4, 3, async |bed| {
            let (chain, other) = (bed.headers(900, 0), bed.headers(900, 10));
            let store = store_with(&bed, &[&chain[1..=30], &chain[890..]].concat()).await;
            let served = Some(chain.clone()).filter(|_| has_headers);
            let peers = bed.peers(move |_, request| {
                let answer = served.as_ref().and_then(|chain| ancestors_in(chain, &request));
                ready(answer.or(Some(Response::Nothing)))
            });
            let disk = partition(bed.context(), lineage::PARTITION);
            let lineage = Lineage::start(&bed.host, &bed.spec, &peers, &store, disk).await;
            lineage.until_refilled().await;
            let links =
                |blocks: [&Header; 2]| lineage.links(blocks.map(|it| (it.height, it.hash())));
            assert!(links([&chain[892], &chain[900]]).await);
            assert_eq!(links([&chain[20], &chain[900]]).await, has_headers);
            assert_eq!(links([&chain[20], &chain[500]]).await, has_headers);
            assert!(
                !links([&other[20], &chain[900]]).await && !links([&chain[5], &other[900]]).await
            );
            assert!(!links([&chain[900], &chain[892]]).await);
        });
    }
}

/// As when it was wiped, and then stopped while it replayed the chosen chain.
#[test]
fn blocks_from_before_a_choice_are_tied_to_the_chosen_chain_by_their_hashes() {
    for (own_fork, expected) in [(0, Ok(())), (3, Err(Untied::OtherChain))] {
        Testbed::run(4, 3, async |bed| {
            let mut chain = bed.headers(91, 0);
            let choice = Choice {
                slice: None,
                handover_view: None,
                number: NonZeroU8::MIN,
                height: Height(90),
                hash: chain[90].hash(),
            };
            chain[91].view = choice.view();
            let carrier = bed.finality(chain[91].clone());
            let ours = &bed.headers(4, own_fork)[4];
            let node = node_with(&bed, ours, Some(choice), [None, Some(chain), None]).await;
            let abandoned = bed.finality(bed.headers(95, 2).remove(95));
            assert_eq!(node.may_skip_to(&abandoned).await, Err(Untied::OtherChain));
            assert!(!node.is_halted());
            assert_eq!(node.may_skip_to(&carrier).await, expected);
            assert_eq!(node.is_halted(), expected.is_err());
        });
    }
}

#[test]
fn a_peers_block_is_compared_with_the_header_that_outlives_this_nodes_own() {
    Testbed::run(4, 3, async |bed| {
        let chain = bed.headers(900, 0);
        let node = node_with(&bed, &chain[900], None, [Some(chain.clone()), None, None]).await;
        node.lineage.until_refilled().await;
        for height in [1, 30, 899, 900] {
            node.answer_comparison(PeerId(1), bed.finality(chain[height].clone())).await;
            assert!(!node.is_halted(), "{height}");
        }
        node.answer_comparison(PeerId(1), bed.finality(bed.headers(40, 40).remove(40))).await;
        assert!(node.is_halted());
    });
}

#[test]
fn a_node_that_skips_its_open_block_halts_for_a_header_that_cannot_close_it_and_shows_its_slice() {
    Testbed::run(4, 3, async |bed| {
        let genesis = bed.spec.genesis_header();
        let child = |view, time| {
            Block::seal(&genesis, view, Timestamp(time), genesis.carried, vec![], vec![])
        };
        let slice = Arc::new(Slice::of(child(1, 500), 1));
        let (proof, shown) = (bed.finality(slice.header().clone()), Watch::new(0));
        let (own, count) = (proof.clone(), shown.clone());
        let peers = bed.peers(move |_, request| {
            if matches!(request, Request::Compare(proof) if *proof == own) {
                count.update(|count| *count += 1);
            }
            ready(None)
        });
        let store = Store::open(bed.context(), bed.host.clone(), bed.spec.clone(), None).await;
        let (folder, chain) = (|name| partition(bed.context(), name), empty_chain(&bed));
        let conflicts =
            Conflicts::start(folder, &bed.host, &bed.spec, &peers, &store, &chain, None).await;
        conflicts.keep_slice(slice, &proof).await;

        let far = Header { height: Height(50), ..child(60, 25_000).header().clone() };
        assert_eq!(conflicts.tie(&[(far, None)]).await, Ok(()));
        bed.host.sleep(limits::COMPARISON_INTERVAL / 2).await;
        assert_eq!(shown.get(), 3);

        assert!(conflicts.fits_own_chain(&[(child(2, 500).header().clone(), None)]).await);
        assert!(!conflicts.fits_own_chain(&[(child(2, 501).header().clone(), None)]).await);
        assert!(conflicts.is_halted());
    });
}

/// An answer that is longer than its request allows is dropped.
#[test]
fn the_longest_proof_that_the_block_log_gives_is_taken_as_an_answer() {
    Testbed::run(4, 3, async |bed| {
        let headers = bed.headers(limits::STORE_DESCENDANTS_MAX + 1, 0);
        let last = bed.finality(headers.last().unwrap().clone());
        let (header, descendants) = (headers[1].clone(), headers[2..].into());
        let answer = Response::Compared(Finality { header, descendants, ..last.clone() }.into());
        let peers = bed.peers(move |_, _| ready(Some(answer.clone())));
        for request in [Request::Compare(last.into()), Request::Boundary(1)] {
            let answer = peers.ask(PeerId(1), request, limits::FETCH_TIMEOUT).await;
            assert!(matches!(answer, Some(Response::Compared(_))));
        }
    });
}
