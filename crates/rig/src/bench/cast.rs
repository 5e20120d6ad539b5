//! Which validator plays which part in a benchmark.

use std::collections::BTreeMap;

use rand::{Rng, seq::SliceRandom};

use crate::report::Role;

pub struct Cast {
    validators: usize,
    pub liars: Vec<usize>,
    pub slow: Vec<usize>,
    /// Honest, fast and never struck. The ledger and the leaders are read from it.
    pub witness: usize,
}

impl Cast {
    /// `leaders` is every validator, in the order in which they lead. The slow ones and the witness
    /// are the last of the honest, so that a short run's leaders are free to fail.
    ///
    /// # Panics
    /// If the liars and the slow ones leave no witness.
    pub fn new(leaders: &[usize], liars: Vec<usize>, slow: usize) -> Self {
        let mut honest = leaders.iter().rev().copied().filter(|node| !liars.contains(node));
        let slow = honest.by_ref().take(slow).collect();
        let witness = honest.next().expect("the flags were checked");
        Self { validators: leaders.len(), liars, slow, witness }
    }

    /// Those of `first` that may be struck, in their order, and then others at random.
    pub fn victims(&self, first: &[usize], count: usize, rng: &mut impl Rng) -> Vec<usize> {
        let mut rest = Vec::from_iter(0..self.validators);
        rest.shuffle(rng);
        let mut victims = Vec::new();
        for node in first.iter().copied().chain(rest) {
            let has_part = node == self.witness || self.roles().contains_key(&node);
            if !has_part && !victims.contains(&node) && victims.len() < count {
                victims.push(node);
            }
        }
        victims
    }

    pub fn roles(&self) -> BTreeMap<usize, Role> {
        let liars = self.liars.iter().map(|&node| (node, Role::Liar));
        liars.chain(self.slow.iter().map(|&node| (node, Role::Slow))).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_leaders_are_struck_first_and_nobody_has_two_parts() {
        let cast = Cast::new(&[4, 2, 7, 0, 9, 1, 3, 8, 6, 5], vec![2, 6], 2);
        assert_eq!((&cast.slow[..], cast.witness), (&[5, 8][..], 3));
        let mut victims = cast.victims(&[7, 4, 2, 7], 5, &mut rand::rng());
        victims[2..].sort_unstable();
        assert_eq!(victims, [7, 4, 0, 1, 9]);
    }
}
