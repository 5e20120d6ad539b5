use tollway_protocol::{
    AccountId, Amount, Code, Hash, Height, SignedTransfer, Timestamp, Transfer, api,
};
use tollway_rig::check::{Cut, Exchange, Heard, Progress, Promise, Promise::*, Sent, Ticket};

use crate::story::{SECOND, Story, position};

const PAID: Ticket = 0;
const UNPAID: Ticket = 1;
const FORGED: Ticket = 2;

/// Account 1 pays 30 in block 5 of 20.
fn story() -> (Story, SignedTransfer) {
    let mut story = Story::new();
    let (paid, unpaid) = (story.pay(1, 2, 30, 5), story.pay(3, 2, 1, 1));
    let mut forged = story.pay(3, 2, 1, 1);
    forged.signature.0[32] ^= 1;
    assert_eq!([paid, unpaid, forged].map(|signed| story.send(signed)), [PAID, UNPAID, FORGED]);
    story.empty_blocks(4).block(&[paid]).empty_blocks(15);
    (story, paid)
}

fn balance(balance: u64, height: u64, is_settled: bool) -> Heard {
    let (balance, height) = (Amount(balance), Height(height));
    Heard::Balance { account: AccountId(1), balance, height, is_settled, spendable: Amount(69) }
}

fn status(ordered: u64, executed: u64, is_voting: bool) -> Heard {
    Heard::Status { ordered: Height(ordered), executed: Height(executed), is_voting }
}

/// What the checker takes from a node's own account of itself.
fn told_status(conflicting_chain: bool) -> Heard {
    let status = serde_json::json!({
        "network": Hash::ZERO, "ordered_height": 20, "executed_height": 20, "settled_height": 17,
        "voting": false, "activity": "", "conflicting_chain": conflicting_chain, "time_ms": 0,
        "pending": 0, "backlog": 0, "budget": 0, "term": 3, "leaders": [], "evictions": [],
        "peers": [], "version": "0.3.0", "protocol_version": 4, "adopted_blocks": 0, "gaps": [],
        "lane_open": false,
    });
    Heard::from(&serde_json::from_value::<api::Status>(status).unwrap())
}

#[test]
fn each_false_answer_breaks_its_promise_unless_a_liar_gave_it() {
    let states = story().0.states;
    let hash = story().0.history.ledger[4].header.hash();
    let block =
        |hash, state_root, contents| Heard::Block { height: Height(5), hash, state_root, contents };
    let refused = |ticket, code, is_certain, retry_after_ms| Heard::Refused {
        ticket,
        code,
        is_certain,
        retry_after_ms,
    };
    let report =
        |ticket, height, progress| Heard::Report { ticket, height: Height(height), progress };
    let receipt =
        |fee| Progress::Executed { position: position(5, 0), fee: Amount(fee), opened: None };
    let state = |balances_root| Heard::State { summary: states[5], balances_root };
    let table: Vec<(Heard, &[Promise])> = vec![
        (told_status(false), &[]),
        (told_status(true), &[Convergence]),
        (balance(69, 5, true), &[]),
        (balance(100, 5, false), &[Truth]),
        (balance(69, 18, true), &[Truth]),
        (balance(69, 21, false), &[Truth, Spendable]),
        (report(PAID, 5, receipt(1)), &[]),
        (report(PAID, 4, Progress::Unordered), &[]),
        (report(PAID, 5, Progress::Unordered), &[Truth]),
        (report(PAID, 5, receipt(5)), &[Truth]),
        (report(UNPAID, 5, receipt(1)), &[Truth]),
        (Heard::Absent(vec![UNPAID]), &[]),
        (Heard::Absent(vec![PAID]), &[Certainty]),
        (Heard::Vacant(vec![UNPAID]), &[]),
        (Heard::Vacant(vec![PAID]), &[Certainty]),
        (refused(FORGED, Code::BadSignature, true, None), &[]),
        (refused(UNPAID, Code::BadSignature, true, None), &[Certainty]),
        (refused(PAID, Code::BadSignature, true, None), &[Certainty]),
        (refused(PAID, Code::Overloaded, false, Some(50)), &[]),
        (refused(PAID, Code::Overloaded, false, None), &[Fresh]),
        (refused(UNPAID, Code::Duplicate, false, None), &[Truth]),
        (refused(PAID, Code::Expired, false, None), &[]),
        (block(hash, Some(states[5].root()), None), &[]),
        (block(hash, Some(states[4].root()), None), &[Roots]),
        (block(hash, None, Some(Hash::ZERO)), &[Saved]),
        (block(Hash::ZERO, None, None), &[Saved]),
        (state(states[5].balances_root), &[]),
        (state(states[4].balances_root), &[Conservation]),
        (Heard::Lacks(Height(5)), &[Saved]),
        (Heard::Withholds("a balance".into()), &[Convergence]),
        (Heard::Nonsense("a false proof".into()), &[Truth]),
        (Heard::Stopped("a panic".into()), &[Convergence]),
    ];
    for (heard, broken) in table {
        let (mut story, _) = story();
        println!("{heard:?}");
        story.hear(1, 0, heard).breaks(broken);
        story.history.liars.insert(1);
        story.breaks(&[]);
    }
}

