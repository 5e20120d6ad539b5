use tollway_protocol::{AccountId, Height, Payee, Signature, SignedTransfer, Transfer};

use super::*;
use crate::chain::{
    Event,
    tests::{BALANCE, Node, altered, another_root},
};

const VIEW: u64 = 5;
const VIEW_TIMEOUT: Duration = Duration::from_millis(1500);

/// The first block's time, less the clock's tolerance.
const ON_TIME: Timestamp = Timestamp(300);

/// Meets every need at once, as a node would in time. Returns what was needed, and the verdict.
fn vote(
    node: &mut Node,
    parent: &ValidBlock,
    block: &Block,
    compact: CompactBlock,
    mut now: Timestamp,
) -> String {
    let (view, view_timeout, hash) = (VIEW, VIEW_TIMEOUT, parent.block.hash());
    let mut ballot =
        Ballot { view, parent: hash, view_timeout, compact: None, block: None, judgement: None };
    let mut steps = Vec::new();
    loop {
        let need = match ballot.verdict(&node.chain, now) {
            Verdict::Valid => return format!("{}: valid", steps.join(" ")),
            Verdict::Invalid(fault) => return format!("{}: invalid {fault:?}", steps.join(" ")),
            Verdict::Abstain(doubt) => return format!("{}: abstain {doubt:?}", steps.join(" ")),
            Verdict::Wait(need) => need,
        };
        let (step, ()) = match need {
            Need::CompactBlock => ("fetch", ballot.compact = Some(compact.clone())),
            Need::Parent => ("parent", _ = node.notarize(parent)),
            Need::Batches(it) => (
                "batches",
                ballot.block = Block::new(*it, block.batches().into()).ok().map(Arc::new),
            ),
            Need::Execution => ("execute", node.execute_all()),
            Need::Judgement(reserve, block) => {
                let unchecked = vec![0; block.batches().len()];
                (
                    "judge",
                    ballot.judgement = Some(judge(&node.spec, &reserve, block, unchecked, || true)),
                )
            }
            Need::Time(early_by) => ("sleep", now = now.plus(early_by)),
            Need::Insertion(valid) => ("insert", node.apply(Event::Insert(valid, None))),
        };
        steps.push(step);
        assert!(steps.len() < 10, "no verdict after {steps:?}");
    }
}

fn vote_on_first(
    k: u64,
    transfers: fn(&Node) -> Vec<SignedTransfer>,
    alter: fn(&mut CompactBlock),
    now: Timestamp,
) -> String {
    let mut node = Node::new(k);
    let genesis = node.chain.get(node.top()).unwrap().valid.clone();
    let block = node.child(node.top(), VIEW, &transfers(&node)).block;
    vote(&mut node, &genesis, &block, altered(&block, alter), now)
}

fn fares(node: &Node) -> Vec<SignedTransfer> {
    (0..16).map(|id| node.payment(id, 2)).collect()
}

#[test]
fn a_wrong_header_is_invalid_before_any_batch_is_fetched() {
    type Alter = fn(&mut CompactBlock);
    let omit_too_many: Alter = |it| {
        it.header.transfers = 0;
        for entry in &mut it.entries {
            (entry.length, entry.first_index, entry.omitted) = (513, 0, (0..513).collect());
        }
    };
    let cases: [(&str, Alter); 9] = [
        ("view", |it| it.header.view += 1),
        ("parent", |it| it.header.parent = Hash::ZERO),
        ("height", |it| it.header.height = Height(2)),
        ("time", |it| it.header.time.0 -= 1),
        ("carried height", |it| it.header.carried.height = Height(1)),
        ("size or numbering", |it| it.header.transfers += 1),
        ("size or numbering", |it| it.entries[1].first_index += 1),
        ("list of batches", |it| it.entries[1].batch = it.entries[0].batch),
        ("share of omissions", omit_too_many),
    ];
    for (field, alter) in cases {
        let expected = format!("fetch: invalid Header({field:?})");
        assert_eq!(vote_on_first(3, fares, alter, ON_TIME), expected);
    }
}

#[test]
fn one_transfer_that_no_block_may_have_makes_a_block_invalid() {
    type Transfers = fn(&Node) -> Vec<SignedTransfer>;
    let cases: [(Code, Transfers); 3] = [
        (Code::InsufficientReserve, |node| vec![node.payment(1, BALANCE - 1), node.payment(2, 2)]),
        (Code::Duplicate, |node| vec![node.payment(1, 2), node.payment(1, 3)]),
        (Code::BadSignature, |node| {
            vec![SignedTransfer { signature: Signature([1; 64]), ..node.payment(1, 2) }]
        }),
    ];
    for (code, transfers) in cases {
        let expected = format!("fetch batches judge: invalid Transfer({code:?})");
        assert_eq!(vote_on_first(3, transfers, |_| (), ON_TIME), expected);
    }
}

