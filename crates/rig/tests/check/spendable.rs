use tollway_protocol::{AccountId, Amount, Height};
use tollway_rig::check::{Heard, Promise::Spendable, Sent};

use crate::story::{SECOND, Story};

/// Account 1 pays 30 with a fee limit of 5 in block 2, and is paid 50 in block 3.
fn story() -> Story {
    let mut story = Story::new();
    let (debit, credit) = (story.pay(1, 2, 30, 5), story.pay(3, 1, 50, 1));
    story.send(debit);
    story.empty_blocks(1).block(&[debit]).block(&[credit]).empty_blocks(22);
    story
}

fn allows(mut story: Story, height: u64, spendable: u64) -> bool {
    let balance = Amount(if height == 2 { 69 } else { 119 });
    let (account, height, spendable) = (AccountId(1), Height(height), Amount(spendable));
    story.hear(
        1,
        SECOND,
        Heard::Balance { account, balance, height, is_settled: false, spendable },
    );
    let broken = story.findings().broken();
    assert!(broken.iter().all(|promise| *promise == Spendable), "{broken:?}");
    broken.is_empty()
}

#[test]
fn with_nothing_pending_what_is_spendable_is_the_reserve_of_one_of_the_next_blocks() {
    // The fee limit is held in blocks 3 and 4, and the credit counts from block 6.
    let allowed = |height| Vec::from_iter((0..130).filter(|&it| allows(story(), height, it)));
    assert_eq!(allowed(2), [65, 69, 119]);
    assert_eq!(allowed(5), [119]);
}

#[test]
fn only_a_transfer_that_was_sent_and_is_alive_can_lower_it() {
    for (sent_at, height, least) in [(0, 5, 108), (2 * SECOND, 5, 119), (0, 21, 119)] {
        let pending = || {
            let mut story = story();
            let signed = story.pay(1, 2, 10, 1);
            story.diary().send(Sent { signed, at: sent_at, pursued_until: None });
            story
        };
        assert!(allows(pending(), height, least) && !allows(pending(), height, least - 1));
    }
}

#[test]
fn an_account_that_others_spend_from_is_held_only_to_its_reserve() {
    let shared = || {
        let mut story = story();
        story.diary().sent.clear();
        story
    };
    assert!(allows(shared(), 5, 0) && !allows(shared(), 5, 120));
}
