//! Keeps the proofs of stored blocks short, by fetching the finalizations that they came without.
//!
//! A block with no finalization of its own is proved through every header up to the next one that has.
//! That is normal for a block that committed with its child, so a peer cannot be blamed for leaving a
//! finalization out. But a liar could leave them all out of the headers that it serves. Proofs would
//! then grow with the length of this node's outage, until the node could not give them at all.

use std::sync::Arc;

use tollway_core::{
    chain::{
        Chain,
        ancestry::{Anchor, proven},
    },
    history::Run,
};
use tollway_host::{Host, Priority};
use tollway_p2p::{PeerId, Peers, Request, Response};
use tollway_protocol::{ChainSpec, Height};
use tollway_store::Store;

use crate::{chain::ChainHandle, limits};

pub struct Proofs {
    pub host: Host,
    pub spec: Arc<ChainSpec>,
    pub peers: Peers,
    pub store: Store,
}

impl Proofs {
    /// The store is the only record of progress, so a restart loses none.
    pub async fn run(self, chain: ChainHandle) {
        loop {
            chain.until(Chain::is_current).await;
            self.shorten().await;
            self.host.sleep(limits::BACKFILL_PAUSE).await;
        }
    }

    /// Asks a random peer about each long run of commits with no finalization, and stops at the
    /// first answer that brings none.
    ///
    /// A run may truly have none, and then it stays. Such runs cost one request in each call, and
    /// the random order keeps them from holding up the others.
    async fn shorten(&self) -> Option<()> {
        let runs = self.store.without_finalization(limits::PROOF_DESCENDANTS_TOLERATED + 1);
        let mut runs: Vec<_> = runs.iter().flat_map(split).collect();
        runs.extend(self.unproven_end().await);
        runs.sort_by_cached_key(|_| self.host.random());
        for run in runs {
            self.fetch(*self.peers.shuffled().first()?, run).await?;
        }
        Some(())
    }

    /// Below a gap no descendant proves a block, so there even a short run matters. Only one gap is
    /// looked at, since that may open a page of the index.
    async fn unproven_end(&self) -> Option<Run> {
        let mut runs = self.store.runs(Height(1));
        runs.pop();
        let run = runs.into_iter().min_by_key(|_| self.host.random())?;
        let (end, first) = (*run.end(), run.end().minus(limits::PROOF_DESCENDANTS_TOLERATED));
        self.store.finality(end).await.is_none().then(|| first.max(*run.start())..=end)
    }

    /// Stores the finalizations that `peer` has for `run`. `None` if it gives none.
    async fn fetch(&self, peer: PeerId, run: Run) -> Option<()> {
        let (top, count) = (*run.end(), run.end().next().above(*run.start()) as u16);
        let anchor = Anchor::Hash(self.store.header(top).await?.0.hash());
        let answer = self.peers.ask(peer, Request::Headers { top, count }, limits::FETCH_TIMEOUT);
        let Response::Headers(mut headers) = answer.await? else { return None };
        headers.truncate(count.into());
        let spec = self.spec.clone();
        let check = move || proven(&spec, anchor, headers);
        let mut headers = self.host.compute(Priority::Background, check).await?;
        headers.retain(|(_, finalization)| finalization.is_some());
        if headers.is_empty() {
            return None;
        }
        for (header, finalization) in headers {
            // It may have been pruned meanwhile.
            if self.store.header(header.height).await.is_some() {
                self.store.commit(&header, finalization).await;
            }
        }
        Some(())
    }
}

