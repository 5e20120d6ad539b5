//! A window on the large requests that no node has begun to answer.
//!
//! Requests share the client's link. If a backlog left all at once over a slow one, none would
//! arrive before its node gave up on it. The window is as wide as the link has lately carried, so
//! on a fast one it doubles with each round trip. A narrow window is filled with several short requests,
//! so that one silent node cannot shut it.
//!
//! In a long overload thousands of transfers expire each second and have to be looked up, which takes a
//! busy node seconds. That looks like a slow link. So transfers that can still be paid wait apart, go
//! first, and are held back only by their like. The others may always have one request under way.
//!
//! A small request does not wait, unless it is a retry and the link is *jammed*: more rows of retries are
//! unanswered than it has lately carried. Once the link's queue is long, requests are late and are sent
//! again, so a trickle of small retries would keep it long for good.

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
    /// By [`Life`], oldest first.
    waiting: [VecDeque<Waiting>; 2],
    under_way: BTreeMap<RequestId, Upload>,
    /// When each of the latest was answered, and its number of rows.
    arrivals: VecDeque<(Duration, usize)>,
    /// The same for requests of any size.
    carried: VecDeque<(Duration, usize)>,
}

struct Upload {
    life: Life,
    rows: usize,
    sent_at: Duration,
}

/// What transfers had left when they began to wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Life {
    Long,
    /// They have expired, or are too near it for the backlog.
    Ending,
}

pub(super) struct Waiting {
    pub keys: Vec<Key>,
    pub purpose: Purpose,
    pub life: Life,
    /// The earliest of its transfers' deadlines.
    pub deadline: Duration,
}

impl Uploads {
    pub fn push(&mut self, waiting: Waiting) {
        self.waiting[waiting.life as usize].push_back(waiting);
    }

    /// Adds a few transfers to the last that wait for the same purpose, since the least window counts requests and not rows.
    pub fn gather(&mut self, waiting: Waiting) {
        let queue = &mut self.waiting[waiting.life as usize];
        match queue.iter_mut().rfind(|it| it.purpose == waiting.purpose) {
            Some(last) if last.keys.len() + waiting.keys.len() <= REQUEST_ROWS_MAX => {
                last.keys.extend(waiting.keys);
                last.deadline = last.deadline.min(waiting.deadline);
            }
            _ => queue.push_back(waiting),
        }
    }

    /// Whether so many rows without an answer are more than the link is known to carry in a short while.
    pub fn is_jammed_by(&self, rows: usize, now: Duration) -> bool {
        let recent = self.carried.iter().filter(|(at, _)| now < *at + UPLOAD_MEMORY);
        rows >= UPLOAD_ROWS_MIN && rows > recent.map(|(_, rows)| rows).sum()
    }

    /// A node has begun to answer a request of any size.
    pub fn on_carried(&mut self, rows: usize, now: Duration) {
        while self.carried.pop_front_if(|(at, _)| now >= *at + UPLOAD_MEMORY).is_some() {}
        self.carried.push_back((now, rows));
    }

    pub fn is_any_waiting(&self) -> bool {
        self.waiting.iter().any(|queue| !queue.is_empty())
    }

    /// The next that may leave.
    pub fn pop(&mut self, now: Duration) -> Option<Waiting> {
        while self.arrivals.pop_front_if(|(at, _)| now >= *at + UPLOAD_MEMORY).is_some() {}
        self.under_way.retain(|_, upload| now < upload.sent_at + UPLOAD_PATIENCE);
        let life = [Life::Long, Life::Ending].into_iter().find(|&life| self.may_leave(life))?;
        let waiting: usize = self.waiting.iter().map(VecDeque::len).sum();
        let is_alone = self.under_way.is_empty() && waiting == 1;
        let rows = (self.window() / UPLOADS_MIN).clamp(UPLOAD_ROWS_MIN, REQUEST_ROWS_MAX);
        let queue = &mut self.waiting[life as usize];
        let next = queue.front_mut()?;
        if is_alone || next.keys.len() <= rows {
            return queue.pop_front();
        }
        Some(Waiting { keys: next.keys.drain(..rows).collect(), ..*next })
    }

    fn may_leave(&self, life: Life) -> bool {
        let mut alike = self.under_way.values().filter(|upload| upload.life == life);
        let has_room = match life {
            Life::Long => self.has_room_beside(alike),
            Life::Ending => alike.next().is_none() || self.has_room_beside(self.under_way.values()),
        };
        has_room && !self.waiting[life as usize].is_empty()
    }

    fn has_room_beside<'a>(&self, uploads: impl Iterator<Item = &'a Upload> + Clone) -> bool {
        uploads.clone().count() < UPLOADS_MIN
            || uploads.map(|upload| upload.rows).sum::<usize>() + UPLOAD_ROWS_MIN <= self.window()
    }

    fn window(&self) -> usize {
        self.arrivals.iter().map(|(_, rows)| rows).sum()
    }

    /// One that may wait no longer, since a transfer in it is owed its outcome.
    pub fn pop_overdue(&mut self, now: Duration) -> Option<Waiting> {
        let overdue = |queue: &mut VecDeque<Waiting>| {
            queue.remove(queue.iter().position(|it| it.deadline <= now)?)
        };
        self.waiting.iter_mut().find_map(overdue)
    }

    pub fn on_sent(&mut self, id: RequestId, life: Life, rows: usize, now: Duration) {
        self.under_way.insert(id, Upload { life, rows, sent_at: now });
    }

    /// The link has then had time for every earlier one that was no larger. If such a one is still
    /// unanswered, its node is at fault, and it must not keep the window shut.
    pub fn on_arrived(&mut self, id: RequestId, now: Duration) {
        let Some(Upload { rows, .. }) = self.under_way.remove(&id) else { return };
        self.under_way.retain(|&other, upload| other > id || upload.rows > rows);
        self.arrivals.push_back((now, rows));
    }

    pub fn on_ended(&mut self, id: RequestId) {
        self.under_way.remove(&id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `journal/bug-silent-nodes-shut-the-window.md`
    #[test]
    #[should_panic(expected = "the backlog waits for silent nodes")]
    fn known_bug_uploads_to_silent_nodes_hold_up_no_backlog_on_a_link_that_is_seen_to_be_fast() {
        let mut uploads = Uploads::default();
        for id in 0..UPLOADS_MIN as u64 {
            uploads.on_sent(RequestId(id), Life::Long, UPLOAD_ROWS_MIN, Duration::ZERO);
        }
        let (keys, deadline) = (vec![Key::default(); UPLOAD_ROWS_MIN], Duration::MAX);
        uploads.push(Waiting { keys, purpose: Purpose::Backlog, life: Life::Long, deadline });
        // For 5 s other nodes answer 300 new fares a second.
        let has_left = (1..=50).any(|tenth| {
            let now = Duration::from_millis(100 * tenth);
            uploads.on_arrived(RequestId(100 + tenth), now);
            uploads.on_carried(30, now);
            uploads.pop(now).is_some()
        });
        assert!(has_left, "the backlog waits for silent nodes");
    }
}
