//! What the nodes say that they hold. No claim is checked, so f of the validators' may be false.

use std::collections::BTreeMap;

use tollway_protocol::Height;

use super::{Run, Thresholds};

/// The claims by which one gap is cut in one round of fetching.
const CLAIMS_TRIED: usize = 3;

/// One node's claim. Each list has the first and last height of each unbroken run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holdings {
    /// Whole blocks.
    pub blocks: Vec<(Height, Height)>,
    /// Heights of which it has the headers and a share.
    pub shares: Vec<(Height, Height)>,
}

/// The answers to one poll, the asker's own included.
#[derive(Clone, Debug, Default)]
pub struct Census {
    pub validators: Vec<Holdings>,
    pub followers: Vec<Holdings>,
}

/// Heights that all have the same holders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Stretch {
    pub heights: Run,
    /// Validators with the blocks or a share.
    pub holders: usize,
    /// Validators with a share.
    pub with_shares: usize,
    /// Nodes with the blocks, followers included.
    pub with_blocks: usize,
}

impl Census {
    /// The gaps in parts, since a fetch stops at the first block that nobody supplies. Each is cut by one
    /// claim from each of a few random nodes. So false claims cost a round a bounded number of fetches, and
    /// some round goes by a true one. The gaps take turns, so one that nobody can fill holds up no other.
    pub fn runs_to_fetch(&self, gaps: &[Run], mut random: impl FnMut() -> u64) -> Vec<Run> {
        let mut turns = Vec::new();
        for gap in gaps {
            let overlaps = |&&(first, last): &&(Height, Height)| {
                first.max(*gap.start()) <= last.min(*gap.end())
            };
            let mut claims = Vec::new();
            for Holdings { blocks, shares } in self.validators.iter().chain(&self.followers) {
                let runs = Vec::from_iter(blocks.iter().chain(shares).filter(overlaps));
                if let Some(number) = (random() as usize).checked_rem(runs.len()) {
                    claims.push(Holdings { blocks: vec![*runs[number]], shares: Vec::new() });
                }
            }
            claims.sort_by_cached_key(|_| random());
            claims.truncate(CLAIMS_TRIED);
            let parts = Self { validators: claims, followers: Vec::new() }.stretches(gap);
            turns.extend(parts.into_iter().map(|part| part.heights).enumerate());
        }
        turns.sort_by_key(|(turn, _)| *turn);
        turns.into_iter().map(|(_, run)| run).collect()
    }

    /// The parts of `heights` that have too few shares to be read, even if each of the `validators` that
    /// gave no answer has one. Silence is no evidence, so a census of too few finds none.
    pub fn unsealed(&self, heights: &Run, validators: usize) -> impl Iterator<Item = Run> + use<> {
        let silent = validators.saturating_sub(self.validators.len());
        let faults = Thresholds::among(validators).faults();
        let stretches = self.stretches(heights).into_iter();
        stretches
            .filter(move |stretch| stretch.with_shares + silent <= faults)
            .map(|stretch| stretch.heights)
    }

    /// The heights up to `top` that f + 1 honest validators are sure to keep, ascending.
    ///
    /// A claim of whole blocks says nothing of tomorrow, so it counts only below a height that they have
    /// sealed. There it stands for a segment that cannot be sealed, and whose blocks they keep instead.
    pub fn kept(&self, top: Height, validators: usize) -> Vec<Run> {
        let enough = 2 * Thresholds::among(validators).faults() + 1;
        let mut stretches = self.stretches(&(Height(1)..=top));
        let sealed = stretches.iter().rposition(|stretch| stretch.with_shares >= enough);
        stretches.truncate(sealed.map_or(0, |last| last + 1));
        stretches.into_iter().filter(|it| it.holders >= enough).map(|it| it.heights).collect()
    }

    pub fn at(&self, height: Height) -> Stretch {
        self.stretches(&(height..=height)).remove(0)
    }

    /// `heights`, cut wherever a claim begins or ends. A false claim can only cut them finer.
    pub fn stretches(&self, heights: &Run) -> Vec<Stretch> {
        if heights.is_empty() {
            return Vec::new();
        }
        let (validators, nodes) = (self.validators.iter(), self.validators.iter());
        let either = validators.clone().map(|it| [&it.blocks[..], &it.shares].concat());
        let holders = Tally::of(heights, either);
        let with_shares = Tally::of(heights, validators.map(|it| it.shares.clone()));
        let with_blocks =
            Tally::of(heights, nodes.chain(&self.followers).map(|it| it.blocks.clone()));

        let edges = with_shares.0.keys().chain(with_blocks.0.keys()).copied();
        let mut firsts = Vec::from_iter(edges.filter(|edge| heights.contains(edge)));
        firsts.sort_unstable();
        firsts.dedup();
        let lasts = firsts.iter().skip(1).map(|next| next.minus(1)).chain([*heights.end()]);
        let stretch = |(&first, last)| Stretch {
            heights: first..=last,
            holders: holders.at(first),
            with_shares: with_shares.at(first),
            with_blocks: with_blocks.at(first),
        };
        firsts.iter().zip(lasts).map(stretch).collect()
    }
}

