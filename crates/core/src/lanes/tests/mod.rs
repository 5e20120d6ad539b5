//! What a node keeps of a lane and how it checks it, and the frames that it sends.

mod ahead;
mod cutting;
mod forks;
mod network;
mod owing;
mod random;
mod repairing;
mod sharing;
mod vouching;
mod writing;

use tollway_protocol::{
    AccountId, Amount, LaneTip, Payee, PublicKey, SecretKey, Signature, SignedTransfer, Transfer,
};

use self::network::*;
use super::*;
use crate::chain::{ValidBlock, tests::payment};

impl Network {
    fn forgery(&mut self) -> SignedTransfer {
        SignedTransfer { signature: Signature([1; 64]), ..self.fares(1)[0] }
    }

    /// Runs the first node's next check, and returns the lane and number of each batch in it.
    fn next_check(&mut self) -> Vec<(u16, u64)> {
        let check = self.held_checks.as_mut().unwrap().remove(0);
        let jobs = check.0.iter().map(|job| (job.lane.0, job.tip.number)).collect();
        self.check(0, check);
        jobs
    }
}

#[test]
fn a_batch_is_soon_checked_and_ready_everywhere_and_is_forgotten_once_it_is_committed() {
    let mut network = Network::new(4, 4);
    let batch = network.write(1, 10).unwrap();
    let took = network.time_until(200, |network| (0..4).all(|node| network.ready(node, 1) == 1));
    assert!(took.unwrap() <= 2 * (FRAME_PAUSE_MAX.as_millis() as u64 + DELAY_MS));
    let cut = network.choose(0, 1000);
    network.commit(3, &cut);
    network.show_all();
    assert_eq!(
        (network.top().header().transfers, network.top().compact().lane(1)),
        (10, tip(&batch))
    );
    assert!(network.peers.iter().all(|peer| peer.machine.batches().count() == 0));
    assert!(network.repairs.is_empty() && network.disconnects.is_empty());
}

#[test]
fn after_a_nearly_full_block_a_large_committee_sends_few_frames_and_one_just_before_the_next() {
    // The times before a block at which a validator that always has news sends a frame.
    let frames = |validators, transfers| {
        let mut network = Network::new(validators, 1);
        let fares = network.fares(transfers);
        network.finalize(network.node.child(network.node.top(), 100, &fares));
        network.apply(0, Event::Budget(100));
        let (block, age) = (network.top(), Duration::ZERO);
        let tip = ChainTip { executed: block.height(), block, age, accounts: 3 };
        network.apply(0, Event::Tip(Some(tip)));
        network.apply(0, Event::BlockDue(Duration::from_millis(200)));
        let (machine, due) =
            (&network.peers[0].machine, network.now() + Duration::from_millis(200));
        let next = |&at: &SystemTime| Some(at + machine.frame_pause(at)).filter(|&at| at < due);
        let times = std::iter::successors(Some(network.now()), next);
        Vec::from_iter(times.map(|at| due.duration_since(at).unwrap().as_millis()))
    };
    assert_eq!(frames(100, 76), [200, 128, 56, 12]);
    assert!(frames(100, 75).len() > 10);
    assert_eq!(frames(10, 76), frames(10, 75));
}

#[test]
fn a_lane_is_kept_up_to_its_own_bounds_and_takes_nothing_from_another() {
    for (length, kept) in [(LONGEST, 2 * WINDOW / LONGEST as u64), (1, BATCHES_KEPT)] {
        let mut network = Network::new(4, 1);
        for lane in 1..4 {
            let batches = network.batches(lane, kept as usize + 5, length);
            network.send(lane, 0, &batches);
        }
        network.run(50);
        assert_eq!([1, 2, 3].map(|lane| network.kept(0, lane)), [kept; 3]);
    }
}

#[test]
fn a_batch_whose_length_or_birth_is_out_of_bounds_is_not_kept() {
    let mut network = Network::new(4, 1);
    let (fares, time) = (network.fares(LONGEST + 1), network.top().header().time);
    let first = |fares| network.batch(1, LaneTip::default(), fares);
    let born = |birth| network.node.batch(1, LaneTip::default(), birth, &fares[..1]);
    let claiming = |length| {
        let mut batch = first(&fares[..LONGEST]);
        batch.signed.header.length = length;
        batch
    };
    let cases =
        [first(&fares), claiming(0), claiming(1), born(Timestamp(0)), born(Timestamp(time.0 + 1))];
    let oldest = born(Timestamp(1));
    network.held_checks = Some(Vec::new());
    for (number, batch) in cases.into_iter().enumerate() {
        network.send(1, 0, &[batch]);
        assert_eq!(network.log(0, 1).end().number, 0, "case {number}");
    }
    network.send(1, 0, &[oldest]);
    assert_eq!(network.log(0, 1).end().number, 1);
}

