//! When, where and in what order the submitter sends.

use std::time::Duration;

use tollway_protocol::Code::*;

use crate::model::{Gateway::*, Model, STEP_MS};

#[test]
fn a_backlog_drains_oldest_first_at_full_capacity_with_no_storm_of_retries() {
    for (gateway, nodes, clients) in [(Fifo, 5, 1), (Fair, 5, 1), (Fair, 17, 4), (Fair, 85, 5)] {
        let mut model = Model::new(&vec![gateway; nodes], clients, 17_000);
        model.is_service = |number| number % 271 == 0;
        model.run(12_000, 27_000);
        let (waits, case) = (model.drain(), format!("{nodes} {gateway:?}"));
        let (worst, all) = (waits.iter().max().unwrap(), waits.len());
        let fifo_end_ms = all * 1000 / model.capacity + 500;
        assert!(worst * 10 <= (fifo_end_ms - 12_000) * 12, "{case}: waited {worst} ms");
        assert!(model.now_ms * 95 <= fifo_end_ms * 100, "{case}: done at {} ms", model.now_ms);
        assert!(model.submitted.len() <= 3 * all, "{case}: sent {}", model.submitted.len());
        assert_eq!(model.ordered, all, "{case}: a transfer that was only queued was hedged");
        let mut light = waits.iter().step_by(271);
        assert!(gateway == Fifo || light.all(|&wait| wait <= 1000), "{case}");
    }
}

/// Gateways that go by arrival stand for those that lag, and refuse old and new alike. In order, every
/// fare waits a little longer than the outage.
#[test]
fn a_hot_senders_new_fares_do_not_pass_its_backlog_at_gateways_that_lag() {
    let mut model = Model::new(&[Refuse(Overloaded, 500); 4], 1, 2000);
    model.is_service = |_| true;
    model.run(10_000, 2000);
    model.gateways.fill(Fifo);
    model.run(15_000, 2000);
    let waits = model.times.iter().map(|&(offered, done)| done.unwrap_or(model.now_ms) - offered);
    let worst = waits.max().unwrap();
    assert!(worst <= 14_000, "new fares have passed the backlog: one waited {worst} ms");
}

#[test]
fn a_censor_cannot_hide_behind_a_backlog() {
    let mut model = Model::new(&[Censor(7), Censor(7), Fair, Fair, Fair, Fair, Fair], 1, 17_000);
    model.run(12_000, 27_000);
    // With no censor the worst wait is under 8 s.
    let worst = model.drain().into_iter().max().unwrap();
    assert!(worst <= 12_000, "waited {worst} ms");
}

#[test]
fn a_light_flow_that_is_refused_does_not_wait_behind_the_backlog() {
    for is_service in [|number| number % 30 == 0, |number| number % 30 != 0] {
        let mut model = Model::new(&[Fifo; 4], 1, 4000);
        model.is_service = is_service;
        model.run(4000, 12_000);
        let waits = model.drain();
        assert!(waits.iter().any(|&wait| wait > 7000));
        // A hot sender's first seven count as riders'.
        let late = waits.iter().step_by(30).filter(|&&wait| wait > 2500).count();
        assert!(late <= 16, "{late} of 1,600 were late");
    }
}

#[test]
fn after_an_outage_the_oldest_go_first_and_the_queues_fill_at_once() {
    for outage in [Dead, Refuse(NotReady, 500), Refuse(Overloaded, 500)] {
        let mut model = Model::new(&[outage; 4], 1, 2000);
        model.run(4000, 2000);
        model.gateways.fill(Fifo);
        model.drain();
        let oldest_done_at = model.times[..400].iter().map(|times| times.1).max().unwrap();
        let by_then = model.times.iter().filter(|times| times.1 <= oldest_done_at).count();
        assert!(by_then <= 2000, "{outage:?}: the oldest 400 took {by_then} places");
        assert!(model.now_ms <= 4000 + 4000 + 1000, "{outage:?}: done at {} ms", model.now_ms);
    }
}

#[test]
fn a_client_that_reaches_one_node_of_four_still_pays_within_ten_seconds() {
    let mut model = Model::new(&[Paused, Paused, Paused, Fifo], 1, 16_000);
    model.run(60_000, 200);
    let worst = model.drain().into_iter().max().unwrap();
    assert!(worst <= 10_000, "waited {worst} ms");
}

#[test]
fn a_third_of_the_nodes_are_soon_left_and_are_taken_back_once_they_work() {
    // The worst wait allows for meeting both bad nodes. Then how many in 1,000 still take over 1 s.
    let faults = [
        (Dead, 600, 0),
        (Refuse(NotReady, u32::MAX), 600, 0),
        (Paused, 3000, 1),
        (Censor(1), 3000, 1),
        (Censor(7), 3000, 20),
        (Refuse(Overloaded, u32::MAX), 2600, 25),
        (Refuse(InsufficientReserve, u32::MAX), 2600, 25),
    ];
    for (fault, wait_max, late_max) in faults {
        let mut model = Model::new(&[Fifo; 7], 1, 7000);
        model.run(2000, 2000);
        model.gateways[..2].fill(fault);
        model.run(10_000, 2000);
        let waits = model.drain();
        assert!(waits.iter().all(|&wait| wait <= wait_max), "{fault:?}");
        let after_2_s = &waits[8000..];
        let late = after_2_s.iter().filter(|&&wait| wait > 1000).count();
        assert!(late * 1000 <= late_max * after_2_s.len(), "{fault:?}: {late} were late");

        model.gateways.fill(Fifo);
        model.run(31_000, 2000);
        let last_second = model.submitted.iter().filter(|row| row.0 >= model.now_ms - 1000);
        assert!(last_second.filter(|row| row.1 < 2).count() >= 500, "{fault:?}");
    }
}

