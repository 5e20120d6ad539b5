//! Mandates and draws, through the commands, the Rust client and the JSON API.

use std::{
    fs,
    path::Path,
    time::{Duration, SystemTime},
};

use serde_json::{Value, json};
use tempfile::tempdir;
use tollway_client::{Canceller, NewAccount, OrderOutcome};
use tollway_protocol::{
    AccountId, Action, ActionKind, Amount, Mandate, Order, SecretKey, Timestamp,
    api::{self, Movement, StatementLine},
};
use tollway_rig::{audit, local::TIMEOUT};

use crate::{
    fares::{SHORT_LIVES, are_refused, balance, run},
    program::{
        ACCOUNTS, BALANCE, REFUSED, UNKNOWN, WRONG_COMMAND, by_order, eventually, exit_with,
        running_network, succeed,
    },
    traffic,
};

const TREASURY: AccountId = AccountId(1);
const ISSUER: AccountId = AccountId(2);
const OPERATOR: AccountId = AccountId(3);

fn left(root: &Path, options: &str) -> Value {
    run(root, &format!("mandate --show {options}"))["left"].take()
}

#[tokio::test]
async fn a_payee_draws_within_the_cap_and_a_refusal_says_what_is_left() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network = running_network(root, SHORT_LIVES).await;

    for payer in 4..8 {
        run(root, &format!("mandate --from {payer} --to 3 --cap 800 --per 1d"));
    }
    run(root, "draw --from 4 --to 3 --amount 250");
    run(root, "draw --from 4 --to 3 --leg 3:200 --leg 9:50");
    let hold = run(root, "draw --from 4 --to 3 --amount 300 --for 1h")["hold"].take();
    assert_eq!(left(root, "--from 4 --to 3"), "0");
    run(root, &format!("capture --hold {} --amount 270", hold.as_str().unwrap()));
    run(root, "mandate --from 5 --to 3 --revoke");
    run(root, "freeze --account 6");
    run(root, "mandate --from 4 --to 3 --cap 800 --per 1d --resets-at 2100-01-01");
    eventually("the hold's rest is back", async || {
        (left(root, "--from 4 --to 3") == "30").then_some(())
    })
    .await;

    let order = format!("--order 1 --placed-at {}", Timestamp::from(SystemTime::now()));
    let by_order = format!("draw --dir network --from 4 --to 3 --amount 32 {order} --timeout 3s");
    exit_with(root, &by_order, UNKNOWN, "with 30 of 800 left until");
    are_refused(
        root,
        &[
            ("draw --from 4 --to 3 --amount 31", "with 30 of 800 left until"),
            ("draw --from 4 --to 9 --amount 1", "no_mandate"),
            ("draw --from 5 --to 3 --amount 1", "no_mandate"),
            ("draw --from 6 --to 3 --amount 1", "frozen"),
            ("mandate --from 7 --to 3 --cap 900 --per 1d --by 3", "not_controller"),
            ("mandate --from 7 --to 7 --cap 900 --per 1d", "same account"),
        ],
    );
    let wrong = |command: &str, why| {
        exit_with(root, &format!("{command} --dir network"), WRONG_COMMAND, why)
    };
    wrong("mandate --from 4 --to 3", "--cap");
    wrong("mandate --from 4 --to 3 --cap 5", "--per");
    wrong("mandate --from 4 --to 3 --cap 0 --per 1d", "--revoke");
    wrong("mandate --from 4 --to 3 --cap 5 --per 0s", "not 0");
    wrong("mandate --from 4 --to 3 --cap 5 --per 1d --revoke", "cannot be used with");
    wrong("pay --from 4 --to 3 --amount 5 --mandate-to 3 --cap 5 --per 1d", "cannot be used with");
    wrong("pay --from 4 --to 3 --amount 5 --cap 5 --per 1d", "cannot be used with");
    wrong(&format!("open --from 4 --owner {} --cap 5 --per 1d", "0".repeat(64)), "--mandate-to");

    let client = traffic::client(network.folder(), 0..4);
    let key = network.folder().seed().unwrap().account_key(OPERATOR);
    let draw =
        |amount| client.new_draw(AccountId(7), OPERATOR, Amount(amount)).sign(client.spec(), &key);
    let transfers = Vec::from_iter([draw(700), draw(101)].map(api::Transfer::from));
    let url = format!("{}/v1/transfers?wait_ms=0", client.nodes()[0].url().trim_end_matches('/'));
    let body = json!({ "network": client.spec().id(), "transfers": transfers });
    let answer = reqwest::Client::new().post(url).json(&body).send().await.unwrap();
    let problem = answer.json::<Value>().await.unwrap()["results"][1]["problem"].take();
    assert_eq!([&problem["code"], &problem["left"]], ["over_cap", "100"]);

    // The payer paid only for its two grants.
    assert_eq!([4, 9].map(|it| balance(root, it)), [BALANCE - 772, BALANCE + 50]);
}

