use std::{ops::Range, sync::Arc};

use tollway_protocol::{
    AccountId, Amount, Batch, Block, ChainSpec, CompactBlock, Entry, Hash, Header, Height, LaneTip,
    Payee, PublicKey, Signature, SignedTransfer, StateSummary, Timestamp, Transfer, TransferId,
};

use crate::committee::Committee;

/// Transfer 13 opens an account. A certificate vouches for bytes, so none needs a real signature.
pub fn transfer(number: u8) -> SignedTransfer {
    let to =
        if number == 13 { Payee::New(PublicKey([9; 32])) } else { Payee::Account(AccountId(2)) };
    let (from, amount, fee_limit) = (AccountId(1), Amount(5), Amount(100));
    let (id, expires_at) = (TransferId([number; 16]), Timestamp(9));
    let transfer = Transfer { from, to, amount, fee_limit, id, expires_at };
    SignedTransfer { transfer, signature: Signature([number; 64]) }
}

pub fn batch(numbers: Range<u8>) -> Batch {
    Batch::new(&numbers.map(transfer).collect::<Vec<_>>())
}

fn parent(spec: &ChainSpec) -> Header {
    Header { height: Height(4), ..spec.genesis_header() }
}

fn carried(spec: &ChainSpec) -> StateSummary {
    StateSummary { height: Height(2), ..spec.genesis().state }
}

fn tips() -> Vec<LaneTip> {
    [6, 0, 7, 8].map(|number| LaneTip { number, hash: Hash([number as u8; 32]) }).into()
}

/// Block 5: transfers 0 to 2 from lane 2, then 10 to 14 without 11 from lane 3, then 20 from lane 0.
pub fn block(spec: &ChainSpec) -> Block {
    let batches = [(2, batch(0..3)), (3, batch(10..15).without(&[1]).unwrap()), (0, batch(20..21))];
    let batches = batches.map(|(lane, batch)| (lane, Arc::new(batch))).into();
    Block::seal(&parent(spec), 7, Timestamp(8), carried(spec), batches, tips())
}

#[test]
fn a_batch_without_some_slots_is_the_batch_of_the_rest() {
    let cases: [(&[usize], &[u8]); 6] = [
        (&[], &[10, 11, 12, 13, 14]),
        (&[0], &[11, 12, 13, 14]),
        (&[4], &[10, 11, 12, 13]),
        (&[1, 2], &[10, 13, 14]),
        (&[0, 1, 3, 4], &[12]),
        (&[3, 5], &[10, 11, 12, 14]),
    ];
    for (slots, rest) in cases {
        let rest: Vec<_> = rest.iter().copied().map(transfer).collect();
        let (smaller, expected) = (batch(10..15).without(slots).unwrap(), Batch::new(&rest));
        assert_eq!(smaller.transfers(), rest);
        assert_eq!((smaller.digest(), smaller.bytes()), (expected.digest(), expected.bytes()));
    }
    assert!(batch(10..15).without(&[0, 1, 2, 3, 4]).is_none());
}

#[test]
fn a_sealed_block_follows_its_parent_and_numbers_its_transfers_without_gaps() {
    let spec = Committee::new(0, 4).spec;
    let block = block(&spec);
    let entry = |number: usize, lane, length, first_index| Entry {
        lane,
        batch: block.batches()[number].digest(),
        length,
        first_index,
    };
    let entries = vec![entry(0, 2, 3, 0), entry(1, 3, 4, 3), entry(2, 0, 1, 7)];
    let header = Header {
        height: Height(5),
        view: 7,
        parent: parent(&spec).hash(),
        time: Timestamp(8),
        transfers: 8,
        entries: 3,
        entries_root: Entry::tree(&entries).root(),
        lanes: 4,
        lanes_root: LaneTip::root(&tips()),
        carried: carried(&spec),
    };
    assert_eq!(block.hash(), header.hash());
    assert_eq!(*block.compact(), CompactBlock { header, entries, lanes: tips() });
    assert!(block.transfers().copied().eq([0, 1, 2, 10, 12, 13, 14, 20].map(transfer)));
}

