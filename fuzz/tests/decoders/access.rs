//! Tokens, the credentials in them, and validators' attestations of a balance.

use tollway_fuzz::{decode_exactly, fuzz, is_one_in};
use tollway_host::testing::Samples;
use tollway_protocol::{
    AccountId, Amount, Attestation, Height, SecretKey, Tally, Timestamp, ValidatorSecret,
    access::{Credential, Grant, Scope, Token},
    encode,
};

fn credential(Samples { spec, key, .. }: &Samples) -> Credential {
    let accounts = Scope::Accounts { first: AccountId(3), last: AccountId(9) };
    let scopes = vec![accounts, Scope::Metrics];
    let grant =
        Grant { name: "books".into(), holder: key.public(), scopes, expires_at: Timestamp(9000) };
    grant.issue(spec, &SecretKey::from_seed([2; 32]))
}

#[test]
fn tokens() {
    let samples = Samples::new();
    let (Samples { spec, key, .. }, genuine) = (&samples, credential(&samples));
    let tokens = [None, Some(genuine.clone())].map(|credential| {
        Token::sign(spec, key, credential, "https://node.example".into(), Timestamp(5000))
    });
    fuzz("token", &tokens.each_ref().map(encode), |bytes| {
        let token = decode_exactly::<Token>(bytes);
        if let Some(token) = token.as_ref().filter(|_| is_one_in(8, bytes)) {
            assert_eq!(token.is_signed(spec), tokens.contains(token));
            if let Some(credential) = &token.claim.credential {
                assert_eq!(credential.is_signed(spec), *credential == genuine);
            }
        }
        token.is_some()
    });
    let texts = tokens.each_ref().map(|token| token.to_text().into_bytes());
    fuzz("token's text", &texts, |text| Token::from_text(text).is_ok());
}

#[test]
fn credentials_in_json() {
    let samples = Samples::new();
    let genuine = credential(&samples);
    fuzz("credential", &[serde_json::to_vec(&genuine).unwrap()], |bytes| {
        let Ok(credential) = serde_json::from_slice::<Credential>(bytes) else { return false };
        assert_eq!(credential.is_signed(&samples.spec), credential == genuine);
        true
    });
}

#[test]
fn attestations() {
    let (spec, account) = (&Samples::new().spec, AccountId(3));
    let identity = ValidatorSecret::from_seed([1; 32]).identity;
    let balances = vec![(Height(4), Amount(70)), (Height(5), Amount(60))];
    let genuine = Attestation::sign(spec, 1, &identity, account, balances);
    assert!(genuine.verify(spec, account).is_ok());
    fuzz("attestation", &[encode(&genuine)], |bytes| {
        let Some(attestation) = decode_exactly::<Attestation>(bytes) else { return false };
        if is_one_in(8, bytes) {
            assert_eq!(attestation.verify(spec, account).is_ok(), attestation == genuine);
        }
        let alone = Tally::new(spec, Height::GENESIS).add(&attestation);
        assert_eq!(alone, None, "one validator's word was enough");
        true
    });
}
