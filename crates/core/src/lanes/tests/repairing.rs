//! Getting what a node lacks, among liars, and serving it to others.

use std::ops::Range;

use super::*;

const TICK_MS: u64 = REPAIR_TICK.as_millis() as u64;

fn after(batches: &[LaneBatch], tip: LaneTip) -> Vec<LaneBatch> {
    batches[tip.number as usize..].to_vec()
}

impl Network {
    /// The last validator shows its `batches` to so many honest ones after the first, which hears of it
    /// but cannot yet ask. Returns a cut that names them all.
    fn show_to_some(&mut self, batches: &[LaneBatch], holders: usize) -> Arc<Cut> {
        let (lane, last) = (self.limits.lanes as usize - 1, tip(batches.last().unwrap()));
        self.route = Box::new(|_, _, message| matches!(message, Message::Frame(_)).then_some(1));
        (1..=holders).for_each(|to| self.send(lane, to, batches));
        let knows_holders = |network: &Self| {
            network.peers[0].machine.lanes[lane].claims.holders(last.number).count() == holders
        };
        self.time_until(100, knows_holders).unwrap();
        self.route = Box::new(|_, _, _| Some(DELAY_MS));
        self.cut_to(&[(lane, last)])
    }

    /// As if each of these had just failed one of the first node's requests.
    fn ask_last(&mut self, peers: Range<usize>) {
        let now = self.now();
        for number in peers {
            self.peers[0].machine.exchanges[peer(number).index()].failed_at = now;
        }
    }
}

#[test]
fn a_node_asks_for_what_the_gateway_or_more_than_f_others_claim_or_a_cut_names() {
    for (claimants, leader, is_asked) in [
        ([1, 2].as_slice(), None, false),
        (&[1, 2, 3], None, true),
        (&[6], None, true),
        (&[], Some(4), true),
    ] {
        let mut network = Network::new(7, 1);
        let last = tip(&network.batches(6, 1, 1)[0]);
        claimants.iter().for_each(|&from| network.claim(from, 6, last, 0));
        leader.inspect(|&leader| network.seek(0, leader, &network.cut_to(&[(6, last)])));
        network.run(200);
        let mut asked = network.asked_by(0);
        asked.sort_unstable();
        let holders = claimants.iter().copied().chain(leader).filter(|_| is_asked);
        assert_eq!(asked, Vec::from_iter(holders), "each is asked once, and none answers");
    }
}

#[test]
fn a_batch_that_is_only_a_little_late_is_not_asked_for() {
    let mut network = Network::new(4, 1);
    let batches = network.batches(3, 1, 1);
    (1..3).for_each(|from| network.claim(from, 3, tip(&batches[0]), 0));
    network.run(TICK_MS);
    network.send(3, 0, &batches);
    network.run(200);
    assert!(network.asked_by(0).is_empty());
}

/// Of more than f gateways one is honest, so this node is behind, and could take none of the answers.
/// Up to f may have made the block up, and must not keep another version from being asked for.
#[test]
fn lanes_that_wait_for_a_block_are_repaired_only_while_at_most_f_of_them_do() {
    let lanes_asked_for = |waiting: usize| {
        let mut network = Network::new(7, 1);
        let birth = network.top().header().time.plus(network.limits.interval);
        for lane in 1..=waiting {
            let fares = network.fares(1);
            let batch = network.node.batch(lane, LaneTip::default(), birth, &fares);
            let last = tip(&batch);
            network.send(lane, 0, &[batch]);
            network.claim(lane, lane, last, 0);
        }
        let lost = tip(&network.batches(6, 1, 1)[0]);
        network.claim(6, 6, lost, 0);
        network.run(200);
        let lanes = network.repairs.iter().filter_map(|(.., repair)| match repair {
            Repair::Request { lane, .. } => Some(*lane),
            _ => None,
        });
        let mut lanes = Vec::from_iter(lanes);
        lanes.sort_unstable();
        lanes
    };
    assert_eq!(lanes_asked_for(2), [1, 2, 6]);
    assert_eq!(lanes_asked_for(3), [6], "a lane that waits for no block is still repaired");
}

