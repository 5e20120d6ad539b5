//! Networks that are slow through no leader's fault: they keep committing, and soon stop evicting.

use std::time::Duration;

use tollway_core::term::Term;
use tollway_protocol::{Header, Rules, Timestamp};

use super::{
    Plan,
    plan::{Aim, Fault},
    run::run,
    start_time,
    tests::{between, calm_network},
    wires::Group,
};

const VALIDATORS: usize = 7;
const BEGINS_MS: u64 = 5000;
const ENDS_MS: u64 = 40_000;

fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

fn everyone() -> Group {
    (0..VALIDATORS).collect()
}

/// The blocks from just before a lasting fault until its end.
struct Blocks(Vec<Header>);

impl Blocks {
    fn under(seed: u64, rules: Rules, latency: Duration, fault: Option<Fault>) -> Self {
        let episodes = fault.into_iter().map(|fault| between(BEGINS_MS, ENDS_MS, fault)).collect();
        let (validators, storm) = (VALIDATORS, ms(ENDS_MS));
        let outcome =
            run(Plan { validators, latency, episodes, storm, ..calm_network(seed, rules) });
        assert_eq!(outcome.failures, [""; 0], "seed {seed}");
        let during = at(BEGINS_MS - 1000)..at(ENDS_MS);
        Self(outcome.headers.into_iter().filter(|header| during.contains(&header.time)).collect())
    }

    /// The terms that ended between blocks dated after `from_ms`.
    fn terms_ended(&self, from_ms: u64) -> u64 {
        let term = |header: &Header| Term::of(header.view).0;
        let first = self.0.iter().find(|header| header.time >= at(from_ms));
        term(self.0.last().unwrap()) - term(first.expect("blocks go on"))
    }

    fn longest_gap(&self) -> Duration {
        let times = Vec::from_iter(self.0.iter().map(|header| header.time).chain([at(ENDS_MS)]));
        times.array_windows().map(|[one, next]| next.since(*one)).max().unwrap()
    }
}

fn at(after_ms: u64) -> Timestamp {
    Timestamp::from(start_time() + ms(after_ms))
}

#[test]
fn a_healthy_network_with_round_trips_of_150_ms_evicts_nobody() {
    for seed in 0..3 {
        let blocks = Blocks::under(seed, Rules::default(), ms(75), None);
        assert_eq!((blocks.terms_ended(0), blocks.longest_gap()), (0, ms(500)), "seed {seed}");
    }
}

#[test]
fn a_network_that_suddenly_slows_keeps_committing_and_stops_evicting_within_ten_seconds() {
    let cases = [
        (3, Fault::SlowDisk { machines: everyone(), delay: ms(100) }),
        (3, Fault::SlowDisk { machines: everyone(), delay: ms(250) }),
        (3, Fault::Delay { least: ms(200), most: ms(250) }),
        (3, Fault::SlowExecution { machines: everyone(), delay: ms(900) }),
        (1, Fault::SlowExecution { machines: everyone(), delay: ms(900) }),
        (0, Fault::SlowExecution { machines: everyone(), delay: ms(400) }),
    ];
    for (seed, (k, fault)) in (0..).zip(cases) {
        let case = format!("k = {k}, {fault:?}");
        let blocks = Blocks::under(seed, Rules { k, ..Rules::default() }, ms(10), Some(fault));
        assert_eq!(blocks.terms_ended(BEGINS_MS + 10_000), 0, "{case}");
        assert!(blocks.longest_gap() < ms(4000), "{case}: {:?}", blocks.longest_gap());
    }
}

/// This pins two things about the engine: that its voter's timer can be cut short, and that it then
/// votes to end the term. Its own timeout would take 2 s. An alarm that rang on into the next term
/// would end that too.
#[test]
fn a_leader_that_stops_is_replaced_within_a_second_and_its_successor_stays() {
    for seed in 0..4 {
        let pause = Fault::Pause(Aim::NextLeader);
        let blocks = Blocks::under(seed, Rules::default(), ms(10), Some(pause));
        assert_eq!(blocks.terms_ended(0), 1, "seed {seed}");
        assert!(blocks.longest_gap() < ms(1000), "seed {seed}: {:?}", blocks.longest_gap());
    }
}
