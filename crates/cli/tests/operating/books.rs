//! Closing the day: the report, the feed's postings, and who may read them.

use std::{collections::BTreeMap, fs, path::Path};

use serde_json::{Value, json};
use tempfile::tempdir;
use tollway_client::{Client, Signer};
use tollway_datadir::secret_file;
use tollway_protocol::{AccountId, Code, Height, Position, SecretKey, api::SumQuery};
use tollway_rig::local::TIMEOUT;

use crate::{
    fares::run,
    program::{
        ACCOUNTS, BALANCE, WRONG_COMMAND, eventually, exit_with, fail, running_network, tollway,
    },
    traffic,
};

const FOLLOWER: usize = 4;

/// The height, whether it is a fee, the payer, the payee and the amount.
type Posting = (u64, bool, u64, u64, u64);

fn number(value: &Value) -> u64 {
    value.as_u64().or_else(|| value.as_str()?.parse().ok()).unwrap()
}

fn exported_postings(folder: &Path) -> Vec<Posting> {
    let mut postings = Vec::new();
    for (file, payer, payee, amount) in [
        ("transfers", "from", Some("to"), "amount"),
        ("transfers", "from", None, "fee"),
        ("postings", "from", Some("to"), "amount"),
        ("actions", "signer", None, "fee"),
    ] {
        let text = fs::read_to_string(folder.join(format!("{file}.csv"))).unwrap();
        let names = Vec::from_iter(text.lines().next().unwrap().split(','));
        for row in text.lines().skip(1) {
            let cells = BTreeMap::from_iter(names.iter().copied().zip(row.split(',')));
            let cell = |name: &str| cells[name].parse::<u64>().unwrap();
            let (is_fee, payee) = (payee.is_none(), payee.map_or(0, cell));
            postings.push((cell("height"), is_fee, cell(payer), payee, cell(amount)));
        }
    }
    postings.sort_unstable();
    postings
}

/// The rows that the report must have for the blocks after `before`, up to `last`.
fn report_of(postings: &[Posting], account: u64, before: u64, last: u64) -> Vec<Value> {
    let balance = |height| {
        let at_genesis = if account < u64::from(ACCOUNTS) { BALANCE } else { 0 };
        let sum = |side: fn(&Posting) -> u64| -> u64 {
            postings.iter().filter(|it| it.0 <= height && side(it) == account).map(|it| it.4).sum()
        };
        at_genesis + sum(|it| it.3) - sum(|it| it.2)
    };
    let (mut by_other, mut total) = (BTreeMap::from([(u64::MAX, [0; 2])]), [0; 2]);
    for &(_, is_fee, from, to, amount) in postings.iter().filter(|it| before < it.0 && it.0 <= last)
    {
        for (side, own, other) in [(0, from, to), (1, to, from)] {
            if own == account && amount > 0 {
                by_other.entry(if is_fee { u64::MAX } else { other }).or_default()[side] += amount;
                total[side] += amount;
            }
        }
    }
    let moved = by_other.into_iter().map(|(other, [paid, received])| match other {
        u64::MAX => json!([account, "fees", paid, received]),
        _ => json!([account, "payments", other, paid, received]),
    });
    let end =
        [json!([account, "total", total[0], total[1]]), json!([account, "closing", balance(last)])];
    [json!([account, "opening", balance(before)])].into_iter().chain(moved).chain(end).collect()
}

