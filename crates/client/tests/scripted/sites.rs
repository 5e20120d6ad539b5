//! One client among 100 gateways in five sites, in simulated time, with blocks of 500 ms.

use std::{collections::BTreeMap, ops::Range};

use rand::{RngExt, SeedableRng, rngs::ChaCha8Rng, seq::SliceRandom};
use tollway_client::{
    Policy,
    submitter::{End, Kind, RequestId, Submitter},
};
use tollway_protocol::{Height, Version, stream::Row};

use self::Conduct::*;
use crate::by_hand::{ByHand, Sent};

const GATEWAYS: usize = 100;
const BLOCK_MS: u64 = 500;
const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 10, 20, 25, 30],
    [10, 0, 15, 20, 25],
    [20, 15, 0, 10, 20],
    [25, 20, 10, 0, 15],
    [30, 25, 20, 15, 0],
];

/// The client is handed so many fares every 2 ms.
const FARES_A_TICK: u32 = 4;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Conduct {
    Honest,
    Dead,
    Paused,
    Drop,
    /// Holds one request in so many, for so many ms on the way in and on the way back.
    Hold {
        one_in: u32,
        ms: [u64; 2],
    },
    /// Has lost half of its cores: in one block of three it commits 100 to 400 ms late.
    Starved,
}

enum Reply {
    Unreachable,
    Accepted,
    /// With the slice, as [`ByHand::certify_in`] takes it.
    Certified((Height, u32), Vec<u32>),
}

struct Sites {
    client: ByHand,
    site: usize,
    /// Gateways are dealt over the sites in turn.
    conduct: [Conduct; GATEWAYS],
    /// How often each block is cut.
    slices: u64,
    /// Whether commits are as slow and uneven as on real machines at the peak.
    is_crowded: bool,
    /// No block is cut in this time.
    gap_ms: Range<u64>,
    /// By fare: when it was offered, and certified.
    fares: Vec<(u64, Option<u64>)>,
    /// By gateway: the rows that it has been sent.
    rows: [usize; GATEWAYS],
    replies: BTreeMap<u64, Vec<(RequestId, Reply)>>,
    rng: ChaCha8Rng,
}

impl Sites {
    fn new(site: usize) -> Self {
        Self {
            client: ByHand::knowing(GATEWAYS, GATEWAYS as u16, site as u64),
            site,
            conduct: [Honest; GATEWAYS],
            slices: 1,
            is_crowded: false,
            gap_ms: 0..0,
            fares: Vec::new(),
            rows: [0; GATEWAYS],
            replies: BTreeMap::new(),
            rng: ChaCha8Rng::seed_from_u64(site as u64),
        }
    }

    fn run(&mut self, ms: u64, fares_a_tick: u32) {
        for _ in 0..ms {
            let now_ms = self.client.ms;
            if now_ms.is_multiple_of(2) && fares_a_tick > 0 {
                let first = self.fares.len() as u32;
                self.client.hand_over(Kind::Submit, first..first + fares_a_tick, now_ms + 25_000);
                self.fares.extend((0..fares_a_tick).map(|_| (now_ms, None)));
            }
            for (id, reply) in self.replies.remove(&now_ms).unwrap_or_default() {
                match reply {
                    Reply::Unreachable => self.client.end(id, End::Unreachable),
                    Reply::Accepted => self.client.accept(id),
                    Reply::Certified(height, fares) => {
                        self.client.certify_in(height, id, 0..fares.len() as Row);
                        self.client.end(id, End::Finished);
                        for fare in fares {
                            self.fares[fare as usize].1.get_or_insert(now_ms);
                        }
                    }
                }
            }
            self.client.step_by(1).into_iter().for_each(|sent| self.serve(sent));
        }
    }

