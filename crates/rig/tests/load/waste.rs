//! A client that has every gateway carry what only one can get ordered, beside one that pays.

use std::time::Duration;

use futures::future::join_all;
use tollway_client::{Answer, Node};
use tollway_protocol::{AccountId, Amount, Payee, SignedTransfer};
use tollway_rig::{funding::Funding, local::Setup};

use crate::trial::{Payer, Site};

const RIDER: u32 = 1;
const FARES: usize = 10;
const ROUNDS: usize = 8;

/// Each wave comes from an account of its own, which can pay for just one gateway's transfers.
const WAVE_TRANSFERS: usize = 1000;
const ACCOUNTS: u32 = 2000;
const WAVE_PAUSE: Duration = Duration::from_millis(250);
const WAIT: Duration = Duration::from_secs(20);

fn sign(payer: &Payer, from: u32, count: usize) -> Vec<SignedTransfer> {
    let (from, to) = (AccountId(from), Payee::Account(AccountId(0)));
    (0..count)
        .map(|_| payer.client.new_transfer(from, to, Amount(1)))
        .map(payer.signer(from))
        .collect()
}

/// Sends each gateway what `wave` makes for an account, account after account.
async fn attack(payer: &Payer, wave: impl Fn(&Payer, u32) -> [Vec<SignedTransfer>; 4]) {
    for account in RIDER + 1..ACCOUNTS {
        let sends = payer.client.nodes().iter().zip(wave(payer, account));
        join_all(sends.map(|(node, transfers)| node.submit(transfers, Duration::ZERO))).await;
        tokio::time::sleep(WAVE_PAUSE).await;
    }
}

/// Returns once the node has certified some fares. What it has accepted is never sent again.
async fn pay_through(payer: &Payer, node: &Node) {
    let mut unpaid = FARES;
    while unpaid > 0 {
        let Ok(mut attempt) = node.submit(sign(payer, RIDER, unpaid), WAIT).await else {
            tokio::time::sleep(WAVE_PAUSE).await;
            continue;
        };
        let mut refused = 0;
        while let Some(answer) = attempt.next().await.unwrap() {
            match answer {
                Answer::Certified { rows, .. } => unpaid -= rows.len(),
                Answer::Refused(refusals) => refused += refusals.len(),
                Answer::Expired { .. } => panic!("a fare expired"),
            }
        }
        assert_eq!(unpaid, refused, "fares were accepted, and then starved");
    }
}

/// The transfers that blocks ordered and left out while the rider paid through every gateway.
async fn ordered_and_omitted(wave: impl Fn(&Payer, u32) -> [Vec<SignedTransfer>; 4]) -> (u64, u64) {
    let funding = Funding::uniform(ACCOUNTS, 2 * WAVE_TRANSFERS as u64).with(RIDER, 1, 1_000_000);
    let site = Site::launch(&Setup::default(), &funding).await;
    let (payer, probe) = (Payer::new(&site), site.network.probe(0));

    let ride = async {
        for _ in 0..ROUNDS {
            join_all(payer.client.nodes().iter().map(|node| pay_through(&payer, node))).await;
        }
    };
    tokio::select! {
        () = ride => {},
        () = attack(&payer, wave) => panic!("the rider was not served while the attack lasted"),
    }
    let omitted = probe.count("tollway_refused_transfers_total").await.unwrap();
    let ordered = probe.count("tollway_ordered_transfers_total").await.unwrap();
    let blocks = probe.status().await.unwrap().ordered_height;
    println!("{blocks} blocks ordered {ordered} transfers and left out {omitted}");
    assert!(ordered > (4 * ROUNDS * FARES + WAVE_TRANSFERS) as u64, "there was no attack");
    (ordered, omitted)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_bytes_sent_to_every_gateway_take_little_space_and_starve_no_one() {
    let copies = |payer: &Payer, account| {
        let transfers = sign(payer, account, WAVE_TRANSFERS);
        [(); 4].map(|()| transfers.clone())
    };
    let (ordered, omitted) = ordered_and_omitted(copies).await;
    assert!(omitted <= 3 * ordered / 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_balance_spent_through_every_gateway_takes_little_space_and_starves_no_one() {
    let race = |payer: &Payer, account| [(); 4].map(|()| sign(payer, account, WAVE_TRANSFERS));
    let (ordered, omitted) = ordered_and_omitted(race).await;
    assert!(omitted <= 3 * ordered / 2);
}
