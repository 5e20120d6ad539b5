use tollway_protocol::{AccountId, Amount, Attestation, Height, Signature, Tally, access::Scope};

use crate::committee::Committee;

#[test]
fn a_balance_is_agreed_only_by_f_plus_one_different_validators_at_one_height_that_is_high_enough() {
    let network = Committee::new(0, 4);
    let mut tally = Tally::new(&network.spec, Height(5));
    let mut add = |validator, balances: &[(u64, u64)]| {
        let balances = balances.iter().map(|&(at, held)| (Height(at), Amount(held))).collect();
        tally.add(&Attestation { validator, balances, signature: Signature([0; 64]) })
    };
    assert_eq!(add(0, &[(4, 10), (5, 99), (5, 99)]), None);
    assert_eq!(add(0, &[(5, 99)]), None);
    assert_eq!(add(1, &[(4, 10), (5, 10), (6, 20)]), None);
    assert_eq!(add(2, &[(7, 20)]), None);
    assert_eq!(add(3, &[(5, 10), (6, 20)]), Some((Height(6), Amount(20))));
}

#[test]
fn a_scope_reads_as_it_is_written_and_nothing_else_is_one() {
    for text in ["ledger", "metrics", "account:7", "account:100-199"] {
        assert_eq!(text.parse::<Scope>().unwrap().to_string(), text);
    }
    let (first, last) = (AccountId(7), AccountId(7));
    assert_eq!("account:7".parse(), Ok(Scope::Accounts { first, last }));
    for text in ["", "account", "account:", "account:9-3", "account:1-", "account:-1", "feed"] {
        assert!(text.parse::<Scope>().is_err(), "{text}");
    }
}
