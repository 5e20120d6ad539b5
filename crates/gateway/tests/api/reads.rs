use std::sync::Arc;

use reqwest::header::ACCEPT;
use serde_json::{Value, json};
use tollway_ledger::Summary;
use tollway_node::Tip;
use tollway_protocol::{
    AccountId, Amount, Code, Genesis, Nonce, Payee, Rules, SecretKey, SignedTransfer, StateSummary,
    Timestamp, Transfer,
    api::{Account, Activity, Block, BlockTransfers, Freshness, Stage, TransferReport},
    decode, encode, stream,
};
use tollway_store::limits::STORE_RECENT_BLOCKS_MAX;

use crate::served::{
    ACCOUNTS, BALANCE, eventually, from_now, refusal, rules, serve, serve_with, unsigned,
};

#[test]
fn a_balance_comes_from_the_height_asked_for_and_with_a_proof_if_settled() {
    for k in [0, 3] {
        serve_with(Rules { k, ..rules() }, 1, async |served| {
            let height = served.pay(served.sign(unsigned(1, 2, 5))).await.height;

            let payer: Account = served.read(&format!("/v1/accounts/1?min_height={height}")).await;
            assert_eq!([payer.balance, payer.spendable], [Amount(BALANCE - 6); 2]);
            assert!(payer.height >= height && payer.proof.is_none());

            let payee: Account =
                served.read(&format!("/v1/accounts/2?min_height={height}&proof=true")).await;
            let proof = payee.proof.unwrap().0.verify(&served.spec, AccountId(2));
            assert_eq!(proof, Ok((Amount(BALANCE + 5), payee.height)));
            assert!(payee.settled && payee.height >= height);
        });
    }
}

#[test]
fn a_proof_of_freshness_reaches_the_last_certificate_and_holds_for_its_own_nonce_alone() {
    for k in [0, 3] {
        serve_with(Rules { k, ..rules() }, 1, async |served| {
            let paid = served.pay(served.sign(unsigned(1, 2, 5))).await.height;
            let nonce = Nonce::random();
            let Freshness { height, proof } =
                served.read(&format!("/v1/freshness?nonce={nonce}")).await;
            assert_eq!(proof.0.verify(&served.spec, nonce).unwrap().height, height);
            assert!(proof.0.survey.bound() >= paid);
            assert!(proof.0.verify(&served.spec, Nonce::random()).is_err());
        });
    }
}

#[test]
fn a_hot_senders_debits_are_committed_until_the_base_takes_them_in() {
    let rules = Rules::default();
    serve_with(rules, 1, async |served| {
        let signed = [1, 1, 1, 3].map(|from| served.sign(unsigned(from, 2, 5)));
        let height = served.proved(&served.submit(&signed).await, 0, &signed[0]).height;
        let activity = eventually(async || {
            let activity: Activity = served.read("/v1/activity").await;
            let is_listed = activity.blocks.last()?.height >= height;
            (is_listed && activity.reserve_height > height).then_some(activity)
        });
        let activity = activity.await;

        assert_eq!(activity.base_height, rules.base_height(activity.reserve_height));
        let block = activity.blocks.iter().find(|block| block.height == height).unwrap();
        assert_eq!(block.transfers, 4);
        let [sender] = activity.senders[..] else { panic!("{activity:?}") };
        assert_eq!((sender.account, sender.share_per_mille), (AccountId(1), 750));
        let committed = if activity.base_height < height { 18 } else { 0 };
        assert_eq!(
            [sender.balance, sender.committed, sender.pending, sender.spendable],
            [BALANCE - 18 + committed, committed, 0, BALANCE - 18].map(Amount)
        );
    });
}

#[test]
fn a_receipt_names_the_opened_account_and_is_proved_long_after() {
    serve(async |served| {
        let to = Payee::New(SecretKey::generate().public());
        let opening = served.sign(Transfer { to, fee_limit: Amount(150), ..unsigned(1, 2, 5) });
        let answer = served.submit(&[served.sign(unsigned(3, 4, 5)), opening]).await;
        let position = served.proved(&answer, 1, &opening);
        let forgotten = position.height.plus(STORE_RECENT_BLOCKS_MAX as u64 + 1);
        eventually(async || (served.gateway.status().ordered_height > forgotten).then_some(()))
            .await;

        let report: TransferReport =
            served.read(&format!("/v1/transfers/1/{}", opening.transfer.id)).await;
        assert_eq!((report.status, report.position), (Stage::Settled, Some(position)));
        let receipt = report.receipt.unwrap();
        assert_eq!((receipt.fee, receipt.opened), (Amount(100), Some(AccountId(ACCOUNTS))));
        assert_eq!(report.receipt_proof.unwrap().0.verify(&served.spec), Ok(vec![receipt]));
    });
}

#[test]
fn a_transfer_is_still_found_while_a_block_that_uses_its_id_again_is_being_committed() {
    serve(async |served| {
        let first = served.sign(unsigned(1, 2, 5));
        let position = served.pay(first).await;
        // The live ids take a block in before the tip does.
        let (node, Transfer { id, expires_at, .. }) = (&served.gateway.node, first.transfer);
        let again = Transfer { expires_at: Timestamp(expires_at.0 + 1000), ..first.transfer };
        let block = Summary::of(position.height.plus(1_000_000), &[&again]);
        node.live_ids.commit(&block, node.tip.get().unwrap().whole.time);

        let path = format!("/v1/transfers/1/{id}?expires_at={}", expires_at.0);
        let report: TransferReport = served.read(&path).await;
        assert_eq!(report.position, Some(position), "{:?}", report.status);
    });
}

#[test]
fn a_node_is_not_ready_before_its_first_block() {
    serve(async |served| assert!(served.gateway.status().ordered_height.0 > 0));
}