    fn serve(&mut self, Sent { id, node, fares, .. }: Sent) {
        let (now_ms, hop_ms) = (self.client.ms, ROUND_TRIPS_MS[self.site][node % 5] / 2);
        self.rows[node] += fares.len();
        let mut reply = |ms, reply| self.replies.entry(ms).or_default().push((id, reply));
        // A gateway asks a quorum every 250 ms, and only then says that it has accepted anything.
        let accepted_ms = now_ms + 2 * hop_ms + self.rng.random_range(25..275);
        let [in_ms, back_ms] = match self.conduct[node] {
            Dead => return reply(now_ms + 2 * hop_ms, Reply::Unreachable),
            Paused => return,
            Drop => return reply(accepted_ms, Reply::Accepted),
            Hold { one_in, ms } if self.rng.random_ratio(1, one_in) => ms,
            Hold { .. } | Honest | Starved => [0, 0],
        };
        let leaders_site = (now_ms / 8000 % 5) as usize;
        let to_leader_ms =
            self.rng.random_range(2..10) + ROUND_TRIPS_MS[node % 5][leaders_site] / 2;
        let cut = ((now_ms + hop_ms + in_ms + to_leader_ms) * self.slices).div_ceil(BLOCK_MS);
        // At the peak a lane misses one cut in seven.
        let is_missed =
            self.is_crowded && ChaCha8Rng::seed_from_u64(cut << 8 | node as u64).random_ratio(1, 7);
        let cut = if is_missed { cut + 1 } else { cut };
        let mut cut_ms = cut * BLOCK_MS / self.slices;
        if self.gap_ms.contains(&cut_ms) {
            cut_ms = self.gap_ms.end;
        }
        let mut committed_ms = cut_ms + commit_ms(node, cut_ms) + back_ms + hop_ms;
        if self.is_crowded {
            committed_ms += crowding_ms(node, self.conduct[node], cut_ms);
        }
        // With slices, a certificate stands in for the quorum's answer.
        let accepted_ms = if self.slices > 1 { accepted_ms.min(committed_ms) } else { accepted_ms };
        let commit = (Height(cut_ms.div_ceil(BLOCK_MS)), (cut % self.slices) as u32);
        reply(accepted_ms, Reply::Accepted);
        reply(accepted_ms.max(committed_ms), Reply::Certified(commit, fares));
    }

    /// The waits of the fares that were offered from `from_ms` on, in order.
    fn waits(&mut self, from_ms: u64) -> Vec<u64> {
        self.run(5000, 0);
        let judged = self.fares.iter().filter(|fare| fare.0 >= from_ms);
        let mut waits = Vec::from_iter(judged.map(|&(offered, done)| done.unwrap() - offered));
        waits.sort_unstable();
        waits
    }
}

/// From a cut to its commit at a gateway. One machine in eleven is slow, and any may stumble.
fn commit_ms(node: usize, cut_ms: u64) -> u64 {
    let mut rng = ChaCha8Rng::seed_from_u64(cut_ms + node as u64);
    let is_slow = node.is_multiple_of(11) || rng.random_ratio(1, 50);
    70 + rng.random_range(0..if is_slow { 60 } else { 10 })
}

/// What the peak adds to that: the same for all in one commit, and more on a starved machine.
fn crowding_ms(node: usize, conduct: Conduct, cut_ms: u64) -> u64 {
    let for_all = ChaCha8Rng::seed_from_u64(!cut_ms).random_range(30..110);
    let mut rng = ChaCha8Rng::seed_from_u64((node as u64) << 32 | (cut_ms / BLOCK_MS));
    match conduct {
        Starved if rng.random_ratio(1, 3) => for_all + rng.random_range(100..400),
        Starved => for_all + rng.random_range(0..30),
        _ => for_all,
    }
}

fn p99(waits: &[u64]) -> u64 {
    waits[waits.len() * 99 / 100]
}

/// The first 33 by number, or the client's own site and then the next.
fn third(is_nearest: bool) -> Vec<usize> {
    let mut nodes = Vec::from_iter(0..GATEWAYS);
    nodes.sort_by_key(|&node| if is_nearest { node % 5 } else { node });
    nodes[..33].to_vec()
}

#[test]
fn a_client_keeps_to_near_and_quick_gateways() {
    for site in 0..5 {
        let mut sites = Sites::new(site);
        sites.run(23_000, FARES_A_TICK);
        let near = sites.rows.iter().skip(site).step_by(5).sum::<usize>() * 100 / sites.fares.len();
        let busiest = sites.rows.iter().max().unwrap() * 1000 / sites.fares.len();
        let p99 = p99(&sites.waits(3000));
        println!("site {site}: p99 {p99} ms, {near}% near, {busiest} in 1,000 to the busiest");
        // All in turn give 601 ms or more.
        assert!(p99 <= 595 && near >= 60 && busiest <= 50, "site {site}");
    }
}

