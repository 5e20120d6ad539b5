//! When a starting node may begin to vote: after its peers have testified, after it has caught up,
//! and past any view in which it may have signed something that it no longer remembers.

use commonware_macros::select;
use tollway_protocol::VoteScheme;

use crate::{
    Runtime, Watch,
    chain::Chain,
    ordering::{Finalized, Journal, Ordering, fence, overhear},
    peers::Channel,
};

/// Sets `is_informed` once the node knows where the chain is, and `has_joined` once it votes.
/// A follower, which has no `signer`, only ever listens.
pub async fn join(
    context: impl Runtime,
    ordering: Ordering,
    journal: Journal,
    signer: Option<VoteScheme>,
    is_informed: Watch<bool>,
    has_joined: Watch<bool>,
) {
    let Ordering { host, network, peers, witness, execution, store, .. } = &ordering;
    let mut certificates = peers.take_inbox(Channel::Certificates);
    let ready = async {
        let Some(signer) = signer else {
            ordering.finalized.until(Option::is_some).await;
            is_informed.set(true);
            return std::future::pending().await;
        };
        if let Some(finalization) = journal.finalization() {
            ordering.learn(finalization);
        }
        let clearance =
            fence::clear(context.child("fence"), &journal, witness, host, peers, network).await;
        let tip = witness.testify(peers.me()).tip;
        if let Some(tip) = tip.and_then(|tip| network.decode_finalization(&tip).ok()) {
            ordering.learn(&tip);
        }
        is_informed.set(true);

        let past_fence = |latest: &Option<Finalized>| {
            latest.as_ref().map_or(0, |latest| latest.view) >= clearance.floor_view
        };
        ordering.finalized.until(past_fence).await;
        let view = ordering.finalized_view();
        let reached = |chain: &Chain| {
            let ordered = chain.ordered().filter(|header| header.view >= view)?;
            chain.is_current().then_some(ordered.height)
        };
        let ordered = execution.find(reached).await;

        let pledged = journal.pledged();
        let mut vouched = ordered;
        for &hash in &pledged {
            let height = store.outline(hash).await.map(|outline| outline.header.height);
            vouched = vouched.max(height.unwrap_or(ordered.plus(pledged.len() as u64)));
        }
        ordering.freshness.open(vouched);
        signer
    };
    let signer = select! {
        signer = ready => signer,
        _ = overhear(&ordering, &mut certificates) => return,
    };

    tracing::info!(after_view = ordering.finalized_view(), "voting");
    let engine = ordering.start_engine(context.child("engine"), signer, certificates);
    has_joined.set(true);
    let _ = engine.await;
    host.fail("the consensus engine stopped");
}
