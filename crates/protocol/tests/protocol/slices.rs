use tollway_protocol::{
    Block, Certificate, ChainSpec, Finality, Header, Height, LaneTip, Position, ProofError,
    Proposed, Rules, Slice, Timestamp, Version,
};

use crate::{
    blocks::{batch, block, transfer},
    committee::Committee,
};

fn slice(spec: &ChainSpec) -> Slice {
    Slice::of(block(spec), 3)
}

#[test]
fn a_slice_is_never_taken_for_a_block_nor_a_block_for_a_slice() {
    let spec = Committee::new(0, 4).spec;
    let (block, slice) = (block(&spec), slice(&spec));
    assert_eq!((slice.header().slice(), slice.header().count()), (Some(3), 8));
    assert_eq!((block.header().slice(), block.header().count()), (None, 8));
    assert_eq!(slice.hash(), slice.header().hash());
    assert!(slice.compact().is_sound() && !slice.compact().is_whole());
    // All that a program which knows only whole blocks would check.
    assert_ne!(slice.header().lanes_root, LaneTip::root(&slice.compact().lanes));

    let batches = || block.batches().to_vec();
    assert!(Block::new(slice.compact().clone(), batches()).is_err());
    assert!(Slice::new(block.compact().clone(), batches()).is_err());
    assert!(matches!(Proposed::new(slice.compact().clone(), batches()), Ok(Proposed::Slice(_))));
    assert!(matches!(Proposed::new(block.compact().clone(), batches()), Ok(Proposed::Whole(_))));
}

#[test]
fn a_header_with_only_one_of_the_two_marks_is_neither() {
    let spec = Committee::new(0, 4).spec;
    let (block, slice) = (block(&spec), slice(&spec));
    for (counted, rooted) in [(block.header(), slice.header()), (slice.header(), block.header())] {
        let mut compact = block.compact().clone();
        compact.header = Header { lanes_root: rooted.lanes_root, ..counted.clone() };
        assert!(Proposed::new(compact, block.batches().to_vec()).is_err());
    }
}

#[test]
fn a_final_slice_proves_its_transfers_and_no_block() {
    let committee = Committee::new(0, 4);
    let (spec, slice) = (&committee.spec, slice(&committee.spec));
    let finality = committee.finality(slice.header().clone());
    let inclusion = slice.prove(finality.clone(), 1, vec![1]);
    let certificate = Certificate { transfers: vec![transfer(12)], inclusion };
    assert_eq!(certificate.verify(spec), Ok(vec![Position { height: Height(5), index: 4 }]));
    assert_eq!(finality.verify(spec), Err(ProofError::Slice));
    assert_eq!(finality.verify_by(spec.newest_epoch()), Err(ProofError::Slice));
}

#[test]
fn a_slice_neither_is_a_descendant_nor_has_one() {
    let committee = Committee::new(0, 4);
    let (spec, block, slice) = (&committee.spec, block(&committee.spec), slice(&committee.spec));
    for (lower, upper) in [(block.header(), slice.header()), (slice.header(), block.header())] {
        let child = Header { height: Height(6), parent: lower.hash(), ..upper.clone() };
        let finalization = committee.finality(child.clone()).finalization;
        let finality =
            Finality { header: lower.clone(), descendants: [child].into(), finalization };
        assert_eq!(finality.verify_prefix(spec), Err(ProofError::Slice));
    }
}

#[test]
fn a_slice_is_a_prefix_only_of_what_begins_with_its_entries_at_its_time() {
    let parent = Committee::new(0, 4).spec.genesis_header();
    let seal = |time, firsts: &[u8]| {
        let batches = firsts.iter().map(|&first| (0, batch(first..first + 2).into())).collect();
        Block::seal(&parent, 1, Timestamp(time), parent.carried, batches, Vec::new())
    };
    let slice = Slice::of(seal(8, &[0, 2]), 1);
    for (time, firsts, expected) in [
        (8, &[0, 2][..], true),
        (8, &[0, 2, 4], true),
        (8, &[0], false),
        (8, &[2, 0, 4], false),
        (9, &[0, 2, 4], false),
    ] {
        assert_eq!(slice.is_prefix_of(seal(time, firsts).compact()), expected, "{firsts:?}");
    }
}

#[test]
fn slices_are_evenly_spaced_before_their_blocks_time_and_need_their_version_and_a_lag() {
    let rules = Rules { version: Version::SLICES, ..Rules::default() };
    let due = |slice| rules.slice_time(Timestamp(1000), slice).0;
    assert_eq!([Some(2), Some(4), Some(6), None].map(due), [625, 750, 875, 1000]);
    let earlier = Rules { version: Version(Version::SLICES.0 - 1), ..rules };
    assert_eq!([rules, earlier, Rules { k: 0, ..rules }].map(|it| it.slices()), [8, 1, 1]);
}