#[test]
fn the_last_payments_before_a_lull_do_not_take_turns_to_leave_their_censors() {
    let mut model = Model::new(&[Censor(1); 31], 1, 31_000);
    model.run(400, 20);
    for node in (0..31).filter(|&node| model.submitted.iter().all(|row| row.1 != node)) {
        model.gateways[node] = Fifo;
    }
    let worst = model.drain().into_iter().max().unwrap();
    // The first is hedged on a guess. Its certificate shows the other seven that the chain is moving.
    assert!(worst <= 3000, "waited {worst} ms");
}

#[test]
fn a_stalled_chain_does_not_multiply_the_traffic() {
    // One request is hedged in each 1.25 s. At the higher rate the queues fill, and probes go too.
    for (rate, copies_max) in [(100, 8), (2000, 1000)] {
        let mut model = Model::new(&[Fifo; 4], 1, 4000);
        model.is_halted = true;
        model.run(10_000, rate);
        let copies = model.submitted.len() - model.times.len();
        assert!(copies <= copies_max, "{copies} copies at {rate}/s");
        model.is_halted = false;
        model.drain();
    }
}

#[test]
fn a_retry_waits_as_long_as_it_was_asked_to() {
    let mut model = Model::new(&[Refuse(Overloaded, 900); 4], 1, 0);
    model.run(10, 1);
    model.run(10_000, 0);
    assert!(model.submitted.len() >= 10);
    assert!(model.submitted.windows(2).all(|pair| pair[1].0 - pair[0].0 >= 900));
}

#[test]
fn a_liar_that_takes_one_row_of_each_request_does_not_hold_up_the_rest() {
    let late = [Overloaded, InsufficientReserve, NotReady].map(|code| {
        let mut model = Model::new(&[TakeOne(code, u32::MAX), Fifo, Fifo, Fifo], 1, 8000);
        model.run(20_000, 2000);
        let waits = model.drain();
        waits[8000..].iter().filter(|&&wait| wait > 1000).count() * 1000 / waits[8000..].len()
    });
    assert!(late.iter().all(|&late| late <= 25), "{late:?} in 1,000 took over 1 s");
}

#[test]
fn a_liar_that_calls_transfers_duplicates_and_then_finds_none_is_avoided() {
    let mut model = Model::new(&[Refer(2400), Fifo, Fifo, Fifo], 1, 8000);
    model.run(40_000, 2000);
    let waits = &model.drain()[16_000..];
    let late = waits.iter().filter(|&&wait| wait > 2500).count() * 1000 / waits.len();
    assert!(late <= 25, "{late} in 1,000 took over 2.5 s");
}

#[test]
fn a_client_whose_clock_is_fast_goes_on_offering_a_transfer_past_a_bad_node() {
    let refusers = [Expired, ExpiryTooNear, NotReady, Overloaded].map(|code| Refuse(code, 0));
    for fault in [Dead, Paused, Censor(1)].into_iter().chain(refusers) {
        let mut model = Model::new(&[fault, Fifo, Fifo, Fifo], 24, 4000);
        model.clock_error = Duration::from_secs(3600);
        model.run(1000, 24);
        assert!(model.submitted.iter().any(|row| row.1 == 0), "{fault:?} had no turn");
        let worst = model.drain().into_iter().max().unwrap();
        assert!(worst <= 10_000, "{fault:?}: waited {worst} ms");
    }
}

#[test]
fn a_first_payment_does_not_wait_out_a_refusal_that_is_about_one_node() {
    for code in [SenderThrottled, IdPending] {
        let mut model = Model::new(&[Refuse(code, 700), Fifo, Fifo, Fifo], 24, 4000);
        model.run(1000, 24);
        assert!(model.submitted.iter().any(|row| row.1 == 0), "{code:?} was never said");
        let worst = model.drain().into_iter().max().unwrap();
        assert!(worst <= 600, "{code:?}: waited {worst} ms");
    }
}

#[test]
fn a_node_that_failed_once_is_asked_again_while_all_the_others_refuse() {
    for fault in [Dead, Paused] {
        let mut model = Model::new(&[fault; 5], 1, 5000);
        model.gateways[1..].fill(Refuse(InsufficientReserve, 0));
        model.run(STEP_MS, 1);
        while !model.submitted.iter().any(|row| row.1 == 0) {
            assert!(model.now_ms < 10_000, "{fault:?} had no turn");
            model.run(STEP_MS, 0);
        }
        model.gateways[0] = Fifo;
        let waits = model.drain();
        assert!(waits[0] <= 20_000, "{fault:?}: waited {waits:?} ms");
    }
}
