//! What a refusal says about a change in who controls an account.
//!
//! It says that one transfer was not made. Another run may have made the same change, and no proof covers an
//! account's key, controller or freeze. So the command cannot tell whether the change is in force.

use tollway_protocol::{AccountId, Action, Code};

use crate::exit::Exit;

/// Whether it stops an account's money from leaving. To repeat that costs only a fee, so no old file holds it up.
pub fn is_urgent(action: Action) -> bool {
    match action {
        Action::Freeze { .. } => true,
        Action::Mandate { mandate, .. } => mandate.is_revocation(),
        _ => false,
    }
}

/// Adds to a refusal what it leaves open. The exit code stays, for a caller who has named one transfer or order.
pub fn qualify(error: anyhow::Error, action: Action) -> anyhow::Error {
    let Some(account) = action.controlled().filter(|_| is_unmade(&error)) else { return error };
    let keys = match action {
        Action::ReplaceKey { .. } => "Keep both keys until one has paid, and see",
        _ => "See",
    };
    error.context(format!(
        "this run changed nothing, but an earlier one may have. {keys} `balance {account}`"
    ))
}

/// The same for a command with no order, which may be a repeat. These changes can end the signer's right to
/// make them, so a repeat is refused because the first worked. Exit code 3 could then cost the only working key.
pub fn doubt(error: anyhow::Error, action: Action, signer: AccountId) -> anyhow::Error {
    let may_bar_itself = match action {
        Action::ReplaceKey { .. } | Action::SetController { .. } => true,
        Action::Freeze { account } => account == signer,
        _ => false,
    };
    let is_in_doubt = may_bar_itself && is_unmade(&error);
    let error = qualify(error, action);
    if is_in_doubt { error.context(Exit::Unknown) } else { error }
}

/// A bare code is a flaw in the terms, which no run can have got past.
fn is_unmade(error: &anyhow::Error) -> bool {
    Exit::of(error) == Exit::Refused && !error.is::<Code>()
}
