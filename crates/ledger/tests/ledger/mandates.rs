//! The edges of the rules for mandates. `journal/mandates.md` lists them, and `tollway-rig` holds them all to a model.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use proptest::prelude::*;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};
use tollway_ledger::{Breach, Restore, Summary};
use tollway_protocol::{
    AccountId, Action, Amount, Code, Height, HoldId, Leg, Legs, Mandate, Payee, Position, Rules,
    Signature, SignedTransfer, Timestamp, Transfer, Version, encode,
    limits::{DRAWN_HOLDS_MAX, HOLDS_MAX, MANDATES_MAX},
};

use crate::chain::{Chain, NOW, balances, genesis, genesis_keys, id, key, pay, refs};

const RIDER: AccountId = AccountId(1);
const OPERATOR: AccountId = AccountId(2);
const ISSUER: AccountId = AccountId(3);
const PERIOD_MS: u64 = 500;

fn by(from: AccountId, to: impl Into<Payee>, amount: u64) -> Transfer {
    Transfer { to: to.into(), ..pay(from.0, 0, amount) }
}

fn mandate(to: AccountId, cap: u64) -> Mandate {
    match cap {
        0 => Mandate::revocation(to),
        _ => Mandate::new(to, Amount(cap), Duration::from_millis(PERIOD_MS)),
    }
}

fn give(signer: AccountId, mandate: Mandate) -> Transfer {
    by(signer, Action::Mandate { account: RIDER, mandate }, 0)
}

fn grant(cap: u64) -> Transfer {
    give(RIDER, mandate(OPERATOR, cap))
}

fn draw(amount: u64) -> Transfer {
    by(OPERATOR, Action::draw(RIDER), amount)
}

fn drawn_hold(amount: u64, lasts_ms: u32) -> Transfer {
    by(OPERATOR, Action::Draw { payer: RIDER, legs: Legs::NONE, lasts_ms }, amount)
}

/// Of the first transfer in the block.
fn capture(height: u64, amount: u64) -> Transfer {
    let position = Position { height: Height(height), index: 0 };
    by(OPERATOR, HoldId { payer: RIDER, payee: OPERATOR, position }.capture(), amount)
}

fn replace_key(signer: AccountId) -> Transfer {
    by(signer, Action::ReplaceKey { account: RIDER, owner: key(7) }, 0)
}

fn after(ms: u64) -> Timestamp {
    Timestamp(NOW.0 + ms)
}

fn new_chain(k: u64, balances: &[u64]) -> Chain {
    let mut chain = Chain::new(k, balances);
    chain.rules.version = Version::MANDATES;
    chain
}

/// With k = 3, after `first` has come to be in the base. The issuer controls the rider.
fn settled(first: &[Transfer]) -> Chain {
    let mut chain = new_chain(3, &[1000; 40]);
    settle(
        &mut chain,
        &[by(RIDER, Action::SetController { account: RIDER, controller: ISSUER }, 0)],
    );
    settle(&mut chain, first);
    chain
}

fn settle(chain: &mut Chain, block: &[Transfer]) {
    settle_at(chain, NOW, block);
}

fn settle_at(chain: &mut Chain, time: Timestamp, block: &[Transfer]) {
    for block in [block, &[], &[]] {
        assert_eq!(chain.propose_at(time, block), []);
    }
}

fn left(chain: &Chain) -> Option<u64> {
    chain.reserve().left_to_draw(RIDER, OPERATOR).map(|left| left.0)
}

#[test]
fn a_rider_with_250_can_pay_250_and_the_payee_pays_the_fee() {
    let mut chain = new_chain(1, &[0, 251, 5, 0]);
    chain.push(&[grant(800)]);
    assert_eq!(chain.propose(&[draw(251)]), [(0, Code::InsufficientReserve)]);
    let legs =
        [(OPERATOR, 200), (ISSUER, 50)].map(|(to, amount)| Leg { to, amount: Amount(amount) });
    let legs = Legs::new(legs).unwrap();
    chain.push(&[by(OPERATOR, Action::Draw { payer: RIDER, legs, lasts_ms: 0 }, 250)]);
    assert_eq!(balances(chain.tip()), [2, 0, 204, 50]);
}

