//! More is offered than the validators can execute.
//!
//! The burn is so heavy that this holds on any machine: two threads execute 4,000 a second at most.

use tollway_protocol::Height;
use tollway_rig::{
    funding::Funding,
    local::Setup,
    outcomes::{Answer, Outcome},
    trace::{Kind, Row, Terms, Traffic},
};

use crate::trial::Trial;

const BURN_US: u64 = 500;
const CAPACITY: u64 = 2 * 1_000_000 / BURN_US;
const FLOOD_SECONDS: u64 = 3;
const ACCOUNTS: u32 = 100_000;
const SERVICE: u32 = 1;

/// Every funded row commits in the end, some were told to come back, a quorum kept within k blocks
/// and went on answering reads, and no read was stale.
async fn overload(funding: &Funding, rows: impl IntoIterator<Item = Row>) -> Trial {
    let setup = Setup { burn_us: BURN_US, ..Setup::default() };
    let trial = Trial::run(&setup, funding, rows).await;
    assert!(trial.site.refusals("overloaded").await > 0, "nothing was refused");

    // The middle of the flood: between a quarter and three quarters of all transfers were ordered.
    let ledger = &trial.ledger;
    let ordered_by = |height: Height| -> usize {
        let blocks = ledger.blocks.iter().take(height.next().above(ledger.first) as usize);
        blocks.map(|block| block.transfers.len()).sum()
    };
    let middle = trial.answers.len() / 4..trial.answers.len() * 3 / 4;
    let is_silent = |node: &usize| {
        let mut own = trial.reads.iter().filter(|read| read.node == *node);
        !own.any(|read| middle.contains(&ordered_by(read.height)))
    };
    let silent: Vec<_> = trial.site.network.started().filter(is_silent).collect();
    assert!(
        silent.len() <= trial.site.faults_tolerated(),
        "{silent:?} answered no read in the flood"
    );
    trial
}

/// The median waits of the service and of the riders, each sending at its own rate.
///
/// A wait is counted in the transfers that were certified during it. By the clock, a stall of the
/// machine would add the same to both sides.
async fn contest(service_rate: u64, riders_rate: u64) -> (usize, usize) {
    let rows = |rate: u64, terms: fn(u32) -> Terms| {
        (0..rate * FLOOD_SECONDS).map(move |number| Row {
            at_us: number * 1_000_000 / rate,
            terms: terms(2 + number as u32),
            kind: Kind::Pay,
        })
    };
    let top_ups = rows(service_rate, |rider| Terms::new(SERVICE, rider, 10, 1));
    let fares = rows(riders_rate, |rider| Terms::new(rider, 0, 10, 1));
    let trial = overload(&Funding::uniform(ACCOUNTS, 1_000_000), top_ups.chain(fares)).await;

    let certified_at_us = |(row, answer): &(Row, Answer)| match answer.outcome {
        Outcome::Certified { wait_us, .. } => row.at_us + wait_us,
        outcome => panic!("{row:?} ended as {outcome:?}"),
    };
    let mut moments_us: Vec<_> = trial.answers.iter().map(certified_at_us).collect();
    moments_us.sort_unstable();
    let certified_by = |at_us| moments_us.partition_point(|&moment_us| moment_us <= at_us);
    let median_wait = |is_service: bool| {
        let own =
            trial.answers.iter().filter(|(row, _)| (row.terms.from.0 == SERVICE) == is_service);
        let wait = |pair @ (row, _): &(Row, Answer)| {
            certified_by(certified_at_us(pair)) - certified_by(row.at_us)
        };
        let mut waits: Vec<_> = own.map(wait).collect();
        waits.sort_unstable();
        waits[waits.len() / 2]
    };
    (median_wait(true), median_wait(false))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_of_three_times_the_capacity_is_put_off_and_all_commits_in_the_end() {
    let plan = format!("3:{calm},{FLOOD_SECONDS}:{},3:{calm}", 3 * CAPACITY, calm = CAPACITY / 8);
    let traffic = Traffic { plan: Some(plan.parse().unwrap()), ..Traffic::steady(ACCOUNTS, 0, 0) };
    let trial = overload(&traffic.funding(), traffic.rows()).await;

    assert!(trial.answers.iter().all(|(_, answer)| answer.outcome.position().is_some()));
    let largest = trial.ledger.blocks.iter().map(|block| block.transfers.len()).max().unwrap();
    let offered_a_block = 3 * CAPACITY as usize / 2;
    assert!(largest < offered_a_block, "a block of {largest} was not shrunk");
}

// Served in turn or by lot, the modest side would wait about as long as the flood does.

#[tokio::test(flavor = "multi_thread")]
async fn a_flooding_service_does_not_crowd_riders_out() {
    let (service, riders) = contest(3 * CAPACITY, 100).await;
    assert!(riders < service / 2, "riders waited for {riders} transfers, the service {service}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flood_of_riders_does_not_crowd_a_service_out() {
    let (service, riders) = contest(100, 3 * CAPACITY).await;
    assert!(service < riders / 2, "the service waited for {service} transfers, riders {riders}");
}
