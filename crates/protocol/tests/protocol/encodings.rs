//! Encodings spelled out by hand. A change to any of these is a new protocol version.

use proptest::prelude::*;
use tollway_protocol::{
    AccountId, Amount, Batch, BatchHeader, Code, Entry, ForkProof, Hash, Header, Height, LaneTip,
    Payee, PublicKey, Signature, SignedBatchHeader, SignedTransfer, StateSummary, Timestamp,
    Transfer, TransferId, decode, encode,
    limits::{BATCH_TRANSFERS_MAX, TRANSFER_BYTES_MAX},
};

const PAYMENT: SignedTransfer = SignedTransfer {
    transfer: Transfer {
        from: AccountId(0x0102),
        to: Payee::Account(AccountId(3)),
        amount: Amount(0x0405),
        fee_limit: Amount(6),
        id: TransferId([0x77; 16]),
        expires_at: Timestamp(0x0809),
    },
    signature: Signature([0xaa; 64]),
};

fn bytes(fields: &[&str]) -> Vec<u8> {
    hex::decode(fields.concat()).unwrap()
}

#[test]
fn a_transfer_is_its_fields_in_order_and_little_endian() {
    let (id, signature) = ("77".repeat(16), "aa".repeat(64));
    let rest =
        ["0504000000000000", "0600000000000000", &id, "0908000000000000", &signature].concat();
    assert_eq!(encode(&PAYMENT), bytes(&["02010000", "00", "03000000", &rest]));

    let mut opening = PAYMENT;
    opening.transfer.to = Payee::New(PublicKey([0xbb; 32]));
    assert_eq!(encode(&opening), bytes(&["02010000", "01", &"bb".repeat(32), &rest]));
    assert_eq!(encode(&opening).len(), TRANSFER_BYTES_MAX);
}

#[test]
fn a_header_and_a_state_are_hashed_after_their_tags() {
    let carried = StateSummary {
        height: Height(1),
        accounts: 2,
        balances_root: Hash([0x33; 32]),
        keys_root: Hash([0x44; 32]),
        openings: Hash([0x55; 32]),
        burn: Hash([0x66; 32]),
    };
    let hashes = ["33", "44", "55", "66"].map(|byte| byte.repeat(32)).concat();
    let state = bytes(&["0100000000000000", "02000000", &hashes]);
    assert_eq!(carried.root(), Hash::of(&[b"tollway/state", &state]));

    let header = Header {
        height: Height(4),
        view: 5,
        parent: Hash([0x11; 32]),
        time: Timestamp(6),
        transfers: 7,
        entries: 8,
        entries_root: Hash([0x22; 32]),
        lanes: 9,
        lanes_root: Hash([0x77; 32]),
        carried,
    };
    let start = bytes(&["0400000000000000", "0500000000000000", &"11".repeat(32)]);
    let middle = bytes(&["0600000000000000", "07000000", "08000000", &"22".repeat(32)]);
    let lanes = bytes(&["0900", &"77".repeat(32)]);
    assert_eq!(header.hash(), Hash::of(&[b"tollway/header", &start, &middle, &lanes, &state]));
}

#[test]
fn an_entry_starts_with_its_lane() {
    let entry = Entry { lane: 3, batch: Hash([0x11; 32]), length: 9, first_index: 2 };
    assert_eq!(encode(&entry), bytes(&["0300", &"11".repeat(32), "0900", "02000000"]));
}

#[test]
fn tips_are_the_leaves_of_a_merkle_tree() {
    let tips = [1, 2, 3].map(|number| LaneTip { number, hash: Hash([0x11; 32]) });
    let [first, second, third] = ["01", "02", "03"]
        .map(|number| Hash::of(&[&bytes(&[number, "00000000000000", &"11".repeat(32)])]));
    let pair = Hash::of(&[&first.0, &second.0]);
    assert_eq!(LaneTip::root(&tips), Hash::of(&[&pair.0, &third.0]));
}

#[test]
fn a_batch_header_is_hashed_after_its_tag_and_a_fork_proof_is_two_with_their_signatures() {
    let header = BatchHeader {
        gateway: PublicKey([0x11; 32]),
        previous: LaneTip { number: 2, hash: Hash([0x33; 32]) },
        birth: Timestamp(4),
        length: 5,
        root: Hash([0x66; 32]),
    };
    let place = ["11".repeat(32), "0200000000000000".into(), "33".repeat(32)].concat();
    let fields = [&place, "0400000000000000", "0500", &"66".repeat(32)].concat();
    let hash = Hash::of(&[b"tollway/batch", &bytes(&[&fields])]);
    assert_eq!(header.tip(), LaneTip { number: 3, hash });

    let signed = |byte| SignedBatchHeader { header, signature: Signature([byte; 64]) };
    assert_eq!(
        encode(&ForkProof([0xaa, 0xbb].map(signed))),
        bytes(&[&fields, &"aa".repeat(64), &fields, &"bb".repeat(64)])
    );
}

#[test]
fn the_hash_is_sha_256_alone_or_many_at_once() {
    let known = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    assert_eq!(Hash::of(&[b"a", b"bc"]).to_string(), known);
    let messages: Vec<Vec<u8>> = (0..200).map(|at| vec![at; usize::from(at / 40) * 57]).collect();
    let singly: Vec<Hash> = messages.iter().map(|message| Hash::of(&[message])).collect();
    assert_eq!(Hash::of_each(&messages), singly);
}

#[test]
fn codes_keep_their_numbers_and_names() {
    let names = "malformed oversized wrong_network self_transfer zero_amount weak_key \
        fee_limit_too_low overflow expired expiry_too_far unknown_account duplicate \
        insufficient_reserve bad_signature accounts_full overloaded not_ready pruned not_found \
        expiry_too_near id_pending sender_throttled unauthorized forbidden unconfirmed fee_raised bad_change";
    for (number, name) in (0..).zip(names.split(' ')) {
        assert_eq!(decode::<Code>(&[number]).map(Code::name), Ok(name));
    }
}

#[test]
fn a_batch_is_a_whole_number_of_transfers_within_its_limit() {
    let one = encode(&PAYMENT);
    let is_batch = |bytes: Vec<u8>| Batch::decode(bytes.into()).is_ok();
    assert!(is_batch(one.clone()) && is_batch(one.repeat(BATCH_TRANSFERS_MAX)));
    assert!(!is_batch(Vec::new()) && !is_batch(one.repeat(BATCH_TRANSFERS_MAX + 1)));
    assert!(!is_batch(one[..one.len() - 1].to_vec()) && !is_batch([&one[..], &[0]].concat()));
}

proptest! {
    #[test]
    fn a_transfer_has_one_encoding(
        mut bytes in prop::collection::vec(any::<u8>(), 113),
        payee in 0..3_u8,
        extra in prop::sample::select(&[0, 1, 28, 29]),
    ) {
        bytes[4] = payee;
        bytes.resize(113 + extra, 0);
        let expected = matches!((payee, extra), (0, 0) | (1, 28)).then(|| bytes.clone());
        let again = decode::<SignedTransfer>(&bytes).ok().map(|signed| encode(&signed));
        prop_assert_eq!(again, expected);
    }
}
