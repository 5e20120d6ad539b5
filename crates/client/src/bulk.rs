//! Many balances, receipts or new accounts in one call.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, TryStreamExt, stream};
use tollway_protocol::{
    AccountId, Action, Amount, Certificate, Height, Mandate, Order, OrderError, Position,
    PublicKey, Receipt, SignedTransfer, Timestamp,
    api::{BALANCES_MAX, Balance},
    limits::LEAF_BALANCES,
};

use crate::{
    Client, Error, Key, Node, OrderOutcome, Outcome,
    limits::{BULK_READS_MAX, STEADY_ROWS_MAX},
    updates::outcomes_among,
};

/// An account for [`Client::open_accounts`] to open. A key and an amount make one with no controller or mandate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewAccount {
    pub owner: PublicKey,
    /// What the sponsor puts in it.
    pub amount: Amount,
    /// The account that may freeze it and replace its key, such as a card's issuer.
    pub controller: Option<AccountId>,
    /// One that it has given from the start. A new key does not end it.
    pub mandate: Option<Mandate>,
}

impl From<(PublicKey, Amount)> for NewAccount {
    fn from((owner, amount): (PublicKey, Amount)) -> Self {
        Self { owner, amount, controller: None, mandate: None }
    }
}

/// What became of one account in [`Client::open_accounts`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opening {
    pub outcome: OrderOutcome,
    /// Its verified number. If it is paid for and has none, time ran out: make the same call again.
    pub account: Option<AccountId>,
}

impl Client {
    /// Opens and funds each [`NewAccount`] at the sponsor's expense.
    ///
    /// Each is an order, whose id is `batch_id`, a slash, and the key in hexadecimal. So the same call
    /// can be made again, and opens none twice. It fails, with nothing sent, if a key comes twice.
    pub async fn open_accounts(
        &self,
        (batch_id, placed_at): (&str, Timestamp),
        (sponsor, key): (AccountId, impl Into<Key>),
        accounts: &[impl Into<NewAccount> + Copy],
        timeout: Duration,
    ) -> Result<Vec<Opening>, OrderError> {
        let accounts: Vec<NewAccount> = accounts.iter().map(|&account| account.into()).collect();
        let mut rows = HashMap::new();
        for (row, account) in accounts.iter().enumerate() {
            if let Some(earlier) = rows.insert(account.owner, row) {
                return Err(OrderError::RepeatedKey(earlier, row));
            }
        }
        let (began_at, key) = (Instant::now(), key.into());
        let order = |&NewAccount { owner, amount, controller, mandate }: &NewAccount| {
            let (id, to) =
                (format!("{batch_id}/{owner}"), Action::open(owner, controller, mandate));
            Ok((Order::new(&id, placed_at, sponsor, to.into(), amount)?, key.clone()))
        };
        let orders = accounts.iter().map(order).collect::<Result<_, _>>()?;
        if accounts.len() > STEADY_ROWS_MAX {
            self.learn_keys(&[(sponsor, &key)], timeout / 10).await;
        }
        let left = timeout.saturating_sub(began_at.elapsed());
        // An order that cannot be paid takes all of the time, so the others' numbers are read meanwhile.
        let updates = stream::unfold(self.pay_each_with(orders, None, left), |mut updates| async {
            Some((updates.next().await?, updates))
        });
        let with_numbers = |updates| async move {
            let (indexes, outcomes): (Vec<_>, Vec<_>) = outcomes_among(updates).unzip();
            let left = timeout.saturating_sub(began_at.elapsed());
            let numbers = self.opened_accounts(&outcomes, left).await;
            let opening = |(outcome, account)| Opening { outcome, account };
            Vec::from_iter(indexes.into_iter().zip(outcomes.into_iter().zip(numbers).map(opening)))
        };
        let mut openings =
            updates.map(with_numbers).buffer_unordered(BULK_READS_MAX).concat().await;
        openings.sort_unstable_by_key(|&(index, _)| index);
        Ok(openings.into_iter().map(|(_, opening)| opening).collect())
    }

    /// The account that each order opened, if it did and the receipts come in time.
    pub async fn opened_accounts(
        &self,
        outcomes: &[OrderOutcome],
        timeout: Duration,
    ) -> Vec<Option<AccountId>> {
        let mut certified = Vec::new();
        for payment in outcomes.iter().filter_map(OrderOutcome::payment) {
            if payment.signed.transfer.opens_account() {
                certified.push((payment.position, &payment.certificate));
            }
        }
        let receipts = self.receipts_by_position(certified, timeout).await.unwrap_or_default();
        let opened = |outcome: &OrderOutcome| receipts.get(&outcome.payment()?.position)?.opened;
        outcomes.iter().map(opened).collect()
    }