#[test]
fn a_request_that_is_lost_is_made_again() {
    let mut network = Network::new(4, 2);
    network.route = Box::new(|_, _, _| None);
    network.write(1, 1).unwrap();
    network.route = Box::new(|_, _, message| matches!(message, Message::Frame(_)).then_some(1));
    network.time_until(400, |network| network.asked_by(0) == [1]).unwrap();
    network.route = Box::new(|_, _, _| Some(1));
    let took = network.time_until(1000, |network| network.held(0, 1) == 1).unwrap();
    assert!(took <= REQUEST_LOST.as_millis() as u64 + 2 * TICK_MS);
}

/// Three of ten lie. One of them shows half a window to four honest validators, and all claim it.
#[test]
fn each_liar_delays_the_repair_of_a_cut_by_at_most_a_tick_however_it_answers() {
    type Answer = fn(Vec<LaneBatch>) -> Option<(Vec<LaneBatch>, u64)>;
    let lies: [(&str, Answer); 6] = [
        ("stalls", |_| None),
        ("answers nothing", |_| Some((Vec::new(), 1))),
        ("answers nothing, late", |_| Some((Vec::new(), TICK_MS - DELAY_MS - 1))),
        ("drips", |rest| Some((rest[..1].to_vec(), TICK_MS - DELAY_MS - 1))),
        ("skips one", |rest| Some((rest[1..].to_vec(), 1))),
        ("gives what nobody signed", |rest| Some((rest.into_iter().map(unsigned).collect(), 1))),
    ];
    for (lie, answer) in lies {
        for seed in 0..30 {
            let mut network = Network::seeded(10, 7, seed);
            let batches = network.batches(9, 40, 8);
            let (last, cut) = (tip(&batches[39]), network.show_to_some(&batches, 4));
            network.lie = Box::new(move |lane, tip| {
                let rest = Some(after(&batches, tip)).filter(|rest| !rest.is_empty())?;
                answer(rest).map(|(batches, delay)| (Repair::Batches { lane, batches }, delay))
            });
            (7..10).for_each(|from| network.claim(from, 9, last, 0));
            network.seek(0, 1, &cut);
            let took = network.time_until(1000, |network| network.named(0, &cut).is_some());
            // An honest holder needs three answers.
            let most = 3 * TICK_MS + 3 * 2 * DELAY_MS;
            assert!(
                took.is_some_and(|ms| ms <= most),
                "{lie}, {seed}: {took:?} {:?}",
                network.asked_by(0)
            );
            assert!(network.disconnects.iter().all(|&(_, peer)| peer >= 7), "{lie}");
        }
    }
}

/// Every honest holder has once failed a request, so the liars are asked first for as long as they
/// seem to be of use.
#[test]
fn batches_that_the_asker_has_already_do_not_pass_for_an_answer() {
    let mut network = Network::new(10, 7);
    let batches = network.batches(9, 40, 8);
    network.send(9, 0, &batches[..1]);
    let (last, cut) = (tip(&batches[39]), network.show_to_some(&batches, 3));
    network.ask_last(1..7);
    let stale = vec![batches[0].clone(); 40];
    network.lie =
        Box::new(move |lane, _| Some((Repair::Batches { lane, batches: stale.clone() }, 1)));
    (7..10).for_each(|from| network.claim(from, 9, last, 0));
    network.seek(0, 1, &cut);
    let most = 3 * TICK_MS + 3 * 2 * DELAY_MS;
    let took = network.time_until(most, |network| network.named(0, &cut).is_some());
    assert!(took.is_some(), "it asked {:?}", network.asked_by(0));
}

