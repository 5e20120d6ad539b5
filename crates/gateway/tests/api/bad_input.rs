use reqwest::header::CONTENT_TYPE;
use serde_json::json;
use tollway_protocol::{
    Amount, Code, Hash, Nonce, Payee, PublicKey, Timestamp, Transfer,
    api::{self, Account, Outcome},
    encode,
    limits::SUBMISSION_TRANSFERS_MAX,
    stream,
};

use crate::served::{
    ACCOUNTS, BALANCE, forge, from_now, problem, rules, serve, serve_with, unsigned,
};

#[test]
fn every_bad_transfer_gets_its_code_and_changes_nothing() {
    serve(async |served| {
        let good = || unsigned(1, 2, 5);
        let opening = |key| Transfer { to: Payee::New(key), fee_limit: Amount(100), ..good() };
        let cases = [
            (unsigned(1, 1, 5), Code::SelfTransfer),
            (unsigned(1, 2, 0), Code::ZeroAmount),
            (opening(PublicKey([0; 32])), Code::WeakKey),
            (Transfer { fee_limit: Amount(0), ..good() }, Code::FeeLimitTooLow),
            (unsigned(1, 2, u64::MAX), Code::Overflow),
            (Transfer { expires_at: Timestamp(1), ..good() }, Code::Expired),
            (Transfer { expires_at: from_now(600_000), ..good() }, Code::ExpiryTooFar),
            (Transfer { expires_at: Timestamp(u64::MAX), ..good() }, Code::ExpiryTooFar),
            (unsigned(u32::MAX, 2, 5), Code::UnknownAccount),
            (unsigned(1, ACCOUNTS, 5), Code::UnknownAccount),
            (unsigned(1, 2, BALANCE), Code::InsufficientReserve),
        ];
        let mut cases = cases.map(|(transfer, code)| (served.sign(transfer), code)).to_vec();
        cases.push((forge(served.sign(good())), Code::BadSignature));
        let (transfers, codes): (Vec<_>, Vec<_>) = cases.into_iter().unzip();

        for (outcome, code) in served.submit(&transfers).await.results.iter().zip(codes) {
            let Outcome::Refused { problem, .. } = outcome else { panic!("{code}: {outcome:?}") };
            assert_eq!((problem.code, problem.certain), (code, code.is_certain()));
            assert_eq!(problem.retry_after_ms.is_some_and(|ms| ms > 0), code.is_retryable());
        }
        let account: Account = served.read("/v1/accounts/1").await;
        assert_eq!((account.balance, account.spendable), (Amount(BALANCE), Amount(BALANCE)));
    });
}

#[test]
fn every_bad_body_gets_a_problem() {
    serve(async |served| {
        let signed = served.sign(unsigned(1, 2, 5));
        let network = served.spec.id();
        let whole = encode(&stream::Submission { network, transfers: vec![signed] });
        let foreign = stream::Submission { network: Hash::ZERO, transfers: vec![signed] };
        let too_many = vec![signed; SUBMISSION_TRANSFERS_MAX + 1];
        let with = |field: &str, value| {
            let mut transfer = json!(api::Transfer::from(signed));
            transfer[field] = value;
            json!({"network": network, "transfers": [transfer]})
        };
        for path in ["/v1/transfers", "/v1/certificates"] {
            let binary = |body: Vec<u8>| {
                served.post(path).header(CONTENT_TYPE, stream::CONTENT_TYPE).body(body)
            };
            let cases = [
                (served.post(path), Code::Malformed),
                (served.post(path).body("{"), Code::Malformed),
                (served.post(path).body("[".repeat(100_000)), Code::Malformed),
                (served.post(path).json(&with("amount", json!(5))), Code::Malformed),
                (served.post(path).json(&with("amount", json!("-5"))), Code::Malformed),
                (served.post(path).json(&with("from", json!(1_u64 << 32))), Code::Malformed),
                (served.post(path).json(&with("signature", json!("00"))), Code::Malformed),
                (served.post_json(path, &[]), Code::Malformed),
                (served.post_json(&format!("{path}?wait_ms=soon"), &[signed]), Code::Malformed),
                (binary(whole[..whole.len() - 1].to_vec()), Code::Malformed),
                (binary([&whole[..], &[0]].concat()), Code::Malformed),
                (binary([&network.0[..], &[0xff; 4]].concat()), Code::Malformed),
                (binary(encode(&foreign)), Code::WrongNetwork),
                (served.post_binary(path, &too_many), Code::Oversized),
            ];
            for (number, (request, code)) in cases.into_iter().enumerate() {
                assert_eq!(problem(request).await.code, code, "{path}, case {number}");
            }
        }
    });
}

#[test]
fn every_bad_path_or_parameter_gets_a_problem() {
    serve(async |served| {
        let cases = [
            ("/v2/status", 404, Code::NotFound),
            ("/v1/transfers", 405, Code::Malformed),
            ("/v1/accounts/first", 400, Code::Malformed),
            ("/v1/accounts/%ff", 400, Code::Malformed),
            ("/v1/accounts/4294967296", 400, Code::Malformed),
            ("/v1/accounts/1?proof=maybe", 400, Code::Malformed),
            ("/v1/accounts/4294967295", 404, Code::UnknownAccount),
            ("/v1/accounts/1?min_height=18446744073709551615", 503, Code::NotReady),
            ("/v1/freshness", 400, Code::Malformed),
            ("/v1/freshness?nonce=00", 400, Code::Malformed),
            ("/v1/transfers/1/abc", 400, Code::Malformed),
            ("/v1/blocks/-1", 400, Code::Malformed),
            ("/v1/blocks/18446744073709551615", 404, Code::NotFound),
            ("/v1/blocks/1/transfers?start=-1", 400, Code::Malformed),
        ];
        for (path, status, code) in cases {
            let problem = problem(served.get(path)).await;
            assert_eq!((problem.status, problem.code), (status, code), "{path}");
        }
    });
}

#[test]
fn a_node_that_hears_no_quorum_takes_nothing_and_answers_nothing_but_its_status() {
    serve_with(rules(), 4, async |served| {
        let signed = served.sign(unsigned(1, 2, 5));
        let transfer = format!("/v1/transfers/1/{}", signed.transfer.id);
        let freshness = format!("/v1/freshness?nonce={}", Nonce::random());
        let reads = ["/v1/ready", "/v1/accounts/1", "/v1/balances", &transfer, &freshness]
            .map(|path| served.get(path));
        for request in reads.into_iter().chain([served.post_json("/v1/transfers", &[signed])]) {
            let api::Problem { status, code, certain, .. } = problem(request).await;
            assert_eq!((status, code, certain), (503, Code::NotReady, false));
        }
        assert_eq!(served.read::<api::Status>("/v1/status").await.ordered_height.0, 0);
    });
}
