//! Splits, holds, lost cards, cancels and offline taps.

#[path = "../../../client/examples/journeys/day.rs"]
mod day;

use std::{collections::BTreeMap, fs, path::Path};

use serde_json::{Value, json};
use tempfile::tempdir;
use tollway_protocol::{
    AccountId, ActionKind,
    api::{Movement, StatementLine},
};
use tollway_rig::{audit, local::TIMEOUT};

use crate::{
    program::{
        ACCOUNTS, BALANCE, DUPLICATE, REFUSED, UNKNOWN, UNPROVEN, WRONG_COMMAND, by_order,
        eventually, exit_with, running_network, succeed,
    },
    traffic,
};

/// A refusal is certain only at the expiry, which is half of this away.
pub const SHORT_LIVES: &str = "--lifetime-ms 12000";

pub fn run(root: &Path, command: &str) -> Value {
    succeed(root, &format!("{command} --dir network"))
}

pub fn balance(root: &Path, account: u32) -> u64 {
    run(root, &format!("balance {account}"))["balance"].as_str().unwrap().parse().unwrap()
}

/// At once, since each has to wait for its transfer to expire.
pub fn are_refused(root: &Path, commands: &[(&str, &str)]) {
    std::thread::scope(|scope| {
        for (command, why) in commands {
            scope.spawn(move || exit_with(root, &format!("{command} --dir network"), REFUSED, why));
        }
    });
}

#[tokio::test]
async fn a_day_of_journeys_outlasts_a_validator_and_the_statements_and_the_export_add_up() {
    let root = tempdir().unwrap();
    let mut network = running_network(root.path(), "--followers 1").await;
    let (client, seed) =
        (traffic::client(network.folder(), 0..5), network.folder().seed().unwrap());
    let card = day::run(&client, seed, || network.kill(0)).await.unwrap();

    let left = client.balance(card, None, TIMEOUT).await.unwrap();
    let statement = eventually("the statements are up to date", async || {
        let page = client.nodes()[4].statement(card, Default::default()).await.ok();
        page.filter(|page| page.last_height >= left.height)
    });
    let line = |line: &StatementLine| match line.movement {
        Movement::Terms { action, counterparty, paid, received, fee, .. } => {
            (action, counterparty.map(|it| it.0), received.0 as i64 - (paid.0 + fee.0) as i64)
        }
        other => panic!("{other:?}"),
    };
    let expected = [
        (ActionKind::Open, Some(1), 2000),
        (ActionKind::Hold, Some(2), -1),
        (ActionKind::Capture, Some(2), -340),
        (ActionKind::Split, None, -301),
        (ActionKind::Pay, Some(2), 50),
        (ActionKind::Freeze, Some(1), 0),
        (ActionKind::Decline, Some(2), 0),
        (ActionKind::ReplaceKey, Some(1), 0),
        (ActionKind::Tap, Some(3), -150),
    ];
    assert_eq!(Vec::from_iter(statement.await.lines.iter().map(line)), expected);

    let out = root.path().join("export");
    network.export(4, &out).unwrap();
    let rows = |file| {
        let text = fs::read_to_string(out.join(file)).unwrap();
        Vec::from_iter(
            text.lines().skip(1).map(|row| Vec::from_iter(row.split(',').map(String::from))),
        )
    };
    let number = |text: &String| text.parse::<i64>().unwrap();
    let mut books = BTreeMap::from_iter((0..ACCOUNTS.into()).map(|it| (it, BALANCE as i64)));
    let postings = rows("postings.csv").into_iter().map(|row| [2, 3, 4].map(|at| number(&row[at])));
    let fees = rows("actions.csv").into_iter().map(|row| [number(&row[5]), 0, number(&row[9])]);
    for [from, to, amount] in postings.chain(fees) {
        *books.entry(from).or_default() -= amount;
        *books.entry(to).or_default() += amount;
    }
    let balances = rows("balances.csv").into_iter().map(|row| (number(&row[0]), number(&row[1])));
    assert_eq!(books, BTreeMap::from_iter(balances));

    let mut ledger = audit::Ledger::read_export(&out).unwrap();
    let replay =
        |ledger: &_| audit::replay(ledger, client.spec(), &[BALANCE; ACCOUNTS as usize]).kinds();
    assert_eq!(replay(&ledger), []);
    let mut all = ledger.blocks.iter_mut().flat_map(|block| block.with_terms.values_mut());
    all.find(|capture| capture.amount.0 == 340).unwrap().amount.0 = 901;
    assert_eq!(replay(&ledger), [audit::Wrong::Invalid]);
}

