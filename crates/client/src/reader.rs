//! Reading from nodes of which some are down, slow or lying.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use rand::seq::SliceRandom;
use tokio::{task::JoinSet, time::sleep};
use tollway_protocol::{ChainSpec, Code};

use crate::{
    Error, Node,
    limits::{READ_PATIENCE_FACTOR, READ_TIMEOUT},
    timing::Timing,
};

pub(crate) struct Reader {
    /// Shuffled, since the nodes that fail may be neighbours in the caller's list.
    nodes: Vec<Node>,
    /// The one to ask first: the last to answer, unless it was slow.
    first: AtomicUsize,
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
            faults: spec.newest_epoch().faults(),
            timing: Timing::new(spec.newest_epoch().rules()),
        }
    }

    /// Asks one node, then the next whenever one fails or is slow, in rounds until time runs out.
    ///
    /// `denial` ends the read early once every node gives it. Any may be the only one to keep a block.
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
        let count = self.nodes.len();
        let mut deniers = vec![false; count];
        let mut failure = Error::TimedOut;
        let search = async {
            let mut line = (0..count).cycle().skip(self.first.load(Relaxed));
            let (mut readings, mut asked) = (JoinSet::new(), BTreeMap::new());
            for turn in 1.. {
                if let Some(number) = line.by_ref().take(count).find(|it| !asked.contains_key(it)) {
                    let is_answering = Arc::new(AtomicBool::new(false));
                    let reading = read(self.nodes[number].watched(is_answering.clone()));
                    let sent_at = Instant::now();
                    readings.spawn(async move { (number, reading.await, sent_at.elapsed()) });
                    asked.insert(number, is_answering);
                }
                let (asked_at, mut ended) = (Instant::now(), None);
                // The patience grows if a node begins to answer meanwhile.
                while ended.is_none()
                    && let Some(left) = self.patience(&asked).checked_sub(asked_at.elapsed())
                {
                    ended = tokio::time::timeout(left, readings.join_next()).await.ok();
                }
                let Some(Some(Ok((number, result, took)))) = ended else { continue };
                asked.remove(&number);
                let error = match result {
                    // Otherwise a liar could keep every read, and answer each as late as it dares.
                    Ok(answer) if took > self.timing.interval => return Some((number + 1, answer)),
                    Ok(answer) => return Some((number, answer)),
                    Err(error) => error,
                };
                let is_barred = |error: &Error| error.code().is_some_and(Code::denies_access);
                deniers[number] = is_barred(&error) || (denial.is_some() && error.code() == denial);
                if deniers.iter().all(|&denies| denies) {
                    failure = error;
                    break;
                }
                // One node's denial must not pass for the answer. A lack of access says most.
                if is_barred(&error) || !(deniers[number] || is_barred(&failure)) {
                    failure = error;
                }
                // Once there have been more failures than liars, it is likely just too early.
                if turn >= if deniers[number] { count } else { self.enough() } {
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

    /// So many of the listed nodes likely include an honest one. Only pauses may rest on that.
    fn enough(&self) -> usize {
        self.nodes.len().min(self.faults + 1)
    }

    /// How long to wait before one more node is asked. Answers share the client's link, so each that
    /// is under way slows the others. And once more than f nodes are silent, an honest one is slow.
    fn patience(&self, asked: &BTreeMap<usize, Arc<AtomicBool>>) -> Duration {
        let answering = asked.values().filter(|is_answering| is_answering.load(Relaxed)).count();
        let slow = answering.max(asked.len().saturating_sub(self.faults));
        let factor = READ_PATIENCE_FACTOR.saturating_pow(slow as u32);
        self.timing.interval.saturating_mul(factor).min(READ_TIMEOUT)
    }
}
