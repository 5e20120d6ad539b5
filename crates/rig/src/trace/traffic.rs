//! A city's rush hour, drawn from a seed.
//!
//! A top-up service pays riders. Riders pay fares to one collector, singly or through gates that
//! submit in bulk, and buy from shops. Most appear once, some come back, and some hold nothing
//! until they are topped up. Every honest row is funded. Junk, if asked for, comes on top.

use std::{collections::VecDeque, ops::Range};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};

use super::{Kind, Plan, Row, Terms};
use crate::funding::Funding;

const COLLECTOR: u32 = 1;
const SERVICE: u32 = 2;
const FIRST_SHOP: u32 = 3;

/// Enough that a small network's riders, who must come back again and again, stay funded.
const RIDER_BALANCE: u64 = 100_000_000;
const SERVICE_BALANCE: u64 = 1 << 50;
const FARE: Range<u64> = 150..450;
const PURCHASE: Range<u64> = 100..3000;
const TOP_UP: Range<u64> = 1000..5000;
const FEE_LIMIT: Range<u64> = 1..4;

/// 4,000 debits in a block of 500 ms.
const TOP_UPS_A_SECOND: u32 = 8000;
const TOP_UP_SHARE_MAX: f64 = 0.3;
/// Of top-ups, those to a rider who has nothing, and travels once the money has surely arrived.
const FIRST_TOP_UP_SHARE: f64 = 0.1;
const FIRST_FARE_DELAY_US: u64 = 4_000_000;
/// Of riders' transfers, those that reach the ledger through a gate's back end.
const BULK_SHARE: f64 = 0.2;
const BULK_ROWS: Range<u32> = 10..91;
const BULK_ROWS_MEAN: f64 = 50.0;
/// Of riders' other transfers, those that are fares.
const FARE_SHARE: f64 = 0.45;
const RETURNING_SHARE: f64 = 0.1;
/// Of forgeries, those that run ahead of the real transfer to spoil its id.
const SHADOW_SHARE: f64 = 0.1;
/// How many gateways a race goes through, unless the traffic says otherwise.
const RACE_GATEWAYS: u32 = 16;
const REMEMBERED_ROWS: usize = 1 << 18;
/// The rate is taken as constant for this long.
const STEP_US: u64 = 1000;

#[derive(Clone, Debug, Serialize, Deserialize, clap::Args)]
pub struct Traffic {
    /// Accounts in the network.
    #[arg(long, default_value_t = 12_000_000, value_parser = clap::value_parser!(u32).range(100..))]
    pub accounts: u32,
    /// Honest transfers a second.
    #[arg(long, default_value_t = 90_000)]
    pub rate: u32,
    #[arg(long, default_value_t = 60)]
    pub seconds: u32,
    /// Ramps and plateaus instead of one rate, such as 10:0-90000,60:90000,5:270000.
    #[arg(long, conflicts_with_all = ["rate", "seconds"])]
    pub plan: Option<Plan>,
    /// How many of those each second are the top-up service's, up to 30% of the rate.
    #[arg(long, default_value_t = TOP_UPS_A_SECOND)]
    #[serde(default = "usual_top_ups")]
    pub top_ups: u32,
    /// Junk transfers a second.
    #[arg(long, default_value_t = 0)]
    pub junk: u32,
    /// The kinds of junk, which come in equal parts.
    #[arg(long, value_delimiter = ',', default_value = "replayed,unfunded,forged")]
    pub junk_kinds: Vec<JunkKind>,
    /// The gateways that a race of `copies` or `overspends` goes through. Each counts towards --junk.
    #[arg(long, default_value_t = RACE_GATEWAYS, value_parser = clap::value_parser!(u32).range(2..))]
    pub race_gateways: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum JunkKind {
    Replayed,
    Unfunded,
    Forged,
    /// Funded, each from another rider, and expiring just before a block could hold it.
    Expiring,
    /// One funded transfer, sent to many gateways at once.
    Copies,
    /// A transfer for each of many gateways at once, from a sender that can pay only one of them.
    Overspends,
}

fn usual_top_ups() -> u32 {
    TOP_UPS_A_SECOND
}

impl Traffic {
    pub fn steady(accounts: u32, rate: u32, seconds: u32) -> Self {
        let junk_kinds = vec![JunkKind::Replayed, JunkKind::Unfunded, JunkKind::Forged];
        let race_gateways = RACE_GATEWAYS;
        let (plan, top_ups) = (None, TOP_UPS_A_SECOND);
        Self { accounts, rate, seconds, plan, top_ups, junk: 0, junk_kinds, race_gateways, seed: 1 }
    }

