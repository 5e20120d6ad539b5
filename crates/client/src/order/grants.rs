//! Whether a decline may be lifted by a grant that is certified and does not count yet.
//!
//! A top-up, an opening, an unfreeze, a new key, controller, mandate or period and the end of a hold count only k blocks later. A
//! cancel is for good, so it must not follow from a refusal that comes in between.

use std::{future::ready, sync::Arc};

use futures::StreamExt;
use tokio::sync::Semaphore;
use tollway_protocol::{
    AccountId, Amount, Code, Debit, Ground, Header, Height, Transfer, api, limits::HOLDS_MAX,
};

use crate::{Client, Error, Key, Node, Signer, limits::READ_TIMEOUT};

pub enum Finding {
    /// No such grant is on its way.
    Stands,
    /// Any such grant counts by now, so the next decline stands.
    TryAgain,
    /// Nothing shows that the decline is true.
    Unproved,
}

pub fn may_lift(code: Code) -> bool {
    matches!(code.ground(), Ground::Account | Ground::Key)
}

/// Takes k blocks, unless f + 1 of the listed nodes show the same reason in the accounts after the latest block.
pub async fn examine(
    client: Client,
    (transfer, key): (Transfer, Key),
    code: Code,
    reads: Arc<Semaphore>,
) -> Finding {
    let height = block_where(&client, |_| true).await.height;
    let (key, transfer, faults) = (&key, &transfer, client.spec().faults());
    let ask = move |node| async move { Accounts { node, key, height }.show(code, transfer).await };
    let stands = async {
        // One address may be one liar, however often it is asked.
        while client.nodes().len() > faults {
            let turn = reads.acquire().await;
            let answers = client.ask_several(ask).filter_map(|answer| ready(answer.ok()));
            if answers.take_while(|&is_shown| ready(is_shown)).take(faults + 1).count().await
                > faults
            {
                return Some(());
            }
            drop(turn);
            // What took the money or the last hold may have been pending, and show only a block later.
            tokio::time::sleep(client.spec().newest_epoch().rules().block_interval()).await;
        }
        None
    };
    tokio::select! {
        Some(()) = stands => Finding::Stands,
        _ = block_where(&client, |block| block.carried.height >= height) => Finding::TryAgain,
    }
}

/// For a lack of funds on too few nodes' word. It stands if a balance after the latest block is proved to be too
/// low, which takes k blocks.
pub async fn prove_lack(
    client: Client,
    (transfer, key): (Transfer, Key),
    reads: Arc<Semaphore>,
) -> Finding {
    let height = block_where(&client, |_| true).await.height;
    block_where(&client, |block| block.carried.height >= height).await;
    let (_turn, needs) = (reads.acquire().await, transfer.needs());
    for Debit { account, amount } in needs.card.into_iter().chain([needs.signer]) {
        let proved = match client.balance(account, Some(height), READ_TIMEOUT).await {
            Err(error) if error.code().is_some_and(Code::denies_access) => {
                let owner = client.with_signer(Signer::owner(key.clone()));
                owner.balance(account, Some(height), READ_TIMEOUT).await
            }
            proved => proved,
        };
        if proved.is_ok_and(|proved| proved.balance < amount) {
            return Finding::Stands;
        }
    }
    Finding::Unproved
}

async fn block_where(client: &Client, is_wanted: impl Fn(&Header) -> bool) -> Header {
    loop {
        match client.latest_block(READ_TIMEOUT).await {
            Ok(block) if is_wanted(&block) => return block,
            _ => {
                tokio::time::sleep(client.spec().newest_epoch().rules().block_interval() / 2).await
            }
        }
    }
}

/// The accounts after block `height` or a later one. They are one node's word.
struct Accounts<'a> {
    node: Node,
    /// The payer's, with which a till that has no credential reads a private network.
    key: &'a Key,
    height: Height,
}

impl Accounts<'_> {
    /// Whether they give this reason to refuse the transfer.
    async fn show(&self, code: Code, transfer: &Transfer) -> Result<bool, Error> {
        let (signer, card) = (transfer.needs().signer, transfer.needs().card);
        Ok(match (code, transfer.subject()) {
            (Code::InsufficientReserve, _) => match card {
                Some(card) => self.lacks(signer).await? || self.lacks(card).await?,
                None => self.lacks(signer).await?,
            },
            (Code::UnknownAccount, _) => self.read(transfer.last_account()).await?.is_none(),
            (Code::Frozen, _) => match card {
                Some(card) if self.profile(card.account).await?.frozen => true,
                _ => self.profile(signer.account).await?.frozen,
            },
            (Code::NotController, Some(subject)) => {
                self.profile(subject).await?.controller != Some(signer.account)
            }
            (Code::NoMandate | Code::OverCap, Some(payer)) => {
                let query = api::MandateQuery { min_height: Some(self.height) };
                let pair = [payer, signer.account];
                let report = self.ask(move |node| async move { node.mandate(pair, query).await });
                let mandate = report.await?.and_then(|report| report.mandate);
                mandate.is_none_or(|it| it.cap.checked_sub(it.used) < Some(transfer.amount))
            }
            (Code::TooManyHolds, None) => {
                let holds = self.profile(signer.account).await?.holds;
                holds.iter().filter(|hold| !hold.inherited).count() >= HOLDS_MAX
            }
            _ => false,
        })
    }

    async fn lacks(&self, Debit { account, amount }: Debit) -> Result<bool, Error> {
        let Some(api::Account { balance, profile, .. }) = self.read(account).await? else {
            return Ok(true);
        };
        let held = profile.into_iter().flat_map(|profile| profile.holds).map(|hold| hold.amount);
        Ok(balance < held.fold(amount, Amount::saturating_add))
    }

    async fn profile(&self, account: AccountId) -> Result<api::Profile, Error> {
        Ok(self.read(account).await?.and_then(|found| found.profile).unwrap_or_default())
    }

    /// `None` if there is no such account.
    async fn read(&self, account: AccountId) -> Result<Option<api::Account>, Error> {
        let query = api::AccountQuery { min_height: Some(self.height), proof: false };
        self.ask(move |node| async move { node.account(account, query).await }).await
    }

    /// `None` if an account that it names does not exist.
    async fn ask<T, Answer: Future<Output = Result<T, Error>>>(
        &self,
        question: impl Fn(Node) -> Answer,
    ) -> Result<Option<T>, Error> {
        match self.node.clone().or_as_owner(self.key.clone(), question).await {
            Err(error) if error.code() == Some(Code::UnknownAccount) => Ok(None),
            found => found.map(Some),
        }
    }
}