#[test]
fn batches_that_come_out_of_order_are_kept_up_to_a_window() {
    for (length, count, early) in [(LONGEST, 15, WINDOW / LONGEST as u64), (1, 15, 14)] {
        let mut network = Network::new(4, 1);
        let batches = network.batches(1, count, length);
        network.send(1, 0, &batches[1..]);
        network.run(50);
        assert_eq!(network.held(0, 1), 0);
        network.send(1, 0, &batches[..1]);
        network.run(50);
        assert_eq!(network.kept(0, 1), 1 + early);
    }
}

#[test]
fn a_batch_from_a_gateway_that_saw_a_commit_sooner_is_taken_once_this_node_has() {
    let mut network = Network::new(4, 1);
    let fares = network.fares(1);
    let birth = network.top().header().time.plus(network.limits.interval);
    network.send(1, 0, &[network.node.batch(1, LaneTip::default(), birth, &fares)]);
    network.run(50);
    assert_eq!(network.held(0, 1), 0);
    network.pass_blocks(1);
    assert_eq!(network.held(0, 1), 1);
}

#[test]
fn a_node_that_is_catching_up_keeps_what_gateways_send_and_asks_for_none_of_it_again() {
    let mut network = Network::new(4, 2);
    network.apply(1, Event::Tip(None));
    let batches = network.batches(2, 2, 10);
    (0..2).for_each(|node| network.send(2, node, &batches));
    let cut = network.cut_to(&[(2, tip(&batches[0]))]);
    network.seek(0, 0, &cut);
    network.run(200);
    network.commit(0, &cut);
    assert_eq!(network.held(1, 2), 0, "an unchecked batch is not held");

    let block = network.top();
    let digest = block.batches()[0].digest();
    let copy = |network: &Network| network.peers[1].machine.copies(block.compact()).remove(0);
    assert!(copy(&network).unwrap().open(tollway_protocol::Hash::ZERO).is_none());
    assert_eq!(copy(&network).unwrap().open(digest).unwrap().bytes(), block.batches()[0].bytes());
    network.show_all();
    network.run(200);
    assert!(copy(&network).is_none(), "what is committed is freed");
    assert_eq!((network.held(1, 2), network.asked_by(1)), (2, Vec::new()));
}

#[test]
fn a_node_that_is_catching_up_keeps_only_the_newest_of_a_lane() {
    let by_length = (LONGEST, RECOVERING_WINDOWS * WINDOW / LONGEST as u64);
    for (length, kept) in [by_length, (1, RECOVERING_BATCHES_FACTOR * BATCHES_KEPT)] {
        let mut network = Network::new(4, 1);
        network.apply(0, Event::Tip(None));
        let batches = network.batches(1, kept as usize + 5, length);
        network.send(1, 0, &batches);
        let is_kept = |&number: &u64| {
            network.log(0, 1).ending_at(number).any(|slot| slot.tip.number == number)
        };
        assert!((1..=kept + 5).filter(is_kept).eq(6..=kept + 5));
    }
}

#[test]
fn checks_go_in_order_with_lanes_taking_turns_and_what_a_cut_names_first() {
    let mut network = Network::new(4, 1);
    network.held_checks = Some(Vec::new());
    // Nothing becomes ready here, so the window is widened until all of it may be checked.
    let machine = &mut network.peers[0].machine;
    machine.limits.window = 2 * 40 * LONGEST as u64;
    for lane in &mut machine.lanes {
        lane.log = Log::new(*machine.epoch.rules(), machine.limits);
        lane.log.commit(LaneTip::default(), machine.time);
    }
    let [burst, named, short] =
        [(1, 40), (2, 40), (3, 2)].map(|(lane, count)| network.batches(lane, count, LONGEST));
    network.send(1, 0, &burst[..1]);
    network.run(50);
    network.send(1, 0, &burst[1..]);
    network.send(2, 0, &named);
    network.send(3, 0, &short);
    network.run(50);
    assert_eq!(network.held_checks.as_ref().unwrap().len(), 1, "only one runs at a time");
    assert_eq!(network.next_check(), [(1, 1)]);

    network.seek(0, 1, &network.cut_to(&[(2, tip(&named[39]))]));
    let turns = network.next_check();
    assert_eq!(turns.len() * LONGEST, Checkers::default().size as usize);
    let mut rounds = Vec::from_iter(turns.chunks(3).take(2).map(<[_]>::to_vec));
    rounds.iter_mut().for_each(|round| round.sort_unstable());
    assert_eq!(rounds, [[(1, 2), (2, 1), (3, 1)], [(1, 3), (2, 2), (3, 2)]]);

    let next = network.next_check();
    assert!(next[..25].iter().copied().eq((16..=40).map(|number| (2, number))), "{next:?}");
    assert!(next[25..].iter().all(|&(lane, _)| lane == 1) && next.len() == 32);
}

