//! A sorted map for keys that mostly arrive in order and leave from the front.

use std::collections::{BTreeMap, VecDeque};

/// A tree alone costs more than anything else that is done for a transfer which leaves at once.
pub(super) struct Sorted<K, V> {
    /// Those that came in order. A removal from the middle leaves a gap, but neither end is one.
    run: VecDeque<(K, Option<V>)>,
    gaps: usize,
    others: BTreeMap<K, V>,
}

impl<K, V> Default for Sorted<K, V> {
    fn default() -> Self {
        Self { run: VecDeque::new(), gaps: 0, others: BTreeMap::new() }
    }
}

impl<K: Ord + Copy, V: Copy> Sorted<K, V> {
    /// The key must not be in the map.
    pub fn insert(&mut self, key: K, value: V) {
        if self.run.back().is_none_or(|&(last, _)| last < key) {
            self.run.push_back((key, Some(value)));
        } else {
            self.others.insert(key, value);
        }
    }

    pub fn remove(&mut self, key: K) {
        let index = match self.run.front() {
            Some(&(first, _)) if first == key => Some(0),
            _ if self.others.remove(&key).is_some() => None,
            _ => self.run.binary_search_by_key(&key, |&(key, _)| key).ok(),
        };
        if index.and_then(|index| self.run[index].1.take()).is_none() {
            return;
        }
        self.gaps += 1;
        let is_gap = |(_, value): &mut (K, Option<V>)| value.is_none();
        while self.run.pop_front_if(is_gap).or_else(|| self.run.pop_back_if(is_gap)).is_some() {
            self.gaps -= 1;
        }
        // One old entry at the front must not keep the room of all that have come and gone behind it.
        if self.gaps > self.run.len() / 2 {
            self.run.retain(|(_, value)| value.is_some());
            self.gaps = 0;
        }
    }

    pub fn len(&self) -> usize {
        self.run.len() - self.gaps + self.others.len()
    }

    pub fn first(&self) -> Option<(K, V)> {
        Self::ends(self.run.front(), self.others.first_key_value()).min_by_key(|&(key, _)| key)
    }

    pub fn last(&self) -> Option<(K, V)> {
        Self::ends(self.run.back(), self.others.last_key_value()).max_by_key(|&(key, _)| key)
    }

    fn ends(
        of_run: Option<&(K, Option<V>)>,
        of_others: Option<(&K, &V)>,
    ) -> impl Iterator<Item = (K, V)> {
        let of_run = of_run.map(|&(key, value)| (key, value.expect("no end is a gap")));
        of_run.into_iter().chain(of_others.map(|(&key, &value)| (key, value)))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

    use super::*;

    #[test]
    fn it_agrees_with_a_tree_and_keeps_few_gaps() {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let (mut sorted, mut tree) = (Sorted::default(), BTreeMap::new());
        for step in 0..100_000_u32 {
            let newest = step / 2;
            let key = match rng.random_range(0..4) {
                0 => tree.keys().nth(rng.random_range(0..2)).copied().unwrap_or(0),
                1 => newest.saturating_sub(rng.random_range(0..20)),
                _ => newest,
            };
            match tree.remove(&key) {
                Some(_) => sorted.remove(key),
                None => {
                    sorted.remove(key);
                    sorted.insert(key, step);
                    tree.insert(key, step);
                }
            }
            let ends = [tree.first_key_value(), tree.last_key_value()];
            assert_eq!([sorted.first(), sorted.last()], ends.map(|it| it.map(|(&k, &v)| (k, v))));
            assert_eq!(sorted.len(), tree.len());
            assert!(sorted.run.len() <= 2 * tree.len());
        }
    }
}
