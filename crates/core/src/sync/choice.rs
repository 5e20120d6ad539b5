//! The operators' choice of one chain, after two have met.
//!
//! The same keys signed both chains, so the other one's proofs stay valid for ever. Views tell them
//! apart: the chosen chain goes on in a view far above any that either chain can have reached. What
//! is finalized from that view up came after the choice, and what is below it proves nothing new.

use std::{num::NonZeroU8, time::Duration};

use tollway_protocol::{
    Block, Boundary, ChainSpec, EpochMark, Hash, Header, Height, LaneTip, Rules, Slice,
    StateSummary, Timestamp,
};

use super::conflict::may_begin;
use crate::term::Term;

/// A term that ends early skips the rest of its views. If one ended every second, this many would last
/// 34 years.
const VIEWS_BETWEEN_CHOICES: u64 = 1 << 40;

/// The old validators may repeat their last block for this many views, or six days of failed terms.
const VIEWS_BETWEEN_COMMITTEES: u64 = 1 << 29;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Choice {
    /// 1 for the first choice in a network's life, 2 for the next, and so on.
    pub number: NonZeroU8,
    /// The height and hash of the last block of the chosen chain.
    pub height: Height,
    pub hash: Hash,
    /// The hash of the last final slice of the next block, if that is open. The chain goes on by closing it.
    #[serde(default)]
    pub slice: Option<Hash>,
    /// Set for [a handover](Self::handover), in place of the view that `number` gives.
    #[serde(skip)]
    pub handover_view: Option<u64>,
}

impl Choice {
    /// New validators go on from their predecessors' `last` block in the same way. They too have to leave
    /// behind whatever else the earlier keys have signed, or may yet sign.
    ///
    /// It is in the first view of the first term that `is_wanted`.
    pub fn handover(last: &Header, is_wanted: impl Fn(Term) -> bool) -> Self {
        let earliest = Term::of(last.view.saturating_add(VIEWS_BETWEEN_COMMITTEES));
        let term = (earliest.0..).map(Term).find(|&term| is_wanted(term));
        let handover_view = term.map(Term::first_view);
        Self {
            number: NonZeroU8::MIN,
            height: last.height,
            hash: last.hash(),
            slice: None,
            handover_view,
        }
    }

    /// The view in which the chain goes on.
    pub fn view(&self) -> u64 {
        self.handover_view.unwrap_or(u64::from(self.number.get()) * VIEWS_BETWEEN_CHOICES)
    }

    /// The view of the first choice that could be made after `view`.
    pub fn next_view_after(view: u64) -> u64 {
        (view / VIEWS_BETWEEN_CHOICES + 1).saturating_mul(VIEWS_BETWEEN_CHOICES)
    }

    /// Whether a finalization of `block` in `view` may be acted on. The chosen block's ancestors do
    /// not pass, since their own finalizations look like the other chain's. Their hashes prove them.
    pub fn trusts(&self, view: u64, block: Hash) -> bool {
        view >= self.view() || block == self.hash || Some(block) == self.slice
    }

    /// Whether this committed block is, by its height alone, one that the choice gives up.
    pub fn abandons(&self, header: &Header) -> bool {
        header.height >= self.height && !self.trusts(header.view, header.hash())
    }

    /// Whether the choice gives up this final slice. If it names another slice of that block, only that one's
    /// header can tell, which is `chosen` if the node has it.
    pub fn abandons_slice(&self, own: &Header, chosen: Option<&Header>) -> bool {
        if own.height <= self.height || self.trusts(own.view, own.hash()) {
            return false;
        }
        let may_be_extended = self.slice.is_some() && own.parent == self.hash;
        !may_be_extended || chosen.is_some_and(|chosen| !may_begin(own, chosen))
    }

    /// Whether a block of this view may have followed `earlier` before the choice was made.
    pub fn leaves_out(&self, earlier: &Header, view: u64) -> bool {
        earlier.view < view && view < self.view()
    }

    /// Whether a block that the choice [gives up](Self::abandons) recorded this change.
    pub fn undoes(&self, boundary: &Boundary) -> bool {
        let recorded_at = boundary.first_height.minus(boundary.signed.change.notice_blocks.into());
        recorded_at > self.height && self.abandons(boundary.finality.finalized_header())
    }

    /// That of [`Self::next_block`]. At a handover it does not use up an interval, since fares are waiting.
    pub fn next_time(&self, rules: &Rules, chosen: &Header) -> Timestamp {
        chosen.time.plus(match self.handover_view {
            Some(_) => Duration::from_millis(1),
            None => rules.block_interval(),
        })
    }

