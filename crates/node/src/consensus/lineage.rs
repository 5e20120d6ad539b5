//! Finding the ancestors of a committed block, and proving them by its finalization.

use tollway_protocol::{ChainSpec, Finality, Finalization, Hash, Header, Height};

use super::Consensus;
use crate::{
    Priority,
    lanes::Need,
    limits,
    p2p::{Request, Response},
};

/// No peer could supply something that fits this node's chain, perhaps because all have pruned it.
pub struct Missing;

/// Consecutive committed headers, the highest first, each with its own finalization if it is known.
pub type Lineage = Vec<(Header, Option<Finalization>)>;

impl Consensus {
    /// How urgently the ancestors of the committed block at `top` are needed. A node that lacks
    /// only the last few is not catching up: its clients wait for them, and with the patience for
    /// history each liar that it asked could add most of a second to that wait.
    pub(super) fn need_below(&self, top: Height) -> Need {
        let ordered = self.executor.read(|chain| Some(chain.ordered()?.height));
        let lacking = ordered.map(|ordered| top.above(ordered) as usize);
        match lacking {
            Some(1..=limits::CATCH_UP_BLOCKS_AHEAD) => Need::Proposal { leader: None },
            _ => Need::History,
        }
    }

    /// Some ancestors of a committed block, from its parent down.
    ///
    /// A block commits with its descendant, so after a crash it may be on a quorum's disks with
    /// none of them knowing it as committed. It can then be found only by its hash.
    pub async fn ancestors(&self, child: &Header) -> Result<Lineage, Missing> {
        let stored = self.store.header(child.height.minus(1)).await;
        if let Some(parent) = stored.filter(|(header, _)| header.hash() == child.parent) {
            return Ok(vec![parent]);
        }
        if let Some(parent) = self.lanes.own_compact(child.parent).await {
            return Ok(vec![(parent.header, None)]);
        }
        if let Some(committed) = self.fetch_headers(child.height.minus(1), Some(child.parent)).await
        {
            return Ok(committed);
        }
        let parent =
            self.lanes.compact(child.parent, self.need_below(child.height)).await.ok_or(Missing)?;
        Ok(vec![(parent.header, None)])
    }

    /// Some committed headers at or below `top`, for when no child is known to prove them.
    pub async fn finalized_headers(&self, top: Height) -> Option<Lineage> {
        self.fetch_headers(top, None).await
    }

    async fn fetch_headers(&self, top: Height, hash: Option<Hash>) -> Option<Lineage> {
        let accept = async |response| {
            let Response::Headers(mut headers) = response else { return None };
            headers.truncate(limits::FETCH_HEADERS_MAX.into());
            let network = self.network.clone();
            self.host.compute(Priority::Intake, move || proven(&network, top, hash, headers)).await
        };
        let request = || Request::Headers { top, count: limits::FETCH_HEADERS_MAX };
        let patience = self.need_below(top.next()).patience();
        self.peers.fetch(self.peers.shuffled(), request, patience, accept).await
    }
}

/// What is proven of headers that a peer gave from `top` down, or `None` if any of it is false.
///
/// Without the `hash` that the highest must have, the proof starts at the first finalization.
fn proven(
    network: &ChainSpec,
    top: Height,
    hash: Option<Hash>,
    mut headers: Lineage,
) -> Option<Lineage> {
    if hash.is_none() {
        headers.drain(..headers.iter().position(|(_, finalization)| finalization.is_some())?);
        // Any other finalized header would be true too, but would let a liar end the search.
        let lowest = top.minus(limits::FETCH_HEADERS_MAX.into());
        (lowest..=top).contains(&headers[0].0.height).then_some(())?;
    }
    let mut hash = hash.unwrap_or(headers.first()?.0.hash());
    let is_sound = headers.iter().all(|(header, finalization)| {
        let own = std::mem::replace(&mut hash, header.parent);
        header.hash() == own
            && finalization.as_ref().is_none_or(|f| network.finalized(f) == Ok(own))
    });
    is_sound.then_some(headers)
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn headers_are_taken_only_as_far_as_a_known_hash_or_a_finalization_proves_them() {
        Testbed::run(4, 3, async |testbed| {
            let child = |parent: &Header| {
                let (height, view) = (parent.height.next(), parent.view + 3);
                Some(Header { height, view, parent: parent.hash(), ..parent.clone() })
            };
            let genesis = testbed.network.genesis_header();
            let chain: Vec<_> = std::iter::successors(Some(genesis), child).take(4).collect();
            let bare = |height: usize| (chain[height].clone(), None);
            let signed = |height: usize, over: usize| {
                let proof = testbed.finalization(chain[over].view, chain[over].hash());
                (chain[height].clone(), Some(Finalization::from(&proof)))
            };
            let known = Some(chain[3].hash());
            let cases = [
                (3, known, vec![bare(3), bare(2)], Some(vec![3, 2])),
                (3, known, vec![bare(2), bare(1)], None),
                (3, known, vec![bare(3), signed(2, 1)], None),
                (3, known, vec![], None),
                (3, None, vec![bare(3), signed(2, 2), bare(1)], Some(vec![2, 1])),
                (3, None, vec![bare(3), bare(2)], None),
                (3, None, vec![signed(3, 2), bare(2)], None),
                (3, None, vec![signed(3, 3), bare(1)], None),
                (2, None, vec![signed(3, 3), bare(2)], None),
                (900, None, vec![signed(3, 3), bare(2)], None),
            ];
            for (number, (top, hash, headers, expected)) in cases.into_iter().enumerate() {
                let taken = proven(&testbed.network, Height(top), hash, headers);
                let heights = taken.map(|all| all.iter().map(|(it, _)| it.height.0).collect());
                assert_eq!(heights, expected, "case {number}");
            }
        });
    }
}