#[test]
fn a_grant_and_a_higher_cap_count_from_the_base() {
    let mut chain = settled(&[]);
    for (cap, code) in [(100, Code::NoMandate), (300, Code::OverCap)] {
        assert_eq!(chain.propose(&[grant(cap), draw(100)]), [(1, code)]);
        for _ in 0..2 {
            assert_eq!(chain.propose(&[draw(100)]), [(0, code)]);
        }
        chain.push(&[draw(100)]);
    }
    assert_eq!(left(&chain), Some(100));
}

#[test]
fn draws_count_against_the_cap_once_as_they_pass_from_the_window_to_the_base() {
    let mut chain = settled(&[grant(100)]);
    for spent in (20..=100).step_by(20) {
        assert_eq!(chain.propose(&[draw(20), draw(101 - spent)]), [(1, Code::OverCap)]);
        assert_eq!(left(&chain), Some(100 - spent));
    }
}

#[test]
fn what_takes_away_counts_from_the_next_block() {
    let freeze = by(ISSUER, Action::Freeze { account: RIDER }, 0);
    let cases = [
        (grant(0), Code::NoMandate),
        (give(ISSUER, mandate(OPERATOR, 0)), Code::NoMandate),
        (grant(59), Code::OverCap),
        (freeze, Code::Frozen),
        (replace_key(ISSUER), Code::NoMandate),
    ];
    for (change, code) in cases {
        let mut chain = settled(&[grant(100)]);
        chain.push(&[change, draw(50)]);
        for _ in 0..5 {
            assert_eq!(chain.propose(&[draw(10)]), [(0, code)], "{change:?}");
        }
    }
}

#[test]
fn no_draw_takes_the_fee_of_the_payers_own_revocation() {
    let mut chain = settled(&[grant(u64::MAX)]);
    let all = chain.available(1).unwrap();
    let refused = chain.propose(&[draw(all), draw(all - 1), grant(0), grant(5)]);
    assert_eq!(refused, [(0, Code::InsufficientReserve), (3, Code::ControlPending)]);
    assert_eq!(left(&chain), None);
}

#[test]
fn an_account_that_its_payee_has_emptied_revokes_for_nothing_and_only_once() {
    let free = |signer| Transfer { fee_limit: Amount::ZERO, ..give(signer, mandate(OPERATOR, 0)) };
    let mut chain = settled(&[grant(u64::MAX)]);
    let all = chain.available(1).unwrap();
    settle(&mut chain, &[draw(all)]);
    assert_eq!(chain.propose(&[free(RIDER)]), [(0, Code::FeeRaised)]);

    chain.rules.version = Version::IN_ORDER;
    let before = balances(chain.tip());
    let free_grant = Transfer { fee_limit: Amount::ZERO, ..grant(5) };
    assert_eq!(
        chain.propose(&[free(ISSUER), free_grant, free(RIDER), free(RIDER)]),
        [(0, Code::FeeLimitTooLow), (1, Code::FeeLimitTooLow), (3, Code::ControlPending)]
    );
    assert_eq!((left(&chain), balances(chain.tip())), (None, before));
    for code in [Code::ControlPending, Code::ControlPending, Code::NoMandate] {
        assert_eq!(chain.propose(&[free(RIDER)]), [(0, code)]);
    }
}

#[test]
fn no_grant_resets_what_was_used() {
    let mut chain = settled(&[grant(100)]);
    settle(&mut chain, &[draw(70)]);
    let longer = give(ISSUER, Mandate { period_ms: 9000, ..mandate(OPERATOR, 100) });
    for (change, expected) in [
        (grant(100), Some(30)),
        (grant(50), Some(0)),
        (grant(0), None),
        (grant(100), Some(30)),
        (replace_key(ISSUER), None),
        (longer, Some(30)),
    ] {
        settle(&mut chain, &[change]);
        assert_eq!(left(&chain), expected, "{change:?}");
    }
    settle_at(&mut chain, after(8999), &[]);
    assert_eq!(left(&chain), Some(30));
}

