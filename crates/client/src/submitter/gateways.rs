//! Which gateways get requests: round robin, with a circuit breaker for each. The better half are
//! always sound enough to use, and new transfers go to those of them that [`Delays`] prefers.
//!
//! A gateway that loses or delays a request, which another then serves, sits out many turns. So
//! whatever a liar does, and however seldom, it can spoil only a small part of the requests. After
//! that it gets one transfer as a trial, until it has certified one in time.
//!
//! A full network needs every lane, so there nobody sits out. Each gets as much as [`Paces`] allows.
//!
//! What is usual is always the median over the gateways, which a third of them cannot set.

use std::time::Duration;

use rand::{Rng, seq::SliceRandom};
use tollway_protocol::{Epoch, limits::SLICES};

use super::{
    Kind, RequestId, crossing::Crossing, delays::Delays, pace::Paces, waits::Waits, window::Window,
};
use crate::{
    limits::{
        BALANCERS_MAX, PENALTY_ROUNDS, PENALTY_TIME_MAX, PREFERRED_MIN, PREFERRED_ONE_IN,
        QUEUE_FULL_INTERVALS, QUEUE_WAIT_MAX_INTERVALS, SLACK_MEMORY, TICK, WINDOW_MEMORY,
    },
    timing::Timing,
};

/// What a gateway last did, from best to worst.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Health {
    /// It certified a request in time.
    Delivering,
    #[default]
    Untried,
    /// It was late with a request, or left it unanswered.
    Late,
    /// It is unreachable, not ready or caught lying.
    Down,
}

#[derive(Clone, Copy, Debug, Default)]
struct Gateway {
    health: Health,
    /// The turns that it has yet to sit out, and when it last got more.
    penalty: u32,
    penalized_at: Duration,
    /// The latest request for which it has been penalized.
    penalized_for: Option<RequestId>,
    /// It gets nothing before this: its queue is unusually long, or its trial is under way.
    rests_until: Duration,
    /// How long it last said that a transfer waits in its queue, and when it said so.
    queue_wait: Duration,
    stated_at: Duration,
    /// How long its last acknowledgement took, and when that came.
    round_trip: Duration,
    acknowledged_at: Duration,
    crossing: Crossing,
    /// By [`Kind`]. Look-ups can take a busy node seconds, and must not hold up submissions.
    windows: [Window; 2],
}

pub(super) struct Gateways {
    timing: Timing,
    gateways: Vec<Gateway>,
    pub delays: Delays,
    pub paces: Paces,
    pub waits: Waits,
    /// The turns that one spoiled request costs.
    penalty: u32,
    /// The transfers that each lane is sure of in a block.
    lane_part: usize,
    /// Every gateway, from the one whose turn is next. It is shuffled, since liars may be neighbours.
    round: Vec<usize>,
    /// The median of the gateways' `queue_wait`, at the last tick.
    queue_wait: Duration,
    /// What has been added to the least slack, and when it last grew.
    extra_slack: Duration,
    widened_at: Duration,
}

/// Where one request should go.
pub(super) struct Turn {
    /// Every gateway: first the one whose turn it is, and last those to avoid.
    pub order: Vec<usize>,
    /// The same for a transfer that has lost time already, and should run no more risks.
    pub trusted_first: Vec<usize>,
    /// Those that are worse than most, by number.
    pub avoided: Vec<usize>,
    /// Whether any of the others has certified its last request in time.
    pub is_any_delivering: bool,
    /// The first in `order` has a bad record and shows no pace, so it may well lose what it gets.
    pub is_risky: bool,
    /// A gateway to try with one transfer.
    pub trial: Option<usize>,
    /// By number: the rows that each one's window has room for.
    pub room: Vec<usize>,
}

impl Turn {
    /// Gives a risky gateway's turn to one that is trusted, if any has room.
    pub fn avoid_risk(&mut self) {
        if self.is_risky && self.room[self.trusted_first[0]] > 0 {
            self.is_risky = self.order[0] == self.trusted_first[0];
            self.order.clone_from(&self.trusted_first);
        }
    }
}

impl Gateways {
    pub fn new(count: usize, epoch: &Epoch, rng: &mut impl Rng) -> Self {
        let lane_part = epoch.rules().block_transfers_floor as usize / epoch.validators().len();
        Self::with_lanes(count, Timing::new(epoch.rules()), lane_part.max(1), rng)
    }

