//! A block that is admitted one slice after another.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tollway_ledger::Summary;
use tollway_protocol::{
    AccountId, Action, Amount, Code, Height, HoldId, Legs, Mandate, Payee, Position, Signature,
    Transfer, Version,
};

use crate::chain::{Chain, NOW, id, key, pay, refs, without};

const ACCOUNTS: u32 = 6;

/// What each slice refuses, and the block that they make.
fn admit(chain: &Chain, slices: &[Vec<Transfer>]) -> (Vec<Vec<(usize, Code)>>, Vec<Transfer>) {
    let (mut summaries, mut refused, mut block) = (Vec::<Arc<Summary>>::new(), vec![], vec![]);
    for slice in slices {
        let admission = chain.reserve().after(&summaries).admit(NOW, &refs(slice));
        block.extend(without(slice, &admission.refused));
        summaries.push(admission.summary.into());
        refused.push(admission.refused);
    }
    (refused, block)
}

#[test]
fn a_slice_counts_the_debits_and_the_ids_of_every_slice_before_it() {
    for k in [1, 3] {
        let (chain, first) = (Chain::new(k, &[0, 100, 100]), pay(1, 2, 49));
        let slices = [vec![first], vec![pay(1, 2, 29)], vec![first, pay(1, 2, 20), pay(1, 2, 19)]];
        let last = vec![(0, Code::Duplicate), (1, Code::InsufficientReserve)];
        assert_eq!(admit(&chain, &slices).0, [vec![], vec![], last]);
    }
}

/// So an auditor needs no boundaries.
#[test]
fn what_slices_admit_is_admitted_when_it_is_judged_as_one_block() {
    let mut kinds = BTreeSet::new();
    for seed in 0..500 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut chain = Chain::new(rng.random_range(1..4), &[60; ACCOUNTS as usize]);
        chain.rules.version = Version::SLICES;
        let mut holds = Vec::new();
        for height in (1..=10).map(Height) {
            let slice = |_| Vec::from_iter((0..4).map(|_| any_transfer(rng, &holds)));
            let (_, block) = admit(&chain, &Vec::from_iter((0..4).map(slice)));
            assert_eq!(chain.propose(&block), [], "seed {seed}: {block:#?}");
            for (index, transfer) in (0..).zip(&block) {
                holds.extend(HoldId::of(transfer, Position { height, index }));
                kinds.extend(transfer.action().map(|action| action.kind().to_string()));
            }
        }
    }
    assert!(
        kinds.len() >= 11 && kinds.contains("draw"),
        "too few kinds were ever admitted: {kinds:?}"
    );
}

fn any_transfer(rng: &mut ChaCha8Rng, holds: &[HoldId]) -> Transfer {
    let [mut from, account, other] = [(); 3].map(|()| AccountId(rng.random_range(0..ACCOUNTS)));
    let [own_key, other_key] =
        [(); 2].map(|()| rng.random_ratio(1, 6).then(|| key(rng.random_range(1..3))));
    let (mut amount, signature) = (rng.random_range(1..25), Signature([0; 64]));
    let kind = rng.random_range(0..32);
    let to: Payee = match kind {
        0 => Action::Freeze { account }.into(),
        1 | 2 => Action::Unfreeze { account }.into(),
        3 => Action::ReplaceKey { account, owner: key(1) }.into(),
        4 => Action::SetController { account: from, controller: other }.into(),
        5 => Action::Cancel.into(),
        6 => Payee::from(Action::Decline {
            by: account,
            quoted_amount: Amount(1),
            quoted_fee_limit: Amount(1),
            lasts_ms: 0,
            sender_key: other_key,
            sender_signature: signature,
        }),
        7..=10 => Payee::from(Action::Tap {
            card: account,
            counter: rng.random_range(1..6),
            valid_until: NOW,
            card_key: other_key,
            card_signature: signature,
        }),
        11 | 12 => Action::Hold { to: account, lasts_ms: 3000 }.into(),
        13 | 14 if !holds.is_empty() => {
            let hold = holds[rng.random_range(0..holds.len())];
            (from, amount) = (hold.payee, 1);
            hold.capture()
        }
        20..24 => {
            let cap = Amount(10 * rng.random_range(0..4));
            let mandate = Mandate { to: other, cap, period_ms: cap.0, resets_at: None };
            amount = 0;
            Action::Mandate { account: [from, account][kind % 2], mandate }.into()
        }
        24.. => {
            amount = rng.random_range(1..8);
            Action::Draw { payer: account, legs: Legs::NONE, lasts_ms: [0, 3000][kind % 2] }.into()
        }
        _ => Payee::Account(account),
    };
    let amount = if kind <= 6 { 0 } else { amount };
    Transfer { to: to.with_key(own_key), id: id(rng.random_range(0..40)), ..pay(from.0, 0, amount) }
}
