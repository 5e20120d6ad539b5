//! Whether a freeze, or another change in who controls an account, is still in force.
//!
//! A payment that was made stays made. These can be undone, so an old certificate says nothing of today.

use std::time::Duration;

use futures::{StreamExt, future::ready, stream::FuturesUnordered};
use tollway_client::{Client, Error, Node, Signer};
use tollway_protocol::{
    Action, Code, SecretKey, Transfer,
    api::{Account, AccountQuery},
};

/// How long the nodes have to show the account.
const READ_TIME: Duration = Duration::from_secs(5);

/// Whether the ordered `transfer` may have to be made again. `key` signed it.
///
/// It takes f + 1 nodes, at a fresh block, to say no: to repeat a freeze costs a fee, and to skip one
/// costs the account. All the listed nodes will do for an account's own change, which it cannot repeat.
pub async fn may_be_undone(
    client: &Client,
    transfer: &Transfer,
    key: SecretKey,
    timeout: Duration,
) -> Result<bool, Error> {
    let Some(action) = transfer.action() else { return Ok(false) };
    let Some(account) = action.controlled() else { return Ok(false) };
    let min_height = Some(client.latest_block(timeout).await?.height);
    let is_own = account == transfer.from;
    let mut needed = client.spec().faults() + 1;
    let mut reader = client.clone();
    if is_own {
        needed = needed.min(client.nodes().len());
        reader = client.with_signer(Signer::owner(key));
    }
    // Whoever has handed control on cannot do so again, and a repeat would be reported as refused.
    if matches!(action, Action::SetController { .. }) {
        let denies = async |node: &Node| {
            let found = node.account(account, AccountQuery { min_height, proof: false }).await;
            found.is_ok_and(|found| !is_in_force(action, found))
        };
        let is_denied = FuturesUnordered::from_iter(reader.nodes().iter().map(denies)).any(ready);
        return Ok(tokio::time::timeout(READ_TIME, is_denied).await == Ok(true));
    }
    let confirms = async |node: &Node| {
        match node.account(account, AccountQuery { min_height, proof: false }).await {
            Ok(found) => is_in_force(action, found),
            // A private node shows nothing to a key that has been replaced.
            Err(error) => {
                let replaces_own_key = is_own && matches!(action, Action::ReplaceKey { .. });
                replaces_own_key && error.code() == Some(Code::Forbidden)
            }
        }
    };
    let answers = FuturesUnordered::from_iter(reader.nodes().iter().map(confirms));
    let confirmed = answers.filter(|&confirms| ready(confirms)).take(needed).count();
    Ok(tokio::time::timeout(READ_TIME, confirmed).await != Ok(needed))
}

fn is_in_force(action: &Action, account: Account) -> bool {
    let profile = account.profile.unwrap_or_default();
    match *action {
        Action::Freeze { .. } => profile.frozen,
        Action::Unfreeze { .. } => !profile.frozen,
        Action::ReplaceKey { owner, .. } => account.key == owner && !profile.frozen,
        Action::SetController { controller, .. } => profile.controller == Some(controller),
        _ => false,
    }
}
