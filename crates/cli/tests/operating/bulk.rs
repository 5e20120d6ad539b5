//! Many orders, receipts, balances or blocks at once.

use std::{fs, time::SystemTime};

use serde_json::json;
use tollway_datadir::secret_file;
use tollway_protocol::{AccountId, Amount, Height, Payee, Position, SecretKey, Timestamp};
use tollway_rig::local::TIMEOUT;

use crate::{
    program::{
        ACCOUNTS, BALANCE, DUPLICATE, UNKNOWN, exit_with, fail, running_network, succeed, tollway,
    },
    traffic::{self, Ledger},
};

const PARTIAL: i32 = 7;

#[tokio::test]
async fn a_batch_pays_each_row_once_however_often_it_is_run() {
    let root = tempfile::tempdir().unwrap();
    let (_network, root) = (running_network(root.path(), "").await, root.path());
    let (now, owner) = (Timestamp::from(SystemTime::now()), SecretKey::generate().public());
    let write = |more: &str| {
        let fares =
            String::from_iter((0..300).map(|n| format!("f{n},{now},{},2,5\n", 10 + n % 30)));
        let header = "order,placed_at,from,to,amount";
        let file = format!("{header}\nnew,{now},1,{owner},70\n{fares}{more}");
        fs::write(root.join("orders.csv"), file).unwrap();
    };
    let command = "pay --dir network --batch orders.csv";
    write(&format!("bad,{now},1,2,2.50\n"));
    fail(root, command, "line 303: `amount`");

    write("");
    let (first, again) = (succeed(root, command), succeed(root, command));
    assert_eq!(first["counts"], json!({ "paid": 301 }));
    assert_eq!(again["orders"][0]["opened"], ACCOUNTS);
    assert!((0..301).all(|n| first["orders"][n]["position"] == again["orders"][n]["position"]));

    write(&format!("self,{now},1,1,5\n"));
    exit_with(root, command, PARTIAL, "not every order was paid");
    write(&format!("dear,{now},3,2,{}\n", 2 * BALANCE));
    exit_with(root, &format!("{command} --timeout 2s"), UNKNOWN, "Run the same command again");
    fs::write(
        root.join("orders.csv"),
        format!("order,placed_at,from,to,amount\nf0,{now},10,2,6\n"),
    )
    .unwrap();
    exit_with(root, command, DUPLICATE, "other terms");
    let balances = succeed(root, &format!("balance --dir network 2 {ACCOUNTS}"));
    assert_eq!(balances[0]["balance"], (BALANCE + 1500).to_string());
    assert_eq!(balances[1]["balance"], "70");
}

#[tokio::test]
async fn reads_in_bulk_agree_with_reads_of_one() {
    let root = tempfile::tempdir().unwrap();
    let network = running_network(root.path(), "").await;
    let client = traffic::client(network.folder(), 0..4);
    let mut ledger = traffic::send(network.folder(), &client, 100).await;
    ledger.extend(traffic::send(network.folder(), &client, 30).await);
    let last = ledger.keys().last().unwrap().height;

    let transfers = Vec::from_iter(ledger.values().copied());
    let receipts = client.receipts(&transfers, TIMEOUT).await.unwrap();
    for (signed, receipt) in transfers.iter().zip(receipts) {
        assert_eq!(receipt, Some(client.receipt(signed, TIMEOUT).await.unwrap()));
    }

    let accounts = [ACCOUNTS + 13, 3, ACCOUNTS + 12, 17, 3, 0, 16].map(AccountId);
    let balances = client.balances(&accounts, Some(last), TIMEOUT).await.unwrap();
    assert_eq!(balances.iter().flatten().count(), 6);
    for (account, found) in accounts.into_iter().zip(balances) {
        let alone = client.balance(account, Some(last), TIMEOUT).await.ok();
        assert_eq!(found.map(|it| it.balance), alone.map(|it| it.balance));
    }

    let nine = AccountId(9);
    for (account, limit) in [(None, None), (None, Some(7)), (Some(nine), Some(2))] {
        let (mut fed, mut cursor) = (Ledger::new(), Position { height: Height::GENESIS, index: 0 });
        while cursor.height <= last.plus(5) {
            let page = client.entries(cursor, account, limit, TIMEOUT).await.unwrap();
            for entry in page.entries {
                assert!(fed.insert(entry.receipt.position, entry.transfer.into()).is_none());
            }
            cursor = page.next;
        }
        let mut expected = ledger.clone();
        expected.retain(|_, signed| {
            account.is_none()
                || signed.transfer.from == nine
                || signed.transfer.to == Payee::Account(nine)
        });
        assert_eq!(fed, expected);
    }

    let (sponsor, batch) = (AccountId(1), ("riders", SystemTime::now().into()));
    let key = network.folder().seed().unwrap().account_key(sponsor);
    let riders = Vec::from_iter((1..=3).map(|n| (SecretKey::generate().public(), Amount(n))));
    for _ in 0..2 {
        let opened = client.open_accounts(batch, (sponsor, &key), &riders, TIMEOUT).await.unwrap();
        for (opening, rider) in opened.into_iter().zip(&riders) {
            let height = opening.outcome.payment().map(|payment| payment.position.height);
            let account = client.balance(opening.account.unwrap(), height, TIMEOUT).await.unwrap();
            assert_eq!((account.key, account.balance), *rider);
            assert!(account.account.0 < ACCOUNTS + 16);
        }
    }
}

