//! The verdict on waiting: in a calm network, f liars hold up neither the chain nor a payment for
//! longer than a bound.
//!
//! Leaders take turns in a fixed order, and a liar can use 1.5 s of its turn to order nothing. So
//! no bound holds for every order, and a plan says how many liars lead in a row.

use std::{collections::BTreeMap, fmt, time::Duration};

use anyhow::{Result, ensure};
use rand::{
    RngExt, SeedableRng,
    rngs::ChaCha8Rng,
    seq::{IndexedRandom, IteratorRandom},
};
use tollway_node::Leaders;
use tollway_protocol::Rules;

use super::{
    plan::{Plan, Workload},
    world::spec_of,
};
use crate::{
    check::Moment,
    lies::{Lie, Lie::*, Part},
};

/// The longest commit gap, and the longest wait of a funded transfer, less [`Payment::excused`].
pub const WAIT_MAX: Duration = Duration::from_secs(5);

/// The lies of the first seeds. Each later seed draws its own.
pub const ATTACKS: &[&[Lie]] = &[
    &[Bury],
    &[Scatter],
    &[SlowProposal],
    &[SlowQuorum],
    &[NoVotes, NoHoldings],
    &[SlowAnswers, BareQuorum, NoVotes],
    &[CrumbFlood, DenyHoldings],
    &[SlowQuorum, SlowProposal, BareQuorum, CrumbFlood],
    &[Scatter, CrumbFlood],
    &[SlowQuorum, SlowAnswers, BareQuorum],
    &[SlowQuorum, SlowAnswers, BareQuorum, CrumbFlood],
    &[Scatter, CrumbFlood, SlowAnswers],
];

const VALIDATORS: usize = 31;

/// A forwarder avoids only the validators that have failed it, so `bury` is worse with more liars.
const VALIDATORS_FOR_BURY: usize = 49;

/// Each way, a message takes between half of this and all of it: 20 ms there and back, on average.
const LATENCY: Duration = Duration::from_micros(13_333);

/// Enough for a flood of tiny batches to keep its lane at the limit.
const FLOOD_RATE: u32 = 150;

/// A calm network in which f validators lie.
#[derive(Clone, Debug, clap::Args)]
pub struct Attack {
    /// With `--waiting`: the size of the network. The default is 31, or 49 for `bury`.
    #[arg(long, requires = "waiting")]
    pub validators: Option<usize>,
    /// With `--waiting`: the longest row of liars in the leaders' order. There is at least one such.
    #[arg(long, requires = "waiting", default_value_t = Self::default().liars_in_a_row)]
    pub liars_in_a_row: usize,
    /// With `--waiting`: the lies to tell, in place of those that each seed would choose.
    #[arg(long = "lie", requires = "waiting", value_delimiter = ',')]
    pub lies: Vec<Lie>,
}

impl Default for Attack {
    fn default() -> Self {
        Self { validators: None, liars_in_a_row: 2, lies: Vec::new() }
    }
}

impl Attack {
    pub fn check(&self) -> Result<()> {
        let liars = liars_among(self.validators.unwrap_or(VALIDATORS));
        ensure!(liars > 0, "it takes 4 validators for one to lie");
        ensure!((1..=liars).contains(&self.liars_in_a_row), "a row has 1 to {liars} liars");
        Ok(())
    }

    pub fn plan(&self, seed: u64) -> Plan {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let lies = self.lies_of(seed, &mut rng);
        let is_burying = lies.contains(&Bury);
        let fewest = if is_burying { VALIDATORS_FOR_BURY } else { VALIDATORS };
        let validators = self.validators.unwrap_or(fewest);
        let mut plan = Plan {
            seed,
            validators,
            // Under so light a load validators seldom forward, and `bury` needs a node that does.
            has_follower: is_burying,
            twins: [].into(),
            liars: [].into(),
            lies,
            flood_rate: FLOOD_RATE,
            rules: Rules::default(),
            snapshot_interval: 32,
            retention: None,
            latency: LATENCY,
            workload: Workload { accounts: 300, rides: 10, hot_debits: 4, reads: 1, stunts: 1 },
            overload: None,
            // Every validator leads once in this time, even if each liar uses all of its turn.
            storm: Duration::from_secs(validators as u64),
            episodes: Vec::new(),
            wait_max: Some(WAIT_MAX),
        };
        let leaders = Leaders::new(&spec_of(&plan));
        let turns = self.lying_turns(validators, &mut rng);
        plan.liars = turns.into_iter().map(|turn| leaders.of(turn).index()).collect();
        plan
    }

