//! The size of a block, and each lane's part of it.

use super::*;
use crate::proposer::Extension;

impl Network {
    /// The first node's budget, once each validator has reported its own.
    fn budget_after(&mut self, reports: &[u32]) -> Budget {
        self.apply(0, Event::Budget(reports[0]));
        for (from, &budget) in reports.iter().enumerate().skip(1) {
            let mut frame = self.frame(from, None);
            frame.capacity.budget = budget;
            self.apply(0, Event::Frame(peer(from), frame));
        }
        self.peers[0].machine.budget(self.now())
    }

    /// Gives the first node batches of 10 in a lane, which all others hold.
    fn spread(&mut self, lane: usize, count: usize) {
        let batches = self.batches(lane, count, 10);
        self.send(lane, 0, &batches);
        for from in 1..self.limits.lanes as usize {
            self.claim(from, lane, tip(&batches[count - 1]), 0);
        }
        self.run(300);
    }
}

#[test]
fn no_report_of_liars_lowers_the_equal_parts_or_raises_the_surplus_past_the_honest_median() {
    // The floor is 100, and the last honest validator is far faster than the rest.
    let (honest, median) = ([10, 105, 120, 130, 9000], 120);
    let lies = [0, 100, 110, 125, 135, u32::MAX];
    let mut network = Network::new(7, 1);
    assert_eq!(network.budget_after(&honest), Budget { shared: median, executable: 100 });
    for liars in lies.iter().flat_map(|&first| lies.map(|second| [first, second])) {
        let Budget { shared, executable } = network.budget_after(&[&honest[..], &liars].concat());
        assert!((median..=140).contains(&shared), "{liars:?} make equal parts of {shared}");
        assert!((100..=median).contains(&executable), "{liars:?} may fill {executable}");
    }
}

#[test]
fn a_lane_shares_a_block_while_its_validator_is_heard_or_it_holds_a_batch() {
    let mut network = Network::new(4, 3);
    let sharers = |network: &Network| network.peers[0].machine.load(network.now()).sharers;
    network.run(300);
    assert_eq!(sharers(&network), 3);
    network.claim(3, 3, LaneTip::default(), 0);
    assert_eq!(sharers(&network), 4);
    let batches = network.batches(3, 1, 1);
    network.send(3, 0, &batches);
    network.run(2 * FRAME_MEMORY.as_millis() as u64);
    assert_eq!(sharers(&network), 4);
    network.pass_blocks(LIFETIME_BLOCKS);
    assert_eq!(sharers(&network), 3);
}

#[test]
fn a_lane_gets_more_than_its_equal_part_only_as_far_as_the_voters_can_execute_it() {
    for (executable, reaches) in [(1, [2, 5]), (100, [2, 8]), (200, [2, 12])] {
        let mut network = Network::new(4, 1);
        network.spread(1, 2);
        network.spread(2, 12);
        let (top, now, budget) = (network.top(), network.now(), Budget { shared: 200, executable });
        let cut = network.peers[0].machine.choose(&top.into(), budget, Salt(0), now);
        assert_eq!([cut[1].batches, cut[2].batches], reaches, "{budget:?}");
    }
}

#[test]
fn the_lanes_go_on_filling_once_a_block_is_notarized_and_for_as_long_as_the_last_one_took() {
    let mut network = Network::new(4, 1);
    let (interval, time) = (network.limits.interval, network.top().header().time);
    let mut intervals_max = |time, delay, ms| {
        network.apply(0, Event::Notarized(time, delay));
        network.run(ms);
        network.peers[0].machine.load(network.now()).intervals_max
    };
    let long = 3 * interval.as_millis() as u64;
    assert_eq!(intervals_max(time, Duration::ZERO, long), 1.25);
    assert_eq!(intervals_max(time, interval / 2, long), 1.5);
    assert_eq!(intervals_max(time, interval * 9, long), 2.0);
    assert_eq!(intervals_max(time.plus(interval * 9), interval / 2, 0), 1.5);
    assert_eq!(intervals_max(time.plus(interval), interval / 2, long), 2.5);
}

#[test]
fn f_lanes_that_are_left_short_do_not_make_a_leader_search_for_a_longer_cut() {
    let mut network = Network::new(4, 1);
    for (lane, is_worthwhile) in [(1, false), (2, true)] {
        network.spread(lane, 12);
        let [first, longest] = [100, 150].map(|budget| network.choose(0, budget).reaches.clone());
        assert_eq!(Extension::is_worthwhile(&first, &longest, 1), is_worthwhile);
    }
}

#[test]
fn junk_in_under_an_eighth_of_the_lanes_lengthens_no_cut_and_enlarges_no_part() {
    let mut network = Network::new(24, 1);
    for (refused_lanes, counted) in [(2, 0), (3, 3)] {
        let (empty_block, mut named) = (network.top(), [0; 24]);
        named[..refused_lanes].fill(10);
        let machine = &mut network.peers[0].machine;
        machine.note_junk(&empty_block, &named, 100);
        assert_eq!((machine.junk_lanes(), machine.has_junk()), (counted, counted > 0));
    }
}
