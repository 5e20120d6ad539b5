//! When a validator votes on a majority's work.

use tollway_protocol::decode;

use super::*;
use crate::term::TERM_VIEWS;

const VALIDATORS: u16 = 10;
const MAJORITY: u16 = 6;
const LATE: Timestamp = Timestamp(1_000_000);

/// A validator with k = 2 that has executed block 1, and the headers of blocks 2 to 4, which it lacks.
fn behind() -> (Node, [Header; 3]) {
    let (mut ahead, mut node) = (Node::new(2), Node::new(2));
    let blocks = [1, 2, 3, 4].map(|id| {
        let valid = ahead.commit_next(&[ahead.payment(id, 2)]);
        ahead.execute_all();
        valid
    });
    node.finalize(&blocks[0]);
    node.execute_all();
    (node, [1, 2, 3].map(|index| blocks[index].block.header().clone()))
}

fn support(header: &Header, voters: u16, savers: u16) -> Support {
    let (mut support, view) = (Support::new(VALIDATORS.into(), 4), header.view);
    for validator in (0..voters).map(ValidatorIndex) {
        support.note_vote(validator, view, (header.hash(), view - 1), view);
    }
    for validator in (0..savers).map(ValidatorIndex) {
        support.note_saved(validator, Saved(header.clone()), view);
    }
    support
}

fn proposal(header: &Header) -> Proposal {
    Proposal {
        view: header.view,
        parent: header.parent,
        block: header.hash(),
        parent_view: header.view - 1,
    }
}

/// Whether it casts each of the two votes.
fn follows(support: &Support, node: &Node, header: &Header) -> (bool, bool) {
    let finalized = support.may_finalize(&node.chain, header.view, header.hash());
    assert!(finalized.is_none_or(|found| found == header));
    (support.may_notarize(&node.chain, proposal(header), LATE), finalized.is_some())
}

fn follows_everyone(node: &Node, header: &Header) -> (bool, bool) {
    follows(&support(header, VALIDATORS, VALIDATORS), node, header)
}

#[test]
fn a_majority_outlasts_f_liars_and_the_lost_disks_that_history_survives() {
    for validators in 1..=1024 {
        let faults: usize = (validators - 1) / 3;
        assert!(majority(validators) > faults + faults.div_ceil(2), "{validators}");
    }
}

#[test]
fn the_first_vote_follows_a_majority_of_votes_and_the_second_a_majority_of_disks() {
    let (node, [_, header, _]) = behind();
    for (case, voters, savers, expected) in [
        ("one vote short", MAJORITY - 1, 1, (false, false)),
        ("a majority of votes", MAJORITY, 1, (true, false)),
        ("nobody has sent the header", VALIDATORS, 0, (false, false)),
        ("one disk short", VALIDATORS, MAJORITY - 1, (true, false)),
        ("a majority of disks", 0, MAJORITY, (false, true)),
    ] {
        assert_eq!(follows(&support(&header, voters, savers), &node, &header), expected, "{case}");
    }
}

#[test]
fn a_validator_counts_once_and_for_the_first_block_that_it_names() {
    let (node, [_, header, _]) = behind();
    let (rival, view) = (Header { transfers: 9, ..header.clone() }, header.view);
    let mut support = support(&header, MAJORITY - 1, MAJORITY - 1);
    for (validator, named) in [(0, &header), (8, &rival), (8, &header)] {
        assert!(!support.note_vote(
            ValidatorIndex(validator),
            view,
            (named.hash(), view - 1),
            view
        ));
        support.note_saved(ValidatorIndex(validator), Saved(named.clone()), view);
    }
    assert_eq!(follows(&support, &node, &header), (false, false));
    assert!(support.note_vote(ValidatorIndex(9), view, (header.hash(), view - 1), view));
    assert!(support.note_saved(ValidatorIndex(9), Saved(header.clone()), view));
    assert_eq!(follows(&support, &node, &header), (true, true));
}

