//! Checks clients' signatures, in batches that span requests.
//!
//! Nothing waits for a batch to fill: a batch is whatever arrived while the last was being checked.
//! One forgery fails a whole batch, so a source that has sent one is checked apart for a while.

use std::{collections::VecDeque, sync::Arc, time::SystemTime};

use commonware_macros::select;
use foldhash::HashSet;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tollway_ledger::{DamagedKey, State};
use tollway_protocol::{ChainSpec, SignedTransfer};

use super::Source;
use crate::{
    Host, Priority,
    limits::{
        SIGNATURE_BATCH_MAX, SIGNATURE_BATCH_WORTH_A_CORE, SUSPECT_MEMORY, SUSPECTS_MAX,
        UNVERIFIED_TRANSFERS_MAX,
    },
};

pub struct Signatures {
    host: Host,
    network: Arc<ChainSpec>,
    queues: Mutex<Queues>,
    arrived: Notify,
}

struct Queues {
    trusted: Queue,
    suspect: Queue,
    /// This period's forgers, and the last one's.
    suspects: [HashSet<Source>; 2],
    period_start: SystemTime,
}

#[derive(Default)]
struct Queue {
    parts: VecDeque<Part>,
    waiting: usize,
    /// Transfers waiting or being checked.
    unverified: usize,
    batches_running: usize,
}

/// Some transfers of one request.
struct Part {
    source: Source,
    /// A committed state, so that no fork can give a sender another key.
    keys: State,
    transfers: Vec<SignedTransfer>,
    verdicts: oneshot::Sender<Result<Vec<bool>, DamagedKey>>,
}

struct Job {
    parts: Vec<Part>,
    is_suspect: bool,
}

impl Signatures {
    pub fn start(host: Host, network: Arc<ChainSpec>) -> Arc<Self> {
        let queues = Mutex::new(Queues {
            trusted: Queue::default(),
            suspect: Queue::default(),
            suspects: Default::default(),
            period_start: host.clock(),
        });
        let signatures = Arc::new(Self { host, network, queues, arrived: Notify::new() });
        signatures.host.spawn("signatures", signatures.clone().run());
        signatures
    }

    /// The transfers being checked that stand in the way of `source`, or `None` if they are too
    /// many to take more. A suspect's never stand in the way of others.
    pub fn ahead_of(&self, source: Source) -> Option<u64> {
        let mut queues = self.queues.lock();
        queues.forgive(self.host.clock());
        let suspect = if queues.is_suspect(source) { queues.suspect.unverified } else { 0 };
        let trusted = queues.trusted.unverified;
        (trusted.max(suspect) < UNVERIFIED_TRANSFERS_MAX).then_some((trusted + suspect) as u64)
    }

    /// Whether each transfer is signed by its sender, who exists in `keys`.
    pub async fn check(
        &self,
        source: Source,
        keys: &State,
        transfers: &[SignedTransfer],
    ) -> Result<Vec<bool>, DamagedKey> {
        let exists = |signed: &SignedTransfer| signed.transfer.from.0 < keys.accounts();
        assert!(transfers.iter().all(exists), "the reserve knew each sender");
        let mut answers = Vec::new();
        for transfers in transfers.chunks(SIGNATURE_BATCH_MAX) {
            let (verdicts, answer) = oneshot::channel();
            let part = Part { source, keys: keys.clone(), transfers: transfers.to_vec(), verdicts };
            self.queues.lock().push(part);
            self.arrived.notify_one();
            answers.push(answer);
        }
        let mut verdicts = Vec::with_capacity(transfers.len());
        for answer in answers {
            match answer.await {
                Ok(part) => verdicts.extend(part?),
                // The node is stopping, and no verdict is better than a wrong one.
                Err(_) => std::future::pending().await,
            }
        }
        Ok(verdicts)
    }

    async fn run(self: Arc<Self>) {
        let cores = self.host.parallelism();
        let mut running = FuturesUnordered::new();
        loop {
            while let Some(job) = self.next_job(cores) {
                let signatures = self.clone();
                running.push(self.host.compute(Priority::Intake, move || signatures.work(job)));
            }
            if running.is_empty() {
                self.arrived.notified().await;
                continue;
            }
            select! {
                _ = running.next() => {},
                _ = self.arrived.notified() => {},
            }
        }
    }

