use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Finalize, Notarization, Notarize};
use commonware_cryptography::bls12381::primitives::group::G1;
use commonware_math::algebra::Additive;
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use tollway_protocol::{
    Absence, AccountId, Block, Certificate, ChainSpec, Entry, Finalization, GenesisError, Header,
    Height, Position, ProofError, ReceiptProof, StateSummary, decode, encode,
};

use crate::{
    blocks::{batch, block, transfer},
    committee::Committee,
};

/// For these slots of the second batch.
fn certificate(committee: &Committee, slots: &[u16]) -> Certificate {
    let block = block(&committee.spec);
    let held = block.batches()[1].transfers();
    let transfers = slots.iter().map(|&slot| held[usize::from(slot)]).collect();
    let inclusion = block.prove(committee.finality(block.header().clone()), 1, slots.to_vec());
    Certificate { transfers, inclusion }
}

#[test]
fn copies_of_a_blocks_proof_share_its_descendants() {
    let committee = Committee::new(0, 4);
    let header = block(&committee.spec).header().clone();
    let mut finality = committee.finality(child(&header));
    (finality.descendants, finality.header) = ([child(&header)].into(), header);
    assert_eq!(finality.clone().descendants.as_ptr(), finality.descendants.as_ptr());
}

fn child(parent: &Header) -> Header {
    Header { height: parent.height.next(), parent: parent.hash(), ..parent.clone() }
}

#[test]
fn a_certificate_gives_each_transfers_index_in_its_block() {
    let committee = Committee::new(0, 4);
    let certificate = certificate(&committee, &[0, 1, 3]);
    assert_eq!(certificate.transfers, [10, 12, 14].map(transfer));
    let positions = certificate.verify(&committee.spec).unwrap();
    assert_eq!(positions, [3, 4, 6].map(|index| Position { height: Height(5), index }));
}

#[test]
fn a_certificate_cut_down_to_one_transfer_is_the_one_that_a_node_would_make() {
    let committee = Committee::new(0, 4);
    let parent = committee.spec.genesis_header();
    for width in [1, 2, 7, 8, 37] {
        let batches = vec![(0, batch(0..width).into())];
        let block = Block::seal(&parent, 1, parent.time, parent.carried, batches, Vec::new());
        let (finality, held) = (committee.finality(block.header().clone()), &block.batches()[0]);
        let prove = |slots: Vec<u16>| Certificate {
            transfers: slots.iter().map(|&slot| held.transfers()[usize::from(slot)]).collect(),
            inclusion: block.prove(finality.clone(), 0, slots),
        };
        for step in 1..4 {
            let many = prove((0..u16::from(width)).step_by(step).collect());
            for slot in 0..=u16::from(width) {
                let position = Position { height: Height(1), index: slot.into() };
                let alone = many.inclusion.slots.contains(&slot).then(|| prove(vec![slot]));
                assert_eq!(many.only(position), alone);
                assert_eq!(many.only(Position { height: Height(2), ..position }), None);
            }
        }
    }
}

#[test]
fn a_transfer_that_its_lane_carried_and_the_block_refused_has_no_certificate() {
    let committee = Committee::new(0, 4);
    let mut forged = certificate(&committee, &[1]);
    forged.transfers = vec![transfer(11)];
    assert_eq!(forged.verify(&committee.spec), Err(ProofError::Path));

    // A true path, to the root that the lane's validator signed.
    let carried = batch(10..15);
    forged.inclusion.siblings = carried.tree().prove([1]);
    assert_eq!(forged.verify(&committee.spec), Err(ProofError::Path));
    forged.inclusion.entry = Entry { batch: carried.digest(), length: 5, ..forged.inclusion.entry };
    assert_eq!(forged.verify(&committee.spec), Err(ProofError::Path));
}

#[test]
fn no_bit_of_a_certificate_can_be_changed() {
    let committee = Committee::new(0, 4);
    let bytes = encode(&certificate(&committee, &[0, 2]));
    let verify = |bytes: &[u8]| decode::<Certificate>(bytes).ok()?.verify(&committee.spec).ok();
    assert!(verify(&bytes).is_some());
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(verify(&changed), None, "bit {bit}");
    }
}

#[test]
fn transfers_cannot_be_added_dropped_or_swapped() {
    let committee = Committee::new(0, 4);
    let honest = certificate(&committee, &[0, 2]);
    for numbers in [&[10, 13, 99][..], &[10], &[13, 10], &[]] {
        let transfers = numbers.iter().copied().map(transfer).collect();
        let changed = Certificate { transfers, ..honest.clone() };
        assert_eq!(changed.verify(&committee.spec), Err(ProofError::Path));
    }
}

#[test]
fn a_finalization_is_good_on_its_own_network_only() {
    let certificate = certificate(&Committee::new(0, 4), &[0]);
    assert_eq!(certificate.verify(&Committee::new(1, 4).spec), Err(ProofError::Finalization));
}

#[test]
fn a_finalized_descendant_proves_its_ancestors_and_no_other_block() {
    let committee = Committee::new(0, 4);
    let header = block(&committee.spec).header().clone();
    let (middle, last) = (child(&header), child(&child(&header)));
    let verify = |header: &Header, descendants: &[&Header]| {
        let mut finality = committee.finality(last.clone());
        finality.header = header.clone();
        finality.descendants = descendants.iter().copied().cloned().collect();
        finality.verify(&committee.spec).map(|header| header.height)
    };
    assert_eq!(verify(&header, &[&middle, &last]), Ok(Height(5)));
    let sibling = Header { view: 9, ..header.clone() };
    assert_eq!(verify(&sibling, &[&middle, &last]), Err(ProofError::Headers));
    for descendants in
        [&[&last][..], &[&middle], &[&last, &middle], &[&middle, &last, &child(&last)]]
    {
        assert_eq!(verify(&header, descendants), Err(ProofError::Headers));
    }
}

