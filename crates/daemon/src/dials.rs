//! What has come of the dials of each listed peer.
//!
//! The transport dials one peer at a time, so among hundreds no fixed wait gives each its turn. It does not say
//! whom it failed to reach, so that is worked out from the name or the address that failed.

use std::{
    collections::BTreeMap,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use commonware_p2p::Ingress;
use parking_lot::Mutex;
use tollway_protocol::PublicKey;

use super::Address;
use crate::limits::{DIAL_SPACING, REDIAL_PAUSE, REFUSED_HANDSHAKES};

#[derive(Clone, Default)]
pub struct Dials(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    peers: BTreeMap<PublicKey, Record>,
    /// Whether this validator wants to know of every peer whether it refuses the handshake.
    is_trying_all: bool,
}

#[derive(Default)]
struct Record {
    address: Option<Address>,
    /// Where its name last led.
    found: Vec<IpAddr>,
    has_connected: bool,
    /// Dials that have ended, however they did.
    dials: u32,
    last_dial_ended: Option<Instant>,
    refusals: u32,
    /// Whether the last that is known of it is a refusal.
    is_refusing: bool,
}

impl Record {
    /// Only a refusal opens it again, and those are counted, so no liar can keep it open.
    fn is_undecided(&self) -> bool {
        let needs_more = self.dials < REFUSED_HANDSHAKES || self.is_refusing;
        !self.has_connected && self.refusals < REFUSED_HANDSHAKES && needs_more
    }

    fn is_named(&self, name: &str) -> bool {
        matches!(&self.address, Some(Address(Ingress::Dns { host, .. })) if host.as_str() == name)
    }

    fn is_at(&self, socket: SocketAddr) -> bool {
        match &self.address {
            Some(Address(Ingress::Socket(own))) => *own == socket,
            Some(named) => named.port() == socket.port() && self.found.contains(&socket.ip()),
            None => false,
        }
    }

    fn end_dial(&mut self) {
        (self.dials, self.last_dial_ended) = (self.dials.saturating_add(1), Some(Instant::now()));
    }

    fn end_unanswered_dial(&mut self) {
        self.end_dial();
        self.is_refusing = false;
    }
}

impl Dials {
    /// These are all the node's peers from now on.
    pub fn list(&self, listed: impl IntoIterator<Item = (PublicKey, Option<Address>)>) {
        let peers = &mut self.0.lock().peers;
        let mut earlier = std::mem::take(peers);
        for (peer, address) in listed {
            peers.insert(peer, Record { address, ..earlier.remove(&peer).unwrap_or_default() });
        }
    }

    /// `found` is empty if the dial ends for want of an address.
    pub fn note_lookup(&self, name: &str, found: &[IpAddr]) {
        for record in self.0.lock().peers.values_mut().filter(|record| record.is_named(name)) {
            if found.is_empty() {
                record.end_unanswered_dial();
            } else {
                record.found = found.into();
            }
        }
    }

    pub fn note_unreachable(&self, socket: SocketAddr) {
        let peers = &mut self.0.lock().peers;
        peers
            .values_mut()
            .filter(|record| record.is_at(socket))
            .for_each(Record::end_unanswered_dial);
    }

    pub fn note_timeout(&self, peer: PublicKey) {
        self.update(peer, Record::end_unanswered_dial);
    }

    /// For a dial that the peer has answered. Call it after noting what the answer was.
    pub fn note_dial_ended(&self, peer: PublicKey) {
        self.update(peer, Record::end_dial);
    }

    /// Whoever called.
    pub fn note_connected(&self, peer: PublicKey) {
        self.update(peer, |record| record.has_connected = true);
    }

    /// Whoever called.
    pub fn note_refusal(&self, peer: PublicKey) {
        self.update(peer, |record| {
            (record.refusals, record.is_refusing) = (record.refusals.saturating_add(1), true);
        });
    }

    fn update(&self, peer: PublicKey, change: impl FnOnce(&mut Record)) {
        if let Some(record) = self.0.lock().peers.get_mut(&peer) {
            change(record);
        }
    }

    pub fn since_last_dial(&self, peer: PublicKey) -> Option<Duration> {
        Some(self.0.lock().peers.get(&peer)?.last_dial_ended?.elapsed())
    }

    /// While this is on, [`Self::is_wanted`] holds for each peer that has not been tried.
    pub fn try_all(&self, is_trying_all: bool) {
        self.0.lock().is_trying_all = is_trying_all;
    }

    /// Whether to dial the peer although it is the one to call.
    pub fn is_wanted(&self, peer: PublicKey) -> bool {
        let state = self.0.lock();
        state.is_trying_all && state.peers.get(&peer).is_some_and(Record::is_undecided)
    }

    /// How many peers have yet to connect, to refuse, or to be found out of reach, after the node has run for so long.
    ///
    /// A follower with no address cannot be dialed. It gets the time that it needs for its own dials of every peer.
    pub fn untried(&self, uptime: Duration) -> usize {
        let peers = &self.0.lock().peers;
        let one_pass = DIAL_SPACING * peers.len() as u32 + 2 * REDIAL_PAUSE;
        let may_yet_call = uptime < one_pass * (REFUSED_HANDSHAKES + 1);
        let undecided = peers.values().filter(|record| record.is_undecided());
        undecided.filter(|record| record.address.is_some() || may_yet_call).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: PublicKey = PublicKey([1; 32]);
    const OTHER: PublicKey = PublicKey([2; 32]);
    const HOUR: Duration = Duration::from_hours(1);

    fn listing(address: &str, other: &str) -> Dials {
        let dials = Dials::default();
        dials.list([(PEER, address.parse().ok()), (OTHER, other.parse().ok())]);
        dials
    }

    #[test]
    fn a_peer_is_untried_until_it_connects_refuses_four_times_or_has_had_four_dials() {
        // Connected, down, timed out, refused a dial, or refused as the caller.
        for (history, is_tried) in [
            ("", false),
            ("C", true),
            ("CRRR", true),
            ("DDD", false),
            ("DTDT", true),
            ("RRR", false),
            ("RRcc", true),
            ("DDDDR", false),
            ("DDDDc", false),
            ("DDDDRD", true),
            ("RDRDRDR", true),
        ] {
            let dials = listing("127.0.0.1:1", "");
            for event in history.chars() {
                match event {
                    'C' => dials.note_connected(PEER),
                    'D' => dials.note_unreachable(([127, 0, 0, 1], 1).into()),
                    'T' => dials.note_timeout(PEER),
                    'R' => {
                        dials.note_refusal(PEER);
                        dials.note_dial_ended(PEER);
                    }
                    _ => dials.note_refusal(PEER),
                }
            }
            assert_eq!(dials.untried(HOUR) == 0, is_tried, "{history}");
        }
    }

    #[test]
    fn a_failed_dial_counts_only_for_the_peer_at_that_name_and_port() {
        let (dials, ip) = (listing("peers.test:1", "peers.test:2"), IpAddr::from([127, 0, 0, 1]));
        for _ in 0..REFUSED_HANDSHAKES {
            dials.note_lookup("elsewhere.test", &[]);
            dials.note_lookup("peers.test", &[ip]);
            dials.note_unreachable((ip, 1).into());
        }
        assert_eq!((dials.untried(HOUR), dials.since_last_dial(OTHER)), (1, None));
        (0..REFUSED_HANDSHAKES).for_each(|_| dials.note_lookup("peers.test", &[]));
        assert_eq!(dials.untried(HOUR), 0);
    }

    #[test]
    fn a_follower_with_no_address_has_longer_to_call_among_more_peers() {
        let untried_among = |peers: u8| {
            let dials = Dials::default();
            dials.list((0..peers).map(|key| (PublicKey([key; 32]), None)));
            dials.untried(Duration::from_secs(10))
        };
        assert_eq!([4, 250].map(untried_among), [0, 250]);
    }
}
