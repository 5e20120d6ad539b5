//! The time by which tokens expire. A clock may be slow and stored blocks may be old, so neither shows it.

use std::{sync::Arc, time::SystemTime};

use tollway_host::Watch;
use tollway_node::{Node, Tip};
use tollway_protocol::Timestamp;

use crate::limits::READ_WAIT_MAX;

/// The date of a block that was made since this node began, and when the node had it by the clock that never jumps.
#[derive(Clone, Default)]
pub struct ChainTime(Watch<Option<(Timestamp, SystemTime)>>);

impl ChainTime {
    pub fn learn(&self, node: Arc<Node>) {
        let (known, host) = (self.0.clone(), node.host.clone());
        host.spawn("chain_time", async move {
            let bound = loop {
                match node.certified_bound().await {
                    Some(bound) => break bound,
                    None => node.host.sleep(READ_WAIT_MAX / 8).await,
                }
            };
            let later = |tip: &Option<Arc<Tip>>| {
                tip.as_ref().filter(|tip| tip.whole.height > bound).map(|tip| tip.whole.time)
            };
            let date = node.tip.find(later).await;
            known.set(Some((date, node.host.clock())));
        });
    }

    /// Whether [`Self::latest`] is about right even if the clock is slow. It waits a little for a block that is due.
    pub async fn is_known(&self, node: &Node) -> bool {
        if self.0.get().is_none() && node.tip.get().is_some() && node.quorum_height().is_some() {
            let limit = READ_WAIT_MAX + 2 * node.epoch().rules().block_interval();
            node.host.timeout(limit, self.0.until(Option::is_some)).await;
        }
        self.0.get().is_some()
    }

    /// The later of the clock and the chain, so that a clock which is set back revives nothing.
    pub fn latest(&self, node: &Node) -> Timestamp {
        let counted = self.0.get().map(|(date, at)| date.plus(node.host.since(at)));
        counted.max(node.proven_time()).unwrap_or_default().max(node.host.now())
    }
}
