//! Riders whose transfers are being overtaken by others that are about to expire.
//!
//! A connection's riders go by earliest expiry. Behind a proxy they may be different clients', and
//! one that signs for a second or two would then always be first. So a transfer with long to live joins
//! a flow of its own kind if it finds room behind such, or was refused there and is offered again.
//!
//! A client that drains a backlog loses few turns by this. Its new transfers find little room, and
//! it offers only its oldest again.

use foldhash::HashSet;

use super::{limits::OVERTAKEN_TRANSFERS_MAX, pending::Key};

/// The refused transfers, in a newer half and an older, which is forgotten when the newer is full.
#[derive(Default)]
pub(super) struct Overtaken([HashSet<Key>; 2]);

impl Overtaken {
    pub fn insert(&mut self, key: Key) {
        let [newer, older] = &mut self.0;
        if newer.len() >= OVERTAKEN_TRANSFERS_MAX / 2 {
            *older = std::mem::take(newer);
        }
        newer.insert(key);
    }

    pub fn contains(&self, key: Key) -> bool {
        self.0.iter().any(|half| half.contains(&key))
    }
}