#[test]
fn a_third_of_the_gateways_cost_little_from_three_seconds_after_they_turn() {
    let holds = [[70, 70], [70, 0], [0, 70], [30, 30]].map(|ms| Hold { one_in: 1, ms });
    let others = [Hold { one_in: 4, ms: [70, 70] }, Dead, Paused, Drop];
    for conduct in holds.into_iter().chain(others) {
        for is_nearest in [false, true] {
            let mut sites = Sites::new(0);
            sites.run(3000, FARES_A_TICK);
            third(is_nearest).into_iter().for_each(|node| sites.conduct[node] = conduct);
            sites.run(30_000, FARES_A_TICK);
            let (worst, p99) = (*sites.waits(0).last().unwrap(), p99(&sites.waits(6000)));
            println!("{conduct:?}, the nearest: {is_nearest}: p99 {p99} ms, the worst {worst} ms");
            assert!(p99 <= 615 && worst <= 2000, "{conduct:?}, the nearest: {is_nearest}");
        }
    }
}

#[test]
fn gateways_that_pause_with_the_leader_are_left_before_the_next_block() {
    for conduct in [Honest, Dead, Paused] {
        let mut sites = Sites::new(0);
        sites.run(3100, FARES_A_TICK);
        third(false).into_iter().for_each(|node| sites.conduct[node] = conduct);
        sites.gap_ms = 3100..4500;
        sites.run(5000, FARES_A_TICK);
        let slow = sites.waits(0).into_iter().filter(|&wait| wait > 1000).count();
        let slow_ms = slow as u32 * 2 / FARES_A_TICK;
        println!("{conduct:?}: {slow_ms} ms of traffic waited over 1 s");
        assert!(slow_ms <= 600, "{conduct:?}");
    }
}

fn with_slices() -> Sites {
    Sites { slices: 8, ..Sites::new(0) }
}

#[test]
fn with_slices_a_busy_client_soon_leaves_gateways_that_delay_or_drop() {
    let holds = [[40, 40], [40, 0], [0, 40]].map(|ms| Hold { one_in: 1, ms });
    let measured = [Honest, Paused, Drop].into_iter().chain(holds).map(|conduct| {
        let mut sites = with_slices();
        sites.run(3000, FARES_A_TICK);
        third(true).into_iter().for_each(|node| sites.conduct[node] = conduct);
        sites.run(15_000, FARES_A_TICK);
        let (all, p99) = (sites.waits(0), p99(&sites.waits(6000)));
        let slow = all.iter().filter(|&&wait| wait > 500).count();
        let copies = sites.rows.iter().sum::<usize>() - sites.fares.len();
        println!("{conduct:?}: p99 {p99} ms, {slow} over 500 ms, {copies} copies");
        (conduct, p99, slow)
    });
    assert_eq!(Vec::from_iter(measured.filter(|&(_, p99, _)| p99 > 200)), []);
}

/// A gate pays about every two seconds, so nothing overtakes a payment.
fn pay_singly(sites: &mut Sites, payments: usize) {
    for _ in 0..payments {
        sites.run(2, 1);
        let pause_ms = sites.rng.random_range(1500..2500);
        sites.run(pause_ms, 0);
    }
}

#[test]
fn with_slices_a_lone_payment_leaves_a_gateway_that_drops_it_within_a_few_slices() {
    // A client meets only one or two such gateways before it keeps to others.
    let mut rescued = Vec::new();
    for seed in 0..12 {
        let client = ByHand::knowing(GATEWAYS, GATEWAYS as u16, seed);
        let mut sites = Sites { client, ..with_slices() };
        pay_singly(&mut sites, 200);
        let copies = sites.rows.iter().sum::<usize>() - sites.fares.len();
        assert!(copies <= 4, "seed {seed}: {copies} of 200 were copied in calm");

        let from_ms = sites.client.ms;
        third(true).into_iter().for_each(|node| sites.conduct[node] = Drop);
        pay_singly(&mut sites, 200);
        rescued.extend(sites.waits(from_ms).into_iter().filter(|&wait| wait > 250));
    }
    rescued.sort_unstable();
    println!("{rescued:?}");
    assert!(rescued.len() >= 10 && rescued[rescued.len() / 2] <= 500, "{rescued:?}");
}