#[test]
fn a_new_period_counts_from_the_base_and_keeps_the_draws_that_were_made_in_it() {
    let mut chain = settled(&[grant(100)]);
    settle_at(&mut chain, after(PERIOD_MS - 1), &[draw(90)]);
    assert_eq!(chain.propose_at(after(PERIOD_MS), &[draw(11), draw(10)]), [(0, Code::OverCap)]);
    for expected in [0, 0, 90, 90] {
        assert_eq!(left(&chain), Some(expected));
        chain.propose_at(after(PERIOD_MS), &[]);
    }
}

#[test]
fn periods_begin_with_the_first_grant_unless_a_moment_is_named() {
    let resets_at = |chain: &Chain| chain.tip().profile(RIDER).unwrap().mandates[0].resets_at;
    let mut chain = settled(&[]);
    settle_at(&mut chain, after(30), &[grant(100)]);
    settle_at(&mut chain, after(90), &[grant(200)]);
    assert_eq!(resets_at(&chain), after(30 + PERIOD_MS));
    for moment in [7, 7 + 1000 * PERIOD_MS] {
        let named = Mandate { resets_at: Some(Timestamp(moment)), ..mandate(OPERATOR, 100) };
        settle_at(&mut chain, after(90), &[give(RIDER, named)]);
        assert_eq!(resets_at(&chain), after(7 + PERIOD_MS));
    }
    let endless = Mandate { period_ms: u64::MAX, ..mandate(OPERATOR, 100) };
    settle_at(&mut chain, after(90), &[give(RIDER, endless)]);
    assert_eq!(resets_at(&chain), Timestamp(u64::MAX));
}

#[test]
fn a_replaced_key_ends_its_own_mandates_and_not_the_controllers() {
    let thief = AccountId(4);
    let (thiefs, issuers) =
        (give(RIDER, mandate(thief, 100)), give(ISSUER, mandate(OPERATOR, 100)));
    for replacer in [ISSUER, RIDER] {
        let replace = replace_key(replacer);
        let orders: [[&[Transfer]; 2]; 3] =
            [[&[thiefs], &[replace]], [&[thiefs, replace], &[]], [&[], &[thiefs, replace]]];
        for blocks in orders {
            let mut chain = settled(&[issuers]);
            blocks.into_iter().for_each(|block| chain.push(block));
            for _ in 0..5 {
                let theft = by(thief, Action::draw(RIDER), 1);
                assert_eq!(chain.propose(&[theft]), [(0, Code::NoMandate)]);
            }
            chain.push(&[draw(100)]);
        }
    }
}

/// Below version 7, nodes of 0.4.0 judge the same blocks, and know of no waiver.
#[test]
fn only_version_7_admits_a_limit_below_the_fee_or_the_first_fee_and_only_to_end_a_mandate() {
    let amounts = || (0..3).map(Amount);
    for (first_fee, fee) in amounts().flat_map(|first| amounts().map(move |now| (first, now))) {
        for version in [Version::MANDATES, Version::SLICES, Version::IN_ORDER] {
            for (fee_limit, payee) in amounts().flat_map(|it| [(it, OPERATOR), (it, ISSUER)]) {
                let mut chain = settled(&[grant(100)]);
                let first_fees = Rules { fee: first_fee, ..chain.rules }.fees();
                let genesis_fees = (first_fee != fee).then_some(first_fees);
                chain.rules = Rules { fee, genesis_fees, version, ..chain.rules };
                let before = balances(chain.tip())[1];
                let refused =
                    chain.propose(&[Transfer { fee_limit, ..give(RIDER, mandate(payee, 0)) }]);
                let charged = refused.is_empty().then(|| before - balances(chain.tip())[1]);

                let is_waived =
                    version == Version::IN_ORDER && fee_limit == Amount::ZERO && payee == OPERATOR;
                let usual = (fee_limit >= fee.max(first_fee)).then_some(fee.0);
                let case = (version, first_fee, fee, fee_limit, payee);
                assert_eq!(charged, if is_waived { Some(0) } else { usual }, "{case:?}");
            }
        }
    }
}

fn replace_issuers_key() -> Transfer {
    by(ISSUER, Action::ReplaceKey { account: ISSUER, owner: key(7) }, 0)
}