#[test]
fn a_false_answer_in_an_honest_lane_costs_its_supplier_the_connection_and_the_lane_nothing() {
    let mut network = Network::new(4, 1);
    let [real, made_up] = [(); 2].map(|()| network.batches(1, 3, 2));
    network.held_checks = Some(Vec::new());
    let batches = Vec::from_iter(made_up.into_iter().map(unsigned));
    network.lie =
        Box::new(move |lane, _| Some((Repair::Batches { lane, batches: batches.clone() }, 1)));
    network.seek(0, 3, &network.cut_to(&[(1, tip(&real[2]))]));
    network.run(10);
    assert_eq!(network.log(0, 1).end().number, 3);
    network.send(1, 0, &real);
    while network.held_checks.as_ref().is_some_and(|checks| !checks.is_empty()) {
        network.next_check();
    }
    assert_eq!(network.log(0, 1).held(), tip(&real[2]));
    assert!(
        !network.disconnects.is_empty() && network.disconnects.iter().all(|&pair| pair == (0, 3))
    );
    assert_eq!(network.closings, []);
}

#[test]
fn an_answer_that_was_not_asked_for_is_ignored() {
    let mut network = Network::new(4, 1);
    let (sought, other) = (network.batches(1, 1, 1), network.batches(2, 1, 1));
    network.seek(0, 3, &network.cut_to(&[(1, tip(&sought[0]))]));
    for (from, lane, batches) in [(2, 1, sought), (3, 2, other.clone()), (3, 999, other)] {
        network.apply(0, Event::Repair(peer(from), Repair::Batches { lane, batches }));
    }
    assert_eq!([1, 2].map(|lane| network.log(0, lane).end().number), [0, 0]);
}

#[test]
fn what_a_cut_names_is_asked_for_before_what_has_been_missing_longer() {
    let mut network = Network::new(4, 1);
    let tips = [1, 2, 3].map(|lane| tip(&network.batches(lane, 1, 1)[0]));
    network.claim(1, 1, tips[0], 0);
    network.run(TICK_MS);
    network.seek(0, 1, &network.cut_to(&[(3, tips[2])]));
    assert!(matches!(network.repairs[..], [(0, 1, Repair::Request { lane: 3, .. })]));
}

#[test]
fn a_greedy_peer_is_served_its_own_share_and_no_more_and_takes_none_of_anothers() {
    let mut network = Network::new(4, 1);
    let batches = network.batches(1, 20, LONGEST);
    network.send(1, 0, &batches);
    network.run(50);
    let served = |network: &mut Network, asker| {
        let request = Repair::Request { lane: 1, after: LaneTip::default() };
        network.apply(0, Event::Repair(peer(asker), request));
        let Some((_, _, Repair::Batches { batches, .. })) = network.repairs.pop() else { panic!() };
        batches.iter().map(LaneBatch::weight).sum::<u64>()
    };
    let full = served(&mut network, 3);
    assert!((1..=network.limits.answer_length()).contains(&full));
    let at_once: u64 = (0..1000).map(|_| served(&mut network, 2)).sum();
    assert!(at_once <= network.limits.transfers_kept());
    let in_an_interval: u64 = (0..500).map(|_| (network.run(1), served(&mut network, 2)).1).sum();
    assert!((WINDOW..=WINDOW * 12 / 10).contains(&in_an_interval), "{in_an_interval}");
    assert_eq!([3, 4].map(|peer| served(&mut network, peer)), [full; 2]);
}

/// Its asker would be disconnected from an honest node for passing on a batch that nobody signed.
#[test]
fn only_checked_batches_are_served() {
    let mut network = Network::new(4, 1);
    network.held_checks = Some(Vec::new());
    let batches = network.batches(1, 1, 1);
    network.send(1, 0, &batches);
    for lane in [1, 999] {
        let request = Repair::Request { lane, after: LaneTip::default() };
        network.apply(0, Event::Repair(peer(2), request));
    }
    assert_eq!(network.repairs, [(0, 2, Repair::Batches { lane: 1, batches: Vec::new() })]);
}

#[test]
fn a_node_that_starts_with_nothing_gets_every_lane_and_its_own_from_the_others() {
    let mut network = Network::new(4, 4);
    for _ in 0..8 {
        (0..4).for_each(|lane| _ = network.write(lane, LONGEST).unwrap());
        network.run(50);
    }
    network.peers[0] = network.start(0, network.top().header().view);
    network.show_all();
    let took = network.time_until(2000, |network| (0..4).all(|lane| network.held(0, lane) == 8));
    assert!(took.is_some_and(|ms| ms <= 500), "{took:?}");
}