#[test]
fn a_batch_with_an_unknown_sender_holds_up_its_lane_until_that_account_is_opened() {
    let mut network = Network::new(4, 1);
    let (key, fares) = (SecretKey::from_seed([9; 32]), network.fares(3));
    let newcomer = Transfer { from: AccountId(3), ..fares[0].transfer };
    let first = network.batch(1, LaneTip::default(), &[newcomer.sign(&network.node.spec, &key)]);
    let second = network.batch(1, tip(&first), &fares[1..2]);
    let cut = network.cut_to(&[(1, tip(&second))]);
    network.send(1, 0, &[first, second]);
    let other = network.batches(2, 1, 1);
    network.send(2, 0, &other);
    network.run(50);
    assert!(network.named(0, &cut).is_none(), "another node may know the account");
    network.pass_blocks(1);
    assert_eq!([network.held(0, 1), network.held(0, 2)], [0, 1]);

    let (to, fee_limit) = (Payee::New(key.public()), Amount(100));
    let opening = network.node.sign(Transfer { to, fee_limit, ..fares[2].transfer });
    network.finalize(network.node.child(network.node.top(), 100, &[opening]));
    network.show_all();
    assert_eq!((network.held(0, 1), &network.disconnects), (2, &vec![]));
}

#[test]
fn new_keys_are_checked_before_a_batch_is_claimed_and_so_before_any_view_needs_them() {
    let mut network = Network::new(4, 1);
    let (weak, sound) = (PublicKey([0; 32]), SecretKey::from_seed([9; 32]).public());
    let openings = network.fares(2).into_iter().zip([weak, sound]).map(|(fare, key)| {
        network.node.sign(Transfer { to: Payee::New(key), fee_limit: Amount(100), ..fare.transfer })
    });
    let openings = Vec::from_iter(openings);
    let sent = network.batch(1, LaneTip::default(), &openings);
    let cut = network.cut_to(&[(1, tip(&sent))]);
    network.send(1, 0, &[sent]);
    network.run(50);
    assert_eq!(network.held(0, 1), 1);
    let Named(runs) = network.named(0, &cut).unwrap().unwrap();
    let (_, batch) = &runs[1][0];
    assert!(batch.has_checked_keys());
    assert_eq!(batch.weak_keys(), [weak]);
}

/// A node measures its pace by the sound ones, so a liar could otherwise raise its budget at no cost.
#[test]
fn a_batch_whose_signatures_could_not_be_checked_does_not_count_as_sound() {
    let mut network = Network::new(4, 1);
    let (key, fares) = (SecretKey::from_seed([9; 32]), network.fares(2));
    let stranger = Transfer { from: AccountId(3), ..fares[0].transfer };
    let rows = [fares[1], stranger.sign(&network.node.spec, &key)];
    let (unknown, known) = (network.batch(1, LaneTip::default(), &rows), network.batches(2, 1, 1));
    network.held_checks = Some(Vec::new());
    network.send(1, 0, &[unknown]);
    network.send(2, 0, &known);
    let (mut checked_lanes, mut sound_lanes) = (Vec::new(), Vec::new());
    network.run(50);
    while let Some(check) = network.held_checks.as_mut().unwrap().pop() {
        checked_lanes.extend(check.0.iter().map(|job| job.lane.0));
        let checked = check.run(&network.node.spec, network.node.chain.executed().unwrap());
        sound_lanes.extend(checked.opened().map(|(lane, _)| lane.0));
        network.apply(0, Event::Checked(checked));
        network.run(50);
    }
    checked_lanes.sort();
    assert_eq!((checked_lanes, sound_lanes), (vec![1, 2], vec![2]));
}