#[test]
fn a_controllers_new_key_ends_the_mandates_that_its_old_one_gave_and_no_others() {
    let [thief, shop, earlier] = [4, 5, 6].map(AccountId);
    let mut chain = settled(&[give(ISSUER, mandate(earlier, 100)), grant(100)]);
    chain.rules.version = Version::IN_ORDER;
    settle(&mut chain, &[give(ISSUER, mandate(thief, 100))]);
    let draws = || [thief, OPERATOR, earlier].map(|payee| by(payee, Action::draw(RIDER), 1));
    assert_eq!(chain.propose(&draws()), []);
    chain.push(&[replace_issuers_key()]);
    for _ in 0..5 {
        assert_eq!(chain.propose(&draws()), [(0, Code::NoMandate)], "the thief still draws");
        assert_eq!(chain.tip().profile(RIDER).unwrap().mandate(thief), None);
    }
    let anew = give(ISSUER, mandate(shop, 100));
    settle(&mut chain, &[Transfer { to: anew.to.with_key(key(7)), ..anew }]);
    chain.push(&[by(shop, Action::draw(RIDER), 100)]);
}

/// Execution ends the mandate at once, so a draw that the base alone allowed would stop the chain.
#[test]
fn no_draw_follows_a_controllers_new_key_while_the_base_lacks_the_old_keys_grant() {
    let mut chain = settled(&[grant(100)]);
    chain.rules.version = Version::IN_ORDER;
    chain.push(&[give(ISSUER, mandate(OPERATOR, 900)), replace_issuers_key(), draw(1)]);
    for _ in 0..5 {
        assert_eq!(chain.propose(&[draw(1)]), [(0, Code::NoMandate)]);
    }
}

#[test]
fn a_controllers_mandate_that_the_key_has_raised_ends_with_the_key() {
    let mut chain = settled(&[give(ISSUER, mandate(OPERATOR, 100))]);
    chain.push(&[grant(900)]);
    chain.push(&[replace_key(ISSUER)]);
    for _ in 0..5 {
        assert_eq!(chain.propose(&[draw(1)]), [(0, Code::NoMandate)]);
    }
}

#[test]
fn only_the_account_or_its_controller_changes_a_mandate_and_the_controller_prevails() {
    let mut chain = settled(&[grant(100)]);
    let offered =
        [give(ISSUER, mandate(OPERATOR, 0)), grant(900), give(OPERATOR, mandate(OPERATOR, 900))];
    assert_eq!(chain.propose(&offered), [(2, Code::NotController)]);
    // A pending change to a mandate must not hold up a freeze.
    let freeze = by(ISSUER, Action::Freeze { account: RIDER }, 0);
    assert_eq!(chain.propose(&[grant(5), freeze]), [(0, Code::ControlPending)]);
    assert_eq!(chain.tip().profile(RIDER).unwrap().mandate(OPERATOR), None);
}

#[test]
fn a_controller_that_has_handed_on_gives_no_mandate() {
    let mut chain = settled(&[]);
    let hand_on = by(ISSUER, Action::SetController { account: RIDER, controller: OPERATOR }, 0);
    let parting = || give(ISSUER, mandate(ISSUER, 900));
    assert_eq!(chain.propose(&[hand_on, parting()]), [(1, Code::NotController)]);
    for _ in 0..4 {
        assert_eq!(chain.propose(&[parting()]), [(0, Code::NotController)]);
    }
    chain.push(&[give(OPERATOR, mandate(OPERATOR, 5))]);
}

#[test]
fn a_stranger_learns_nothing_of_the_payer_and_a_payee_nothing_beyond_its_cap() {
    let stranger = |amount| by(AccountId(4), Action::draw(RIDER), amount);
    let mut chain = settled(&[grant(100)]);
    let refused = chain.propose(&[stranger(1), stranger(5000), draw(101), draw(5000)]);
    assert_eq!(
        refused,
        [(0, Code::NoMandate), (1, Code::NoMandate), (2, Code::OverCap), (3, Code::OverCap)]
    );
    chain.push(&[by(ISSUER, Action::Freeze { account: RIDER }, 0)]);
    assert_eq!(chain.propose(&[stranger(1)]), [(0, Code::NoMandate)]);
}

