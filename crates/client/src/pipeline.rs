//! A delivery: transfers in, outcomes out, and between them the task that owns a [`Submitter`].
//!
//! That task carries out the submitter's actions over HTTP. Each request has a task of its own,
//! which verifies the answers. A transfer has none.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::AbortHandle,
    time::sleep_until,
};
use tollway_protocol::{Question, SignedTransfer, Transfer};

use crate::{
    Answer, Client, Error, Node, Outcome,
    declines::{DeclineWatch, Stakes, Verdict},
    limits::{CHANNEL_MESSAGES_MAX, REQUEST_ROWS_MAX},
    node::Errand,
    submitter::{
        Action, Connection, End, Kind, Now, Order, Progress, RequestId, Submitter, Ticket, Word,
    },
};

/// The caller's own number for a transfer, handed back with its outcome.
pub type Tag = u64;

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// The least time between requests, unless one is full. A transfer waits at most this long
    /// for others to share its request, or 20 ms more while the nodes are full or slow to answer.
    /// Zero suits a caller that makes its own batches.
    pub linger: Duration,
    /// How long after it is handed over a transfer is given up as [`Outcome::Unknown`]. A wait for
    /// capacity does not count.
    pub timeout: Duration,
    /// How many transfers may be under way, or have unread outcomes, before sending waits.
    pub capacity: usize,
    /// How many refused transfers may be sent again, at most.
    pub retries_per_second: usize,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            linger: Duration::from_millis(1),
            timeout: Duration::from_secs(120),
            capacity: 1 << 20,
            retries_per_second: 400_000,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivered {
    pub tag: Tag,
    pub transfer: Transfer,
    /// If it waited behind an older transfer of its signer and no node refused it, `last_refusal` is
    /// what the older one met in its turn.
    pub outcome: Outcome,
    /// When the outcome was known, which may be before it is read.
    pub at: Instant,
}

/// Where transfers go in. Cheap to clone.
#[derive(Clone)]
pub struct Intake {
    driver: Handle,
    kind: Kind,
    question: Question,
    reports: Reports,
    timeout: Timeout,
    /// Only if declines are to be reported.
    declines: Option<(Arc<Client>, Stakes)>,
}

/// What a timeout is counted from.
#[derive(Clone, Copy)]
pub(crate) enum Timeout {
    /// When there is capacity for the transfer. One call to send may go on for ever.
    PerTransfer(Duration),
    /// That moment.
    Since(Instant, Duration),
}

/// Where outcomes come out, in no particular order. Dropping it ends the retries.
pub struct Outcomes(mpsc::UnboundedReceiver<Report>);

impl Intake {
    /// Hands transfers over. Waits only while the pipeline is at its capacity.
    pub async fn send(&self, transfers: impl IntoIterator<Item = (Tag, SignedTransfer)>) {
        self.send_avoiding(None, transfers).await;
    }

    /// As [`Self::send`], but the first attempt passes over one of the client's nodes if it can.
    pub async fn send_avoiding(
        &self,
        avoided: Option<usize>,
        transfers: impl IntoIterator<Item = (Tag, SignedTransfer)>,
    ) {
        let mut transfers = transfers.into_iter().fuse();
        loop {
            let with_caller = |(tag, signed): (Tag, SignedTransfer)| (self.caller(tag), signed);
            let rows = Vec::from_iter(transfers.by_ref().take(REQUEST_ROWS_MAX).map(with_caller));
            if rows.is_empty() {
                return;
            }
            let permits = self.driver.capacity.clone().acquire_many_owned(rows.len() as u32).await;
            let permits = permits.expect("the semaphore is never closed");
            let deadline = match self.timeout {
                Timeout::PerTransfer(time) => self.driver.started_at.elapsed().saturating_add(time),
                Timeout::Since(start, time) => {
                    start.duration_since(self.driver.started_at).saturating_add(time)
                }
            };
            let order = Order { kind: self.kind, question: self.question, deadline, avoided };
            let command = Command::Submit(order, rows, permits);
            _ = self.driver.commands.send(command).await;
        }
    }

    fn caller(&self, tag: Tag) -> Caller {
        let watch = |(client, stakes)| DeclineWatch::new(client, stakes);
        Caller { tag, reports: self.reports.clone(), declines: self.declines.clone().map(watch) }
    }

    /// Gives up on every transfer handed over so far that has no outcome yet.
    ///
    /// As at a timeout, a retry that has just left gets a moment to be answered.
    pub async fn abandon(&self) {
        _ = self.driver.commands.send(Command::Abandon).await;
    }

    pub(crate) fn with_declines(self, client: &Client, stakes: Stakes) -> Self {
        Self { declines: Some((Arc::new(client.clone()), stakes)), ..self }
    }