#[tokio::test]
async fn a_batch_is_refused_once_a_spreadsheet_has_changed_an_id_that_it_paid() {
    let root = tempfile::tempdir().unwrap();
    let (_network, root) = (running_network(root.path(), "").await, root.path());
    let (now, command) =
        (Timestamp::from(SystemTime::now()), "pay --dir network --batch orders.csv");
    let write = |ids: &[&str]| {
        let rows = String::from_iter(ids.iter().map(|id| format!("{id},{now},1,2,5\n")));
        fs::write(root.join("orders.csv"), format!("order,placed_at,from,to,amount\n{rows}"))
            .unwrap();
    };
    write(&["000123", "2027010906450017", "1.50", "12e3", "007", "7"]);
    for _ in 0..2 {
        assert_eq!(succeed(root, command)["counts"], json!({ "paid": 6 }));
    }
    for changed in ["123", "2027010906450010", "2027010906450020", "1.5", "12000"] {
        write(&["124", changed]);
        fail(root, command, &format!("row 2 of the orders: `order` is {changed:?}"));
    }
    write(&["124", "2027010906450018"]);
    assert_eq!(succeed(root, command)["counts"], json!({ "paid": 2 }));
}

#[tokio::test]
async fn a_batch_is_refused_though_the_unchanged_id_was_paid_elsewhere() {
    let root = tempfile::tempdir().unwrap();
    let (_network, root) = (running_network(root.path(), "").await, root.path());
    let (now, command) =
        (Timestamp::from(SystemTime::now()), "pay --dir network --batch orders.csv");
    let write = |rows: &[(&str, u32)]| {
        let rows = rows.iter().map(|(id, from)| format!("{id},{now},{from},2,5\n"));
        let file = format!("order,placed_at,from,to,amount\n{}", String::from_iter(rows));
        fs::write(root.join("orders.csv"), file).unwrap();
    };
    write(&[("2027010906450017", 1), ("1.50", 1), ("007", 3), ("55", 1)]);
    succeed(root, command);
    fs::remove_dir_all(root.join("network/payments/respelt")).unwrap();
    let order = format!("--order 000123 --placed-at {now}");
    succeed(root, &format!("pay --dir network --from 1 --to 2 --amount 5 {order}"));

    let long = [("2027010906450010", 1), ("2027010906450020", 1)];
    for (changed, from) in [("123", 1), ("1.5", 1), ("7", 3), ("0055", 1)].into_iter().chain(long) {
        write(&[("124", 1), (changed, from)]);
        fail(root, command, &format!("row 2 of the orders: `order` is {changed:?}"));
    }
    write(&[("124", 1), ("7", 1), ("000123", 1), ("123", 1)]);
    assert_eq!(succeed(root, command)["counts"], json!({ "paid": 4 }));
}

#[tokio::test]
#[should_panic(expected = "the order was paid again")]
async fn known_bug_a_batch_that_may_not_read_the_ledger_knows_an_id_that_was_paid_elsewhere() {
    let root = tempfile::tempdir().unwrap();
    let (network, root) = (running_network(root.path(), "--private").await, root.path());
    let key = network.folder().seed().unwrap().account_key(AccountId(1));
    secret_file::create(&root.join("1.key"), &key.seed()).unwrap();
    let now = Timestamp::from(SystemTime::now());
    let order = format!("--order 000123 --placed-at {now}");
    succeed(root, &format!("pay --dir network --from 1 --to 2 --amount 5 {order}"));

    let file = format!("order,placed_at,from,to,amount\n123,{now},1,2,5\n");
    fs::write(root.join("orders.csv"), file).unwrap();
    let nodes = Vec::from_iter((0..4).map(|node| network.folder().api(node))).join(",");
    let batch =
        format!("pay --genesis network/genesis.json --node {nodes} --key 1.key --batch orders.csv");
    assert!(!tollway(root, &batch).output().unwrap().status.success(), "the order was paid again");
}

#[tokio::test]
async fn a_whole_long_id_does_not_excuse_a_cut_one_beside_it() {
    let root = tempfile::tempdir().unwrap();
    let (_network, root) = (running_network(root.path(), "").await, root.path());
    let now = Timestamp::from(SystemTime::now());
    let write = |endings: &[u32]| {
        let row = |ending| format!("20270109000000{ending},{now},1,2,5\n");
        let rows = String::from_iter(endings.iter().map(row));
        fs::write(root.join("orders.csv"), format!("order,placed_at,from,to,amount\n{rows}"))
    };
    let batch = "pay --dir network --batch orders.csv";
    for (first, second) in [(&[13][..], &[10, 14][..]), (&[50, 54], &[53, 54])] {
        write(first).unwrap();
        succeed(root, batch);
        write(second).unwrap();
        let said = tollway(root, batch).output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&said).contains("A spreadsheet makes one of the other"));
    }
}

/// `journal/bugs/bug-batch-id-loses-its-zeros.md`
#[tokio::test]
#[should_panic(expected = "A spreadsheet makes one of the other")]
async fn known_bug_long_ids_that_follow_one_another_are_paid_in_several_batches() {
    let root = tempfile::tempdir().unwrap();
    let (_network, root) = (running_network(root.path(), "").await, root.path());
    let now = Timestamp::from(SystemTime::now());
    for first in [0, 5, 10].map(|offset| 2_027_010_900_000_000_u64 + offset) {
        let rows = String::from_iter((first..first + 5).map(|id| format!("{id},{now},1,2,5\n")));
        fs::write(root.join("orders.csv"), format!("order,placed_at,from,to,amount\n{rows}"))
            .unwrap();
        let report = succeed(root, "pay --dir network --batch orders.csv");
        assert_eq!(report["counts"], json!({ "paid": 5 }));
    }
}
