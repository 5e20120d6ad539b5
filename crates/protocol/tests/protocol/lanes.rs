use tollway_protocol::{
    BatchHeader, ChainSpec, ForkProof, Hash, LaneTip, ProofError, Rules, SecretKey,
    SignedBatchHeader, Timestamp, decode, encode,
};

use crate::committee::Committee;

const LIAR: u16 = 2;
const BIRTH: u64 = 100_000;

fn key(committee: &Committee, validator: u16) -> &SecretKey {
    &committee.secrets[usize::from(validator)].identity
}

/// Two batches in one place of the liar's lane, which differ only in their transfers.
fn rivals(committee: &Committee) -> [BatchHeader; 2] {
    [1, 2].map(|root| BatchHeader {
        gateway: key(committee, LIAR).public(),
        previous: LaneTip { number: 6, hash: Hash([6; 32]) },
        birth: Timestamp(BIRTH),
        length: 9,
        root: Hash([root; 32]),
    })
}

fn signed_by_liar(committee: &Committee, headers: [BatchHeader; 2]) -> [SignedBatchHeader; 2] {
    headers.map(|header| header.sign(&committee.spec, key(committee, LIAR)))
}

/// The verdict on the pair, which must not depend on its order.
fn verdict(spec: &ChainSpec, [first, second]: [SignedBatchHeader; 2]) -> Result<u16, ProofError> {
    let verdict = ForkProof([first, second]).verify(spec);
    assert_eq!(ForkProof([second, first]).verify(spec), verdict);
    verdict
}

#[test]
fn two_batches_in_one_place_convict_their_signer_whichever_field_differs() {
    let committee = Committee::new(0, 4);
    let [first, second] = rivals(&committee);
    let (longer, later) =
        (BatchHeader { length: 10, ..first }, BatchHeader { birth: Timestamp(BIRTH + 1), ..first });
    for rival in [second, longer, later] {
        assert_eq!(verdict(&committee.spec, signed_by_liar(&committee, [first, rival])), Ok(LIAR));
    }
}

#[test]
fn one_batch_twice_is_no_fork_even_with_two_signatures() {
    let committee = Committee::new(0, 4);
    let [first, second] = signed_by_liar(&committee, rivals(&committee));
    for again in [first, SignedBatchHeader { signature: second.signature, ..first }] {
        assert_eq!(verdict(&committee.spec, [first, again]), Err(ProofError::NoConflict));
    }
}

#[test]
fn batches_of_two_lanes_are_no_fork() {
    let committee = Committee::new(0, 4);
    let (spec, other) = (&committee.spec, key(&committee, 1));
    let [first, second] = signed_by_liar(&committee, rivals(&committee));
    let second = BatchHeader { gateway: other.public(), ..second.header }.sign(spec, other);
    assert_eq!(verdict(spec, [first, second]), Err(ProofError::NoConflict));
}

#[test]
fn batches_with_different_predecessors_are_no_fork() {
    let committee = Committee::new(0, 4);
    let [first, second] = rivals(&committee);
    let place = first.previous;
    for previous in
        [first.tip(), LaneTip { number: 7, ..place }, LaneTip { hash: Hash::ZERO, ..place }]
    {
        let pair = signed_by_liar(&committee, [first, BatchHeader { previous, ..second }]);
        assert_eq!(verdict(&committee.spec, pair), Err(ProofError::NoConflict));
    }
}