    fn lies_of(&self, seed: u64, rng: &mut ChaCha8Rng) -> Vec<Lie> {
        if !self.lies.is_empty() {
            return self.lies.clone();
        }
        if let Some(lies) = ATTACKS.get(seed as usize) {
            return lies.to_vec();
        }
        // Lies to clients are told over HTTP, and most joint ones aim at cores or memory.
        let lies = Lie::all().iter().copied();
        let lies = lies.filter(|lie| !matches!(lie.part(), Part::Client | Part::Joint));
        let count = rng.random_range(1..=5);
        lies.sample(rng, count)
    }

    /// The views of one round of leaders in which a liar leads.
    fn lying_turns(&self, validators: usize, rng: &mut ChaCha8Rng) -> Vec<u64> {
        // The row of liars before each honest leader.
        let mut rows = vec![0; validators - liars_among(validators)];
        let indexes: Vec<_> = (0..rows.len()).collect();
        rows[*indexes.choose(rng).expect("most are honest")] = self.liars_in_a_row;
        for _ in self.liars_in_a_row..liars_among(validators) {
            let short = rows.iter_mut().filter(|row| **row < self.liars_in_a_row);
            *short.choose(rng).expect("there are more rows than liars") += 1;
        }
        let lies = rows.into_iter().flat_map(|row| std::iter::repeat_n(true, row).chain([false]));
        (0..).zip(lies).filter_map(|(turn, lies)| lies.then_some(turn)).collect()
    }
}

fn liars_among(validators: usize) -> usize {
    validators.saturating_sub(1) / 3
}

/// When blocks were committed and funded transfers were certified.
#[derive(Default)]
pub struct Timings {
    /// For each honest node, the moments at which its committed chain grew.
    pub commits: BTreeMap<usize, Vec<Moment>>,
    pub payments: Vec<Payment>,
    /// Those of each bulk client.
    pub bulk: Vec<Vec<Payment>>,
}

#[derive(Clone, Copy)]
pub struct Payment {
    /// When it was handed to its client.
    pub offered_at: Moment,
    /// The microseconds that it lost at lying gateways before it reached an honest one, up to a
    /// limit for each. The verdict does not count them.
    pub excused: Moment,
    pub certified_at: Option<Moment>,
}

/// The worst of a run, from when every honest node had committed a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waits {
    pub commit_gap: Duration,
    /// Of the payments that were certified: the whole wait, and the wait that the verdict counts.
    pub payment: Duration,
    pub payment_less_excused: Duration,
    pub payments: usize,
    pub uncertified: usize,
}

impl Timings {
    /// `None` if some honest node committed nothing.
    pub fn waits(&self, end: Moment) -> Option<Waits> {
        let firsts = self.commits.values().map(|commits| commits.first().copied());
        let start = firsts.collect::<Option<Vec<_>>>()?.into_iter().max()?;
        let gaps = self.commits.values().flat_map(|commits| {
            let nexts = commits[1..].iter().chain([&end]);
            commits.iter().zip(nexts).map(|(&commit, &next)| next.saturating_sub(commit.max(start)))
        });
        let is_judged = |payment: &&Payment| payment.offered_at + payment.excused >= start;
        let payments: Vec<_> = self.payments.iter().filter(is_judged).collect();
        let longest_wait = |since: fn(&Payment) -> Moment| {
            let wait = |paid: &&Payment| Some(paid.certified_at?.saturating_sub(since(paid)));
            Duration::from_micros(payments.iter().filter_map(wait).max().unwrap_or(0))
        };
        Some(Waits {
            commit_gap: Duration::from_micros(gaps.max()?),
            payment: longest_wait(|payment| payment.offered_at),
            payment_less_excused: longest_wait(|payment| payment.offered_at + payment.excused),
            payments: payments.len(),
            uncertified: payments.iter().filter(|it| it.certified_at.is_none()).count(),
        })
    }
}

