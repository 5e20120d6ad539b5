//! Whether a hold, a freeze, or another change in who controls an account, is still in force.
//!
//! A payment that was made stays made. These can be undone, so an old certificate says nothing of today.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::{StreamExt, future::ready};
use tollway_client::{Client, Error, Key, Node, Signer};
use tollway_protocol::{
    Action, Code, Position, Timestamp, Transfer,
    api::{Account, AccountQuery},
};

/// How long the nodes have to show the account.
const READ_TIME: Duration = Duration::from_secs(5);

/// Whether the ordered `transfer` may have to be made again. `key` signed it.
///
/// It takes f + 1 nodes, at a fresh block, to say no: to repeat a freeze costs a fee, and to skip one
/// costs the account. All the listed nodes will do for an account's own change, which it cannot repeat,
/// and for a hold, which would lock more money. Too few answers about those are an error.
pub async fn may_be_undone(
    client: &Client,
    (transfer, position): (&Transfer, Position),
    key: Key,
    timeout: Duration,
) -> Result<bool> {
    let Some(action) = transfer.action() else { return Ok(false) };
    let is_hold = matches!(action, Action::Hold { .. });
    let account = if is_hold { Some(transfer.from) } else { action.controlled() };
    let Some(account) = account else { return Ok(false) };
    let latest = client.latest_block(timeout).await?;
    let min_height = Some(latest.height.max(position.height));
    let is_in_force = |found| is_in_force((action, position), found, latest.time);
    let is_own = account == transfer.from;
    let mut needed = client.spec().faults() + 1;
    let mut reader = client.clone();
    if is_own {
        needed = needed.min(client.nodes().len());
        reader = client.with_signer(Signer::owner(key));
    }
    let query = AccountQuery { min_height, proof: false };
    let answers =
        reader.ask_several(|node: Node| async move { node.account(account, query).await });
    // Whoever has handed control on cannot do so again, and a repeat would be reported as refused.
    if matches!(action, Action::SetController { .. }) {
        let is_denied = answers.any(|answer| ready(answer.is_ok_and(|found| !is_in_force(found))));
        return Ok(tokio::time::timeout(READ_TIME, is_denied).await == Ok(true));
    }
    let confirms = |answer: Result<Account, Error>| {
        match answer {
            Ok(found) => Some(is_in_force(found)),
            // A private node shows nothing to a key that has been replaced.
            Err(error) if is_own && !is_hold && error.code() == Some(Code::Forbidden) => {
                Some(matches!(action, Action::ReplaceKey { .. }))
            }
            Err(_) => None,
        }
    };
    let answers = answers.map(confirms);
    let mut answers =
        std::pin::pin!(answers.filter_map(ready).take_until(tokio::time::sleep(READ_TIME)));
    let (mut confirmed, mut denied) = (0, 0);
    while confirmed < needed
        && let Some(confirms) = answers.next().await
    {
        if confirms { confirmed += 1 } else { denied += 1 }
    }
    let denials_needed = if is_hold { needed } else { 1 };
    if is_own && confirmed < needed && denied < denials_needed {
        bail!("too few nodes showed account {account}");
    }
    Ok(confirmed < needed)
}

fn is_in_force((action, position): (&Action, Position), account: Account, now: Timestamp) -> bool {
    let profile = account.profile.unwrap_or_default();
    match *action {
        Action::Hold { .. } => {
            profile.holds.iter().any(|held| held.hold.position == position && held.until > now)
        }
        Action::Mandate { mandate, .. } => {
            match profile.mandates.iter().find(|given| given.to == mandate.to) {
                None => mandate.is_revocation(),
                Some(given) => (given.cap, given.period_ms) == (mandate.cap, mandate.period_ms),
            }
        }
        Action::Freeze { .. } => profile.frozen,
        Action::Unfreeze { .. } => !profile.frozen,
        Action::ReplaceKey { owner, .. } => account.key == owner && !profile.frozen,
        Action::SetController { controller, .. } => profile.controller == Some(controller),
        _ => false,
    }
}
