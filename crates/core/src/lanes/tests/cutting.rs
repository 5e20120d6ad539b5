//! When a batch is ready, and what a leader cuts.

use tollway_protocol::Rules;

use super::*;

impl Network {
    /// Gives the first node batches in a lane, which two others claim.
    fn fill(&mut self, lane: usize, count: usize, length: usize) -> Vec<LaneBatch> {
        let batches = self.batches(lane, count, length);
        self.send(lane, 0, &batches);
        (1..3).for_each(|from| self.claim(from, lane, tip(&batches[count - 1]), 0));
        batches
    }

    fn reaches(&mut self, budget: u64) -> Vec<u16> {
        self.choose(0, budget).reaches.iter().map(|reach| reach.batches).collect()
    }
}

#[test]
fn a_batch_is_ready_once_this_node_and_a_quorum_hold_it_however_often_one_says_so() {
    let mut network = Network::new(7, 1);
    let batches = network.batches(1, 3, 1);
    network.send(1, 0, &batches[..2]);
    for (from, held, ready) in [(1, 3, 0), (2, 3, 0), (3, 2, 0), (3, 2, 0), (4, 1, 0), (5, 2, 0)] {
        network.claim(from, 1, tip(&batches[held - 1]), 0);
        network.run(50);
        assert_eq!(network.ready(0, 1), ready, "claims beyond this node's end cannot be compared");
    }
    network.send(1, 0, &batches[2..]);
    network.run(50);
    assert_eq!((network.ready(0, 1), network.reaches(100)[1]), (2, 2));
    assert_eq!(
        network.peers[0].machine.ready_batches(ValidatorIndex(1), 1, network.now()).len(),
        1
    );
}

#[test]
fn a_claim_of_another_version_does_not_count_and_its_maker_is_asked_about_it() {
    let mut network = Network::new(4, 1);
    let [ours, theirs] = [(); 2].map(|()| network.batches(3, 1, 1));
    network.send(3, 0, &ours);
    network.claim(1, 3, tip(&ours[0]), 0);
    network.claim(2, 3, tip(&theirs[0]), 0);
    network.run(100);
    assert_eq!((network.ready(0, 3), network.asked_by(0)), (0, vec![2]));
    network.claim(2, 3, tip(&ours[0]), 0);
    network.run(50);
    assert_eq!(network.ready(0, 3), 1);
}

#[test]
fn claims_of_batches_that_have_expired_do_not_count_for_those_that_replace_them() {
    let mut network = Network::new(4, 1);
    network.fill(3, 2, 1);
    network.run(50);
    assert_eq!(network.ready(0, 3), 2);
    network.pass_blocks(LIFETIME_BLOCKS);
    let fresh = network.batches(3, 2, 1);
    network.send(3, 0, &fresh);
    network.run(50);
    assert_eq!((network.held(0, 3), network.ready(0, 3), network.reaches(100)[3]), (2, 0, 0));
}

/// Liars hold back the claims that complete a quorum until just before the cut.
#[test]
fn a_lane_that_is_released_all_at_once_becomes_ready_little_faster_than_an_honest_one() {
    let mut network = Network::new(4, 1);
    let batches = network.batches(3, 20, LONGEST);
    network.send(3, 0, &batches);
    network.claim(1, 3, tip(&batches[19]), 0);
    network.run(2000);
    network.claim(3, 3, tip(&batches[19]), 20);
    let (burst, rate) = (network.limits.burst() as f64, CATCH_UP_FACTOR * network.limits.rate());
    for ms in (0..800).step_by(10) {
        let cut = f64::from(network.reaches(100_000)[3]) * LONGEST as f64;
        let paced = rate * f64::from(ms) / 1000.0;
        assert!(cut <= burst + paced + rate * FRAME_PAUSE_MAX.as_secs_f64(), "{cut} at {ms} ms");
        assert!(cut >= paced, "{cut} at {ms} ms");
        network.run(10);
    }
}

#[test]
fn the_pace_of_readiness_never_holds_back_an_honest_lane_that_is_written_flat_out() {
    let mut network = Network::new(4, 4);
    let mut written = Vec::new();
    for ms in 1..=3000_usize {
        while network.write(1, LONGEST).is_some() {}
        written.push(network.log(1, 1).end().number);
        network.run(1);
        assert!(network.ready(0, 1) >= ms.checked_sub(100).map_or(0, |ms| written[ms]), "at {ms}");
        if ms % 500 == 0 {
            let cut = network.choose(0, 100_000);
            network.commit(0, &cut);
            network.show_all();
        }
    }
    let transfers = written[2999] * LONGEST as u64;
    assert!((6 * WINDOW..=6 * WINDOW + network.limits.burst()).contains(&transfers), "{transfers}");
}

