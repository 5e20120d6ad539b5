//! Asks all listed addresses for what only some keep, and decides whose word is enough.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};

use crate::{Error, Node};

/// What the reader knows of the addresses that its client lists.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Listed {
    /// Any one will do: the reader has named them as its own, or the answer proves itself.
    Trusted,
    /// Its own follower is one of them, and nothing shows which. So it takes more offers than there are liars,
    /// or an offer from every address that may be that follower.
    Mixed,
}

enum Answer<T> {
    Offer(T),
    /// The reader's own follower would not have answered so.
    Stranger(Error),
    Withheld(Error),
}

/// Returns at least one answer, each with its node. The caller compares them.
pub(super) async fn hear<T, Reading: Future<Output = Result<T, Error>>>(
    nodes: &[Node],
    listed: Listed,
    timeout: Duration,
    read: impl Fn(Node) -> Reading,
) -> Result<Vec<(Node, T)>, Error> {
    let ask = async |node: &Node| {
        let answer = match node.insist(timeout, &read).await {
            Ok(offer) => Answer::Offer(offer),
            Err(error) if is_stranger(node, &error).await => Answer::Stranger(error),
            Err(error) => Answer::Withheld(error),
        };
        (node.clone(), answer)
    };
    let mut answers = FuturesUnordered::from_iter(nodes.iter().map(ask));
    let (mut offers, mut strangers, mut withheld) = (Vec::new(), Vec::new(), Vec::new());
    while let Some((node, answer)) = answers.next().await {
        let liars = if listed == Listed::Trusted { 0 } else { node.spec().faults() };
        match answer {
            Answer::Offer(offer) => offers.push((node, offer)),
            Answer::Stranger(error) => strangers.push(error),
            Answer::Withheld(error) => withheld.push((node, error)),
        }
        if offers.len() > liars {
            return Ok(offers);
        }
    }
    // A node's reason says more than silence, and that it keeps no statements says least.
    let withheld = withheld.into_iter().max_by_key(|(_, error)| error.code().is_some());
    let strange = strangers.into_iter().max_by_key(|error| !error.keeps_no_statements());
    match (offers.first(), withheld) {
        (Some(_), None) => Ok(offers),
        (Some((offering, _)), Some((node, error))) => Err(Error::Unconfirmed(format!(
            "{} may be your follower, and does not confirm the statement of {} ({error})",
            node.url(),
            offering.url()
        ))),
        (None, Some((_, error))) => Err(error),
        (None, None) => Err(strange.unwrap_or(Error::NoNodes)),
    }
}

/// A liar gains nothing by this, since it only takes its own word out.
async fn is_stranger(node: &Node, error: &Error) -> bool {
    // A validator may refuse the reader's credential before it says that it keeps no statements.
    let is_validator = async || node.status().await.is_ok_and(|it| it.validator.is_some());
    error.is_lie() || error.keeps_no_statements() || error.code().is_some() && is_validator().await
}
