//! The verdict on waiting: in a calm network, f liars hold up neither the chain nor a payment for
//! longer than a bound.
//!
//! The first leaders are a row of liars, who behave until the network is under way. Their lies then cost
//! them their terms one after another, unless they stay inside the deadline, and an honest leader follows.

use std::{collections::BTreeMap, fmt, time::Duration};

use anyhow::{Result, ensure};
use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::IteratorRandom};
use tollway_protocol::{Rules, Version};

use super::plan::{Plan, Workload};
use crate::{
    check::Moment,
    lies::{Lie, Lie::*, Part},
};

/// The longest commit gap, and the longest wait of a funded transfer, with the time lost at lying gateways.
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
    &[Late],
    &[Postpone],
    &[Censor],
    &[JustInTime],
    &[FalseComplaints, Ambush, NoVotes],
    &[Postpone, FalseComplaints, NoVotes],
    &[DropAll],
    &[RefuseAll],
    &[JustInTime, DropSometimes, DelaySometimes, RefuseSometimes],
];

const VALIDATORS: usize = 31;
const LIARS_IN_A_ROW: usize = 5;

/// A forwarder avoids only the validators that have failed it, so `bury` is worse with more liars.
const VALIDATORS_FOR_BURY: usize = 49;

/// Each way, a message takes between half of this and all of it: 20 ms there and back, on average.
const LATENCY: Duration = Duration::from_micros(13_333);

/// By then every node has committed a block, so all that the liars do is judged.
const LIES_FROM: Duration = Duration::from_secs(3);

/// Enough for a flood of tiny batches to keep its lane at the limit.
const FLOOD_RATE: u32 = 150;

/// A calm network in which f validators lie.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Attack {
    /// With `--waiting`: the size of the network. The default is 31, or 49 for `bury`.
    #[arg(long, requires = "waiting")]
    pub validators: Option<usize>,
    /// With `--waiting`: how many liars lead in a row, from the first leader on. No other row is longer.
    /// The default is five, or all the liars if they are fewer.
    #[arg(long, requires = "waiting")]
    pub liars_in_a_row: Option<usize>,
    /// With `--waiting`: the lies to tell, in place of those that each seed would choose. Liars
    /// with no lie to tell as leaders stall.
    #[arg(long = "lie", requires = "waiting", value_delimiter = ',')]
    pub lies: Vec<Lie>,
}

impl Attack {
    pub fn check(&self) -> Result<()> {
        let liars = liars_among(self.validators.unwrap_or(VALIDATORS));
        ensure!(liars > 0, "it takes 4 validators for one to lie");
        let is_possible = self.liars_in_a_row.is_none_or(|row| (1..=liars).contains(&row));
        ensure!(is_possible, "a row has 1 to {liars} liars");
        Ok(())
    }

    pub fn plan(&self, seed: u64) -> Plan {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut lies = self.lies_of(seed, &mut rng);
        // Otherwise the first would lead well for the whole run, and no honest leader be attacked.
        if !lies.iter().any(|lie| lie.is_told_as_leader()) {
            lies.push(Stall);
        }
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
            lies_from: Some(LIES_FROM),
            flood_rate: FLOOD_RATE,
            version: Version::NEWEST,
            rules: Rules::default(),
            snapshot_interval: 32,
            retention: None,
            segment_heights: None,
            latency: LATENCY,
            workload: Workload {
                accounts: 300,
                rides: 10,
                hot_debits: 4,
                reads: 1,
                stunts: 1,
                fares: 0,
            },
            overload: None,
            notice_max: None,
            joiners: 0,
            has_second_signers: false,
            // Time for any row of liars to be evicted, and for the next leader to be attacked.
            storm: LIES_FROM + Duration::from_secs(validators as u64),
            episodes: Vec::new(),
            wait_max: Some(WAIT_MAX),
        };
        let turns = plan.leaders().zip(self.lying_turns(validators, &mut rng));
        plan.liars = turns.filter_map(|(leader, lies)| lies.then_some(leader)).collect();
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

    /// For each term of the first round of leaders, whether a liar leads.
    fn lying_turns(&self, validators: usize, rng: &mut ChaCha8Rng) -> Vec<bool> {
        let longest = self.liars_in_a_row.unwrap_or(LIARS_IN_A_ROW.min(liars_among(validators)));
        // The row of liars before each honest leader.
        let mut rows = vec![0; validators - liars_among(validators)];
        rows[0] = longest;
        for _ in longest..liars_among(validators) {
            let short = rows.iter_mut().filter(|row| **row < longest);
            *short.choose(rng).expect("there are more rows than liars") += 1;
        }
        rows.into_iter().flat_map(|row| std::iter::repeat_n(true, row).chain([false])).collect()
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
    pub certified_at: Option<Moment>,
}

/// The worst of a run, from when every honest node had committed a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waits {
    pub commit_gap: Duration,
    /// The longest wait of the payments that were certified, and their 99th percentile.
    pub payment: Duration,
    pub payment_p99: Duration,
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
        let payments: Vec<_> = self.payments.iter().filter(|it| it.offered_at >= start).collect();
        let wait = |paid: &&Payment| Some(paid.certified_at?.saturating_sub(paid.offered_at));
        let mut waits: Vec<_> = payments.iter().filter_map(wait).collect();
        waits.sort_unstable();
        let longest_but =
            |longer| Duration::from_micros(*waits.iter().nth_back(longer).unwrap_or(&0));
        Some(Waits {
            commit_gap: Duration::from_micros(gaps.max()?),
            payment: longest_but(0),
            payment_p99: longest_but(waits.len() / 100),
            payments: payments.len(),
            uncertified: payments.iter().filter(|it| it.certified_at.is_none()).count(),
        })
    }
}

impl Waits {
    pub fn are_within(&self, bound: Duration) -> bool {
        let longest = self.commit_gap.max(self.payment);
        longest <= bound && self.payments > 0 && self.uncertified == 0
    }
}

impl fmt::Display for Waits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { commit_gap, payment, payment_p99, payments, uncertified } = self;
        write!(
            formatter,
            "longest commit gap {commit_gap:.2?}, longest wait {payment:.2?} \
             (p99 {payment_p99:.2?}), \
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
    fn f_validators_lie_and_their_first_and_longest_row_is_the_one_asked_for() {
        for (seed, liars_in_a_row) in (0..20).zip((1..=10).cycle()) {
            let plan = Attack {
                validators: Some(31),
                liars_in_a_row: Some(liars_in_a_row),
                lies: Vec::new(),
            }
            .plan(seed);
            let honest = plan.leaders().take(62).map(|leader| !plan.liars.contains(&leader));
            let honest = Vec::from_iter(honest);
            let longest = honest.split(|&is_honest| is_honest).map(<[_]>::len).max();
            assert_eq!((plan.liars.len(), longest), (10, Some(liars_in_a_row)));
            assert_eq!(honest.iter().position(|&is_honest| is_honest), Some(liars_in_a_row));
        }
    }
}
