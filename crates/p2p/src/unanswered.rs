//! The requests that this node has sent, and that peers have not answered yet.
//!
//! A request is remembered after its asker stops waiting, because its peer cannot know that and will
//! still answer. If such an answer were charged as unasked, a liar that made this node ask and give
//! up again and again could get honest peers disconnected.

use std::{collections::HashMap, time::SystemTime};

use bytes::Bytes;
use tokio::sync::oneshot;

use super::PeerId;
use crate::limits::UNANSWERED_MEMORY;

/// The peer that was asked, and the request's number.
pub type Key = (PeerId, u64);

pub struct Asked {
    pub at: SystemTime,
    /// A longer answer is not what was asked for.
    pub answer_bytes_max: usize,
    /// `None` once the asker has stopped waiting.
    pub asker: Option<oneshot::Sender<Bytes>>,
}

pub struct Unanswered {
    requests: HashMap<Key, Asked>,
    swept_at: SystemTime,
}

impl Unanswered {
    pub fn new(now: SystemTime) -> Self {
        Self { requests: HashMap::new(), swept_at: now }
    }

    /// Also forgets old requests. Otherwise those to a dead peer would fill the memory, and a liar
    /// could save its answers up for one flood.
    pub fn insert(&mut self, key: Key, asked: Asked) {
        let now = asked.at;
        if self.swept_at + UNANSWERED_MEMORY <= now {
            self.requests.retain(|_, earlier| now < earlier.at + UNANSWERED_MEMORY);
            self.swept_at = now;
        }
        self.requests.insert(key, asked);
    }

    pub fn stop_waiting(&mut self, key: Key) {
        self.requests.entry(key).and_modify(|asked| asked.asker = None);
    }

    /// A request has one answer, so a second finds nothing.
    pub fn take(&mut self, key: Key) -> Option<Asked> {
        self.requests.remove(&key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_allows_one_answer_and_an_old_one_none() {
        let start = SystemTime::UNIX_EPOCH;
        let mut unanswered = Unanswered::new(start);
        for number in 0..3 {
            let at = start + UNANSWERED_MEMORY / 2 * number;
            let asked = Asked { at, answer_bytes_max: 1, asker: None };
            unanswered.insert((PeerId(1), number.into()), asked);
        }
        let answers = [(1, 0), (2, 1), (1, 1), (1, 1), (1, 2)];
        let allowed =
            answers.map(|(peer, number)| unanswered.take((PeerId(peer), number)).is_some());
        assert_eq!(allowed, [false, false, true, false, true]);
    }
}