    /// Depends on the number of accounts alone, so one network serves any traffic of its size.
    pub fn funding(&self) -> Funding {
        let City { newcomers, penniless, .. } = City::of(self.accounts);
        Funding::uniform(self.accounts, RIDER_BALANCE)
            .with(0, FIRST_SHOP, 0)
            .with(SERVICE, 1, SERVICE_BALANCE)
            .with(newcomers.start, penniless.end - newcomers.start, 0)
    }

    pub fn length_seconds(&self) -> u32 {
        self.plan.as_ref().map_or(self.seconds, Plan::seconds)
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> + use<> {
        Generator {
            plan: self.plan.clone().unwrap_or_else(|| Plan::steady(self.seconds, self.rate)),
            top_up_rate: self.top_ups.into(),
            junk_rate: self.junk.into(),
            junk_kinds: self.junk_kinds.clone(),
            race_gateways: self.race_gateways,
            overspend_races: 0,
            city: City::of(self.accounts),
            random: Xoshiro256PlusPlus::seed_from_u64(self.seed),
            now_us: 0.0,
            due: VecDeque::new(),
            topped_up: VecDeque::new(),
            shadowed: None,
            recent: VecDeque::new(),
        }
    }
}

struct City {
    shops: Range<u32>,
    riders: Range<u32>,
    /// Funded like riders. They only overspend, so that no honest row loses its funds.
    racers: Range<u32>,
    /// Start with nothing, and get topped up.
    newcomers: Range<u32>,
    /// Never have anything.
    penniless: Range<u32>,
}

impl City {
    fn of(accounts: u32) -> Self {
        let first_rider = FIRST_SHOP + accounts.div_ceil(1000);
        let first_racer = accounts / 100 * 93;
        let (first_newcomer, first_penniless) = (accounts / 100 * 94, accounts / 100 * 98);
        Self {
            shops: FIRST_SHOP..first_rider,
            riders: first_rider..first_racer,
            racers: first_racer..first_newcomer,
            newcomers: first_newcomer..first_penniless,
            penniless: first_penniless..accounts,
        }
    }
}

#[derive(Clone, Copy)]
enum Arrival {
    TopUp,
    Single,
    Bulk,
    Junk,
}

struct Generator {
    plan: Plan,
    top_up_rate: f64,
    junk_rate: f64,
    junk_kinds: Vec<JunkKind>,
    race_gateways: u32,
    overspend_races: u32,
    city: City,
    random: Xoshiro256PlusPlus,
    now_us: f64,
    /// The rows of the last arrival that are still to come.
    due: VecDeque<(Terms, Kind)>,
    /// Newcomers yet to pay their first fare, each with the time from which they will.
    topped_up: VecDeque<(u64, u32)>,
    /// A fare that was forged, and is still to be paid.
    shadowed: Option<Terms>,
    /// Riders' latest transfers.
    recent: VecDeque<Terms>,
}

impl Iterator for Generator {
    type Item = Row;

