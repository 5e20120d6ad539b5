//! What one request is told about its transfers, as it happens.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::{Duration, SystemTime},
};

use commonware_macros::select;
use futures::{StreamExt, channel::mpsc};
use tollway_core::{access::Privacy, sync::Confirmation};
use tollway_host::watch::or_never;
use tollway_node::{Node, Tip, sync::ProvedSlice};
use tollway_protocol::{
    Code, Declines, Height, Nonce, Question, RefusedBy, SignedTransfer,
    stream::{Event, Refusal, Row},
};

use super::{
    Rejection,
    lookup::{Asked, Located, Lookup, Outcome},
    quota::Permit,
    signers::Asker,
    tips,
};

/// What the write path tells a request about rows that it accepted.
pub enum Notice {
    Certified {
        event: Event,
        committed_at: SystemTime,
    },
    /// The gateway no longer holds the transfer. The committed blocks say what becomes of it.
    Over(Row, SignedTransfer),
}

pub struct Events {
    /// In a submission: how long the accepted rows are expected to wait in the gateway's queue.
    pub queue_wait: Option<Duration>,
    /// In a submission: how many rows were accepted that were not pending already.
    pub new_transfers: usize,
    /// In a submission with a nonce: this validator's signature on the first event.
    pub(super) refused_by: Option<RefusedBy>,
    pub(super) asker: Asker,
    question: Question,
    lookup: Arc<Lookup>,
    ready: VecDeque<Event>,
    /// Rows that were found in the ledger. Their certificates are made only once `ready` is empty.
    located: VecDeque<Located>,
    /// Rows that expired unordered. One absence is signed for them all, once `located` is empty.
    absent: Vec<Asked>,
    /// When the request began.
    was_validator: bool,
    /// About the rows that the gateway holds for this request, while there are any.
    notices: Option<mpsc::UnboundedReceiver<Notice>>,
    /// The other rows. The request looks them up itself after each block or slice, so that they cost the
    /// write path nothing.
    watched: Vec<Asked>,
    watched_permit: Option<Permit>,
    /// Silence about a row says "not ordered" in a look-up, and only "accepted" in a submission.
    is_look_up: bool,
    /// In a private look-up, the first sender whose rows' signatures are yet to be checked. No forgery
    /// may be searched for: the answer, or the time that it took, would tell whether a guessed id was paid.
    unchecked_from: Option<u32>,
    /// The last block after which all of `watched` were looked up.
    looked: Option<Height>,
    /// The view of the newest final slice at that time.
    looked_in_view: Option<u64>,
    deadline: SystemTime,
}

impl Events {
    pub(super) fn new(
        lookup: Arc<Lookup>,
        notices: mpsc::UnboundedReceiver<Notice>,
        wait: Duration,
    ) -> Self {
        Self {
            deadline: lookup.node.host.clock() + wait,
            was_validator: lookup.node.validator().is_some(),
            queue_wait: None,
            new_transfers: 0,
            refused_by: None,
            asker: Privacy::Public.into(),
            question: Question::Absence,
            lookup,
            ready: VecDeque::new(),
            located: VecDeque::new(),
            absent: Vec::new(),
            notices: Some(notices),
            watched: Vec::new(),
            watched_permit: None,
            is_look_up: false,
            unchecked_from: None,
            looked: None,
            looked_in_view: None,
        }
    }

    /// Silence about a row says that it is not ordered, so it must be as fresh as any read (P4).
    pub(super) async fn look_up(
        lookup: &Arc<Lookup>,
        question: Question,
        asker: Asker,
        transfers: Vec<SignedTransfer>,
        wait: Duration,
    ) -> Result<Self, Rejection> {
        let Lookup { node, rejections, .. } = &**lookup;
        let no_notices = mpsc::unbounded().1;
        let mut events = Self {
            is_look_up: true,
            question,
            asker,
            ..Self::new(lookup.clone(), no_notices, wait)
        };
        events.watched = (0..).zip(transfers).collect();
        events.unchecked_from = (events.asker.privacy == Privacy::Private).then_some(0);
        events.look().await;
        if events.looked.is_none() && events.located.is_empty() {
            return Err(rejections.retry(Code::NotReady));
        }
        if !events.watched.is_empty() {
            let is_fresh = tips::executed(node).await.is_ok();
            events.look().await;
            if !is_fresh || tips::current(node).is_err() {
                if events.ready.is_empty() && events.located.is_empty() && events.absent.is_empty()
                {
                    return Err(rejections.retry(Code::NotReady));
                }
                let undecided = std::mem::take(&mut events.watched);
                events.refuse_as_not_ready(undecided);
            }
        }
        if !matches!(events.ready.front(), Some(Event::Refused(_))) {
            events.announce(Event::Refused(Vec::new()));
        }
        Ok(events)
    }

    /// For a submission of these transfers, before its first event is read.
    pub(super) async fn review_refusals(&mut self, privacy: Privacy, transfers: &[SignedTransfer]) {
        self.asker = privacy.into();
        if let Some(Event::Refused(refusals)) = self.ready.front_mut() {
            let Lookup { signers, rejections, .. } = &*self.lookup;
            signers.recognize_ordered(refusals, transfers);
            if privacy == Privacy::Private {
                signers.withhold(refusals, transfers, rejections.hint_ms()).await;
            }
        }
    }

