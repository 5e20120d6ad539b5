//! Who verifies which signatures, and what it takes for a node to leave them to others.

use tollway_protocol::{Rules, Version};

use super::*;

impl Network {
    fn checked(&self, node: usize, lane: usize) -> u64 {
        self.log(node, lane).checked().number
    }

    fn vouch(&mut self, from: usize, lane: u16, tip: LaneTip) {
        let frame = Frame { vouches: vec![Vouch::new(lane, tip)], ..self.frame(from, None) };
        self.apply(0, Event::Frame(peer(from), frame));
    }

    /// Ten validators, of which the first runs and is off duty for lane 1.
    fn off_duty() -> Self {
        let mut network = Self::new(10, 1);
        network.peers[0].machine.lanes[1].duty.is_on = false;
        network
    }

    /// Each running validator writes ten transfers, and a block takes them all. Returns how many nodes
    /// verified a transfer, on average.
    fn verifiers_of_a_block(&mut self) -> f64 {
        let running = self.peers.len();
        for lane in 0..running {
            self.peers[lane].signatures = 0;
            self.write(lane, 10).unwrap();
        }
        self.run(400);
        let cut = self.choose(0, 10_000);
        self.commit(running - 1, &cut);
        self.show_all();
        assert_eq!(self.top().header().transfers as usize, 10 * running);
        self.peers.iter().map(|peer| peer.signatures).sum::<usize>() as f64 / (10 * running) as f64
    }
}

#[test]
fn little_more_than_f_validators_verify_a_batch_even_with_a_third_down() {
    for (validators, running, verifiers) in [(4, 4, 1.0), (4, 3, 1.0), (25, 25, 9.0), (25, 17, 9.0)]
    {
        let mut network = Network::new(validators, running);
        assert_eq!(network.verifiers_of_a_block(), running as f64 - 1.0);
        for _ in 0..3 {
            assert_eq!(network.verifiers_of_a_block(), verifiers, "{running} of {validators}");
        }
    }
}

#[test]
fn the_duty_passes_over_validators_that_stop_vouching_and_no_batch_misses_its_block() {
    let mut network = Network::new(7, 7);
    network.verifiers_of_a_block();
    network.peers.truncate(5);
    assert!(network.verifiers_of_a_block() > 2.0);
    assert_eq!(network.verifiers_of_a_block(), 2.0);
}

#[test]
fn the_duty_passes_over_slow_validators_though_they_have_had_to_verify() {
    let mut network = Network::new(25, 25);
    network.verifiers_of_a_block();
    (0..25).step_by(5).for_each(|node| network.apply(node, Event::Slow(true)));
    let verifiers = [(); 4].map(|()| network.verifiers_of_a_block());
    assert_eq!(verifiers[2..], [9.0; 2], "{verifiers:?}");
}

#[test]
fn a_batch_is_checked_unverified_once_f_validators_beside_its_gateway_have_vouched() {
    let mut network = Network::off_duty();
    let batches = network.batches(1, 3, 2);
    network.send(1, 0, &batches);
    network.run(50);
    for (from, last) in [(2, 2), (3, 1), (4, 2)] {
        assert_eq!((network.held(0, 1), network.checked(0, 1)), (3, 0));
        network.vouch(from, 1, tip(&batches[last]));
    }
    assert_eq!((network.checked(0, 1), network.peers[0].signatures), (2, 0));
}

#[test]
fn vouches_that_come_before_their_batch_count_for_that_version_alone() {
    for is_same_version in [true, false] {
        let mut network = Network::off_duty();
        let [batches, rivals] = [(); 2].map(|()| network.batches(1, 3, 2));
        for batch in if is_same_version { &batches } else { &rivals } {
            (2..5).for_each(|from| network.vouch(from, 1, tip(batch)));
        }
        for (sent, last) in [(&batches[..1], 1), (&batches[1..], 3)] {
            network.send(1, 0, sent);
            network.run(40);
            assert_eq!(network.checked(0, 1), if is_same_version { last } else { 0 });
        }
        assert_eq!(network.peers[0].signatures, 0);
    }
}