#[test]
fn a_rival_that_was_never_ordered_makes_no_duplicate() {
    let (mut story, _) = story();
    let unpaid = story.diary().sent[UNPAID as usize].signed;
    let (mut forged, mut rival) = (unpaid, unpaid);
    forged.signature.0[0] ^= 1;
    rival.transfer.amount.0 += 1;
    let (ticket, code) = (UNPAID, Code::Duplicate);
    story.hear(1, 0, Heard::Refused { ticket, code, is_certain: false, retry_after_ms: None });
    story.send(forged);
    story.breaks(&[Truth]);
    story.send(rival);
    story.breaks(&[Truth]);
}

#[test]
fn a_certificate_binds_the_ledger_whoever_gave_it() {
    for (height, index, broken) in [(5, 0, &[][..]), (5, 1, &[Saved]), (21, 0, &[Saved])] {
        let (mut story, paid) = story();
        story.history.liars.insert(0);
        story.certify(0, paid, height, index);
        story.breaks(broken);
    }
}

#[test]
fn an_expiry_may_not_be_told_before_a_block_has_reached_it() {
    let (mut story, _) = story();
    story.history.ledger.pop();
    story.hear(1, 0, Heard::Absent(vec![UNPAID])).breaks(&[Certainty]);
}

#[test]
fn expired_is_false_if_a_transfer_sent_afterwards_is_in_a_block_that_is_not_past_the_expiry() {
    let (code, ticket) = (Code::Expired, 0);
    let refused = Heard::Refused { ticket, code, is_certain: false, retry_after_ms: None };
    // The transfer expires with block 3. Another is sent at 5 s, and is in the given block.
    let cases = [
        (&refused, 4 * SECOND, 3, &[Certainty][..]),
        (&refused, 4 * SECOND, 4, &[]),
        (&refused, 6 * SECOND, 3, &[]),
        (&Heard::Absent(vec![ticket]), 4 * SECOND, 3, &[Certainty]),
    ];
    for (heard, heard_at, height, broken) in cases {
        let mut story = Story::new();
        let unsigned = Transfer { expires_at: Timestamp(3000), ..story.unsigned(1, 2, 1, 1) };
        story.send(story.sign(unsigned));
        let signed = story.pay(3, 2, 1, 1);
        story.diary().send(Sent { signed, at: 5 * SECOND, pursued_until: None });
        story.empty_blocks(height - 1).block(&[signed]).empty_blocks(5);
        story.hear(1, heard_at, heard.clone()).breaks(broken);
        story.history.liars.insert(1);
        story.breaks(&[]);
    }
}

#[test]
fn nodes_must_agree_on_a_root_that_no_block_carries_yet() {
    let (mut story, _) = story();
    let (height, hash) = (Height(20), story.history.ledger[19].header.hash());
    let block =
        |root| Heard::Block { height, hash, state_root: Some(Hash([root; 32])), contents: None };
    story.hear(0, 0, block(1)).hear(1, 0, block(1)).breaks(&[]);
    story.hear(2, 0, block(2)).breaks(&[Roots]);
}

