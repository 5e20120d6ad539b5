//! What a leader owes, and who is complaining of it.

use tollway_protocol::{Rules, Version};

use super::*;

const FLOOR: u64 = 100;

impl Network {
    /// Gives the first node batches in a lane, which two others call ready.
    fn owe(&mut self, lane: usize, count: usize, length: usize) -> Vec<LaneBatch> {
        let batches = self.batches(lane, count, length);
        self.send(lane, 0, &batches);
        (1..3).for_each(|from| self.claim(from, lane, tip(&batches[count - 1]), count as u64));
        batches
    }

    fn owed_lane(&self) -> Option<u16> {
        self.peers[0].machine.owed().lane.map(|lane| lane.0)
    }

    /// The lane whose batches a block leaves overdue, if any.
    fn left_by(&mut self, cut: &Cut) -> Option<u16> {
        self.commit(0, cut);
        self.show_all();
        self.owed_lane()
    }
}

#[test]
fn a_batch_is_owed_from_when_a_quorum_calls_it_ready_until_it_is_committed() {
    let mut network = Network::new(4, 1);
    let batch = network.batches(3, 1, 1);
    network.send(3, 0, &batch);
    for (from, ready, owed) in [(3, 0, None), (1, 1, None), (2, 0, None), (2, 1, Some(3))] {
        network.claim(from, 3, tip(&batch[0]), ready);
        network.run(100);
        network.pass_blocks(1);
        assert_eq!(network.owed_lane(), owed, "after validator {from}");
    }
    let age = network.now().duration_since(network.peers[0].machine.owed().since).unwrap();
    assert!((Duration::from_millis(100) - FRAME_PAUSE_MAX..).contains(&age), "{age:?}");

    let cut = network.choose(0, FLOOR);
    assert_eq!(network.left_by(&cut), None);
    assert_eq!(network.peers[0].machine.owed().since, network.now());
}

#[test]
fn a_batch_is_no_longer_owed_once_it_has_expired_or_its_lane_is_closed() {
    for closes in [false, true] {
        let mut network = Network::new(4, 1);
        let (batch, rival) = (network.owe(3, 1, 1).remove(0), network.batches(3, 1, 1).remove(0));
        network.run(100);
        network.pass_blocks(1);
        assert_eq!(network.owed_lane(), Some(3));
        if closes {
            let proof = ForkProof([batch.signed, rival.signed]);
            network.apply(0, Event::Repair(peer(1), Repair::Fork(proof.into())));
        } else {
            network.pass_blocks(LIFETIME_BLOCKS - 1);
        }
        assert_eq!(network.owed_lane(), None);
    }
}

/// Whether a lane is seen to be passed over, if its seven batches expire again and again, and the leader takes
/// the first of them in those lifetimes for which `serves` holds.
fn is_seen_to_be_passed_over(serves: impl Fn(u32) -> bool) -> bool {
    let mut network = Network::new(4, 1);
    (0..12).any(|lifetime| {
        let batches = network.owe(3, 7, 1);
        network.run(300);
        network.pass_blocks(1);
        assert_eq!(network.owed_lane(), Some(3), "in lifetime {lifetime}");
        if serves(lifetime) {
            let cut = network.cut_to(&[(3, tip(&batches[0]))]);
            network.left_by(&cut);
        }
        network.pass_blocks(LIFETIME_BLOCKS);
        network.peers[0].machine.owed().passed_over.is_some()
    })
}

#[test]
fn a_lane_whose_owed_batches_keep_expiring_is_passed_over() {
    assert!(is_seen_to_be_passed_over(|_| false));
}

/// On slow disks no deadline catches that leader: `journal/bugs/bug-slow-disks-let-a-leader-ration.md`.
#[test]
fn a_leader_that_takes_one_batch_before_each_third_expiry_is_seen_to_pass_a_lane_over() {
    let is_seen = is_seen_to_be_passed_over(|lifetime| lifetime % 2 == 0);
    assert!(is_seen, "one batch in fourteen is no service");
}

