//! Each kind of row gets its own kind of answer.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::try_join_all;
use tollway_protocol::Code;
use tollway_rig::{
    audit,
    funding::Funding,
    load::{Options, load},
    local::Setup,
    outcomes::Outcome,
    report::{self, Report, Window},
    trace::{
        Kind::{Forged, Pay, Repeat},
        Shard, Terms, Trace, Traffic,
    },
};

use crate::trial::{Site, Trial, row};

#[tokio::test(flavor = "multi_thread")]
async fn every_kind_of_row_gets_its_answer() {
    let (fare, penniless, paid_later) = (Terms::new(1, 2, 100, 5), 8, 9);
    let cases = [
        (0, Forged, fare, Some(Code::BadSignature)),
        (100, Pay, fare, None),
        (100, Pay, fare, None),
        (100, Repeat, fare, None),
        (100, Pay, Terms::new(1, 1, 100, 1), Some(Code::SelfTransfer)),
        (100, Pay, Terms::new(1, 2, 0, 1), Some(Code::ZeroAmount)),
        (100, Pay, Terms::new(1, 2, 100, 0), Some(Code::FeeLimitTooLow)),
        (100, Pay, Terms::new(1, 2, u64::MAX, 1), Some(Code::Overflow)),
        (100, Pay, Terms::new(1, 10, 100, 1), Some(Code::UnknownAccount)),
        (100, Pay, Terms::new(u32::MAX, 2, 100, 1), Some(Code::UnknownAccount)),
        (100, Pay, Terms::new(penniless, 2, 1, 1), Some(Code::InsufficientReserve)),
        (100, Pay, Terms::new(paid_later, 2, 499, 1), None),
        (2000, Pay, Terms::new(3, paid_later, 500, 1), None),
        (3000, Repeat, fare, None),
    ];
    let rows = cases.map(|(at_ms, kind, terms, _)| row(at_ms, kind, terms));
    let funding = Funding::uniform(10, 1000).with(penniless, 2, 0);
    let trial = Trial::run(&Setup::default(), &funding, rows).await;

    for ((row, answer), (.., refusal)) in trial.answers.iter().zip(cases) {
        match refusal {
            Some(code) => assert_eq!(answer.outcome, Outcome::Refused(code), "{row:?}"),
            None => assert!(answer.outcome.position().is_some(), "{row:?}: {answer:?}"),
        }
    }
    let answer = |number: usize| trial.answers[number].1;
    assert_eq!(answer(0).id, answer(1).id, "the forgery should have tried to spoil this id");
    for repeat in [3, 13] {
        assert_eq!(answer(repeat).outcome.position(), answer(2).outcome.position());
    }
    assert!(trial.site.refusals("self_transfer").await > 0, "invalid rows should be sent for real");
    assert_eq!(trial.ledger.balances, [1004, 798, 1699, 499, 1000, 1000, 1000, 1000, 0, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_row_is_signed_again_if_its_sender_is_paid_only_after_it_expired() {
    let rows = [row(0, Pay, Terms::new(2, 0, 499, 1)), row(30_000, Pay, Terms::new(1, 2, 500, 1))];
    let trial = Trial::run(&Setup::default(), &Funding::uniform(3, 0).with(1, 1, 501), rows).await;

    assert!(trial.answers[0].1.outcome.position().is_some());
    assert_eq!(trial.ledger.balances, [501, 0, 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn with_k_zero_rush_hour_commits_and_each_block_carries_its_own_root() {
    let (setup, traffic) =
        (Setup { k: 0, burn_us: 25, ..Setup::default() }, Traffic::steady(1000, 1000, 5));
    let trial = Trial::run(&setup, &traffic.funding(), traffic.rows()).await;

    assert!(trial.answers.iter().all(|(_, answer)| answer.outcome.position().is_some()));
    assert!(trial.ledger.blocks.iter().all(|block| block.state_root == Some(block.carried_root)));
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_of_a_trace_with_junk_audit_alone_and_add_up_to_the_whole() {
    let traffic = Traffic { junk: 300, ..Traffic::steady(1000, 1000, 5) };
    let site = Site::launch(&Setup::default(), &traffic.funding()).await;
    let (trace, folder) = (Trace::Generated(traffic.clone()), site.network.folder());
    let zero = SystemTime::now() + Duration::from_secs(5);
    let shards = [0, 1].map(|index| Options {
        shard: Shard { index, count: 2 },
        start_at: Some(zero.duration_since(UNIX_EPOCH).unwrap().as_secs_f64()),
        ..Options::new(site.path(&format!("shard-{index}")))
    });
    try_join_all(shards.iter().map(|shard| load(folder, &trace, shard))).await.unwrap();

    for Options { out, .. } in &shards {
        let ledger = audit::fetch(site.network.probe(1), out, None).await.unwrap();
        let verdict = audit::audit(folder, out, &ledger).await.unwrap();
        assert!(verdict.is_clean() && verdict.rows > 0, "{verdict}");
    }
    let record = report::gather(&shards.map(|shard| shard.out)).unwrap();
    let report = Report::of(&record, Window::default());
    let rows: u64 = report.outcomes.values().flat_map(|outcomes| outcomes.values()).sum();
    assert_eq!(rows, traffic.rows().count() as u64);
    assert_eq!(report.nodes.len(), 4);
    let outcomes = |class: &str| report.outcomes[class].keys().cloned().collect::<Vec<_>>();
    assert_eq!(outcomes("funded"), ["certified"], "{report}");
    for class in ["forged", "unfunded"] {
        assert!(!outcomes(class).contains(&"certified".to_owned()), "{report}");
    }
}
