//! Reading from nodes of which some are down, slow or lying.

mod race;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use rand::seq::SliceRandom;
use tokio::{task::JoinSet, time::sleep};
use tollway_protocol::{ChainSpec, Code};

use self::race::Race;
use crate::{Error, Node, timing::Timing};

pub(crate) struct Reader {
    /// Shuffled, since the nodes that fail may be neighbours in the caller's list.
    nodes: Vec<Node>,
    /// The one to ask first: the last to answer, unless it was slow.
    first: AtomicUsize,
    /// How long pages have taken since their turn last passed to another node.
    turn_micros: AtomicU64,
    faults: usize,
    timing: Timing,
}

impl Reader {
    pub fn new(spec: &ChainSpec, nodes: &[Node]) -> Self {
        let mut nodes = nodes.to_vec();
        nodes.shuffle(&mut rand::rng());
        Self {
            nodes,
            first: 0.into(),
            turn_micros: 0.into(),
            faults: spec.faults(),
            timing: Timing::new(spec.newest_epoch().rules()),
        }
    }

    /// Asks one node, then the next whenever one fails or is slow, in rounds until time runs out.
    ///
    /// `denial` ends the read early once every node gives it, those behind a balancer too. Any may be the only one to keep a block.
    /// So does a denial of access, since each node chooses whom to trust.
    pub async fn any<T, Reading>(
        &self,
        timeout: Duration,
        denial: Option<Code>,
        read: impl Fn(Node) -> Reading,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        Reading: Future<Output = Result<T, Error>> + Send + 'static,
    {
        self.any_with_patience(self.timing.interval, timeout, denial, read).await
    }

    /// As [`Self::any`], for a read that is slow once it has taken `patience`.
    pub async fn any_with_patience<T, Reading>(
        &self,
        patience: Duration,
        timeout: Duration,
        denial: Option<Code>,
        read: impl Fn(Node) -> Reading,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        Reading: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let count = self.nodes.len();
        // By address: how many times in a row it has denied.
        let mut denials = vec![0; count];
        let has_denied = |number: usize, times| self.nodes[number].after_denials(times).is_none();
        let mut failure = Error::TimedOut;
        let search = async {
            let mut race = Race::new(count, self.first.load(Relaxed), self.faults, patience);
            let (mut readings, mut asked) = (JoinSet::new(), BTreeMap::new());
            for turn in 1.. {
                if let Some(number) = race.ask() {
                    let received = Arc::new(AtomicUsize::new(0));
                    let node = &self.nodes[number];
                    let again = node.after_denials(denials[number]);
                    let reading = read(again.as_ref().unwrap_or(node).watched(received.clone()));
                    let sent_at = Instant::now();
                    let task =
                        readings.spawn(async move { (number, reading.await, sent_at.elapsed()) });
                    asked.insert(number, (received, task));
                }
                let asked_at = Instant::now();
                let ended = tokio::time::timeout(race.patience(), next_ended(&mut readings)).await;
                let Ok((number, result, took)) = ended else {
                    let losers = race.on_stall(|number| asked[&number].0.load(Relaxed));
                    losers.iter().for_each(|number| asked[number].1.abort());
                    continue;
                };
                race.on_end(number);
                let error = match result {
                    // Otherwise a liar could keep every read, and answer each as late as it dares.
                    Ok(answer) if took > patience => return Some((number + 1, answer)),
                    Ok(answer) => return Some((number, answer)),
                    Err(error) => error,
                };
                let is_barred = |error: &Error| error.code().is_some_and(Code::denies_access);
                let denies = is_barred(&error) || (denial.is_some() && error.code() == denial);
                denials[number] = if denies { denials[number] + 1 } else { 0 };
                // One node's denial must not pass for the answer. A lack of access says most.
                let do_all_deny = denials.iter().all(|&times| times > 0);
                if do_all_deny || is_barred(&error) || !(denies || is_barred(&failure)) {
                    failure = error;
                }
                let hides_others =
                    |number: usize| denials[number] > 0 && !has_denied(number, denials[number]);
                let is_going_round = (0..count).any(hides_others);
                if do_all_deny && !is_going_round {
                    break;
                }
                if denies && (hides_others(number) || (is_going_round && readings.is_empty())) {
                    continue;
                }
                // Once there have been more failures than liars, it is likely just too early.
                if turn >= if denies { count } else { self.enough() } {
                    let pause = self.timing.backoff(0, &mut rand::rng());
                    sleep(pause.saturating_sub(asked_at.elapsed())).await;
                }
            }
            None
        };
        let found = tokio::time::timeout(timeout, search).await;
        let (next, answer) = found.ok().flatten().ok_or(failure)?;
        self.first.store(next % count, Relaxed);
        Ok(answer)
    }

    /// As [`Self::any`], for one page of many. The nodes take turns of a block interval.
    ///
    /// Nothing shows that a true page could have been longer. So a node that kept its turn while it answered
    /// in time could keep a reader ever further behind.
    pub async fn page<T, Reading>(
        &self,
        timeout: Duration,
        denial: Code,
        read: impl Fn(Node) -> Reading,
    ) -> Result<T, Error>
    where
        T: Send + 'static,
        Reading: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let (began_at, first) = (Instant::now(), self.first.load(Relaxed));
        let page = self.any(timeout, Some(denial), read).await?;
        let turn = Duration::from_micros(self.turn_micros.swap(0, Relaxed)) + began_at.elapsed();
        if turn > self.timing.interval {
            _ = self.first.compare_exchange(
                first,
                (first + 1) % self.nodes.len(),
                Relaxed,
                Relaxed,
            );
        } else if self.first.load(Relaxed) == first {
            self.turn_micros.fetch_add(turn.as_micros() as u64, Relaxed);
        }
        Ok(page)
    }

    /// So many of the listed nodes likely include an honest one. Only pauses may rest on that.
    fn enough(&self) -> usize {
        self.nodes.len().min(self.faults + 1)
    }
}

/// It passes over the readings that were stopped.
async fn next_ended<T: 'static>(readings: &mut JoinSet<T>) -> T {
    loop {
        match readings.join_next().await {
            Some(Ok(ended)) => return ended,
            Some(Err(_)) => {}
            None => std::future::pending().await,
        }
    }
}