    fn with_lanes(count: usize, timing: Timing, lane_part: usize, rng: &mut impl Rng) -> Self {
        let penalty = PENALTY_ROUNDS * (count - (count - 1) / 3) as u32;
        let mut round = Vec::from_iter(0..count);
        round.shuffle(rng);
        Self {
            timing,
            gateways: vec![
                Gateway { windows: [Window::new(count); 2], ..Gateway::default() };
                count
            ],
            delays: Delays::new(count, timing, penalty),
            paces: Paces::new(count, timing),
            waits: Waits::default(),
            penalty,
            lane_part,
            round,
            queue_wait: Duration::ZERO,
            extra_slack: Duration::ZERO,
            widened_at: Duration::ZERO,
        }
    }

    pub fn count(&self) -> usize {
        self.gateways.len()
    }

    /// Once a tick.
    pub fn tick(&mut self, now: Duration) {
        let memory = self.timing.interval * QUEUE_WAIT_MAX_INTERVALS;
        for gateway in self.gateways.iter_mut().filter(|gateway| now > gateway.stated_at + memory) {
            gateway.queue_wait = Duration::ZERO;
        }
        self.queue_wait = self.median(|gateway| gateway.queue_wait);
        self.extra_slack -= self.extra_slack.mul_f32(TICK.div_duration_f32(SLACK_MEMORY));
    }

    pub fn window(&mut self, node: usize, kind: Kind) -> &mut Window {
        &mut self.gateways[node].windows[kind as usize]
    }

    pub fn is_link_unused(&self) -> bool {
        self.gateways.iter().flat_map(|gateway| &gateway.windows).all(Window::is_unused)
    }

    /// How many gateways should share new transfers, beside so many `under_way`: enough that none gets
    /// more than its lane is sure of. `None` if all should.
    pub fn wanted(&self, under_way: usize) -> Option<usize> {
        let in_a_block = under_way.max(self.paces.rows_in_a_block());
        // Each slow gateway that a light client finds costs it a slow payment, which is much of its p99.
        let spread = if self.is_light(under_way) { 0 } else { self.count() / PREFERRED_ONE_IN };
        let least = spread.max(PREFERRED_MIN);
        let wanted = in_a_block.div_ceil(self.lane_part).max(least);
        (wanted < self.count() && !self.is_network_full()).then_some(wanted)
    }

    /// Whether most slices have no two of this client's transfers, by which to compare gateways.
    pub fn is_light(&self, under_way: usize) -> bool {
        let in_a_block = under_way.max(self.paces.rows_in_a_block());
        self.waits.longest_usual().is_some() && in_a_block < 2 * usize::from(SLICES)
    }

    /// The part of this wait that is blamed on its gateway. A busy client has better evidence: in a slow commit
    /// this would blame just the gateways that it prefers.
    pub fn excess(&self, wait: Duration, under_way: usize) -> Duration {
        if self.is_light(under_way) { self.waits.excess(wait) } else { Duration::ZERO }
    }

    /// `None` while no gateway that is in use has room. Any that is not silent has `room_min`.
    pub fn next_turn(
        &mut self,
        (kind, room_min): (Kind, usize),
        wanted: Option<usize>,
        may_try: bool,
        now: Duration,
    ) -> Option<Turn> {
        let room = |gateway: &Gateway| match gateway.windows[kind as usize] {
            window if window.is_silent() => window.room(now),
            window => window.room(now).max(room_min),
        };
        let mut rooms = Vec::from_iter(self.gateways.iter().map(room));
        // Where more are silent at once, the link is slow, and a probe that overtakes proves nothing.
        if self.count() <= BALANCERS_MAX && rooms.iter().all(|&rows| rows == 0) {
            let windows = self.gateways.iter().map(|gateway| gateway.windows[kind as usize]);
            rooms = windows.map(|window| window.probe_room(now)).collect();
        }
        if kind == Kind::Submit && self.is_network_full() {
            self.paces.limit(&mut rooms, self.doubts_when_full());
        }
        self.turn(rooms, wanted, may_try, now)
    }

    pub fn next_for_scout(&mut self, now: Duration) -> Vec<usize> {
        let turn = self.turn(vec![1; self.count()], None, false, now).expect("all have room");
        // There nobody sits out, and at least half are trusted.
        if self.is_network_full() { turn.trusted_first } else { turn.order }
    }

