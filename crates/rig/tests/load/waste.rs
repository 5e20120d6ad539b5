//! A client that has every gateway carry what only one can get ordered, beside one that pays.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::join_all;
use tollway_client::{Answer, Node};
use tollway_protocol::{AccountId, Amount, Payee, SignedTransfer};
use tollway_rig::{funding::Funding, local::Setup};

use crate::{
    fairness::{Flood, SHARE_MIN},
    trial::{Payer, Site},
};

const RIDER: u32 = 1;
const FARES: usize = 10;
const ROUNDS: usize = 8;

/// Each may spread one loser of a race for each winner. A bound of so many refusals shows only that
/// no gateway spreads a loser twice, and not that losers take little room.
const OTHER_GATEWAYS: u64 = 3;

/// A fare is in one of the next so many blocks after its gateway's last. One may already be cut, and
/// the next about to be.
const FARE_BLOCKS_MAX: u64 = 3;

/// The size of blocks that are to be full, and for how many of them shares are measured.
const SMALL_BLOCK: u64 = 1024;
const MEASURED_BLOCKS: u64 = 20;
/// The senders in one wave against such blocks. Each gateway gets two waves for each block.
const CROWD: u32 = 500;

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

fn copies(payer: &Payer, account: u32) -> [Vec<SignedTransfer>; 4] {
    let transfers = sign(payer, account, WAVE_TRANSFERS);
    [(); 4].map(|()| transfers.clone())
}

fn race(payer: &Payer, account: u32) -> [Vec<SignedTransfer>; 4] {
    [(); 4].map(|()| sign(payer, account, WAVE_TRANSFERS))
}

/// Returns once the node has certified some fares. What it has accepted is never sent again.
async fn pay_through(payer: &Payer, node: &Node) {
    let mut unpaid = FARES;
    while unpaid > 0 {
        let Ok(mut attempt) = node.submit(sign(payer, RIDER, unpaid), WAIT).await else {
            tokio::time::sleep(WAVE_PAUSE).await;
            continue;
        };
        let (accepted_by, mut refused) = (node.status().await.unwrap().ordered_height, 0);
        while let Some(answer) = attempt.next().await.unwrap() {
            match answer {
                Answer::Certified { rows, positions, .. } => {
                    let height = positions[0].height;
                    assert!(
                        height.above(accepted_by) <= FARE_BLOCKS_MAX,
                        "a fare accepted by block {accepted_by} is in {height}"
                    );
                    unpaid -= rows.len();
                }
                Answer::Refused(refusals) => refused += refusals.len(),
                Answer::Duplicate { .. } => panic!("two fares share an id"),
                Answer::Expired { .. } => panic!("a fare expired"),
            }
        }
        assert_eq!(unpaid, refused, "fares were accepted, and then starved");
    }
}

