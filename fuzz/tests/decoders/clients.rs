//! What passes between a node and its clients, and the checks that it goes through.

use std::sync::Arc;

use bytes::BytesMut;
use tollway_fuzz::{decode_exactly, fuzz, is_one_in};
use tollway_host::testing::Samples;
use tollway_ledger::Reserve;
use tollway_protocol::{
    Absence, AccountId, Amount, BalanceProof, Certificate, Code, Finalization, Genesis, Height,
    Position, ReceiptProof, SignedTransfer, Timestamp, Transfer, ValidatorSecret,
    api::{self, Hex},
    encode,
    stream::{self, Event, Refusal},
};

/// Judges transfers as a gateway does, and now and then as a block.
fn gateway(samples: &Samples) -> impl Fn(&[SignedTransfer], &[u8]) {
    let Samples { spec, key, before, .. } = samples;
    let rules = &spec.genesis().rules;
    let reserve = Reserve::new(*rules, Height(1), before.clone(), Vec::new(), Arc::default());
    let (time, key, genuine) = (Timestamp(1000), key.public(), samples.transfers());
    move |transfers, bytes| {
        let unsigned: Vec<&Transfer> = transfers.iter().map(|signed| &signed.transfer).collect();
        unsigned.iter().for_each(|transfer| _ = reserve.judge(transfer, time, Amount::ZERO));
        if is_one_in(64, bytes) {
            let are_signed = SignedTransfer::are_signed_by(spec, transfers.iter().zip([key; 64]));
            assert_eq!(are_signed, transfers.iter().take(64).all(|t| genuine.contains(t)));
        }
        if is_one_in(1024, bytes) && reserve.admit(time, &unsigned).refused.is_empty() {
            before.execute(rules, time, &unsigned).expect("what is admitted can pay");
        }
    }
}

#[test]
fn binary_submissions() {
    let samples = Samples::new();
    let judge = gateway(&samples);
    let valid = stream::Submission { network: samples.spec.id(), transfers: samples.transfers() };
    fuzz("binary submissions", &[encode(&valid)], |bytes| {
        let submission = decode_exactly::<stream::Submission>(bytes);
        submission.inspect(|submission| judge(&submission.transfers, bytes)).is_some()
    });
}

#[test]
fn json_submissions() {
    let samples = Samples::new();
    let judge = gateway(&samples);
    let transfers = samples.transfers().into_iter().map(Into::into).collect();
    let valid = api::Submission { network: samples.spec.id(), transfers };
    fuzz("JSON submissions", &[serde_json::to_vec(&valid).unwrap()], |bytes| {
        let Ok(api::Submission { transfers, .. }) = serde_json::from_slice(bytes) else {
            return false;
        };
        judge(&transfers.into_iter().map(Into::into).collect::<Vec<_>>(), bytes);
        true
    });
}

#[test]
fn genesis_files() {
    let mut genesis = Samples::new().spec.genesis().clone();
    genesis.validators.truncate(1);
    fuzz("genesis files", &[serde_json::to_vec(&genesis).unwrap()], |bytes| {
        let Ok(genesis) = serde_json::from_slice::<Genesis>(bytes) else { return false };
        !is_one_in(256, bytes) || tollway_protocol::ChainSpec::new(genesis).is_ok()
    });
}

/// A damaged proof must fail, or still prove only what is true.
fn is_true(samples: &Samples, certificate: &Certificate, positions: &[Position]) -> bool {
    certificate.transfers.iter().zip(positions).all(|(signed, &Position { height, index })| {
        height == Height(1) && samples.block.transfers().nth(index as usize) == Some(signed)
    })
}

#[test]
fn streams_of_events() {
    let samples = Samples::new();
    let (spec, transfers) = (&samples.spec, samples.transfers());
    let word = Absence::sign(spec, 0, &ValidatorSecret::from_seed([0; 32]).identity, &transfers);
    let events = [
        Event::Refused(vec![Refusal { row: 0, code: Code::Overloaded, retry_after_ms: 9 }]),
        Event::Expired { rows: vec![0, 1], absence: Some(word.clone()) },
        Event::Certified { rows: vec![0, 1], inclusion: Box::new(samples.certificate().inclusion) },
        Event::Duplicate {
            row: 0,
            holder: Box::new(transfers[0]),
            inclusion: Box::new(samples.certificate().inclusion),
        },
    ];
    let frames = events.map(|event| event.frame().to_vec());
    fuzz("streams of events", &[&frames[..], &[frames.concat()]].concat(), |bytes| {
        let mut received = BytesMut::from(bytes);
        while let Ok(Some(event)) = Event::unframe(&mut received) {
            if let Event::Expired { absence: Some(absence), .. } = event
                && is_one_in(32, bytes)
            {
                assert_eq!(absence.verify(spec, &transfers).is_ok(), absence == word);
            }
        }
        received.is_empty()
    });
}

