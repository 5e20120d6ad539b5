//! What the answers tell of this node's link: how fast it is, and so how many bytes fill it.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use super::limits::*;
use crate::PeerId;

pub struct Link {
    bytes_a_second: f64,
    /// Of all answers so far.
    delivered_bytes: u64,
    /// By node.
    round_trips: Vec<Option<Duration>>,
    /// Who gave each of the last true answers, and how long it took.
    recent: VecDeque<(PeerId, Duration)>,
}

/// The link as it was when a request left.
#[derive(Clone, Copy)]
pub struct Departure {
    pub at: SystemTime,
    /// The answers that were then expected, its own included.
    pub load_bytes: usize,
    requests: usize,
    delivered_bytes: u64,
}

impl Departure {
    pub fn age(&self, now: SystemTime) -> Duration {
        now.duration_since(self.at).unwrap_or_default()
    }
}

impl Link {
    pub fn new(nodes: usize) -> Self {
        Self {
            bytes_a_second: FIRST_BYTES_A_SECOND,
            delivered_bytes: 0,
            round_trips: vec![None; nodes],
            recent: VecDeque::new(),
        }
    }

    /// It is twice what a round trip carries, so it doubles with each until the link is full.
    pub fn window(&self) -> usize {
        let bytes = self.bytes_a_second * (2 * self.round_trip() + QUEUE_TIME).as_secs_f64();
        (bytes as usize).clamp(WINDOW_BYTES_MIN, WINDOW_BYTES_MAX)
    }

    pub fn crossing(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.bytes_a_second).min(CROSSING_MAX)
    }

    /// It goes by those that supply the answers, so one peer that is very near or far does not decide it.
    pub fn round_trip(&self) -> Duration {
        let of_recent = self.recent.iter().filter_map(|(peer, _)| self.round_trips[peer.index()]);
        let of_all = || median(self.round_trips.iter().flatten().copied());
        median(of_recent).or_else(of_all).unwrap_or_default()
    }

    /// How long an answer takes, queues included.
    pub fn usual_delay(&self) -> Duration {
        median(self.recent.iter().map(|&(_, took)| took)).unwrap_or_else(|| self.round_trip())
    }

    /// While downloads queue on the link, a round trip can only fall. Otherwise a longer queue
    /// would widen the window, which would lengthen the queue.
    pub fn note_round_trip(&mut self, peer: PeerId, took: Duration, is_idle: bool) {
        let took = took.min(ROUND_TRIP_MAX);
        let known = self.round_trips[peer.index()].get_or_insert(took);
        if took < *known {
            *known = took;
        } else if is_idle {
            *known += (took - *known) / ROUND_TRIP_SMOOTHING;
        }
    }

    pub fn note_true_answer(&mut self, peer: PeerId, took: Duration) {
        self.recent.push_front((peer, took));
        self.recent.truncate(RECENT_ANSWERS);
    }

    /// `ahead` has the lengths of the answers that are expected already.
    pub fn depart(&self, ahead: &[usize], bytes: usize, now: SystemTime) -> Departure {
        Departure {
            at: now,
            load_bytes: ahead.iter().sum::<usize>() + bytes,
            requests: ahead.len() + 1,
            delivered_bytes: self.delivered_bytes,
        }
    }

    /// The speed is what all peers together delivered while one request was on its way. So a liar can
    /// neither raise it above the link's, nor lower it by being slow while others answer.
    pub fn arrive(&mut self, departure: Departure, bytes: usize, now: SystemTime) {
        let (took, window) = (departure.age(now), self.window());
        self.delivered_bytes += bytes as u64;
        // A short answer passes long ones, which would then seem to have crossed in its time.
        if 2 * bytes * departure.requests < departure.load_bytes {
            return;
        }
        let delivered = self.delivered_bytes - departure.delivered_bytes;
        let seen = delivered as f64 / took.max(TIMER_STEP).as_secs_f64();
        // A link that was asked for little has not shown that it is slow.
        let was_full = 2 * departure.load_bytes >= window;
        let kept = if was_full { 1.0 - (bytes as f64 / window as f64).min(0.5) } else { 1.0 };
        self.bytes_a_second = seen.max(self.bytes_a_second * kept).max(BYTES_A_SECOND_MIN);
    }
}

fn median(durations: impl Iterator<Item = Duration>) -> Option<Duration> {
    let mut sorted = Vec::from_iter(durations);
    sorted.sort_unstable();
    sorted.get(sorted.len().saturating_sub(1) / 2).copied()
}