#[test]
fn a_forgery_that_f_liars_vouch_for_is_never_cut_owed_or_derived() {
    let mut network = Network::off_duty();
    let forgery = network.forgery();
    let forged = network.batch(1, LaneTip::default(), &[forgery]);
    let last = tip(&forged);
    network.send(1, 0, &[forged]);
    for liar in [1, 2, 3, 1, 2, 3] {
        network.vouch(liar, 1, last);
    }
    // A follower is not one of the f.
    network.vouch(10, 1, last);
    (1..10).for_each(|from| network.claim(from, 1, last, 1));
    network.run(100);
    assert_eq!((network.ready(0, 1), network.checked(0, 1)), (1, 0));
    assert_eq!(network.choose(0, 1000).reaches[1].batches, 0);
    let Lane { claims, log, .. } = &network.peers[0].machine.lanes[1];
    assert_eq!(claims.owed_since(log.committed().number), None);

    let cut = network.cut_to(&[(1, last)]);
    assert!(network.named(0, &cut).is_none());
    network.seek(0, 1, &cut);
    assert_eq!(network.named(0, &cut).unwrap().err(), Some(Forgery));
    assert_eq!((network.held(0, 1), network.ready(0, 1)), (0, 0));
}

#[test]
fn vouches_for_one_version_of_a_batch_do_nothing_for_another() {
    for has_expired in [false, true] {
        let mut network = Network::off_duty();
        let (sound, forgery) = (network.batches(1, 1, 1), network.forgery());
        if has_expired {
            network.send(1, 0, &sound);
            (4..10).for_each(|from| network.vouch(from, 1, tip(&sound[0])));
            network.pass_blocks(LIFETIME_BLOCKS);
        }
        let forged = network.batch(1, LaneTip::default(), &[forgery]);
        network.send(1, 0, std::slice::from_ref(&forged));
        (1..4).for_each(|liar| network.vouch(liar, 1, tip(&forged)));
        (4..10).for_each(|from| network.vouch(from, 1, tip(&sound[0])));
        network.run(50);
        assert_eq!((network.held(0, 1), network.checked(0, 1)), (1, 0));
    }
}

#[test]
fn vouches_for_a_header_do_nothing_for_other_transfers_under_it() {
    let mut network = Network::off_duty();
    let (sound, forgery) = (network.batches(1, 1, 1).remove(0), network.forgery());
    network.send(1, 0, &[LaneBatch::new(sound.signed, &Batch::new(&[forgery]))]);
    (2..10).for_each(|from| network.vouch(from, 1, tip(&sound)));
    network.run(50);
    assert_eq!((network.kept(0, 1), &network.disconnects), (0, &vec![(0, 1)]));
}

#[test]
fn a_node_vouches_for_nothing_that_it_has_only_opened_or_that_follows_a_forgery() {
    let mut network = Network::off_duty();
    let (forgery, fares) = (network.forgery(), network.fares(2));
    let sound = network.batch(1, LaneTip::default(), &fares[..1]);
    let forged = network.batch(1, tip(&sound), &[forgery]);
    let (after, first) = (network.batch(1, tip(&forged), &fares[1..]), tip(&sound));
    network.send(1, 0, &[sound, forged, after]);
    let vouches = |network: &Network| {
        Vec::from_iter(network.frames.iter().flat_map(|(.., frame)| frame.vouches.clone()))
    };
    network.run(100);
    assert_eq!((network.held(0, 1), vouches(&network)), (3, Vec::new()));
    network.run(300);
    assert_eq!((network.held(0, 1), vouches(&network)), (1, vec![Vouch::new(1, first)]));
}

