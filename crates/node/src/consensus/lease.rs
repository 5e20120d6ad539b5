//! Tells a gateway, without making a submission wait, that its node is in touch with a quorum and
//! how far that quorum has got.
//!
//! The node keeps asking every validator for its highest committed block. An answer shows that
//! messages get through both ways, and it counts for one term from when the question *left*, by the
//! monotonic clock. So neither a late answer nor a pause can stretch it. The lease is held while a
//! quorum's answers count.
//!
//! It rests on no block being committed, so leaders that stall do not end it. The honest validators
//! alone are a quorum, so liars cannot end it either. For the same reason it asks for committed
//! heights, where a read asks for votes: leaders can have votes run ahead of every node's chain.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tollway_core::chain::Chain;
use tollway_protocol::{ChainSpec, Height};

use super::Consensus;
use crate::{
    Host, limits,
    p2p::{PeerId, Peers, Request, Response},
};

#[derive(Clone)]
pub struct Lease {
    host: Host,
    peers: Peers,
    term: Duration,
    answers: Arc<Mutex<Answers>>,
}

impl Lease {
    pub fn new(host: Host, peers: Peers, network: &ChainSpec) -> Self {
        let rules = network.rules();
        let term = (rules.block_interval() * rules.k as u32).max(limits::LEASE_TERM_MIN);
        let latest = vec![None; network.validators().len()];
        let answers = Answers { quorum: network.quorum(), term, latest };
        Self { host, peers, term, answers: Arc::new(Mutex::new(answers)) }
    }

    /// The lowest height that a quorum had not gone beyond when last asked. A liar can raise it only
    /// while some honest validator's answer does not count. `None` if this node is out of touch with
    /// a quorum.
    pub fn quorum_height(&self) -> Option<Height> {
        self.answers.lock().quorum_height(self.host.clock())
    }

    /// Asks every other validator once. `own` is this node's answer, which counts if it is one.
    async fn renew(self, own: Option<Height>) {
        let (peers, asked_at) = (&self.peers, self.host.clock());
        let ask = |peer| async move {
            if peer == peers.me() {
                return Some((peer, own?));
            }
            match peers.ask(peer, Request::Committed, self.term).await? {
                Response::Committed(height) => Some((peer, height)),
                _ => None,
            }
        };
        let mut answers: FuturesUnordered<_> = peers.validators().map(ask).collect();
        while let Some(answer) = answers.next().await {
            if let Some((peer, height)) = answer {
                self.answers.lock().record(peer, Answer { asked_at, height });
            }
        }
    }
}

impl Consensus {
    /// Rounds overlap, so that a validator that never answers delays no later one.
    pub async fn keep_lease(self) {
        let Self { host, lease, chain, .. } = &self;
        loop {
            chain.until(Chain::is_current).await;
            host.spawn("lease", lease.clone().renew(self.committed_answer()));
            host.sleep(lease.term / limits::LEASE_ROUNDS_A_TERM).await;
        }
    }

    /// A validator that has yet to join, or has halted, is no part of a quorum and has no answer.
    pub fn committed_answer(&self) -> Option<Height> {
        self.freshness.answer().filter(|_| !self.is_halted()).map(|_| self.ordered_height())
    }
}

#[derive(Clone, Copy)]
struct Answer {
    asked_at: SystemTime,
    height: Height,
}

struct Answers {
    quorum: usize,
    term: Duration,
    /// By validator.
    latest: Vec<Option<Answer>>,
}

impl Answers {
    fn record(&mut self, validator: PeerId, answer: Answer) {
        let latest = &mut self.latest[validator.index()];
        if latest.is_none_or(|latest| latest.asked_at < answer.asked_at) {
            *latest = Some(answer);
        }
    }

    fn quorum_height(&self, now: SystemTime) -> Option<Height> {
        let counted = self.latest.iter().flatten().filter(|it| now < it.asked_at + self.term);
        let mut heights: Vec<_> = counted.map(|answer| answer.height).collect();
        (heights.len() >= self.quorum).then(|| *heights.select_nth_unstable(self.quorum - 1).1)
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;
    use crate::testbed::{ME, Testbed};

    fn at(ms: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_millis(ms)
    }

    #[test]
    fn the_lease_is_held_while_a_quorum_has_answered_questions_of_the_last_term() {
        const HIGH: u64 = u64::MAX;
        // Each answer is a validator, when it was asked and its height. The time is 2,000.
        type Heard<'a> = &'a [(u16, u64, u64)];
        let cases: [(&str, Heard, Option<u64>); 9] = [
            ("just started", &[], None),
            ("one down", &[(0, 1900, 50), (1, 1900, 51), (2, 1900, 50)], Some(51)),
            ("one peer of three", &[(0, 1900, 50), (1, 1900, 50)], None),
            ("one peer, twice", &[(0, 1900, 50), (1, 1500, 50), (1, 1900, 50)], None),
            ("about to end", &[(0, 1900, 50), (1, 1900, 50), (2, 1001, 49)], Some(50)),
            ("ended", &[(0, 1900, 50), (1, 1900, 50), (2, 1000, 49)], None),
            ("overtaken", &[(0, 1900, 5), (1, 1900, 5), (2, 1900, 5), (2, 900, 4)], Some(5)),
            ("a high liar", &[(0, 1900, 5), (1, 1900, 5), (2, 1900, HIGH), (3, 1500, 4)], Some(5)),
            ("a low liar", &[(0, 1900, 1), (1, 1900, 0), (2, 1900, 50), (3, 1900, 50)], Some(50)),
        ];
        for (case, heard, expected) in cases {
            let mut answers =
                Answers { quorum: 3, term: Duration::from_secs(1), latest: vec![None; 4] };
            for &(validator, ms, height) in heard {
                let answer = Answer { asked_at: at(ms), height: Height(height) };
                answers.record(PeerId(validator), answer);
            }
            assert_eq!(answers.quorum_height(at(2000)), expected.map(Height), "{case}");
        }
    }

    #[test]
    fn a_term_is_k_intervals_or_a_second_and_runs_from_the_question() {
        for (k, term_ms) in [(0, 1000), (3, 1500)] {
            Testbed::run(4, k, async |bed| {
                let host = bed.host.clone();
                let peers = bed.peers(move |_, _| {
                    let delay = host.sleep(Duration::from_millis(800));
                    async move {
                        delay.await;
                        Some(Response::Committed(Height(7)))
                    }
                });
                let lease = Lease::new(bed.host.clone(), peers, &bed.network);
                let end = bed.host.sleep(Duration::from_millis(term_ms));
                let just_before = bed.host.sleep(Duration::from_millis(term_ms - 20));
                lease.clone().renew(Some(Height(7))).await;
                just_before.await;
                assert_eq!(lease.quorum_height(), Some(Height(7)));
                end.await;
                assert_eq!(lease.quorum_height(), None);
            });
        }
    }

    #[test]
    fn only_a_validator_counts_itself() {
        for (me, expected) in [(ME, Some(Height(7))), (PeerId(4), None)] {
            Testbed::run(4, 3, async |bed| {
                let peers = bed.peers_of(me, |peer, _| {
                    ready((peer.0 > 1).then_some(Response::Committed(Height(7))))
                });
                let lease = Lease::new(bed.host.clone(), peers, &bed.network);
                let round = lease.clone().renew(Some(Height(7)));
                bed.host.timeout(Duration::from_millis(100), round).await;
                assert_eq!(lease.quorum_height(), expected);
            });
        }
    }
}
