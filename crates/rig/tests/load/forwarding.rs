//! Clients that know one gateway, whose own lane cannot carry their transfers.

use std::{collections::BTreeSet, sync::Arc};

use tollway_client::Client;
use tollway_protocol::{AccountId, Amount, Height, Payee, Timestamp, api};
use tollway_rig::{
    funding::Funding,
    local::{Setup, TIMEOUT},
};

use crate::trial::{Payer, Site};

const ACCOUNTS: u32 = 10_000;

async fn launch(setup: Setup, init_arguments: &[&str]) -> Site {
    let init_arguments = init_arguments.iter().map(ToString::to_string).collect();
    Site::launch(&Setup { init_arguments, ..setup }, &Funding::uniform(ACCOUNTS, 1000)).await
}

/// Has so many riders pay through this node alone, and returns the blocks that ordered them.
async fn pay_through(site: &Site, node: usize, riders: u32) -> BTreeSet<Height> {
    let (payer, folder) = (Payer::new(site), site.network.folder());
    let fare = |from| {
        let unsigned = payer.client.new_transfer(from, Payee::Account(AccountId(0)), Amount(1));
        payer.signer(from)(unsigned)
    };
    let fares: Vec<_> = (1..=riders).map(AccountId).map(fare).collect();
    let client = Client::new(Arc::new(folder.spec().unwrap()), [folder.api(node)]).unwrap();
    let outcomes = client.deliver(&fares, TIMEOUT).await;
    let positions = outcomes.iter().map(|outcome| outcome.position().ok_or(outcome));
    positions.map(|position| position.unwrap().height).collect()
}

async fn forwarded_by(site: &Site, node: usize) -> u64 {
    site.network.probe(node).count("tollway_gateway_forwarded_total").await.unwrap()
}

async fn time_of(site: &Site, height: Height) -> Timestamp {
    site.network.wait_for(0, |status| status.ordered_height >= height).await.unwrap();
    let path = format!("/v1/blocks/{height}");
    site.network.probe(0).json::<api::Block>(&path).await.unwrap().time_ms
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_hands_every_submission_to_validators() {
    let (follower, riders) = (4, 2000);
    let site = launch(Setup::default(), &["--followers", "1"]).await;
    pay_through(&site, follower, riders).await;
    assert!(forwarded_by(&site, follower).await >= u64::from(riders));
}

#[tokio::test(flavor = "multi_thread")]
async fn one_gateway_takes_more_than_its_lane_can_carry() {
    let (window, riders) = (256, 8000);
    let all_windows = (4 * window).to_string();
    let site = launch(Setup::default(), &["--lanes-transfers-max", &all_windows]).await;
    let blocks = pay_through(&site, 0, riders).await.len() as u32;
    println!("{riders} fares took {blocks} blocks, and {} forwards", forwarded_by(&site, 0).await);
    // No node keeps more than two windows of a lane, so no block can take more from one.
    assert!(riders > blocks * 2 * window);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_gateway_serves_its_clients_before_its_lane_reopens() {
    // Slow blocks give batches a lifetime that is long beside a restart.
    let mut site = launch(Setup { block_interval_ms: 2000, ..Setup::default() }, &[]).await;
    let lifetime = site.network.folder().spec().unwrap().batch_lifetime();
    let last_seen = pay_through(&site, 0, 100).await.pop_last().unwrap();
    let reopens_at = time_of(&site, last_seen).await.plus(lifetime);
    site.network.kill(0);
    site.network.start(0).unwrap();
    site.network.wait_for(0, |status| status.executed_height >= last_seen).await.unwrap();

    // A rolling restart waits for this.
    let probe = site.network.probe(0);
    let says_lane_is_open = async || probe.full_status().await.unwrap().lane_open;
    assert!(!says_lane_is_open().await);

    let served = pay_through(&site, 0, 100).await.pop_last().unwrap();
    assert!(time_of(&site, served).await <= reopens_at, "the fares waited for the lane");
    assert!(forwarded_by(&site, 0).await >= 100);

    let uses_its_lane = async || {
        let before = forwarded_by(&site, 0).await;
        pay_through(&site, 0, 1).await;
        forwarded_by(&site, 0).await == before
    };
    site.network.until("the lane reopens", uses_its_lane).await.unwrap();
    assert!(says_lane_is_open().await);
}
