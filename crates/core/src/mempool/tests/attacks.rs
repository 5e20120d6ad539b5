//! Hostile clients, and what an honest one is still owed.

use std::ops::Range;

use tollway_protocol::{Payee, PublicKey};

use super::{network::STEPS_A_BLOCK, *};

const ATTACKER: Caller = Caller::new(Source::from_key(666), 1);

impl Network {
    /// Spreads copies of the fares of `riders`, which another lane gets ordered.
    pub fn spread_copies(&mut self, caller: Caller, riders: Range<u32>) {
        let mut copies = self.fares(riders);
        self.offer(0, caller, &copies);
        copies.reverse();
        self.name_all(&copies);
    }

    fn let_batches_expire(&mut self) {
        (0..LIFETIME_BLOCKS).for_each(|_| self.run_elsewhere(&[]));
    }
}

/// Throughout, the attacker keeps its own flow full of transfers that expire sooner than the fare.
#[test]
fn a_till_waits_only_a_few_blocks_whatever_came_before_its_fare() {
    type Attack = fn(&mut Network, SignedTransfer);
    let cases: [(&str, Network, u32, Attack); 6] = [
        ("the attacker brings the fare first", Network::new(1), 2, |network, fare| {
            network.budget = 50;
            assert_eq!(network.offer(0, ATTACKER, &[fare]), []);
        }),
        ("and spreads it among copies", Network::new(1), 2, |network, fare| {
            let copies = network.fares(10..30);
            network.offer(0, ATTACKER, &[&copies[..], &[fare]].concat());
            network.step();
            network.offer(0, TILL, &[fare]);
            network.run_elsewhere(&copies);
            network.budget = 50;
        }),
        ("and its batch expires", Network::new(1), 2, |network, fare| {
            let copies = network.fares(10..30);
            network.offer(0, ATTACKER, &[&copies[..], &[fare]].concat());
            network.step();
            network.offer(0, TILL, &[fare]);
            network.let_batches_expire();
            network.budget = 50;
        }),
        ("and it expires after the till has had its turn", Network::new(1), 2, |network, fare| {
            network.offer(0, ATTACKER, &[fare]);
            network.offer(0, TILL, &[fare]);
            network.commit_elsewhere(&[]);
            network.let_batches_expire();
            network.budget = 50;
        }),
        (
            "copies fill the window, and the till's address forges",
            Network::with_window(1, 200),
            2,
            |network, _| {
                network.spread_copies(ATTACKER, 10..210);
                network.offer(0, Caller::new(TILL.source(), 2), &[network.forgery(); 8]);
            },
        ),
        ("a block's worth reaches every gateway at once", Network::new(16), 2, |network, _| {
            network.budget = 400;
            (0..STEPS_A_BLOCK - 2).for_each(|_| network.step());
            for (gateway, first) in (0..16).zip((10..).step_by(400)) {
                network.offer(gateway, ATTACKER, &network.fares(first..first + 400));
            }
            (0..2).for_each(|_| network.step());
            network.lead();
        }),
    ];
    for (case, mut network, blocks, attack) in cases {
        let fare = network.payment(PAYER, 1, 2);
        attack(&mut network, fare);
        if network.gateways[0].backlog.repeats() == 0 {
            assert_eq!(network.offer(0, TILL, &[fare]), [], "{case}");
        }
        let is_ordered = (0..blocks).any(|block| {
            let (first, expiry) = (10_000 + 100 * block, network.now.0 / BLOCK_MS - START.0 + 4);
            let sooner = network.fares(first..first + 100).into_iter();
            network.offer(
                0,
                ATTACKER,
                &Vec::from_iter(sooner.map(|it| network.expiring(it, expiry))),
            );
            network.run().transfers().any(|it| *it == fare)
        });
        assert!(is_ordered, "{case}");
    }
}

