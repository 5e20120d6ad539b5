//! A block's *write set*: what turns the state before it into the state after it, without executing it.
//!
//! It is a difference between two states, and knows nothing of transfers. Every node makes the same bytes.

use std::sync::Arc;

use bytes::Bytes;
use tollway_protocol::{Hash, StateSummary, Version, decode, encode};

use super::{Hidden, Parts, State, snapshot::Layout};

/// The later state's summary and hidden part, and a diff for each of its trees.
type WriteSet = (StateSummary, Option<Hidden>, [Bytes; 4]);

impl State {
    /// What turns `parent`, the state after the block before, into this one.
    pub fn write_set(&self, parent: &Self) -> Bytes {
        let diffs = std::array::from_fn(|at| self.0.trees()[at].diff(parent.0.trees()[at]));
        let write_set: WriteSet = (self.0.summary, self.0.hidden, diffs);
        // Nodes keep many, and bound them by their length. So none may hold spare room.
        encode(&write_set).into_boxed_slice().into()
    }

    /// The next state, if `write_set` makes of this one a state whose root is `root`. The bytes may be of any
    /// origin, and `version` is the next block's. Each thread calls `give_way` between changes, and it may block to free the core.
    pub fn adopt(
        &self,
        version: Version,
        root: Hash,
        write_set: &[u8],
        give_way: &(dyn Fn() + Sync),
    ) -> Option<Self> {
        let (summary, hidden, diffs): WriteSet = decode(write_set).ok()?;
        // Checked first, since the summary says how far the trees may grow.
        if summary.root() != root || summary.height != self.height().next() {
            return None;
        }
        let is_hidden_due = Hidden::is_due(&summary, version);
        if hidden.map(|hidden| hidden.hash()) != is_hidden_due.then_some(summary.burn) {
            return None;
        }
        let Layout(layout) = Layout::of(&summary, &self.0.genesis_keys, hidden.as_ref());
        let mut trees = self.0.trees().map(Clone::clone);
        for ((tree, diff), (leaves, root)) in trees.iter_mut().zip(diffs).zip(layout) {
            *tree = tree.patched(leaves, diff, give_way).filter(|tree| tree.root() == root)?;
        }
        Some(Self(Arc::new(Parts::of_trees(summary, self.0.genesis_keys.clone(), hidden, trees))))
    }
}
