//! What each gateway is measured to deliver, beside what it holds.
//!
//! In a full network honest gateways have equal parts of each block, and serve the earliest expiry first.
//! A liar may accept anything and claim any queue, but cannot feign certificates. So these decide how
//! much a gateway is given, and for how long it may keep a transfer.

use std::time::Duration;

use tollway_protocol::Timestamp;

use super::{gateways::median, request::Request};
use crate::{
    limits::{
        HOLDING_OVER_SHARE_MAX, PACE_MEMORY_INTERVALS, QUEUE_FULL_INTERVALS, STALLED_USUAL_WAITS,
        TICK,
    },
    timing::Timing,
};

/// A request's place in an honest gateway's queue: its earliest expiry, and then when it was sent.
pub(super) type Rank = (Timestamp, Duration);

pub(super) struct Paces {
    timing: Timing,
    gateways: Vec<Gateway>,
    /// The medians of the gateways' `pace` and `held`, at the last tick.
    usual_pace: u32,
    usual_held: usize,
}

#[derive(Clone, Copy, Default)]
struct Gateway {
    /// The rows that it has lately certified. Older ones count less and less.
    pace: f32,
    /// The oldest request that it holds, or else the last that it held. What it last certified would often be
    /// a new fare that had found room.
    front: Rank,
    /// The first request that it would not reach in the usual wait.
    beyond_usual: Option<Rank>,
    /// Whether it holds far more than it delivers, or has delivered nothing of the last block.
    is_stalled: bool,
    /// When it last certified anything, and the newest request of which it has certified a rider's fare.
    served_at: Duration,
    newest_served: Rank,
    /// The rows that it has yet to answer.
    held: usize,
    /// Whether a later request has overtaken any of those. Until then, a low pace may only mean that it
    /// has had little to do.
    is_overtaken: bool,
}

impl Paces {
    pub fn new(gateways: usize, timing: Timing) -> Self {
        Self { timing, gateways: vec![Gateway::default(); gateways], usual_pace: 0, usual_held: 0 }
    }

