//! Batches that expire, and lanes that fork.

use super::*;

impl Network {
    fn closed(&self, node: usize) -> Vec<u16> {
        self.peers[node].machine.closed().map(|lane| lane.0).collect()
    }

    /// The last validator shows the first one version of its lane, and the other two another.
    fn forked(lengths: [usize; 2]) -> (Self, [Vec<LaneBatch>; 2]) {
        let mut network = Self::new(4, 3);
        let versions = lengths.map(|count| network.batches(3, count, 2));
        [0, 1, 1]
            .into_iter()
            .enumerate()
            .for_each(|(to, which)| network.send(3, to, &versions[which]));
        (network, versions)
    }
}

#[test]
fn a_lane_drops_back_to_its_committed_tip_when_its_oldest_batch_expires() {
    let mut network = Network::new(4, 4);
    let first = network.write(1, 1).unwrap();
    network.write(1, 1).unwrap();
    network.run(100);
    network.commit(0, &network.cut_to(&[(1, tip(&first))]));
    network.pass_blocks(LIFETIME_BLOCKS - 2);
    network.write(1, 1).unwrap();
    network.run(100);
    assert!((0..4).all(|node| network.ready(node, 1) == 3));
    network.pass_blocks(1);
    assert!((0..4).all(|node| network.log(node, 1).end() == tip(&first)));

    let again = network.write(1, 1).unwrap();
    network.run(100);
    let cut = network.choose(2, 1000);
    network.commit(0, &cut);
    assert_eq!((network.top().compact().lane(1), tip(&again).number), (tip(&again), 2));
    assert_eq!((network.closings, network.disconnects), (vec![], vec![]));
}

#[test]
fn a_fork_is_found_whichever_version_is_longer_and_every_node_passes_the_proof_on_once() {
    for lengths in [[1, 1], [1, 3], [3, 1]] {
        let (mut network, _) = Network::forked(lengths);
        network.run(300);
        network.closings.sort_unstable();
        assert_eq!(network.closings, [(0, 3), (1, 3), (2, 3)], "{lengths:?}");
        assert_eq!(network.disconnects, []);
    }
}

#[test]
fn a_closed_lane_is_not_kept_cut_or_counted_until_it_opens_again() {
    let (mut network, [_, version]) = Network::forked([1, 1]);
    network.claim(3, 3, tip(&version[0]), 1);
    network.run(300);
    assert_eq!(network.choose(1, 1000).reaches[3].batches, 0);
    assert_eq!(network.peers[1].machine.load(network.now()).others, 0);

    let mut cut = Cut::clone(&network.cut_to(&[]));
    cut.time = Timestamp(0).plus(network.limits.interval * (CLOSED_INTERVALS - 1));
    network.commit(0, &cut);
    network.show_all();
    for (closed, held) in [(vec![3], 0), (vec![], 1)] {
        let batches = network.batches(3, 1, 1);
        network.send(3, 0, &batches);
        network.run(50);
        assert_eq!((network.closed(0), network.held(0, 3)), (closed, held));
        network.pass_blocks(1);
    }
}

/// Each closing is a message from every node to every other, so a liar must not get one for each block.
/// And a leader that alone kept a lane closed would be evicted for leaving it out.
#[test]
fn a_lane_opens_again_at_a_round_time_that_does_not_depend_on_when_its_proof_came() {
    let mut network = Network::new(4, 2);
    let period = network.limits.interval * CLOSED_INTERVALS / 2;
    let mut cut = Cut::clone(&network.cut_to(&[]));
    cut.time = Timestamp(0).plus(period * 3 - network.limits.interval * 4);
    network.commit(0, &cut);
    network.route = Box::new(|_, _, _| None);
    // The first node is shown a later proof at each block. The second gets one, just before it lapses.
    for (block, nodes) in [(1, 0..1), (2, 0..1), (3, 0..2)] {
        network.pass_blocks(1);
        let birth = Timestamp(0).plus(period + network.limits.interval * block);
        let proof = ForkProof([(); 2].map(|()| {
            let fares = network.fares(1);
            network.node.batch(3, LaneTip::default(), birth, &fares).signed
        }));
        for node in nodes {
            network.apply(node, Event::Repair(peer(3), Repair::Fork(proof.into())));
        }
    }
    assert_eq!(network.closings, [(0, 3), (1, 3)]);
    assert_eq!([0, 1].map(|node| network.closed(node)), [[3], [3]]);
    network.pass_blocks(1);
    assert!(network.closed(0).is_empty() && network.closed(1).is_empty());
}