    /// As [`Self::receipt`], at the cost of one proof for each block. A transfer has `None` if it is
    /// certain not to be in the ledger.
    pub async fn receipts(
        &self,
        transfers: &[SignedTransfer],
        timeout: Duration,
    ) -> Result<Vec<Option<Receipt>>, Error> {
        let (began_at, mut certified) = (Instant::now(), Vec::new());
        // Another signer's transfer would give these no receipt.
        let outcomes = self.as_sole_signer().resolve(transfers, timeout).await;
        for outcome in &outcomes {
            match outcome {
                Outcome::Certified { position, certificate } => {
                    certified.push((*position, certificate))
                }
                Outcome::Unknown { .. } => return Err(Error::TimedOut),
                _ => {}
            }
        }
        let left = timeout.saturating_sub(began_at.elapsed());
        let receipts = self.receipts_by_position(certified, left).await?;
        Ok(outcomes.iter().map(|outcome| receipts.get(&outcome.position()?).copied()).collect())
    }

    /// What settles one transfer of a block settles every certificate of that block.
    async fn receipts_by_position(
        &self,
        certified: Vec<(Position, &Arc<Certificate>)>,
        timeout: Duration,
    ) -> Result<HashMap<Position, Receipt>, Error> {
        let began_at = Instant::now();
        let mut blocks = BTreeMap::<Height, HashMap<usize, Arc<Certificate>>>::new();
        for (position, certificate) in certified {
            let distinct = blocks.entry(position.height).or_default();
            distinct.entry(Arc::as_ptr(certificate).addr()).or_insert_with(|| certificate.clone());
        }
        let settle = |certificates: HashMap<usize, Arc<Certificate>>| async move {
            let any = certificates.values().next().expect("a block is listed for a certificate");
            let left = timeout.saturating_sub(began_at.elapsed());
            let (_, mut proof) = self.proved_receipt(&any.transfers[0], left).await?;
            let mut receipts = Vec::new();
            for certificate in certificates.values() {
                proof.certificate = Certificate::clone(certificate);
                receipts.extend(proof.verify(self.spec())?);
            }
            Ok::<_, Error>(receipts)
        };
        let reads = stream::iter(blocks.into_values()).map(settle).buffer_unordered(BULK_READS_MAX);
        Ok(reads.try_concat().await?.into_iter().map(|it| (it.position, it)).collect())
    }

    /// As [`Self::balance`], in the order given, with `None` for an account that is proved not to exist.
    /// The balances may be of different heights.
    pub async fn balances(
        &self,
        accounts: &[AccountId],
        min_height: Option<Height>,
        timeout: Duration,
    ) -> Result<Vec<Option<Balance>>, Error> {
        let began_at = Instant::now();
        let left = || timeout.saturating_sub(began_at.elapsed());
        let mut wanted = accounts.to_vec();
        wanted.sort_unstable();
        wanted.dedup();
        let Some(&last) = wanted.last() else { return Ok(Vec::new()) };
        let state = self.state_deciding(last, min_height, timeout).await?;
        wanted.retain(|account| account.0 < state.accounts);
        let min_height = min_height.unwrap_or_default().max(state.height);

        let found: Vec<Balance> = if self.may_see_proofs() {
            let leaf = |account: &AccountId| account.index() / LEAF_BALANCES;
            let leaves = Vec::from_iter(wanted.chunk_by(|one, other| leaf(one) == leaf(other)));
            let requests: Vec<Arc<[Vec<AccountId>]>> = leaves
                .chunks(BALANCES_MAX)
                .map(|leaves| leaves.iter().map(|leaf| leaf.to_vec()).collect())
                .collect();
            let read = |leaves: Arc<[Vec<AccountId>]>| {
                self.ask_any(left(), move |node: Node| {
                    let leaves = leaves.clone();
                    async move { node.proved_balances(&leaves, min_height).await }
                })
            };
            stream::iter(requests).map(read).buffered(BULK_READS_MAX).try_concat().await
        } else {
            let read = |account| async move {
                let found = self.attested_balance(account, min_height, left()).await?;
                Ok(Balance { account, balance: found.balance, height: found.height })
            };
            stream::iter(wanted).map(read).buffered(BULK_READS_MAX).try_collect().await
        }
        .map_err(Error::unless_unproved)?;

        let find = |account: &AccountId| found.binary_search_by_key(account, |it| it.account).ok();
        Ok(accounts.iter().map(|account| Some(found[find(account)?])).collect())
    }
}
