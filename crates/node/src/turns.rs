//! A queue for clients' work, in which addresses take turns, and then an address's connections.
//!
//! A caller waits for one round of the others, however much those have asked for.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tollway_core::Caller;

use crate::Host;

tokio::task_local! {
    /// Whose request is being served. Work that no client asked for is the default caller's.
    pub static CALLER: Caller;
}

#[derive(Clone)]
pub struct Turns(Arc<Mutex<Queue>>);

struct Queue {
    /// Nobody waits unless this is 0.
    free: usize,
    addresses: BTreeMap<u64, Address>,
    last_address: u64,
    tickets: u64,
}

#[derive(Default)]
struct Address {
    /// By port and ticket.
    waiting: BTreeMap<(u16, u64), oneshot::Sender<()>>,
    last_port: u16,
}

/// A turn, or a place in the queue for one. Either is given up when this is dropped.
pub struct Turn {
    turns: Turns,
    caller: Caller,
    ticket: u64,
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        let queue =
            Queue { free: at_once, addresses: BTreeMap::new(), last_address: 0, tickets: 0 };
        Self(Arc::new(Mutex::new(queue)))
    }

    /// Waits for a turn of [`CALLER`]. Work that goes on if its client hangs up must own the turn.
    pub async fn take(&self) -> Turn {
        self.take_for(CALLER.try_get().unwrap_or_default()).await
    }

    /// For work that cannot be called off, such as a read of the disk. It is a task of its own, which
    /// keeps its turn to the end even if its client hangs up. `None` if the node is stopping.
    pub async fn finish<T: Send + 'static>(
        &self,
        host: &Host,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (turn, (done, result)) = (self.take().await, oneshot::channel());
        host.spawn("client_read", async move {
            let _ = done.send(work.await);
            drop(turn);
        });
        result.await.ok()
    }

    pub async fn take_for(&self, caller: Caller) -> Turn {
        let (turn, granted) = {
            let mut queue = self.0.lock();
            queue.tickets += 1;
            let turn = Turn { turns: self.clone(), caller, ticket: queue.tickets };
            if queue.free > 0 {
                queue.free -= 1;
                return turn;
            }
            let (grant, granted) = oneshot::channel();
            let address = queue.addresses.entry(caller.source.0).or_default();
            address.waiting.insert((caller.port, turn.ticket), grant);
            (turn, granted)
        };
        granted.await.expect("a place is left only with its turn, or by dropping this");
        turn
    }
}

impl Queue {
    fn remove(&mut self, source: u64, place: (u16, u64)) -> Option<oneshot::Sender<()>> {
        let address = self.addresses.get_mut(&source)?;
        let grant = address.waiting.remove(&place);
        if address.waiting.is_empty() {
            self.addresses.remove(&source);
        }
        grant
    }

    fn next(&mut self) -> Option<oneshot::Sender<()>> {
        let source = key_after(&self.addresses, self.last_address)?;
        let address = self.addresses.get_mut(&source)?;
        let place = key_after(&address.waiting, (address.last_port, u64::MAX))?;
        (self.last_address, address.last_port) = (source, place.0);
        self.remove(source, place)
    }
}

/// After the last key comes the first.
fn key_after<K: Ord + Copy, V>(map: &BTreeMap<K, V>, key: K) -> Option<K> {
    let later = map.range((Bound::Excluded(key), Bound::Unbounded));
    later.chain(map).next().map(|(key, _)| *key)
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut queue = self.turns.0.lock();
        if queue.remove(self.caller.source.0, (self.caller.port, self.ticket)).is_some() {
            return;
        }
        match queue.next() {
            // If it has just stopped waiting, its own drop passes the turn on.
            Some(grant) => _ = grant.send(()),
            None => queue.free += 1,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{FutureExt, executor::block_on, future::join_all};
    use tollway_core::Source;

    use super::*;
    use crate::testbed::Testbed;

    #[test]
    fn a_read_whose_client_hangs_up_keeps_its_turn_until_it_ends() {
        Testbed::run(4, 3, async |Testbed { host, .. }| {
            let (turns, start, second) = (Turns::new(1), host.clock(), Duration::from_secs(1));
            let read = turns.finish(&host, host.sleep(10 * second));
            assert_eq!(host.timeout(second, read).await, None);
            turns.take().await;
            assert!(host.since(start) >= 10 * second);
        });
    }

    #[test]
    fn addresses_take_turns_and_then_their_connections() {
        let (turns, served) = (Turns::new(1), Mutex::new(Vec::new()));
        let first = block_on(turns.take());
        let ask = async |(source, port)| {
            let _turn = turns.take_for(Caller { source: Source(source), port }).await;
            served.lock().push((source, port));
        };
        let mut all = join_all([(1, 1), (1, 1), (1, 1), (1, 2), (2, 1), (2, 1)].map(ask));
        assert!((&mut all).now_or_never().is_none());
        drop(first);
        block_on(all);
        assert_eq!(*served.lock(), [(1, 1), (2, 1), (1, 2), (2, 1), (1, 1), (1, 1)]);
    }

    #[test]
    fn no_turn_is_lost_or_gained_when_a_caller_stops_waiting() {
        let turns = Turns::new(1);
        let first = block_on(turns.take());
        let [mut early, mut late] = [turns.take().boxed(), turns.take().boxed()];
        assert!((&mut early).now_or_never().is_none() && (&mut late).now_or_never().is_none());
        drop(early);
        assert!((&mut late).now_or_never().is_none());
        drop(first);
        drop(late);
        let queue = turns.0.lock();
        assert_eq!((queue.free, queue.addresses.len()), (1, 0));
    }
}
