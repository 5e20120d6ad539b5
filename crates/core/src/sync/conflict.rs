//! Telling that two finalized blocks are not on one chain.

use tollway_protocol::{
    CompactBlock, Entry, Epoch, Finality, Finalization, Header, Height, ValidatorIndex,
};

use crate::chain::ancestry::finality;

/// Two finalized blocks that no one chain holds. They prove that more than f validators lost data
/// or lied, so no f of them can bring this about.
#[derive(Clone, Debug)]
pub struct Conflict {
    pub ours: Header,
    pub theirs: Header,
    /// Of `theirs`, unless only a child's hash proved it.
    pub proof: Option<Finality>,
}

impl Conflict {
    /// The heights of a node's stored blocks that say most about others' from `bottom` to `top`.
    pub fn heights_to_compare(bottom: Height, top: Height, stored: Height) -> [Height; 3] {
        [top, bottom.minus(1), stored].map(|height| height.min(stored))
    }

    /// Whether some of these `signers` of a block must be honest validators of the `current` committee, or
    /// of a later one. Retired keys may all be stolen, and f honest validators of their time may have voted to
    /// finalize a block that never committed.
    pub fn has_honest_signer(
        signing: &Epoch,
        signers: impl Iterator<Item = ValidatorIndex>,
        current: &Epoch,
    ) -> bool {
        let identities = signers.map(|signer| &signing.validators()[signer.index()].identity);
        let sitting = identities.filter(|identity| current.index_of(identity).is_some());
        signing.committee() >= current.committee()
            || sitting.count() > current.faults().max(signing.faults())
    }

    /// Whether a block or slice does not begin with the entries of an earlier `slice` of its height. Headers alone
    /// cannot show that.
    pub fn in_entries(slice: &Header, later: &CompactBlock) -> bool {
        let first = later.entries.get(..slice.entries as usize);
        first.is_none_or(|entries| Entry::tree(entries).root() != slice.entries_root)
    }

    /// Holds each of `ours`, the nearest first, against the nearest of `theirs`, which are
    /// consecutive and have the highest first.
    pub fn find(mut ours: Vec<Header>, theirs: &[(Header, Option<Finalization>)]) -> Option<Self> {
        let (top, bottom) = (theirs.first()?.0.height, theirs.last()?.0.height);
        ours.sort_by_key(|header| bottom.above(header.height) + header.height.above(top));
        ours.into_iter().find_map(|ours| {
            let index = (top.above(ours.height) as usize).min(theirs.len() - 1);
            let (header, proven) = (&theirs[index].0, &theirs[..=index]);
            are_in_conflict(&ours, header).then(|| {
                let has_proof = proven.iter().any(|(_, finalization)| finalization.is_some());
                Self { ours, theirs: header.clone(), proof: has_proof.then(|| finality(proven)) }
            })
        })
    }
}

/// Along a chain, every block has a later view and a later time than its parent.
fn are_in_conflict(one: &Header, other: &Header) -> bool {
    let place = |header: &Header| (header.height, header.view);
    let [lower, upper] = if place(one) <= place(other) { [one, other] } else { [other, one] };
    match upper.height.above(lower.height) {
        0 => !may_begin(lower, upper),
        1 if !lower.is_slice() => upper.parent != lower.hash(),
        blocks => upper.view < lower.view.saturating_add(blocks) || upper.time <= lower.time,
    }
}

/// Whether `earlier` is `later`, or for all that their headers show, an earlier slice of it.
pub(super) fn may_begin(earlier: &Header, later: &Header) -> bool {
    let Some(number) = earlier.slice().filter(|_| earlier.view < later.view) else {
        return earlier == later;
    };
    let fixed = |header: &Header| (header.height, header.parent, header.time, header.carried);
    let has_same_entries = earlier.entries_root == later.entries_root;
    fixed(earlier) == fixed(later)
        && later.slice().is_none_or(|later| number < later)
        && (earlier.entries < later.entries || has_same_entries)
        && earlier.count() <= later.count()
}

#[cfg(test)]
mod tests {
    use tollway_protocol::{Hash, StateSummary, Timestamp};

    use super::*;
    use crate::chain::tests::Node;

    #[test]
    fn headers_conflict_unless_one_chain_could_hold_both() {
        let header = |height, view, time, parent| Header {
            height: Height(height),
            view,
            parent,
            time: Timestamp(time),
            ..Node::new(0).spec.genesis_header()
        };
        let (any, ours) = (Hash::ZERO, header(10, 20, 1000, Hash::ZERO));
        for (case, theirs, expected) in [
            ("the same block", ours.clone(), false),
            ("the same height and view", header(10, 20, 1001, any), true),
            ("the same height, a later view", header(10, 21, 1000, any), true),
            ("its child", header(11, 25, 1100, ours.hash()), false),
            ("another's child", header(11, 21, 1100, any), true),
            ("not its parent", header(9, 19, 900, any), true),
            ("a possible descendant", header(15, 25, 1500, any), false),
            ("higher, with too few views between", header(15, 24, 1500, any), true),
            ("higher, but no later", header(15, 25, 1000, any), true),
            ("a possible ancestor", header(5, 15, 500, any), false),
            ("lower, in the same view", header(5, 20, 500, any), true),
            ("lower, but later", header(5, 7, 9000, any), true),
        ] {
            let both_ways = [are_in_conflict(&ours, &theirs), are_in_conflict(&theirs, &ours)];
            assert_eq!(both_ways, [expected; 2], "{case}");
        }
    }

    #[test]
    fn a_slice_conflicts_with_a_header_of_its_height_unless_one_could_begin_the_other() {
        let genesis = Node::new(0).spec.genesis_header();
        // It has one entry for each transfer. The number of a whole block is 0.
        let header = |view, number: u32, count: u32| Header {
            height: Height(10),
            view,
            time: Timestamp(1000),
            transfers: number << 24 | count,
            entries: count,
            entries_root: Hash::tagged("entries", &count),
            ..genesis.clone()
        };
        let (ours, close) = (header(20, 3, 5), header(24, 0, 9));
        let at = |height, view, time| Header {
            height: Height(height),
            time: Timestamp(time),
            ..header(view, 0, 0)
        };
        let carried = StateSummary { accounts: 7777, ..ours.carried };
        for (case, theirs, expected) in [
            ("the same slice", ours.clone(), false),
            ("an earlier slice", header(19, 2, 4), false),
            ("a later slice", header(21, 5, 6), false),
            ("its close", close.clone(), false),
            ("a close that adds nothing", header(21, 0, 5), false),
            (
                "as many other entries",
                Header { entries_root: Hash::ZERO, ..header(21, 0, 5) },
                true,
            ),
            ("a close with less", header(21, 0, 4), true),
            ("a block that was closed before", header(19, 0, 9), true),
            ("another in its view", header(20, 4, 6), true),
            ("a later one with the same number", header(21, 3, 6), true),
            ("another parent", Header { parent: ours.hash(), ..close.clone() }, true),
            ("another time", Header { time: Timestamp(1001), ..close.clone() }, true),
            ("another state", Header { carried, ..close.clone() }, true),
            ("the next block", Header { parent: close.hash(), ..at(11, 25, 1500) }, false),
            ("the next block, but no later", at(11, 25, 1000), true),
            ("not its parent", at(9, 15, 500), true),
        ] {
            let both_ways = [are_in_conflict(&ours, &theirs), are_in_conflict(&theirs, &ours)];
            assert_eq!(both_ways, [expected; 2], "{case}");
        }
    }
}
