//! What the lanes make of who votes.

use super::*;

impl Network {
    /// Has a validator tell the first node its budget, and the arrears of the last validators.
    fn report(&mut self, from: usize, budget: u32, last: &[u8]) {
        let others = vec![0; self.limits.lanes as usize - last.len()];
        let mut frame = self.frame(from, None);
        frame.arrears = Some(others.iter().chain(last).copied().map(Arrears).collect());
        frame.capacity.budget = budget;
        self.apply(0, Event::Frame(peer(from), frame));
    }

    fn turnout(&self, lane: u16) -> Turnout {
        self.peers[0].machine.turnout(ValidatorIndex(lane))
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
fn a_majority_takes_away_the_lanes_of_at_most_f_validators_and_the_worst_first() {
    use Turnout::{Late, Prompt, Warned};
    for (reporters, arrears, turnouts) in [
        (3, [0, 0, 255], [Prompt; 3]),
        (4, [0, 7, 8], [Prompt, Prompt, Warned]),
        (4, [16, 12, 16], [Warned, Late, Warned]),
    ] {
        let mut network = Network::new(7, 1);
        (1..=reporters).for_each(|from| network.report(from, 0, &arrears));
        network.pass_blocks(1);
        assert_eq!([4, 5, 6].map(|lane| network.turnout(lane)), turnouts, "{arrears:?}");
    }
}

#[test]
fn a_lane_becomes_ready_for_one_more_block_and_then_not_until_its_validator_votes_again() {
    for (blocks, ready) in [(1, 1), (2, 0)] {
        let mut network = Network::new(4, 1);
        (1..4).for_each(|from| network.report(from, 0, &[16]));
        (0..blocks).for_each(|_| network.pass_blocks(1));
        network.spread(3, 1);
        assert_eq!([network.held(0, 3), network.ready(0, 3)], [ready; 2], "after {blocks} blocks");
        let load = network.peers[0].machine.load(network.now());
        assert_eq!((load.sharers, load.others), (3, 0));

        (1..4).for_each(|from| network.report(from, 0, &[7]));
        network.pass_blocks(1);
        network.run(100);
        assert_eq!(network.ready(0, 3), 1);
    }
}

#[test]
fn a_validator_that_most_find_unreliable_stops_writing_its_lane() {
    let mut network = Network::new(4, 4);
    let report = Vec::from([8, 0, 0, 0].map(Arrears));
    (1..4).for_each(|node| network.apply(node, Event::Arrears(report.clone())));
    network.run(300);
    network.pass_blocks(1);
    let is_closed = |peer: &Peer| peer.machine.load(network.now()).is_closed;
    assert!(network.peers.iter().map(is_closed).eq([true, false, false, false]));
}

#[test]
fn the_budget_of_a_validator_that_does_not_vote_relieves_no_slower_one() {
    // The second validator is slow, and the last boasts. The floor is 100.
    for (arrears, shared, executable) in
        [([0, 0, 0], 500, 500), ([0, 0, 16], 100, 60), ([12, 0, 16], 100, 60)]
    {
        let mut network = Network::new(4, 1);
        for (from, budget) in [(1, 60), (2, 500), (3, 9000)] {
            network.report(from, budget, &arrears);
        }
        network.pass_blocks(1);
        let budget = network.peers[0].machine.budget(network.now());
        assert_eq!(budget, Budget { shared, executable }, "{arrears:?}");
    }
}

#[test]
fn a_lane_gets_more_than_its_equal_part_only_as_far_as_the_voters_can_execute_it() {
    for (executable, reaches) in [(1, [2, 5]), (100, [2, 8]), (200, [2, 12])] {
        let mut network = Network::new(4, 1);
        network.spread(1, 2);
        network.spread(2, 12);
        let (top, now, budget) = (network.top(), network.now(), Budget { shared: 200, executable });
        let cut = network.peers[0].machine.choose(top.compact(), budget, Salt(0), now);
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
