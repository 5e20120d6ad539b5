//! A bound on what clients hold, at which whoever holds most gives way.
//!
//! A source may take as much as it leaves free. Beyond that it gets only what another has too much of:
//! a party that holds twice as much for its weight, an anonymous address that holds twice as much, or else
//! such a connection of its own. That connection is closed, which frees all that it holds without its
//! client's help.

mod ranking;
mod sources;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tollway_core::{Caller, Limit};
use tollway_host::Watch;

use self::{ranking::Ranking, sources::Sources};
use crate::limits::{FEW_CONNECTIONS_MAX, FEW_CONNECTIONS_ONE_IN, HOLDING_GRACE, OVERDRAFT_ONE_IN};

#[derive(Clone)]
pub struct Quota(Arc<Mutex<Usage>>);

struct Usage {
    limit: Limit,
    size: usize,
    grace: Duration,
    free: usize,
    /// What closed connections have yet to drop. It counts as free, or one need would close many.
    closing: usize,
    /// By source, and then by [`Holder::number`].
    sources: Sources<Ranking<Option<Closer>>>,
    /// The source of each favoured connection. All have one unit, so the largest is the oldest.
    favoured: Ranking<u64>,
    /// Only in the quota of connections.
    ages: Option<Ages>,
}

/// An address with a few connections may be a router with a till at each. Were the largest address
/// always to give way, those would close one another while any number of idle single ones stayed.
struct Ages {
    /// The source of each connection that has no open request, dated from the end of its last. All
    /// have one unit, so the largest is the oldest.
    idle: Ranking<u64>,
    /// While no address has more than this many, the oldest of those gives way, whoever has it.
    few: usize,
    /// If it is at least so old. Otherwise a few addresses could close new ones as fast as they come.
    old: Duration,
}

/// Whom a permit is charged to.
#[derive(Clone, Default)]
pub struct Holder {
    pub caller: Caller,
    /// Without one it cannot be made to give way.
    pub closer: Option<Closer>,
}

/// Ends one connection, or one request that a proxy has passed on.
#[derive(Clone)]
pub struct Closer {
    number: u64,
    reason: Watch<Option<Limit>>,
}

/// Goes back to its quota when dropped.
pub struct Permit {
    quota: Quota,
    holder: Holder,
    size: usize,
}

impl From<Caller> for Holder {
    fn from(caller: Caller) -> Self {
        Self { caller, closer: None }
    }
}

impl Holder {
    fn number(&self) -> u64 {
        self.closer.as_ref().map_or(0, |closer| closer.number)
    }
}

impl Default for Closer {
    fn default() -> Self {
        static NEXT: AtomicU64 = AtomicU64::new(1);
        Self { number: NEXT.fetch_add(1, Ordering::Relaxed), reason: Watch::default() }
    }
}

impl Closer {
    pub fn close(&self, reason: Limit) {
        self.reason.set(Some(reason));
    }

    pub fn is_closed(&self) -> bool {
        self.reason.read(Option::is_some)
    }

    pub async fn closed(&self) -> Limit {
        self.reason.find(|reason| *reason).await
    }
}

impl Quota {
    pub fn new(limit: Limit, size: usize) -> Self {
        Self::with_grace(limit, size, HOLDING_GRACE)
    }

    pub fn with_grace(limit: Limit, size: usize, grace: Duration) -> Self {
        let (sources, favoured) = Default::default();
        let usage =
            Usage { limit, size, grace, free: size, closing: 0, sources, favoured, ages: None };
        Self(Arc::new(Mutex::new(usage)))
    }

    /// With a grace, whoever renewed its connections within it could keep all others out.
    pub fn of_connections(size: usize, old: Duration) -> Self {
        let quota = Self::with_grace(Limit::Connections, size, Duration::ZERO);
        let few = FEW_CONNECTIONS_MAX.min(size / FEW_CONNECTIONS_ONE_IN);
        quota.0.lock().ages = Some(Ages { idle: Ranking::default(), few, old });
        quota
    }

    /// Never waits: a queue of requests would be one more thing to bound.
    pub fn take(&self, holder: &Holder, size: usize) -> Result<Permit, Limit> {
        let mut permit = self.nothing(holder);
        permit.grow(size).map(|()| permit)
    }

    /// Whether `holder` can have so much without anyone's giving way.
    pub fn has_room(&self, holder: &Holder, size: usize) -> bool {
        self.0.lock().has_room(holder, size)
    }

    /// For so long, others that hold as much give way before `holder` does.
    ///
    /// Only the latest are favoured, up to half of the quota. If all were, each newcomer would be the
    /// oldest of the rest, and the next would close it before its first request.
    pub fn favour(&self, holder: &Holder, duration: Duration) {
        let (mut usage, key) = (self.0.lock(), (holder.caller.source().key(), holder.number()));
        usage.date(key, duration);
        usage.favoured.change(key.1, |size, source| (*size, *source) = (1, key.0));
        usage.favoured.favour(key.1, Duration::ZERO);
        if usage.favoured.len() > usage.size / 2
            && let Some(oldest) = usage.favoured.largest()
        {
            let source = *usage.favoured.get(oldest).expect("it is ranked");
            usage.favoured.change(oldest, |size, _| *size = 0);
            usage.date((source, oldest), Duration::ZERO);
        }
    }

