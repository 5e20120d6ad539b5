//! Whatever a disk returns, including records whose checksums hold but whose bodies are damaged.

use tollway_protocol::{Hash, Height, Timestamp, encode};

use crate::{
    fuzz::{Samples, decode_exactly, fuzz},
    store::{
        edit::{Change, Commit, Contents, Edit},
        fingerprints::{self, Key, Table},
        index::Index,
        record::{Address, Append, Kind},
        segment::{SegmentName, salvage},
    },
};

const NAME: SegmentName = SegmentName { number: 3, salt: 0x5eed };
const SOMEWHERE: Address = Address { segment: 3, offset: 0, length: 40 };

fn edits(contents: Address, commit: Address) -> [Edit; 3] {
    let change = [
        Change::Stored { contents, segments: vec![NAME] },
        Change::Committed { commit, time: Timestamp(1000), transfers: 3 },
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
fn segments() {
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
fn catalogues() {
    fuzz("catalogues", &[encode(&edits(SOMEWHERE, SOMEWHERE).to_vec())], |bytes| {
        let Some(edits) = decode_exactly::<Vec<Edit>>(bytes) else { return false };
        let mut index = Index::default();
        index.set_segment(NAME, 4000, true);
        edits.iter().for_each(|edit| index.apply(edit));
        _ = (index.history(), index.height_at(Timestamp(1000)));
        index.window(Timestamp(0)..=Timestamp(2000));
        index.prune(Height(2));
        true
    });
}

#[test]
fn records_of_blocks_and_commits() {
    let samples = Samples::new();
    let valid = [contents(&samples, SOMEWHERE)];
    fuzz("records of blocks", &valid, |bytes| decode_exactly::<Contents>(bytes).is_some());
    let valid = [commit(&samples)];
    fuzz("records of commits", &valid, |bytes| decode_exactly::<Commit>(bytes).is_some());
}

#[test]
fn pages_of_fingerprints() {
    let samples = Samples::new();
    let probe = Key::new(1).probe(&samples.transfers()[0].transfer, 1);
    fuzz("pages of fingerprints", &fingerprints::build(&samples.block, 1), |page| {
        probe.entries(page) == Some(vec![0])
    });
}
