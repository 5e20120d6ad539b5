//! Taps, draws, captures and declines: what a gateway counts for them, and whom it blames when they fail.

use tollway_protocol::{Action, Mandate, Payee, Position, Tap};

use super::*;

const DEPOT: u32 = 3;
const CARD: u32 = PAYER;

impl Network {
    fn with_terms(&self, from: u32, id: u32, to: impl Into<Payee>, amount: u64) -> SignedTransfer {
        let (to, amount) = (to.into(), Amount(amount));
        let fee_limit = self.node.spec.fee_limit(&to, amount);
        self.node.sign(Transfer { to, amount, fee_limit, ..self.payment(from, id, 2).transfer })
    }

    fn tap(&self, (from, id): (u32, u32), card: u32, counter: u64, amount: u64) -> SignedTransfer {
        let tap = Tap {
            card: AccountId(card),
            to: AccountId(from),
            amount: Amount(amount),
            counter,
            valid_until: Timestamp(3_600_000),
            key: None,
            reference: Default::default(),
        };
        self.with_terms(from, id, tap.sign(&self.node.spec, &self.node.key).present(), amount)
    }

    /// Each of the payers has let the depot draw up to `cap`, and has paid a fee for that.
    fn with_payers(payers: &[u32], cap: u64) -> Self {
        let mut network = Self::with_mandates();
        network
            .run_elsewhere(&Vec::from_iter(payers.iter().map(|&it| network.mandate(it, 1, cap))));
        (0..4).for_each(|_| _ = network.run());
        network
    }

    fn mandate(&self, payer: u32, id: u32, cap: u64) -> SignedTransfer {
        let period_ms = if cap == 0 { 0 } else { 3_600_000 };
        let mandate =
            Mandate { to: AccountId(DEPOT), cap: Amount(cap), period_ms, resets_at: None };
        self.with_terms(payer, id, Action::Mandate { account: AccountId(payer), mandate }, 0)
    }

    fn draw(&self, id: u32, payer: u32, amount: u64) -> SignedTransfer {
        self.with_terms(DEPOT, id, Action::draw(AccountId(payer)), amount)
    }

    fn is_till_in_debt(&self) -> bool {
        self.gateways[0].backlog.waste.is_in_debt(TILL.source())
    }

    fn may_pay_twice(&mut self, sender: u32) -> bool {
        self.offer(0, TILL, &[900, 901].map(|id| self.payment(sender, id, 2))).is_empty()
    }
}

#[test]
fn a_cards_taps_count_against_each_other_and_after_its_own_payments() {
    let mut network = Network::with_fares();
    assert_eq!(network.pay(1, 30), None);
    let taps = [1, 2, 3].map(|number| network.tap((DEPOT + number, 1), CARD, number.into(), 35));
    assert_eq!(network.offer(0, TILL, &taps), [(2, Code::InsufficientReserve)]);
    assert_eq!(network.run().header().transfers, 3);
    assert_eq!(network.blame(), (false, false));
}

#[test]
fn a_pending_tap_for_all_of_a_cards_money_does_not_get_its_own_freeze_refused() {
    let mut network = Network::with_fares();
    let (account, controller) = (AccountId(CARD), AccountId(BANK));
    network.run_elsewhere(&[network.with_terms(
        CARD,
        1,
        Action::SetController { account, controller },
        0,
    )]);
    (0..4).for_each(|_| _ = network.run());
    let all = network.node.reserve().available(account).unwrap();
    let freeze = network.with_terms(CARD, 2, Action::Freeze { account }, 0);
    assert_eq!(network.offer(0, TILL, &[network.tap((DEPOT, 1), CARD, 1, all.0), freeze]), []);
}

