//! Which nodes deserve traffic.

use std::time::{Duration, Instant};

use crate::limits;

/// A node's place in the client's list.
pub(super) type NodeNumber = usize;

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
struct Standing {
    /// Stays until the node proves something that it was asked after the last fault.
    fault: Option<Fault>,
    strikes: u32,
    struck_at: Option<Instant>,
    trial_at: Option<Instant>,
    resting_until: Option<Instant>,
}

impl Standing {
    /// Higher is worse, and `None` is blameless.
    fn blame(&self, now: Instant) -> Option<(Option<Fault>, u32)> {
        let is_resting = self.resting_until.is_some_and(|until| now < until);
        (self.fault.is_some() || is_resting).then_some((self.fault, self.strikes))
    }

    fn is_down(&self) -> bool {
        self.fault >= Some(Fault::Silent)
    }

    fn is_due_trial(&self, now: Instant) -> bool {
        self.fault.is_some() && self.trial_at.is_some_and(|at| at <= now)
    }

    fn shun(&mut self, now: Instant) {
        let longest = if self.is_down() { limits::SHUN_DOWN_MAX } else { limits::SHUN_SLOW_MAX };
        let doubling = 2_u32.saturating_pow(self.strikes.saturating_sub(1));
        self.trial_at = Some(now + limits::SHUN_MIN.saturating_mul(doubling).min(longest));
    }
}

pub(super) struct Roster {
    standings: Vec<Standing>,
    turn: usize,
    rows_since_trial: usize,
}

impl Roster {
    pub fn new(nodes: usize) -> Self {
        let turn = rand::random_range(0..nodes);
        Self { standings: vec![Standing::default(); nodes], turn, rows_since_trial: 0 }
    }

    /// Every node, the one whose turn it is first and the shunned last.
    pub fn line_up(&mut self, now: Instant) -> Vec<NodeNumber> {
        let (mut trusted, mut shunned) = self.divide(now);
        self.turn = self.turn.wrapping_add(1);
        for nodes in [&mut trusted, &mut shunned] {
            let first = self.turn % nodes.len().max(1);
            nodes.rotate_left(first);
        }
        trusted.extend(shunned);
        trusted
    }

    /// Counts `rows` on their way out, and now and then names a shunned node to try one of them.
    pub fn trial(&mut self, rows: usize, now: Instant) -> Option<NodeNumber> {
        self.rows_since_trial = self.rows_since_trial.saturating_add(rows);
        if self.rows_since_trial < limits::ROWS_PER_TRIAL {
            return None;
        }
        let due = self.standings.iter_mut().enumerate().filter(|(_, node)| node.is_due_trial(now));
        let (number, standing) = due.min_by_key(|(_, standing)| standing.trial_at)?;
        standing.shun(now);
        self.rows_since_trial = 0;
        Some(number)
    }

    /// Whether any node is not known to be down.
    pub fn has_hope(&self) -> bool {
        self.standings.iter().any(|standing| !standing.is_down())
    }

    /// The node failed a request sent at `asked_at`.
    pub fn strike(&mut self, node: NodeNumber, fault: Fault, asked_at: Instant, now: Instant) {
        let standing = &mut self.standings[node];
        // One outage fails many requests, and counts once.
        if standing.struck_at.is_some_and(|at| asked_at <= at) {
            standing.fault = standing.fault.map(|known| known.max(fault));
            return;
        }
        if standing.struck_at.is_some_and(|at| now - at > limits::FORGIVE_AFTER) {
            standing.strikes = 0;
        }
        standing.strikes = standing.strikes.saturating_add(1);
        standing.fault = Some(fault);
        standing.struck_at = Some(now);
        standing.shun(now);
    }

    /// A node that answers late was busy, not gone.
    pub fn hear_from(&mut self, node: NodeNumber) {
        let fault = &mut self.standings[node].fault;
        if *fault == Some(Fault::Silent) {
            *fault = Some(Fault::Slow);
        }
    }

