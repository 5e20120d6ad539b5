//! A window on the large requests that no node has begun to answer.
//!
//! Requests share the client's link. If a backlog left all at once over a slow one, none would
//! arrive before its node gave up on it. The window is as wide as the link has lately carried, so
//! on a fast one it doubles with each round trip. A narrow window is filled with several short requests,
//! so that one silent node cannot shut it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use super::{RequestId, pending::Key, request::Purpose};
use crate::limits::{
    REQUEST_ROWS_MAX, UPLOAD_MEMORY, UPLOAD_PATIENCE, UPLOAD_ROWS_MIN, UPLOADS_MIN,
};

#[derive(Default)]
pub(super) struct Uploads {
    /// Oldest first.
    waiting: VecDeque<Waiting>,
    /// Each with its number of rows, and when it left.
    under_way: BTreeMap<RequestId, (usize, Duration)>,
    /// When each of the latest was answered, and its number of rows.
    arrivals: VecDeque<(Duration, usize)>,
}

pub(super) struct Waiting {
    pub keys: Vec<Key>,
    pub purpose: Purpose,
    /// The earliest of its transfers' deadlines.
    pub deadline: Duration,
}

impl Uploads {
    pub fn push(&mut self, waiting: Waiting) {
        self.waiting.push_back(waiting);
    }

    /// The next that may leave.
    pub fn pop(&mut self, now: Duration) -> Option<Waiting> {
        while self.arrivals.pop_front_if(|(at, _)| now >= *at + UPLOAD_MEMORY).is_some() {}
        self.under_way.retain(|_, (_, sent_at)| now < *sent_at + UPLOAD_PATIENCE);
        let is_alone = self.under_way.is_empty() && self.waiting.len() == 1;
        let next = self.waiting.front_mut()?;
        let window: usize = self.arrivals.iter().map(|(_, rows)| rows).sum();
        let taken: usize = self.under_way.values().map(|(rows, _)| rows).sum();
        if self.under_way.len() >= UPLOADS_MIN && taken + UPLOAD_ROWS_MIN > window {
            return None;
        }
        let rows = (window / UPLOADS_MIN).clamp(UPLOAD_ROWS_MIN, REQUEST_ROWS_MAX);
        if is_alone || next.keys.len() <= rows {
            return self.waiting.pop_front();
        }
        Some(Waiting { keys: next.keys.drain(..rows).collect(), ..*next })
    }

    /// One that may wait no longer, since a transfer in it is owed its outcome.
    pub fn pop_overdue(&mut self, now: Duration) -> Option<Waiting> {
        self.waiting.remove(self.waiting.iter().position(|it| it.deadline <= now)?)
    }

    pub fn on_sent(&mut self, id: RequestId, rows: usize, now: Duration) {
        self.under_way.insert(id, (rows, now));
    }

    /// The link has then had time for every earlier one that was no larger. If such a one is still
    /// unanswered, its node is at fault, and it must not keep the window shut.
    pub fn on_arrived(&mut self, id: RequestId, now: Duration) {
        let Some((rows, _)) = self.under_way.remove(&id) else { return };
        self.under_way.retain(|&other, &mut (size, _)| other > id || size > rows);
        self.arrivals.push_back((now, rows));
    }

    pub fn on_ended(&mut self, id: RequestId) {
        self.under_way.remove(&id);
    }
}
