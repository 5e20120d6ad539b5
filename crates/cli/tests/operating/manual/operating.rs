//! The pages for those who run a node.

use tollway_rig::probe::Probe;

use super::{
    command_of,
    page::{Page, Shell, word_after},
    real_network::{FOLLOWER, RealNetwork, as_operator},
};
use crate::program::{by_order, eventually};

/// The cards of a quorum of operators, as the manual names them.
const CARDS: [&str; 3] = ["a.json", "b.json", "c.json"];

fn first_line_hash(printed: &str) -> &str {
    let mut words = printed.lines().next().unwrap().split(|letter: char| !letter.is_alphanumeric());
    words.find(|word| word.len() == 64).unwrap()
}

/// Runs the page up to the next approval, which a quorum then gives.
fn approve(page: &mut Page, shell: &mut Shell) {
    let shown = page.run(shell, "tollway change show");
    shell.fill_in("CHANGE_ID", first_line_hash(&shown));
    let approve = page.take(shell, "tollway change approve");
    for operator in 0..CARDS.len() {
        shell.run(&as_operator(operator, &approve));
    }
}

#[tokio::test]
async fn the_page_on_changes_works_on_a_real_network() {
    // The page raises the version, so there must be a newer one.
    let mut network = RealNetwork::start_with("--protocol-version 3").await;
    network.shell.fill_in("e.example.org:9000", network.peer_address(FOLLOWER));
    network.shell.fill_in("f.example.org:9000", network.unused_address());
    let shell = &mut network.shell;
    let mut page = Page::open("docs/operate/changes.md");
    // The test of a test network runs it.
    page.pass_over(shell, "tollway change --dir devnet");

    let keygen = page.take(shell, "tollway change keygen");
    for (operator, card) in CARDS.into_iter().enumerate() {
        shell.run(&as_operator(operator, &keygen).replace(CARDS[0], card));
    }
    approve(&mut page, shell);
    approve(&mut page, shell);
    assert!(page.run(shell, "tollway change list").contains("fee"));
    shell.run(&as_operator(FOLLOWER, &page.take(shell, "tollway change keygen")));
    page.finish(shell);
}

#[tokio::test]
async fn the_pages_on_monitoring_backup_and_disasters_work_on_a_real_network() {
    let mut network = RealNetwork::start().await;
    network.shell.fill_in("127.0.0.1:9990", network.metrics_address(0));
    network.shell.fill_in("/mnt/backups/node", "backup");
    let shell = network.shell.clone();
    let books = shell.run(&command_of("docs/use/access.md", "tollway credential issue"));
    let paid =
        shell.run(&by_order("tollway pay --from 1 --to 2 --amount 7 --key 1.key --save fare.json"));
    let height: u64 = word_after(&paid, "block").parse().unwrap();
    let probe = Probe::new(&network.api(0));
    let is_settled = async || {
        let block = probe.json::<serde_json::Value>(&format!("/v1/blocks/{height}")).await.ok()?;
        (block["settled"] == true).then_some(())
    };
    eventually("the payment is settled at the first node", is_settled).await;

    let mut page = Page::open("docs/operate/monitoring.md");
    assert!(page.run(&shell, "tollway status").contains("Validator 0"));
    assert!(page.run(&shell, "tollway doctor").contains("0 fault(s)"));
    assert!(page.run(&shell, "curl").contains("\"voting\""));
    // It needs a liar. The test in `misbehaviour.rs` has one, and runs this command on its proofs.
    page.pass_over(&shell, "tollway verify");
    page.finish(&shell);

    let mut page = Page::open("docs/operate/backup.md");
    page.run(&shell, "tollway backup");
    network.stop().await;
    page.finish(&shell);

    let mut page = Page::open("docs/operate/disasters.md");
    let exported = page.run(&shell, "tollway export-state");
    let last = page.take(&shell, "tollway export-state");
    shell.run(&last.replace("1234", word_after(&exported, "no block above")));
    let mut config = tollway_daemon::Config::read(&shell.path("node")).unwrap();
    let holder = word_after(&books, "  holder ").into();
    config.access.outage_holders.push(serde_json::from_value(holder).unwrap());
    config.write(&shell.path("node")).unwrap();
    let _alone = network.spawn(0);
    eventually("the old node answers", async || probe.status().await.ok()).await;
    page.finish(&shell);
}
