//! Funded fares are paid within their life, over links of every speed and length.

use tollway_client::submitter::Kind;

use crate::far_link::{Conduct, Conduct::*, FARE, FarLink, Fare};

#[derive(Clone, Copy, Debug)]
enum Past {
    None,
    LightFlow,
    ShorterRoute,
    FasterLink,
}

fn link_after(past: Past, mbit: f64, round_trip_ms: u64, nodes: usize) -> FarLink {
    let mut link = FarLink::new(mbit, round_trip_ms, nodes);
    match past {
        Past::None => {}
        Past::LightFlow => link.flow((link.rows_per_second() / 2.0).min(200.0), 60, 500),
        Past::ShorterRoute => {
            link.round_trip_ms = 1;
            link.flow(1.0, 8, 1000);
        }
        Past::FasterLink => {
            link.mbit = 100.0;
            link.offer(4000.0, FARE);
            link.unpaid();
            link.run(5000);
        }
    }
    link.unpaid();
    (link.mbit, link.round_trip_ms) = (mbit, round_trip_ms);
    link
}

/// Connecting, and widening the window, take some round trips of the fares' life.
fn unpaid_of_backlog(mut link: FarLink) -> usize {
    link.offer(link.rows_per_second() * (25.0 - 0.012 * link.round_trip_ms as f64), FARE);
    link.unpaid()
}

/// The cases that went wrong, so that one run shows them all.
#[derive(Default)]
struct Failures(Vec<String>);

impl Failures {
    fn note(&mut self, unpaid: usize, case: impl std::fmt::Debug) {
        self.0.extend((unpaid > 0).then(|| format!("{unpaid} unpaid: {case:?}")));
    }

    fn check(self) {
        assert!(self.0.is_empty(), "fares expired:\n{}", self.0.join("\n"));
    }
}

#[test]
fn a_backlog_that_the_link_can_carry_is_paid() {
    let mut failures = Failures::default();
    for mbit in [0.1, 0.25, 1.0] {
        for (ms, nodes) in [(10, 1), (10, 4), (10, 31), (600, 1), (600, 4), (600, 31), (1100, 4)] {
            for past in [Past::None, Past::LightFlow, Past::ShorterRoute, Past::FasterLink] {
                failures.note(
                    unpaid_of_backlog(link_after(past, mbit, ms, nodes)),
                    (mbit, ms, nodes, past),
                );
            }
        }
    }
    failures.check();
}

#[test]
fn a_backlog_is_paid_though_each_of_a_hundred_nodes_takes_seconds_to_connect() {
    assert_eq!([31, 100].map(|nodes| unpaid_of_backlog(FarLink::new(1.0, 1100, nodes))), [0, 0]);
}

#[test]
fn a_backlog_is_paid_though_the_link_has_only_just_turned_slow() {
    let mut link = FarLink::new(100.0, 10, 4);
    link.offer(20_000.0, FARE);
    link.unpaid();
    link.mbit = 0.25;
    link.offer(link.rows_per_second() * 22.0, FARE);
    assert_eq!(link.unpaid(), 0);
}

#[test]
fn a_backlog_is_paid_though_f_nodes_are_slow_or_lie() {
    let mut cases = vec![
        (0.25, 600, 4, RefusesUnread, Past::None),
        (0.1, 10, 7, RefusesUnread, Past::LightFlow),
    ];
    for mbit in [0.1, 0.5, 100.0] {
        for (ms, nodes) in [(10, 4), (10, 31), (600, 4), (600, 31)] {
            for conduct in [Slow, Silent, Refuses, AcceptsUnread, RefusesUnread] {
                cases.extend(
                    [Past::None, Past::LightFlow].map(|past| (mbit, ms, nodes, conduct, past)),
                );
            }
        }
    }
    let mut failures = Failures::default();
    for case @ (mbit, ms, nodes, conduct, past) in cases {
        let mut link = link_after(past, mbit, ms, nodes);
        link.conducts[..(nodes - 1) / 3].fill(conduct);
        // What is sent to a liar takes the link too.
        link.offer((link.rows_per_second() * 10.0).min(5000.0), FARE);
        failures.note(link.unpaid(), case);
    }
    failures.check();
}

#[test]
fn a_steady_flow_is_paid() {
    let mut failures = Failures::default();
    for (mbit, per_second) in [(0.1, 80.0), (100.0, 400.0)] {
        for ms in [10, 600, 1100, 1500] {
            for period_ms in [50, 1000, 10_000] {
                for past in [Past::None, Past::ShorterRoute] {
                    let mut link = link_after(past, mbit, ms, 4);
                    link.flow(per_second, 60, period_ms);
                    failures.note(link.unpaid(), (mbit, ms, period_ms, past));
                }
            }
        }
    }
    failures.check();
}

const UNFUNDED: Fare = Fare { is_funded: false, ..FARE };

