//! The task that owns the mempool, and the handle by which requests reach it.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use futures::{
    FutureExt, StreamExt,
    channel::mpsc::{UnboundedSender, unbounded},
    future::BoxFuture,
    stream::FuturesUnordered,
};
use prometheus_client::metrics::{counter::Counter, gauge::Gauge};
use tokio::sync::{mpsc, oneshot};
use tollway_core::{
    Limit,
    chain::{Commit, FinalSlice, Update},
    lanes::{self, Lanes},
    mempool::{
        self, Checked, Mempool, Ordered, OwnBatch, Submission, Verdict, limits::SIGNATURE_BATCH_MAX,
    },
};
use tollway_host::{Priority, watch::or_never};
use tollway_node::{Node, Seat};
use tollway_p2p::{Channel, To};
use tollway_protocol::{
    AccountId, Amount, Finality, Height, Prefix, SignedTransfer, TransferId, decode, encode,
    stream::Event,
};

use super::{
    events::Notice,
    intake::check_lasting_lag,
    quota::{Permit, Quota},
};
use crate::limits::MEMPOOL_REQUESTS_QUEUED;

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
    Spendable(AccountId, Height, oneshot::Sender<Option<Amount>>),
    LeftToDraw(Vec<[AccountId; 2]>, oneshot::Sender<Option<Vec<Amount>>>),
}

#[expect(clippy::large_enum_variant, reason = "only one exists at a time")]
enum Input {
    Update(Update),
    Request(Request),
    Checked(Checked<Arc<Submitter>>),
    Batched(Vec<OwnBatch>),
    Timer,
}

/// Every answer takes in the chain's updates that were published before the question.
#[derive(Clone)]
pub struct MempoolHandle {
    requests: mpsc::Sender<Request>,
    slots: Quota,
    pending: Gauge,
    lane_open: Gauge,
}

impl MempoolHandle {
    pub fn start(node: Arc<Node>) -> Self {
        let (requests, inbox) = mpsc::channel(MEMPOOL_REQUESTS_QUEUED);
        let (host, updates, task) = (node.host.clone(), node.updates(), Task::new(node.clone()));
        let slots = Quota::new(Limit::Intake, MEMPOOL_REQUESTS_QUEUED);
        let (pending, lane_open) = (task.pending.clone(), task.lane_open.clone());
        let handle = Self { requests, slots, pending, lane_open };
        host.spawn("mempool", Arc::new(task).run(updates, inbox).map(drop));
        host.spawn("forwarded", handle.clone().take_forwarded(node));
        handle
    }

    /// Submits what other nodes forward, as a client's. Nobody waits for the verdict.
    async fn take_forwarded(self, node: Arc<Node>) {
        let mut inbox = node.peers.take_inbox(Channel::Forwards);
        while let Some((peer, bytes)) = inbox.next().await {
            let Ok(forwarded) = decode::<mempool::Forwarded>(&bytes) else { continue };
            if node.validator().is_none() || check_lasting_lag(&node).is_err() {
                continue;
            }
            let (verdicts, notices) = (unbounded().0, unbounded().0);
            let submitter =
                Arc::new(Submitter { arrived_at: node.host.clock(), verdicts, notices });
            for (caller, transfers) in forwarded.by_caller(peer) {
                for part in transfers.chunks(SIGNATURE_BATCH_MAX) {
                    self.submit(Submission::new(caller, submitter.clone(), 0, part)).await;
                }
            }
        }
    }

