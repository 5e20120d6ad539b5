use tollway_protocol::{
    encode,
    limits::{BATCH_TRANSFERS_MAX, TRANSFER_BYTES_MIN},
};

use super::{limits::*, *};
use crate::chain::tests::{Node, payment};

const ME: PeerId = PeerId(0);

fn at(ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(1_000_000 + ms)
}

/// Validator v leads view v.
fn machine(validators: u16) -> Dissemination {
    let (leaders, lanes) = ((0..validators).map(PeerId).collect(), validators.into());
    let (rules, quorum) = (Rules::default(), lanes - (lanes - 1) / 3);
    Dissemination::new(Config { rules, me: ME, leaders, quorum, lanes, checks_max: 1 }, at(0))
}

fn batch(number: u64, length: usize) -> Arc<Batch> {
    Batch::new(&vec![payment(1, 0, number + 1); length]).into()
}

fn insert(pool: &mut Pool, lane: u16, batch: &Arc<Batch>) {
    pool.insert(PeerId(lane), Pooled { batch: batch.clone(), checked_below: 0 }, at(0));
}

/// Among 100 validators, with a different batch for each lane and length.
fn pool_of(batches: impl IntoIterator<Item = (u16, usize)>) -> Pool {
    let mut pool = Pool::new(100);
    for (number, (lane, length)) in (0..).zip(batches) {
        insert(&mut pool, lane, &batch(number, length));
    }
    pool
}

/// Of view 1, with each batch and how many of its transfers are left out.
fn block<'a>(parts: impl IntoIterator<Item = (&'a Arc<Batch>, u16)>) -> Arc<Block> {
    let parts = parts.into_iter().map(|(batch, omitted)| (batch.clone(), (0..omitted).collect()));
    let node = Node::new(1);
    node.child_naming(node.top(), 1, parts.collect()).block
}

fn proposal(block: &Block) -> Vec<u8> {
    encode(&Proposal::from(block.compact()))
}

fn offered(pool: &Pool) -> usize {
    pool.select(100, 100, |_| true).fitting.len()
}

fn unchecked(transfers: usize) -> Bytes {
    vec![0; transfers * TRANSFER_BYTES_MIN].into()
}

fn report(view: u64, budget: u32, digests: &[Hash]) -> AvailabilityReport {
    let batches = digests.iter().copied().map(half_digest).collect();
    AvailabilityReport { view, executed: Height::GENESIS, budget, batches }
}

#[test]
fn a_batch_waits_for_no_more_of_another_lanes_burst_than_its_own_size() {
    let mut arrivals = Arrivals::new(LaneLimits::new(100));
    (0..100).for_each(|_| arrivals.push(PeerId(1), unchecked(100)));
    assert_eq!(arrivals.take(1).len(), 1);
    arrivals.push(PeerId(2), unchecked(250));
    let order = arrivals.take(u64::MAX);
    assert_eq!(order.iter().position(|(from, _)| *from == PeerId(2)), Some(2));
}

#[test]
fn a_lane_is_charged_from_arrival_until_its_batch_is_checked_and_is_banned_for_a_forgery() {
    let (mut lanes, liar) = (machine(100), PeerId(1));
    let send = |lanes: &mut Dissemination, lane, ms| lanes.on_batch(lane, unchecked(1024), at(ms));
    let taken = (0..100).filter(|_| send(&mut lanes, liar, 0)).count() as u64;
    assert_eq!(taken, LaneLimits::new(100).share.div_ceil(1024));
    let Ok([Action::Check(batches)]) = <[_; 1]>::try_from(lanes.poll(at(0))) else { panic!() };
    assert!(!send(&mut lanes, liar, 0) && send(&mut lanes, PeerId(2), 0));

    lanes.on_checked(Checked { batches, sound: Vec::new(), offenders: vec![liar] }, at(0));
    assert_eq!(lanes.poll(at(0)), [Action::Check(vec![(PeerId(2), unchecked(1024))])]);
    assert_eq!(lanes.arrivals.cost_of(liar), 0);
    let ban_ms = LANE_BAN.as_millis() as u64;
    assert!(!send(&mut lanes, liar, ban_ms - 1) && send(&mut lanes, liar, ban_ms));
}