/// Fares that cannot be paid fill the link for 8 s. So long after them come so many seconds of others.
fn unpaid_after_unfunded(nodes: usize, after_ms: u64, seconds: f64) -> usize {
    let mut link = FarLink::new(0.25, 20, nodes);
    link.offer(8.0 * link.rows_per_second(), UNFUNDED);
    link.run(after_ms);
    link.offer(seconds * link.rows_per_second(), FARE);
    link.unpaid()
}

#[test]
fn fares_that_cannot_be_paid_do_not_take_the_link_from_those_that_can() {
    for nodes in [4, 31] {
        let mut link = FarLink::new(0.25, 20, nodes);
        for number in 0..18 * link.rows_per_second() as usize {
            link.offer(1.0, if number % 10 < 3 { UNFUNDED } else { FARE });
        }
        assert_eq!((link.unpaid(), unpaid_after_unfunded(nodes, 1000, 8.0)), (0, 0), "{nodes}");
    }
}

#[test]
fn much_older_fares_that_cannot_be_paid_hold_up_no_long_backlog() {
    assert_eq!(unpaid_after_unfunded(4, 10_000, 20.0), 0);
}

#[test]
fn false_refusals_do_not_put_old_fares_behind_a_long_line_of_new_ones() {
    for nodes in [4, 31] {
        let mut link = FarLink::new(0.25, 20, nodes);
        link.conducts[..(nodes - 1) / 3].fill(Refuses);
        link.offer(10.0 * link.rows_per_second(), FARE);
        link.flow(0.6 * link.rows_per_second(), 60, 1000);
        assert_eq!(link.unpaid(), 0, "{nodes}");
    }
}

const LOOK_UP: Fare = Fare { kind: Kind::LookUp, life_ms: 295_000, ..FARE };

#[test]
fn a_long_resolve_leaves_the_link_to_new_fares() {
    for nodes in [4, 31] {
        let mut link = FarLink::new(0.25, 20, nodes);
        link.offer(60.0 * link.rows_per_second(), LOOK_UP);
        link.run(1000);
        link.flow(0.6 * link.rows_per_second(), 40, 1000);
        assert_eq!(link.unpaid(), 0, "{nodes}");
    }
}

#[test]
fn a_resolve_is_answered_while_new_fares_fill_the_link() {
    let mut link = FarLink::new(0.25, 20, 4);
    link.offer(20.0 * link.rows_per_second(), FARE);
    link.run(1000);
    link.offer(100.0, LOOK_UP);
    link.run(10_000);
    assert_eq!((link.uncertified(|fare| fare.kind == Kind::LookUp), link.unpaid()), (0, 0));
}

const BRIEF: Fare = Fare { life_ms: 10_000, ..FARE };

/// What the client gets of its share at honest nodes, if it goes on offering twice that.
fn share_of((mbit, ms, nodes, share, first): (f64, u64, usize, u64, Conduct)) -> f64 {
    let mut link = FarLink::new(mbit, ms, nodes);
    (link.share, link.conducts[0]) = (Some(share), first);
    for quarter in 0..140 {
        if quarter == 60 {
            link.ordered = 0;
        }
        link.offer(nodes as f64 * share as f64 / 2.0, BRIEF);
        link.run_full(250);
    }
    let honest = link.conducts.iter().filter(|&&conduct| conduct == Honest).count();
    link.ordered as f64 / (20 * share * honest as u64) as f64
}

fn assert_fair_shares(cases: &[(f64, u64, usize, u64, Conduct)]) {
    let shares = cases.iter().map(|&case| (share_of(case), case));
    assert_eq!(Vec::from_iter(shares.filter(|(share, _)| *share < 0.8)), []);
}

#[test]
fn under_lasting_overload_the_client_gets_a_fair_share() {
    assert_fair_shares(&[
        (100.0, 10, 4, 256, Honest),
        (100.0, 600, 4, 64, Honest),
        (100.0, 600, 4, 1024, Honest),
        (100.0, 1100, 4, 64, Honest),
        (1.0, 50, 4, 64, Honest),
        (1.0, 300, 4, 64, Honest),
        (100.0, 50, 31, 32, Honest),
    ]);
}

#[test]
fn a_bad_node_does_not_cost_the_client_its_share_at_the_others() {
    let cases =
        [50, 600].map(|ms| [Silent, Refuses, AcceptsUnread].map(|bad| (100.0, ms, 4, 64, bad)));
    assert_fair_shares(cases.as_flattened());
}

#[test]
fn under_lasting_overload_a_liar_does_not_take_a_slow_link() {
    assert_fair_shares(&[(1.0, 50, 4, 64, RefusesUnread)]);
}

#[test]
fn a_flood_from_a_hot_sender_or_from_riders_leaves_the_others_their_half() {
    for is_hot in [true, false] {
        let mut link = FarLink::new(100.0, 50, 4);
        link.share = Some(64);
        for _ in 0..80 {
            link.offer(400.0, Fare { is_hot, ..BRIEF });
            link.offer(20.0, Fare { is_hot: !is_hot, ..BRIEF });
            link.run_full(250);
        }
        link.run_full(15_000);
        assert_eq!(link.uncertified(|fare| fare.is_hot != is_hot), 0, "{is_hot}");
    }
}
