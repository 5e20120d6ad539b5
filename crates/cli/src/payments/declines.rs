//! Whoever waits at a terminal hears of a decline at once, and not only at the expiry.

use std::io::{IsTerminal, stderr};

use tollway_client::{Update, Updates};

use crate::output::note;

/// The outcome of the call's one payment.
pub async fn telling_of_decline<T>(mut updates: Updates<T>) -> T {
    loop {
        for (_, update) in updates.next().await.expect("each payment has an outcome") {
            match update {
                Update::Done(outcome) => return outcome,
                // A script may read standard error as one message.
                Update::Declined(_) if !stderr().is_terminal() => {}
                Update::Declined(code) => note(format_args!(
                    "A node declines it ({}: {code}). That is not final until it expires.",
                    code.name()
                )),
            }
        }
    }
}
