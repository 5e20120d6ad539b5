//! What a third of the gateways can cost a client while the network is full, in simulated time.

use crate::model::{
    Gateway::{self, *},
    Model,
};

/// The chain stops for 2 s as five of 16 gateways begin to lie. Every 3 s they change to the next of `lies`.
/// The client offers nine tenths of what all carry, if a liar carries so many tenths of an equal part.
/// Returns the p99 and the worst wait. In order, and with no copy, the worst would be 2.7 to 3 s.
fn waits(lies: &[Gateway], liars_tenths: usize) -> [usize; 2] {
    const EQUAL_PART: usize = 1000;

    let rate = (110 + 5 * liars_tenths) * EQUAL_PART * 9 / 100;
    let mut model = Model::new(&[Fair; 16], 1, 16 * EQUAL_PART);
    model.run(2000, rate);
    for (second, &lie) in (0..18).zip(lies.iter().flat_map(|lie| [lie; 3]).cycle()) {
        model.gateways[..5].fill(lie);
        model.is_halted = second < 2;
        model.run(1000, rate);
    }
    let mut waits = model.drain();
    waits.sort_unstable();
    let (p99, worst) = (waits[waits.len() * 99 / 100], waits[waits.len() - 1]);
    let (copies, in_order) =
        ((model.ordered - waits.len()) * 1000 / waits.len(), model.fifo_wait());
    println!("{lies:?}: p99 {p99} ms, worst {worst}, in order {in_order}, {copies} in 1,000 twice");
    [p99, worst]
}

fn assert_waits(cases: &[(&[Gateway], usize)], [p99_max, worst_max]: [usize; 2]) {
    let measured = cases.iter().map(|&(lies, tenths)| (lies, waits(lies, tenths)));
    let too_long = measured.filter(|(_, [p99, worst])| *p99 > p99_max || *worst > worst_max);
    assert_eq!(Vec::from_iter(too_long), []);
}

#[test]
fn gateways_that_accept_all_and_deliver_little_lose_it_within_a_few_blocks() {
    let cases: [(&[_], _); _] = [
        (&[Hoard(0)], 0),
        (&[Hoard(1)], 1),
        (&[NewestFirst(1)], 1),
        (&[Plead(4000)], 0),
        (&[Paused], 0),
    ];
    assert_waits(&cases, [4000, 5000]);
}

#[test]
fn gateways_that_deliver_until_they_are_trusted_again_gain_little() {
    assert_waits(&[(&[Fair, Censor(1)], 5), (&[Hoard(10), Hoard(0)], 5)], [5500, 7000]);
}

#[test]
fn gateways_that_deliver_a_good_part_are_not_given_more_than_they_deliver() {
    assert_waits(&[(&[Hoard(4)], 4), (&[Hoard(6)], 6), (&[Hoard(8)], 8)], [6000, 7000]);
}

/// They have to carry a real share for this, and so shorten the backlog.
#[test]
fn gateways_that_keep_the_pace_with_newer_fares_lose_the_older_ones() {
    let cases: [(&[_], _); _] =
        [(&[NewestFirst(6)], 6), (&[NewestFirst(10)], 10), (&[Censor(7)], 8)];
    assert_waits(&cases, [6000, 7000]);
}

#[test]
fn gateways_that_deliver_four_tenths_lose_the_rest_within_a_few_blocks() {
    assert_waits(&[(&[Hoard(4)], 4)], [4000, 5000]);
}
