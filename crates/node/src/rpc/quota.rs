//! A limit that no one source can use up.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use tollway_core::{Limit, Source};

#[derive(Clone)]
pub struct Quota(Arc<Mutex<Usage>>);

struct Usage {
    limit: Limit,
    free: usize,
    held: HashMap<Source, usize>,
}

/// Goes back to its quota when dropped.
pub struct Permit {
    quota: Quota,
    source: Source,
    size: usize,
}

impl Quota {
    pub fn new(limit: Limit, size: usize) -> Self {
        Self(Arc::new(Mutex::new(Usage { limit, free: size, held: HashMap::default() })))
    }

    /// Never waits: a queue of requests would be one more thing to bound.
    pub fn take(&self, source: Source, size: usize) -> Result<Permit, Limit> {
        let mut permit = Permit { quota: self.clone(), source, size: 0 };
        permit.grow(size).map(|()| permit)
    }
}

impl Permit {
    /// Fails if the source would hold more than it leaves free.
    pub fn grow(&mut self, more: usize) -> Result<(), Limit> {
        let mut usage = self.quota.0.lock();
        let held = usage.held.get(&self.source).map_or(more, |held| held.saturating_add(more));
        usage.free =
            usage.free.checked_sub(more).filter(|&free| free >= held).ok_or(usage.limit)?;
        usage.held.insert(self.source, held);
        self.size += more;
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut usage = self.quota.0.lock();
        usage.free += self.size;
        let held = usage.held.remove(&self.source).unwrap_or_default() - self.size;
        if held > 0 {
            usage.held.insert(self.source, held);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_greedy_source_gets_half_of_what_is_left_and_gives_it_back() {
        let quota = Quota::new(Limit::Reads, 64);
        let grab = |source| std::iter::from_fn(|| quota.take(Source(source), 1).ok()).collect();
        let permits: [Vec<Permit>; 3] = [1, 2, 3].map(grab);
        assert_eq!(permits.each_ref().map(Vec::len), [32, 16, 8]);
        drop(permits);
        assert!(quota.0.lock().held.is_empty());
        assert_eq!(quota.take(Source(1), usize::MAX).err(), Some(Limit::Reads));
        assert!(quota.take(Source(1), 32).is_ok());
    }
}
