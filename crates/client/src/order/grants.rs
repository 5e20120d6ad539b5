//! Whether a decline may be lifted by a grant that is certified and does not count yet.
//!
//! An opening, an unfreeze, a new key or controller and the end of a hold count only k blocks later. A
//! cancel is for good, so it must not follow from a refusal that comes in between.

use std::sync::Arc;

use tokio::sync::Semaphore;
use tollway_protocol::{AccountId, Code, Header, Height, Transfer, api, limits::HOLDS_MAX};

use crate::{Client, Error, Node, limits::READ_TIMEOUT};

pub enum Finding {
    /// No such grant is on its way.
    Stands,
    /// Any such grant counts by now, so the next decline stands.
    TryAgain,
}

pub fn may_lift(code: Code) -> bool {
    matches!(
        code,
        Code::UnknownAccount
            | Code::Frozen
            | Code::WrongKey
            | Code::NotController
            | Code::TooManyHolds
    )
}

/// Takes k blocks, unless the accounts can be read, and show the same reason after the latest block.
pub async fn examine(
    client: Client,
    transfer: Transfer,
    code: Code,
    reads: Arc<Semaphore>,
) -> Finding {
    let height = block_where(&client, |_| true).await.height;
    let stands = async {
        let _turn = reads.acquire().await;
        stands_after(&client, height, &transfer, code).await
    };
    tokio::select! {
        Ok(true) = stands => Finding::Stands,
        _ = block_where(&client, |block| block.carried.height >= height) => Finding::TryAgain,
    }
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

/// On one node's word, as the decline is.
async fn stands_after(
    client: &Client,
    height: Height,
    transfer: &Transfer,
    code: Code,
) -> Result<bool, Error> {
    let profile = |account| profile_after(client, height, account);
    let is_frozen = |profile: Option<api::Profile>| profile.is_some_and(|it| it.frozen);
    let (signer, card) = (transfer.signer(), transfer.needs().card.map(|card| card.account));
    Ok(match (code, transfer.subject()) {
        (Code::UnknownAccount, _) => profile(transfer.last_account()).await?.is_none(),
        (Code::Frozen, _) => match card {
            Some(card) if is_frozen(profile(card).await?) => true,
            _ => is_frozen(profile(signer).await?),
        },
        (Code::NotController, Some(subject)) => {
            profile(subject).await?.is_some_and(|it| it.controller != Some(signer))
        }
        (Code::TooManyHolds, _) => {
            let holds = profile(signer).await?.into_iter().flat_map(|profile| profile.holds);
            holds.filter(|hold| !hold.inherited).count() >= HOLDS_MAX
        }
        _ => false,
    })
}

/// `None` if there is no such account.
async fn profile_after(
    client: &Client,
    height: Height,
    account: AccountId,
) -> Result<Option<api::Profile>, Error> {
    let query = api::AccountQuery { min_height: Some(height), proof: false };
    let read = |node: Node| async move {
        match node.account(account, query).await {
            Err(error) if error.code() == Some(Code::UnknownAccount) => Ok(None),
            found => found.map(|found| Some(found.profile.unwrap_or_default())),
        }
    };
    client.reader.any(READ_TIMEOUT, None, read).await
}
