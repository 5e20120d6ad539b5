//! The edges of the rules for transfers with terms. `tollway-rig` holds them all to a model.

use tollway_ledger::{Restore, State};
use tollway_protocol::{
    AccountId, Action, Amount, Code, Height, HoldId, Payee, Position, PublicKey, Rules, Signature,
    Timestamp, Transfer, Version,
    limits::{HOLDS_MAX, INHERITED_HOLDS_MAX, TAP_MEMORY},
};

use crate::chain::{Chain, NOW, balances, genesis, genesis_keys, id, key, pay, refs};

const CARD: AccountId = AccountId(1);
const GATE: AccountId = AccountId(2);
const ISSUER: AccountId = AccountId(3);

fn by(from: AccountId, to: impl Into<Payee>, amount: u64) -> Transfer {
    Transfer { to: to.into(), ..pay(from.0, 0, amount) }
}

fn hold(amount: u64, lasts_ms: u32) -> Transfer {
    by(CARD, Action::Hold { to: GATE, lasts_ms }, amount)
}

/// Of the first transfer in block 1.
fn capture(amount: u64) -> Transfer {
    let position = Position { height: Height(1), index: 0 };
    by(GATE, HoldId { payer: CARD, payee: GATE, position }.capture(), amount)
}

fn tap(counter: u64) -> Transfer {
    let card_signature = Signature([0; 64]);
    by(
        GATE,
        Action::Tap { card: CARD, counter, valid_until: NOW, card_key: None, card_signature },
        1,
    )
}

/// With k = 3, after `first` has come to be in the base.
fn settled(first: &[Transfer]) -> Chain {
    let mut chain = Chain::new(3, &[100; 4]);
    [first, &[], &[]].into_iter().for_each(|block| chain.push(block));
    chain
}

#[test]
fn a_tap_is_collected_once_though_a_thousand_later_ones_came_first() {
    let mut chain = Chain::new(1, &[10_000; 4]);
    chain.rules.version = Version::NEWEST;
    // Another operator collects every third tap at once.
    let (prompt, late): (Vec<u64>, Vec<u64>) = (1..=TAP_MEMORY).partition(|it| it % 3 == 1);
    for counters in prompt.chunks(40).chain(late.rchunks(100)) {
        let taps = || Vec::from_iter(counters.iter().map(|&counter| tap(counter)));
        assert_eq!(chain.propose(&taps()), [], "a tap is stranded");
        assert_eq!(chain.propose(&taps()).len(), counters.len());
    }
    assert_eq!(chain.tip().balance(CARD), Some(Amount(10_000 - TAP_MEMORY)));
    assert_eq!(chain.propose(&[tap(0)]), [(0, Code::TapUsed)]);
}

/// Whether a card's first tap is refused after so many later ones, each 128 counters on.
fn is_stranded(version: Version, later: u64) -> bool {
    let mut chain = Chain::new(1, &[100; 4]);
    chain.rules.version = version;
    for step in 1..=later {
        assert_eq!(chain.propose(&[tap(128 * step)]), []);
    }
    chain.propose(&[tap(1)]) == [(0, Code::TapUsed)]
}

#[test]
#[should_panic(expected = "a tap is stranded")]
fn known_bug_a_tap_can_be_collected_whatever_its_card_signs_afterwards() {
    assert!(!is_stranded(Version::NEWEST, 9), "a tap is stranded");
}

#[test]
#[should_panic(expected = "a tap is stranded")]
fn known_bug_below_version_7_a_tap_is_collected_after_two_later_ones() {
    assert!(!is_stranded(Version::SLICES, 2), "a tap is stranded");
}

#[test]
fn a_counter_that_was_forgotten_below_version_7_stays_used() {
    let mut chain = Chain::new(1, &[100; 4]);
    chain.push(&[tap(1), tap(128)]);
    chain.push(&[tap(200)]);
    chain.rules.version = Version::NEWEST;
    chain.push(&[tap(328)]);
    let refused = chain.propose(&[tap(1), tap(72), tap(73), tap(128)]);
    assert_eq!(refused, [0, 1, 3].map(|index| (index, Code::TapUsed)));
}

#[test]
fn a_hold_that_is_captured_in_its_last_moment_is_not_also_freed() {
    let (mut chain, after) = (settled(&[hold(90, 10)]), Timestamp(NOW.0 + 11));
    assert_eq!(
        chain.propose_at(Timestamp(NOW.0 + 10), &[capture(90), capture(1)]),
        [(1, Code::UnknownHold)]
    );
    for _ in 0..5 {
        assert_eq!(chain.propose_at(after, &[pay(1, 3, 9)]), [(0, Code::InsufficientReserve)]);
    }
    assert_eq!(balances(chain.tip()), [102, 9, 189, 100]);
}

#[test]
fn a_hold_that_runs_out_is_free_once_a_base_is_past_its_end() {
    let (mut chain, after) = (settled(&[hold(90, 10)]), Timestamp(NOW.0 + 11));
    for _ in 0..3 {
        assert_eq!(chain.available(1), Some(9));
        assert_eq!(chain.propose_at(after, &[capture(1)]), [(0, Code::UnknownHold)]);
    }
    assert_eq!(chain.available(1), Some(99));
}

