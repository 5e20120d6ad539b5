//! One submission or look-up at one node. All that it is told goes into the history.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use commonware_macros::select;
use futures::channel::oneshot;
use tollway_client::{
    Answer, AnswerChecker,
    submitter::{End, Kind, Progress},
};
use tollway_gateway::{Caller, Gateway, Privacy, Rejection};
use tollway_protocol::{
    Code, Question, SignedTransfer,
    stream::{Event, Refusal, Row},
};

use super::{machine::Machine, payers::HOT_SENDER, start_time, world::World};
use crate::{
    check::{Heard, Moment, NodeNumber, Ticket},
    lies::{CertificateHold, Fate, Handling, refuse_all},
};

/// How much longer than it was asked to wait a node may take.
pub const WAIT_GRACE: Duration = Duration::from_secs(1);

pub struct Request {
    pub caller: Caller,
    pub kind: Kind,
    pub question: Question,
    pub rows: Vec<(Ticket, SignedTransfer)>,
    pub wait: Duration,
}

/// A request that has reached its node.
struct Call {
    request: Request,
    world: Arc<World>,
    node: NodeNumber,
    began: Moment,
    /// What its node does with it, if that is a liar.
    handling: Handling,
}

impl Request {
    /// `listen` gets all but the end, and each answer once it is verified. Dropping the future hangs up.
    pub async fn send(
        self,
        world: &Arc<World>,
        machine: &Machine,
        listen: impl FnMut(Progress) + Send + 'static,
    ) -> End {
        if machine.gateway().is_none() {
            return End::Unreachable;
        }
        let (timeout, (_connection, closed)) = (self.wait + WAIT_GRACE, oneshot::channel::<()>());
        let (node, began) = (machine.peer.0, world.moment());
        let liar = machine.liar.lock().upgrade().filter(|_| self.kind == Kind::Submit);
        let handling = liar.map(|liar| liar.handle_submission()).unwrap_or_default();
        let call = Call { request: self, world: world.clone(), node, began, handling };
        let run = async |gateway| {
            select! {
                end = call.run(gateway, listen) => end,
                _ = closed => End::Broken,
            }
        };
        machine.ask(world, timeout, run).await.unwrap_or(End::Broken)
    }
}

impl Call {
    async fn run(self, gateway: Gateway, mut listen: impl FnMut(Progress)) -> End {
        let Request { caller, kind, question, ref rows, wait } = self.request;
        let transfers: Vec<_> = rows.iter().map(|row| row.1).collect();
        let mut checker =
            AnswerChecker::new(self.world.spec.clone(), transfers.clone()).asking(question);
        if let Some(end) = self.mishandle(&mut listen).await {
            return end;
        }
        self.hear_status(&gateway);
        let events = match kind {
            Kind::Submit => gateway.submit(caller, transfers, wait).await,
            Kind::LookUp => gateway.ask(question, Privacy::Public, transfers, wait).await,
        };
        let mut events = match events {
            Ok(events) => events,
            Err(Rejection { code, retry_after_ms, .. }) => {
                self.refused(&Refusal { row: 0, code, retry_after_ms });
                return End::Refused { code, retry_after_ms };
            }
        };
        listen(Progress::QueueWait(events.queue_wait.unwrap_or_default()));
        let mut hold = CertificateHold::new(self.handling.certificate_delay);
        let mut unanswered: BTreeSet<_> = (0..rows.len() as Row).collect();
        let mut awaits_acceptance = kind == Kind::Submit;
        while let Some(event) = events.next().await {
            if let Event::Certified { .. } = event {
                self.pause(hold.pause(start_time() + self.world.elapsed())).await;
            }
            let answer = match checker.check(event) {
                Ok(answer) => answer,
                Err(error) => {
                    self.hear(Heard::Nonsense(error.to_string()));
                    return End::Broken;
                }
            };
            self.note(&answer).iter().for_each(|row| _ = unanswered.remove(row));
            if std::mem::take(&mut awaits_acceptance) {
                self.hear(Heard::Accepted(self.tickets(&unanswered)));
                self.hear_status(&gateway);
            }
            listen(Progress::Answer(answer));
        }
        if kind == Kind::LookUp {
            self.hear(Heard::Pending(self.tickets(&unanswered)));
        }
        End::Finished
    }

    /// Does what a liar does before the node inside sees the request. `None` if it then gets it.
    async fn mishandle(&self, listen: &mut impl FnMut(Progress)) -> Option<End> {
        self.pause(self.handling.delay).await;
        let (refusals, silence) = match self.handling.fate {
            Fate::Served => return None,
            Fate::Dropped => (Vec::new(), self.request.wait),
            Fate::Refused(code) => (refuse_all(self.request.rows.len(), code), Duration::ZERO),
        };
        listen(Progress::Answer(Answer::Refused(refusals)));
        self.pause(silence).await;
        Some(End::Finished)
    }

    /// A pause of no length does not yield, so an honest node's request runs as if there were none.
    async fn pause(&self, length: Duration) {
        if !length.is_zero() {
            self.world.sleep(length).await;
        }
    }

    /// Returns the rows that it answers.
    fn note(&self, answer: &Answer) -> Vec<Row> {
        match answer {
            Answer::Refused(refusals) => {
                refusals.iter().for_each(|refusal| self.refused(refusal));
                refusals.iter().map(|refusal| refusal.row).collect()
            }
            Answer::Certified { rows, positions, .. } => {
                let certified = self.tickets(rows).into_iter().zip(positions.iter().copied());
                self.hear(Heard::Certified(certified.collect()));
                rows.clone()
            }
            &Answer::Duplicate { row, .. } => {
                self.hear(Heard::duplicate(self.request.rows[row as usize].0));
                vec![row]
            }
            Answer::Expired { rows, .. } => {
                self.hear(Heard::unordered(self.request.question, self.tickets(rows)));
                rows.clone()
            }
        }
    }

    fn refused(&self, &Refusal { row, code, retry_after_ms }: &Refusal) {
        let (ticket, signed) = self.request.rows[row as usize];
        if (signed.transfer.from, code) == (HOT_SENDER, Code::InsufficientReserve) {
            self.world.record.lock().hot_refusals.push(self.world.now());
        }
        let (is_certain, retry_after_ms) = (code.is_certain(), Some(retry_after_ms));
        self.hear(Heard::Refused { ticket, code, is_certain, retry_after_ms });
    }

    fn tickets<'a>(&self, rows: impl IntoIterator<Item = &'a Row>) -> Vec<Ticket> {
        rows.into_iter().map(|&row| self.request.rows[row as usize].0).collect()
    }

    /// Those on either side of a submission show whether the node was too far behind to take it.
    fn hear_status(&self, gateway: &Gateway) {
        self.world.hear(self.node, self.world.moment(), (&gateway.status()).into());
    }

    fn hear(&self, heard: Heard) {
        self.world.hear(self.node, self.began, heard);
    }
}
