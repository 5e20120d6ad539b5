//! A hash table whose cache misses can be taken together.
//!
//! The mempool's tables outgrow the cache, and a miss takes longer than all else that is done for a
//! transfer. `hashbrown` does not say where an entry will be. With linear probing that is known
//! beforehand, so [`Table::warm`] can fetch the places of a whole request at once.

use std::{hash::BuildHasher, hint::black_box};

use foldhash::quality::RandomState;

/// A key may have several values. No result depends on the order of the entries.
pub(super) struct Table<V> {
    /// Their number is a power of two, and at least half are empty.
    places: Vec<Option<(u32, V)>>,
    len: usize,
    hasher: RandomState,
}

impl<V: Copy> Table<V> {
    pub fn with_capacity(entries: usize) -> Self {
        let places = vec![None; (2 * entries).next_power_of_two()];
        Self { places, len: 0, hasher: RandomState::default() }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Brings these keys' places into the cache.
    pub fn warm(&self, keys: impl Iterator<Item = u32>) {
        // A loop of nothing but loads has most of them under way at once.
        for home in Vec::from_iter(keys.map(|key| self.home(key))) {
            black_box(self.places[home].is_some() & self.places[self.after(home)].is_some());
        }
    }

    /// Where the first of the key's values is that `is_it`. That holds until an entry is added or removed.
    pub fn find(&self, key: u32, is_it: impl Fn(V) -> bool) -> Option<usize> {
        let mut place = self.home(key);
        loop {
            let (found, value) = self.places[place].as_ref()?;
            if *found == key && is_it(*value) {
                return Some(place);
            }
            place = self.after(place);
        }
    }

    pub fn at(&self, place: usize) -> V {
        self.places[place].expect("it was found there").1
    }

    /// For a key that has at most one value.
    pub fn get(&self, key: u32) -> Option<V> {
        self.find(key, |_| true).map(|place| self.at(place))
    }

    pub fn get_mut(&mut self, key: u32) -> Option<&mut V> {
        let place = self.find(key, |_| true)?;
        self.places[place].as_mut().map(|(_, value)| value)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (u32, &mut V)> {
        self.places.iter_mut().flatten().map(|(key, value)| (*key, value))
    }

    pub fn add(&mut self, key: u32, value: V) {
        self.len += 1;
        if 2 * self.len > self.places.len() {
            let larger = vec![None; 2 * self.places.len()];
            let old = std::mem::replace(&mut self.places, larger);
            old.into_iter().flatten().for_each(|entry| self.put(entry));
        }
        self.put((key, value));
    }

    /// Later entries move up into the gap, so that no search stops short of them.
    pub fn remove_at(&mut self, mut gap: usize) -> V {
        let (_, removed) = self.places[gap].take().expect("it was found there");
        self.len -= 1;
        let (mut place, mask) = (self.after(gap), self.places.len() - 1);
        while let Some((key, _)) = self.places[place] {
            if place.wrapping_sub(self.home(key)) & mask >= place.wrapping_sub(gap) & mask {
                self.places.swap(gap, place);
                gap = place;
            }
            place = self.after(place);
        }
        removed
    }

    fn put(&mut self, entry: (u32, V)) {
        let mut place = self.home(entry.0);
        while self.places[place].is_some() {
            place = self.after(place);
        }
        self.places[place] = Some(entry);
    }

    fn home(&self, key: u32) -> usize {
        self.hasher.hash_one(key) as usize & (self.places.len() - 1)
    }

    fn after(&self, place: usize) -> usize {
        (place + 1) & (self.places.len() - 1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng};

    use super::*;

    /// Small tables wrap around often, and each key has several values.
    #[test]
    fn it_holds_what_a_set_of_pairs_does() {
        for keys in [1, 3, 10, 1000] {
            let mut rng = ChaCha8Rng::seed_from_u64(keys.into());
            let (mut table, mut set) = (Table::with_capacity(0), BTreeSet::new());
            for _ in 0..20_000 {
                let (key, value) = (rng.random_range(0..keys), rng.random_range(0..4_u8));
                table.warm([key].into_iter());
                match table.find(key, |found| found == value) {
                    Some(place) => assert!(set.remove(&(key, table.remove_at(place)))),
                    None => {
                        table.add(key, value);
                        assert!(set.insert((key, value)));
                    }
                }
                assert_eq!(table.len(), set.len());
            }
            assert_eq!(set, table.iter_mut().map(|(key, value)| (key, *value)).collect());
        }
    }
}
