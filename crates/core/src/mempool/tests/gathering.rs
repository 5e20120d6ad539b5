//! When signatures wait for others.

use super::*;
use crate::lanes::limits::{CHECK_APART_TRANSFERS, FRAME_PAUSE_MAX};

const WAIT: Duration = Duration::from_millis(30);

impl Network {
    /// One gateway, which has just been sent so many transfers.
    fn after(transfers: u64) -> Self {
        let mut network = Self::new(1);
        let fares = network.fares(10_000..10_000 + transfers as u32);
        assert_eq!(network.offer(0, TILL, &fares), []);
        network.now = network.now.plus(FRAME_PAUSE_MAX);
        network
    }

    fn submit_to_gather(&mut self, caller: Caller, rows: &[SignedTransfer], gathering: Duration) {
        let load = Load { gathering, ..self.load(0) };
        let submission = Submission::new(caller, caller, 0, rows);
        assert!(self.gateways[0].submit(submission, &load, self.now).is_none());
    }

    /// How many submissions the next check decides, if one starts now.
    fn decided_now(&mut self) -> Option<usize> {
        let checked = self.check()?;
        Some(self.accept(Some(checked)).len())
    }
}

#[test]
fn only_a_busy_gateway_far_from_a_block_keeps_a_clients_signature_waiting() {
    let forwarder = Caller::forwarder(crate::PeerId(1));
    for (case, earlier, caller, gathering, decided) in [
        ("busy", CHECK_APART_TRANSFERS, TILL, WAIT, None),
        ("quiet", CHECK_APART_TRANSFERS - 1, TILL, WAIT, Some(1)),
        ("near a block", CHECK_APART_TRANSFERS, TILL, Duration::ZERO, Some(1)),
        ("forwarded", CHECK_APART_TRANSFERS, forwarder, WAIT, Some(1)),
    ] {
        let mut network = Network::after(earlier);
        network.submit_to_gather(caller, &network.fares(3..4), gathering);
        assert_eq!(network.decided_now(), decided, "{case}");
    }
}

#[test]
fn gathered_signatures_go_together_when_the_first_has_waited_or_the_clock_is_set_back() {
    for is_set_back in [false, true] {
        let mut network = Network::after(CHECK_APART_TRANSFERS);
        let first = network.now;
        for riders in [3..403, 403..803, 803..804] {
            network.submit_to_gather(TILL, &network.fares(riders), WAIT);
            assert_eq!(network.decided_now(), None);
            network.now.0 += 5;
        }
        assert_eq!(network.gateways[0].checks.wake_at(network.now), Some(first.plus(WAIT)));
        network.now = if is_set_back { first.minus(WAIT) } else { first.plus(WAIT) };
        assert_eq!(network.decided_now(), Some(3));
    }
}

#[test]
fn riders_that_found_room_are_not_refused_after_their_check_for_a_hot_senders_sake() {
    let mut network = Network::new(1);
    network.budget = 500;
    let hot = Vec::from_iter((0..HOT_TRANSFERS_MIN).map(|id| network.payment(BANK, id, 2)));
    assert_eq!(network.offer(0, TILL, &network.fares(3..603)), []);
    assert_eq!(network.offer(0, TILL, &[hot, network.fares(603..903)].concat()), []);
    // What has yet to be checked gets only the riders' half.
    assert_eq!(network.offer(0, TILL, &network.fares(903..904)), [(0, Code::Overloaded)]);
}

#[test]
fn a_full_check_waits_no_longer() {
    let mut network = Network::after(CHECK_APART_TRANSFERS);
    for part in network.fares(3..3 + CHECKERS.size as u32).chunks(512) {
        assert_eq!(network.decided_now(), None);
        network.submit_to_gather(TILL, part, WAIT);
    }
    assert_eq!(network.decided_now(), Some(4));
}