#[test]
fn a_leader_waits_for_no_vouch_just_before_its_cut() {
    let mut network = Network::off_duty();
    network.seek(0, 0, &network.cut_to(&[]));
    network.apply(0, Event::BlockDue(Duration::from_millis(60)));
    let batches = network.batches(1, 1, 1);
    network.send(1, 0, &batches);
    (1..10).for_each(|from| network.claim(from, 1, tip(&batches[0]), 0));
    network.run(59);
    assert_eq!(network.choose(0, 1000).reaches[1].batches, 1);
}

#[test]
fn batches_are_opened_at_once_and_verified_in_rounds_that_end_before_the_block() {
    let mut network = Network::new(4, 1);
    network.run(100);
    network.apply(0, Event::BlockDue(Duration::from_millis(90)));
    let (batches, mut rounds) = (network.batches(1, 28, 1), Vec::new());
    for (sent, batch) in (1..).zip(batches.chunks(1)) {
        network.send(1, 0, batch);
        network.claim(2, 1, tip(&batch[0]), 0);
        network.claim(3, 1, tip(&batch[0]), 0);
        network.run(3);
        assert!(sent < 12 || network.held(0, 1) == sent, "near a block no claim may wait");
        rounds.push(network.checked(0, 1));
    }
    rounds.dedup();
    assert!(rounds.len() <= 8 && rounds.last() == Some(&28), "{rounds:?}");
}

#[test]
fn a_copy_costs_no_second_check_and_other_bytes_are_no_copy() {
    let mut network = Network::new(4, 1);
    let fares = network.fares(10);
    for lanes in [1..3, 3..4] {
        lanes.for_each(|lane| {
            network.send(lane, 0, &[network.batch(lane, LaneTip::default(), &fares)])
        });
        network.run(50);
    }
    assert_eq!([1, 2, 3].map(|lane| network.checked(0, lane)), [1; 3]);
    assert_eq!(network.peers[0].signatures, 10);

    // The first check must not leave the forgery behind as verified.
    let forgery = SignedTransfer { signature: fares[1].signature, ..fares[0] };
    for lane in [1, 2] {
        network.send(lane, 0, &[network.batch(lane, network.log(0, lane).end(), &[forgery])]);
        network.run(50);
        assert_eq!((network.kept(0, lane), network.checked(0, lane)), (2, 1));
    }
}

#[test]
fn on_full_cores_a_lane_of_long_batches_gets_no_more_checks_than_one_of_short() {
    let mut network = Network::new(4, 1);
    network.held_checks = Some(Vec::new());
    let (long, short) = (network.batches(1, 4, LONGEST), network.batches(2, 32, LONGEST / 16));
    network.send(1, 0, &long);
    network.send(2, 0, &short);
    network.run(50);
    let order = network.next_check();
    let place = |job| order.iter().position(|&it| it == job).unwrap();
    assert!(place((2, 16)) < place((1, 2)) && place((2, 32)) < place((1, 3)), "{order:?}");
}

#[test]
fn a_lane_that_has_held_a_forgery_spoils_no_more_joint_checks() {
    let mut network = Network::new(4, 1);
    let forgery = network.forgery();
    network.send(1, 0, &[network.batch(1, LaneTip::default(), &[forgery])]);
    network.run(50);
    network.pass_blocks(LIFETIME_BLOCKS);
    network.held_checks = Some(Vec::new());
    for lane in [1, 2] {
        let batches = network.batches(lane, 1, 1);
        network.send(lane, 0, &batches);
    }
    network.run(50);
    let jobs = network.held_checks.unwrap().remove(0).0;
    assert!(jobs.iter().map(|job| job.verify).eq([check::Verify::Apart, check::Verify::Together]));
}

#[test]
fn junk_that_no_cut_can_reach_before_it_expires_is_not_verified() {
    let (mut network, budget) = (Network::new(4, 3), 4 * 16);
    (0..3).for_each(|node| network.apply(node, Event::Budget(budget)));
    network.run(300);
    // Only the next block may name a batch of this birth.
    let (birth, mut previous) = (Timestamp(1), LaneTip::default());
    for _ in 0..20 {
        let fares = network.fares(32);
        let batch = network.node.batch(3, previous, birth, &fares);
        previous = tip(&batch);
        (0..3).for_each(|node| network.send(3, node, std::slice::from_ref(&batch)));
    }
    network.run(500);
    let verified = network.peers[0].signatures;
    assert!(verified <= 2 * budget as usize, "{verified} were verified only to expire");
}