#[test]
fn a_leader_cuts_what_it_holds_if_more_than_f_others_call_it_ready() {
    let mut network = Network::new(7, 1);
    let batches = network.batches(6, 2, 1);
    network.send(6, 0, &batches);
    network.run(50);
    for (from, cut) in [(1, 0), (2, 0), (3, 1)] {
        network.claim(from, 6, tip(&batches[1]), if from == 3 { 1 } else { 2 });
        assert_eq!(network.reaches(100)[6], cut);
    }
    let lacking = network.batches(5, 1, 1);
    (1..7).for_each(|from| network.claim(from, 5, tip(&lacking[0]), 1));
    assert_eq!(network.reaches(100)[5], 0);
}

#[test]
fn a_cut_gives_each_lane_an_equal_part_of_the_budget_and_what_the_others_leave() {
    let mut network = Network::new(4, 1);
    for (lane, count, length) in [(1, 40, 10), (2, 20, 60), (3, 2, 5)] {
        network.fill(lane, count, length);
    }
    network.run(1000);
    // The next block starts from lane 1.
    for (budget, reaches) in [
        (100_000, [0, 40, 20, 2]),
        (1010, [0, 40, 10, 2]),
        (250, [0, 12, 2, 2]),
        (249, [0, 11, 2, 2]),
        (60, [0, 5, 0, 2]),
        (0, [0, 1, 0, 0]),
    ] {
        assert_eq!(network.reaches(budget), reaches, "within {budget}");
    }
}

#[test]
fn a_slice_takes_a_lane_past_its_equal_part_only_while_the_block_has_room_for_all_that_waits() {
    // How many batches of 20 wait in each lane, the slice, and what it takes. Three lanes share 480, or all four.
    for (waiting, slice, taken) in [
        ([0, 10, 0, 0], Some(1), [0, 10, 0, 0]),
        ([0, 12, 0, 0], Some(1), [0, 8, 0, 0]),
        ([0, 12, 0, 0], Some(2), [0, 12, 0, 0]),
        ([0, 22, 0, 0], Some(7), [0, 22, 0, 0]),
        ([0, 30, 1, 0], Some(7), [0, 8, 1, 0]),
        ([0, 30, 1, 0], None, [0, 23, 1, 0]),
        ([30, 30, 30, 1], Some(1), [6, 6, 6, 1]),
        ([30, 30, 30, 1], Some(7), [6, 6, 6, 1]),
    ] {
        let mut network = Network::new(4, 1);
        for (lane, count) in waiting.into_iter().enumerate().filter(|&(_, count)| count > 0) {
            network.fill(lane, count, 20);
        }
        network.run(1100);
        let (stem, budget, now) = (network.top().into(), Budget::of(480), network.now());
        let machine = &mut network.peers[0].machine;
        let reaches = machine.choose_before(|_| false, &stem, slice, budget, Salt(0), now);
        let reaches = Vec::from_iter(reaches.iter().map(|reach| reach.batches));
        assert_eq!(reaches, taken, "of {waiting:?} in slice {slice:?}");
    }
}

#[test]
fn slices_stop_only_for_a_lasting_backlog_at_most_gateways_on_cores_that_are_short() {
    // How many of six others have no room, the largest block, and after which full blocks the next is cut whole.
    for (backlogged, block_transfers_max, whole) in
        [(5, 400_000, [false, false, true]), (3, 400_000, [false; 3]), (5, 1024, [false; 3])]
    {
        let rules = Rules { block_transfers_max, block_transfers_floor: 1024, ..Rules::default() };
        let mut network = Network::with_rules(7, 1, 0, rules);
        let after_each = [(); 3].map(|()| {
            let lanes = [1, 2].map(|lane| (lane, network.batches(lane, 8, 64)));
            lanes.iter().for_each(|(lane, batches)| network.send(*lane, 0, batches));
            let cut = network.cut_to(&lanes.map(|(lane, batches)| (lane, tip(&batches[7]))));
            network.seek(0, 1, &cut);
            network.run(100);
            for from in 1..7 {
                let room = if from <= backlogged { Room::Turns(1) } else { Room::Spare(1) };
                let capacity = Capacity { budget: 1024, room, ..Capacity::default() };
                let frame = Frame { capacity, ..network.frame(from, None) };
                network.apply(0, Event::Frame(peer(from), frame));
            }
            network.commit(0, &cut);
            network.show_all();
            network.peers[0].machine.is_overloaded(&network.top(), network.now())
        });
        assert_eq!(after_each, whole, "{backlogged} backlogged, within {block_transfers_max}");
    }
}