#[test]
fn the_controllers_key_prevails_over_a_thiefs_in_either_order() {
    let replace =
        |from, number| by(from, Action::ReplaceKey { account: CARD, owner: key(number) }, 0);
    let (thiefs, issuers) = (replace(CARD, 6), replace(ISSUER, 7));
    let orders: [[&[Transfer]; 2]; 4] = [
        [&[thiefs, issuers], &[]],
        [&[issuers, thiefs], &[]],
        [&[thiefs], &[issuers]],
        [&[issuers], &[thiefs]],
    ];
    for blocks in orders {
        let mut chain =
            settled(&[by(CARD, Action::SetController { account: CARD, controller: ISSUER }, 0)]);
        blocks.into_iter().for_each(|block| drop(chain.propose(block)));
        assert_eq!(chain.tip().key(CARD), Ok(Some(key(7))));
        for _ in 0..4 {
            let thefts = [pay(1, 2, 1), by(CARD, Payee::Account(GATE).with_key(key(6)), 1), tap(1)];
            assert_eq!(chain.propose(&thefts), [0, 1, 2].map(|index| (index, Code::WrongKey)));
        }
        chain.push(&[by(CARD, Payee::Account(GATE).with_key(key(7)), 1)]);
    }
}

#[test]
fn a_tap_is_not_paid_again_when_its_counter_slides_out_of_the_window() {
    let mut chain = settled(&[tap(1), tap(128)]);
    let refused = chain.propose(&[tap(257), tap(256), tap(2), tap(1), tap(0)]);
    assert_eq!(refused, [(0, Code::TapTooEarly), (3, Code::TapUsed), (4, Code::TapUsed)]);
    for _ in 0..4 {
        assert_eq!(
            chain.propose(&[tap(1), tap(2), tap(256)]),
            [0, 1, 2].map(|index| (index, Code::TapUsed))
        );
    }
}

#[test]
fn version_1_admits_no_terms_and_keeps_its_layout() {
    let mut chain = Chain::new(3, &[100; 4]);
    chain.rules.version = Version::FIRST;
    assert_eq!(chain.propose(&[hold(5, 10), pay(1, 2, 1)]), [(0, Code::NotEnabled)]);
    assert_eq!(chain.tip().summary().burn, chain.states[0].summary().burn);
    chain.rules.version = Version::FARES;
    chain.push(&[hold(5, 10)]);
    assert_eq!(chain.tip().profile(CARD).unwrap().held(), Amount(5));
}

/// Headers carry this root for ever, so no later program may compute another.
#[test]
fn the_root_of_the_largest_profile_is_pinned() {
    let replace = |number| by(ISSUER, Action::ReplaceKey { account: CARD, owner: key(number) }, 0);
    let mut block = vec![
        replace(1),
        replace(2),
        by(ISSUER, Action::Freeze { account: CARD }, 0),
        tap(3),
        tap(9),
    ];
    block.extend((1..=HOLDS_MAX as u32).map(|number| hold(2, number)));
    block.iter_mut().for_each(|transfer| transfer.id = id(0));
    let rules = Rules { burn_rounds: 10, ..Rules::default() };
    let state = genesis(&[100; 4]).execute(&rules, NOW, &refs(&block)).unwrap();
    assert_eq!(state.profile(CARD).unwrap().holds.len(), HOLDS_MAX);
    assert_eq!(
        state.summary().root().to_string(),
        "55c02ce4b2c0700cb4f699adcebaea828fe10a1796821cd4d4f69e5f73c6ee99"
    );
}

#[test]
fn the_first_chunk_shows_how_many_hold_profiles() {
    let accounts = 300_000;
    let hold = |from| Transfer { from: AccountId(from), ..hold(5, 1000) };
    let block = Vec::from_iter((3..accounts as u32).step_by(10).map(hold));
    let state =
        genesis(&vec![100; accounts]).execute(&Rules::default(), NOW, &refs(&block)).unwrap();
    let restore = Restore::new(*state.summary(), Version::FARES, genesis_keys(accounts));
    let check = |number| restore.check(number, state.chunk(number).unwrap()).unwrap();
    let mut chunks = Vec::from_iter((0..restore.chunks()).map(check));
    assert_eq!((chunks.len(), restore.chunks()), (5, 5 + 3 + 2));
    assert!(restore.finish(chunks.clone()).is_err());
    chunks.extend((5..10).map(check));
    let next =
        |state: State| *state.execute(&Rules::default(), NOW, &refs(&block)).unwrap().summary();
    assert_eq!(next(restore.finish(chunks).unwrap()), next(state.clone()));
}

