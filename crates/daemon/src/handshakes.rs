//! Shares out the places for connections whose peer has yet to prove its key.
//!
//! Anyone can open one and say nothing. So a new one is always let in, and at the bound it displaces the
//! oldest of the subnet that has most. A peer with one handshake is displaced only if no subnet has two.

use std::{
    collections::{HashMap, VecDeque},
    net::IpAddr,
    sync::{Arc, Weak},
};

use commonware_utils::{
    IpAddrExt,
    net::{Subnet, SubnetMask},
};

/// What one party is taken to control: a /24 of IPv4, or a /48 of IPv6.
const SUBNET: SubnetMask = SubnetMask::new(24, 48);

pub struct Handshakes<Place> {
    /// Oldest first.
    places: VecDeque<(Subnet, Weak<Place>)>,
    places_max: usize,
}

impl<Place> Handshakes<Place> {
    pub fn new(places_max: usize) -> Self {
        Self { places: VecDeque::new(), places_max }
    }

    /// Counts `place` until it is dropped. Returns the one that has to be closed for it, if any.
    pub fn admit(&mut self, source: IpAddr, place: &Arc<Place>) -> Option<Arc<Place>> {
        self.places.retain(|(_, place)| place.strong_count() > 0);
        self.places.push_back((source.subnet(&SUBNET), Arc::downgrade(place)));
        if self.places.len() <= self.places_max {
            return None;
        }
        let mut counts = HashMap::<Subnet, usize>::new();
        for (subnet, _) in &self.places {
            *counts.entry(*subnet).or_default() += 1;
        }
        let most = counts.values().max()?;
        let oldest = self.places.iter().position(|(subnet, _)| counts[subnet] == *most)?;
        self.places.remove(oldest)?.1.upgrade()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_of_the_subnet_with_most_is_displaced_and_an_ended_one_frees_its_place() {
        let (mut handshakes, mut held) = (Handshakes::new(3), Vec::new());
        let mut admit = |source: &'static str| {
            held.push(Arc::new(source));
            handshakes.admit(source.parse().unwrap(), held.last().unwrap()).map(|place| *place)
        };
        assert_eq!(["10.0.0.1", "10.0.1.1", "10.0.1.2"].map(&mut admit), [None; 3]);
        assert_eq!(admit("10.0.1.3"), Some("10.0.1.1"));
        assert_eq!(admit("fd00::1"), Some("10.0.1.2"));
        assert_eq!(admit("fd00:0:0:1::1"), Some("fd00::1"));
        assert_eq!(admit("10.0.2.1"), Some("10.0.0.1"));
        held.pop();
        assert_eq!(handshakes.admit([10, 0, 3, 1].into(), &Arc::new("")), None);
    }
}
