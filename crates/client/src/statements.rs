//! Statements, which have no proofs. They are taken only if all listed nodes that offer them agree, so no liar can
//! speak in place of the reader's own follower.

mod hearing;
mod pages;

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tollway_protocol::{
    AccountId, Height,
    api::{Statement, StatementQuery},
};

use self::hearing::{Wanted, hear};
use crate::{Client, Error, Node};

/// The listed nodes that offer some statement. There is at least one.
pub struct Keepers(Vec<Node>);

impl Client {
    /// A page of an account's statement, on the word of all listed nodes that keep it. It fails with
    /// [`Error::Disputed`] if they differ, and with `not_found` if there is none. A client that lists only your own
    /// follower hears no other node.
    ///
    /// It needs a quorum, to show that the nodes follow the running chain. [`Node::statement`] reads a closed
    /// period without one.
    pub async fn statement(
        &self,
        account: AccountId,
        mut query: StatementQuery,
        timeout: Duration,
    ) -> Result<Statement, Error> {
        let began_at = Instant::now();
        // For a query with no last block, the node itself asks a quorum.
        let last = if query.newest_first { query.height } else { query.until_height };
        let latest = match last {
            Some(_) => Some(self.latest_block(timeout).await?),
            None => None,
        };
        loop {
            let read = |node: Node| {
                let latest = latest.clone();
                async move {
                    let page = node.statement(account, query).await?;
                    if let Some(latest) = latest {
                        node.require_block(&latest).await?;
                    }
                    Ok(page)
                }
            };
            let time_left = timeout.saturating_sub(began_at.elapsed());
            let offers = hear(self.nodes(), time_left, Wanted::All, read).await?;
            let Some(start) = start_to_name(query, &offers) else {
                return pages::common(query, offers);
            };
            (query.height, query.index) = (Some(start), None);
        }
    }

    /// Hears every listed node out, and returns those that pass `probe`. It waits for a follower that is up and behind.
    pub async fn keepers<Probing: Future<Output = Result<(), Error>>>(
        &self,
        timeout: Duration,
        probe: impl Fn(Node) -> Probing,
    ) -> Result<Keepers, Error> {
        let offers = hear(self.nodes(), timeout, Wanted::All, probe).await?;
        Ok(Keepers(offers.into_iter().map(|(node, ())| node).collect()))
    }

    /// The first answer to a read that only a follower serves. A liar's answer must fail in `read`.
    pub async fn ask_any_keeper<T, Reading: Future<Output = Result<T, Error>>>(
        &self,
        timeout: Duration,
        read: impl Fn(Node) -> Reading,
    ) -> Result<T, Error> {
        Ok(hear(self.nodes(), timeout, Wanted::First, read).await?.swap_remove(0).1)
    }
}

/// Where the query names no start, each follower has its own. They are compared from the one that leaves out least.
fn start_to_name(query: StatementQuery, offers: &[(Node, Statement)]) -> Option<Height> {
    let starts = || offers.iter().map(|(_, page)| pages::start(query, page));
    let (lowest, highest) = (starts().min()?, starts().max()?);
    let widest = if query.newest_first { highest } else { lowest };
    (query.height.is_none() && lowest != highest).then_some(widest)
}

impl Keepers {
    /// As much of the page as every one of them has given.
    pub async fn page(
        &self,
        account: AccountId,
        query: StatementQuery,
        timeout: Duration,
    ) -> Result<Statement, Error> {
        let read = |node: Node| async move { node.statement(account, query).await };
        let ask =
            async |node: &Node| Ok::<_, Error>((node.clone(), node.insist(timeout, read).await?));
        pages::common(query, try_join_all(self.0.iter().map(ask)).await?)
    }

    /// The answer that every one of them gives.
    pub async fn agreed<T: PartialEq>(
        &self,
        read: impl AsyncFn(&Node) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut answers = try_join_all(self.0.iter().map(|node| read(node))).await?;
        match answers.iter().position(|answer| *answer != answers[0]) {
            Some(other) => Err(differ(&self.0[0], &self.0[other])),
            None => Ok(answers.swap_remove(0)),
        }
    }
}

fn differ(one: &Node, other: &Node) -> Error {
    Error::Disputed(format!("{} and {} give different statements", one.url(), other.url()))
}
