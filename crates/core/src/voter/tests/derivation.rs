//! The block that follows from a parent, a time and the batches that a cut names.

use super::*;

const LANES: usize = 3;

fn node() -> Node {
    let rules = Rules { block_transfers_max: 1024, ..Rules::default() };
    Node::among(LANES, rules, &[Amount(BALANCE); 3])
}

/// For each lane, batches that follow on from the last committed block.
fn named(node: &Node, birth: Timestamp, lanes: [&[&[SignedTransfer]]; LANES]) -> Named {
    let run = |(lane, batches): (usize, &[&[SignedTransfer]])| {
        let mut tip = node.block(node.top()).compact().lane(lane);
        Vec::from_iter(batches.iter().map(|transfers| {
            let header = node.batch(lane, tip, birth, transfers).signed.header;
            tip = header.tip();
            (header, Arc::new(Batch::new(transfers)))
        }))
    };
    Named(lanes.into_iter().enumerate().map(run).collect())
}

/// The child of the last committed block, and how many transfers were refused.
fn derived(node: &Node, named: &Named) -> Result<(ValidBlock, usize), Objection> {
    let parent = node.block(node.top());
    let cut = node.cut(node.top(), parent.header().view + 1, &[], &[]);
    let body = derive(&node.reserve(), &parent.into(), cut.time, named)?;
    Ok((body.seal(&cut).into_whole().unwrap(), body.refused))
}

fn commit(node: &mut Node, named: &Named) -> Arc<Block> {
    let (valid, _) = derived(node, named).unwrap();
    node.finalize(&valid);
    node.execute_all();
    valid.block
}

fn contents(block: &Block) -> Vec<(u16, &[SignedTransfer])> {
    block.parts().map(|(entry, batch)| (entry.lane, batch.transfers())).collect()
}

#[test]
fn each_block_starts_from_the_next_lane_which_wins_a_race_for_the_same_transfer() {
    let mut node = node();
    for (id, order) in [(10, [1, 2, 0]), (20, [2, 0, 1]), (30, [0, 1, 2])] {
        let raced = node.payment(id, 2);
        let [a, b, c] = [1, 2, 3].map(|lane| [raced, node.payment(id + lane, 2)]);
        let named = named(&node, Timestamp(0), [&[&a], &[&b], &[&c]]);
        let block = commit(&mut node, &named);
        let lengths = contents(&block).into_iter().map(|(lane, transfers)| (lane, transfers.len()));
        assert!(lengths.eq(order.into_iter().zip([2, 1, 1])), "{:?}", contents(&block));
    }
}

#[test]
fn junk_and_copies_are_left_out_and_reserve_nothing() {
    let mut node = node();
    let ordered = node.payment(9, 10);
    node.commit_next(&[ordered]);
    let [first, second, third] = [1, 2, 3].map(|id| node.payment(id, 30));
    let expired = node.sign(Transfer { expires_at: Timestamp(999), ..node.payment(4, 2).transfer });
    let (too_much, same_id) = (node.payment(5, 61), node.payment(2, 3));
    let batches: [&[_]; 3] =
        [&[ordered, first, too_much], &[second], &[first, expired, third, same_id]];
    let named = named(&node, Timestamp(0), [&batches, &[], &[]]);

    let (valid, refused) = derived(&node, &named).unwrap();
    assert_eq!(contents(&valid.block), [(0, &[first][..]), (0, &[second]), (0, &[third])]);
    assert_eq!((valid.block.header().transfers, valid.summary.transfers(), refused), (3, 3, 5));
    node.finalize(&valid);
    assert_eq!(node.reserve().available(AccountId(1)), Some(Amount::ZERO));
}

#[test]
fn a_new_key_is_judged_by_what_its_batch_knows_and_is_not_checked_again() {
    let rules = Rules { opening_fee: Amount(1), ..Rules::default() };
    let node = Node::among(LANES, rules, &[Amount(BALANCE); 3]);
    let to = tollway_protocol::Payee::New(tollway_protocol::PublicKey([0; 32]));
    let opening = node.sign(Transfer { to, ..node.payment(1, 2).transfer });
    let mut named = named(&node, Timestamp(0), [&[&[opening]], &[], &[]]);
    assert_eq!(derived(&node, &named).unwrap().1, 1);

    // Only a look at the key would show that this is false.
    named.0[0][0].1 = Batch::new(&[opening]).with_sound_keys().into();
    assert_eq!(derived(&node, &named).unwrap().1, 0);
}