#[test]
fn a_lane_whose_junk_is_refused_or_expires_is_verified_only_as_far_as_its_equal_part() {
    for is_cut in [false, true] {
        let (mut network, part) = (Network::new(4, 3), 100);
        let set_budget = |network: &mut Network| {
            (0..3).for_each(|node| network.apply(node, Event::Budget(3 * part)));
            network.run(300);
        };
        // How many of five equal parts are verified in an interval.
        let flood = |network: &mut Network| {
            set_budget(network);
            let (top, before) = (network.top(), network.peers[0].signatures);
            let lifetime = network.node.spec.batch_lifetime();
            let birth = top.header().time.minus(lifetime - Duration::from_millis(1));
            let mut previous = top.compact().lane(3);
            for _ in 0..part / 4 {
                let expired = network.fares(20).into_iter().map(|fare| {
                    network.node.sign(Transfer { expires_at: Timestamp(0), ..fare.transfer })
                });
                let batch = network.node.batch(3, previous, birth, &Vec::from_iter(expired));
                previous = tip(&batch);
                (0..3).for_each(|node| network.send(3, node, std::slice::from_ref(&batch)));
            }
            network.run(500);
            let verified = (network.peers[0].signatures - before) as u32;
            let cut = if is_cut { network.choose(0, WINDOW) } else { network.cut_to(&[]) };
            network.commit(0, &cut);
            let (block, accounts) = (network.top(), network.peers[0].machine.accounts);
            for node in 0..3 {
                let (block, executed) = (block.clone(), block.height());
                let tip = ChainTip { block, age: Duration::ZERO, executed, accounts };
                network.apply(node, Event::Tip(Some(tip)));
            }
            verified
        };
        assert_eq!(flood(&mut network), 5 * part);
        for _ in 0..3 {
            let verified = flood(&mut network);
            assert!((part..=3 * part / 2).contains(&verified), "{verified}, {is_cut}");
        }
        network.pass_blocks(LIFETIME_BLOCKS);
        assert_eq!(flood(&mut network), 5 * part, "it is forgiven");
    }
}

#[test]
fn a_slow_node_verifies_what_a_cut_names_only_if_its_vouches_are_long_overdue() {
    for (is_slow, is_vouched, signatures) in [(false, true, 2), (true, true, 0), (true, false, 2)] {
        let mut network = Network::off_duty();
        network.apply(0, Event::Slow(is_slow));
        let batches = network.batches(1, 1, 2);
        let (last, cut) = (tip(&batches[0]), network.cut_to(&[(1, tip(&batches[0]))]));
        network.send(1, 0, &batches);
        network.seek(0, 2, &cut);
        network.run(50);
        (2..5).filter(|_| is_vouched).for_each(|from| network.vouch(from, 1, last));
        assert!(network.time_until(500, |network| network.named(0, &cut).is_some()).is_some());
        assert_eq!(network.peers[0].signatures, signatures);
    }
}

#[test]
fn with_slices_a_small_committee_verifies_each_batch_once_and_a_cut_waits_only_for_that() {
    let mut network = Network::with_slices(4);
    network.verifiers_of_a_block();
    network.seek(0, 0, &network.cut_to(&[]));
    assert_eq!(network.verifiers_of_a_block(), 1.0);

    let before: usize = network.peers.iter().map(|peer| peer.signatures).sum();
    (0..4).for_each(|node| network.apply(node, Event::BlockDue(Duration::from_millis(30))));
    network.write(0, 10).unwrap();
    let mut waited = 0;
    while network.choose(0, 1000).reaches[0].batches == 0 {
        network.run(1);
        waited += 1;
    }
    assert!(waited <= 2 * DELAY_MS + 21, "{waited} ms");
    let cut = network.choose(0, 1000);
    for voter in 1..4 {
        network.seek(voter, 0, &cut);
        assert!(network.named(voter, &cut).is_some());
    }
    assert_eq!(network.peers.iter().map(|peer| peer.signatures).sum::<usize>(), before + 10);
}

