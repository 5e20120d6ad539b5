use tollway_protocol::{
    AccountId, Amount, Code, Height, Payee, SecretKey, SignedTransfer, Timestamp, Transfer,
    api::Movement::{self, Credit, Debit, Fees},
};
use tollway_rig::check::{FeedPage, Heard, Progress, Promise, StatementPage};

use crate::story::{Story, position};

/// The first account to be opened.
const OPENED: AccountId = AccountId(64);

/// Block 2 holds the first three transfers, and block 3 of 4 the last.
fn story() -> (Story, [SignedTransfer; 4]) {
    let mut story = Story::new();
    let owner = SecretKey::from_seed([1; 32]).public();
    let opening = Transfer { to: Payee::New(owner), ..story.unsigned(1, 0, 7, 1) };
    let transfers =
        [story.pay(1, 2, 30, 5), story.sign(opening), story.pay(3, 1, 4, 1), story.pay(2, 1, 9, 1)];
    story.empty_blocks(1).block(&transfers[..3]).block(&transfers[3..]).empty_blocks(1);
    (story, transfers)
}

/// The sound page passes, and each way of spoiling it breaks the promise unless a liar gave it.
fn judge<Page: Clone>(
    sound: &Page,
    heard: fn(Page) -> Heard,
    promise: Promise,
    spoilers: &[fn(&mut Page)],
) {
    story().0.hear(1, 0, heard(sound.clone())).breaks(&[]);
    for spoil in spoilers {
        let (mut story, mut page) = (story().0, sound.clone());
        spoil(&mut page);
        story.hear(1, 0, heard(page)).breaks(&[promise]);
        story.history.liars.insert(1);
        story.breaks(&[]);
    }
}

fn statement(page: StatementPage) -> Heard {
    Heard::Statement(Box::new(page))
}

fn whole_statement(account: AccountId, lines: &[(u64, u32, Movement)]) -> StatementPage {
    let line =
        |&(height, index, movement)| (position(height, index), Timestamp(1000 * height), movement);
    StatementPage {
        account,
        start: None,
        newest_first: false,
        limit: 10,
        first_height: Height(1),
        last_height: Height(4),
        lines: lines.iter().map(line).collect(),
        next: None,
    }
}

#[test]
fn a_page_of_the_feed_holds_what_the_ledger_does_and_skips_nothing() {
    let [paid, opening, ..] = story().1;
    let receipt =
        |index, opened| Progress::Executed { position: position(2, index), fee: Amount(1), opened };
    let entries = vec![(paid, receipt(0, None)), (opening, receipt(1, Some(OPENED)))];
    let page = FeedPage { cursor: position(2, 0), limit: 2, entries, next: position(2, 2) };
    judge(
        &page,
        Heard::Feed,
        Promise::Feed,
        &[
            |page| page.entries[0].0.transfer.amount.0 += 1,
            |page| page.entries[1].1 = page.entries[0].1,
            |page| page.entries.swap(0, 1),
            |page| page.entries.truncate(1),
            |page| page.limit = 1,
            |page| page.next = position(3, 0),
        ],
    );
}

#[test]
fn the_feed_has_an_empty_page_only_for_an_empty_block() {
    let page = FeedPage { cursor: position(4, 0), limit: 2, entries: vec![], next: position(5, 0) };
    judge(
        &page,
        Heard::Feed,
        Promise::Feed,
        &[
            |page| (page.cursor, page.next) = (position(3, 0), position(4, 0)),
            |page| (page.cursor, page.next) = (position(5, 0), position(6, 0)),
            |page| page.next = position(6, 0),
        ],
    );
}

#[test]
fn a_statement_has_each_line_of_the_blocks_that_it_covers() {
    let (ids, fee) = (story().1.map(|signed| signed.transfer.id), Amount(1));
    let whole = whole_statement(
        AccountId(1),
        &[
            (2, 0, Debit { id: ids[0], to: AccountId(2), amount: Amount(30), fee }),
            (2, 1, Debit { id: ids[1], to: OPENED, amount: Amount(7), fee }),
            (2, 2, Credit { id: ids[2], from: AccountId(3), amount: Amount(4) }),
            (3, 0, Credit { id: ids[3], from: AccountId(2), amount: Amount(9) }),
        ],
    );
    judge(
        &whole,
        statement,
        Promise::Statements,
        &[
            |page| _ = page.lines.remove(1),
            |page| page.lines.push(page.lines[3]),
            |page| page.lines[2].2 = page.lines[3].2,
            |page| page.lines[0].1 = Timestamp(0),
            |page| page.first_height = Height(3),
            |page| page.last_height = Height(5),
            |page| page.newest_first = true,
        ],
    );

    let lines = whole.lines[..3].to_vec();
    let trailing = StatementPage { last_height: Height(2), lines, ..whole.clone() };
    judge(&trailing, statement, Promise::Statements, &[|page| page.last_height = Height(3)]);

    let middle = StatementPage {
        start: Some(position(2, 2)),
        newest_first: true,
        limit: 2,
        lines: vec![whole.lines[2], whole.lines[1]],
        next: Some(position(2, 0)),
        ..whole
    };
    judge(
        &middle,
        statement,
        Promise::Statements,
        &[
            |page| page.next = None,
            |page| page.next = Some(position(2, 1)),
            |page| page.next = Some(position(1, 0)),
            |page| page.start = None,
        ],
    );
}

#[test]
fn statements_show_the_fees_collected_and_an_opening_balance() {
    let fees = [(2, 3, Fees { amount: Amount(3) }), (3, 1, Fees { amount: Amount(1) })];
    let id = story().1[1].transfer.id;
    let gift = [(2, 1, Credit { id, from: AccountId(1), amount: Amount(7) })];
    for page in [whole_statement(AccountId(0), &fees), whole_statement(OPENED, &gift)] {
        judge(&page, statement, Promise::Statements, &[|page| _ = page.lines.pop()]);
    }
}

#[test]
fn a_node_that_keeps_every_block_leaves_out_no_old_line_and_calls_nothing_pruned() {
    let id = story().1[3].transfer.id;
    let credit = [(3, 0, Credit { id, from: AccountId(2), amount: Amount(9) })];
    let late = StatementPage { first_height: Height(3), ..whole_statement(AccountId(1), &credit) };
    let cases = [
        (statement(late.clone()), false),
        (statement(StatementPage { newest_first: true, ..late.clone() }), false),
        (statement(StatementPage { newest_first: true, limit: 1, ..late.clone() }), false),
        (statement(StatementPage { start: Some(position(3, 0)), ..late }), true),
        (Heard::Declined(Code::Pruned), false),
        (Heard::Declined(Code::NotReady), true),
    ];
    for (heard, is_sound) in cases {
        let mut story = story().0;
        story.hear(4, 0, heard).breaks(&[]);
        story.history.archives.insert(4);
        story.breaks(if is_sound { &[] } else { &[Promise::Retention] });
    }
}
