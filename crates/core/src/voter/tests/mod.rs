//! Each voting rule, from the batches that a node is sent to its verdict.

mod changes;
mod derivation;
mod following;
mod slices;

use std::time::SystemTime;

use tollway_protocol::{
    AccountId, Amount, Batch, Block, Height, LaneTip, Payee, Rules, Signature, SignedTransfer,
    Transfer, ValidatorIndex,
};

use super::*;
use crate::{
    PeerId, Roster,
    chain::{
        Event, ValidBlock,
        tests::{BALANCE, Node, another_root},
    },
    lanes::{self, Action, Capacity, ChainTip, Claim, Frame, LaneBatch, Lanes, Salt, ShortNumber},
};

const VIEW: u64 = 5;
const VIEW_TIMEOUT: Duration = Duration::from_millis(1500);

/// The first block's time, less the clock's tolerance.
const ON_TIME: Timestamp = Timestamp(300);

/// All that the only validator sends as leader.
#[derive(Clone)]
struct Offer {
    parent: ValidBlock,
    batches: Vec<LaneBatch>,
    cut: Cut,
    /// The transfers of the block that it asks votes for.
    claimed: Vec<SignedTransfer>,
}

impl Offer {
    fn new(leader: &Node, parent: Hash, transfers: &[SignedTransfer]) -> Self {
        let mut tip = LaneTip::default();
        let batches = Vec::from_iter(transfers.chunks(8).map(|part| {
            let batch = leader.batch(0, tip, Timestamp(0), part);
            tip = batch.signed.header.tip();
            batch
        }));
        let cut = leader.cut(parent, VIEW, &[tip], transfers);
        let parent = leader.chain.get(parent).unwrap().valid.clone();
        Self { parent, batches, cut, claimed: transfers.to_vec() }
    }

    /// It is put together without [`derive()`].
    fn proposal(&self) -> Proposal {
        let (Cut { time, carried, .. }, parent) = (&self.cut, self.parent.block.header());
        let tip = self.batches.last().map(|batch| batch.signed.header.tip()).unwrap_or_default();
        let batches = self.claimed.chunks(8).map(|part| (0, Batch::new(part).into()));
        let block = Block::seal(parent, VIEW, *time, *carried, batches.collect(), vec![tip]);
        Proposal {
            view: VIEW,
            parent: parent.hash(),
            block: block.hash(),
            parent_view: parent.view,
        }
    }

    /// Has a follower's lanes receive and check the batches.
    fn named(&self, node: &Node) -> Option<Result<Named, Forgery>> {
        let (spec, now) = (node.spec.clone(), SystemTime::UNIX_EPOCH);
        let config = lanes::Config {
            epoch: node.spec.epoch_at(Height::GENESIS).clone(),
            spec,
            me: PeerId(1),
            roster: Roster::new([PeerId(0)], 2),
            checkers: Default::default(),
            seed: 0,
        };
        let (mut lanes, keys) = (Lanes::new(config, now), node.chain.executed().unwrap());
        let (parent, cut) = (self.parent.block.clone(), Arc::new(self.cut.clone()));
        let (executed, accounts) = (keys.height(), keys.accounts());
        let tip = ChainTip { block: parent.clone(), age: Duration::ZERO, executed, accounts };
        let frames = self.batches.iter().map(|batch| {
            let claim = Claim { held: ShortNumber(0), ready: ShortNumber(0), tag: [0] };
            let (batch, capacity) = (Some(batch.clone()), Capacity::default());
            let frame = Frame {
                batch,
                capacity,
                stance: lanes::Stance::Content,
                salt: Salt(0),
                claims: vec![Some(claim)],
                endorsements: Vec::new(),
                vouches: Vec::new(),
            };
            lanes::Event::Frame(PeerId(0), frame)
        });
        let seek =
            lanes::Event::Seek { leader: ValidatorIndex(0), cut, parent: Proposed::Whole(parent) };
        for event in [lanes::Event::Tip(Some(tip))].into_iter().chain(frames).chain([seek]) {
            let mut actions = lanes.apply(event, now);
            while let Some(action) = actions.pop() {
                if let Action::Check(check) = action {
                    let checked = lanes::Event::Checked(check.run(&node.spec, keys));
                    actions.extend(lanes.apply(checked, now));
                }
            }
        }
        lanes.named(&self.cut, self.parent.block.compact())
    }
}

/// Meets every need at once, as a node would in time. Returns what was needed, and the verdict.
fn vote(node: &mut Node, offer: &Offer, now: Timestamp) -> String {
    cast(Ballot::new(offer.cut.clone().into()), node, offer, now)
}