#[test]
fn a_cut_that_names_the_other_version_is_repaired_whether_or_not_the_lane_is_closed_yet() {
    for lengths in [[1, 1], [1, 3], [3, 1], [40, 40]] {
        for wait_ms in [0, 300] {
            let (mut network, [_, version]) = Network::forked(lengths);
            network.run(wait_ms);
            let last = tip(version.last().unwrap());
            let cut = network.cut_to(&[(3, last)]);
            (0..3).for_each(|node| network.seek(node, 1, &cut));
            let took = network.time_until(1000, |network| network.named(0, &cut).is_some());
            assert!(took.is_some_and(|ms| ms <= 100), "{lengths:?} after {wait_ms}: {took:?}");
            network.commit(0, &cut);
            assert_eq!((network.top().compact().lane(3), network.closed(0)), (last, vec![3]));
        }
    }
}

#[test]
fn a_node_that_changes_version_for_a_cut_forgets_the_claims_of_its_own_and_does_not_take_it_back() {
    let mut network = Network::new(4, 1);
    let [ours, named] = [(); 2].map(|()| network.batches(3, 2, 1));
    network.send(3, 0, &ours);
    (1..3).for_each(|from| network.claim(from, 3, tip(&ours[1]), 2));
    network.run(50);
    assert_eq!(network.ready(0, 3), 2);
    network.seek(0, 1, &network.cut_to(&[(3, tip(&named[1]))]));
    let headers = Vec::from_iter(named.iter().map(|batch| batch.signed));
    network.lie = Box::new(move |lane, after| match after.number {
        0 => Some((Repair::Batches { lane, batches: ours.clone() }, 1)),
        _ => Some((Repair::Headers { lane, headers: headers.clone() }, 1)),
    });
    network.time_until(50, |network| network.held(0, 3) == 0).unwrap();
    assert_eq!(network.time_until(100, |network| network.log(0, 3).end().number > 0), None);
    assert_eq!(network.ready(0, 3), 0);
}

#[test]
fn a_node_that_was_sent_both_versions_checks_the_second_as_soon_as_a_cut_names_it() {
    let (mut network, [_, version]) = Network::forked([1, 1]);
    network.send(3, 0, &version);
    network.run(300);
    let cut = network.cut_to(&[(3, tip(&version[0]))]);
    network.seek(0, 1, &cut);
    assert!(network.time_until(100, |network| network.named(0, &cut).is_some()).is_some());
}

#[test]
fn a_commit_of_the_other_version_drops_this_nodes_own() {
    let (mut network, [_, version]) = Network::forked([3, 2]);
    network.route = Box::new(|_, _, _| None);
    network.run(50);
    network.commit(1, &network.cut_to(&[(3, tip(&version[0]))]));
    network.show_all();
    assert_eq!([0, 1].map(|node| network.log(node, 3).end()), [tip(&version[0]), tip(&version[1])]);
}

#[test]
fn no_false_proof_or_headers_close_an_honest_lane() {
    let mut network = Network::new(4, 2);
    let real = network.write(1, 1).unwrap();
    let made_up = unsigned(network.batches(1, 1, 1).remove(0));
    network.run(50);
    let headers = vec![made_up.signed];
    network.lie =
        Box::new(move |lane, _| Some((Repair::Headers { lane, headers: headers.clone() }, 1)));
    network.claim(3, 1, tip(&made_up), 0);
    network.run(100);
    assert_eq!(network.asked_by(0), [3]);
    assert_eq!(network.log(0, 1).held(), tip(&real));

    network.pass_blocks(LIFETIME_BLOCKS);
    let rewritten = network.write(1, 1).unwrap();
    for (from, other) in [(2, made_up), (3, rewritten)] {
        let proof = ForkProof([real.signed, other.signed]);
        network.apply(0, Event::Repair(peer(from), Repair::Fork(proof.into())));
    }
    assert_eq!((network.closings, network.disconnects), (vec![], vec![(0, 2), (0, 3)]));
}

/// Every node would drop the real batches, their gateway included, and nobody could supply them again.
#[test]
fn a_lying_leaders_cut_makes_nobody_drop_an_honest_lane() {
    for case in ["unsigned", "of another lane", "expired", "after one that has expired"] {
        let mut network = Network::new(4, 3);
        let expired = network.write(1, 1).unwrap();
        network.pass_blocks(LIFETIME_BLOCKS - 1);
        let orphan = network.write(1, 1).unwrap();
        network.pass_blocks(1);
        (0..3).for_each(|_| _ = network.write(1, 2).unwrap());
        network.run(100);
        let named = match case {
            "unsigned" => unsigned(network.batches(1, 1, 1).remove(0)),
            "of another lane" => network.batches(3, 1, 1).remove(0),
            "expired" => expired,
            _ => orphan,
        };
        let (cut, headers) = (network.cut_to(&[(1, tip(&named))]), vec![named.signed]);
        network.lie =
            Box::new(move |lane, _| Some((Repair::Headers { lane, headers: headers.clone() }, 1)));
        (0..3).for_each(|node| network.seek(node, 3, &cut));
        network.run(500);
        assert_eq!([0, 1, 2].map(|node| network.held(node, 1)), [3; 3], "{case}");
        assert_eq!(network.choose(0, 1000).reaches[1].batches, 3, "{case}");
    }
}
