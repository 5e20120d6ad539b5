use tollway_protocol::{Hash, Header};
use tollway_rig::check::{Act, Promise, Promise::*};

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