#[test]
fn a_lane_of_tiny_batches_does_not_take_all_of_a_blocks_entries() {
    let pool = pool_of([(1, 1); 100].into_iter().chain([(2, 200); 20]));
    let chosen = pool.select(100_000, 64, |_| true).fitting;
    let long = chosen.iter().filter(|(_, pooled)| pooled.batch.transfers().len() > 1);
    assert_eq!((chosen.len(), long.count()), (64, 20));
}

#[test]
fn a_rejected_batch_is_not_offered_but_counts_against_its_lane_until_it_is_too_old() {
    let (mut pool, batch) = (pool_of([(1, 2)]), batch(0, 2));
    let (digest, limits) = (batch.digest(), pool.limits());
    assert_eq!((pool.reject(digest), pool.reject(digest)), (1, 0));
    insert(&mut pool, 2, &batch);
    assert_eq!((offered(&pool), pool.cost_of(PeerId(1))), (1, limits.cost(2)));

    assert_eq!(pool.reject(digest), 1);
    for _ in 0..=POOL_AGE_BLOCKS {
        assert_eq!((offered(&pool), pool.cost_of(PeerId(2))), (0, limits.cost(2)));
        pool.commit(&block([]));
    }
    let lanes = [1, 2].map(PeerId).map(|lane| (pool.cost_of(lane), pool.room_in(lane)));
    assert_eq!((lanes, pool.waiting()), ([(0, limits.window); 2], 0));
    assert!(pool.get(digest).is_none());
}

#[test]
fn a_batch_that_a_liar_relayed_first_still_waits_in_its_own_lane_and_is_offered_once() {
    let (mut pool, batch) = (Pool::new(100), batch(0, 3));
    [1, 1, 2].into_iter().for_each(|lane| insert(&mut pool, lane, &batch));
    assert!(pool.since(0).map(|(lane, _)| lane.0).eq([1, 2]));
    assert_eq!(offered(&pool), 1);
    pool.commit(&block([(&batch, 0)]));
    assert_eq!(pool.waiting(), 0);
}

#[test]
fn ordered_transfers_earn_a_waste_budget_of_up_to_a_window_and_relayed_ones_earn_none() {
    let mut pool = Pool::new(400);
    for (number, (lanes, omitted, budgets)) in (0..).zip([
        ([1, 2], 100, [800, 0]),
        ([1, 1], 0, [pool.limits().window, 0]),
        ([2, 1], 400, [pool.limits().window - 400, 200]),
        ([2, 2], 900, [pool.limits().window - 400, 0]),
    ]) {
        let batch = batch(number, 1000);
        lanes.into_iter().for_each(|lane| insert(&mut pool, lane, &batch));
        pool.commit(&block([(&batch, omitted)]));
        assert!(pool.select(1, 1, |_| true).waste_budgets.into_values().eq(budgets), "{number}");
    }
}

#[test]
fn a_hoarded_batch_is_judged_when_its_age_has_doubled_and_our_own_after_every_commit() {
    let (mut pool, mut ages) = (pool_of([(1, 1), (ME.0, 2)]), Vec::new());
    assert!(pool.take_passed_over(at(0), ME).is_empty(), "they came after the block was made");
    for age in 1..=POOL_AGE_BLOCKS {
        pool.commit(&block([]));
        let due = pool.take_passed_over(at(1), ME);
        assert_eq!(due.last().unwrap().transfers().len(), 2);
        ages.extend((due.len() > 1).then_some(age));
    }
    assert_eq!(ages, [1, 2, 4, 8, 16]);
}

