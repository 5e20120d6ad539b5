//! Looks up host names, so that a slow or failing resolver holds up nothing else.
//!
//! The system's look-up blocks a thread and cannot be cancelled. So a name's callers share one,
//! on a thread that is in no pool and that no exit waits for. Its answer is kept even if every caller has
//! given up, and a name's last addresses are used while its look-ups are slow or fail. An outdated
//! address is harmless, since nodes and clients check who answers there.

use std::{
    collections::HashMap,
    io,
    net::{IpAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

/// The least time from the end of one look-up of a name to the start of the next.
const LOOKUP_PAUSE: Duration = Duration::from_secs(1);

/// A look-up can hang for good, as on a name server's dead TCP connection. So after this long another
/// starts beside it, up to so many at once.
const LOOKUP_HUNG_AFTER: Duration = Duration::from_secs(15);
const LOOKUPS_A_NAME_MAX: usize = 4;

/// How long a look-up may take before the name's last addresses are used instead.
pub const FRESH_ANSWER_WAIT: Duration = Duration::from_millis(250);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LookupError {
    #[error("cannot look up the name {name}: {reason}")]
    Failed { name: String, reason: String },
    #[error("looking up the name {name} has had no answer yet")]
    Slow { name: String },
}

type Resolver = dyn Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync;

/// It keeps an entry for every name that it is given, so give it only configured ones. Cheap to clone.
#[derive(Clone)]
pub struct Names {
    resolver: Arc<Resolver>,
    entries: Arc<Mutex<HashMap<String, watch::Sender<Entry>>>>,
}

#[derive(Default)]
struct Entry {
    /// From the last look-up that found any.
    addresses: Vec<IpAddr>,
    /// Why the last look-up failed, if it did.
    failure: Option<String>,
    /// The last to start or end.
    lookup: Lookup,
    under_way: usize,
}

#[derive(Clone, Copy, Default)]
enum Lookup {
    #[default]
    Never,
    Started(Instant),
    Ended(Instant),
}

impl Default for Names {
    /// With the system's resolver.
    fn default() -> Self {
        Self::with_resolver(|name| Ok((name, 0).to_socket_addrs()?.map(|it| it.ip()).collect()))
    }
}

impl Names {
    /// `resolver` may block.
    pub fn with_resolver(
        resolver: impl Fn(&str) -> io::Result<Vec<IpAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self { resolver: Arc::new(resolver), entries: Arc::default() }
    }

    /// At least one address of `name`. If none is known yet, it waits for up to `patience`.
    pub async fn resolve(
        &self,
        name: &str,
        patience: Duration,
    ) -> Result<Vec<IpAddr>, LookupError> {
        let mut entry = self.refresh(name);
        let deadline = match &*entry.borrow() {
            Entry { lookup: Lookup::Started(at), addresses, .. } if !addresses.is_empty() => {
                *at + FRESH_ANSWER_WAIT
            }
            _ => Instant::now() + patience,
        };
        let ended = entry.wait_for(|entry| matches!(entry.lookup, Lookup::Ended(_)));
        drop(timeout_at(deadline, ended).await);
        let (Entry { addresses, failure, .. }, name) = (&*entry.borrow(), name.to_owned());
        match failure {
            _ if !addresses.is_empty() => Ok(addresses.clone()),
            Some(reason) => Err(LookupError::Failed { name, reason: reason.clone() }),
            None => Err(LookupError::Slow { name }),
        }
    }

    /// Starts a look-up, if one is due.
    fn refresh(&self, name: &str) -> watch::Receiver<Entry> {
        let entry = self.entries.lock().entry(name.to_owned()).or_default().clone();
        if entry.send_if_modified(|entry| entry.start_if_due(Instant::now())) {
            let look_up = {
                let (resolver, entry, name) =
                    (self.resolver.clone(), entry.clone(), name.to_owned());
                move || {
                    let answer = resolver(&name);
                    entry.send_modify(|entry| entry.record(&name, answer));
                }
            };
            if let Err(error) = thread::Builder::new().name("lookup".into()).spawn(look_up) {
                entry.send_modify(|entry| entry.record(name, Err(error)));
            }
        }
        entry.subscribe()
    }
}

impl Entry {
    fn start_if_due(&mut self, now: Instant) -> bool {
        let is_due = match self.lookup {
            Lookup::Never => true,
            Lookup::Started(at) => now >= at + LOOKUP_HUNG_AFTER,
            Lookup::Ended(at) => now >= at + LOOKUP_PAUSE,
        };
        if !is_due || self.under_way == LOOKUPS_A_NAME_MAX {
            return false;
        }
        self.lookup = Lookup::Started(now);
        self.under_way += 1;
        true
    }

    /// Only a change between failing and working is logged, since callers ask again without end.
    fn record(&mut self, name: &str, answer: io::Result<Vec<IpAddr>>) {
        self.lookup = Lookup::Ended(Instant::now());
        self.under_way -= 1;
        let reason = match answer {
            Ok(addresses) if addresses.is_empty() => "it has no address".to_owned(),
            Ok(addresses) => {
                if self.failure.take().is_some() {
                    tracing::info!(name, ?addresses, "a name can be looked up again");
                }
                self.addresses = addresses;
                return;
            }
            Err(error) => error.to_string(),
        };
        if self.failure.is_none() {
            tracing::warn!(name, reason, last_addresses = ?self.addresses, "cannot look up a name");
        }
        self.failure = Some(reason);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    };

    use futures::future::join_all;

    use super::*;

    const LONG: Duration = Duration::from_secs(60);

    type Answer = io::Result<Vec<IpAddr>>;

    fn ip(last: u8) -> IpAddr {
        [127, 0, 0, last].into()
    }

    /// A look-up of `quick` ends at once. Any other takes the next answer that is sent, and is counted.
    fn scripted() -> (Names, mpsc::Sender<Answer>, Arc<AtomicUsize>) {
        let (answers, queued) = mpsc::channel();
        let (queued, started) = (Mutex::new(queued), Arc::new(AtomicUsize::new(0)));
        let count = started.clone();
        let names = Names::with_resolver(move |name| {
            if name == "quick" {
                return Ok(vec![ip(9)]);
            }
            count.fetch_add(1, SeqCst);
            queued.lock().recv().unwrap_or(Ok(Vec::new()))
        });
        (names, answers, started)
    }

    #[tokio::test]
    async fn callers_share_one_look_up_whose_answer_outlives_them() {
        let (names, answers, started) = scripted();
        let slow = Err(LookupError::Slow { name: "a".into() });
        let impatient = (0..100).map(|_| names.resolve("a", Duration::from_millis(10)));
        assert!(join_all(impatient).await.iter().all(|answer| *answer == slow));
        answers.send(Ok(vec![ip(1), ip(2)])).unwrap();
        assert_eq!(names.resolve("a", LONG).await, Ok(vec![ip(1), ip(2)]));
        assert!(started.load(SeqCst) <= 2, "one, and another if this thread was held up");
    }

    #[test]
    fn hung_look_ups_hold_up_neither_other_names_nor_the_runtimes_threads_nor_its_end() {
        let (names, _answers, _) = scripted();
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        runtime.max_blocking_threads(1).enable_time().build().unwrap().block_on(async {
            for name in 0..100 {
                assert!(names.resolve(&name.to_string(), Duration::ZERO).await.is_err());
            }
            tokio::task::spawn_blocking(|| ()).await.unwrap();
            assert_eq!(names.resolve("quick", LONG).await, Ok(vec![ip(9)]));
        });
    }

    #[tokio::test]
    async fn the_last_addresses_serve_through_hung_and_failed_look_ups_until_they_change() {
        let (names, answers, started) = scripted();
        answers.send(Ok(vec![ip(1)])).unwrap();
        // The second hangs until it is made to fail, and the third hangs.
        for lookups in [2, 3] {
            while started.load(SeqCst) < lookups {
                assert_eq!(names.resolve("a", LONG).await, Ok(vec![ip(1)]));
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            let answer = if lookups == 2 { Err(io::Error::other("down")) } else { Ok(vec![ip(2)]) };
            answers.send(answer).unwrap();
        }
        while names.resolve("a", LONG).await != Ok(vec![ip(2)]) {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    #[test]
    fn a_look_up_that_never_ends_is_tried_again_but_takes_only_so_many_threads() {
        let (mut entry, now) = (Entry::default(), Instant::now());
        let halves = 0..100;
        let started = halves.filter(|&half| entry.start_if_due(now + LOOKUP_HUNG_AFTER * half / 2));
        assert_eq!(Vec::from_iter(started), [0, 2, 4, 6]);
        entry.record("a", Ok(vec![ip(1)]));
        assert!(entry.start_if_due(Instant::now() + LOOKUP_PAUSE));
    }

    #[tokio::test]
    async fn a_name_that_never_had_an_address_fails_with_its_name_and_the_reason() {
        let (names, answers, _) = scripted();
        for (name, answer, expected) in [
            ("a", Err(io::Error::other("unknown")), "cannot look up the name a: unknown"),
            ("b", Ok(Vec::new()), "cannot look up the name b: it has no address"),
        ] {
            answers.send(answer).unwrap();
            assert_eq!(names.resolve(name, LONG).await.unwrap_err().to_string(), expected);
        }
    }
}