/// A command makes a new client for each payment.
#[test]
fn with_slices_a_first_payment_leaves_silent_gateways_within_a_few_slices() {
    let client = ByHand::at_version(Version::SLICES, GATEWAYS, GATEWAYS as u16, 0);
    let mut sites = Sites { client, ..with_slices() };
    let mut first_payment = |seed, conduct| {
        let spec = sites.client.spec.clone();
        sites.client.submitter = Submitter::new(spec, GATEWAYS, &Policy::default(), seed);
        sites.rows.fill(0);
        third(true).into_iter().for_each(|node| sites.conduct[node] = conduct);
        let from_ms = sites.client.ms;
        sites.run(2, 1);
        (sites.waits(from_ms)[0], sites.rows.iter().sum::<usize>())
    };
    assert!((0..20).all(|seed| first_payment(seed, Honest).1 == 1), "one was copied in calm");
    let waits = Vec::from_iter((0..100).map(|seed| first_payment(seed, Paused).0));
    let over = |ms| waits.iter().filter(|&&wait| wait > ms).count();
    assert!(over(250) >= 20 && over(500) <= 20 && over(750) <= 3, "{waits:?}");
}

#[test]
fn a_lone_payer_grows_patient_again_when_the_slices_stop() {
    let mut sites = with_slices();
    pay_singly(&mut sites, 50);
    sites.slices = 1;
    pay_singly(&mut sites, 200);
    let copies = sites.rows.iter().sum::<usize>() - sites.fares.len();
    assert!(copies <= 10, "{copies} of 250 were copied");
}

/// A new client in one of the sites. The seed draws ten gateways that are slow.
fn at_the_peak(seed: u64, slow: Conduct) -> Sites {
    let client = ByHand::at_version(Version::SLICES, GATEWAYS, GATEWAYS as u16, seed);
    let rng = ChaCha8Rng::seed_from_u64(seed);
    let mut sites =
        Sites { client, rng, slices: 8, is_crowded: true, ..Sites::new(seed as usize % 5) };
    sites.conduct[..10].fill(slow);
    sites.conduct.shuffle(&mut sites.rng);
    sites
}

/// The waits of so many new gates that pay about five times a second, in order, and the copies that they send.
fn gates_pay(gates: u64, payments: usize, slow: Conduct) -> (Vec<u64>, usize) {
    let (mut waits, mut copies) = (Vec::new(), 0);
    for seed in 0..gates {
        let mut sites = at_the_peak(seed, slow);
        for _ in 0..payments {
            sites.run(2, 1);
            let pause_ms = sites.rng.random_range(0..360);
            sites.run(pause_ms, 0);
        }
        waits.extend(sites.waits(0));
        copies += sites.rows.iter().sum::<usize>() - sites.fares.len();
    }
    waits.sort_unstable();
    (waits, copies)
}

#[test]
fn a_gate_keeps_to_a_few_gateways_that_have_been_quick() {
    for slow in [Starved, Hold { one_in: 1, ms: [0, 150] }] {
        let (waits, _) = gates_pay(20, 100, slow);
        println!("{slow:?}: p99 {} ms", p99(&waits));
        // With no slow gateway it is about 320 ms. All in turn give 410 to 500.
        assert!(p99(&waits) <= 360, "{slow:?}");
    }
}

#[test]
fn a_payment_is_not_copied_for_the_wait_of_an_earlier_one_that_has_its_certificate() {
    let (_, copies) = gates_pay(5, 100, Honest);
    assert!(copies <= 5, "{copies} of 500 were copied");
}

#[test]
fn a_new_client_gives_no_more_to_gateways_that_have_yet_to_answer() {
    for seed in 0..5 {
        let mut sites = at_the_peak(seed, Hold { one_in: 1, ms: [0, 400] });
        sites.run(1000, FARES_A_TICK);
        let slow = (0..GATEWAYS).filter(|&node| sites.conduct[node] != Honest);
        let requests = slow.map(|node| sites.rows[node]).sum::<usize>() / FARES_A_TICK as usize;
        println!("seed {seed}: {requests} of 500 requests went to the ten slow gateways");
        // Until the first certificates come, all take turns.
        assert!(requests <= 17, "seed {seed}");
    }
}