#[test]
fn a_wholly_refused_batch_has_no_entry_and_still_moves_its_lane() {
    let mut node = node();
    let (junk, fare) = ([node.payment(1, BALANCE + 1)], [node.payment(2, 2)]);
    let first = named(&node, Timestamp(0), [&[&junk], &[&junk, &fare, &junk], &[]]);
    let tips = [first.0[0][0].0.tip(), first.0[1][2].0.tip(), LaneTip::default()];
    let block = commit(&mut node, &first);
    assert_eq!((contents(&block), &block.compact().lanes[..]), (vec![(1, &fare[..])], &tips[..]));

    let nothing = named(&node, Timestamp(0), [&[]; LANES]);
    assert_eq!(commit(&mut node, &nothing).compact().lanes, tips);
}

#[test]
fn a_batch_may_be_named_from_its_birth_until_just_before_a_lifetime_later_by_the_parents_time() {
    let mut node = node();
    for _ in 0..10 {
        node.commit_next(&[]);
        node.execute_all();
    }
    let fares = [1, 2].map(|id| [node.payment(id, 2)]);
    for (birth, is_live) in [(5001, false), (5000, true), (1001, true), (1000, false)] {
        let alone = named(&node, Timestamp(birth), [&[], &[], &[&fares[0]]]);
        let mut second = named(&node, Timestamp(5000), [&[&fares[0], &fares[1]], &[], &[]]);
        second.0[0][1].0.birth = Timestamp(birth);
        for named in [alone, second] {
            let expected = if is_live { None } else { Some(Fault::Birth.into()) };
            assert_eq!(derived(&node, &named).err(), expected, "born at {birth}");
        }
    }
}

#[test]
fn batches_must_follow_on_from_the_very_tip_that_the_parent_has() {
    let mut node = node();
    let [a, b, c] = [1, 2, 3].map(|id| [node.payment(id, 2)]);
    let [taken, rival] = [a, b].map(|first| named(&node, Timestamp(0), [&[], &[&first, &c], &[]]));
    let part =
        |named: &Named, index: usize| Named(vec![vec![], vec![named.0[1][index].clone()], vec![]]);
    let link = Some(Fault::Link.into());
    assert_eq!(derived(&node, &part(&taken, 1)).err(), link, "one is skipped");
    commit(&mut node, &part(&taken, 0));
    assert_eq!(derived(&node, &taken).err(), link, "one is named twice");
    assert_eq!(derived(&node, &part(&rival, 1)).err(), link, "it follows another version");
    assert_eq!(derived(&node, &part(&taken, 1)).err(), None);
}

/// A cut may name half as much again as a block may hold. Otherwise a leader could have every node judge any amount of junk.
#[test]
fn refused_transfers_count_towards_a_blocks_size() {
    let node = node();
    let copies = [node.payment(1, 2); 769];
    for (length, expected) in [(768, Ok(1535)), (769, Err(Fault::Field("size").into()))] {
        let named = named(&node, Timestamp(0), [&[&copies[..768]], &[], &[&copies[..length]]]);
        assert_eq!(derived(&node, &named).map(|(_, refused)| refused), expected);
    }
}

#[test]
fn a_block_admits_no_more_than_the_largest_size() {
    let rules = Rules { block_transfers_max: 1024, ..Rules::default() };
    let node = Node::among(LANES, rules, &[Amount(1_000_000); 3]);
    let fares = Vec::from_iter((0..1025).map(|id| node.payment(id, 2)));
    for (end, expected) in [(1024, Ok(12)), (1025, Err(Fault::Field("size").into()))] {
        let named = named(&node, Timestamp(0), [&[&fares[..512]], &[], &[&fares[500..end]]]);
        assert_eq!(derived(&node, &named).map(|(_, refused)| refused), expected);
    }
}

#[test]
fn batches_that_were_looked_up_ahead_make_the_same_block_and_only_on_the_same_parent() {
    let mut node = node();
    let [first, second, third] = [1, 2, 3].map(|id| node.payment(id, 40));
    let lanes: [&[&[_]]; LANES] = [&[&[third]], &[&[first], &[first, second]], &[]];
    let batches = [&[first, second][..], &[third]].map(|it| Arc::new(Batch::new(it)));
    let ahead = Lookups::of(node.reserve(), &batches);
    let knowing = |node: &Node| {
        let (named, parent) = (named(node, Timestamp(0), lanes), node.block(node.top()));
        let cut = node.cut(node.top(), parent.header().view + 1, &[], &[]);
        let body = derive_knowing(&ahead, &node.reserve(), &parent.into(), cut.time, &named);
        let valid = body.unwrap().seal(&cut).into_whole().unwrap();
        assert_eq!(valid.block.hash(), derived(node, &named).unwrap().0.block.hash());
        valid.block.header().transfers
    };
    assert!(ahead.get(&node.reserve(), &batches[0]).is_some());
    assert_eq!(knowing(&node), 2);

    // The look-ups know nothing of this block, which takes an id and all of the money.
    node.commit_next(&[node.payment(2, BALANCE)]);
    assert!(ahead.get(&node.reserve(), &batches[0]).is_none());
    assert_eq!(knowing(&node), 0);
}