    pub(crate) fn with_timeout(&self, timeout: Timeout) -> Self {
        Self { timeout, ..self.clone() }
    }
}

impl Outcomes {
    /// The next few outcomes. `None` once every [`Intake`] is dropped and every outcome is read.
    ///
    /// Safe to cancel.
    pub async fn next(&mut self) -> Option<Vec<Delivered>> {
        loop {
            if let Report::Delivered(delivered, _capacity) = self.next_report().await? {
                return Some(delivered);
            }
        }
    }

    pub(crate) async fn next_report(&mut self) -> Option<Report> {
        self.0.recv().await
    }
}

pub(crate) enum Report {
    Judged(Tag, Verdict),
    /// Outcomes hold their share of the capacity until they are read. That bounds their channel.
    Delivered(Vec<Delivered>, Option<OwnedSemaphorePermit>),
}

type Reports = Arc<mpsc::UnboundedSender<Report>>;

/// Where the news of one transfer goes.
struct Caller {
    tag: Tag,
    reports: Reports,
    declines: Option<DeclineWatch>,
}

impl Ticket for Caller {
    fn is_cancelled(&self) -> bool {
        self.reports.is_closed()
    }

    fn awaits_decline(&self) -> bool {
        self.declines.as_ref().is_some_and(DeclineWatch::is_waiting)
    }

    fn counts_refusals(&self) -> bool {
        self.declines.as_ref().is_some_and(DeclineWatch::is_counting)
    }

    fn on_second_acceptance(&mut self) {
        self.declines.iter().for_each(DeclineWatch::on_acceptance);
    }

    fn on_refusal(&mut self, transfer: &Transfer, word: Word) -> usize {
        let Some(declines) = &mut self.declines else { return 0 };
        declines.on_refusal(transfer, word, teller(self.tag, &self.reports))
    }

    fn on_down(&mut self, transfer: &Transfer, address: usize) {
        if let Some(declines) = &mut self.declines {
            declines.on_down(transfer, address, teller(self.tag, &self.reports));
        }
    }
}

fn teller(tag: Tag, reports: &Reports) -> impl FnOnce(Verdict) + use<> {
    // The channel must close with the last outcome.
    let reports = Arc::downgrade(reports);
    move |verdict| {
        if let Some(reports) = reports.upgrade() {
            _ = reports.send(Report::Judged(tag, verdict));
        }
    }
}

enum Command {
    Submit(Order, Vec<(Caller, SignedTransfer)>, OwnedSemaphorePermit),
    Abandon,
}

/// What came of a request, and when it was verified.
type Response = (RequestId, Progress, Instant);

/// The task stops once every handle is dropped and every transfer has its outcome.
#[derive(Clone)]
pub(crate) struct Handle {
    commands: mpsc::Sender<Command>,
    capacity: Arc<Semaphore>,
    started_at: Instant,
}

impl Handle {
    pub fn start(client: &Client, policy: Policy) -> Self {
        let (commands, inbox) = mpsc::channel(CHANNEL_MESSAGES_MAX);
        let (responses, answers) = mpsc::channel(CHANNEL_MESSAGES_MAX);
        let (nodes, started_at) = (client.nodes().to_vec(), Instant::now());
        let submitter = Submitter::new(client.spec().clone(), nodes.len(), &policy, rand::random());
        let driver = Driver { submitter, nodes, tasks: HashMap::new(), permits: None, responses };
        tokio::spawn(driver.run(started_at, inbox, answers));
        let capacity = policy.capacity.clamp(REQUEST_ROWS_MAX, u32::MAX as usize);
        Self { commands, capacity: Arc::new(Semaphore::new(capacity)), started_at }
    }

    pub fn open(self, kind: Kind, question: Question, timeout: Timeout) -> (Intake, Outcomes) {
        let (reports, outcomes) = mpsc::unbounded_channel();
        let reports = Arc::new(reports);
        let intake = Intake { driver: self, kind, question, reports, timeout, declines: None };
        (intake, Outcomes(outcomes))
    }
}

struct Driver {
    submitter: Submitter<Caller>,
    nodes: Vec<Node>,
    tasks: HashMap<RequestId, AbortHandle>,
    /// The pending transfers' share of the capacity.
    permits: Option<OwnedSemaphorePermit>,
    responses: mpsc::Sender<Response>,
}

