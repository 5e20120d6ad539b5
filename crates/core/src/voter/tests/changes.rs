//! What a lying leader could try with a change.

use tollway_protocol::{Change, ChangeError, Hash, Height, LaneTip, SignedChange, Timestamp};

use crate::{
    chain::tests::Node,
    lanes::{Cut, Named},
    voter::{Ballot, Fault, Need, Proposal, Verdict, derive, judge_repeat},
};

fn approved(node: &Node, notice_blocks: u32, expires_at: u64) -> SignedChange {
    let ended = node.spec.epoch_at(Height::GENESIS);
    let change = Change::ending(ended, notice_blocks, Timestamp(expires_at), Vec::new());
    let approvals = change.approvals_by(&node.spec, ended, |_| [node.identities[0].clone()]);
    SignedChange { change, approvals }
}

/// Judges an empty cut, and has its block notarized and executed if that is valid.
fn judge(node: &mut Node, parent: Hash, change: Option<SignedChange>) -> Verdict {
    let view = node.block(parent).header().view + 1;
    let cut = Cut {
        kind: change.map(Box::new).into(),
        ..node.cut(parent, view, &[LaneTip::default()], &[])
    };
    let mut ballot = Ballot { named: Some(Ok(Named(vec![Vec::new()]))), ..Ballot::new(cut.into()) };
    loop {
        match ballot.verdict(&node.spec, &node.chain) {
            Verdict::Wait(Need::Derivation(reserve, stem, named)) => {
                let body = derive(&reserve, &stem, ballot.cut.time, &named);
                ballot.derived = Some(body.map(|body| body.seal(&ballot.cut)));
            }
            Verdict::Wait(Need::Insertion(valid)) => {
                node.notarize(&valid.into_whole().unwrap());
                node.execute_all();
            }
            verdict => return verdict,
        }
    }
}

fn extend(node: &mut Node, parent: Hash, change: Option<SignedChange>) -> Hash {
    let Verdict::Valid(hash) = judge(node, parent, change) else { panic!("the cut is refused") };
    hash
}

fn refusal(node: &mut Node, parent: Hash, change: SignedChange) -> Option<ChangeError> {
    match judge(node, parent, Some(change)) {
        Verdict::Invalid(Fault::Change(error)) => Some(error),
        _ => None,
    }
}

#[test]
fn no_block_records_a_change_that_is_unapproved_or_expired_or_while_another_is_pending() {
    let mut node = Node::new(3);
    let (genesis, good, expired) = (node.top(), approved(&node, 5, 500), approved(&node, 5, 499));
    let unapproved = SignedChange { approvals: Vec::new(), ..good.clone() };
    let too_few = ChangeError::TooFew { approvals: 0, needed: 1 };
    assert_eq!(refusal(&mut node, genesis, unapproved), Some(too_few));
    assert_eq!(refusal(&mut node, genesis, expired), Some(ChangeError::Expired));
    let (recorded, rival) = (extend(&mut node, genesis, Some(good)), approved(&node, 1, 9000));
    assert_eq!(refusal(&mut node, recorded, rival), Some(ChangeError::Pending(Height(6))));
}

#[test]
fn an_epochs_first_block_waits_until_its_change_is_committed_and_the_last_is_repeated_meanwhile() {
    let mut node = Node::new(3);
    let (genesis, change) = (node.top(), approved(&node, 2, 500));
    let recorded = extend(&mut node, genesis, Some(change.clone()));
    let last = extend(&mut node, recorded, None);
    assert_eq!(node.block(last).compact().mark(), Some(change.mark(Height(1))));
    assert!(matches!(judge(&mut node, last, None), Verdict::Wait(Need::Commit)));
    let repeat = judge_repeat(
        &node.chain,
        Proposal { view: 1001, parent: last, block: last, parent_view: 0 },
    );
    assert!(node.chain.is_run_full(last) && matches!(repeat, Verdict::Valid(_)));

    // Others have seen the commit, and gone on.
    let first = node.child(last, 3, &[]);
    let first = node.notarize(&first);
    node.execute_all();
    assert!(node.chain.get(first).unwrap().state.is_none());
}