#[test]
fn a_transfer_never_sent_is_unknown_whatever_its_expiry() {
    serve(async |served| {
        let path = format!("/v1/transfers/1/{}", unsigned(1, 2, 5).id);
        let status = async |query: String| {
            served.read::<TransferReport>(&format!("{path}{query}")).await.status
        };
        assert_eq!(status(String::new()).await, Stage::Unknown);
        assert_eq!(status(format!("?expires_at={}", from_now(50_000))).await, Stage::Unknown);
        assert_eq!(status(format!("?expires_at={}", u64::MAX)).await, Stage::Unknown);
        assert_eq!(status("?expires_at=0".into()).await, Stage::Unknown);
    });
}

#[test]
fn a_paid_transfer_asked_about_with_wrong_terms_is_never_called_expired() {
    serve(async |served| {
        let paid = served.sign(Transfer { expires_at: from_now(4000), ..unsigned(1, 2, 5) });
        let Transfer { id, expires_at, .. } = paid.transfer;
        served.pay(paid).await;
        let is_long_over = |tip: &Option<Arc<Tip>>| {
            tip.as_ref().is_some_and(|tip| tip.whole.time.0 > expires_at.0 + 1000)
        };
        served.gateway.node.tip.until(is_long_over).await;

        let status = async |expiry: u64| {
            let path = format!("/v1/transfers/1/{id}?expires_at={expiry}");
            served.read::<TransferReport>(&path).await.status
        };
        assert_eq!(status(expires_at.0).await, Stage::Settled);
        let exact = expires_at.0;
        for wrong in [exact - 1, exact + 1, exact - 3_600_000, exact / 1000, 0] {
            assert_eq!(status(wrong).await, Stage::Unknown, "{wrong} for {exact}");
        }

        let expiring = |ms| Transfer { expires_at: Timestamp(ms), ..paid.transfer };
        for (transfer, code) in [
            (expiring(exact + 1), Code::Duplicate),
            (Transfer { amount: Amount(6), ..paid.transfer }, Code::Duplicate),
            (expiring(exact - 3_600_000), Code::BadSignature),
        ] {
            let answer = served.look_up(&[SignedTransfer { transfer, ..paid }]).await;
            assert_eq!(refusal(&answer.results[0]), Some(code), "{answer:?}");
        }
    });
}

#[test]
fn blocks_list_their_transfers_and_carry_the_roots_reported_for_earlier_ones() {
    serve(async |served| {
        let batch: Vec<_> = (1..6).map(|from| served.sign(unsigned(from, 0, 5))).collect();
        let height = served.proved(&served.submit(&batch).await, 0, &batch[0]).height;
        let path = format!("/v1/blocks/{height}");
        let block =
            eventually(async || Some(served.read::<Block>(&path).await).filter(|b| b.settled))
                .await;
        let carrier: Block = served.read(&format!("/v1/blocks/{}", height.plus(3))).await;
        assert_eq!(block.state_root, Some(carrier.carried_root));
        assert_eq!(carrier.carried_height, height);
        assert_eq!(block.finality.unwrap().0.verify(&served.spec).unwrap().hash(), block.hash);

        let request = served.get(&format!("{path}/transfers")).header(ACCEPT, stream::CONTENT_TYPE);
        let whole = served.with_retries(request).await.bytes().await.unwrap();
        assert_eq!(decode::<Vec<SignedTransfer>>(&whole).unwrap(), batch);
        let (mut paged, mut next) = (Vec::new(), Some(0));
        while let Some(start) = next {
            let page: BlockTransfers =
                served.read(&format!("{path}/transfers?start={start}&limit=2")).await;
            paged.extend(page.transfers.into_iter().map(SignedTransfer::from));
            next = page.next;
        }
        assert_eq!(paged, batch);

        let genesis: Genesis = served.read("/v1/genesis").await;
        let first: Block = served.read("/v1/blocks/0").await;
        assert_eq!(first.state_root, Some(genesis.state.root()));
        assert!(served.read::<BlockTransfers>("/v1/blocks/0/transfers").await.transfers.is_empty());
    });
}

#[test]
fn all_balances_come_from_one_state() {
    serve(async |served| {
        let height = served.pay(served.sign(unsigned(1, 2, 5))).await.height;
        served.read::<Account>(&format!("/v1/accounts/1?min_height={height}")).await;

        let bytes = served.with_retries(served.get("/v1/balances")).await.bytes().await.unwrap();
        let (summary, balances) = bytes.split_at(encode(&served.spec.genesis().state).len());
        let mut expected = [BALANCE; ACCOUNTS as usize];
        expected[..3].copy_from_slice(&[BALANCE + 1, BALANCE - 6, BALANCE + 5]);
        assert_eq!(decode(balances), Ok(expected));
        assert!(decode::<StateSummary>(summary).unwrap().height >= height);
    });
}

#[test]
fn the_openapi_document_has_the_licence_of_the_code() {
    serve(async |served| {
        let document: Value = served.read("/v1/openapi.json").await;
        assert_eq!(document["info"]["license"]["identifier"], env!("CARGO_PKG_LICENSE"));
    });
}

#[test]
fn the_openapi_document_defines_every_schema_that_it_names() {
    serve(async |served| {
        let document: Value = served.read("/v1/openapi.json").await;
        assert!(document["paths"]["/v1/transfers"]["post"].is_object());
        assert_eq!(document["components"]["schemas"]["Code"]["enum"], json!(Code::ALL));
        let text = document.to_string();
        let references: Vec<_> = text.split(r##""$ref":"#"##).skip(1).collect();
        assert!(!references.is_empty());
        for reference in references.iter().map(|rest| rest.split('"').next().unwrap()) {
            assert!(document.pointer(reference).is_some(), "{reference}");
        }
    });
}
