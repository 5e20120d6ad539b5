//! The decoders, fed whatever a disk might return, including damaged bodies whose checksums hold.

use proptest::{collection::vec, prelude::*, sample::Index};
use tollway_fuzz::{decode_exactly, fuzz, repeatable};
use tollway_host::testing::Samples;
use tollway_protocol::{Hash, Height, Timestamp, encode};

use crate::{
    edit::{Change, Edit},
    fingerprints::{self, Key, Table},
    index,
    name::SegmentName,
    record::{Address, Append, Commit, Contents, Kind, Raw, scan},
    segment::salvage,
};

const NAME: SegmentName = SegmentName { number: 3, salt: 0x5eed };
const SOMEWHERE: Address = Address { segment: 3, offset: 0, length: 40 };
const KINDS: [Kind; 5] = [Kind::Batch, Kind::Contents, Kind::Commit, Kind::Page, Kind::Edit];

fn records() -> impl Strategy<Value = Vec<(Kind, Vec<u8>)>> {
    vec((proptest::sample::select(&KINDS[..]), vec(any::<u8>(), 0..120)), 1..12)
}

fn write(name: SegmentName, records: &[(Kind, Vec<u8>)]) -> (Vec<u8>, Vec<Address>) {
    let mut append = Append::new(name, 0);
    let addresses = records.iter().map(|(kind, body)| append.push(*kind, body.clone())).collect();
    (append.into_parts().concat(), addresses)
}

proptest! {
    #![proptest_config(repeatable(256))]

    #[test]
    fn a_scan_finds_exactly_the_records_that_damage_spared(
        salt: u64,
        records in records(),
        smears in vec((any::<Index>(), vec(any::<u8>(), 1..30)), 0..4),
        kept in prop::option::of(any::<Index>()),
    ) {
        let name = SegmentName { salt, ..NAME };
        let (written, addresses) = write(name, &records);
        let mut bytes = written.clone();
        for (at, smear) in smears {
            let at = at.index(bytes.len());
            bytes[at..].iter_mut().zip(smear).for_each(|(byte, smear)| *byte = smear);
        }
        bytes.truncate(kept.map_or(written.len(), |kept| kept.index(written.len())));
        let is_spared = |at: &Address| bytes.get(at.range()) == written.get(at.range());
        let spared: Vec<_> = addresses.into_iter().filter(is_spared).collect();
        prop_assert_eq!(scan(name, &bytes).map(|found| found.address).collect::<Vec<_>>(), spared);
    }

    #[test]
    fn a_record_reads_only_as_its_own_kind_in_its_own_place_with_every_bit_right(
        salt: u64,
        body in vec(any::<u8>(), 0..40),
    ) {
        let (bytes, _) = write(SegmentName { number: 0, salt }, &[(Kind::Batch, body.clone())]);
        let raw = |salt, offset, bytes: &[u8]| Raw { salt, offset, bytes: bytes.to_vec().into() };
        prop_assert_eq!(raw(salt, 0, &bytes).body(Kind::Batch), Some(body.into()));
        prop_assert_eq!(raw(salt, 0, &bytes).body(Kind::Edit), None);
        prop_assert_eq!(raw(salt, 1, &bytes).body(Kind::Batch), None);
        prop_assert_eq!(raw(!salt, 0, &bytes).body(Kind::Batch), None);
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            prop_assert_eq!(raw(salt, 0, &flipped).body(Kind::Batch), None);
            prop_assert_eq!(raw(salt, 0, &bytes[..bit / 8]).body(Kind::Batch), None);
        }
    }

    #[test]
    fn well_framed_nonsense_yields_no_block(salt: u64, mut records in records(), target: Index) {
        let name = SegmentName { salt, ..NAME };
        let contents = *target.get(&write(name, &records).1);
        let change = Change::Stored { contents, segments: vec![name] };
        records.push((Kind::Edit, encode(&Edit { height: Height(1), block: Hash::ZERO, change })));
        let edits = salvage(name, &write(name, &records).0);
        let is_block = |edit: &Edit| matches!(edit.change, Change::Stored { .. });
        prop_assert!(!edits.iter().any(is_block));
    }
}

