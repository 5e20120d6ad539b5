//! Bulk clients that offer several times what blocks can hold, and the verdicts on who is served.

use std::{fmt, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};
use tollway_protocol::Rules;

use super::{
    plan::{Plan, Span},
    start_time,
    waiting::Payment,
    world::Record,
};
use crate::check::{Moment, moment};

/// The longest wait of a light client, in block intervals: one for the batches that were cut before
/// its transfer came, one for its own block, and one for that block to commit.
const LIGHT_WAIT_BLOCKS: u32 = 3;

/// How many blocks the beginning of an overload lasts, in which offers of room can be stale.
const ONSET_BLOCKS: u32 = 2;

/// Shares are measured from this many blocks after the overload begins, when every queue is full.
const SETTLING_BLOCKS: u32 = 3;

/// The least part of its equal share that a bulk client gets.
const SHARE_MIN: f64 = 0.8;

/// The least part of the blocks' room that is used meanwhile.
const FILL_MIN: f64 = 0.9;

/// How many blocks a client's worst wait may exceed that of first in, first out. Gateways queue a
/// few blocks of its transfers, and do not know what the others hold.
const REORDERING_BLOCKS: u32 = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Overload {
    #[serde(with = "Span")]
    pub during: Range<Duration>,
    pub clients: Vec<Bulk>,
}

/// A client with one connection to each node, which offers more than its share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bulk {
    pub address: u64,
    /// The accounts that it pays from in turn. One alone is a hot sender.
    pub senders: u32,
    /// Transfers in each block interval.
    pub rate: u32,
}