    fn next(&mut self) -> Option<Row> {
        while self.due.is_empty() {
            match self.next_arrival()? {
                Arrival::TopUp => self.pay(Self::top_up),
                Arrival::Single => self.pay(Self::single),
                Arrival::Bulk => {
                    (0..self.random.random_range(BULK_ROWS)).for_each(|_| self.pay(Self::fare));
                }
                Arrival::Junk => self.junk(),
            }
        }
        let (terms, kind) = self.due.pop_front()?;
        Some(Row { at_us: self.now_us as u64, terms, kind })
    }
}

impl Generator {
    /// Moves the clock to the next arrival of four Poisson processes.
    fn next_arrival(&mut self) -> Option<Arrival> {
        loop {
            let rate = self.plan.rate_at(self.now_us as u64)?;
            let top_ups = self.top_up_rate.min(rate * TOP_UP_SHARE_MAX);
            let rates = [
                (Arrival::Single, (rate - top_ups) * (1.0 - BULK_SHARE)),
                (Arrival::TopUp, top_ups),
                (Arrival::Bulk, (rate - top_ups) * BULK_SHARE / BULK_ROWS_MEAN),
                (Arrival::Junk, self.junk_rate),
            ];
            let total: f64 = rates.iter().map(|(_, rate)| rate).sum();
            let gap_us = -self.random.random::<f64>().ln() / total * 1e6;
            let step_end_us = ((self.now_us as u64 / STEP_US + 1) * STEP_US) as f64;
            self.now_us = step_end_us.min(self.now_us + gap_us);
            if self.now_us < step_end_us {
                let mut draw = self.random.random::<f64>() * total;
                for (arrival, rate) in rates {
                    draw -= rate;
                    if draw < 0.0 {
                        return Some(arrival);
                    }
                }
            }
        }
    }

    fn pay(&mut self, draw: fn(&mut Self) -> Terms) {
        let terms = draw(self);
        self.due.push_back((terms, Kind::Pay));
    }

    fn top_up(&mut self) -> Terms {
        let rider = if self.random.random_bool(FIRST_TOP_UP_SHARE) {
            let newcomer = self.random.random_range(self.city.newcomers.clone());
            self.topped_up.push_back((self.now_us as u64 + FIRST_FARE_DELAY_US, newcomer));
            newcomer
        } else {
            self.random.random_range(self.city.riders.clone())
        };
        self.terms(SERVICE, rider, TOP_UP)
    }

    fn single(&mut self) -> Terms {
        let now_us = self.now_us as u64;
        if let Some(fare) = self.shadowed.take() {
            fare
        } else if let Some((_, newcomer)) = self.topped_up.pop_front_if(|(at, _)| *at <= now_us) {
            self.terms(newcomer, COLLECTOR, FARE)
        } else if self.random.random_bool(FARE_SHARE) {
            self.fare()
        } else {
            let shop = self.random.random_range(self.city.shops.clone());
            self.rider_pays(shop, PURCHASE)
        }
    }

    fn fare(&mut self) -> Terms {
        self.rider_pays(COLLECTOR, FARE)
    }

    fn rider_pays(&mut self, payee: u32, amounts: Range<u64>) -> Terms {
        let returning = self.random.random_bool(RETURNING_SHARE).then(|| self.recall()).flatten();
        let rider = match returning {
            Some(earlier) => earlier.from.0,
            None => self.random.random_range(self.city.riders.clone()),
        };
        let terms = self.terms(rider, payee, amounts);
        if self.recent.len() == REMEMBERED_ROWS {
            self.recent.pop_front();
        }
        self.recent.push_back(terms);
        terms
    }

    fn junk(&mut self) {
        let drawn = self.random.random_range(0..self.junk_kinds.len() as u32);
        let row = match (self.junk_kinds[drawn as usize], self.recall()) {
            (JunkKind::Copies, _) => return self.race(Self::raced_fare, Kind::Repeat),
            (JunkKind::Overspends, _) => return self.race(Self::half_a_balance, Kind::Raced),
            (JunkKind::Replayed, Some(earlier)) => (earlier, Kind::Repeat),
            (JunkKind::Expiring, _) => {
                let sender = self.random.random_range(self.city.riders.clone());
                (self.terms(sender, COLLECTOR, FARE), Kind::Expiring)
            }
            (JunkKind::Unfunded, _) => {
                let sender = self.random.random_range(self.city.penniless.clone());
                (self.terms(sender, COLLECTOR, FARE), Kind::Pay)
            }
            (JunkKind::Forged, _) | (JunkKind::Replayed, None) => {
                let victim = self.random.random_range(self.city.riders.clone());
                let fare = self.terms(victim, COLLECTOR, FARE);
                if self.random.random_bool(SHADOW_SHARE) {
                    self.shadowed = Some(fare);
                }
                (fare, Kind::Forged)
            }
        };
        self.due.push_back(row);
    }

