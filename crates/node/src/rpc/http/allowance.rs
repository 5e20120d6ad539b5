//! A bound on something that clients can make a node hold, which no one source can use up.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::rpc::Source;

#[derive(Clone)]
pub struct Allowance(Arc<Mutex<Holdings>>);

struct Holdings {
    free: usize,
    held: HashMap<Source, usize>,
}

/// Goes back to its allowance when dropped.
pub struct Share {
    allowance: Allowance,
    source: Source,
    size: usize,
}

impl Allowance {
    pub fn new(size: usize) -> Self {
        Self(Arc::new(Mutex::new(Holdings { free: size, held: HashMap::default() })))
    }

    /// Never waits: a queue of requests would be one more thing to bound.
    pub fn take(&self, source: Source, size: usize) -> Option<Share> {
        let mut share = Share { allowance: self.clone(), source, size: 0 };
        share.grow(size).then_some(share)
    }
}

impl Share {
    /// Fails if the source would hold more than it leaves free.
    pub fn grow(&mut self, more: usize) -> bool {
        let mut holdings = self.allowance.0.lock();
        let held = holdings.held.get(&self.source).map_or(more, |held| held.saturating_add(more));
        let Some(free) = holdings.free.checked_sub(more).filter(|&free| free >= held) else {
            return false;
        };
        holdings.free = free;
        holdings.held.insert(self.source, held);
        self.size += more;
        true
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut holdings = self.allowance.0.lock();
        holdings.free += self.size;
        let held = holdings.held.remove(&self.source).unwrap_or_default() - self.size;
        if held > 0 {
            holdings.held.insert(self.source, held);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_source_gets_half_of_what_is_left_and_gives_it_back() {
        let allowance = Allowance::new(64);
        let grab = |source| std::iter::from_fn(|| allowance.take(Source(source), 1)).collect();
        let shares: [Vec<Share>; 3] = [1, 2, 3].map(grab);
        assert_eq!(shares.each_ref().map(Vec::len), [32, 16, 8]);
        drop(shares);
        assert!(allowance.0.lock().held.is_empty());
        assert!(allowance.take(Source(1), usize::MAX).is_none());
        assert!(allowance.take(Source(1), 32).is_some());
    }
}