    /// For a submission of these transfers, once its refusals are reviewed.
    pub(super) fn sign_refusals(&mut self, nonce: Nonce, transfers: &[SignedTransfer]) {
        let node = &self.lookup.node;
        if let Some(Event::Refused(refusals)) = self.ready.front()
            && let Some(declines) = Declines::of(nonce, transfers, refusals)
            && let Some(validator) = node.validator()
        {
            self.refused_by = Some(declines.sign(&node.spec, validator, &node.identity));
        }
    }

    /// Returns once the request's certificates confirm it, if they ever do. They are kept for [`Self::next`].
    pub(super) async fn until_confirmed(&mut self, mut confirmation: Confirmation) {
        while let Some(notice) = or_never(self.notices.as_mut().map(|inbox| inbox.next())).await {
            let is_confirmed = match &notice {
                Notice::Certified { event: Event::Certified { rows, inclusion }, .. } => {
                    let (node, height) = (&self.lookup.node, inclusion.finality.header.height);
                    let epoch = node.spec.epoch_at(height);
                    let writer = epoch.validators()[usize::from(inclusion.entry.lane)].identity;
                    confirmation.note(rows.len(), height, writer == node.identity.public())
                }
                _ => false,
            };
            self.take(notice);
            if is_confirmed {
                return;
            }
        }
        std::future::pending().await
    }

    pub(super) fn announce(&mut self, first: Event) {
        self.ready.push_front(first);
    }

    pub(super) fn watch(&mut self, rows: Vec<Asked>, permit: Permit) {
        (self.watched, self.watched_permit) = (rows, Some(permit));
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
            if let Some(located) = self.located.front() {
                let outcome = self.lookup.certify(located, self.question, &self.asker).await;
                self.located.pop_front();
                self.record(outcome);
                continue;
            }
            if !self.absent.is_empty() {
                let absent = std::mem::take(&mut self.absent);
                return Some(self.lookup.declare_absent(absent, self.question, self.was_validator));
            }
            let Node { host, tip, .. } = &*self.lookup.node;
            let (looked, is_watching) = (self.looked, !self.watched.is_empty());
            if self.notices.is_none() && !is_watching {
                return None;
            }
            let left = self.deadline.duration_since(host.clock()).unwrap_or_default();
            // Each row is looked up at least once, however short the wait.
            let may_look = is_watching && (looked.is_none() || !left.is_zero());
            let is_new = |tip: &Option<Arc<Tip>>| tip.as_ref().map(|it| it.whole.height) > looked;
            let (slices, looked_in_view) =
                (&self.lookup.node.open_slice().newest, self.looked_in_view);
            let is_new_slice = |newest: &_| view_of(newest) > looked_in_view;
            select! {
                notice = or_never(self.notices.as_mut().map(|inbox| inbox.next())) => match notice {
                    Some(notice) => self.take(notice),
                    None => self.notices = None,
                },
                _ = or_never(may_look.then(|| tip.until(is_new))) => self.look().await,
                _ = or_never(may_look.then(|| slices.until(is_new_slice))) => self.look().await,
                _ = async { host.sleep(left).await } => return None,
            }
        }
    }

    fn take(&mut self, notice: Notice) {
        match notice {
            Notice::Certified { event, committed_at } => {
                let node = &self.lookup.node;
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
        if let Some(first) = self.unchecked_from {
            let Some((forged, accounts)) = self.lookup.forgeries(&self.watched, first).await else {
                let (located, unchecked) = self.lookup.locate_exactly(self.watched.clone()).await;
                self.watched.clear();
                self.located.extend(located);
                return self.refuse_as_not_ready(unchecked);
            };
            self.unchecked_from = Some(accounts);
            if !forged.is_empty() {
                let rows = BTreeSet::from_iter(forged.iter().map(|refusal| refusal.row));
                self.watched.retain(|(row, _)| !rows.contains(row));
                self.announce(Event::Refused(forged));
            }
        }
        let view = self.lookup.node.open_slice().newest.read(view_of);
        let (height, outcome) = self.lookup.locate(&self.watched, self.question, &self.asker).await;
        (self.watched, self.looked, self.looked_in_view) = (Vec::new(), height, view);
        self.record(outcome);
    }

    fn record(&mut self, Outcome { events, located, absent, unordered, unreadable }: Outcome) {
        self.ready.extend(events);
        self.located.extend(located);
        self.absent.extend(absent);
        self.watched.extend(unordered);
        match self.is_look_up {
            true => self.refuse_as_not_ready(unreadable),
            // The node has accepted them, and a refusal would say that it had not.
            false => self.watched.extend(unreadable),
        }
    }

    fn refuse_as_not_ready(&mut self, rows: Vec<Asked>) {
        if !rows.is_empty() {
            let retry_after_ms = self.lookup.rejections.hint_ms();
            let refusal = |(row, _)| Refusal { row, code: Code::NotReady, retry_after_ms };
            self.announce(Event::Refused(rows.into_iter().map(refusal).collect()));
        }
    }
}

fn view_of(newest: &Option<ProvedSlice>) -> Option<u64> {
    newest.as_ref().map(|open| open.finality.header.view)
}