#[test]
fn only_a_full_block_that_is_fair_to_a_lane_restarts_its_clock() {
    // How many batches of 16 the block takes from each of two lanes, this node's budget, and the result.
    for (taken, budget, left) in [
        ([1, 1], 100_000, Some(1)),
        ([1, 1], 96, None),
        ([1, 2], 100_000, None),
        ([1, 5], 100_000, None),
        ([1, 6], 100_000, Some(1)),
        ([6, 1], 100_000, Some(2)),
    ] {
        let mut network = Network::new(4, 1);
        let lanes = [1, 2].map(|lane| network.owe(lane, 7, 16));
        network.apply(0, Event::Budget(budget));
        network.run(100);
        let cut = network.cut_to(&[0, 1].map(|at| (at + 1, tip(&lanes[at][taken[at] - 1]))));
        assert_eq!(network.left_by(&cut), left, "{taken:?} with a budget of {budget}");
    }
}

#[test]
fn with_slices_the_first_full_block_may_be_unfair_and_the_second_may_not() {
    for (version, first_left) in [(Version::SLICES, None), (Rules::default().version, Some(1))] {
        let (block_transfers_max, block_transfers_floor) = (1024, 100);
        let rules =
            Rules { version, block_transfers_max, block_transfers_floor, ..Rules::default() };
        let mut network = Network::with_rules(4, 1, 0, rules);
        let neglected = network.owe(1, 3, 16);
        for (taken, left) in [(0, first_left), (1, Some(1))] {
            let [one, other] = [2, 3].map(|lane| tip(&network.owe(lane, 7, 64)[6]));
            network.run(450);
            let cut = network.cut_to(&[(1, tip(&neglected[taken])), (2, one), (3, other)]);
            assert_eq!(network.left_by(&cut), left, "block {taken} in version {version:?}");
        }
    }
}

/// Liars could otherwise let one lane take the room of each block's first slices, and then flood another.
#[test]
fn any_full_block_may_give_less_to_a_lane_that_filled_only_after_its_slices_began() {
    let (version, block_transfers_max, block_transfers_floor) = (Version::SLICES, 1024, 100);
    let rules = Rules { version, block_transfers_max, block_transfers_floor, ..Rules::default() };
    let mut network = Network::with_rules(4, 1, 0, rules);
    for late in [1, 0] {
        let [one, other] = [2, 3].map(|lane| tip(&network.owe(lane, 7, 64)[6]));
        network.run(300);
        let first = tip(&network.owe(late, 2, 16)[0]);
        network.run(150);
        let cut = network.cut_to(&[(late, first), (2, one), (3, other)]);
        let overdue = network.left_by(&cut);
        assert_eq!(overdue, if late == 1 { None } else { Some(1) });
        let owed_since = network.peers[0].machine.lanes[late].claims.owed_since(1);
        assert_eq!(owed_since, Some(network.now()), "lane {late}");
    }
}

#[test]
fn a_leader_that_keeps_a_lane_to_its_equal_part_of_a_block_with_room_owes_the_rest() {
    let mut network = Network::new(4, 1);
    let batches = network.owe(1, 4, FLOOR as usize / 4);
    network.run(100);
    let cut = network.cut_to(&[(1, tip(&batches[0]))]);
    assert_eq!(network.left_by(&cut), Some(1));
}

#[test]
fn an_honest_cut_leaves_nothing_overdue_whatever_the_lengths_of_the_batches() {
    for lengths in [[64, 5, 5], [64, 63, 7], [33, 60, 10], [10, 64, 64]] {
        for budget in (FLOOR..400).step_by(7) {
            let mut network = Network::new(4, 1);
            for (lane, length) in (1..).zip(lengths) {
                network.owe(lane, 200 / length, length);
            }
            network.run(300);
            let cut = network.choose(0, budget);
            assert_eq!(network.left_by(&cut), None, "{lengths:?} with a budget of {budget}");
        }
    }
}

#[test]
fn a_block_is_overfull_if_it_is_over_the_floor_and_a_quarter_over_the_budget() {
    for (budget, transfers, is_overfull) in
        [(200, 250, false), (200, 260, true), (10, 100, false), (10, 110, true)]
    {
        let mut network = Network::new(4, 1);
        let batches = network.owe(1, transfers / 10, 10);
        network.run(2000);
        let cut = network.cut_to(&[(1, tip(batches.last().unwrap()))]);
        network.commit(0, &cut);
        let (block, now) = (network.top(), network.now());
        let machine = &mut network.peers[0].machine;
        machine.apply(Event::Budget(budget), now);
        machine.settle(&network.blocks[0], now);
        machine.settle(&block, now);
        let term = Term::of(block.header().view);
        assert_eq!(machine.owed().overfilled_in == term, is_overfull, "{transfers} of {budget}");
    }
}