#[tokio::test]
async fn keyless_riders_are_issued_charged_and_accounted_for_while_a_validator_is_down() {
    let root = tempdir().unwrap();
    let root = root.path();
    let mut network = running_network(root, "--followers 1").await;
    let (client, seed) =
        (traffic::client(network.folder(), 0..5), network.folder().seed().unwrap());
    let (now, daily) = (Timestamp::from(SystemTime::now()), Duration::from_hours(24));
    let outstanding =
        || run(root, "outstanding 1")["outstanding"].as_str().unwrap().parse::<u64>().unwrap();

    run(root, "mandate --from 1 --to 2 --cap 5000 --per 1d");
    let before = outstanding();
    run(root, "draw --from 1 --to 2 --amount 5000");
    assert_eq!(outstanding() - before, 5000);

    let mandate = Some(Mandate::new(OPERATOR, Amount(500), daily));
    let card = |amount| {
        let (owner, controller) = (SecretKey::generate().public(), Some(ISSUER));
        NewAccount { owner, amount: Amount(amount), controller, mandate }
    };
    let (issuer, cards) = (seed.account_key(ISSUER), [card(250), card(2000)]);
    let opened = client.open_accounts(("cards", now), (ISSUER, &issuer), &cards, TIMEOUT).await;
    let [poor, rich] = [0, 1].map(|row| opened.as_ref().unwrap()[row].account.unwrap());
    let row = format!("card-3,[{now}],2,{},2,900", issuer.public());
    fs::write(
        root.join("cards.csv"),
        format!("order,placed_at,from,to,controller,amount\n{row}\n"),
    )
    .unwrap();
    run(root, "pay --batch cards.csv --mandate-to 3 --cap 500 --per 1d");
    run(
        root,
        &format!("open --from 2 --owner {} --mandate-to 3 --cap 7 --per 1h", issuer.public()),
    );
    network.kill(0);

    let mut fates = Vec::new();
    for (number, payer) in
        [poor, poor, rich, rich, rich, AccountId(ACCOUNTS + 2), TREASURY].into_iter().enumerate()
    {
        let fare = Order::new(
            &format!("tap-{number}"),
            now,
            OPERATOR,
            Action::draw(payer).into(),
            Amount(250),
        );
        let orders = vec![(fare.unwrap(), seed.account_key(OPERATOR).into())];
        let outcomes =
            client.pay_each_or_cancel(orders, Canceller::Payer, TIMEOUT).outcomes().await;
        fates.push(match outcomes[..] {
            [OrderOutcome::Paid(_)] => true,
            [OrderOutcome::Cancelled(_)] => false,
            _ => panic!("{outcomes:?}"),
        });
    }
    assert_eq!(fates, [true, false, true, true, false, true, false]);
    run(root, &format!("mandate --from {rich} --to 3 --revoke --by 2"));
    assert_eq!(balance(root, poor.0), 0);

    let height = client.latest_block(TIMEOUT).await.unwrap().height;
    let statement = eventually("the statements are up to date", async || {
        let page = client.nodes()[4].statement(rich, Default::default()).await.ok();
        page.filter(|page| page.last_height >= height)
    });
    let line = |line: &StatementLine| match line.movement {
        Movement::Terms { action, counterparty, paid, received, fee, .. } => {
            (action, counterparty, received.0 as i64 - (paid.0 + fee.0) as i64)
        }
        other => panic!("{other:?}"),
    };
    let expected = [
        (ActionKind::OpenWithMandate, Some(ISSUER), 2000),
        (ActionKind::Draw, Some(OPERATOR), -250),
        (ActionKind::Draw, Some(OPERATOR), -250),
        (ActionKind::Mandate, Some(ISSUER), 0),
    ];
    assert_eq!(Vec::from_iter(statement.await.lines.iter().map(line)), expected);

    let out = root.join("export");
    network.export(4, &out).unwrap();
    let postings = fs::read_to_string(out.join("postings.csv")).unwrap();
    assert_eq!(postings.lines().filter(|row| row.ends_with(&format!(",{rich},3,250"))).count(), 2);
    let mut ledger = audit::Ledger::read_export(&out).unwrap();
    let replay =
        |ledger: &_| audit::replay(ledger, client.spec(), &[BALANCE; ACCOUNTS as usize]).kinds();
    assert_eq!(replay(&ledger), []);
    let mut all = ledger.blocks.iter_mut().flat_map(|block| block.with_terms.values_mut());
    all.find(|draw| draw.drawn_from() == Some(rich)).unwrap().amount.0 += 1;
    assert_eq!(replay(&ledger), [audit::Wrong::Invalid]);

    network.terminate(1).await.unwrap();
    succeed(root, "export-state --dir network/node-1 --out state");
    run(root, "verify state/proof.json");
    succeed(root, "keygen --dir next --address example.org:9000");
    succeed(root, "genesis --dir again --name again --accounts state/accounts.csv next/card.json");
    let again = tollway_datadir::Folder::new(root.join("again"));
    let genesis = again.spec().unwrap().genesis().clone();
    let carried = again.account_profiles(&genesis).unwrap();
    let carried = tollway_ledger::ProvedProfiles::decode(&carried, &genesis.state).unwrap();
    let all = (0..genesis.state.accounts).flat_map(|it| carried.get(AccountId(it)).mandates);
    assert_eq!(all.filter(|given| given.is_live()).count(), 4);
    let (given, controller) = (carried.get(poor).mandates[0], carried.get(poor).controller);
    assert_eq!(
        (given.payee, given.cap, given.period_ms, given.used, controller),
        (OPERATOR, Amount(500), 86_400_000, Amount(250), Some(ISSUER))
    );
}

