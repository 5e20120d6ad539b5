//! Many orders, receipts, balances or blocks at once.

use std::{fs, time::SystemTime};

use serde_json::json;
use tollway_client::NewAccount;
use tollway_protocol::{AccountId, Amount, Height, Payee, Position, SecretKey, Timestamp};
use tollway_rig::local::TIMEOUT;

use crate::{
    payments::balance,
    program::{ACCOUNTS, BALANCE, DUPLICATE, UNKNOWN, exit_with, fail, running_network, succeed},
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
        let file = format!("{header}\nnew-1,{now},1,{owner},70\n{fares}{more}");
        fs::write(root.join("orders.csv"), file).unwrap();
    };
    let command = "pay --dir network --batch orders.csv";
    write(&format!("bad-1,{now},1,2,2.50\n"));
    fail(root, command, "line 303: `amount`");

    write("");
    let (first, again) = (succeed(root, command), succeed(root, command));
    assert_eq!(first["counts"], json!({ "paid": 301 }));
    assert_eq!(again["orders"][0]["opened"], ACCOUNTS);
    assert!((0..301).all(|n| first["orders"][n]["position"] == again["orders"][n]["position"]));

    write(&format!("self-1,{now},1,1,5\n"));
    exit_with(root, command, PARTIAL, "not every order was paid");
    write(&format!("dear-1,{now},3,2,{}\n", 2 * BALANCE));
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
async fn an_id_that_a_spreadsheet_may_have_made_pays_nothing_and_its_order_is_finished_in_brackets()
{
    let root = tempfile::tempdir().unwrap();
    let (_network, root) = (running_network(root.path(), "--private").await, root.path());
    let (now, batch) = (Timestamp::from(SystemTime::now()), "pay --dir network --batch orders.csv");
    let write = |ids: &[&str]| {
        let rows = String::from_iter(ids.iter().map(|id| format!("\"{id}\",{now},1,2,5\n")));
        fs::write(root.join("orders.csv"), format!("order,placed_at,from,to,amount\n{rows}"))
            .unwrap();
    };
    let pay = |id: &str| {
        let order = format!("--order={id} --placed-at {now}");
        succeed(root, &format!("pay --dir network --from 1 --to 2 --amount 5 {order}"))
    };
    let (padded, plain) = (pay("000123"), pay("55"));
    for saved in ["123", "1799538055.12346", "1,234", "-7", "１２３", "Mar-01", "TRUE", "5.00%"]
    {
        write(&["never-paid-1", saved]);
        fail(root, batch, &format!("line 3: `order` is {saved:?}"));
    }

    exit_with(root, "pay --dir network --from 1 --to 2 --amount 5 --ids bracketed", 2, "--ids");

    write(&["55"]);
    let report = succeed(root, &format!("{batch} --ids integers"));
    assert_eq!(report["orders"][0]["position"], plain["position"]);
    write(&["[000123]", "fare-1"]);
    let report = succeed(root, &format!("{batch} --ids bracketed --total 10"));
    assert_eq!(report["orders"][0]["position"], padded["position"]);
    assert_eq!(balance(root, 2, &report["orders"][1]), BALANCE + 15);
}

#[tokio::test]
async fn a_real_key_pays_a_file_only_if_it_adds_up_to_the_total_at_its_source() {
    let root = tempfile::tempdir().unwrap();
    let (_network, root) = (running_network(root.path(), "").await, root.path());
    let owner = succeed(root, "new-key --out new.key")["public_key"].take();
    let open = format!("open --dir network --from 1 --owner {}", owner.as_str().unwrap());
    let opened = succeed(root, &format!("{open} --amount 5000"));
    let (payer, now) = (opened["opened"].as_u64().unwrap(), Timestamp::from(SystemTime::now()));
    let write = |amounts: &[u32]| {
        let row = |(number, amount)| format!("fare-{number},[{now}],{payer},2,{amount}\n");
        let rows = String::from_iter(amounts.iter().enumerate().map(row));
        fs::write(root.join("orders.csv"), format!("order,placed_at,from,to,amount\n{rows}"))
            .unwrap();
    };
    let batch = "pay --dir network --batch orders.csv --key new.key";
    // It is cut between rows, and then a format shows only hundreds.
    for damaged in [&[1250][..], &[13, 3]] {
        write(damaged);
        exit_with(root, batch, 2, "give --total");
        fail(root, &format!("{batch} --total 1525"), "--total is 1525");
    }
    write(&[1250, 275]);
    let report = succeed(root, &format!("{batch} --total 1525"));
    assert_eq!(report["counts"], json!({ "paid": 2 }));
}

/// `journal/bugs/bug-amount-before-words-with-digits.md` says why nothing shows it.
#[tokio::test]
#[should_panic(expected = "it was paid again")]
async fn known_bug_a_batch_whose_ids_have_changed_case_is_not_paid_again() {
    let root = tempfile::tempdir().unwrap();
    let (_network, root) = (running_network(root.path(), "").await, root.path());
    let now = Timestamp::from(SystemTime::now());
    let [first, second] = ["fare-1", "Fare-1"].map(|id| {
        let file = format!("order,placed_at,from,to,amount\n{id},[{now}],1,2,5\n");
        fs::write(root.join("orders.csv"), file).unwrap();
        succeed(root, "pay --dir network --batch orders.csv")["orders"][0]["position"].take()
    });
    assert!(first == second, "it was paid again");
}

#[tokio::test]
async fn long_ids_that_follow_one_another_are_paid_in_several_batches() {
    let root = tempfile::tempdir().unwrap();
    let (_network, root) = (running_network(root.path(), "").await, root.path());
    let now = Timestamp::from(SystemTime::now());
    for first in [0, 5, 10].map(|offset| 2_027_010_900_000_000_u64 + offset) {
        let rows = String::from_iter((first..first + 5).map(|id| format!("[{id}],{now},1,2,5\n")));
        fs::write(root.join("orders.csv"), format!("order,placed_at,from,to,amount\n{rows}"))
            .unwrap();
        let report = succeed(root, "pay --dir network --batch orders.csv --ids bracketed");
        assert_eq!(report["counts"], json!({ "paid": 5 }));
    }
}

#[tokio::test]
async fn an_issuer_can_block_the_cards_that_it_opens_in_bulk() {
    let root = tempfile::tempdir().unwrap();
    let (network, root) = (running_network(root.path(), "").await, root.path());
    let (now, issuer) = (Timestamp::from(SystemTime::now()), AccountId(1));
    let [by_file, by_call] = [(); 2].map(|()| SecretKey::generate().public());
    let file = format!("order,placed_at,from,to,controller,amount\ncard-1,{now},1,{by_file},1,5\n");
    fs::write(root.join("cards.csv"), file).unwrap();
    let report = succeed(root, "pay --dir network --batch cards.csv");

    let client = traffic::client(network.folder(), 0..4);
    let key = network.folder().seed().unwrap().account_key(issuer);
    let cards =
        [NewAccount { owner: by_call, amount: Amount(5), controller: Some(issuer), mandate: None }];
    let opened = client.open_accounts(("cards", now), (issuer, &key), &cards, TIMEOUT).await;
    let numbers = [report["orders"][0]["opened"].clone(), json!(opened.unwrap()[0].account)];
    for card in numbers {
        succeed(root, &format!("freeze --dir network --account {card} --by 1"));
    }
}