#[test]
fn a_full_batch_of_junk_in_every_lying_lane_does_not_hide_younger_batches_from_a_leader() {
    let junk = (0..33).flat_map(|lane| [(lane, BATCH_TRANSFERS_MAX); 3]);
    let pool = pool_of(junk.chain([(50, 5), (50, 5), (51, 5)]));
    let Candidates { fitting, spare, .. } = pool.select(4000, 8192, |_| true);
    assert_eq!(fitting.iter().chain(&spare).filter(|(lane, _)| lane.0 >= 50).count(), 3);
    assert!(spare.len() < 3 + 2 * 33);
}

#[test]
fn old_long_batches_take_no_short_ones_place_and_a_lane_just_served_waits_for_the_others() {
    let mut pool = pool_of([(1, 1024), (1, 1024), (2, 1024), (3, 5), (4, 5)]);
    for expected in [[1, 3, 4].as_slice(), &[2], &[1]] {
        let fitting = pool.select(2000, 8192, |_| true).fitting;
        assert_eq!(fitting.iter().map(|(lane, _)| lane.0).collect::<Vec<_>>(), expected);
        pool.commit(&block(fitting.iter().map(|(_, pooled)| (&pooled.batch, 0))));
    }
}

#[test]
fn a_fetched_batch_outlasts_its_view_but_is_neither_reported_nor_taken_for_checked() {
    let (mut pool, digest) = (Pool::new(100), batch(0, 3).digest());
    pool.keep_fetched(batch(0, 3), u64::MAX);
    assert!(pool.batch(digest).is_some() && pool.starting_with(&digest.0[..5]).is_some());
    assert!(pool.get(digest).is_none() && pool.since(0).next().is_none());
    pool.commit(&block([]));
    assert!(pool.batch(digest).is_none());
}

#[test]
fn a_batch_that_a_leader_left_out_whole_can_be_sent_again_at_once() {
    let (mut pool, batches) = (Pool::new(100), [batch(0, 3), batch(1, 1)]);
    pool.commit(&block(batches.iter().zip([1, 1])));
    assert_eq!(batches.map(|batch| pool.is_new(PeerId(1), batch.digest())), [false, true]);
}

#[test]
fn only_a_leaders_first_proposal_of_a_view_counts_and_it_is_expanded_once_its_batches_are_here() {
    let (mut lanes, batches) = (machine(4), [batch(0, 3), batch(1, 1)]);
    let [stranger, first, second] =
        [0, 1, 2].map(|omitted| block(batches.iter().zip([omitted, 0])));
    lanes.on_own_batch(batches[0].clone(), at(0));
    for (from, block) in [(2, &stranger), (1, &first), (1, &second)] {
        lanes.on_proposal(PeerId(from), &proposal(block));
    }
    assert!(lanes.proposal(first.hash()).is_none());
    lanes.on_fetched(&batches[1..]);
    let expanded = [&stranger, &first, &second].map(|block| lanes.proposal(block.hash()));
    assert_eq!(expanded, [None, Some(first.compact()), None]);
}