#[tokio::test]
async fn a_private_network_that_is_raised_from_version_4_shows_a_payee_its_mandate_and_no_more() {
    let root = tempdir().unwrap();
    let root = root.path();
    let network =
        running_network(root, &format!("--private --protocol-version 4 {SHORT_LIVES}")).await;
    let grant = "mandate --from 4 --to 3 --cap 800 --per 1d";
    exit_with(root, &format!("{grant} --dir network"), REFUSED, "not_enabled");
    run(root, "change --protocol-version 5");
    run(root, grant);
    run(root, "draw --from 4 --to 3 --amount 250");

    for account in 3..6 {
        let key = network.folder().seed().unwrap().account_key(AccountId(account));
        tollway_datadir::secret_file::create(&root.join(format!("{account}.key")), &key.seed())
            .unwrap();
    }
    for key in ["3.key", "4.key"] {
        assert_eq!(left(root, &format!("--from 4 --to 3 --key {key}")), "550");
    }
    exit_with(root, "mandate --dir network --show --from 4 --to 3 --key 5.key", 1, "denied");
    exit_with(root, "balance --dir network 4 --key 3.key", 1, "denied");
    let node = &network.folder().apis()[0];
    let with_key_alone = format!("--genesis network/genesis.json --node {node} --key 3.key");
    let draw = format!("draw --from 4 --to 3 --amount 551 {with_key_alone} --timeout 3s");
    exit_with(root, &by_order(&draw), UNKNOWN, "with 550 of 800 left");
}

#[tokio::test]
async fn an_account_that_its_payee_has_emptied_revokes_with_or_without_an_order() {
    let root = tempdir().unwrap();
    let (root, _network) = (root.path(), running_network(root.path(), "").await);
    for payer in [4, 5, 6] {
        let pair = format!("--from {payer} --to 3");
        run(root, &format!("mandate {pair} --cap {BALANCE} --per 1d"));
        run(root, &format!("draw {pair} --amount {}", BALANCE - 1));
        let revoke = format!("mandate {pair} --revoke");
        let revoke = match payer {
            4 => revoke,
            5 => by_order(&revoke),
            _ => by_order(&format!("{revoke} --deadline 60s")),
        };
        run(root, &revoke);
        assert_eq!(run(root, &format!("mandate --show {pair}"))["mandate"], Value::Null);
        assert_eq!(balance(root, payer), 0);
    }
}