#[test]
fn every_index_has_one_entry_and_slot_and_none_is_past_the_end() {
    let block = block(&Committee::new(0, 4).spec);
    let places = [(0, 0), (0, 1), (0, 2), (1, 0), (1, 1), (1, 2), (1, 3), (2, 0)];
    let entries = &block.compact().entries;
    for (index, (number, slot)) in (0..).zip(places) {
        assert_eq!(block.locate(index), Some((number, slot)));
        assert_eq!(entries[number].index_of(slot), Some(index));
    }
    // The second would be slot 0 of the last entry, if it were cut to 16 bits.
    for index in [8, 7 + (1 << 16), u32::MAX] {
        assert_eq!(block.locate(index), None);
    }
    assert_eq!(entries[1].index_of(4), None);
    assert_eq!(Entry { first_index: u32::MAX, ..entries[1].clone() }.index_of(1), None);
}

#[test]
fn a_block_with_no_transfers_still_commits_to_its_tips() {
    let spec = Committee::new(0, 4).spec;
    let seal = |tips| Block::seal(&parent(&spec), 7, Timestamp(8), carried(&spec), vec![], tips);
    let empty = seal(tips());
    assert!(empty.compact().is_whole());
    assert_eq!((empty.header().entries_root, empty.locate(0)), (Hash::ZERO, None));
    assert_ne!(empty.hash(), seal(vec![LaneTip::default(); 4]).hash());
}

#[test]
fn genesis_lists_no_tips_and_all_its_lanes_are_empty() {
    let spec = Committee::new(0, 4).spec;
    let genesis = CompactBlock { header: spec.genesis_header(), entries: vec![], lanes: vec![] };
    assert!(genesis.is_whole());
    assert_eq!(genesis.lane(3), LaneTip { number: 0, hash: Hash::ZERO });
    assert_eq!(block(&spec).compact().lane(3), tips()[3]);
}

/// Whether the block is still accepted after `tamper`, with its batches and without them alike.
fn is_accepted(tamper: fn(&mut CompactBlock)) -> bool {
    let block = block(&Committee::new(0, 4).spec);
    let mut compact = block.compact().clone();
    tamper(&mut compact);
    let is_whole = compact.is_whole();
    let joined = Block::new(compact, block.batches().to_vec());
    assert_eq!(joined.is_ok(), is_whole);
    if let Ok(joined) = joined {
        assert_eq!(joined.hash(), joined.header().hash());
    }
    is_whole
}

#[test]
fn a_compact_block_whose_header_and_entries_disagree_is_refused() {
    assert!(is_accepted(|_| ()));
    assert!(!is_accepted(|compact| compact.header.entries += 1));
    assert!(!is_accepted(|compact| compact.header.entries_root = Hash::ZERO));
    assert!(!is_accepted(|compact| compact.entries[1].first_index += 1));
    assert!(!is_accepted(|compact| compact.entries[1].length += 1));
    assert!(!is_accepted(|compact| compact.entries[1].lane = 1));
}

#[test]
fn tips_that_the_header_does_not_commit_to_are_refused() {
    assert!(!is_accepted(|compact| compact.header.lanes += 1));
    assert!(!is_accepted(|compact| compact.header.lanes_root = Hash::ZERO));
    assert!(!is_accepted(|compact| compact.lanes[1].number += 1));
    assert!(!is_accepted(|compact| compact.lanes[2].hash = Hash::ZERO));
    assert!(!is_accepted(|compact| compact.lanes.swap(0, 3)));
    assert!(!is_accepted(|compact| compact.lanes.push(LaneTip::default())));
    assert!(!is_accepted(|compact| compact.lanes.truncate(3)));
    assert!(!is_accepted(|compact| compact.lanes.clear()));
}

#[test]
fn a_block_is_joined_only_to_the_batches_that_its_entries_name() {
    let block = block(&Committee::new(0, 4).spec);
    let [first, second, third] = block.batches() else { unreachable!("it has three") };
    let (before_refusals, of_equal_length) = (Arc::new(batch(10..15)), Arc::new(batch(10..14)));
    for batches in [
        &[first, second][..],
        &[first, second, third, third],
        &[second, first, third],
        &[first, &before_refusals, third],
        &[first, &of_equal_length, third],
    ] {
        let batches = batches.iter().copied().cloned().collect();
        assert!(Block::new(block.compact().clone(), batches).is_err());
    }

    // The header commits to this entry, but its batch has one transfer.
    let mut compact = block.compact().clone();
    compact.entries[2].length = 2;
    compact.header.entries_root = Entry::tree(&compact.entries).root();
    assert!(compact.is_whole());
    assert!(Block::new(compact, block.batches().to_vec()).is_err());
}
