//! The load tool's races reach every gateway, and each has one winner in an audited ledger.

use std::collections::HashSet;

use tollway_rig::{
    local::Setup,
    trace::{JunkKind, Kind, Traffic},
};

use crate::trial::Trial;

const GATEWAYS: u32 = 4;
const JUNK_RATE: u32 = 360;
const SECONDS: u32 = 5;

async fn each_race_has_one_winner(kind: JunkKind) {
    // One account in a hundred is a racer, and none has to race twice.
    let honest = Traffic::steady(50_000, 200, SECONDS);
    let traffic =
        Traffic { junk: JUNK_RATE, junk_kinds: vec![kind], race_gateways: GATEWAYS, ..honest };
    let trial = Trial::run(&Setup::default(), &traffic.funding(), traffic.rows()).await;

    let raced = Vec::from_iter(trial.answers.iter().filter(|(row, _)| row.kind != Kind::Pay));
    assert!(raced.len().abs_diff((JUNK_RATE * SECONDS) as usize) < 300, "{} rows", raced.len());
    let races = raced.chunks(GATEWAYS as usize);
    for race in races.clone() {
        let positions = race.iter().filter_map(|(_, answer)| answer.outcome.position());
        assert_eq!(positions.collect::<HashSet<_>>().len(), 1, "{race:?}");
    }
    // A loser gets as far as a cut only through another gateway than the winner's.
    let probe = trial.site.network.probe(0);
    let losers = probe.count("tollway_refused_transfers_total").await.unwrap();
    println!("cuts named {losers} losers of {} races", races.len());
    assert!(losers > races.len() as u64);
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_raced_through_every_gateway_are_ordered_once() {
    each_race_has_one_winner(JunkKind::Copies).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn of_overspends_raced_through_every_gateway_one_is_ordered() {
    each_race_has_one_winner(JunkKind::Overspends).await;
}
