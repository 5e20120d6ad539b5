//! The rows that `--singly` sends as gates do.

use tollway_rig::{
    audit,
    funding::Funding,
    load::{Options, load},
    local::Setup,
    report::{Report, Window},
    trace::{Kind::Pay, Terms},
};

use crate::trial::{Site, row};

#[tokio::test(flavor = "multi_thread")]
async fn the_gates_rows_and_declines_are_reported_apart_and_pass_the_audit() {
    let site = Site::launch(&Setup::default(), &Funding::uniform(2001, 1000)).await;
    let rows = (1..=2000).map(|rider| row(rider.into(), Pay, Terms::new(rider, 0, 5, 1)));
    let (trace, out, folder) = (site.trace(rows), site.path("run"), site.network.folder());
    let options = Options { singly: true, ..Options::new(&out) };
    let report = Report::of(&load(folder, &trace, &options).await.unwrap(), Window::default());

    let groups = report.groups.iter().chain(&report.declines);
    let counts = Vec::from_iter(groups.map(|it| (&it.name[..], it.funded, it.never_committed)));
    assert_eq!(counts, [("riders", 1980, 0), ("gates", 20, 0), ("declines", 2, 0)]);
    let ledger = audit::fetch(site.network.probe(0), &out, None).await.unwrap();
    let verdict = audit::audit(folder, &out, &ledger).await.unwrap();
    assert!(verdict.is_clean() && verdict.transfers == 2000, "{verdict}");
}