fn cast(mut ballot: Ballot, node: &mut Node, offer: &Offer, mut now: Timestamp) -> String {
    let mut steps = Vec::new();
    loop {
        let need = match ballot.vote(&node.spec, &node.chain, offer.proposal(), now, VIEW_TIMEOUT) {
            Verdict::Valid(_) => return format!("{}: valid", steps.join(" ")),
            Verdict::Invalid(fault) => return format!("{}: invalid {fault:?}", steps.join(" ")),
            Verdict::Abstain(doubt) => return format!("{}: abstain {doubt:?}", steps.join(" ")),
            Verdict::Wait(need) => need,
        };
        let (step, ()) = match need {
            Need::Parent => ("parent", _ = node.notarize(&offer.parent)),
            Need::Batches(_) => ("batches", ballot.named = offer.named(node)),
            Need::Execution => ("execute", node.execute_all()),
            Need::Derivation(reserve, stem, named) => {
                let body = derive(&reserve, &stem, offer.cut.time, &named);
                let sealed = body.map(|body| body.seal(&offer.cut));
                ("derive", ballot.derived = Some(sealed))
            }
            Need::Commit => return format!("{}: waits for a commit", steps.join(" ")),
            Need::Time(early_by) => ("sleep", now = now.plus(early_by)),
            Need::Insertion(valid) => ("insert", node.apply(valid.insertion())),
        };
        steps.push(step);
        assert!(steps.len() < 10, "no verdict after {steps:?}");
    }
}

type Alter = fn(&mut Cut);

fn vote_on_fares(k: u64, alter: Alter, now: Timestamp) -> String {
    let mut node = Node::new(k);
    let fares = Vec::from_iter((0..16).map(|id| node.payment(id, 2)));
    let mut offer = Offer::new(&node, node.top(), &fares);
    alter(&mut offer.cut);
    vote(&mut node, &offer, now)
}

#[test]
fn a_wrong_cut_is_invalid_before_any_batch_is_fetched() {
    let cases: [(&str, Alter); 7] = [
        ("view or parent", |cut| cut.view += 1),
        ("view or parent", |cut| cut.parent = Hash::ZERO),
        ("time", |cut| cut.time.0 -= 1),
        ("carried height", |cut| cut.carried.height = Height(1)),
        ("number of lanes", |cut| cut.reaches.clear()),
        ("number of lanes", |cut| cut.reaches.push(Default::default())),
        ("number of batches", |cut| cut.reaches[0].batches = 12_801),
    ];
    for (field, alter) in cases {
        assert_eq!(vote_on_fares(3, alter, ON_TIME), format!(": invalid Field({field:?})"));
    }
}

#[test]
fn a_terms_first_block_is_an_interval_after_its_parent_like_any_other() {
    let node = Node::new(3);
    let parent = Header { view: 5, time: Timestamp(7000), ..node.spec.genesis_header() };
    let mut cut = node.cut(node.top(), VIEW, &[LaneTip::default()], &[]);
    for view in [6, 1001, 3001] {
        for (time, expected) in [(7001, Some("time")), (7499, Some("time")), (7500, None)] {
            (cut.view, cut.time) = (view, Timestamp(time));
            let ballot = Ballot::new(cut.clone().into());
            assert_eq!(ballot.wrong_field(&node.spec, &parent), expected, "{time} in view {view}");
        }
    }
}

#[test]
fn a_valid_block_gets_no_vote_if_it_is_more_than_the_validators_can_execute() {
    for (transfers_max, verdict) in [(16, "valid"), (15, "abstain Overfull")] {
        let mut node = Node::new(3);
        let fares = Vec::from_iter((0..16).map(|id| node.payment(id, 2)));
        let offer = Offer::new(&node, node.top(), &fares);
        let ballot =
            Ballot { transfers_max: Some(transfers_max), ..Ballot::new(offer.cut.clone().into()) };
        let found = cast(ballot, &mut node, &offer, ON_TIME);
        assert_eq!(found, format!("batches derive insert: {verdict}"));
    }
}

#[test]
fn a_block_gets_a_vote_only_if_it_holds_just_what_the_rule_admits() {
    // The debit of a transfer and the id of a second, whose debit is 2, and whether both are admitted.
    for (debit, id, admitted) in [(BALANCE - 2, 2, 2), (BALANCE - 1, 2, 1), (2, 1, 1)] {
        for claimed in 0..=2 {
            let mut node = Node::new(3);
            let transfers = [node.payment(1, debit), node.payment(id, 2)];
            let mut offer = Offer::new(&node, node.top(), &transfers);
            offer.claimed.truncate(claimed);
            let verdict = if claimed == admitted { "valid" } else { "abstain Digest" };
            assert_eq!(
                vote(&mut node, &offer, ON_TIME),
                format!("batches derive insert: {verdict}")
            );
        }
    }
}

/// Account 0 collects the fees, so it is the one that a leader would most like to pay from.
#[test]
fn a_forgery_makes_a_cut_invalid_whichever_account_it_is_from_and_wherever_it_is() {
    type Sign = fn(&Node, Transfer) -> SignedTransfer;
    let forgeries: [Sign; 2] = [
        |node, transfer| SignedTransfer { transfer, ..node.payment(2, 2) },
        |_, transfer| SignedTransfer { transfer, signature: Signature([1; 64]) },
    ];
    for (from, to) in [(0, 1), (1, 2), (2, 0)] {
        for (place, length) in [(0, 1), (0, 16), (7, 16), (15, 16)] {
            let vote_on = |sign: Sign| {
                let mut node = Node::new(3);
                let (from, to) = (AccountId(from), Payee::Account(AccountId(to)));
                let mut transfers = Vec::from_iter((0..length).map(|id| node.payment(10 + id, 2)));
                transfers[place] =
                    sign(&node, Transfer { from, to, ..node.payment(1, 2).transfer });
                let offer = Offer::new(&node, node.top(), &transfers);
                vote(&mut node, &offer, ON_TIME)
            };
            assert_eq!(vote_on(Node::sign), "batches derive insert: valid", "from {from}");
            assert_eq!(forgeries.map(vote_on), ["batches: invalid Forgery"; 2], "from {from}");
        }
    }
}