#[test]
fn it_takes_a_quorum_of_finalize_votes_and_notarize_votes_will_not_do() {
    let committee = Committee::new(0, 7);
    let spec = &committee.spec;
    let finality = committee.finality(spec.genesis_header());
    let proposal =
        spec.newest_epoch().decode_finalization(&finality.finalization).unwrap().proposal;
    let signers: Vec<_> =
        committee.secrets.iter().flat_map(|s| spec.newest_epoch().vote_signer(s)).collect();

    // By hand, since the engine assembles nothing short of a quorum.
    let signed_by = |count: usize| {
        let (mut bitmap, mut sum) = (0_u8, G1::zero());
        for signer in &signers[..count] {
            let attestation = Finalize::sign(signer, proposal.clone()).unwrap().attestation;
            bitmap |= 1 << usize::from(attestation.signer);
            sum += attestation.signature.get().unwrap();
        }
        let bytes = [&proposal.encode()[..], &7_u64.to_be_bytes(), &[bitmap], &sum.encode()];
        spec.newest_epoch().finalized(&Finalization(bytes.concat().into()))
    };
    assert_eq!(signed_by(5), Ok(finality.header.hash()));
    assert_eq!(signed_by(4), Err(ProofError::Finalization));

    let votes: Vec<_> = signers.iter().flat_map(|s| Notarize::sign(s, proposal.clone())).collect();
    let votes = non_empty![@votes.iter()];
    let notarization =
        Notarization::from_notarizes(spec.newest_epoch().vote_verifier(), votes, &Sequential);
    let passed_off = Finalization(notarization.unwrap().encode());
    assert!(spec.newest_epoch().decode_finalization(&passed_off).is_ok());
    assert_eq!(spec.newest_epoch().finalized(&passed_off), Err(ProofError::Finalization));
}

#[test]
fn a_receipt_is_proved_only_by_the_state_after_its_own_block() {
    let committee = Committee::new(0, 4);
    let spec = &committee.spec;
    let verify = |height, openings| {
        let mut header = spec.genesis_header();
        header.carried.height = Height(height);
        (header.carried.accounts, header.carried.openings) =
            (12, StateSummary::hash_openings(&[5, 7]));
        let (certificate, settlement) =
            (certificate(&committee, &[0, 2]), committee.finality(header));
        let receipts = ReceiptProof { certificate, settlement, openings }.verify(spec)?;
        Ok(receipts.iter().map(|receipt| (receipt.fee.0, receipt.opened)).collect::<Vec<_>>())
    };
    assert_eq!(verify(5, vec![5, 7]), Ok(vec![(1, None), (100, Some(AccountId(10)))]));
    assert_eq!(verify(5, vec![5]), Err(ProofError::State));
    assert_eq!(verify(6, vec![5, 7]), Err(ProofError::State));
}

#[test]
fn an_absence_binds_its_signer_its_transfers_and_its_network() {
    let Committee { spec, secrets } = Committee::new(0, 4);
    let transfers = [transfer(1), transfer(2)];
    let absence = Absence::sign(&spec, 2, &secrets[2].identity, &transfers);
    assert_eq!(absence.verify(&spec, &transfers), Ok(()));
    let verdicts = [
        absence.verify(&spec, &transfers[..1]),
        absence.verify(&Committee::new(1, 4).spec, &transfers),
        Absence { validator: 1, ..absence.clone() }.verify(&spec, &transfers),
        Absence { validator: 4, ..absence.clone() }.verify(&spec, &transfers),
    ];
    assert_eq!(verdicts, [Err(ProofError::Signer); 4]);
}

#[test]
fn a_genesis_with_a_borrowed_vote_key_or_a_repeated_validator_is_refused() {
    let honest = Committee::new(0, 4).spec.genesis().clone();
    let (mut borrowed, mut repeated) = (honest.clone(), honest.clone());
    borrowed.validators[3].vote_key = honest.validators[0].vote_key;
    borrowed.validators[3].possession = honest.validators[0].possession;
    repeated.validators[3] = honest.validators[0].clone();
    assert_eq!(ChainSpec::new(borrowed).err(), Some(GenesisError::Possession(3)));
    assert_eq!(ChainSpec::new(repeated).err(), Some(GenesisError::SharedKey));
}

#[test]
fn a_genesis_whose_blocks_cannot_hold_a_batch_from_every_lane_is_refused() {
    let mut genesis = Committee::new(0, 4).spec.genesis().clone();
    for (batches, error) in [(4, None), (3, Some(GenesisError::Range("block_batches_max")))] {
        genesis.rules.block_batches_max = batches;
        assert_eq!(ChainSpec::new(genesis.clone()).err(), error);
    }
}

#[test]
fn a_genesis_whose_floor_or_lanes_are_out_of_range_is_refused() {
    let mut genesis = Committee::new(0, 4).spec.genesis().clone();
    let cases = [
        (0, 4, None),
        (1_000_000, 5_000_000, None),
        (1_000_001, 4, Some("block_transfers_floor")),
        (0, 3, Some("lanes_transfers_max")),
        (0, 5_000_001, Some("lanes_transfers_max")),
    ];
    for (floor, lanes, field) in cases {
        (genesis.rules.block_transfers_floor, genesis.rules.lanes_transfers_max) = (floor, lanes);
        assert_eq!(ChainSpec::new(genesis.clone()).err(), field.map(GenesisError::Range));
    }
}