#[test]
fn a_place_may_be_used_again_from_the_moment_that_its_batch_expires() {
    let mut committee = Committee::new(0, 4);
    for (block_interval_ms, lifetime_ms) in [(100, 4000), (1000, 8000)] {
        let mut genesis = committee.spec.genesis().clone();
        genesis.rules.block_interval_ms = block_interval_ms;
        committee.spec = ChainSpec::new(genesis).unwrap();
        let [first, second] = rivals(&committee);
        for (birth, expected) in [
            (BIRTH + lifetime_ms - 1, Ok(LIAR)),
            (BIRTH + lifetime_ms, Err(ProofError::NoConflict)),
            (u64::MAX, Err(ProofError::NoConflict)),
        ] {
            let second = BatchHeader { birth: Timestamp(birth), ..second };
            let pair = signed_by_liar(&committee, [first, second]);
            assert_eq!(verdict(&committee.spec, pair), expected);
            let is_first_live =
                committee.spec.newest_epoch().rules().is_batch_live(first.birth, second.birth);
            assert_eq!(is_first_live, expected.is_ok());
        }
    }
}

#[test]
fn a_fork_needs_both_signatures_of_its_validator_for_this_network_and_purpose() {
    let (committee, elsewhere) = (Committee::new(0, 4), Committee::new(1, 4).spec);
    let (spec, liar) = (&committee.spec, key(&committee, LIAR));
    let [first, second] = signed_by_liar(&committee, rivals(&committee));
    for signature in [
        first.signature,
        second.header.sign(spec, key(&committee, 1)).signature,
        second.header.sign(&elsewhere, liar).signature,
        liar.sign(&spec.namespace("absence"), &encode(&second.header)),
    ] {
        let forged = SignedBatchHeader { signature, ..second };
        assert_eq!(verdict(spec, [first, forged]), Err(ProofError::Signer));
    }
    assert_eq!(verdict(&elsewhere, [first, second]), Err(ProofError::Signer));
}

#[test]
fn a_fork_by_a_key_outside_genesis_convicts_nobody() {
    let (committee, stranger) = (Committee::new(0, 4), SecretKey::from_seed([99; 32]));
    let pair = rivals(&committee).map(|header| {
        BatchHeader { gateway: stranger.public(), ..header }.sign(&committee.spec, &stranger)
    });
    assert!(SignedBatchHeader::are_signed(&committee.spec, &pair));
    assert_eq!(verdict(&committee.spec, pair), Err(ProofError::Signer));
}

#[test]
fn no_bit_of_a_fork_proof_can_be_changed() {
    let committee = Committee::new(0, 4);
    let bytes = encode(&ForkProof(signed_by_liar(&committee, rivals(&committee))));
    let verify = |bytes: &[u8]| decode::<ForkProof>(bytes).unwrap().verify(&committee.spec).ok();
    assert_eq!(verify(&bytes), Some(LIAR));
    for bit in 0..8 * bytes.len() {
        let mut changed = bytes.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(verify(&changed), None, "bit {bit}");
    }
}

#[test]
fn a_fork_dates_from_its_later_batch() {
    let committee = Committee::new(0, 4);
    let ([first, second], birth) = (rivals(&committee), Timestamp(BIRTH + 5));
    let second = BatchHeader { birth, ..second };
    for pair in [[first, second], [second, first]] {
        assert_eq!(ForkProof(signed_by_liar(&committee, pair)).birth(), birth);
    }
}

#[test]
fn a_batch_is_live_from_its_birth_for_eight_intervals_and_at_least_four_seconds() {
    for (block_interval_ms, lifetime_ms) in
        [(10, 4000), (499, 4000), (500, 4000), (501, 4008), (60_000, 480_000)]
    {
        let rules = Rules { block_interval_ms, ..Rules::default() };
        let times = [BIRTH - 1, BIRTH, BIRTH + lifetime_ms - 1, BIRTH + lifetime_ms];
        let is_live = times.map(|time| rules.is_batch_live(Timestamp(BIRTH), Timestamp(time)));
        assert_eq!(is_live, [false, true, true, false], "{block_interval_ms} ms");
    }
}

#[test]
fn the_largest_birth_and_number_do_not_overflow() {
    assert!(!Rules::default().is_batch_live(Timestamp(u64::MAX), Timestamp(BIRTH)));
    let [mut header, _] = rivals(&Committee::new(0, 4));
    header.previous.number = u64::MAX;
    assert_eq!(header.tip().number, u64::MAX);
}
