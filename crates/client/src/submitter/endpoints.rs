//! Which nodes get requests: round robin, with a circuit breaker for each.
//!
//! A fault opens a node's breaker. The node then gets only an occasional trial of one transfer,
//! until it proves an answer to a request that was sent after the fault.

use std::{cmp::Reverse, time::Duration};

use crate::limits;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Fault {
    /// It took transfers and fell behind other nodes. An honest node can look like this.
    Slow,
    /// It has said nothing. It may be paused or cut off, or only very busy.
    Silent,
    /// It is unreachable, not ready or caught lying.
    Down,
}

#[derive(Clone, Copy, Debug, Default)]
struct Breaker {
    /// Why it is open.
    fault: Option<Fault>,
    trips: u32,
    tripped_at: Option<Duration>,
    /// From a fault or a trial to the next trial.
    pause: Duration,
    trial_at: Duration,
    rests_until: Duration,
    overloaded_until: Duration,
}

impl Breaker {
    fn is_down(&self) -> bool {
        self.fault >= Some(Fault::Silent)
    }

    fn is_due_trial(&self, now: Duration) -> bool {
        self.fault.is_some() && self.trial_at <= now
    }

    fn put_off_trial(&mut self, now: Duration) {
        let longest = if self.is_down() { limits::TRIAL_DOWN_MAX } else { limits::TRIAL_SLOW_MAX };
        self.trial_at = now + self.pause.min(longest);
    }
}

pub(super) struct Endpoints {
    breakers: Vec<Breaker>,
    turn: usize,
    rows_since_trial: usize,
}

impl Endpoints {
    pub fn new(nodes: usize, turn: usize) -> Self {
        Self { breakers: vec![Breaker::default(); nodes], turn, rows_since_trial: 0 }
    }

    /// Every node: first the one whose turn it is, and last those to avoid.
    pub fn by_preference(&mut self, now: Duration) -> Vec<usize> {
        let (breakers, nodes) = (&self.breakers, self.breakers.len());
        let (mut used, mut avoided): (Vec<_>, Vec<_>) = (0..nodes)
            .partition(|&node| breakers[node].fault.is_none() && breakers[node].rests_until <= now);

        // If more than a third look slow or busy, it is the chain that is. Avoiding them all would
        // only pile the load on the rest.
        avoided.sort_by_key(|&node| Reverse((breakers[node].fault, breakers[node].trips)));
        let down = avoided.partition_point(|&node| breakers[node].is_down());
        used.extend(avoided.drain(down.max((nodes / 3).max(1)).min(avoided.len())..));

        // So few might all be liars, so the others get their trials without waiting for volume.
        if used.len() <= (nodes - 1) / 3 {
            used.extend(avoided.extract_if(.., |&mut node| breakers[node].is_due_trial(now)));
        }
        self.turn = self.turn.wrapping_add(1);
        for nodes in [&mut used, &mut avoided] {
            let first = self.turn % nodes.len().max(1);
            nodes.rotate_left(first);
        }
        [used, avoided].concat()
    }

    /// Counts `rows` on their way out, and now and then names a node to try with one of them.
    pub fn trial(&mut self, rows: usize, now: Duration) -> Option<usize> {
        self.rows_since_trial = self.rows_since_trial.saturating_add(rows);
        if self.rows_since_trial < limits::ROWS_PER_TRIAL {
            return None;
        }
        let due = self.breakers.iter_mut().enumerate().filter(|(_, it)| it.is_due_trial(now));
        let (node, breaker) = due.min_by_key(|(_, breaker)| breaker.trial_at)?;
        breaker.put_off_trial(now);
        self.rows_since_trial = 0;
        Some(node)
    }

    pub fn is_any_up(&self) -> bool {
        self.breakers.iter().any(|breaker| !breaker.is_down())
    }

    /// Whether more nodes are overloaded or down than can be faulty.
    pub fn is_network_full(&self, now: Duration) -> bool {
        let full = self.breakers.iter().filter(|it| it.is_down() || now < it.overloaded_until);
        full.count() > self.breakers.len() / 3
    }

    /// The node failed a request sent at `sent_at`.
    pub fn on_fault(&mut self, node: usize, fault: Fault, sent_at: Duration, now: Duration) {
        let breaker = &mut self.breakers[node];
        // One outage fails many requests, and counts once.
        if breaker.tripped_at >= Some(sent_at) {
            breaker.fault = breaker.fault.map(|known| known.max(fault));
            return;
        }
        match breaker.tripped_at.map(|at| now - at) {
            // A node that is still faulty fails a trial well within this time.
            Some(waited) if waited <= 2 * limits::TRIAL_SLOW_MAX => {
                breaker.trips = breaker.trips.saturating_add(1);
                // The pause doubles only if it was waited out. When no node is better, requests
                // keep coming, and their failures do not show that the outage is a long one.
                breaker.pause += waited.min(breaker.pause);
            }
            _ => (breaker.trips, breaker.pause) = (1, limits::TRIAL_MIN),
        }
        (breaker.fault, breaker.tripped_at) = (Some(fault), Some(now));
        breaker.put_off_trial(now);
    }

