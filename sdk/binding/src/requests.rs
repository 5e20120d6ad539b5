//! The operations that go to nodes. Each is one method of [`Client`].

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use serde::Deserialize;
use tollway_client::{Canceller, Client, NewAccount, off_thread};
use tollway_protocol::{
    AccountId, Amount, Height, Order, Position, PublicKey, SecretKey, Timestamp, api,
};

use crate::{
    Failure, answer,
    network::signed,
    updates::{Batch, relay},
    values::{MandateFields, OrderFields, Seed, header},
};

/// The keys that one thread derives from their seeds. Each costs as much as a signature.
const KEYS_PER_THREAD: usize = 4096;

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
        orders: Vec<(OrderFields, Seed)>,
        or_cancel: Option<CancelAs>,
    },
    Cancel {
        order: Box<OrderFields>,
        key: Seed,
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
        key: Seed,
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
    payee_key: Option<Seed>,
}

impl From<CancelAs> for Canceller {
    fn from(CancelAs { payee_key }: CancelAs) -> Self {
        payee_key.map_or(Self::Payer, |key| Self::Payee(key.secret().into()))
    }
}

impl Call {
    /// Payments' updates go to `post` as they happen, each time as a [`Batch`].
    pub async fn answer(self, client: &Client, post: impl Fn(String)) -> Result<String, Failure> {
        let (began_at, timeout) = (Instant::now(), Duration::from_millis(self.timeout_ms));
        match self.request {
            Request::Pay { orders, or_cancel } => {
                let orders = with_keys(orders).await?;
                let updates = match or_cancel {
                    Some(by) => client.pay_each_or_cancel(orders, by.into(), timeout),
                    None => client.pay_each(orders, timeout),
                };
                relay(client, updates, post).await
            }
            Request::Deliver { transfers, sole_signer } => {
                let client = if sole_signer { &client.as_sole_signer() } else { client };
                relay(client, client.deliver_each(signed(transfers), timeout), post).await
            }
            // Boxed, so that a payment that waits does not hold the room of the largest read.
            other => match Box::pin(answer_whole(other, client, timeout)).await {
                Err(failure) if began_at.elapsed() >= timeout => Err(failure.at_deadline()),
                answer => answer,
            },
        }
    }
}

async fn answer_whole(
    request: Request,
    client: &Client,
    timeout: Duration,
) -> Result<String, Failure> {
    match request {
        Request::Pay { .. } | Request::Deliver { .. } => unreachable!("they are answered in parts"),
        Request::Cancel { order, key, by } => {
            let outcome = client.cancel(&order.checked()?, &key.secret(), by.into(), timeout).await;
            answer(Batch::of_outcomes(client, vec![outcome]))
        }
        Request::Account { account } => answer(client.account(account, timeout).await?),
        Request::Mandate { payer, payee } => answer(client.mandate(payer, payee, timeout).await?),
        Request::Resolve { transfers, sole_signer } => {
            let client = if sole_signer { &client.as_sole_signer() } else { client };
            let outcomes = client.resolve(&signed(transfers), timeout).await;
            answer(Batch::of_outcomes(client, outcomes))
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
            let (batch, key) = ((batch_id.as_str(), placed_at), key.secret());
            let opened = client.open_accounts(batch, (sponsor, &key), &accounts, timeout).await?;
            let numbers = Vec::from_iter(opened.iter().map(|opening| opening.account));
            let outcomes = opened.into_iter().map(|opening| opening.outcome).collect();
            answer((Batch::of_outcomes(client, outcomes), numbers))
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

async fn with_keys(
    orders: Vec<(OrderFields, Seed)>,
) -> Result<Vec<(Order, Arc<SecretKey>)>, Failure> {
    if let [(order, seed)] = &orders[..] {
        return Ok(vec![(order.checked()?, seed.secret().into())]);
    }
    let seeds = Vec::from_iter(orders.iter().map(|(_, seed)| *seed).collect::<HashSet<_>>());
    let mut threads = Vec::new();
    for seeds in seeds.chunks(KEYS_PER_THREAD).map(<[Seed]>::to_vec) {
        let derive = |seed: Seed| (seed, Arc::new(seed.secret()));
        threads.push(off_thread(move || Vec::from_iter(seeds.into_iter().map(derive))));
    }
    let keys: HashMap<_, _> = join_all(threads).await.into_iter().flatten().collect();
    orders.iter().map(|(order, seed)| Ok((order.checked()?, keys[seed].clone()))).collect()
}
