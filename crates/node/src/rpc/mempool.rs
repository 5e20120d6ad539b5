//! The task that owns the mempool, and the handle by which requests reach it.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use futures::{
    FutureExt, StreamExt, channel::mpsc::UnboundedSender, future::BoxFuture,
    stream::FuturesUnordered,
};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::{mpsc, oneshot};
use tollway_core::{
    Limit,
    chain::{Commit, Update},
    mempool::{self, Checked, Mempool, Ordered, OwnBatch, Submission, Verdict},
};
use tollway_protocol::{AccountId, Amount, Height, SignedTransfer, TransferId, stream::Event};

use super::{
    events::{Notice, or_never},
    quota::{Permit, Quota},
};
use crate::{Node, Priority, limits::MEMPOOL_REQUESTS_QUEUED};

/// A request that waits for some transfers. Its channels close once none of them is held.
pub struct Submitter {
    pub arrived_at: SystemTime,
    /// Each gets at most one message for a row. Every pending transfer keeps them alive, so they are
    /// of a kind that allocates no slots in advance.
    pub verdicts: UnboundedSender<Verdict>,
    pub notices: UnboundedSender<Notice>,
}

type Machine = Mempool<Arc<Submitter>>;

enum Request {
    Submit { submission: Submission<Arc<Submitter>>, _place: Permit },
    Get(AccountId, TransferId, oneshot::Sender<Option<SignedTransfer>>),
    Debits(AccountId, Height, oneshot::Sender<Option<Amount>>),
}

#[expect(clippy::large_enum_variant, reason = "only one exists at a time")]
enum Input {
    Update(Update),
    Request(Request),
    Checked(Checked<Arc<Submitter>>),
    Cut(Vec<OwnBatch>),
    Timer,
}

/// Every answer takes in the chain's updates that were published before the question.
#[derive(Clone)]
pub struct MempoolHandle {
    requests: mpsc::Sender<Request>,
    slots: Quota,
    pending: Gauge,
}

impl MempoolHandle {
    pub fn start(node: Arc<Node>) -> Self {
        let (requests, inbox) = mpsc::channel(MEMPOOL_REQUESTS_QUEUED);
        let (host, updates, task) = (node.host.clone(), node.updates(), Task::new(node));
        let slots = Quota::new(Limit::Intake, MEMPOOL_REQUESTS_QUEUED);
        let handle = Self { requests, slots, pending: task.pending.clone() };
        host.spawn("mempool", Arc::new(task).run(updates, inbox).map(drop));
        handle
    }

    /// The verdict goes to the submitter.
    pub async fn submit(&self, mut submission: Submission<Arc<Submitter>>) {
        match self.slots.take(submission.caller.source, 1) {
            Ok(_place) => _ = self.requests.send(Request::Submit { submission, _place }).await,
            Err(limit) => {
                submission.refuse_all(limit);
                answer(submission);
            }
        }
    }

    pub async fn get(&self, from: AccountId, id: TransferId) -> Option<SignedTransfer> {
        self.ask(|answer| Request::Get(from, id, answer)).await
    }

    /// The account's debits that are under way after block `ordered`. `None` if the mempool is at
    /// another block, since a debit would then count twice or not at all.
    pub async fn debits(&self, account: AccountId, ordered: Height) -> Option<Amount> {
        self.ask(|answer| Request::Debits(account, ordered, answer)).await
    }

    /// Accepted transfers that are neither ordered nor expired.
    pub fn pending(&self) -> u64 {
        self.pending.get() as u64
    }

    async fn ask<T>(
        &self,
        request: impl FnOnce(oneshot::Sender<Option<T>>) -> Request,
    ) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.requests.send(request(answer)).await.ok()?;
        answered.await.ok()?
    }
}

/// Sending fails only if the request has gone.
fn answer(Submission { submitter, verdict, .. }: Submission<Arc<Submitter>>) {
    let _ = submitter.verdicts.unbounded_send(verdict);
}

struct Task {
    node: Arc<Node>,
    accepted: Counter,
    ordered: Counter,
    resubmitted: Counter,
    pending: Gauge,
    queued: Gauge,
    throttled: Gauge,
    block_age_ms: Gauge,
}

impl Task {
    fn new(node: Arc<Node>) -> Self {
        let counter = |name, help| node.host.metric(name, help, Counter::default());
        let gauge = |name, help| node.host.metric(name, help, Gauge::default());
        Self {
            accepted: counter("gateway_accepted", "Transfers accepted"),
            ordered: counter("gateway_ordered", "Accepted transfers seen in a committed block"),
            resubmitted: counter("gateway_resubmitted", "Omitted or lost transfers queued again"),
            pending: gauge("gateway_pending", "Accepted transfers neither ordered nor expired"),
            queued: gauge("gateway_queued", "Accepted transfers that wait for room in the lane"),
            throttled: gauge("gateway_throttled_senders", "Senders throttled for unpaid waste"),
            block_age_ms: gauge(
                "gateway_block_age_ms",
                "This node's clock less the last block's time, when that block committed here",
            ),
            node,
        }
    }

