//! Every verdict, alone and in batches of several sizes, from both ZIP-215 libraries. One
//! signature with two verdicts would split the validators.

use curve25519_dalek::{
    Scalar,
    constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION},
    edwards::CompressedEdwardsY,
};
use proptest::prelude::*;
use sha2::{Digest, Sha512};
use tollway_protocol::{
    AccountId, Amount, Payee, PublicKey, SecretKey, Signature, SignedTransfer, Timestamp, Transfer,
    TransferId, Verifier,
};

use crate::committee::Committee;

const NAMESPACE: &[u8] = b"test";
const MESSAGE: &[u8] = b"message";
/// What is really signed: the namespace's length, the namespace and the message.
const SIGNED: &[u8] = b"\x04testmessage";

/// Honest signatures for a doubtful one to stand among.
struct Crowd(Vec<(PublicKey, &'static [u8], Signature)>);

impl Crowd {
    fn new() -> Self {
        let keys = (0..130).map(|seed| SecretKey::from_seed([seed; 32]));
        Self(keys.map(|key| (key.public(), MESSAGE, key.sign(NAMESPACE, MESSAGE))).collect())
    }

    /// The verdict that every way of checking gives.
    fn verdict(&self, key: [u8; 32], signature: [u8; 64]) -> bool {
        let expected = ed25519_zebra::VerificationKey::try_from(key)
            .and_then(|key| key.verify(&signature.into(), SIGNED))
            .is_ok();
        let (key, signature) = (PublicKey(key), Signature(signature));
        assert_eq!(key.verify(NAMESPACE, MESSAGE, &signature), expected, "{key} {signature}");
        for others in [0, 1, 8, 40, 130] {
            let mut batch = self.0[..others].to_vec();
            batch.insert(others / 2, (key, MESSAGE, signature));
            for verifier in Verifier::ALL {
                let verdict = verifier.verify_all(NAMESPACE, batch.clone());
                assert_eq!(verdict, expected, "{verifier:?} {key} {signature}");
            }
        }
        expected
    }
}

fn join(commitment: [u8; 32], response: [u8; 32]) -> [u8; 64] {
    [commitment, response].concat().try_into().unwrap()
}

/// The encodings of y = p + `excess`, with either sign, where p = 2^255 - 19.
fn unreduced(excess: u8) -> [[u8; 32]; 2] {
    [0x7f, 0xff].map(|top| {
        let mut bytes = [0xff; 32];
        (bytes[0], bytes[31]) = (0xed + excess, top);
        bytes
    })
}

/// All fourteen ways to write the eight points of small order.
fn small_order() -> Vec<[u8; 32]> {
    let canonical = EIGHT_TORSION.map(|point| point.compress().0);
    let other_sign = canonical.map(|mut bytes| {
        bytes[31] ^= 0x80;
        bytes
    });
    let mut all = [&canonical[..], &other_sign, &unreduced(0), &unreduced(1)].concat();
    all.sort();
    all.dedup();
    assert_eq!(all.len(), 14);
    all
}

#[test]
fn small_order_points_are_accepted_in_every_encoding() {
    let crowd = Crowd::new();
    for key in small_order() {
        assert!(PublicKey(key).is_weak());
        for commitment in small_order() {
            assert!(crowd.verdict(key, join(commitment, [0; 32])));
            assert!(!crowd.verdict(key, join(commitment, Scalar::ONE.to_bytes())));
        }
    }
}

#[test]
fn a_small_order_part_in_the_key_or_the_commitment_is_ignored() {
    let (crowd, secret, nonce) = (Crowd::new(), Scalar::from(12_345_u64), Scalar::from(678_u64));
    for key_part in EIGHT_TORSION {
        let key = (ED25519_BASEPOINT_POINT * secret + key_part).compress().0;
        assert!(!PublicKey(key).is_weak());
        for commitment_part in EIGHT_TORSION {
            let commitment = (ED25519_BASEPOINT_POINT * nonce + commitment_part).compress().0;
            let digest = Sha512::digest([&commitment, &key, SIGNED].concat());
            let response = nonce + Scalar::from_bytes_mod_order_wide(&digest.into()) * secret;
            assert!(crowd.verdict(key, join(commitment, response.to_bytes())));
        }
    }
}

#[test]
fn unreduced_coordinates_and_bytes_that_are_no_point_get_one_verdict() {
    let (crowd, identity) = (Crowd::new(), EIGHT_TORSION[0].compress().0);
    let odd: Vec<[u8; 32]> = (2..19).flat_map(unreduced).collect();
    let no_points = odd.iter().filter(|&&bytes| CompressedEdwardsY(bytes).decompress().is_none());
    assert!(no_points.map(|&bytes| PublicKey(bytes).is_weak()).min().unwrap());
    for bytes in odd {
        assert!(!crowd.verdict(bytes, join(identity, [0; 32])));
        assert!(!crowd.verdict(identity, join(bytes, [0; 32])));
    }
}

#[test]
fn a_response_with_the_group_order_added_is_refused() {
    let crowd = Crowd::new();
    let order_less_one = (-Scalar::ONE).to_bytes();
    for &(key, _, Signature(mut signature)) in &crowd.0 {
        assert!(crowd.verdict(key.0, signature));
        let mut carry = 1;
        for (byte, addend) in signature[32..].iter_mut().zip(order_less_one) {
            let sum = u16::from(*byte) + u16::from(addend) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        assert!(!crowd.verdict(key.0, signature));
    }
}

#[test]
fn two_forgeries_whose_errors_cancel_do_not_pass_together() {
    let mut batch = Crowd::new().0;
    for (at, error) in [(0, Scalar::ONE), (1, -Scalar::ONE)] {
        let response: &mut [u8; 32] = batch[at].2.0.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
    }
    for verifier in Verifier::ALL {
        assert!(!verifier.verify_all(NAMESPACE, batch.clone()));
    }
}

#[test]
fn signing_matches_the_other_library_and_any_flipped_bit_spoils_it() {
    let crowd = Crowd::new();
    proptest!(|(seed: [u8; 32], bit in 0..96 * 8_usize)| {
        let key = SecretKey::from_seed(seed);
        let (mut public, mut signature) = (key.public().0, key.sign(NAMESPACE, MESSAGE).0);
        prop_assert_eq!(signature, ed25519_zebra::SigningKey::from(seed).sign(SIGNED).to_bytes());
        prop_assert!(crowd.verdict(public, signature));
        *public.iter_mut().chain(&mut signature).nth(bit / 8).unwrap() ^= 1_u8 << (bit % 8);
        prop_assert!(!crowd.verdict(public, signature));
    });
}

#[test]
fn a_transfer_is_signed_for_one_network_and_in_every_field() {
    let [spec, other] = [0, 1].map(|number| Committee::new(number, 1).spec);
    let key = SecretKey::from_seed([1; 32]);
    let honest = Transfer {
        from: AccountId(1),
        to: Payee::New(key.public()),
        amount: Amount(3),
        fee_limit: Amount(4),
        id: TransferId([5; 16]),
        expires_at: Timestamp(6),
    };
    let signed = honest.sign(&spec, &key);
    let verdicts = |spec, transfer| {
        let claimed = SignedTransfer { transfer, ..signed };
        let batch = [(&claimed, key.public()), (&signed, key.public())];
        [claimed.is_signed_by(spec, &key.public()), SignedTransfer::are_signed_by(spec, batch)]
    };
    assert_eq!(verdicts(&spec, honest), [true; 2]);
    assert_eq!(verdicts(&other, honest), [false; 2]);
    for changed in [
        Transfer { from: AccountId(9), ..honest },
        Transfer { to: Payee::Account(AccountId(9)), ..honest },
        Transfer { amount: Amount(9), ..honest },
        Transfer { fee_limit: Amount(9), ..honest },
        Transfer { id: TransferId([9; 16]), ..honest },
        Transfer { expires_at: Timestamp(9), ..honest },
    ] {
        assert_eq!(verdicts(&spec, changed), [false; 2]);
    }
}
