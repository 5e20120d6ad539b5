//! What a state proves is what a client, with only the protocol and genesis, accepts.

use tollway_ledger::{BalancePath, State};
use tollway_protocol::{AccountId, Amount, BalanceProof, Hash, Header, Height, ProofError, Rules};

use crate::{
    chain::{NOW, genesis, key, open, pay},
    committee::Committee,
};

fn state(accounts: u32) -> State {
    let funding: Vec<u64> = (1..accounts).map(|account| 1000 + u64::from(account)).collect();
    genesis(&funding).execute(&Rules::default(), NOW, &[&open(0, key(0), 7)]).unwrap()
}

fn proof(committee: &Committee, state: &State, account: AccountId) -> BalanceProof {
    let carried = *state.summary();
    let header = Header { height: Height(4), carried, ..committee.spec.genesis_header() };
    let BalancePath { leaf, siblings } = state.prove(account).unwrap().unwrap();
    BalanceProof { finality: committee.finality(header), leaf, siblings }
}

#[test]
fn balances_are_proved_in_trees_of_every_depth() {
    let committee = Committee::new(0, 4);
    for accounts in [2, 16, 17, 64, 65, 256, 257, 1025, 70_000] {
        let state = state(accounts);
        for account in [0, accounts / 2, accounts - 1].map(AccountId) {
            let proved = proof(&committee, &state, account).verify(&committee.spec, account);
            assert_eq!(proved, Ok((state.balance(account).unwrap(), Height(1))));
        }
        assert_eq!(state.prove(AccountId(accounts)), Ok(None));
        assert_eq!(state.prove(AccountId(u32::MAX)), Ok(None));
    }
}

#[test]
fn a_proof_that_was_tampered_with_is_rejected() {
    let (committee, state, account) = (Committee::new(0, 4), state(300), AccountId(299));
    let honest = proof(&committee, &state, account);
    let verify = |account, tamper: &dyn Fn(&mut BalanceProof)| {
        let mut proof = honest.clone();
        tamper(&mut proof);
        proof.verify(&committee.spec, account).unwrap_err()
    };
    assert_eq!(verify(account, &|proof| proof.leaf[11] = Amount(8)), ProofError::Path);
    assert_eq!(verify(account, &|proof| proof.siblings[2][0] = Hash::ZERO), ProofError::Path);
    assert_eq!(verify(account, &|proof| proof.siblings.truncate(2)), ProofError::State);
    assert_eq!(verify(AccountId(11), &|_| ()), ProofError::Path);
    assert_eq!(verify(AccountId(300), &|_| ()), ProofError::State, "padding is no account");

    let later = state.execute(&Rules::default(), NOW, &[&pay(1, 299, 5)]).unwrap();
    let unsettled = |proof: &mut BalanceProof| {
        proof.leaf = later.prove(account).unwrap().unwrap().leaf;
        proof.finality.header.carried = *later.summary();
    };
    assert_eq!(verify(account, &unsettled), ProofError::Headers);
}
