//! The tip that a read may answer from. Whatever can go stale is fresh or refused (P4).

use std::sync::Arc;

use tollway_ledger::State;
use tollway_node::{Node, Tip};
use tollway_protocol::{Code, Finality, FreshnessProof, Height, api::FreshnessQuery};

use super::Rejection;
use crate::limits::READ_WAIT_MAX;

/// The node's own tip, which may be stale.
pub fn current(node: &Node) -> Result<Arc<Tip>, Code> {
    node.tip.get().ok_or(Code::NotReady)
}

/// A tip whose `height_of` is at least `min_height`, and fresh for a read that begins now.
pub async fn fresh(
    node: &Node,
    min_height: Height,
    height_of: impl Fn(&Tip) -> Option<Height>,
) -> Result<Arc<Tip>, Code> {
    current(node)?;
    let fresh = async {
        let floor = node.fresh_height().await?.max(min_height);
        let is_high = |tip: &Arc<Tip>| height_of(tip) >= Some(floor);
        Some(node.tip.find(|tip| tip.clone().filter(is_high)).await)
    };
    node.host.timeout(READ_WAIT_MAX, fresh).await.flatten().ok_or(Code::NotReady)
}

/// A fresh state of at least `min_height` whose root is committed, the header that carries it, and the tip.
///
/// While a block is open, only its slices carry a fresh root.
pub async fn carried(node: &Node, min_height: Height) -> Result<(Arc<Tip>, State, Finality), Code> {
    current(node)?;
    let carried = async {
        let floor = node.fresh_height().await?.max(min_height);
        let by_block = |tip: &Tip| tip.settled.clone().filter(|(state, _)| state.height() >= floor);
        let by_slice = |tip: &Tip| {
            let finality = &tip.open.as_ref()?.finality;
            let state = tip.recent.iter().find(|it| *it.summary() == finality.header.carried)?;
            (state.height() >= floor).then(|| (state.clone(), finality.clone()))
        };
        let with_proof = |tip: &Option<Arc<Tip>>| {
            let tip = tip.as_ref()?;
            let (state, finality) = by_block(tip).or_else(|| by_slice(tip))?;
            Some((tip.clone(), state, finality))
        };
        Some(node.tip.find(with_proof).await)
    };
    node.host.timeout(READ_WAIT_MAX, carried).await.flatten().ok_or(Code::NotReady)
}

/// A tip whose executed state is fresh.
pub async fn executed(node: &Node) -> Result<Arc<Tip>, Code> {
    fresh(node, Height::GENESIS, |tip| Some(tip.executed.height())).await
}

/// A tip that has executed all but the last k of the blocks that this node holds, an open one included.
/// It needs no quorum.
pub async fn caught_up_with_itself(node: &Node) -> Result<Arc<Tip>, Code> {
    let stored = node.store.history().map_or(Height::GENESIS, |kept| *kept.end());
    // The disk has a block or a slice a moment before the tip does, and look-ups may find it there.
    let open = node.open_slice().get().map_or(Height::GENESIS, |it| it.finality.header.height);
    let floor = current(node)?.certified().height.max(stored).max(open).minus(node.spec.k());
    wait_for(node, |tip| tip.executed.height() >= floor).await
}

/// A fresh block, proved so to the client that drew `nonce`. Its carried state can be proved here.
///
/// A client that has not asked for slices would take one's hash for its block's.
pub async fn prove_fresh(node: &Node, query: FreshnessQuery) -> Result<FreshnessProof, Code> {
    current(node)?;
    let prove = async {
        let survey = node.survey(query.nonce).await?;
        let bound = survey.bound();
        let high_finality = |tip: &Option<Arc<Tip>>| {
            let Tip { settled, open, .. } = tip.as_deref()?;
            let whole = settled.iter().map(|(_, finality)| finality);
            let sliced = open.iter().filter(|_| query.slices).map(|open| &open.finality);
            whole.chain(sliced).find(|finality| finality.header.height >= bound).cloned()
        };
        let finality = node.tip.find(high_finality).await;
        Some(FreshnessProof { finality, survey })
    };
    node.host.timeout(READ_WAIT_MAX, prove).await.flatten().ok_or(Code::NotReady)
}

/// The tip, if `height` is committed. Only a quorum can say that it is not.
///
/// A committed block cannot go stale, so a node that has no tip yet answers for those on its disk.
pub async fn reaching(node: &Node, height: Height) -> Result<Option<Arc<Tip>>, Rejection> {
    let Some(tip) = node.tip.get() else {
        let is_stored = node.store.history().is_some_and(|kept| height <= *kept.end());
        return if is_stored { Ok(None) } else { Err(Code::NotReady.into()) };
    };
    if tip.whole.height >= height {
        return Ok(Some(tip));
    }
    let bound = node.certified_bound().await.ok_or(Code::NotReady)?;
    if height > bound {
        let detail = format!("the highest block so far is at most {bound}");
        return Err(Rejection::because(Code::NotFound, detail));
    }
    Ok(Some(wait_for(node, |tip| tip.whole.height >= height).await?))
}

/// Waits a little for a tip of which `holds` is true.
pub async fn wait_for(node: &Node, holds: impl Fn(&Tip) -> bool) -> Result<Arc<Tip>, Code> {
    let found = node.tip.find(|tip| tip.clone().filter(|tip| holds(tip)));
    node.host.timeout(READ_WAIT_MAX, found).await.ok_or(Code::NotReady)
}
