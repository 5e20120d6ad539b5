//! The README, and the pages for those who make payments.

use std::{fs, time::SystemTime};

use tempfile::tempdir;
use tollway_protocol::Timestamp;
use tollway_rig::local::{Ports, Process};

use super::{
    page::{Page, Shell, new_key, word_after},
    real_network::RealNetwork,
};
use crate::program::{by_order, eventually};

#[derive(Clone, Copy)]
enum Network {
    Test,
    /// Each command that signs or reads needs a key, which is account 1's unless it names another.
    Real,
}

impl Network {
    fn with_key(self, account: u32, command: String) -> String {
        match self {
            Self::Test => command,
            Self::Real => format!("{command} --key {account}.key"),
        }
    }
}

fn follow_integrating(shell: &mut Shell, network: Network) {
    let mut page = Page::open("docs/use/integrating.md");
    let test_variables = page.take(shell, "export TOLLWAY_DIR");
    if let Network::Test = network {
        shell.run(&test_variables);
    }
    assert!(page.run(shell, "tollway verify").contains("Account 1 paid 100 to account 2"));
    shell.run(&network.with_key(2, page.take(shell, "tollway balance")));
    // A real network's shell has these variables already.
    page.pass_over(shell, "export TOLLWAY_GENESIS");

    let printed = page.run(shell, "tollway new-key");
    shell.fill_in("PUBLIC_KEY", word_after(&printed, "--owner"));
    let printed = page.run(shell, "tollway open");
    shell.fill_in("NUMBER", word_after(&printed, "new account"));
    page.finish(shell);
}

fn follow_fares(shell: &mut Shell, network: Network) {
    let mut page = Page::open("docs/use/fares.md");
    let printed = page.run(shell, "tollway hold");
    shell.fill_in("HOLD", word_after(&printed, "  hold "));
    shell.run(&network.with_key(2, page.take(shell, "tollway capture")));

    shell.run(&network.with_key(2, page.take(shell, "tollway draw")));
    let owner = new_key(shell, "cards.key");
    let now = Timestamp::from(SystemTime::now());
    let cards = format!("order,placed_at,from,to,amount\ncard-1,[{now}],1,{owner},500\n");
    fs::write(shell.path("cards.csv"), cards).unwrap();
    shell.fill_in("PUBLIC_KEY", owner);
    shell.run(&network.with_key(2, page.take(shell, "tollway draw")));
    shell.run(&network.with_key(1, page.take(shell, "tollway outstanding")));

    shell.fill_in("PUBLIC_KEY", new_key(shell, "lost.key"));
    shell.fill_in("NEW_KEY", new_key(shell, "new.key"));
    let printed = page.run(shell, "tollway open");
    shell.fill_in("NUMBER", word_after(&printed, "new account"));

    shell.fill_in(
        "till.key",
        match network {
            Network::Test => "",
            Network::Real => "2.key",
        },
    );
    shell.run(&network.with_key(3, page.take(shell, "tollway collect")));
    page.finish(shell);
}

#[tokio::test]
async fn the_readme_and_the_pages_on_paying_work_on_a_test_network() {
    let (root, ports) = (tempdir().unwrap(), Ports::claim(4).unwrap());
    let mut shell = Shell::new(root.path());
    let mut readme = Page::open("README.md");
    // `scripts/test-install` installs the program.
    readme.pass_over(&shell, "cargo install");
    let devnet = format!("{} --base-port {}", readme.take(&shell, "tollway devnet"), ports.first());
    let log = shell.path("devnet.log");
    let _devnet = Process::spawn(shell.program(&devnet), &log).unwrap();
    let is_running =
        async || fs::read_to_string(&log).ok().filter(|log| log.contains("same chain"));
    eventually("the network is running", is_running).await;
    assert!(readme.run(&shell, "tollway verify").contains("Account 1 paid 100 to account 2"));
    // `scripts/test-packages` installs the Python client, and its own tests run the README's program.
    readme.pass_over(&shell, "python3 -m venv");
    // That is what runs this test.
    readme.pass_over(&shell, "scripts/test");
    readme.finish(&shell);

    follow_integrating(&mut shell, Network::Test);
    follow_fares(&mut shell, Network::Test);
    shell.run(&super::command_of("docs/operate/changes.md", "tollway change --dir devnet"));
}

#[tokio::test]
async fn the_pages_on_paying_work_on_a_real_network() {
    let mut network = RealNetwork::start().await;
    network.shell.run("export TOLLWAY_KEY=1.key");
    follow_integrating(&mut network.shell, Network::Real);
    follow_fares(&mut network.shell, Network::Real);
}

#[tokio::test]
async fn the_pages_on_access_and_auditing_work_on_a_real_network() {
    let mut network = RealNetwork::start().await;
    let shell = &mut network.shell;
    fs::copy(shell.path("1.key"), shell.path("rider.key")).unwrap();
    fs::copy(shell.path("2.key"), shell.path("shop.key")).unwrap();
    let paid = shell.run(&by_order("tollway pay --from 1 --to 2 --amount 7 --key rider.key"));

    let mut page = Page::open("docs/use/access.md");
    let printed = page.run(shell, "tollway new-key --out tills.key");
    shell.fill_in("PUBLIC_KEY", word_after(&printed, "--owner"));
    assert!(page.run(shell, "curl").contains("\"balance\""));
    page.finish(shell);
    assert!(shell.path("ledger/balances.csv").exists());

    let id = word_after(&paid, "  id ");
    let statement = "tollway statement 2 --key shop.key";
    eventually("the follower has the payment", async || shell.run(statement).find(id)).await;
    shell.fill_in("2027-01-01", "2020-01-01");
    shell.fill_in("2027-01-31", "2120-01-01");
    shell.fill_in("TRANSFER_ID", id);
    let mut page = Page::open("docs/use/auditing.md");
    let statement = page.run(shell, "tollway statement");
    let line: Vec<_> =
        statement.lines().find(|line| line.contains(id)).unwrap().split(',').collect();
    assert!(page.run(shell, "tollway report").contains("\n2,closing,"));
    shell.fill_in("20415 0", format!("{} {}", line[2], line[3]));
    assert!(page.run(shell, "tollway verify").contains("Account 1 paid 7 to account 2"));
    page.finish(shell);
}
