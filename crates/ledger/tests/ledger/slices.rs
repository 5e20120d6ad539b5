//! A block that is admitted one slice after another.

use std::{collections::BTreeSet, sync::Arc};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};
use tollway_ledger::{Profile, Reserve, State, Summary};
use tollway_protocol::{
    AccountId, Action, Amount, Code, Height, HoldId, Legs, Mandate, Payee, Position, PublicKey,
    Signature, Timestamp, Transfer, Version,
};

use crate::chain::{Chain, NOW, id, key, pay, refs, without};

const ACCOUNTS: u32 = 6;

type Refused = Vec<(usize, Code)>;

/// What each slice refuses, and the block that they make.
fn admit(chain: &Chain, slices: &[Vec<Transfer>]) -> (Vec<Refused>, Vec<Transfer>) {
    let (refused, block, _) = admit_and_summarize(chain, slices);
    (refused, block)
}

fn admit_and_summarize(
    chain: &Chain,
    slices: &[Vec<Transfer>],
) -> (Vec<Refused>, Vec<Transfer>, Arc<Summary>) {
    let mut summary = Arc::new(Summary::of(chain.reserve().height(), &[]));
    let (mut refused, mut block) = (vec![], vec![]);
    for slice in slices {
        let reserve = chain.reserve().after(Some(&summary));
        let admission = reserve.admit(NOW, &refs(slice));
        // Looking some up ahead, before any slice was known, changes no verdict.
        let ahead = Vec::from_iter(chain.reserve().look_up(&refs(slice)));
        let some =
            Vec::from_iter((0..).zip(&ahead).map(|(index, it)| (index % 3 != 1).then_some(it)));
        let sooner = reserve.admit_knowing(NOW, &refs(slice), &some, PublicKey::is_weak);
        assert_eq!(sooner.refused, admission.refused);
        block.extend(without(slice, &admission.refused));
        summary = summary.followed_by(&admission.summary).into();
        refused.push(admission.refused);
    }
    (refused, block, summary)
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
    for (seed, version) in (0..500).flat_map(|it| [(it, Version::SLICES), (it, Version::NEWEST)]) {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut chain = Chain::new(rng.random_range(1..4), &[60; ACCOUNTS as usize]);
        chain.rules.version = version;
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

const CARD: AccountId = AccountId(1);
const PAYEE: AccountId = AccountId(2);
const CONTROLLER: AccountId = AccountId(3);
const OTHER: AccountId = AccountId(4);

fn by(from: AccountId, to: impl Into<Payee>, amount: u64) -> Transfer {
    Transfer { to: to.into(), ..pay(from.0, 0, amount) }
}

fn give(signer: AccountId, to: AccountId, cap: u64, period_ms: u64) -> Transfer {
    let mandate = Mandate { to, cap: Amount(cap), period_ms, resets_at: None };
    by(signer, Action::Mandate { account: CARD, mandate }, 0)
}

/// A card with a controller, a hold of its own in block 2, and a drawn one in block 3 if `giver` gave it a mandate.
fn card(version: Version, giver: Option<AccountId>) -> Chain {
    let mut chain = Chain::new(1, &[1000; 5]);
    chain.rules.version = version;
    chain.push(&[by(CARD, Action::SetController { account: CARD, controller: CONTROLLER }, 0)]);
    let hold = by(CARD, Action::Hold { to: PAYEE, lasts_ms: 9000 }, 20);
    chain.push(&Vec::from_iter(
        [hold].into_iter().chain(giver.map(|it| give(it, PAYEE, 100, 7000))),
    ));
    let drawn = Action::Draw { payer: CARD, legs: Legs::NONE, lasts_ms: 9000 };
    chain.push(giver.map(|_| by(PAYEE, drawn, 20)).as_slice());
    chain
}

/// Every way to change the card, by everyone who could.
fn every_change() -> Vec<Transfer> {
    let capture = |height| {
        let position = Position { height: Height(height), index: 0 };
        by(PAYEE, HoldId { payer: CARD, payee: PAYEE, position }.capture(), 5)
    };
    let draw = |lasts_ms| by(PAYEE, Action::Draw { payer: CARD, legs: Legs::NONE, lasts_ms }, 9);
    let card_signature = Signature([0; 64]);
    let tap =
        Action::Tap { card: CARD, counter: 1, valid_until: NOW, card_key: None, card_signature };
    let hold = by(CARD, Action::Hold { to: PAYEE, lasts_ms: 9000 }, 7);
    let mut all = vec![pay(CARD.0, PAYEE.0, 3), hold, by(PAYEE, tap, 4)];
    all.extend([capture(2), capture(3), draw(0), draw(9000)]);
    for signer in [CARD, CONTROLLER] {
        let limits = [(0, 0), (40, 7000), (500, 7000), (500, 3000)];
        all.extend(limits.map(|(cap, period_ms)| give(signer, PAYEE, cap, period_ms)));
        all.push(give(signer, OTHER, 50, 7000));
        let controls = [
            Action::Freeze { account: CARD },
            Action::Unfreeze { account: CARD },
            Action::ReplaceKey { account: CARD, owner: key(signer.0) },
            Action::SetController { account: CARD, controller: OTHER },
        ];
        all.extend(controls.map(|action| by(signer, action, 0)));
    }
    all
}

/// The card after these blocks, but for the positions that name its holds.
fn card_after(chain: &Chain, blocks: &[&[Transfer]]) -> (Option<Amount>, Profile) {
    let execute =
        |state: State, block: &&[Transfer]| state.execute(&chain.rules, NOW, &refs(block)).unwrap();
    let state = blocks.iter().fold(chain.tip().clone(), execute);
    let mut profile = state.profile(CARD).unwrap();
    profile
        .holds
        .iter_mut()
        .for_each(|hold| hold.position = Position { height: Height::GENESIS, index: 0 });
    profile.holds.sort_by_key(|hold| (hold.amount, hold.origin));
    (state.balance(CARD), profile)
}

#[test]
fn of_any_two_changes_in_two_slices_the_later_holds_or_waits_for_the_next_block() {
    let (mut in_order, mut waited, mut lost_at_6) = (0, 0, 0);
    let pairs = every_change()
        .into_iter()
        .flat_map(|first| every_change().into_iter().map(move |second| (first, second)));
    for (first, second) in pairs {
        for giver in [None, Some(CARD), Some(CONTROLLER)] {
            let case = format!("{first:?}, then {second:?}, under {giver:?}");
            let (old, mut new) = (card(Version::SLICES, giver), card(Version::IN_ORDER, giver));
            let slices = [vec![first], vec![second]];
            if admit(&old, &slices).1 != [first, second] {
                assert_eq!(admit(&new, &slices).1, admit(&old, &slices).1, "{case}");
                continue;
            }
            let is_in_order =
                card_after(&old, &[&[first, second]]) == card_after(&old, &[&[first], &[second]]);
            let slice = Summary::of(old.reserve().height(), &[&first]);
            let is_overruled = old.reserve().after(Some(&slice.into())).is_overruled(&second);
            assert!(is_in_order || is_overruled, "{case}");
            lost_at_6 += u32::from(!is_in_order);

            let refused = admit(&new, &slices).0;
            if !is_overruled {
                assert_eq!(refused, [[], []], "{case}");
                in_order += 1;
                continue;
            }
            assert_eq!(refused, [vec![], vec![(0, Code::ControlPending)]], "{case}");
            // In one slice neither was certified before the other, and the controller prevails.
            assert_eq!(admit(&new, &[vec![first, second]]).1, [first, second], "{case}");
            new.push(&[first]);
            assert_eq!(new.propose_at(Timestamp(NOW.0 + 500), &[second]), [], "{case}");
            waited += 1;
        }
    }
    assert!(in_order > 500 && waited > 50 && lost_at_6 > 30, "{in_order}, {waited}, {lost_at_6}");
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

/// A node that derived a block keeps its slices' summaries, and one that fetched it summarizes it whole.
#[test]
fn later_blocks_are_judged_alike_whether_a_block_was_summarized_whole_or_in_slices() {
    for seed in 0..300 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut chain = Chain::new(3, &[200; ACCOUNTS as usize]);
        let (mut sliced, mut holds, mut earlier) = (chain.summaries.clone(), vec![], vec![]);
        for height in (1..=10).map(Height) {
            let slice = |_| Vec::from_iter((0..3).map(|_| any_transfer(rng, &holds)));
            let slices = Vec::from_iter((0..4).map(slice));
            earlier.extend(slices.concat());
            let judge = |reserve: Reserve| reserve.admit(NOW, &refs(&earlier)).refused;
            assert_eq!(judge(chain.reserve_from(&sliced)), judge(chain.reserve()), "seed {seed}");

            let (_, block, summary) = admit_and_summarize(&chain, &slices);
            chain.push(&block);
            sliced.push(summary);
            for (index, transfer) in (0..).zip(&block) {
                holds.extend(HoldId::of(transfer, Position { height, index }));
            }
        }
    }
}
