//! Runs so many pieces of clients' work at once, while the rest wait in a [`FairQueue`].
//!
//! A caller waits for one round of the others, however much those have asked for.
//!
//! A request runs only in its connection's turns at the cores, which can be seconds apart. If it were
//! handed a turn here, that would lie idle for as long. So its work is started without it.

use std::sync::{
    Arc,
    atomic::{AtomicU32, Ordering},
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tollway_core::{
    Caller, Source,
    fair_queue::{FairQueue, Flow},
};
use tollway_protocol::Timestamp;

use crate::Host;

tokio::task_local! {
    /// Whose request is being served. Work that no client asked for is the default caller's.
    pub static CALLER: Caller;
}

#[derive(Clone)]
pub struct Turns(Arc<Mutex<Queue>>);

struct Queue {
    free: usize,
    /// Whether some call is handing out the free turns. Otherwise nobody waits unless there are none.
    is_granting: bool,
    /// Each with its ticket.
    waiting: FairQueue<(u64, Grant)>,
    tickets: u64,
}

type Grant = Box<dyn FnOnce(Turn) + Send>;

/// Passed on when it is dropped.
pub struct Turn(Turns);

/// A place in the queue, which is given up when this is dropped.
#[must_use]
pub struct Place {
    turns: Turns,
    caller: Caller,
    ticket: u64,
}

impl Turns {
    pub fn new(at_once: usize) -> Self {
        let queue = Queue {
            free: at_once,
            is_granting: false,
            waiting: FairQueue::unbounded(),
            tickets: 0,
        };
        Self(Arc::new(Mutex::new(queue)))
    }

    /// Runs `work` in a turn of [`CALLER`], as a task of its own. Once begun it keeps its turn to the
    /// end, even if its client hangs up. Its result may wait long to be taken, so that must be small
    /// or charged to a quota. `None` if the node is stopping.
    pub async fn run<T: Send + 'static>(
        &self,
        spawn: impl FnOnce(BoxFuture<'static, ()>) + Send + 'static,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (done, result) = oneshot::channel();
        let work = CALLER.scope(caller_apart(), work).boxed();
        let _place = self.when_due(move |turn| {
            spawn(Box::pin(async move {
                let _ = done.send(work.await);
                drop(turn);
            }))
        });
        result.await.ok()
    }

    /// [`Self::run`] among the node's own tasks, for work that mostly waits, such as a read of the disk.
    pub async fn finish<T: Send + 'static>(
        &self,
        host: &Host,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let host = host.clone();
        self.run(move |task| host.spawn("client_read", task), work).await
    }

    /// Gives `grant` a turn of [`CALLER`], on whichever thread frees one.
    pub fn when_due(&self, grant: impl FnOnce(Turn) + Send + 'static) -> Place {
        self.join(current_caller(), Box::new(grant))
    }

    /// Only for a task that runs as soon as it is woken, which a request does not.
    pub async fn take_for(&self, caller: Caller) -> Turn {
        if self.0.lock().take_unwanted() {
            return Turn(self.clone());
        }
        let (grant, granted) = oneshot::channel();
        let _place = self.join(caller, Box::new(move |turn| drop(grant.send(turn))));
        granted.await.expect("a place is left only with its turn, or by dropping this")
    }

    fn join(&self, caller: Caller, grant: Grant) -> Place {
        let mut queue = self.0.lock();
        queue.tickets += 1;
        let ticket = queue.tickets;
        queue.waiting.push(Flow::new(caller, None), Timestamp(0), 1, (ticket, grant));
        self.grant_free_turns(queue);
        Place { turns: self.clone(), caller, ticket }
    }

    /// A grant may drop its turn at once. This loop then passes it on, or the stack would grow with
    /// the queue.
    fn grant_free_turns(&self, mut queue: MutexGuard<'_, Queue>) {
        if std::mem::replace(&mut queue.is_granting, true) {
            return;
        }
        while queue.free > 0
            && let Some((_, grant)) = queue.waiting.pop(|_| 1)
        {
            queue.free -= 1;
            MutexGuard::unlocked(&mut queue, || grant(Turn(self.clone())));
        }
        queue.is_granting = false;
    }
}

/// Work that holds a turn waits in any other queue as an address of its own. Behind the rest of its
/// client's requests, it would keep that turn from everyone for as long as the client liked.
fn caller_apart() -> Caller {
    static NEXT: AtomicU32 = AtomicU32::new(0);
    Caller::new(Source::internal(NEXT.fetch_add(1, Ordering::Relaxed)), 0)
}

fn current_caller() -> Caller {
    CALLER.try_get().unwrap_or_default()
}