    /// The block with which the chain goes on, which holds only what the chosen `slice` does. It has no leader:
    /// every validator makes the same one, so signing it again after a restart is safe.
    ///
    /// Every lane starts again from a tip that only this choice has. Gateways may have written after any
    /// other tip on the abandoned chain, and a second batch in such a place would convict them of a fork.
    pub fn next_block(
        &self,
        spec: &ChainSpec,
        chosen: &Header,
        slice: Option<&Slice>,
        carried: StateSummary,
    ) -> Block {
        let height = self.height.next();
        let epoch = spec.epoch_at(height);
        assert_eq!((chosen.height, chosen.hash()), (self.height, self.hash));
        assert_eq!(slice.map(|slice| slice.hash()), self.slice);
        assert_eq!(carried.height, epoch.rules().carried_height(height));
        let hash = Hash::tagged("tollway/choice", &(self.view(), self.hash));
        let mut lanes = vec![LaneTip { number: 0, hash }; epoch.validators().len()];
        lanes.extend(spec.recorded_by(self.height).mark().map(EpochMark::to_tip));
        let time = slice.map_or(self.next_time(epoch.rules(), chosen), |slice| slice.header().time);
        let parts = slice.iter().flat_map(|slice| slice.parts());
        let batches = parts.map(|(entry, batch)| (entry.lane, batch.clone())).collect();
        Block::seal(chosen, self.view(), time, carried, batches, lanes)
    }
}

#[cfg(test)]
mod tests {
    use tollway_protocol::ForkProof;

    use super::*;
    use crate::chain::tests::Node;

    #[test]
    fn only_the_chosen_block_and_what_follows_the_latest_choice_are_trusted() {
        let genesis = Node::new(0).spec.genesis_header();
        let header = |height, view| Header { height: Height(height), view, ..genesis.clone() };
        let chosen = header(10, 20);
        let number = NonZeroU8::new(2).unwrap();
        let choice = Choice {
            slice: None,
            handover_view: None,
            number,
            height: chosen.height,
            hash: chosen.hash(),
        };
        for (case, header, is_trusted, is_abandoned) in [
            ("the chosen block", chosen, true, false),
            ("a lower block, of either chain", header(9, 19), false, false),
            ("a rival", header(10, 21), false, true),
            ("a longer chain", header(9000, 9000), false, true),
            ("after an earlier choice", header(11, VIEWS_BETWEEN_CHOICES + 5), false, true),
            ("the next block", header(11, choice.view()), true, false),
            ("a later block, even of a new fork", header(12, choice.view() + 7), true, false),
        ] {
            assert_eq!(choice.trusts(header.view, header.hash()), is_trusted, "{case}");
            assert_eq!(choice.abandons(&header), is_abandoned, "{case}");
        }
    }

    #[test]
    fn a_final_slice_is_given_up_unless_the_chosen_one_may_hold_it() {
        let last = Header { height: Height(10), view: 20, ..Node::new(0).spec.genesis_header() };
        let slice = |number: u32| Header {
            height: Height(11),
            view: 20 + u64::from(number),
            parent: last.hash(),
            transfers: number << 24 | number,
            entries: number,
            ..last.clone()
        };
        let (chosen, whole) =
            (slice(3), Choice { handover_view: None, ..Choice::handover(&last, |_| true) });
        let sliced = Choice { slice: Some(chosen.hash()), ..whole };
        let elsewhere = Header { parent: Hash::ZERO, ..slice(2) };
        for (case, choice, own, is_known, expected) in [
            ("none is named", whole, slice(3), false, true),
            ("the chosen one", sliced, slice(3), true, false),
            ("an earlier one", sliced, slice(2), true, false),
            ("a later one", sliced, slice(4), true, true),
            ("a later one, for all that is known an earlier", sliced, slice(4), false, false),
            ("after another block", sliced, elsewhere, false, true),
            ("of the chosen block", whole, Header { height: Height(10), ..slice(2) }, false, false),
            (
                "after the choice",
                whole,
                Header { view: whole.view() + 9, ..slice(2) },
                false,
                false,
            ),
        ] {
            assert_eq!(
                choice.abandons_slice(&own, is_known.then_some(&chosen)),
                expected,
                "{case}"
            );
        }
    }

    /// A lying leader can date blocks at will after a choice, so the two batches may be born together.
    #[test]
    fn no_batch_after_a_choice_forks_a_lane_with_one_of_the_abandoned_chain() {
        let node = Node::new(3);
        let (genesis, carried) = (node.spec.genesis_header(), node.spec.genesis().state);
        let first_batch =
            |previous, id| node.batch(0, previous, Timestamp(5000), &[node.payment(id, 10)]).signed;
        let after_choice = |number| {
            let number = NonZeroU8::new(number).unwrap();
            let choice = Choice {
                slice: None,
                handover_view: None,
                number,
                height: genesis.height,
                hash: genesis.hash(),
            };
            choice.next_block(&node.spec, &genesis, None, carried).compact().lane(0)
        };
        let convicts = |one, other| {
            ForkProof([first_batch(one, 1), first_batch(other, 2)]).verify(&node.spec).is_ok()
        };
        assert!(convicts(after_choice(1), after_choice(1)));
        assert!(!convicts(LaneTip::default(), after_choice(1)));
        assert!(!convicts(after_choice(1), after_choice(2)));
    }
}
