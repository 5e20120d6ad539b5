use tollway_protocol::{Amount, Hash, Payee, SecretKey, Timestamp, Transfer};
use tollway_rig::check::{Promise::*, keys_root};

use crate::story::Story;

#[test]
fn the_reserve_is_judged_to_the_unit_and_to_the_block() {
    for (blocks_later, available) in [(0, 65), (1, 69), (2, 119)] {
        for (excess, broken) in [(0, &[][..]), (1, &[Admission])] {
            let mut story = Story::new();
            let (debit, credit) = (story.pay(1, 2, 30, 5), story.pay(3, 1, 50, 1));
            let (first, rest) =
                (story.pay(1, 2, 9, 1), story.pay(1, 2, 1, available - 11 + excess));
            story.block(&[debit]).block(&[credit]).empty_blocks(blocks_later).block(&[first, rest]);
            story.breaks(broken);
        }
    }
}

#[test]
fn a_transfer_that_needs_the_whole_window_is_counted() {
    for (blocks_later, at_limit) in [(2, 1), (3, 0)] {
        let mut story = Story::new();
        let (credit, debit) = (story.pay(2, 1, 50, 1), story.pay(1, 2, 149, 1));
        story.block(&[credit]).empty_blocks(blocks_later).block(&[debit]).breaks(&[]);
        assert_eq!(story.findings().transfers_at_limit, at_limit);
    }
}

#[test]
fn a_transfer_that_cannot_pay_is_caught_even_beside_a_credit() {
    let mut story = Story::new();
    let transfers = [story.pay(2, 1, 50, 1), story.pay(1, 2, 100, 1)];
    story.block(&transfers).breaks(&[Payable, Admission]);
}

#[test]
fn an_id_may_be_used_again_only_with_an_expiry_over_a_longest_lifetime_later() {
    for (expiry, broken) in [(30_000, &[Saved][..]), (80_000, &[Saved]), (80_001, &[])] {
        let mut story = Story::new();
        let first = story.pay(1, 2, 1, 1);
        let second = story.sign(Transfer { expires_at: Timestamp(expiry), ..first.transfer });
        story.block(&[first]).empty_blocks(19).block(&[second]).breaks(broken);
    }
}

#[test]
fn a_block_may_hold_no_invalid_transfer() {
    let spoilers: [fn(Transfer) -> Transfer; 5] = [
        |unsigned| Transfer { to: Payee::Account(unsigned.from), ..unsigned },
        |unsigned| Transfer { amount: Amount::ZERO, ..unsigned },
        |unsigned| Transfer { fee_limit: Amount::ZERO, ..unsigned },
        |unsigned| Transfer { expires_at: Timestamp(999), ..unsigned },
        |unsigned| Transfer { expires_at: Timestamp(61_001), ..unsigned },
    ];
    for spoil in spoilers {
        let mut story = Story::new();
        let unsigned = story.unsigned(1, 2, 1, 1);
        let signed = story.sign(spoil(unsigned));
        story.block(&[signed]).breaks(&[Admission]);
    }
}

#[test]
fn a_forgery_in_a_block_is_caught() {
    let mut story = Story::new();
    let mut transfers = [story.pay(1, 2, 1, 1), story.pay(3, 2, 1, 1)];
    transfers[1].transfer.amount = Amount(2);
    story.block(&transfers).breaks(&[Admission]);
}

#[test]
fn a_new_account_exists_k_blocks_after_it_opens() {
    for (blocks_between, broken) in [(1, &[Admission][..]), (2, &[])] {
        let mut story = Story::new();
        let to = Payee::New(SecretKey::from_seed([1; 32]).public());
        let unsigned = Transfer { to, ..story.unsigned(1, 2, 10, 1) };
        let (opening, gift) = (story.sign(unsigned), story.pay(2, 64, 1, 1));
        story.block(&[opening]).empty_blocks(blocks_between).block(&[gift]).empty_blocks(3);
        story.breaks(broken);
    }
}

#[test]
fn a_block_must_carry_the_replayed_state_of_exactly_k_blocks_earlier() {
    let mut story = Story::new();
    let payment = story.pay(1, 2, 1, 1);
    story.block(&[payment]).empty_blocks(4).breaks(&[]);
    story.history.ledger[4].header.carried.balances_root = story.states[0].balances_root;
    story.breaks(&[Roots]);
    story.history.ledger[4].header.carried = story.states[1];
    story.breaks(&[Roots]);
}

#[test]
fn a_carried_state_must_have_the_opened_accounts_keys() {
    let mut story = Story::new();
    let to = Payee::New(SecretKey::from_seed([1; 32]).public());
    let unsigned = Transfer { to, ..story.unsigned(1, 2, 10, 1) };
    let opening = story.sign(unsigned);
    story.block(&[opening]).empty_blocks(3).breaks(&[]);
    let other = SecretKey::from_seed([2; 32]).public();
    for keys in [&[][..], &[other]] {
        story.history.ledger[3].header.carried.keys_root = keys_root(keys);
        story.breaks(&[Roots]);
    }
}

#[test]
fn the_burn_changes_only_with_a_block_that_has_work() {
    for (rounds, is_empty, has_changed, broken) in [
        (1, false, true, &[][..]),
        (1, true, false, &[]),
        (1, false, false, &[Roots]),
        (1, true, true, &[Roots]),
        (0, false, true, &[Roots]),
    ] {
        let mut story = Story::with_burn(rounds);
        let payment = [story.pay(1, 2, 1, 1)];
        story.block(if is_empty { &[] } else { &payment });
        story.states[1].burn = Hash([u8::from(has_changed); 32]);
        story.empty_blocks(3).breaks(broken);
    }
}

#[test]
fn a_ledger_that_is_no_chain_is_caught() {
    let mut story = Story::new();
    story.empty_blocks(2).history.ledger[1].header.parent = Hash::ZERO;
    story.breaks(&[Saved]);
}

#[test]
fn two_records_with_different_ledgers_do_not_merge_quietly() {
    let (mut one, mut other) = (Story::new(), Story::new());
    let payment = other.pay(1, 2, 1, 1);
    other.block(&[payment]);
    one.empty_blocks(2).history.merge(other.history).unwrap();
    one.breaks(&[Saved]);
}

#[test]
fn balances_must_add_up_to_the_supply() {
    let mut story = Story::new();
    story.history.genesis.supply.0 += 1;
    story.breaks(&[Conservation]);
}
