//! Runs searches one at a time, and merges those that are waiting.
//!
//! A search reads the tables of a whole lifetime of blocks, and reads little more for ten thousand
//! transfers than for fifty. Anyone may ask for one, and after an outage everyone does. So one task
//! makes them all, each time for whoever is waiting.

use std::collections::BTreeMap;

use tokio::sync::{mpsc, oneshot};
use tollway_protocol::Transfer;

use super::{Search, Store};
use crate::limits::{STORE_SEARCH_REST_FACTOR, STORE_SEARCH_REST_MAX, STORE_SEARCHED_TRANSFERS};

/// Transfers that expire in the same period, which is as long as the longest lifetime.
pub struct Query {
    period: u64,
    transfers: Vec<Transfer>,
    answers: oneshot::Sender<Vec<Search>>,
}

impl Store {
    /// Looks for the transfer's sender and id in the blocks whose time fits its expiry.
    pub async fn find(&self, transfer: &Transfer) -> Search {
        self.find_all(&[*transfer]).await[0]
    }

    /// [`Self::find`] for each transfer.
    pub async fn find_all(&self, transfers: &[Transfer]) -> Vec<Search> {
        let mut periods = BTreeMap::<u64, (Vec<usize>, Vec<Transfer>)>::new();
        let lifetime_ms = self.log.network.rules().lifetime_max_ms.max(1);
        for (number, transfer) in transfers.iter().enumerate() {
            let (numbers, group) = periods.entry(transfer.expires_at.0 / lifetime_ms).or_default();
            numbers.push(number);
            group.push(*transfer);
        }
        let mut found = vec![Search::Pruned; transfers.len()];
        // One period at a time, so that asking about many keeps nobody else waiting.
        for (period, (numbers, transfers)) in periods {
            let (answers, answered) = oneshot::channel();
            let _ = self.queries.send(Query { period, transfers, answers }).await;
            // The node is stopping, and no answer is better than a wrong one.
            let Ok(answers) = answered.await else { return std::future::pending().await };
            numbers.into_iter().zip(answers).for_each(|(number, answer)| found[number] = answer);
        }
        found
    }

    pub(super) async fn answer_queries(self, mut inbox: mpsc::Receiver<Query>) {
        while let Some(first) = inbox.recv().await {
            let (mut periods, mut transfers) = (BTreeMap::<u64, Vec<Query>>::new(), 0);
            let mut next = Some(first);
            while let Some(query) = next.take() {
                if !query.answers.is_closed() {
                    transfers += query.transfers.len();
                    periods.entry(query.period).or_default().push(query);
                }
                if transfers < STORE_SEARCHED_TRANSFERS {
                    next = inbox.try_recv().ok();
                }
            }
            for queries in periods.into_values() {
                self.answer_together(queries).await;
            }
        }
    }

    /// Pauses afterwards, which leaves the core to consensus and lets more queries be merged.
    async fn answer_together(&self, queries: Vec<Query>) {
        let started = self.log.host.clock();
        let all: Vec<_> = queries.iter().flat_map(|it| &it.transfers).copied().collect();
        let mut found = self.find_group(&all).await.into_iter();
        for Query { transfers, answers, .. } in queries {
            let _ = answers.send(found.by_ref().take(transfers.len()).collect());
        }
        let rest = self.log.host.since(started) * STORE_SEARCH_REST_FACTOR;
        self.log.host.sleep(rest.min(STORE_SEARCH_REST_MAX)).await;
    }
}