/// Account 0 collects the fees, so it is the one that a leader would most like to pay from.
#[test]
fn a_forgery_makes_a_block_invalid_whichever_account_it_is_from() {
    for (from, to) in [(0, 1), (1, 2), (2, 0)] {
        let vote_on = |sign: fn(&Node, Transfer) -> SignedTransfer| {
            let mut node = Node::new(3);
            let (from, to) = (AccountId(from), Payee::Account(AccountId(to)));
            let transfer = sign(&node, Transfer { from, to, ..node.payment(1, 2).transfer });
            let genesis = node.chain.get(node.top()).unwrap().valid.clone();
            let block = node.child(node.top(), VIEW, &[transfer]).block;
            vote(&mut node, &genesis, &block, block.compact().clone(), ON_TIME)
        };
        assert_eq!(vote_on(Node::sign), "fetch batches judge insert: valid", "from {from}");
        assert_eq!(
            vote_on(|node, transfer| SignedTransfer { transfer, ..node.payment(2, 2) }),
            "fetch batches judge: invalid Transfer(BadSignature)",
            "from {from}"
        );
    }
}

#[test]
fn a_clock_or_a_root_of_this_nodes_own_never_makes_a_block_invalid() {
    type Alter = fn(&mut CompactBlock);
    let cases: [(u64, Alter, u64, &str); 8] = [
        (3, |_| (), 300, "fetch batches judge insert: valid"),
        (3, |_| (), 1_000_000, "fetch batches judge insert: valid"),
        (3, |_| (), 299, "fetch batches judge sleep insert: valid"),
        (3, |it| it.header.time.0 += 1500, 300, "fetch batches judge sleep insert: valid"),
        (3, |it| it.header.time.0 += 1501, 300, "fetch: abstain Early"),
        (3, another_root, 300, "fetch batches: abstain Root"),
        (0, |_| (), 300, "fetch batches judge insert execute: valid"),
        (0, another_root, 300, "fetch batches judge insert execute: abstain Root"),
    ];
    for (k, alter, now, expected) in cases {
        assert_eq!(vote_on_first(k, fares, alter, Timestamp(now)), expected);
    }
}

#[test]
fn a_block_is_judged_on_its_own_ancestors_once_they_are_here() {
    let (all_valid, too_much) = ("insert: valid", ": invalid Transfer(InsufficientReserve)");
    for (k, debit, expected) in [
        (3, 40, format!("fetch parent batches judge {all_valid}")),
        (3, 41, format!("fetch parent batches judge{too_much}")),
        (1, 40, format!("fetch parent batches execute judge {all_valid}")),
    ] {
        let (mut leader, mut voter) = (Node::new(k), Node::new(k));
        let parent = leader.child(leader.top(), 1, &[leader.payment(1, 60)]);
        let hash = leader.notarize(&parent);
        leader.execute_all();
        let block = leader.child(hash, VIEW, &[leader.payment(2, debit)]).block;
        let verdict = vote(&mut voter, &parent, &block, block.compact().clone(), Timestamp(1000));
        assert_eq!(verdict, expected);
    }
}

/// A block enters the tree when this node votes for it, which is before a quorum has.
#[test]
fn a_parent_that_is_in_the_tree_is_waited_for_until_it_is_notarized() {
    let (mut leader, mut voter) = (Node::new(3), Node::new(3));
    let parent = leader.child(leader.top(), 1, &[]);
    let hash = leader.notarize(&parent);
    let block = leader.child(hash, VIEW, &[]).block;
    voter.apply(Event::Insert(parent.clone(), None));
    let verdict = vote(&mut voter, &parent, &block, block.compact().clone(), Timestamp(1000));
    assert_eq!(verdict, "fetch parent batches judge insert: valid");
}

#[test]
fn a_node_that_is_not_current_or_has_committed_a_rival_abstains() {
    type Before = fn(&mut Node);
    let cases: [(Before, &str); 3] = [
        (|node| node.apply(Event::Reset), ": abstain Stale"),
        (|node| node.apply(Event::Diverged("evidence".into())), ": abstain Stale"),
        (|node| drop(node.commit_next(&[])), "fetch batches judge: abstain Stale"),
    ];
    for (before, expected) in cases {
        let mut node = Node::new(3);
        let genesis = node.chain.get(node.top()).unwrap().valid.clone();
        let block = node.child(node.top(), VIEW, &[]).block;
        before(&mut node);
        assert_eq!(vote(&mut node, &genesis, &block, block.compact().clone(), ON_TIME), expected);
    }
}
