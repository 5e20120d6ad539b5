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
/// A follower, which has no `signer`, only ever listens. A conflicting chain ends both.
pub async fn join(
    context: impl Runtime,
    ordering: Ordering,
    journal: Journal,
    signer: Option<VoteScheme>,
    may_begin: Watch<bool>,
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
        let context = context.child("fence");
        let clearance = select! {
            clearance = fence::clear(context, &journal, witness, host, peers, network, &may_begin) => clearance,
            never = follow_witness(&ordering) => never,
        };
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
    let halted = || async {
        ordering.conflict.until(Option::is_some).await;
        has_joined.set(false);
        is_informed.set(true);
    };
    let signer = select! {
        _ = halted() => return,
        signer = ready => signer,
        _ = overhear(&ordering, &mut certificates) => return,
    };

    tracing::info!(after_view = ordering.finalized_view(), "voting");
    let mut engine = ordering.start_engine(context.child("engine"), signer, certificates);
    has_joined.set(true);
    select! {
        _ = halted() => engine.abort(),
        _ = &mut engine => host.fail("the consensus engine stopped"),
    }
}

/// A validator copies the blocks that it hears of, even if too few testify for it ever to vote.
async fn follow_witness<Never>(ordering: &Ordering) -> Never {
    let mut view = 0;
    loop {
        let finalization = ordering.witness.finalization_after(view).await;
        view = Finalized::from(&finalization).view;
        ordering.learn(&finalization);
    }
}
