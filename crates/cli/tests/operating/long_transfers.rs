//! Blocks whose transfers are far longer than a plain payment.

use std::time::SystemTime;

use tempfile::tempdir;
use tollway_protocol::{AccountId, Amount, Order, Reference, Tap};
use tollway_rig::{
    funding::Funding,
    local::{LocalNetwork, Setup, TIMEOUT},
};

use crate::{
    program::{BALANCE, eventually},
    traffic,
};

const CARDS: u32 = 24_000;
const DEPOT: AccountId = AccountId(CARDS);
const AWAY: usize = 3;

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_missed_large_blocks_of_taps_fetches_them_and_is_not_banned() {
    let root = tempdir().unwrap();
    let setup = Setup { block_interval_ms: 1000, ..Setup::default() };
    let funding = Funding::uniform(CARDS + 1, BALANCE);
    let mut network = LocalNetwork::launch(root.path(), &setup, &funding).await.unwrap();
    let (client, seed) =
        (traffic::client(network.folder(), 0..AWAY), network.folder().seed().unwrap());
    let (spec, depot_key, amount) = (client.spec(), seed.account_key(DEPOT), Amount(3));
    let valid_until = client.latest_block(TIMEOUT).await.unwrap().time.plus(10 * TIMEOUT);
    let order = |card: AccountId| {
        let card_key = seed.account_key(card);
        let (key, reference) = (Some(card_key.public()), Reference::new([7; 32]).unwrap());
        let tap = Tap { card, to: DEPOT, amount, counter: 1, valid_until, key, reference };
        let to = tap.sign(spec, &card_key).present().with_key(depot_key.public());
        let order = Order::new(&card.to_string(), SystemTime::now().into(), DEPOT, to, amount);
        (order.unwrap(), depot_key.clone().into())
    };
    let orders = (0..CARDS).map(AccountId).map(order).collect();
    network.kill(AWAY);
    let outcomes = client.pay_each(orders, TIMEOUT).outcomes().await;
    let last =
        outcomes.iter().map(|outcome| outcome.payment().unwrap().position.height).max().unwrap();

    network.start(AWAY).unwrap();
    let away = traffic::client(network.folder(), [AWAY]).nodes()[0].clone();
    let has_all = async || {
        for peer in 0..AWAY {
            assert!(
                !network.log(peer).contains("more than an answer holds"),
                "node {peer} banned it"
            );
        }
        away.ready().await.ok()?;
        away.block(last).await.ok()?;
        away.status().await.ok().filter(|status| status.gaps.is_empty())
    };
    eventually("it has every block", has_all).await;
}
