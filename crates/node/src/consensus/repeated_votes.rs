//! Keeps the second copy of a vote to finalize from the engine.
//!
//! Each such vote comes twice: [sealed](super::sealing), and in the open. The engine would decode both
//! signatures to compare them, which takes longer than all else that it does with a view's votes.

use std::collections::BTreeMap;

use bytes::Bytes;
use tollway_core::sync::{Kind, Signed};
use tollway_p2p::PeerId;

use crate::limits::VIEWS_RETAINED;

/// Each sender's first vote to finalize, in the views that the engine tracks.
#[derive(Default)]
pub struct RepeatedVotes(BTreeMap<(u64, PeerId), Bytes>);

impl RepeatedVotes {
    /// Whether the engine, which is in `current_view`, has been given these very bytes from this peer.
    pub fn is_repeat(
        &mut self,
        (peer, bytes): &(PeerId, Bytes),
        vote: Signed,
        current_view: u64,
    ) -> bool {
        let oldest = current_view.saturating_sub(VIEWS_RETAINED);
        // The engine may drop a vote that is ahead of it, and then needs the second copy.
        if vote.kind != Kind::Finalize || !(oldest..=current_view).contains(&vote.view) {
            return false;
        }
        while self.0.first_key_value().is_some_and(|(&(view, _), _)| view < oldest) {
            self.0.pop_first();
        }
        match self.0.get(&(vote.view, *peer)) {
            Some(first) => first == bytes,
            None => {
                self.0.insert((vote.view, *peer), bytes.clone());
                false
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_exact_copy_of_a_vote_to_finalize_that_the_engine_has_taken_is_a_repeat() {
        let mut seen = RepeatedVotes::default();
        for (case, peer, bytes, kind, view, current_view, expected) in [
            ("the first", 1, "a", Kind::Finalize, 20, 20, false),
            ("its copy", 1, "a", Kind::Finalize, 20, 21, true),
            ("from another peer", 2, "a", Kind::Finalize, 20, 21, false),
            ("proof of two votes", 1, "b", Kind::Finalize, 20, 21, false),
            ("a vote to give up", 1, "c", Kind::Nullify, 21, 21, false),
            ("its retry", 1, "c", Kind::Nullify, 21, 21, false),
            ("ahead of the engine", 1, "d", Kind::Finalize, 25, 21, false),
            ("its copy, in time", 1, "d", Kind::Finalize, 25, 25, false),
            ("much later", 1, "e", Kind::Finalize, 90, 90, false),
        ] {
            let vote = Signed { view, kind, is_certificate: false };
            let is_repeat = seen.is_repeat(&(PeerId(peer), bytes.into()), vote, current_view);
            assert_eq!(is_repeat, expected, "{case}");
        }
        assert_eq!(seen.0.len(), 1);
    }
}
