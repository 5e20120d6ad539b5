//! The operators' choice of one chain, after two have met.
//!
//! The same keys signed both chains, so the other one's proofs stay valid for ever. Views tell them
//! apart: the chosen chain goes on in a view far above any that either chain can have reached. What
//! is finalized from that view up came after the choice, and what is below it proves nothing new.

use std::{num::NonZeroU8, time::Duration};

use tollway_protocol::{
    Block, Boundary, ChainSpec, EpochMark, Hash, Header, Height, LaneTip, Rules, StateSummary,
    Timestamp,
};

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
        Self { number: NonZeroU8::MIN, height: last.height, hash: last.hash(), handover_view }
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
        view >= self.view() || block == self.hash
    }

    /// Whether this committed block is, by its height alone, one that the choice gives up.
    pub fn abandons(&self, header: &Header) -> bool {
        header.height >= self.height && !self.trusts(header.view, header.hash())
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

    /// The empty block with which the chain goes on. It has no leader: every validator makes the same
    /// one, so signing it again after a restart is safe.
    ///
    /// Every lane starts again from a tip that only this choice has. Gateways may have written after any
    /// other tip on the abandoned chain, and a second batch in such a place would convict them of a fork.
    pub fn next_block(&self, spec: &ChainSpec, chosen: &Header, carried: StateSummary) -> Block {
        let height = self.height.next();
        let epoch = spec.epoch_at(height);
        assert_eq!((chosen.height, chosen.hash()), (self.height, self.hash));
        assert_eq!(carried.height, epoch.rules().carried_height(height));
        let hash = Hash::tagged("tollway/choice", &(self.view(), self.hash));
        let mut lanes = vec![LaneTip { number: 0, hash }; epoch.validators().len()];
        lanes.extend(spec.recorded_by(self.height).mark().map(EpochMark::to_tip));
        let time = self.next_time(epoch.rules(), chosen);
        Block::seal(chosen, self.view(), time, carried, Vec::new(), lanes)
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
        let choice =
            Choice { handover_view: None, number, height: chosen.height, hash: chosen.hash() };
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
                handover_view: None,
                number,
                height: genesis.height,
                hash: genesis.hash(),
            };
            choice.next_block(&node.spec, &genesis, carried).compact().lane(0)
        };
        let convicts = |one, other| {
            ForkProof([first_batch(one, 1), first_batch(other, 2)]).verify(&node.spec).is_ok()
        };
        assert!(convicts(after_choice(1), after_choice(1)));
        assert!(!convicts(LaneTip::default(), after_choice(1)));
        assert!(!convicts(after_choice(1), after_choice(2)));
    }
}