#[test]
fn a_validator_follows_only_while_it_holds_the_state_that_the_block_carries() {
    let (node, [second, third, fourth]) = behind();
    assert_eq!(follows_everyone(&node, &second), (true, true));
    assert_eq!(follows_everyone(&node, &third), (true, true), "it needs no parent");
    assert_eq!(follows_everyone(&node, &fourth), (false, false));
    let false_root = Header { carried: another_root(third.carried), ..third };
    assert_eq!(follows_everyone(&node, &false_root), (false, false));
}

#[test]
fn a_validator_follows_at_most_four_blocks_above_its_last_commit_however_large_k_is() {
    let (mut ahead, node) = (Node::new(8), Node::new(8));
    for height in 1..=6 {
        let header = ahead.commit_next(&[]).block.header().clone();
        assert_eq!(follows_everyone(&node, &header), (height <= 4, height <= 4), "{height}");
    }
}

#[test]
fn a_validator_that_recovers_or_has_diverged_follows_nobody() {
    let (mut node, [header, ..]) = behind();
    let states =
        Vec::from_iter(node.chain.entries().map(|it| (it.valid.clone(), it.state.clone())));
    node.apply(Event::Diverged("damage".into()));
    assert_eq!(follows_everyone(&node, &header), (false, false), "it follows though diverged");

    let (genesis, state) = states[0].clone();
    node.apply(Event::Reset);
    node.apply(Event::Start(genesis, None, state.unwrap()));
    node.finalize(&states[1].0);
    node.execute_all();
    assert_eq!(follows_everyone(&node, &header), (false, false), "it follows while it recovers");
    node.apply(Event::CaughtUp(1));
    assert_eq!(follows_everyone(&node, &header), (true, true));
}

#[test]
fn a_proposal_is_followed_only_on_its_own_parent_and_once_its_time_has_come() {
    let (node, [_, header, _]) = behind();
    let support = support(&header, VALIDATORS, VALIDATORS);
    let on_time = header.time.minus(node.spec.genesis().rules.clock_tolerance());
    let grafted = Proposal { parent: node.top(), parent_view: 1, ..proposal(&header) };
    let repeated = Proposal { view: header.view + 1, parent: header.hash(), ..proposal(&header) };
    assert!(support.may_notarize(&node.chain, proposal(&header), on_time));
    assert!(!support.may_notarize(&node.chain, proposal(&header), Timestamp(on_time.0 - 1)));
    assert!(!support.may_notarize(&node.chain, grafted, LATE));
    assert!(!support.may_notarize(&node.chain, repeated, LATE));
}

#[test]
fn a_terms_first_block_is_finalized_unsaved_only_on_a_committed_parent() {
    let (node, [second, third, _]) = behind();
    let [second, third] = [second, third].map(|header| Header { view: TERM_VIEWS + 1, ..header });
    assert_eq!(follows_everyone(&node, &second), (true, true));
    assert_eq!(follows_everyone(&node, &third), (true, false));
}

#[test]
fn nothing_is_kept_of_far_views() {
    let (node, [_, header, _]) = behind();
    let mut support = support(&header, VALIDATORS, VALIDATORS);
    let far = Header { view: 500, ..header.clone() };
    assert!(!support.note_saved(ValidatorIndex(0), Saved(far.clone()), header.view));
    assert_eq!(follows(&support, &node, &header), (true, true));
    assert!(support.note_saved(ValidatorIndex(0), Saved(far), 500));
    assert_eq!(follows(&support, &node, &header), (false, false));
}

#[test]
fn the_word_that_a_block_is_saved_is_never_taken_for_a_cut() {
    let (node, [header, ..]) = behind();
    let (word, cut) = (Saved(header), node.cut(node.top(), VIEW, &[], &[]));
    assert_eq!(Saved::from_bytes(&word.to_bytes()), Some(word.clone()));
    assert!(decode::<Cut>(&word.to_bytes()).is_err());
    assert_eq!(Saved::from_bytes(&tollway_protocol::encode(&cut)), None);
}