#[test]
fn payments_and_holds_then_draws_then_taps_share_one_reserve() {
    let (valid_until, card_signature) = (NOW, Signature([0; 64]));
    let tap = Action::Tap { card: RIDER, counter: 1, valid_until, card_key: None, card_signature };
    let mut chain = settled(&[grant(5000)]);
    let hold = by(RIDER, Action::Hold { to: ISSUER, lasts_ms: 900 }, 299);
    let offered = [by(ISSUER, tap, 99), draw(399), draw(300), hold, pay(1, 3, 299)];
    assert_eq!(chain.propose(&offered), [0, 1].map(|index| (index, Code::InsufficientReserve)));
    assert_eq!(chain.propose(&[pay(1, 3, 98), draw(98)]), [(0, Code::InsufficientReserve)]);
    assert_eq!(chain.available(1), Some(0));
}

#[test]
fn a_draw_and_its_cancel_are_never_both_ordered() {
    let fare = draw(10);
    let cancel = Transfer { to: Action::Cancel.into(), amount: Amount::ZERO, ..fare };
    let mut chain = settled(&[grant(100)]);
    assert_eq!(chain.propose(&[fare, cancel]), [(0, Code::Duplicate)]);
    assert_eq!(left(&chain), Some(100));
    let mut chain = settled(&[grant(100)]);
    assert_eq!(chain.propose(&[fare, fare]), [(1, Code::Duplicate)]);
    assert_eq!(chain.propose(&[cancel, fare]), [0, 1].map(|index| (index, Code::Duplicate)));
}

#[test]
fn what_a_drawn_hold_leaves_returns_to_its_own_period_from_the_base() {
    let mut chain = settled(&[grant(100)]);
    settle(&mut chain, &[drawn_hold(60, 400), drawn_hold(40, 10)]);
    assert_eq!((left(&chain), chain.available(1)), (Some(0), Some(898)));
    chain.push(&[capture(7, 25)]);
    assert_eq!(left(&chain), Some(0));
    settle(&mut chain, &[]);
    assert_eq!(left(&chain), Some(35));
    settle_at(&mut chain, after(11), &[]);
    assert_eq!((left(&chain), chain.available(1)), (Some(75), Some(973)));
}

#[test]
fn a_drawn_hold_returns_nothing_to_a_later_period() {
    let mut chain = settled(&[grant(100)]);
    settle(&mut chain, &[drawn_hold(60, 900), drawn_hold(40, 600)]);
    settle_at(&mut chain, after(PERIOD_MS), &[]);
    settle_at(&mut chain, after(PERIOD_MS), &[draw(100)]);
    settle_at(&mut chain, after(700), &[capture(7, 1)]);
    assert_eq!((left(&chain), chain.available(1)), (Some(0), Some(897)));
}

#[test]
fn a_drawn_hold_can_be_captured_after_its_mandate_has_ended() {
    let mut chain = settled(&[grant(100)]);
    settle(&mut chain, &[drawn_hold(60, 900), grant(0)]);
    settle_at(&mut chain, after(PERIOD_MS), &[capture(7, 60)]);
    assert_eq!(chain.tip().profile(RIDER).unwrap().mandates, []);
}

#[test]
fn one_payee_cannot_take_all_of_a_payers_holds() {
    let mut chain = settled(&[grant(100), give(RIDER, mandate(ISSUER, 100))]);
    chain.push(&[(); DRAWN_HOLDS_MAX - 1].map(|()| drawn_hold(1, 900)));
    assert_eq!(chain.propose(&[drawn_hold(1, 900), drawn_hold(1, 900)]), [(1, Code::TooManyHolds)]);
    for _ in 0..4 {
        assert_eq!(chain.propose(&[drawn_hold(1, 900), draw(1)]), [(0, Code::TooManyHolds)]);
    }
    let own = || by(RIDER, Action::Hold { to: OPERATOR, lasts_ms: 900 }, 1);
    chain.push(&[(); HOLDS_MAX - DRAWN_HOLDS_MAX].map(|()| own()));
    let anothers = Transfer { from: ISSUER, ..drawn_hold(1, 900) };
    assert_eq!(chain.propose(&[own(), anothers]), [0, 1].map(|index| (index, Code::TooManyHolds)));
}

