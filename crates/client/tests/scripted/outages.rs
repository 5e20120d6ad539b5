//! Nodes that fall silent, all for a while or most for good, and the fares that can still be paid.

use crate::{
    by_hand::ByHand,
    link::{LIFE_MS, Link},
};

/// Half a megabit, of which the fares take a third.
#[test]
fn a_slow_link_carries_new_fares_again_after_an_outage_of_more_than_a_fares_life() {
    const RATE: u64 = 182;

    let mut link = Link::new(ByHand::new(0), 4, 550.0);
    link.run(2000, RATE);
    link.nodes.iter_mut().for_each(|node| node.is_paused = true);
    link.run(27_000, RATE);
    link.nodes.iter_mut().for_each(|node| node.is_paused = false);
    link.run(21_000, RATE);
    link.run(LIFE_MS, 0);
    let unpaid = link.unpaid(40_000..50_000);
    assert!(unpaid == 0, "{unpaid} fares that came after the outage are unpaid");
}

/// The old fares take the link a minute or so. Retries of live ones would jam it meanwhile, if only
/// look-ups were held back.
#[test]
fn a_slow_link_clears_what_a_long_outage_left_while_new_fares_are_paid() {
    const RATE: u64 = 182;

    for seed in 0..3 {
        let mut link = Link::new(ByHand::new(seed), 4, 550.0);
        link.run(2000, RATE);
        link.nodes.iter_mut().for_each(|node| node.is_paused = true);
        link.run(45_000, RATE);
        link.nodes.iter_mut().for_each(|node| node.is_paused = false);
        link.run(100_000, RATE);
        link.run(LIFE_MS, 0);
        assert_eq!(link.unpaid(47_000..link.client.ms), 0, "with seed {seed}");
        assert!(link.client.submitter.is_idle(), "some have no outcome, with seed {seed}");
    }
}

/// Nodes on full cores read requests no faster than such a link carries them. Oldest first, no fare waits much
/// longer than the outage lasted. `journal/bugs/bug-backlog-after-outage.md`
#[test]
fn an_outages_backlog_goes_before_new_fares_while_the_nodes_take_little_more_than_those() {
    const RATE: u64 = 1000;

    for seed in 0..3 {
        let mut link = Link::new(ByHand::new(seed), 4, 1.2 * RATE as f64);
        link.run(2000, RATE);
        link.nodes.iter_mut().for_each(|node| node.is_down = true);
        link.run(15_000, RATE);
        link.nodes.iter_mut().for_each(|node| node.is_down = false);
        link.run(30_000, RATE);
        link.run(LIFE_MS, 0);
        let unpaid = link.unpaid(0..link.client.ms);
        assert!(unpaid == 0, "{unpaid} fares expired while newer ones were paid, with seed {seed}");
    }
}

#[test]
fn a_backlog_is_paid_through_the_only_one_of_three_known_nodes_that_answers() {
    for seed in 0..10 {
        let mut link = Link::new(ByHand::knowing(3, 7, seed), 3, 1e6);
        link.nodes[0].delay_ms = 300;
        link.nodes[1..].iter_mut().for_each(|node| node.is_paused = true);
        for _ in 0..12 {
            link.offer(1000);
            link.run(20, 0);
        }
        link.run(LIFE_MS, 0);
        let unpaid = link.unpaid(0..LIFE_MS);
        assert!(
            unpaid == 0,
            "{unpaid} fares never reached the node that answers, with seed {seed}"
        );
    }
}

#[test]
fn nodes_that_stay_silent_after_an_outage_hold_up_no_backlog() {
    const BACK_MS: u64 = 17_000;

    for seed in 0..10 {
        let mut link = Link::new(ByHand::knowing(7, 7, seed), 7, 1e6);
        link.run(2000, 1000);
        link.nodes.iter_mut().for_each(|node| node.is_paused = true);
        link.run(BACK_MS - 2000, 1000);
        link.nodes[2..].iter_mut().for_each(|node| node.is_paused = false);
        link.run(5000, 300);
        assert_eq!(link.unpaid(0..BACK_MS), 0, "with seed {seed}");
    }
}

#[test]
fn retries_of_fares_that_cannot_be_paid_do_not_jam_a_slow_link() {
    let mut link = Link::new(ByHand::new(0), 4, 550.0);
    link.unfunded_tenths = 3;
    link.run(40_000, 250);
    link.run(LIFE_MS, 0);
    let unpaid = link.unpaid(0..40_000);
    assert!(unpaid == 0, "{unpaid} funded fares are unpaid");
}

#[test]
fn unfunded_fares_do_not_keep_a_backlog_from_crossing_a_slow_link() {
    for tenths in [0, 3] {
        let mut link = Link::new(ByHand::new(0), 4, 1100.0);
        link.unfunded_tenths = tenths;
        link.run(1000, 18_000);
        link.run(LIFE_MS, 0);
        let unpaid = link.unpaid(0..1000);
        assert!(unpaid == 0, "{unpaid} funded fares are unpaid beside {tenths} in 10 that are not");
    }
}