#[tokio::test]
async fn the_report_and_the_feeds_postings_equal_the_export_for_every_kind_of_transfer() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, "--followers 1 --fee 2").await;
    let owner = SecretKey::generate().public();
    let paid = |command: &str| {
        let paid = run(root, command);
        (number(&paid["position"]["height"]), paid)
    };
    let end_block = async |height| {
        network.wait_for(FOLLOWER, |status| status.executed_height.0 > height + 1).await.unwrap();
    };
    let time =
        |name: &str| run(root, &format!("verify {name}.json"))["time"].as_str().unwrap().to_owned();
    end_block(paid("pay --from 1 --to 2 --amount 100").0).await;
    let (first, _) = paid("pay --from 2 --to 1 --amount 30 --save first.json");
    paid("pay --from 2 --leg 0:4 --leg 1:5 --leg 3:6 --reference A1");
    paid(&format!("open --from 1 --owner {owner} --amount 900 --mandate-to 3 --cap 800 --per 1d"));
    paid(&format!("draw --from {ACCOUNTS} --to 3 --amount 250"));
    paid(&format!("draw --from {ACCOUNTS} --to 3 --leg 3:200 --leg 2:50"));
    let hold = paid("hold --from 1 --to 3 --amount 300 --for 1h").1["hold"].take();
    paid(&format!("capture --hold {} --leg 3:20 --leg 2:7", hold.as_str().unwrap()));
    end_block(paid("freeze --account 4").0).await;
    let (later, _) = paid("pay --from 3 --to 2 --amount 9 --save later.json");
    end_block(later).await;

    network.export(FOLLOWER, &root.join("export")).unwrap();
    let exported = exported_postings(&root.join("export"));
    let accounts = [0, 1, 2, 3, 4, 5, ACCOUNTS.into()];
    let listed = accounts.map(|account: u64| account.to_string()).join(" ");
    let period = format!("--from {} --to {}", time("first"), time("later"));
    let whole = "--from 2001-01-01 --to 2999-01-01 --zone Asia/Tokyo";
    for (period, before, last) in [(&*period, first - 1, later - 1), (whole, 0, later)] {
        let brief = |row: &Value| {
            let cells = ["counterparty", "paid", "received", "balance"].map(|name| &row[name]);
            let figures = cells.into_iter().filter(|it| !it.is_null()).map(|it| number(it).into());
            Value::from_iter(
                [row["account"].clone(), row["kind"].clone()].into_iter().chain(figures),
            )
        };
        let report = run(root, &format!("report {listed} {period}"));
        let expected = accounts.map(|account| report_of(&exported, account, before, last));
        assert_eq!(Vec::from_iter(report.as_array().unwrap().iter().map(brief)), expected.concat());
    }
    for (account, given) in [(2, "--reference A1"), (3, "--hex 4131")] {
        let found = run(root, &format!("find {account} {given}"));
        assert_eq!((found.as_array().unwrap().len(), &found[0]["kind"]), (1, &json!("split")));
    }
    for absent in ["5 --reference A1", "2 --reference A", "2 --reference A1 --day 2001-01-01"] {
        fail(root, &format!("find {absent} --dir network"), "no line of the period");
    }
    let wrong = "report 1 --dir network --day 2027-01-31 --zone Paris";
    exit_with(root, wrong, WRONG_COMMAND, "such as Europe/Paris");

    let client = traffic::client(network.folder(), [FOLLOWER]);
    let (mut cursor, mut followed) = (Position { height: Height(0), index: 0 }, Vec::new());
    while cursor.height.0 <= later {
        let page = client.entries(cursor, None, None, TIMEOUT).await.unwrap();
        for entry in json!(page.entries).as_array().unwrap() {
            for posting in entry["postings"].as_array().unwrap() {
                let [from, to, amount] = ["from", "to", "amount"].map(|it| number(&posting[it]));
                let height = number(&entry["receipt"]["position"]["height"]);
                followed.push((height, posting["kind"] == "fee", from, to, amount));
            }
        }
        cursor = page.next;
    }
    followed.sort_unstable();
    assert_eq!(followed, exported);

    let since = SumQuery { height: Height(later), until_height: Height(u64::MAX) };
    let sum = client.nodes()[0].statement_sum(AccountId(3), since).await.unwrap();
    assert_eq!(sum.change(), -11);
}

