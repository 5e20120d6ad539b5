//! Lets a short job that needs every core have them at once.
//!
//! A higher priority is not enough. When no core is idle, the kernel leaves the job's threads queued
//! on the few cores where they woke, and each also loses whole turns to execution. A job of 4 ms then
//! takes 20.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use parking_lot::{Condvar, Mutex};

#[derive(Default)]
pub struct RightOfWay {
    /// It falls only under `lock`, so no thread can begin to wait and miss the notice.
    claims: AtomicUsize,
    lock: Mutex<()>,
    released: Condvar,
}

/// Holds the right of way until it is dropped.
pub struct Claim(Arc<RightOfWay>);

impl RightOfWay {
    pub fn claim(self: &Arc<Self>) -> Claim {
        self.claims.fetch_add(1, SeqCst);
        Claim(self.clone())
    }

    /// Blocks while anyone has a claim.
    pub fn give_way(&self) {
        let is_claimed = || self.claims.load(SeqCst) > 0;
        if is_claimed() {
            self.released.wait_while(&mut self.lock.lock(), |()| is_claimed());
        }
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let _lock = self.0.lock.lock();
        if self.0.claims.fetch_sub(1, SeqCst) == 1 {
            self.0.released.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::Barrier, thread};

    use super::*;

    #[test]
    fn every_thread_goes_on_after_the_last_claim_and_none_before() {
        for _ in 0..100 {
            let (way, started) = (Arc::<RightOfWay>::default(), Barrier::new(4));
            let (claims, dropped) = ([way.claim(), way.claim()], AtomicUsize::new(0));
            thread::scope(|scope| {
                for _ in 0..3 {
                    scope.spawn(|| {
                        started.wait();
                        way.give_way();
                        assert_eq!(dropped.load(SeqCst), 2);
                    });
                }
                started.wait();
                for claim in claims {
                    thread::yield_now();
                    dropped.fetch_add(1, SeqCst);
                    drop(claim);
                }
            });
        }
    }
}