#[test]
fn a_snapshot_without_its_profiles_is_refused_at_once_or_when_its_version_is_learnt() {
    let chain = settled(&[hold(5, 1000)]);
    let (state, one_leaf) = (chain.tip(), 128);
    let whole = state.chunk(0).unwrap();
    let stripped = whole.slice(whole.len() - one_leaf..);
    let [unaware, aware] = [Version::FIRST, Version::FARES]
        .map(|version| Restore::new(*state.summary(), version, genesis_keys(4)));
    assert!(aware.check(0, stripped.clone()).is_err());
    let deceived = unaware.finish(vec![unaware.check(0, stripped).unwrap()]).unwrap();
    assert!(state.has_layout_of(Version::FARES) && !deceived.has_layout_of(Version::FARES));
}

/// Has `replacer` give the card key `number`. Returns how many of 17 holds by that key are then admitted.
fn holds_after_new_key(
    chain: &mut Chain,
    replacer: (AccountId, Option<PublicKey>),
    number: u32,
) -> usize {
    let replace = Payee::from(Action::ReplaceKey { account: CARD, owner: key(number) });
    chain.push(&[by(replacer.0, replace.with_key(replacer.1), 0)]);
    let to = hold(1, 1000).to.with_key(key(number));
    let holds = [(); HOLDS_MAX + 1].map(|()| by(CARD, to, 1));
    holds.len() - chain.propose(&holds).len()
}

#[test]
fn from_version_4_a_key_that_the_controller_sets_has_holds_of_its_own() {
    let mut chain = Chain::new(1, &[10_000; 4]);
    chain.rules.version = Version::SALTED;
    chain.push(&[(); HOLDS_MAX].map(|()| hold(1, 1000)));
    chain.push(&[by(CARD, Action::SetController { account: CARD, controller: ISSUER }, 0)]);
    assert_eq!(holds_after_new_key(&mut chain, (ISSUER, None), 1), 0);

    chain.rules.version = Version::GUARDED_KEYS;
    assert_eq!(holds_after_new_key(&mut chain, (CARD, Some(key(1))), 2), 0, "a thief gains none");
    for theft in 0..(INHERITED_HOLDS_MAX / HOLDS_MAX) as u32 {
        assert_eq!(holds_after_new_key(&mut chain, (ISSUER, None), 3 + theft), HOLDS_MAX);
    }
    assert_eq!(holds_after_new_key(&mut chain, (ISSUER, None), 99), 0);
    assert_eq!(chain.tip().profile(CARD).unwrap().held(), Amount(240));
    chain.push(&[capture(1)]);
    assert_eq!(chain.tip().profile(CARD).unwrap().held(), Amount(239));
}

/// The card's holds are used up so many times, and each time its controller gives it a new key.
fn assert_a_card_taps_in_after_thefts(version: Version, thefts: u32) {
    let mut chain = Chain::new(1, &[10_000; 4]);
    chain.rules.version = version;
    chain.push(&[(); HOLDS_MAX].map(|()| hold(1, 1000)));
    chain.push(&[by(CARD, Action::SetController { account: CARD, controller: ISSUER }, 0)]);
    for theft in 1..thefts {
        assert_eq!(holds_after_new_key(&mut chain, (ISSUER, None), theft), HOLDS_MAX);
    }
    let holds = holds_after_new_key(&mut chain, (ISSUER, None), thefts);
    assert!(holds > 0, "a thief's holds keep the new key from tapping in");
}

/// `journal/bugs/bug-thiefs-holds-outlast-a-new-key.md`, as is the next.
#[test]
#[should_panic(expected = "a thief's holds keep the new key from tapping in")]
fn known_bug_below_version_4_a_card_taps_in_with_a_new_key_after_a_theft() {
    assert_a_card_taps_in_after_thefts(Version::SALTED, 1);
}

#[test]
#[should_panic(expected = "a thief's holds keep the new key from tapping in")]
fn known_bug_a_card_taps_in_with_a_new_key_after_a_fifteenth_theft() {
    assert_a_card_taps_in_after_thefts(Version::GUARDED_KEYS, 15);
}

#[test]
fn from_version_4_a_first_key_that_is_put_back_need_not_be_named() {
    let mut chain = Chain::new(1, &[100; 4]);
    let first = chain.tip().key(CARD).unwrap().unwrap();
    let replace = |owner| [by(ISSUER, Action::ReplaceKey { account: CARD, owner }, 0)];
    let both_refused = [0, 1].map(|index| (index, Code::WrongKey));
    chain.push(&[by(CARD, Action::SetController { account: CARD, controller: ISSUER }, 0)]);
    chain.push(&replace(key(1)));
    // Executed directly, since admission takes this test's first keys for weak ones.
    let restored = chain.tip().execute(&chain.rules, NOW, &refs(&replace(first))).unwrap();
    chain.push(&[]);
    *chain.states.last_mut().unwrap() = restored;
    assert_eq!(chain.propose(&[pay(1, 2, 1), tap(1)]), both_refused);

    chain.rules.version = Version::GUARDED_KEYS;
    chain.push(&[pay(1, 2, 1), by(CARD, Payee::Account(GATE).with_key(first), 1), tap(1)]);
    chain.push(&replace(key(2)));
    assert_eq!(chain.propose(&[pay(1, 2, 1), tap(2)]), both_refused);
}
