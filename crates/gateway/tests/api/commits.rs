//! Submissions that arrive between a block's commit and its delivery.

use std::{sync::Arc, time::Duration};

use tollway_gateway::{Caller, Gateway, Source};
use tollway_host::{Priority, Workers};
use tollway_node::Tip;
use tollway_protocol::{AccountId, Amount, Code, Transfer, stream::Event};

use crate::served::{BALANCE, SEED, simulate, unsigned};

const PAYER: AccountId = AccountId(1);

/// Submits a transfer for each worst-case debit, and returns the refused rows.
async fn refused(gateway: &Gateway, debits: &[u64]) -> Vec<(usize, Code)> {
    let expires_at = gateway.node.host.now().plus(Duration::from_secs(30));
    let sign = |debit: &u64| {
        Transfer { expires_at, ..unsigned(PAYER.0, 2, debit - 1) }
            .sign(&gateway.node.spec, &SEED.account_key(PAYER))
    };
    let caller = Caller::new(Source::from_key(1), 1);
    let events = gateway.submit(caller, debits.iter().map(sign).collect(), Duration::ZERO).await;
    let Some(Event::Refused(refusals)) = events.unwrap().next().await else {
        panic!("refusals come first");
    };
    refusals.iter().map(|refusal| (refusal.row as usize, refusal.code)).collect()
}

#[test]
fn a_transfer_counts_against_its_sender_exactly_once_as_its_block_commits() {
    // Delivery has a vote's priority, so this holds it back until well after the tip has moved.
    let cost = |priority| Duration::from_millis(if priority == Priority::Vote { 50 } else { 1 });
    simulate(Workers::Simulated(Arc::new(cost)), async |gateway| {
        let tip_when = async |holds: fn(&Tip) -> bool| {
            gateway.node.tip.until(|tip| tip.as_deref().is_some_and(holds)).await;
        };
        tip_when(|tip| tip.whole.height.0 > 1).await;
        assert_eq!(refused(&gateway, &[BALANCE - 100]).await, []);
        tip_when(|tip| tip.reserve.available(PAYER) == Some(Amount(100))).await;
        assert_eq!(gateway.status().pending, 1, "the block is committed, and not yet delivered");

        let too_much = |row| (row, Code::InsufficientReserve);
        assert_eq!(refused(&gateway, &[101, 60, 41, 40, 2]).await, [0, 2, 4].map(too_much));
    });
}

#[test]
fn an_ordered_transfer_is_not_called_unknown_as_the_block_that_outlives_it_commits() {
    simulate(Workers::Simulated(Arc::new(|_| Duration::from_millis(1))), async |gateway| {
        let node = &gateway.node;
        node.tip.until(|tip| tip.as_ref().is_some_and(|tip| tip.whole.height.0 > 1)).await;
        let expires_at = node.host.now().plus(Duration::from_secs(30));
        let transfer = Transfer { expires_at, ..unsigned(PAYER.0, 2, 1) };
        let signed = transfer.sign(&node.spec, &SEED.account_key(PAYER));
        let caller = Caller::new(Source::from_key(1), 1);
        let mut events =
            gateway.submit(caller, vec![signed], Duration::from_secs(9)).await.unwrap();
        while !matches!(events.next().await.unwrap(), Event::Certified { .. }) {}

        // The first step of committing a block that comes after a long outage. The tip moves last.
        let late = expires_at.plus(Duration::from_secs(30));
        node.live_ids.commit(&node.tip.get().unwrap().reserve.admit(late, &[]).summary, late);
        let report = gateway.transfer(PAYER, transfer.id, Some(expires_at)).await;
        assert_eq!(report.map(|report| report.status).map_err(|no| no.code), Err(Code::NotReady));
    });
}
