//! What a leader cuts before it is ready, and what liars can make of that.

use rand::RngExt;

use super::*;
use crate::lanes::{ahead::room_ahead, limits::ANSWER_TRANSFERS_MAX};

impl Network {
    fn led_by_the_first(validators: usize, running: usize) -> Self {
        let mut network = Self::new(validators, running);
        network.seek(0, 0, &network.cut_to(&[]));
        network.apply(0, Event::BlockDue(Duration::from_millis(10)));
        network
    }

    /// Each validator that does not run shows the leader alone a window of batches, just before the cut.
    fn cut_with_secrets(&mut self) -> Arc<Cut> {
        for liar in self.peers.len()..self.limits.lanes as usize {
            let batches = self.batches(liar, WINDOW as usize / LONGEST, LONGEST);
            self.send(liar, 0, &batches);
        }
        self.run(9);
        self.choose(0, 100_000)
    }
}

#[test]
fn a_leader_cuts_a_batch_one_hop_after_it_was_written_and_no_voter_asks_for_it() {
    let mut network = Network::led_by_the_first(7, 7);
    network.write(1, 10).unwrap();
    network.run(DELAY_MS + 2);
    let cut = network.choose(0, 1000);
    assert_eq!((cut.reaches[1].batches, network.ready(0, 1)), (1, 0));
    for voter in 1..7 {
        network.seek(voter, 0, &cut);
        assert!(network.named(voter, &cut).unwrap().is_ok());
    }
    network.run(100);
    assert!(network.repairs.is_empty());
}

#[test]
fn a_batch_that_has_had_time_to_become_ready_is_not_cut_ahead() {
    let mut network = Network::led_by_the_first(4, 1);
    let batches = network.batches(3, 1, 1);
    network.send(3, 0, &batches);
    network.run(200);
    assert_eq!((network.held(0, 3), network.choose(0, 1000).reaches[3].batches), (1, 0));
}

#[test]
fn f_lanes_shown_only_to_the_leader_cost_one_round_of_repair_and_cannot_do_so_again_soon() {
    let mut network = Network::led_by_the_first(31, 21);
    let cut = network.cut_with_secrets();
    assert!(cut.reaches[21..].iter().all(|reach| reach.batches == 3), "{:?}", cut.reaches);
    (0..21).for_each(|node| network.seek(node, 0, &cut));
    let round = REPAIR_TICK.as_millis() as u64 + 2 * DELAY_MS;
    let all_have = |network: &Network| (0..21).all(|node| network.named(node, &cut).is_some());
    assert!(network.time_until(round, all_have).is_some());

    network.commit(20, &cut);
    network.show_all();
    network.apply(0, Event::BlockDue(Duration::from_millis(10)));
    let next = network.cut_with_secrets();
    assert!(network.log(0, 30).checked().number > 3);
    assert!(next.reaches.iter().all(|reach| reach.batches == 0));
}

#[test]
fn batches_that_nobody_asked_the_leader_for_are_not_taken() {
    let mut network = Network::new(4, 1);
    let batch = network.batches(3, 1, 1).remove(0);
    network.seek(0, 1, &network.cut_to(&[(3, tip(&batch))]));
    for (ms, from, kept) in [(0, 1, 0), (25, 2, 0), (0, 1, 1)] {
        network.run(ms);
        let answer = Repair::Ahead(vec![(4, batch.clone()), (3, batch.clone())]);
        network.apply(0, Event::Repair(peer(from), answer));
        assert_eq!(network.kept(0, 3), kept);
    }
}

