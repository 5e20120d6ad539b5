//! Which nodes one read is asking. It does no I/O.
//!
//! A slow answer may be a liar's, or the link may be slow. Only asking another node tells them apart. Copies
//! share the link, so of the answers that are arriving, one at a time is kept beside the newest.

use std::{collections::BTreeMap, time::Duration};

use crate::limits::{READ_PATIENCE_FACTOR, READ_TIMEOUT};

pub struct Race {
    nodes: usize,
    faults: usize,
    interval: Duration,
    next: usize,
    /// With the bytes that each had sent at the last check.
    asked: BTreeMap<usize, usize>,
    dropped: usize,
}

impl Race {
    pub fn new(nodes: usize, first: usize, faults: usize, interval: Duration) -> Self {
        Self { nodes, faults, interval, next: first, asked: BTreeMap::new(), dropped: 0 }
    }

    /// The next node in turn that is not being asked.
    pub fn ask(&mut self) -> Option<usize> {
        let mut line = (self.next..self.next + self.nodes).map(|turn| turn % self.nodes);
        let node = line.find(|node| !self.asked.contains_key(node))?;
        self.asked.insert(node, 0);
        self.next = node + 1;
        Some(node)
    }

    pub fn on_end(&mut self, node: usize) {
        self.asked.remove(&node);
    }

    /// How long to wait before asking again. Once more than f nodes are slow, an honest one is.
    pub fn patience(&self) -> Duration {
        let honest = (self.asked.len() + self.dropped).saturating_sub(self.faults);
        let factor = READ_PATIENCE_FACTOR.saturating_pow(honest as u32);
        self.interval.saturating_mul(factor).min(READ_TIMEOUT)
    }

    /// The patience has run out. Given the bytes that each node has sent, returns those to stop reading.
    ///
    /// Of the answers that came at over half the best speed, the one that is furthest on is kept.
    pub fn on_stall(&mut self, received: impl Fn(usize) -> usize) -> Vec<usize> {
        let mut arriving = Vec::new();
        for (&node, checked) in &mut self.asked {
            let total = received(node);
            let gain = total - std::mem::replace(checked, total);
            if gain > 0 {
                arriving.push((total, gain, node));
            }
        }
        let best_gain = arriving.iter().map(|&(_, gain, _)| gain).max().unwrap_or(0);
        let kept = arriving.iter().filter(|&&(_, gain, _)| 2 * gain > best_gain).max().copied();
        arriving.retain(|&answer| Some(answer) != kept);
        let losers = Vec::from_iter(arriving.into_iter().map(|(_, _, node)| node));
        losers.iter().for_each(|&node| self.on_end(node));
        self.dropped += losers.len();
        losers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);
    const STEP_BYTES: usize = 6000;
    const TIMEOUT: Duration = Duration::from_secs(30);

    #[derive(Clone, Copy)]
    enum Lie {
        /// A byte every so many steps, for ever.
        Trickle(u32),
        /// A byte, and 1.9 s later the end.
        Junk,
        /// As fast as any node for a second, and then a byte every step.
        FastStart,
    }

    /// When an answer that takes `steps` of the link has arrived, if the first `liars` nodes lie.
    fn read(nodes: usize, (liars, lie): (usize, Lie), steps: usize) -> Option<Duration> {
        let mut race = Race::new(nodes, 0, (nodes - 1) / 3, Duration::from_millis(500));
        // By node: the answer's age in steps, and its bytes.
        let mut answers = BTreeMap::<usize, (u32, usize)>::new();
        let (mut now, mut ask_at) = (Duration::ZERO, Duration::ZERO);
        while now < TIMEOUT {
            if now >= ask_at {
                for loser in race.on_stall(|node| answers[&node].1) {
                    answers.remove(&loser);
                }
                answers.extend(race.ask().map(|node| (node, (0, 0))));
                ask_at = now + race.patience();
            }
            now += STEP;
            let is_fast = |node, age| node >= liars || (matches!(lie, Lie::FastStart) && age < 10);
            let sharers = answers.iter().filter(|&(&node, &(age, _))| is_fast(node, age)).count();
            for (&node, (age, bytes)) in &mut answers {
                *bytes += match lie {
                    _ if is_fast(node, *age) => STEP_BYTES / sharers,
                    Lie::Trickle(period) if *age % period != 0 => 0,
                    Lie::Junk if *age > 0 => 0,
                    _ => 1,
                };
                *age += 1;
                if node >= liars && *bytes >= steps * STEP_BYTES {
                    return Some(now);
                }
            }
            let has_ended = |&node: &usize, &mut (age, _): &mut (u32, usize)| {
                node < liars && matches!(lie, Lie::Junk) && age == 19
            };
            answers.extract_if(.., has_ended).for_each(|(node, _)| race.on_end(node));
        }
        None
    }

    #[test]
    fn copies_do_not_crowd_out_a_page_that_is_arriving() {
        assert_eq!(read(1, (0, Lie::Junk), 120), Some(Duration::from_secs(12)));
        for nodes in [4, 31, 100] {
            assert!(
                read(nodes, (0, Lie::Junk), 120).unwrap() <= Duration::from_secs(24),
                "{nodes}"
            );
        }
    }

    #[test]
    fn liars_that_trickle_time_out_no_page() {
        for nodes in [4, 31, 100] {
            for lie in [Lie::Trickle(20), Lie::Trickle(1), Lie::Junk, Lie::FastStart] {
                for steps in [1, 40] {
                    assert!(
                        read(nodes, ((nodes - 1) / 3, lie), steps).is_some(),
                        "{nodes}, {steps}"
                    );
                }
            }
        }
    }
}
