//! `docs/vectors.json`, which every client is tested against, is what this code makes and accepts.
//!
//! After a deliberate change of format, run this test with `TOLLWAY_WRITE_VECTORS=1`.

use futures::FutureExt;
use serde_json::{Value, json};
use tollway_client::{Client, Signer};
use tollway_protocol::{
    AccountId, Action, Amount, Attestation, BalanceProof, Batch, BatchHeader, Block, Certificate,
    Code, Finality, Finalization, ForkProof, FreshnessProof, Header, Height, HoldId, Leg, Legs,
    Mandate, Nonce, Order, Payee, Position, PublicKey, ReceiptProof, Reference, SignedTransfer,
    Slice, Tap, Timestamp, Transfer, TransferId, ValidatorSecret,
    access::{Credential, Grant},
    api::{self, Hex},
    encode,
    stream::{Event, Refusal, Submission},
};

use crate::chain::{Chain, SEED};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/vectors.json");
const TIME: Timestamp = Timestamp(1_800_000_000_000);

#[test]
fn the_published_vectors_are_current() {
    let vectors = vectors();
    if std::env::var_os("TOLLWAY_WRITE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    assert!(published == vectors, "docs/vectors.json is not what the code makes");
}

#[test]
fn json_gives_a_kind_by_its_name_and_not_its_number() {
    let is_read = |kind: Value| {
        serde_json::from_value::<api::Payee>(json!({ "kind": kind, "to": 2 })).is_ok()
    };
    assert_eq!([json!("pay"), json!(0)].map(is_read), [true, false]);
}

fn vectors() -> Value {
    // Ten validators need a second byte of signers.
    let mut chain = Chain::new(10);
    let spec = chain.spec.clone();
    let opening = |seed| Payee::New(SEED.account_key(AccountId(seed)).public());
    let payees = (0..13).map(|row| match row {
        2 | 9 => opening(1000 + row),
        _ => Payee::Account(AccountId(50 + row)),
    });
    let sign = |(row, to): (u8, Payee)| {
        let transfer = Transfer {
            from: AccountId(1 + u32::from(row)),
            to,
            amount: Amount(250 + u64::from(row)),
            fee_limit: Amount(100),
            id: TransferId([row; 16]),
            expires_at: Timestamp(TIME.0 + 30_000),
        };
        transfer.sign(&spec, &SEED.account_key(transfer.from))
    };
    let rows: Vec<_> = (0..).zip(payees).map(sign).collect();
    let batches = [(&rows[..4], vec![]), (&rows[4..11], vec![1, 3]), (&rows[11..], vec![])];
    chain.commit(TIME, batches.map(|(rows, refused)| (rows.to_vec(), refused)).into());
    chain.commit(Timestamp(TIME.0 + 100), vec![]);

    let transfer = |signed: &SignedTransfer| {
        let key = SEED.account_key(signed.transfer.from);
        json!({
            "secret_key": hex::encode(key.seed()),
            "public_key": key.public(),
            "json": api::Transfer::from(*signed),
            "encoding": Hex(signed),
        })
    };
    json!({
        "test_seed": SEED,
        "genesis": spec.genesis(),
        "network": spec.id(),
        "codes": Code::ALL,
        "transfers": rows[1..3].iter().map(transfer).collect::<Value>(),
        "terms": unsigned(&chain, rows[0]),
        "kinds": kinds(&chain, rows[0]),
        "orders": orders(&chain),
        "submission": Hex(Submission { network: spec.id(), transfers: rows[1..3].to_vec() }),
        "stream": stream(&chain, &rows),
        "certificates": certificates(&chain, &rows),
        "absences": absences(&chain, &rows),
        "balances": balances(&chain),
        "signatures": signatures(),
        "freshness": freshness(&chain),
        "receipts": receipts(&chain),
        "lanes": lanes(&chain),
        "forks": forks(&chain, &rows),
        "tokens": tokens(&chain),
        "attestations": attestations(&chain),
    })
}

/// `result` is null where the proof must be rejected.
fn case(name: &str, proof: impl serde::Serialize, result: Option<impl serde::Serialize>) -> Value {
    assert_eq!(result.is_none(), name.starts_with("false"), "{name}");
    json!({ "name": name, "encoding": proof, "result": result })
}

fn unsigned(chain: &Chain, signed: SignedTransfer) -> Value {
    let fair = signed.transfer;
    let unsigned = [
        fair,
        Transfer { to: Payee::Account(fair.from), ..fair },
        Transfer { amount: Amount::ZERO, ..fair },
        Transfer { fee_limit: Amount::ZERO, ..fair },
        Transfer { amount: Amount(u64::MAX), ..fair },
        Transfer { to: Payee::New(PublicKey([0; 32])), ..fair },
    ];
    let case = |transfer: Transfer| {
        let refusal = transfer.worst_case_debit(chain.spec.newest_epoch().rules()).err();
        json!({ "encoding": Hex(SignedTransfer { transfer, ..signed }), "refusal": refusal })
    };
    unsigned.into_iter().map(case).collect()
}

/// Each kind of transfer with terms, signed by the test seed's key for `key_of`, and some that are never valid.
fn kinds(chain: &Chain, fare: SignedTransfer) -> Value {
    let (spec, [account, other, third]) = (&chain.spec, [1, 2, 3].map(AccountId));
    let (owner, reference) = (SEED.account_key(third).public(), Reference::new("gate 7").unwrap());
    let legs = [(other, 200), (third, 50)].map(|(to, amount)| Leg { to, amount: Amount(amount) });
    let legs = Legs::new(legs).unwrap();
    let position = Position { height: Height(70_000), index: 9 };
    let hold = HoldId { payer: AccountId(4), payee: account, position };
    let valid_until = Timestamp(TIME.0 + 86_400_000);
    let tap = Tap {
        card: other,
        to: account,
        amount: Amount(250),
        counter: 5,
        valid_until,
        key: None,
        reference,
    };
    let with = |to: Payee, amount| Transfer { to, amount: Amount(amount), ..fare.transfer };
    let daily = Mandate { to: third, cap: Amount(800), period_ms: 86_400_000, resets_at: None };
    let give = |mandate| with(Action::Mandate { account: other, mandate }.into(), 0);
    let draw =
        |legs, lasts_ms| with(Action::Draw { payer: AccountId(4), legs, lasts_ms }.into(), 250);
    let cases = [
        ("a reference", with(Payee::Account(other).with_reference(reference), 250)),
        ("a replaced key", with(Payee::Account(other).with_key(owner), 250)),
        ("open", with(Action::Open { owner, controller: Some(account) }.into(), 0)),
        ("split", with(Action::Split { legs }.into(), 250)),
        ("hold", with(Action::Hold { to: other, lasts_ms: 7_200_000 }.into(), 900)),
        ("capture", with(hold.capture(), 250)),
        ("a capture that is split", with(hold.capture_for(legs), 250)),
        ("freeze", with(Action::Freeze { account: other }.into(), 0)),
        ("unfreeze", with(Action::Unfreeze { account: other }.into(), 0)),
        ("replace_key", with(Action::ReplaceKey { account: other, owner }.into(), 0)),
        ("set_controller", with(Action::SetController { account, controller: other }.into(), 0)),
        ("cancel", fare.transfer.cancel(spec)),
        ("decline", fare.decline(spec).unwrap()),
        ("tap", with(tap.sign(spec, &SEED.account_key(other)).present(), 250)),
        ("mandate", give(daily)),
        ("a mandate that resets at a set time", give(Mandate { resets_at: Some(TIME), ..daily })),
        ("a revocation", give(Mandate::revocation(third))),
        ("draw", draw(Legs::NONE, 0)),
        ("a draw that is split", draw(legs, 0)),
        ("a draw that is a hold", draw(Legs::NONE, 7_200_000)),
        ("open_with_mandate", with(Action::open(owner, Some(account), Some(daily)).into(), 250)),
        ("a mandate with no period", give(Mandate { period_ms: 0, ..daily })),
        ("a mandate for oneself", give(Mandate { to: other, ..daily })),
        ("a drawn hold that is split", draw(legs, 1)),
        ("legs that do not add up", with(Action::Split { legs }.into(), 251)),
        ("no legs", with(Action::Split { legs: Legs::NONE }.into(), 0)),
        ("a freeze with an amount", with(Action::Freeze { account }.into(), 1)),
        ("a hold for oneself", with(Action::Hold { to: account, lasts_ms: 1 }.into(), 1)),
        ("a plain payment in the long form", with(Payee::Terms(fare.transfer.to.terms()), 1)),
    ];
    let case = |(name, transfer): (&str, Transfer)| {
        let key_of = if transfer.signatory().key.is_some() { third } else { transfer.signer() };
        let signed = transfer.sign(spec, &SEED.account_key(key_of));
        let json = json!(api::Transfer::from(signed));
        assert_eq!(serde_json::from_value::<api::Transfer>(json.clone()).unwrap(), signed.into());
        assert_eq!(tollway_protocol::decode(&encode(&signed)), Ok(signed));
        json!({
            "name": name,
            "key_of": key_of,
            "json": json,
            "encoding": Hex(signed),
            "weight": transfer.weight(),
            "refusal": transfer.worst_case_debit(spec.newest_epoch().rules()).err(),
        })
    };
    cases.into_iter().map(case).collect()
}

/// Each has its first attempt, every attempt's expiry, and transfers that pay it or do not.
fn orders(chain: &Chain) -> Value {
    let (spec, from, amount) = (&chain.spec, AccountId(1), Amount(250));
    let key = SEED.account_key(from);
    let case = |(order_id, to): (&str, Payee)| {
        let order = Order::new(order_id, TIME, from, to, amount).unwrap();
        let attempts = Vec::from_iter(order.attempts(spec));
        let first = attempts[0];
        let holders = [
            ("a later attempt", attempts[1]),
            ("another fee limit", Transfer { fee_limit: Amount(900), ..first }),
            ("false: another amount", Transfer { amount: Amount(251), ..first }),
            ("false: another payee", Transfer { to: Payee::Account(AccountId(3)), ..first }),
        ];
        let judge = |(name, holder): (&str, Transfer)| {
            case(name, Hex(holder.sign(spec, &key)), order.is_paid_by(&holder).then_some(true))
        };
        json!({
            "name": order_id,
            "order_id": order_id,
            "placed_at": TIME,
            "secret_key": hex::encode(key.seed()),
            "encoding": Hex(first.sign(spec, &key)),
            "expiries": Vec::from_iter(attempts.iter().map(|attempt| attempt.expires_at)),
            "holders": holders.map(judge),
        })
    };
    let cases = [("gate-7/1", Payee::Account(AccountId(2))), ("Café 9", Payee::New(key.public()))];
    cases.into_iter().map(case).collect()
}

fn stream(chain: &Chain, rows: &[SignedTransfer]) -> Value {
    let refusal = Refusal { row: 0, code: Code::Overloaded, retry_after_ms: 750 };
    let inclusion = chain.certificate_of(Height(1), 0, vec![1, 3]).inclusion.into();
    let events = [
        Event::Refused(vec![refusal]),
        Event::Certified { rows: vec![2, 1], inclusion },
        Event::Expired { rows: vec![3], absence: Some(chain.absence(4, &rows[5..6])) },
        Event::Expired { rows: vec![4], absence: None },
        Event::Duplicate {
            row: 5,
            holder: rows[2].into(),
            inclusion: chain.certificate_of(Height(1), 0, vec![2]).inclusion.into(),
        },
    ];
    let copy = Transfer { expires_at: Timestamp(TIME.0 + 32_000), ..rows[2].transfer };
    let copy = copy.sign(&chain.spec, &SEED.account_key(copy.from));
    json!({
        "transfers": ([rows[0], rows[3], rows[1], rows[5], rows[7], copy].map(Hex)),
        "body": hex::encode(events.map(|event| event.frame()).concat()),
    })
}

fn certificates(chain: &Chain, rows: &[SignedTransfer]) -> Value {
    let of = |entry, slots: &[u16]| chain.certificate_of(Height(1), entry, slots.to_vec());
    let edited = |edit: &dyn Fn(&mut Certificate)| {
        let mut certificate = of(1, &[0, 2, 3, 4]);
        edit(&mut certificate);
        certificate
    };
    let with_finalization = |edit: &dyn Fn(&mut Vec<u8>)| {
        edited(&|certificate| {
            let finalization = &mut certificate.inclusion.finality.finalization;
            let mut bytes = finalization.0.to_vec();
            edit(&mut bytes);
            *finalization = Finalization(bytes.into());
        })
    };
    let (header, child) = (&chain.block(Height(1)).1.header, &chain.block(Height(2)).1);
    let through_child = |certificate: &mut Certificate| {
        certificate.inclusion.finality.descendants = [child.header.clone()].into();
        certificate.inclusion.finality.finalization = child.finalization.clone();
    };
    // The path is a true one, to the root that the lane's validator signed.
    let of_refused = |certificate: &mut Certificate| {
        let (carried, inclusion) = (Batch::new(&rows[4..11]), &mut certificate.inclusion);
        certificate.transfers = vec![carried.transfers()[3]];
        (inclusion.slots, inclusion.siblings) = (vec![3], carried.tree().prove([3]));
        (inclusion.entry.batch, inclusion.entry.length) = (carried.digest(), 7);
    };
    let in_slice = {
        let whole = &chain.block(Height(1)).0;
        let first_two = whole.parts().take(2).map(|(entry, batch)| (entry.lane, batch.clone()));
        let (parent, lanes) = (chain.spec.genesis_header(), whole.compact().lanes.clone());
        let Header { view, time, carried, .. } = *header;
        let slice =
            Slice::of(Block::seal(&parent, view, time, carried, first_two.collect(), lanes), 3);
        let (header, finalization) = (slice.header().clone(), chain.finalize(slice.header(), 0));
        let finality = Finality { header, descendants: [].into(), finalization };
        Certificate { inclusion: slice.prove(finality, 1, vec![0, 2]), ..of(1, &[0, 2]) }
    };
    let signers = |bytes: &[u8]| bytes.len() - 48 - 2;
    let cases = [
        ("one transfer", of(0, &[2])),
        ("a whole batch, in the odd entry", of(2, &[0, 1])),
        ("several of one batch", edited(&|_| ())),
        (
            "another quorum",
            edited(&|c| c.inclusion.finality.finalization = chain.finalize(header, 3)),
        ),
        ("a finalized child", edited(&through_child)),
        ("in a slice", in_slice),
        ("false: in a lane, but refused by the block", edited(&of_refused)),
        ("false: another amount", edited(&|c| c.transfers[0].transfer.amount.0 += 1)),
        ("false: an unproven extra transfer", edited(&|c| c.transfers.push(c.transfers[0]))),
        (
            "false: slots out of order",
            edited(&|c| {
                c.transfers.reverse();
                c.inclusion.slots.reverse()
            }),
        ),
        ("false: a spare sibling", edited(&|c| c.inclusion.siblings.push(header.parent))),
        ("false: another first index", edited(&|c| c.inclusion.entry.first_index += 1)),
        ("false: another lane", edited(&|c| c.inclusion.entry.lane += 1)),
        ("false: another height", edited(&|c| c.inclusion.finality.header.height.0 += 1)),
        (
            "false: not that child's parent",
            edited(&|c| {
                through_child(c);
                c.inclusion.finality.header.view += 1
            }),
        ),
        ("false: another view signed", with_finalization(&|bytes| bytes[1] ^= 1)),
        (
            "false: other signers",
            with_finalization(&|bytes| {
                let at = signers(bytes);
                bytes[at] = !bytes[at]
            }),
        ),
        (
            "false: a signer who does not exist",
            with_finalization(&|bytes| {
                let at = signers(bytes);
                bytes[at + 1] |= 0x80
            }),
        ),
        ("false: a byte after the finalization", with_finalization(&|bytes| bytes.push(0))),
        (
            "false: one signer short of a quorum",
            edited(&|c| c.inclusion.finality.finalization = chain.finalize_short(header)),
        ),
    ];
    let case = |(name, proof): (&str, Certificate)| {
        case(name, Hex(&proof), proof.verify(&chain.spec).ok())
    };
    cases.into_iter().map(case).collect()
}

fn absences(chain: &Chain, rows: &[SignedTransfer]) -> Value {
    let (absent, absence) = ([rows[5], rows[7]], chain.absence(4, &[rows[5], rows[7]]));
    let renamed = |validator| tollway_protocol::Absence { validator, ..absence.clone() };
    let cases = [
        ("two transfers", &absent[..], absence.clone()),
        ("false: only one of them", &absent[..1], absence.clone()),
        ("false: another validator", &absent[..], renamed(5)),
        ("false: no such validator", &absent[..], renamed(10)),
    ];
    let case =
        |(name, transfers, absence): (&str, &[SignedTransfer], tollway_protocol::Absence)| {
            let result = absence.verify(&chain.spec, transfers).ok().map(|()| absence.validator);
            let mut case = case(name, Hex(absence), result);
            case["transfers"] =
                transfers.iter().map(|signed| hex::encode(encode(signed))).collect();
            case
        };
    cases.into_iter().map(case).collect()
}

fn balances(chain: &Chain) -> Value {
    let of = |account| chain.balance_proof(AccountId(account), Height(1)).unwrap();
    let cases = [
        ("a sender", 3, of(3)),
        ("a new account, in the last leaf", 101, of(101)),
        ("false: past the last account", 102, of(101)),
        ("false: another leaf", 19, of(3)),
        ("false: another balance", 3, BalanceProof { leaf: [Amount(5); 16], ..of(3) }),
    ];
    let case = |(name, account, proof): (&str, u32, BalanceProof)| {
        let result = proof.verify(&chain.spec, AccountId(account)).ok();
        let result =
            result.map(|(balance, height)| json!({ "balance": balance, "height": height }));
        let mut case = case(name, Hex(proof), result);
        case["account"] = account.into();
        case
    };
    cases.into_iter().map(case).collect()
}

/// Ed25519 libraries differ on these, and every client must give the verdict that nodes do.
fn signatures() -> Value {
    let cases = [
        (
            "R has a part of small order",
            "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
            "1c354c4c7a6de4bcb4fd275f391333dd9bf17d38b41332753f60cf56d5ef4fcc\
             271ab27a88d3095f6833818fb8a3c8c80397caeddda0596068263285360c240c",
        ),
        (
            "R is of small order",
            "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
            "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a\
             2d16f124564dbd551354175d6da330ab0f421fdbd18e73a71c412c9f8e5b330e",
        ),
        (
            "R has a y that is not reduced",
            "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
            "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f\
             36c5c653c7f15ee9730acca0e76a32a4b9e5563585b8a1ac0096c37460909007",
        ),
        (
            "R has a negative zero x",
            "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
            "0100000000000000000000000000000000000000000000000000000000000080\
             671c673dbabb9d3401a4ad5cd091f20bd9359f87d07ace19bf6fda453e428e0b",
        ),
        (
            "R has an unreduced y of zero",
            "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
            "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f\
             4fc27d8dc1a7e1b441d89071622884b1e070f3e5bcdfb5de261941a476ba710f",
        ),
        (
            "the key has a part of small order",
            "40a4cf5c611d737a2f1c6fcca84d9cabfed80987f186a5a6c57e629bff1af27f",
            "1d84c09c915b1e355f4130b3950f6754270b37696f36f1b6ca5d4a9b4cf48860\
             ffa9e271d387b75600b52c042158d08245a9f90180b099f2a0162b1f49a3d507",
        ),
        (
            "false: another S",
            "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
            "1c354c4c7a6de4bcb4fd275f391333dd9bf17d38b41332753f60cf56d5ef4fcc\
             281ab27a88d3095f6833818fb8a3c8c80397caeddda0596068263285360c240c",
        ),
        (
            "false: S is not reduced",
            "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
            "1c354c4c7a6de4bcb4fd275f391333dd9bf17d38b41332753f60cf56d5ef4fcc\
             14eea7d7a2361cb73ed07832979da7dd0397caeddda0596068263285360c241c",
        ),
        (
            "false: R is no point",
            "ef4f62f8479733ad879cfaced3c89a9c39dd4fc795ef2efa1c3eafe4d729a081",
            "0200000000000000000000000000000000000000000000000000000000000000\
             d2eb89202ef054d94768e5b1b263525bd8458d7a332858c892273b1476ef6e03",
        ),
    ];
    let case = |(name, key, signature): (&str, &str, &str)| {
        let (key, signature): (PublicKey, _) = (key.parse().unwrap(), signature.parse().unwrap());
        let holds = key.verify(b"test", b"message", &signature);
        let mut case = case(name, signature, holds.then_some(true));
        case["public_key"] = json!(key);
        (case["namespace"], case["message"]) = ("test".into(), "message".into());
        case
    };
    cases.into_iter().map(case).collect()
}

fn freshness(chain: &Chain) -> Value {
    let (nonce, old_block) = (Nonce([9; 16]), &chain.block(Height(1)).1);
    let by = |validators: &[u16]| chain.freshness_proof(nonce, Height(2), validators.to_vec());
    let edited = |edit: &dyn Fn(&mut FreshnessProof)| {
        let mut proof = by(&[0, 1, 2, 4, 5, 7, 9]);
        edit(&mut proof);
        proof
    };
    let lower = chain.freshness_proof(nonce, Height(1), [0, 1, 2, 4, 5, 7, 9]).survey.heights;
    let cases = [
        ("a quorum", edited(&|_| ())),
        ("signers that trail the block", edited(&|it| it.survey.heights = lower.clone())),
        ("false: for another nonce", chain.freshness_proof(Nonce([8; 16]), Height(2), 0..7)),
        ("false: one signer short of a quorum", by(&[0, 1, 2, 4, 5, 7])),
        ("false: one signer twice", by(&[0, 1, 2, 4, 5, 7, 7])),
        (
            "false: one signer has voted for a later block",
            edited(&|it| {
                it.finality = old_block.clone();
                it.survey.heights[1..].clone_from_slice(&lower[1..]);
            }),
        ),
        ("false: a lowered height", edited(&|it| it.survey.heights[3].voted = Height(1))),
        ("false: no such validator", edited(&|it| it.survey.heights[6].validator = 10)),
        ("false: a block that is not committed", edited(&|it| it.finality.header.height.0 += 1)),
    ];
    let case = |(name, proof): (&str, FreshnessProof)| {
        let height = proof.verify(&chain.spec, nonce).ok().map(|header| header.height);
        let mut case = case(name, Hex(proof), height);
        case["nonce"] = json!(nonce);
        case
    };
    cases.into_iter().map(case).collect()
}

fn receipts(chain: &Chain) -> Value {
    let proof = chain.receipt_proof(chain.certificate_of(Height(1), 1, vec![2, 3])).unwrap();
    let own_block = chain.block(Height(1)).1.clone();
    let cases = [
        ("a payment and an opening", proof.clone()),
        ("false: other openings", ReceiptProof { openings: vec![7], ..proof.clone() }),
        (
            "false: another block's state",
            ReceiptProof { settlement: own_block, openings: vec![], ..proof },
        ),
    ];
    let case = |(name, proof): (&str, ReceiptProof)| {
        case(name, Hex(&proof), proof.verify(&chain.spec).ok())
    };
    cases.into_iter().map(case).collect()
}

/// Block 1's tips, and the batch that each ends with. The other lanes are empty.
fn lanes(chain: &Chain) -> Value {
    let compact = chain.block(Height(1)).0.compact();
    let sign = |(lane, header): (u16, &Option<BatchHeader>)| {
        header.map(|header| Hex(header.sign(&chain.spec, chain.identity(lane))))
    };
    json!({
        "header": Hex(&compact.header),
        "tips": compact.lanes.iter().map(Hex).collect::<Vec<_>>(),
        "last_batches": (0..).zip(&chain.last_batches).map(sign).collect::<Vec<_>>(),
    })
}

fn forks(chain: &Chain, rows: &[SignedTransfer]) -> Value {
    let (spec, liar, other) = (&chain.spec, chain.identity(1), chain.identity(2));
    let batch = |transfers: &[SignedTransfer]| BatchHeader {
        gateway: liar.public(),
        previous: chain.block(Height(1)).0.compact().lane(1),
        birth: TIME,
        length: transfers.len() as u16,
        root: Batch::new(transfers).digest(),
    };
    let (first, second) = (batch(&rows[5..6]), batch(&rows[7..8]));
    let against = |rival: BatchHeader, key| [first.sign(spec, liar), rival.sign(spec, key)];
    let born = |birth| against(BatchHeader { birth: Timestamp(birth), ..second }, liar);
    let lifetime_ms = spec.batch_lifetime().as_millis() as u64;
    let stranger = SEED.account_key(AccountId(1));
    let by_stranger =
        |header| BatchHeader { gateway: stranger.public(), ..header }.sign(spec, &stranger);
    let [signed, forged] = against(second, other);
    let cases = [
        ("two batches in one place", against(second, liar)),
        ("born just under a lifetime later", born(TIME.0 + lifetime_ms - 1)),
        ("born just under a lifetime earlier", born(TIME.0 - lifetime_ms + 1)),
        ("false: born a lifetime later", born(TIME.0 + lifetime_ms)),
        ("false: born a lifetime earlier", born(TIME.0 - lifetime_ms)),
        ("false: one batch twice", against(first, liar)),
        ("false: the next place", against(BatchHeader { previous: first.tip(), ..second }, liar)),
        ("false: two lanes", against(BatchHeader { gateway: other.public(), ..second }, other)),
        ("false: the first is signed by another", [forged, signed]),
        ("false: the second is signed by another", [signed, forged]),
        ("false: no such validator", [first, second].map(by_stranger)),
    ];
    let case = |(name, pair)| case(name, Hex(ForkProof(pair)), ForkProof(pair).verify(spec).ok());
    cases.into_iter().map(case).collect()
}

/// Each address is spelled otherwise than its origin.
fn tokens(chain: &Chain) -> Value {
    let [key, issuer] = [1, 2].map(|account| SEED.account_key(AccountId(account)));
    let scopes =
        ["account:7", "account:100-199", "ledger", "metrics"].map(|it| it.parse().unwrap());
    let (name, holder) = ("Café tills".into(), key.public());
    let grant = Grant { name, holder, scopes: scopes.into(), expires_at: TIME };
    let credential = grant.issue(&chain.spec, &issuer);
    let token = |(url, credential): (&str, Option<&Credential>)| {
        let signer = match credential.cloned() {
            Some(credential) => Signer::holder(credential, key.clone()).unwrap(),
            None => Signer::owner(key.clone()),
        };
        let client = Client::new(chain.spec.clone(), [url]).unwrap();
        let origin = client.nodes()[0].origin();
        json!({
            "name": url,
            "origin": origin,
            "secret_key": hex::encode(key.seed()),
            "credential": credential,
            "credential_id": credential.map(|credential| credential.id()),
            "expires_at": TIME,
            "encoding": signer.token(&chain.spec, origin, TIME).now_or_never().unwrap().unwrap().to_text(),
        })
    };
    let cases = [
        ("http://Pay.Example:80/tollway/", None),
        ("http://[::1]:9001/", None),
        ("http://bücher.example:443", Some(&credential)),
    ];
    cases.into_iter().map(token).collect()
}

/// Each is checked as one of account 7.
fn attestations(chain: &Chain) -> Value {
    let identity = ValidatorSecret::from_seed(SEED.node_seed(3)).identity;
    let balances = vec![(Height(5), Amount(900)), (Height(6), Amount(650))];
    let sign = |validator, account| {
        Attestation::sign(&chain.spec, validator, &identity, AccountId(account), balances.clone())
    };
    let cases = [("true", sign(3, 7)), ("false account", sign(3, 8)), ("false signer", sign(4, 7))];
    let judge = |(name, attestation): (&str, Attestation)| {
        let result = attestation.verify(&chain.spec, AccountId(7)).ok().map(|()| &balances);
        case(name, Hex(attestation), result)
    };
    cases.into_iter().map(judge).collect()
}
