//! Statements, which have no proofs. They are the word of the reader's own follower, and [`Listed`] says how the
//! reader knows that it has heard that follower or another honest node.

mod hearing;
mod pages;

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use tollway_protocol::{
    AccountId, Height,
    api::{Statement, StatementQuery},
};

pub use self::hearing::Listed;
use self::hearing::hear;
use crate::{Client, Error, Node};

/// The listed nodes that offer some statement. There is at least one.
pub struct Keepers(Vec<Node>);

impl Client {
    /// A page of an account's statement, on your follower's word. Read it through a client that lists only that
    /// follower. Any other client goes by [`Listed::Mixed`]: it fails with [`Error::Disputed`] if nodes differ, and
    /// with [`Error::Unconfirmed`] if one that may be your follower is down or refuses.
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
        // It also shows how many liars the present committee may have.
        let latest = if last.is_some() || self.nodes().len() > 1 {
            Some(self.latest_block(timeout).await?)
        } else {
            None
        };
        loop {
            let read = |node: Node| {
                let latest = latest.clone().filter(|_| last.is_some());
                async move {
                    let page = node.statement(account, query).await?;
                    if let Some(latest) = latest {
                        node.require_block(&latest).await?;
                    }
                    Ok(page)
                }
            };
            let time_left = timeout.saturating_sub(began_at.elapsed());
            let offers = hear(self.nodes(), Listed::Mixed, time_left, read).await?;
            let Some(start) = start_to_name(query, &offers) else {
                return pages::common(query, offers);
            };
            (query.height, query.index) = (Some(start), None);
        }
    }

    /// Enough nodes that pass `probe` for one of them to be honest. It waits for a follower that is down or behind.
    pub async fn keepers<Probing: Future<Output = Result<(), Error>>>(
        &self,
        listed: Listed,
        timeout: Duration,
        probe: impl Fn(Node) -> Probing,
    ) -> Result<Keepers, Error> {
        let offers = hear(self.nodes(), listed, timeout, probe).await?;
        Ok(Keepers(offers.into_iter().map(|(node, ())| node).collect()))
    }

    /// The first answer to a read that only a follower serves. A liar's answer must fail in `read`.
    pub async fn ask_any_keeper<T, Reading: Future<Output = Result<T, Error>>>(
        &self,
        timeout: Duration,
        read: impl Fn(Node) -> Reading,
    ) -> Result<T, Error> {
        Ok(hear(self.nodes(), Listed::Trusted, timeout, read).await?.swap_remove(0).1)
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