    /// A race has a row for each of its gateways, so only one arrival in that many starts one.
    fn race(&mut self, draw: fn(&mut Self) -> Terms, rivals: Kind) {
        if self.random.random_ratio(1, self.race_gateways) {
            let terms = draw(self);
            self.due.push_back((terms, Kind::Raced));
            self.due.extend((1..self.race_gateways).map(|_| (terms, rivals)));
        }
    }

    fn raced_fare(&mut self) -> Terms {
        let sender = self.random.random_range(self.city.riders.clone());
        self.terms(sender, COLLECTOR, FARE)
    }

    /// Racers take turns. Each offers half of what its earlier races have left, which with the fee it
    /// can pay only once. After some 20 races it has nothing.
    fn half_a_balance(&mut self) -> Terms {
        let Range { start, end } = self.city.racers;
        let (round, turn) =
            (self.overspend_races / (end - start), self.overspend_races % (end - start));
        self.overspend_races += 1;
        let half = RIDER_BALANCE.unbounded_shr(round + 1).max(1);
        Terms::new(start + turn, COLLECTOR, half, FEE_LIMIT.start)
    }

    fn recall(&mut self) -> Option<Terms> {
        self.recent.get(self.random.random_range(0..self.recent.len().max(1))).copied()
    }

    fn terms(&mut self, from: u32, to: u32, amounts: Range<u64>) -> Terms {
        Terms::new(from, to, self.random.random_range(amounts), self.random.random_range(FEE_LIMIT))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::trace::Trace;

    #[test]
    fn rush_hour_has_its_rate_its_collector_its_service_and_cold_riders() {
        let rows: Vec<_> = Traffic::steady(12_000_000, 90_000, 5).rows().collect();
        let count = |test: fn(&Terms) -> bool| rows.iter().filter(|row| test(&row.terms)).count();
        let senders: HashSet<_> = rows.iter().map(|row| row.terms.from).collect();

        assert!(rows.is_sorted_by_key(|row| row.at_us));
        assert!((441_000..459_000).contains(&rows.len()), "{}", rows.len());
        assert!(count(|terms| terms.to.0 == COLLECTOR) > rows.len() / 3);
        assert!((39_000..41_000).contains(&count(|terms| terms.from.0 == SERVICE)));
        assert!((rows.len() * 3 / 4..rows.len() * 9 / 10).contains(&senders.len()));
    }

    #[test]
    fn a_smaller_network_can_have_fewer_top_ups() {
        let traffic = Traffic { top_ups: 1000, ..Traffic::steady(100_000, 12_000, 5) };
        let top_ups = traffic.rows().filter(|row| row.terms.from.0 == SERVICE).count();
        assert!((4700..5300).contains(&top_ups), "{top_ups}");
    }

    #[test]
    fn a_written_trace_reads_back_as_the_rows_that_its_seed_gives() {
        let junk_kinds = <JunkKind as clap::ValueEnum>::value_variants().to_vec();
        let traffic = Traffic { junk: 3000, junk_kinds, ..Traffic::steady(1000, 2000, 2) };
        let folder = tempfile::tempdir().unwrap();
        let file = Trace::write(&folder.path().join("trace.csv"), traffic.rows()).unwrap();

        assert!(file.rows().unwrap().map(Result::unwrap).eq(traffic.rows()));
        assert!(Traffic { seed: 2, ..traffic.clone() }.rows().ne(traffic.rows()));
    }
}