#[test]
fn a_full_list_of_mandates_can_be_lowered_and_ended_ones_make_room() {
    let payees = || (2..).map(AccountId).take(MANDATES_MAX);
    let mut chain = settled(&[]);
    let extra = || give(ISSUER, mandate(AccountId(39), 100));
    let grants = Vec::from_iter(payees().map(|to| give(RIDER, mandate(to, 100))).chain([extra()]));
    assert_eq!(chain.propose(&grants), [(MANDATES_MAX, Code::TooManyMandates)]);
    settle(&mut chain, &[]);
    settle(&mut chain, &Vec::from_iter(payees().map(|to| Transfer { from: to, ..draw(1) })));
    assert_eq!(chain.propose(&[extra(), grant(50)]), [(0, Code::TooManyMandates)]);
    // A thief's, each with something used, do not keep the controller from giving another.
    settle(&mut chain, &[replace_key(ISSUER)]);
    settle(&mut chain, &[extra()]);
    chain.push(&[Transfer { from: AccountId(39), ..draw(100) }]);
    assert_eq!(chain.tip().profile(RIDER).unwrap().mandates.len(), MANDATES_MAX);
}

#[test]
fn a_mandate_that_is_given_at_an_opening_counts_with_the_account_and_outlasts_its_key() {
    let (mut chain, card) = (settled(&[]), AccountId(40));
    let opening = Action::open(key(1), Some(ISSUER), Some(mandate(OPERATOR, 100)));
    chain.push(&[Transfer { fee_limit: chain.rules.opening_fee, ..by(ISSUER, opening, 250) }]);
    let is_shown = by(ISSUER, opening, 250).concerned().any(|account| account == OPERATOR);
    assert!(!is_shown, "the payee's statement would prove the card's balance");
    let fare = || by(OPERATOR, Action::draw(card), 50);
    for _ in 0..2 {
        assert_eq!(chain.propose(&[fare()]), [(0, Code::UnknownAccount)]);
    }
    settle(
        &mut chain,
        &[fare(), by(ISSUER, Action::ReplaceKey { account: card, owner: key(2) }, 0)],
    );
    assert_eq!(chain.propose(&[fare(), fare()]), [(1, Code::OverCap)]);
}

#[test]
fn version_4_admits_none_of_it() {
    let mut chain = settled(&[]);
    chain.rules.version = Version::GUARDED_KEYS;
    let opening = Action::open(key(1), None, Some(mandate(OPERATOR, 100)));
    let opening = Transfer { fee_limit: chain.rules.opening_fee, ..by(ISSUER, opening, 0) };
    let refused = chain.propose(&[grant(100), draw(1), opening]);
    assert_eq!(refused, [0, 1, 2].map(|index| (index, Code::NotEnabled)));
}

#[test]
fn terms_that_can_never_be_valid_are_refused_for_certain() {
    let legs = |to, amount| Legs::new([Leg { to, amount: Amount(amount) }]).unwrap();
    let split = |legs, lasts_ms| by(OPERATOR, Action::Draw { payer: RIDER, legs, lasts_ms }, 5);
    let cases = [
        (draw(0), Code::ZeroAmount),
        (by(RIDER, Action::draw(RIDER), 5), Code::SelfTransfer),
        (split(legs(RIDER, 5), 0), Code::SelfTransfer),
        (split(legs(ISSUER, 4), 0), Code::BadTerms),
        (split(legs(ISSUER, 5), 1), Code::BadTerms),
        (give(ISSUER, mandate(RIDER, 5)), Code::SelfTransfer),
        (Transfer { amount: Amount(1), ..grant(5) }, Code::BadTerms),
        (give(RIDER, Mandate { period_ms: 0, ..mandate(OPERATOR, 5) }), Code::BadTerms),
        (give(RIDER, Mandate { period_ms: 1, ..mandate(OPERATOR, 0) }), Code::BadTerms),
        (by(ISSUER, Action::open(key(1), None, Some(mandate(OPERATOR, 0))), 0), Code::BadTerms),
    ];
    for (transfer, code) in cases {
        assert_eq!(transfer.worst_case_debit(&Default::default()), Err(code), "{transfer:?}");
    }
}

#[test]
fn execution_stops_at_a_draw_that_no_mandate_allows() {
    let chain = settled(&[grant(100)]);
    for block in [vec![draw(60), draw(41)], vec![Transfer { from: ISSUER, ..draw(1) }]] {
        let next = chain.tip().execute(&chain.rules, NOW, &refs(&block));
        assert_eq!(next.err(), Some(Breach::Unauthorized(RIDER)));
    }
}

