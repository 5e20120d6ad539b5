//! The rules for a block that is committed in slices, and what the tree makes of them.

use tollway_protocol::{Finality, Finalization, Version};

use super::*;
use crate::{
    chain::{Valid, ancestry},
    lanes::{CutKind, Reach},
};

const LATE: Timestamp = Timestamp(1_000_000);

fn node_with(rules: Rules) -> Node {
    Node::among(1, rules, &[Amount(BALANCE); 3])
}

fn rules() -> Rules {
    Rules { version: Version::SLICES, ..Rules::default() }
}

/// A cut that goes on from `last` in the next view, with one batch of `transfers` if there are any.
fn ballot(node: &Node, last: Hash, slice: Option<u8>, transfers: &[SignedTransfer]) -> Ballot {
    let stem = node.chain.stem(last).unwrap();
    let (view, tip) = (stem.last().header().view + 1, stem.last().compact().lane(0));
    let batch = |transfers| {
        let header = node.batch(0, tip, stem.parent.header().time, transfers).signed.header;
        (header, Arc::new(Batch::new(transfers)))
    };
    let run = Vec::from_iter(transfers.chunks(usize::MAX).map(batch));
    let cut = Cut {
        parent: last,
        reaches: vec![Reach { batches: run.len() as u16, ..Reach::default() }],
        kind: slice.map_or(CutKind::Close, CutKind::Slice),
        ..node.cut(stem.parent.hash(), view, &[], &[])
    };
    Ballot { named: Some(Ok(Named(vec![run]))), ..Ballot::new(cut.into()) }
}

/// Derives and inserts what the ballot's cut makes.
fn judge(node: &mut Node, ballot: &mut Ballot) -> Verdict {
    loop {
        match ballot.verdict(&node.spec, &node.chain) {
            Verdict::Wait(Need::Derivation(reserve, stem, named)) => {
                let body = derive(&reserve, &stem, ballot.cut.time, &named);
                ballot.derived = Some(body.map(|body| body.seal(&ballot.cut)));
            }
            Verdict::Wait(Need::Insertion(valid)) => node.apply(valid.insertion()),
            verdict => return verdict,
        }
    }
}

fn vote_at(node: &mut Node, mut ballot: Ballot, now: Timestamp) -> String {
    let block = if let Verdict::Valid(hash) = judge(node, &mut ballot) { hash } else { Hash::ZERO };
    let Cut { view, parent, .. } = *ballot.cut;
    let proposal = Proposal { view, parent, block, parent_view: view - 1 };
    match ballot.vote(&node.spec, &node.chain, proposal, now, VIEW_TIMEOUT) {
        Verdict::Valid(_) => "valid".into(),
        Verdict::Invalid(fault) => format!("{fault:?}"),
        Verdict::Abstain(doubt) => format!("{doubt:?}"),
        Verdict::Wait(Need::Commit) => "waits for a commit".into(),
        Verdict::Wait(Need::Time(early_by)) => format!("early by {early_by:?}"),
        Verdict::Wait(_) => "waits".into(),
    }
}

/// Has the block or slice notarized.
fn extend(node: &mut Node, last: Hash, slice: Option<u8>, transfers: &[SignedTransfer]) -> Hash {
    let mut ballot = ballot(node, last, slice, transfers);
    let Verdict::Valid(hash) = judge(node, &mut ballot) else { panic!("the cut is refused") };
    node.apply(Event::Notarized(hash));
    hash
}

fn proof(header: &Header) -> Finality {
    let finalization = Finalization(Default::default());
    Finality { header: header.clone(), descendants: [].into(), finalization }
}

fn finalize(node: &mut Node, hash: Hash) {
    match node.chain.valid(hash).unwrap() {
        Valid::Whole(valid) => node.finalize(&valid),
        Valid::Slice(valid) => {
            let finality = proof(valid.slice.header());
            node.apply(Event::SliceFinalized(valid, finality));
        }
    }
}

/// A node at genesis, and slice 3 of block 1, which spends 60 of account 1's 100.
fn begun() -> (Node, Hash) {
    let mut node = node_with(rules());
    let (genesis, first) = (node.top(), node.payment(1, 60));
    let open = extend(&mut node, genesis, Some(3), &[first]);
    (node, open)
}