    /// A node that answers late was busy, not gone.
    pub fn on_answer(&mut self, node: usize) {
        let fault = &mut self.breakers[node].fault;
        if *fault == Some(Fault::Silent) {
            *fault = Some(Fault::Slow);
        }
    }

    /// The node proved its answer to a request sent at `sent_at`.
    pub fn on_proof(&mut self, node: usize, sent_at: Duration) {
        let breaker = &mut self.breakers[node];
        if breaker.tripped_at < Some(sent_at) {
            breaker.fault = None;
        }
    }

    pub fn on_overloaded(&mut self, node: usize, until: Duration) {
        self.breakers[node].overloaded_until = until;
    }

    /// Avoids a node that refused a whole request, unless the others are no better.
    pub fn rest(&mut self, node: usize, until: Duration, now: Duration) {
        if !self.is_network_full(now) {
            self.breakers[node].rests_until = until;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const START: Duration = Duration::ZERO;
    const SOON: Duration = Duration::from_millis(1);
    const LATER: Duration = limits::TRIAL_DOWN_MAX;

    fn in_use(endpoints: &mut Endpoints, now: Duration) -> Vec<usize> {
        Vec::from_iter(BTreeSet::from_iter((0..100).map(|_| endpoints.by_preference(now)[0])))
    }

    #[test]
    fn a_faulty_node_gets_only_trials_until_it_proves_something_new() {
        let mut endpoints = Endpoints::new(4, 0);
        endpoints.on_fault(2, Fault::Down, START, SOON);
        assert_eq!(endpoints.trial(limits::ROWS_PER_TRIAL, SOON), None);

        endpoints.on_proof(2, START);
        assert_eq!(in_use(&mut endpoints, LATER), [0, 1, 3]);
        assert_eq!(endpoints.trial(1, LATER), Some(2));
        assert_eq!(endpoints.trial(limits::ROWS_PER_TRIAL, LATER), None);

        endpoints.on_proof(2, LATER);
        assert_eq!(in_use(&mut endpoints, LATER), [0, 1, 2, 3]);
    }

    #[test]
    fn the_pause_before_a_trial_grows_with_how_long_a_node_fails_and_not_how_often() {
        // When requests fail, and when the next trial is due.
        let cases: [(&[u64], u64); 6] = [
            (&[0, 100, 200, 300, 400, 500], 2000),
            (&[0], 1000),
            (&[0, 1000], 3000),
            (&[0, 1000, 3000, 7000, 15_000], 23_000),
            (&[0, 30_000], 32_000),
            (&[0, 1000, 3000, 70_000], 71_000),
        ];
        for (failures_ms, due_ms) in cases {
            let mut endpoints = Endpoints::new(4, 0);
            for now in failures_ms.iter().copied().map(Duration::from_millis) {
                endpoints.on_fault(2, Fault::Down, now, now);
            }
            let due = Duration::from_millis(due_ms);
            let trials = [due - SOON, due].map(|now| endpoints.trial(limits::ROWS_PER_TRIAL, now));
            assert_eq!(trials, [None, Some(2)], "{failures_ms:?}");
        }
    }

    #[test]
    fn no_more_than_a_third_are_avoided_for_being_slow_and_they_are_the_worst() {
        let mut endpoints = Endpoints::new(7, 0);
        (0..7).for_each(|node| endpoints.on_fault(node, Fault::Slow, START, START));
        [1, 4].into_iter().for_each(|node| endpoints.on_fault(node, Fault::Slow, SOON, SOON));
        assert_eq!(in_use(&mut endpoints, SOON), [0, 2, 3, 5, 6]);
    }

    #[test]
    fn nodes_are_still_tried_when_all_are_down() {
        let mut endpoints = Endpoints::new(4, 0);
        (0..4).for_each(|node| endpoints.on_fault(node, Fault::Down, START, START));
        assert!(!endpoints.is_any_up());
        assert_eq!(in_use(&mut endpoints, START), [0, 1, 2, 3]);
    }

    #[test]
    fn a_lone_trusted_node_cannot_keep_all_the_traffic() {
        let mut endpoints = Endpoints::new(4, 0);
        (1..4).for_each(|node| endpoints.on_fault(node, Fault::Down, START, START));
        assert_eq!(in_use(&mut endpoints, START), [0]);
        assert_eq!(in_use(&mut endpoints, LATER), [0, 1, 2, 3]);
    }
}
