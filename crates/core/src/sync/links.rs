//! Which validators can vote together. Two that do not reach each other are of no use in one bare quorum.

use std::collections::BTreeSet;

use tollway_protocol::PublicKey;

/// Pairs of validators of which at least one says that it gets no answers from the other.
#[derive(Clone, Debug, Default)]
pub struct BrokenLinks(BTreeSet<(PublicKey, PublicKey)>);

impl FromIterator<(PublicKey, PublicKey)> for BrokenLinks {
    fn from_iter<Pairs: IntoIterator<Item = (PublicKey, PublicKey)>>(pairs: Pairs) -> Self {
        let links = pairs.into_iter().filter(|(one, other)| one != other);
        Self(links.map(|(one, other)| (one.min(other), one.max(other))).collect())
    }
}

impl BrokenLinks {
    /// The `voters` to leave out so that the rest all reach one another, each with one that it does not reach.
    ///
    /// Whoever has most broken links goes first, so a liar that denies all of its own costs only itself.
    pub fn left_out(
        &self,
        voters: impl IntoIterator<Item = PublicKey>,
    ) -> Vec<(PublicKey, PublicKey)> {
        let voters = BTreeSet::from_iter(voters);
        let among_voters =
            self.0.iter().filter(|(one, other)| voters.contains(one) && voters.contains(other));
        let mut ends =
            Vec::from_iter(among_voters.flat_map(|&(one, other)| [(one, other), (other, one)]));
        ends.sort_unstable();
        let mut left_out = Vec::new();
        while let Some(worst) =
            ends.chunk_by(|left, right| left.0 == right.0).max_by_key(|links| links.len())
        {
            let (voter, unreached) = worst[0];
            left_out.push((voter, unreached));
            ends.retain(|&(one, other)| one != voter && other != voter);
        }
        left_out
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_end_of_each_broken_link_between_voters_is_left_out() {
        let key = |number: u8| PublicKey([number; 32]);
        for (case, broken, expected) in [
            ("none", vec![], vec![]),
            ("told by both ends", vec![(0, 1), (1, 0)], vec![1]),
            ("to one that is not voting", vec![(0, 9), (1, 9)], vec![]),
            ("a liar denies all", vec![(0, 0), (0, 1), (0, 2), (0, 3)], vec![0]),
            ("two apart", vec![(0, 1), (2, 3)], vec![3, 1]),
        ] {
            let links = BrokenLinks::from_iter(
                broken.into_iter().map(|(one, other)| (key(one), key(other))),
            );
            let left_out = links.left_out((0..4).map(key));
            assert_eq!(
                Vec::from_iter(left_out.iter().map(|(voter, _)| voter.0[0])),
                expected,
                "{case}"
            );
        }
    }
}