/// Headers carry this root for ever, so no later program may compute another.
#[test]
fn the_root_of_a_profile_with_mandates_is_pinned_and_survives_snapshots_and_write_sets() {
    let endless = Mandate { period_ms: u64::MAX, ..mandate(AccountId(39), u64::MAX) };
    let mut chain = settled(&[grant(100), give(ISSUER, endless)]);
    settle(
        &mut chain,
        &[drawn_hold(60, 900), by(RIDER, Action::Hold { to: ISSUER, lasts_ms: 900 }, 5)],
    );
    settle_at(&mut chain, after(PERIOD_MS), &[]);
    chain.propose_at(after(PERIOD_MS), &[drawn_hold(30, 900), draw(9), grant(0)]);
    let [parent, state] = chain.states.last_chunk().unwrap();
    let root = state.summary().root();
    assert_eq!(
        root.to_string(),
        "c31be6d83acba6063f83498cd959887c81c770b69e9ea3ea3e34bb15e04886b6"
    );

    let restore = Restore::new(*state.summary(), Version::MANDATES, genesis_keys(40));
    let check = |number| restore.check(number, state.chunk(number).unwrap()).unwrap();
    let restored = restore.finish((0..state.chunks()).map(check).collect()).unwrap();
    let adopted = parent.adopt(Version::MANDATES, root, &state.write_set(parent), &|| {}).unwrap();
    for copy in [restored, adopted] {
        assert_eq!(copy.profile(RIDER), state.profile(RIDER));
    }
}

#[test]
fn the_root_of_a_profile_with_all_that_version_7_adds_is_pinned() {
    let tap = |counter| {
        let (valid_until, card_signature) = (NOW, Signature([0; 64]));
        let card_key = Some(key(7));
        by(OPERATOR, Action::Tap { card: RIDER, counter, valid_until, card_key, card_signature }, 1)
    };
    let mut chain = settled(&[]);
    chain.rules.version = Version::IN_ORDER;
    settle(&mut chain, &[replace_key(ISSUER), give(ISSUER, mandate(OPERATOR, 100))]);
    settle(&mut chain, &[tap(5), tap(128)]);
    settle(&mut chain, &[tap(256)]);
    assert_eq!(
        chain.tip().summary().root().to_string(),
        "5d13e3b3cc820eaf4578d0cf63b5668017ddaff3eb31ff605565174a57f35d93"
    );
}

#[test]
fn a_riders_controller_and_mandate_fit_one_cell() {
    let week = Mandate::new(AccountId(39), Amount(99_999), Duration::from_secs(7 * 86_400));
    let (rules, time) = (new_chain(1, &[]).rules, Timestamp(4_000_000_000_000));
    let bytes = |riders| {
        let open = || by(ISSUER, Action::open(key(1), Some(ISSUER), Some(week)), 99_999);
        let state = genesis(&[1 << 40; 40]).execute(&rules, time, &refs(&vec![open(); riders]));
        let fare = |rider| by(AccountId(39), Action::draw(AccountId(40 + rider)), 99_999);
        let fares = Vec::from_iter((0..riders as u32).map(fare));
        state.unwrap().execute(&rules, time, &refs(&fares)).unwrap().prove_profiles().unwrap().len()
    };
    assert_eq!(bytes(128) - bytes(64), 64 * (4 + 32));
}

#[test]
fn a_root_confirms_no_guess_at_a_mandate_without_the_signature() {
    let (chain, transfer) = (settled(&[]), grant(100));
    let hidden_part = |byte| {
        let signed = SignedTransfer { transfer, signature: Signature([byte; 64]) };
        let state = chain.tip().execute(&chain.rules, NOW, &[&transfer]).unwrap();
        state.salted_by(Version::MANDATES, [&signed]).summary().burn
    };
    assert_ne!(hidden_part(1), hidden_part(2));
}

#[test]
fn a_draw_weighs_as_a_payment_and_takes_no_more_memory() {
    let signed = SignedTransfer { transfer: draw(1), signature: Signature([0; 64]) };
    assert_eq!((encode(&signed).len(), signed.transfer.weight()), (121, 1));
    assert!(size_of::<SignedTransfer>() <= 320);
}

