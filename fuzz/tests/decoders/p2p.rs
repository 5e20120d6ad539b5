//! What a peer sends, and the checks that it then goes through.

use bytes::Bytes;
use commonware_codec::{Copying, Decode, DecodeExt, Encode};
use commonware_consensus::simplex::types::{Certificate, Vote};
use commonware_cryptography::{certificate::Verifier, sha256::Digest};
use tollway_core::{
    history::{Claim, Code},
    sync::Progress,
};
use tollway_fuzz::{decode_exactly, fuzz};
use tollway_host::testing::{Samples, Testbed};
use tollway_ledger::Restore;
use tollway_p2p::{Numbered, Request, Response, SnapshotRequest, VoteReport};
use tollway_protocol::{
    Batch, Block, CompactBlock, Entry, Hash, Height, LaneTip, Signature, SignedHeight, VoteScheme,
    encode,
};

use super::{epochs, lanes};

#[test]
fn batches() {
    let samples = Samples::new();
    let valid = &samples.block.batches()[0];
    fuzz("batches", &[valid.bytes().to_vec()], |bytes| {
        let Ok(batch) = Batch::decode(bytes.to_vec().into()) else { return false };
        assert!(batch.transfers().iter().flat_map(encode).eq(bytes.iter().copied()));
        assert_eq!(batch.digest() == valid.digest(), bytes == valid.bytes());
        true
    });
}

/// Only the true entries and tips fit the true header. Others must do no harm under a header made for them.
#[test]
fn compact_blocks() {
    let Samples { block: valid, finality, .. } = Samples::new();
    fuzz("compact blocks", &[encode(valid.compact())], |bytes| {
        let Some(mut compact) = decode_exactly::<CompactBlock>(bytes) else { return false };
        let is_genuine = compact.header == *valid.header() && compact.is_whole();
        assert_eq!(is_genuine, compact == *valid.compact());
        compact.header.entries_root = Entry::tree(&compact.entries).root();
        compact.header.lanes_root = LaneTip::root(&compact.lanes);
        let Ok(block) = Block::new(compact, valid.batches().to_vec()) else { return false };
        assert!(block.transfers().eq(valid.transfers()));
        for index in 0..valid.header().transfers {
            let place = block.locate(index);
            assert!(place.is_some() || !is_genuine);
            if let Some((number, slot)) = place {
                let proof = block.prove(finality.clone(), number, vec![slot]);
                assert_eq!(proof.entry.index_of(slot), Some(index));
            }
        }
        true
    });
}

pub fn sample_requests() -> Vec<Request> {
    vec![
        Request::CompactBlock(Hash::ZERO, Some(Height(3))),
        Request::Batches { block: Hash::ZERO, height: Height(3), wanted: vec![0, 1] },
        Request::Cut(3),
        Request::Headers { top: Height(9), count: 3 },
        Request::VoteReport,
        Request::Progress,
        Request::SignedHeight(Hash::ZERO),
        Request::FirstBlock,
        Request::Choice,
        Request::Compare(Box::new(Samples::new().finality)),
        Request::Holdings,
        Request::ManifestHash(Height(3), Code::among(4)),
        Request::Manifest(Height(3), Code::among(4)),
        Request::Stripe { height: Height(3), code: Code::among(7), number: 1 },
        Request::Finalizations { first: Height(3), count: 2 },
        Request::EnteredView,
        Request::Links,
        Request::OneChain([(Height(3), Hash::ZERO), (Height(9), Hash::ZERO)]),
        Request::WriteSet { block: Hash::ZERO, offset: 1, length: 2 },
        Request::Ancestors { top: Height(3), count: 2 },
        Request::Snapshot(SnapshotRequest::Offers),
        Request::Snapshot(SnapshotRequest::Chunk { height: Height(9), number: 1 }),
        Request::Record(epochs::sample().1.signed.into()),
    ]
}

#[test]
fn requests() {
    let numbered = |body| encode(&Numbered { number: 1, body });
    let valid = Vec::from_iter(sample_requests().into_iter().map(numbered));
    fuzz("requests", &valid, |bytes| decode_exactly::<Numbered<Request>>(bytes).is_some());
}

