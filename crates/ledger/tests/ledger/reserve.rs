//! The reserve along a chain. Most of these are mistakes that other deferred executors have made.

use std::sync::Arc;

use tollway_ledger::{LiveIds, Reserve, Summary};
use tollway_protocol::{Amount, Code, Height, Timestamp, Transfer};

use crate::chain::{Chain, NOW, balances, key, open, pay, refs, without};

#[test]
fn a_fee_limit_is_released_and_a_credit_arrives_k_blocks_later() {
    let mut chain = Chain::new(3, &[0, 100, 1000]);
    (1..=7).for_each(|_| chain.push(&[]));
    chain.push(&[Transfer { fee_limit: Amount(5), ..pay(1, 2, 30) }]);
    chain.push(&[pay(2, 1, 500)]);
    for available in [65, 69, 569] {
        assert_eq!(chain.available(1), Some(available));
        chain.push(&[]);
    }
}

#[test]
fn four_thousand_debits_a_block_are_exact_to_the_unit() {
    for (k, short) in (1..=8).flat_map(|k| [(k, 0), (k, 1)]) {
        let blocks = k + 2;
        let mut chain = Chain::new(k, &[0, blocks * 4000 * 8 - short, 0]);
        let debits = || (0..4000).map(|_| pay(1, 2, 7)).collect::<Vec<_>>();
        let refused: Vec<_> = (0..blocks).flat_map(|_| chain.propose(&debits())).collect();
        assert_eq!(refused, vec![(3999, Code::InsufficientReserve); short as usize]);
        assert_eq!(balances(chain.tip())[1], 7 * short);
    }
}

#[test]
fn earlier_debits_in_the_block_count_and_its_credits_do_not() {
    let offered = [pay(1, 2, 59), pay(2, 1, 99), pay(1, 2, 40), pay(1, 2, 39)];
    assert_eq!(Chain::new(3, &[0, 100, 100]).propose(&offered), [(2, Code::InsufficientReserve)]);
}

#[test]
fn an_opened_account_can_send_and_be_paid_from_the_same_block_on() {
    let mut chain = Chain::new(3, &[0, 1000]);
    let uses = || [pay(2, 1, 1), pay(1, 2, 1)];
    chain.push(&[open(1, key(0), 50)]);
    for _ in 2..=3 {
        assert_eq!(chain.available(2), None);
        assert_eq!(chain.propose(&uses()), [(0, Code::UnknownAccount), (1, Code::UnknownAccount)]);
    }
    assert_eq!(chain.available(2), Some(50));
    chain.push(&uses());
}

#[test]
fn uncommitted_blocks_at_or_below_the_base_are_not_debited_twice_but_keep_their_ids() {
    let mut chain = Chain::new(2, &[0, 100, 0]);
    let first = pay(1, 2, 9);
    chain.push(&[first]);
    (0..5).for_each(|_| chain.push(&[pay(1, 2, 9)]));
    assert_eq!(chain.available(1), Some(40));
    assert_eq!(chain.propose(&[first]), [(0, Code::Duplicate)]);
}

#[test]
fn repeated_shuffled_and_later_ancestors_change_nothing() {
    let mut chain = Chain::new(3, &[0, 100, 0]);
    (0..4).for_each(|_| chain.push(&[pay(1, 2, 9)]));
    let later = Arc::new(Summary::of(Height(5), &[&pay(1, 2, 30)]));
    let mut ancestors = [3, 1, 4, 3, 4].map(|height| chain.summaries[height].clone()).to_vec();
    ancestors.push(later);
    let everything = pay(1, 2, 59);
    let verdict = chain.reserve_from(&ancestors).judge(&everything, NOW, Amount::ZERO);
    assert_eq!(verdict, Ok(Amount(60)));
}

#[test]
#[should_panic = "an ancestor above the base is missing"]
fn a_reserve_cannot_be_derived_from_too_few_blocks() {
    let mut chain = Chain::new(3, &[0, 100]);
    (0..5).for_each(|_| chain.push(&[]));
    chain.reserve_from(&chain.summaries[5..]);
}