#[test]
fn no_liar_can_make_an_honest_leaders_block_look_too_large() {
    // What the three others report, where this node reports 1,000. The leader goes by the third largest.
    for (budgets, largest) in [
        (&[2000][..], None),
        (&[2000, 1600, 0], Some(2000)),
        (&[2000, 1600, u32::MAX], Some(2500)),
        // One of these may have boasted to the leader, whose equal parts would then follow this node.
        (&[10, 10, 10], Some(FLOOR * 4 / 3)),
    ] {
        let mut network = Network::new(4, 1);
        network.apply(0, Event::Budget(1000));
        for (from, &budget) in (1..).zip(budgets) {
            let mut frame = network.frame(from, None);
            frame.capacity.budget = budget;
            network.apply(0, Event::Frame(peer(from), frame));
        }
        assert_eq!(network.peers[0].machine.largest_honest_block(network.now()), largest);
    }
}

#[test]
fn a_stance_reaches_the_others_at_once_and_counts_only_for_its_term_and_while_it_is_repeated() {
    let mut network = Network::new(4, 3);
    let heard = |network: &Network, peer| {
        network.peers[0].machine.voter_heard_at(ValidatorIndex(peer), network.now()).is_some()
    };
    let complaints = |network: &Network, term| {
        network.peers[0].machine.complaints(Term(term)..=Term(term), network.now())
    };
    network.run(100);
    network.apply(1, Event::Stance(Stance::Complaining(Term(5))));
    network.run(DELAY_MS);
    assert_eq!([4, 5, 6].map(|term| complaints(&network, term)), [0, 1, 0]);
    assert_eq!([0, 1, 2, 3].map(|peer| heard(&network, peer)), [true, true, false, false]);
    network.run(3000);
    assert_eq!(complaints(&network, 5), 1);
    network.route = Box::new(|_, _, _| None);
    network.run(FRAME_MEMORY.as_millis() as u64 + DELAY_MS);
    assert_eq!(complaints(&network, 5), 0);
}

/// A cut takes its first batch whatever its length. If voters refused that block, nothing could
/// commit, and so the batch could never expire.
#[test]
fn a_block_of_one_longest_batch_is_not_overfull_however_low_the_floor_and_the_budget() {
    let mut network = Network::with_floor(4, 1, 0, 10);
    network.apply(0, Event::Budget(10));
    network.owe(3, 1, LONGEST);
    network.run(2000);
    for from in 1..4 {
        let mut frame = network.frame(from, None);
        frame.capacity.budget = 10;
        network.apply(0, Event::Frame(peer(from), frame));
    }
    let largest = network.peers[0].machine.largest_honest_block(network.now());
    let cut = network.choose(0, 10);
    network.commit(0, &cut);
    network.show_all();
    assert_eq!([Some(network.top().header().transfers.into()), largest], [Some(LONGEST as u64); 2]);

    let (block, now) = (network.top(), network.now());
    let machine = &mut network.peers[0].machine;
    machine.settle(&block, now);
    assert_ne!(machine.owed().overfilled_in, Term::of(block.header().view));
}

#[test]
fn a_slice_is_owed_only_for_a_lane_that_is_short_of_its_part_and_not_after_a_full_block() {
    let mut network = Network::with_floor(4, 1, 0, 400);
    let batches = network.owe(3, 3, 50);
    network.run(1000);
    for from in 1..3 {
        let mut frame = network.frame(from, None);
        frame.capacity.budget = 400;
        network.apply(0, Event::Frame(peer(from), frame));
    }
    let is_owed = |sliced: usize, weight| {
        let (mut slice, machine) = (network.top().compact().clone(), &network.peers[0].machine);
        slice.lanes = [[LaneTip::default(); 3].as_slice(), &[tip(&batches[sliced - 1])]].concat();
        let lane = machine.owed_beyond(Some(&slice)).lane;
        (lane.is_some(), machine.slice_owed_since(weight, Some(&slice), network.now()).is_some())
    };
    let expected = [(true, true), (true, false), (true, false), (false, false)];
    assert_eq!([is_owed(1, 349), is_owed(1, 350), is_owed(2, 0), is_owed(3, 0)], expected);
}
