//! Transfers near their expiry: an attacker's, and honest ones that meet a wrong clock or an outage.

use std::time::{Duration, SystemTime};

use futures::future::join_all;
use tollway_client::{Answer, Node, Outcome};
use tollway_protocol::{AccountId, Amount, Code, Payee, SignedTransfer, Timestamp, Transfer};
use tollway_rig::{
    funding::Funding,
    local::Setup,
    tap::Disturbance,
    trace::{JunkKind, Traffic},
};

use crate::trial::{Payer, Site, Trial};

const SENDER: AccountId = AccountId(1);
const SHORT_LIFETIME: Duration = Duration::from_secs(3);
const LONG_LIFETIME: Duration = Duration::from_secs(30);

fn sign(payer: &Payer, count: usize, lifetime: Duration) -> Vec<SignedTransfer> {
    let expires_at = (SystemTime::now() + lifetime).into();
    let unsigned = || payer.client.new_transfer(SENDER, Payee::Account(AccountId(0)), Amount(1));
    (0..count).map(|_| Transfer { expires_at, ..unsigned() }).map(payer.signer(SENDER)).collect()
}

/// A node can be voting before it takes transfers, and these have no time to wait for that.
async fn launch(setup: &Setup) -> Site {
    let site = Site::launch(setup, &Funding::uniform(2, 1_000_000)).await;
    for node in Payer::new(&site).client.nodes() {
        site.network.until("it is ready", async || node.ready().await.is_ok()).await.unwrap();
    }
    site
}

/// The codes that the node refuses rows with, and the hint of each.
async fn offer(node: &Node, transfers: Vec<SignedTransfer>) -> Option<Vec<(Code, u32)>> {
    let mut attempt = node.submit(transfers, Duration::ZERO).await.ok()?;
    let Ok(Some(Answer::Refused(refusals))) = attempt.next().await else { return None };
    Some(refusals.iter().map(|refusal| (refusal.code, refusal.retry_after_ms)).collect())
}

fn are_certified(outcomes: &[Outcome]) -> bool {
    outcomes.iter().all(|outcome| matches!(outcome, Outcome::Certified { .. }))
}