impl Waits {
    pub fn are_within(&self, bound: Duration) -> bool {
        let longest = self.commit_gap.max(self.payment_less_excused);
        longest <= bound && self.payments > 0 && self.uncertified == 0
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { commit_gap, payment, payment_less_excused, payments, uncertified } = self;
        write!(
            formatter,
            "longest commit gap {commit_gap:.2?}, longest wait {payment:.2?} \
             ({payment_less_excused:.2?} without the time excused at lying gateways), \
             {uncertified} of {payments} payments never certified"
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Moment = 1_000_000;

    /// Each node's commits, each payment's offer and certificate, and the end, all in seconds.
    fn holds(commits: &[&[u64]], payments: &[(u64, Option<u64>)], end: u64) -> bool {
        let moments = |seconds: &&[u64]| seconds.iter().map(|second| second * SECOND).collect();
        let payment = |&(offered, certified): &(u64, Option<u64>)| Payment {
            offered_at: offered * SECOND,
            excused: 0,
            certified_at: certified.map(|second| second * SECOND),
        };
        let timings = Timings {
            commits: commits.iter().map(moments).enumerate().collect(),
            payments: payments.iter().map(payment).collect(),
            bulk: Vec::new(),
        };
        timings.waits(end * SECOND).is_some_and(|waits| waits.are_within(WAIT_MAX))
    }

    #[test]
    fn the_verdict_fails_for_one_long_gap_or_wait_and_for_an_empty_run() {
        let (steady, paid): (&[u64], _) = (&[2, 7, 12], (2, Some(7)));
        assert!(holds(&[steady, steady], &[paid], 17));
        assert!(holds(&[steady, steady], &[(1, None), paid], 17), "offered before the start");

        assert!(!holds(&[steady, &[2, 8, 12]], &[paid], 17), "a gap on one node");
        assert!(!holds(&[steady, steady], &[paid], 18), "a gap that never ends");
        assert!(!holds(&[steady, steady], &[paid, (6, Some(12))], 17), "a long wait");
        assert!(!holds(&[steady, steady], &[paid, (6, None)], 17), "no certificate");
        assert!(!holds(&[steady, &[]], &[paid], 17), "a node that never commits");
        assert!(!holds(&[steady, steady], &[], 17), "no payment");
    }

    #[test]
    fn the_whole_wait_is_printed_though_the_verdict_excuses_part_of_it() {
        let payment =
            Payment { offered_at: SECOND, excused: 8 * SECOND, certified_at: Some(11 * SECOND) };
        let commits = [(0, (1..12).map(|second| second * SECOND).collect())].into();
        let timings = Timings { commits, payments: vec![payment], bulk: Vec::new() };
        let waits = timings.waits(12 * SECOND).unwrap();
        assert!(waits.to_string().contains("longest wait 10.00s (2.00s without"), "{waits}");
    }

    #[test]
    fn f_validators_lie_and_their_longest_row_is_the_one_asked_for() {
        for (seed, liars_in_a_row) in (0..20).zip((1..=10).cycle()) {
            let plan = Attack { validators: Some(31), liars_in_a_row, lies: Vec::new() }.plan(seed);
            let leaders = Leaders::new(&spec_of(&plan));
            let honest: Vec<_> = (0..62).map(|view| plan.is_honest(leaders.of(view))).collect();
            let longest = honest.split(|&is_honest| is_honest).map(<[_]>::len).max();
            assert_eq!((plan.liars.len(), longest), (10, Some(liars_in_a_row)));
        }
    }
}
