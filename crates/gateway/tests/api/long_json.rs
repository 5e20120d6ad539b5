use tollway_protocol::{
    AccountId, Action, Amount, Height, Leg, Legs, Payee, Position, PublicKey, Reference, Terms,
    Timestamp, Transfer,
    api::{Answer, Submission},
    limits::{LEGS_MAX, REFERENCE_BYTES_MAX, SUBMISSION_TRANSFERS_MAX},
};

use crate::served::{serve, unsigned};

#[test]
fn the_most_transfers_of_the_longest_kind_fit_a_json_request() {
    serve(async |served| {
        let (account, amount) = (AccountId(u32::MAX), Amount(u64::MAX));
        let legs = Legs::new([Leg { to: account, amount }; LEGS_MAX]).unwrap();
        let hold = Position { height: Height(u64::MAX), index: u32::MAX };
        let to = Payee::Terms(Terms {
            key: Some(PublicKey([1; 32])),
            reference: Reference::new([1; REFERENCE_BYTES_MAX]).unwrap(),
            action: Action::Capture { payer: account, hold, legs },
        });
        let mut longest = served.sign(unsigned(1, 2, 5));
        let (id, expires_at) = (longest.transfer.id, Timestamp(u64::MAX));
        longest.transfer =
            Transfer { from: account, to, amount, fee_limit: amount, id, expires_at };
        let transfers = vec![longest.into(); SUBMISSION_TRANSFERS_MAX];
        let body = serde_json::to_string(&Submission { network: served.spec.id(), transfers });
        let spaced = body.unwrap().replace(',', ", ").replace(':', ": ");

        let response = served.with_retries(served.post("/v1/transfers").body(spaced)).await;
        assert_eq!(response.status(), 200);
        assert_eq!(
            response.json::<Answer>().await.unwrap().results.len(),
            SUBMISSION_TRANSFERS_MAX
        );
    });
}

#[test]
fn a_long_string_is_refused_before_the_parser_can_quote_it() {
    serve(async |served| {
        for filling in ["\x7f", "\\\"", "\\\\"] {
            let long = filling.repeat(1 << 20);
            for body in
                [format!(r#"{{"transfers":[{{"from":"{long}"}}]}}"#), format!(r#"{{"{long}":1}}"#)]
            {
                let problem = crate::served::problem(served.post("/v1/transfers").body(body)).await;
                assert!(problem.detail.unwrap().contains("is longer than 16384 bytes"));
            }
        }
    });
}