    fn next_job(&self, cores: usize) -> Option<Job> {
        let mut queues = self.queues.lock();
        let trusted = queues.trusted.take(cores).map(|parts| Job { parts, is_suspect: false });
        trusted.or_else(|| {
            queues.suspect.take(cores.div_ceil(2)).map(|parts| Job { parts, is_suspect: true })
        })
    }

    fn work(&self, Job { parts, is_suspect }: Job) {
        let transfers: usize = parts.iter().map(|part| part.transfers.len()).sum();
        let is_shared = !is_suspect && parts.len() > 1;
        let all_hold = is_shared && self.hold_together(&parts);
        for part in parts {
            let verdicts = match all_hold {
                true => Ok(vec![true; part.transfers.len()]),
                false => check_each(&self.network, &part.keys, &part.transfers),
            };
            if verdicts.as_ref().is_ok_and(|verdicts| verdicts.contains(&false)) {
                self.queues.lock().suspect(part.source);
            }
            // A request that was dropped meanwhile has had nothing accepted.
            let _ = part.verdicts.send(verdicts);
        }
        let mut queues = self.queues.lock();
        let queue = if is_suspect { &mut queues.suspect } else { &mut queues.trusted };
        queue.unverified -= transfers;
        queue.batches_running -= 1;
    }

    fn hold_together(&self, parts: &[Part]) -> bool {
        // Accounts are never closed, so the state with the most has every part's senders.
        let keys = parts.iter().map(|part| &part.keys).max_by_key(|keys| keys.accounts());
        let transfers = parts.iter().flat_map(|part| &part.transfers);
        keys.is_some_and(|keys| keys.are_signed(&self.network, transfers) == Ok(true))
    }
}

/// Whether each transfer is signed. Halving a failed batch would find one forgery sooner, but many
/// far later.
pub(super) fn check_each(
    network: &ChainSpec,
    keys: &State,
    transfers: &[SignedTransfer],
) -> Result<Vec<bool>, DamagedKey> {
    if transfers.len() > 1 && keys.are_signed(network, transfers)? {
        return Ok(vec![true; transfers.len()]);
    }
    transfers.iter().map(|signed| keys.are_signed(network, [signed])).collect()
}

impl Queues {
    fn push(&mut self, part: Part) {
        let queue =
            if self.is_suspect(part.source) { &mut self.suspect } else { &mut self.trusted };
        queue.waiting += part.transfers.len();
        queue.unverified += part.transfers.len();
        queue.parts.push_back(part);
    }

    fn is_suspect(&self, source: Source) -> bool {
        self.suspects.iter().any(|period| period.contains(&source))
    }

    fn suspect(&mut self, source: Source) {
        if self.suspects[0].len() < SUSPECTS_MAX {
            self.suspects[0].insert(source);
        }
    }

    fn forgive(&mut self, now: SystemTime) {
        if now.duration_since(self.period_start).is_ok_and(|age| age < SUSPECT_MEMORY) {
            return;
        }
        self.suspects[1] = std::mem::take(&mut self.suspects[0]);
        self.period_start = now;
    }
}

impl Queue {
    /// The next batch. Small batches cost more for each signature, so a second core is taken only
    /// for a large one.
    fn take(&mut self, cores: usize) -> Option<Vec<Part>> {
        let wanted = if self.batches_running == 0 { 1 } else { SIGNATURE_BATCH_WORTH_A_CORE };
        if self.waiting < wanted || self.batches_running >= cores {
            return None;
        }
        let (mut parts, mut transfers) = (Vec::new(), 0);
        while let Some(part) =
            self.parts.pop_front_if(|part| transfers + part.transfers.len() <= SIGNATURE_BATCH_MAX)
        {
            transfers += part.transfers.len();
            parts.push(part);
        }
        self.waiting -= transfers;
        self.batches_running += 1;
        Some(parts)
    }
}