#[test]
#[should_panic = "the base is exactly k blocks back"]
fn a_reserve_cannot_be_derived_from_a_fresher_state() {
    let mut chain = Chain::new(3, &[0, 100]);
    (0..5).for_each(|_| chain.push(&[]));
    Reserve::new(chain.rules, Height(6), chain.tip().clone(), chain.summaries, chain.live);
}

#[test]
fn debits_that_would_wrap_their_total_are_refused() {
    let half = u64::MAX / 2;
    let mut chain = Chain::new(3, &[0, u64::MAX, 0]);
    let refused = chain.propose(&[pay(1, 2, half), pay(1, 2, half), pay(1, 2, half - 1)]);
    assert_eq!(refused, [(1, Code::InsufficientReserve)]);
    assert_eq!(balances(chain.tip()), [2, 0, u64::MAX - 2]);
}

#[test]
fn execution_charges_what_admission_demanded() {
    let mut chain = Chain::new(3, &[0, 105, 6]);
    chain.push(&[open(1, key(0), 5), pay(2, 1, 5)]);
    assert_eq!(balances(chain.tip()), [101, 5, 0, 5]);
}

#[test]
fn a_voter_accepts_whatever_a_proposer_keeps() {
    let reserve = Chain::new(3, &[0, 100, 0]).reserve();
    let (fits, too_large) = (pay(1, 2, 49), pay(1, 2, 60));
    let offered = [fits, too_large, fits, Transfer { id: too_large.id, ..fits }, pay(1, 2, 1)];
    let proposal = reserve.admit(NOW, &refs(&offered));
    let kept = without(&offered, &proposal.refused);
    assert_eq!((kept.len(), proposal.summary.transfers()), (2, 2));
    assert_eq!(reserve.admit(NOW, &refs(&kept)).refused, []);
}

#[test]
fn a_restarted_node_derives_the_same_reserve_from_the_blocks_alone() {
    let mut chain = Chain::new(3, &[0, 100, 0]);
    let blocks: Vec<Transfer> = (0..6).map(|_| pay(1, 2, 9)).collect();
    blocks.iter().for_each(|&transfer| chain.push(&[transfer]));

    chain.live = Arc::new(LiveIds::default());
    let summarize = |(height, transfer)| Summary::of(Height(height), &[transfer]);
    let summaries: Vec<_> = (1..).zip(&blocks).map(summarize).map(Arc::new).collect();
    summaries.iter().for_each(|summary| chain.live.commit(summary, NOW));
    let reserve = chain.reserve_from(&summaries[4..]);
    let offered = [blocks[0], blocks[5], pay(1, 2, 40), pay(1, 2, 39)];
    assert_eq!(
        reserve.admit(NOW, &refs(&offered)).refused,
        [(0, Code::Duplicate), (1, Code::Duplicate), (2, Code::InsufficientReserve)]
    );
}

#[test]
fn a_block_is_no_duplicate_of_itself_once_it_commits() {
    let chain = Chain::new(3, &[0, 100, 0]);
    let (reserve, transfer) = (chain.reserve(), pay(1, 2, 1));
    chain.live.commit(&reserve.admit(NOW, &[&transfer]).summary, NOW);
    assert_eq!(reserve.admit(NOW, &[&transfer]).refused, []);
}

#[test]
fn a_reserve_whose_ids_were_forgotten_gives_no_verdict() {
    let mut chain = Chain::new(1, &[0, 100, 0]);
    let transfer = pay(1, 2, 1);
    chain.push(&[transfer]);
    chain.live.commit(&chain.summaries[1], NOW);
    let reserve = chain.reserve_from(&[]);
    assert_eq!(reserve.judge(&transfer, NOW, Amount::ZERO), Err(Code::Duplicate));
    chain.live.commit(&Summary::of(Height(2), &[]), Timestamp(NOW.0 + 60_000));
    assert_eq!(reserve.judge(&transfer, NOW, Amount::ZERO), Err(Code::NotReady));
}