    /// The node proved its answer to a request sent at `asked_at`.
    pub fn clear(&mut self, node: NodeNumber, asked_at: Instant) {
        let standing = &mut self.standings[node];
        if standing.struck_at.is_some_and(|at| asked_at > at) {
            standing.fault = None;
        }
    }

    pub fn rest(&mut self, node: NodeNumber, pause: Duration, now: Instant) {
        self.standings[node].resting_until = Some(now + pause);
    }

    /// The trusted nodes, and the shunned.
    fn divide(&self, now: Instant) -> (Vec<NodeNumber>, Vec<NodeNumber>) {
        let (standings, nodes) = (&self.standings, self.standings.len());
        let (mut trusted, mut shunned): (Vec<_>, Vec<_>) =
            (0..nodes).partition(|&node| standings[node].blame(now).is_none());

        // If more than a third look slow or busy, it is the chain that is. Shunning them all would
        // only pile the load on the rest.
        shunned.sort_by_key(|&node| std::cmp::Reverse(standings[node].blame(now)));
        let down = shunned.partition_point(|&node| standings[node].is_down());
        trusted.extend(shunned.drain(down.max((nodes / 3).max(1)).min(shunned.len())..));

        // So few might all be liars, so the shunned get their trials without waiting for volume.
        if trusted.len() <= (nodes - 1) / 3 {
            trusted.extend(shunned.extract_if(.., |&mut node| standings[node].is_due_trial(now)));
        }
        (trusted, shunned)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const MOMENT: Duration = Duration::from_millis(1);

    fn in_use(roster: &mut Roster, now: Instant) -> Vec<NodeNumber> {
        let firsts: BTreeSet<_> = (0..100).map(|_| roster.line_up(now)[0]).collect();
        firsts.into_iter().collect()
    }

    #[test]
    fn a_shunned_node_gets_only_trials_until_it_proves_something_new() {
        let (mut roster, start) = (Roster::new(4), Instant::now());
        roster.strike(2, Fault::Down, start, start + MOMENT);
        assert_eq!(roster.trial(limits::ROWS_PER_TRIAL, start + MOMENT), None);

        let later = start + limits::SHUN_DOWN_MAX;
        roster.clear(2, start);
        assert_eq!(in_use(&mut roster, later), [0, 1, 3]);
        assert_eq!(roster.trial(1, later), Some(2));
        assert_eq!(roster.trial(limits::ROWS_PER_TRIAL, later), None);

        roster.clear(2, later);
        assert_eq!(in_use(&mut roster, later), [0, 1, 2, 3]);
    }

    #[test]
    fn no_more_than_a_third_are_shunned_for_being_slow_and_they_are_the_worst() {
        let (mut roster, start) = (Roster::new(7), Instant::now());
        (0..7).for_each(|node| roster.strike(node, Fault::Slow, start, start));
        for node in [1, 4] {
            roster.strike(node, Fault::Slow, start + MOMENT, start + MOMENT);
        }
        assert_eq!(in_use(&mut roster, start + MOMENT), [0, 2, 3, 5, 6]);
    }

    #[test]
    fn nodes_are_still_tried_when_all_are_down() {
        let (mut roster, now) = (Roster::new(4), Instant::now());
        (0..4).for_each(|node| roster.strike(node, Fault::Down, now, now));
        assert!(!roster.has_hope());
        assert_eq!(in_use(&mut roster, now), [0, 1, 2, 3]);
    }

    #[test]
    fn a_lone_trusted_node_cannot_keep_all_the_traffic() {
        let (mut roster, now) = (Roster::new(4), Instant::now());
        (1..4).for_each(|node| roster.strike(node, Fault::Down, now, now));
        assert_eq!(in_use(&mut roster, now), [0]);
        assert_eq!(in_use(&mut roster, now + limits::SHUN_DOWN_MAX), [0, 1, 2, 3]);
    }
}