    fn turn(
        &mut self,
        room: Vec<usize>,
        wanted: Option<usize>,
        may_try: bool,
        now: Duration,
    ) -> Option<Turn> {
        let is_full = self.is_network_full();
        // Without a block nothing shows that a request is late, so silence must keep more from following it.
        let silence_max = self.timing.acknowledgement + self.link_patience(now);
        let penalty = self.penalty;
        let rank = |gateway: &Gateway| {
            let is_silent = gateway.windows[Kind::Submit as usize].silence(now) > silence_max;
            let rests = is_silent || now < gateway.rests_until;
            match gateway.health {
                Health::Down if is_full => (Health::Down, (0, false)),
                _ if is_full => (Health::Untried, (0, false)),
                health => (health.max(Health::Untried), (gateway.penalty.div_ceil(penalty), rests)),
            }
        };
        let usual = self.median(rank);
        let mut order = self.round.clone();
        order.sort_by_key(|&node| (rank(&self.gateways[node]).max(usual), room[node] == 0));
        if room[order[0]] == 0 {
            return None;
        }

        let is_avoided = |&node: &usize| rank(&self.gateways[node]) > usual;
        let avoided = (0..self.gateways.len()).filter(is_avoided).collect();
        let is_any_delivering =
            self.gateways.iter().any(|it| it.health == Health::Delivering && rank(it) <= usual);
        if let Some(wanted) = wanted {
            let usable = order.partition_point(|node| !is_avoided(node) && room[*node] > 0);
            let chosen = self.delays.choose(&order[..usable], wanted);
            order[..usable].rotate_left(chosen);
        }

        let passed = self.round.iter().position(|&node| node == order[0]).expect("all are in it");
        let mut trial = None;
        for &node in &self.round[..=passed] {
            let gateway = &mut self.gateways[node];
            let (health, (penalties, _)) = rank(gateway);
            let is_due_trial = health > usual.0 && penalties == 0 && now >= gateway.rests_until;
            if is_due_trial && may_try && trial.is_none() && room[node] > 0 {
                (trial, gateway.rests_until) = (Some(node), now + self.timing.hedge_delay);
            }
        }
        for gateway in &mut self.gateways {
            if now >= gateway.penalized_at + PENALTY_TIME_MAX {
                gateway.penalty = gateway.penalty.min(penalty);
            }
            gateway.penalty = gateway.penalty.saturating_sub(1);
        }
        self.round.rotate_left(passed + 1);
        let mut trusted_first = order.clone();
        let mut is_risky = false;
        if is_full {
            let is_doubted = self.doubts_when_full();
            // A liar that is keeping old transfers is behind the others well before it is late.
            let usual_rank = self.paces.usual_rank();
            trusted_first.sort_by_key(|&node| {
                (room[node] == 0 || is_doubted(node), self.paces.front(node) < usual_rank)
            });
            is_risky = is_doubted(order[0]) && !self.paces.keeps_pace(order[0]);
        } else {
            trusted_first.sort_by_key(|&node| {
                let gateway = &self.gateways[node];
                room[node] == 0 || gateway.health != Health::Delivering || gateway.penalty > 0
            });
        }
        Some(Turn { order, trusted_first, avoided, is_any_delivering, is_risky, trial, room })
    }

    /// Whether a gateway has a worse record than most. Under lasting overload all spoil some requests.
    fn doubts_when_full(&self) -> impl Fn(usize) -> bool + use<> {
        let record = |it: &Gateway| (it.health == Health::Down, it.penalty.div_ceil(self.penalty));
        let usual = self.median(record);
        let is_doubted = Vec::from_iter(self.gateways.iter().map(|it| record(it) > usual));
        move |node| is_doubted[node]
    }

    pub fn is_any_delivering_besides(&self, node: usize) -> bool {
        let mut gateways = self.gateways.iter().enumerate();
        gateways.any(|(other, gateway)| other != node && gateway.health == Health::Delivering)
    }

    pub fn is_any_up(&self) -> bool {
        self.gateways.iter().any(|gateway| gateway.health != Health::Down)
    }

    /// Whether most gateways are down, or have more than a block's worth queued.
    pub fn is_network_full(&self) -> bool {
        let is_full =
            |it: &&Gateway| it.health == Health::Down || it.queue_wait >= self.timing.interval;
        self.gateways.iter().filter(is_full).count() > self.gateways.len() / 2
    }

    /// The longest that an honest gateway's queue is taken to hold a transfer. No single gateway's
    /// word counts, or a liar would say that its queue is long and then take its time.
    pub fn queue_patience(&self) -> Duration {
        2 * self.queue_wait
    }

