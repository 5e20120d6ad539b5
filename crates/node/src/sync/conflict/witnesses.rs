//! Spares a node that was long away the headers in between: a quorum says that it has followed their hashes.
//!
//! That is as sure as the hashes. An honest validator says so only if it is true, even on a second chain. So a false
//! word takes a whole quorum of liars, and those could as well sign a block whose hashes do lead to this node's.
//! Anything less than a quorum proves nothing, and neither does a refusal: only the hashes halt a node.

use std::{collections::BTreeSet, future::pending};

use futures::{StreamExt, stream::FuturesUnordered};
use tollway_history::limits::FETCH_ANCESTORS_MAX;
use tollway_p2p::{Request, Response};
use tollway_protocol::{Epoch, Finalization, Hash, Header, Height};

use super::Conflicts;
use crate::limits;

impl Conflicts {
    /// Returns once a quorum of those who finalized `ancestry` has linked it to this node's last block. It
    /// never does if one request would bring all the headers.
    pub(super) async fn until_witnessed(&self, ancestry: &[(Header, Option<Finalization>)]) {
        let Some(((top, _), (lowest, _))) = ancestry.first().zip(ancestry.last()) else {
            return pending().await;
        };
        let stored = || self.store.history().map(|kept| *kept.end());
        let is_far = |own: &Height| lowest.height > own.plus(FETCH_ANCESTORS_MAX.into());
        while let Some(height) = stored().filter(is_far) {
            let Some((own, _)) = self.store.header(height).await else { break };
            let blocks = [&own, lowest].map(|header| (header.height, header.hash()));
            if !self.is_witnessed(self.spec.epoch_at(top.height), blocks).await {
                self.host.sleep(limits::BACKFILL_PAUSE).await;
            } else if stored() == Some(height) {
                tracing::info!(from = %height, to = %lowest.height, "a quorum has linked its blocks to later ones");
                return self.descendant.set(Some((height, lowest.clone())));
            }
        }
        pending().await
    }

    async fn is_witnessed(&self, signers: &Epoch, blocks: [(Height, Hash); 2]) -> bool {
        let (peers, mut witnesses) = (&self.peers, BTreeSet::new());
        let ask = |peer| async move {
            let identity = peers.directory().identity_of(peer);
            let validator = signers.index_of(&identity)?;
            let answer =
                peers.ask(peer, Request::OneChain(blocks), limits::COMPARISON_INTERVAL).await;
            matches!(answer, Some(Response::OneChain)).then_some(validator)
        };
        let mut answers = FuturesUnordered::from_iter(peers.others().map(ask));
        while witnesses.len() < signers.quorum() {
            let Some(answer) = answers.next().await else { return false };
            witnesses.extend(answer);
        }
        true
    }
}