#[tokio::test]
async fn an_account_follows_its_own_feed_and_a_controller_reads_its_cards_while_it_has_them() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, "--followers 1 --private").await;
    let (folder, card) = (network.folder(), AccountId(5));
    let key = |account| folder.seed().unwrap().account_key(AccountId(account));
    for account in [2, 3] {
        secret_file::create(&root.join(format!("{account}.key")), &key(account).seed()).unwrap();
    }
    for (name, scope) in [("cards", "cards:2"), ("own", "account:2")] {
        let issue = format!("credential issue --dir network/node-{FOLLOWER} --name {name}");
        crate::program::succeed(root, &format!("{issue} --scope {scope} --out {name}.json"));
    }
    run(root, "pay --from 7 --to 8 --amount 1");
    run(root, "pay --from 5 --to 6 --amount 2");
    run(root, "set-controller --account 5 --controller 2");
    let last = number(&run(root, "pay --from 7 --to 5 --amount 3")["position"]["height"]);

    let spec = traffic::client(folder, [0]).spec().clone();
    let amounts = async |reader, account| {
        let client = Client::new(spec.clone(), [folder.api(FOLLOWER)]).unwrap();
        let client = client.with_signer(Signer::owner(key(reader)));
        let (mut cursor, mut amounts) = (Position { height: Height(0), index: 0 }, Vec::new());
        while cursor.height.0 <= last {
            let page = client.entries(cursor, account, None, TIMEOUT).await;
            let page = page.map_err(|error| error.code())?;
            amounts.extend(page.entries.iter().map(|entry| entry.transfer.amount.0));
            cursor = page.next;
        }
        Ok(amounts)
    };
    network.wait_for(FOLLOWER, |status| status.executed_height.0 >= last).await.unwrap();
    let forbidden = Err(Some(Code::Forbidden));
    assert_eq!(amounts(5, Some(card)).await, Ok(vec![2, 0, 3]));
    assert_eq!(amounts(2, Some(card)).await, Ok(vec![2, 0, 3]));
    assert_eq!(amounts(6, Some(AccountId(6))).await, Ok(vec![2]));
    for (reader, account) in [(5, None), (2, None), (6, Some(5)), (2, Some(6)), (5, Some(2))] {
        assert_eq!(
            amounts(reader, account.map(AccountId)).await,
            forbidden,
            "{reader} of {account:?}"
        );
    }
    assert_eq!(run(root, "report 5 --key 2.key").as_array().unwrap().len(), 6);
    fail(root, "report 5 --dir network --key 3.key", "denied");

    let reads = async |credential: &str, account: u32| {
        let node = folder.api(FOLLOWER);
        let command = format!("token --node {node} --credential {credential}.json");
        let token = crate::program::tollway(root, &command).output().unwrap().stdout;
        let url = format!("{}/v1/accounts/{account}/statement", node.trim_end_matches('/'));
        let request = reqwest::Client::new().get(url);
        let answer = request.bearer_auth(String::from_utf8(token).unwrap().trim()).send().await;
        answer.unwrap().status().as_u16()
    };
    assert_eq!([reads("cards", 5).await, reads("own", 2).await], [200; 2]);
    assert_eq!([reads("cards", 2).await, reads("cards", 6).await, reads("own", 5).await], [403; 3]);

    run(root, "set-controller --account 5 --controller 3 --by 2");
    eventually("the card has changed hands", async || amounts(3, Some(card)).await.ok()).await;
    assert_eq!(amounts(2, Some(card)).await, forbidden);
    assert_eq!(reads("cards", 5).await, 403);

    let frozen = number(&run(root, "freeze --account 3")["position"]["height"]);
    network.wait_for(FOLLOWER, |status| status.executed_height.0 >= frozen).await.unwrap();
    assert_eq!(amounts(3, Some(card)).await, forbidden);
}

/// A spreadsheet would save both of these as 3.23032373031313E+023.
#[tokio::test]
async fn numeric_references_are_written_so_that_a_spreadsheet_keeps_them_apart() {
    let root = tempdir().unwrap();
    let (root, network) = (root.path(), running_network(root.path(), "--followers 1").await);
    let invoices = ["202701100001", "202701100002"];
    let paid =
        invoices.map(|it| run(root, &format!("pay --from 1 --to 2 --amount 5 --reference {it}")));
    let height = Height(number(&paid[1]["position"]["height"]));
    network.wait_for(FOLLOWER, |status| status.executed_height >= height).await.unwrap();
    network.export(FOLLOWER, &root.join("export")).unwrap();
    let actions = fs::read_to_string(root.join("export/actions.csv")).unwrap();
    let printed = |command: &str| {
        let output = tollway(root, &format!("{command} --dir network")).output().unwrap();
        String::from_utf8(output.stdout).unwrap()
    };
    let has_last = async || printed("statement 2").find(paid[1]["id"].as_str().unwrap());
    eventually("the statement has both", has_last).await;

    for hex in invoices.map(hex::encode) {
        let (cell, find) = (format!("[{hex}]"), format!("find 2 --hex [{hex}]"));
        for csv in [&actions, &printed("statement 2"), &printed(&find)] {
            assert!(csv.split([',', '\n']).any(|it| it == cell), "{csv}");
        }
        assert_eq!(run(root, &find)[0]["reference"], hex);
    }
}