#[test]
fn a_forgery_blocks_only_its_own_lane_and_only_until_it_expires() {
    let mut network = Network::new(4, 1);
    let (forgery, fares) = (network.forgery(), network.fares(2));
    let sound = network.batch(1, LaneTip::default(), &fares[..1]);
    let forged = network.batch(1, tip(&sound), &[fares[1], forgery]);
    let after = network.batch(1, tip(&forged), &fares[1..]);
    let tips = [&sound, &forged, &after].map(tip);
    let other = network.batches(2, 3, 5);
    network.send(1, 0, &[sound, forged, after]);
    network.send(2, 0, &other);
    network.run(50);
    assert_eq!([network.held(0, 1), network.held(0, 2)], [1, 3]);
    let named = tips.map(|tip| Some(network.named(0, &network.cut_to(&[(1, tip)]))?.map(drop)));
    assert_eq!(named, [Some(Ok(())), Some(Err(Forgery)), Some(Err(Forgery))]);

    network.pass_blocks(LIFETIME_BLOCKS);
    let fresh = network.batches(1, 3, 1);
    network.send(1, 0, &fresh);
    network.run(50);
    assert_eq!(network.held(0, 1), 3);
}

#[test]
fn a_batch_that_is_not_what_the_lanes_gateway_signed_is_dropped_with_its_supplier() {
    type Spoil = fn(&mut Network, LaneBatch) -> LaneBatch;
    let cases: [Spoil; 4] = [
        |_, batch| unsigned(batch),
        |network, _| network.batches(2, 1, 2).remove(0),
        |network, batch| LaneBatch::new(batch.signed, &Batch::new(&network.fares(2))),
        |_, batch| LaneBatch { transfers: batch.transfers.slice(1..), ..batch },
    ];
    for (number, spoil) in cases.into_iter().enumerate() {
        let mut network = Network::new(4, 1);
        let (batch, other) = (network.batches(1, 1, 2).remove(0), network.batches(3, 1, 2));
        let spoilt = spoil(&mut network, batch);
        network.send(1, 0, &[spoilt]);
        network.send(3, 0, &other);
        network.run(50);
        let outcome = (network.log(0, 1).end().number, network.held(0, 3), network.disconnects);
        assert_eq!(outcome, (0, 1, vec![(0, 1)]), "case {number}");
    }
}

#[test]
fn a_check_that_ends_after_its_batch_has_expired_says_nothing_of_the_next_in_that_place() {
    let mut network = Network::new(4, 1);
    network.held_checks = Some(Vec::new());
    let (sound, forgery) = (network.batches(1, 1, 1), network.forgery());
    network.send(1, 0, &sound);
    network.run(50);
    network.pass_blocks(LIFETIME_BLOCKS);
    network.send(1, 0, &[network.batch(1, LaneTip::default(), &[forgery])]);
    network.run(50);
    for _ in 0..2 {
        assert_eq!((network.next_check(), network.held(0, 1)), (vec![(1, 1)], 0));
    }
}

/// The node would serve the spoilt copy as checked, and every honest asker would disconnect it.
#[test]
fn a_check_of_one_copy_of_a_batch_says_nothing_of_another_with_the_same_header() {
    type Spoil = fn(LaneBatch) -> LaneBatch;
    let cases: [Spoil; 2] =
        [unsigned, |batch| LaneBatch { transfers: batch.transfers.slice(1..), ..batch }];
    for (number, spoil) in cases.into_iter().enumerate() {
        let mut network = Network::new(4, 1);
        network.held_checks = Some(Vec::new());
        network.peers[0].machine.checks_free = 2;
        let [first, second] = network.batches(3, 2, 2).try_into().unwrap();
        for batch in [unsigned(first.clone()), second.clone()] {
            network.send(3, 0, &[batch]);
            network.run(50);
        }
        // These take the places of those two as soon as the first has failed.
        network.send(3, 0, &[first, spoil(second)]);
        let checks = [(); 3].map(|()| network.next_check());
        assert_eq!(checks, [vec![(3, 1)], vec![(3, 2)], vec![(3, 1), (3, 2)]]);
        assert_eq!(network.held(0, 3), 1, "case {number}");
    }
}

