use tollway_protocol::{Hash, Header, Height};
use tollway_rig::check::{Act, Promise, Promise::*, VoteLog};

use crate::story::Story;

fn notarize(view: u64, block: u8) -> Act {
    Act::Notarize { view, block: Hash([block; 32]) }
}

fn finalize(view: u64, block: u8) -> Act {
    Act::Finalize { view, block: Hash([block; 32]) }
}

#[test]
fn votes_conflict_across_restarts_too() {
    let nullify = || Act::Nullify { view: 3 };
    let table: [(Act, Act, &[Promise]); 9] = [
        (notarize(3, 1), notarize(3, 1), &[]),
        (notarize(3, 1), notarize(4, 2), &[]),
        (notarize(3, 1), nullify(), &[]),
        (notarize(3, 1), finalize(3, 2), &[]),
        (nullify(), nullify(), &[]),
        (notarize(3, 1), notarize(3, 2), &[Votes]),
        (finalize(3, 1), finalize(3, 2), &[Votes]),
        (finalize(3, 1), nullify(), &[Votes]),
        (nullify(), finalize(3, 1), &[Votes]),
    ];
    for (first, second, broken) in table {
        let mut story = Story::new();
        story.life([Act::Voting(true), first]).life([Act::Voting(true), second]).breaks(broken);
        story.history.liars.insert(0);
        story.breaks(&[]);
    }
}

/// With two of four barred, no view can be finalized until the term ends. With one, the other three
/// may finalize the view, which frees it.
#[test]
fn a_nullify_bars_finalizing_the_rest_of_its_term_unless_a_finalization_may_have_come_between() {
    let table: [(u64, Option<u64>, u64, &[Promise]); 7] = [
        (5003, Some(5003), 5004, &[Votes]),
        (5003, Some(5003), 6000, &[Votes]),
        (5003, Some(5003), 6001, &[]),
        (5003, Some(5003), 5002, &[]),
        (5003, Some(5002), 5004, &[]),
        (5003, Some(5004), 5005, &[]),
        (5003, None, 5004, &[]),
    ];
    for (nullified, other_nullified, finalized, broken) in table {
        let mut story = Story::new();
        story.life([Act::Nullify { view: nullified }]).life([finalize(finalized, 1)]);
        let acts = other_nullified.map(|view| (0, Act::Nullify { view })).into_iter().collect();
        story.history.vote_logs.push(VoteLog { validator: 1, acts });
        story.breaks(broken);
        story.history.liars.insert(1);
        story.breaks(&[]);
    }
}

/// Two of four leave no quorum to finalize the view that they nullify, and two of seven do.
#[test]
fn the_f_of_a_view_is_that_of_its_committee() {
    for (validators, broken) in [(4, &[Votes][..]), (7, &[])] {
        let mut story = Story::new();
        story.empty_blocks(2).history.handovers.insert(Height(2), (0..validators).collect());
        story.life([Act::Nullify { view: 5003 }, finalize(5004, 1)]);
        let acts = vec![(0, Act::Nullify { view: 5003 })];
        story.history.vote_logs.push(VoteLog { validator: 1, acts });
        story.breaks(broken);
    }
}

#[test]
fn one_validator_that_finalizes_after_its_nullify_needs_a_finalization_of_its_own_between() {
    let sealed = Act::Opened { view: 5005, block: Hash([1; 32]) };
    for vote in [finalize(5005, 1), sealed] {
        for (known, broken) in [(5002, &[Votes][..]), (5003, &[]), (5004, &[])] {
            let knows = Act::KnowsFinalized { view: known };
            Story::new().life([Act::Nullify { view: 5003 }, knows, vote.clone()]).breaks(broken);
        }
    }
}

#[test]
fn a_sealed_vote_conflicts_as_a_plain_one_does() {
    let sealed = || Act::Opened { view: 3, block: Hash([1; 32]) };
    Story::new().life([sealed(), finalize(3, 1)]).breaks(&[]);
    Story::new().life([sealed()]).life([finalize(3, 2)]).breaks(&[Votes]);
    Story::new().life([sealed()]).life([Act::Nullify { view: 3 }]).breaks(&[Votes]);
}

#[test]
fn a_finalize_bars_nullifying_earlier_views_of_its_term() {
    for (view, broken) in [(5000, &[][..]), (5001, &[Votes]), (5003, &[Votes]), (5005, &[])] {
        let acts = [finalize(5004, 1), Act::Started, Act::Nullify { view }];
        Story::new().life(acts).breaks(broken);
    }
}

#[test]
fn a_validator_that_says_it_is_not_voting_may_not_vouch() {
    Story::new().life([notarize(3, 1)]).breaks(&[CaughtUp]);
    let mut acts = vec![Act::Voting(true), Act::Voting(false), notarize(3, 1), finalize(3, 1)];
    Story::new().life(acts.clone()).breaks(&[]);
    acts.push(notarize(4, 2));
    Story::new().life(acts).breaks(&[CaughtUp]);
}

#[test]
fn vouching_for_a_wrong_root_is_caught_though_the_block_never_commits() {
    for (balances_after, broken) in [(1, &[][..]), (0, &[CaughtUp])] {
        let mut story = Story::new();
        let payment = story.pay(1, 2, 1, 1);
        let mut header: Header = story.block(&[payment]).empty_blocks(2).next_header();
        header.carried.balances_root = story.states[balances_after].balances_root;
        let vote = Act::Notarize { view: header.view, block: header.hash() };
        story.life([Act::Voting(true), vote, Act::Saw(Box::new(header))]).breaks(broken);
    }
}
