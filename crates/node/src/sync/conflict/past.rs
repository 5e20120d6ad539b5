//! Tells the ancestors of a chosen block, or of a committee's last, from other blocks as old.
//!
//! Their own finalizations cannot, since the same keys signed the abandoned chain, or have retired.

use std::collections::BTreeMap;

use tollway_protocol::{Hash, Header, Height};

use super::{Conflicts, Untied};

/// The named block, and where each fetch of its ancestors ended. So a long walk is made only once.
#[derive(Default)]
pub(super) struct Past(BTreeMap<Height, Hash>);

impl Conflicts {
    /// Follows the hashes down from the block that [`Self::choice`] names.
    pub(super) async fn find_in_past(&self, header: &Header) -> Result<(), Untied> {
        let Past(known) = &mut *self.past.lock().await;
        let choice = self.choice().ok_or(Untied::OtherChain)?;
        if known.last_key_value() != Some((&choice.height, &choice.hash)) {
            *known = BTreeMap::from([(choice.height, choice.hash)]);
        }
        loop {
            let (&height, &hash) = known.range(header.height..).next().ok_or(Untied::OtherChain)?;
            if height == header.height {
                return if hash == header.hash() { Ok(()) } else { Err(Untied::OtherChain) };
            }
            let ancestry = self.lineage.ancestry(height, hash, height.above(header.height)).await;
            let (lowest, _) = ancestry.and_then(|mut all| all.pop()).ok_or(Untied::NoHeaders)?;
            if lowest.height > height {
                // The operator's line has one block's hash and another's height.
                return Err(Untied::OtherChain);
            }
            known.insert(lowest.height.minus(1), lowest.parent);
        }
    }
}
