//! When a starting node may begin to vote: after its peers have testified, after it has caught up,
//! and past any view in which it may have signed something that it no longer remembers.

use commonware_macros::select;
use tollway_core::chain::Chain;
use tollway_protocol::VoteScheme;

use crate::{
    Runtime, Watch,
    consensus::{Consensus, Finalized, Journal, fence, overhear},
    p2p::Channel,
};

/// Sets `is_informed` once the node knows where the chain is, and `has_joined` once it votes.
/// A follower, which has no `signer`, only ever listens. A conflicting chain ends both.
pub async fn join(
    context: impl Runtime,
    consensus: Consensus,
    journal: Journal,
    signer: Option<VoteScheme>,
    may_begin: Watch<bool>,
    is_informed: Watch<bool>,
    has_joined: Watch<bool>,
) {
    let Consensus { host, network, peers, witness, chain, store, .. } = &consensus;
    let mut certificates = peers.take_inbox(Channel::Certificates);
    let ready = async {
        let Some(signer) = signer else {
            consensus.finalized.until(Option::is_some).await;
            is_informed.set(true);
            return std::future::pending().await;
        };
        if let Some(finalization) = journal.finalization() {
            consensus.learn(finalization);
        }
        let context = context.child("fence");
        let clearance = select! {
            clearance = fence::clear(context, &journal, witness, host, peers, network, &may_begin) => clearance,
            never = follow_witness(&consensus) => never,
        };
        let tip = witness.testify(peers.me()).tip;
        if let Some(tip) = tip.and_then(|tip| network.decode_finalization(&tip).ok()) {
            consensus.learn(&tip);
        }
        is_informed.set(true);

        let past_fence = |latest: &Option<Finalized>| {
            latest.as_ref().map_or(0, |latest| latest.view) >= clearance.floor_view
        };
        consensus.finalized.until(past_fence).await;
        let view = consensus.finalized_view();
        let reached = |chain: &Chain| {
            let ordered = chain.ordered().filter(|header| header.view >= view)?;
            chain.is_current().then_some(ordered.height)
        };
        let ordered = chain.find(reached).await;

        let pledged = journal.pledged();
        let mut vouched = ordered;
        for &hash in &pledged {
            let height = store.compact(hash).await.map(|compact| compact.header.height);
            vouched = vouched.max(height.unwrap_or(ordered.plus(pledged.len() as u64)));
        }
        consensus.freshness.open(vouched);
        signer
    };
    let halted = || async {
        consensus.conflict.until(Option::is_some).await;
        has_joined.set(false);
        is_informed.set(true);
    };
    let signer = select! {
        _ = halted() => return,
        signer = ready => signer,
        _ = overhear(&consensus, &mut certificates) => return,
    };

    tracing::info!(after_view = consensus.finalized_view(), "voting");
    let mut engine = consensus.start_engine(context.child("engine"), signer, certificates);
    has_joined.set(true);
    select! {
        _ = halted() => engine.abort(),
        _ = &mut engine => host.fail("the consensus engine stopped"),
    }
}

/// A validator copies the blocks that it hears of, even if too few testify for it ever to vote.
async fn follow_witness<Never>(consensus: &Consensus) -> Never {
    let mut view = 0;
    loop {
        let finalization = consensus.witness.finalization_after(view).await;
        view = Finalized::from(&finalization).view;
        consensus.learn(&finalization);
    }
}
