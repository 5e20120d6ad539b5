//! Reads that fail over: the first node to prove its answer wins.

use std::{
    sync::atomic::Ordering,
    time::{Duration, Instant},
};

use tokio::task::JoinSet;
use tollway_protocol::{
    AccountId, Code, Height, Position, Receipt, SignedTransfer, Timestamp, Transfer, TransferId,
    api::{self, Stage},
};

use crate::{Client, Error, Node, timing::Timing};

impl Client {
    /// A settled balance, verified against genesis. `key` and `spendable` are the node's word.
    ///
    /// A liar can prove an old balance. Give a certificate's height as `min_height` to be sure
    /// that the balance takes that transfer in.
    pub async fn balance(
        &self,
        account: AccountId,
        min_height: Option<Height>,
        timeout: Duration,
    ) -> Result<api::Account, Error> {
        let query = api::AccountQuery { min_height, proof: true };
        let read = |node: Node| async move { node.account(account, query).await };
        self.read(timeout, Some(Code::UnknownAccount), read).await
    }

    /// How far a transfer has come, verified as [`Node::transfer`] says. Only [`Self::resolve`] can
    /// say for certain that it is not in the ledger.
    pub async fn transfer(
        &self,
        from: AccountId,
        id: TransferId,
        expires_at: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<api::TransferReport, Error> {
        let read = |node: Node| async move { node.transfer(from, id, expires_at).await };
        self.read(timeout, Some(Code::Pruned), read).await
    }

    /// Waits until an ordered transfer is settled, and returns its verified receipt.
    pub async fn receipt(
        &self,
        signed: &SignedTransfer,
        timeout: Duration,
    ) -> Result<Receipt, Error> {
        let signed = *signed;
        let Transfer { from, id, expires_at, .. } = signed.transfer;
        let read = |node: Node| async move {
            let report = node.transfer(from, id, Some(expires_at)).await?;
            let is_settled =
                report.status == Stage::Settled && report.transfer == Some(signed.into());
            report.receipt.filter(|_| is_settled).ok_or(Error::TimedOut)
        };
        self.read(timeout, None, read).await
    }

    /// The highest block that some ready node can prove committed.
    pub async fn latest_block(&self, timeout: Duration) -> Result<api::Block, Error> {
        let read = |node: Node| async move { node.block(node.ready().await?.ordered_height).await };
        self.read(timeout, None, read).await
    }

    /// The feed's page at `cursor`, checked as [`Node::feed`] says. Waits for one that is yet to
    /// come, and fails with [`Code::Pruned`] if no node keeps it.
    pub async fn feed(
        &self,
        cursor: Position,
        limit: Option<u32>,
        timeout: Duration,
    ) -> Result<api::FeedPage, Error> {
        let read = |node: Node| async move { node.feed(cursor, limit).await };
        self.read(timeout, Some(Code::Pruned), read).await
    }

    /// Asks one node, then the next whenever one fails or is slow, in rounds until time runs out.
    ///
    /// `denial` ends the read early once enough nodes give it that one must be honest.
    async fn read<T, Reading>(
        &self,
        timeout: Duration,
        denial: Option<Code>,
        read: impl Fn(Node) -> Reading,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        Reading: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let (nodes, timing) = (self.nodes(), Timing::new(self.network().rules()));
        // Any node may be the only one to keep an old block.
        let witnesses = if denial == Some(Code::Pruned) { nodes.len() } else { self.witnesses() };
        let mut deniers = vec![false; nodes.len()];
        let mut failure = Error::TimedOut;
        let search = async {
            let first = self.reader.load(Ordering::Relaxed);
            let mut readings = JoinSet::new();
            for turn in 0.. {
                let (number, asked_at) = ((first + turn) % nodes.len(), Instant::now());
                let reading = read(nodes[number].clone());
                readings.spawn(async move { (number, reading.await) });
                let reading = tokio::time::timeout(timing.interval, readings.join_next()).await;
                let Ok(Some(Ok((number, result)))) = reading else { continue };
                let error = match result {
                    Ok(answer) => return Some((number, answer)),
                    Err(error) => error,
                };
                deniers[number] = denial.is_some() && error.code() == denial;
                if deniers.iter().filter(|&&denies| denies).count() >= witnesses {
                    failure = error;
                    break;
                }
                // One node's denial must not pass for the answer.
                let is_news = !deniers[number];
                if is_news {
                    failure = error;
                }
                // Once there have been more failures than liars, it is likely just too early.
                if turn + 1 >= self.witnesses() && is_news {
                    let pause = timing.backoff(0, &mut rand::rng());
                    tokio::time::sleep_until((asked_at + pause).into()).await;
                }
            }
            None
        };
        let found = tokio::time::timeout(timeout, search).await;
        let (number, answer) = found.ok().flatten().ok_or(failure)?;
        self.reader.store(number, Ordering::Relaxed);
        Ok(answer)
    }

    /// How many of the listed nodes it takes to include an honest one, or all if there are fewer.
    fn witnesses(&self) -> usize {
        self.nodes().len().min(self.network().faults() + 1)
    }
}
