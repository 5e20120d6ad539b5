//! What a validator's votes are waiting for the disk to do. Timing what has ended never shows a disk that hangs.

use std::time::{Duration, SystemTime};

use crate::{Host, Watch};

#[derive(Clone)]
pub struct DiskWaits {
    host: Host,
    /// When each began, oldest first.
    open: Watch<Vec<SystemTime>>,
    vote_sync: Watch<Duration>,
}

/// Ends when it is dropped, so work that is given up does not count for ever.
struct Wait<'a> {
    open: &'a Watch<Vec<SystemTime>>,
    began_at: SystemTime,
}

impl DiskWaits {
    pub fn new(host: Host) -> Self {
        Self { host, open: Watch::default(), vote_sync: Watch::default() }
    }

    pub async fn during<T>(&self, work: impl Future<Output = T>) -> T {
        let wait = Wait { open: &self.open, began_at: self.host.clock() };
        self.open.update(|open| open.push(wait.began_at));
        work.await
    }

    /// The same for the sync of a vote, which is timed too.
    pub async fn during_vote<T>(&self, sync: impl Future<Output = T>) -> T {
        let began_at = self.host.clock();
        let result = self.during(sync).await;
        self.vote_sync.set(self.host.since(began_at));
        result
    }

    /// How long the last vote took to sync.
    pub fn vote_sync(&self) -> Duration {
        self.vote_sync.get()
    }

    /// How long the oldest has lasted so far. Zero if there is none.
    pub fn longest(&self) -> Duration {
        let oldest = self.open.read(|open| open.first().copied());
        oldest.map_or(Duration::ZERO, |began_at| self.host.since(began_at))
    }
}

impl Drop for Wait<'_> {
    fn drop(&mut self) {
        self.open.update(|open| {
            let index = open.iter().position(|&began_at| began_at == self.began_at);
            open.remove(index.expect("it was added when it began"));
        });
    }
}