#[test]
fn with_slices_the_last_batches_for_a_cut_leave_a_tick_earlier_if_their_voucher_is_busy() {
    for (check_size, ticks) in [(2048, 1), (1, 2)] {
        let mut network = Network::with_slices(4);
        network.verifiers_of_a_block();
        network.peers[0].machine.checkers.size = check_size;
        network.verifiers_of_a_block();
        let lead = ticks * network.limits.tick();
        network.apply(0, Event::BlockDue(lead + Duration::from_millis(5)));
        let pause = network.peers[0].machine.timed_frame_pause(network.now());
        assert_eq!(pause, Some(Duration::from_millis(5)), "checks of {check_size}");
    }
}

#[test]
fn with_slices_a_batch_that_nobody_vouches_for_is_cut_when_patience_ends() {
    let mut network = Network::with_slices(4);
    (1..4).for_each(|node| network.apply(node, Event::Slow(true)));
    network.write(0, 10).unwrap();
    network.run(network.limits.vouch_patience().as_millis() as u64 - 1);
    assert_eq!((network.ready(0, 0), network.choose(0, 1000).reaches[0].batches), (1, 0));
    network.run(2);
    assert_eq!(network.choose(0, 1000).reaches[0].batches, 1);
}

#[test]
fn a_node_that_is_behind_takes_over_no_lane_whose_vouches_are_only_late() {
    for (is_behind, are_vouches_coming) in [(true, true), (true, false), (false, true)] {
        let mut network = Network::off_duty();
        let batches = network.batches(1, 8, 1);
        network.send(1, 0, &batches);
        network.run(50);
        if is_behind {
            network.peers[0].machine.checkers.size = 2 * LONGEST as u64;
            network.held_checks = Some(Vec::new());
            let own_duty = network.batches(2, 6, LONGEST);
            network.send(2, 0, &own_duty);
        }
        for batch in &batches[..6] {
            (2..5).filter(|_| are_vouches_coming).for_each(|it| network.vouch(it, 1, tip(batch)));
            network.run(40);
        }
        let is_left_to_others = is_behind && are_vouches_coming;
        assert_eq!(network.peers[0].machine.lanes[1].duty.is_on, !is_left_to_others);
    }
}

#[test]
fn with_slices_a_large_committee_shares_the_verifying_only_where_that_is_costly() {
    for (check_size, verifiers) in [(2048, 15.0), (16, 6.0)] {
        let mut network = Network::with_slices(16);
        network.verifiers_of_a_block();
        network.peers.iter_mut().for_each(|peer| peer.machine.checkers.size = check_size);
        network.verifiers_of_a_block();
        network.seek(0, 0, &network.cut_to(&[]));
        assert_eq!(network.verifiers_of_a_block(), verifiers);
    }
}

#[test]
fn a_batch_that_comes_while_a_slice_is_late_is_verified_at_once_by_the_leader_and_by_voters() {
    let rules = Rules { version: Version::SLICES, ..Rules::default() };
    for leader in [0, 1] {
        let mut network = Network::with_rules(16, 1, 0, rules);
        network.apply(0, Event::BlockDue(rules.block_interval()));
        network.seek(0, leader, &network.cut_to(&[]));
        network.run(rules.slice_spacing().as_millis() as u64 + 2);
        let batches = network.batches(2, 1, 10);
        network.send(2, 0, &batches);
        network.run(DELAY_MS + 2);
        assert_eq!(network.log(0, 2).checked().number, 1, "led by {leader}");
    }
}