#[test]
fn liars_that_are_all_asked_first_and_stall_cost_a_tick_for_each_doubling_of_their_number() {
    let mut network = Network::new(100, 1);
    let last = tip(&network.batches(99, 1, 1)[0]);
    (1..100).for_each(|from| network.claim(from, 99, last, 0));
    let later = network.now() + REPAIR_TICK;
    network.peers[0].machine.exchanges[..peer(67).index()]
        .iter_mut()
        .for_each(|honest| honest.failed_at = later);
    network.seek(0, 1, &network.cut_to(&[(99, last)]));
    let has_asked_honest = |network: &Network| network.asked_by(0).iter().any(|&peer| peer < 67);
    assert_eq!(network.time_until(1000, has_asked_honest), Some(5 * TICK_MS));
}

/// Honest claims match nothing in a log with a false end, so readiness alone would never lead there.
#[test]
fn a_false_end_to_an_answer_is_found_however_far_it_is_beyond_what_is_ready() {
    let (gateway, liar) = (5, 6);
    let mut network = Network::new(7, 5);
    let mut answer = network.batches(gateway, WINDOW as usize / 32, 32);
    (1..5).for_each(|to| network.send(gateway, to, &answer));
    let claimed = tip(&answer.pop().unwrap());
    network.claim(gateway, gateway, claimed, 0);
    let is_ready_at =
        |node| move |network: &Network| network.ready(node, gateway) == claimed.number;
    network.time_until(2000, |network| (1..5).all(|node| is_ready_at(node)(network))).unwrap();

    network.peers[0] = network.start(0, network.top().header().view);
    network.show_all();
    network.run(1);
    network.ask_last(1..liar);
    let fares = network.fares(1);
    answer.push(unsigned(network.batch(gateway, tip(answer.last().unwrap()), &fares)));
    network.lie = Box::new(move |lane, tip| {
        (tip.number == 0).then(|| (Repair::Batches { lane, batches: answer.clone() }, 1))
    });
    [gateway, liar].into_iter().for_each(|from| network.claim(from, gateway, claimed, 0));
    network.time_until(200, |network| !network.disconnects.is_empty());
    assert_eq!(network.disconnects, [(0, liar)]);
    assert_eq!(network.kept(0, gateway), claimed.number - 1);

    // A window takes an interval to become ready, however soon it is held.
    let took = network.time_until(1000, is_ready_at(0));
    assert!(took.is_some(), "only {} are ready", network.ready(0, gateway));
    assert_eq!(network.log(0, gateway).held(), claimed);
    assert_eq!((&network.disconnects, &network.closings), (&vec![(0, liar)], &vec![]));
}

/// A quarter of this window is less than the longest batch. An answer is taken for full if that batch
/// might not have fitted, which must not be true of every answer.
#[test]
fn a_crumb_does_not_pass_for_a_full_answer_however_small_the_window() {
    let mut network = Network::new(10, 7);
    network.peers[0].machine.limits.window = 100;
    let batches = network.batches(9, 40, 1);
    let (last, cut) = (tip(&batches[39]), network.show_to_some(&batches, 4));
    network.ask_last(1..7);
    network.lie = Box::new(move |lane, tip| {
        let batches = vec![batches.get(tip.number as usize)?.clone()];
        Some((Repair::Batches { lane, batches }, TICK_MS - DELAY_MS - 1))
    });
    (7..10).for_each(|from| network.claim(from, 9, last, 0));
    network.seek(0, 1, &cut);
    let took = network.time_until(2000, |network| network.named(0, &cut).is_some());
    assert!(took.is_some_and(|ms| ms <= 3 * TICK_MS + 2 * DELAY_MS), "{took:?}");
}