#[test]
fn a_gateway_carries_one_presentation_of_a_tap_and_one_capture_of_a_hold() {
    let mut network = Network::with_fares();
    let hold = Action::Hold { to: AccountId(DEPOT), lasts_ms: 600_000 };
    network.offer(0, TILL, &[network.with_terms(BANK, 1, hold, 900)]);
    let hold = Position { height: network.run().height(), index: 0 };
    (0..4).for_each(|_| _ = network.run());
    let capture = Action::Capture { payer: AccountId(BANK), hold, legs: Default::default() };
    let captures = [1, 2].map(|id| network.with_terms(DEPOT, id, capture, 300));
    let taps = [3, 4].map(|id| network.tap((DEPOT, id), CARD, 1, 60));
    for (rivals, afterwards) in [(captures, Code::UnknownHold), (taps, Code::TapUsed)] {
        assert_eq!(network.offer(0, TILL, &rivals), [(1, Code::IdPending)]);
        assert!(network.run().transfers().eq([&rivals[0]]));
        assert_eq!(network.offer(0, TILL, &rivals[1..]), [(0, afterwards)]);
    }
}

#[test]
fn only_the_chain_ends_a_tap_or_a_hold_however_wrong_the_clock_is() {
    for (wrong_by_ms, blocks_later, expected) in [
        (25_000, 0, vec![]),
        (-25_000, 0, vec![]),
        (-25_000, 20, vec![(0, Code::TapExpired), (1, Code::UnknownHold)]),
    ] {
        let mut network = Network::with_fares();
        let hold = Action::Hold { to: AccountId(DEPOT), lasts_ms: 8000 };
        network.offer(0, TILL, &[network.with_terms(BANK, 1, hold, 900)]);
        let held = network.run();
        (0..4 + blocks_later).for_each(|_| _ = network.run());

        let tap = Tap {
            card: AccountId(CARD),
            to: AccountId(DEPOT),
            amount: Amount(5),
            counter: 1,
            valid_until: Timestamp(held.header().time.0 + 8000),
            key: None,
            reference: Default::default(),
        };
        let tap = tap.sign(&network.node.spec, &network.node.key).present();
        let hold = Position { height: held.height(), index: 0 };
        let capture = Action::Capture { payer: AccountId(BANK), hold, legs: Default::default() };
        let rows = [network.with_terms(DEPOT, 1, tap, 5), network.with_terms(DEPOT, 2, capture, 5)];
        let rows = rows.map(|signed| network.expiring(signed, 80));
        network.now.0 = network.now.0.saturating_add_signed(wrong_by_ms);
        assert_eq!(network.offer(0, TILL, &rows), expected, "{wrong_by_ms} ms");
    }
}

#[test]
fn a_cards_holder_who_spends_ahead_of_a_tap_throttles_only_that_cards_taps_at_that_collector() {
    let mut network = Network::with_fares();
    assert_eq!(network.offer(0, TILL, &[network.tap((DEPOT, 1), CARD, 1, 60)]), []);
    assert_eq!(network.name_all(&[network.payment(CARD, 1, 50)]).header().transfers, 1);

    let taps = |collector, card| {
        [2, 3]
            .map(|n| network.tap((collector, 10 * card + n), card, (10 * collector + n).into(), 1))
    };
    let (same, other_card, other_collector) = (taps(DEPOT, CARD), taps(DEPOT, 9), taps(4, CARD));
    assert!(network.may_pay_twice(DEPOT));
    assert_eq!(network.offer(0, TILL, &[other_card, other_collector].concat()), []);
    assert_eq!(network.offer(0, TILL, &same), [(1, Code::SenderThrottled)]);
}

#[test]
fn neither_a_cards_holder_nor_a_payee_puts_anothers_address_in_debt() {
    let mut network = Network::with_fares();
    assert_eq!(network.offer(0, TILL, &[network.tap((DEPOT, 1), CARD, 1, 60)]), []);
    assert_eq!(network.name_all(&[network.payment(CARD, 1, 50)]).header().transfers, 1);
    assert!(!network.is_till_in_debt(), "for a tap");

    let payment = network.payment(DEPOT, 2, 10);
    assert_eq!(network.offer(0, TILL, &[payment]), []);
    network.run_elsewhere(&[network.node.sign(payment.decline(&network.node.spec).unwrap())]);
    assert!(!network.is_till_in_debt(), "for a declined payment");
}