    /// On a slow link a small request overtakes a large one by as long as that takes to cross.
    pub fn link_patience(&self, now: Duration) -> Duration {
        let is_recent = |it: &Gateway| now < it.acknowledged_at + 2 * WINDOW_MEMORY;
        let usual = self.median(|it| if is_recent(it) { it.round_trip } else { Duration::ZERO });
        usual.min(WINDOW_MEMORY)
    }

    /// Whether requests have lately had to queue on their way to most gateways.
    pub fn is_link_full(&self, now: Duration) -> bool {
        !self.crossing_patience(now).is_zero()
    }

    /// On a full link, how long a request may be on its way. A copy sent sooner would only slow it down.
    pub fn crossing_patience(&self, now: Duration) -> Duration {
        2 * self.median(|gateway| gateway.crossing.when_queued(now))
    }

    pub fn on_round_trip(&mut self, node: usize, sent_at: Duration, now: Duration) {
        let gateway = &mut self.gateways[node];
        (gateway.round_trip, gateway.acknowledged_at) = (now - sent_at, now);
        gateway.crossing.on_round_trip(now - sent_at, self.timing.interval, now);
    }

    /// How far honest gateways' times may differ. It grows while most are late, so that a noisy
    /// network is not hedged much more than a quiet one.
    pub fn slack(&self) -> Duration {
        let Timing { slice, slack, hedge_delay, .. } = self.timing;
        let least = if self.waits.longest_usual().is_some() { slice } else { slack };
        (least + self.extra_slack).min(hedge_delay)
    }

    /// How long a submission that nothing has overtaken waits for its first copy, apart from any queue.
    /// `expected` stands in for the usual wait until a slice has been seen.
    pub fn scout_delay(&self, expected: Option<Duration>) -> Duration {
        let Timing { slice, hedge_delay, .. } = self.timing;
        let usual = self.waits.longest_usual().or(expected);
        usual.map_or(hedge_delay, |wait| hedge_delay.min(wait + slice))
    }

    /// The gateway says that what it accepts now waits so long in its queue.
    pub fn on_queue_wait(&mut self, node: usize, wait: Duration, now: Duration) {
        let wait = wait.min(self.timing.interval * QUEUE_WAIT_MAX_INTERVALS);
        (self.gateways[node].queue_wait, self.gateways[node].stated_at) = (wait, now);
        if wait > self.queue_patience() + self.slack() {
            self.gateways[node].rests_until = now + wait;
        }
    }

    pub fn on_overloaded(&mut self, node: usize, now: Duration) {
        let full = self.timing.interval * QUEUE_FULL_INTERVALS;
        self.on_queue_wait(node, full.max(self.gateways[node].queue_wait), now);
    }

    pub fn on_down(&mut self, node: usize, now: Duration) {
        let gateway = &mut self.gateways[node];
        (gateway.health, gateway.rests_until) = (Health::Down, now + self.timing.interval);
    }

    /// The gateway has begun to answer a request, so it is up.
    pub fn on_answer(&mut self, node: usize) {
        let gateway = &mut self.gateways[node];
        if gateway.health == Health::Down {
            gateway.health = Health::Untried;
        }
    }

    pub fn on_certified_in_time(&mut self, node: usize) {
        self.gateways[node].health = Health::Delivering;
    }

    pub fn on_late(&mut self, node: usize, request: RequestId, now: Duration) {
        self.gateways[node].health = self.gateways[node].health.max(Health::Late);
        if now >= self.widened_at + self.timing.interval && self.median(|it| it.penalty) > 0 {
            (self.extra_slack, self.widened_at) = (self.extra_slack + self.timing.slack / 2, now);
        }
        self.penalize(node, request, now);
    }

    /// The gateway refused a request or broke it off, and another has had the transfer certified.
    pub fn on_served_elsewhere(&mut self, node: usize, request: RequestId, now: Duration) {
        if !self.is_network_full() {
            self.penalize(node, request, now);
        }
    }

    /// A request counts once, however few of its transfers suffered. Otherwise a liar could drop all
    /// of one sender's for a small price.
    fn penalize(&mut self, node: usize, request: RequestId, now: Duration) {
        let gateway = &mut self.gateways[node];
        if gateway.penalized_for < Some(request) {
            gateway.penalty = gateway.penalty.saturating_add(self.penalty);
            (gateway.penalized_for, gateway.penalized_at) = (Some(request), now);
        }
    }

    fn median<T: Ord + Copy>(&self, value: impl Fn(&Gateway) -> T) -> T {
        median(self.gateways.iter().map(value))
    }
}

