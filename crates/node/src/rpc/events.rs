//! What one request is told about its transfers, as it happens.

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tollway_core::Limit;
use tollway_protocol::{
    Code, Height, SignedTransfer,
    stream::{Event, Refusal, Row},
};

use super::{
    History, Rejection, Rejections,
    lookup::{Asked, Lookup, Outcome},
    tips,
};
use crate::{Node, limits::WATCHED_TRANSFERS_MAX};

/// What the write path tells a request about rows that it accepted.
pub enum Notice {
    Certified {
        event: Event,
        committed_at: SystemTime,
    },
    /// The gateway no longer holds the transfer. The committed blocks say what becomes of it.
    Over(Row, SignedTransfer),
}

/// What all requests share in order to watch for transfers in committed blocks.
pub struct Watcher {
    node: Arc<Node>,
    history: Arc<History>,
    lookup: Lookup,
    rejections: Rejections,
    /// One for each transfer that is being watched for.
    permits: Arc<Semaphore>,
}

pub struct Events {
    watcher: Arc<Watcher>,
    ready: VecDeque<Event>,
    /// About the rows that the gateway holds for this request, while there are any.
    notices: Option<mpsc::Receiver<Notice>>,
    /// The other rows. The request looks them up itself after each block, so that they cost the
    /// write path nothing.
    watched: Vec<Asked>,
    watched_permit: Option<OwnedSemaphorePermit>,
    /// The watched rows for which the last look needed a block that it could not read.
    unreadable: Vec<Row>,
    /// Silence about a row says "not ordered" in a look-up, and only "accepted" in a submission.
    is_look_up: bool,
    /// The last block after which all of `watched` were looked up.
    looked: Option<Height>,
    deadline: SystemTime,
}

impl Watcher {
    pub fn new(
        node: Arc<Node>,
        history: Arc<History>,
        lookup: Lookup,
        rejections: Rejections,
    ) -> Self {
        let permits = Arc::new(Semaphore::new(WATCHED_TRANSFERS_MAX));
        Self { node, history, lookup, rejections, permits }
    }
}

impl Events {
    pub(super) fn new(
        watcher: Arc<Watcher>,
        notices: mpsc::Receiver<Notice>,
        wait: Duration,
    ) -> Self {
        Self {
            deadline: watcher.node.host.clock() + wait,
            watcher,
            ready: VecDeque::new(),
            notices: Some(notices),
            watched: Vec::new(),
            watched_permit: None,
            unreadable: Vec::new(),
            is_look_up: false,
            looked: None,
        }
    }

    /// Silence about a row says that it is not ordered, so it must be as fresh as any read (P4).
    pub(super) async fn look_up(
        watcher: &Arc<Watcher>,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Self, Rejection> {
        let Watcher { node, rejections, .. } = &**watcher;
        tips::current(node).map_err(|code| rejections.retry(code))?;
        let no_notices = mpsc::channel(1).1;
        let mut events = Self { is_look_up: true, ..Self::new(watcher.clone(), no_notices, wait) };
        if events.watch((0..).zip(transfers).collect()).is_err() {
            return Err(rejections.overloaded(Limit::WatchedTransfers));
        }
        events.look().await;
        if !events.watched.is_empty() {
            let is_fresh = tips::executed(node).await.is_ok();
            events.look().await;
            if !is_fresh || tips::current(node).is_err() {
                events.refuse_watched(rejections.retry(Code::NotReady))?;
            }
        }
        if !matches!(events.ready.front(), Some(Event::Refused(_))) {
            events.announce(Event::Refused(Vec::new()));
        }
        Ok(events)
    }

    pub(super) fn announce(&mut self, first: Event) {
        self.ready.push_front(first);
    }

    /// Gives the rows back if they would exceed [`Limit::WatchedTransfers`].
    pub(super) fn watch(&mut self, rows: Vec<Asked>) -> Result<(), Vec<Row>> {
        if rows.is_empty() {
            return Ok(());
        }
        let Ok(permit) = self.watcher.permits.clone().try_acquire_many_owned(rows.len() as u32)
        else {
            return Err(rows.into_iter().map(|(row, _)| row).collect());
        };
        (self.watched, self.watched_permit) = (rows, Some(permit));
        Ok(())
    }

    /// Gives up on the rows that are undecided, or on the whole request if it has no others.
    fn refuse_watched(&mut self, rejection: Rejection) -> Result<(), Rejection> {
        if self.ready.is_empty() {
            return Err(rejection);
        }
        let Rejection { code, retry_after_ms, .. } = rejection;
        let refusal = |(row, _)| Refusal { row, code, retry_after_ms };
        let refusals = self.watched.drain(..).map(refusal).collect();
        self.unreadable.clear();
        self.announce(Event::Refused(refusals));
        Ok(())
    }

    /// The next event, or `None` once every row has had its own or the wait is over.
    ///
    /// Nothing is lost if this is dropped unfinished and called again.
    pub async fn next(&mut self) -> Option<Event> {
        loop {
            while let Some(notice) = self.notices.as_mut().and_then(|inbox| inbox.try_recv().ok()) {
                self.take(notice);
            }
            if let Some(event) = self.ready.pop_front() {
                return Some(event);
            }
            let (host, delivered) = (&self.watcher.node.host, self.watcher.history.delivered());
            let (looked, is_watching) = (self.looked, !self.watched.is_empty());
            if self.notices.is_none() && !is_watching {
                return None;
            }
            let left = self.deadline.duration_since(host.clock()).unwrap_or_default();
            select! {
                notice = or_never(self.notices.as_mut().map(|inbox| inbox.recv())) => match notice {
                    Some(notice) => self.take(notice),
                    None => self.notices = None,
                },
                _ = or_never(is_watching.then(|| delivered.until(|&top| Some(top) > looked))) => {
                    self.look().await;
                    if self.ready.is_empty() && left.is_zero() {
                        return self.end_wait();
                    }
                },
                _ = async { host.sleep(left).await } => return self.end_wait(),
            }
        }
    }

    /// Unreadable rows are refused no sooner, since a block is also unreadable for a moment after
    /// each commit.
    fn end_wait(&mut self) -> Option<Event> {
        if !self.is_look_up || self.unreadable.is_empty() {
            return None;
        }
        self.watched.clear();
        let Rejection { code, retry_after_ms, .. } = self.watcher.rejections.retry(Code::NotReady);
        let refusal = |row| Refusal { row, code, retry_after_ms };
        Some(Event::Refused(self.unreadable.drain(..).map(refusal).collect()))
    }

    fn take(&mut self, notice: Notice) {
        match notice {
            Notice::Certified { event, committed_at } => {
                let node = &self.watcher.node;
                node.stages.observe("certificate", node.host.since(committed_at));
                self.ready.push_back(event);
            }
            Notice::Over(row, signed) => {
                self.watched.push((row, signed));
                self.looked = None;
            }
        }
    }

    async fn look(&mut self) {
        let delivered = self.watcher.history.delivered().get();
        let Outcome { events, unordered, unreadable } =
            self.watcher.lookup.run(&self.watched).await;
        self.ready.extend(events);
        self.unreadable = unreadable.iter().map(|&(row, _)| row).collect();
        (self.watched, self.looked) = ([unordered, unreadable].concat(), Some(delivered));
    }
}

async fn or_never<T>(work: Option<impl Future<Output = T>>) -> T {
    match work {
        Some(work) => work.await,
        None => std::future::pending().await,
    }
}