#[test]
fn a_record_planted_in_a_batch_is_not_found_when_the_frame_around_it_is_lost() {
    let name = SegmentName { number: 0, salt: 0x5eed_5eed_5eed };
    let plant = |salt| {
        let (_, outer) = write(name, &[(Kind::Batch, Vec::new())]);
        let mut inner = Append::new(SegmentName { salt, ..name }, outer[0].length);
        let commit = inner.push(Kind::Commit, Vec::new());
        let change =
            Change::Committed { commit, time: Timestamp(0), transfers: 0, has_finalization: true };
        inner.push(Kind::Edit, encode(&Edit { height: Height(9), block: Hash::ZERO, change }));
        let (mut bytes, _) = write(name, &[(Kind::Batch, inner.into_parts().concat())]);
        bytes[0] ^= 1;
        salvage(name, &bytes).len()
    };
    assert_eq!(plant(name.salt), 1, "only the salt stands in the way");
    assert_eq!(plant(0), 0);
}

fn edits(contents: Address, commit: Address) -> [Edit; 3] {
    let change = [
        Change::Stored { contents, segments: vec![NAME] },
        Change::Committed { commit, time: Timestamp(1000), transfers: 3, has_finalization: true },
        Change::Fingerprinted(Table { pages: commit, seed: 1 }),
    ];
    change.map(|change| Edit { height: Height(1), block: Hash::ZERO, change })
}

fn contents(samples: &Samples, batch: Address) -> Vec<u8> {
    encode(&Contents { compact: samples.block.compact().clone(), batches: vec![batch; 2] })
}

fn commit(Samples { finality, .. }: &Samples) -> Vec<u8> {
    let finalization = Some(finality.finalization.clone());
    encode(&Commit { header: finality.header.clone(), finalization })
}

#[test]
fn fuzzed_segments() {
    let (samples, mut append) = (Samples::new(), Append::new(NAME, 0));
    let batch = append.push(Kind::Batch, samples.block.batches()[1].bytes().clone());
    let stored = append.push(Kind::Contents, contents(&samples, batch));
    let written = edits(stored, append.push(Kind::Commit, commit(&samples)));
    written.iter().for_each(|edit| _ = append.push(Kind::Edit, encode(edit)));
    fuzz("segments", &[append.into_parts().concat()], |bytes| {
        let salvaged = salvage(NAME, bytes);
        assert!(salvaged.iter().all(|edit| written.contains(edit)));
        salvaged == written
    });
}

#[test]
fn fuzzed_catalogues() {
    fuzz("catalogues", &[encode(&edits(SOMEWHERE, SOMEWHERE).to_vec())], |bytes| {
        let Some(edits) = decode_exactly::<Vec<Edit>>(bytes) else { return false };
        let mut index = index::Index::new(crate::Sizes::REAL.paging);
        index.set_segment(NAME, 4000, true);
        edits.iter().for_each(|edit| index.apply(edit));
        _ = (index.history(), index.height_at(Timestamp(1000)));
        index.window(Timestamp(0)..=Timestamp(2000));
        index.prune(Height::GENESIS..Height(2));
        true
    });
}

#[test]
fn fuzzed_records_of_blocks_and_commits() {
    let samples = Samples::new();
    let valid = [contents(&samples, SOMEWHERE)];
    fuzz("records of blocks", &valid, |bytes| decode_exactly::<Contents>(bytes).is_some());
    let valid = [commit(&samples)];
    fuzz("records of commits", &valid, |bytes| decode_exactly::<Commit>(bytes).is_some());
}

#[test]
fn fuzzed_pages_of_fingerprints() {
    let samples = Samples::new();
    let probe = Key::new(1).probe(&samples.transfers()[0].transfer, 1);
    fuzz("pages of fingerprints", &fingerprints::build(&samples.block, 1), |page| {
        probe.entries(page) == Some(vec![0])
    });
}
