//! Reads give a proven answer or none.

use std::{convert::Infallible, time::Duration};

use axum::{Router, body::Body};
use tokio::net::TcpListener;
use tollway_client::{Client, Error};
use tollway_protocol::{AccountId, Amount, Code, Height, Position};

use crate::{
    chain::{ACCOUNTS, Chain, OPENING_BALANCE},
    server::{PLENTY, Script::*, Stage},
};

#[tokio::test]
async fn a_balance_is_found_past_nodes_that_lie_stall_or_deny_the_account() {
    let denier = Refuse(Code::UnknownAccount, 0);
    let stage = Stage::new(&[Inflate, Stale, Paused, Dead, denier, Honest]).await;
    let paid = stage.client_of([5]).deliver(&stage.payments(1), PLENTY).await;
    let height = paid[0].position().map(|position| position.height);
    // Each client starts at a node of its own choosing.
    for _ in 0..8 {
        let account = stage.client().balance(AccountId(1), height, PLENTY).await.unwrap();
        assert_eq!(account.balance, Amount(OPENING_BALANCE.0 - 11));
    }
}

#[tokio::test]
async fn a_false_balance_or_receipt_or_another_use_of_the_id_is_an_error() {
    let stage = Stage::new(&[Inflate, Honest]).await;
    let (client, signed) = (stage.client(), stage.payment(1, PLENTY));
    let position = client.deliver(&[signed], PLENTY).await[0].position();
    let receipt = client.receipt(&signed, PLENTY).await.unwrap();
    assert_eq!((Some(receipt.position), receipt.fee), (position, Amount(1)));

    let (liar, unsigned) = (&client.nodes()[0], signed.transfer);
    assert!(liar.transfer(unsigned.from, unsigned.id, None).await.unwrap_err().is_lie());
    assert!(liar.account(unsigned.from, Default::default()).await.unwrap_err().is_lie());

    // The honest script goes by the id alone.
    let node = &client.nodes()[1];
    node.transfer(unsigned.from, unsigned.id, Some(unsigned.expires_at)).await.unwrap();
    let later = Some(unsigned.expires_at.plus(PLENTY));
    assert!(node.transfer(unsigned.from, unsigned.id, later).await.unwrap_err().is_lie());
}

#[tokio::test]
async fn an_account_is_unknown_only_by_a_state_that_is_proved_fresh() {
    let stage = Stage::new(&[Stale, Honest, Paused, Paused]).await;
    let (missing, brief) = (AccountId(ACCOUNTS), Duration::from_secs(1));
    let error = stage.client().balance(missing, None, PLENTY).await.unwrap_err();
    assert_eq!(error.code(), Some(Code::UnknownAccount));
    let error = stage.client_of([0, 2, 3]).balance(missing, None, brief).await.unwrap_err();
    assert_eq!(error.code(), None);
}

#[tokio::test]
async fn a_liar_cannot_pass_off_an_old_balance_under_any_number_of_names() {
    let stage = Stage::new(&[Stale, Honest, Honest, Honest]).await;
    let paid = stage.client().deliver(&stage.payments(1), PLENTY).await[0].position().unwrap();
    stage.until(|world| world.chain.tip().carried.height >= paid.height).await;
    for nodes in [&[0, 1][..], &[0, 1, 2, 3], &[0, 0, 0, 0, 0, 1, 2]] {
        for _ in 0..8 {
            let account =
                stage.client_with_aliases(nodes).balance(AccountId(1), None, PLENTY).await;
            assert_eq!(account.unwrap().balance, Amount(OPENING_BALANCE.0 - 11), "{nodes:?}");
        }
    }
}

#[tokio::test]
async fn an_old_balance_is_no_answer_even_if_only_the_liar_answers() {
    let stage = Stage::new(&[Stale, Honest, Paused, Paused]).await;
    let paid = stage.client().deliver(&stage.payments(1), PLENTY).await[0].position().unwrap();
    stage.until(|world| world.chain.tip().carried.height >= paid.height).await;
    for nodes in [&[0, 0, 2, 3][..], &[0]] {
        let client = stage.client_with_aliases(nodes);
        let account = client.balance(AccountId(1), None, Duration::from_secs(2)).await;
        assert_eq!(account.ok().map(|account| account.balance), None, "{nodes:?}");
    }
}

#[tokio::test]
async fn a_receipt_without_its_proof_is_not_shown() {
    let stage = Stage::new(&[Unproved]).await;
    let (client, signed) = (stage.client(), stage.payment(1, PLENTY));
    let position = client.deliver(&[signed], PLENTY).await[0].position();
    let report = client.transfer(AccountId(1), signed.transfer.id, None, PLENTY).await.unwrap();
    assert_eq!((report.position, report.receipt), (position, None));
}

#[tokio::test]
async fn a_read_over_a_slow_link_is_not_copied_in_every_block() {
    let stage = Stage::new(&[Trickle; 7]).await;
    let client = stage.client();
    let free_the_link = async {
        stage.until(|world| world.reads.iter().any(|it| it.1 == AccountId(1))).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        stage.world().free_links.extend(0..7);
    };
    tokio::join!(client.balance(AccountId(1), None, PLENTY), free_the_link).0.unwrap();
    // It is 2, unless a crowded machine delays the first answers or the end of the wait.
    let copies = stage.world().reads.iter().filter(|it| it.1 == AccountId(1)).count();
    assert!(copies <= 5, "{copies} copies");
}

#[tokio::test]
async fn an_account_that_exists_is_not_unknown_on_a_liars_word() {
    let stage = Stage::new(&[Refuse(Code::UnknownAccount, 0), Honest, Honest, Paused]).await;
    let (alone, brief) = (stage.client_of([0, 3]), Duration::from_secs(1));
    assert_eq!(alone.balance(AccountId(1), None, brief).await.unwrap_err().code(), None);
    let ask = async |_| {
        stage
            .client_with_aliases(&[0, 0, 0, 0, 1, 2])
            .balance(AccountId(1), None, PLENTY)
            .await
            .unwrap()
    };
    futures::future::join_all((0..8).map(ask)).await;
}

#[tokio::test]
async fn a_node_that_answers_slowly_is_not_asked_first_again() {
    let stage = Stage::new(&[Trickle, Trickle]).await;
    let (client, mut first_asked) = (stage.client(), Vec::new());
    for _ in 0..2 {
        let asked = || stage.world().reads.iter().find(|it| it.1 == AccountId(1)).map(|it| it.0);
        stage.world().reads.clear();
        stage.world().free_links.clear();
        let dawdle = async {
            stage.until(|world| world.reads.iter().any(|it| it.1 == AccountId(1))).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
            let node = asked().unwrap();
            stage.world().free_links = vec![node];
            node
        };
        first_asked.push(tokio::join!(client.balance(AccountId(1), None, PLENTY), dawdle).1);
    }
    assert_ne!(first_asked[0], first_asked[1]);
}

#[tokio::test]
async fn a_page_may_take_longer_to_arrive_than_a_node_has_to_begin_its_answer() {
    let slowly = async || {
        let body = async {
            tokio::time::sleep(Duration::from_secs(11)).await;
            Ok::<_, Infallible>("{}")
        };
        Body::from_stream(futures::stream::once(body))
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().fallback(slowly)).into_future());

    let client = Client::new(Chain::new(4).spec, [url]).unwrap();
    let cursor = Position { height: Height(1), index: 0 };
    // Only an answer that has been read to its end is found to be no page.
    let error = client.nodes()[0].feed(cursor, None).await.unwrap_err();
    assert!(matches!(error, Error::Malformed(_)), "{error:?}");
}