#[test]
fn a_read_is_stale_only_if_it_began_after_the_certificate() {
    for (began, height, broken) in
        [(2 * SECOND, 2, &[][..]), (2 * SECOND, 1, &[Fresh]), (SECOND, 1, &[])]
    {
        let (mut story, paid) = story();
        story.certify(SECOND, paid, 5, 0);
        story.hear(1, began, balance(100, height, false)).breaks(broken);
    }
}

#[test]
fn a_clients_proved_balance_must_be_true_and_fresh_whoever_lies() {
    for (balance, height, broken) in [(100, 2, &[][..]), (100, 1, &[Fresh]), (69, 2, &[Truth])] {
        let (mut story, paid) = story();
        story.certify(SECOND, paid, 5, 0);
        story.history.liars.extend(0..4);
        let (account, balance, height) = (AccountId(1), Amount(balance), Height(height));
        let heard = Heard::ProvedBalance { account, balance, height };
        let (began, ended) = (2 * SECOND, 3 * SECOND);
        story.diary().exchanges.push(Exchange { node: None, began, ended, heard });
        story.breaks(broken);
    }
}

#[test]
fn a_node_more_than_k_behind_may_admit_nothing_new() {
    for (executed, broken) in [(7, &[][..]), (6, &[Fresh])] {
        let (mut story, _) = story();
        story.diary().sent[UNPAID as usize].at = 10;
        story.hear(1, 0, status(10, 6, true)).hear(1, 10, Heard::Accepted(vec![UNPAID]));
        story.hear(1, 20, status(10, executed, true)).breaks(broken);
    }
}

#[test]
fn a_follower_more_than_k_behind_may_admit_nothing_new_either() {
    let (mut story, _) = story();
    story.diary().sent[UNPAID as usize].at = 10;
    story.hear(4, 0, status(16, 6, false)).hear(4, 10, Heard::Accepted(vec![UNPAID]));
    story.hear(4, 20, status(16, 6, false)).breaks(&[Fresh]);
}

#[test]
fn a_node_may_admit_nothing_long_after_more_than_f_validators_left_it_behind() {
    const MS: u64 = SECOND / 1000;
    for (case, others, their_height, shown_ms, broken) in [
        ("left behind", 2, 10, 1400, &[Fresh][..]),
        ("only k behind", 2, 9, 1400, &[]),
        ("within k intervals", 2, 10, 1600, &[]),
        ("only f are ahead", 1, 10, 1400, &[]),
    ] {
        let (mut story, _) = story();
        story.diary().sent[UNPAID as usize].at = 3000 * MS;
        for node in 2..2 + others {
            story.hear(node, shown_ms * MS, status(their_height, their_height, true));
        }
        story.hear(1, 2990 * MS, status(6, 6, true)).hear(1, 3010 * MS, status(6, 6, true));
        println!("{case}");
        story.hear(1, 3000 * MS, Heard::Accepted(vec![UNPAID])).breaks(broken);
    }
}

#[test]
fn an_admission_is_judged_only_by_a_status_of_the_process_that_made_it() {
    const MS: u64 = SECOND / 1000;
    for (case, killed, killed_ms, broken) in [
        ("wiped before its next status", 1, 3100, &[][..]),
        ("wiped before the admission", 1, 2950, &[Fresh]),
        ("wiped after its next status", 1, 3300, &[Fresh]),
        ("another is wiped", 0, 3100, &[Fresh]),
    ] {
        let (mut story, _) = story();
        story.diary().sent[UNPAID as usize].at = 3000 * MS;
        story.hear(2, 0, status(10, 10, true)).hear(3, 0, status(10, 10, true));
        story.hear(1, 2900 * MS, status(0, 0, false)).hear(1, 3200 * MS, status(0, 0, false));
        story.hear(killed, killed_ms * MS, Heard::Killed);
        println!("{case}");
        story.hear(1, 3000 * MS, Heard::Accepted(vec![UNPAID])).breaks(broken);
    }
}