/// How a run served its clients under overload. A figure that the plan does not owe is left out.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Service {
    /// The worst of the light clients, from when the network was whole until the backlog was gone.
    pub light_wait: Option<Wait>,
    /// The same, leaving out what was offered as the overload began.
    later_light_wait: Option<Wait>,
    /// The part of the blocks' room that was used while every bulk client had a backlog.
    fill: Option<f64>,
    bulk: Vec<BulkService>,
    /// Of all bulk clients together, whatever the faults and lies. No verdict rests on it.
    pub backlog: Option<Backlog>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Backlog {
    pub mean_wait: Wait,
    pub p99_wait: Wait,
    pub worst_wait: Wait,
    /// The worst wait if the same certificates had gone to the transfers oldest first.
    pub fifo_wait: Wait,
    /// Of the last eighth that were offered, which shows whether the backlog had gone.
    pub last_p99_wait: Wait,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct BulkService {
    /// What it got, over its equal share.
    share: f64,
    worst_wait: Wait,
    /// What that would be if the places that it got had gone to its transfers oldest first.
    fifo_wait: Wait,
}

/// In block intervals. It is infinite for a transfer that was never certified.
type Wait = f64;

impl Overload {
    /// The part of the network that a client is owed: addresses share equally, and then the
    /// connections of each.
    fn share_of(&self, client: &Bulk) -> f64 {
        let mut addresses: Vec<_> = self.clients.iter().map(|it| it.address).collect();
        let connections = addresses.iter().filter(|&&address| address == client.address).count();
        addresses.sort_unstable();
        addresses.dedup();
        1.0 / (addresses.len() * connections) as f64
    }

    /// For each client, whether a network without liars carries its rate, so that P6 is owed to it: all
    /// the clients' transfers fit in the blocks, or its own fit in its share.
    pub fn is_carried(&self, rules: &Rules) -> Vec<bool> {
        let room = f64::from(rules.block_transfers_max) * FILL_MIN;
        let all: u32 = self.clients.iter().map(|client| client.rate).sum();
        let is_carried = |client: &Bulk| {
            f64::from(all) <= room
                || f64::from(client.rate) <= room * self.share_of(client) * SHARE_MIN
        };
        self.clients.iter().map(is_carried).collect()
    }

    /// Liars can delay anyone, so with them only the checker's verdict on starving applies. And
    /// faults leave clients using different nodes, so shares are owed only where there were none.
    pub fn service(&self, plan: &Plan, Record { history, timings, .. }: &Record) -> Service {
        let interval = plan.rules.block_interval();
        let (mut service, is_faultless) = (Service::default(), plan.episodes.is_empty());
        service.backlog = Backlog::of(&timings.bulk.concat(), interval);
        if !history.liars.is_empty() {
            return service;
        }
        let calm = history.diaries[0].calm.first().filter(|_| !is_faultless);
        let from = moment(self.during.start).max(calm.map_or(0, |calm| calm.start));
        let drained = timings.bulk.iter().flatten().filter_map(|it| it.certified_at).max();
        let span = from..drained.unwrap_or(Moment::MAX);
        let light = timings.payments.iter().filter(|it| span.contains(&it.offered_at));
        service.light_wait = light.clone().map(|it| wait(it, interval)).reduce(f64::max);
        let onset_end = moment(self.during.start + interval * ONSET_BLOCKS);
        let later = light.filter(|it| it.offered_at >= onset_end);
        service.later_light_wait = later.map(|it| wait(it, interval)).reduce(f64::max);
        if !is_faultless {
            return service;
        }

        let settling = interval * SETTLING_BLOCKS;
        let (start, end) = (self.during.start + settling, self.during.end + settling);
        let times = (start_time() + start).into()..(start_time() + end).into();
        let blocks = history.ledger.iter().filter(|block| times.contains(&block.header.time));
        let ordered: u32 = blocks.map(|block| block.header.transfers).sum();
        let room = (end - start).div_duration_f64(interval) * plan.rules.block_transfers_max as f64;
        service.fill = Some(f64::from(ordered) / room);
        service.bulk = self.bulk_service(&timings.bulk, moment(start)..moment(end), interval);
        service
    }

    fn bulk_service(
        &self,
        payments: &[Vec<Payment>],
        contended: Range<Moment>,
        interval: Duration,
    ) -> Vec<BulkService> {
        let got = |payments: &Vec<Payment>| {
            let certified = payments.iter().filter_map(|payment| payment.certified_at);
            certified.filter(|at| contended.contains(at)).count() as f64
        };
        let worst = |payments: &[Payment]| {
            payments.iter().map(|payment| wait(payment, interval)).fold(0.0, f64::max)
        };
        let all: f64 = payments.iter().map(got).sum();
        let service = |(client, payments)| BulkService {
            share: got(payments) / (all.max(1.0) * self.share_of(client)),
            worst_wait: worst(payments),
            fifo_wait: worst(&oldest_first(payments)),
        };
        self.clients.iter().zip(payments).map(service).collect()
    }
}

impl Backlog {
    fn of(payments: &[Payment], interval: Duration) -> Option<Self> {
        let sorted = |payments: &[Payment]| {
            let mut waits = Vec::from_iter(payments.iter().map(|payment| wait(payment, interval)));
            waits.sort_by(f64::total_cmp);
            waits
        };
        let mut by_offer = payments.to_vec();
        by_offer.sort_by_key(|payment| payment.offered_at);
        let (waits, last_waits) = (sorted(payments), sorted(&by_offer[payments.len() * 7 / 8..]));
        Some(Self {
            worst_wait: *waits.last()?,
            fifo_wait: *sorted(&oldest_first(payments)).last()?,
            mean_wait: waits.iter().sum::<f64>() / waits.len() as f64,
            p99_wait: waits[waits.len() * 99 / 100],
            last_p99_wait: last_waits[last_waits.len() * 99 / 100],
        })
    }
}

fn wait(payment: &Payment, interval: Duration) -> Wait {
    let wait = |at: Moment| at.saturating_sub(payment.offered_at) as f64 / moment(interval) as f64;
    payment.certified_at.map_or(f64::INFINITY, wait)
}

/// The same certificates, dealt out in the order of the offers.
fn oldest_first(payments: &[Payment]) -> Vec<Payment> {
    let mut offers: Vec<_> = payments.iter().map(|payment| payment.offered_at).collect();
    let mut certificates: Vec<_> = payments.iter().filter_map(|it| it.certified_at).collect();
    offers.sort_unstable();
    certificates.sort_unstable();
    let payment = |(offered_at, at)| Payment { offered_at, certified_at: Some(at) };
    offers.into_iter().zip(certificates).map(payment).collect()
}

impl Service {
    /// The verdicts that it breaks.
    pub fn failures(&self) -> Vec<String> {
        let is_in_order =
            |it: &BulkService| it.worst_wait <= it.fifo_wait + REORDERING_BLOCKS as f64;
        let verdicts = [
            (
                "a light client is served promptly",
                self.light_wait.map_or(self.bulk.is_empty(), |it| it <= LIGHT_WAIT_BLOCKS as f64),
            ),
            ("blocks are full", self.fill.is_none_or(|fill| fill >= FILL_MIN)),
            ("bulk clients get equal shares", self.bulk.iter().all(|it| it.share >= SHARE_MIN)),
            ("a backlog drains oldest first", self.bulk.iter().all(is_in_order)),
        ];
        let broken = verdicts.into_iter().filter(|(_, holds)| !holds);
        broken.map(|(verdict, _)| format!("under overload {verdict}: {self}")).collect()
    }

    /// The same service, as if no light client had come while the overload began.
    pub fn after_onset(&self) -> Self {
        Self { light_wait: self.later_light_wait, ..self.clone() }
    }

    /// The rare paths that it shows.
    pub fn events(&self) -> [(&'static str, u64); 2] {
        let is_faultless = !self.bulk.is_empty();
        let is_after_faults = !is_faultless && self.light_wait.is_some();
        [
            ("overload_judged_without_faults", is_faultless.into()),
            ("overload_judged_after_faults", is_after_faults.into()),
        ]
    }
}

impl fmt::Display for Service {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.light_wait {
            Some(wait) => write!(formatter, "light clients waited up to {wait:.1} blocks")?,
            None => write!(formatter, "no light client was timed")?,
        }
        if let Some(fill) = self.fill {
            write!(formatter, ", blocks were {:.0}% full", 100.0 * fill)?;
        }
        if let Some(Backlog { mean_wait, p99_wait, worst_wait, fifo_wait, last_p99_wait }) =
            self.backlog
        {
            write!(
                formatter,
                "; bulk waits: mean {mean_wait:.1}, p99 {p99_wait:.1} ({last_p99_wait:.1} at the end), "
            )?;
            write!(formatter, "worst {worst_wait:.1} (FIFO {fifo_wait:.1})")?;
        }
        self.bulk.iter().try_for_each(|BulkService { share, worst_wait, fifo_wait }| {
            write!(formatter, "; share {share:.2}, wait {worst_wait:.1} (FIFO {fifo_wait:.1})")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BLOCK: Duration = Duration::from_micros(1);

    /// Two offers in each of the first ten blocks. `certified_at` gives the block of each by number.
    fn payments(certified_at: impl Fn(u64) -> Option<u64>) -> Vec<Payment> {
        (0..20).map(|n| Payment { offered_at: n / 2, certified_at: certified_at(n) }).collect()
    }

    /// The verdicts that are broken, without their figures.
    fn broken(service: Service) -> Vec<String> {
        let verdict = |failure: &String| failure.split(':').next().unwrap().to_owned();
        service.failures().iter().map(verdict).collect()
    }

    fn served(addresses: &[u64], payments: &[Vec<Payment>]) -> Service {
        let clients = addresses.iter().map(|&address| Bulk { address, senders: 1, rate: 2 });
        let overload = Overload { during: Duration::ZERO..BLOCK * 10, clients: clients.collect() };
        let bulk = overload.bulk_service(payments, 0..10, BLOCK);
        let (light_wait, later_light_wait) = (Some(3.0), Some(3.0));
        Service { light_wait, later_light_wait, fill: Some(0.9), bulk, backlog: None }
    }

    #[test]
    fn a_bulk_client_is_owed_a_place_if_its_rate_fits_beside_the_others_or_in_its_share() {
        let rules = Rules { block_transfers_max: 1000, ..Rules::default() };
        for (rates, expected) in
            [([800, 100], [true, true]), ([5000, 300], [false, true]), ([750, 750], [false, false])]
        {
            let clients =
                (0..).zip(rates).map(|(address, rate)| Bulk { address, senders: 1, rate });
            let overload = Overload { during: Duration::ZERO..BLOCK, clients: clients.collect() };
            assert_eq!(overload.is_carried(&rules), expected, "{rates:?}");
        }
    }

    #[test]
    fn each_verdict_fails_for_its_own_fault_alone() {
        let (steady, fast) = (payments(Some), payments(|n| Some(n / 2)));
        let fair = served(&[0, 1], &[steady.clone(), steady.clone()]);
        let shared = served(&[0, 0, 1], &[steady.clone(), steady.clone(), fast.clone()]);
        assert_eq!([broken(fair.clone()), broken(shared)], [[""; 0]; 2]);

        let oldest_last = payments(|n| Some(if n == 0 { 19 } else { n - 1 }));
        let one_lost = payments(|n| (n < 19).then_some(n));
        let cases = [
            (
                Service { light_wait: Some(3.1), ..fair.clone() },
                "a light client is served promptly",
            ),
            (Service { light_wait: None, ..fair.clone() }, "a light client is served promptly"),
            (Service { fill: Some(0.89), ..fair }, "blocks are full"),
            (served(&[0, 1], &[steady.clone(), fast]), "bulk clients get equal shares"),
            (served(&[0, 0, 1], &vec![steady.clone(); 3]), "bulk clients get equal shares"),
            (served(&[0, 1], &[steady.clone(), oldest_last]), "a backlog drains oldest first"),
            (served(&[0, 1], &[steady, one_lost]), "a backlog drains oldest first"),
        ];
        for (service, verdict) in cases {
            assert_eq!(broken(service), [format!("under overload {verdict}")]);
        }
    }
}
