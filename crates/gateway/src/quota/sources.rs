//! What each source holds of a quota. Names are weighed against one another, and against all
//! anonymous addresses together.

use std::time::Duration;

use tollway_core::Source;

use super::ranking::Ranking;

/// A [`Ranking`] by [`Source::key`].
#[derive(Default)]
pub struct Sources<V> {
    names: Ranking<V>,
    addresses: Ranking<V>,
    held_by_addresses: usize,
}

fn is_named(key: u64) -> bool {
    Source::from_key(key).is_named()
}

impl<V: Default> Sources<V> {
    pub fn size(&self, key: u64) -> usize {
        self.ranking(key).size(key)
    }

    pub fn get(&self, key: u64) -> Option<&V> {
        self.ranking(key).get(key)
    }

    pub fn change(&mut self, key: u64, change: impl FnOnce(&mut usize, &mut V)) {
        if is_named(key) {
            return self.names.change(key, change);
        }
        self.addresses.change(key, |size, value| {
            self.held_by_addresses -= *size;
            change(size, value);
            self.held_by_addresses += *size;
        });
    }

    pub fn favour(&mut self, key: u64, duration: Duration) -> Option<&mut V> {
        let ranking = if is_named(key) { &mut self.names } else { &mut self.addresses };
        ranking.favour(key, duration)
    }

    /// Of the addresses.
    pub fn largest(&self) -> Option<u64> {
        self.addresses.largest()
    }

    /// The largest source of the party that holds most for its weight, if that is twice what the asker's
    /// would. Otherwise addresses give way to one another, and so do names that hold a single unit each.
    pub fn giving_way_to(&self, asker: u64, more: usize, grace: Duration) -> Option<u64> {
        let weighted = |(key, size): (u64, usize)| {
            ((size as u128) << u32::BITS) / u128::from(Source::from_key(key).weight())
        };
        let anonymous = self.largest().map(|key| (key, self.held_by_addresses));
        let heaviest = self.names.sizes().chain(anonymous).max_by_key(|&party| weighted(party))?;
        let held = if is_named(asker) { self.size(asker) } else { self.held_by_addresses };
        let wanted = held.saturating_add(more);
        if weighted(heaviest) / 2 >= weighted((asker, wanted)) {
            Some(heaviest.0)
        } else if is_named(asker) && wanted > 1 {
            None
        } else {
            self.ranking(asker).giving_way_to(asker, more, grace)
        }
    }

    fn ranking(&self, key: u64) -> &Ranking<V> {
        if is_named(key) { &self.names } else { &self.addresses }
    }
}
