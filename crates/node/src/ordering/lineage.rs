//! Finding the ancestors of a committed block, and proving them by its finalization.

use tollway_protocol::{Finality, Finalization, Header};

use super::Ordering;
use crate::{
    Priority, limits,
    peers::{Request, Response},
    spread::Need,
};

/// No peer could supply something that fits this node's chain, perhaps because all have pruned it.
pub struct Missing;

/// Consecutive committed headers, the highest first, each with its own finalization if it is known.
pub type Lineage = Vec<(Header, Option<Finalization>)>;

impl Ordering {
    /// Some ancestors of a committed block, from its parent down.
    ///
    /// A block commits with its descendant, so after a crash it may be on a quorum's disks with
    /// none of them knowing it as committed. It can then be found only by its hash.
    pub async fn ancestors(&self, child: &Header) -> Result<Lineage, Missing> {
        let stored = self.store.header(child.height.minus(1)).await;
        if let Some(parent) = stored.filter(|(header, _)| header.hash() == child.parent) {
            return Ok(vec![parent]);
        }
        if let Some(parent) = self.spread.own_outline(child.parent).await {
            return Ok(vec![(parent.header, None)]);
        }
        if let Some(committed) = self.fetch_committed_ancestors(child).await {
            return Ok(committed);
        }
        let parent = self.spread.outline(child.parent, Need::History).await.ok_or(Missing)?;
        Ok(vec![(parent.header, None)])
    }

    async fn fetch_committed_ancestors(&self, child: &Header) -> Option<Lineage> {
        let top = child.height.minus(1);
        let accept = async |response| {
            let Response::Headers(mut headers) = response else { return None };
            headers.truncate(limits::FETCH_HEADERS_MAX.into());
            let (network, mut hash) = (self.network.clone(), child.parent);
            let check = move || {
                let is_sound = headers.iter().all(|(header, finalization)| {
                    let own = std::mem::replace(&mut hash, header.parent);
                    header.hash() == own
                        && finalization.as_ref().is_none_or(|f| network.finalized(f) == Ok(own))
                });
                (is_sound && !headers.is_empty()).then_some(headers)
            };
            self.host.compute(Priority::Intake, check).await
        };
        let request = || Request::Headers { top, count: limits::FETCH_HEADERS_MAX };
        self.peers.fetch(self.peers.shuffled(), request, limits::HISTORY_PATIENCE, accept).await
    }
}

/// Proves the lowest block of a lineage whose highest has a finalization.
pub fn finality(lineage: &[(Header, Option<Finalization>)]) -> Finality {
    let finalized = |(place, (_, own)): (usize, &(_, Option<_>))| Some((place, own.clone()?));
    let (place, finalization) =
        lineage.iter().enumerate().rev().find_map(finalized).expect("the highest has one");
    let mut headers = lineage[place..].iter().rev().map(|(header, _)| header.clone());
    let header = headers.next().expect("the range holds `place`");
    Finality { header, descendants: headers.collect(), finalization }
}