#[test]
fn failed_taps_leave_their_address_in_debt_only_if_they_outnumber_its_ordered_transfers() {
    for (fares, is_in_debt) in [(10, true), (20, false)] {
        let mut network = Network::with_fares();
        let taps = (1..=20).map(|number| network.tap((DEPOT, number), CARD, number.into(), 1));
        let rows = Vec::from_iter(taps.chain(network.fares(10..10 + fares)));
        assert_eq!(network.offer(0, TILL, &rows), []);
        let block = network.name_all(&[network.payment(CARD, 1, 100)]);
        assert_eq!((block.header().transfers, network.is_till_in_debt()), (1 + fares, is_in_debt));
    }
}

/// `journal/bugs/bug-card-throttles-its-collector.md`
#[test]
#[should_panic(expected = "a card's holder has shortened its collector's turns")]
fn known_bug_a_collector_keeps_its_turns_though_a_cards_holder_makes_all_its_taps_fail() {
    let mut network = Network::with_fares();
    let turn = |network: &Network| network.gateways[0].backlog.waste.quantum(TILL.source());
    let whole_turn = turn(&network);
    let taps = (1..=20).map(|number| network.tap((DEPOT, number), CARD, number.into(), 1));
    assert_eq!(network.offer(0, TILL, &Vec::from_iter(taps)), []);
    assert_eq!(network.name_all(&[network.payment(CARD, 1, 100)]).header().transfers, 1);
    assert_eq!(turn(&network), whole_turn, "a card's holder has shortened its collector's turns");
}

#[test]
fn one_tap_whose_fee_its_collector_has_spent_puts_its_address_in_debt() {
    let mut network = Network::with_fares();
    assert_eq!(network.offer(0, TILL, &[network.tap((PAYER, 2), 10, 1, 1)]), []);
    assert_eq!(network.name_all(&[network.payment(PAYER, 1, 100)]).header().transfers, 1);
    assert!(network.is_till_in_debt());
}

#[test]
fn a_collector_that_spends_the_fees_of_its_taps_elsewhere_is_throttled() {
    let mut network = Network::with_fares();
    let taps = Vec::from_iter((10..30).map(|card| network.tap((PAYER, card), card, 1, 1)));
    assert_eq!(network.offer(0, TILL, &taps), []);
    assert_eq!(network.name_all(&[network.payment(PAYER, 1, 100)]).header().transfers, 1);
    let waste = &network.gateways[0].backlog.waste;
    assert!(!waste.allows(Signers::alone(AccountId(PAYER)), 10));
}

#[test]
fn a_payee_that_declines_a_payment_does_not_throttle_its_sender() {
    let mut network = Network::with_fares();
    let payment = network.payment(PAYER, 1, 10);
    assert_eq!(network.offer(0, TILL, &[payment]), []);
    network.run_elsewhere(&[network.node.sign(payment.decline(&network.node.spec).unwrap())]);
    assert_eq!(network.released, [0]);
    assert!(network.may_pay_twice(PAYER));
}

#[test]
fn a_payment_whose_money_a_tap_has_taken_is_not_spread() {
    let mut network = Network::with_fares();
    assert_eq!(network.pay(1, 60), None);
    network.commit_elsewhere(&[network.tap((DEPOT, 1), CARD, 1, 60)]);
    (0..2).for_each(|_| _ = network.run());
    assert_eq!((network.spread, network.blame()), (0, (false, false)));
}