    async fn run(
        self: Arc<Self>,
        mut updates: mpsc::Receiver<Update>,
        mut requests: mpsc::Receiver<Request>,
    ) -> Option<()> {
        let (node, host) = (&self.node, &self.node.host);
        let (rules, validators) = (node.spec.rules(), node.spec.validators().len());
        let mut mempool = Machine::new(rules, validators, host.parallelism());
        let mut jobs = FuturesUnordered::<BoxFuture<Input>>::new();
        // It never ends, so that the set is never empty.
        jobs.push(std::future::pending().boxed());
        let mut pause: Option<Duration> = None;
        loop {
            // In order of priority.
            let input = select! {
                update = updates.recv() => Input::Update(update?),
                done = jobs.next() => done?,
                request = requests.recv() => Input::Request(request?),
                _ = or_never(pause.map(|pause| host.sleep(pause))) => Input::Timer,
            };
            let mut decided = Vec::new();
            match input {
                Input::Update(update) => mempool = self.follow(mempool, update).await,
                Input::Request(Request::Submit { submission, .. }) => {
                    decided.extend(mempool.submit(submission, &node.load(), host.now()));
                }
                Input::Request(Request::Get(from, id, to)) => _ = to.send(mempool.get(from, id)),
                Input::Request(Request::Debits(account, ordered, to)) => {
                    _ = to.send(mempool.debits(account, ordered))
                }
                Input::Checked(done) => decided = mempool.accept(done, &node.load(), host.now()),
                Input::Cut(batches) => {
                    batches.iter().for_each(|own| node.send(own.batch.clone()));
                    mempool.sent(batches, host.now());
                }
                Input::Timer => {}
            }

            let now = host.now();
            while let Some(check) = mempool.next_check() {
                let spec = node.spec.clone();
                let work = move || Input::Checked(check.run(&spec, now));
                jobs.push(host.compute(Priority::Intake, work).boxed());
            }
            if let Some(cut) = mempool.cut(&node.load(), now) {
                jobs.push(host.compute(Priority::Vote, || Input::Cut(cut.run())).boxed());
            }
            pause = mempool.wake_at(now).map(|at| at.since(now));
            self.show(&mempool);
            decided.into_iter().for_each(answer);
        }
    }

    /// A block takes milliseconds to search, so the mempool goes to another thread for it.
    async fn follow(self: &Arc<Self>, mut mempool: Machine, update: Update) -> Machine {
        let (task, host, is_heavy) = (self.clone(), &self.node.host, update.commit.is_some());
        let (now, committed_at) = (host.now(), host.clock());
        let work = move || {
            let Update { commit, tip, .. } = update;
            let block = commit.as_ref().map(|commit| &*commit.block);
            mempool.update(block, tip, now, |notice| match notice {
                mempool::Notice::Ordered { entry, transfers } => {
                    let commit = commit.as_ref().expect("only a block orders transfers");
                    task.send_certificates(commit, entry, transfers, committed_at);
                }
                mempool::Notice::Resend(batch) => task.node.send(batch),
                mempool::Notice::Released { submitter, row, signed } => {
                    let _ = submitter.notices.unbounded_send(Notice::Over(row, signed));
                }
            });
            if let Some(commit) = commit {
                task.block_age_ms.set(now.0 as i64 - commit.block.header().time.0 as i64);
            }
            mempool
        };
        if is_heavy { host.compute(Priority::Vote, work).await } else { work() }
    }

    /// One proof for each run of a request's transfers in the entry's batch.
    fn send_certificates(
        &self,
        Commit { block, finality }: &Commit,
        entry: usize,
        transfers: Vec<Ordered<Arc<Submitter>>>,
        committed_at: SystemTime,
    ) {
        for run in transfers.chunk_by(|left, right| Arc::ptr_eq(&left.submitter, &right.submitter))
        {
            let Submitter { arrived_at, notices, .. } = &*run[0].submitter;
            let waited = committed_at.duration_since(*arrived_at).unwrap_or_default();
            self.node.stages.observe("accepted_to_committed", waited);
            if !notices.is_closed() {
                let (rows, indexes) = run.iter().map(|it| (it.row, it.index)).unzip();
                let inclusion = Box::new(block.prove(finality.clone(), entry, indexes));
                let event = Event::Certified { rows, inclusion };
                let _ = notices.unbounded_send(Notice::Certified { event, committed_at });
            }
        }
        self.ordered.inc_by(transfers.len() as u64);
    }

    fn show(&self, mempool: &Machine) {
        let counts = mempool.counts();
        self.accepted.inc_by(counts.accepted - self.accepted.get());
        self.resubmitted.inc_by(counts.resubmitted - self.resubmitted.get());
        self.pending.set(counts.pending as i64);
        self.queued.set(counts.queued as i64);
        self.throttled.set(counts.throttled_senders as i64);
    }
}
