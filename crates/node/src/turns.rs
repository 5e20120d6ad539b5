//! A queue for clients' work, in which addresses take turns, and then an address's connections.
//!
//! A caller waits for one round of the others, however much those have asked for.

use std::{collections::BTreeMap, sync::Arc};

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
    /// By address, port and ticket.
    waiting: Rotation<Rotation<BTreeMap<u64, oneshot::Sender<()>>>>,
    tickets: u64,
}

/// Members in the order of their turns. One that joins goes last, or a stream of newcomers could
/// keep the others waiting.
#[derive(Default)]
struct Rotation<V> {
    /// By key, each with its place.
    members: BTreeMap<u64, (u64, V)>,
    /// The keys, by place.
    order: BTreeMap<u64, u64>,
}

/// A turn, or a place in the queue for one. Either is given up when this is dropped.
pub struct Turn {
    turns: Turns,
    caller: Caller,
    ticket: u64,
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self(Arc::new(Mutex::new(Queue {
            free: at_once,
            waiting: Rotation::default(),
            tickets: 0,
        })))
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
            let address = queue.waiting.join(caller.source.0);
            address.join(caller.port.into()).insert(turn.ticket, grant);
            (turn, granted)
        };
        granted.await.expect("a place is left only with its turn, or by dropping this");
        turn
    }
}

impl Queue {
    fn remove(&mut self, source: u64, port: u64, ticket: u64) -> Option<oneshot::Sender<()>> {
        let address = self.waiting.get(source)?;
        let connection = address.get(port)?;
        let grant = connection.remove(&ticket);
        if connection.is_empty() {
            address.leave(port);
        }
        if address.members.is_empty() {
            self.waiting.leave(source);
        }
        grant
    }

    fn next(&mut self) -> Option<oneshot::Sender<()>> {
        let (source, address) = self.waiting.rotate()?;
        let (port, connection) = address.rotate()?;
        let ticket = *connection.keys().next()?;
        self.remove(source, port, ticket)
    }
}

impl<V: Default> Rotation<V> {
    fn get(&mut self, key: u64) -> Option<&mut V> {
        self.members.get_mut(&key).map(|(_, value)| value)
    }

    /// A member keeps its place.
    fn join(&mut self, key: u64) -> &mut V {
        let new = || (Self::put_last(&mut self.order, key), V::default());
        &mut self.members.entry(key).or_insert_with(new).1
    }

    fn leave(&mut self, key: u64) {
        if let Some((place, _)) = self.members.remove(&key) {
            self.order.remove(&place);
        }
    }

    /// The first member, which then goes last.
    fn rotate(&mut self) -> Option<(u64, &mut V)> {
        let (_, key) = self.order.pop_first()?;
        let (place, value) = self.members.get_mut(&key)?;
        *place = Self::put_last(&mut self.order, key);
        Some((key, value))
    }

    fn put_last(order: &mut BTreeMap<u64, u64>, key: u64) -> u64 {
        let place = order.last_key_value().map_or(0, |(last, _)| last + 1);
        order.insert(place, key);
        place
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut queue = self.turns.0.lock();
        if queue.remove(self.caller.source.0, self.caller.port.into(), self.ticket).is_some() {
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
    fn no_newcomer_passes_a_caller_that_is_waiting() {
        for (source, port) in [(1, 9), (9, 1)] {
            let turns = Turns::new(1);
            let take =
                |source, port| turns.take_for(Caller { source: Source(source), port }).boxed();
            let first = block_on(turns.take());
            let [mut waiting, mut newcomer] = [take(source, port), take(1, 2)];
            assert!((&mut waiting).now_or_never().is_none());
            assert!((&mut newcomer).now_or_never().is_none());
            drop(first);
            assert!(waiting.now_or_never().is_some());
        }
    }

    /// A request is not polled while its connection waits for a turn at the cores.
    #[test]
    #[should_panic(expected = "the turn is idle")]
    fn known_bug_a_turn_is_not_kept_by_a_request_that_is_waiting_for_its_connection() {
        let turns = Turns::new(1);
        let first = block_on(turns.take());
        let mut not_polled = turns.take().boxed();
        assert!((&mut not_polled).now_or_never().is_none());
        drop(first);
        let other = turns.take_for(Caller { source: Source(2), port: 0 });
        assert!(other.now_or_never().is_some(), "the turn is idle");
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
        assert_eq!((queue.free, queue.waiting.order.len()), (1, 0));
    }
}
