use std::{future::ready, iter::successors, num::NonZeroU8, time::Duration};

use futures::FutureExt;
use tollway_core::chain::ValidBlock;
use tollway_protocol::Timestamp;

use super::{snapshots::Untied, *};
use crate::{
    disk::{File, Io, partition},
    testbed::Testbed,
};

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
        let choice = Choice { number: NonZeroU8::MIN, height: Height(10), hash: Hash::ZERO };
        let store = Store::open(bed.context(), bed.host.clone(), bed.spec.clone(), None).await;
        let (peers, chain) = (bed.peers(|_, _| ready(None)), bed.chain());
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
        assert!(!conflicts.may_skip_to(&carrier(60)).await);
        assert!(conflicts.may_skip_to(&carrier(choice.view() + 60)).await);
    });
}

/// Every peer shows the conflict at once. The first answer halts the node, so the others are
/// dealt with sooner than it, and it is the one that [`Conflicts::tie_own_blocks`] drops.
#[test]
fn a_conflict_met_just_before_a_snapshot_is_remembered_after_a_restart() {
    Testbed::run(4, 3, async |bed| {
        let first = |view| Header { height: Height(1), view, ..bed.spec.genesis_header() };
        let [ours, theirs] = [3, 4].map(|view| bed.finality(first(view)));
        let store = Store::open(bed.context(), bed.host.clone(), bed.spec.clone(), None).await;
        store.put(ValidBlock::empty(ours.header.clone()).block).await;
        store.commit(&ours.header, Some(ours.finalization.clone())).await;
        let start = async |shown: Option<Finality>| {
            let peers =
                bed.peers(move |_, _| ready(shown.clone().map(|it| Response::Compared(it.into()))));
            let folder =
                |name| Box::new(Slow(bed.host.clone(), partition(bed.context(), name))) as _;
            Conflicts::start(folder, &bed.host, &bed.spec, &peers, &store, &bed.chain(), None).await
        };
        assert_eq!(start(Some(theirs)).await.tie_own_blocks().await, Err(Untied::Halted));
        bed.host.sleep(limits::COMPARISON_INTERVAL / 2).await;
        let restarted = start(None).await;
        assert!(restarted.is_halted());
        assert_eq!(restarted.finalized.get().unwrap().proposal.payload, ours.header.hash().into());
    });
}

/// The block at `height` of a chain whose views are its heights, plus `branch`.
fn block(bed: &Testbed, branch: u64, height: u64) -> Finality {
    let (view, time) = (height + branch, Timestamp(height + branch));
    bed.finality(Header { height: Height(height), view, time, ..bed.spec.genesis_header() })
}

/// A node that has only `ours`, among validators 1 to 3 that each show one block or are silent.
async fn node_with(
    bed: &Testbed,
    ours: &Finality,
    choice: Option<Choice>,
    shown: [Option<Finality>; 3],
) -> Conflicts {
    let store = Store::open(bed.context(), bed.host.clone(), bed.spec.clone(), None).await;
    store.put(ValidBlock::empty(ours.header.clone()).block).await;
    store.commit(&ours.header, Some(ours.finalization.clone())).await;
    let host = bed.host.clone();
    let peers = bed.peers(move |peer, request| {
        let shown =
            shown[peer.index() - 1].clone().filter(|_| matches!(request, Request::Compare(_)));
        let turn = host.sleep(Duration::from_millis(100) * u32::from(peer.0));
        turn.map(|()| shown.map(|it| Response::Compared(it.into())))
    });
    let folder = |name| partition(bed.context(), name);
    Conflicts::start(folder, &bed.host, &bed.spec, &peers, &store, &bed.chain(), choice).await
}

#[test]
fn a_node_leaves_its_blocks_for_a_snapshot_only_once_a_quorum_has_compared_chains() {
    let (same, rival, earlier) = (Some((0, 20)), Some((1, 20)), Some((0, 5)));
    let choice = Some(Choice { number: NonZeroU8::MIN, height: Height(90), hash: Hash::ZERO });
    for (case, choice, shown, expected) in [
        ("all are silent", None, [None, None, None], Err(Untied::TooFewAnswers)),
        ("one answers", None, [same, None, None], Err(Untied::TooFewAnswers)),
        ("a quorum has pruned its height", None, [earlier, earlier, None], Ok(())),
        (
            "only the last to answer saw the fork",
            None,
            [earlier, earlier, rival],
            Err(Untied::Halted),
        ),
        ("a liar shows the abandoned chain", choice, [rival, same, same], Ok(())),
        ("its own chain was abandoned", choice, [same, rival, rival], Err(Untied::Halted)),
        ("it may have been", choice, [same, earlier, earlier], Err(Untied::BeforeTheChoice)),
    ] {
        Testbed::run(4, 3, async |bed| {
            let shown = shown.map(|it| it.map(|(branch, height)| block(&bed, branch, height)));
            let node = node_with(&bed, &block(&bed, 0, 20), choice, shown).await;
            assert_eq!(node.tie_own_blocks().await, expected, "{case}");
        });
    }
}

#[test]
fn a_peer_whose_height_is_pruned_here_is_shown_the_last_landmark_below_it() {
    Testbed::run(4, 3, async |bed| {
        let child = |parent: &Header| {
            let (height, view) = (parent.height.plus(1), parent.view + 1);
            let (parent, time) = (parent.hash(), Timestamp(view));
            Some(Header { height, view, time, parent, ..bed.spec.genesis_header() })
        };
        let chain = Vec::from_iter(successors(Some(bed.spec.genesis_header()), child).take(901));
        let block = |height: usize| bed.finality(chain[height].clone());
        let landmarks = Landmarks::open(&bed.host, partition(bed.context(), landmarks::PARTITION));
        let landmarks = landmarks.await;
        for height in [10, 30, 50] {
            landmarks.keep(block(height)).await;
        }
        let node = node_with(&bed, &block(900), None, [None, None, None]).await;
        for (asked, expected) in [(30, 30), (49, 30), (899, 50), (900, 900), (9, 900)] {
            let shown = node.answer_comparison(PeerId(1), block(asked)).await;
            assert_eq!(shown.unwrap().header, chain[expected], "{asked}");
            assert!(!node.is_halted(), "{asked}");
        }
    });
}

/// The validators ran on old disks for a while, and then got the right ones back.
#[test]
fn a_block_that_is_later_than_a_higher_landmark_is_answered_with_it_and_halts_the_node() {
    Testbed::run(4, 3, async |bed| {
        let node = node_with(&bed, &block(&bed, 5000, 900), None, [None, None, None]).await;
        for landmark in [block(&bed, 0, 1), block(&bed, 0, 122), block(&bed, 5000, 123)] {
            node.landmarks.keep(landmark).await;
        }
        let shown = node.answer_comparison(PeerId(1), block(&bed, 1000, 40)).await;
        assert_eq!(shown.unwrap().header.height, Height(122));
        assert!(node.is_halted());
    });
}