#[test]
fn a_sender_that_is_left_short_has_its_earliest_expiries_paid_however_they_were_accepted() {
    for gateway in [0, 1] {
        let mut network = Network::new(1);
        let rows = [90, 70, 50, 30]
            .map(|life| network.expiring(network.payment(PAYER, life, 25), life.into()));
        assert_eq!(network.offer(gateway, TILL, &rows), []);
        let elsewhere = network.payment(PAYER, 1, 50);
        let block = network.name_all(&[elsewhere]);
        assert!(block.transfers().eq([&elsewhere, &rows[3], &rows[2]]), "gateway {gateway}");
    }
}

#[test]
fn a_gateway_carries_no_more_draws_than_the_cap_and_the_payers_money_cover() {
    let mut network = Network::with_payers(&[CARD, BANK], 150);
    let draws = [(1, BANK), (2, BANK), (3, BANK), (4, CARD), (5, CARD), (6, 9)];
    let draws = draws.map(|(id, payer)| network.draw(id, payer, 60));
    let mut refused = network.offer(0, TILL, &draws);
    refused.sort_unstable();
    assert_eq!(refused, [(2, Code::OverCap), (4, Code::InsufficientReserve), (5, Code::NoMandate)]);
    let left =
        |network: &Network| network.gateways[0].left_to_draw(AccountId(BANK), AccountId(DEPOT));
    assert_eq!(left(&network), Some(Amount(30)));
    assert_eq!(network.run().header().transfers, 3);
    assert_eq!((left(&network), network.blame()), (Some(Amount(30)), (false, false)));
}

#[test]
fn a_pending_draw_of_all_a_payers_money_does_not_get_its_revocation_refused() {
    let mut network = Network::with_payers(&[CARD], 150);
    assert_eq!(
        network.offer(0, TILL, &[network.draw(1, CARD, 99), network.mandate(CARD, 2, 0)]),
        []
    );
}

#[test]
fn a_payer_who_spends_ahead_of_a_draw_throttles_only_the_draws_from_itself() {
    let mut network = Network::with_payers(&[CARD, BANK], 150);
    assert_eq!(network.offer(0, TILL, &[network.draw(1, CARD, 60)]), []);
    assert_eq!(network.name_all(&[network.payment(CARD, 2, 50)]).header().transfers, 1);
    assert!(!network.is_till_in_debt() && network.may_pay_twice(DEPOT));
    let draws = |payer| [2, 3].map(|id| network.draw(10 * payer + id, payer, 1));
    let (same, other) = (draws(CARD), draws(BANK));
    assert_eq!(network.offer(0, TILL, &other), []);
    assert_eq!(network.offer(0, TILL, &same), [(1, Code::SenderThrottled)]);
}

/// The second change to an account is parked for k blocks, and only so many may be.
#[test]
#[should_panic(expected = "were dropped")]
fn known_bug_an_idle_gateway_orders_every_change_that_it_has_accepted() {
    let mut network = Network::with_fares();
    let (riders, mut accepted) = (10..19_000, 0);
    let controlled = |rider| {
        let action =
            Action::SetController { account: AccountId(rider), controller: AccountId(DEPOT) };
        network.with_terms(rider, 1, action, 0)
    };
    let controlled = Vec::from_iter(riders.clone().map(controlled));
    network.run_elsewhere(&controlled);
    (0..4).for_each(|_| _ = network.run());
    let owner = network.node.key.public();
    let changes = riders.flat_map(|rider| {
        let account = AccountId(rider);
        let actions = [Action::Freeze { account }, Action::ReplaceKey { account, owner }];
        (2 * rider..).zip(actions)
    });
    let changes =
        Vec::from_iter(changes.map(|(id, action)| network.with_terms(DEPOT, id, action, 0)));
    for request in changes.chunks(2000) {
        accepted += request.len() - network.offer(0, TILL, request).len();
    }
    let ordered: usize = (0..40).map(|_| network.run().header().transfers as usize).sum();
    assert!(ordered == accepted, "{} of {accepted} were dropped", accepted - ordered);
}