    /// Once a tick, with every submission that is not late.
    pub fn tick<'a>(
        &mut self,
        submissions: impl Iterator<Item = &'a Request> + Clone,
        overtaken_before: Duration,
    ) {
        let kept = 1.0 - TICK.div_duration_f32(self.timing.interval * PACE_MEMORY_INTERVALS);
        for gateway in &mut self.gateways {
            *gateway = Gateway {
                pace: gateway.pace * kept,
                held: 0,
                is_overtaken: false,
                beyond_usual: None,

                is_stalled: false,
                ..*gateway
            };
        }
        let submissions = submissions.filter(|request| request.unanswered() > 0);
        for request in submissions.clone() {
            let gateway = &mut self.gateways[request.node];
            gateway.held += request.unanswered();
            gateway.is_overtaken |= request.sent_at < overtaken_before;
        }
        // Copies of late transfers are out of turn. Each wave of them would hold up the next.
        let mut fronts = vec![None; self.gateways.len()];
        for request in submissions.clone().filter(|request| !request.has_copies) {
            let front = fronts[request.node].get_or_insert(request.rank());
            *front = request.rank().min(*front);
        }
        for (gateway, front) in self.gateways.iter_mut().zip(fronts) {
            gateway.front = front.unwrap_or(gateway.front);
        }
        self.usual_pace = median(self.gateways.iter().map(|gateway| gateway.pace as u32));
        self.usual_held = median(self.gateways.iter().map(|gateway| gateway.held));
        if self.usual_pace > 0 {
            self.note_reaches(submissions);
        }
    }

    /// Supposes that each gateway keeps its pace, and serves the oldest first. Copying only what it would
    /// not reach wastes nothing, where the copies of a whole queue would race with it.
    fn note_reaches<'a>(&mut self, submissions: impl Iterator<Item = &'a Request>) {
        // In the time that a pace is remembered for, and no less than that.
        let usual_wait = (self.usual_held as f32 / self.usual_pace as f32).max(1.0);
        let usually_served_at = median(self.gateways.iter().map(|gateway| gateway.served_at));
        let mut held = Vec::from_iter(submissions.map(|it| (it.node, it.rank(), it.unanswered())));
        held.sort_unstable();
        for requests in held.chunk_by(|one, other| one.0 == other.0) {
            let gateway = &mut self.gateways[requests[0].0];
            let has_missed_block =
                gateway.served_at + self.timing.interval / 2 <= usually_served_at;
            let pace = if has_missed_block { 0.0 } else { gateway.pace };
            let mut ahead = 0;
            let first_beyond = requests.iter().find(|&&(.., rows)| {
                ahead += rows;
                (ahead - rows / 2) as f32 > usual_wait * pace
            });
            gateway.is_stalled = gateway.held as f32 >= STALLED_USUAL_WAITS * usual_wait * pace;
            gateway.beyond_usual = first_beyond.map(|&(_, rank, _)| rank);
        }
    }

    pub fn is_stalled(&self, node: usize) -> bool {
        self.gateways[node].is_stalled
    }

    /// In a full network: whether its gateway shows no sign of serving it in its turn.
    pub fn is_left_behind(&self, request: &Request, has_turn_passed: bool) -> bool {
        let Gateway { beyond_usual, newest_served: (expiry, sent_at), .. } =
            self.gateways[request.node];
        let is_passed_over =
            expiry > request.rank().0 && sent_at > request.sent_at + self.timing.slack;
        // A hot sender has a queue of its own, which riders rightly pass.
        if !has_turn_passed {
            return is_passed_over && !request.has_hot_sender;
        }
        let is_slow = self.usual_pace > 0 && !self.keeps_pace(request.node);
        is_slow || is_passed_over || beyond_usual.is_some_and(|first| first <= request.rank())
    }

    pub fn on_submitted(&mut self, node: usize, rows: usize) {
        self.gateways[node].held += rows;
    }

    /// Only for rows that no other gateway has been sent since. A liar can pass on the others' certificates.
    pub fn on_certified(&mut self, node: usize, rows: usize, now: Duration) {
        let gateway = &mut self.gateways[node];
        (gateway.pace, gateway.served_at) = (gateway.pace + rows as f32, now);
    }

    /// A hot sender's transfers show nothing of the order, since they have a queue of their own.
    pub fn on_rider_certified(&mut self, request: &Request) {
        let newest = &mut self.gateways[request.node].newest_served;
        *newest = request.rank().max(*newest);
    }

    /// About how many rows a block certifies.
    pub fn rows_in_a_block(&self) -> usize {
        self.total() / PACE_MEMORY_INTERVALS as usize
    }

    /// Whether it is known to deliver at least half of what is usual.
    pub fn keeps_pace(&self, node: usize) -> bool {
        self.usual_pace > 0 && 2.0 * self.gateways[node].pace >= self.usual_pace as f32
    }

    /// How far most gateways have come through a backlog.
    pub fn usual_rank(&self) -> Rank {
        median(self.gateways.iter().map(|gateway| gateway.front))
    }

    pub fn front(&self, node: usize) -> Rank {
        self.gateways[node].front
    }

    /// Lowers `rooms`, so that no gateway's share of the rows that are held far exceeds its share of the
    /// certificates. Rows then wait about as long at each. One that neither is overtaken nor `is_doubted`
    /// is spared, and any may hold one row, or it could never show a pace.
    pub fn limit(&self, rooms: &mut [usize], is_doubted: impl Fn(usize) -> bool) {
        let (held, pace) = (self.gateways.iter().map(|it| it.held).sum::<usize>(), self.total());
        if pace == 0 {
            return;
        }
        // However little the others hold, an honest gateway needs a full queue and a block in its lane.
        let held_min = pace * (QUEUE_FULL_INTERVALS + 1) as usize / PACE_MEMORY_INTERVALS as usize;
        let held_for_a_row = HOLDING_OVER_SHARE_MAX * held.max(held_min) as f32 / pace as f32;
        for (node, (gateway, room)) in self.gateways.iter().zip(rooms).enumerate() {
            if gateway.is_overtaken || is_doubted(node) {
                let held_max = 1 + (gateway.pace * held_for_a_row) as usize;
                *room = held_max.saturating_sub(gateway.held).min(*room);
            }
        }
    }

    fn total(&self) -> usize {
        self.gateways.iter().map(|gateway| gateway.pace as usize).sum()
    }
}