#[tokio::test]
async fn splits_holds_taps_and_cancels_each_happen_wholly_and_once() {
    let root = tempdir().unwrap();
    let root = root.path();
    let _network = running_network(root, SHORT_LIVES).await;

    let split = run(root, "pay --from 1 --leg 2:30 --leg 3:12 --reference trip-7");
    assert_eq!(
        (&split["amount"], &split["to"]["reference"]),
        (&json!("42"), &json!("747269702d37"))
    );
    run(root, &format!("verify {}", split["file"].as_str().unwrap()));

    let hold = |options| run(root, &format!("hold {options}"))["hold"].as_str().unwrap().to_owned();
    let captured = hold("--from 4 --to 5 --amount 900 --for 1h");
    let lapsed = hold("--from 6 --to 5 --amount 999000 --for 1ms");
    let open = hold("--from 7 --to 5 --amount 999000 --for 1h");
    run(root, &format!("capture --hold {captured} --amount 250"));
    run(root, "pay --from 6 --to 20 --amount 999000");
    let holder = run(root, "balance 7");
    assert_eq!(
        (&holder["spendable"], &holder["profile"]["holds"][0]["hold"]),
        (&json!("999"), &json!(open))
    );

    run(root, "tap --from 8 --to 9 --amount 70 --counter 2 --out second.json");
    run(root, "tap --from 8 --to 9 --amount 5 --counter 1 --out first.json");
    run(root, "collect second.json");
    run(root, "collect first.json");

    for (from, option, by) in [(10, "", 10), (11, "--as-payee", 12)] {
        let pay = format!(
            "pay --dir network --from {from} --to 12 --amount {BALANCE} --save {from}.json"
        );
        exit_with(root, &format!("{pay} --timeout 100ms"), UNKNOWN, "resolve");
        assert!(run(root, &format!("cancel {from}.json {option}"))["cancel"].is_object());
        exit_with(root, &pay, REFUSED, &format!("account {by} cancelled it"));
    }
    let cancel = format!("cancel --dir network {}", split["file"].as_str().unwrap());
    exit_with(root, &cancel, DUPLICATE, "too late");

    are_refused(
        root,
        &[
            ("pay --from 13 --leg 2:1 --leg 999:1", "unknown_account"),
            ("pay --from 13 --leg 2:600000 --leg 3:600000", "insufficient_reserve"),
            ("pay --from 13 --leg 2:1 --leg 13:1", "same account"),
            (&format!("pay --from 13 {}", "--leg 2:1 ".repeat(9)), "8 legs"),
            (&format!("capture --hold {captured} --amount 250"), "unknown_hold"),
            (&format!("capture --hold {lapsed} --amount 1"), "unknown_hold"),
            (&format!("capture --hold {open} --amount 999001"), "over_hold"),
            ("pay --from 7 --to 2 --amount 1000", "insufficient_reserve"),
            ("collect second.json", "tap_used"),
        ],
    );
    let wrong = |command: &str, why| {
        exit_with(root, &format!("{command} --dir network"), WRONG_COMMAND, why)
    };
    wrong(&format!("pay --from 1 --to 2 --amount 1 --reference {}", "x".repeat(33)), "32 bytes");
    wrong("hold --from 1 --to 2 --amount 1 --for 50days", "49 days");
    wrong("capture --hold 7 --amount 1", "PAYER-PAYEE");

    let gains =
        [1, 2, 3, 4, 5, 8, 9, 10, 11, 12, 13].map(|it| balance(root, it) as i64 - BALANCE as i64);
    assert_eq!(gains, [-43, 30, 12, -251, 249, -75, 73, -1, 0, -1, 0]);
}

#[tokio::test]
async fn a_stolen_key_can_neither_spend_nor_read_nor_get_the_account_on_the_next_network() {
    let root = tempdir().unwrap();
    let root = root.path();
    let mut network = running_network(root, &format!("--private {SHORT_LIVES}")).await;
    let owner = succeed(root, "new-key --out new.key")["public_key"].as_str().unwrap().to_owned();

    run(root, "set-controller --account 5 --controller 1");
    run(root, "freeze --account 5 --by 1");
    run(root, &format!("replace-key --account 5 --by 1 --owner {owner}"));
    run(root, "freeze --account 6");
    run(root, "freeze --account 7");
    run(root, "unfreeze --account 7 --by 0");
    run(root, "pay --from 7 --to 2 --amount 1");
    run(root, &by_order("pay --from 5 --to 2 --amount 10 --key new.key"));
    let order = format!(
        "--order 1 --placed-at {}",
        tollway_protocol::Timestamp::from(std::time::SystemTime::now())
    );
    for _ in 0..2 {
        run(root, &format!("pay --from 5 --to 2 --amount 100 --key new.key {order}"));
    }
    are_refused(
        root,
        &[
            ("pay --from 5 --to 2 --amount 1", "wrong_key"),
            ("pay --from 6 --to 2 --amount 1", "frozen"),
            ("unfreeze --account 6 --by 6", "frozen"),
            ("freeze --account 5 --by 2", "not_controller"),
        ],
    );
    let usurp = "set-controller --account 5 --controller 2 --key new.key";
    exit_with(root, &format!("{usurp} --dir network --save usurp.json"), UNKNOWN, "not_controller");
    exit_with(root, "resolve --dir network usurp.json", REFUSED, "expired unpaid");
    assert_eq!(run(root, "balance 5 --key new.key")["balance"], (BALANCE - 113).to_string());
    let seed = network.folder().seed().unwrap();
    let stolen = seed.account_key(AccountId(5));
    tollway_datadir::secret_file::create(&root.join("old.key"), &stolen.seed()).unwrap();
    exit_with(root, "balance --dir network 5 --key old.key", 1, "key of account 5");

    (0..4).for_each(|node| network.kill(node));
    succeed(root, "export-state --dir network/node-0 --out state");
    run(root, "verify state/proof.json");
    let accounts = fs::read_to_string(root.join("state/accounts.csv")).unwrap();
    let key_of =
        |account: usize| accounts.lines().nth(account + 1).unwrap().split(',').next().unwrap();
    assert_eq!([key_of(5), key_of(6)], [&owner, key_of(0)]);
    let robbed = accounts.replace(&owner, &stolen.public().to_string());
    fs::write(root.join("state/accounts.csv"), robbed).unwrap();
    exit_with(root, "verify --dir network state/proof.json", UNPROVEN, "another key for account 5");
}