impl Queue {
    /// Takes a free turn if nobody waits for it.
    fn take_unwanted(&mut self) -> bool {
        let is_unwanted = self.free > 0 && self.waiting.size() == 0;
        if is_unwanted {
            self.free -= 1;
        }
        is_unwanted
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        let mut queue = self.0.0.lock();
        queue.free += 1;
        self.0.grant_free_turns(queue);
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let flow = Flow::new(self.caller, None);
        let grant = self.turns.0.lock().waiting.remove(flow, |&(ticket, _)| ticket == self.ticket);
        // Only now that the lock is free, since it may own anything.
        drop(grant);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use futures::{executor::block_on, future::join_all};

    use super::*;
    use crate::testing::Testbed;

    #[test]
    fn a_read_whose_client_hangs_up_keeps_its_turn_until_it_ends() {
        Testbed::run(4, 3, async |Testbed { host, .. }| {
            let (turns, start, second) = (Turns::new(1), host.clock(), Duration::from_secs(1));
            let read = turns.finish(&host, host.sleep(10 * second));
            assert_eq!(host.timeout(second, read).await, None);
            turns.take_for(Caller::default()).await;
            assert!(host.since(start) >= 10 * second);
        });
    }

    #[test]
    fn addresses_take_turns_and_then_their_connections() {
        let (turns, served) = (Turns::new(1), Mutex::new(Vec::new()));
        let first = block_on(turns.take_for(Caller::default()));
        let ask = async |(source, port)| {
            let _turn = turns.take_for(Caller::new(Source::from_key(source), port)).await;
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
                |source, port| turns.take_for(Caller::new(Source::from_key(source), port)).boxed();
            let first = block_on(turns.take_for(Caller::default()));
            let [mut waiting, mut newcomer] = [take(source, port), take(1, 2)];
            assert!((&mut waiting).now_or_never().is_none());
            assert!((&mut newcomer).now_or_never().is_none());
            drop(first);
            assert!(waiting.now_or_never().is_some());
        }
    }

    /// A request is not polled while its connection waits for a turn at the cores.
    #[test]
    fn a_turn_is_not_kept_by_a_request_that_is_waiting_for_its_connection() {
        Testbed::run(4, 3, async |Testbed { host, .. }| {
            let turns = Turns::new(1);
            let first = turns.take_for(Caller::default()).await;
            let mut not_polled = turns.finish(&host, async {}).boxed();
            assert!((&mut not_polled).now_or_never().is_none());
            drop(first);
            let other = turns.take_for(Caller::new(Source::from_key(2), 0));
            assert!(
                host.timeout(Duration::from_secs(1), other).await.is_some(),
                "the turn is idle"
            );
        });
    }

    #[test]
    fn work_that_holds_a_turn_does_not_wait_behind_its_callers_backlog_in_another_queue() {
        Testbed::run(4, 3, async |Testbed { host, .. }| {
            let (pages, cores, second) = (Turns::new(1), Turns::new(1), Duration::from_secs(1));
            let stranger = |port| Caller::new(Source::from_key(1), port);
            let step = |port| {
                let clock = host.clone();
                // A sleep counts from when it is made, so that must be in the turn.
                let work = async move { clock.sleep(second).await };
                CALLER.scope(stranger(port), cores.finish(&host, work))
            };
            let mut backlog = Vec::from_iter((0..100).map(|number| step(number % 25).boxed()));
            assert!(backlog.iter_mut().all(|step| step.now_or_never().is_none()));
            let make = {
                let (cores, host) = (cores.clone(), host.clone());
                async move { cores.finish(&host, async {}).await }
            };
            let mut page = CALLER.scope(stranger(0), pages.finish(&host, make)).boxed();
            assert!((&mut page).now_or_never().is_none());
            let other = pages.take_for(Caller::new(Source::from_key(2), 0));
            assert!(host.timeout(5 * second, other).await.is_some(), "the turn is held up");
        });
    }

    #[test]
    fn a_long_queue_of_grants_that_drop_their_turns_does_not_overflow_the_stack() {
        let turns = Turns::new(1);
        let first = block_on(turns.take_for(Caller::default()));
        let _places: Vec<_> = (0..100_000).map(|_| turns.when_due(drop)).collect();
        drop(first);
        assert_eq!(turns.0.lock().free, 1);
    }

    #[test]
    fn no_turn_is_lost_or_gained_when_a_caller_stops_waiting() {
        let turns = Turns::new(1);
        let first = block_on(turns.take_for(Caller::default()));
        let [mut early, mut late] =
            [turns.take_for(Caller::default()).boxed(), turns.take_for(Caller::default()).boxed()];
        assert!((&mut early).now_or_never().is_none() && (&mut late).now_or_never().is_none());
        drop(early);
        assert!((&mut late).now_or_never().is_none());
        drop(first);
        drop(late);
        let queue = turns.0.lock();
        assert_eq!((queue.free, queue.waiting.size()), (1, 0));
    }
}
