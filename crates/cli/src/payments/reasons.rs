//! Why a payment has no outcome yet, in words.

use std::{
    fmt,
    io::{IsTerminal, stderr},
    time::Duration,
};

use tollway_client::{Client, Node, Update, Updates};
use tollway_protocol::Code;

use crate::output::{Output, note};

/// How long a payment takes before the user is told what is going on.
const QUIET_TIME: Duration = Duration::from_secs(3);

/// How long to spend finding out why no outcome came.
/// It outlasts the client's time to look up a name and connect, so that a hang in either is named.
const DIAGNOSIS_TIME: Duration = Duration::from_secs(4);

/// The outcome of the call's one payment. A decline is told at once, long before it is final.
pub async fn telling_of_decline<T>(mut updates: Updates<T>, output: Output) -> T {
    loop {
        for (_, update) in updates.next().await.expect("each payment has an outcome") {
            match update {
                Update::Done(outcome) => return outcome,
                Update::Declined(code) => tell_of_decline(code, output),
            }
        }
    }
}

pub fn tell_of_decline(code: Code, output: Output) {
    // A script may read standard error as one JSON value.
    if !output.json || stderr().is_terminal() {
        note(format_args!(
            "It is declined{}. It may yet be paid, until it expires or is cancelled.",
            because(Some(code))
        ));
    }
}

/// The last refusal, or else why no node can be reached, such as a certificate that is not trusted.
/// Empty if one may be.
pub async fn why_unknown(client: &Client, last_refusal: Option<Code>) -> String {
    if last_refusal.is_some() {
        return because(last_refusal);
    }
    // A client of its own, since a connection that the other is making would hide the error.
    let urls = client.nodes().iter().map(Node::url);
    let Ok(client) = Client::new(client.spec().clone(), urls) else { return String::new() };
    let asked = client.nodes().iter().map(|node| Box::pin(node.status()));
    match tokio::time::timeout(DIAGNOSIS_TIME, futures::future::select_ok(asked)).await {
        Ok(Err(error)) => format!(" ({:#})", anyhow::Error::new(error)),
        _ => String::new(),
    }
}

pub async fn explaining_delay<T>(errand: impl Future<Output = T>, what: impl fmt::Display) -> T {
    let mut errand = std::pin::pin!(errand);
    if let Ok(outcome) = tokio::time::timeout(QUIET_TIME, &mut errand).await {
        return outcome;
    }
    if stderr().is_terminal() {
        note(format_args!("Waiting for {what} to be ordered or to expire."));
    }
    errand.await
}

pub fn because(refusal: Option<Code>) -> String {
    refusal.map(|code| format!(" ({}: {code})", code.name())).unwrap_or_default()
}
