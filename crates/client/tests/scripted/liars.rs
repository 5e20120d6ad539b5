//! What a third of the gateways can cost a client, in simulated time.

use tollway_protocol::Code::*;

use crate::model::{
    Gateway::{self, *},
    Model,
};

const RATE: usize = 2000;

/// No wait on a healthy network is longer than this.
const CALM_MS: usize = 520;

/// So many in 1,000 of the rows submitted from `from_ms` on went to the first `liars` nodes.
fn sent_to_liars(model: &Model, liars: usize, from_ms: usize) -> usize {
    let rows = Vec::from_iter(model.submitted.iter().filter(|row| row.0 >= from_ms));
    rows.iter().filter(|row| row.1 < liars).count() * 1000 / rows.len()
}

#[test]
fn a_client_that_has_run_for_a_while_sends_little_to_liars_and_loses_less() {
    // Their equal share would be 312 in 1,000.
    let lies = [
        (Censor(1), 5),
        (Censor(100), 10),
        (Paused, 5),
        (Plead(400), 5),
        (Plead(u64::MAX), 5),
        (Refuse(Overloaded, u32::MAX), 5),
        (Refuse(InsufficientReserve, u32::MAX), 5),
        (TakeOne(NotReady, u32::MAX), 5),
        (Refer(400), 5),
        (Hold { one_in: 1, ms: 200 }, 40),
        (Hold { one_in: 20, ms: 500 }, 50),
        (HoldCertificates(200), 10),
        (DropOneIn(20), 50),
        (RefuseOneIn(20), 50),
    ];
    for (lie, sent_max) in lies {
        let mut model = Model::new(&[Fifo; 16], 1, 32_000);
        model.run(2000, RATE);
        model.gateways[..5].fill(lie);
        model.run(120_000, RATE);
        let (waits, sent) = (model.drain(), sent_to_liars(&model, 5, 12_000));
        let (worst, judged) = (*waits.iter().max().unwrap(), &waits[12 * RATE..]);
        let late = judged.iter().filter(|&&wait| wait > CALM_MS).count() * 1000 / judged.len();
        println!("{lie:?}: {sent} in 1,000 sent there, {late} late, the worst wait {worst} ms");
        assert!(sent <= sent_max && late <= 5 && worst <= 2000, "{lie:?}");
    }
}

#[test]
fn liars_that_strike_whenever_they_are_trusted_again_stay_out_of_the_p99() {
    let mut model = Model::new(&[Fifo; 16], 1, 32_000);
    let mut strikes = 0;
    while model.now_ms < 300_000 {
        model.run(500, RATE);
        if sent_to_liars(&model, 5, model.now_ms - 500) >= 250 {
            model.gateways[..5].fill(Censor(1));
            model.run(2000, RATE);
            model.gateways.fill(Fifo);
            strikes += 1;
        }
    }
    let waits = model.drain();
    let late = waits.iter().filter(|&&wait| wait > CALM_MS).count() * 1000 / waits.len();
    println!("{strikes} strikes made {late} in 1,000 late");
    assert!(strikes >= 5 && late < 10);
}

#[test]
fn a_till_that_pays_once_a_minute_remembers_who_failed_it() {
    let mut model = Model::new(&[Censor(1), Censor(1), Fifo, Fifo, Fifo, Fifo, Fifo], 1, 7000);
    for _ in 0..100 {
        model.run(10, 1);
        model.run(60_000, 0);
    }
    let late = model.drain().into_iter().filter(|&wait| wait > CALM_MS).count();
    assert!(late <= 2, "{late} of 100 were late");
}

/// The worst wait of so many transfers from a new client, when the first 33 nodes that it asks lie.
fn cold_wait(lie: Gateway, transfers: usize) -> usize {
    let mut model = Model::new(&[lie; 100], 1, 1_000_000);
    model.honest_after = Some(33);
    model.run(10, 100 * transfers);
    model.drain().into_iter().max().unwrap()
}

#[test]
fn a_client_with_no_history_is_served_within_five_seconds_though_its_first_33_gateways_lie() {
    let lies = [
        Dead,
        Paused,
        Censor(1),
        Plead(u64::MAX),
        Refuse(Overloaded, u32::MAX),
        Refuse(InsufficientReserve, u32::MAX),
        Refuse(NotReady, u32::MAX),
        Hold { one_in: 1, ms: 10_000 },
    ];
    for (lie, transfers) in lies.into_iter().flat_map(|lie| [(lie, 1), (lie, 50)]) {
        let wait = cold_wait(lie, transfers);
        println!("{lie:?}: {transfers} waited {wait} ms");
        assert!(wait <= 5000, "{lie:?}: {transfers} waited {wait} ms");
    }
}

#[test]
fn on_a_healthy_network_a_client_spreads_evenly_and_sends_nothing_twice() {
    let mut model = Model::new(&[Fifo; 16], 1, 32_000);
    model.run(20_000, RATE);
    let offered = model.drain().len();
    assert_eq!(model.submitted.len(), offered);
    assert!((1..16).all(|nodes| sent_to_liars(&model, nodes, 0).abs_diff(nodes * 1000 / 16) <= 5));
}

#[test]
fn where_most_gateways_are_far_away_or_uneven_a_client_sends_under_two_percent_extra() {
    for usual in [Hold { one_in: 1, ms: 300 }, Hold { one_in: 5, ms: 400 }, HoldCertificates(300)] {
        let mut model = Model::new(&[usual; 16], 1, 32_000);
        model.gateways[..3].fill(Fifo);
        model.run(120_000, RATE);
        let offered = model.drain().len();
        let extra = (model.submitted.len() - offered) * 1000 / offered;
        println!("{usual:?}: {extra} in 1,000 extra");
        assert!(extra < 20, "{usual:?}: {extra} in 1,000");
    }
}

/// A lying leader can leave the honest lanes out of a block.
#[test]
fn liars_gain_little_by_first_making_every_honest_gateway_late() {
    for lie in [Censor(1), Refuse(InsufficientReserve, u32::MAX), Refuse(Overloaded, u32::MAX)] {
        let mut model = Model::new(&[Fifo; 16], 1, 32_000);
        model.run(2000, RATE);
        model.gateways[5..].fill(Hold { one_in: 1, ms: 500 });
        model.run(1000, RATE);
        model.gateways.fill(Fifo);
        model.gateways[..5].fill(lie);
        model.run(47_000, RATE);
        let judged = &model.drain()[10 * RATE..];
        let late = judged.iter().filter(|&&wait| wait > CALM_MS).count() * 1000 / judged.len();
        println!("{lie:?}: {late} in 1,000 were late");
        assert!(late <= 5, "{lie:?}: {late} in 1,000 were late");
    }
}