#[test]
fn eight_addresses_that_send_waves_of_copies_each_leave_a_ninth_its_part_of_the_window() {
    let mut network = Network::with_window(1, 1024);
    for wave in 0..3 {
        let copies = Vec::from_iter((10..8202).map(|rider| network.payment(rider, wave, 2)));
        for (address, part) in (100..).zip(copies.chunks(1024)) {
            network.offer(0, Caller::new(Source::from_key(address), 1), part);
        }
        let fares = (10_000..10_000 + 1024 / 9).map(|rider| network.payment(rider, wave, 2));
        assert_eq!(network.offer(0, TILL, &Vec::from_iter(fares)), []);
        assert_eq!(network.name_all(&copies).header().transfers, 8192 + 1024 / 9, "wave {wave}");
    }
}

#[test]
fn an_address_that_pays_comes_to_use_the_whole_window() {
    let mut network = Network::with_window(1, 128);
    let sizes = [10, 200, 400, 600].map(|first| {
        network.offer(0, TILL, &network.fares(first..first + 128));
        network.run().header().transfers
    });
    assert_eq!(sizes, [96, 144, 144, 128]);
}

#[test]
fn of_queued_transfers_only_those_that_a_committed_block_has_left_money_for_are_spread() {
    let mut network = Network::new(1);
    let junk: Vec<_> = (0..2000).map(|id| network.payment(BANK, id, 2)).collect();
    assert_eq!(network.offer(0, ATTACKER, &junk), []);
    network.commit_elsewhere(&[network.payment(BANK, 5000, 1_000_000 - 6)]);
    network.wait_for_block();
    assert_eq!(network.spread, 3);
}

#[test]
fn no_signature_is_checked_for_a_transfer_that_a_pending_one_rules_out() {
    let (mut network, _) = Network::with_payment(90, 100);
    let rows = [network.payment(PAYER, 2, 11), network.payment(PAYER, 1, 2)];
    let refused = network.submit(ATTACKER, &rows).unwrap().verdict.refused;
    assert_eq!(refused, [(0, Code::InsufficientReserve), (1, Code::IdPending)]);
}

/// Only a look at the key gives `WeakKey`, so that code shows where the curve arithmetic was done.
#[test]
fn a_new_accounts_key_is_checked_on_another_thread_and_only_if_the_opening_can_be_paid() {
    let mut network = Network::new(1);
    assert_eq!(network.offer(0, TILL, &[network.payment(BANK, 1, 2)]), []);
    let opening = |from, amount| {
        let transfer = Transfer {
            to: Payee::New(PublicKey([0; 32])),
            amount: Amount(amount),
            fee_limit: network.node.spec.genesis().rules.opening_fee,
            ..network.payment(from, 2, 2).transfer
        };
        SignedTransfer { transfer, signature: Signature([0; 64]) }
    };
    // The bank has a transfer under way, so its rows are judged as they are submitted.
    let [unpayable, payable, from_idle_sender] =
        [opening(BANK, 1 << 62), opening(BANK, 1), opening(PAYER, 1 << 62)];

    let refused = network.submit(ATTACKER, &[unpayable]).unwrap().verdict.refused;
    assert_eq!(refused, [(0, Code::InsufficientReserve)]);
    assert!(network.submit(ATTACKER, &[payable, from_idle_sender]).is_none());
    let checked = network.check();
    let refused = network.accept(checked).remove(0).verdict.refused;
    assert_eq!(refused, [(0, Code::WeakKey), (1, Code::InsufficientReserve)]);
}

#[test]
fn a_till_is_checked_before_whole_requests_from_many_connections_of_its_address() {
    let mut network = Network::new(1);
    let (fare, forged) = (network.payment(PAYER, 1, 2), [network.forgery(); 512]);
    let mut is_queued =
        |port, rows: &[_]| network.submit(Caller::new(TILL.source(), port), rows).is_none();
    let queued = (2..1000).filter(|&port| is_queued(port, &forged)).count() * forged.len();
    assert!(
        queued as u64 <= limits::UNVERIFIED_TRANSFERS_MAX && is_queued(TILL.connection(), &[fare])
    );
    let checked = network.check();
    assert_eq!(network.accept(checked)[0].caller, TILL);
}