    /// While a connection has an open request, it does not give way to a larger address.
    pub fn set_idle(&self, holder: &Holder, is_idle: bool) {
        let Usage { sources, ages: Some(ages), .. } = &mut *self.0.lock() else { return };
        let (source, number) = (holder.caller.source().key(), holder.number());
        // One that has been closed stays out of the ranking.
        let Some(favour) = sources.get(source).and_then(|it| it.favour_left(number)) else {
            return;
        };
        ages.idle.change(number, |held, at| (*held, *at) = (is_idle.into(), source));
        ages.idle.favour(number, favour);
    }

    /// A permit that has yet to grow.
    pub fn nothing(&self, holder: &Holder) -> Permit {
        Permit { quota: self.clone(), holder: holder.clone(), size: 0 }
    }
}

impl Usage {
    /// Has a connection, and its address, count as having begun so far from now.
    fn date(&mut self, (source, number): (u64, u64), ahead: Duration) {
        if let Some(connections) = self.sources.favour(source, ahead) {
            connections.favour(number, ahead);
        }
        if let Some(ages) = &mut self.ages {
            ages.idle.favour(number, ahead);
        }
    }

    fn has_room(&self, holder: &Holder, more: usize) -> bool {
        self.free >= self.sources.size(holder.caller.source().key()) + 2 * more
    }

    /// Whether `holder` may have `more`. If so, that much is free.
    fn make_room(&mut self, holder: &Holder, more: usize) -> bool {
        let source = holder.caller.source().key();
        let overdraft = self.size / OVERDRAFT_ONE_IN;
        if more > self.free + overdraft - self.closing {
            return false;
        }
        if self.has_room(holder, more) {
            return true;
        }
        if let Some((other, closer)) = self.oldest_of_equals(holder) {
            if self.free < more {
                self.close(other, &closer);
            }
            return true;
        }
        while let Some(other) = self.sources.giving_way_to(source, more, self.grace)
            && let Some(largest) = self.sources.get(other).and_then(Ranking::largest)
            && let Some(closer) = self.closer(other, largest)
        {
            if self.free < more {
                self.close(other, &closer);
            }
            if self.free >= more {
                return true;
            }
        }
        let neighbours = self.sources.get(source);
        let neighbour =
            neighbours.and_then(|it| it.giving_way_to(holder.number(), more, self.grace));
        let Some(closer) = neighbour.and_then(|it| self.closer(source, it)) else { return false };
        self.close(source, &closer);
        true
    }

    /// The connection that gives way to `holder` by [`Ages`], and its source.
    fn oldest_of_equals(&self, holder: &Holder) -> Option<(u64, Closer)> {
        let Ages { idle, few, old } = self.ages.as_ref()?;
        let most = self.sources.size(self.sources.largest()?);
        if most > *few || self.sources.size(holder.caller.source().key()) >= *few {
            return None;
        }
        let oldest = idle.giving_way_to(holder.number(), 1, *old)?;
        let source = *idle.get(oldest)?;
        Some((source, self.closer(source, oldest)?))
    }

    fn closer(&self, source: u64, number: u64) -> Option<Closer> {
        self.sources.get(source)?.get(number)?.clone()
    }

    fn close(&mut self, source: u64, closer: &Closer) {
        closer.close(self.limit);
        let size = self.held(source, closer.number);
        self.release(source, closer.number, size);
        self.closing += size;
    }

    fn held(&self, source: u64, number: u64) -> usize {
        self.sources.get(source).map_or(0, |connections| connections.size(number))
    }

    fn charge(&mut self, holder: &Holder, size: usize) {
        self.free -= size;
        if let Some(Ages { idle, .. }) = &mut self.ages {
            idle.change(holder.number(), |held, at| {
                (*held, *at) = (1, holder.caller.source().key())
            });
        }
        self.sources.change(holder.caller.source().key(), |held, connections| {
            *held += size;
            connections.change(holder.number(), |held, closer| {
                *held += size;
                closer.clone_from(&holder.closer);
            });
        });
    }

    fn release(&mut self, source: u64, number: u64, size: usize) {
        self.free += size;
        if let Some(Ages { idle, .. }) = &mut self.ages {
            idle.change(number, |held, _| *held = 0);
        }
        self.sources.change(source, |held, connections| {
            *held -= size;
            connections.change(number, |held, _| *held -= size);
        });
    }
}

impl Permit {
    pub fn size(&self) -> usize {
        self.size
    }

    /// Its holder is making progress, so its grace begins again.
    pub fn renew(&self) {
        let key = (self.holder.caller.source().key(), self.holder.number());
        self.quota.0.lock().date(key, Duration::ZERO);
    }

    pub fn grow(&mut self, more: usize) -> Result<(), Limit> {
        if more == 0 {
            return Ok(());
        }
        let mut usage = self.quota.0.lock();
        let is_closed = self.holder.closer.as_ref().is_some_and(Closer::is_closed);
        if is_closed || !usage.make_room(&self.holder, more) {
            return Err(usage.limit);
        }
        usage.charge(&self.holder, more);
        self.size += more;
        Ok(())
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.size == 0 {
            return;
        }
        let mut usage = self.quota.0.lock();
        let (source, number) = (self.holder.caller.source().key(), self.holder.number());
        // A holder that this quota has closed is out of its ranking, and takes nothing more.
        if usage.held(source, number) == 0 {
            usage.closing -= self.size;
        } else {
            usage.release(source, number, self.size);
        }
    }
}

#[cfg(test)]
mod tests;