/// Into parts that one request can ask for.
fn split(run: &Run) -> impl Iterator<Item = Run> + use<> {
    let (step, last) = (limits::FETCH_HEADERS_MAX, *run.end());
    let firsts = (run.start().0..=last.0).step_by(step.into()).map(Height);
    firsts.map(move |first| first..=first.plus(u64::from(step) - 1).min(last))
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use tollway_core::chain::{ValidBlock, ancestry::Ancestry};
    use tollway_host::testing::Testbed;
    use tollway_p2p::testing::ScriptedPeers;
    use tollway_protocol::Header;
    use tollway_store::testing::store_with;

    use super::*;

    /// Blocks 1 to `top`, each with a finalization if `is_finalized` says so.
    fn chain(testbed: &Testbed, top: usize, is_finalized: impl Fn(u64) -> bool) -> Ancestry {
        let child = |parent: &Header| {
            let (height, view) = (parent.height.next(), parent.view + 1);
            Some(Header { height, view, parent: parent.hash(), ..parent.clone() })
        };
        let headers = std::iter::successors(Some(testbed.spec.genesis_header()), child);
        let with_proof = |header: Header| {
            let finalize = || testbed.finality(header.clone()).finalization;
            (header.clone(), is_finalized(header.height.0).then(finalize))
        };
        headers.skip(1).take(top).map(with_proof).collect()
    }

    /// A node that has only the last block's finalization. Peer 1 leaves every finalization out,
    /// peer 2 gives each with the wrong block, and peer 3 is honest.
    async fn among_liars(testbed: &Testbed, chain: Ancestry) -> Proofs {
        let (host, spec) = (testbed.host.clone(), testbed.spec.clone());
        let store = Store::open(testbed.context(), host.clone(), spec.clone(), None).await;
        for (header, _) in &chain {
            store.commit(header, None).await;
        }
        let (last, last_proof) = chain.last().cloned().unwrap();
        store.commit(&last, last_proof.clone()).await;
        let peers = testbed.peers(move |peer, request| {
            let Request::Headers { top, count } = request else { panic!("{request:?}") };
            let headers = chain[..top.0 as usize].iter().rev().take(count.into()).cloned();
            let answer = |(header, own)| match peer {
                PeerId(1) => (header, None),
                PeerId(2) => (header, last_proof.clone()),
                _ => (header, own),
            };
            ready(Some(Response::Headers(headers.map(answer).collect())))
        });
        Proofs { host, spec, peers, store }
    }

    #[test]
    fn a_node_given_too_many_bare_headers_to_prove_its_blocks_comes_to_prove_each_briefly() {
        Testbed::run(4, 3, async |testbed| {
            let top = limits::STORE_DESCENDANTS_MAX + 64;
            let proofs = among_liars(&testbed, chain(&testbed, top, |n| n % 8 == 0)).await;
            assert_eq!(proofs.store.finality(Height(1)).await, None);
            for _ in 0..300 {
                proofs.shorten().await;
            }
            for height in (1..=top as u64).map(Height) {
                let finality = proofs.store.finality(height).await.unwrap();
                assert_eq!(finality.descendants.len() as u64, (8 - height.0 % 8) % 8);
                assert_eq!(finality.verify(&testbed.spec).unwrap().height, height);
            }
            let requests = testbed.requests_sent();
            proofs.shorten().await;
            assert_eq!(testbed.requests_sent(), requests, "short runs are left alone");
        });
    }

    #[test]
    fn the_last_blocks_below_a_gap_get_their_proofs_however_few_came_without() {
        Testbed::run(4, 3, async |testbed| {
            let chain = chain(&testbed, 30, |_| true);
            let store = store_with(&testbed, &[chain[29].0.clone()]).await;
            for (header, _) in &chain[..3] {
                store.put(ValidBlock::empty(header.clone()).block).await;
                store.commit(header, None).await;
            }
            let peers = testbed.peers(move |peer, request| {
                let Request::Headers { top, .. } = request else { panic!("{request:?}") };
                let headers = chain[..top.0 as usize].iter().rev().cloned();
                let answer =
                    |(header, own): (_, Option<_>)| (header, own.filter(|_| peer == PeerId(3)));
                ready(Some(Response::Headers(headers.map(answer).collect())))
            });
            let (host, spec) = (testbed.host.clone(), testbed.spec.clone());
            let proofs = Proofs { host, spec, peers, store };
            for _ in 0..30 {
                proofs.shorten().await;
            }
            for height in (1..=3).map(Height) {
                assert!(proofs.store.finality(height).await.is_some(), "block {height}");
            }
            let requests = testbed.requests_sent();
            proofs.shorten().await;
            assert_eq!(testbed.requests_sent(), requests);
        });
    }

    #[test]
    fn blocks_that_were_never_finalized_themselves_cost_one_request_a_time_and_hold_up_no_others() {
        Testbed::run(4, 3, async |testbed| {
            let chain = chain(&testbed, 400, |height| !(130..300).contains(&height));
            let proofs = among_liars(&testbed, chain).await;
            for _ in 0..100 {
                proofs.shorten().await;
            }
            assert_eq!(proofs.store.without_finalization(1), [Height(130)..=Height(299)]);
            let requests = testbed.requests_sent();
            proofs.shorten().await;
            assert_eq!(testbed.requests_sent(), requests + 1);
        });
    }
}