/// How many nodes claim the heights from each key up to the next.
struct Tally(BTreeMap<Height, isize>);

impl Tally {
    /// A node counts once, however its runs overlap.
    fn of(within: &Run, claims: impl Iterator<Item = Vec<(Height, Height)>>) -> Self {
        let mut steps = BTreeMap::from([(*within.start(), 0)]);
        for mut runs in claims {
            runs.sort_unstable();
            let mut uncounted = *within.start();
            for (first, last) in runs {
                let (first, last) = (first.max(uncounted), last.min(*within.end()));
                if first <= last {
                    uncounted = last.next();
                    *steps.entry(first).or_default() += 1;
                    *steps.entry(uncounted).or_default() -= 1;
                }
            }
        }
        let mut count = 0;
        for step in steps.values_mut() {
            count += *step;
            *step = count;
        }
        Self(steps)
    }

    fn at(&self, height: Height) -> usize {
        self.0.range(..=height).next_back().map_or(0, |(_, &count)| count as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn holdings(blocks: &[(u64, u64)], shares: &[(u64, u64)]) -> Holdings {
        let runs =
            |runs: &[(u64, u64)]| runs.iter().map(|&(a, b)| (Height(a), Height(b))).collect();
        Holdings { blocks: runs(blocks), shares: runs(shares) }
    }

    #[test]
    fn a_height_is_kept_only_if_enough_validators_claim_it_and_have_sealed_it_or_a_later_one() {
        let kept = |shares: [&[(u64, u64)]; 3]| {
            let blocks = [(1, 90), (1, 90), (11, 80)].into_iter().zip(shares);
            let validators = blocks.map(|(run, shares)| holdings(&[run], shares)).collect();
            let census =
                Census { validators, followers: vec![holdings(&[(1, 90)], &[(1, 90)]); 3] };
            let runs = census.kept(Height(90), 4).into_iter();
            Vec::from_iter(runs.flat_map(|run| run.start().0..=run.end().0))
        };
        assert_eq!(kept([&[], &[], &[]]), [0; 0]);
        assert_eq!(kept([&[(1, 40)], &[(1, 40)], &[]]), [0; 0]);
        assert_eq!(kept([&[(1, 40)], &[(1, 60)], &[(1, 60)]]), Vec::from_iter(1..=40));
        assert_eq!(kept([&[(21, 40)]; 3]), Vec::from_iter(11..=40));
        assert_eq!(Census::default().kept(Height(9), 1), []);
    }

    #[test]
    fn false_offers_in_an_old_gap_cost_a_newer_one_a_bounded_number_of_fetches() {
        use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

        let crumbs = Vec::from_iter((1..=33 * 512).map(|it| (2 * it, 2 * it)));
        let census = Census {
            validators: crumbs.chunks(512).map(|it| holdings(&it[..256], &it[256..])).collect(),
            followers: vec![holdings(&[(50_001, 60_000), (200_050, 300_000)], &[])],
        };
        let gaps = [Height(1)..=Height(100_000), Height(200_000)..=Height(200_100)];
        let (mut rng, mut has_tried_true_claim) = (ChaCha8Rng::seed_from_u64(0), false);
        for _ in 0..100 {
            let runs = census.runs_to_fetch(&gaps, || rng.random());
            let newer = runs.iter().position(|run| *run == (Height(200_050)..=Height(200_100)));
            assert_eq!(newer, Some(3));
            assert!(runs.len() <= 2 * CLAIMS_TRIED + 3, "{runs:?}");
            let heights: u64 = runs.iter().map(|run| run.end().next().above(*run.start())).sum();
            assert_eq!(heights, 100_101, "each height is tried once");
            has_tried_true_claim |= runs.contains(&(Height(50_001)..=Height(60_000)));
        }
        assert!(has_tried_true_claim);
    }

    #[test]
    fn a_gap_is_cut_at_every_claim_so_that_a_false_one_spoils_no_true_one() {
        let census = Census {
            validators: vec![holdings(&[(0, u64::MAX)], &[]), holdings(&[(17, 30)], &[(1, 11)])],
            followers: vec![holdings(&[(14, 14)], &[])],
        };
        let stretches = census.stretches(&(Height(10)..=Height(20))).into_iter();
        let found = stretches.map(|it| {
            (it.heights.start().0, it.heights.end().0, it.holders, it.with_shares, it.with_blocks)
        });
        let expected = [
            (10, 11, 2, 1, 1),
            (12, 13, 1, 0, 1),
            (14, 14, 1, 0, 2),
            (15, 16, 1, 0, 1),
            (17, 20, 2, 0, 2),
        ];
        assert_eq!(Vec::from_iter(found), expected);
    }
}