#[test]
fn a_block_begins_with_its_slices_and_spends_nothing_that_they_did() {
    let (mut node, open) = begun();
    let [first, too_much, fits, last] =
        [(1, 60), (2, 41), (3, 30), (4, 10)].map(|(id, debit)| node.payment(id, debit));
    let second = extend(&mut node, open, Some(5), &[first, too_much, fits]);
    let whole = extend(&mut node, second, None, &[fits, too_much, last]);
    let block = node.block(whole);
    assert!(block.transfers().eq(&[first, fits, last]));
    assert_eq!(block.header().parent, node.top());
    for slice in [open, second] {
        assert!(node.chain.slice(slice).unwrap().slice.is_prefix_of(block.compact()));
    }
    // The next block counts all of it once.
    assert_eq!(node.chain.reserve(whole).unwrap().available(AccountId(1)), Some(Amount::ZERO));
}

#[test]
fn what_follows_a_slice_has_a_later_number_and_the_same_time_and_state() {
    let cases: [(&str, Alter); 8] = [
        ("valid", |_| ()),
        ("valid", |cut| cut.kind = CutKind::Slice(7)),
        (r#"Field("slice")"#, |cut| cut.kind = CutKind::Slice(3)),
        (r#"Field("slice")"#, |cut| cut.kind = CutKind::Slice(0)),
        (r#"Field("slice")"#, |cut| cut.kind = CutKind::Slice(8)),
        (r#"Field("time")"#, |cut| cut.time.0 += 1),
        (r#"Field("carried state")"#, |cut| cut.carried.accounts += 1),
        (r#"Field("number of batches")"#, |cut| cut.reaches[0].batches = 12_800),
    ];
    for (expected, alter) in cases {
        let (mut node, open) = begun();
        let mut ballot = ballot(&node, open, None, &[]);
        alter(Arc::make_mut(&mut ballot.cut));
        assert_eq!(vote_at(&mut node, ballot, LATE), expected);
    }
}

#[test]
fn there_is_no_slice_before_its_version_or_without_a_lag() {
    for rules in [Rules { version: Version::MANDATES, ..rules() }, Rules { k: 0, ..rules() }] {
        let mut node = node_with(rules);
        let ballot = ballot(&node, node.top(), Some(1), &[]);
        assert_eq!(vote_at(&mut node, ballot, LATE), r#"Field("slice")"#);
    }
}

#[test]
fn the_limit_on_size_is_for_all_slices_together() {
    let rules = Rules { block_transfers_max: 1024, block_transfers_floor: 1024, ..rules() };
    let mut node = Node::among(1, rules, &[Amount(1 << 20); 3]);
    let fares = Vec::from_iter((0..1025).map(|id| crate::chain::tests::payment(1, id, 2)));
    let genesis = node.top();
    let open = extend(&mut node, genesis, Some(1), &fares[..1000]);
    for (end, expected) in [(1024, "valid"), (1025, r#"Field("size")"#)] {
        let ballot = ballot(&node, open, None, &fares[1000..end]);
        assert_eq!(vote_at(&mut node, ballot, LATE), expected);
    }
}

#[test]
fn a_slice_can_be_closed_with_nothing_more_however_far_the_budget_has_fallen() {
    let (mut node, open) = begun();
    for (added, expected) in [(vec![], "valid"), (vec![node.payment(2, 2)], "Overfull")] {
        let ballot = Ballot { transfers_max: Some(0), ..ballot(&node, open, None, &added) };
        assert_eq!(vote_at(&mut node, ballot, LATE), expected);
    }
}

#[test]
fn a_voter_waits_for_a_slices_own_time() {
    let mut node = node_with(rules());
    // Slice 6 of the block of time 500 is due at 375, and clocks may differ by 200.
    for (now, expected) in [(174, "early by 1ms"), (175, "valid")] {
        let ballot = ballot(&node, node.top(), Some(6), &[]);
        assert_eq!(vote_at(&mut node, ballot, Timestamp(now)), expected);
    }
}

#[test]
fn a_slice_is_notarized_at_once_and_then_waits_for_its_parents_own_finalization() {
    for is_its_own in [true, false] {
        let (mut node, open) = begun();
        let parent = extend(&mut node, open, None, &[]);
        let first = ballot(&node, parent, Some(1), &[]);
        assert_eq!(vote_at(&mut node, first, LATE), "valid");
        let slice = extend(&mut node, parent, Some(1), &[]);
        assert_eq!(node.chain.slice_awaiting_proof().map(|header| header.hash()), Some(slice));
        assert!(!node.chain.is_proved(parent));

        let valid = node.chain.get(parent).unwrap().valid.clone();
        let descendants = Vec::from_iter((!is_its_own).then(|| valid.block.header().clone()));
        let finality = Finality { descendants: descendants.into(), ..proof(valid.block.header()) };
        node.apply(Event::Finalized(valid, finality));
        assert_eq!(node.chain.is_proved(parent), is_its_own);
        assert_eq!(node.chain.slice_awaiting_proof(), None);
    }
}

#[test]
fn a_slice_is_never_repeated() {
    let (node, open) = begun();
    let proposal = Proposal { view: 1001, parent: open, block: open, parent_view: 1 };
    assert!(matches!(judge_repeat(&node.chain, proposal), Verdict::Invalid(_)));
}

#[test]
fn a_final_slice_is_published_once_and_is_neither_executed_nor_the_tip() {
    let (mut node, open) = begun();
    let later = extend(&mut node, open, Some(4), &[]);
    node.updates.clear();
    [later, open, later].into_iter().for_each(|slice| finalize(&mut node, slice));
    let [update] = &node.updates[..] else { panic!("{} updates", node.updates.len()) };
    assert_eq!(update.slice.as_ref().unwrap().slice.hash(), later);
    assert!(update.commit.is_none() && node.chain.next_to_execute().is_none());
    assert_eq!(update.tip.as_ref().unwrap().whole.height, Height::GENESIS);
    assert_eq!(
        (node.chain.ordered_view(), node.chain.last_final().unwrap().height),
        (Some(2), Height(1))
    );

    let whole = extend(&mut node, later, None, &[]);
    finalize(&mut node, whole);
    assert!(node.chain.final_slice().is_none() && node.chain.slices().next().is_none());
}

#[test]
fn a_notarized_slice_outlasts_any_number_of_failed_views() {
    let (mut node, open) = begun();
    for id in 2..40 {
        let mut ballot = ballot(&node, open, Some(4), &[node.payment(id, 2)]);
        assert!(matches!(judge(&mut node, &mut ballot), Verdict::Valid(_)));
    }
    assert!(node.chain.is_notarized(open) && node.chain.slices().count() < 10);
}

#[test]
fn a_slice_that_was_fetched_takes_from_the_reserve_what_a_derived_one_does() {
    let (mut node, open) = begun();
    let second = node.payment(2, 30);
    let later = extend(&mut node, open, Some(4), &[second]);
    for known in [vec![], vec![node.chain.slice(open).unwrap().clone()]] {
        let fetched = Valid::notarized(node.chain.proposed(later).unwrap(), &known);
        let Valid::Slice(fetched) = fetched else { panic!("it is a slice") };
        let stem = Stem { open: Some(fetched), ..node.chain.stem(later).unwrap() };
        let reserve = node.chain.reserve_after(&stem).unwrap();
        assert_eq!(reserve.available(AccountId(1)), Some(Amount(10)));
    }
}

#[test]
fn a_peer_cannot_give_a_slice_for_a_committed_header() {
    let (mut node, open) = begun();
    let whole = extend(&mut node, open, None, &[]);
    for (hash, is_taken) in [(whole, true), (open, false)] {
        let headers = vec![(node.chain.proposed(hash).unwrap().header().clone(), None)];
        let proven = ancestry::proven(&node.spec, ancestry::Anchor::Hash(hash), headers);
        assert_eq!(proven.is_some(), is_taken, "a slice passes for a block");
    }
}

#[test]
fn a_close_is_followed_only_from_the_slice_that_the_majority_went_on_from() {
    let (mut node, open) = begun();
    let whole = extend(&mut node, open, None, &[]);
    let (header, mut support) = (node.block(whole).header().clone(), Support::new(7, 4));
    for validator in (0..4).map(ValidatorIndex) {
        support.note_vote(validator, 2, (whole, 1), 2);
        support.note_saved(validator, Saved(header.clone()), 2);
    }
    for (parent, parent_view, expected) in [(open, 1, true), (node.top(), 0, false)] {
        let proposal = Proposal { view: 2, parent, block: whole, parent_view };
        assert_eq!(support.may_notarize(&node.chain, proposal, LATE), expected, "it is grafted");
    }
}
