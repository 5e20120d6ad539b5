//! The operations that go to nodes. Each is one method of [`Client`].

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use serde::Deserialize;
use tollway_client::{Canceller, Client, NewAccount, off_thread};
use tollway_protocol::{AccountId, Amount, Height, Position, PublicKey, Timestamp, api};

use crate::{
    Failure, answer,
    keys::{KeyFields, Keys},
    network::signed,
    updates::{Batch, Causes, Detail, relay},
    values::{MandateFields, OrderFields, header},
};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Call {
    request: Request,
    timeout_ms: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
enum Request {
    Pay {
        orders: Vec<(OrderFields, KeyFields)>,
        or_cancel: Option<CancelAs>,
        #[serde(default)]
        detail: Detail,
    },
    PayWithin {
        order: Box<OrderFields>,
        key: KeyFields,
        or_cancel: Option<CancelAs>,
    },
    Cancel {
        order: Box<OrderFields>,
        key: KeyFields,
        by: CancelAs,
    },
    Deliver {
        transfers: Vec<api::Transfer>,
        #[serde(default)]
        sole_signer: bool,
    },
    Resolve {
        transfers: Vec<api::Transfer>,
        #[serde(default)]
        sole_signer: bool,
    },
    ProveUnpaid {
        transfer: Box<api::Transfer>,
        signer: PublicKey,
    },
    OpenAccounts {
        batch_id: String,
        placed_at: Timestamp,
        sponsor: AccountId,
        key: KeyFields,
        accounts: Vec<(PublicKey, Amount)>,
        controller: Option<AccountId>,
        mandate: Option<MandateFields>,
    },
    LearnEpochs {},
    LatestBlock {},
    Account {
        account: AccountId,
    },
    Mandate {
        payer: AccountId,
        payee: AccountId,
    },
    Balance {
        account: AccountId,
        min_height: Option<Height>,
    },
    Balances {
        accounts: Vec<AccountId>,
        min_height: Option<Height>,
    },
    Receipt {
        transfer: Box<api::Transfer>,
    },
    Receipts {
        transfers: Vec<api::Transfer>,
    },
    Feed {
        cursor: Position,
        limit: Option<u32>,
    },
    Entries {
        cursor: Position,
        account: Option<AccountId>,
        limit: Option<u32>,
    },
    Statement {
        account: AccountId,
        query: api::StatementQuery,
    },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CancelAs {
    payee_key: Option<KeyFields>,
}

impl CancelAs {
    fn canceller(&self, keys: &Arc<Keys>) -> Canceller {
        self.payee_key.map_or(Canceller::Payer, |key| Canceller::Payee(keys.get(key)))
    }
}

impl Call {
    /// Payments' updates go to `post` as they happen, each time as a [`Batch`].
    pub async fn answer(
        self,
        client: &Client,
        keys: &Arc<Keys>,
        post: impl Fn(String),
    ) -> Result<String, Failure> {
        let (began_at, timeout) = (Instant::now(), Duration::from_millis(self.timeout_ms));
        match self.request {
            Request::Pay { orders, or_cancel, detail } => {
                let (is_bulk, known) = (orders.len() > 1, keys.clone());
                let check = move || {
                    let with_key =
                        |(order, key): &(OrderFields, _)| Ok((order.checked()?, known.get(*key)));
                    orders.iter().map(with_key).collect::<Result<Vec<_>, Failure>>()
                };
                // To derive a key costs as much as a signature.
                let orders = if is_bulk { off_thread(check).await } else { check() }?;
                let or_cancel = or_cancel.map(|by| by.canceller(keys));
                let signers = orders.iter().map(|(_, key)| key);
                let causes = Causes::new(client, signers, or_cancel.as_ref());
                relay(&causes, client.pay_each_with(orders, or_cancel, timeout), detail, post).await
            }
            Request::PayWithin { order, key, or_cancel } => {
                let (key, or_cancel) = (keys.get(key), or_cancel.map(|by| by.canceller(keys)));
                let causes = Causes::new(client, [&key], or_cancel.as_ref());
                let update = client.pay_within(&order.checked()?, &key, or_cancel, timeout).await;
                answer(Batch::new(&causes, [(0, update)]))
            }
            Request::Deliver { transfers, sole_signer } => {
                let client = if sole_signer { &client.as_sole_signer() } else { client };
                relay(
                    &client.into(),
                    client.deliver_each(signed(transfers), timeout),
                    Detail::Transfers,
                    post,
                )
                .await
            }
            // Boxed, so that a payment that waits does not hold the room of the largest read.
            other => match Box::pin(answer_whole(other, client, keys, timeout)).await {
                Err(failure) if began_at.elapsed() >= timeout => Err(failure.at_deadline()),
                answer => answer,
            },
        }
    }
}

async fn answer_whole(
    request: Request,
    client: &Client,
    keys: &Arc<Keys>,
    timeout: Duration,
) -> Result<String, Failure> {
    match request {
        Request::Pay { .. } | Request::PayWithin { .. } | Request::Deliver { .. } => {
            unreachable!("they are answered above")
        }
        Request::Cancel { order, key, by } => {
            let (key, canceller) = (keys.get(key), by.canceller(keys));
            let outcome = client.cancel(&order.checked()?, &key, canceller.clone(), timeout).await;
            let causes = Causes::new(client, [&key], Some(&canceller));
            answer(Batch::of_outcomes(&causes, vec![outcome]))
        }
        Request::Account { account } => answer(client.account(account, timeout).await?),
        Request::Mandate { payer, payee } => answer(client.mandate(payer, payee, timeout).await?),
        Request::Resolve { transfers, sole_signer } => {
            let client = if sole_signer { &client.as_sole_signer() } else { client };
            let outcomes = client.resolve(&signed(transfers), timeout).await;
            answer(Batch::of_outcomes(&client.into(), outcomes))
        }
        Request::ProveUnpaid { transfer, signer } => {
            answer(client.prove_unpaid(&(*transfer).into(), &signer, timeout).await?.is_some())
        }
        Request::OpenAccounts {
            batch_id,
            placed_at,
            sponsor,
            key,
            accounts,
            controller,
            mandate,
        } => {
            let mandate = mandate.map(Into::into);
            let new_account = |(owner, amount)| NewAccount { owner, amount, controller, mandate };
            let accounts = Vec::from_iter(accounts.into_iter().map(new_account));
            let (batch, key) = ((batch_id.as_str(), placed_at), keys.get(key));
            let opened = client.open_accounts(batch, (sponsor, &key), &accounts, timeout).await?;
            let numbers = Vec::from_iter(opened.iter().map(|opening| opening.account));
            let outcomes = opened.into_iter().map(|opening| opening.outcome).collect();
            answer((Batch::of_outcomes(&Causes::of_one_signer(client, key), outcomes), numbers))
        }
        Request::LearnEpochs {} => {
            client.learn_epochs(timeout).await?;
            answer(())
        }
        Request::LatestBlock {} => answer(header(&client.latest_block(timeout).await?)),
        Request::Balance { account, min_height } => answer(api::Account {
            proof: None,
            ..client.balance(account, min_height, timeout).await?
        }),
        Request::Balances { accounts, min_height } => {
            answer(client.balances(&accounts, min_height, timeout).await?)
        }
        Request::Receipt { transfer } => {
            answer(client.receipt(&(*transfer).into(), timeout).await?)
        }
        Request::Receipts { transfers } => {
            answer(client.receipts(&signed(transfers), timeout).await?)
        }
        Request::Feed { cursor, limit } => answer(client.feed(cursor, limit, timeout).await?),
        Request::Entries { cursor, account, limit } => {
            answer(client.entries(cursor, account, limit, timeout).await?)
        }
        Request::Statement { account, query } => {
            answer(client.statement(account, query, timeout).await?)
        }
    }
}