/// Room in a flow is counted by walking its expiries, of which a forger could make up any number.
#[test]
fn a_connections_requests_are_checked_in_order_whatever_their_expiries() {
    let mut network = Network::new(1);
    network.submit(ATTACKER, &[network.forgery()]);
    network.submit(ATTACKER, &[network.expiring(network.forgery(), 1)]);
    let checked = network.check();
    let refusals = network.accept(checked).into_iter().map(|it| it.verdict.refused[0].1);
    assert!(refusals.eq([Code::BadSignature, Code::ExpiryTooNear]));
}

/// Each new connection gets an equal part, and the earlier ones keep their larger parts.
#[test]
fn connections_that_each_take_their_share_of_the_checks_do_not_shut_a_till_out() {
    let mut network = Network::new(1);
    let (fare, forged) = (network.payment(PAYER, 1, 2), [network.forgery(); 512]);
    let mut queued = 0;
    for port in 2..2000 {
        for rows in [512, 64, 8, 1].map(|size| &forged[..size]) {
            while network.submit(Caller::new(TILL.source(), port), rows).is_none() {
                queued += rows.len();
            }
        }
    }
    assert!(network.submit(TILL, &[fare]).is_none(), "refused, with {queued} forgeries queued");
}

#[test]
fn one_transfer_submitted_again_and_again_does_not_cost_work_after_every_block() {
    let (mut network, signed) = Network::with_payment(90, 100);
    network.run_elsewhere(&[network.payment(PAYER, 2, 90)]);
    for (source, port) in
        (2..6).flat_map(|it| (0..8000).map(move |port| (Source::from_key(it), port)))
    {
        let caller = Caller::new(source, port);
        while network.submit(caller, &[signed]).unwrap().verdict.refused.is_empty() {}
    }
    network.run();
    let repeats = network.gateways[0].backlog.repeats();
    assert!(repeats <= 2 * limits::REPEATS_MAX, "{repeats}");
}

#[test]
fn a_fare_that_an_attacker_brought_first_is_ordered_though_the_repeats_are_used_up() {
    // What they repeat waits for its sender to be paid, and so stays pending.
    let (mut network, parked) = Network::with_payment(90, 100);
    network.run_elsewhere(&[network.payment(PAYER, 2, 90)]);
    network.run();
    for (source, port) in (100..120).flat_map(|source| (0..2000).map(move |port| (source, port))) {
        let caller = Caller::new(Source::from_key(source), port);
        while network.submit(caller, &[parked]).unwrap().verdict.refused.is_empty() {}
    }
    network.budget = 50;
    let fare = network.payment(9000, 1, 2);
    assert_eq!(network.offer(0, ATTACKER, &[fare]), []);
    let is_ordered = (0..2).any(|block| {
        let (first, expiry) = (10_000 + 100 * block, network.now.0 / BLOCK_MS - START.0 + 4);
        let sooner = network.fares(first..first + 100).into_iter();
        let sooner = Vec::from_iter(sooner.map(|signed| network.expiring(signed, expiry)));
        network.offer(0, ATTACKER, &sooner);
        network.offer(0, TILL, &[fare]);
        network.run().transfers().any(|signed| *signed == fare)
    });
    assert!(is_ordered);
}

/// Each becomes a hot sender, and an empty flow always has room for one.
#[test]
#[should_panic(expected = "blocks' worth")]
fn known_bug_riders_with_eight_fares_each_are_queued_no_deeper_than_others() {
    let mut network = Network::new(1);
    network.budget = 400;
    let mut accepted = 0;
    for rider in 10..5010 {
        let fares = Vec::from_iter((0..8).map(|id| network.payment(rider, id, 2)));
        accepted += fares.len() - network.offer(0, ATTACKER, &fares).len();
    }
    assert!(accepted <= 8 * 400, "it accepted {} blocks' worth", accepted / 400);
}