/// Nothing checks a batch that waits for its turn, and these would neither expire nor be passed.
#[test]
fn what_a_leader_supplies_takes_no_room_from_a_gateways_early_batches() {
    let mut network = Network::new(4, 1);
    let batches = network.batches(3, 3, 1);
    let mut answer = vec![(3, batches[0].clone())];
    for number in 0..BATCHES_KEPT {
        let mut junk = batches[0].clone();
        junk.signed.header.previous.number = (1 << 40) + number;
        junk.signed.header.birth = Timestamp(1 << 50);
        answer.push((3, junk));
    }
    network.seek(0, 1, &network.cut_to(&[(3, tip(&batches[0]))]));
    network.run(25);
    network.apply(0, Event::Repair(peer(1), Repair::Ahead(answer)));
    network.pass_blocks(1);
    network.send(3, 0, &[batches[2].clone(), batches[1].clone()]);
    network.run(50);
    assert_eq!(network.held(0, 3), 3);
}

/// Only the leader has the last batch of its version, and it answers for one lane at a time.
#[test]
fn f_lanes_that_fork_under_what_is_cut_ahead_are_repaired_together() {
    for ready in [0, 1] {
        let mut network = Network::led_by_the_first(31, 21);
        network.route = Box::new(|_, _, _| Some(15));
        let versions =
            Vec::from_iter((21..31).map(|liar| (liar, network.batches(liar, ready + 1, 1))));
        for (liar, version) in versions.iter().filter(|_| ready > 0) {
            (0..11).for_each(|node| network.send(*liar, node, &version[..1]));
        }
        network.run(9);
        for (liar, version) in &versions {
            network.send(*liar, 0, &version[ready..]);
            let rival = network.batches(*liar, ready + 1, 1);
            (1 + 10 * ready..21).for_each(|node| network.send(*liar, node, &rival));
        }
        let cut = network.cut_to(&Vec::from_iter(
            versions.iter().map(|(liar, version)| (*liar, tip(&version[ready]))),
        ));
        (0..21).for_each(|node| network.seek(node, 0, &cut));
        for lane in &mut network.peers[0].machine.lanes[21..] {
            lane.sought.as_mut().unwrap().ready = ready as u64;
        }
        let all_have = |network: &Network| (0..21).all(|node| network.named(node, &cut).is_some());
        let took = network.time_until(2000, all_have).unwrap();
        assert!(took <= [50, 250][ready], "{took} ms with {ready} ready");
    }
}

#[test]
fn a_sender_that_voters_may_not_know_yet_is_not_cut_ahead() {
    let mut network = Network::led_by_the_first(4, 1);
    let (key, fares) = (SecretKey::from_seed([9; 32]), network.fares(2));
    let (to, fee_limit) = (Payee::New(key.public()), Amount(100));
    let opening = network.node.sign(Transfer { to, fee_limit, ..fares[0].transfer });
    network.finalize(network.node.child(network.node.top(), 100, &[opening]));
    network.show_all();
    let fare = Transfer { from: AccountId(3), ..fares[1].transfer }.sign(&network.node.spec, &key);
    network.send(1, 0, &[network.batch(1, LaneTip::default(), &[fare])]);
    network.run(9);
    assert_eq!((network.held(0, 1), network.choose(0, 1000).reaches[1].batches), (1, 0));
    network.pass_blocks(3);
    assert_eq!(network.choose(0, 1000).reaches[1].batches, 1);
}

#[test]
fn just_before_a_cut_only_the_leader_hears_claims_that_would_need_a_frame_of_their_own() {
    let mut network = Network::new(100, 3);
    network.run(200);
    network.seek(1, 0, &network.cut_to(&[]));
    network.apply(1, Event::BlockDue(Duration::from_millis(85)));
    for batch in network.batches(9, 6, 1) {
        network.send(9, 1, &[batch]);
        network.run(10);
    }
    let heard = |network: &Network| {
        [0, 2].map(|node| network.peers[node].machine.lanes[9].claims.claimed_by(ValidatorIndex(1)))
    };
    let [leader, other] = heard(&network);
    assert!(leader >= 4 && other < leader, "{leader} and {other}");
    network.run(200);
    assert_eq!(heard(&network), [6, 6]);
}