#[test]
fn under_a_small_budget_the_longest_batches_get_a_lane_little_more_than_its_equal_part() {
    let mut network = Network::new(4, 1);
    let (budget, mut taken) = (100, 0);
    for _ in 0..4 {
        for (lane, length) in [(1, 5), (2, 5), (3, LONGEST)] {
            let waiting = network.kept(0, lane) - network.log(0, lane).committed().number;
            network.fill(lane, (12 - waiting as usize).min(128 / length), length);
        }
        network.run(500);
        let cut = network.choose(0, budget);
        taken += u64::from(cut.reaches[3].batches) * LONGEST as u64;
        network.commit(0, &cut);
        network.show_all();
    }
    assert!((1..=2 * LONGEST as u64).contains(&taken), "{taken} of 400");
}

#[test]
fn lanes_take_turns_at_blocks_that_have_room_for_only_one_batch() {
    let mut network = Network::new(4, 1);
    (1..4).for_each(|lane| _ = network.fill(lane, 5, LONGEST));
    network.run(1000);
    let lanes = [(); 3].map(|()| {
        let cut = network.choose(0, 1);
        network.commit(0, &cut);
        network.show_all();
        Vec::from_iter(network.top().parts().map(|(entry, _)| entry.lane))
    });
    assert_eq!(lanes, [[1], [2], [3]]);
}

#[test]
fn a_cut_goes_on_from_a_parent_that_is_not_known_to_be_committed_and_names_nothing_expired() {
    let mut network = Network::new(4, 1);
    let batches = network.fill(1, 3, 1);
    network.run(50);
    network.pass_blocks(LIFETIME_BLOCKS - 2);
    for (reach, batch) in [2, 0].into_iter().zip(&batches) {
        network.commit(0, &network.cut_to(&[(1, tip(batch))]));
        assert_eq!(network.reaches(100)[1], reach);
    }
    assert_eq!(network.ready(0, 1), 3);
}

#[test]
fn a_cut_is_not_named_until_its_very_batches_are_here_and_checked() {
    let mut network = Network::new(4, 1);
    network.held_checks = Some(Vec::new());
    let [batches, rival] = [(); 2].map(|()| network.batches(1, 2, 1));
    let cut = network.cut_to(&[(1, tip(&batches[1]))]);
    network.seek(0, 2, &cut);
    assert!(network.named(0, &cut).is_none());
    network.send(1, 0, &batches);
    for number in 1..=2 {
        assert!(network.named(0, &cut).is_none());
        assert_eq!(network.next_check(), [(1, number)]);
    }
    let Named(runs) = network.named(0, &cut).unwrap().unwrap();
    assert!(runs[1].iter().map(|(header, _)| header.tip()).eq(batches.iter().map(tip)));
    assert!(network.named(0, &network.cut_to(&[(1, tip(&rival[1]))])).is_none());
}

#[test]
fn a_liar_can_neither_lower_nor_raise_the_budget_but_a_slow_validator_that_is_needed_lowers_it() {
    for (case, reported, budget) in [
        ("a liar reports none", [100_000, 100_000, 0].as_slice(), 100_000),
        ("a liar boasts", &[100_000, 100_000, u32::MAX], 100_000),
        ("the slow one is needed", &[40_000, 200], 200),
        ("but not below the floor", &[40_000, 10], 100),
    ] {
        let mut network = Network::new(4, 1);
        for (from, &budget) in (1..).zip(reported) {
            let capacity = Capacity { budget, ..Capacity::default() };
            let frame = Frame { capacity, ..network.frame(from, None) };
            network.apply(0, Event::Frame(peer(from), frame));
        }
        assert_eq!(network.peers[0].machine.budget(network.now()).executable, budget, "{case}");
        network.run(FRAME_MEMORY.as_millis() as u64);
        assert_eq!(
            network.peers[0].machine.budget(network.now()).shared,
            100_000,
            "{case}, long ago"
        );
    }
}