impl Driver {
    async fn run(
        mut self,
        started_at: Instant,
        mut inbox: mpsc::Receiver<Command>,
        mut answers: mpsc::Receiver<Response>,
    ) {
        let now = || Now { elapsed: started_at.elapsed(), clock: SystemTime::now().into() };
        let (mut commands, mut responses, mut is_open) = (Vec::new(), Vec::new(), true);
        while is_open || !self.submitter.is_idle() {
            // A time that no clock can hold never comes.
            let wake_at = self.submitter.wake_at().and_then(|after| started_at.checked_add(after));
            tokio::select! {
                count = inbox.recv_many(&mut commands, CHANNEL_MESSAGES_MAX), if is_open => {
                    is_open = count > 0;
                    commands.drain(..).for_each(|command| self.obey(now(), command));
                }
                _ = answers.recv_many(&mut responses, CHANNEL_MESSAGES_MAX) => {
                    responses.drain(..).for_each(|response| self.hear(now(), response));
                }
                () = sleep_until(wake_at.unwrap_or(started_at).into()), if wake_at.is_some() => {}
            }
            self.submitter.poll(now());
            self.act(Instant::now());
        }
        self.tasks.values().for_each(AbortHandle::abort);
    }

    fn obey(&mut self, now: Now, command: Command) {
        let Command::Submit(order, transfers, permits) = command else {
            return self.submitter.abandon(now);
        };
        match &mut self.permits {
            Some(held) => held.merge(permits),
            None => self.permits = Some(permits),
        }
        self.submitter.submit(order, transfers);
    }

    fn hear(&mut self, now: Now, (id, progress, at): Response) {
        if let Progress::End(_) = progress {
            self.tasks.remove(&id);
        }
        self.submitter.on_progress(now, id, progress);
        self.act(at);
    }

    /// `at` is when the outcomes among the actions became known.
    fn act(&mut self, at: Instant) {
        let mut runs: Vec<(Reports, Vec<Delivered>)> = Vec::new();
        let mut actions = self.submitter.actions();
        while let Some(action) = actions.next() {
            match action {
                Action::Send {
                    id,
                    node,
                    kind,
                    question,
                    transfers,
                    wait,
                    connection,
                    counts_refusals,
                } => {
                    let node = self.nodes[node].clone();
                    let errand = match kind {
                        Kind::Submit if counts_refusals => Errand::SubmitAndAskWho,
                        Kind::Submit => Errand::Submit,
                        Kind::LookUp => Errand::LookUp(question),
                    };
                    let responses = self.responses.clone();
                    let task = tokio::spawn(async move {
                        let node = match (connection, &errand) {
                            (Connection::Shared, _) => node,
                            // Over the shared one, a liar that has it would confirm its own refusal.
                            (Connection::New, Errand::SubmitAndAskWho) => {
                                node.once_connected_anew().await
                            }
                            (Connection::New, _) => node.over_new_connection(),
                        };
                        request(id, node, errand, transfers, wait, responses).await;
                    });
                    self.tasks.insert(id, task.abort_handle());
                }
                Action::Cancel(id) => self.tasks.remove(&id).iter().for_each(AbortHandle::abort),
                Action::Done { ticket: Caller { tag, reports: to, .. }, transfer, outcome } => {
                    let delivered = Delivered { tag, transfer, outcome, at };
                    match runs.last_mut() {
                        Some((last, run)) if Arc::ptr_eq(last, &to) => run.push(delivered),
                        Some(_) => runs.push((to, vec![delivered])),
                        // Mostly all are one caller's, and growing would copy them again and again.
                        None => {
                            let mut run = Vec::with_capacity(1 + actions.len());
                            run.push(delivered);
                            runs.push((to, run));
                        }
                    }
                }
            }
        }
        drop(actions);
        for (to, run) in runs {
            let permits = self.permits.as_mut().and_then(|permits| permits.split(run.len()));
            _ = to.send(Report::Delivered(run, permits));
        }
    }
}

async fn request(
    id: RequestId,
    node: Node,
    errand: Errand,
    transfers: Vec<SignedTransfer>,
    wait: Duration,
    responses: mpsc::Sender<Response>,
) {
    let report = async |response| _ = responses.send((id, response, Instant::now())).await;
    let listen = async {
        let mut attempt = node.post(errand, transfers, wait).await?;
        report(Progress::QueueWait(attempt.queue_wait())).await;
        while let Some(answer) = attempt.next().await? {
            if let Answer::Refused(refusals) = &answer
                && let Some(refusal) = refusals.first()
            {
                node.note_refusal(refusal.code);
                if let Some(validator) = attempt.refused_by() {
                    report(Progress::RefusedBy(validator)).await;
                }
            }
            report(Progress::Answer(answer)).await;
        }
        Ok(())
    };
    let end = match listen.await {
        Ok(()) => End::Finished,
        Err(Error::Unreachable(_)) => End::Unreachable,
        Err(Error::Refused(problem)) => {
            End::Refused { code: problem.code, retry_after_ms: problem.retry_after_ms.unwrap_or(0) }
        }
        Err(_) => End::Broken,
    };
    report(Progress::End(end)).await;
}