#[test]
fn a_frame_from_a_follower_or_with_too_few_claims_gets_its_sender_disconnected() {
    let mut network = Network::new(4, 1);
    let mut frame = network.frame(1, None);
    network.apply(0, Event::Frame(peer(4), frame.clone()));
    frame.claims.pop();
    network.apply(0, Event::Frame(peer(1), frame));
    assert_eq!(network.disconnects, [(0, 4), (0, 1)]);
}

#[test]
fn frames_are_heartbeats_without_news_and_quickest_just_before_a_block() {
    let gaps = |has_news: bool| {
        let mut network = Network::new(4, 1);
        let batches = network.batches(1, 40, 1);
        network.apply(0, Event::BlockDue(Duration::from_millis(400)));
        for batch in batches {
            network.send(1, 0, &Vec::from_iter(has_news.then_some(batch)));
            network.run(10);
        }
        Vec::from_iter(network.frames.windows(2).map(|pair| (pair[1].1, pair[1].1 - pair[0].1)))
    };
    assert!(matches!(gaps(false)[..], [(_, 250..=290)]), "{:?}", gaps(false));
    let gaps = gaps(true);
    assert!(gaps.iter().all(|&(ms, gap)| gap <= if ms > 350 { 12 } else { 40 }), "{gaps:?}");
    assert!(gaps.iter().all(|&(ms, gap)| ms > 250 || gap >= 30), "{gaps:?}");
}

#[test]
fn among_a_hundred_claims_go_a_few_times_a_block_and_only_for_lanes_that_changed() {
    let mut network = Network::new(100, 1);
    network.run(200);
    network.frames.clear();
    network.apply(0, Event::BlockDue(Duration::from_millis(500)));
    for batch in network.batches(1, 25, 1) {
        network.send(1, 0, &[batch]);
        network.run(20);
    }
    let reports = Vec::from_iter(network.frames.iter().filter(|(.., it)| !it.claims.is_empty()));
    assert!((6..=10).contains(&reports.len()), "{}", reports.len());
    assert!(reports.iter().all(|(.., frame)| frame.claims.iter().flatten().count() == 1));
    assert_eq!(reports.last().unwrap().2.claims[1].unwrap().held, ShortNumber(25));
}

#[test]
fn a_claim_that_was_lost_is_repeated() {
    let mut network = Network::new(4, 3);
    network.route = Box::new(|from, _, _| (from != 2).then_some(DELAY_MS));
    network.write(1, 1).unwrap();
    network.run(1000);
    assert_eq!(network.ready(0, 1), 0);
    network.route = Box::new(|_, _, _| Some(DELAY_MS));
    network.run(350);
    assert_eq!(network.ready(0, 1), 1);
}

#[test]
fn claims_that_came_before_their_batches_count_without_being_repeated() {
    let mut network = Network::new(4, 1);
    let batches = network.batches(1, 3, 1);
    for batch in &batches {
        (2..4).for_each(|from| network.claim(from, 1, tip(batch), 0));
    }
    network.send(1, 0, &batches);
    network.run(60);
    assert_eq!(network.ready(0, 1), 3);
}

#[test]
fn a_short_number_is_read_as_the_nearest_across_a_wrap() {
    for known in [0_u64, 1, 32_768, 65_535, 65_536, (1 << 40) - 1] {
        for number in
            [0, 1, 32_767].into_iter().flat_map(|by| [known + by, known.saturating_sub(by)])
        {
            assert_eq!(ShortNumber::of(number).near(known), number, "near {known}");
        }
    }
    assert_eq!(ShortNumber(u16::MAX).near(3), 0, "no number is below zero");
}

#[test]
fn a_lane_is_repaired_and_cut_as_its_short_numbers_wrap() {
    let mut network = Network::new(4, 4);
    let (top, cut) = (network.top(), network.cut_to(&[]));
    let tips = vec![LaneTip { number: 65_534, ..LaneTip::default() }; 4];
    let block = Block::seal(top.header(), cut.view, cut.time, cut.carried, Vec::new(), tips);
    network.finalize(ValidBlock::notarized(block.into()));
    network.show_all();
    network.route = Box::new(|from, to, _| ((from, to) != (1, 0)).then_some(DELAY_MS));
    (0..4).for_each(|_| _ = network.write(1, 1).unwrap());
    network.run(200);
    let cut = network.choose(0, 1000);
    network.commit(2, &cut);
    assert_eq!(network.top().compact().lane(1).number, 65_538);
}