#[tokio::test(flavor = "multi_thread")]
async fn transfers_that_expire_before_the_next_block_are_not_spread() {
    let junk_kinds = vec![JunkKind::Expiring];
    let traffic = Traffic { junk: 1000, junk_kinds, ..Traffic::steady(1000, 200, 6) };
    let trial = Trial::run(&Setup::default(), &traffic.funding(), traffic.rows()).await;

    let mut accepted = 0;
    for node in trial.site.network.started() {
        let probe = trial.site.network.probe(node);
        accepted += probe.count("tollway_gateway_accepted_total").await.unwrap();
    }
    // A client that fails over has a payment accepted twice, but not every one of them.
    let (paid, junk) =
        (trial.report.outcomes["funded"]["certified"], &trial.report.outcomes["expiring"]);
    assert!(accepted < 2 * paid, "{accepted} were spread, and {paid} paid a fee");
    assert!(!junk.contains_key("certified") && junk["expiry_too_near"] > paid, "{junk:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lifetime_of_three_seconds_is_enough_at_any_moment_between_blocks() {
    let site = launch(&Setup::default()).await;
    let payer = &Payer::new(&site);
    let pay = async |turn| {
        tokio::time::sleep(Duration::from_millis(70) * turn).await;
        payer.client.deliver(&sign(payer, 1, SHORT_LIFETIME), LONG_LIFETIME).await
    };
    let outcomes = join_all((0..30).map(pay)).await.concat();
    assert!(are_certified(&outcomes), "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_is_told_when_its_lifetime_was_too_short() {
    let site = launch(&Setup::default()).await;
    let payer = Payer::new(&site);
    let transfers = sign(&payer, 1, Duration::from_millis(900));
    let outcomes = payer.client.as_sole_signer().deliver(&transfers, LONG_LIFETIME).await;
    let is_told =
        matches!(outcomes[0], Outcome::Expired { last_refusal: Some(Code::ExpiryTooNear) });
    assert!(is_told, "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_clock_is_fast_does_not_call_a_live_transfer_expired() {
    const FAST: usize = 3;
    let mut site = launch(&Setup::default()).await;
    let fast_clock = Disturbance { clock_ahead_ms: 4000, ..Disturbance::default() };
    fast_clock.write(&site.network.folder().node_path(FAST)).unwrap();
    site.network.kill(FAST);
    site.network.set_command(FAST, env!("CARGO_BIN_EXE_tollway-rig"), &["node"]);
    site.network.start(FAST).unwrap();

    let (payer, mut answer) = (Payer::new(&site), None);
    let is_answered = async || {
        let transfers = sign(&payer, 1, SHORT_LIFETIME);
        let refusals = offer(&payer.client.nodes()[FAST], transfers.clone()).await;
        answer = refusals.map(|refusals| (transfers, refusals));
        answer.is_some()
    };
    site.network.until("the fast node takes requests", is_answered).await.unwrap();

    let (transfers, refusals) = answer.unwrap();
    assert!(matches!(refusals[..], [(code, 1..)] if code.is_retryable()), "{refusals:?}");
    let outcomes = payer.client.deliver(&transfers, LONG_LIFETIME).await;
    assert!(are_certified(&outcomes), "{outcomes:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_clock_makes_it_refuse_ordinary_transfers_is_not_ready() {
    const FAST: usize = 3;
    let mut site = launch(&Setup::default()).await;
    let folder = site.network.folder().node_path(FAST);
    Disturbance { clock_ahead_ms: 40_000, ..Disturbance::default() }.write(&folder).unwrap();
    site.network.kill(FAST);
    site.network.set_command(FAST, env!("CARGO_BIN_EXE_tollway-rig"), &["node"]);
    site.network.start(FAST).unwrap();

    let (payer, network) = (Payer::new(&site), &site.network);
    let node = &payer.client.nodes()[FAST];
    let refuses = async || {
        let ordinary = payer.client.new_transfer(SENDER, Payee::Account(AccountId(0)), Amount(1));
        let refusals = offer(node, vec![payer.signer(SENDER)(ordinary)]).await;
        matches!(refusals.as_deref(), Some([(Code::ExpiryTooNear, _)]))
    };
    network.until("it refuses a transfer of the default lifetime", refuses).await.unwrap();
    let blames_clock = async || {
        let answer = network.probe(FAST).request("/v1/ready").send().await.unwrap();
        assert_eq!(answer.status(), 503);
        answer.text().await.unwrap().contains("clock")
    };
    network.until("it says why it is not ready", blames_clock).await.unwrap();

    Disturbance::default().write(&folder).unwrap();
    network.until("it is ready again", async || node.ready().await.is_ok()).await.unwrap();
}

const DOOMED_TRANSFERS: usize = 500;

/// Gives the first node transfers that expire while the other validators are paused.
///
/// It takes none without a quorum, so they are paused between that and the next block's time.
async fn expire_in_an_outage(site: &Site, lifetime: Duration) {
    let (payer, network, others) = (Payer::new(site), &site.network, 1..4);
    let (probe, interval) =
        (network.probe(0), payer.client.spec().newest_epoch().rules().block_interval());
    let height = async || probe.status().await.unwrap().ordered_height;
    for attempt in 1.. {
        assert!(attempt <= 10, "the validators were never paused in time");
        // The first node would go on to propose them.
        network.have_one_lead(&others).await.unwrap();
        let (doomed, seen) = (sign(&payer, DOOMED_TRANSFERS, lifetime), height().await);
        network.until("a block commits", async || height().await > seen).await.unwrap();
        let last = payer.client.nodes()[0].block(height().await).await.unwrap();
        let next_block_at = last.time_ms.plus(interval);
        let refusals = offer(&payer.client.nodes()[0], doomed).await;
        others.clone().for_each(|node| network.pause(node).unwrap());
        if Timestamp::from(SystemTime::now()) < next_block_at {
            assert_eq!(refusals, Some(Vec::new()));
            break;
        }
        // These may be paid, which the node remembers in their sender's favour for a while.
        others.clone().for_each(|node| network.resume(node).unwrap());
        let forgotten_at = height().await.plus(10);
        network.until("blocks pass", async || height().await >= forgotten_at).await.unwrap();
    }
    tokio::time::sleep(lifetime + Duration::from_secs(1)).await;
    others.for_each(|node| network.resume(node).unwrap());
}

async fn assert_first_node_serves_sender(site: &Site) {
    let payer = Payer::new(site);
    let gateway = payer.client.nodes()[0].url();
    let alone = tollway_client::Client::new(payer.client.spec().clone(), [gateway]);
    let transfers = sign(&payer, 2 * DOOMED_TRANSFERS, LONG_LIFETIME);
    assert!(are_certified(&alone.unwrap().deliver(&transfers, LONG_LIFETIME).await));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sender_whose_transfers_expired_in_an_outage_is_served_after_it() {
    // Their batch has to outlive the outage, or they are taken back and nobody is blamed for them.
    let site = launch(&Setup { block_interval_ms: 1000, ..Setup::default() }).await;
    let (network, probe) = (&site.network, site.network.probe(0));
    // A node that starts after the first block keeps its lane shut for a batch's lifetime of 8 blocks.
    let height = async || probe.status().await.unwrap().ordered_height;
    let open_at = height().await.plus(10);
    network.until("its lane is open", async || height().await >= open_at).await.unwrap();

    expire_in_an_outage(&site, Duration::from_secs(4)).await;
    let is_throttled =
        async || probe.count("tollway_gateway_throttled_senders").await.unwrap() == 1;
    network.until("the expiries count against their sender", is_throttled).await.unwrap();
    assert_first_node_serves_sender(&site).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sender_is_served_after_an_outage_that_outlasts_its_batch() {
    let site = launch(&Setup::default()).await;
    expire_in_an_outage(&site, SHORT_LIFETIME).await;
    assert_first_node_serves_sender(&site).await;
}