/// Of two in the middle, the lower. There must be a value.
pub(super) fn median<T: Ord + Copy>(values: impl Iterator<Item = T>) -> T {
    let mut values = Vec::from_iter(values);
    let middle = (values.len() - 1) / 2;
    *values.select_nth_unstable(middle).1
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{SeedableRng, rngs::ChaCha8Rng};
    use tollway_protocol::Rules;

    use super::*;

    const START: Duration = Duration::ZERO;
    const LATER: Duration = Duration::from_secs(2);

    fn gateways(count: usize) -> Gateways {
        Gateways::with_lanes(
            count,
            Timing::new(&Rules::default()),
            1,
            &mut ChaCha8Rng::seed_from_u64(0),
        )
    }

    /// Those that get requests in so many turns, and the trials.
    fn used(gateways: &mut Gateways, turns: u32, now: Duration) -> (Vec<usize>, Vec<usize>) {
        let turns = Vec::from_iter(
            (0..turns).map(|_| gateways.next_turn((Kind::Submit, 0), None, true, now).unwrap()),
        );
        let in_use = BTreeSet::from_iter(turns.iter().map(|turn| turn.order[0]));
        (Vec::from_iter(in_use), turns.iter().filter_map(|turn| turn.trial).collect())
    }

    #[test]
    fn a_late_gateway_sits_out_its_rounds_and_then_gets_one_trial_until_it_proves_something() {
        let mut gateways = gateways(4);
        gateways.on_late(2, RequestId(1), START);
        gateways.on_late(2, RequestId(1), START);
        assert_eq!(used(&mut gateways, 3 * PENALTY_ROUNDS - 3, START), (vec![0, 1, 3], vec![]));
        assert_eq!(used(&mut gateways, 100, START), (vec![0, 1, 3], vec![2]));
        gateways.on_certified_in_time(2);
        assert_eq!(used(&mut gateways, 100, LATER), (vec![0, 1, 2, 3], vec![]));
    }

    #[test]
    fn each_spoiled_request_adds_to_the_penalty_until_they_are_long_past() {
        for (now, is_tried) in [(LATER, false), (PENALTY_TIME_MAX, true)] {
            let mut gateways = gateways(4);
            (1..=10).for_each(|request| gateways.on_late(2, RequestId(request), START));
            let (_, trials) = used(&mut gateways, 3 * 9 * PENALTY_ROUNDS, now);
            assert_eq!(trials == [2], is_tried, "{now:?}");
        }
    }

    #[test]
    fn no_more_than_half_are_avoided_and_they_are_the_worst() {
        let mut gateways = gateways(7);
        (0..7).for_each(|node| gateways.on_late(node, RequestId(1), START));
        [1, 4].into_iter().for_each(|node| gateways.on_late(node, RequestId(2), START));
        let (in_use, _) = used(&mut gateways, 100, START);
        assert_eq!(in_use, [0, 2, 3, 5, 6]);
    }

    #[test]
    fn gateways_are_still_tried_when_all_are_down() {
        let mut gateways = gateways(4);
        (0..4).for_each(|node| gateways.on_down(node, START));
        assert!(!gateways.is_any_up());
        assert_eq!(used(&mut gateways, 100, START).0, [0, 1, 2, 3]);
    }

    #[test]
    fn a_lone_trusted_gateway_cannot_keep_all_the_traffic() {
        let mut gateways = gateways(4);
        gateways.on_certified_in_time(0);
        (1..4).for_each(|node| gateways.on_down(node, START));
        assert_eq!(used(&mut gateways, 100, LATER).0, [0, 1, 2, 3]);
    }

    #[test]
    fn a_gateway_with_an_unusual_queue_rests_and_only_most_of_them_can_buy_time() {
        let mut gateways = gateways(7);
        (0..3).for_each(|node| gateways.on_queue_wait(node, Duration::MAX, START));
        gateways.tick(START);
        assert_eq!((gateways.queue_patience(), gateways.is_network_full()), (START, false));
        assert_eq!(used(&mut gateways, 100, LATER).0, [3, 4, 5, 6]);

        gateways.on_queue_wait(3, Duration::from_secs(1), START);
        gateways.tick(START);
        assert_eq!((gateways.queue_patience(), gateways.is_network_full()), (LATER, true));
        assert_eq!(used(&mut gateways, 100, LATER).0, [0, 1, 2, 3, 4, 5, 6]);
    }
}