/// The transfers that blocks ordered and left out while the rider paid through every gateway.
async fn ordered_and_refused(wave: impl Fn(&Payer, u32) -> [Vec<SignedTransfer>; 4]) -> (u64, u64) {
    let funding = Funding::uniform(ACCOUNTS, 2 * WAVE_TRANSFERS as u64).with(RIDER, 1, 1_000_000);
    let site = Site::launch(&Setup::default(), &funding).await;
    let (payer, probe) = (Payer::new(&site), site.network.probe(0));

    let pass_block = async || {
        let last = probe.status().await.unwrap().ordered_height;
        site.network.wait_for(0, |now| now.ordered_height > last).await.unwrap();
    };

    // With slices all of the rounds could otherwise end within the attack's first waves.
    let ride = async {
        for _ in 0..ROUNDS {
            let payments = payer.client.nodes().iter().map(|node| pay_through(&payer, node));
            tokio::join!(join_all(payments), pass_block());
        }
    };
    tokio::select! {
        () = ride => {},
        () = attack(&payer, wave) => panic!("the rider was not served while the attack lasted"),
    }
    // A slice's refusals are counted at once, and its transfers only with its block.
    pass_block().await;
    pass_block().await;
    let refused = probe.count("tollway_refused_transfers_total").await.unwrap();
    let ordered = probe.count("tollway_ordered_transfers_total").await.unwrap();
    let blocks = probe.status().await.unwrap().ordered_height;
    println!("{blocks} blocks ordered {ordered} transfers and left out {refused}");
    assert!(ordered > (4 * ROUNDS * FARES + WAVE_TRANSFERS) as u64, "there was no attack");
    (ordered, refused)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_bytes_sent_to_every_gateway_are_spread_at_most_once_by_each_and_starve_no_one() {
    let (ordered, refused) = ordered_and_refused(copies).await;
    assert!(refused <= OTHER_GATEWAYS * ordered);
}

#[tokio::test(flavor = "multi_thread")]
async fn one_balance_spent_through_every_gateway_is_spread_at_most_once_by_each_and_starves_no_one()
{
    let (ordered, refused) = ordered_and_refused(race).await;
    assert!(refused <= OTHER_GATEWAYS * ordered);
}

/// One transfer from each of the wave's own accounts, which can pay for no more. So even the few that
/// a full gateway takes are in a race, and no sender lasts long enough to be throttled.
fn crowd(payer: &Payer, wave: u32) -> Vec<SignedTransfer> {
    (wave * CROWD..(wave + 1) * CROWD).flat_map(|from| sign(payer, from, 1)).collect()
}

/// What a cut names and its block leaves out takes room that a paying client could have had. However
/// much of that the racer causes, it may take no more than the half that is a second client's due.
async fn leaves_a_bulk_client_its_half(wave: impl Fn(&Payer, u32) -> [Vec<SignedTransfer>; 4]) {
    let init_arguments = vec![format!("--block-transfers-max={SMALL_BLOCK}")];
    let funding = Funding::uniform(ACCOUNTS * CROWD, 2).with(1, CROWD, 1_000_000);
    let site = Site::launch(&Setup { init_arguments, ..Setup::default() }, &funding).await;
    let (racer, bulk, probe) = (Payer::new(&site), Flood::new(&site), site.network.probe(0));
    let left_out = async || probe.count("tollway_refused_transfers_total").await.unwrap();
    let measure = async {
        let both_press = async || bulk.ordered.load(Relaxed) > 0 && left_out().await > 0;
        site.network.until("both clients press", both_press).await.unwrap();
        let (first, before) = (probe.status().await.unwrap(), bulk.ordered.load(Relaxed));
        let goal = first.ordered_height.plus(MEASURED_BLOCKS);
        let last = site.network.wait_for(0, |now| now.ordered_height >= goal).await.unwrap();
        (last.ordered_height.above(first.ordered_height), bulk.ordered.load(Relaxed) - before)
    };
    let (blocks, ordered) = tokio::select! {
        measured = measure => measured,
        () = bulk.clone().run(3..CROWD) => unreachable!("a flood has no end"),
        () = attack(&racer, wave) => panic!("the attack ended too soon"),
    };
    println!(
        "{blocks} blocks ordered {ordered} of its transfers, and left out {}",
        left_out().await
    );
    assert!(left_out().await > blocks * SMALL_BLOCK / 8, "there was no attack");
    assert!(ordered as f64 >= SHARE_MIN * (blocks * SMALL_BLOCK / 2) as f64);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_same_bytes_sent_to_every_gateway_leave_a_bulk_client_its_half_of_full_blocks() {
    leaves_a_bulk_client_its_half(|payer, wave| {
        let transfers = crowd(payer, wave);
        [(); 4].map(|()| transfers.clone())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_balance_spent_through_every_gateway_leaves_a_bulk_client_its_half_of_full_blocks() {
    leaves_a_bulk_client_its_half(|payer, wave| [(); 4].map(|()| crowd(payer, wave))).await;
}
