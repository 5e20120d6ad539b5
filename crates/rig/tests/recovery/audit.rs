//! Checks every running node, and all that clients were told, against the certificates alone.

use std::{collections::BTreeMap, mem};

use anyhow::{Context, Result, bail, ensure};
use tollway_client::Outcome;
use tollway_protocol::{AccountId, Amount, Code, Hash, Height, Payee, Rules, SignedTransfer};

use crate::{
    traffic::{Read, Record},
    trial::{ACCOUNTS, Trial, opening_balance},
};

/// The certified transfers, by height and index.
type Ledger = BTreeMap<Height, BTreeMap<u32, SignedTransfer>>;

impl Trial {
    pub async fn audit(mut self) -> Result<()> {
        self.traffic.take().context("no traffic")?.stop().await;
        let Record { outcomes, reads, certified, lies } =
            mem::take(&mut *self.clients.record.lock());
        ensure!(lies.is_empty(), "false answers: {lies:?}");
        let ledger = ledger(outcomes)?;
        let balances = replay(self.spec.newest_epoch().rules(), &ledger, reads)?;

        let mut roots = BTreeMap::new();
        for number in self.network.started() {
            let node = &self.nodes[number];
            self.network.wait_for(number, |status| status.executed_height >= certified).await?;
            self.network.until("the node is ready", async || self.is_ready(number).await).await?;
            self.saw_no_double_vote(number).await?;
            ensure!(!self.network.log(number).contains("panicked"), "node {number} panicked");
            ensure!(node.balances().await?.1 == balances, "node {number} has other balances");

            let earliest = node.status().await?.earliest_height.context("it keeps no block")?;
            for height in (earliest.0.max(1)..=certified.0).map(Height) {
                let context = || format!("block {height} on node {number}");
                let Some((root, transfers)) =
                    self.kept_block(number, height).await.with_context(context)?
                else {
                    continue;
                };
                let expected = ledger.get(&height).into_iter().flatten();
                let found = (0..).zip(transfers);
                ensure!(
                    found.eq(expected.map(|(&index, &one)| (index, one))),
                    "{} differs",
                    context()
                );
                ensure!(
                    *roots.entry(height).or_insert(root) == root,
                    "{} has another root",
                    context()
                );
            }
        }
        ensure!(roots.contains_key(&certified), "no node keeps the last certified block");

        drop(self.network);
        Ok(self.root.close()?)
    }

    /// The block's state root and transfers. `None` if it has been pruned.
    ///
    /// A node finds damage when it reads it, and may then take a while to replace the block.
    async fn kept_block(&self, number: usize, height: Height) -> Result<Option<KeptBlock>> {
        let node = &self.nodes[number];
        let mut found = None;
        let read = async || {
            let (block, transfers) = (node.block(height).await, node.block_transfers(height).await);
            found = match (block, transfers) {
                (Ok(block), Ok(transfers)) => {
                    block.state_root.map(|root| Ok(Some((root, transfers))))
                }
                (Err(error), _) | (_, Err(error)) => match error.code() {
                    Some(Code::Pruned) => Some(Ok(None)),
                    Some(Code::NotReady) => None,
                    _ => Some(Err(error)),
                },
            };
            found.is_some()
        };
        self.network.until("the block is served", read).await?;
        Ok(found.context("the wait ends with an answer")??)
    }
}

type KeptBlock = (Hash, Vec<SignedTransfer>);

/// Every transfer is funded and valid, so only an outage long enough to expire it keeps it out.
fn ledger(outcomes: Vec<(SignedTransfer, Outcome)>) -> Result<Ledger> {
    let mut ledger = Ledger::new();
    for (signed, outcome) in outcomes {
        match outcome {
            Outcome::Certified { position, .. } => {
                let rival =
                    ledger.entry(position.height).or_default().insert(position.index, signed);
                ensure!(rival.is_none(), "two transfers are certified at {position:?}");
            }
            Outcome::Expired { .. } => {}
            other => bail!("{:?} ended as {other:?}", signed.transfer),
        }
    }
    Ok(ledger)
}

/// The final balances. Each read is checked on the way.
fn replay(rules: &Rules, ledger: &Ledger, mut reads: Vec<Read>) -> Result<Vec<Amount>> {
    let mut balances: Vec<_> = (0..ACCOUNTS).map(AccountId).map(opening_balance).collect();
    let mut blocks = ledger.iter().peekable();
    let mut advance = |balances: &mut Vec<Amount>, to: Height| {
        while let Some((_, transfers)) = blocks.next_if(|(height, _)| **height <= to) {
            for SignedTransfer { transfer, .. } in transfers.values() {
                let fee = transfer.fee(rules);
                balances[transfer.from.index()].0 -= transfer.amount.0 + fee.0;
                balances[AccountId::FEE_COLLECTOR.index()].0 += fee.0;
                match transfer.to {
                    Payee::Account(to) => balances[to.index()].0 += transfer.amount.0,
                    Payee::Terms(_) => unreachable!("only plain transfers are sent"),
                    Payee::New(_) => balances.push(transfer.amount),
                }
            }
        }
    };
    ensure!(!reads.is_empty(), "no balance was ever served");
    reads.sort_by_key(|read| read.height);
    for read in reads {
        advance(&mut balances, read.height);
        let Read { node, account, balance, height, certified } = read;
        ensure!(height.plus(rules.k) >= certified, "node {node} was stale: {read:?}");
        ensure!(balance == balances[account.index()], "node {node} was wrong: {read:?}");
    }
    advance(&mut balances, Height(u64::MAX));
    Ok(balances)
}