#[test]
fn a_validator_reports_its_pool_shortly_before_a_block_and_then_what_arrives_until_the_proposal() {
    let (mut lanes, batches) = (machine(4), [0, 1, 2].map(|number| batch(number, 1)));
    let report = |leader, view, batches: &[Arc<Batch>]| {
        let batches = batches.iter().map(|batch| half_digest(batch.digest())).collect();
        Action::Report { leader: PeerId(leader), view, batches }
    };
    lanes.on_block_due(Duration::from_millis(500), at(0));
    lanes.on_view(1, at(0));
    lanes.on_own_batch(batches[0].clone(), at(0));
    assert_eq!((lanes.poll(at(349)), lanes.wake_at()), (vec![], Some(at(350))));
    assert_eq!(lanes.poll(at(350)), [report(1, 1, &batches[..1])]);
    assert_eq!(lanes.wake_at(), Some(at(500)));
    lanes.on_own_batch(batches[1].clone(), at(490));
    assert_eq!(lanes.poll(at(490)), [report(1, 1, &batches[1..2])]);
    lanes.on_own_batch(batches[2].clone(), at(491));
    assert_eq!(lanes.wake_at(), Some(at(490) + TICK_MIN));
    lanes.on_proposal(PeerId(1), &proposal(&block([])));
    assert_eq!(lanes.wake_at(), Some(at(500)));

    // The first has now waited for a block, so the next leader hears too: once a view and interval.
    assert_eq!(lanes.poll(at(500)), [report(2, 1, &batches)]);
    assert_eq!(lanes.wake_at(), Some(at(1000)));
    lanes.on_view(2, at(501));
    assert_eq!(lanes.poll(at(501)), [report(3, 2, &batches), report(2, 2, &batches)]);
}

#[test]
fn a_leader_offers_a_batch_once_a_quorum_has_reported_it_near_its_turn() {
    let (mut lanes, batch) = (machine(4), batch(0, 1));
    lanes.on_own_batch(batch.clone(), at(0));
    for (case, from, view, offered) in [
        ("one other", 1, 4, 0),
        ("a follower", 4, 4, 0),
        ("another leader's turn", 2, 2, 0),
        ("a distant turn", 2, 8, 0),
        ("the turn before ours", 2, 3, 1),
    ] {
        lanes.on_report(PeerId(from), &encode(&report(view, 0, &[batch.digest()])));
        assert_eq!(lanes.candidates(10, &HashSet::default()).fitting.len(), offered, "{case}");
    }
    assert!(lanes.candidates(10, &HashSet::from_iter([batch.digest()])).fitting.is_empty());
}

#[test]
fn lanes_that_have_filled_their_parts_of_a_report_leave_room_for_a_later_batch() {
    let mut pool = pool_of((0..=REPORTED_BATCHES_MAX).map(|number| (number as u16 % 33, 1)));
    let mut reported = Reported::default();
    assert!(reported.advance(&pool, 100).len() <= REPORTED_BATCHES_MAX / 3);
    insert(&mut pool, 0, &batch(0, 2));
    insert(&mut pool, 50, &batch(1, 2));
    assert_eq!(reported.advance(&pool, 100), [half_digest(batch(1, 2).digest())]);
}

#[test]
fn a_validator_counts_once_however_often_it_reports_a_batch_and_only_in_its_latest_view() {
    let (mut reports, digest) = (Reports::default(), Hash::of(&[b"batch"]));
    for (from, view, times, holders) in
        [(1, 7, 2, 1), (1, 7, 1, 1), (1, 8, 1, 1), (2, 8, 1, 2), (1, 11, 0, 1), (2, 11, 0, 0)]
    {
        reports.add(PeerId(from), report(view, 0, &vec![digest; times]));
        assert_eq!(reports.holders(digest), holders);
    }
    assert_eq!((reports.reporters(8), reports.reporters(11)), (0, 2));
    assert!(reports.holders.is_empty());
}

#[test]
fn a_liar_can_neither_lower_nor_raise_the_budget_but_a_slow_validator_that_is_needed_lowers_it() {
    for (case, reported, awake, budget) in [
        ("a liar reports none", [50_000, 50_000, 0].as_slice(), 3, 50_000),
        ("a liar boasts", &[50_000, 50_000, u32::MAX], 3, 50_000),
        ("an honest report is late", &[40_000, 10], 3, 40_000),
        ("the slow one is needed", &[40_000, 10], 2, 10),
    ] {
        let (mut reports, others) = (Reports::default(), [1, 2, 3].map(PeerId));
        others.iter().zip(reported).for_each(|(&from, &it)| reports.add(from, report(7, it, &[])));
        assert_eq!(reports.budget(7, &others[..awake], 50_000, 3), budget, "{case}");
    }
}
