//! What each gateway is measured to deliver, beside what it holds.
//!
//! In a full network honest gateways have equal parts of each block, and serve the earliest expiry first.
//! A liar may accept anything and claim any queue, but cannot feign certificates. So these decide how
//! much a gateway is given, and for how long it may keep a transfer.

use std::time::Duration;

use tollway_protocol::Timestamp;

use super::{gateways::median, request::Request};
use crate::{
    limits::{HOLDING_OVER_SHARE_MAX, PACE_MEMORY_INTERVALS, QUEUE_FULL_INTERVALS, TICK},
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
    /// The oldest request of which it has lately certified some, and still holds some.
    serving: Option<Rank>,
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
        now: Duration,
    ) {
        let kept = 1.0 - TICK.div_duration_f32(self.timing.interval * PACE_MEMORY_INTERVALS);
        for gateway in &mut self.gateways {
            *gateway = Gateway {
                pace: gateway.pace * kept,
                held: 0,
                is_overtaken: false,
                serving: None,
                ..*gateway
            };
        }
        let submissions = submissions.filter(|request| request.unanswered() > 0);
        for request in submissions.clone() {
            let gateway = &mut self.gateways[request.node];
            gateway.held += request.unanswered();
            if request.served_at.is_some_and(|at| now < at + self.timing.hedge_delay) {
                gateway.serving = gateway.serving.into_iter().chain([request.rank()]).min();
            }
            gateway.is_overtaken |= request.sent_at < overtaken_before;
        }
        // Copies of late transfers are out of turn. Each wave of them would hold up the next.
        let mut fronts = vec![None; self.gateways.len()];
        for request in submissions.filter(|request| !request.has_copies) {
            let front = fronts[request.node].get_or_insert(request.rank());
            *front = request.rank().min(*front);
        }
        for (gateway, front) in self.gateways.iter_mut().zip(fronts) {
            gateway.front = front.unwrap_or(gateway.front);
        }
        self.usual_pace = median(self.gateways.iter().map(|gateway| gateway.pace as u32));
        self.usual_held = median(self.gateways.iter().map(|gateway| gateway.held));
    }

    pub fn on_submitted(&mut self, node: usize, rows: usize) {
        self.gateways[node].held += rows;
    }

    /// Only for rows that no other gateway has been sent since. A liar can pass on the others' certificates.
    pub fn on_certified(&mut self, node: usize, rows: usize) {
        self.gateways[node].pace += rows as f32;
    }

    /// About how many rows a block certifies.
    pub fn rows_in_a_block(&self) -> usize {
        self.total() / PACE_MEMORY_INTERVALS as usize
    }

    /// Whether it is known to deliver at least half of what is usual.
    pub fn keeps_pace(&self, node: usize) -> bool {
        self.usual_pace > 0 && 2.0 * self.gateways[node].pace >= self.usual_pace as f32
    }

    /// Whether it delivers less than that, and would take so many `times` as long as usual over what it holds.
    /// An honest follower delivers little, but it mostly holds little too.
    pub fn is_slow(&self, node: usize, times: f32) -> bool {
        let Gateway { pace, held, .. } = self.gateways[node];
        let usual_wait = self.usual_held as f32 / self.usual_pace as f32;
        self.usual_pace > 0 && !self.keeps_pace(node) && held as f32 >= times * usual_wait * pace
    }

    /// How far most gateways have come through a backlog.
    pub fn usual_rank(&self) -> Rank {
        median(self.gateways.iter().map(|gateway| gateway.front))
    }

    /// Whether the request's gateway is certifying it, or an older one.
    pub fn is_serving(&self, request: &Request) -> bool {
        self.gateways[request.node].serving.is_some_and(|serving| serving <= request.rank())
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
