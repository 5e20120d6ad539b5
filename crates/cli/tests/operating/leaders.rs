//! What an operator is told of who leads, and of who was evicted.

use std::collections::BTreeSet;

use tempfile::tempdir;
use tollway_protocol::api::Status;
use tollway_rig::local::LocalNetwork;

use crate::{
    program::{eventually, running_network},
    traffic,
};

const EVERY_NODE: [usize; 4] = [0, 1, 2, 3];
const EVICTED: &str = r#"tollway_events_total{kind="leader_evicted"}"#;
const COMPLAINED: &str = r#"tollway_events_total{kind="complained"}"#;
const SKIPPED: &str = r#"tollway_events_total{kind="view_skipped"}"#;

async fn status(network: &LocalNetwork, node: usize) -> Status {
    network.probe(node).json("/v1/status").await.unwrap()
}

/// Waits until `nodes` all vote in one term, `earliest` or later, and gives the status of the first.
async fn common_term(network: &LocalNetwork, nodes: &[usize], earliest: u64) -> Status {
    let mut statuses = eventually("the nodes vote in one term", async || {
        let mut statuses = Vec::new();
        for &node in nodes {
            statuses.push(status(network, node).await);
        }
        let term = statuses[0].term.max(earliest);
        statuses.iter().all(|status| status.voting && status.term == term).then_some(statuses)
    })
    .await;
    for status in &statuses {
        assert_eq!(status.leaders, statuses[0].leaders, "in term {}", status.term);
    }
    statuses.swap_remove(0)
}

/// A busy machine may end more than one term between two looks, so each is taken by its number.
fn assert_predicted(before: &Status, after: &Status) {
    let predicted = before.leaders.iter().skip((after.term - before.term) as usize);
    for (predicted, leader) in predicted.zip(&after.leaders) {
        assert_eq!(predicted, leader, "from term {} to {}", before.term, after.term);
    }
}

#[tokio::test]
async fn each_paused_leader_is_evicted_with_a_reason_and_the_one_named_next_leads() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    network.wait_until_committing().await.unwrap();

    let mut evicted = BTreeSet::new();
    for _ in 0..3 {
        let before = common_term(&network, &EVERY_NODE, 0).await;
        assert_eq!(BTreeSet::from_iter(&before.leaders).len(), 3);
        let leader = before.leaders[0];
        let others =
            Vec::from_iter(EVERY_NODE.into_iter().filter(|&node| node != usize::from(leader)));
        let mut counts = Vec::new();
        for &node in &others {
            for series in [COMPLAINED, EVICTED, SKIPPED] {
                counts.push((node, series, network.probe(node).count(series).await.unwrap()));
            }
        }

        network.pause(leader.into()).unwrap();
        let after = common_term(&network, &others, before.term + 1).await;
        assert_predicted(&before, &after);
        for &node in &others {
            let eviction = eventually("the eviction is reported", async || {
                let evictions = status(&network, node).await.evictions;
                evictions.into_iter().find(|eviction| eviction.term == before.term)
            })
            .await;
            assert_eq!(eviction.leader, leader);
            let reasons = ["it was silent", "it committed no block in time"];
            assert!(reasons.contains(&eviction.reason.as_str()), "node {node}: {eviction:?}");
            assert!(eviction.time_ms >= before.time_ms, "node {node}: {eviction:?}");
            assert_metrics_match_status(&network, node).await;
        }
        for (node, series, count) in counts {
            assert!(network.probe(node).count(series).await.unwrap() > count, "{node}: {series}");
        }
        traffic::send(network.folder(), &traffic::client(network.folder(), others), 10).await;

        network.resume(leader.into()).unwrap();
        assert_predicted(&after, &common_term(&network, &EVERY_NODE, after.term).await);
        evicted.insert(leader);
    }
    assert!(evicted.len() > 1, "only {evicted:?} ever led");
}

async fn assert_metrics_match_status(network: &LocalNetwork, node: usize) {
    let gauge = async |name| network.probe(node).count(name).await.unwrap();
    assert!(gauge("tollway_strikes").await > 0);
    eventually("the metrics show the status's leader and bound", async || {
        let Status { leaders, leader_bound_ms, .. } = status(network, node).await;
        let shown = (gauge("tollway_leader").await, Some(gauge("tollway_leader_bound_ms").await));
        (shown == (leaders[0].into(), leader_bound_ms)).then_some(())
    })
    .await;
}

#[tokio::test]
async fn an_eviction_is_logged_as_routine() {
    let root = tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let leader = usize::from(common_term(&network, &EVERY_NODE, 0).await.leaders[0]);
    network.pause(leader).unwrap();
    let line = eventually("an eviction is logged", async || {
        let log = std::fs::read_to_string(network.log_path((leader + 1) % 4)).unwrap();
        log.lines().find(|line| line.contains("term ended early")).map(String::from)
    });
    let line = line.await;
    assert!(line.contains(r#""level":"INFO""#), "{line}");
}
