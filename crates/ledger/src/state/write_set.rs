//! A block's *write set*: what turns the state before it into the state after it, without executing it.
//!
//! It is a difference between two states, and knows nothing of transfers. Every node makes the same bytes.

use std::sync::Arc;

use bytes::Bytes;
use tollway_protocol::{Hash, StateSummary, decode, encode};

use super::{Parts, State, snapshot::Layout};
use crate::tree::Tree;

/// The later state's summary, and a diff for each of its trees.
type WriteSet = (StateSummary, [Bytes; 2]);

impl State {
    /// What turns `parent`, the state after the block before, into this one.
    pub fn write_set(&self, parent: &Self) -> Bytes {
        let Parts { summary, balances, genesis_keys: _, opened_keys } = &*self.0;
        let diffs = [balances.diff(&parent.0.balances), opened_keys.diff(&parent.0.opened_keys)];
        let write_set: WriteSet = (*summary, diffs);
        encode(&write_set).into()
    }

    /// The next state, if `write_set` makes of this one a state whose root is `root`. The bytes may be of any
    /// origin. Each thread calls `give_way` between changes, and it may block to free the core.
    pub fn adopt(
        &self,
        root: Hash,
        write_set: &[u8],
        give_way: &(dyn Fn() + Sync),
    ) -> Option<Self> {
        let (summary, [balances, keys]): WriteSet = decode(write_set).ok()?;
        // Checked first, since the summary says how far the trees may grow.
        if summary.root() != root || summary.height != self.height().next() {
            return None;
        }
        let Layout { balance_leaves, key_leaves } = Layout::of(&summary, &self.0.genesis_keys);
        let patch = |tree: &Tree, leaves, diff, root| {
            tree.patched(leaves, diff, give_way).filter(|tree| tree.root() == root)
        };
        Some(Self(Arc::new(Parts {
            summary,
            balances: patch(&self.0.balances, balance_leaves, balances, summary.balances_root)?,
            genesis_keys: self.0.genesis_keys.clone(),
            opened_keys: patch(&self.0.opened_keys, key_leaves, keys, summary.keys_root)?,
        })))
    }
}