    /// The verdict goes to the submitter.
    pub async fn submit(&self, mut submission: Submission<Arc<Submitter>>) {
        match self.slots.take(&submission.caller.into(), 1) {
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

    /// What the account can spend beside its debits that are under way. `None` if the mempool's last whole block
    /// is not at `whole`.
    pub async fn spendable(&self, account: AccountId, whole: Height) -> Option<Amount> {
        self.ask(|answer| Request::Spendable(account, whole, answer)).await
    }

    /// What each payer's mandate has left for the payee beside it.
    pub async fn left_to_draw(&self, pairs: Vec<[AccountId; 2]>) -> Option<Vec<Amount>> {
        self.ask(|answer| Request::LeftToDraw(pairs, answer)).await
    }

    /// Accepted transfers that are neither ordered nor expired.
    pub fn pending(&self) -> u64 {
        self.pending.get() as u64
    }

    pub fn is_lane_open(&self) -> bool {
        self.lane_open.get() == 1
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

/// False if the node has no lane in this committee, or may not write it yet.
fn open_lane(mempool: &mut Machine, seat: &Seat) -> bool {
    match (seat.peers.own_index(), seat.earlier_view.get()) {
        (Some(lane), _) if seat.is_new => mempool.open_unused_lane(seat.epoch(), lane),
        (Some(lane), Some(earlier_view)) => mempool.open_lane(seat.epoch(), lane, earlier_view),
        _ => return false,
    }
    true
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
    forwarded: Counter,
    recalled: Counter,
    pending: Gauge,
    queued: Gauge,
    lane_open: Gauge,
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
            resubmitted: counter("gateway_resubmitted", "Refused or lost transfers queued again"),
            forwarded: counter("gateway_forwarded", "Transfers handed to another validator"),
            recalled: counter(
                "gateway_recalled",
                "Forwarded transfers that were not carried in time",
            ),
            pending: gauge("gateway_pending", "Accepted transfers neither ordered nor expired"),
            queued: gauge("gateway_queued", "Accepted transfers that wait for room in the lane"),
            lane_open: gauge("gateway_lane_open", "1 if this validator can write in its lane"),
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
        let mut seat = node.seat();
        let mut mempool = Machine::new(seat.peers.roster().clone(), host.checkers(), host.random());
        // The last block that was followed, and whether batches that are being signed are for a lane that has ended.
        let (mut height, mut is_batching_stale) = (Height::GENESIS, false);
        let load = |seat: &Seat| {
            let load = seat.lanes.read(Lanes::load);
            lanes::Load { is_closed: load.is_closed || node.forwards_all.get(), ..load }
        };
        let (mut has_lane, mut is_batching, mut shown_queued) = (false, false, None);
        let mut jobs = FuturesUnordered::<BoxFuture<Input>>::new();
        // It never ends, so that the set is never empty.
        jobs.push(std::future::pending().boxed());
        let mut pause: Option<Duration> = None;
        // A node that refuses its clients would drop what it is forwarded, so it offers no room.
        let mut is_taking = false;
        loop {
            // In order of priority.
            let input = select! {
                update = updates.recv() => Input::Update(update?),
                done = jobs.next() => done?,
                request = requests.recv() => Input::Request(request?),
                _ = or_never(pause.map(|pause| host.sleep(pause))) => Input::Timer,
            };
            // No block of a committee is published before the node has its seat.
            if node.seat.read(|latest| !Arc::ptr_eq(latest, &seat)) {
                seat = node.seat();
                mempool.hand_over(seat.peers.roster().clone(), host.random());
                (has_lane, shown_queued, is_batching_stale) = (false, None, is_batching);
            }
            let mut decided = Vec::new();
            match input {
                Input::Update(update) => {
                    height = update.tip.as_ref().map_or(height, |tip| tip.whole.height);
                    mempool = self.follow(mempool, update).await;
                    is_taking = check_lasting_lag(node).is_ok();
                }
                Input::Request(Request::Submit { submission, .. }) => {
                    decided.extend(mempool.submit(submission, &load(&seat), host.now()));
                }
                Input::Request(Request::Get(from, id, to)) => _ = to.send(mempool.get(from, id)),
                Input::Request(Request::Spendable(account, whole, to)) => {
                    _ = to.send(mempool.spendable(account, whole))
                }
                Input::Request(Request::LeftToDraw(pairs, to)) => {
                    let left = |[payer, payee]: [AccountId; 2]| mempool.left_to_draw(payer, payee);
                    _ = to.send(pairs.into_iter().map(left).collect())
                }
                Input::Checked(done) => decided = mempool.accept(done, &load(&seat), host.now()),
                Input::Batched(_) if is_batching_stale => {
                    (is_batching, is_batching_stale) = (false, false)
                }
                Input::Batched(batches) => {
                    for OwnBatch { sent, batch, .. } in mempool.write(batches) {
                        seat.lanes.apply(lanes::Event::Written(sent, batch));
                    }
                    is_batching = false;
                }
                Input::Timer => {}
            }
            if !has_lane && !is_batching_stale && height >= seat.epoch().first_height() {
                has_lane = open_lane(&mut mempool, &seat);
            }

            let now = host.now();
            while let Some(check) = mempool.next_check(now) {
                let spec = node.spec.clone();
                let work = move || Input::Checked(check.run(&spec, now));
                jobs.push(host.compute(Priority::Intake, work).boxed());
            }
            let load = load(&seat);
            mempool.recall(&load, now, |lane, after| {
                seat.lanes.read(|lanes, now| lanes.ready_batches(lane, after, now))
            });
            if let Some(batching) = mempool.batch(&load, now) {
                let node = node.clone();
                let work = move || Input::Batched(batching.run(&node.spec, &node.identity));
                jobs.push(host.compute(Priority::Vote, work).boxed());
                is_batching = true;
            }
            for (to, transfers) in mempool.forward(&load, now, || seat.lanes.read(Lanes::offers)) {
                node.peers.send(
                    To::One(seat.peers.peer_of(to)),
                    Channel::Forwards,
                    encode(&transfers),
                );
            }
            // The queue looks empty while its batch is being signed, and a frame would not wait for it.
            let queued = mempool.queued_for_lane(&load);
            self.lane_open.set(queued.is_some().into());
            let queued = queued.filter(|_| is_taking);
            if !is_batching && std::mem::replace(&mut shown_queued, queued) != queued {
                seat.lanes.apply(lanes::Event::Queued(queued));
            }
            pause = mempool.wake_at(&load, now).map(|at| at.since(now));
            self.show(&mempool);
            for mut submission in decided {
                submission.verdict.queue_wait = mempool.queue_wait(submission.caller, &load);
                answer(submission);
            }
        }
    }

    /// A block takes milliseconds to search, so the mempool goes to another thread for it.
    async fn follow(self: &Arc<Self>, mut mempool: Machine, update: Update) -> Machine {
        let is_heavy = update.commit.is_some() || update.slice.is_some();
        let (task, host) = (self.clone(), &self.node.host);
        let (now, committed_at) = (host.now(), host.clock());
        let work = move || {
            let Update { commit, tip, .. } = update;
            let block = commit.as_ref().map(|commit| &*commit.block);
            let open = tip.as_ref().and_then(|tip| tip.open.as_ref());
            let certified = match &commit {
                Some(Commit { block, finality }) => Some((&***block, finality)),
                None => open.map(|FinalSlice { slice, finality, .. }| (&***slice, finality)),
            };
            mempool.update(block, tip.clone(), now, |notice| match notice {
                mempool::Notice::Ordered { entry, transfers } => {
                    let certified = certified.expect("only a block or a slice orders transfers");
                    task.ordered.inc_by(transfers.len() as u64);
                    task.send_certificates(certified, entry, transfers, committed_at);
                }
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
        (block, finality): (&Prefix, &Finality),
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
    }

    fn show(&self, mempool: &Machine) {
        let counts = mempool.counts();
        self.accepted.inc_by(counts.accepted - self.accepted.get());
        self.resubmitted.inc_by(counts.resubmitted - self.resubmitted.get());
        self.forwarded.inc_by(counts.forwarded - self.forwarded.get());
        self.recalled.inc_by(counts.recalled - self.recalled.get());
        self.pending.set(counts.pending as i64);
        self.queued.set(counts.queued as i64);
        self.throttled.set(counts.throttled_senders as i64);
    }
}