#[test]
fn a_clock_or_a_root_of_this_nodes_own_never_makes_a_cut_invalid() {
    let wrong_root: Alter = |cut| cut.carried = another_root(cut.carried);
    let cases: [(u64, Alter, u64, &str); 8] = [
        (3, |_| (), 300, "batches derive insert: valid"),
        (3, |_| (), 1_000_000, "batches derive insert: valid"),
        (3, |_| (), 299, "batches derive insert sleep: valid"),
        (3, |cut| cut.time.0 += 1500, 300, "batches derive insert sleep: valid"),
        (3, |cut| cut.time.0 += 1501, 300, "batches derive insert: abstain Early"),
        (3, wrong_root, 300, "batches: abstain Root"),
        (0, |_| (), 300, "batches derive insert execute: valid"),
        (0, wrong_root, 300, "batches derive insert execute: abstain Root"),
    ];
    for (k, alter, now, expected) in cases {
        assert_eq!(vote_on_fares(k, alter, Timestamp(now)), expected);
    }
}

#[test]
fn a_block_is_derived_on_its_own_ancestors_once_they_are_here() {
    for (k, debit, expected) in [
        (3, 40, "parent batches derive insert: valid"),
        (3, 41, "parent batches derive insert: abstain Digest"),
        (1, 40, "parent batches execute derive insert: valid"),
    ] {
        let (mut leader, mut voter) = (Node::new(k), Node::new(k));
        let parent = leader.notarize(&leader.child(leader.top(), 1, &[leader.payment(1, 60)]));
        leader.execute_all();
        let offer = Offer::new(&leader, parent, &[leader.payment(2, debit)]);
        assert_eq!(vote(&mut voter, &offer, Timestamp(1000)), expected);
    }
}

/// A block enters the tree when this node votes for it, which is before a quorum has.
#[test]
fn a_parent_that_is_in_the_tree_is_waited_for_until_it_is_notarized() {
    let (mut leader, mut voter) = (Node::new(3), Node::new(3));
    let parent = leader.notarize(&leader.child(leader.top(), 1, &[]));
    let offer = Offer::new(&leader, parent, &[]);
    voter.apply(Event::Insert(offer.parent.clone(), None));
    assert_eq!(vote(&mut voter, &offer, Timestamp(1000)), "parent batches derive insert: valid");
}

#[test]
fn a_node_that_is_not_current_or_has_committed_a_rival_abstains() {
    type Before = fn(&mut Node);
    let cases: [(Before, &str); 3] = [
        (|node| node.apply(Event::Reset), ": abstain Stale"),
        (|node| node.apply(Event::Diverged("evidence".into())), ": abstain Stale"),
        (|node| drop(node.commit_next(&[])), "batches: abstain Stale"),
    ];
    for (before, expected) in cases {
        let mut node = Node::new(3);
        let offer = Offer::new(&node, node.top(), &[]);
        before(&mut node);
        assert_eq!(vote(&mut node, &offer, ON_TIME), expected);
    }
}

#[test]
fn a_node_that_commits_a_rival_while_it_derives_abstains() {
    let mut node = Node::new(3);
    let offer = Offer::new(&node, node.top(), &[]);
    let (mut ballot, parent) = (Ballot::new(offer.cut.clone().into()), offer.parent.block.clone());
    let named = offer.named(&node).unwrap().unwrap();
    let body = derive(&node.reserve(), &parent.into(), offer.cut.time, &named).unwrap();
    (ballot.named, ballot.derived) = (Some(Ok(named)), Some(Ok(body.seal(&offer.cut))));
    assert!(matches!(ballot.verdict(&node.spec, &node.chain), Verdict::Wait(Need::Insertion(_))));
    node.commit_next(&[node.payment(1, 2)]);
    assert!(matches!(ballot.verdict(&node.spec, &node.chain), Verdict::Abstain(Doubt::Stale)));
}

#[test]
fn a_cut_that_no_block_can_be_derived_from_is_invalid() {
    let rules = Rules { block_transfers_max: 1024, ..Rules::default() };
    let mut node = Node::among(1, rules, &[Amount(1_000_000); 3]);
    let fares = Vec::from_iter((0..1025).map(|id| node.payment(id, 2)));
    let offer = Offer::new(&node, node.top(), &fares);
    assert_eq!(vote(&mut node, &offer, ON_TIME), "batches derive: invalid Field(\"size\")");
}