/// What a block of payments and draws must leave out, judged in order, if every payer has given every
/// signer a mandate of `cap`.
fn left_out(offered: &[Transfer], mut available: Vec<u64>, cap: u64) -> Vec<usize> {
    let mut in_turn = Vec::from_iter(0..offered.len());
    in_turn.sort_by_key(|&index| offered[index].drawn_from().is_some());
    let (mut ids, mut drawn, mut refused) = (BTreeSet::new(), BTreeMap::new(), Vec::new());
    for index in in_turn {
        let Transfer { from, id, amount: Amount(amount), .. } = offered[index];
        let payer = offered[index].payer();
        let used = drawn.entry((payer, from)).or_insert(0);
        let has_funds = match payer == from {
            true => available[from.index()] > amount,
            false => available[from.index()] >= 1 && available[payer.index()] >= amount,
        };
        if has_funds && (payer == from || *used + amount <= cap) && ids.insert((from, id)) {
            *used += amount;
            available[from.index()] -= 1;
            available[payer.index()] -= amount;
        } else {
            refused.push(index);
        }
    }
    refused.sort_unstable();
    refused
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// Some signers cannot pay all their fees, some are drawn from, some payers are hot, and ids come again.
    #[test]
    fn draws_that_are_judged_by_payer_get_the_verdicts_of_the_blocks_order(
        seed: u64,
        count in prop_oneof![20..200_usize, 3000..5000_usize],
        signers_funds in prop_oneof![10..1500_u64, Just(1 << 20)],
        ids in prop_oneof![Just(3000_u64), Just(1 << 20)],
    ) {
        const ACCOUNTS: u32 = 400;
        const SIGNERS: u32 = 5;
        const CAP: u64 = 60;
        let mut random = StdRng::seed_from_u64(seed);
        let funds = |account| if account < 3 { signers_funds } else if account < SIGNERS { 1 << 20 } else { 150 };
        let mut chain = new_chain(1, &Vec::from_iter((0..ACCOUNTS).map(funds)));
        let pairs = (0..ACCOUNTS).flat_map(|payer| (0..SIGNERS).map(move |payee| [payer, payee].map(AccountId)));
        let give = |[account, payee]: [AccountId; 2]| by(account, Action::Mandate { account, mandate: mandate(payee, CAP) }, 0);
        chain.push(&Vec::from_iter(pairs.filter(|[payer, payee]| payer != payee).map(give)));

        let mut offered = Vec::<Transfer>::new();
        while offered.len() < count {
            let payers = [12, ACCOUNTS, ACCOUNTS][random.random_range(0..3)];
            let [signer, payer] = [SIGNERS, payers].map(|end| AccountId(random.random_range(0..end)));
            let (amount, id) = (random.random_range(1..30), id(random.random_range(0..ids)));
            match random.random_range(0..20) {
                _ if signer == payer => {}
                0 => offered.push(Transfer { id, ..pay(payer.0, signer.0, amount) }),
                1 if !offered.is_empty() => offered.push(offered[random.random_range(0..offered.len())]),
                _ => offered.push(Transfer { id, ..by(signer, Action::draw(payer), amount) }),
            }
        }
        let available = |chain: &Chain| Vec::from_iter((0..ACCOUNTS).map(|it| chain.available(it).unwrap()));
        let expected = left_out(&offered, available(&chain), CAP);
        let refused = chain.propose(&offered);
        prop_assert_eq!(Vec::from_iter(refused.iter().map(|&(index, _)| index)), expected);

        // The block's summary is the same for a node that did not judge it, and so is its state in any order.
        let mut block = crate::chain::without(&offered, &refused);
        chain.rules.k = 2;
        let verdicts = |chain: &Chain| (available(chain), chain.reserve().admit(NOW, &refs(&offered)).refused);
        let as_judged = verdicts(&chain);
        chain.summaries[2] = Summary::of(Height(2), &refs(&block)).into();
        prop_assert_eq!(verdicts(&chain), as_judged);
        block.shuffle(&mut random);
        let shuffled = chain.states[1].execute(&chain.rules, NOW, &refs(&block)).unwrap();
        prop_assert_eq!(shuffled.summary(), chain.tip().summary());
    }
}
