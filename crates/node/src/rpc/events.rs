//! What one request is told about its transfers, as it happens.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tollway_protocol::{
    Code, Height, SignedTransfer,
    stream::{Event, Refusal, Row},
};

use super::{Gateway, Rejection, inquiry::Undecided, intake::check_length, pending::Notice};

pub struct Events {
    gateway: Gateway,
    ready: VecDeque<Event>,
    /// About the rows that the gateway carries for this request, while there are any.
    notices: Option<mpsc::Receiver<Notice>>,
    /// The other rows. They cost the gateway's hot path nothing: the request looks for them itself
    /// after each block.
    watched: Vec<(Row, SignedTransfer)>,
    watched_permit: Option<OwnedSemaphorePermit>,
    /// The watched rows for which the last look needed a block that it could not read.
    unreadable: Vec<Row>,
    /// Silence about a row says "not ordered" in a look-up, and only "accepted" in a submission.
    is_look_up: bool,
    /// The last block after which all of `watched` were looked for.
    looked: Option<Height>,
    deadline: SystemTime,
}

impl Gateway {
    /// Tells what became of `transfers`, and what becomes of them for as long as `wait`.
    ///
    /// Silence about a row says that it is not ordered, so it must be as fresh as any read (P4).
    pub async fn look_up(
        &self,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Events, Rejection> {
        check_length(&transfers)?;
        self.tip()?;
        let (_, notices) = mpsc::channel(1);
        let mut events = Events::new(self.clone(), notices, wait);
        events.is_look_up = true;
        events
            .watch((0..).zip(transfers).collect())
            .map_err(|_| self.come_back(Code::Overloaded))?;
        events.look().await;
        if !events.watched.is_empty() {
            let is_fresh = self.executed_tip().await.is_ok();
            events.look().await;
            if !is_fresh || self.tip().is_err() {
                events.refuse_watched(self.come_back(Code::NotReady))?;
            }
        }
        if !matches!(events.ready.front(), Some(Event::Refused(_))) {
            events.announce(Event::Refused(Vec::new()));
        }
        Ok(events)
    }
}

impl Events {
    pub(super) fn new(gateway: Gateway, notices: mpsc::Receiver<Notice>, wait: Duration) -> Self {
        Self {
            deadline: gateway.node.host.clock() + wait,
            gateway,
            ready: VecDeque::new(),
            notices: Some(notices),
            watched: Vec::new(),
            watched_permit: None,
            unreadable: Vec::new(),
            is_look_up: false,
            looked: None,
        }
    }

    pub(super) fn announce(&mut self, first: Event) {
        self.ready.push_front(first);
    }

    /// Gives the rows back if the gateway is watching all that it can.
    pub(super) fn watch(&mut self, rows: Vec<(Row, SignedTransfer)>) -> Result<(), Vec<Row>> {
        if rows.is_empty() {
            return Ok(());
        }
        let Ok(permit) = self.gateway.watchers.clone().try_acquire_many_owned(rows.len() as u32)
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
            let (host, delivered) = (&self.gateway.node.host, self.gateway.history.delivered());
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
        let Rejection { code, retry_after_ms, .. } = self.gateway.come_back(Code::NotReady);
        let refusal = |row| Refusal { row, code, retry_after_ms };
        Some(Event::Refused(self.unreadable.drain(..).map(refusal).collect()))
    }

    fn take(&mut self, notice: Notice) {
        match notice {
            Notice::Certified { event, committed_at } => {
                let node = &self.gateway.node;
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
        let delivered = self.gateway.history.delivered().get();
        let (events, Undecided { unordered, unreadable }) =
            self.gateway.inquire(&self.watched).await;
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