#[test]
fn a_cut_does_not_wait_for_the_last_holder_whether_the_others_are_silent_or_deny() {
    // Of ten validators, seven are a quorum.
    for (heard, holders, batches_cut) in [(7, 6, 1), (7, 5, 0), (10, 6, 1), (10, 5, 0)] {
        let mut network = Network::led_by_the_first(10, 1);
        let batches = network.batches(1, 1, 1);
        network.send(1, 0, &batches);
        (1..heard).for_each(|from| network.claim(from, 2, LaneTip::default(), 0));
        (1..holders).for_each(|from| network.claim(from, 1, tip(&batches[0]), 0));
        network.run(200);
        let cut = network.choose(0, 1000);
        assert_eq!(cut.reaches[1].batches, batches_cut, "{holders} holders of {heard}");
    }
}

/// Three of the six holders may be liars, and the other three too few to start a repair.
#[test]
fn with_all_heard_a_cut_takes_only_one_burst_without_the_last_holder() {
    let mut network = Network::led_by_the_first(10, 1);
    let batches = network.batches(1, 4, LONGEST);
    network.send(1, 0, &batches);
    network.run(1100);
    (1..10).for_each(|from| network.claim(from, 2, LaneTip::default(), 0));
    (1..6).for_each(|from| network.claim(from, 1, tip(&batches[3]), 0));
    network.run(200);
    assert_eq!(network.choose(0, 1000).reaches[1].batches, 1);
}

/// Of ten validators three are silent, and one of the rest claims nothing new.
#[test]
fn with_f_silent_a_cut_takes_several_bursts_without_the_last_holder_and_leaves_others_to_supply_them()
 {
    for (lane, batches_cut) in [(1, 4), (9, 1)] {
        let mut network = Network::led_by_the_first(10, 1);
        let batches = network.batches(lane, 4, LONGEST);
        network.send(lane, 0, &batches);
        network.run(1100);
        (1..7).for_each(|from| network.claim(from, 2, LaneTip::default(), 0));
        (1..6).for_each(|from| network.claim(from, lane, tip(&batches[3]), 0));
        network.run(200);
        let cut = network.choose(0, 1000);
        assert_eq!(cut.reaches[lane].batches, batches_cut, "lane {lane}");
        network.seek(0, 0, &cut);
        network.apply(0, Event::Repair(peer(6), Repair::Lacking(vec![lane as u16])));
        assert_eq!(network.repairs, []);
    }
}

#[test]
fn a_busy_lane_is_cut_ahead_into_the_room_that_quiet_ones_leave() {
    let mut network = Network::led_by_the_first(31, 1);
    let batches = network.batches(1, 4, LONGEST);
    assert!(4 * LONGEST as u64 > ANSWER_TRANSFERS_MAX / 31);
    network.send(1, 0, &batches);
    network.run(9);
    assert_eq!((network.ready(0, 1), network.choose(0, 100_000).reaches[1].batches), (0, 4));
}

#[test]
fn no_f_lanes_are_cut_further_ahead_than_their_equal_parts_of_an_answer() {
    let (mut rng, part) = (ChaCha8Rng::seed_from_u64(0), ANSWER_TRANSFERS_MAX / 100);
    for busy in 0..=100 {
        let depth = |lane| rng.random_range(0..if lane < busy { 600 } else { 40 });
        let depths = Vec::from_iter((0..100).map(depth));
        let room = room_ahead(depths.clone(), 33);
        let mut cut = Vec::from_iter(depths.iter().map(|&depth| depth.min(room)));
        cut.sort_unstable();
        assert!(room >= part, "{busy} busy lanes");
        assert!(cut[67..].iter().sum::<u64>() <= 33 * part, "{busy} busy lanes");
        assert!(cut.iter().sum::<u64>() <= ANSWER_TRANSFERS_MAX, "{busy} busy lanes");
    }
}