#[test]
fn certificates() {
    let samples = Samples::new();
    fuzz("certificates", &[encode(&samples.certificate())], |bytes| {
        let Some(mut certificate) = decode_exactly::<Certificate>(bytes) else { return false };
        samples.vouch_for(&mut certificate.inclusion.finality);
        let positions = certificate.verify(&samples.spec);
        positions.inspect(|positions| assert!(is_true(&samples, &certificate, positions))).is_ok()
    });
}

#[test]
fn finalizations() {
    let Samples { spec, finality, .. } = Samples::new();
    fuzz("finalizations", &[finality.finalization.0.to_vec()], |bytes| {
        let finalization = Finalization(bytes.to_vec().into());
        if is_one_in(256, bytes) {
            let is_genuine = finalization == finality.finalization;
            assert_eq!(spec.epoch_at(Height::GENESIS).finalized(&finalization).is_ok(), is_genuine);
        }
        spec.epoch_at(Height::GENESIS).decode_finalization(&finalization).is_ok()
    });
}

#[test]
fn balance_proofs() {
    let (samples, account) = (Samples::new(), AccountId(9));
    fuzz("balance proofs", &[encode(&samples.balance_proof(account))], |bytes| {
        let Some(mut proof) = decode_exactly::<BalanceProof>(bytes) else { return false };
        samples.vouch_for(&mut proof.finality);
        let proven = proof.verify(&samples.spec, account);
        proven.inspect(|&proven| assert_eq!(proven, (Amount(1019), Height(1)))).is_ok()
    });
}

#[test]
fn receipt_proofs() {
    let samples = Samples::new();
    let (certificate, settlement) = (samples.certificate(), samples.finality.clone());
    let valid = ReceiptProof { certificate, settlement, openings: vec![1] };
    let truth = valid.verify(&samples.spec).unwrap();
    fuzz("receipt proofs", &[encode(&valid)], |bytes| {
        let Some(mut proof) = decode_exactly::<ReceiptProof>(bytes) else { return false };
        samples.vouch_for(&mut proof.certificate.inclusion.finality);
        samples.vouch_for(&mut proof.settlement);
        let receipts = proof.verify(&samples.spec);
        receipts.inspect(|all| assert!(all.iter().all(|one| truth.contains(one)))).is_ok()
    });
}

#[test]
fn json_answers() {
    let samples = Samples::new();
    let position = Position { height: Height(1), index: 0 };
    let problem = api::Problem::new(Code::Overloaded, 9);
    let answer = api::Answer {
        results: vec![
            api::Outcome::Ordered { position, certificate: 0 },
            api::Outcome::Refused { problem, position: None, certificate: None },
        ],
        ..api::Answer::default()
    };
    let account = api::Account {
        account: AccountId(9),
        key: samples.key.public(),
        balance: Amount(1019),
        height: Height(1),
        settled: true,
        spendable: Amount(1),
        profile: None,
        proof: Some(Hex(samples.balance_proof(AccountId(9)))),
    };
    let report = api::TransferReport {
        status: api::Stage::Executed,
        height: Height(1),
        transfer: Some(samples.transfers()[1].into()),
        position: Some(position),
        certificate: None,
        receipt: Some(tollway_protocol::Receipt::new(position, Amount(1), 21, &[0])),
        receipt_proof: None,
    };
    fuzz_json("JSON results", &answer);
    fuzz_json("JSON accounts", &account);
    fuzz_json("JSON reports", &report);
}

fn fuzz_json<T: serde::Serialize + serde::de::DeserializeOwned>(name: &str, valid: &T) {
    let valid = serde_json::to_vec(valid).unwrap();
    fuzz(name, &[valid], |bytes| serde_json::from_slice::<T>(bytes).is_ok());
}
