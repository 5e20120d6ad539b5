use std::sync::Arc;

use commonware_codec::Encode;
use commonware_consensus::simplex::types::{Finalize, Notarization, Notarize};
use commonware_cryptography::bls12381::primitives::group::G1;
use commonware_math::algebra::Additive;
use commonware_parallel::Sequential;
use commonware_utils::non_empty;
use tollway_protocol::{
    Absence, AccountId, Amount, Batch, Block, Certificate, ChainSpec, CompactBlock, Entry,
    Finalization, GenesisError, Hash, Header, Height, Payee, Position, ProofError, PublicKey,
    ReceiptProof, Signature, SignedTransfer, StateSummary, Timestamp, Transfer, TransferId, decode,
    encode, limits::BLOCK_OMISSIONS_FREE,
};

use crate::committee::Committee;

/// Transfer 13 opens an account. A certificate vouches for bytes, so none needs a real signature.
fn transfer(number: u8) -> SignedTransfer {
    let to =
        if number == 13 { Payee::New(PublicKey([9; 32])) } else { Payee::Account(AccountId(2)) };
    let (from, amount, fee_limit) = (AccountId(1), Amount(5), Amount(100));
    let (id, expires_at) = (TransferId([number; 16]), Timestamp(9));
    let transfer = Transfer { from, to, amount, fee_limit, id, expires_at };
    SignedTransfer { transfer, signature: Signature([number; 64]) }
}

/// Block 5: transfers 0 to 2, then 10 to 14 without 11, then 20.
fn block(spec: &ChainSpec) -> Block {
    let batch =
        |numbers: std::ops::Range<u8>| Batch::new(&numbers.map(transfer).collect::<Vec<_>>());
    let batches = [0..3, 10..15, 20..21].map(batch);
    let entries = Entry::list(batches.iter().zip([vec![], vec![1], vec![]]));
    let header = Header {
        height: Height(5),
        transfers: 8,
        entries: 3,
        entries_root: Entry::tree(&entries).root(),
        ..spec.genesis_header()
    };
    Block::new(CompactBlock { header, entries }, batches.map(Arc::new).into()).unwrap()
}

/// For these slots of the second batch.
fn certificate(committee: &Committee, slots: &[u16]) -> Certificate {
    let block = block(&committee.spec);
    let transfers = slots.iter().map(|&slot| transfer(10 + slot as u8)).collect();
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
fn a_certificate_gives_positions_that_skip_what_was_omitted() {
    let committee = Committee::new(0, 4);
    let positions = certificate(&committee, &[0, 2, 4]).verify(&committee.spec).unwrap();
    assert_eq!(positions, [3, 4, 6].map(|index| Position { height: Height(5), index }));
    let block = block(&committee.spec);
    assert_eq!([3, 4, 6].map(|index| block.locate(index).unwrap()), [(1, 0), (1, 2), (1, 4)]);
    assert_eq!(block.locate(8), None);
}

#[test]
fn an_omitted_transfer_has_no_certificate() {
    let committee = Committee::new(0, 4);
    let mut certificate = certificate(&committee, &[1]);
    assert_eq!(certificate.verify(&committee.spec), Err(ProofError::Omitted));
    certificate.inclusion.entry.omitted.clear();
    assert_eq!(certificate.verify(&committee.spec), Err(ProofError::Path));
}

#[test]
fn no_bit_of_a_certificate_can_be_changed() {
    let committee = Committee::new(0, 4);
    let bytes = encode(&certificate(&committee, &[0, 3]));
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
    let honest = certificate(&committee, &[0, 3]);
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
    let proposal = spec.decode_finalization(&finality.finalization).unwrap().proposal;
    let signers: Vec<_> = committee.secrets.iter().flat_map(|s| spec.vote_signer(s)).collect();

    // By hand, since the engine assembles nothing short of a quorum.
    let signed_by = |count: usize| {
        let (mut bitmap, mut sum) = (0_u8, G1::zero());
        for signer in &signers[..count] {
            let attestation = Finalize::sign(signer, proposal.clone()).unwrap().attestation;
            bitmap |= 1 << usize::from(attestation.signer);
            sum += attestation.signature.get().unwrap();
        }
        let bytes = [&proposal.encode()[..], &7_u64.to_be_bytes(), &[bitmap], &sum.encode()];
        spec.finalized(&Finalization(bytes.concat().into()))
    };
    assert_eq!(signed_by(5), Ok(finality.header.hash()));
    assert_eq!(signed_by(4), Err(ProofError::Finalization));

    let votes: Vec<_> = signers.iter().flat_map(|s| Notarize::sign(s, proposal.clone())).collect();
    let votes = non_empty![@votes.iter()];
    let notarization = Notarization::from_notarizes(spec.vote_verifier(), votes, &Sequential);
    let passed_off = Finalization(notarization.unwrap().encode());
    assert!(spec.decode_finalization(&passed_off).is_ok());
    assert_eq!(spec.finalized(&passed_off), Err(ProofError::Finalization));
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
            (certificate(&committee, &[0, 3]), committee.finality(header));
        let receipts = ReceiptProof { certificate, settlement, openings }.verify(spec)?;
        Ok(receipts.iter().map(|receipt| (receipt.fee.0, receipt.opened)).collect::<Vec<_>>())
    };
    assert_eq!(verify(5, vec![5, 7]), Ok(vec![(1, None), (100, Some(AccountId(10)))]));
    assert_eq!(verify(5, vec![5]), Err(ProofError::State));
    assert_eq!(verify(6, vec![5, 7]), Err(ProofError::State));
}

#[test]
fn a_compact_block_whose_header_and_entries_disagree_is_refused() {
    let spec = Committee::new(0, 4).spec;
    let block = block(&spec);
    let check = |tamper: fn(&mut CompactBlock)| {
        let mut compact = block.compact().clone();
        tamper(&mut compact);
        let is_sound = compact.is_whole();
        assert_eq!(Block::new(compact.clone(), block.batches().to_vec()).is_ok(), is_sound);
        (is_sound, compact.is_well_formed(spec.rules()))
    };
    assert_eq!(check(|_| ()), (true, true));
    assert_eq!(check(|compact| compact.header.transfers += 1), (true, false));
    assert_eq!(check(|compact| compact.header.entries += 1), (false, true));
    assert_eq!(check(|compact| compact.header.entries_root = Hash::ZERO), (false, true));
    assert_eq!(check(|compact| compact.entries[1].first_index += 1), (false, false));
    assert_eq!(check(|compact| compact.entries[1].omitted = vec![5]), (false, false));
}

#[test]
fn a_block_may_leave_out_as_many_as_it_orders_and_an_allowance() {
    let mut compact = block(&Committee::new(0, 4).spec).compact().clone();
    compact.entries.truncate(1);
    let allowed = (compact.header.transfers + BLOCK_OMISSIONS_FREE) as u16;
    for (omitted, is_paid_for) in [(allowed, true), (allowed + 1, false)] {
        compact.entries[0].omitted = (0..omitted).collect();
        assert_eq!(compact.is_paid_for(), is_paid_for);
    }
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