pub fn sample_responses() -> Vec<Response> {
    let (_, boundary) = epochs::sample();
    let Samples { block, finality, .. } = Samples::new();
    let (tip, bytes) = (Some(finality.finalization.clone()), Bytes::from_static(b"checked later"));
    vec![
        Response::CompactBlock(block.compact().clone()),
        Response::Batches(vec![bytes.clone(), Bytes::new()]),
        Response::WriteSet(bytes.clone()),
        Response::Links { committee: 1, answering: vec![true, false], is_clock_behind: false },
        Response::Headers(vec![(block.header().clone(), tip.clone())]),
        Response::Choice { finalization: tip.clone(), vote: Some(bytes.clone()) },
        Response::VoteReport(VoteReport {
            tip,
            evidence: vec![bytes.clone()],
            ..VoteReport::default()
        }),
        Response::Progress(Progress {
            voted: Height(9),
            committed: Height(8),
            is_voting: true,
            strikes: 7,
        }),
        Response::Compared(Box::new(finality.clone())),
        Response::Holdings(Claim {
            blocks: vec![(Height(3), Height(9))],
            shares: vec![(Code::among(4), Height(1), Height(2))],
        }),
        Response::SignedHeight(SignedHeight {
            validator: 1,
            voted: Height(9),
            signature: Signature([0; 64]),
        }),
        Response::EnteredView(3),
        Response::Finalizations(vec![(Height(3), finality.finalization.clone())]),
        Response::Change(boundary.signed.clone().into()),
        Response::Boundary(boundary.into()),
        Response::Offers(vec![finality]),
        Response::Chunk(bytes),
        Response::Cut(Box::new(lanes::cut(&Samples::new()))),
    ]
}

#[test]
fn responses() {
    let valid = Vec::from_iter(sample_responses().iter().map(encode));
    fuzz("responses", &valid, |bytes| decode_exactly::<Response>(bytes).is_some());
}

#[test]
fn chunks_of_snapshots() {
    let Samples { after, key, before, spec, .. } = Samples::new();
    let keys = key.public().0.repeat(before.accounts() as usize);
    let restore = Restore::new(*after.summary(), spec.genesis().rules.version, keys.into());
    let valid: Vec<_> = (0..after.chunks()).map(|n| after.chunk(n).unwrap().to_vec()).collect();
    fuzz("chunks of snapshots", &valid, |bytes| {
        for number in 0..=after.chunks() {
            let is_genuine = valid.get(number as usize).is_some_and(|valid| valid == bytes);
            assert_eq!(restore.check(number, bytes.to_vec().into()).is_ok(), is_genuine);
        }
        valid.iter().any(|valid| valid == bytes)
    });
}

#[test]
fn votes_and_their_certificates() {
    Testbed::run(4, 1, async |testbed| {
        let votes: [Vote<VoteScheme, Digest>; _] = [
            Vote::Notarize(testbed.notarize(0, 3)),
            Vote::Nullify(testbed.nullify(1, 3)),
            Vote::Finalize(testbed.finalize(2, 3)),
        ];
        fuzz("votes", &votes.map(|vote| vote.encode().to_vec()), |bytes| {
            Vote::<VoteScheme, Digest>::decode(Copying(bytes)).is_ok()
        });

        let certificates = [
            Certificate::Notarization(testbed.notarization(&[0, 1, 2], 3)),
            Certificate::Nullification(testbed.nullification(&[1, 2, 3], 3)),
            Certificate::Finalization(testbed.finalization(3, Hash::ZERO)),
        ];
        let bounds =
            testbed.spec.epoch_at(Height::GENESIS).vote_verifier().certificate_codec_config();
        fuzz("certificates of votes", &certificates.map(|one| one.encode().to_vec()), |bytes| {
            Certificate::<VoteScheme, Digest>::decode_cfg(Copying(bytes), &bounds).is_ok()
        });
    });
}
