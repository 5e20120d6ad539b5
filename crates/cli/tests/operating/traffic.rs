//! A little traffic whose every position is known from its certificate.

use std::{collections::BTreeMap, sync::Arc};

use tollway_client::{Client, Outcome};
use tollway_protocol::{AccountId, Amount, Payee, Position, SecretKey, SignedTransfer};
use tollway_rig::{folder::Folder, local::TIMEOUT};

use crate::program::ACCOUNTS;

pub type Ledger = BTreeMap<Position, SignedTransfer>;

pub fn client(folder: &Folder, nodes: impl IntoIterator<Item = usize>) -> Client {
    let addresses = nodes.into_iter().map(|node| folder.api(node));
    Client::new(Arc::new(folder.spec().unwrap()), addresses).unwrap()
}

/// `count` transfers among the first accounts. Every tenth opens an account.
pub async fn send(folder: &Folder, client: &Client, count: u32) -> Ledger {
    let seed = folder.seed().unwrap();
    let sign = |number: u32| {
        let from = AccountId(number % ACCOUNTS);
        let to = match number % 10 {
            9 => Payee::New(SecretKey::generate().public()),
            _ => Payee::Account(AccountId((number + 1) % ACCOUNTS)),
        };
        let unsigned = client.new_transfer(from, to, Amount(u64::from(number) + 1));
        unsigned.sign(client.spec(), &seed.account_key(from))
    };
    let transfers: Vec<_> = (0..count).map(sign).collect();
    let outcomes = client.deliver(&transfers, TIMEOUT).await;
    let certified = |(outcome, signed)| match outcome {
        Outcome::Certified { position, .. } => (position, signed),
        other => panic!("a funded transfer ended as {other:?}"),
    };
    outcomes.into_iter().zip(transfers).map(certified).collect()
}