#[test]
fn a_validator_offers_forwarders_the_room_that_its_queue_leaves_or_else_their_next_turns() {
    let mut network = Network::new(4, 4);
    let paced = network.peers[0].machine.load(network.now()).paced() as u32;
    let queued =
        |transfers, forwarded| Some(Queued { transfers, forwarded, addresses: 2, forwarders: 4 });
    // Its equal part is 25,000, of which 4,000 go in the time that forwarded transfers should wait.
    for (queued, room) in [
        (queued(0, 0), Room::Spare(paced)),
        (queued(10, 0), Room::Spare(paced - 10)),
        (queued(9000, 0), Room::Turns(500)),
        (queued(9000, 2000), Room::Turns(200)),
        (None, Room::Closed),
    ] {
        network.apply(1, Event::Queued(queued));
        network.run(300);
        let offers = network.peers[0].machine.offers(network.now());
        assert!(
            offers.iter().map(|offer| offer.room).eq([room, Room::Closed, Room::Closed]),
            "{offers:?}"
        );
    }
}

/// A liar could otherwise put what it is handed behind its own junk, where full blocks do not reach.
#[test]
fn a_forwarder_counts_only_the_ready_batches_that_begin_within_the_lanes_equal_part() {
    let mut network = Network::new(4, 3);
    (0..3).for_each(|node| network.apply(node, Event::Budget(4 * 25)));
    let batches = network.batches(3, 5, 10);
    (0..3).for_each(|node| network.send(3, node, &batches));
    network.run(300);
    assert_eq!(network.ready(0, 3), 5);
    let counted = |after| {
        network.peers[0].machine.ready_batches(ValidatorIndex(3), after, network.now()).len()
    };
    assert_eq!([0, 2, 3].map(counted), [3, 1, 0]);
}

#[test]
fn a_lane_that_never_becomes_ready_is_checked_for_half_a_window_unless_a_cut_names_more() {
    let mut network = Network::new(4, 1);
    let batches = network.batches(3, WINDOW as usize / 32, 32);
    network.send(3, 0, &batches);
    network.run(300);
    assert_eq!(32 * network.held(0, 3), WINDOW / 2);
    let last = tip(&batches[batches.len() - 1]);
    network.seek(0, 1, &network.cut_to(&[(3, last)]));
    network.run(50);
    assert_eq!(network.log(0, 3).held(), last);
}

/// Junk that kept its pace would take the cores whose shortage had lowered the budget.
#[test]
fn under_a_small_budget_a_lane_is_checked_and_made_ready_no_faster_than_an_honest_one_sends() {
    let mut network = Network::new(4, 3);
    (0..3).for_each(|node| network.apply(node, Event::Budget(4 * 16)));
    network.run(300);
    let batches = network.batches(3, WINDOW as usize / 16, 32);
    (0..3).for_each(|node| network.send(3, node, &batches));
    network.run(500);
    // An honest lane sends five equal parts in an interval. Half as many may be checked beyond those.
    let ready_max = 88 + network.limits.burst();
    assert!((88..=ready_max).contains(&(32 * network.ready(0, 3))), "{}", network.ready(0, 3));
    assert!(network.held(0, 3) <= network.ready(0, 3) + 2);
}

/// Among 100, the liars' lanes are numbered in a row and full of the longest batches. Each is a sixteenth
/// of a block, or a whole one.
#[test]
fn a_short_batch_is_in_the_next_block_however_small_the_blocks_and_long_the_liars_batches() {
    for budget in [16 * LONGEST as u64, LONGEST as u64] {
        let mut network = Network::new(100, 1);
        let junk = network.fares(LONGEST);
        for block in 0..100 {
            let top = network.top();
            for lane in (67..100).chain([1]) {
                if network.log(0, lane).end() == top.compact().lane(lane) {
                    let fares = if lane == 1 { &junk[..1] } else { &junk };
                    let batch = network.batch(lane, top.compact().lane(lane), fares);
                    network.send(lane, 0, &[batch]);
                }
            }
            network.run(20);
            for from in 2..70 {
                let mut frame = network.frame(from, None);
                for (lane, claim) in frame.claims.iter_mut().flatten().enumerate() {
                    let end = network.log(0, lane).end();
                    claim.held = ShortNumber::of(end.number);
                    claim.tag = frame.salt.tag(end.hash);
                }
                network.apply(0, Event::Frame(peer(from), frame));
            }
            network.run(100);
            let cut = network.choose(0, budget);
            assert_eq!(cut.reaches[1].batches, 1, "in block {block} of {budget}");
            network.commit(0, &cut);
            network.show_all();
        }
    }
}