#[test]
fn what_waits_only_for_a_commit_is_not_asked_for_though_a_cut_names_it() {
    let requests = |is_notarized: bool, is_cut: bool| {
        let mut network = Network::new(7, 1);
        let birth = network.top().header().time.plus(network.limits.interval);
        let fares = network.fares(1);
        let batch = network.node.batch(1, LaneTip::default(), birth, &fares);
        let last = tip(&batch);
        network.send(1, 0, &[batch]);
        network.run(2 * DELAY_MS);
        if is_notarized {
            network.apply(0, Event::Notarized(birth, Duration::ZERO));
        }
        if is_cut {
            network.seek(0, 2, &network.cut_to(&[(1, last)]));
        } else {
            (1..7).for_each(|from| network.claim(from, 1, last, 0));
        }
        network.run(200);
        network.repairs.len()
    };
    assert_eq!([requests(true, false), requests(false, true)], [0, 0]);
    assert!(requests(false, false) > 0, "a liar may have made the block up");
}

/// The gateway shows this node a batch that can never be taken, and then the one that the cut names.
#[test]
fn a_false_batch_that_waits_for_a_block_does_not_hide_what_a_cut_names() {
    let mut network = Network::new(7, 1);
    let (real, fares) = (network.batches(6, 2, 1), network.fares(1));
    let birth = network.top().header().time.plus(network.limits.interval);
    let made_up = network.node.batch(6, LaneTip::default(), birth, &fares);
    network.send(6, 0, &[made_up, real[1].clone()]);
    network.run(2 * DELAY_MS);
    network.apply(0, Event::Notarized(birth, Duration::ZERO));
    network.seek(0, 2, &network.cut_to(&[(6, tip(&real[1]))]));
    assert_eq!(network.asked_by(0), [2]);
}

#[test]
fn a_lane_whose_answers_bring_nothing_is_asked_for_ever_less_often() {
    let mut network = Network::new(31, 1);
    let last = tip(&network.batches(30, 1, 1)[0]);
    network.lie = Box::new(|lane, _| Some((Repair::Batches { lane, batches: Vec::new() }, 1)));
    (1..31).for_each(|from| network.claim(from, 30, last, 0));
    network.run(1000);
    assert_eq!(network.asked_by(0).len(), 6);
}

/// Each cut names a batch that comes 300 ms later, and every answer takes as long.
#[test]
fn a_node_whose_answers_are_all_slow_soon_asks_one_holder_for_a_cut_and_later_forgets_that() {
    let mut network = Network::new(31, 1);
    network.lie = Box::new(|lane, _| Some((Repair::Batches { lane, batches: Vec::new() }, 300)));
    let batches = network.batches(30, 3, 1);
    let asked = [(0, 0), (1, 400), (2, 5000)].map(|(number, rest_ms)| {
        network.run(rest_ms);
        let (last, before) = (tip(&batches[number]), network.asked_by(0).len());
        (1..31).for_each(|from| network.claim(from, 30, last, 0));
        network.seek(0, 1, &network.cut_to(&[(30, last)]));
        network.run(250);
        network.send(30, 0, &batches[number..=number]);
        network.run(2 * DELAY_MS);
        network.asked_by(0).len() - before
    });
    assert_eq!(asked, [30, 1, 30]);
}

#[test]
fn a_gateway_that_has_died_is_not_asked_for_ever_for_what_it_last_claimed() {
    let mut network = Network::new(7, 1);
    let last = tip(&network.batches(6, 1, 1)[0]);
    network.claim(6, 6, last, 0);
    network.run(10_000);
    assert_eq!(network.asked_by(0), [6, 6]);
}

#[test]
fn a_batch_that_is_born_of_a_final_block_is_opened_before_this_node_has_committed_that() {
    let mut network = Network::new(7, 1);
    let birth = network.top().header().time.plus(network.limits.interval);
    let fares = network.fares(1);
    let batch = network.node.batch(1, LaneTip::default(), birth, &fares);
    network.send(1, 0, &[batch]);
    let events = [
        Event::Notarized(birth, Duration::ZERO),
        Event::Finalized(birth.minus(Duration::from_millis(1))),
        Event::Finalized(birth),
    ];
    let held = events.map(|event| {
        network.apply(0, event);
        network.run(100);
        network.held(0, 1)
    });
    assert_eq!(held, [0, 0, 1]);
}