#[test]
fn a_node_out_of_touch_with_a_quorum_for_k_intervals_may_admit_nothing_new() {
    const MS: u64 = SECOND / 1000;
    type Links<'a> = &'a [(u16, u16)];
    let cases: [(&str, u16, Links, _, &[Promise]); 9] = [
        ("it is deaf", 1, &[(0, 1), (2, 1), (3, 1)], 1400..4000, &[Fresh]),
        ("it is not heard", 1, &[(1, 0), (1, 2), (1, 3)], 1400..4000, &[Fresh]),
        ("it reaches one peer", 1, &[(1, 2), (3, 1)], 1400..4000, &[Fresh]),
        ("it reaches two peers", 1, &[(1, 2), (2, 1)], 1400..4000, &[]),
        ("a follower reaches two", 4, &[(0, 4), (1, 4)], 1400..4000, &[Fresh]),
        ("a follower is no loss", 1, &[(4, 1), (2, 1)], 1400..4000, &[]),
        ("others are cut off", 1, &[(0, 2), (0, 3)], 1400..4000, &[]),
        ("not for long enough", 1, &[(0, 1), (2, 1)], 1600..4000, &[]),
        ("healed", 1, &[(0, 1), (2, 1)], 1000..2900, &[]),
    ];
    for (case, node, links, during_ms, broken) in cases {
        let (mut story, _) = story();
        story.diary().sent[UNPAID as usize].at = 3000 * MS;
        let during = during_ms.start * MS..during_ms.end * MS;
        let cuts = links.iter().map(|&(from, to)| Cut { from, to, during: during.clone() });
        story.diary().cuts.extend(cuts);
        println!("{case}");
        story.hear(node, 3000 * MS, Heard::Accepted(vec![UNPAID])).breaks(broken);
    }
}

#[test]
fn no_certified_block_is_denied_and_no_transfer_is_pending_k_blocks_later() {
    for (held, heard, broken) in [
        (8, Heard::NoBlock(Height(9)), &[][..]),
        (8, Heard::NoBlock(Height(8)), &[Fresh]),
        (7, Heard::Pending(vec![PAID, UNPAID]), &[]),
        (8, Heard::Pending(vec![PAID]), &[Fresh]),
        (8, Heard::Pending(vec![UNPAID]), &[]),
    ] {
        let mut story = Story::new();
        let (paid, unpaid) = (story.pay(1, 2, 30, 5), story.pay(3, 2, 1, 1));
        assert_eq!([story.send(paid), story.send(unpaid)], [PAID, UNPAID]);
        let latest = story.pay(4, 2, 1, 1);
        story.empty_blocks(4).block(&[paid]).empty_blocks(held - 6).block(&[latest]);
        story.certify(0, latest, held as u64, 0);
        story.hear(1, SECOND, heard).breaks(broken);
    }
}

#[test]
fn a_sender_is_starved_only_if_funded_and_kept_out_through_a_long_calm() {
    for (amount, calm_s, broken) in [(99, 10, &[Served][..]), (100, 10, &[]), (99, 9, &[])] {
        let (mut story, _) = story();
        let signed = story.pay(4, 2, amount, 1);
        story.diary().send(Sent { signed, at: 0, pursued_until: Some(20 * SECOND) });
        story.diary().calm.push(0..calm_s * SECOND);
        story.breaks(broken);
    }
}

#[test]
fn every_honest_validator_must_vote_on_new_blocks_after_healing() {
    let lagging = [(3, status(6, 5, true)), (3, status(6, 6, false)), (1, status(6, 6, true))];
    for (second, last) in lagging {
        let (mut story, paid) = story();
        story.certify(0, paid, 5, 0);
        story.diary().healed_at = Some(2 * SECOND);
        (0..3).for_each(|node| _ = story.hear(node, 3 * SECOND, status(6, 6, true)));
        story.hear(3, second * SECOND, last).breaks(&[Convergence]);
        story.hear(3, 4 * SECOND, status(6, 6, true)).breaks(&[]);
    }
}
