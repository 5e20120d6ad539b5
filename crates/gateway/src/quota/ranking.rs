//! Who holds how much of a quota, and which of them has to give way.

#![allow(clippy::disallowed_methods, reason = "ages decide only among real connections")]

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    time::{Duration, Instant},
};

use foldhash::HashMap;

#[derive(Default)]
pub struct Ranking<V> {
    holdings: HashMap<u64, Holding<V>>,
    /// The last holds most, and of those that hold as much, it began first.
    order: BTreeSet<(usize, Reverse<Instant>, u64)>,
}

struct Holding<V> {
    size: usize,
    since: Instant,
    value: V,
}

impl<V: Default> Ranking<V> {
    pub fn len(&self) -> usize {
        self.holdings.len()
    }

    pub fn size(&self, key: u64) -> usize {
        self.holdings.get(&key).map_or(0, |holding| holding.size)
    }

    pub fn get(&self, key: u64) -> Option<&V> {
        self.holdings.get(&key).map(|holding| &holding.value)
    }

    /// One that comes to hold nothing is forgotten.
    pub fn change(&mut self, key: u64, change: impl FnOnce(&mut usize, &mut V)) {
        let new = || Holding { size: 0, since: Instant::now(), value: V::default() };
        let Holding { size, since, value } = self.holdings.entry(key).or_insert_with(new);
        self.order.remove(&(*size, Reverse(*since), key));
        change(size, value);
        if *size == 0 {
            self.holdings.remove(&key);
        } else {
            self.order.insert((*size, Reverse(*since), key));
        }
    }

    /// Has it count as the newest of its size for so long, if it holds anything.
    pub fn favour(&mut self, key: u64, duration: Duration) -> Option<&mut V> {
        let Holding { size, since, value } = self.holdings.get_mut(&key)?;
        self.order.remove(&(*size, Reverse(*since), key));
        *since = Instant::now() + duration;
        self.order.insert((*size, Reverse(*since), key));
        Some(value)
    }

    /// `None` if it holds nothing.
    pub fn favour_left(&self, key: u64) -> Option<Duration> {
        Some(self.holdings.get(&key)?.since.saturating_duration_since(Instant::now()))
    }

    /// Each key with what it holds.
    pub fn sizes(&self) -> impl Iterator<Item = (u64, usize)> {
        self.order.iter().map(|&(size, _, key)| (key, size))
    }

    pub fn largest(&self) -> Option<u64> {
        self.order.last().map(|&(.., key)| key)
    }

    /// The largest, if it holds twice what `asker` would. With a smaller margin, two would take from
    /// each other by turns. Where all hold a single unit, the oldest gives way to a newcomer
    /// once it has had its `grace`.
    pub fn giving_way_to(&self, asker: u64, more: usize, grace: Duration) -> Option<u64> {
        let &(size, Reverse(since), key) = self.order.last()?;
        let wanted = self.size(asker).saturating_add(more);
        let gives_way = size / 2 >= wanted || (wanted == 1 && since.elapsed() >= grace);
        gives_way.then_some(key)
    }
}
